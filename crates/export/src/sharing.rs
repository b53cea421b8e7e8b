//! Runs the shares of an export that fall to this process, each on a thread of its own.
//!
//! An export with one share needs no agreement, and every process runs it. With more, each process writes a heartbeat
//! into the store, and works out from all heartbeats which shares are its own. That decides only who does the work. If two
//! processes run one share for a while, Kafka fences one of them, and an OTLP backend gets some traces twice.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use etg_store::{ExporterName, Manifest, Member, Share, Store, StoreError};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::claim::Claim;
use crate::health::ShareHealth;
use crate::reading::{Budget, Source};
use crate::routing::{Router, Selection};
use crate::unavailable::retry_while_unavailable;
use crate::{ExportError, Health};

const BEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A process is taken for lost once so many looks in a row have found the same heartbeat.
const SILENT_LOOKS_MAX: u32 = 3;
/// How often an export with one share looks whether it was divided.
const DIVISION_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A process that cannot deliver for this long leaves its shares to the others, for `FAILING_TIME`.
const TROUBLE_TIME: Duration = Duration::from_secs(10);
const FAILING_TIME: Duration = Duration::from_secs(60);
/// A longer time between two heartbeats shows that the process was paused, or had no store.
const BEAT_GAP_MAX: Duration = Duration::from_secs(5);
/// A share that is given up has this long to finish its requests and save its checkpoint.
const GRACE: Duration = Duration::from_secs(2);

/// When a job was told to stop, once it was.
type GivenUpAt = Arc<OnceLock<Instant>>;

/// The work on one share.
pub struct Job {
    pub source: Source,
    pub health: ShareHealth,
    pub claim: Arc<Claim>,
    given_up_at: GivenUpAt,
}

/// Why the work on a share has ended.
pub enum Ended {
    /// The streams have ended, and everything is sent.
    Finished,
    GivenUp,
    /// The target knows the share to be halved.
    Divided,
}

impl Job {
    /// Whether the share is to go to another process, or to be divided.
    pub fn is_given_up(&self) -> bool {
        self.given_up_at.get().is_some()
    }

    async fn overdue(&self) {
        while !self.is_given_up() {
            sleep(BEAT_INTERVAL).await;
        }
        sleep(GRACE).await;
    }
}

/// Exports `store` in at least so many `shares`, and returns once all of them are finished, by whichever process.
pub async fn run(
    (store, manifest, selection): (&Store, &Manifest, Selection),
    (claim, shares): (Claim, u32),
    health: &Health,
    export: impl AsyncFn(&Job) -> Result<Ended, ExportError> + Send + Sync + 'static,
) -> Result<(), ExportError> {
    let (export, manifest, budget) =
        (Arc::new(export), Arc::new(manifest.clone()), Budget::default());
    let (mut team, claim) = (Team::new(store, claim.name.clone()), Arc::new(claim));
    team.divide(shares).await?;
    let (mut jobs, mut running) = (JoinSet::new(), BTreeMap::<Share, GivenUpAt>::new());
    let mut wanted = BTreeSet::from_iter((team.count == 1).then_some(Share::WHOLE));
    let mut result = Ok(());
    while result.is_ok() && !Share::all(team.count).all(|share| team.finished.contains(&share)) {
        let unwanted = running.iter().filter(|(share, _)| !wanted.contains(share));
        unwanted.for_each(|(_, given_up_at)| _ = given_up_at.set(Instant::now()));
        for &share in wanted.difference(&team.finished) {
            running.entry(share).or_insert_with(|| {
                let source = Source {
                    store: store.clone(),
                    manifest: manifest.clone(),
                    exporter: team.name.clone(),
                    share,
                    partitions: None,
                    budget: budget.clone(),
                    router: Router::new((store, &manifest), (&team.name, share), selection.clone())
                        .into(),
                };
                let health = health.begin(&team.name, share);
                let job = Job { source, health, claim: claim.clone(), given_up_at: Arc::default() };
                let (flag, export, runtime) =
                    (job.given_up_at.clone(), export.clone(), Handle::current());
                jobs.spawn_blocking(move || (share, runtime.block_on(run_job(&job, &*export))));
                flag
            });
        }
        let interval = if team.count == 1 { DIVISION_CHECK_INTERVAL } else { BEAT_INTERVAL };
        let pause = interval.saturating_sub(team.looked_at.elapsed());
        tokio::select! {
            Some(joined) = jobs.join_next() => {
                let (share, ended) = joined.expect("a panic ends the process");
                running.remove(&share);
                wanted.remove(&share);
                health.end(share);
                match ended {
                    Ok(Ended::Finished) => _ = team.finished.insert(share),
                    Ok(Ended::GivenUp) => info!("{share} is handed over"),
                    Ok(Ended::Divided) => result = team.divide(2 * share.count()).await.map_err(Into::into),
                    Err(error) => result = Err(error),
                }
            }
            // While the store is unavailable, the process keeps the shares that it has.
            () = sleep(pause) => {
                let (own, _) = tokio::join!(team.look(&running, health), claim.refresh());
                wanted = own.unwrap_or(wanted);
            }
        }
        result = result.and(claim.check());
    }
    // A thread that is still at work would panic when the runtime shuts down, unless it is blocked in a call to Kafka.
    running.values().for_each(|given_up_at| _ = given_up_at.set(Instant::now()));
    _ = timeout(2 * (BEAT_INTERVAL + GRACE), jobs.join_all()).await;
    result?;
    // A share that a process with another target has finished is not finished for this one.
    claim.confirm().await?;
    // A heartbeat that stays is soon taken for that of a lost process.
    if team.count > 1 {
        _ = timeout(GRACE, store.forget_member(&team.name, team.own.id)).await;
    }
    Ok(())
}

