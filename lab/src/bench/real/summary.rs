//! The figures of one run, held against the scenario's demands.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use etg_harness::{ASSEMBLER, Node};
use serde::Serialize;

use super::arrivals::{Answer, Arrivals};
use super::client::Tally;
use super::demands::{Demands, Dollars};
use super::dollars::Bill;
use super::effort::Effort;
use super::fault::Blow;
use super::flags::Flags;
use super::histograms;
use super::outputs::Delivery;
use super::record::Record;
use super::rereading::Times;
use super::usage::{Sample, Usage, is_of_cluster};
use crate::bench::bucket::{Choice, Latency, Troubles};
use crate::bench::setup::Setup;

/// With more lag than this, the tape itself may have broken the reach.
const LAG_MAX: Duration = Duration::from_secs(1);

#[derive(Serialize)]
pub struct Summary {
    pub scenario: &'static str,
    pub path: String,
    pub seed: u64,
    pub rate: u64,
    pub fault: Option<String>,
    pub sent: Tally,
    /// The worst of all places.
    pub answer: Answer,
    pub arrivals: Vec<Arrivals>,
    pub caught_up_spans_per_second: Option<f64>,
    pub fetched_times: Option<f64>,
    pub log_reads: Option<Times>,
    pub inflations: Option<Times>,
    pub stored_bytes: BTreeMap<String, u64>,
    pub takeovers: Option<usize>,
    pub bucket: Option<Troubles>,
    /// The share of the traffic's time in which threads waited for a core. Waits mean little if it is high.
    pub starved_share: f64,
    pub floor_ns: f64,
    pub floors_aim: Option<f64>,
    pub roles: Vec<Role>,
    pub timeline: Vec<Second>,
    pub histograms: Vec<histograms::Row>,
    pub efforts: Vec<Effort>,
    pub bill: Option<Bill>,
    pub failures: Vec<String>,
}

/// The name of the sum of the roles that count as the cluster's.
pub const CLUSTER: &str = "CLUSTER";

/// The cost of all processes of one role, or of the whole cluster.
#[derive(Serialize)]
pub struct Role {
    pub name: String,
    pub processes: usize,
    /// For each span, from the opening until the last trace was printed.
    pub whole_ns: f64,
    /// For each span in the second half of the traffic. A backlog has none.
    pub steady_ns: Option<f64>,
    /// Of the largest process.
    pub peak_bytes: u64,
    pub budget_bytes: Option<u64>,
}

/// What happened in one second.
#[derive(Serialize)]
pub struct Second {
    pub accepted_spans: u64,
    /// At the first place.
    pub printed_traces: usize,
    /// At each place.
    pub waits_max_s: Vec<f64>,
    pub cluster_cores: f64,
}

impl Summary {
    pub fn new(setup: &Setup, demands: Demands, flags: &Flags, record: Record) -> Self {
        let Record { expected, arrived, tally, usage, released_at, blow, .. } = &record;
        let (endless, ended_at) =
            (setup.traffic.endless_trace_ids().collect(), usage.at(Duration::MAX).at);
        let deliveries =
            Vec::from_iter(arrived.iter().map(|it| it.judge(expected, &endless, ended_at)));
        let printed = arrived[0].traces.iter().chain(&arrived[0].late_records);
        let done_at = printed.map(|it| it.at).max().unwrap_or(Duration::MAX);
        let pace = |from| tally.accepted_spans as f64 / done_at.saturating_sub(from).as_secs_f64();
        let arrivals = deliveries
            .iter()
            .map(|it| Arrivals::new(it, demands, blow.as_ref(), released_at.is_some()));
        let arrivals = Vec::from_iter(arrivals);
        let mut failures = failed_nodes(&record);
        failures.extend(failures_of_sending(demands, &record));
        failures.extend(arrivals.iter().flat_map(|it| it.failures.clone()));
        let end = usage.at(setup.traffic_length());
        let timeline = if flags.timeline { timeline(usage, &deliveries) } else { Vec::new() };
        let mut summary = Self {
            scenario: setup.name,
            path: path(setup, demands, flags),
            seed: setup.traffic.seed,
            rate: setup.traffic.rate,
            fault: blow.as_ref().map(|it| format!("{} at {} s", it.description, it.at.as_secs())),
            sent: tally.clone(),
            answer: arrivals.iter().fold(Answer::Right, |worst, it| worst.max(it.answer)),
            arrivals,
            caught_up_spans_per_second: released_at.map(pace),
            fetched_times: record.fetched_times,
            log_reads: record.read_counts.log_reads(),
            inflations: record.read_counts.inflations(),
            takeovers: record.takeovers,
            bucket: record.bucket.clone(),
            starved_share: end.starved.div_duration_f64(end.at),
            floor_ns: tally.floor_cpu.as_nanos() as f64 / tally.floor_spans as f64,
            floors_aim: demands.floors_aim.filter(|_| !setup.is_on_kafka && setup.bucket.is_none()),
            roles: roles(setup, &record, done_at),
            timeline,
            stored_bytes: record.stored_bytes,
            histograms: record.histograms.rows(),
            efforts: record.efforts,
            bill: record.metered.map(|it| it.bill(&record.usage)),
            failures,
        };
        summary.add_missed_demands(setup, demands);
        summary
    }

