//! The planner: has the streams scanned, cuts windows, and sees that each gets its parts.
//!
//! It holds nothing that the newest plan in the store does not, so it can be dropped at any point,
//! and it is safe for several to run: of two plans for a window the store takes one, and the loser
//! goes on from the winner's.

mod clock;
mod duty;
mod pace;
mod round;
mod scan;
mod strays;
mod unfinished;

use std::sync::Arc;
use std::time::Duration;

use etg_core::{Frontier, Plan, Shard, WindowId};
use etg_store::{StoreError, StoredPlan};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use tracing::warn;

pub(crate) use self::duty::Pulse;
pub use self::pace::Pace;
use self::scan::Scanner;
use self::strays::StrayTally;
use self::unfinished::Unfinished;
use crate::Assembler;
use crate::peers::Peers;
use crate::protocol::{Answer, Call, CallError, Node, wire};
use crate::throttle::Throttle;

/// Long enough for an assembler to get past a silent collector by itself.
const ASSEMBLER_PATIENCE_MIN: Duration = Duration::from_millis(600);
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
enum Origin {
    Own,
    Adopted,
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
            complaints: Throttle::new(16, Duration::from_secs(1)),
            reminders: Throttle::new(1, Duration::from_secs(10)),
            malformed_reports: Throttle::new(100, Duration::from_secs(1)),
            strays: StrayTally::default(),
        }
    }

    /// Plans until the streams have ended and every part is in the store.
    async fn plan(&self) -> Result<(), Halt> {
        while let Outcome::Overtaken = self.plan_from_latest().await? {}
        Ok(())
    }

    async fn plan_from_latest(&self) -> Result<Outcome, Halt> {
        let Assembler { store, manifest, pulse, .. } = &*self.assembler;
        let latest = pulse.during(self.persist(|| store.latest_plan())).await?;
        let (mut frontier, mut unfinished) = match &latest {
            Some(latest) => self.resume_after(latest).await?,
            None => (Frontier::new(manifest.streams.len(), manifest.bounds), Unfinished::default()),
        };
        let mut scanner = Scanner::new(self, frontier.now());
        let mut last = latest.filter(|latest| latest.is_last());
        let last = loop {
            if let Some(last) = last {
                break last;
            }
            let window = frontier.window();
            let end = tokio::select! {
                biased;
                end = scanner.scan_until_due(&mut frontier, &mut unfinished) => end?,
                () = self.await_overtaking(window) => return Ok(Outcome::Overtaken),
            };
            let mut plan = frontier.plan(&end);
            let whole = plan.with_inherited(frontier.inherited());
            plan.shards = self.pace.shards(&whole, &manifest.bounds, self.assemblers.count());
            plan.finished_below = unfinished.oldest_window().unwrap_or(plan.window);
            let create = pulse.during(self.persist(|| store.create_plan(plan.clone())));
            let Some(plan) = unfinished.meanwhile(create).await? else {
                return Ok(Outcome::Overtaken);
            };
            unfinished.push(&plan, self.finish(plan.shared(), Origin::Own).boxed());
            frontier = self.frontier_after(&plan, frontier.inherited().to_vec());
            last = plan.is_last().then_some(plan);
        };
        unfinished.wait_until_at_most(0).await?;
        self.persist(|| store.end(&last)).await?;
        Ok(Outcome::AllDone)
    }

    /// Goes on from `latest`, and takes on the windows that its maker had not seen finished.
    async fn resume_after(&self, latest: &StoredPlan) -> Result<(Frontier, Unfinished<'_>), Halt> {
        let Assembler { store, pulse, .. } = &*self.assembler;
        let (_, inherited) = pulse.during(self.persist(|| self.assembler.complete(latest))).await?;
        let mut unfinished = Unfinished::default();
        for window in (latest.finished_below.0..=latest.window.0).map(WindowId) {
            let plan = pulse.during(self.persist(|| store.existing_plan(window))).await?;
            pulse.during(self.persist(|| self.assembler.complete(&plan))).await?;
            unfinished.push(&plan, self.finish(plan.shared(), Origin::Adopted).boxed());
        }
        Ok((self.frontier_after(latest, inherited), unfinished))
    }

    fn frontier_after(&self, plan: &StoredPlan, inherited: Vec<Arc<Plan>>) -> Frontier {
        let bounds = self.assembler.manifest.bounds;
        Frontier::after(&plan.shared(), inherited, bounds, self.pace.listed_max)
    }

    /// Returns once every part of the window is in the store.
    async fn finish(&self, plan: Arc<Plan>, origin: Origin) -> Result<(), Halt> {
        let parts = plan.shards().map(|shard| self.finish_part(plan.window, shard, origin));
        stream::iter(parts).buffer_unordered(self.assemblers.count()).boxed().try_collect().await
    }

    async fn finish_part(
        &self,
        window: WindowId,
        shard: Shard,
        origin: Origin,
    ) -> Result<(), Halt> {
        let store = &self.assembler.store;
        if origin == Origin::Adopted && self.persist(|| store.has_part(window, shard)).await? {
            return Ok(());
        }
        let count = self.assemblers.count();
        let first = (window.0 + u64::from(shard.index())) as usize % count;
        let call = Call::Assemble(wire::Assemble { window: window.0, shard: shard.index() });
        let ask = || self.assemblers.ask((first..count).chain(0..first), call.clone());
        if let Answer::Assembled(wire::Assembled { strays: Some(strays) }) =
            self.persist(ask).await?
        {
            self.strays.add(&strays.into(), self.assembler.manifest.bounds.reach);
        }
        Ok(())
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
                    let throttle = if has_complained { &self.reminders } else { &self.complaints };
                    if throttle.allows() {
                        warn!("traces are waiting: {reason}");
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
            StoreError::Damaged { .. } => Self::Final(Halt::Store(error)),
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
