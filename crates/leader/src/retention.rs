//! Retention: deciding where the low watermark should be, and deleting what is below it.
//!
//! Each plan carries the store's clock and a running total of bytes. Both only rise, so the windows
//! to give up are found by bisection, with no listing. No wall clock has a say.
//!
//! Each class has its own limits and its own low watermark, so no sampled trace pushes an error trace out. The plans count with
//! the error traces, and a window takes its sampled traces along when it goes. On a disk that is short, the sampled traces go first.
//!
//! The limits give way to the exporters: the store is *overdrawn* while it keeps more for one of them.

use std::convert::Infallible;
use std::num::NonZero;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_core::{Plan, WindowId};
use etg_planner::LogProgress;
use etg_rpc::Throttle;
use etg_store::{Disk, LowWatermark, Outflow, Pin, Store, StoreError, StoredPlan, SweptBelow};
use etg_stream::LogicalTime;
use lru::LruCache;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use crate::absent_exporters::AbsentExporters;
use crate::leftovers::Leftovers;
use crate::overdraft::Overdraft;

/// How often the leader looks which records of the table of traces have expired, unless retention looks more often.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
/// A trace is remembered for this long, if it is kept for so long.
const REMEMBERED_MILLIS: u64 = 24 * 3_600_000;
/// How often a disk that has enough free space is measured. That visits every file of the store.
const ROOM_INTERVAL: Duration = Duration::from_secs(300);
/// The low watermark moves in steps of this share of a limit, as each step costs every reader a listing.
const STEP_DIVISOR: u32 = 32;
/// At most this share of the disk is kept free for a log of requests to grow.
const GROWTH_DIVISOR: u64 = 4;
/// So many plans are kept from one pass to the next, which mostly needs the same ones.
const CACHED_PLANS: NonZero<usize> = NonZero::new(16).unwrap();

/// How much of the output to keep. The default is all of it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Retention {
    /// A window may go once it has been finished for this long.
    pub age: Option<Duration>,
    /// The oldest windows go when all together are larger than this, without the class sampled.
    pub bytes: Option<u64>,
    /// The limits on the age and the size of sampled traces.
    #[serde(default)]
    pub sampled_age: Option<Duration>,
    /// See [`Self::sampled_age`].
    #[serde(default)]
    pub sampled_bytes: Option<u64>,
    /// An exporter that holds retention back is forgotten once it has not run for this long.
    #[serde(default)]
    pub exporter_patience: Option<Duration>,
    /// How often to look.
    pub interval: Duration,
}

/// The first windows whose records still count in some window, for each class.
#[derive(Clone, Copy, Default)]
pub struct RecordsFrom {
    pub errors: WindowId,
    pub sampled: WindowId,
}

impl RecordsFrom {
    pub fn of(plan: &Plan) -> Self {
        Self { errors: plan.records_from(), sampled: plan.sampled_records_from() }
    }
}

/// What the store has of one class.
struct Kept<'a> {
    oldest: Arc<Plan>,
    latest: &'a Plan,
    /// The class's running total of bytes in a plan.
    total_bytes: fn(&Plan) -> u64,
}

impl Kept<'_> {
    fn bytes_since(&self, plan: &Plan) -> u64 {
        (self.total_bytes)(self.latest).saturating_sub((self.total_bytes)(plan))
    }

    fn bytes(&self) -> u64 {
        self.bytes_since(&self.oldest)
    }
}

/// A pass with nothing to delete takes less than this, even on a slow bucket.
const PASS_MAX: Duration = Duration::from_secs(2);

pub struct Retainer {
    retention: Retention,
    /// The newest window, when it was last seen, and for how long it has been. An idle store's clock is in no plan.
    newest: Mutex<Option<(WindowId, Instant, Duration)>>,
    plans: Mutex<LruCache<u64, Arc<Plan>>>,
    swept: Mutex<LowWatermark>,
    sampled_swept: Mutex<SweptBelow>,
    /// How the log of requests is doing, if that is on the store's disk.
    log: Mutex<LogProgress>,
    /// Notified while the disk leaves that log too little room to wait for the next regular pass.
    log_is_tight: Notify,
    overdraft: Overdraft,
    absent_exporters: AbsentExporters,
    pub(crate) leftovers: Leftovers,
    warnings: Throttle,
}

