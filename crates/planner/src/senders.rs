//! Merges what receivers note about the progress of senders, and records it as faults. The crate `etg_senders` has what follows.
//!
//! Senders move between receivers, so only the planner knows that a sender which is new to one receiver was steady at another, and
//! how old its requests usually are. A new planner learns that again from the plans. Only a sender that was steady counts: one
//! that is always old, or sends now and then, is at its normal.
//!
//! A fact is recorded when its block is indexed, which is before any later time counts towards a reach.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use etg_core::{
    BlockEntry, ConnectionId, ForwarderLink, Notice, ResourceId, SenderAddress, SenderFact,
    SenderId,
};
use etg_senders::{Absence, Faults, LOSS_MILLIS_MIN, LOST_PROBE_MILLIS_MAX, SilentSender};
use etg_stream::{LogicalTime, RealTime, StreamId};

use super::cuts::Cuts;
use super::exposing::SenderEvidence;
use super::forwarders::{self, Ledger};
use super::unheard::Unheard;

const STEADY_FOR_MILLIS: u64 = SenderFact::STEADY_FOR_MILLIS;
/// A sender's usual age is remembered for this long, as it may come back late from a silence.
const REMEMBERED_MILLIS: u64 = etg_senders::FORGOTTEN_MILLIS;
/// So many senders are remembered, in about 6 MB. While there are more, every connection that falls silent counts as steady.
const REMEMBERED_MAX: usize = 128 << 10;
/// Two measures of the same queue differ by up to this much.
const QUEUE_MARGIN_MILLIS: u64 = 1_000;
const PRUNED_EVERY_MILLIS: u64 = 10_000;

#[derive(Clone, Copy, Debug)]
struct Known {
    /// Unknown once the sender has gone on to older spans.
    usual_age_millis: Option<i64>,
    /// When it was last noted as steady.
    steady_at: LogicalTime,
    /// When it was last noted as steady or late.
    noted_at: LogicalTime,
    /// A bit for each slot at which it has been steady. Slots that are 64 apart share one.
    slots: u64,
    /// When a resource last came to one of those, unless it has been late there since it was last steady.
    prompt_at: Option<LogicalTime>,
}

impl Known {
    fn was_steady_at(&self, slot: StreamId) -> bool {
        self.slots & bit_of(slot) != 0
    }
}

fn bit_of(slot: StreamId) -> u64 {
    1_u64.rotate_left(slot.0)
}

#[derive(Clone, Copy, Debug)]
struct Lateness {
    /// By how much a sender is later than usual.
    millis: u64,
    /// The time between its requests.
    gap_millis: u64,
    /// See [`SenderFact::Behind`].
    is_queue: bool,
}

/// The senders that are steady, or were so lately.
#[derive(Debug, Default)]
pub struct SteadySenders {
    known: BTreeMap<SenderId, Known>,
    unheard: Unheard,
    forwarders: Ledger,
    /// When the planner or a receiver last had no room for a sender.
    overflowed_at: Option<LogicalTime>,
    pruned_at: LogicalTime,
    /// When a sender was last recorded as late, and by how much. This is only shown.
    last_lateness: Option<(LogicalTime, Lateness)>,
}

impl SteadySenders {
    /// Takes in a block whose faults are recorded already.
    pub fn replay(&mut self, block: &BlockEntry) {
        self.remember(block);
        self.unheard.on_replayed(block);
        self.forwarders.replayed_until = self.forwarders.replayed_until.max(block.entered.end);
        self.forwarders.judged_at = self.forwarders.judged_at.max(Some(block.entered.end));
    }

