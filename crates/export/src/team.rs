//! How the processes of one export agree on who runs which share.
//!
//! Each process writes a heartbeat into the store, and reads those of the others. A heartbeat is a write, which a bucket charges
//! for, so they may be seconds apart. A process that has news therefore also rings a bell, which the others read every second.
//!
//! A process starts a share only after it has named that share in a heartbeat, and has *then* found it in no other. So two run
//! the same share only if one takes the other for lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use etg_store::{ExporterName, Member, Share, Store, StoreError};

use crate::Health;
use crate::unavailable::retry_while_unavailable;

pub const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A share's traces wait while it changes hands, so its next process looks more often.
const HANDOVER_LOOK_INTERVAL: Duration = Duration::from_millis(150);
/// How often an export with one share looks whether it was divided.
const DIVISION_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The heartbeats are listed this often even if the bell has not rung.
const LISTING_INTERVAL: Duration = Duration::from_secs(60);
/// A process is taken for lost once it has missed so many heartbeats.
const MISSED_BEATS_MAX: u32 = 3;
/// A process that cannot deliver for this long leaves its shares to the others, for `FAILING_TIME`.
const TROUBLE_TIME: Duration = Duration::from_secs(10);
const FAILING_TIME: Duration = Duration::from_secs(60);
/// A longer time between two looks shows that the process was paused, or had no store.
const BEAT_GAP_MAX: Duration = Duration::from_secs(5);

/// For how long this process's own heartbeats have found the same `beat` of another.
struct Silence {
    beat: u64,
    length: Duration,
    has_changed: bool,
}

/// What this process knows of all processes of the export.
pub struct Team<'a> {
    store: &'a Store,
    pub name: ExporterName,
    pub count: u32,
    /// See [`Sharing::count_max`](crate::Sharing::count_max).
    pub count_max: Option<u32>,
    pub finished: BTreeSet<Share>,
    heartbeat: Duration,
    /// This process's last heartbeat, and when that was written.
    own: Member,
    written_at: Option<Instant>,
    /// The bell is yet to be rung for something in that heartbeat.
    has_news: bool,
    failing_until: Instant,
    /// The first and the last of the looks that it has made without a [gap](BEAT_GAP_MAX).
    beating: Range<Instant>,
    /// The other processes that are not lost.
    others: Vec<Member>,
    /// By their IDs.
    silences: BTreeMap<u64, Silence>,
    /// When the heartbeats were last listed, and the bell's number just before that.
    listed: Option<(Instant, u64)>,
    beat_due: Instant,
    look_due: Instant,
}

impl<'a> Team<'a> {
    pub fn new(store: &'a Store, name: ExporterName, heartbeat: Duration) -> Self {
        let (id, beat_millis, now) =
            (fastrand::u64(..), heartbeat.as_millis() as u64, Instant::now());
        let (finished, others, silences) = Default::default();
        Self {
            store,
            name,
            count: 1,
            count_max: None,
            finished,
            heartbeat,
            own: Member { id, beat_millis, ..Member::default() },
            written_at: None,
            has_news: true,
            failing_until: now,
            beating: now..now,
            others,
            silences,
            listed: None,
            beat_due: now,
            look_due: now,
        }
    }

    pub async fn divide(&mut self, count: u32) -> Result<(), StoreError> {
        let Self { store, name, .. } = &*self;
        retry_while_unavailable(async || store.divide(name, count).await).await?;
        let known = count.max(self.count);
        self.count = retry_while_unavailable(async || store.share_count(name, known).await).await?;
        Ok(())
    }

    /// Whether this process runs the whole export, whatever others there are.
    pub fn is_alone(&self) -> bool {
        self.count == 1 && self.count_max.is_none()
    }

    /// Halves the shares until each process has one. The heartbeat of a process that was killed does not count, as it never changes.
    async fn grow(&mut self) -> Result<(), StoreError> {
        let processes = 1 + self.silences.values().filter(|it| it.has_changed).count() as u32;
        let count = processes.next_power_of_two().min(self.count_max.unwrap_or(1));
        if count > self.count {
            self.store.divide(&self.name, count).await?;
            (self.count, self.has_news) = (count, true);
        }
        Ok(())
    }

