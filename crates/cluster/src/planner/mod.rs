//! The planner: has the streams scanned, cuts windows, and sees that each gets its parts.
//!
//! It holds nothing that the newest plan in the store does not, so it can be dropped at any point,
//! and it is safe for several to run: of two plans for a window the store takes one, and the loser
//! goes on from the winner's.

mod clock;
mod duty;
mod hidden;
mod lookout;
mod pace;
mod retention;
mod round;
mod scan;
mod strays;
mod unfinished;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use etg_core::{Frontier, OutputCounts, PartSummary, Plan, Shard, WindowId};
use etg_store::{PartStatus, StoreError, StoredPlan};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use tracing::{debug, warn};

use self::lookout::Lookout;
pub use self::pace::Pace;
use self::retention::Retainer;
pub use self::retention::Retention;
use self::scan::Scanner;
use self::strays::StrayTally;
use self::unfinished::Unfinished;
use crate::Assembler;
use crate::dispatch::{Handover, Peers};
use crate::protocol::{Answer, Call, CallError, Node, wire};
use crate::throttle::Throttle;

/// Long enough for an assembler to get past a silent collector by itself.
const ASSEMBLER_PATIENCE_MIN: Duration = Duration::from_millis(600);
/// Among so many assemblers, the planner's own is asked last: a part would hold up its rounds.
const SPARED_AMONG: usize = 8;
/// A backlog's part takes long, and a second assembler on it would double the fetching.
const BACKLOG_GRACE: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Work cannot go on until an operator has acted. Restarting will not help.
#[derive(Debug, thiserror::Error)]
pub enum Halt {
    /// A stream is not the one that earlier windows were read from.
    #[error("{0}")]
    StreamChanged(String),
    /// A plan that is still needed is damaged.
    #[error(transparent)]
    Store(StoreError),
}

/// The planning duty of one assembler, whether it is on duty or standing by.
pub struct Planner {
    assembler: Arc<Assembler>,
    /// This assembler's place among `assemblers`. The first that is fit plans.
    id: usize,
    assemblers: Peers,
    pace: Pace,
    retainer: Retainer,
    /// The last assembler that it found unfit did not even answer.
    was_senior_silent: AtomicBool,
    /// It has just stood in for a silent one, and made no plan since.
    is_taking_over: AtomicBool,
    complaints: Throttle,
    reminders: Throttle,
    malformed_reports: Throttle,
    strays: StrayTally,
}

/// Why a planner stopped planning.
enum Outcome {
    AllDone,
    /// Another planner made the window's plan first.
    Overtaken,
}

/// Who made a plan. One found in the store may have some of its parts already.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Author {
    ThisPlanner,
    Another,
}

/// A window whose parts are to be made.
struct Job {
    plan: Arc<Plan>,
    author: Author,
    /// How much longer than usual an assembler may take over one.
    grace: Duration,
}

/// What a step that failed means for the planner.
enum Setback {
    Passing(String),
    Final(Halt),
}

impl Planner {
    /// The planner of `assembler`, which is number `id` of `assemblers`.
    pub fn new(
        assembler: Arc<Assembler>,
        id: usize,
        assemblers: Vec<Arc<dyn Node>>,
        pace: Pace,
    ) -> Self {
        assert!(id < assemblers.len(), "an assembler is one of the assemblers");
        Self {
            assembler,
            id,
            assemblers: Peers::new("assembler", assemblers, ASSEMBLER_PATIENCE_MIN),
            pace,
            retainer: Retainer::default(),
            was_senior_silent: AtomicBool::new(false),
            is_taking_over: AtomicBool::new(false),
            complaints: Throttle::new(16, Duration::from_secs(1)),
            reminders: Throttle::new(1, Duration::from_secs(10)),
            malformed_reports: Throttle::new(100, Duration::from_secs(1)),
            strays: StrayTally::default(),
        }
    }

    /// Also deletes old windows, while it is on duty.
    pub fn with_retention(self, retention: Retention) -> Self {
        Self { retainer: Retainer::new(retention), ..self }
    }

    /// The assemblers that it asks last, as it found them slow or silent.
    pub fn avoided_assemblers(&self) -> Vec<usize> {
        self.assemblers.suspects()
    }

    /// Plans until the streams have ended and every part is in the store.
    async fn plan(&self) -> Result<(), Halt> {
        while let Outcome::Overtaken = self.plan_from_latest().await? {}
        Ok(())
    }