    fn remember(&mut self, block: &BlockEntry) {
        let (time, slot) = (block.entered.end, block.indexed.block.stream);
        self.forget_old(time);
        for resource in resources_in(block) {
            let known = self.known.get_mut(&SenderId::Resource(resource));
            if let Some(known) = known.filter(|it| it.was_steady_at(slot)) {
                known.prompt_at = known.prompt_at.map(|it| it.max(time));
            }
        }
        for fact in facts_in(block) {
            match fact {
                SenderFact::Steady(sender, age_millis) => {
                    if self.known.len() < REMEMBERED_MAX || self.known.contains_key(&sender) {
                        let known = Known {
                            usual_age_millis: Some(age_millis),
                            steady_at: time,
                            noted_at: time,
                            slots: self.known.get(&sender).map_or(0, |it| it.slots) | bit_of(slot),
                            prompt_at: Some(time),
                        };
                        self.known.insert(sender, known);
                    } else {
                        self.overflowed_at = Some(time);
                    }
                }
                SenderFact::TooManyConnections => self.overflowed_at = Some(time),
                SenderFact::Rewound(sender) => {
                    self.known.entry(sender).and_modify(|it| it.usual_age_millis = None);
                }
                SenderFact::Late { sender, .. } if self.lateness(fact, block).is_some() => {
                    self.known
                        .entry(sender)
                        .and_modify(|it| (it.noted_at, it.prompt_at) = (time, None));
                }
                SenderFact::Silent { connection, resource, millis }
                | SenderFact::ForwarderSilent {
                    link: ForwarderLink { connection, .. },
                    resource,
                    millis,
                } => {
                    let since = block.entered.start.minus(millis.into());
                    if self.was_steady_until(fact, since) {
                        self.unheard.add(connection, resource, since..time);
                    }
                }
                SenderFact::Reachable(connection, millis)
                | SenderFact::Reset { connection, millis, .. } => {
                    self.unheard.on_reachable(connection, millis.into());
                }
                _ => self.forwarders.add(fact, block),
            }
        }
        self.unheard.note_moves(&block.entered, has_come_in(block));
    }

    /// Takes in a block that was just indexed, and records its faults in `cuts`. Returns whether the outages must be derived anew.
    pub fn add(
        &mut self,
        block: &BlockEntry,
        cuts: &mut Cuts,
        deliveries: &SenderEvidence,
        reach_millis: u64,
    ) -> bool {
        let entered = &block.entered;
        let late = self.late_beyond_queues(block, cuts);
        self.remember(block);
        let mut has_changed = self.record_worst(late, entered, cuts, reach_millis);
        let faults = &mut cuts.faults;
        for fact in facts_in(block) {
            match fact {
                SenderFact::Silent { millis, .. } | SenderFact::ForwarderSilent { millis, .. } => {
                    let since = silent_since(&cuts.real_clock.real_time, entered, millis);
                    if let Some(sender) =
                        self.silent_sender(fact, since, block, (faults, deliveries))
                    {
                        faults.record_silence(sender);
                        has_changed = true;
                    }
                }
                SenderFact::Reset { connection, millis, was_cut_off } => {
                    has_changed |=
                        faults.record_reset(connection.0, entered.end, millis.into(), was_cut_off);
                }
                SenderFact::CutShort(address, millis)
                    if self.forwarders.has_been_steady(address) =>
                {
                    faults.record_overdue(self.interrupted(address, entered, millis.into()));
                    has_changed = true;
                }
                SenderFact::Rejected(address) if self.forwarders.has_been_steady(address) => {
                    faults.record_unawaited(entered.clone(), 0);
                    has_changed = true;
                }
                SenderFact::SdkSilent { resource, millis, .. } => {
                    let (since, millis) =
                        (silent_since(&cuts.real_clock.real_time, entered, millis), millis.into());
                    let was_steady = self.was_steady(&SenderId::Resource(resource), since);
                    if millis > LOST_PROBE_MILLIS_MAX && was_steady {
                        faults.record_sdk_silence(since, millis);
                        has_changed = true;
                    }
                }
                SenderFact::Reachable(connection, millis) => {
                    has_changed |=
                        faults.record_reachable(connection.0, entered.end, millis.into());
                }
                // The receiver notes a silence again if it goes on.
                SenderFact::Unfollowed(millis) if u64::from(millis) > LOST_PROBE_MILLIS_MAX => {
                    faults.record_unawaited(entered.clone(), millis.into());
                    has_changed = true;
                }
                SenderFact::Predates { log_made_at, ended_at } => {
                    has_changed |= cuts.receivers.on_early_span(log_made_at, ended_at, faults);
                }
                SenderFact::Steady(..) => cuts.receivers.on_steady_sender(entered.end),
                _ => {}
            }
        }
        has_changed |= faults.record_moves(entered, has_come_in(block));
        self.unheard.record_heard(entered.end, faults) || has_changed
    }

