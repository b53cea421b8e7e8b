//! The settings of the traffic. They decide every byte of the streams.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Command, FromArgMatches, ValueEnum};

use crate::encoding::Encoding;

/// A tile of text lines is laid out in memory, and can have a quarter of this many spans.
const REACH_TIMES_STREAMS_MAX: u64 = 200_000_000;
/// The limit of `--reach-time` and of the delays. Spans wait in memory for that long.
const DELAY_MAX: Duration = Duration::from_secs(3600);
/// How many times longer than usual `--long-lines-in` makes a span.
pub const LONG_SPAN_FACTOR: usize = 10;

/// The traffic to generate. Equal settings give equal bytes. The defaults describe a ticket sale.
#[derive(Args, Clone, Debug)]
pub struct Settings {
    /// Seed of all random choices
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Number of streams
    #[arg(long, default_value_t = 16, value_name = "N")]
    pub streams: usize,
    /// Spans in all streams together, rounded up to a multiple of the number of streams
    #[arg(long, default_value_t = 1_000_000, value_name = "N")]
    pub spans: u64,
    /// Spans a second in all streams together: the pace of start times, and of a live feed
    #[arg(long, default_value_t = 2_000_000, value_name = "N")]
    pub rate: u64,
    /// The Unix time of the first spans, in seconds. Start times never come from a real clock
    #[arg(long, default_value_t = 1_780_308_000, value_name = "TIME")]
    pub opening: u32,
    /// Greatest difference between the positions of a trace's spans. For OTLP, divide it by --batch
    /// and round up to get the reach in records
    #[arg(long, default_value_t = 20_000, value_name = "LINES")]
    pub reach: u64,
    /// Share of traces that fail, from 0 to 1
    #[arg(long, default_value_t = 0.005, value_name = "SHARE")]
    pub failing: f64,
    /// A time in which traces fail for a common cause, such as 10s,5s,0.2. With a fourth value,
    /// such as 1m, it comes back that often
    #[arg(long, value_name = "START,LENGTH,SHARE[,PERIOD]")]
    pub burst: Option<Burst>,
    /// OTLP: in a burst, one query of one service fails, instead of any query of any service
    #[arg(long, requires = "burst")]
    pub one_cause: bool,
    /// Give every trace this many spans [default: a heavy tail with a mean near 20]
    #[arg(long, value_name = "N")]
    pub trace_spans: Option<u32>,
    /// Make this many traces giants that fail: 50,000 spans each, or as many as the reach allows
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub giant_traces: u64,
    /// Share of spans that are 8 KB long, from 0 to 1
    #[arg(long, default_value_t = 0.0, value_name = "SHARE")]
    pub fat_spans: f64,
    /// The size of those, which is below a megabyte
    #[arg(skip = 8_000_usize)]
    pub fat_span_bytes: usize,
    /// Make this stream's spans ten times as long
    #[arg(long, value_name = "STREAM")]
    pub long_lines_in: Option<usize>,
    /// Put every error span in this stream
    #[arg(long, value_name = "STREAM")]
    pub errors_in: Option<usize>,
    /// How trace IDs are chosen
    #[arg(long, value_enum, default_value_t = Ids::Random)]
    pub ids: Ids,
    /// Give trace IDs in text lines 32 digits instead of 16. In OTLP they always have 32
    #[arg(long)]
    pub long_ids: bool,
    /// How to write the spans. Give `etg up` the same as --input
    #[arg(long, value_enum, default_value_t = Encoding::Lines)]
    pub format: Encoding,
    /// OTLP: the most spans that an instance of a service exports at once
    #[arg(long, default_value_t = 512, value_name = "N")]
    pub batch: u64,
    /// OTLP: keep a reach in time, such as 5s, in place of --reach, and make each export a record
    /// of its own. It is the default for Kafka, with 5s
    #[arg(long, value_parser = humantime::parse_duration, conflicts_with = "reach", value_name = "DURATION")]
    pub reach_time: Option<Duration>,
    /// OTLP: how many times more spans the busiest stream gets than the quietest
    #[arg(long, default_value_t = 3.0, value_name = "RATIO")]
    pub stream_skew: f64,
    /// OTLP: share of failing traces that break the reach, from 0 to 1. Each is a timeout whose
    /// callee runs on for 2.5 to 4 times the reach
    #[arg(long, default_value_t = 0.0, value_name = "SHARE")]
    pub overrunning: f64,
    /// OTLP: share of exports that are sent twice, as after a lost acknowledgement, from 0 to 1
    #[arg(long, default_value_t = 0.0, value_name = "SHARE")]
    pub resent: f64,
    /// OTLP: send the second copy this much later, even if that breaks the reach [default: within
    /// it]
    #[arg(long, value_parser = humantime::parse_duration, requires = "resent", value_name = "DURATION")]
    pub resent_after: Option<Duration>,
    /// OTLP: share of requests that all continue one trace, as when a context has leaked into a
    /// thread pool, from 0 to 1. That trace never ends, so it breaks any reach
    #[arg(long, default_value_t = 0.0, value_name = "SHARE")]
    pub leaked: f64,
    /// OTLP: number of failing traces that last as long as the traffic, as those of long jobs do.
    /// Each gains a span every second and an error every minute, so they break any reach
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub long_lived: u32,
    /// OTLP: error spans end this much later than they otherwise would, as when a gateway gives up
    /// long after the services behind it have finished. This breaks a shorter reach
    #[arg(long, value_parser = humantime::parse_duration, value_name = "DURATION")]
    pub errors_after: Option<Duration>,
}

