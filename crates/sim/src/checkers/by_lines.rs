//! The checkers for producers that keep a reach in lines, where there is no lookback.

use std::time::Duration;

use etg_reference::{Expected, Flaw, Report, Rules};

use super::violation::{Violation, ensure, judge};
use crate::record::Record;
use crate::scenario::Scenario;

pub struct Evidence<'a> {
    scenario: &'a Scenario,
    record: &'a Record,
    /// What the reference makes of the follower's output.
    report: Report,
}

impl<'a> Evidence<'a> {
    pub fn new(scenario: &'a Scenario, record: &'a Record) -> Self {
        let expected = Expected::from_memory(&scenario.world.texts(), &Rules::default());
        let report = expected.check(&record.output[..]).expect("memory can always be read");
        Self { scenario, record, report }
    }

    /// The checks that nothing wrong was output.
    pub fn check_safety(&self) -> Result<(), Violation> {
        judge(
            &[
                ("only_error_traces", |evidence: &Self| evidence.has_no(&[Flaw::Healthy])),
                ("at_most_once", |evidence| evidence.has_no(&[Flaw::Repeated])),
                ("whole_and_sorted", whole_and_sorted),
                ("never_before_proof", never_before_proof),
            ],
            self,
        )
    }

    /// The checks that all was output, and in time.
    pub fn check_liveness(&self) -> Result<(), Violation> {
        judge(
            &[
                ("every_error_trace", every_error_trace),
                ("wait_is_bounded", wait_is_bounded),
                ("out_soon_after_proof", out_soon_after_proof),
            ],
            self,
        )
    }

    fn has_no(&self, flaws: &[Flaw]) -> Result<(), String> {
        ensure(flaws.iter().all(|&flaw| self.report.count(flaw) == 0), || self.report.to_string())
    }
}

/// The longest time from when every stream had passed a trace's last span to when it was read.
pub fn longest_wait(scenario: &Scenario, record: &Record) -> Duration {
    let waits = shown(scenario, record)
        .map(|trace| trace.ended_at.saturating_sub(scenario.world.passes(trace.highest)));
    waits.max().unwrap_or_default()
}

/// A trace in the output: when the follower read its first and last byte, and its positions.
struct Shown {
    began_at: Duration,
    ended_at: Duration,
    lowest: u64,
    highest: u64,
}

fn shown<'a>(scenario: &'a Scenario, record: &'a Record) -> impl Iterator<Item = Shown> + 'a {
    let read_at = |at| record.progress[record.progress.partition_point(|&(_, end)| end <= at)].0;
    let mut next = 0;
    memchr::memmem::find_iter(&record.output, b"\n\n").filter_map(move |end| {
        let start = std::mem::replace(&mut next, end + 2);
        let id = record.output[start..].split(|&byte| byte == b'|').next()?;
        let &(lowest, highest) = scenario.world.traces.get(id)?;
        Some(Shown { began_at: read_at(start), ended_at: read_at(end + 1), lowest, highest })
    })
}

fn whole_and_sorted(Evidence { record, report, .. }: &Evidence) -> Result<(), String> {
    ensure(report.is_right_so_far(), || report.to_string())?;
    let is_between_traces = |&at: &usize| at == 0 || record.output[..at].ends_with(b"\n\n");
    ensure(record.rests.iter().all(is_between_traces), || "the output paused in a trace".into())
}

/// Output that happens to be whole is not enough: the producers could still have added to it.
fn never_before_proof(Evidence { scenario, record, .. }: &Evidence) -> Result<(), String> {
    shown(scenario, record).try_for_each(|Shown { began_at, lowest, .. }| {
        let proven_at = proof_time(scenario, lowest);
        ensure(began_at >= proven_at, || {
            format!("a trace from position {lowest} was out at {began_at:?}, before {proven_at:?}")
        })
    })
}

fn every_error_trace(Evidence { report, .. }: &Evidence) -> Result<(), String> {
    ensure(report.is_right(), || report.to_string())
}

fn wait_is_bounded(Evidence { scenario, record, .. }: &Evidence) -> Result<(), String> {
    let wait = longest_wait(scenario, record);
    ensure(scenario.limits.wait_max.is_none_or(|wait_max| wait <= wait_max), || {
        format!("a trace waited {wait:?} with {:?}", scenario.episodes)
    })
}

/// A trace is whole once every stream is a reach past its first span, and must not wait for a stream
/// that stalls after that, even if its error lies further on.
fn out_soon_after_proof(Evidence { scenario, record, .. }: &Evidence) -> Result<(), String> {
    let Some(wait_max) = scenario.limits.wait_after_proof_max else { return Ok(()) };
    shown(scenario, record).try_for_each(|Shown { ended_at, lowest, .. }| {
        let proven_at = proof_time(scenario, lowest);
        ensure(ended_at <= proven_at + wait_max, || {
            format!(
                "a trace from position {lowest} was whole at {proven_at:?}, and out at {ended_at:?}"
            )
        })
    })
}

/// When a trace whose first span is at `lowest` can first be known to be whole.
fn proof_time(scenario: &Scenario, lowest: u64) -> Duration {
    let reach = scenario.world.bounds.reach.lines.expect("such a world has a reach in lines");
    scenario.world.passes(lowest + reach)
}
