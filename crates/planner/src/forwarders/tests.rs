use std::ops::Range;

use etg_core::{ConnectionId, ForwarderLink, Notice, ResourceId, SenderAddress, SenderFact};
use etg_senders::{Failure, How, Return, SenderModel, UnderWay};

use super::overdue::has_ceased_with;
use super::*;
use crate::cuts::Cuts;
use crate::exposing::tests::block_with;
use crate::senders::SteadySenders;

const REACH_MILLIS: u64 = 6_000;
/// Most gateways forward this resource.
const POD: ResourceId = ResourceId(7);

/// One connection of a gateway.
#[derive(Clone, Copy)]
struct Link {
    address: u32,
    id: u32,
    slot: u32,
    is_sole: bool,
    is_balancer: bool,
    pod: ResourceId,
}

const FIRST: Link =
    Link { address: 1, id: 11, slot: 0, is_sole: true, is_balancer: false, pod: POD };
const SECOND: Link = Link { address: 2, id: 21, ..FIRST };

impl Link {
    fn next(self) -> Self {
        Self { id: self.id + 1, ..self }
    }

    fn noted(self) -> ForwarderLink {
        let Self { is_sole, is_balancer, .. } = self;
        let (address, connection) = (SenderAddress(self.address), ConnectionId(self.id));
        ForwarderLink { address, connection, lowest: self.pod, is_sole, is_balancer }
    }
}

/// What receivers note and suffer, by the second.
#[derive(Clone, Default)]
struct Story {
    model: SenderModel,
    notices: Vec<(u64, u32, Notice)>,
    failures: Vec<(u64, u32, How, Option<u64>)>,
    takeover: Option<u64>,
}

/// What becomes of a trace.
#[derive(Debug, PartialEq)]
struct Fate {
    waits_seconds: u64,
    is_marked: bool,
    /// Whether the log has what entered at 100 s, for an error that enters with the trace.
    keeps_log: bool,
}

const PROMPT: Fate = Fate { waits_seconds: 6, is_marked: false, keeps_log: false };

impl Story {
    /// The link delivers `during` these seconds, at first what is `age` seconds old.
    fn delivers_aged(mut self, link: Link, during: Range<u64>, age: u32) -> Self {
        for second in during.clone().step_by(2) {
            let is_first = second == during.start;
            let age_millis = if is_first { 1_000 * age } else { 0 };
            let fact = SenderFact::Forwarded {
                link: link.noted(),
                resource: link.pod,
                age_millis,
                is_first,
            };
            self.notices.extend(
                [Notice::Sender(fact), Notice::Delivered(POD)].map(|it| (second, link.slot, it)),
            );
        }
        self
    }

    fn delivers(self, link: Link, during: Range<u64>) -> Self {
        self.delivers_aged(link, during, 0)
    }

    fn notes(mut self, second: u64, link: Link, fact: SenderFact) -> Self {
        self.notices.push((second, link.slot, Notice::Sender(fact)));
        self
    }

    /// The link has delivered from 60 s on, and is silent from 100 s on.
    fn falls_silent(self, link: Link) -> Self {
        let silent =
            SenderFact::ForwarderSilent { link: link.noted(), resource: POD, millis: 1_000 };
        self.delivers(link, 60..101).notes(102, link, silent)
    }

    fn gets_reset(self, link: Link, second: u64, was_cut_off: bool) -> Self {
        let (connection, millis) = (ConnectionId(link.id), 1_000 * (second as u32 - 100));
        self.notes(second, link, SenderFact::Reset { connection, millis, was_cut_off })
    }

    fn gets_dismissed(self, link: Link) -> Self {
        let fact = SenderFact::Dismissed(SenderAddress(link.address), ConnectionId(link.id));
        self.delivers(link, 60..101).notes(100, link, fact)
    }

    fn breaks(self, link: Link) -> Self {
        let fact = SenderFact::Broken(SenderAddress(link.address), ConnectionId(link.id));
        self.delivers(link, 60..101).notes(100, link, fact)
    }

    fn fails(mut self, second: u64, slot: u32, back: Option<u64>) -> Self {
        self.failures.push((second, slot, How::Failed, back));
        self
    }

