//! The figures of one run, held against the scenario's demands, and as text.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use etg_harness::Node;
use serde::Serialize;

use super::judge::{Output, Verdict};
use super::sender::Tally;
use super::usage::{Sample, Usage, is_of_cluster};
use super::{Demands, Flags};
use crate::bench::bucket::Choice;
use crate::bench::setup::Setup;

/// With more lag than this, the tape itself may have broken the reach.
const LAG_MAX: Duration = Duration::from_secs(1);
/// These two keep the summary short, however much has gone wrong.
const FAILURES_SHOWN: usize = 6;
const FAILURE_CHARACTERS_SHOWN: usize = 120;

/// All that a trial saw.
pub struct Observed<'a> {
    pub verdict: Verdict,
    pub output: Output<'a>,
    pub failing_traces: usize,
    /// The reason of the first mark that is not allowed.
    pub first_mark: Option<&'a str>,
    pub tally: Tally,
    pub usage: &'a Usage,
    pub victim: Option<&'a Node>,
    /// When the cluster was let loose on a backlog.
    pub released_at: Option<Duration>,
    pub fetched_times: Option<f64>,
    pub stored_bytes: BTreeMap<String, u64>,
}

#[derive(Serialize)]
pub struct Summary {
    scenario: &'static str,
    path: String,
    seed: u64,
    rate: u64,
    killed: Option<String>,
    spans: u64,
    sent_bytes: u64,
    refusals: u64,
    broken_connections: u64,
    answer_max_s: f64,
    lag_max_s: f64,
    right: bool,
    failing_traces: usize,
    printed_traces: usize,
    printed_spans: u64,
    printed_bytes: u64,
    late_spans: u64,
    marks: usize,
    /// The median, the 99th percentile and the longest. A backlog has none.
    waits_s: Option<[f64; 3]>,
    caught_up_spans_per_second: Option<f64>,
    fetched_times: Option<f64>,
    stored_bytes: BTreeMap<String, u64>,
    floor_ns: f64,
    floors_aim: Option<f64>,
    roles: Vec<Role>,
    timeline: Vec<Second>,
    pub failures: Vec<String>,
}

/// The cost of all processes of one role, or of the whole cluster.
#[derive(Serialize)]
struct Role {
    name: String,
    processes: usize,
    /// For each span, from the opening until the last trace was printed.
    whole_ns: f64,
    /// For each span in the second half of the traffic. A backlog has none.
    steady_ns: Option<f64>,
    /// Of the largest process.
    peak_bytes: u64,
    budget_bytes: Option<u64>,
}

/// What happened in one second.
#[derive(Serialize)]
struct Second {
    accepted_spans: u64,
    printed_traces: usize,
    wait_max_s: f64,
    cluster_cores: f64,
}

impl Summary {
    pub fn new(setup: &Setup, demands: Demands, flags: &Flags, observed: &Observed<'_>) -> Self {
        let Observed { tally, output, verdict, released_at, .. } = observed;
        let printed = || output.traces.iter().chain(output.late_records);
        let mut waits = Vec::from_iter(verdict.waits.iter().map(|&(_, wait)| wait));
        waits.sort_unstable();
        let quantile =
            |share: f64| waits[((waits.len() - 1) as f64 * share) as usize].as_secs_f64();
        let has_waits = released_at.is_none() && !waits.is_empty();
        let done_at = printed().map(|it| it.at).max().unwrap_or(Duration::MAX);
        let pace = |from| tally.accepted_spans as f64 / done_at.saturating_sub(from).as_secs_f64();
        let mut summary = Self {
            scenario: setup.name,
            path: path(setup),
            seed: setup.traffic.seed,
            rate: setup.traffic.rate,
            killed: observed.victim.map(|node| format!("{} {}", node.role, node.id)),
            spans: tally.accepted_spans,
            sent_bytes: tally.accepted_bytes,
            refusals: tally.refusals,
            broken_connections: tally.broken_connections,
            answer_max_s: tally.answer_max.as_secs_f64(),
            lag_max_s: tally.lag_max.as_secs_f64(),
            right: verdict.flaws.is_empty(),
            failing_traces: observed.failing_traces,
            printed_traces: output.traces.len(),
            printed_spans: printed().map(|it| it.digest.spans).sum(),
            printed_bytes: printed().map(|it| it.bytes).sum(),
            late_spans: output.late_records.iter().map(|it| it.digest.spans).sum(),
            marks: BTreeSet::from_iter(output.marked).len(),
            waits_s: has_waits.then(|| [0.5, 0.99, 1.0].map(quantile)),
            caught_up_spans_per_second: released_at.map(pace),
            fetched_times: observed.fetched_times,
            stored_bytes: observed.stored_bytes.clone(),
            floor_ns: tally.floor_cpu.as_nanos() as f64 / tally.floor_spans as f64,
            floors_aim: demands.floors_aim.filter(|_| !setup.is_on_kafka && setup.bucket.is_none()),
            roles: roles(setup, observed, done_at),
            timeline: if flags.timeline { timeline(observed) } else { Vec::new() },
            failures: wrong_answers(observed),
        };
        summary.add_missed_demands(setup, demands, observed);
        summary.failures.extend(failed_nodes(observed));
        summary
    }

