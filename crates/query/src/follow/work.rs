//! What the threads that follow a store pass to each other.

use std::ops::Range;
use std::sync::mpsc::{Receiver, SyncSender};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_core::{Plan, WindowId};
use etg_store::{Section, StoredPage, StoredPlan};
use etg_stream::LogicalTime;
use tokio::sync::OwnedSemaphorePermit;
use xxhash_rust::xxh3::xxh3_64;

use crate::index::{Stretch, Yield};

/// For any thread that indexes.
pub struct Job {
    pub page: StoredPage,
    /// See [`Indexer::index`](crate::index::Indexer::index).
    pub skipped: Option<u64>,
    /// The last message is `None`, or an error.
    pub yields: SyncSender<Result<Option<Yield>>>,
    pub room: Arc<OwnedSemaphorePermit>,
}

/// For the thread that writes, in the order of the output.
pub enum Work {
    Page {
        plan: Arc<StoredPlan>,
        shard: u32,
        section: Section,
        yields: Receiver<Result<Option<Yield>>>,
        /// The page's memory, which its rows keep until they are written.
        room: Arc<OwnedSemaphorePermit>,
    },
    /// A whole part, which this process or another is indexing.
    Part {
        plan: Arc<StoredPlan>,
        shard: u32,
        stretches: Receiver<Result<Vec<Stretch>>>,
        /// The memory that is set aside for its rows.
        room: OwnedSemaphorePermit,
    },
    /// The work comes through this queue until it is closed. It is bounded by its parts' `room`, and not by its length.
    Burst(Receiver<Work>),
    /// The time in which spans had come before the first trace.
    Lead(Range<LogicalTime>),
    /// This part is the first of its window to have sampled traces, or the first under other policies.
    Window { plan: Arc<StoredPlan>, shard: u32, has_sampled: bool, has_new_policies: bool },
    /// All sampled traces of earlier windows were sent before this message.
    DropSuperseded(WindowId),
    /// The low watermark, and the time of its plan.
    DropBelow(WindowId, LogicalTime),
    /// Some parts of these windows were given up.
    DropGivenUp(Range<WindowId>),
    /// See [`Writer::drop_snapshots`](crate::index::Writer::drop_snapshots).
    DropSnapshots(WindowId),
    /// Everything that the store held at the start was sent before this message.
    CaughtUp,
    /// All error traces up to the end of this window were sent before this message.
    Passed(Arc<StoredPlan>),
    /// Everything that the store held at time `at` was sent before this message.
    Complete { at: Instant, has_ended: bool },
}

pub fn policies_hash(plan: &Plan) -> u64 {
    xxh3_64(plan.settings.analysis.policies.as_deref().unwrap_or_default().as_bytes())
}

/// Ends all threads once one of them has ended.
#[derive(Default)]
pub struct Stop<'a> {
    /// The result of the first to end.
    result: Mutex<Option<Result<()>>>,
    signal: Condvar,
    /// They also end when the threads of this one do.
    outer: Option<&'a Stop<'a>>,
}

impl<'a> Stop<'a> {
    pub fn within(outer: &'a Self) -> Self {
        Self { outer: Some(outer), ..Self::default() }
    }

    pub fn with(&self, result: Result<()>) {
        self.result.lock().unwrap().get_or_insert(result);
        self.signal.notify_all();
    }

    /// Fails as soon as the threads are to end.
    pub fn sleep(&self, time: Duration) -> Result<()> {
        let waited =
            self.signal.wait_timeout_while(self.result.lock().unwrap(), time, |it| it.is_none());
        anyhow::ensure!(waited.unwrap().0.is_none(), "indexing has stopped");
        self.outer.map_or(Ok(()), Stop::check)
    }

    pub fn check(&self) -> Result<()> {
        self.sleep(Duration::ZERO)
    }

    pub fn into_result(self) -> Result<()> {
        self.result.into_inner().unwrap().unwrap_or(Ok(()))
    }
}
