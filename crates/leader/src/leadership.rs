//! Which assembler plans.
//!
//! There is no election, because two leaders do no harm: the store accepts one plan for each window,
//! and the leader whose plan is refused steps down. The rules here only avoid wasted work.
//!
//! - A standby probes the leader four times a second. When that is silent or stuck, the first healthy
//!   member takes over. Members come and go without a change of leader.
//! - An assembler gives way only to one that agrees on its own key. A stale name or a wrong `--id` may
//!   lead it to itself or to a collector, and it would wait for that one for ever.
//! - Leadership is not handed back, since every change costs traces a second of waiting. An assembler
//!   that returns finds a healthy leader, and stands by.
//! - A leader that has [excluded](etg_rpc::Standing) itself steps down, and leads again only if no other is healthy.
//! - Two leaders that make no plans, as on idle streams, would never notice each other through the
//!   store. So a leader also probes the others, and yields to one that has got further or comes first.
//! - A leader that has slept may ask for records or windows that a successor has since deleted. It then
//!   never gets to write the plan that the store would refuse, and the successor may be dead by now. So
//!   while any of its steps is failing, a leader also looks for a newer plan, and starts again from there.
//!   It does the same on finding a new gap, as it has not halted on the loss unless most collectors confirmed that.

use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use etg_assembler::Assembler;
use etg_core::WindowId;
use etg_planner::{Cause, Pace, Wait};
use etg_rpc::protocol::{Health, Node};
use etg_rpc::{Collectors, NodeKey, Peers, Readable, Throttle};
use etg_stream::BootTime;
use futures::future::{join, join_all};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::clocks::Clocks;
use super::driver::{Driver, Outcome};
use super::halt::{Halt, retry};
use super::retention::{Retainer, Retention};
use super::team::{Assemblers, Member, Team};
use super::wait_log::WaitLog;

/// An assembler's thread may be busy with a part for some tens of milliseconds at a time.
const SILENCE_MIN: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// How soon a standby looks again, after finding that another is about to take over.
const TAKEOVER_INTERVAL: Duration = Duration::from_millis(100);
const RIVAL_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// No operator has accepted a gap for a step that has been failing more briefly.
const GAP_PROBE_AFTER: Duration = Duration::from_secs(10);
/// When a cluster starts, the first assembler is given this long to begin listening.
const START_GRACE: Duration = Duration::from_secs(1);
/// A leader that can reach the store makes a plan within this time, if it has anything to plan.
const YIELD_INTERVAL: Duration = Duration::from_millis(700);
/// On quiet streams it does not, so two that cannot hear each other would take turns, and each would take all shards over. So the
/// loser waits twice as long each time, up to this. That time is lost only if the winner then fails as well.
const YIELD_INTERVAL_MAX: Duration = Duration::from_millis(5_600);

/// An assembler that has withdrawn goes on for at least as long as it takes the others to hear of that, and at most until the end of this.
const RELIEF_TIME: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(15);
/// While traces come, each shard has a part more often than this.
const UNASKED_FOR: Duration = Duration::from_millis(1_500);

/// One assembler's part in planning, whether it is the leader or a standby.
pub struct Coordinator {
    assembler: Arc<Assembler>,
    assemblers: Peers,
    /// Replaced whenever collectors or assemblers come or go.
    team: watch::Sender<Arc<Team>>,
    pace: Pace,
    retainer: Retainer,
    warnings: Throttle,
    clocks: Clocks,
}

/// Marks the assembler as the leader until it is dropped.
struct Leading<'a>(&'a Assembler);

impl Drop for Leading<'_> {
    fn drop(&mut self) {
        self.0.hear_of_cut(self.0.cut_age());
        *self.0.leadership.lock().unwrap() = None;
    }
}

/// Whether the node that answers for a member takes that member's key for its own.
fn is_itself((member, health): &(Member, Health)) -> bool {
    health.key == Some(member.key)
}

impl Coordinator {
    /// The coordinator of `assembler`, which is one of `assemblers`. It is `now` on its machine.
    pub fn new(
        assembler: Arc<Assembler>,
        assemblers: Assemblers,
        pace: Pace,
        retention: Retention,
        now: BootTime,
    ) -> Self {
        *assembler.key.lock().unwrap() = Some(assemblers.own.0);
        *assembler.clock.lock().unwrap() = Some((now, Instant::now()));
        let nodes = assemblers.members.iter().map(|(_, node)| node.clone()).collect();
        let peers =
            Peers::new("assembler", nodes, SILENCE_MIN).compared_with(assembler.watchdog.clone());
        Self {
            team: watch::Sender::new(Arc::new(Team::new(assemblers, &peers))),
            assemblers: peers,
            assembler,
            pace,
            retainer: Retainer::new(retention),
            warnings: Throttle::new(2, Duration::from_secs(10)),
            clocks: Clocks::new(now),
        }
    }