impl Retainer {
    pub fn new(retention: Retention) -> Self {
        let (newest, swept, log, log_is_tight) = Default::default();
        Self {
            retention,
            newest,
            plans: Mutex::new(LruCache::new(CACHED_PLANS)),
            swept,
            sampled_swept: Mutex::default(),
            log,
            log_is_tight,
            overdraft: Overdraft::new(),
            absent_exporters: AbsentExporters::default(),
            leftovers: Leftovers::new(),
            warnings: Throttle::new(1, Duration::from_secs(60)),
        }
    }

    /// The exporters for which the store is overdrawn, the one that is furthest behind first.
    pub fn holders(&self) -> Vec<Pin> {
        self.overdraft.holders()
    }

    /// It has seen the sampled traces of all earlier windows than this deleted.
    pub fn sampled_deleted_below(&self) -> WindowId {
        self.sampled_swept.lock().unwrap().traces
    }

    /// The `log` of requests shares the store's disk.
    pub fn leave_room_for(&self, log: LogProgress) {
        *self.log.lock().unwrap() = log;
        if log.is_limited_by_disk && log.is_tight() {
            self.log_is_tight.notify_one();
        }
    }

    /// How much of `disk` is to stay free for the log. Receivers refuse requests unless as much is free as it takes.
    ///
    /// Room that is made only then comes too late, as a refusal pins the log until it stops. So there is also room for
    /// it to grow in a fault, which takes each byte twice.
    fn set_aside_bytes(&self, disk: Disk) -> u64 {
        let log = *self.log.lock().unwrap();
        let growth_bytes =
            log.bytes_per_second.saturating_mul(2 * LogProgress::AMPLE_HEADROOM.as_secs());
        log.kept_bytes + growth_bytes.min(disk.total_bytes / GROWTH_DIVISOR)
    }

    /// Whether the traces that come of the log can pass through what it leaves of `disk` at the least, if they are exported.
    /// Those that have waited for senders are all written before any is deleted.
    fn can_pass_traces_on(&self, disk: Disk) -> bool {
        let log = *self.log.lock().unwrap();
        let room_bytes = (disk.free_bytes + log.kept_bytes) / (Outflow::Prompt.room_divisor() + 1);
        self.retention.bytes.is_some() && log.failing_bytes <= room_bytes
    }

    fn is_off(&self) -> bool {
        let Retention { age, bytes, sampled_age, sampled_bytes, .. } = self.retention;
        age.or(sampled_age).is_none() && bytes.or(sampled_bytes).is_none()
    }

    /// `records_from` gives those of the oldest window that is not finished.
    pub async fn run(&self, store: &Store, records_from: impl Fn() -> RecordsFrom) -> Infallible {
        if self.is_off() {
            // An earlier leader may have had a limit.
            while let Ok(Some(_)) = store.disk().await
                && store.record_outflow(Outflow::None).await.is_err()
            {
                sleep(EXPIRY_INTERVAL).await;
            }
            return std::future::pending().await;
        }
        // Windows may have been planned anew since this node last led.
        self.plans.lock().unwrap().clear();
        let mut room_due = Instant::now();
        loop {
            if Instant::now() >= room_due {
                // This records the room, by which a later shortage is judged.
                _ = store.own_shortage_bytes(0).await;
                room_due = Instant::now() + ROOM_INTERVAL;
            }
            _ = timeout(self.retention.interval, self.log_is_tight.notified()).await;
            match self.enforce(store, records_from()).await {
                // Another node was at it too.
                Ok(()) | Err(StoreError::Expired { .. }) => {}
                Err(error) => warn!("retention is behind: {error}"),
            }
        }
    }

