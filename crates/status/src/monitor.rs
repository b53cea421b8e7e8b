//! What every node reports about itself: its readiness, its resource usage and the calls it has served.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use async_trait::async_trait;
use etg_rpc::protocol::{Answer, Call};
use etg_rpc::{CallError, Node, Standing};
use futures::future::BoxFuture;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

use crate::report::NodeReport;
use crate::snapshot::{Role, Usage};
use crate::watch::Watch;

/// The values of the metrics' `call` label.
pub(crate) const CALL_NAMES: [&str; 6] = ["ends", "index", "list", "pull", "assemble", "other"];

/// What became of the calls of one kind that this node has received.
#[derive(Default)]
pub(crate) struct CallCounts {
    pub answered: Counter,
    pub failed: Counter,
    pub seconds: Counter<f64>,
}

/// Collects one node's figures. It is created before the node, so that liveness and metrics are
/// served while the node is still waiting for its store.
pub struct Monitor {
    pub(crate) role: Role,
    memory_budget_bytes: u64,
    started: Instant,
    pub(crate) calls: [CallCounts; CALL_NAMES.len()],
    is_serving: AtomicBool,
    is_leaving: AtomicBool,
    is_following: AtomicBool,
    readiness: OnceLock<Readiness>,
    folder: OnceLock<String>,
    warning: Mutex<Option<String>>,
    pub(crate) watch: OnceLock<Arc<Watch>>,
    pub(crate) standing: OnceLock<Arc<Standing>>,
    pub(crate) more_metrics: OnceLock<MoreMetrics>,
    pub(crate) reporting: OnceLock<Reporting>,
    pub(crate) health_check_hook: OnceLock<Box<dyn Fn(IpAddr) + Send + Sync>>,
    address: OnceLock<SocketAddr>,
    /// For each file of certificates in use, the Unix time at which the first of them expires.
    pub(crate) certificates: Mutex<BTreeMap<String, i64>>,
}

type Reporting = Box<dyn Fn(String) -> BoxFuture<'static, Option<Vec<u8>>> + Send + Sync>;
type MoreMetrics = Box<dyn Fn(&mut Registry) + Send + Sync>;
type Readiness = Box<dyn Fn() -> Option<&'static str> + Send + Sync>;

/// A node whose calls are counted, and which answers those for a report.
struct Monitored {
    node: Arc<dyn Node>,
    monitor: Arc<Monitor>,
}

impl Monitor {
    /// For a node that is starting.
    pub fn new(role: Role, memory_budget_bytes: u64) -> Arc<Self> {
        let (calls, is_serving, is_leaving, is_following, folder, watch) = Default::default();
        let started = Instant::now();
        Arc::new(Self {
            role,
            memory_budget_bytes,
            started,
            calls,
            is_serving,
            is_leaving,
            is_following,
            readiness: OnceLock::new(),
            folder,
            warning: Mutex::default(),
            watch,
            standing: OnceLock::new(),
            more_metrics: OnceLock::new(),
            reporting: OnceLock::new(),
            health_check_hook: OnceLock::new(),
            address: OnceLock::new(),
            certificates: Mutex::default(),
        })
    }

    /// What the node is.
    pub fn role(&self) -> Role {
        self.role
    }

    /// The folder that this collector reads, where `etg show` may search too.
    pub fn set_folder(&self, folder: String) {
        _ = self.folder.set(folder);
    }

    /// Sets or clears the node's entry in [`ClusterStatus::warnings`](crate::ClusterStatus::warnings).
    pub fn set_warning(&self, warning: Option<String>) {
        *self.warning.lock().unwrap() = warning;
    }

    /// Whether this collector follows its streams.
    pub fn set_following(&self, is_following: bool) {
        self.is_following.store(is_following, Relaxed);
    }

    /// This assembler's watch.
    pub fn set_watch(&self, watch: Arc<Watch>) {
        _ = self.watch.set(watch);
    }

    /// This collector's or assembler's starvation and exclusion.
    pub fn set_standing(&self, standing: Arc<Standing>) {
        _ = self.standing.set(standing);
    }

    /// Has every scrape call `register`, which adds the metrics that only this node's role has.
    pub fn set_more_metrics(&self, register: impl Fn(&mut Registry) + Send + Sync + 'static) {
        _ = self.more_metrics.set(Box::new(register));
    }