    /// What was found late in `block`, unless a receiver has reported as long a queue, for which traces wait anyway.
    fn late_beyond_queues(&self, block: &BlockEntry, cuts: &Cuts) -> Vec<Lateness> {
        let Range { start, end } = block.entered;
        let recorded_millis = cuts.outages.queued_millis(start);
        // While writes are slow, a request can come seconds after its block's start. Only its receiver knows the queue of that moment.
        let queued_millis_max =
            if recorded_millis > 0 { recorded_millis + end.since(start) } else { 0 };
        let (mut queued_millis, mut late) = (recorded_millis, Vec::new());
        for fact in facts_in(block) {
            if let SenderFact::HeldBack(millis) = fact {
                let awaited_millis =
                    u64::from(millis).saturating_sub(cuts.receivers.overtaken_queue_millis());
                queued_millis = awaited_millis.clamp(recorded_millis, queued_millis_max);
            }
            let lateness = self.lateness(fact, block);
            late.extend(lateness.filter(|it| it.millis > queued_millis + QUEUE_MARGIN_MILLIS));
        }
        late
    }

    /// Records the worst of what was found `late` in a block that has `entered` then. Returns whether there was any.
    fn record_worst(
        &mut self,
        mut late: Vec<Lateness>,
        entered: &Range<LogicalTime>,
        cuts: &mut Cuts,
        reach_millis: u64,
    ) -> bool {
        // Traces wait for it anyway if it is due to a receiver's fault. But a queue that is beyond doubt can outlast the wait for that fault.
        let is_explained = |&Lateness { millis, is_queue, .. }: &Lateness| {
            let logical_millis =
                cuts.outages.stops.logical_millis(millis, entered.start, entered.end);
            !is_queue
                && cuts.outages.awaits_retries_at(entered.end.minus(logical_millis), reach_millis)
        };
        late.retain(|it| !is_explained(it));
        let worst = late.into_iter().reduce(|a, b| Lateness {
            millis: a.millis.max(b.millis),
            gap_millis: a.gap_millis.max(b.gap_millis),
            ..a
        });
        let patience_millis = cuts.outages.patience_millis();
        let faults = &mut cuts.faults;
        if let Some(lateness) = worst {
            self.last_lateness = Some((entered.end, lateness));
            let Lateness { millis, gap_millis, .. } = lateness;
            faults.record_lateness(entered.clone(), millis.min(patience_millis), gap_millis);
            if millis > patience_millis {
                faults.record_unawaited(entered.clone(), millis);
            }
        }
        worst.is_some()
    }

    /// The sender that has been silent `since` this time by a `fact` of `block`, if traces may have to wait for it.
    fn silent_sender(
        &self,
        fact: SenderFact,
        since: LogicalTime,
        block: &BlockEntry,
        (faults, deliveries): (&Faults, &SenderEvidence),
    ) -> Option<SilentSender> {
        let (slot, noticed_at) = (Some(block.indexed.block.stream), block.entered.end);
        let (sender, millis, address) = match fact {
            SenderFact::Silent {
                connection: ConnectionId(connection),
                resource: ResourceId(resource),
                millis,
            } => (
                SilentSender { connection, resource, since, slot, ..SilentSender::default() },
                millis,
                None,
            ),
            SenderFact::ForwarderSilent { link, millis, .. } => {
                let key = (link.address, link.is_sole.then_some(link.connection));
                let missing = self.forwarders.missing(key, since..noticed_at, Absence::Silent);
                let (connection, resource) = (link.connection.0, link.lowest.0);
                (SilentSender { connection, resource, slot, ..missing }, millis, Some(link.address))
            }
            _ => return None,
        };
        // A receiver that has failed goes on telling of the connections that its senders have long left.
        let has_left = faults.failures_of_senders()(&sender).is_some_and(|(failed_at, _)| {
            let moved_from = failed_at.plus(LOSS_MILLIS_MIN);
            match address {
                Some(address) => self.forwarders.noted_at(address) > Some(moved_from),
                None => {
                    u64::from(millis) > LOSS_MILLIS_MIN
                        || deliveries.has_left(
                            ResourceId(sender.resource),
                            block.indexed.block.stream,
                            failed_at,
                        )
                }
            }
        });
        (self.was_steady_until(fact, since) && !has_left).then_some(sender)
    }

