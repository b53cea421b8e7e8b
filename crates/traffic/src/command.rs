//! `etg generate`.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use clap::parser::ValueSource;
use clap::{ArgMatches, Command, FromArgMatches};
use etg_kafka::{Address, Properties};
use indicatif::{DecimalBytes, HumanCount, ProgressBar, ProgressStyle};

use crate::encoding::Encoding;
use crate::feed::Feed;
use crate::settings::Settings;
use crate::streams::Streams;
use crate::topic::Topic;

/// The reach of OTLP in Kafka, where positions in different partitions usually have nothing to do
/// with each other.
const KAFKA_REACH_TIME: Duration = Duration::from_secs(5);

/// Write span streams like those of a ticket sale, as a backlog or live
#[derive(clap::Args, Debug)]
pub struct Args {
    /// Folder for the stream files, kafka://HOST:PORT,../TOPIC with a partition for each stream, or
    /// http://HOST:PORT of a receiver of OTLP over HTTP, with a connection for each stream
    #[arg(value_name = "DIR|TOPIC|URL")]
    dir: PathBuf,
    /// A file of librdkafka's settings: TLS, SASL, compression.type and so on
    #[arg(long, value_name = "FILE")]
    kafka_config: Option<PathBuf>,
    /// Append at the set rate, instead of writing everything at once
    #[arg(long)]
    live: bool,
    /// Write this many seconds of traffic, in place of --spans
    #[arg(long, conflicts_with = "spans", value_name = "N")]
    seconds: Option<u64>,
    /// Write only these streams, such as 0,1,2,3. Other machines can write the rest
    #[arg(long, value_delimiter = ',', value_name = "STREAMS")]
    only: Vec<usize>,
    /// Begin the live feed at this Unix time in seconds, the same on every machine [default: now]
    #[arg(long, requires = "live", value_name = "TIME")]
    start_at: Option<f64>,
    /// Save when each stream reached each position, for measuring waits on another machine
    #[arg(long, requires = "live", value_name = "FILE")]
    timeline: Option<PathBuf>,
    // It must come before the settings, whose parser removes the flag from the matches.
    #[command(flatten)]
    reach_was_given: ReachWasGiven,
    #[command(flatten, next_help_heading = "Traffic")]
    settings: Settings,
}

/// Whether `--reach` was on the command line, which its value cannot tell because it has a default.
/// This adds no flag of its own.
#[derive(Debug)]
struct ReachWasGiven(bool);

impl FromArgMatches for ReachWasGiven {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self(matches.value_source("reach") != Some(ValueSource::DefaultValue)))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|updated| *self = updated)
    }
}

impl clap::Args for ReachWasGiven {
    fn augment_args(command: Command) -> Command {
        command
    }

    fn augment_args_for_update(command: Command) -> Command {
        command
    }
}

impl Args {
    fn topic_address(&self) -> Option<&str> {
        self.dir.to_str().filter(|text| text.contains("://") && self.endpoint().is_none())
    }

    fn endpoint(&self) -> Option<&str> {
        self.dir.to_str().filter(|text| text.starts_with("http://"))
    }

    /// The settings, with what the other arguments imply for them.
    fn resolved_settings(&self) -> Settings {
        let mut settings = self.settings.clone();
        if let Some(seconds) = self.seconds {
            settings.spans = seconds.saturating_mul(settings.rate);
        }
        if self.endpoint().is_some() && settings.format == Encoding::Lines {
            settings.format = Encoding::OtlpProto;
        }
        let is_otlp_in_kafka = self.topic_address().is_some() && settings.format != Encoding::Lines;
        if is_otlp_in_kafka && !self.reach_was_given.0 {
            settings.reach_time.get_or_insert(KAFKA_REACH_TIME);
        }
        settings
    }
}

