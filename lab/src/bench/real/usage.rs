//! Samples what each process of a run uses, together with the spans that were accepted by then.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_harness::{Node, proc};
use serde::{Deserialize, Serialize};

/// The role of the `etg cat` that follows the traces.
pub const READER: &str = "reader";
/// The role of `etg export`.
pub const EXPORTER: &str = "exporter";
/// The role of an `etg query` that the lab has started.
pub const PAGE: &str = "page";
/// The role of this program.
pub const LAB: &str = "lab";

/// A process, and the last that was seen of it.
#[derive(Clone, Deserialize, Serialize)]
pub struct Watched {
    pub node: Node,
    pub budget_bytes: Option<u64>,
    pub peak_bytes: u64,
    /// From files. Sockets are read with other calls, which Linux does not count here.
    pub read_bytes: u64,
    pub is_dead: bool,
    pub cpu: Duration,
    /// Only the nodes of the `target-*` scenarios have one.
    pub zone: Option<u32>,
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Sample {
    pub at: Duration,
    pub accepted_spans: u64,
    /// Of all processes of each role, since they started.
    pub cpu: BTreeMap<String, Duration>,
    /// For how long threads have waited for a core since the first sample, on the worst machine. Zero if that is unknown.
    pub starved: Duration,
}

#[derive(Default, Deserialize, Serialize)]
pub struct Usage {
    pub watched: Vec<Watched>,
    pub samples: Vec<Sample>,
    starved_at_first: Option<Duration>,
}

impl Usage {
    /// A node that reports a lower budget than `budget_bytes` is held to that.
    pub fn watch(&mut self, node: Node, budget_bytes: Option<u64>) -> &mut Watched {
        let own = || node.metric("etg_memory_budget_bytes").map_or(u64::MAX, |bytes| bytes as u64);
        let budget_bytes = budget_bytes.map(|bytes| bytes.min(own()));
        let (peak_bytes, read_bytes, is_dead, cpu, zone) = Default::default();
        self.watched.push_mut(Watched {
            node,
            budget_bytes,
            peak_bytes,
            read_bytes,
            is_dead,
            cpu,
            zone,
        })
    }

    /// Watches a process that is not in `nodes.json`, and has no budget.
    pub fn watch_process(&mut self, role: &str, pid: u32) {
        self.watch(Node { role: role.into(), pid, ..Node::default() }, None);
    }

    pub fn sample(&mut self, at: Duration, accepted_spans: u64) {
        let starved = starved().unwrap_or_default();
        let starved = starved.saturating_sub(*self.starved_at_first.get_or_insert(starved));
        let mut sample = Sample { at, accepted_spans, cpu: BTreeMap::new(), starved };
        for process in &mut self.watched {
            let pid = process.node.pid;
            match proc::cpu(pid).zip(proc::peak_bytes(pid)).filter(|_| !process.is_dead) {
                Some((cpu, peak_bytes)) => {
                    (process.cpu, process.peak_bytes) = (cpu, peak_bytes);
                    process.read_bytes = proc::read_bytes(pid).unwrap_or(process.read_bytes);
                }
                // Where nothing can be measured, a process was never seen alive.
                None => process.is_dead = process.peak_bytes > 0,
            }
            *sample.cpu.entry(process.node.role.clone()).or_default() += process.cpu;
        }
        self.samples.push(sample);
    }

    /// Adds another machine's processes. Each sample gains the one that was taken there at the nearest time.
    pub fn add(&mut self, other: Self) {
        for sample in &mut self.samples {
            let next = other.samples.partition_point(|it| it.at < sample.at);
            let around = other.samples.iter().skip(next.saturating_sub(1)).take(2);
            let Some(nearest) = around.min_by_key(|it| it.at.abs_diff(sample.at)) else { break };
            sample.accepted_spans += nearest.accepted_spans;
            sample.starved = sample.starved.max(nearest.starved);
            for (role, cpu) in &nearest.cpu {
                *sample.cpu.entry(role.clone()).or_default() += *cpu;
            }
        }
        self.watched.extend(other.watched);
    }

    /// The first sample from `time` on, or else the last of all.
    pub fn at(&self, time: Duration) -> &Sample {
        let index = self.samples.partition_point(|sample| sample.at < time);
        &self.samples[index.min(self.samples.len() - 1)]
    }
}

impl Sample {
    /// The CPU time since `earlier` of those roles that `counts`.
    pub fn cpu_since(&self, earlier: &Self, counts: impl Fn(&str) -> bool) -> Duration {
        let sum = |sample: &Self| -> Duration {
            sample.cpu.iter().filter(|(role, _)| counts(role)).map(|(_, cpu)| cpu).sum()
        };
        sum(self) - sum(earlier)
    }
}

/// From Linux's pressure stall information, whose first line ends with `total=MICROSECONDS`.
fn starved() -> Option<Duration> {
    let text = std::fs::read_to_string("/proc/pressure/cpu").ok()?;
    text.lines().next()?.rsplit_once('=')?.1.parse().ok().map(Duration::from_micros)
}

/// Whether a role's CPU time counts as the cluster's.
pub fn is_of_cluster(role: &str) -> bool {
    ![READER, EXPORTER, PAGE, LAB].contains(&role)
}
