//! One life of a node's process: tasks that are paused together and die together.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};

use etg_assembler::Assembler;
use etg_collector::Collector;
use etg_leader::Coordinator;
use etg_rpc::Node;
use futures::FutureExt;
use tokio::sync::{Notify, Semaphore};
use tokio::task::{AbortHandle, JoinHandle};

use super::receiver::Server;

/// The node that a process runs.
#[derive(Clone)]
pub enum Role {
    Collector(Arc<Collector>),
    Assembler(Arc<Assembler>, Arc<Coordinator>),
    Receiver(Arc<Server>),
    Senders,
}

pub struct Process {
    pub role: Role,
    /// One permit for each call, other than a probe or the planner's, that the server takes at once.
    pub work_calls: Semaphore,
    pub planning_calls: Semaphore,
    /// Held while the process computes. Its calls wait for their source side by side, but share this.
    pub cpu: tokio::sync::Mutex<()>,
    /// What it has read of the streams and not yet spent the time for.
    pub unpaid_bytes: Arc<AtomicU64>,
    /// Asks the process to shut down gracefully.
    pub shutdown: Notify,
    is_dead: AtomicBool,
    tasks: Mutex<Vec<AbortHandle>>,
    /// While it is paused, the tasks that would have run.
    frozen: Arc<Mutex<Option<Vec<Waker>>>>,
}

impl Process {
    pub fn new(role: Role, work_calls: usize, unpaid_bytes: Arc<AtomicU64>) -> Self {
        let (cpu, shutdown, is_dead, tasks, frozen) = Default::default();
        let work_calls = Semaphore::new(work_calls);
        let planning_calls = Semaphore::new(etg_rpc::grpc::PLANNING_CALLS_MAX);
        Self {
            role,
            work_calls,
            planning_calls,
            cpu,
            unpaid_bytes,
            shutdown,
            is_dead,
            tasks,
            frozen,
        }
    }

    pub fn node(&self) -> &dyn Node {
        match &self.role {
            Role::Collector(collector) => &**collector,
            Role::Assembler(assembler, _) => &**assembler,
            Role::Receiver(_) | Role::Senders => unreachable!("no node calls this host"),
        }
    }

    /// Runs `work` for as long as the process lives, and not while it is paused.
    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
        on_panic: impl FnOnce() + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        let frozen = self.frozen.clone();
        let task = tokio::spawn(async move {
            let mut work = pin!(AssertUnwindSafe(work).catch_unwind());
            let result = poll_fn(|context| {
                if let Some(waiting) = &mut *frozen.lock().unwrap() {
                    waiting.push(context.waker().clone());
                    return Poll::Pending;
                }
                work.as_mut().poll(context)
            });
            result.await.inspect_err(|_| on_panic()).ok()
        });
        let mut tasks = self.tasks.lock().unwrap();
        tasks.retain(|task| !task.is_finished());
        tasks.push(task.abort_handle());
        task
    }

    pub fn set_paused(&self, is_paused: bool) {
        let mut frozen = self.frozen.lock().unwrap();
        if is_paused {
            frozen.get_or_insert_default();
        } else {
            frozen.take().into_iter().flatten().for_each(Waker::wake);
        }
    }

    pub fn is_paused(&self) -> bool {
        self.frozen.lock().unwrap().is_some()
    }

    pub fn is_dead(&self) -> bool {
        self.is_dead.load(Relaxed)
    }

    pub fn kill(&self) {
        self.is_dead.store(true, Relaxed);
        self.tasks.lock().unwrap().iter().for_each(AbortHandle::abort);
    }
}
