//! Remembers which steady senders are silent, for the silences that have more senders than plans can list.
//!
//! Plans only count those senders. The notices in the log name them all, so a new planner learns them again from the blocks that it
//! replays. A silence has no unlisted sender left once every connection is heard again that can have belonged to it.

use std::collections::BTreeMap;
use std::ops::Range;

use etg_core::{BlockEntry, ConnectionId, ResourceId, SenderFact};
use etg_senders::{FORGOTTEN_MILLIS, Faults, LOSS_MILLIS_MIN};
use etg_stream::LogicalTime;

/// So many are remembered, in about 6 MB. The silences of any further ones stay open.
const REMEMBERED_MAX: usize = 128 << 10;

#[derive(Debug)]
struct Sender {
    resource: ResourceId,
    /// From the earliest time at which it can have fallen silent, to the last note of that.
    fell_silent: Range<LogicalTime>,
}

impl Sender {
    fn may_be_of(&self, silence_starts: &Range<LogicalTime>) -> bool {
        self.fell_silent.start < silence_starts.end && silence_starts.start <= self.fell_silent.end
    }
}

#[derive(Debug, Default)]
pub struct Unheard {
    senders: BTreeMap<ConnectionId, Sender>,
    /// Those that the last block has shown again, each with the real length of its silence.
    heard: Vec<(Sender, u64)>,
    /// An earlier silence may have senders that are not remembered.
    complete_from: LogicalTime,
    /// When the first block that was replayed has entered.
    replayed_from: Option<LogicalTime>,
}

impl Unheard {
    /// Call this after each `block` that is replayed. Who was steady is known only some time after the first.
    pub fn on_replayed(&mut self, block: &BlockEntry) {
        let first = *self.replayed_from.get_or_insert(block.entered.end);
        let known_from = first.plus(SenderFact::STEADY_FOR_MILLIS).min(block.entered.end);
        self.complete_from = self.complete_from.max(known_from);
        self.heard.clear();
    }

    /// A steady sender with this `resource` `fell_silent` on `connection` within this time.
    pub fn add(
        &mut self,
        connection: ConnectionId,
        resource: ResourceId,
        fell_silent: Range<LogicalTime>,
    ) {
        if let Some(Sender { fell_silent: known, .. }) = self.senders.get_mut(&connection) {
            *known = known.start.min(fell_silent.start)..known.end.max(fell_silent.end);
        } else if self.senders.len() < REMEMBERED_MAX {
            self.senders.insert(connection, Sender { resource, fell_silent });
        } else {
            self.complete_from = self.complete_from.max(fell_silent.end.plus(1));
        }
    }

    /// That `connection` gets through again, after so many real `millis`.
    pub fn on_reachable(&mut self, connection: ConnectionId, millis: u64) {
        self.heard.extend(self.senders.remove(&connection).map(|it| (it, millis)));
    }

    /// Takes the senders for heard whose resource `has_come` within `entered`. What enters in the first seconds may have been sent before.
    pub fn note_moves(&mut self, entered: &Range<LogicalTime>, has_come: impl Fn(u32) -> bool) {
        let has_moved = |_: &ConnectionId, it: &mut Sender| {
            it.fell_silent.start.plus(LOSS_MILLIS_MIN) < entered.start && has_come(it.resource.0)
        };
        for (_, it) in self.senders.extract_if(.., has_moved) {
            let millis = entered.end.since(it.fell_silent.start);
            self.heard.push((it, millis));
        }
    }

    /// Records in `faults` those that were heard by `now`. Returns whether that has changed a silence.
    pub fn record_heard(&mut self, now: LogicalTime, faults: &mut Faults) -> bool {
        let heard = std::mem::take(&mut self.heard);
        faults.record_unlisted_heard(now, |starts| {
            let millis = heard.iter().filter(|it| it.0.may_be_of(&starts)).map(|it| it.1).max()?;
            let is_any_left = starts.start < self.complete_from
                || self.senders.values().any(|it| it.may_be_of(&starts));
            Some((millis, is_any_left))
        })
    }

    pub fn forget_old(&mut self, now: LogicalTime) {
        self.senders.retain(|_, it| now.since(it.fell_silent.end) <= FORGOTTEN_MILLIS);
    }
}