async fn run_job(
    job: &Job,
    export: &impl AsyncFn(&Job) -> Result<Ended, ExportError>,
) -> Result<Ended, ExportError> {
    if job.source.share != Share::WHOLE {
        info!("{} is taken", job.source.share);
    }
    tokio::select! {
        ended = export(job) => ended,
        () = job.overdue() => Ok(Ended::GivenUp),
    }
}

/// What this process knows of all processes of the export.
struct Team<'a> {
    store: &'a Store,
    name: ExporterName,
    count: u32,
    finished: BTreeSet<Share>,
    own: Member,
    failing_until: Instant,
    /// The first and the last of the heartbeats that it has made without a [gap](BEAT_GAP_MAX).
    beating: Range<Instant>,
    /// For each other process, its last beat and how many further looks have found that.
    heard: BTreeMap<u64, (u64, u32)>,
    looked_at: Instant,
}

impl<'a> Team<'a> {
    fn new(store: &'a Store, name: ExporterName) -> Self {
        let (own, now) = (Member { id: fastrand::u64(..), ..Member::default() }, Instant::now());
        let (finished, heard) = Default::default();
        Self {
            store,
            name,
            count: 1,
            finished,
            own,
            failing_until: now,
            beating: now..now,
            heard,
            looked_at: now,
        }
    }

    async fn divide(&mut self, count: u32) -> Result<(), StoreError> {
        let Self { store, name, .. } = &*self;
        retry_while_unavailable(async || store.divide(name, count).await).await?;
        let known = count.max(self.count);
        self.count = retry_while_unavailable(async || store.share_count(name, known).await).await?;
        Ok(())
    }

    /// Writes a heartbeat, reads those of the others, and returns the shares that this process should run now.
    async fn look(
        &mut self,
        running: &BTreeMap<Share, GivenUpAt>,
        health: &Health,
    ) -> Result<BTreeSet<Share>, StoreError> {
        self.looked_at = Instant::now();
        self.count = self.store.share_count(&self.name, self.count).await?;
        if self.count == 1 {
            return Ok([Share::WHOLE].into());
        }
        self.judge_itself(health);
        // A job that is blocked in a call to Kafka cannot stop in time. Its successor need not wait, as that fences it.
        let is_overdue = |at: &Instant| at.elapsed() > BEAT_INTERVAL + GRACE;
        let running = running.iter().filter(|(_, at)| !at.get().is_some_and(is_overdue));
        self.own = Member {
            id: self.own.id,
            beat: self.own.beat + 1,
            running: running.map(|(&share, _)| share).collect(),
            finished: self.finished.iter().copied().collect(),
            is_failing: self.looked_at < self.failing_until,
            health: health.of_this_process(),
        };
        let (written, members) = tokio::join!(
            self.store.write_member(&self.name, &self.own),
            self.store.members(&self.name)
        );
        written?;
        let others = self.alive(members?).await?;
        self.finished.extend(others.iter().flat_map(|it| &it.finished));
        let is_first = others.iter().all(|it| it.id > self.own.id);
        health.set_others(
            is_first.then(|| others.iter().filter_map(|it| it.health.clone()).collect()),
        );
        Ok(shares_of(&self.own, &others, self.count))
    }

