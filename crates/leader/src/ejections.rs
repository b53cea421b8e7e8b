//! Keeps an assembler without shards for ever longer if it keeps losing them, as one on a slow machine does.
//!
//! Such an assembler keeps up whenever the load is low or it has little to do, and so passes the test for getting its shards back.
//! It then delays all traces until it has lost them again, which costs two more takeovers for each. So an assembler is *ejected* if it
//! is found slow, or if it loses a shard again soon after it was back. Each time that is for four times as long, up to ten minutes.
//!
//! An ejected assembler gets no shard back and no new one, and is the last to be asked to stand in. When all are overloaded, all lose
//! shards, and ejecting them would make that worse. So no more than about a quarter are ejected at once, and none of fewer than three.
//! Those that are suspected of having failed count towards that quarter.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_rpc::absent_max;
use tokio::time::Instant;

const BACKOFF_FACTOR: u32 = 4;
const BACKOFF_MAX: Duration = Duration::from_secs(600);
/// A loss counts as the first if the backoff after the last has been over for so long.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

/// The last loss of each assembler that has lost a shard.
#[derive(Default)]
pub struct Ejections(BTreeMap<usize, Loss>);

struct Loss {
    backoff: Duration,
    /// Until then, further losses are due to the same trouble.
    until: Instant,
    is_ejected: bool,
    /// It has made a part since then. An assembler that merely stays away earns no longer backoff.
    was_back: bool,
}

/// Why an assembler has lost a shard, or has not got one back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// It has failed, or was silent or stuck.
    Failed,
    /// It was [far slower](super::lag) than the others.
    Slow,
}

impl Ejections {
    /// Notes that `node`, one of so many `members`, has lost a shard for at least the time `kept`. Returns for how long that ejects it.
    pub fn on_loss(
        &mut self,
        (node, members): (usize, usize),
        cause: Cause,
        kept: Duration,
    ) -> Option<Duration> {
        let (now, last) = (Instant::now(), self.0.get(&node));
        if last.is_some_and(|it| now < it.until) {
            return None;
        }
        let repeated = last.filter(|it| it.was_back && now < it.until + FORGIVEN_AFTER);
        let has_room = self.0.keys().filter(|&&it| self.has(it)).count() < absent_max(members);
        let is_ejected = has_room && (repeated.is_some() || cause == Cause::Slow);
        let longer = repeated.filter(|_| is_ejected).map(|it| it.backoff * BACKOFF_FACTOR);
        let backoff = longer.unwrap_or_default().min(BACKOFF_MAX).max(kept);
        self.0.insert(node, Loss { backoff, until: now + backoff, is_ejected, was_back: false });
        is_ejected.then_some(backoff)
    }

    /// Ends as many ejections as it takes to make up for the `suspects` among so many `members`.
    pub fn make_up_for(&mut self, suspects: &[usize], members: usize) {
        let now = Instant::now();
        let others = self.0.iter_mut().filter(|it| !suspects.contains(it.0)).map(|it| it.1);
        let ejected = others.filter(|it| it.is_ejected && now < it.until);
        ejected
            .skip(absent_max(members).saturating_sub(suspects.len()))
            .for_each(|it| it.until = now);
    }

    /// Notes that `node` has made a part.
    pub fn on_answer(&mut self, node: usize) {
        if let Some(loss) = self.0.get_mut(&node) {
            loss.was_back |= Instant::now() >= loss.until;
        }
    }

    /// Whether `node` is ejected.
    pub fn has(&self, node: usize) -> bool {
        self.0.get(&node).is_some_and(|it| it.is_ejected && Instant::now() < it.until)
    }

    /// Forgets each assembler that is no member, as its number may be given to another.
    pub fn keep_members(&mut self, is_member: impl Fn(usize) -> bool) {
        self.0.retain(|&node, _| is_member(node));
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const KEPT: Duration = Duration::from_secs(10);

    /// Lets the first of three assemblers lose two shards in each round. After its backoff it has so many seconds of peace, and may
    /// come back. Returns for how long it was ejected.
    async fn seconds_out(rounds: &[(u64, bool)]) -> Vec<u64> {
        let (mut ejections, mut seconds) = (Ejections::default(), Vec::new());
        for &(peace, comes_back) in rounds {
            let out = ejections.on_loss((0, 3), Cause::Failed, KEPT);
            assert_eq!(ejections.on_loss((0, 3), Cause::Failed, KEPT), None);
            assert_eq!(ejections.has(0), out.is_some());
            sleep(out.unwrap_or(KEPT) + Duration::from_secs(peace)).await;
            assert!(!ejections.has(0));
            if comes_back {
                ejections.on_answer(0);
            }
            seconds.push(out.unwrap_or_default().as_secs());
        }
        seconds
    }

    #[tokio::test(start_paused = true)]
    async fn the_backoff_grows_only_while_an_assembler_keeps_coming_back_and_failing() {
        assert_eq!(seconds_out(&[(5, true); 5]).await, [0, 40, 160, 600, 600]);
        assert_eq!(seconds_out(&[(5, false); 3]).await, [0; 3]);
        assert_eq!(seconds_out(&[(5, true), (600, true), (5, true)]).await, [0, 40, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_ejection_ends_when_too_many_others_have_failed() {
        let mut ejections = Ejections::default();
        ejections.on_loss((0, 7), Cause::Slow, KEPT);
        let stays = [&[0, 1][..], &[1], &[1, 2]].map(|suspects| {
            ejections.make_up_for(suspects, 7);
            ejections.has(0)
        });
        assert_eq!(stays, [true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn most_assemblers_stay_when_all_seem_slow() {
        let ejected = |members| {
            let mut ejections = Ejections::default();
            (0..members)
                .filter_map(|it| ejections.on_loss((it, members), Cause::Slow, KEPT))
                .count()
        };
        assert_eq!([2, 3, 6, 24].map(ejected), [0, 1, 1, 6]);
    }
}
