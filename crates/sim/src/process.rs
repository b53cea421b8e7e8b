//! One life of a node's process: tasks that are paused together and die together.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};

use etg_cluster::{Assembler, Collector, Node, Planner};
use futures::FutureExt;
use tokio::task::{AbortHandle, JoinHandle};

use crate::copies::Copies;
use crate::network::Link;
use crate::sim::Sim;
use crate::timed::WithBroker;
use crate::{Host, bucket};

pub struct Process {
    pub node: Arc<dyn Node>,
    /// A collector works on one call at a time.
    pub processor: tokio::sync::Mutex<()>,
    /// What it has read of the streams and not yet spent the time for.
    pub unpaid_bytes: Arc<AtomicU64>,
    tasks: Mutex<Vec<AbortHandle>>,
    /// While it is paused, the tasks that would have run.
    frozen: Arc<Mutex<Option<Vec<Waker>>>>,
}

impl Process {
    /// Puts a node together as the command line does.
    pub fn start(sim: &Arc<Sim>, host: Host) -> Arc<Self> {
        let (layout, manifest) = (&sim.scenario.layout, sim.manifest());
        let unpaid_bytes = Arc::<AtomicU64>::default();
        let links = |role: fn(usize) -> Host, count| {
            (0..count).map(|to| Arc::new(Link::new(sim, host, role(to))) as Arc<dyn Node>).collect()
        };
        let (node, planner): (Arc<dyn Node>, _) = match host {
            Host::Collector(id) => {
                let copies = Copies { sim: sim.clone(), host, unpaid_bytes: unpaid_bytes.clone() };
                let rules = manifest.rules();
                let (copies, limits) = (Box::new(copies), layout.collectors[id]);
                let collector = Collector::new(copies, manifest.input, rules, limits);
                (Arc::new(WithBroker(collector, sim.clone())), None)
            }
            Host::Assembler(id) => {
                let collectors = links(Host::Collector, layout.collectors.len());
                let (store, limits) = (bucket::store(sim, host), layout.assemblers[id]);
                let assembler = Arc::new(Assembler::new(store, manifest, collectors, limits));
                let assemblers = links(Host::Assembler, layout.assemblers.len());
                let planner = Planner::new(assembler.clone(), id, assemblers, layout.pace);
                (assembler, Some(planner.with_retention(layout.retention)))
            }
            Host::Follower => unreachable!("the follower is no node"),
        };
        let (processor, tasks, frozen) = Default::default();
        let process = Arc::new(Self { node, processor, unpaid_bytes, tasks, frozen });
        if let Some(planner) = planner {
            let owner = sim.clone();
            process.spawn(sim, async move {
                if let Err(halt) = planner.run().await {
                    owner.halt(host, halt.to_string());
                }
            });
        }
        process
    }

    /// Runs `work` for as long as the process lives, and not while it is paused.
    pub fn spawn<T: Send + 'static>(
        &self,
        sim: &Arc<Sim>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        let (sim, frozen) = (sim.clone(), self.frozen.clone());
        let task = tokio::spawn(async move {
            let mut work = pin!(AssertUnwindSafe(work).catch_unwind());
            let result = poll_fn(|context| {
                if let Some(waiting) = &mut *frozen.lock().unwrap() {
                    waiting.push(context.waker().clone());
                    return Poll::Pending;
                }
                work.as_mut().poll(context)
            });
            result.await.inspect_err(|_| sim.state().record.panics += 1).ok()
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

    pub fn kill(&self) {
        self.tasks.lock().unwrap().iter().for_each(AbortHandle::abort);
    }
}
