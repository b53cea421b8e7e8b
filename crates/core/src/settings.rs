//! The settings that decide what is output: the reach, the lookback, the hold, the error rules, and what is declared
//! about the senders.

use std::fmt;
use std::time::Duration;

use etg_senders::SenderModel;
use etg_span::{Rule, Rules};
use serde::{Deserialize, Serialize};

use crate::Analysis;

/// A distance between spans. Where both measures are given, both hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Distance {
    /// Between their positions, over all streams.
    pub lines: Option<u64>,
    /// Between the times at which they entered the streams.
    pub millis: Option<u64>,
}

impl Distance {
    /// A distance in lines alone.
    pub fn lines(lines: u64) -> Self {
        Self { lines: Some(lines), millis: None }
    }

    /// A distance in time alone.
    pub fn millis(millis: u64) -> Self {
        Self { lines: None, millis: Some(millis) }
    }

    /// The same distance in streams that have these [`surpluses`](crate::StreamPlan::surplus_positions).
    ///
    /// A record that makes 12 blocks takes 12 positions, which puts the rest of its stream 11 ahead of the others. Spans that are
    /// 100 lines apart can then be 111 positions apart. What is not indexed yet needs no allowance: it lies over a reach beyond
    /// every span that a window has owned, and a later surplus only moves it further.
    pub fn in_positions(self, surpluses: impl Iterator<Item = u64>) -> Self {
        let lines = self.lines.map(|it| it.saturating_add(surpluses.max().unwrap_or(0)));
        Self { lines, ..self }
    }

    /// The larger of the two in each measure.
    pub fn max(self, other: Self) -> Self {
        Self { lines: self.lines.max(other.lines), millis: self.millis.max(other.millis) }
    }
}

impl fmt::Display for Distance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = self.millis.map(Duration::from_millis);
        match (self.lines, time) {
            (Some(lines), Some(time)) => write!(f, "{lines} lines and {time:?}"),
            (Some(lines), None) => write!(f, "{lines} lines"),
            (None, Some(time)) => write!(f, "{time:?}"),
            (None, None) => f.write_str("no limit"),
        }
    }
}

/// What producers promise, and how far we look in case they break it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// No two spans of one trace are further apart than this. It has at least one measure.
    pub reach: Distance,
    /// Up to this far from a trace's error, an earlier span is still output with the trace, and a
    /// later one becomes a late record.
    pub lookback: Option<Distance>,
}

impl Bounds {
    /// A reach in lines, and no lookback.
    pub fn lines(reach: u64) -> Self {
        Self { reach: Distance::lines(reach), lookback: None }
    }

    /// The reach in lines, if nothing else can prove a trace whole.
    pub fn lines_alone(&self) -> Option<u64> {
        self.reach.lines.filter(|_| self.reach.millis.is_none())
    }

    /// How far a window reads back from what it owns.
    pub fn behind(&self) -> Distance {
        self.lookback.unwrap_or_default().max(self.reach)
    }

    /// Whether it matters when spans entered the streams.
    pub fn needs_time(&self) -> bool {
        self.reach.millis.is_some()
            || self.lookback.is_some_and(|lookback| lookback.millis.is_some())
    }
}

/// The settings for holding OTLP traces until they are over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// A trace is held for no longer than this after its last new span entered, and within a lookback of its first
    /// error. Zero means that none is held, and anything else counts as at least the reach.
    pub millis: u64,
    /// Peers that never send a span into their caller's trace, and services whose callers send none. Neither is
    /// awaited. Sorted.
    pub silent_peers: Vec<String>,
}

/// All settings that the output depends on.
///
/// Every plan records the settings under which its window was closed. Collectors and assemblers have
/// none of their own: they are told the rules with each request, or read them from the plan. So the
/// settings can change between two windows: see [`Revision`](crate::Revision).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The reach and the lookback.
    pub bounds: Bounds,
    /// The error rules that the user has added to the built-in ones, sorted.
    pub error_rules: Vec<Rule>,
    /// Set if traces are examined for open ends, which takes OTLP and a reach in time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold: Option<Hold>,
    /// What is declared about the senders.
    #[serde(default, skip_serializing_if = "SenderModel::is_default")]
    pub senders: SenderModel,
    /// The sampling policies and the span metrics.
    #[serde(default, skip_serializing_if = "Analysis::is_off")]
    pub analysis: Analysis,
    /// The resource attribute that names a trace's [tenant](crate::Tenant). Without one, all traces have the tenant `none`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant_attribute: Option<String>,
    /// Whether held traces get [early pieces](crate::TraceNotes::is_early_piece), which spare a backend's users every wait beyond the
    /// reach. It is off because those store each span's hash, and a growing trace again and again. An exporter with `--early`
    /// turns it on. See `journal/sending-early.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub exports_early: bool,
    /// The traces to which an error trace links are [kept](crate::Keeping) too. That shows the producers of a failing batch
    /// consumer. It is off by default, as one failure can then export 129 traces past every limit: see `journal/keeping-by-id.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub follows_links: bool,
}

impl Settings {
    /// These bounds and rules. The order of the rules does not matter.
    pub fn new(bounds: Bounds, mut error_rules: Vec<Rule>) -> Self {
        error_rules.sort();
        error_rules.dedup();
        Self {
            bounds,
            error_rules,
            hold: None,
            senders: SenderModel::default(),
            analysis: Analysis::default(),
            tenant_attribute: None,
            exports_early: false,
            follows_links: false,
        }
    }

    /// The reach in time and the hold, if traces are examined for signs of being unfinished. A reach
    /// in lines is a promise that leaves no room for that.
    pub fn reach_and_hold(&self) -> Option<(u64, &Hold)> {
        let reach = self.bounds.reach;
        reach.millis.filter(|_| reach.lines.is_none()).zip(self.hold.as_ref())
    }

    /// Whether traces can be [kept on request](crate::Keeping).
    pub fn can_keep(&self) -> bool {
        self.reach_and_hold().is_some() && self.bounds.lookback.is_some()
    }

    /// Which spans are errors.
    pub fn rules(&self) -> Rules {
        Rules::new(&self.error_rules)
    }
}
