//! Performs the planner's actions, and tells it what has come of them. It decides nothing itself but
//! which node gets each call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use etg_core::planner::{
    Action, Capacity, Cause, Event, Failure, IndexOutcome, IndexRequest, Pace, Planner, Setup, Task,
};
use etg_core::{
    BlockEntry, Format, IndexedBlock, PartSummary, Plan, Settings, Shard, StreamEnd, StreamId,
    WindowId,
};
use etg_source::{Ends, SourceError};
use etg_store::{PartStatus, StoreError};
use futures::future::{BoxFuture, OptionFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::{debug, info, warn};

use super::halt::{Halt, StepError, retry};
use super::retention::Retainer;
use crate::assembler::Assembler;
use crate::dispatch::{Collectors, Peers, Route, Sign};
use crate::protocol::{Answer, Call, CallError, Index};
use crate::throttle::Throttle;

/// The calls that index one cut of busy files are spread over this time. Collectors that share a kernel
/// contend for its page lists when they read fresh pages together: sixteen at once pay nearly three
/// times as much for the same bytes (`journal/cpu-a-span.md`).
const STAGGER: Duration = Duration::from_millis(40);
/// A shorter read is over before it can get in another's way.
const STAGGERED_BYTES_MIN: u64 = 64 << 10;
/// No more intervals of one partition than this are indexed at once.
const INTERVALS_PER_STREAM_MAX: usize = 16;
/// A source that claims to have more streams is not believed.
const STREAMS_MAX: u32 = 100_000;

/// Why a leader has stopped planning.
pub enum Outcome {
    AllDone,
    /// Another leader has taken over.
    Overtaken,
}

/// The result of one action. An outcome ends the driver.
type Performed = Result<Option<Outcome>, Halt>;

/// Drives one planner, which it keeps in the assembler so that its progress can be seen there.
pub struct Driver<'a> {
    assembler: &'a Assembler,
    id: usize,
    assemblers: &'a Peers,
    retainer: &'a Retainer,
    collectors: Arc<Collectors>,
    /// Notified when the planner has been given an event.
    changed: Notify,
    queries: AtomicU64,
    malformed_reports: Throttle,
    late_reports: Throttle,
}

impl<'a> Driver<'a> {
    pub fn new(
        assembler: &'a Assembler,
        id: usize,
        assemblers: &'a Peers,
        retainer: &'a Retainer,
    ) -> Self {
        Self {
            assembler,
            id,
            assemblers,
            retainer,
            collectors: assembler.collectors(),
            changed: Notify::new(),
            queries: AtomicU64::new(0),
            malformed_reports: Throttle::new(100, Duration::from_secs(1)),
            late_reports: Throttle::new(3, Duration::from_secs(10)),
        }
    }

    /// Plans on from the newest plan in the store. It keeps `known` at the newest window that it knows
    /// to have a plan. `on_failure` hears why the stored plans cannot be read yet.
    pub async fn run(
        &self,
        pace: Pace,
        known: &mut Option<WindowId>,
        on_failure: impl Fn(Failure) + Sync,
    ) -> Result<Outcome, Halt> {
        let Assembler { store, watchdog, leadership, .. } = self.assembler;
        let latest = watchdog.during(retry(&on_failure, || store.latest_plan())).await?;
        let latest = latest.map(|plan| (plan.shared(), plan.bytes()));
        *known = latest.as_ref().map(|(plan, _)| plan.window);
        let settings = latest
            .as_ref()
            .map_or(&self.assembler.manifest.settings, |(plan, _)| &plan.settings)
            .clone();
        // A failure counts against this node until the store has let it get further.
        let step = watchdog.step();
        let resume = || self.resume(latest.clone(), &settings, pace, || step.refresh());
        *leadership.lock().unwrap() = Some(Some(retry(&on_failure, resume).await?));
        drop(step);

        let mut tasks = FuturesUnordered::new();
        loop {
            let now = Instant::now().into_std();
            while let Some(action) = self.with_planner(|planner| planner.poll_action(now)) {
                tasks.extend(self.perform(action, &settings));
            }
            let deadline = self.with_planner(|planner| planner.poll_timeout(now));
            let performed = tokio::select! {
                biased;
                Some(performed) = tasks.next() => performed,
                () = self.changed.notified() => Ok(None),
                Some(()) = OptionFuture::from(deadline.map(|at| sleep_until(at.into()))) => Ok(None),
            };
            *known = self
                .with_planner(|planner| planner.stored_windows().0.checked_sub(1).map(WindowId));
            if let Some(outcome) = performed? {
                return Ok(outcome);
            }
        }
    }