    /// Has `answer` make the body for each call for a receiver's report. It gets the last part of the path.
    pub fn set_reporting(
        &self,
        answer: impl Fn(String) -> BoxFuture<'static, Option<Vec<u8>>> + Send + Sync + 'static,
    ) {
        _ = self.reporting.set(Box::new(answer));
    }

    /// Has `note` told of each client that asks for `/readyz`.
    pub fn set_health_check_hook(&self, note: impl Fn(IpAddr) + Send + Sync + 'static) {
        _ = self.health_check_hook.set(Box::new(note));
    }

    /// Records where the metrics are served.
    pub fn set_address(&self, address: SocketAddr) {
        _ = self.address.set(address);
    }

    /// Where the metrics are served, once their port is bound.
    pub fn address(&self) -> Option<SocketAddr> {
        self.address.get().copied()
    }

    /// Records the Unix time at which the first of the certificates in `file` expires.
    pub fn set_certificate_expiry(&self, file: String, expiry_seconds: i64) {
        self.certificates.lock().unwrap().insert(file, expiry_seconds);
    }

    /// Marks the node as ready.
    pub fn set_ready(&self) {
        self.is_serving.store(true, Relaxed);
    }

    /// Marks the node as ready whenever `reason_not_ready` gives no reason.
    pub fn set_ready_unless(
        &self,
        reason_not_ready: impl Fn() -> Option<&'static str> + Send + Sync + 'static,
    ) {
        _ = self.readiness.set(Box::new(reason_not_ready));
        self.set_ready();
    }

    /// Wraps `node` so that its calls are counted, and marks it as ready. Serve the result.
    pub fn serve(self: &Arc<Self>, node: Arc<dyn Node>) -> Arc<dyn Node> {
        self.set_ready();
        Arc::new(Monitored { node, monitor: self.clone() })
    }

    /// Marks the node as shutting down, and so as not ready.
    pub fn leave(&self) {
        self.is_leaving.store(true, Relaxed);
    }

    /// Why the node should get no work, or `None` if it is ready.
    pub(crate) fn reason_not_ready(&self) -> Option<&'static str> {
        let waiting = (!self.is_serving.load(Relaxed)).then_some("waiting for the store");
        let own_reason = || self.readiness.get().and_then(|reason| reason());
        self.is_leaving.load(Relaxed).then_some("leaving").or(waiting).or_else(own_reason)
    }

    /// The memory figures are 0 on a system without `/proc`.
    pub(crate) fn usage(&self) -> Usage {
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let bytes = |field| {
            let value = status.lines().find_map(|line| line.strip_prefix(field))?;
            Some(value.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
        };
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        Usage {
            memory_bytes: bytes("VmRSS:").unwrap_or(0),
            memory_peak_bytes: bytes("VmHWM:").unwrap_or(0),
            memory_budget_bytes: self.memory_budget_bytes,
            cpu_seconds: cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9,
            uptime_seconds: self.started.elapsed().as_secs_f64(),
        }
    }

    fn report(&self, is_brief: bool) -> Answer {
        let report = NodeReport {
            is_leaving: self.is_leaving.load(Relaxed),
            exclusion: self.standing.get().and_then(|it| Some(it.reason()?.to_string())),
            is_following: self.is_following.load(Relaxed),
            usage: if is_brief { Usage::default() } else { self.usage() },
            folder: self.folder.get().cloned(),
            warning: self.warning.lock().unwrap().clone(),
            overview: self.watch.get().and_then(|watch| watch.overview(is_brief)),
        };
        Answer::Report(serde_json::to_vec(&report).expect("a report is plain data").into())
    }
}

#[async_trait]
impl Node for Monitored {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        let counts = &self.monitor.calls[match call {
            Call::Report { is_brief } => return Ok(self.monitor.report(is_brief)),
            Call::Ends(_) | Call::Follow(..) => 0,
            Call::Index(_) => 1,
            Call::ListSpans(_)
            | Call::CountSpans(_)
            | Call::ListTriggers(_)
            | Call::ListKeys(_)
            | Call::ListEntries(_) => 2,
            Call::Pull(_) => 3,
            Call::Assemble { .. } => 4,
            Call::Probe { .. }
            | Call::Ping(_)
            | Call::SharedPing(_)
            | Call::Expect(_)
            | Call::Exclude(_)
            | Call::Recall(_) => 5,
        }];
        let started = Instant::now();
        let answer = self.node.call(call).await;
        if answer.is_ok() { &counts.answered } else { &counts.failed }.inc();
        counts.seconds.inc_by(started.elapsed().as_secs_f64());
        answer
    }
}
