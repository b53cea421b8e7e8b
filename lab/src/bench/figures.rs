//! What a trial measured, and whether that is good enough.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytesize::ByteSize;
use etg_harness::Samples;
use etg_reference::{Expected, Report};
use serde::Serialize;
use walkdir::WalkDir;

use crate::bench::setup::{BUDGET_BYTES_DEFAULT, Setup};

/// A feed that is further behind than this has not offered the load that was asked for.
const FEED_LAG_S_MAX: f64 = 0.5;

/// The measurements of one trial. Ratios are worked out from them on demand.
#[derive(Debug, Default, Serialize)]
pub struct Figures {
    pub scenario: &'static str,
    pub seed: u64,
    pub streams: usize,
    pub collectors: u32,
    pub scratch: PathBuf,

    pub right: bool,
    pub verdict: String,
    pub spans: u64,
    pub traces: u64,
    pub stream_bytes: u64,
    /// What the broker sent, as a multiple of the topic's size.
    pub fetched_times: Option<f64>,
    pub failing_bytes: u64,
    pub output_bytes: u64,

    /// From the first span, or from the start of a cluster on a backlog, to the cluster's end.
    pub seconds: f64,
    pub feed_lag_s: Option<f64>,
    pub wait: Option<Waits>,
    pub wait_limit_s: f64,
    pub wait_p99_limit_s: Option<f64>,

    /// Of the supervisor and all nodes, from their start to their end.
    pub cpu_s: f64,
    pub cat_cpu_s: f64,
    /// The CPU time of `wc -l` on the streams. Any reader needs at least this, so reports give the
    /// cost as a multiple of it, and call it F.
    pub floor_cpu_s: f64,
    pub idle_cores: Option<f64>,
    pub roles: Vec<Role>,

    pub network_bytes: Option<u64>,
    /// If not, `network_bytes` holds the loopback traffic of the whole machine.
    pub own_network: bool,
    pub store: Folder,
    /// Only with a local bucket.
    pub store_requests: Option<crate::bench::bucket::Requests>,
    pub checks: Vec<Check>,
}

/// Something that one scenario checks, beyond what all do.
#[derive(Debug, Serialize)]
pub struct Check {
    pub name: &'static str,
    pub holds: bool,
    pub text: String,
}

/// The waits of all traces.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Waits {
    pub p50_s: f64,
    pub p99_s: f64,
    pub max_s: f64,
}

/// The nodes of one role, as last sampled.
#[derive(Debug, Serialize)]
pub struct Role {
    pub name: String,
    pub nodes: usize,
    pub restarts: usize,
    pub cpu_s: f64,
    /// Of the largest node.
    pub peak_bytes: u64,
    pub budget_bytes: u64,
    pub read_bytes: u64,
}

/// The files in a folder.
#[derive(Debug, Default, Serialize)]
pub struct Folder {
    pub files: u64,
    pub bytes: u64,
}

impl Figures {
    pub fn new(setup: &Setup, scratch: &Path) -> Self {
        Self {
            scenario: setup.name,
            seed: setup.traffic.seed,
            streams: setup.traffic.streams,
            collectors: setup.collectors,
            scratch: scratch.parent().unwrap_or(scratch).to_owned(),
            wait_limit_s: setup.wait_limit.as_secs_f64(),
            wait_p99_limit_s: setup.wait_p99_limit.map(|limit| limit.as_secs_f64()),
            ..Self::default()
        }
    }

    /// `unchanged` says that the store reads at the end as it did while it was followed.
    pub fn add_answer(&mut self, expected: &Expected, report: &Report, unchanged: bool) {
        self.spans = expected.spans();
        self.traces = expected.traces();
        self.failing_bytes = expected.failing_bytes();
        self.right = report.is_right() && unchanged;
        self.verdict = if unchanged {
            report.to_string()
        } else {
            format!(
                "WRONG: `etg cat --follow` printed other bytes than a later read, which is {report}"
            )
        };
    }

    /// The promises that the trial broke.
    pub fn failures(&self) -> Vec<String> {
        let mut failures = Vec::new();
        if !self.right {
            failures.push("wrong answer".to_owned());
        }
        if self.wait.is_some_and(|wait| wait.max_s > self.wait_limit_s) {
            failures.push(format!("wait over {} s", self.wait_limit_s));
        }
        if let (Some(wait), Some(limit_s)) = (self.wait, self.wait_p99_limit_s)
            && wait.p99_s > limit_s
        {
            failures.push(format!("p99 wait over {limit_s} s"));
        }
        let over_budget = self.roles.iter().filter(|role| role.peak_bytes > role.budget_bytes);
        failures.extend(over_budget.map(|role| format!("{} over budget", role.name)));
        let broken = self.checks.iter().filter(|check| !check.holds);
        failures.extend(broken.map(|check| format!("{} check", check.name)));
        failures
    }