    /// A planner that knows all that the stored plans do.
    async fn resume(
        &self,
        latest: Option<(Arc<Plan>, u64)>,
        settings: &Settings,
        pace: Pace,
        on_progress: impl Fn(),
    ) -> Result<Planner, StoreError> {
        let Assembler { store, manifest, plans, .. } = self.assembler;
        let next_window = latest.as_ref().map_or(WindowId(0), |(plan, _)| plan.window.next());
        let (gaps, ()) =
            futures::try_join!(store.gaps(manifest), store.check_unplanned(next_window))?;
        let streams =
            gaps.0.iter().map(|gap| gap.resume_at.len()).fold(manifest.streams.len(), usize::max);
        let intervals = (2 * self.collectors.peers.count())
            .div_ceil(streams)
            .clamp(2, INTERVALS_PER_STREAM_MAX);
        let setup = Setup {
            settings: settings.clone(),
            start_offsets: (0..streams as u32)
                .map(|stream| gaps.resume_at(StreamId(stream)))
                .collect(),
            intervals_per_stream: if manifest.has_record_offsets() { intervals } else { 1 },
            assemblers: self.assemblers.count(),
            shard_key: xxhash_rust::xxh3::xxh3_64(&manifest.id.to_le_bytes()),
            pace,
        };
        let mut planner = Planner::new(setup, latest.clone(), Instant::now().into_std());
        let Some((latest, _)) = latest else { return Ok(planner) };
        let mut blocks = plans.blocks(&latest);
        while let Some((window, entries)) = blocks.next().await? {
            planner.replay(window, &entries);
            on_progress();
        }
        let unfinished = (latest.finished_below.0..latest.window.0).map(WindowId);
        let unfinished =
            stream::iter(unfinished).map(|window| store.existing_plan(window)).buffered(2);
        let unfinished: Vec<_> = unfinished.map_ok(|plan| plan.shared()).try_collect().await?;
        for plan in unfinished.into_iter().chain([latest.clone()]) {
            planner.adopt(plan, Instant::now().into_std());
        }
        Ok(planner)
    }

    fn with_planner<T>(&self, work: impl FnOnce(&mut Planner) -> T) -> T {
        let mut leadership = self.assembler.leadership.lock().unwrap();
        work(
            leadership.as_mut().and_then(Option::as_mut).expect("the planner outlives its actions"),
        )
    }

    fn handle(&self, event: Event) {
        let is_news = !matches!(event, Event::Delayed(..));
        self.with_planner(|planner| planner.handle(Instant::now().into_std(), event));
        if is_news {
            self.changed.notify_one();
        }
    }

    /// Tells the planner why `task` is delayed.
    fn on_delay(&self, task: Task) -> impl Fn(Failure) + Send + Sync {
        move |failure| self.handle(Event::Delayed(task, failure))
    }

    fn perform<'b>(
        &'b self,
        action: Action,
        settings: &'b Settings,
    ) -> Vec<BoxFuture<'b, Performed>> {
        match action {
            Action::QueryEnds { streams, known } => vec![self.query_ends(streams, known).boxed()],
            Action::Index(requests) => {
                let calls = self.index_calls(requests);
                let count = calls.len() as u32;
                let start = |(place, requests)| {
                    self.index(requests, STAGGER * place / count, settings).boxed()
                };
                (0..).zip(calls).map(start).collect()
            }
            Action::CreatePlan(plan, entries) => vec![self.create_plan(plan, entries).boxed()],
            Action::Assemble { plan, is_adopted } => vec![self.assemble(plan, is_adopted).boxed()],
            Action::Finish { last, part_summaries } => {
                vec![self.finish(last, part_summaries).boxed()]
            }
        }
    }
}