    /// Has the planner take in all up to the `last` second, and shows `look` the cuts after each.
    #[allow(clippy::disallowed_methods, reason = "any instant will do")]
    fn play(&self, last: u64, mut look: impl FnMut(u64, &Cuts) -> bool) {
        let mut cuts = Cuts::resume(None, std::time::Instant::now());
        let [mut senders, mut successor] = [(); 2].map(|()| SteadySenders::default());
        let mut deliveries = SenderEvidence::default();
        for second in 60..=last {
            if self.takeover == Some(second) {
                senders = std::mem::take(&mut successor);
            }
            for &(start, slot, how, back) in self.failures.iter().filter(|it| it.0 < second) {
                let back = back.filter(|&it| it <= second).map(time);
                let during = time(start)..back.unwrap_or(time(second));
                cuts.faults.record_failure(during, failure(slot, how, back), 3_600_000, false);
            }
            for &notice in self.notices.iter().filter(|it| it.0 == second) {
                let block = block_with(notice);
                deliveries.add(&block);
                senders.add(&block, &mut cuts, &deliveries, REACH_MILLIS);
                successor.replay(&block);
            }
            cuts.indexed_until.logical = time(second);
            senders.record_overdue(&mut cuts, &deliveries);
            cuts.derive_outages(self.model, REACH_MILLIS);
            if !look(second, &cuts) {
                break;
            }
        }
    }

    /// That of a trace which has entered at this second.
    fn fate(&self, entered: u64) -> Fate {
        let mut fate = None;
        self.play(entered + 400, |second, Cuts { outages, .. }| {
            let during = time(entered)..time(second);
            let trace = UnderWay {
                during,
                error_after: time(entered),
                began_at_millis: None,
                do_clocks_agree: true,
            };
            fate = (outages.deadline(time(entered), REACH_MILLIS) <= time(second)).then(|| Fate {
                waits_seconds: second - entered,
                is_marked: outages.may_have_lost(&trace),
                keeps_log: entered > 100
                    && outages.sent_at_the_earliest(time(entered), REACH_MILLIS) <= time(100),
            });
            fate.is_none()
        });
        fate.expect("it is never released")
    }

    /// The last second up to 900 in which a forwarder is listed as silent.
    fn missed_until(&self) -> Option<u64> {
        let mut last = None;
        self.play(900, |second, cuts| {
            last = last.max(cuts.faults.silent_senders().next().map(|_| second));
            true
        });
        last
    }
}

fn time(second: u64) -> LogicalTime {
    LogicalTime(1_000 * second)
}

fn failure(slot: u32, how: How, back: Option<LogicalTime>) -> Failure {
    Failure {
        process: slot.into(),
        address: Some(u64::from(slot) + 1),
        how,
        was_never_used: false,
        slot: Some(StreamId(slot)),
        is_slot_taken: false,
        fails_tries_at_once: true,
        has_refused: false,
        has_grpc_senders: true,
        back,
        relapsed_until: None,
        unseen_millis: 0,
        cut_off: None,
        loss: None,
    }
}

/// Two gateways: with their own addresses and with one, each on HTTP/2 and on HTTP/1.
fn pairs() -> impl Iterator<Item = (Link, Link)> {
    let pairs = [SECOND, Link { address: FIRST.address, ..SECOND }].map(|second| (FIRST, second));
    let with = move |is_sole| pairs.map(|(a, b)| (Link { is_sole, ..a }, Link { is_sole, ..b }));
    [true, false].into_iter().flat_map(with)
}

#[test]
fn another_gateway_with_the_same_pods_does_not_end_a_silence() {
    for (first, second) in pairs() {
        let story = Story::default()
            .falls_silent(first)
            .delivers(second, 60..150)
            .delivers(second.next(), 150..900);
        assert_eq!(story.fate(110), Fate { waits_seconds: 110, is_marked: true, keeps_log: true });
        assert_eq!(story.fate(600), Fate { waits_seconds: 6, is_marked: true, keeps_log: true });
        assert_eq!(story.missed_until(), Some(900));
    }
}