    /// Goes on with these `collectors` and `assemblers`. A node that stays must come with the same connection as before.
    pub fn set_members(
        &self,
        collectors: Vec<(NodeKey, Arc<dyn Node>, Readable)>,
        assemblers: Assemblers,
    ) {
        self.assembler.set_collectors(collectors);
        *self.assembler.key.lock().unwrap() = Some(assemblers.own.0);
        self.team.send_replace(Arc::new(Team::new(assemblers, &self.assemblers)));
    }

    fn team(&self) -> Arc<Team> {
        self.team.borrow().clone()
    }

    /// How many members come before this assembler in taking the lead.
    fn rank(&self) -> usize {
        let team = self.team();
        team.rank(team.own.node)
    }

    /// The exporters for which this node, when it last led, kept more than the limits of retention allow.
    pub fn retention_holders(&self) -> Vec<etg_store::Pin> {
        self.retainer.holders()
    }

    /// The places of the assemblers that it asks last, because it has found them silent or stuck.
    pub fn suspected_assemblers(&self) -> Vec<usize> {
        let team = self.team();
        (0..team.members.len())
            .filter(|&it| self.assemblers.is_suspect(team.members[it].node))
            .collect()
    }

    /// The collectors that are cut off from the streams, which other collectors reach.
    pub fn cut_off_collectors(&self) -> Vec<usize> {
        self.assembler.collectors().without_source()
    }

    /// Runs for as long as the assembler does. Returns once all work
    /// is done, if this node was the leader then or has become it since.
    pub async fn run(&self) -> Result<(), Halt> {
        tokio::select! {
            biased;
            never = self.with_collectors(|it| async move { it.watch().await }) => match never {},
            never = self.assemblers.watch_suspects() => match never {},
            result = self.lead_when_needed() => result,
        }
    }

    /// Runs `work` on the collectors, and starts it again whenever their list is replaced.
    async fn with_collectors<F: Future<Output = Infallible>>(
        &self,
        work: impl Fn(Arc<Collectors>) -> F,
    ) -> Infallible {
        let mut teams = self.team.subscribe();
        loop {
            tokio::select! {
                biased;
                _ = teams.changed() => {}
                never = work(self.assembler.collectors()) => match never {},
            }
        }
    }

