//! Turns span metrics or sampling on in a scenario of any kind and twist. Each trillion seeds stand for one way of doing so.

use etg_core::SpanMetrics;
use etg_span::Format;

use crate::scenario::Scenario;

/// Added to a seed, this turns span metrics on.
pub const COUNTING: u64 = 1_000_000_000_000;

/// Changes the scenario that was drawn for the rest of `seed`.
pub fn apply(seed: u64, scenario: &mut Scenario) {
    if seed >= COUNTING && scenario.world.format != Format::Lines {
        let settings = SpanMetrics { series_max: 100_000, ..SpanMetrics::default() };
        scenario.layout.analysis.span_metrics = Some(settings);
    }
}