    fn add_missed_demands(&mut self, setup: &Setup, demands: Demands, observed: &Observed<'_>) {
        let Observed { tally, verdict, .. } = observed;
        let mut fail = |failure: String| self.failures.push(failure);
        if tally.lag_max > LAG_MAX {
            fail(format!(
                "the sender fell {:.1?} behind, so the run proves nothing",
                tally.lag_max
            ));
        }
        let wait_max = demands.wait_max(observed.victim.is_some());
        let overdue = verdict.waits.iter().filter(|&&(_, wait)| wait > wait_max).count();
        if overdue > 0 && observed.released_at.is_none() {
            fail(format!("{overdue} traces had a wait over {wait_max:?}"));
        }
        if let Some(reason) = &tally.first_refusal {
            fail(format!("{} refusals, the first with {reason}", tally.refusals));
        }
        let is_slow = self.caught_up_spans_per_second.is_some_and(|pace| pace < self.rate as f64);
        if is_slow && demands.must_keep_pace {
            fail("the backlog was caught up more slowly than it was sent".into());
        }
        if let Some((times, max)) = self.fetched_times.zip(setup.fetches_max)
            && times > max
        {
            fail(format!("the backlog was fetched more than {max} times"));
        }
    }
}

fn path(setup: &Setup) -> String {
    let source = if setup.is_on_kafka { "from Kafka" } else { "through receivers" };
    match &setup.bucket {
        None => format!("{source}, on a folder"),
        Some(Choice::Given(_)) => format!("{source}, on a bucket"),
        Some(Choice::Local(delay)) => format!("{source}, on a bucket that takes {delay:?}"),
    }
}

fn wrong_answers(observed: &Observed<'_>) -> Vec<String> {
    let flaws = observed.verdict.flaws.iter();
    let flaws =
        flaws.map(|(flaw, ids)| format!("{flaw:?}: {} traces, such as {:032x}", ids.len(), ids[0]));
    let no_traces =
        (observed.failing_traces == 0).then(|| "no trace failed, so none was checked".into());
    let mark = observed.first_mark.map(|reason| format!("the first mark says: {reason}"));
    flaws.chain(mark).chain(no_traces).collect()
}

fn failed_nodes(observed: &Observed<'_>) -> Vec<String> {
    let mut failures = Vec::new();
    for process in &observed.usage.watched {
        let Node { role, id, .. } = &process.node;
        if process.budget_bytes.is_some_and(|budget| process.peak_bytes > budget) {
            failures.push(format!(
                "{role} {id} was over its budget, at {}",
                megabytes(process.peak_bytes)
            ));
        }
        if process.is_dead && observed.victim != Some(&process.node) {
            failures.push(format!("{role} {id} died"));
        }
    }
    failures
}

/// The cluster's roles, their sum, and then the other processes.
fn roles(setup: &Setup, observed: &Observed<'_>, done_at: Duration) -> Vec<Role> {
    let usage = observed.usage;
    let length = setup.traffic.time_at(setup.traffic.lines_per_stream());
    let role = |name: &str, counts: &dyn Fn(&str) -> bool| {
        let nanos = |from: &Sample, to: &Sample| {
            to.cpu_since(from, counts).as_nanos() as f64
                / (to.accepted_spans - from.accepted_spans) as f64
        };
        let processes = || usage.watched.iter().filter(|it| counts(&it.node.role));
        let largest = processes().max_by_key(|it| it.peak_bytes);
        Role {
            name: name.into(),
            processes: processes().count(),
            whole_ns: nanos(usage.at(Duration::ZERO), usage.at(done_at)),
            steady_ns: observed
                .released_at
                .is_none()
                .then(|| nanos(usage.at(length / 2), usage.at(length))),
            peak_bytes: largest.map_or(0, |it| it.peak_bytes),
            budget_bytes: largest.and_then(|it| it.budget_bytes),
        }
    };
    let names = BTreeSet::from_iter(usage.watched.iter().map(|it| it.node.role.as_str()));
    let (inside, outside): (Vec<_>, Vec<_>) =
        names.into_iter().partition(|name| is_of_cluster(name));
    let single = |name: &str| role(name, &|it| it == name);
    let total = role("CLUSTER", &is_of_cluster);
    inside.into_iter().map(single).chain([total]).chain(outside.into_iter().map(single)).collect()
}

