//! Who plans: the first assembler that is fit. There is no election, as two planners do no harm.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use etg_core::WindowId;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use tracing::info;

use super::{Halt, Outcome, Planner};
use crate::Assembler;
use crate::protocol::{Call, wire};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A senior that is half cut off looks fit between its bad moments, so it must pass so many in a row.
const HAND_BACK_CHECKS: u32 = 4;
/// A planner under load makes more than one plan in this time.
const YIELD_INTERVAL: Duration = Duration::from_millis(500);
/// A planner that has been at one window for this long looks whether another has planned it.
const STALE_AFTER: Duration = Duration::from_secs(1);

impl Planner {
    /// Runs for as long as the assembler does, and its collectors are the same.
    /// Returns if it saw the work through to its end.
    pub async fn run(&self) -> Result<(), Halt> {
        let collectors = self.assembler.collectors.members();
        tokio::select! {
            biased;
            never = collectors.peers.watch_suspects() => match never {},
            never = self.assemblers.watch_suspects() => match never {},
            result = self.plan_when_needed() => result,
        }
    }

    /// Hands planning over, if this assembler had it, and finishes the parts that it is writing.
    /// Call it once [`Self::run`] was dropped.
    pub async fn leave(&self) {
        self.assembler.is_leaving.store(true, Relaxed);
        let farewell =
            |node| self.assemblers.tell(node, Call::Probe(wire::Probe { is_leaving: true }));
        join_all((0..self.assemblers.count()).map(farewell)).await;
        self.assembler.finish_parts().await;
    }

    async fn plan_when_needed(&self) -> Result<(), Halt> {
        if self.id == 0 {
            return self.retaining(self.plan()).await;
        }
        let mut senior = Some(0);
        loop {
            while let Some(known) = senior {
                _ = timeout(CHECK_INTERVAL, self.assembler.pulse.senior_leaves.notified()).await;
                if !self.is_fit(known).await {
                    senior = self.fit_senior_besides(Some(known)).await;
                }
            }
            let Assembler { store, pulse, .. } = &*self.assembler;
            if let Ok(true) = pulse.during(store.has_ended()).await {
                return Ok(());
            }
            info!("this assembler plans now, as none before it is fit to");
            tokio::select! {
                biased;
                back = self.await_fit_senior() => senior = Some(back),
                result = self.retaining(self.stand_in()) => return result,
            }
            info!("this assembler has handed planning back");
        }
    }

    /// Retention goes with planning, so that one node sees to it. Planning never waits for it.
    async fn retaining<T>(&self, planning: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            result = planning => result,
            never = self.retainer.run(&self.assembler.store) => match never {},
        }
    }

    /// Plans, except while the store shows that a planner whom we cannot hear is at work. Two at
    /// once would have every block read more than twice.
    async fn stand_in(&self) -> Result<(), Halt> {
        // One that answers, but is stuck, may well have seen a real outage.
        self.is_taking_over.store(self.was_senior_silent.load(Relaxed), Relaxed);
        let Assembler { store, pulse, .. } = &*self.assembler;
        while let Outcome::Overtaken = self.plan_from_latest().await? {
            let mut seen = None;
            while let Ok(Some(latest)) = pulse.during(store.latest_plan()).await
                && seen.replace(latest.window) != Some(latest.window)
            {
                sleep(YIELD_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Returns if another has planned `window`. Else a planner that was away would read a whole
    /// window of old lines before it found out, while its stand-in has already stepped back.
    pub(super) async fn await_overtaking(&self, window: WindowId) {
        loop {
            sleep(STALE_AFTER).await;
            // Starting afresh while still cut off would make it look fit.
            self.assembler.pulse.next_beat().await;
            if let Ok(true) = self.assembler.store.was_planned(window).await {
                return;
            }
        }
    }

    async fn await_fit_senior(&self) -> usize {
        let mut passed = 0;
        loop {
            sleep(CHECK_INTERVAL).await;
            match self.fit_senior_besides(None).await {
                Some(senior) if passed + 1 == HAND_BACK_CHECKS => return senior,
                Some(_) => passed += 1,
                None => passed = 0,
            }
        }
    }

    async fn fit_senior_besides(&self, unfit: Option<usize>) -> Option<usize> {
        let seniors = (0..self.id).filter(|&senior| Some(senior) != unfit);
        let mut checks: FuturesUnordered<_> =
            seniors.map(async |senior| self.is_fit(senior).await.then_some(senior)).collect();
        while let Some(check) = checks.next().await {
            if check.is_some() {
                return check;
            }
        }
        None
    }

    async fn is_fit(&self, senior: usize) -> bool {
        let health = self.assemblers.probe(senior).await;
        let is_fit = health.as_ref().is_some_and(|health| !health.is_stuck);
        if !is_fit {
            self.was_senior_silent.store(health.is_none(), Relaxed);
            self.assemblers.suspect(senior, "it is silent, stuck or leaving");
        }
        is_fit
    }
}
