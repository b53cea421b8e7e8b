//! When each resource last came to each receiver, as the recent [notices](Notice) say. A new planner learns that again from the plans.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use etg_core::{BlockEntry, ConnectionId, Notice, ResourceId, SenderFact};
use etg_senders::{FIRST_RETRY_MILLIS, LostReceiver, ONE_RETRY_MILLIS};
use etg_stream::{LogicalTime, StreamId};

/// By this time after a receiver's failure, a resource that also uses other receivers has been noted at one of them.
pub const MOVED_WITHIN_MILLIS: u64 = Notice::REPEATED_AFTER_MILLIS + 5_000;
/// What a receiver has taken just before its failure can enter the log so much later.
pub const LAST_WRITE_MILLIS: u64 = 5_000;
/// A resource that has been quiet for longer when its receiver fails is not waited for.
pub const QUIET_MILLIS_MAX: u64 = Notice::REPEATED_AFTER_MILLIS + 60_000;
/// A sender may open its next connection so long before the failure of the last is in the log.
const OPENING_KEPT_MILLIS: u64 = 10_000;
/// A resource that keeps coming is noted at least this often.
const GAP_MILLIS_MAX: u64 = 2 * Notice::REPEATED_AFTER_MILLIS;
/// An SDK exports a span within this time after its end.
pub const EXPORT_MILLIS: u64 = 5_000;
/// A busy sender's newest span is no older than this when it is indexed, unless a try has failed.
const USUAL_AGE_MILLIS: u64 = 2_000;
/// So many deliveries are remembered, in about 4 MB, and as many openings.
const REMEMBERED_MAX: usize = 64 << 10;

/// By when a sender has delivered again, and to which slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Heard {
    pub time: LogicalTime,
    pub slot: StreamId,
}

/// Those of one resource at one slot.
#[derive(Debug, Default)]
struct Notes {
    /// Between these times it last came.
    last: Range<LogicalTime>,
    /// Since then no two were over [`GAP_MILLIS_MAX`] apart.
    steady_since: LogicalTime,
    /// The longest of the gaps beyond that, or 0 if there was none.
    longest_gap_millis: u64,
}

#[derive(Debug, Default)]
pub struct Deliveries {
    delivered: BTreeMap<(ResourceId, StreamId), Notes>,
    /// The last connection that has begun with each resource.
    opened: BTreeMap<ResourceId, (ConnectionId, Heard)>,
    /// For the requests that came later than one retry explains: the second in which their spans had ended, and their slot.
    retried_again: BTreeSet<(LogicalTime, StreamId)>,
    /// When each slot last had a sender with a [long timeout](SenderFact::LongTimeout).
    long_timeouts: BTreeMap<StreamId, LogicalTime>,
    /// When each slot last had a resource for which its receiver or the planner had no room.
    overflows: BTreeMap<StreamId, LogicalTime>,
    pruned_at: LogicalTime,
}

impl Deliveries {
    /// Takes in a block that is to be listed, or has been.
    pub fn add(&mut self, BlockEntry { indexed, entered, .. }: &BlockEntry) {
        let age_millis = 1_000 * u64::from(indexed.skew.behind_seconds);
        if age_millis > ONE_RETRY_MILLIS + USUAL_AGE_MILLIS
            && self.retried_again.len() < REMEMBERED_MAX
        {
            let ended = LogicalTime(entered.end.minus(age_millis).0.next_multiple_of(1_000));
            self.retried_again.insert((ended, indexed.block.stream));
        }
        for notice in &indexed.notices {
            let (resource, ago_millis) = match *notice {
                Notice::Delivered(resource) | Notice::Opened(_, resource) => (resource, 0),
                Notice::LastDelivered(resource, millis) => (resource, millis.into()),
                Notice::Sender(SenderFact::LongTimeout) => {
                    self.long_timeouts.insert(indexed.block.stream, entered.end);
                    continue;
                }
                Notice::Sender(SenderFact::TooManyResources) => {
                    self.overflows.insert(indexed.block.stream, entered.end);
                    continue;
                }
                Notice::Failed { .. } | Notice::Answered(_) | Notice::Sender(_) => continue,
            };
            let came = entered.start.minus(ago_millis)..entered.end.minus(ago_millis);
            let key = (resource, indexed.block.stream);
            if self.delivered.len() < REMEMBERED_MAX || self.delivered.contains_key(&key) {
                let Notes { last, steady_since, longest_gap_millis } =
                    self.delivered.entry(key).or_default();
                let gap_millis = came.end.since(last.end);
                if gap_millis > GAP_MILLIS_MAX {
                    *steady_since = came.end;
                    if *last != Range::default() {
                        *longest_gap_millis = gap_millis.max(*longest_gap_millis);
                    }
                }
                *last = last.start.max(came.start)..last.end.max(came.end);
            } else {
                self.overflows.insert(key.1, entered.end);
            }
            if let Notice::Opened(connection, _) = *notice
                && self.opened.len() < REMEMBERED_MAX
            {
                self.opened
                    .insert(resource, (connection, Heard { time: entered.end, slot: key.1 }));
            }
        }
    }

