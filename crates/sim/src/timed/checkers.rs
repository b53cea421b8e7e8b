//! One checker for each promise of the reach in time and of the lookback.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_core::Distance;
use etg_reference::{Expected, Rules};

use super::Timing;
use super::promise::{FailingTrace, Time};
use crate::checkers::ensure;
use crate::{Record, Scenario, Violation, Weather, millis};

type Checker = fn(&Evidence) -> Result<(), String>;

const CHECKERS: [(&str, Checker); 11] = [
    ("only_sorted_error_traces", only_sorted_error_traces),
    ("no_second_trace", no_second_trace),
    ("never_cut_short", never_cut_short),
    ("each_span_once_within_the_lookback", each_span_once_within_the_lookback),
    ("late_records_follow_their_trace", late_records_follow_their_trace),
    ("never_before_the_reach", never_before_the_reach),
    ("reference_agrees", reference_agrees),
    ("strays_are_counted", strays_are_counted),
    ("named_reach_covers", named_reach_covers),
    ("out_within_the_reach_and_two_seconds", out_within_the_reach_and_two_seconds),
    ("one_fault_stays_under_ten_seconds", one_fault_stays_under_ten_seconds),
];
const ENTERED: Time = |span| span.entered;
const DUE: Time = |span| span.due;
/// The times of a trace's first and last span are each known to within a cut and a round.
const VAGUENESS_MILLIS: u64 = 3_000;

/// A trace or a late record.
struct Entry<'a> {
    lines: Vec<&'a str>,
    /// Where it ends in its kind of output.
    end: usize,
}

/// What was output for one ID.
#[derive(Default)]
struct Shown<'a> {
    traces: Vec<Entry<'a>>,
    late: Vec<Entry<'a>>,
}

struct Evidence<'a> {
    scenario: &'a Scenario,
    timing: &'a Timing,
    record: &'a Record,
    traces: Vec<(&'a FailingTrace, Shown<'a>)>,
    /// The IDs in the output that are of no failing trace.
    strangers: Vec<&'a str>,
}

pub fn check(scenario: &Scenario, timing: &Timing, record: &Record) -> Result<(), Violation> {
    let evidence = Evidence::new(scenario, timing, record);
    CHECKERS.iter().try_for_each(|&(checker, check)| {
        let Timing { bounds, outage, .. } = timing;
        let tell = |detail| format!("{detail}, with {bounds:?} and {outage:?}");
        check(&evidence).map_err(|detail| Violation { checker, detail: tell(detail) })
    })
}

/// The longest time from a trace's last span, or from the end of an outage, to when it was read.
/// With a reach in lines alone, none is promised here.
pub fn longest_wait(scenario: &Scenario, timing: &Timing, record: &Record) -> Duration {
    Evidence::new(scenario, timing, record).longest_wait()
}

fn entries(output: &[u8]) -> impl Iterator<Item = (&str, Entry<'_>)> {
    let mut end = 0;
    str::from_utf8(output).expect("spans are text").split_inclusive("\n\n").map(move |text| {
        end += text.len();
        let id = text.split('|').next().unwrap_or_default();
        (id, Entry { lines: text.trim_end().lines().collect(), end })
    })
}

impl<'a> Evidence<'a> {
    fn new(scenario: &'a Scenario, timing: &'a Timing, record: &'a Record) -> Self {
        let mut shown = BTreeMap::<_, Shown>::new();
        entries(&record.output).for_each(|(id, it)| shown.entry(id).or_default().traces.push(it));
        entries(&record.late).for_each(|(id, it)| shown.entry(id).or_default().late.push(it));
        let take = |trace: &'a FailingTrace| (trace, shown.remove(&*trace.id).unwrap_or_default());
        let traces = timing.traces.iter().map(take).collect();
        Self { scenario, timing, record, traces, strangers: shown.into_keys().collect() }
    }