#[test]
fn nor_does_a_reset_but_only_the_gateways_own_delivery() {
    for (first, second) in pairs() {
        let story = Story::default()
            .falls_silent(first)
            .delivers(second, 60..900)
            .gets_reset(first, 120, false);
        assert_eq!(story.missed_until(), Some(900));
        for takeover in [None, Some(130)] {
            let story =
                Story { takeover, ..story.clone() }.delivers_aged(first.next(), 160..900, 60);
            assert_eq!((story.missed_until(), story.fate(110).waits_seconds), (Some(159), 101));
            assert_eq!(story.fate(220), PROMPT);
        }
    }
}

#[test]
fn a_gateway_with_its_own_address_is_back_without_a_queue_too() {
    for (first, second) in pairs().filter(|it| it.0.address != it.1.address) {
        let story = Story::default().falls_silent(first).delivers(second, 60..900);
        assert_eq!(story.delivers(first.next(), 160..900).missed_until(), Some(159));
    }
}

#[test]
fn one_that_comes_from_another_address_must_bring_its_queue() {
    for is_sole in [true, false] {
        let story = Story::default().falls_silent(Link { is_sole, ..FIRST });
        let missed_until = |age| {
            story.clone().delivers_aged(Link { is_sole, ..SECOND }, 160..900, age).missed_until()
        };
        assert_eq!([missed_until(60), missed_until(0)], [Some(159), Some(900)]);
    }
}

#[test]
fn a_pool_that_has_only_lost_one_connection_is_back_with_its_next_request() {
    let first = Link { is_sole: false, ..FIRST };
    let story = Story::default().falls_silent(first).delivers(first.next(), 60..900);
    assert_eq!(story.gets_reset(first, 110, true).missed_until(), Some(109));
}

#[test]
fn a_reset_late_in_the_lease_leaves_time_for_the_channel_to_connect() {
    let story = Story::default().falls_silent(FIRST).gets_reset(FIRST, 212, true);
    assert_eq!(story.clone().fate(110).waits_seconds, 232);
    assert_eq!(story.delivers_aged(FIRST.next(), 270..900, 170).fate(110).waits_seconds, 211);
}

#[test]
fn so_does_the_return_of_the_receiver_at_which_a_gateway_is_stuck() {
    let story = Story::default().fails(100, 0, Some(182)).delivers(FIRST, 60..101);
    assert_eq!(story.delivers_aged(FIRST.next(), 240..900, 140).fate(110).waits_seconds, 181);
}

#[test]
fn a_gateway_that_does_not_come_again_after_a_restart_is_missed_beside_one_that_does() {
    let by_balancer = |link| Link { address: 1, is_balancer: true, ..link };
    let apart = (by_balancer(FIRST), by_balancer(Link { slot: 1, ..SECOND }));
    for (first, second) in
        pairs().filter(|it| it.0.is_sole || it.0.address != it.1.address).chain([apart])
    {
        let story = Story::default().fails(100, 0, Some(101)).delivers(first, 60..101);
        let story = match second.slot {
            0 => story.delivers(second, 60..101).delivers_aged(second.next(), 108..900, 8),
            _ => story.delivers(second, 60..900),
        };
        for takeover in [None, Some(110), Some(250)] {
            let story = Story { takeover, ..story.clone() };
            assert_eq!(story.missed_until(), Some(900));
            assert_eq!(
                story.clone().delivers_aged(first.next(), 260..900, 160).missed_until(),
                Some(259)
            );
            assert_eq!(story.delivers(first.next(), 108..900).missed_until(), None);
        }
    }
}

/// Both have the same address and the same pods, and one connection in use. The first is cut off as their receiver restarts, unless it `is_back`.
fn two_pools_at_a_restart(is_back: bool) -> Story {
    let (first, second) = pairs().last().expect("there are four");
    let story = Story::default()
        .fails(100, 0, Some(101))
        .delivers(first, 60..101)
        .delivers(second, 60..101);
    story
        .delivers_aged(second.next(), 108..900, 8)
        .delivers(first.next(), 108..900 * u64::from(is_back))
}

#[test]
fn the_log_is_kept_if_an_address_has_fewer_connections_after_a_restart() {
    assert!(two_pools_at_a_restart(false).fate(600).keeps_log);
    assert_eq!(two_pools_at_a_restart(true).fate(600), PROMPT);
    let late = Link { is_sole: false, ..FIRST.next() };
    let rested = two_pools_at_a_restart(false).delivers(late, 140..900);
    assert!(rested.fate(140).keeps_log && rested.fate(600) == PROMPT);
}