/// How trace IDs are chosen. No two traces share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Ids {
    /// Evenly spread
    Random,
    /// From counters
    Sequential,
    /// Equal but for a few digits in the middle
    Similar,
}

/// A time in which traces fail because one database does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Burst {
    /// Counted from the first span, at the rate of the settings.
    pub start: Duration,
    /// How long it lasts.
    pub length: Duration,
    /// The share of traces that fail meanwhile, in place of the usual one.
    pub share: f64,
    /// If set, the burst begins again whenever this much time has passed since it last began.
    pub period: Option<Duration>,
}

impl Settings {
    /// The number of lines that each stream ends with. For OTLP, the spans of an average stream.
    pub fn lines_per_stream(&self) -> u64 {
        self.spans.div_ceil(self.streams as u64)
    }

    /// How many spans share a position. For OTLP it is an average, and assumes a reach in records.
    pub fn spans_per_position(&self) -> u64 {
        if self.format == Encoding::Lines { 1 } else { self.batch }
    }

    /// The `--reach` of a cluster that reads these streams, which counts lines or records. It does
    /// not hold if the settings have a reach in time.
    pub fn reach_in_positions(&self) -> u64 {
        self.reach.div_ceil(self.spans_per_position())
    }

    /// The size of all streams together: to within a few percent for lines, roughly for OTLP.
    pub fn bytes_estimate(&self) -> u64 {
        let usual = self.format.usual_span_bytes() + if self.long_ids { 16 } else { 0 };
        let long_stream = self.long_lines_in.map_or(0, |_| (LONG_SPAN_FACTOR - 1) * usual);
        let thin = (usual + long_stream / self.streams) as f64 * (1.0 - self.fat_spans);
        let span = thin + self.fat_span_bytes as f64 * self.fat_spans;
        // A resource is about as large as two spans, and an export is on average half full.
        let resource = match self.format {
            Encoding::Lines => 0.0,
            _ => 4.0 * usual as f64 / self.batch as f64,
        };
        (self.spans as f64 * (span + resource) * (1.0 + self.resent)) as u64
    }

    /// How long after the start the streams are due to reach `position`.
    pub fn time_at(&self, position: u64) -> Duration {
        Duration::from_secs_f64(position as f64 * self.streams as f64 / self.rate as f64)
    }

