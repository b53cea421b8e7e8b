//! The driver performs the planner's actions, and tells it what has come of them. It decides nothing
//! itself but which node gets each call. This is what all of its actions share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_assembler::Assembler;
use etg_core::{Gaps, IndexRequest};
use etg_planner::{Event, Failure, Planner, Task};
use etg_rpc::protocol::CopyId;
use etg_rpc::{Collectors, Peers, Throttle};
use etg_store::StoreError;
use etg_stream::StreamId;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::assignment::Assignment;
use super::halt::{Halt, retry};
use super::retention::Retainer;
use super::standstills::Standstills;
use super::team::Team;

/// Why a leader has stopped planning.
pub enum Outcome {
    AllDone,
    /// Another leader has taken over.
    Overtaken,
}

/// The result of one action. An outcome ends the driver.
pub type Performed = Result<Option<Outcome>, Halt>;

/// Drives one planner, which it keeps in the assembler so that its progress can be seen there.
pub struct Driver<'a> {
    pub assembler: &'a Assembler,
    /// The assemblers that are members now.
    pub teams: watch::Receiver<Arc<Team>>,
    pub assemblers: &'a Peers,
    pub retainer: &'a Retainer,
    /// The gaps that were accepted when the planner resumed.
    pub gaps: Mutex<Arc<Gaps>>,
    /// Notified when the planner has been given an event.
    pub changed: Notify,
    pub assignment: Mutex<Assignment>,
    /// The plan that was just stored, until its window is begun, and the number of gaps by then.
    pub fresh: Mutex<Option<(etg_store::StoredPlan, usize)>>,
    /// Calls that are yet to go to the standbys of shards, and the news of those.
    pub for_standbys: (Mutex<Vec<(usize, etg_rpc::protocol::Call)>>, Notify),
    pub queries: AtomicU64,
    /// The number of the last query for the streams' ends that was slow, and when it was answered.
    pub slow_query: Mutex<Option<(u64, Instant)>>,
    /// When each copy of a file has stood still behind another.
    pub standstills: Mutex<BTreeMap<(CopyId, StreamId), Standstills>>,
    pub broken_copy_reports: Throttle,
    /// The map of files, once a collector has said that there is one.
    pub files: tokio::sync::Mutex<Option<super::file_keeper::Keeper>>,
    /// The newest requests for the slots of a log, each with its turn among those of all slots.
    pub turns: Mutex<VecDeque<(IndexRequest, u64)>>,
    /// When the last look at the log of settings began that was answered.
    pub settings_read_at: Mutex<Instant>,
    /// The revision with which blocks have been requested although that was long ago.
    pub revision_in_doubt: Mutex<Option<u64>>,
    /// Notified when the planner has been given new settings.
    pub settings_changed: Notify,
    /// The first window whose spans are not in the saved span metrics, unless spans are not being counted.
    pub counted_below: Mutex<Option<etg_core::WindowId>>,
    pub known_requests: super::known_requests::KnownRequests,
    pub malformed_reports: Throttle,
    pub ambiguous_reports: Throttle,
    pub late_reports: Throttle,
}

impl<'a> Driver<'a> {
    pub fn new(
        assembler: &'a Assembler,
        teams: watch::Receiver<Arc<Team>>,
        assemblers: &'a Peers,
        retainer: &'a Retainer,
    ) -> Self {
        let team = teams.borrow().clone();
        Self {
            assembler,
            teams,
            assemblers,
            retainer,
            gaps: Mutex::default(),
            for_standbys: Default::default(),
            changed: Notify::new(),
            assignment: Mutex::new(Assignment::new(team)),
            turns: Mutex::default(),
            fresh: Mutex::default(),
            queries: AtomicU64::new(0),
            slow_query: Mutex::default(),
            standstills: Mutex::default(),
            files: Default::default(),
            broken_copy_reports: Throttle::new(1, Duration::from_secs(60)),
            // The planner reads the settings when it resumes, which is after this.
            settings_read_at: Mutex::new(Instant::now()),
            revision_in_doubt: Mutex::default(),
            settings_changed: Notify::new(),
            counted_below: Mutex::default(),
            known_requests: Default::default(),
            malformed_reports: Throttle::new(100, Duration::from_secs(1)),
            ambiguous_reports: Throttle::new(100, Duration::from_secs(1)),
            late_reports: Throttle::new(3, Duration::from_secs(10)),
        }
    }

    /// The collectors that are members now. A call keeps the list that it began with, and its retry gets the new one.
    pub fn collectors(&self) -> Arc<Collectors> {
        self.assembler.collectors()
    }

    pub fn team(&self) -> Arc<Team> {
        self.teams.borrow().clone()
    }

    pub fn with_planner<T>(&self, work: impl FnOnce(&mut Planner) -> T) -> T {
        let mut leadership = self.assembler.leadership.lock().unwrap();
        let planner = leadership.as_mut().and_then(Option::as_mut);
        work(planner.expect("the planner outlives its actions"))
    }

    pub fn handle(&self, event: Event) {
        if matches!(event, Event::Settings { .. }) {
            self.settings_changed.notify_one();
        }
        let is_news = !matches!(event, Event::Delayed(..));
        self.with_planner(|planner| planner.handle(Instant::now().into_std(), event));
        if is_news {
            self.changed.notify_one();
        }
    }

    /// Repeats a `request` to the store for `task` until the store answers. The watchdog times that.
    pub async fn with_store<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        task: Task,
        request: impl Fn() -> F,
    ) -> Result<T, Halt> {
        let (step, on_delay) = (self.assembler.watchdog.step(), self.on_delay(task));
        let on_failure = |failure| {
            step.note_failure();
            on_delay(failure);
        };
        retry(on_failure, request).await.inspect(|_| step.refresh())
    }

    /// Tells the planner why `task` is delayed.
    pub fn on_delay(&self, task: Task) -> impl Fn(Failure) + Send + Sync {
        move |failure| self.handle(Event::Delayed(task, failure))
    }
}