/// Cutting.
impl Driver<'_> {
    /// Asks one collector of each group of streams, and again for whatever that leaves open.
    async fn query_ends(&self, mut streams: Vec<StreamId>, mut known: usize) -> Performed {
        let (query, mut found) = (self.queries.fetch_add(1, Relaxed), Vec::new());
        while !streams.is_empty() {
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for stream in streams.drain(..) {
                groups.entry(self.collectors.group(stream)).or_default().push(stream);
            }
            let answers =
                try_join_all(groups.values().map(|group| self.ends_of(group, query))).await?;
            for (group, Ends { stream_count, ends }) in groups.into_values().zip(answers) {
                for (stream, end) in group.into_iter().zip(ends) {
                    match end {
                        Ok(end) => found.push((stream, end)),
                        Err(_) => streams.push(stream),
                    }
                }
                if stream_count as usize > known && self.assembler.manifest.topic.is_some() {
                    info!(
                        "there are {stream_count} streams now, {} of them new",
                        stream_count as usize - known
                    );
                    streams.extend((known as u32..stream_count).map(StreamId));
                    known = stream_count as usize;
                }
            }
        }
        self.handle(Event::Ends(found));
        Ok(None)
    }

    async fn ends_of(&self, streams: &[StreamId], query: u64) -> Result<Ends, Halt> {
        let (call, step) = (Call::Ends(streams.to_vec()), self.assembler.watchdog.step());
        let is_sound = |Ends { stream_count, ends }: &Ends| {
            let is_possible = |end: &StreamEnd| end.offset <= i64::MAX as u64;
            *stream_count <= STREAMS_MAX
                && ends.len() == streams.len()
                && ends.iter().any(Result::is_ok)
                && ends.iter().flatten().all(is_possible)
        };
        let attempt = || async {
            match self
                .collectors
                .ask(Route::Ends(streams[0], query), &call, &step, self.on_delay(Task::QueryEnds))
                .await?
            {
                (_, Answer::Ends(ends)) if is_sound(&ends) => Ok(ends),
                _ => Err(malformed_answer(Cause::Collectors)),
            }
        };
        retry(self.on_delay(Task::QueryEnds), attempt).await
    }
}