    /// Fails with the first trace of which `holds` is false.
    fn each(&self, holds: impl Fn(&FailingTrace, &Shown) -> bool) -> Result<(), String> {
        self.traces.iter().try_for_each(|(trace, shown)| {
            ensure(holds(trace, shown), || {
                let [traces, late] = [&shown.traces, &shown.late]
                    .map(|entries| entries.iter().map(|entry| &entry.lines).collect::<Vec<_>>());
                format!("{trace:?} came out as {traces:?}, and late as {late:?}")
            })
        })
    }

    /// An outage excuses the producers that it delayed, unless a fault can hide it from planners.
    fn times(&self) -> impl Iterator<Item = Time> {
        [ENTERED].into_iter().chain(self.scenario.episodes.is_empty().then_some(DUE))
    }

    fn keeps_reach(&self, trace: &FailingTrace) -> bool {
        self.times().any(|time| trace.keeps(self.timing.bounds.reach, time))
    }

    /// Whether all its spans are owed, be it late.
    fn is_owed(&self, trace: &FailingTrace) -> bool {
        let lookback = self.timing.bounds.lookback;
        self.keeps_reach(trace)
            || lookback.is_some_and(|far| trace.is_within_lookback(far, ENTERED))
    }

    fn read_at(&self, trace: &Entry) -> Duration {
        let progress = &self.record.progress;
        progress[progress.partition_point(|&(_, end)| end < trace.end)].0
    }

    fn longest_wait(&self) -> Duration {
        let is_timed = self.timing.bounds.reach.millis.is_some();
        let kept = self.traces.iter().filter(|(trace, _)| is_timed && self.keeps_reach(trace));
        let waits = kept.filter_map(|(trace, shown)| {
            let read_at = self.read_at(shown.traces.first()?);
            let outage = self.timing.outage.iter().filter(|outage| outage.during.start < read_at);
            let from = trace.spans.iter().map(ENTERED).chain(outage.map(|it| it.during.end)).max();
            Some(read_at.saturating_sub(from?))
        });
        waits.max().unwrap_or_default()
    }

    fn waits_at_most(&self, weather: Weather, wait_max: Duration) -> Result<(), String> {
        let wait = self.longest_wait();
        ensure(self.timing.weather != weather || wait <= wait_max, || {
            format!("a trace waited {wait:?} with {:?}", self.scenario.episodes)
        })
    }
}

/// This holds however far producers stray.
fn only_sorted_error_traces(evidence: &Evidence) -> Result<(), String> {
    ensure(evidence.strangers.is_empty(), || format!("{:?} are healthy", evidence.strangers))?;
    evidence.each(|trace, Shown { traces, late }| {
        let has_error = |entry: &Entry| trace.errors().any(|it| entry.lines.contains(&&*it.line));
        let is_sorted = |entry: &Entry| {
            let mut rest = trace.spans.iter();
            entry.lines.iter().all(|line| rest.any(|span| span.line == *line))
        };
        !traces.is_empty()
            && traces.iter().all(has_error)
            && traces.iter().chain(late).all(is_sorted)
    })
}

fn no_second_trace(evidence: &Evidence) -> Result<(), String> {
    evidence.each(|trace, shown| !evidence.is_owed(trace) || shown.traces.len() == 1)
}

fn never_cut_short(evidence: &Evidence) -> Result<(), String> {
    evidence.each(|trace, shown| {
        !evidence.keeps_reach(trace) || shown.traces[0].lines.len() == trace.spans.len()
    })
}

fn each_span_once_within_the_lookback(evidence: &Evidence) -> Result<(), String> {
    evidence.each(|trace, Shown { traces, late }| {
        let lines = || traces.iter().chain(late).flat_map(|entry| &entry.lines);
        let is_once = |line: &str| lines().filter(|&&other| other == line).count() == 1;
        !evidence.is_owed(trace) || trace.spans.iter().all(|span| is_once(&span.line))
    })
}