    /// A planner that has slept may find its windows deleted, or their lines. That is no damage, so
    /// only one that is up to date may halt.
    async fn plan_from_latest(&self) -> Result<Outcome, Halt> {
        let Assembler { store, pulse, board, .. } = &*self.assembler;
        let _term = board.begin_term();
        let look = || pulse.during(self.persist(|| store.latest_plan()));
        let latest = look().await?;
        let mut known = latest.as_ref().map(|latest| latest.window);
        match self.plan_after(latest, &mut known).await {
            Err(_) if look().await?.map(|latest| latest.window) > known => Ok(Outcome::Overtaken),
            outcome => outcome,
        }
    }

    /// Keeps `known` at the newest window that it knows of.
    async fn plan_after(
        &self,
        latest: Option<StoredPlan>,
        known: &mut Option<WindowId>,
    ) -> Result<Outcome, Halt> {
        let Assembler { store, manifest, pulse, board, .. } = &*self.assembler;
        let mut stored_bytes = latest.as_ref().map_or(0, StoredPlan::stored_bytes_after);
        let mut output = latest.as_ref().map(|latest| latest.output).unwrap_or_default();
        board.record_output(output);
        let (mut frontier, mut unfinished) = match &latest {
            Some(latest) => self.resume_after(latest).await?,
            None => (Frontier::new(manifest.streams.len(), manifest.bounds), Unfinished::default()),
        };
        let unplanned = || store.check_unplanned(frontier.window());
        pulse.during(self.persist(unplanned)).await?;
        let lookout = Lookout::new(self, &frontier);
        let mut watch = Box::pin(lookout.keep_watch());
        let mut scanner = Scanner::new(self, &lookout);
        let mut last = latest.filter(|latest| latest.is_last());
        let last = loop {
            if let Some(last) = last {
                break last;
            }
            let window = frontier.window();
            let end = tokio::select! {
                biased;
                end = scanner.scan_until_due(&mut frontier, &mut unfinished) => end?,
                halt = &mut watch => return Err(halt),
                () = self.await_overtaking(window) => return Ok(Outcome::Overtaken),
            };
            let mut plan = frontier.plan(&end);
            let whole = plan.with_inherited(frontier.inherited());
            plan.shards = self.pace.shards(&whole, manifest, self.assemblers.count());
            plan.finished_below = unfinished.oldest_window().unwrap_or(plan.window);
            plan.part_summaries = unfinished.take_part_summaries();
            let sizes = plan.part_summaries.iter().map(|part_summary| part_summary.bytes);
            plan.stored_bytes = sizes.fold(stored_bytes, u64::saturating_add);
            output = output.plus(&plan.part_summaries);
            plan.output = output;
            let create = pulse.during(self.persist(|| store.create_plan(plan.clone())));
            let created = tokio::select! {
                biased;
                created = unfinished.meanwhile(create) => created?,
                halt = &mut watch => return Err(halt),
            };
            let Some(plan) = created else { return Ok(Outcome::Overtaken) };
            (*known, stored_bytes) = (Some(window), plan.stored_bytes_after());
            board.note_plan(&plan);
            debug!(window = window.0, shards = plan.shards, "window {window} has its plan");
            unfinished
                .push(&plan, self.finish(self.job(&plan, &whole, Author::ThisPlanner)).boxed());
            frontier = self.frontier_after(&plan, frontier.inherited().to_vec());
            last = plan.is_last().then_some(plan);
        };
        // A look that is left under way would keep its places among the calls to collectors.
        drop(watch);
        unfinished.wait_until_at_most(0).await?;
        let part_summaries = unfinished.take_part_summaries();
        // Best effort, and before `end`, at which the nodes stop.
        _ = self.retainer.enforce(store).await;
        pulse.during(self.persist(|| store.end(&last, &part_summaries))).await?;
        Ok(Outcome::AllDone)
    }

    /// Goes on from `latest`, and takes on the windows that its maker had not seen finished.
    async fn resume_after(&self, latest: &StoredPlan) -> Result<(Frontier, Unfinished<'_>), Halt> {
        let Assembler { store, pulse, .. } = &*self.assembler;
        let (_, inherited) = pulse.during(self.persist(|| self.assembler.complete(latest))).await?;
        let mut unfinished = Unfinished::default();
        for window in (latest.finished_below.0..=latest.window.0).map(WindowId) {
            let plan = pulse.during(self.persist(|| store.existing_plan(window))).await?;
            let (whole, _) = pulse.during(self.persist(|| self.assembler.complete(&plan))).await?;
            self.assembler.board.note_adopted(&whole);
            unfinished.push(&plan, self.finish(self.job(&plan, &whole, Author::Another)).boxed());
        }
        Ok((self.frontier_after(latest, inherited), unfinished))
    }

    fn frontier_after(&self, plan: &StoredPlan, inherited: Vec<Arc<Plan>>) -> Frontier {
        let bounds = self.assembler.manifest.bounds;
        Frontier::after(&plan.shared(), inherited, bounds, self.pace.listed_max)
    }