    /// One pass. It also finishes the deletions of a node that died in the middle of one.
    pub async fn enforce(
        &self,
        store: &Store,
        records_from: RecordsFrom,
    ) -> Result<(), StoreError> {
        if self.is_off() {
            return Ok(());
        }
        let mut low_watermark = store.low_watermark().await?;
        let Some(latest) = store.latest_window().await? else { return Ok(()) };
        let latest = self.plan(store, latest).await?;
        let mut held_up =
            self.enforce_on_sampled(store, (low_watermark, &latest), records_from.sampled).await?;
        if let Some((witness, is_early)) =
            self.find_witness(store, low_watermark.window, &latest).await?
            && witness.finished_below > low_watermark.window
        {
            let before = low_watermark;
            low_watermark = store.raise_low_watermark(&witness, is_early).await?;
            if is_early && low_watermark != before && self.warnings.allows() {
                warn!(
                    "the store's disk is nearly full, so traces are deleted before they reach \
                     --retain-size; free some space, or lower that limit"
                );
            }
            held_up =
                held_up.max(Some(witness.finished_below).filter(|&it| it > low_watermark.window));
        }
        let outflow =
            self.overdraft.judge(store, held_up, |disk| self.can_pass_traces_on(disk)).await?;
        if let Some(patience) = self.retention.exporter_patience {
            let times = (patience, self.retention.interval + PASS_MAX);
            self.absent_exporters.retire(store, self.holders(), times).await?;
        }
        let swept = *self.swept.lock().unwrap();
        if swept != low_watermark {
            let deleted = store.sweep_keeping(records_from.errors, swept).await?;
            info!(
                "retention deleted {deleted} objects; output starts at window {}",
                low_watermark.window
            );
            *self.swept.lock().unwrap() = low_watermark;
        }
        if let Some(outflow) = outflow {
            store.record_outflow(outflow).await?;
        }
        if let Some(disk) = store.disk().await? {
            self.leftovers.fit_to(store, disk, self.set_aside_bytes(disk)).await?;
        }
        self.leftovers.sweep(store, [records_from.errors, records_from.sampled]).await
    }

    /// Deletes sampled traces past their limits. If not all that is due can go yet, it returns the end of the windows that are due.
    async fn enforce_on_sampled(
        &self,
        store: &Store,
        (of_store, latest): (LowWatermark, &Plan),
        records_from: WindowId,
    ) -> Result<Option<WindowId>, StoreError> {
        let Retention { sampled_age, sampled_bytes, .. } = self.retention;
        if latest.output.sampled_bytes == 0 || sampled_age.is_none() && sampled_bytes.is_none() {
            return Ok(None);
        }
        let (mut low_watermark, mut due_below) = (store.sampled_low_watermark().await?, None);
        let (known, swept) = (*self.sampled_swept.lock().unwrap(), &mut low_watermark.swept);
        swept.traces = swept.traces.max(known.traces).max(of_store.window);
        swept.records = swept.records.max(known.records).max(of_store.plans_from);
        let first = low_watermark.window.max(of_store.window).min(latest.window);
        let oldest = self.plan(store, first).await?;
        let kept = Kept { oldest, latest, total_bytes: |plan| plan.output.sampled_bytes };
        let size_limit = match sampled_bytes {
            Some(limit) => {
                Some(limit.min(kept.bytes().saturating_sub(self.shortage_bytes(store).await?)))
            }
            None => None,
        };
        let [by_age, by_size] = self.witnesses(store, &kept, sampled_age, size_limit).await?;
        if let Some(witness) = by_age.max(by_size) {
            let witness = self.plan(store, witness).await?;
            let window = store.deletable_below(&witness, latest).await?;
            if window > low_watermark.window {
                let first_kept = self.plan(store, window).await?;
                low_watermark =
                    store.raise_sampled_low_watermark(&first_kept, low_watermark).await?;
            }
            due_below = Some(witness.finished_below);
        }
        *self.sampled_swept.lock().unwrap() =
            store.sweep_sampled(low_watermark, records_from).await?;
        Ok(due_below.filter(|&it| it > low_watermark.window))
    }

    /// If a step is due: a plan whose finished windows are those that should go, and whether that is early.
    async fn find_witness(
        &self,
        store: &Store,
        low_watermark: WindowId,
        latest: &Plan,
    ) -> Result<Option<(StoredPlan, bool)>, StoreError> {
        if self.retention.age.is_none() && self.retention.bytes.is_none() {
            return Ok(None);
        }
        let total_bytes = |plan: &Plan| plan.stored_bytes.saturating_sub(plan.output.sampled_bytes);
        let kept = Kept { oldest: self.plan(store, low_watermark).await?, latest, total_bytes };
        let limit = self.size_limit(store, kept.bytes()).await?;
        let [by_age, by_size] = self.witnesses(store, &kept, self.retention.age, limit).await?;
        let is_early = by_size > by_age && limit < self.retention.bytes;
        match by_age.max(by_size) {
            Some(witness) => Ok(Some((store.existing_plan(witness).await?, is_early))),
            None => Ok(None),
        }
    }