    /// The position that the streams are due to reach `elapsed` after the start.
    pub fn position_at(&self, elapsed: Duration) -> u64 {
        (elapsed.as_secs_f64() * self.rate as f64 / self.streams as f64) as u64
    }

    /// Says what is wrong with these settings, if anything.
    pub fn validate(&self) -> Result<()> {
        ensure!((1..=1000).contains(&self.streams), "there must be 1 to 1000 streams");
        ensure!((1..=100_000).contains(&self.batch), "a batch must have 1 to 100,000 spans");
        ensure!(self.rate > 0, "the rate must be at least 1 span a second");
        ensure!(
            self.trace_spans.is_none_or(|spans| (2..=1000).contains(&spans)),
            "--trace-spans must be 2 to 1000; for larger traces there is --giant-traces"
        );
        ensure!(
            self.reach.saturating_mul(self.streams as u64) <= REACH_TIMES_STREAMS_MAX,
            "the reach times the number of streams may be {REACH_TIMES_STREAMS_MAX} at most"
        );
        ensure!((1.0..=1000.0).contains(&self.stream_skew), "--stream-skew must be 1 to 1000");
        ensure!(
            self.reach_time.max(self.resent_after).max(self.errors_after) <= Some(DELAY_MAX),
            "--reach-time, --resent-after and --errors-after may be an hour at most"
        );
        let otlp_shares = [self.overrunning, self.resent, self.leaked];
        let needs_otlp = self.reach_time.is_some() || otlp_shares.iter().any(|&share| share > 0.0);
        ensure!(
            !needs_otlp || self.format != Encoding::Lines,
            "--reach-time, --overrunning, --resent and --leaked need --format otlp-proto or otlp-json"
        );
        ensure!(
            self.long_lived == 0 && self.errors_after.is_none() || self.format != Encoding::Lines,
            "--long-lived and --errors-after need --format otlp-proto or otlp-json"
        );
        ensure!(
            u64::from(self.long_lived) <= self.rate,
            "--long-lived may be at most the rate, as each such trace gains a span a second"
        );
        let in_burst = self.burst.map_or(0.0, |burst| burst.share);
        for share in [self.failing, self.fat_spans, in_burst].into_iter().chain(otlp_shares) {
            ensure!((0.0..=1.0).contains(&share), "a share must be from 0 to 1, not {share}");
        }
        [self.long_lines_in, self.errors_in]
            .into_iter()
            .flatten()
            .try_for_each(|stream| self.validate_stream(stream))
    }

    pub(crate) fn validate_stream(&self, stream: usize) -> Result<()> {
        let last = self.streams - 1;
        ensure!(stream <= last, "there is no stream {stream}: they are numbered 0 to {last}");
        Ok(())
    }
}

impl Default for Settings {
    /// The defaults of the flags, so that there is one list of them.
    fn default() -> Self {
        let no_flags = Self::augment_args(Command::new("defaults")).get_matches_from([""]);
        Self::from_arg_matches(&no_flags).expect("no flag is required")
    }
}

impl Burst {
    /// Whether the burst is going on at `time`, which is counted from the first span.
    pub fn covers(&self, time: Duration) -> bool {
        let period_ns = self.period.unwrap_or(Duration::MAX).as_nanos().max(1);
        let since_start = time.checked_sub(self.start);
        since_start.is_some_and(|since| since.as_nanos() % period_ns < self.length.as_nanos())
    }
}

impl FromStr for Burst {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (start, length, share, period) = match text.split(',').collect::<Vec<_>>()[..] {
            [start, length, share] => (start, length, share, None),
            [start, length, share, period] => (start, length, share, Some(period)),
            _ => bail!("expected a start, a length and a share, such as 10s,5s,0.2"),
        };
        Ok(Self {
            start: humantime::parse_duration(start)?,
            length: humantime::parse_duration(length)?,
            share: share.parse().context("the share is not a number")?,
            period: period.map(humantime::parse_duration).transpose()?,
        })
    }
}
