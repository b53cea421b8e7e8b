//! What traces have in common in every format: their sizes and their IDs.

use crate::random::{derive, scatter};
use crate::settings::{Ids, Settings};

/// The number of call trees that are generated in advance, and that requests choose from.
pub const TREE_COUNT: u32 = 4096;
/// The spans in a trace that `--giant-traces` asks for, if there is room for them.
pub const GIANT_SPANS: u16 = 50_000;
/// The number of the trace that `--leaked` puts requests into. No run has that many spans.
pub const LEAKED_TRACE_NUMBER: u64 = 1 << 60;

/// The number of spans in each call tree, largest first. Unless the settings fix it, these are the
/// quantiles of a Pareto distribution with a median of 9, a mean of 20 and a maximum of about
/// 1,700.
pub fn tree_sizes(settings: &Settings) -> impl Iterator<Item = u32> + use<> {
    let fixed = settings.trace_spans;
    (0..TREE_COUNT).map(move |rank| {
        let share_above = (f64::from(rank) + 0.5) / f64::from(TREE_COUNT);
        fixed.unwrap_or(1 + (19.3 * (1.0 / share_above.sqrt() - 1.0)).round() as u32)
    })
}

/// The high and low 64 bits of a trace's ID. Different numbers give different low halves, so the ID
/// stays unique where only that half is written.
pub fn trace_id(settings: &Settings, number: u64) -> (u64, u64) {
    let common = derive(settings.seed, u64::MAX - 1);
    match settings.ids {
        Ids::Random => (scatter(!derive(settings.seed, number)), scatter(number ^ common)),
        Ids::Sequential => (0, number + 1),
        Ids::Similar => (scatter(common), common ^ number.rotate_left(20)),
    }
}

/// The whole ID of a trace.
pub fn otlp_trace_id(settings: &Settings, number: u64) -> u128 {
    let (high, low) = trace_id(settings, number);
    u128::from(high) << 64 | u128::from(low)
}

/// The number of one of the traces of `--long-lived`, which are counted from 0.
pub fn long_lived_trace_number(index: u32) -> u64 {
    LEAKED_TRACE_NUMBER + 1 + u64::from(index)
}

impl Settings {
    /// The IDs of the traces that go on for as long as the traffic: those of `--long-lived` and
    /// `--leaked`.
    pub fn endless_trace_ids(&self) -> impl Iterator<Item = u128> {
        let leaked = (self.leaked > 0.0).then_some(LEAKED_TRACE_NUMBER);
        let numbers = (0..self.long_lived).map(long_lived_trace_number).chain(leaked);
        numbers.map(|number| otlp_trace_id(self, number))
    }
}
