//! Chooses the checkers that suit a scenario.

use std::time::Duration;

use super::violation::{Violation, combine};
use super::{any_world, by_lines, by_time, cost, held, labels, received, receivers};
use crate::record::Record;
use crate::scenario::Scenario;

/// The promises that the run broke, if any. Safety is checked first, so that a failure is named for
/// its cause and not for the standstill that follows from it.
pub fn check(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    let liveness = any_world::check_liveness(scenario, record);
    let output = if scenario.world.has_log() {
        combine([liveness, received::check(scenario, record), receivers::check(scenario, record)])
    } else if scenario.world.sdk_traffic.is_some() {
        combine([liveness, held::check(scenario, record)])
    } else if let Some(timing) = &scenario.world.timing {
        combine([liveness, by_time::check(scenario, timing, record)])
    } else {
        let evidence = by_lines::Evidence::new(scenario, record);
        combine([evidence.check_safety(), liveness, evidence.check_liveness()])
    };
    let safety = any_world::check_safety(scenario, record);
    combine([
        safety,
        output,
        labels::check(scenario, record),
        any_world::check_rest(scenario, record),
        cost::check(scenario, record),
        super::sampled::check(scenario, record),
        super::early::check(scenario, record),
        super::keeping::check(scenario, record),
        super::tenants::check(scenario, record),
        super::span_metrics::check(scenario, record),
    ])
}

/// The longest that any trace waited after its last span, not counting what the producers are to blame for.
pub fn longest_wait(scenario: &Scenario, record: &Record) -> Duration {
    match &scenario.world.timing {
        _ if scenario.world.has_log() => received::longest_wait(scenario, record),
        _ if scenario.world.sdk_traffic.is_some() => held::longest_wait(scenario, record),
        Some(timing) => by_time::longest_wait(scenario, timing, record),
        None => by_lines::longest_wait(scenario, record),
    }
}
