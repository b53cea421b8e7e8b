//! The flags for the reach and the lookback.

use std::time::Duration;

use anyhow::{Result, ensure};
use etg_core::{Bounds, Distance};

const REACH_LINES: u64 = 20_000;
/// The default reach in time is the export interval of the OpenTelemetry SDKs. It leaves half of
/// the promised 10 s latency for recovering from faults.
const REACH_MILLIS: u64 = 5_000;
/// After a machine is lost, this much of its share of the streams can be reread within the part of
/// the 10 s that the reach leaves.
const LOOKBACK_MILLIS: u64 = 30_000;
const LOOKBACK_LINES: u64 = 1_000_000;

#[derive(clap::Args)]
pub struct BoundsFlags {
    /// The most that the positions of one trace's spans differ, over all streams [default for files: 20000]
    #[arg(long, value_name = "LINES")]
    reach: Option<u64>,
    /// The most time between one trace's spans entering the streams. With --reach too, both must hold [default
    /// for Kafka: 5s]
    #[arg(long, value_name = "TIME", value_parser = millis)]
    reach_time: Option<u64>,
    /// If producers exceed the reach, earlier spans within this time of the error are still
    /// gathered, and later ones become late records. 0 turns it off [default with a reach in time:
    /// 30s]
    #[arg(long, value_name = "TIME", value_parser = millis, alias = "horizon")]
    lookback: Option<u64>,
    /// The lookback as a distance in positions, for use with --reach
    #[arg(long, value_name = "LINES", alias = "horizon-lines")]
    lookback_lines: Option<u64>,
}

fn millis(text: &str) -> Result<u64, String> {
    let time =
        humantime::parse_duration(text).map_err(|_| "write a time such as 500ms, 5s or 5m")?;
    time.as_nanos().div_ceil(1_000_000).try_into().map_err(|_| "give a shorter time".into())
}

impl BoundsFlags {
    /// With the defaults for files, or for Kafka if `is_topic`.
    pub fn resolve(&self, is_topic: bool) -> Result<Bounds> {
        let reach = match (self.reach, self.reach_time) {
            (None, None) if is_topic => Distance::millis(REACH_MILLIS),
            (None, None) => Distance::lines(REACH_LINES),
            (lines, millis) => Distance { lines, millis },
        };
        let lookback = match (self.lookback_lines, self.lookback) {
            (Some(0), _) | (_, Some(0)) => None,
            // A backlog has no times, so only a limit in lines keeps its lookback short.
            (None, None) => reach.millis.map(|millis| Distance {
                lines: reach.lines.map(|lines| lines.saturating_mul(10).max(LOOKBACK_LINES)),
                millis: Some(millis.max(LOOKBACK_MILLIS)),
            }),
            (lines, millis) => Some(Distance { lines, millis }),
        };
        let Distance { lines, millis } = lookback.unwrap_or_default();
        ensure!(
            lines.is_none_or(|lines| reach.lines <= Some(lines))
                && millis.is_none_or(|millis| reach.millis <= Some(millis)),
            "the lookback is shorter than the reach; give a longer one, or 0 for none"
        );
        Ok(Bounds { reach, lookback })
    }
}

/// Formats `bounds` as the flags that would produce them.
pub fn flags(bounds: &Bounds) -> String {
    let time = |millis| humantime::format_duration(Duration::from_millis(millis)).to_string();
    let time = |millis| time(millis).replace(' ', "");
    let lookback = bounds
        .lookback
        .unwrap_or(Distance { lines: None, millis: bounds.reach.millis.and(Some(0)) });
    let flags = [
        bounds.reach.lines.map(|lines| format!("--reach {lines}")),
        bounds.reach.millis.map(|millis| format!("--reach-time {}", time(millis))),
        lookback.millis.map(|millis| format!("--lookback {}", time(millis))),
        lookback.lines.map(|lines| format!("--lookback-lines {lines}")),
    ];
    flags.into_iter().flatten().collect::<Vec<_>>().join(" ")
}