/// Indexing.
impl Driver<'_> {
    /// One call for each collector, and more only where one has several intervals of the same stream.
    fn index_calls(&self, requests: Vec<IndexRequest>) -> Vec<Vec<IndexRequest>> {
        let (mut calls, mut counts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, usize>::new());
        for request in requests {
            let stream = request.interval.stream;
            let destination = self.collectors.destination(Route::Index(stream, request.turn));
            let count = counts.entry((destination, stream)).or_default();
            calls.entry((*count, destination)).or_default().push(request);
            *count += 1;
        }
        calls.into_values().collect()
    }

    async fn index(
        &self,
        requests: Vec<IndexRequest>,
        stagger: Duration,
        settings: &Settings,
    ) -> Performed {
        let IndexRequest { interval, bytes_max, turn, .. } = requests[0];
        // A backlog is never delayed. Kafka's offsets are far fewer than bytes, so neither is a topic.
        let offsets = interval.until.offset.saturating_sub(interval.from.offset);
        if (STAGGERED_BYTES_MIN..=bytes_max as u64).contains(&offsets) && !stagger.is_zero() {
            sleep(stagger).await;
        }
        let (window, first_plan_needed) =
            self.with_planner(|it| (it.next_window(), it.first_plan_needed()));
        let error_rules = settings.error_rules.clone();
        let call = Call::Index(Index {
            requests: requests.clone(),
            error_rules,
            window,
            first_plan_needed,
        });
        let (step, on_delay) =
            (self.assembler.watchdog.step(), self.on_delay(Task::Index(interval.stream)));
        let attempt = || async {
            match self
                .collectors
                .ask(Route::Index(interval.stream, turn), &call, &step, &on_delay)
                .await
            {
                Ok((node, Answer::Indexed(outcomes, capacity))) => {
                    self.accept(&requests, node, outcomes, capacity)
                }
                Ok(_) => Err(malformed_answer(Cause::Collectors)),
                Err(CallError::Source(short, SourceError::BeyondEnd)) => {
                    let outcome = |it: &IndexRequest| {
                        if it.interval.stream == short {
                            IndexOutcome::BeyondEnd
                        } else {
                            IndexOutcome::Deferred
                        }
                    };
                    Ok(requests.iter().map(outcome).collect())
                }
                Err(error) => Err(error.into()),
            }
        };
        for (request, outcome) in requests.iter().zip(retry(&on_delay, attempt).await?) {
            self.handle(Event::Indexed(request.interval, outcome));
        }
        Ok(None)
    }

    /// Checks what `node` has answered to `requests`, and marks the blocks as indexed by it.
    fn accept(
        &self,
        requests: &[IndexRequest],
        node: usize,
        mut outcomes: Vec<IndexOutcome>,
        capacity: Capacity,
    ) -> Result<Vec<IndexOutcome>, StepError> {
        let has_record_offsets = self.assembler.manifest.has_record_offsets();
        let fits = |(request, outcome): (&IndexRequest, &mut IndexOutcome)| {
            let (interval, is_complete) =
                (request.interval, matches!(outcome, IndexOutcome::Complete(_)));
            let is_full = matches!(outcome, IndexOutcome::Full(_));
            let indexed: &mut IndexedBlock = match outcome {
                IndexOutcome::Full(it)
                | IndexOutcome::Complete(it)
                | IndexOutcome::OpenTransaction(it) => it,
                IndexOutcome::TooManyErrors(bytes) => return *bytes > request.error_bytes_max,
                IndexOutcome::Deferred => return true,
                IndexOutcome::BeyondEnd => return false,
            };
            indexed.indexed_by.node = node as u32;
            let (block, end) = (indexed.block, indexed.block.end.end());
            // Only a file can have bytes after the last whole line, which are left for the next block.
            let reaches_end = end == interval.until && block.end.skip_bytes == 0
                || !has_record_offsets && !interval.until.is_final;
            indexed.is_plausible()
                && (block.stream, block.start) == (interval.stream, interval.from)
                && end <= interval.until.max(interval.from.end())
                && if is_complete {
                    reaches_end
                } else {
                    !end.is_final && (!is_full || block.end != block.start)
                }
        };
        let has_progress = outcomes.iter().any(|outcome| *outcome != IndexOutcome::Deferred);
        if outcomes.len() != requests.len()
            || !has_progress
            || !requests.iter().zip(&mut outcomes).all(fits)
        {
            return Err(malformed_answer(Cause::Collectors));
        }
        let of_all = |spans: u64| spans.saturating_mul(self.collectors.peers.count() as u64);
        let Capacity { searchable_spans, pullable_spans } = capacity;
        self.handle(Event::Capacity(Capacity {
            searchable_spans: of_all(searchable_spans),
            pullable_spans: of_all(pullable_spans),
        }));
        Ok(outcomes)
    }
}