#[test]
fn two_pools_with_one_address_and_the_same_pods_are_told_apart_after_a_restart() {
    assert!(two_pools_at_a_restart(false).fate(150).is_marked, "nothing waits for the first");
}

#[test]
fn the_retries_of_another_pool_after_a_later_fault_do_not_end_a_silence() {
    let (first, second) = pairs().last().expect("there are four");
    let story =
        Story::default().falls_silent(first).delivers(second, 60..106).fails(105, 0, Some(106));
    let story = story.delivers_aged(second.next(), 112..900, 7);
    assert_eq!(story.missed_until(), Some(900));
    assert_eq!(story.delivers_aged(first.next(), 160..900, 60).missed_until(), Some(159));
}

#[test]
fn a_paused_receiver_keeps_a_gateway_missing_only_until_it_wakes_and_only_if_that_has_stayed() {
    let paused = Story::default().fails(100, 0, Some(130)).delivers(FIRST, 60..101);
    let fact = SenderFact::Forwarded {
        link: FIRST.noted(),
        resource: POD,
        age_millis: 30_000,
        is_first: false,
    };
    let woken = paused.notes(130, FIRST, fact);
    let stayed =
        (132..900).step_by(2).fold(woken.clone(), |it, second| it.notes(second, FIRST, fact));
    assert_eq!(stayed.missed_until(), Some(129));
    assert_eq!(woken.delivers(Link { slot: 1, ..FIRST.next() }, 108..900).missed_until(), None);
}

#[test]
fn a_gateway_that_stays_at_a_dead_receiver_is_awaited_and_marks_traces_for_the_patience() {
    for (first, second) in pairs().filter(|it| it.0.address != it.1.address) {
        let story = Story::default().fails(100, 0, None).delivers(first, 60..101);
        let story = story.delivers(second, 60..101).delivers_aged(
            Link { slot: 1, ..second.next() },
            108..900,
            8,
        );
        assert_eq!(story.fate(101).waits_seconds, 118);
        assert!(story.fate(800).is_marked && story.fate(800).keeps_log);

        let model = SenderModel { failover_millis: Some(10_000), ..SenderModel::default() };
        let declared = Story { model, ..story.clone() };
        assert!(declared.fate(101).waits_seconds <= 35);
        assert_eq!(declared.fate(160), Fate { keeps_log: true, ..PROMPT });

        let without = Story::default().fails(100, 0, None);
        let retried = story.delivers_aged(Link { slot: 1, ..first.next() }, 118..900, 18);
        assert_eq!(
            retried.fate(101),
            without.fate(101),
            "its first retry adds to the failure's wait"
        );
    }
}

#[test]
fn a_collector_that_spreads_its_requests_is_not_missed_at_the_receiver_that_it_has_left() {
    let other = Link { slot: 1, ..FIRST.next() };
    let spreading = Story::default().delivers(other, 60..900);
    assert_eq!(spreading.clone().gets_dismissed(FIRST).missed_until(), None);
    for back in [None, Some(101)] {
        assert_eq!(
            spreading.clone().delivers(FIRST, 60..101).fails(100, 0, back).missed_until(),
            None
        );
    }
}

#[test]
fn a_gateway_whose_connection_breaks_is_awaited_until_it_has_another() {
    for first in [FIRST, Link { is_sole: false, ..FIRST }] {
        let story = Story::default().breaks(first);
        let beside = story.clone().delivers(SECOND, 60..900);
        assert_eq!(beside.delivers_aged(first.next(), 140..900, 40).fate(100).waits_seconds, 91);
        let elsewhere = Link { slot: 1, address: 3, ..first.next() };
        for (next, second) in [(first, 101), (first.next(), 100), (elsewhere, 102)] {
            assert_eq!(story.clone().delivers(next, second..900).missed_until(), None);
        }
    }
}