    /// Notes whether this process is failing. That it has delivered nothing while it was paused, or had no store, says nothing
    /// about its way to the target. So only the time since then counts.
    fn judge_itself(&mut self, health: &Health) {
        let (is_in_trouble, now) = (health.has_been_in_trouble_for(TROUBLE_TIME), Instant::now());
        let since = if now - self.beating.end > BEAT_GAP_MAX { now } else { self.beating.start };
        self.beating = since..now;
        if is_in_trouble && now - since > TROUBLE_TIME {
            self.failing_until = now + FAILING_TIME;
        }
    }

    /// The other processes among `members` that are not lost. The heartbeats of the rest are deleted.
    async fn alive(&mut self, members: Vec<Member>) -> Result<Vec<Member>, StoreError> {
        self.heard.retain(|id, _| members.iter().any(|it| it.id == *id));
        let mut alive = Vec::new();
        for member in members.into_iter().filter(|it| it.id != self.own.id) {
            let (beat, looks) = self.heard.entry(member.id).or_default();
            (*beat, *looks) = (member.beat, if *beat == member.beat { *looks + 1 } else { 0 });
            match *looks < SILENT_LOOKS_MAX {
                true => alive.push(member),
                false => self.store.forget_member(&self.name, member.id).await?,
            }
        }
        Ok(alive)
    }
}

/// The shares go in turn to the processes that can deliver, or to all if none can. A process takes a share only once no
/// other runs it, or the share that it was cut from.
fn shares_of(own: &Member, others: &[Member], count: u32) -> BTreeSet<Share> {
    let all = || others.iter().chain([own]);
    let are_all_failing = all().all(|it| it.is_failing);
    let able =
        BTreeSet::from_iter(all().filter(|it| are_all_failing || !it.is_failing).map(|it| it.id));
    let is_free = |share: Share| {
        !share.lineage().any(|it| {
            others.iter().any(|other| other.running.contains(&it))
                || it != share && own.running.contains(&it)
        })
    };
    let turns = Share::all(count).zip(able.iter().cycle());
    turns
        .filter(|&(share, &id)| id == own.id && (own.running.contains(&share) || is_free(share)))
        .map(|it| it.0)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(id: u64, running: &[Share]) -> Member {
        Member { id, running: running.into(), ..Member::default() }
    }

    #[test]
    fn a_share_is_taken_only_once_it_and_its_parent_are_handed_over() {
        let [a, b, c, d] = Vec::from_iter(Share::all(4))[..] else { panic!() };
        let taken = |running: &[Share]| shares_of(&member(2, &[]), &[member(1, running)], 4);
        assert_eq!(taken(&[a, b, c, d]), [].into());
        assert_eq!(taken(&[a, c]), [b, d].into());
        assert_eq!(taken(&[a.parent().unwrap()]), [d].into());
    }

    #[tokio::test]
    async fn a_process_is_failing_only_for_the_time_in_which_it_has_run() {
        let (store, health) = (Store::in_memory(), Health::default());
        let mut team = Team::new(&store, ExporterName::Otlp("backend".into()));
        team.divide(2).await.unwrap();
        health.begin(&team.name, Share::WHOLE);
        sleep(TROUBLE_TIME + BEAT_INTERVAL).await;
        let woken_at = Instant::now();
        while !team.own.is_failing {
            assert!(woken_at.elapsed() < 3 * FAILING_TIME, "a share that is stuck should count");
            sleep(BEAT_INTERVAL).await;
            team.look(&BTreeMap::new(), &health).await.unwrap();
        }
        assert!(woken_at.elapsed() > TROUBLE_TIME);
    }

    #[test]
    fn a_process_that_cannot_deliver_has_shares_only_if_no_other_can() {
        let [first, second] = [1, 2].map(|id| Member { is_failing: true, ..member(id, &[]) });
        assert_eq!(shares_of(&first, &[member(2, &[])], 4).len(), 0);
        assert_eq!(shares_of(&second, std::slice::from_ref(&first), 4).len(), 2);
        assert_eq!(shares_of(&member(2, &[]), &[first], 4).len(), 4);
    }
}
