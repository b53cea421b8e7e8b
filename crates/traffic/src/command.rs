//! `etg generate`.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use etg_kafka::{Address, Properties};
use indicatif::{DecimalBytes, HumanCount, ProgressBar, ProgressStyle};

use crate::{Encoding, Feed, Settings, Streams, Topic};

/// Write span streams like those of a ticket sale, as a backlog or live
#[derive(clap::Args, Debug)]
pub struct Args {
    /// Folder for the stream files, or kafka://HOST:PORT,../TOPIC with a partition for each stream
    #[arg(value_name = "DIR|TOPIC")]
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
    #[command(flatten, next_help_heading = "Traffic")]
    settings: Settings,
}

/// Writes the streams, and says on standard error what it wrote.
pub fn run(args: Args) -> Result<()> {
    let mut settings = args.settings;
    if let Some(seconds) = args.seconds {
        settings.spans = seconds.saturating_mul(settings.rate);
    }
    let address = args.dir.to_str().filter(|text| text.contains("://"));
    let topic = address.map(|address| topic(address, args.kafka_config.as_deref())).transpose()?;
    let streams = match (topic, args.only.as_slice()) {
        (Some(topic), only) => Streams::in_topic(&topic, &settings, only)?,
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
    eprintln!("Wrote {spans} spans ({bytes}) to {count} streams in {dir}{remark}.");
    if settings.format != Encoding::Lines {
        let (input, reach) = (settings.format, settings.reach_in_positions());
        eprintln!("Read them with --input {input} --reach {reach}.");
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