    /// Returns once this assembler, which has withdrawn from the members, is no longer asked for parts. Their new homes then have
    /// its shards' tables, so no trace waits for a takeover. [`Self::run`] must go on meanwhile.
    pub async fn await_relief(&self) {
        let began = Instant::now();
        while self.team().others().next().is_some() && began.elapsed() < RELIEF_TIME.end {
            let asked_at = *self.assembler.asked_at.lock().unwrap();
            if began.elapsed() >= RELIEF_TIME.start
                && asked_at.is_none_or(|it| it.elapsed() >= UNASKED_FOR)
            {
                return;
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Has another assembler take over, and finishes the parts that this one is writing. Call it once
    /// [`Self::run`] was dropped.
    pub async fn leave(&self) {
        self.assembler.is_leaving.store(true, Relaxed);
        self.assemblers.announce_leaving().await;
        self.assembler.finish_parts().await;
    }

    async fn lead_when_needed(&self) -> Result<(), Halt> {
        let grace_until = Instant::now() + START_GRACE * u32::from(self.rank() > 0);
        // The newest plan that was found to be the work of a leader whom we cannot hear.
        let (mut rival_plan, mut yield_time) = (None, Duration::ZERO);
        loop {
            let healthy = self.healthy_others().await;
            if let Some(&(leader, _)) = healthy.iter().find(|(_, health)| health.planning.is_some())
            {
                self.follow(leader.node).await;
                (rival_plan, yield_time) = (None, Duration::ZERO);
                continue;
            }
            let (team, rank) = (self.team(), self.rank());
            let is_excluded = self.assembler.standing.excluded_for().is_some();
            let comes_first = |it: &(Member, Health)| {
                (team.rank(it.0.node) < rank || is_excluded) && is_itself(it)
            };
            if healthy.iter().any(comes_first) || Instant::now() < grace_until {
                sleep(TAKEOVER_INTERVAL).await;
                continue;
            }
            let newest_known = healthy.iter().filter_map(|(_, health)| health.newest_plan).max();
            let asked = Instant::now();
            let latest = self.latest_window(newest_known).await?;
            // If the store was away, the leader was probably stuck for that reason. It should go on, as
            // it alone knows when the backlog entered the streams.
            if asked.elapsed() > YIELD_INTERVAL
                && team.others().next().is_some()
                && self.leader_recovers().await
            {
                continue;
            }
            if rival_plan.is_some_and(|seen| latest > seen) {
                rival_plan = Some(latest);
                self.yield_for(yield_time).await;
                continue;
            }
            match self.lead(latest).await? {
                Outcome::AllDone => return Ok(()),
                Outcome::Overtaken => rival_plan = Some(None),
            }
            yield_time = match self.suspects_another() {
                true => (2 * yield_time).min(YIELD_INTERVAL_MAX).max(YIELD_INTERVAL),
                false => Duration::ZERO,
            };
            info!("this assembler stands by, as another one plans");
        }
    }

    fn suspects_another(&self) -> bool {
        self.team().others().any(|it| self.assemblers.is_suspect(it.node))
    }

    /// Leaves the planning to an unheard leader for [`YIELD_INTERVAL`], and then for the rest of this `time` while it stays unheard.
    async fn yield_for(&self, time: Duration) {
        let until = Instant::now() + time;
        sleep(YIELD_INTERVAL).await;
        while Instant::now() < until && self.suspects_another() {
            sleep(TAKEOVER_INTERVAL).await;
        }
    }

    /// Whether another assembler plans, and soon ceases to be stuck. It asks the suspects too, as the leader is one by now.
    async fn leader_recovers(&self) -> bool {
        const TRIES: usize = 3;
        for _ in 0..TRIES {
            sleep(YIELD_INTERVAL).await;
            let healths = join_all(self.team().others().map(|it| self.probe(it.node))).await;
            let leaders =
                healths.iter().flatten().filter(|it| it.planning.is_some() && !it.is_leaving);
            match leaders.map(Health::is_fit).max() {
                Some(false) => {}
                is_fit => return is_fit.is_some(),
            }
        }
        false
    }

    async fn probe(&self, other: usize) -> Option<Health> {
        let asked_at = Instant::now();
        let health = self.assemblers.probe(other).await?;
        self.assembler.hear_of_cut(health.cut_age);
        health.clock.inspect(|&it| self.clocks.hear(other, it, asked_at));
        Some(health)
    }

    /// The other assemblers that answer a probe, and are neither stuck nor leaving. Suspects are not waited for.
    async fn healthy_others(&self) -> Vec<(Member, Health)> {
        let team = self.team();
        let others = team.others().filter(|it| !self.assemblers.is_suspect(it.node));
        let probe = |other: Member| async move { Some((other, self.probe(other.node).await?)) };
        let answers = join_all(others.map(probe)).await;
        answers.into_iter().flatten().filter(|(_, health)| health.is_fit()).collect()
    }

    /// Returns when `leader` no longer plans, or cannot.
    async fn follow(&self, leader: usize) {
        loop {
            _ = timeout(PROBE_INTERVAL, self.assembler.peer_leaves.notified()).await;
            match self
                .beside_leader(leader, async { self.probe(leader).await.filter(Health::is_fit) })
                .await
            {
                // That saves a search for the newest plan, should the leader be lost.
                Some(Health { planning: Some(WindowId(next)), .. }) => {
                    next.checked_sub(1).inspect(|&it| self.assembler.store.note_plan(WindowId(it)));
                }
                Some(_) => return,
                None => return self.assemblers.suspect(leader, "it is silent, stuck or leaving"),
            }
        }
    }

    /// Awaits a `probe` of the `leader`. The other assemblers may have failed with it, so they are probed too while its answer is late.
    async fn beside_leader<T>(&self, leader: usize, probe: impl Future<Output = T>) -> T {
        let mut probe = pin!(probe);
        if let Ok(answer) = timeout(SILENCE_MIN / 2, &mut probe).await {
            return answer;
        }
        let team = self.team();
        join(probe, self.assemblers.suspect_the_silent(team.nodes().filter(|&it| it != leader)))
            .await
            .0
    }

    /// Returns once another healthy leader has the better claim.
    async fn await_rival(&self) {
        loop {
            sleep(RIVAL_PROBE_INTERVAL).await;
            let (others, team) = (self.healthy_others().await, self.team());
            let claim = |member: Member, health: Health| {
                health.planning.map(|windows| (windows, std::cmp::Reverse(team.rank(member.node))))
            };
            let own_claim = claim(team.own, self.assembler.health());
            let mut others = others.into_iter().filter(is_itself);
            if others.any(|(member, health)| claim(member, health) > own_claim) {
                return;
            }
        }
    }

    /// Returns once this leader is excluded, and has told a healthy assembler to take over.
    async fn await_exclusion(&self) {
        let standing = &self.assembler.standing;
        while standing.excluded_for().is_none()
            || !self.healthy_others().await.iter().any(is_itself)
        {
            // A leader without a shard gets no call that would show this.
            self.assemblers.hear_of(standing.starvation());
            sleep(TAKEOVER_INTERVAL).await;
        }
        self.assemblers.announce_leaving().await;
    }

    /// Returns once a step of this leader is failing, and the store has a plan that it did not make.
    /// It also returns if an operator has accepted a gap since `driver` resumed.
    async fn await_newer_plan(&self, driver: &Driver<'_>) {
        let is_failing = |wait: &Wait| {
            wait.failure.as_ref().is_some_and(|it| it.cause != Cause::OpenTransaction)
        };
        loop {
            sleep(RIVAL_PROBE_INTERVAL).await;
            // An outage of the store is reported by the steps that it delays.
            let waits = self.assembler.progress().into_iter().flat_map(|it| it.waits);
            let Some(since) = waits.filter(is_failing).map(|it| it.since).min() else { continue };
            if Instant::from_std(since).elapsed() >= GAP_PROBE_AFTER
                && let Ok(gaps) = self.assembler.store.gaps(&self.assembler.manifest).await
                && gaps.0.len() > driver.gaps.lock().unwrap().0.len()
            {
                return;
            }
            if let Ok(Some(latest)) = self.assembler.store.latest_window().await
                && let Some(Some(planner)) = &*self.assembler.leadership.lock().unwrap()
                && latest >= planner.next_window()
            {
                return;
            }
        }
    }

    async fn latest_window(&self, hint: Option<WindowId>) -> Result<Option<WindowId>, Halt> {
        let Assembler { store, watchdog, .. } = &*self.assembler;
        watchdog
            .during(retry(|failure| self.warn(&failure.reason), || store.latest_window_from(hint)))
            .await
    }

    async fn give_up_and_count_gaps(&self) -> Result<usize, Halt> {
        let Assembler { store, manifest, watchdog, .. } = &*self.assembler;
        let gaps = || async {
            super::lost_files::give_up(store, manifest).await?;
            store.gaps(manifest).await
        };
        let gaps = retry(|failure| self.warn(&failure.reason), gaps);
        Ok(watchdog.during(gaps).await?.0.len())
    }

    fn warn(&self, reason: &str) {
        if self.warnings.allows() {
            warn!(reason, "traces are waiting: {reason}");
        }
    }

    /// Plans until all work is done, or until another leader has taken over. `latest` is the newest window.
    async fn lead(&self, latest: Option<WindowId>) -> Result<Outcome, Halt> {
        if self.rank() > 0 {
            info!("this assembler plans now, as no other does");
        }
        *self.assembler.leadership.lock().unwrap() = Some(None);
        let _leading = Leading(&self.assembler);
        let driver =
            Driver::new(&self.assembler, self.team.subscribe(), &self.assemblers, &self.retainer);
        let mut known = latest;
        let records_from = || {
            let leadership = self.assembler.leadership.lock().unwrap();
            let planner = leadership.as_ref().and_then(Option::as_ref);
            planner
                .and_then(|it| it.oldest_plan())
                .map(super::retention::RecordsFrom::of)
                .unwrap_or_default()
        };
        let result = tokio::select! {
            biased;
            result = driver.run(self.pace, &self.clocks, &mut known, |failure| self.warn(&failure.reason)) => result,
            () = self.await_rival() => Ok(Outcome::Overtaken),
            () = self.await_newer_plan(&driver) => Ok(Outcome::Overtaken),
            () = self.await_exclusion() => Ok(Outcome::Overtaken),
            never = self.assemblers.exclude_outliers() => match never {},
            never = self.with_collectors(|it| async move { it.exclude_outliers().await }) => match never {},
            never = self.retainer.run(&self.assembler.store, records_from) => match never {},
            never = WaitLog::default().run(&self.assembler) => match never {},
        };
        // A leader that has fallen behind another may find its windows deleted, or the records that they
        // read. That is no damage, so only a leader that is up to date may halt the cluster. The same
        // goes for one that has run into a gap which was accepted since it resumed, or which it may accept itself.
        let known_gaps = driver.gaps.lock().unwrap().0.len();
        match result {
            Err(_) if self.latest_window(None).await? > known => Ok(Outcome::Overtaken),
            Err(Halt::StreamChanged(_)) if self.give_up_and_count_gaps().await? > known_gaps => {
                Ok(Outcome::Overtaken)
            }
            result => result,
        }
    }
}