    /// For each of these limits on what is `kept`, if a step is due: a window in whose plan those are finished that should go.
    async fn witnesses(
        &self,
        store: &Store,
        kept: &Kept<'_>,
        age_limit: Option<Duration>,
        size_limit: Option<u64>,
    ) -> Result<[Option<WindowId>; 2], StoreError> {
        let Kept { oldest, latest, .. } = kept;
        let idle = self.idle_time(latest.window);
        let age =
            |plan: &Plan| Duration::from_millis(latest.time.since(plan.time)).saturating_add(idle);
        let (mut by_age, mut by_size) = (None, None);
        // Nothing goes before its age, and a size is not exceeded for long: so the step is taken
        // late for the one, and in advance for the other.
        if let Some(limit) = age_limit
            && age(oldest) >= limit.saturating_add(limit / STEP_DIVISOR)
        {
            by_age = Some(self.last(store, kept, |plan| age(plan) >= limit).await?);
        }
        if let Some(limit) = size_limit.filter(|&it| kept.bytes() > it) {
            let aim = limit - limit / u64::from(STEP_DIVISOR);
            let too_much = self.last(store, kept, |plan| kept.bytes_since(plan) > aim).await?;
            by_size = Some(self.plan(store, too_much.next().min(latest.window)).await?.window);
        }
        Ok([by_age, by_size])
    }

    /// How much the store must give up so that receivers have room on its disk.
    async fn shortage_bytes(&self, store: &Store) -> Result<u64, StoreError> {
        match store.disk().await?.map(|disk| (disk, self.set_aside_bytes(disk))) {
            Some((disk, set_aside_bytes)) if disk.less(set_aside_bytes).shortage_bytes() > 0 => {
                store.own_shortage_bytes(set_aside_bytes).await
            }
            _ => Ok(0),
        }
    }

    /// The limit on the output's size, given that it is `stored_bytes` now.
    ///
    /// A user who limits the size has chosen new traces over old ones. So if the disk is smaller than the
    /// limit has assumed, the limit is lowered until receivers have room again. It is not lowered for space
    /// that another program has taken. Nor is it lowered by more than half of what was once stored, or a log
    /// that grows for a while would wipe the store. But traces that an exporter has delivered all give way to a log that
    /// is full, or just was. It must take what the senders have queued during an overdraft, or it stops.
    async fn size_limit(
        &self,
        store: &Store,
        stored_bytes: u64,
    ) -> Result<Option<u64>, StoreError> {
        let Some(limit) = self.retention.bytes else { return Ok(None) };
        let within_limit = stored_bytes.min(limit);
        let peak_bytes = store.peak_output_bytes(within_limit).await?.min(limit);
        let shortage_bytes = self.shortage_bytes(store).await?;
        let awaits_retries = self.log.lock().unwrap().awaits_retries;
        let gives_way = shortage_bytes > 0 && awaits_retries && !store.pins().await?.is_empty();
        let kept_bytes = if gives_way { 0 } else { peak_bytes / 2 };
        let lowered = stored_bytes.saturating_sub(shortage_bytes).max(kept_bytes);
        Ok(Some(if lowered < within_limit { lowered } else { limit }))
    }

    /// As [`last`], for what is `kept`. It goes on from where the pass before has got.
    async fn last(
        &self,
        store: &Store,
        kept: &Kept<'_>,
        holds: impl Fn(&Plan) -> bool,
    ) -> Result<WindowId, StoreError> {
        let is_low = |it: &&Arc<Plan>| it.window <= kept.latest.window && holds(it);
        let known = self
            .plans
            .lock()
            .unwrap()
            .iter()
            .map(|it| it.1)
            .filter(is_low)
            .map(|it| it.window)
            .max();
        let low = kept.oldest.window.max(known.unwrap_or_default());
        last(|window| self.plan(store, window), low, kept.latest.window, holds).await
    }