    /// The time until the next [look](Self::look).
    pub fn pause(&self) -> Duration {
        self.look_due.saturating_duration_since(Instant::now())
    }

    /// Has the next look made at once.
    pub fn hurry(&mut self) {
        self.look_due = Instant::now();
    }

    pub fn is_beat_due(&self) -> bool {
        Instant::now() >= self.beat_due
    }

    /// Exchanges news with the others, and returns the shares that this process should run now. It is `running` these.
    pub async fn look(
        &mut self,
        running: Vec<Share>,
        health: &Health,
    ) -> Result<BTreeSet<Share>, StoreError> {
        let (now, is_beat) = (Instant::now(), self.is_beat_due());
        self.look_due = now + if self.is_alone() { DIVISION_CHECK_INTERVAL } else { LOOK_INTERVAL };
        if is_beat {
            self.count = self.store.share_count(&self.name, self.count).await?;
        }
        if self.is_alone() {
            return Ok([Share::WHOLE].into());
        }
        self.judge_itself(health);
        self.tell(running.clone(), health, is_beat).await?;
        self.listen(is_beat).await?;
        self.grow().await?;
        if is_beat {
            self.beat_due = now + self.heartbeat;
        }
        let own = Member { running, ..self.own.clone() };
        let mut shares = &shares_of(&own, &self.others, self.count) - &self.finished;
        if shares.iter().any(|it| !own.running.contains(it)) {
            let intended = &shares | &BTreeSet::from_iter(own.running.clone());
            self.tell(intended.into_iter().collect(), health, false).await?;
            self.listed = None;
            self.listen(false).await?;
            shares = &shares & &shares_of(&own, &self.others, self.count);
        }
        let is_first = self.others.iter().all(|it| it.id > own.id);
        health.set_others(
            is_first.then(|| self.others.iter().filter_map(|it| it.health.clone()).collect()),
        );
        let mut turns = turns_of(&own, &self.others, self.count).into_iter();
        let is_awaited = turns.any(|it| !shares.contains(&it) && !self.finished.contains(&it));
        self.look_due = now + if is_awaited { HANDOVER_LOOK_INTERVAL } else { LOOK_INTERVAL };
        Ok(shares)
    }

    /// Writes a heartbeat if that `is_due`, or if it has news for the others.
    async fn tell(
        &mut self,
        running: Vec<Share>,
        health: &Health,
        is_due: bool,
    ) -> Result<(), StoreError> {
        let finished = Vec::from_iter(self.finished.iter().copied());
        let is_failing = Instant::now() < self.failing_until;
        self.has_news |= (&running, &finished, is_failing)
            != (&self.own.running, &self.own.finished, self.own.is_failing);
        if !is_due && !self.has_news {
            return Ok(());
        }
        let (beat, health) = (self.own.beat + 1, health.of_this_process());
        self.own = Member { beat, running, finished, is_failing, health, ..self.own };
        self.store.write_member(&self.name, &self.own).await?;
        // After such a silence, the others may have forgotten this process.
        let last = self.written_at.replace(Instant::now());
        self.has_news |=
            last.is_some_and(|it| it.elapsed() > self.heartbeat * (MISSED_BEATS_MAX - 1));
        if self.has_news {
            self.store.ring_for_members(&self.name, fastrand::u64(..)).await?;
            self.has_news = false;
        }
        Ok(())
    }

