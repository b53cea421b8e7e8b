//! Performs the planner's actions on the store: creating plans, having parts written, and the end.

use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;

use etg_assembler::Assembler;
use etg_core::{BlockEntry, PartSummary, Plan, Sharding, WindowId};
use etg_planner::{Backpressure, Cause, Event, Failure, Task};
use etg_rpc::protocol::{Answer, Call, CallError, Enclosure};
use etg_rpc::{CallStatus, Patience, Witnesses};
use etg_span::{Format, Shard};
use etg_store::{PartStatus, StoreError};
use futures::future::{BoxFuture, OptionFuture, join};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info, warn};

use super::driver::{Driver, Outcome, Performed};
use super::halt::{Halt, StepError, retry};
use super::lag::LATE_MIN;

/// While a part is slow to be made, the leader looks this often whether an operator has given it up.
const PLACEHOLDER_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// If the gaps take longer to read than this, each assembler is left to read them itself.
const GAPS_TIMEOUT: Duration = Duration::from_millis(300);
/// At the end, the saved tables are deleted if that takes no longer than this.
const TIDYING_TIME_MAX: Duration = Duration::from_secs(10);
/// The end waits for the last pass of retention, and no other work needs the store then.
const LAST_DELETIONS_AT_ONCE: usize = 4;
/// While retention makes its last pass, the leader checks this often that it still reaches the store.
const STORE_PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// Whoever takes a shard over in a backlog must read much of that again, which takes seconds and slows all others.
/// So its assembler may be silent for this long, in which a busy machine or disk usually recovers.
const BACKLOG_PATIENCE: Duration = Duration::from_secs(3);
/// A takeover takes at least this long for each held row that does not fit the memory. If that adds up to a dear one,
/// an assembler may be silent for as long, which at most doubles the wait if it is really gone.
const SPILLED_ROW_TIME: Duration = Duration::from_micros(40);
const DEAR_TAKEOVER: Duration = Duration::from_secs(1);
const PATIENCE_MAX: Duration = Duration::from_secs(60);
/// A takeover takes about this long for each row. An assembler that answers probes may be stuck for as long.
const ROW_TIME: Duration = Duration::from_micros(30);

/// Two lists of so many numbers fit a request to an assembler.
const AVOIDED_NAMED_MAX: usize = 128;

