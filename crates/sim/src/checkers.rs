//! One checker for each promise. They see the scenario and the record, and nothing of the nodes.

use std::fmt;
use std::time::Duration;

use etg_reference::{Expected, Flaw, Report, Rules};

use crate::run::{HALTS_MAX, STANDSTILL_MAX};
use crate::{Fault, Record, Scenario, retention, run, timed};

type Checker = fn(&Evidence) -> Result<(), String>;

/// Safety first, so that a failure is named for its cause and not for the standstill that follows.
const CHECKERS: [(&str, Checker); 12] = [
    ("no_panic", no_panic),
    ("objects_never_change", objects_never_change),
    ("nothing_looks_damaged", nothing_looks_damaged),
    ("only_error_traces", |evidence| evidence.has_no(&[Flaw::Healthy])),
    ("at_most_once", |evidence| evidence.has_no(&[Flaw::Repeated])),
    ("whole_and_sorted", whole_and_sorted),
    ("never_before_proof", never_before_proof),
    ("always_a_prefix", always_a_prefix),
    ("no_needless_halt", no_needless_halt),
    ("progress_after_faults", progress_after_faults),
    ("every_error_trace", every_error_trace),
    ("wait_is_bounded", wait_is_bounded),
];

/// Those that suit a world with a [`timed::Timing`] too.
const OF_ANY_WORLD: [&str; 6] = [
    "no_panic",
    "objects_never_change",
    "nothing_looks_damaged",
    "always_a_prefix",
    "no_needless_halt",
    "progress_after_faults",
];

/// A broken promise.
#[derive(Debug, PartialEq, Eq)]
pub struct Violation {
    /// The checker that noticed.
    pub checker: &'static str,
    /// What it saw.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.checker, self.detail)
    }
}

struct Evidence<'a> {
    scenario: &'a Scenario,
    record: &'a Record,
    /// What the reference makes of the follower's output.
    report: Report,
}

/// The first promise that the run broke, if any.
pub fn check(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    let streams: Vec<_> = scenario.world.streams.iter().map(|stream| &stream.bytes).collect();
    let expected = Expected::from_memory(&streams, &Rules::default());
    let report = expected.check(&record.output[..]).expect("memory can always be read");
    let evidence = Evidence { scenario, record, report };
    if scenario.layout.retains() {
        retention::check(record)?;
    }
    let timing = scenario.world.timing.as_ref();
    let mut suited = CHECKERS.iter().filter(|it| timing.is_none() || OF_ANY_WORLD.contains(&it.0));
    suited.try_for_each(|&(checker, check)| {
        check(&evidence).map_err(|detail| Violation { checker, detail })
    })?;
    timing.map_or(Ok(()), |timing| timed::check(scenario, timing, record))
}

/// Draws, runs and checks a seed. A failure says how to repeat it.
pub fn check_seed(seed: u64) -> Result<(Scenario, Record), String> {
    let scenario = Scenario::draw(seed);
    let record = run(&scenario);
    check(&scenario, &record).map(|()| (scenario, record)).map_err(|violation| {
        format!("seed {seed} breaks {violation}\n  repeat: cargo run -p etg-sim -- --seed {seed}")
    })
}

/// The longest time from when every stream had passed a trace's last span to when it was read.
pub fn longest_wait(scenario: &Scenario, record: &Record) -> Duration {
    if let Some(timing) = &scenario.world.timing {
        return timed::longest_wait(scenario, timing, record);
    }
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

pub(crate) fn ensure(holds: bool, detail: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(detail()) }
}

impl Evidence<'_> {
    fn has_no(&self, flaws: &[Flaw]) -> Result<(), String> {
        ensure(flaws.iter().all(|&flaw| self.report.count(flaw) == 0), || self.report.to_string())
    }
}

fn no_panic(Evidence { record, .. }: &Evidence) -> Result<(), String> {
    ensure(record.panics == 0, || format!("{} tasks panicked", record.panics))
}

fn objects_never_change(Evidence { record, .. }: &Evidence) -> Result<(), String> {
    ensure(record.changed_objects.is_empty(), || record.changed_objects.join(", "))
}

fn nothing_looks_damaged(Evidence { record, .. }: &Evidence) -> Result<(), String> {
    ensure(record.damage.is_empty(), || record.damage.join(", "))
}

fn whole_and_sorted(Evidence { record, report, .. }: &Evidence) -> Result<(), String> {
    ensure(report.is_right_so_far(), || report.to_string())?;
    let is_between_traces = |&at: &usize| at == 0 || record.output[..at].ends_with(b"\n\n");
    ensure(record.rests.iter().all(is_between_traces), || "the output paused in a trace".into())
}

/// Output that happens to be whole is not enough: the producers could still have added to it.
fn never_before_proof(Evidence { scenario, record, .. }: &Evidence) -> Result<(), String> {
    shown(scenario, record).try_for_each(|Shown { began_at, lowest, .. }| {
        let proven_at = scenario.world.passes(lowest + scenario.world.reach);
        ensure(began_at >= proven_at, || {
            format!("a trace from position {lowest} was out at {began_at:?}, before {proven_at:?}")
        })
    })
}

fn always_a_prefix(Evidence { record, .. }: &Evidence) -> Result<(), String> {
    let (first, second) = (&record.output, &record.second_reading);
    let agrees = if record.saw_end { second == first } else { second.starts_with(first) };
    ensure(agrees, || "a later reader got other output than the follower".into())
}

/// A copy that lags looks truncated. That may halt the work only if too few others have a copy.
fn no_needless_halt(Evidence { scenario, record, .. }: &Evidence) -> Result<(), String> {
    let faults = || scenario.episodes.iter().map(|episode| &episode.fault);
    let is_missing =
        |stream| faults().any(|f| matches!(f, Fault::CopyMissing(_, s) if s == stream));
    let is_excused =
        faults().any(|f| matches!(f, Fault::CopyLags(_, stream) if is_missing(stream)));
    let halts_max = if is_excused { HALTS_MAX } else { 0 };
    ensure(record.halts.len() <= halts_max, || record.halts.join(", "))
}

fn progress_after_faults(Evidence { record, .. }: &Evidence) -> Result<(), String> {
    ensure(record.saw_end && record.store_has_ended, || {
        format!("at {:?} the work had got no further for {STANDSTILL_MAX:?}", record.took)
    })
}

fn every_error_trace(Evidence { report, .. }: &Evidence) -> Result<(), String> {
    ensure(report.is_right(), || report.to_string())
}

fn wait_is_bounded(Evidence { scenario, record, .. }: &Evidence) -> Result<(), String> {
    let wait = longest_wait(scenario, record);
    ensure(scenario.wait_max.is_none_or(|wait_max| wait <= wait_max), || {
        format!("a trace waited {wait:?} with {:?}", scenario.episodes)
    })
}
