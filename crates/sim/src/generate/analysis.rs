//! Turns span metrics or sampling on in a scenario of any kind and twist. Each trillion seeds stand for one way of doing so.

use std::time::Duration;

use etg_core::SpanMetrics;
use etg_span::Format;

use crate::scenario::Scenario;

/// Added to a seed, this turns span metrics on.
pub const COUNTING: u64 = 1_000_000_000_000;

/// This turns sampling policies on too. The checker knows those that are called `slow` and `share`.
pub const SAMPLING: u64 = 2 * COUNTING;

/// With this, sampled traces are also deleted as soon as they can be.
const EXPIRING: u64 = 3 * COUNTING;

/// How many trillions are in use, with the first, which turns nothing on.
pub const ANALYSES: u64 = EXPIRING / COUNTING + 1;

/// The stored form of a `list` of policies in YAML.
pub fn stored_policies(list: &[&str]) -> String {
    let parsed = etg_policy::parse(&format!("policies: [{}]", list.join(", ")), None, &|_| None);
    parsed.expect("they are valid").policies.stored().into()
}

/// Changes the scenario that was drawn for the rest of `seed`.
pub fn apply(seed: u64, scenario: &mut Scenario) {
    if seed >= COUNTING && scenario.world.format != Format::Lines {
        let settings = SpanMetrics { series_max: 100_000, ..SpanMetrics::default() };
        scenario.layout.analysis.span_metrics = Some(settings);
    }
    if seed >= SAMPLING && scenario.world.format != Format::Lines {
        let (millis, percent) =
            ([1, 100, 2_000][seed as usize % 3], [30, 100, 2, 30][seed as usize % 4]);
        let slow = format!("{{name: slow, type: latency, latency: {{threshold_ms: {millis}}}}}");
        let share = format!(
            "{{name: share, type: probabilistic, probabilistic: {{sampling_percentage: {percent}}}}}"
        );
        let limited = "{name: limited, type: rate_limiting, rate_limiting: {spans_per_second: 5}}";
        let has_limit = seed.is_multiple_of(5) && scenario.world.bounds.reach.millis.is_some();
        // The checkers of policies do not allow for the late records that a limit leaves out.
        scenario.layout.analysis.export_limit = None;
        scenario.layout.analysis.policies =
            Some(stored_policies(&[&slow[..], &share, limited][..2 + usize::from(has_limit)]));
    }
    if seed >= EXPIRING {
        let retention = &mut scenario.layout.retention;
        retention.sampled_age = Some(Duration::from_millis(1));
        retention.interval = retention.interval.max(Duration::from_millis(400));
    }
}