    /// The forwarder at `address`, which has given an upload of so many `millis` up. If nothing else gets through, it is silent.
    fn interrupted(
        &self,
        address: SenderAddress,
        entered: &Range<LogicalTime>,
        millis: u64,
    ) -> SilentSender {
        let began_at = entered.start.minus(millis);
        self.forwarders.missing((address, None), began_at..entered.end, Absence::Interrupted)
    }

    /// Records which [forwarders] are overdue or back, by the time up to which all streams are indexed. Returns whether there was any.
    pub fn record_overdue(&mut self, cuts: &mut Cuts, deliveries: &SenderEvidence) -> bool {
        let (now, unheard_slots) = (cuts.indexed_until.logical, cuts.receivers.unheard_slots());
        self.forwarders.judged_at != Some(now)
            && forwarders::judge(
                &mut self.forwarders,
                (now, &unheard_slots),
                &mut cuts.faults,
                deliveries,
                cuts.outages.patience_millis(),
            )
    }

    /// How long before `time` a steady forwarder's request was refused for good, if that is recent.
    pub fn rejected_millis(&self, time: LogicalTime) -> Option<u64> {
        Some(time.since(self.forwarders.rejected_at?)).filter(|&it| it <= REMEMBERED_MILLIS)
    }

    /// By how much the sender is late for which traces wait at `time`, if there is one.
    pub fn late_millis(&self, time: LogicalTime) -> Option<u64> {
        let (noted_at, Lateness { millis, gap_millis, .. }) = self.last_lateness?;
        (time.since(noted_at) <= etg_senders::NOTED_AGAIN_MILLIS + gap_millis).then_some(millis)
    }

    /// By how much a steady sender is later than usual, if this `fact` of `block` says that.
    fn lateness(&self, fact: SenderFact, block: &BlockEntry) -> Option<Lateness> {
        if let SenderFact::Behind { millis, gap_millis } = fact {
            return Some(Lateness {
                millis: millis.into(),
                gap_millis: gap_millis.into(),
                is_queue: true,
            });
        }
        let (time, slot) = (block.entered.end, block.indexed.block.stream);
        let SenderFact::Late { sender, age_millis, gap_millis } = fact else { return None };
        let known = self.known.get(&sender)?;
        let millis = age_millis.saturating_sub(known.usual_age_millis?);
        // The sender cannot be behind what it has delivered before. Older spans are a replay, or come from another clock.
        let is_plausible = |&it: &u64| it <= time.since(known.steady_at) + STEADY_FOR_MILLIS;
        let millis = (millis > SenderFact::LATE_MILLIS_MIN).then_some(millis.unsigned_abs());
        // A receiver that gets only a sender's copies finds it late. But its own has had newer spans by then.
        let are_copies =
            |&it: &u64| !known.was_steady_at(slot) && known.prompt_at > Some(time.minus(it));
        let millis = millis.filter(|it| is_plausible(it) && !are_copies(it))?;
        Some(Lateness { millis, gap_millis: gap_millis.into(), is_queue: false })
    }

    /// Whether the sender was steady at this `time` whose silence `fact` tells of.
    fn was_steady_until(&self, fact: SenderFact, time: LogicalTime) -> bool {
        let (connection, resource) = match fact {
            SenderFact::ForwarderSilent { link, .. }
                if self.forwarders.was_steady((link.address, link.connection), time) =>
            {
                return true;
            }
            SenderFact::ForwarderSilent { link, resource, .. } => (link.connection, resource),
            SenderFact::Silent { connection, resource, .. } => (connection, resource),
            _ => return false,
        };
        let ids = [SenderId::Connection(connection), SenderId::Resource(resource)];
        ids.iter().any(|it| self.was_steady(it, time))
    }

    fn was_steady(&self, sender: &SenderId, time: LogicalTime) -> bool {
        let noted_at = self.known.get(sender).map(|it| it.noted_at).max(self.overflowed_at);
        noted_at.is_some_and(|it| time.since(it) <= STEADY_FOR_MILLIS)
    }

    fn forget_old(&mut self, time: LogicalTime) {
        if time.since(self.pruned_at) >= PRUNED_EVERY_MILLIS {
            let is_full = self.known.len() >= REMEMBERED_MAX;
            let kept_millis = if is_full { STEADY_FOR_MILLIS } else { REMEMBERED_MILLIS };
            self.known.retain(|_, it| time.since(it.noted_at) <= kept_millis);
            self.unheard.forget_old(time);
            self.forwarders.forget_old(time);
            self.pruned_at = time;
        }
    }
}

