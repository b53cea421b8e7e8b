//! All that decides the bytes of the streams.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Command, FromArgMatches, ValueEnum};

use crate::line::{FAT_LINE_BYTES, LINE_BYTES, LONG_LINE_BYTES};

/// A tile is laid out in memory, and may have a quarter of this many spans.
const REACH_TIMES_STREAMS_MAX: u64 = 200_000_000;

/// The traffic to generate. Equal settings give equal bytes. The default is a sale.
#[derive(Args, Clone, Debug)]
pub struct Settings {
    /// Seed of all that is random
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Number of streams
    #[arg(long, default_value_t = 16, value_name = "N")]
    pub streams: usize,
    /// Spans in all streams together, rounded up so that the streams are equally long
    #[arg(long, default_value_t = 1_000_000, value_name = "N")]
    pub spans: u64,
    /// Spans a second in all streams together: the pace of start times, and of a live feed
    #[arg(long, default_value_t = 2_000_000, value_name = "N")]
    pub rate: u64,
    /// The Unix time of the first spans, in seconds. Start times never come from a real clock
    #[arg(long, default_value_t = 1_780_308_000, value_name = "TIME")]
    pub opening: u32,
    /// Greatest difference between the positions of a trace's spans
    #[arg(long, default_value_t = 20_000, value_name = "LINES")]
    pub reach: u64,
    /// Share of traces that fail, from 0 to 1
    #[arg(long, default_value_t = 0.005, value_name = "SHARE")]
    pub failing: f64,
    /// A time in which traces fail for a common cause, such as 10s,5s,0.2
    #[arg(long, value_name = "START,LENGTH,SHARE")]
    pub burst: Option<Burst>,
    /// Give every trace this many spans [default: a heavy tail with a mean near 20]
    #[arg(long, value_name = "N")]
    pub trace_spans: Option<u32>,
    /// Make this many traces giants that fail: 50,000 spans each, or as many as the reach allows
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub giant_traces: u64,
    /// Share of spans that are 8 KB long, from 0 to 1
    #[arg(long, default_value_t = 0.0, value_name = "SHARE")]
    pub fat_spans: f64,
    /// Make this stream's lines ten times as long
    #[arg(long, value_name = "STREAM")]
    pub long_lines_in: Option<usize>,
    /// Put every error span in this stream
    #[arg(long, value_name = "STREAM")]
    pub errors_in: Option<usize>,
    /// How trace IDs are chosen
    #[arg(long, value_enum, default_value_t = Ids::Random)]
    pub ids: Ids,
    /// Give trace IDs 32 digits instead of 16
    #[arg(long)]
    pub long_ids: bool,
    /// How to write the spans. Give `etg up` the same as --input
    #[arg(long, value_enum, default_value_t = Encoding::Lines)]
    pub format: Encoding,
    /// Spans in an OTLP record. Their reach in records is the reach divided by this, rounded up
    #[arg(long, default_value_t = 500, value_name = "N")]
    pub batch: u64,
}

/// How spans are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Encoding {
    /// A span a line
    Lines,
    /// Batches in OTLP protobuf, each after its length
    OtlpProto,
    /// Batches in OTLP JSON, one a line
    OtlpJson,
}

impl fmt::Display for Encoding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is hidden").get_name())
    }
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
}

impl Settings {
    /// The number of lines that each stream ends with.
    pub fn lines_per_stream(&self) -> u64 {
        self.spans.div_ceil(self.streams as u64)
    }

    /// How many spans share a position.
    pub fn spans_per_position(&self) -> u64 {
        if self.format == Encoding::Lines { 1 } else { self.batch }
    }

    /// The `--reach` of a cluster that reads these streams, which counts lines or records.
    pub fn reach_in_positions(&self) -> u64 {
        self.reach.div_ceil(self.spans_per_position())
    }

    /// The size of all streams together: to within a few percent for lines, roughly for OTLP.
    pub fn bytes_estimate(&self) -> u64 {
        let usual = LINE_BYTES + if self.long_ids { 16 } else { 0 };
        let long = self.long_lines_in.map_or(0, |_| (LONG_LINE_BYTES - usual) / self.streams);
        let thin = (usual + long) as f64 * (1.0 - self.fat_spans);
        let otlp = match self.format {
            Encoding::Lines => 0.0,
            Encoding::OtlpProto => 130.0 + 200.0 / self.batch as f64,
            Encoding::OtlpJson => 700.0 + 400.0 / self.batch as f64,
        };
        (self.spans as f64 * (thin + otlp + FAT_LINE_BYTES as f64 * self.fat_spans)) as u64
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
        for share in [self.failing, self.fat_spans, self.burst.map_or(0.0, |burst| burst.share)] {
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
    pub(crate) fn covers(&self, time: Duration) -> bool {
        time.checked_sub(self.start).is_some_and(|since| since < self.length)
    }
}

impl FromStr for Burst {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [start, length, share] = text.split(',').collect::<Vec<_>>()[..] else {
            bail!("expected a start, a length and a share, such as 10s,5s,0.2");
        };
        Ok(Self {
            start: humantime::parse_duration(start)?,
            length: humantime::parse_duration(length)?,
            share: share.parse().context("the share is not a number")?,
        })
    }
}