fn timeline(observed: &Observed<'_>) -> Vec<Second> {
    let (usage, waits) = (observed.usage, &observed.verdict.waits);
    let seconds = (0..usage.at(Duration::MAX).at.as_secs()).map(|second| {
        let [from, to] = [second, second + 1].map(Duration::from_secs);
        let [first, end] = [from, to].map(|time| waits.partition_point(|&(at, _)| at < time));
        let wait_max = waits[first..end].iter().map(|&(_, wait)| wait).max();
        Second {
            accepted_spans: usage.at(to).accepted_spans - usage.at(from).accepted_spans,
            printed_traces: end - first,
            wait_max_s: wait_max.unwrap_or_default().as_secs_f64(),
            cluster_cores: usage.at(to).cpu_since(usage.at(from), is_of_cluster).as_secs_f64(),
        }
    });
    seconds.collect()
}

fn megabytes(bytes: u64) -> String {
    format!("{:.0} MB", bytes as f64 / 1e6)
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (number, second) in (1..).zip(&self.timeline) {
            let Second { accepted_spans, printed_traces, wait_max_s, cluster_cores } = second;
            writeln!(
                f,
                "{number:>4} s {accepted_spans:>9} spans in {printed_traces:>7} traces out \
                 {wait_max_s:>6.1} s longest wait {cluster_cores:>5.1} cores"
            )?;
        }
        self.write_traffic(f)?;
        self.write_costs(f)?;
        for failure in self.failures.iter().take(FAILURES_SHOWN) {
            writeln!(f, "  {failure:.FAILURE_CHARACTERS_SHOWN$}")?;
        }
        let answer = if self.right { "right" } else { "WRONG" };
        match self.failures.len() {
            0 => write!(f, "{}: PASSED", self.scenario),
            count => write!(f, "{}: FAILED {count} checks; the answer is {answer}", self.scenario),
        }
    }
}

impl Summary {
    fn write_traffic(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, path, seed, rate, spans, refusals, broken_connections, .. } = self;
        let killed =
            self.killed.as_ref().map(|node| format!(", {node} killed")).unwrap_or_default();
        writeln!(f, "{scenario}: {rate} spans/s {path}{killed}, seed {seed}")?;
        writeln!(
            f,
            "Sent     {spans} spans in {}, at most {:.2} s behind; slowest answer {:.2} s; \
             {refusals} refused, {broken_connections} connections broke",
            megabytes(self.sent_bytes),
            self.lag_max_s,
            self.answer_max_s,
        )?;
        let Self { printed_traces, failing_traces, printed_spans, late_spans, marks, .. } = self;
        writeln!(
            f,
            "Printed  {printed_traces} of {failing_traces} traces, {marks} marked; \
             {printed_spans} spans, {late_spans} of them late; {}",
            megabytes(self.printed_bytes),
        )?;
        if let Some([median, p99, longest]) = self.waits_s {
            writeln!(f, "Wait     median {median:.1} s, p99 {p99:.1} s, longest {longest:.1} s")?;
        }
        if let Some(pace) = self.caught_up_spans_per_second {
            writeln!(f, "Backlog  caught up at {pace:.0} spans/s")?;
        }
        if let Some(times) = self.fetched_times {
            writeln!(f, "Fetched  {times:.2} times what was sent")?;
        }
        let folders = self.stored_bytes.iter().filter(|&(_, &bytes)| bytes >= 500_000);
        let folders =
            Vec::from_iter(folders.map(|(name, &bytes)| format!("{name} {}", megabytes(bytes))));
        let output = self.stored_bytes.iter().filter(|(name, _)| *name != "log");
        let stored = output.map(|(_, bytes)| bytes).sum::<u64>() as f64;
        writeln!(
            f,
            "Stored   {:.0} bytes a printed span, or {:.3} of its items, without the log; {}",
            stored / self.printed_spans as f64,
            stored / self.printed_bytes as f64,
            folders.join(", "),
        )
    }

    fn write_costs(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let aim =
            self.floors_aim.map(|aim| format!("; the cluster's aim is {aim}")).unwrap_or_default();
        writeln!(f, "Floor    {:.0} ns a span to inflate and walk{aim}", self.floor_ns)?;
        writeln!(f, "{:<14}{:>19}{:>19}  Peak", "Role", "Whole: ns, floors", "Steady: ns, floors")?;
        let cost = |nanos: f64| format!("{nanos:.0} {:>6.2}", nanos / self.floor_ns);
        for role in &self.roles {
            let name = format!("{} {}", role.processes, role.name);
            let (whole, steady) =
                (cost(role.whole_ns), role.steady_ns.map(cost).unwrap_or_default());
            let budget =
                role.budget_bytes.map(|it| format!(" of {}", megabytes(it))).unwrap_or_default();
            writeln!(
                f,
                "{name:<14}{whole:>19}{steady:>19}  {}{budget}",
                megabytes(role.peak_bytes)
            )?;
        }
        Ok(())
    }
}