/// When a silence began that had lasted so many real `millis` when its notice `entered`.
///
/// A silence is noted within its first seconds. So a longer one's notice has been held up, as when all nodes were cut off. The logical
/// clock then leaves that time out.
fn silent_since(real_time: &RealTime, entered: &Range<LogicalTime>, millis: u32) -> LogicalTime {
    let millis = u64::from(millis);
    let began_at =
        real_time.millis_at(entered.end).saturating_sub(millis + entered.end.since(entered.start));
    let latest = millis.min(LOST_PROBE_MILLIS_MAX);
    let mut times = (latest..millis).step_by(500).map(|it| entered.start.minus(it));
    times.find(|&it| real_time.millis_at(it) <= began_at).unwrap_or(entered.start.minus(millis))
}

/// The resources that have come in `block`.
fn resources_in(block: &BlockEntry) -> impl Iterator<Item = ResourceId> {
    block.indexed.notices.iter().filter_map(|notice| match notice {
        Notice::Delivered(resource) | Notice::Opened(_, resource) => Some(*resource),
        _ => None,
    })
}

/// Tells whether a resource has come in `block`.
fn has_come_in(block: &BlockEntry) -> impl Fn(u32) -> bool {
    let delivered = std::cell::LazyCell::new(|| BTreeSet::from_iter(resources_in(block)));
    move |resource| delivered.contains(&ResourceId(resource))
}