    async fn plan(&self, store: &Store, window: WindowId) -> Result<Arc<Plan>, StoreError> {
        if let Some(plan) = self.plans.lock().unwrap().get(&window.0) {
            return Ok(plan.clone());
        }
        let plan = read_plan(store, window).await?;
        self.plans.lock().unwrap().put(window.0, plan.clone());
        Ok(plan)
    }

    /// For how long this node has worked since the `latest` window. Passes that are far apart show a pause or an outage, which is no work.
    fn idle_time(&self, latest: WindowId) -> Duration {
        let mut newest = self.newest.lock().unwrap();
        newest.take_if(|(window, ..)| *window != latest);
        let now = Instant::now();
        let (_, seen_at, idle) = newest.get_or_insert((latest, now, Duration::ZERO));
        *idle += (now - std::mem::replace(seen_at, now)).min(self.retention.interval + PASS_MAX);
        *idle
    }
}

impl Retainer {
    /// How often the planner should be told [which records](oldest_remembered) still count.
    pub fn expiry_interval(&self) -> Duration {
        if self.is_off() { EXPIRY_INTERVAL } else { self.retention.interval.min(EXPIRY_INTERVAL) }
    }
}

/// The first window whose traces are kept, and under a day old. `newest` is a recent window with the time of its plan.
pub async fn oldest_remembered(
    store: &Store,
    newest: Option<(WindowId, LogicalTime)>,
) -> Result<WindowId, StoreError> {
    let low_watermark = store.low_watermark().await?.window;
    match newest.filter(|&(window, time)| window > low_watermark && time.0 > REMEMBERED_MILLIS) {
        Some((window, time)) => {
            let read = |window| read_plan(store, window);
            last(read, low_watermark, window, |it| time.since(it.time) > REMEMBERED_MILLIS).await
        }
        None => Ok(low_watermark),
    }
}

/// A plan without its blocks, as they may take megabytes.
///
/// The next intact plan stands for a damaged one, which so counts as a little younger than it is, and expires in its turn.
async fn read_plan(store: &Store, mut window: WindowId) -> Result<Arc<Plan>, StoreError> {
    loop {
        match store.existing_outline(window).await {
            Err(StoreError::Damaged { .. }) if Some(window) < store.newest_known_plan() => {
                window = window.next();
            }
            outline => return Ok(outline?.shared()),
        }
    }
}

/// The last window up to `high` of whose plan `holds` is true, given that it is of `low`'s.
async fn last<F: Future<Output = Result<Arc<Plan>, StoreError>>>(
    read: impl Fn(WindowId) -> F,
    mut low: WindowId,
    mut high: WindowId,
    holds: impl Fn(&Plan) -> bool,
) -> Result<WindowId, StoreError> {
    while low < high {
        let middle = WindowId(u64::midpoint(low.0, high.0 + 1));
        if holds(&*read(middle).await?) {
            low = middle;
        } else {
            high = WindowId(middle.0 - 1);
        }
    }
    Ok(low)
}

#[cfg(test)]
mod peak_tests {
    use super::*;

    #[tokio::test]
    async fn a_new_leader_keeps_half_of_the_largest_size_too() {
        let folder = tempfile::tempdir().unwrap();
        let store = etg_store::Location::Folder(folder.path().into()).open().unwrap().unwrap();
        let settings = etg_core::Settings::new(etg_core::Bounds::lines(0), Vec::new());
        store.initialise(&etg_store::Manifest::new(1, Vec::new(), settings)).await.unwrap();
        let limit_of_a_new_leader = async |stored_bytes| {
            let retainer = Retainer::new(Retention { bytes: Some(40_000), ..Retention::default() });
            // No disk has room for this log.
            retainer.leave_room_for(LogProgress { kept_bytes: 1 << 60, ..LogProgress::default() });
            retainer.size_limit(&store, stored_bytes).await.unwrap().unwrap().min(stored_bytes)
        };
        let mut stored_bytes = 38_000;
        for _ in 0..4 {
            stored_bytes = limit_of_a_new_leader(stored_bytes).await;
        }
        assert!(stored_bytes >= 19_000, "only {stored_bytes} are left");
    }
}
