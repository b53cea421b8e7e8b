//! The calls that wait for each shard's table of traces. The module `table` works through them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use etg_core::{Gaps, PartSummary, Sharding, Tallies, WindowId};
use etg_rpc::protocol::CallError;
use etg_span::Shard;
use etg_store::StoredPlan;
use tokio::sync::{Notify, OnceCell, mpsc, oneshot, watch};

/// A table is dropped once its shard has gone to others for so many windows.
const IDLE_WINDOWS_MAX: u64 = 8;

/// A new leader has asked for the unfinished parts again by then.
const UNWANTED_AFTER: Duration = Duration::from_secs(3);

/// A table has been dropped by then, unless its worker has ended.
const REASON_TIMEOUT: Duration = Duration::from_secs(5);

pub type Reply = oneshot::Sender<(PartSummary, Tallies)>;

/// A call for the part of `plan`.
pub struct Request {
    pub plan: StoredPlan,
    pub gaps: Gaps,
    /// As [`Enclosure::published`](etg_rpc::protocol::Enclosure::published).
    pub published: Option<Box<PartSummary>>,
    pub reply: Reply,
}

/// The shards that an assembler works on.
#[derive(Default)]
pub struct Tables {
    queues: Mutex<BTreeMap<(Sharding, u32), Queue>>,
    /// The plans of the calls that are under way.
    plans: Mutex<BTreeMap<WindowId, Weak<OnceCell<StoredPlan>>>>,
    /// Workers that have a queue, and are yet to be run.
    pub unstarted: Mutex<Vec<(Worker, mpsc::UnboundedReceiver<Request>)>>,
    pub has_unstarted: Notify,
}

struct Queue {
    requests: mpsc::UnboundedSender<Request>,
    /// The newest window that was asked for.
    window: WindowId,
    failure: Arc<Failure>,
    /// Each call marks this as changed, and then holds a receiver for as long as it waits. Only the worker is woken, so the order is fixed.
    callers: watch::Sender<()>,
}

/// Why a shard's table was last dropped.
#[derive(Default)]
pub struct Failure {
    reason: Mutex<Option<CallError>>,
    is_new: Arc<Notify>,
}

impl Failure {
    pub fn set(&self, reason: CallError) {
        *self.reason.lock().unwrap() = Some(reason);
        self.is_new.notify_waiters();
    }
}

/// Who works through the queue of one shard.
pub struct Worker {
    pub shard: Shard,
    pub failure: Arc<Failure>,
    callers: watch::Sender<()>,
}

impl Worker {
    /// Whether a call waits for a part of its shard.
    pub fn is_wanted(&self) -> bool {
        !self.callers.is_closed()
    }

    /// Returns once no call has waited for a part of its shard for some seconds, as when the shard's owner has recovered.
    pub async fn until_unwanted(&self) {
        loop {
            self.callers.closed().await;
            let mut calls = self.callers.subscribe();
            let is_quiet = tokio::time::timeout(UNWANTED_AFTER, calls.changed()).await.is_err();
            drop(calls);
            if is_quiet && !self.is_wanted() {
                return;
            }
        }
    }
}

impl Tables {
    pub fn count(&self) -> usize {
        self.queues.lock().unwrap().len()
    }

    /// A place for the plan of `window`, which the calls for all its shards share while any of them holds it.
    pub fn shared_plan(&self, window: WindowId) -> Arc<OnceCell<StoredPlan>> {
        let mut plans = self.plans.lock().unwrap();
        plans.retain(|_, plan| plan.strong_count() > 0);
        let plan = plans.get(&window).and_then(Weak::upgrade).unwrap_or_default();
        plans.insert(window, Arc::downgrade(&plan));
        plan
    }

    /// Has the part of `shard` written, and all before it.
    pub async fn request(
        &self,
        plan: StoredPlan,
        shard: Shard,
        gaps: Gaps,
        published: Option<Box<PartSummary>>,
    ) -> Result<(PartSummary, Tallies), CallError> {
        let (reply, answer) = oneshot::channel();
        let (failure, has_failed, _waiting) = {
            let mut queues = self.queues.lock().unwrap();
            let (table, window) = (plan.table.as_ref().expect("the plan has a table"), plan.window);
            let queue = queues.entry((table.sharding, shard.index())).or_insert_with(|| {
                let ((requests, queued), failure) =
                    (mpsc::unbounded_channel(), Arc::<Failure>::default());
                let callers = watch::Sender::new(());
                let worker = Worker { shard, failure: failure.clone(), callers: callers.clone() };
                self.unstarted.lock().unwrap().push((worker, queued));
                self.has_unstarted.notify_one();
                Queue { requests, window, failure, callers }
            });
            let (follows, failure) = (table.follows, queue.failure.clone());
            // The tables of an earlier sharding are done once all its windows are finished.
            let since = Some(table.sharding.since).filter(|&it| it <= plan.finished_below);
            let finished_below = plan.finished_below;
            queue.window = queue.window.max(window);
            let has_failed = failure.is_new.clone().notified_owned();
            let waiting = queue.callers.subscribe();
            queue.callers.send_replace(());
            _ = queue.requests.send(Request { plan, gaps, published, reply });
            queues.retain(|(sharding, _), queue| {
                queue.window.0 + IDLE_WINDOWS_MAX >= follows.min(finished_below).0
                    && Some(sharding.since) >= since
            });
            (failure, has_failed, waiting)
        };
        if let Ok(answer) = answer.await {
            return Ok(answer);
        }
        // The worker drops the reply together with its table, and on its own thread tells the reason only afterwards.
        _ = tokio::time::timeout(REASON_TIMEOUT, has_failed).await;
        let reason = failure.reason.lock().unwrap().clone();
        Err(reason.unwrap_or_else(|| CallError::Declined("it has dropped its table".into())))
    }
}