impl Driver<'_> {
    pub async fn create_plan(&self, plan: Arc<Plan>, entries: Vec<BlockEntry>) -> Performed {
        if self.has_used_old_settings().await? {
            info!(
                "the settings have changed while this assembler could not read them, so it starts again"
            );
            return Ok(Some(Outcome::Overtaken));
        }
        let plan = self.with_sequel_for_requests(plan).await?;
        let Assembler { store, manifest, .. } = self.assembler;
        let error_bytes = entries.iter().map(|it| it.indexed.errors.bytes()).sum();
        let secret =
            self.with_planner(|it| it.pace().groups_errors(error_bytes)).then(|| manifest.secret());
        let create = || store.create_grouped_plan(plan.clone(), &entries, secret);
        let has_steps = plan.table.is_some() && plan.shards > 0;
        let gaps =
            OptionFuture::from(has_steps.then(|| timeout(GAPS_TIMEOUT, store.gaps(manifest))));
        let (stored, gaps) = join(self.with_store(Task::CreatePlan, create), gaps).await;
        let Some(stored) = stored? else {
            return Ok(Some(Outcome::Overtaken));
        };
        debug!(window = plan.window.0, shards = plan.shards, "window {} has its plan", plan.window);
        self.report_malformed(&plan, &entries);
        self.handle(Event::PlanCreated { bytes: stored.bytes() });
        *self.fresh.lock().unwrap() = gaps.and_then(|it| Some((stored, it.ok()?.ok()?.0.len())));
        Ok(None)
    }

    fn report_malformed(&self, plan: &Plan, entries: &[BlockEntry]) {
        let manifest = &self.assembler.manifest;
        let unit = if manifest.input == Format::Lines { "line" } else { "record" };
        let lines = entries.iter().flat_map(|entry| repeat(entry).zip(&entry.indexed.malformed));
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
        let lines = entries.iter().flat_map(|entry| repeat(entry).zip(&entry.indexed.ambiguous));
        for (entry, &line) in lines.take_while(|_| self.ambiguous_reports.allows()) {
            let (name, position) =
                (manifest.stream_name(entry.indexed.block.stream), entry.first + line.into());
            warn!(
                stream = name,
                position = position.0,
                "ambiguous line in stream {name} at position {position}: it seems to run into another line, or has \
                 blanks after an error tag; it is read as it stands, which may hide an error"
            );
        }
    }

    /// What is sent along to each shard of `window`, if this leader has just stored its plan. That plan is cached too, in
    /// case this assembler has to stand in for another.
    fn enclosures(&self, window: WindowId) -> Option<Vec<Enclosure>> {
        let (plan, gaps) = self.fresh.lock().unwrap().take_if(|it| it.0.window == window)?;
        let listing = self.assembler.plans.listing_of(plan.clone()).ok()?;
        let excerpts = plan.excerpts(listing.groups.as_ref(), Enclosure::BYTES_MAX);
        Some(excerpts.into_iter().map(|plan| Enclosure { plan, gaps, published: None }).collect())
    }

    /// The tasks that have the parts of a window written.
    pub fn begin_window(&self, plan: Arc<Plan>, is_adopted: bool) -> Vec<BoxFuture<'_, Performed>> {
        let (enclosures, mut tasks) =
            (self.enclosures(plan.window).unwrap_or_default(), Vec::new());
        if let Some(table) = plan.table.as_ref().filter(|_| plan.shards > 0) {
            let assignment = &mut *self.assignment.lock().unwrap();
            assignment.note_suspects(self.assemblers.suspects());
            assignment.begin(plan.window, (table.sharding, table.earlier_sharding));
            for (shard, enclosure) in plan.shards().zip(&enclosures) {
                let home = assignment.returning_home(table.sharding, shard);
                if let Some(home) = home.filter(|&it| !self.assemblers.is_suspect(it)) {
                    let call = self.call_for(plan.window, shard, Some(enclosure.clone()));
                    tasks.push(
                        self.hand_back(home, (table.sharding, shard), plan.window, call).boxed(),
                    );
                }
            }
        }
        tasks.push(self.assemble(plan, is_adopted, enclosures).boxed());
        tasks
    }

    /// Returns once every part of the window is in the store.
    async fn assemble(
        &self,
        plan: Arc<Plan>,
        is_adopted: bool,
        enclosures: Vec<Enclosure>,
    ) -> Performed {
        let stages = ["assemble_half", "assemble_most", "assemble"];
        let finish = self.assembler.stages.race(stages, plan.shards().count());
        let mut enclosures = enclosures.into_iter();
        let parts = stream::iter(plan.shards()).map(|shard| {
            self.finish_part(&plan, shard, is_adopted, enclosures.next()).inspect(|_| finish())
        });
        let at_once = if plan.table.is_some() { usize::MAX } else { self.team().members.len() };
        let parts: Vec<_> = parts.buffer_unordered(at_once).boxed().try_collect().await?;
        self.observe_window(&plan);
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
        self.follow_links(&plan, &parts).await?;
        self.handle(Event::WindowFinished(plan.window, parts));
        Ok(None)
    }

    /// Records how long after the reach the plan of a finished window was made.
    fn observe_window(&self, plan: &Plan) {
        let stages = &self.assembler.stages;
        if let Some((table, reach)) = plan.table.as_ref().zip(plan.settings.bounds.reach.millis)
            && plan.streams.iter().any(|it| !it.owned.is_empty())
        {
            stages.observe(
                "until_plan",
                Duration::from_millis(plan.time.since(table.owed_from.plus(reach))),
            );
        }
    }

    /// Records each time for which the planner has had no room for a window. `last` is the reason so far, and when it began.
    pub(super) fn observe_backpressure(&self, last: &mut (Option<Backpressure>, Instant)) {
        let reason = self.with_planner(|planner| planner.backpressure());
        if reason != last.0
            && let (Some(ended), since) = std::mem::replace(last, (reason, Instant::now()))
        {
            let stage = match ended {
                Backpressure::Windows => "blocked_by_windows",
                Backpressure::Caches => "blocked_by_caches",
                Backpressure::Spacing => "blocked_by_spacing",
                Backpressure::Giant => "blocked_by_giant",
            };
            self.assembler.stages.observe(stage, since.elapsed());
        }
    }

    /// A part that is found damaged has no summary. It holds up readers, but not later windows.
    async fn finish_part(
        &self,
        plan: &Plan,
        shard: Shard,
        is_adopted: bool,
        enclosure: Option<Enclosure>,
    ) -> Result<Option<PartSummary>, Halt> {
        let task = Task::Assemble(plan.window);
        let existing = || async {
            let status = || self.learn_from_part(plan.window, shard);
            Ok(match self.with_store(task, status).await? {
                PartStatus::Written(summary) => Some(Some(summary)),
                PartStatus::Damaged => Some(None),
                PartStatus::Absent => None,
            })
        };
        if is_adopted && let Some(summary) = existing().await? {
            return Ok(summary);
        }
        // After a failure, an operator may have changed the plan or the gaps.
        let enclosure = std::sync::Mutex::new(enclosure);
        let attempt = || self.have_assembled(plan, shard, enclosure.lock().unwrap().take());
        let assembled = tokio::select! {
            biased;
            assembled = retry(self.on_delay(task), attempt) => assembled,
            summary = self.await_part(plan.window, shard) => Ok(summary),
        };
        match assembled {
            Ok(summary) => Ok(Some(summary)),
            // Another leader may have had the part written, and then released its records for deletion.
            Err(halt) => existing().await?.ok_or(halt),
        }
    }

    /// Returns once the store has the part, whoever has put it there.
    async fn await_part(&self, window: WindowId, shard: Shard) -> PartSummary {
        loop {
            sleep(PLACEHOLDER_POLL_INTERVAL).await;
            let status = self.learn_from_part(window, shard).await;
            if let Ok(PartStatus::Written(summary)) = status {
                return summary;
            }
        }
    }

    /// Looks for a part in the store, and tells the planner of the answers in it.
    async fn learn_from_part(
        &self,
        window: WindowId,
        shard: Shard,
    ) -> Result<PartStatus, StoreError> {
        let (status, answers) = self.assembler.store.part_with_answers(window, shard).await?;
        if !answers.is_empty() {
            self.handle(Event::Tallied(answers.into()));
        }
        Ok(status)
    }

    /// The order in which assemblers are asked for a part of the window rule. Each is given parts in turn.
    fn in_turn(&self, plan: &Plan, shard: Shard) -> Vec<usize> {
        let team = self.team();
        let (turn, count) = (plan.window.0.wrapping_mul(plan.shards.into()), team.members.len());
        let first = (turn.wrapping_add(shard.index().into()) % count as u64) as usize;
        let mut order = Vec::from_iter(team.nodes());
        order.rotate_left(first);
        // Among many assemblers the leader is asked last, as a part would slow its planning.
        order.sort_by_key(|&node| node == team.own.node && count >= 8);
        order
    }

    fn call_for(&self, window: WindowId, shard: Shard, enclosure: Option<Enclosure>) -> Call {
        let collectors = self.collectors();
        let [cut_off, excluded] =
            [collectors.without_source(), collectors.excluded()].map(|nodes| {
                nodes.into_iter().take(AVOIDED_NAMED_MAX).map(|node| collectors.key(node)).collect()
            });
        Call::Assemble { window, shard: shard.index(), cut_off, excluded, enclosure }
    }

    /// Asks the `home` of a shard that has a stand-in for its part too, so that it builds its table.
    async fn hand_back(
        &self,
        home: usize,
        shard: (Sharding, Shard),
        window: WindowId,
        call: Call,
    ) -> Performed {
        let started = Instant::now();
        let answer =
            timeout(PATIENCE_MAX, self.assemblers.ask([home].into_iter(), &call, |_| ())).await;
        self.assignment.lock().unwrap().on_return(
            shard,
            window,
            matches!(answer, Ok(Ok(_))).then(|| started.elapsed()),
        );
        Ok(None)
    }

    async fn have_assembled(
        &self,
        plan: &Plan,
        shard: Shard,
        enclosure: Option<Enclosure>,
    ) -> Result<PartSummary, StepError> {
        let (window, started, sharding) =
            (plan.window, Instant::now(), plan.table.as_ref().map(|it| it.sharding));
        let order = match sharding {
            Some(sharding) => self.assignment.lock().unwrap().order(sharding, shard),
            None => self.in_turn(plan, shard),
        };
        let on_status = |status: CallStatus| {
            if let CallStatus::Silent = status {
                let reason = format!("no assembler gets on with window {window}");
                self.on_delay(Task::Assemble(window))(Failure { cause: Cause::Assemblers, reason });
            }
        };
        let (call, patience) = (self.call_for(window, shard, enclosure), self.patience(plan));
        let answer = tokio::select! {
            biased;
            answer = self.assemblers.ask_with(order.iter().copied(), &call, patience, Witnesses::Most, on_status) => answer,
            Some(answer) = self.relieve(order[0], sharding.zip(Some(shard)), &call, (started, patience)) => Ok(answer),
        };
        match answer {
            Ok((node, Answer::Assembled(summary, tallies))) => {
                self.handle(Event::Tallied(tallies));
                if let Some(sharding) = sharding {
                    self.assignment.lock().unwrap().on_answer(
                        (sharding, shard),
                        window,
                        [order[0], node],
                        started,
                    );
                    self.tell_standby(call, summary, (node, &order));
                }
                Ok(summary)
            }
            Ok(_) => Err(StepError::malformed_answer(Cause::Assemblers)),
            Err(error) => Err(with_remedy(error, window).into()),
        }
    }

    /// Makes `call` to a second assembler too, once the `owner` of a table's `shard` has proved too slow.
    async fn relieve(
        &self,
        owner: usize,
        shard: Option<(Sharding, Shard)>,
        call: &Call,
        (started, patience): (Instant, Patience),
    ) -> Option<(usize, Answer)> {
        let shard = shard.filter(|_| patience.with_silence.is_zero())?;
        sleep(LATE_MIN.max(patience.while_stuck)).await;
        loop {
            let others = self.assignment.lock().unwrap().relief(shard, owner, started);
            if let Some(other) = others.into_iter().find(|&it| !self.assemblers.is_suspect(it)) {
                return self.assemblers.ask([other].into_iter(), call, |_| ()).await.ok();
            }
            sleep(LATE_MIN / 4).await;
        }
    }

    /// The dearer a takeover would be, the longer the assembler that is asked for a part of `plan` may go without progress.
    fn patience(&self, plan: &Plan) -> Patience {
        if plan.table.is_none() {
            return Patience::default();
        }
        let (is_backlog, spilled, rows) =
            self.with_planner(|it| (it.is_in_backlog(), it.spilled_rows(), it.rows_per_shard()));
        let time_for = |rows: u64, each: Duration| {
            each.saturating_mul(rows.try_into().unwrap_or(u32::MAX)).min(PATIENCE_MAX)
        };
        let for_spilled =
            Some(time_for(spilled, SPILLED_ROW_TIME)).filter(|&it| it >= DEAR_TAKEOVER);
        Patience {
            with_silence: for_spilled
                .max(is_backlog.then_some(BACKLOG_PATIENCE))
                .unwrap_or_default(),
            while_stuck: time_for(rows, ROW_TIME),
        }
    }

    pub async fn finish(&self, last: WindowId, part_summaries: Vec<PartSummary>) -> Performed {
        let Assembler { store, manifest, watchdog, .. } = self.assembler;
        self.finish_counting(last).await;
        // Best effort, and before the end is recorded, at which the nodes stop.
        // A pass can take many requests. As one step it would count as stuck, and each new leader would begin it again.
        let watch_store = async {
            loop {
                sleep(STORE_PROBE_INTERVAL).await;
                _ = watchdog.during(store.has_ended()).await;
            }
        };
        let delete_tables = async {
            if manifest.settings.bounds.reach.millis.is_some() {
                _ = timeout(TIDYING_TIME_MAX, store.delete_tables_before(last.next())).await;
            }
        };
        let records_from =
            super::retention::RecordsFrom { errors: last.next(), sampled: last.next() };
        let hurried = store.clone().deleting_at_once(LAST_DELETIONS_AT_ONCE);
        tokio::select! {
            biased;
            _ = join(self.retainer.enforce(&hurried, records_from), delete_tables) => {}
            () = watch_store => {}
        }
        self.with_store(Task::CreatePlan, || store.end(last, &part_summaries)).await?;
        Ok(Some(Outcome::AllDone))
    }
}

/// Adds a way out to `error`, if it is the assemblers' own failure to make a part of `window`.
fn with_remedy(error: CallError, window: WindowId) -> CallError {
    let (CallError::Declined(reason) | CallError::Lost(reason)) = error else { return error };
    CallError::Declined(format!(
        "{reason}; if that cannot be put right, `etg accept-gap --window {window}` gives the window up"
    ))
}
