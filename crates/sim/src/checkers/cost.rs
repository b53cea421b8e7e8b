//! The checkers on cost: how often each byte of the log of requests, and each plan, is read.
//!
//! A window should cost what is new in it. Reading that grows with the lookback, or with what is held,
//! shows here long before a simulated trace would be late for it.

use super::violation::{Violation, ensure, judge};
use crate::fault::Host;
use crate::record::Record;
use crate::scenario::{Limits, Scenario};

type Evidence<'a> = (Limits, &'a Record);

pub fn check(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    judge(
        &[
            ("each_segment_is_fetched_few_times", each_segment_is_fetched_few_times),
            ("each_plan_is_read_few_times", each_plan_is_read_few_times),
        ],
        &(scenario.limits, record),
    )
}

fn each_segment_is_fetched_few_times((limits, record): &Evidence) -> Result<(), String> {
    let Some(passes_max) = limits.segment_passes_max else { return Ok(()) };
    let segments = record.log.segments.iter();
    let passes = segments.map(|(id, it)| (it.fetched_bytes as f64 / it.bytes as f64, id));
    let Some((passes, id)) = passes.max_by(|a, b| a.0.total_cmp(&b.0)) else { return Ok(()) };
    ensure(passes <= passes_max, || {
        let all = record.log.passes();
        format!("the segment {id:?} was fetched {passes:.2} times, and the log {all:.2} times")
    })
}

fn each_plan_is_read_few_times((limits, record): &Evidence) -> Result<(), String> {
    let Some(reads_max) = limits.plan_reads_max else { return Ok(()) };
    let reads = record.plan_reads.iter().filter(|((host, _), _)| *host != Host::Follower);
    let Some(((host, window), &reads)) = reads.max_by_key(|it| it.1) else { return Ok(()) };
    ensure(reads <= reads_max, || {
        format!("{host:?} read the plan of window {window} {reads} times")
    })
}