/// Planning and assembling.
impl Driver<'_> {
    async fn create_plan(&self, plan: Arc<Plan>, entries: Vec<BlockEntry>) -> Performed {
        let Assembler { store, watchdog, .. } = self.assembler;
        let create =
            retry(self.on_delay(Task::CreatePlan), || store.create_plan(plan.clone(), &entries));
        let Some(stored) = watchdog.during(create).await? else {
            return Ok(Some(Outcome::Overtaken));
        };
        debug!(window = plan.window.0, shards = plan.shards, "window {} has its plan", plan.window);
        self.report_malformed(&plan, &entries);
        self.handle(Event::PlanCreated { bytes: stored.bytes() });
        Ok(None)
    }

    fn report_malformed(&self, plan: &Plan, entries: &[BlockEntry]) {
        let manifest = &self.assembler.manifest;
        let unit = if manifest.input == Format::Lines { "line" } else { "record" };
        let lines = entries
            .iter()
            .flat_map(|entry| entry.indexed.malformed.iter().map(move |line| (entry, line)));
        for (entry, malformed) in lines.take_while(|_| self.malformed_reports.allows()) {
            let (stream, position) =
                (entry.indexed.block.stream, entry.first + malformed.line.into());
            let (name, count) =
                (manifest.stream_name(stream), plan.streams[stream.index()].totals.malformed);
            warn!(
                stream = name,
                position = position.0,
                "malformed {unit} in stream {name} at position {position}: {} ({count} in this stream so far)",
                malformed.defect,
            );
        }
    }

    /// Returns once every part of the window is in the store.
    async fn assemble(&self, plan: Arc<Plan>, is_adopted: bool) -> Performed {
        let parts =
            stream::iter(plan.shards()).map(|shard| self.finish_part(&plan, shard, is_adopted));
        let parts: Vec<_> =
            parts.buffer_unordered(self.assemblers.count()).boxed().try_collect().await?;
        let parts: Vec<_> = parts.into_iter().flatten().collect();
        debug!(window = plan.window.0, "window {} has all its parts", plan.window);
        let late_spans =
            parts.iter().map(|part| part.output.late_spans).fold(0, u64::saturating_add);
        if late_spans > 0 && self.late_reports.allows() {
            warn!(
                "producers are breaking the reach of {}, as spans have come after their traces were \
                 output (window {}, late spans: {late_spans}; `etg cat --late` prints them)",
                plan.settings.bounds.reach, plan.window
            );
        }
        self.handle(Event::WindowFinished(plan.window, parts));
        Ok(None)
    }

    /// A part that is found damaged has no summary. It holds up readers, but not later windows.
    async fn finish_part(
        &self,
        plan: &Plan,
        shard: Shard,
        is_adopted: bool,
    ) -> Result<Option<PartSummary>, Halt> {
        let Assembler { store, watchdog, .. } = self.assembler;
        let (window, on_delay) = (plan.window, self.on_delay(Task::Assemble(plan.window)));
        let existing = || async {
            Ok(
                match watchdog.during(retry(&on_delay, || store.part_status(window, shard))).await?
                {
                    PartStatus::Written(summary) => Some(Some(summary)),
                    PartStatus::Damaged => Some(None),
                    PartStatus::Absent => None,
                },
            )
        };
        if is_adopted && let Some(summary) = existing().await? {
            return Ok(summary);
        }
        match retry(&on_delay, || self.have_assembled(plan, shard)).await {
            Ok(summary) => Ok(Some(summary)),
            // Another leader may have had the part written, and then released its records for deletion.
            Err(halt) => existing().await?.ok_or(halt),
        }
    }

    async fn have_assembled(&self, plan: &Plan, shard: Shard) -> Result<PartSummary, StepError> {
        let (window, count) = (plan.window, self.assemblers.count());
        let turn = window.0.wrapping_mul(plan.shards.into()).wrapping_add(shard.index().into());
        let first = (turn % count as u64) as usize;
        // Among many assemblers the leader is asked last, as a part would slow its planning.
        let is_spared = |&node: &usize| node == self.id && count >= 8;
        let order = (first..count).chain(0..first);
        let order = order.clone().filter(|node| !is_spared(node)).chain(order.filter(is_spared));
        let on_sign = |sign: Sign| {
            if let Sign::Silent = sign {
                let reason = format!("no assembler gets on with window {window}");
                self.on_delay(Task::Assemble(window))(Failure { cause: Cause::Assemblers, reason });
            }
        };
        match self
            .assemblers
            .ask(order, &Call::Assemble { window, shard: shard.index() }, on_sign)
            .await
        {
            Ok((_, Answer::Assembled(summary))) => Ok(summary),
            Ok(_) => Err(malformed_answer(Cause::Assemblers)),
            Err(error) => match self
                .assembler
                .watchdog
                .during(self.assembler.store.check_retained(window))
                .await
            {
                Err(expired @ StoreError::Expired { .. }) => Err(expired.into()),
                _ => Err(error.into()),
            },
        }
    }

    async fn finish(&self, last: WindowId, part_summaries: Vec<PartSummary>) -> Performed {
        let Assembler { store, watchdog, .. } = self.assembler;
        // Best effort, and before the end is recorded, at which the nodes stop.
        _ = watchdog.during(self.retainer.enforce(store)).await;
        watchdog
            .during(retry(self.on_delay(Task::CreatePlan), || store.end(last, &part_summaries)))
            .await?;
        Ok(Some(Outcome::AllDone))
    }
}

fn malformed_answer(cause: Cause) -> StepError {
    StepError::Retryable(Failure { cause, reason: "a node's answer is malformed".into() })
}