    /// How many streams there are, as of now.
    async fn count_streams(&self) -> Result<usize, Halt> {
        let Assembler { manifest, collectors, .. } = &*self.assembler;
        match manifest.topic {
            Some(_) => self.persist(|| collectors.count_streams()).await,
            None => Ok(manifest.streams.len()),
        }
    }

    /// `whole` is `plan` with all its blocks listed.
    fn job(&self, plan: &StoredPlan, whole: &Plan, author: Author) -> Job {
        let is_backlog = self.pace.is_backlog(whole, &self.assembler.manifest);
        Job { plan: plan.shared(), author, grace: BACKLOG_GRACE * is_backlog.into() }
    }

    /// Returns once every part of the window is in the store.
    async fn finish(&self, job: Job) -> Result<Vec<PartSummary>, Halt> {
        let plan = &job.plan;
        let parts = plan.shards().map(|shard| self.finish_part(&job, shard));
        let parts = stream::iter(parts).buffer_unordered(self.assemblers.count()).boxed();
        let part_summaries: Vec<_> = parts.try_collect().await?;
        let part_summaries: Vec<_> = part_summaries.into_iter().flatten().collect();
        self.assembler.board.note_finished(plan.window, &part_summaries);
        debug!(window = plan.window.0, "window {} has all its parts", plan.window);
        Ok(part_summaries)
    }

    /// A part that is found damaged has no part summary. It holds up readers, but not later windows.
    async fn finish_part(&self, job: &Job, shard: Shard) -> Result<Option<PartSummary>, Halt> {
        let window = job.plan.window;
        if job.author == Author::Another {
            let part_status = self.persist(|| self.assembler.store.part_status(window, shard));
            match self.assembler.pulse.during(part_status).await? {
                PartStatus::Written(part_summary) => return Ok(Some(part_summary)),
                PartStatus::Damaged => return Ok(None),
                PartStatus::Absent => {}
            }
        }
        let wire::Assembled { strays, digest, bytes, traces } =
            self.persist(|| self.have_assembled(job, shard)).await?;
        let strays = strays.unwrap_or_default();
        self.strays.add(&strays.into(), self.assembler.manifest.bounds.reach);
        let output = OutputCounts { traces, late_spans: strays.late_spans };
        Ok(Some(PartSummary { window, shard: shard.index(), digest, bytes, output }))
    }

    async fn have_assembled(&self, job: &Job, shard: Shard) -> Result<wire::Assembled, Setback> {
        let (window, count) = (job.plan.window, self.assemblers.count());
        let turn = window.0.wrapping_mul(shard.count().into()).wrapping_add(shard.index().into());
        let first = turn as usize % count;
        let is_spared = |&node: &usize| node == self.id && count >= SPARED_AMONG;
        let order = (first..count).chain(0..first);
        let order = order.clone().filter(|node| !is_spared(node)).chain(order.filter(is_spared));
        let call = Call::Assemble(wire::Assemble { window: window.0, shard: shard.index() });
        let Assembler { store, pulse, .. } = &*self.assembler;
        match self.assemblers.ask(order, call, Handover::After(job.grace)).await {
            Ok((_, Answer::Assembled(assembled))) => Ok(assembled),
            Ok(_) => Err(Setback::Passing("an assembler's answer is malformed".into())),
            Err(error) => match pulse.during(store.check_retained(window)).await {
                Err(expired @ StoreError::Expired { .. }) => Err(expired.into()),
                _ => Err(error.into()),
            },
        }
    }

    /// Tries `step` until it works or never can, and says meanwhile what traces are waiting for.
    async fn persist<T, E: Into<Setback>, F: Future<Output = Result<T, E>>>(
        &self,
        step: impl Fn() -> F,
    ) -> Result<T, Halt> {
        let mut has_complained = false;
        loop {
            match step().await.map_err(E::into) {
                Ok(value) => return Ok(value),
                Err(Setback::Final(halt)) => return Err(halt),
                Err(Setback::Passing(reason)) => {
                    self.assembler.board.note_failure(&reason);
                    let throttle = if has_complained { &self.reminders } else { &self.complaints };
                    if throttle.allows() {
                        warn!(reason, "traces are waiting: {reason}");
                        has_complained = true;
                    }
                }
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

impl From<StoreError> for Setback {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Unavailable(_) => Self::Passing(error.to_string()),
            _ => Self::Final(Halt::Store(error)),
        }
    }
}

impl From<CallError> for Setback {
    fn from(error: CallError) -> Self {
        match error {
            CallError::Unreachable(reason) | CallError::Unable(reason) => Self::Passing(reason),
            CallError::StreamChanged(how) => Self::Final(Halt::StreamChanged(how)),
        }
    }
}