#[test]
fn one_that_is_only_asked_to_reconnect_delays_and_marks_nothing_but_keeps_the_log() {
    for (first, second) in pairs().filter(|it| it.0.is_sole) {
        let (second, mut story) =
            (Link { pod: ResourceId(8), ..second }, Story::default().gets_dismissed(first));
        // The other is asked every 30 s, and reconnects at once.
        for round in 0..28 {
            let (link, from) =
                (Link { id: second.id + round, ..second }, 60 + 30 * u64::from(round));
            let fact = SenderFact::Dismissed(SenderAddress(link.address), ConnectionId(link.id));
            story = story.delivers(link, from..from + 30).notes(from + 30, link, fact);
        }
        for entered in [101, 125, 300] {
            assert_eq!(story.fate(entered), Fate { keeps_log: true, ..PROMPT });
        }
        assert_eq!(story.fate(800), PROMPT);
    }
}

#[test]
fn a_gateway_that_is_asked_to_reconnect_and_is_then_cut_off_leaves_no_unmarked_partial_trace() {
    let story = Story::default().gets_dismissed(FIRST).delivers_aged(FIRST.next(), 140..900, 40);
    assert!(story.fate(110).is_marked, "nothing waits for it");
}

#[test]
fn of_two_silent_gateways_behind_a_balancer_only_the_one_that_delivers_is_back() {
    for (is_sole, pod) in [(true, POD), (true, ResourceId(8)), (false, POD), (false, ResourceId(8))]
    {
        let first = Link { is_sole, is_balancer: true, ..FIRST };
        let second = Link { id: 21, pod, ..first };
        let story = Story::default()
            .falls_silent(second)
            .falls_silent(first)
            .gets_reset(second, 116, false);
        let story = story
            .delivers_aged(second.next(), 116..150, 15)
            .delivers(second.next().next(), 150..900);
        for takeover in [None, Some(130)] {
            let story = Story { takeover, ..story.clone() };
            assert!(story.fate(400).is_marked && story.fate(400).keeps_log);
            assert!(story.fate(110).waits_seconds == 110 || !is_sole && pod == POD);
        }
    }
}

/// The second comes back under the ID of its closed connection.
#[test]
fn a_new_leader_does_not_count_a_returned_gateway_again() {
    for pod in [POD, ResourceId(8)] {
        let second = Link { id: 21, pod, ..FIRST };
        let story = Story { takeover: Some(130), ..Story::default() }
            .falls_silent(FIRST)
            .falls_silent(second);
        let story = story.gets_reset(second, 116, false).delivers_aged(second, 116..900, 15);
        assert_eq!(story.missed_until(), Some(900));
    }
}

#[test]
fn a_pool_that_closes_its_silent_connection_and_opens_another_is_back_without_a_queue() {
    let (first, second) = pairs().last().expect("there are four");
    let story = Story::default().falls_silent(first).gets_reset(first, 108, false);
    let beside = story.clone().delivers(second, 60..900);
    assert_eq!(beside.delivers(first.next(), 110..900).missed_until(), Some(109));
    let reloaded = story.delivers(second, 60..108).delivers(second.next(), 108..900);
    assert_eq!(reloaded.missed_until(), Some(900));
}

#[test]
fn behind_a_balancer_no_older_connection_answers_for_a_gateway_whose_receiver_has_failed() {
    let first = Link { is_balancer: true, ..FIRST };
    let story = Story::default().fails(100, 0, None).delivers(first, 60..101);
    assert_eq!(
        story.delivers(Link { id: 21, slot: 1, ..first }, 60..900).missed_until(),
        Some(900)
    );
}

#[test]
fn gateways_that_are_replaced_one_by_one_are_not_missed_even_if_a_receiver_fails_then() {
    for (first, second) in pairs() {
        let closed =
            |it: Link| SenderFact::CollectorClosed(SenderAddress(it.address), ConnectionId(it.id));
        let story = Story::default().delivers(first, 60..99).notes(99, first, closed(first));
        let story = story.delivers(Link { slot: 1, ..second }, 96..900);
        assert_eq!(story.fate(100), PROMPT);
        for back in [None, Some(101)] {
            assert_eq!(story.clone().fails(100, 0, back).missed_until(), None);
        }
    }
}

#[test]
fn a_gateway_that_has_fallen_silent_with_its_receiver_and_has_moved_is_not_missed_again() {
    let first = Link { is_balancer: true, ..FIRST };
    let story = Story::default().fails(101, 0, Some(111)).falls_silent(first);
    assert_eq!(
        story.delivers(Link { slot: 1, ..first.next() }, 106..900).missed_until(),
        Some(105)
    );
}