    /// Checks that collectors read no more than `times_max` times the streams.
    pub fn check_reads(&mut self, times_max: f64) {
        let times = self.collectors_read_bytes().unwrap_or(0) as f64 / self.stream_bytes as f64;
        let text = format!("{times:.2} times the streams, of at most {times_max}");
        self.checks.push(Check { name: "rereading", holds: times <= times_max, text });
    }

    pub fn check_fetches(&mut self, times_max: f64) {
        let times = self.fetched_times.unwrap_or(f64::INFINITY);
        let text = format!("{times:.2} times the topic, of at most {times_max}");
        self.checks.push(Check { name: "fetching", holds: times <= times_max, text });
    }

    pub fn feed_was_late(&self) -> bool {
        self.feed_lag_s.is_some_and(|lag_s| lag_s > FEED_LAG_S_MAX)
    }

    pub fn spans_per_second(&self) -> f64 {
        self.spans as f64 / self.seconds
    }

    pub fn per_million_spans(&self, amount: f64) -> f64 {
        amount * 1e6 / self.spans as f64
    }

    /// The cost as a multiple of F.
    pub fn floors(&self) -> f64 {
        self.cpu_s / self.floor_cpu_s
    }

    pub fn collectors_read_bytes(&self) -> Option<u64> {
        self.roles.iter().find(|role| role.name == "collector").map(|role| role.read_bytes)
    }
}

impl Waits {
    /// Percentiles by nearest rank. There are none without traces.
    pub fn of(mut waits: Vec<Duration>) -> Option<Self> {
        waits.sort_unstable();
        let max_s = waits.last()?.as_secs_f64();
        let at = |percent: usize| waits[(waits.len() * percent).div_ceil(100) - 1].as_secs_f64();
        Some(Self { p50_s: at(50), p99_s: at(99), max_s })
    }
}

impl Role {
    pub fn all(samples: &Samples, setup: &Setup) -> Result<Vec<Self>> {
        let mut by_role = BTreeMap::<_, Vec<_>>::new();
        for (node, usage) in samples {
            by_role.entry(node.role.as_str()).or_default().push((node.id, usage));
        }
        let roles = by_role.into_iter().map(|(name, processes)| {
            let nodes = processes.iter().map(|(id, _)| id).collect::<BTreeSet<_>>().len();
            let usages = || processes.iter().map(|(_, usage)| usage);
            Ok(Self {
                name: name.to_owned(),
                nodes,
                restarts: processes.len() - nodes,
                cpu_s: usages().map(|usage| usage.cpu.as_secs_f64()).sum(),
                peak_bytes: usages().map(|usage| usage.peak_bytes).max().unwrap_or(0),
                budget_bytes: budget_bytes(name, setup)?,
                read_bytes: usages().map(|usage| usage.read_bytes).sum(),
            })
        });
        roles.collect()
    }
}

fn budget_bytes(role: &str, setup: &Setup) -> Result<u64> {
    match setup.up_values(&format!("--{role}-memory")).last() {
        Some(size) => Ok(size.parse::<ByteSize>().map_err(|error| anyhow!(error))?.as_u64()),
        None if role == "collector" => Ok(setup.memory_bytes),
        None => Ok(BUDGET_BYTES_DEFAULT),
    }
}

impl Folder {
    pub fn measure(dir: &Path) -> Result<Self> {
        let mut folder = Self::default();
        for entry in WalkDir::new(dir) {
            let metadata = entry?.metadata()?;
            if metadata.is_file() {
                folder.files += 1;
                folder.bytes += metadata.len();
            }
        }
        Ok(folder)
    }
}

#[cfg(test)]
mod tests {
    use etg_harness::{Node, Usage};

    use super::*;

    #[test]
    fn percentiles_are_by_nearest_rank() {
        let waits = Waits::of((1..=200).rev().map(Duration::from_secs).collect());
        assert_eq!(waits, Some(Waits { p50_s: 100.0, p99_s: 198.0, max_s: 200.0 }));
        assert_eq!(Waits::of(Vec::new()), None);
    }

    #[test]
    fn each_broken_promise_is_a_failure() {
        let mut setup = Setup::sale("sale", PathBuf::new(), 1);
        setup.up_args = vec!["--assembler-memory=1GB".into()];
        let samples = [("collector", 1), ("collector", 2), ("assembler", 3)].map(|(role, pid)| {
            let usage = Usage { cpu: Duration::ZERO, peak_bytes: 600_000_000, read_bytes: 0 };
            (Node { role: role.into(), id: 0, pid, ..Node::default() }, usage)
        });
        let figures = Figures {
            wait: Waits::of(vec![Duration::from_secs(11)]),
            roles: Role::all(&samples.into(), &setup).unwrap(),
            ..Figures::new(&setup, Path::new(""))
        };
        assert_eq!(figures.failures(), ["wrong answer", "wait over 10 s", "collector over budget"]);
        assert_eq!(figures.roles[1].restarts, 1);
    }
}
