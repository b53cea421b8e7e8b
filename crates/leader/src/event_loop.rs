//! Resumes a planner from the store, and then starts each action that it asks for.

use std::sync::Arc;
use std::time::Duration;

use etg_assembler::Assembler;
use etg_core::{Plan, Settings, WindowId};
use etg_planner::{Action, Event, Failure, Pace, Planner, Setup};
use etg_rpc::Throttle;
use etg_store::StoreError;
use etg_stream::StreamId;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep, sleep_until};
use tracing::warn;

use super::clocks::Clocks;
use super::driver::{Driver, Outcome, Performed};
use super::halt::{Halt, retry};
use super::reconfiguring::Requested;
use super::retention::oldest_remembered;

/// The calls that index one cut of busy files are spread over this time. Collectors that share a kernel
/// contend for its page lists when they read fresh pages together: sixteen at once pay nearly three
/// times as much for the same bytes (`journal/cpu-a-span.md`).
const STAGGER: Duration = Duration::from_millis(40);
/// How often the leader looks at the room in a log of requests.
const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// No more intervals of one partition than this are indexed at once.
const INTERVALS_PER_STREAM_MAX: usize = 16;

impl Driver<'_> {
    /// Plans on from the window `known`, which was just found to be the newest. It keeps that at the newest window
    /// that it knows to have a plan. `on_failure` hears why the stored plans cannot be read yet.
    pub async fn run(
        &self,
        pace: Pace,
        clocks: &Clocks,
        known: &mut Option<WindowId>,
        on_failure: impl Fn(Failure) + Sync,
    ) -> Result<Outcome, Halt> {
        let Assembler { plans, manifest, watchdog, leadership, .. } = self.assembler;
        let latest =
            || OptionFuture::from(known.map(|window| plans.outline(window))).map(Option::transpose);
        let latest = watchdog.during(retry(&on_failure, latest)).await?;
        let streams = latest.as_ref().map_or(0, |it| it.plan.streams.len());
        Halt::unless_streams_fit(streams, self.assembler.streams_max)?;
        // The plan was made before this assembler first read it, so the planner's clock may count from then. Only
        // receivers tell afterwards whether spans could enter in that time.
        let started = latest.as_ref().filter(|_| manifest.log.is_some()).map(|it| it.read_at);
        let latest = latest.map(|it| (it.plan.clone(), it.stored_bytes));
        let settings = latest.as_ref().map_or(&manifest.settings, |(plan, _)| &plan.settings);
        // A failure counts against this node until the store has let it get further.
        let step = watchdog.step();
        let resume = || self.resume(latest.clone(), settings, pace, started, || step.refresh());
        let mut planner = retry(&on_failure, resume).await?;
        let (boot_time, others) = (clocks.own(), clocks.others());
        planner.on_boot_times(Instant::now().into_std(), boot_time, &others);
        if manifest.log.is_none() {
            planner.watch_streams(
                Instant::now().into_std(),
                (boot_time, &others),
                self.assembler.cut_age(),
            );
            planner.on_first_query(Instant::now().into_std(), self.assembler.age());
            // A file that nobody has seen yet may be one whose collector has yet to come up.
            if let Some(made_at) = manifest.made_at {
                planner.date_first_outage(boot_time.since(made_at));
            }
        }
        *leadership.lock().unwrap() = Some(Some(planner));
        drop(step);
        self.look_for_earlier_planner().await;

        let mut tasks = FuturesUnordered::new();
        tasks.push(self.watch_settings().boxed());
        tasks.push(self.watch_requests().boxed());
        tasks.push(self.watch_expiry().boxed());
        tasks.push(self.watch_log().boxed());
        tasks.push(self.count_spans().boxed());
        tasks.push(self.call_standbys().boxed());
        tasks.push(self.follow_members(pace).boxed());
        let mut backpressure = (None, Instant::now());
        loop {
            let now = Instant::now().into_std();
            while let Some(action) = self.with_planner(|planner| planner.poll_action(now)) {
                tasks.extend(self.perform(action));
            }
            self.observe_backpressure(&mut backpressure);
            let deadline = self.with_planner(|planner| planner.poll_timeout(now));
            let performed = tokio::select! {
                biased;
                Some(performed) = tasks.next() => performed,
                () = self.changed.notified() => Ok(None),
                Some(()) = OptionFuture::from(deadline.map(|at| sleep_until(at.into()))) => Ok(None),
            };
            let stored_windows = self.with_planner(|planner| planner.stored_windows());
            *known = stored_windows.0.checked_sub(1).map(WindowId);
            if let Some(outcome) = performed? {
                return Ok(outcome);
            }
        }
    }

    /// Has the planner and the assignment of shards go on with the nodes that are members at each time. Never returns.
    async fn follow_members(&self, pace: Pace) -> Performed {
        let mut teams = self.teams.clone();
        while teams.changed().await.is_ok() {
            let team = teams.borrow_and_update().clone();
            let streams = self.gaps.lock().unwrap().stream_count();
            let intervals =
                self.intervals_per_stream(streams.max(self.assembler.manifest.streams.len()));
            self.with_planner(|planner| planner.resize(pace, team.members.len(), intervals));
            self.assignment.lock().unwrap().set_team(team);
            self.changed.notify_one();
        }
        unreachable!("the coordinator outlives its driver")
    }

    /// How many intervals of each of so many `streams` are indexed at once.
    fn intervals_per_stream(&self, streams: usize) -> usize {
        if !self.assembler.manifest.has_record_offsets() {
            return 1;
        }
        (2 * self.collectors().peers.count()).div_ceil(streams).clamp(2, INTERVALS_PER_STREAM_MAX)
    }

    /// Tells the planner which records need no longer count. Never returns.
    async fn watch_expiry(&self) -> Performed {
        if self.assembler.manifest.settings.bounds.reach.millis.is_none() {
            return std::future::pending().await;
        }
        loop {
            sleep(self.retainer.expiry_interval()).await;
            let newest =
                self.with_planner(|it| it.oldest_plan().map(|plan| (plan.window, plan.time)));
            // Nothing is lost if records count for longer, and an outage is reported by the tasks that it delays.
            if let Ok(window) = oldest_remembered(&self.assembler.store, newest).await {
                self.handle(Event::Expired(window));
            }
            self.handle(Event::SampledExpired(self.retainer.sampled_deleted_below()));
            self.handle(Event::RecordsUnaffordable(self.retainer.leftovers.unaffordable_below()));
        }
    }

    /// Tells retention how large the log of requests is, and the planner when an operator has unpinned it. Never returns.
    async fn watch_log(&self) -> Performed {
        let Assembler { store, manifest, .. } = self.assembler;
        let Some(origin) = manifest.log else { return std::future::pending().await };
        let warnings = Throttle::new(1, Duration::from_secs(60));
        loop {
            sleep(LOG_INTERVAL).await;
            let is_overdrawn = !self.retainer.holders().is_empty();
            let log = self.with_planner(|planner| {
                planner.keep_log_budget(is_overdrawn);
                planner.log_progress()
            });
            // The status has the remedy for a disk that an exporter's traces have filled.
            let is_exporters = is_overdrawn && log.is_limited_by_disk;
            if let Some(notice) = log.stop_notice().filter(|_| !is_exporters && warnings.allows()) {
                warn!("{notice}");
            }
            if origin.is_with_store {
                self.retainer.leave_room_for(log);
            }
            // An outage of the store is reported by the tasks that it delays.
            if log.is_pinned
                && let Ok(gaps) = store.gaps(manifest).await
                && let Some((_, gap)) = gaps.in_force().filter(|it| it.1.unpins_log).last()
            {
                self.handle(Event::LogUnpinned(gap.time));
            }
        }
    }

    /// A planner that knows all that the stored plans do.
    async fn resume(
        &self,
        latest: Option<(Arc<Plan>, u64)>,
        settings: &Settings,
        pace: Pace,
        started: Option<Instant>,
        on_progress: impl Fn(),
    ) -> Result<Planner, StoreError> {
        let Assembler { store, manifest, plans, .. } = self.assembler;
        let next_window = latest.as_ref().map_or(WindowId(0), |(plan, _)| plan.window.next());
        let revision = latest.as_ref().map_or(0, |(plan, _)| plan.revision.number);
        let (gaps, to_keep, requested, (), ()) = futures::try_join!(
            store.gaps(manifest),
            self.new_requests(),
            Requested::read(store, revision, revision),
            store.check_unplanned(next_window),
            store.fetch_copy_for(next_window).map(Ok)
        )?;
        let streams = gaps.stream_count().max(manifest.streams.len());
        // A file cannot be read from an offset alone, so there the gap is passed like one in the middle.
        let start = |n| if manifest.has_record_offsets() { gaps.resume_at(StreamId(n)) } else { 0 };
        let setup = Setup {
            settings: settings.clone(),
            first_positions: manifest.first_positions().into(),
            is_topic: manifest.topic.is_some(),
            start_offsets: (0..streams as u32).map(start).collect(),
            intervals_per_stream: self.intervals_per_stream(streams),
            assemblers: self.team().members.len(),
            shard_key: xxhash_rust::xxh3::xxh3_64(&manifest.id.to_le_bytes()),
            pace,
        };
        let is_rewound = manifest.log.is_some() && gaps.rewound_to() == Some(next_window);
        *self.gaps.lock().unwrap() = Arc::new(gaps);
        latest.iter().try_for_each(|(plan, _)| manifest.check_plan(plan))?;
        let mut planner =
            Planner::new(setup, latest.clone(), started.unwrap_or_else(Instant::now).into_std());
        if is_rewound {
            planner.on_rewind();
        }
        if let Some(event) = requested.map(|it| it.announce(&mut planner)) {
            planner.handle(Instant::now().into_std(), event);
        }
        let with_requests = |mut planner| {
            to_keep.into_iter().for_each(|it| self.known_requests.announce(&mut planner, it));
            Ok(planner)
        };
        let Some((latest, _)) = latest else { return with_requests(planner) };
        let (mut blocks, mut first_lost) = (plans.blocks(&latest), None);
        while let Some(listing) = blocks.next().await? {
            // The last stand-in of a run lists the blocks of all. The records of those windows are needed as long as they.
            let window = listing.plan.window;
            first_lost = first_lost.or(Some(window)).filter(|_| listing.is_stand_in);
            planner.replay(first_lost.unwrap_or(window), &listing.blocks);
            planner.recall_verdicts(&listing.plan);
            on_progress();
        }
        let unfinished = plans.outlines((latest.finished_below.0..latest.window.0).map(WindowId));
        let unfinished = unfinished.map_ok(|it| it.plan.clone()).try_collect::<Vec<_>>();
        let (unfinished, finished) = futures::try_join!(unfinished, self.last_finished(&latest))?;
        if let Some(plan) = finished {
            planner.recall_finished(plan);
        }
        for plan in unfinished.into_iter().chain([latest.clone()]) {
            planner.adopt(plan, Instant::now().into_std());
        }
        with_requests(planner)
    }

    /// The plan of the oldest finished window whose parts a takeover needs, or else of the newest, if the store has a table of traces.
    /// Without that plan the window could not be repaired anyway, so its loss stops nothing.
    async fn last_finished(&self, latest: &Plan) -> Result<Option<Arc<Plan>>, StoreError> {
        let Some((table, newest)) =
            latest.table.as_ref().zip(latest.finished_below.0.checked_sub(1))
        else {
            return Ok(None);
        };
        let window = if table.finished.has_unsaved {
            newest.min(table.finished.saved_below.0)
        } else {
            newest
        };
        match self.assembler.plans.outline(WindowId(window)).await {
            Err(error @ StoreError::Unavailable(_)) => Err(error),
            listing => Ok(listing.ok().map(|it| it.plan.clone())),
        }
    }

    fn perform(&self, action: Action) -> Vec<BoxFuture<'_, Performed>> {
        let stages = &self.assembler.stages;
        match action {
            Action::QueryEnds { streams, known } => {
                vec![stages.time("cut", self.query_ends(streams, known)).boxed()]
            }
            Action::Index(requests) => {
                let calls = self.index_calls(requests);
                let count = calls.len() as u32;
                let finish =
                    Arc::new(stages.race(["index_half", "index_most", "index_all"], calls.len()));
                let start = |(place, requests)| {
                    let (index, finish) =
                        (self.index(requests, STAGGER * place / count), finish.clone());
                    stages.time("index", index).inspect(move |_| finish()).boxed()
                };
                (0..).zip(calls).map(start).collect()
            }
            Action::CreatePlan(plan, entries) => {
                let hint = self.hint_errors(&plan, &entries).map(FutureExt::boxed);
                hint.into_iter()
                    .chain([stages.time("store_plan", self.create_plan(plan, entries)).boxed()])
                    .collect()
            }
            Action::Assemble { plan, is_adopted } => self.begin_window(plan, is_adopted),
            Action::Finish { last, part_summaries } => {
                vec![self.finish(last, part_summaries).boxed()]
            }
        }
    }
}