/// Writes the streams, and says on standard error what it wrote.
pub fn run(args: Args) -> Result<()> {
    let (settings, address) = (args.resolved_settings(), args.topic_address());
    let topic = address.map(|address| topic(address, args.kafka_config.as_deref())).transpose()?;
    let streams = match (topic, args.only.as_slice()) {
        (Some(topic), only) => Streams::in_topic(&topic, &settings, only)?,
        (None, only) if let Some(url) = args.endpoint() => {
            Streams::to_endpoint(url, &settings, only)?
        }
        (None, []) => Streams::create(&args.dir, &settings)?,
        (None, only) => Streams::create_only(&args.dir, &settings, only)?,
    };
    let count = streams.writers.len() as u64;
    let spans = settings.lines_per_stream() * count;
    let style = ProgressStyle::with_template("{bar:40} {human_pos} of {human_len} spans")?;
    let bar = ProgressBar::new(spans).with_style(style);

    let (bytes, remark) = if args.live {
        let start = args.start_at.map_or(Ok(Instant::now()), instant_at)?;
        let feed = Feed::start(streams, start)?;
        while !feed.is_finished() {
            bar.set_position(feed.spans_written());
            thread::sleep(Duration::from_millis(50));
        }
        let timeline = feed.finish()?;
        if let Some(path) = &args.timeline {
            let saved = std::fs::write(path, timeline.to_text());
            saved.with_context(|| format!("cannot write {}", path.display()))?;
        }
        (timeline.bytes, format!(", at most {:.0?} behind schedule", timeline.lag_max))
    } else {
        let bytes = streams.write_backlog_reporting(|lines| {
            bar.set_position(lines * count);
            Ok(())
        })?;
        (bytes, String::new())
    };
    bar.finish_and_clear();
    let (spans, bytes, dir) = (HumanCount(spans), DecimalBytes(bytes), args.dir.display());
    // In OTLP, streams differ in load, so the share of some of them is only known on average.
    let is_exact = settings.format == Encoding::Lines || count == settings.streams as u64;
    let about = if is_exact { "" } else { "about " };
    if args.endpoint().is_some() {
        eprintln!("Sent {about}{spans} spans ({bytes} before compression) to {dir}{remark}.");
        return Ok(());
    }
    eprintln!("Wrote {about}{spans} spans ({bytes}) to {count} streams in {dir}{remark}.");
    if settings.format != Encoding::Lines {
        let reach = match settings.reach_time {
            Some(time) => format!("--reach-time {}ms", time.as_millis()),
            None => format!("--reach {}", settings.reach_in_positions()),
        };
        eprintln!("Read them with --input {} {reach}.", settings.format);
    }
    Ok(())
}

fn topic(address: &str, config_file: Option<&Path>) -> Result<Topic> {
    let address: Address = address.parse().map_err(anyhow::Error::msg)?;
    let config = Properties::load(config_file)?.for_librdkafka()?.with_brokers(&address).collect();
    Ok(Topic { config, name: address.topic })
}

fn instant_at(unix_seconds: f64) -> Result<Instant> {
    let instant = Duration::try_from_secs_f64(unix_seconds).ok().and_then(|since_epoch| {
        match UNIX_EPOCH.checked_add(since_epoch)?.duration_since(SystemTime::now()) {
            Ok(ahead) => Instant::now().checked_add(ahead),
            Err(past) => Instant::now().checked_sub(past.duration()),
        }
    });
    instant.context("--start-at is out of range: give a Unix time as `date +%s` prints it")
}

#[cfg(test)]
mod tests {
    use clap::Args as _;

    use super::*;

    #[test]
    fn only_otlp_in_kafka_defaults_to_a_reach_in_time() {
        let reach_time = |arguments: &str| {
            let command = Args::augment_args(Command::new("generate").no_binary_name(true));
            let mut matches = command.get_matches_from(arguments.split(' '));
            Args::from_arg_matches_mut(&mut matches).unwrap().resolved_settings().reach_time
        };
        assert_eq!(reach_time("kafka://a:1/spans --format otlp-proto"), Some(KAFKA_REACH_TIME));
        assert_eq!(reach_time("kafka://a:1/spans --format otlp-proto --reach 20000"), None);
        assert_eq!(reach_time("kafka://a:1/spans"), None);
        assert_eq!(reach_time("streams --format otlp-proto"), None);
    }
}
