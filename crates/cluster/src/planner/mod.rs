//! The planner: has the streams scanned, cuts windows, and sees that each gets its parts.
//!
//! It holds nothing that the newest plan in the store does not, so it can be dropped at any point,
//! and it is safe for several to run: of two plans for a window the store takes one, and the loser
//! goes on from the winner's.

mod duty;
mod pace;
mod scan;
mod unfinished;

use std::sync::Arc;
use std::time::Duration;

use etg_core::{Frontier, Shard, WindowId};
use etg_store::{StoreError, StoredPlan};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use tracing::warn;

pub(crate) use self::duty::Pulse;
pub use self::pace::Pace;
use self::scan::Scanner;
use self::unfinished::Unfinished;
use crate::peers::Peers;
use crate::protocol::{Call, CallError, Node, wire};
use crate::throttle::Throttle;
use crate::{Assembler, plausible};

/// Long enough for an assembler to get past a silent collector by itself.
const ASSEMBLER_PATIENCE_MIN: Duration = Duration::from_millis(600);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Work cannot go on until an operator has acted. Restarting will not help.
#[derive(Debug, thiserror::Error)]
pub enum Halt {
    /// A stream is not the one that earlier windows were read from.
    #[error("{0}; restore the stream, or start a new store")]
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
        }
    }

    /// Plans until the streams have ended and every part is in the store.
    async fn plan(&self) -> Result<(), Halt> {
        while let Outcome::Overtaken = self.plan_from_latest().await? {}
        Ok(())
    }

    async fn plan_from_latest(&self) -> Result<Outcome, Halt> {
        let Assembler { store, manifest, pulse, .. } = &*self.assembler;
        let mut latest = pulse.during(self.persist(|| store.latest_plan())).await?.map(Arc::new);
        let mut unfinished = self.adopt_unfinished(latest.as_deref()).await?;
        let mut scanner = Scanner::new(self);
        loop {
            let mut frontier = match &latest {
                Some(last) if last.is_last() => {
                    unfinished.wait_until_at_most(0).await?;
                    self.persist(|| store.end(last)).await?;
                    return Ok(Outcome::AllDone);
                }
                Some(plan) => Frontier::after(plan, manifest.reach),
                None => Frontier::new(manifest.streams.len(), manifest.reach),
            };
            let window = WindowId(latest.as_ref().map_or(0, |plan| plan.window.0 + 1));
            let end = tokio::select! {
                biased;
                end = scanner.scan_until_due(&mut frontier, &mut unfinished) => end?,
                () = self.await_overtaking(window) => return Ok(Outcome::Overtaken),
            };
            let mut plan = frontier.plan(end);
            plan.shards = self.pace.shards(&plan, self.assemblers.count());
            plan.finished_below = unfinished.oldest_window().unwrap_or(plan.window);
            let create = pulse.during(self.persist(|| store.create_plan(plan.clone())));
            let Some(plan) = unfinished.meanwhile(create).await?.map(Arc::new) else {
                return Ok(Outcome::Overtaken);
            };
            unfinished.push(&plan, self.finish(plan.clone(), Origin::Own).boxed());
            latest = Some(plan);
        }
    }

    /// Takes on the windows that the maker of `latest` had not seen finished.
    async fn adopt_unfinished(&self, latest: Option<&StoredPlan>) -> Result<Unfinished<'_>, Halt> {
        let Assembler { store, manifest, pulse, .. } = &*self.assembler;
        let mut unfinished = Unfinished::default();
        let Some(latest) = latest else { return Ok(unfinished) };
        plausible::check_plan(latest, manifest).map_err(Halt::Store)?;
        for window in (latest.finished_below.0..=latest.window.0).map(WindowId) {
            let plan = Arc::new(pulse.during(self.persist(|| store.existing_plan(window))).await?);
            plausible::check_plan(&plan, manifest).map_err(Halt::Store)?;
            unfinished.push(&plan, self.finish(plan.clone(), Origin::Adopted).boxed());
        }
        Ok(unfinished)
    }

    /// Returns once every part of the window is in the store.
    async fn finish(&self, plan: Arc<StoredPlan>, origin: Origin) -> Result<(), Halt> {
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
        self.persist(ask).await.map(drop)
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