#[test]
fn a_failed_receiver_does_not_make_the_connections_that_were_left_long_ago_count() {
    let silent = SenderFact::ForwarderSilent { link: FIRST.noted(), resource: POD, millis: 58_000 };
    let story = Story::default().fails(100, 0, Some(160)).delivers(FIRST, 60..101);
    let story = story
        .delivers_aged(Link { slot: 1, ..FIRST.next() }, 108..900, 8)
        .notes(160, FIRST, silent);
    assert_eq!(story.missed_until(), None);
}

#[test]
fn traces_wait_for_uploads_that_are_cut_short_and_are_marked_for_one_that_is_refused() {
    let (address, story) =
        (SenderAddress(FIRST.address), Story::default().delivers(FIRST, 60..101));
    let cut_short =
        |story: Story, second| story.notes(second, FIRST, SenderFact::CutShort(address, 3_000));
    let stuck = (104..200).step_by(3).fold(story.clone(), cut_short);
    assert_eq!(stuck.fate(101), Fate { waits_seconds: 119, is_marked: true, keeps_log: true });
    let overtaken = cut_short(story.clone().delivers(FIRST, 102..900), 104);
    assert_eq!((overtaken.fate(101).waits_seconds, overtaken.fate(140)), (28, PROMPT));

    let refused =
        |address| story.clone().notes(104, FIRST, SenderFact::Rejected(address)).fate(101);
    assert!(refused(address).is_marked);
    assert_eq!(refused(SenderAddress(9)), PROMPT, "that is a stranger");
}

fn ledger(seconds: &[u64]) -> Ledger {
    let mut ledger = Ledger::default();
    for &second in seconds {
        let block = block_with((second, 0, Notice::Delivered(POD)));
        ledger.add(SenderFact::Collector(SenderAddress(9), POD), &block);
    }
    ledger
}

/// Whether the `ledger` has a forwarder overdue at this `second`, if the receiver of `slot` reports lost replies.
fn is_overdue(ledger: &mut Ledger, second: u64, slot: u32) -> bool {
    let (faults, deliveries) = (&mut Faults::default(), &SenderEvidence::default());
    judge(ledger, (time(second), &[StreamId(slot)]), faults, deliveries, 3_600_000)
}

/// The second in which a Collector is overdue that is noted at slot 0 in these `seconds`, if the receiver of `slot` reports lost
/// replies from `reported_from` on.
fn overdue_at(seconds: &[u64], slot: u32, reported_from: u64) -> Option<u64> {
    let mut ledger = ledger(seconds);
    (reported_from..200).find(|&it| is_overdue(&mut ledger, it, slot))
}

#[test]
fn a_steady_collector_that_stays_with_a_receiver_whose_replies_are_lost_is_overdue_before_the_failover_ends()
 {
    let steady = [90, 92, 94, 96, 98, 100];
    assert_eq!(overdue_at(&steady, 0, 104), Some(112));
    assert_eq!(overdue_at(&[70, 75, 80, 100], 0, 104), Some(112), "losses have held it up before");
    assert_eq!(overdue_at(&[60, 80, 100], 0, 104), None, "it was never steady");
    assert_eq!(overdue_at(&steady, 1, 104), None, "it is idle at another receiver");
    assert_eq!(overdue_at(&steady, 0, 130), None, "the whole machine was cut off");
}

#[test]
fn also_if_a_stall_skips_the_seconds_in_which_that_is_judged() {
    let mut ledger = ledger(&[90, 95, 100]);
    assert_eq!([108, 130].map(|it| is_overdue(&mut ledger, it, 0)), [false, true]);
}

#[test]
fn a_collector_may_have_ceased_with_a_fault_late_in_its_longest_pause() {
    let fault =
        Return { away: time(107)..time(108), millis: 1_000, slot: None, retried_by: time(117) };
    let has_ceased =
        |seconds| has_ceased_with(&ledger(seconds).addresses[&SenderAddress(9)], &fault);
    assert!(has_ceased(&[89, 91, 98, 100]) && !has_ceased(&[94, 96, 98, 100]));
}