    /// Forgets what no plan after that of this `time` needs.
    pub fn forget_before(&mut self, time: LogicalTime) {
        if time.since(self.pruned_at) >= OPENING_KEPT_MILLIS {
            self.delivered
                .retain(|_, it| time.since(it.last.end) <= QUIET_MILLIS_MAX + MOVED_WITHIN_MILLIS);
            self.opened.retain(|_, it| time.since(it.1.time) <= OPENING_KEPT_MILLIS);
            self.retried_again.retain(|it| time.since(it.0) <= QUIET_MILLIS_MAX);
            self.pruned_at = time;
        }
    }

    /// Whether a request that was due when the receiver was `lost` seems to have failed more than once before it reached another.
    pub fn show_repeated_failures(&self, lost: &LostReceiver) -> bool {
        let ended =
            [lost.stuck.start.minus(EXPORT_MILLIS), lost.stuck.start.plus(FIRST_RETRY_MILLIS)];
        let [from, until] = ended.map(|time| (time, StreamId(0)));
        self.retried_again.range(from..until).any(|it| lost.is_elsewhere(it.1))
    }

    /// The resources that the `lost` receiver has noted in its last so many `millis`.
    pub fn resources_of(
        &self,
        lost: &LostReceiver,
        millis: u64,
    ) -> impl Iterator<Item = ResourceId> {
        let own = self.delivered.iter().filter(move |((_, slot), notes)| {
            *slot == lost.slot && lost.stuck.start.since(notes.last.end) <= millis
        });
        own.map(|((resource, _), _)| *resource)
    }

    /// Whether the `lost` receiver has lately had a sender with a [long timeout](SenderFact::LongTimeout).
    pub fn had_long_timeouts(&self, lost: &LostReceiver) -> bool {
        let noted_at = self.long_timeouts.get(&lost.slot);
        noted_at.is_some_and(|&it| lost.stuck.start.since(it) <= GAP_MILLIS_MAX)
    }

    /// Whether the `lost` receiver may have had resources that are not remembered.
    pub fn may_lack_resources_of(&self, lost: &LostReceiver) -> bool {
        let overflowed_at = self.overflows.get(&lost.slot);
        overflowed_at.is_some_and(|&it| lost.stuck.start.since(it) <= QUIET_MILLIS_MAX)
    }

    /// Whether a delivery `after` this time may not be remembered.
    pub fn may_lack_any(&self, after: LogicalTime) -> bool {
        self.overflows.values().any(|&it| after < it)
    }

    /// The slots to which `resource` has lately come.
    pub fn slots_of(&self, resource: ResourceId) -> impl Iterator<Item = StreamId> {
        self.notes_of(resource).map(|(slot, _)| slot)
    }

    /// Whether `resource` had stopped coming by `time`, as that of a process does which has exited. At every slot it must have been
    /// quiet for longer than a steady sender is, and for over twice as long as it has been before.
    pub fn had_ceased(&self, resource: ResourceId, time: LogicalTime) -> bool {
        self.notes_of(resource).all(|(_, notes)| {
            time.since(notes.last.end) > GAP_MILLIS_MAX.max(2 * notes.longest_gap_millis)
        })
    }

    /// Whether the last two notes of `resource` at some slot were as close together as those of a steady sender.
    pub fn has_kept_coming(&self, resource: ResourceId) -> bool {
        let mut all = self.notes_of(resource);
        all.any(|(_, it)| it.last.end.since(it.steady_since) >= SenderFact::STEADY_MILLIS_MIN)
    }

    fn notes_of(&self, resource: ResourceId) -> impl Iterator<Item = (StreamId, &Notes)> {
        let all = self.delivered.range((resource, StreamId(0))..=(resource, StreamId(u32::MAX)));
        all.map(|(&(_, slot), notes)| (slot, notes))
    }

    /// The earliest known delivery of `resource` since its receiver was `lost`.
    pub fn heard_since(&self, resource: ResourceId, lost: &LostReceiver) -> Option<Heard> {
        self.heard_at(resource, lost, |_| true)
    }

    /// The earliest known delivery of `resource` to a slot that `counts`, since its receiver was `lost`.
    pub fn heard_at(
        &self,
        resource: ResourceId,
        lost: &LostReceiver,
        counts: impl Fn(StreamId) -> bool,
    ) -> Option<Heard> {
        // A sender that moves at once delivers within the very cut in which the failure begins, and may have nothing more to send.
        self.earliest(resource, lost.stuck.start, |slot, came| match slot == lost.slot {
            _ if !counts(slot) => false,
            true => lost.stuck.start.plus(LAST_WRITE_MILLIS) < came.start,
            false => lost.stuck.start < came.end,
        })
    }

    /// By when `resource` had come again `since` a fault, to one of the slots whose last delivery `counts`.
    pub fn earliest(
        &self,
        resource: ResourceId,
        since: LogicalTime,
        counts: impl Fn(StreamId, &Range<LogicalTime>) -> bool,
    ) -> Option<Heard> {
        let counted = self.notes_of(resource).filter(|(slot, notes)| counts(*slot, &notes.last));
        let first = |it: &Notes| it.steady_since.max(since.plus(GAP_MILLIS_MAX)).min(it.last.end);
        counted.map(|(slot, notes)| Heard { time: first(notes), slot }).min()
    }

    /// The last connection that has begun with `resource`, if that was recent.
    pub fn last_opening(&self, resource: ResourceId) -> Option<(ConnectionId, Heard)> {
        self.opened.get(&resource).copied()
    }
}