    /// Reads the others' heartbeats, if this process has just made a regular one or the bell has rung. Those of the lost are deleted.
    async fn listen(&mut self, is_beat: bool) -> Result<(), StoreError> {
        let (store, name) = (self.store, &self.name);
        let ring = store.last_ring_for_members(name).await?;
        let listed =
            self.listed.filter(|&(at, heard)| heard == ring && at.elapsed() < LISTING_INTERVAL);
        let mut ids = match listed {
            Some(_) if !is_beat => return Ok(()),
            Some(_) => self.others.iter().map(|it| it.id).collect(),
            None => {
                self.count = store.share_count(name, self.count).await?;
                store.member_ids(name).await?
            }
        };
        ids.retain(|&id| id != self.own.id);
        let mut alive = Vec::new();
        for member in store.members(name, &ids).await? {
            let new = || Silence { beat: member.beat, length: Duration::ZERO, has_changed: false };
            let silence =
                self.silences.entry(member.id).and_modify(|it| match it.beat == member.beat {
                    true => it.length += self.heartbeat * u32::from(is_beat),
                    false => *it = Silence { has_changed: true, ..new() },
                });
            let silence = silence.or_insert_with(new);
            let theirs = Duration::from_millis(member.beat_millis).max(LOOK_INTERVAL);
            match silence.length < theirs * MISSED_BEATS_MAX {
                true => alive.push(member),
                false => store.forget_member(name, member.id).await?,
            }
        }
        self.silences.retain(|id, _| alive.iter().any(|it| it.id == *id));
        self.finished.extend(alive.iter().flat_map(|it| &it.finished));
        (self.others, self.listed) = (alive, listed.or(Some((Instant::now(), ring))));
        Ok(())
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

    /// Tells the others that this process runs no share any more, and will take none.
    pub async fn leave(&self) -> Result<(), StoreError> {
        self.store.forget_member(&self.name, self.own.id).await?;
        self.store.ring_for_members(&self.name, fastrand::u64(..)).await
    }
}

/// A process takes a share whose turn it has only once no other runs it, or the share that it was cut from.
fn shares_of(own: &Member, others: &[Member], count: u32) -> BTreeSet<Share> {
    let is_free = |share: Share| {
        !share.lineage().any(|it| {
            others.iter().any(|other| other.running.contains(&it))
                || it != share && own.running.contains(&it)
        })
    };
    let turns = turns_of(own, others, count).into_iter();
    turns.filter(|&share| own.running.contains(&share) || is_free(share)).collect()
}

/// The shares go in turn to the processes that can deliver, or to all if none can.
fn turns_of(own: &Member, others: &[Member], count: u32) -> Vec<Share> {
    let all = || others.iter().chain([own]);
    let are_all_failing = all().all(|it| it.is_failing);
    let able =
        BTreeSet::from_iter(all().filter(|it| are_all_failing || !it.is_failing).map(|it| it.id));
    let turns = Share::all(count).zip(able.iter().cycle());
    turns.filter(|&(_, &id)| id == own.id).map(|it| it.0).collect()
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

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
        let mut team = Team::new(&store, ExporterName::Otlp("backend".into()), LOOK_INTERVAL);
        team.divide(2).await.unwrap();
        health.begin(&team.name, Share::WHOLE);
        sleep(TROUBLE_TIME + LOOK_INTERVAL).await;
        let woken_at = Instant::now();
        while !team.own.is_failing {
            assert!(woken_at.elapsed() < 3 * FAILING_TIME, "a share that is stuck should count");
            sleep(LOOK_INTERVAL).await;
            team.look(Vec::new(), &health).await.unwrap();
        }
        assert!(woken_at.elapsed() > TROUBLE_TIME);
    }

    #[tokio::test]
    async fn only_one_of_two_processes_runs_an_export_that_is_limited_to_one_share() {
        let (store, health) = (Store::in_memory(), Health::default());
        let mut shares = Vec::new();
        for _ in 0..2 {
            let mut team = Team::new(&store, ExporterName::Otlp("backend".into()), LOOK_INTERVAL);
            team.count_max = Some(1);
            shares.extend(team.look(Vec::new(), &health).await.unwrap());
        }
        assert_eq!(shares, [Share::WHOLE]);
    }

    #[test]
    fn a_process_that_cannot_deliver_has_shares_only_if_no_other_can() {
        let [first, second] = [1, 2].map(|id| Member { is_failing: true, ..member(id, &[]) });
        assert_eq!(shares_of(&first, &[member(2, &[])], 4).len(), 0);
        assert_eq!(shares_of(&second, std::slice::from_ref(&first), 4).len(), 2);
        assert_eq!(shares_of(&member(2, &[]), &[first], 4).len(), 4);
    }
}