fn late_records_follow_their_trace(evidence: &Evidence) -> Result<(), String> {
    let pages = &evidence.record.late_progress;
    let output_before = |late: &Entry| pages[pages.partition_point(|page| page.0 < late.end)].1;
    evidence.each(|_, shown| shown.late.iter().all(|it| output_before(it) >= shown.traces[0].end))
}

/// Output that happens to be whole is not enough: the producers could still have added to it.
fn never_before_the_reach(evidence: &Evidence) -> Result<(), String> {
    let (world, reach) = (&evidence.scenario.world, evidence.timing.bounds.reach);
    evidence.each(|trace, shown| {
        let proofs = trace.errors().flat_map(|error| {
            let by_lines = reach.lines.map(|lines| world.passes(error.position + lines));
            [by_lines, reach.millis.map(|time| error.entered + millis(time))]
        });
        evidence.read_at(&shown.traces[0]) >= proofs.flatten().fold(world.ends_at(), Duration::min)
    })
}

fn reference_agrees(evidence: &Evidence) -> Result<(), String> {
    let Evidence { scenario, record, traces, .. } = evidence;
    let streams: Vec<_> = scenario.world.streams.iter().map(|stream| &stream.bytes).collect();
    let report = Expected::from_memory(&streams, &Rules::default())
        .with_late_records(&record.late[..])
        .and_then(|expected| expected.check(&record.output[..]))
        .expect("memory can always be read");
    let is_all_owed = traces.iter().all(|(trace, _)| evidence.is_owed(trace));
    ensure(report.is_right() || !is_all_owed, || report.to_string())
}

/// Every late record is counted, and no producer is blamed that kept the reach.
fn strays_are_counted(evidence: &Evidence) -> Result<(), String> {
    let (strays, traces) = (evidence.record.strays, &evidence.traces);
    let late = || traces.iter().flat_map(|(_, shown)| &shown.late);
    let broken = traces.iter().filter(|(trace, _)| !evidence.keeps_reach(trace));
    let holds = strays.late_traces == late().count() as u64
        && strays.late_spans == late().map(|entry| entry.lines.len() as u64).sum::<u64>()
        && strays.early_traces <= broken.map(|(_, shown)| shown.traces.len() as u64).sum();
    ensure(holds, || format!("{strays:?}, for {} late records", late().count()))
}

/// Of each trace that is no longer than the lookback, and is late or clearly breaks the reach.
fn named_reach_covers(evidence: &Evidence) -> Result<(), String> {
    let Evidence { scenario, timing, record, .. } = evidence;
    let (reach, Some(lookback)) = (timing.bounds.reach, timing.bounds.lookback) else {
        return Ok(());
    };
    // The store's clock loses the time of a fault.
    let is_clock_true = scenario.episodes.is_empty() && timing.outage.is_none();
    let millis = reach.millis.filter(|_| is_clock_true);
    let clearly = Distance { millis: millis.map(|millis| millis + VAGUENESS_MILLIS), ..reach };
    let named = record.strays.covering;
    let named = Distance {
        lines: reach.lines.map(|_| named.lines.unwrap_or(0)),
        millis: millis.map(|_| named.millis.unwrap_or(0)),
    };
    let covers = evidence.each(|trace, shown| {
        let is_stray = !shown.late.is_empty() || !trace.keeps(clearly, ENTERED);
        !is_stray || !trace.keeps(lookback, ENTERED) || trace.keeps(named, ENTERED)
    });
    covers.map_err(|detail| format!("{named} was named, but {detail}"))
}

/// Also the last error before all streams fall silent, which every such world has.
fn out_within_the_reach_and_two_seconds(evidence: &Evidence) -> Result<(), String> {
    let reach_millis = evidence.timing.bounds.reach.millis.unwrap_or(0);
    evidence.waits_at_most(Weather::Calm, millis(reach_millis + 2_000))
}

fn one_fault_stays_under_ten_seconds(evidence: &Evidence) -> Result<(), String> {
    evidence.waits_at_most(Weather::OneFault, millis(10_000))
}