fn facts_in(block: &BlockEntry) -> impl Iterator<Item = SenderFact> {
    block.indexed.notices.iter().filter_map(|notice| match notice {
        Notice::Sender(fact) => Some(*fact),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use etg_senders::{Failure, How, SenderModel, UnderWay};

    use super::*;
    use crate::exposing::tests::block_with;

    const REACH_MILLIS: u64 = 6_000;

    /// Makes the notice for the connection with this number.
    type NoticeOf = fn(u32) -> Notice;

    /// For how many milliseconds a trace waits that has entered at 100 s, and whether it is marked if it is released 2 s after that. Connections 0 to `count` are
    /// steady, and each has the `notices` at their seconds.
    fn fate(count: u32, notices: &[(u64, NoticeOf)]) -> (u64, bool) {
        fate_with_takeover(count, notices, None)
    }

    /// The same if a new planner takes over just before the notices of this second.
    #[allow(clippy::disallowed_methods, reason = "any instant will do")]
    fn fate_with_takeover(
        count: u32,
        notices: &[(u64, NoticeOf)],
        takeover: Option<u64>,
    ) -> (u64, bool) {
        let (mut senders, mut successor) = (SteadySenders::default(), SteadySenders::default());
        successor.replay(&block_with((1, 0, Notice::Delivered(ResourceId(0)))));
        let mut cuts = Cuts::resume(None, std::time::Instant::now());
        let steady =
            |it| Notice::Sender(SenderFact::Steady(SenderId::Connection(ConnectionId(it)), 0));
        for &(second, notice) in [(90, steady as NoticeOf)].iter().chain(notices) {
            let mut block = block_with((second, 0, notice(0)));
            block.indexed.notices = (0..count).map(notice).collect();
            if takeover == Some(second) {
                senders = std::mem::take(&mut successor);
            }
            successor.replay(&block);
            senders.add(&block, &mut cuts, &SenderEvidence::default(), REACH_MILLIS);
        }
        let outages = SenderModel::default().outages(&cuts.faults, REACH_MILLIS);
        let entered = LogicalTime(100_000);
        let deadline = outages.deadline(entered, REACH_MILLIS);
        let trace = UnderWay {
            during: entered..deadline.plus(2_000),
            error_after: entered,
            began_at_millis: None,
            do_clocks_agree: true,
        };
        (deadline.since(entered), outages.may_have_lost(&trace))
    }

    /// A resource is steady at slot 0, and comes there until the `last` second. At 130 s, slot 1 finds it 30 s late.
    #[test]
    #[allow(clippy::disallowed_methods, reason = "any instant will do")]
    fn old_spans_at_another_receiver_are_late_only_if_their_sender_has_left_its_own() {
        for (last, is_late) in [(130, false), (90, true)] {
            let (mut senders, sender) =
                (SteadySenders::default(), SenderId::Resource(ResourceId(1)));
            let mut cuts = Cuts::resume(None, std::time::Instant::now());
            let steady = (80, 0, Notice::Sender(SenderFact::Steady(sender, 0)));
            let deliveries =
                (90..=last).step_by(10).map(|it| (it, 0, Notice::Delivered(ResourceId(1))));
            let late =
                Notice::Sender(SenderFact::Late { sender, age_millis: 30_000, gap_millis: 500 });
            for notice in [steady].into_iter().chain(deliveries).chain([(130, 1, late)]) {
                senders.add(
                    &block_with(notice),
                    &mut cuts,
                    &SenderEvidence::default(),
                    REACH_MILLIS,
                );
            }
            assert_eq!(senders.late_millis(LogicalTime(130_000)).is_some(), is_late);
        }
    }

    /// Cuts have recorded a queue that is 30 s long at 100 s. Writes are slow, so a block has entered within 5 s from then.
    #[test]
    #[allow(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_sender_is_not_late_by_the_queue_for_which_its_receiver_was_holding_time_back() {
        let is_late = |held_millis: &[u32], millis| {
            let (mut senders, mut cuts) =
                (SteadySenders::default(), Cuts::resume(None, std::time::Instant::now()));
            cuts.faults.record_queue(LogicalTime(70_000)..LogicalTime(102_000));
            cuts.derive_outages(SenderModel::default(), REACH_MILLIS);
            let behind = Notice::Sender(SenderFact::Behind { millis, gap_millis: 100 });
            let mut block = block_with((105, 0, behind));
            block.entered.start = LogicalTime(100_000);
            let held = held_millis.iter().map(|&it| Notice::Sender(SenderFact::HeldBack(it)));
            block.indexed.notices.splice(..0, held);
            senders.add(&block, &mut cuts, &SenderEvidence::default(), REACH_MILLIS)
        };
        assert!(!is_late(&[33_000], 33_500));
        assert!(is_late(&[], 33_500), "its receiver is of an earlier release");
        assert!(is_late(&[31_000], 33_500), "it is later than the sender with the queue");
        assert!(is_late(&[33_000, 0], 33_500), "that queue has ended");
        assert!(is_late(&[50_000], 50_000), "no report has told of that queue");
    }

    fn silent(id: u32) -> Notice {
        let (connection, resource) = (ConnectionId(id), ResourceId(id));
        Notice::Sender(SenderFact::Silent { connection, resource, millis: 1_300 })
    }

    fn reachable<const MILLIS: u32>(id: u32) -> Notice {
        Notice::Sender(SenderFact::Reachable(ConnectionId(id), MILLIS))
    }

    #[test]
    fn a_lost_probe_delays_and_marks_nothing_once_the_next_is_answered() {
        assert_eq!(fate(1, &[(107, silent), (108, reachable::<2_300>)]), (REACH_MILLIS, false));
        assert_eq!(fate(1, &[(109, silent)]), (REACH_MILLIS, false), "it was due before");
        assert_eq!(fate(1, &[(107, silent), (111, reachable::<3_300>)]), (14_300, false));
        assert_eq!(fate(1, &[(107, silent), (111, reachable::<5_300>)]), (32_450, true));
        let unfollowed = |_| Notice::Sender(SenderFact::Unfollowed(1_300));
        assert_eq!(fate(1, &[(107, unfollowed)]), (REACH_MILLIS, false));
        let unfollowed = |_| Notice::Sender(SenderFact::Unfollowed(3_300));
        assert_eq!(fate(1, &[(107, unfollowed)]), (REACH_MILLIS, true));
    }

    #[test]
    fn a_silence_of_more_senders_than_plans_list_ends_as_that_of_a_few_does() {
        let moved = |id| Notice::Delivered(ResourceId(id));
        for end in [(109, reachable::<3_300> as NoticeOf), (120, moved)] {
            assert_eq!(fate(5_000, &[(107, silent), end]), fate(5, &[(107, silent), end]));
        }
    }

    #[test]
    fn also_if_each_is_noted_twice_or_the_leader_changes_but_not_while_one_is_unheard() {
        let notices = [(107, silent as NoticeOf), (108, silent), (111, reachable::<5_300>)];
        assert_eq!(fate(5_000, &notices), fate(5, &notices));
        assert_eq!(fate_with_takeover(5_000, &notices, Some(111)), fate(5, &notices));
        let all_but_one = |id: u32| reachable::<5_300>(id.min(4_998));
        let notices = [(107, silent as NoticeOf), (111, all_but_one)];
        assert_eq!(fate_with_takeover(5_000, &notices, Some(111)), fate(5, &notices[..1]));
    }

    #[test]
    #[allow(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_silence_does_not_begin_earlier_for_the_time_in_which_the_clock_has_stood_still() {
        let mut senders = SteadySenders::default();
        let mut cuts = Cuts::resume(None, std::time::Instant::now());
        let (connection, resource) = (ConnectionId(1), ResourceId(1));
        let steady = Notice::Sender(SenderFact::Steady(SenderId::Connection(connection), 0));
        senders.add(
            &block_with((90, 0, steady)),
            &mut cuts,
            &SenderEvidence::default(),
            REACH_MILLIS,
        );
        cuts.real_clock.real_time.add_pause(LogicalTime(105_500), 20_000);
        let silent = Notice::Sender(SenderFact::Silent { connection, resource, millis: 25_000 });
        senders.add(
            &block_with((106, 0, silent)),
            &mut cuts,
            &SenderEvidence::default(),
            REACH_MILLIS,
        );
        assert_eq!(cuts.faults.silent_millis(LogicalTime(110_000)), Some(10_300));
    }

    /// Until which second a trace waits that has entered at 100 s, as the planner knows it in each of these `seconds`. A Collector with
    /// resource 7 is noted from second 60 until `last_second`, and the receiver is restarted from 100 s to 101 s. `later` has the
    /// other notices, by their seconds.
    #[allow(clippy::disallowed_methods, reason = "any instant will do")]
    fn waits_after_a_restart(
        last_second: u64,
        later: &[(u64, Notice)],
        seconds: [u64; 2],
    ) -> [u64; 2] {
        let (mut senders, mut deliveries) = (SteadySenders::default(), SenderEvidence::default());
        let mut cuts = Cuts::resume(None, std::time::Instant::now());
        let failure = Failure {
            process: 1,
            address: Some(1),
            how: How::Failed,
            was_never_used: false,
            slot: Some(StreamId(0)),
            is_slot_taken: false,
            fails_tries_at_once: true,
            has_refused: false,
            has_grpc_senders: true,
            back: Some(LogicalTime(101_000)),
            relapsed_until: None,
            unseen_millis: 0,
            cut_off: None,
            loss: None,
        };
        let mut waits = Vec::new();
        for second in 60..=seconds[1] {
            if second == 102 {
                let during = LogicalTime(100_000)..LogicalTime(100_000);
                cuts.faults.record_failure(during, failure.clone(), 3_600_000, false);
            }
            let mut block = block_with((second, 0, Notice::Delivered(ResourceId(1))));
            let notices = &mut block.indexed.notices;
            notices.extend((second <= last_second && second % 2 == 0).then_some(collector(7)));
            notices.extend(later.iter().filter(|it| it.0 == second).map(|it| it.1));
            deliveries.add(&block);
            senders.add(&block, &mut cuts, &deliveries, REACH_MILLIS);
            cuts.indexed_until.logical = block.entered.end;
            senders.record_overdue(&mut cuts, &deliveries);
            let outages = SenderModel::default().outages(&cuts.faults, REACH_MILLIS);
            waits.push(outages.deadline(LogicalTime(100_000), REACH_MILLIS).0 / 1_000);
        }
        seconds.map(|it| waits[it as usize - 60])
    }

    fn collector(resource: u32) -> Notice {
        Notice::Sender(SenderFact::Collector(SenderAddress(9), ResourceId(resource)))
    }

    #[test]
    fn all_traces_wait_for_a_steady_collector_that_does_not_come_again_after_a_restart() {
        assert_eq!(waits_after_a_restart(100, &[], [119, 150]), [220, 220]);
        assert_eq!(waits_after_a_restart(100, &[(140, collector(8))], [119, 150]), [220, 191]);
    }

    #[test]
    fn also_if_the_receiver_had_just_found_it_silent() {
        let steady = SenderFact::Steady(SenderId::Connection(ConnectionId(7)), 0);
        let later = [
            (90, Notice::Sender(steady)),
            (100, silent(7)),
            (140, Notice::Delivered(ResourceId(7))),
            (140, collector(7)),
        ];
        assert_eq!(waits_after_a_restart(96, &later, [119, 150]), [216, 191]);
    }

    /// The notes of a Collector with `resource` on `connection`, in every second of these `seconds`.
    fn on_connection(connection: u32, resource: u32, seconds: Range<u64>) -> Vec<(u64, Notice)> {
        let (connection, resource) = (ConnectionId(connection), ResourceId(resource));
        let fact = SenderFact::CollectorConnection(SenderAddress(9), connection, resource);
        let notices = [collector(resource.0), Notice::Sender(fact), Notice::Delivered(resource)];
        seconds.flat_map(|second| notices.map(|it| (second, it))).collect()
    }

    #[test]
    fn also_if_another_collector_comes_again_from_the_same_address() {
        let other = [on_connection(2, 8, 60..100), on_connection(3, 8, 105..151)].concat();
        let waits = |own: &[Vec<(u64, Notice)>]| {
            waits_after_a_restart(0, &[&own.concat()[..], &other].concat(), [119, 150])
        };
        let before = on_connection(1, 7, 60..100);
        assert_eq!(waits(&[before.clone(), on_connection(4, 7, 140..151)]), [219, 191]);
        assert_eq!(waits(&[before.clone(), on_connection(4, 7, 109..151)]), [126; 2]);
        assert_eq!(waits(&[before, vec![(100, closed(1))]]), [126; 2], "it has exited");
        let passing = Vec::from_iter((60..100).map(|it| on_connection(1, it as u32, it..it + 1)));
        assert_eq!(waits(&passing), [126; 2], "none of its resources ever comes twice");
    }

    #[test]
    fn but_not_if_the_only_busy_pod_of_a_collector_with_its_own_address_ends_in_the_restart() {
        let after = on_connection(3, 8, 105..151);
        for before in [
            on_connection(1, 7, 60..100),
            [on_connection(1, 7, 60..100), on_connection(2, 7, 60..100)].concat(),
            [on_connection(2, 8, 60..70), on_connection(1, 7, 70..100)].concat(),
        ] {
            let notices = [before, after.clone()].concat();
            assert_eq!(waits_after_a_restart(0, &notices, [119, 150]), [126; 2]);
        }
    }

    #[test]
    fn nor_if_its_resources_may_have_come_without_being_remembered() {
        let notices = [
            on_connection(1, 7, 60..100),
            on_connection(2, 8, 60..100),
            on_connection(3, 8, 105..151),
            vec![(110, Notice::Sender(SenderFact::TooManyResources))],
        ];
        assert_eq!(waits_after_a_restart(0, &notices.concat(), [119, 150]), [126; 2]);
    }

    fn closed(connection: u32) -> Notice {
        Notice::Sender(SenderFact::CollectorClosed(SenderAddress(9), ConnectionId(connection)))
    }

    #[test]
    fn a_collector_that_has_closed_all_its_connections_just_before_a_restart_is_not_awaited() {
        let open = [on_connection(1, 7, 60..99), on_connection(2, 7, 60..99)].concat();
        let waits = |closing: &[(u64, Notice)]| {
            waits_after_a_restart(0, &[&open, closing].concat(), [119, 150])
        };
        assert_eq!(waits(&[(99, closed(1)), (99, closed(2))]), [126; 2]);
        assert_eq!(waits(&[(99, closed(1))]), [218; 2]);
    }

    #[test]
    fn but_not_for_one_that_has_retried_or_has_another_address_or_had_ceased_before() {
        let (address, connection, lowest) = (SenderAddress(10), ConnectionId(1), ResourceId(7));
        let link =
            ForwarderLink { address, connection, lowest, is_sole: false, is_balancer: false };
        let from_elsewhere =
            SenderFact::Forwarded { link, resource: lowest, age_millis: 0, is_first: true };
        for (last_second, later) in [
            (100, &[(109, collector(8))][..]),
            (100, &[(109, Notice::Sender(from_elsewhere))]),
            (94, &[]),
        ] {
            assert_eq!(
                waits_after_a_restart(last_second, later, [119, 150]),
                [126; 2],
                "{later:?}"
            );
        }
    }
}
