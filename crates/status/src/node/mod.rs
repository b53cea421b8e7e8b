//! What every node tells about itself.

mod http;
mod metrics;
mod usage;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use etg_cluster::protocol::{Answer, Call, wire};
use etg_cluster::{CallError, Node};
use etg_core::TraceId;
use tokio::time::Instant;

pub use self::http::serve_http;
use self::metrics::Calls;
use crate::report::{NodeReport, Usage};
use crate::{Role, Watch};

/// One node's account of itself. It exists before the node does, which may wait long for its store.
pub struct Monitor {
    role: Role,
    memory_budget_bytes: u64,
    started: Instant,
    calls: Calls,
    is_serving: AtomicBool,
    is_leaving: AtomicBool,
    is_following: AtomicBool,
    folder: OnceLock<String>,
    watch: OnceLock<Arc<Watch>>,
}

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
            folder,
            watch,
        })
    }

    /// The folder that this collector reads, where `etg show` may look too.
    pub fn set_folder(&self, folder: String) {
        _ = self.folder.set(folder);
    }

    /// Whether this collector follows its streams.
    pub fn set_following(&self, is_following: bool) {
        self.is_following.store(is_following, Relaxed);
    }

    /// This assembler's watch.
    pub fn set_watch(&self, watch: Arc<Watch>) {
        _ = self.watch.set(watch);
    }

    /// What to serve in place of `node`. From now on the node is ready.
    pub fn serve(self: &Arc<Self>, node: Arc<dyn Node>) -> Arc<dyn Node> {
        self.is_serving.store(true, Relaxed);
        Arc::new(Monitored { node, monitor: self.clone() })
    }

    /// From now on the node is not ready.
    pub fn leave(&self) {
        self.is_leaving.store(true, Relaxed);
    }

    /// Why it should get no work, if it should not.
    fn unreadiness(&self) -> Option<&'static str> {
        let waiting = (!self.is_serving.load(Relaxed)).then_some("waiting for the store");
        self.is_leaving.load(Relaxed).then_some("leaving").or(waiting)
    }

    fn usage(&self) -> Usage {
        let (memory_bytes, memory_peak_bytes) = usage::memory_bytes();
        Usage {
            memory_bytes,
            memory_peak_bytes,
            memory_budget_bytes: self.memory_budget_bytes,
            cpu_seconds: usage::cpu_seconds(),
            uptime_seconds: self.started.elapsed().as_secs_f64(),
        }
    }

    async fn report(&self, question: &wire::Report) -> NodeReport {
        let watch = self.watch.get();
        let waiting_in = match watch.zip(TraceId::parse(question.trace.as_bytes())) {
            Some((watch, trace)) => watch.find(trace).await,
            None => None,
        };
        NodeReport {
            is_leaving: self.is_leaving.load(Relaxed),
            is_following: self.is_following.load(Relaxed),
            usage: if question.is_brief { Usage::default() } else { self.usage() },
            folder: self.folder.get().cloned(),
            overview: watch.and_then(|watch| watch.overview(question.is_brief)),
            waiting_in: waiting_in.map(|stream| stream.0),
        }
    }
}

#[async_trait]
impl Node for Monitored {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        if let Call::Report(question) = &call {
            let report = self.monitor.report(question).await;
            let json = serde_json::to_vec(&report).expect("a report is plain data");
            return Ok(Answer::Reported(wire::Reported { json: json.into() }));
        }
        let (counts, started) = (self.monitor.calls.of(&call), Instant::now());
        let answer = self.node.call(call).await;
        counts.note(started.elapsed(), answer.is_ok());
        answer
    }
}