    fn add_missed_demands(&mut self, setup: &Setup, demands: Demands) {
        let mut fail = |failure: String| self.failures.push(failure);
        let pace_min = demands.pace_min * self.rate as f64;
        if self.caught_up_spans_per_second.is_some_and(|pace| pace < pace_min) {
            fail(format!("the backlog was caught up at less than {pace_min} spans/s"));
        }
        if let Some((times, max)) = self.fetched_times.zip(setup.fetches_max)
            && times > max
        {
            fail(format!("the backlog was fetched more than {max} times"));
        }
        let times_max =
            demands.target.and_then(|it| it.rereads_max).filter(|_| self.fault.is_none());
        for (what, times) in
            [("log was read", &self.log_reads), ("spans were inflated", &self.inflations)]
        {
            if let Some((_, max)) =
                times.as_ref().zip(times_max).filter(|(it, max)| it.sum() > *max)
            {
                fail(format!("the {what} more than {max} times"));
            }
        }
        let assemblers =
            self.roles.iter().find(|it| it.name == ASSEMBLER).map_or(0, |it| it.processes);
        if let Some(takeovers) = self.takeovers.filter(|&takeovers| takeovers > assemblers) {
            fail(format!("{takeovers} takeovers are more than one for each assembler"));
        }
        match self.bill.as_ref().zip(demands.target.and_then(|it| it.dollars_max)) {
            Some((bill, Dollars::Requests(max))) if bill.total.requests > max => {
                fail(format!("the requests cost over ${max} a month"))
            }
            Some((bill, Dollars::PerMillion(max)))
                if self.rate >= 1_000_000 && bill.per_million > Some(max) =>
            {
                fail(format!("a million spans a second cost over ${max} a month"))
            }
            _ => {}
        }
    }
}

fn path(setup: &Setup, demands: Demands, flags: &Flags) -> String {
    let source = if setup.is_on_kafka { "from Kafka" } else { "through receivers" };
    let store = match flags.bucket(setup.bucket.clone(), demands) {
        None => "a folder".into(),
        Some(Choice::Given(_)) => "a bucket".into(),
        Some(Choice::Local(delay)) => format!("a bucket that takes {delay:?}"),
        Some(Choice::StandIn { latency: Latency::LongTail, .. }) => {
            "a bucket with a long tail".into()
        }
        Some(Choice::StandIn { latency: Latency::Usual, .. }) => "a bucket without stalls".into(),
        Some(Choice::StandIn { latency: Latency::Constant, .. }) => {
            "a bucket of constant latency".into()
        }
    };
    format!("{source}, on {store}")
}

fn failures_of_sending(demands: Demands, record: &Record) -> Vec<String> {
    let Record { tally, blow, bucket, .. } = record;
    let mut failures = Vec::new();
    if tally.lag_max > LAG_MAX {
        failures.push(format!(
            "the sender fell {:.1?} behind, so the run proves nothing",
            tally.lag_max
        ));
    }
    if let Some(request) = bucket.as_ref().and_then(|it| it.undone.as_ref()) {
        failures.push(format!("the lab's bucket cannot do {request}"));
    }
    let is_target = demands.target.is_some();
    if !(is_target && blow.as_ref().is_some_and(Blow::has_lost_receivers)) {
        if let Some(reason) = &tally.first_refusal {
            failures.push(format!("{} refusals, the first with {reason}", tally.refusals));
        }
        if is_target && tally.failed_attempts > tally.refusals {
            let count = tally.failed_attempts - tally.refusals;
            failures.push(format!("{count} requests timed out or lost their connection"));
        }
    }
    if tally.overdue_requests > 0 {
        failures
            .push(format!("real senders would have dropped {} requests", tally.overdue_requests));
    }
    failures
}

fn failed_nodes(record: &Record) -> Vec<String> {
    let mut failures = Vec::new();
    for process in &record.usage.watched {
        let Node { role, id, .. } = &process.node;
        if process.budget_bytes.is_some_and(|budget| process.peak_bytes > budget) {
            failures.push(format!(
                "{role} {id} was over its budget, at {}",
                megabytes(process.peak_bytes)
            ));
        }
        if process.is_dead
            && !record.blow.as_ref().is_some_and(|it| it.lost.contains(&process.node))
        {
            failures.push(format!("{role} {id} died"));
        }
    }
    failures
}

/// The cluster's roles, their sum, and then the other processes.
fn roles(setup: &Setup, record: &Record, done_at: Duration) -> Vec<Role> {
    let usage = &record.usage;
    let length = setup.traffic_length();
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
            steady_ns: record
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
    let total = role(CLUSTER, &is_of_cluster);
    inside.into_iter().map(single).chain([total]).chain(outside.into_iter().map(single)).collect()
}

fn timeline(usage: &Usage, deliveries: &[Delivery<'_>]) -> Vec<Second> {
    let seconds = (0..usage.at(Duration::MAX).at.as_secs()).map(|second| {
        let [from, to] = [second, second + 1].map(|it| usage.at(Duration::from_secs(it)));
        Second {
            accepted_spans: to.accepted_spans - from.accepted_spans,
            printed_traces: 0,
            waits_max_s: vec![0.0; deliveries.len()],
            cluster_cores: to.cpu_since(from, is_of_cluster).as_secs_f64(),
        }
    });
    let mut seconds = Vec::from_iter(seconds);
    for (place, delivery) in deliveries.iter().enumerate() {
        for wait in &delivery.verdict.waits {
            let Some(second) = seconds.get_mut(wait.at.as_secs() as usize) else { continue };
            second.printed_traces += usize::from(place == 0);
            second.waits_max_s[place] = second.waits_max_s[place].max(wait.length.as_secs_f64());
        }
    }
    seconds
}

pub fn megabytes(bytes: u64) -> String {
    format!("{:.0} MB", bytes as f64 / 1e6)
}
