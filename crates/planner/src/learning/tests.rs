use std::ops::Range;

use etg_core::{Draw, Share};

use super::*;

/// The verdict after traces with so many answers each, which come so many seconds apart.
fn after(awaited: Awaited, seconds: u64, answers: &[&[u16]]) -> Option<Verdict> {
    let (signature, mut learner) = (Signature::new(awaited, [b"a", b"b"]), Learner::default());
    for (number, answers) in (0..).zip(answers.concat()) {
        let mut tallies = Tallies::default();
        tallies.add(signature, answers, Draw::Exhaustive, &Verdicts::NONE);
        tallies.add_reply(signature);
        learner.add(tallies, LogicalTime(number * seconds * 1_000));
    }
    learner.verdicts().of(signature)
}

#[test]
fn a_parent_is_excused_while_most_recent_traces_lack_it() {
    let verdict = |answers: &[&[u16]]| after(Awaited::Parent, 1, answers);
    assert_eq!([verdict(&[&[0; 9]]), verdict(&[&[0; 10]])], [None, Some(Verdict::Excused)]);
    assert_eq!(verdict(&[&[1; 3], &[0; 9]]), Some(Verdict::Rare));
    assert_eq!(verdict(&[&[1; 100], &[0; 30]]), Some(Verdict::Answered(1)));
    assert_eq!(verdict(&[&[1; 100], &[0; 50]]), Some(Verdict::Rare));
    assert_eq!(verdict(&[&[0; 100], &[1; 20]]), Some(Verdict::Answered(1)));
    assert_eq!(after(Awaited::Parent, 100, &[&[1], &[0; 1_000]]), Some(Verdict::Excused));
}

#[test]
fn a_peer_is_excused_only_if_it_has_not_answered_for_a_day() {
    let verdict = |seconds, answers: &[&[u16]]| after(Awaited::Callee, seconds, answers);
    assert_eq!(verdict(1, &[&[0; 10]]), Some(Verdict::Excused));
    assert_eq!(verdict(1, &[&[0; 10], &[1]]), Some(Verdict::Answered(1)));
    assert_eq!(verdict(1, &[&[1], &[0; 1_000]]), Some(Verdict::Answered(1)));
    assert_eq!(verdict(100, &[&[1], &[0; 1_000]]), Some(Verdict::Excused));
    assert_eq!(verdict(1, &[&[1; 8], &[0; 2]]), Some(Verdict::Usual));
}

#[test]
fn healthy_traces_alone_make_a_peer_usual() {
    let (peer, mut learner) = (Signature::new(Awaited::Callee, [b"a", b""]), Learner::default());
    let tally = Tally { sampled: Share { traces: 10, answered: 10 }, most: 1, ..Tally::default() };
    learner.add(Tallies([(peer, tally)].into()), LogicalTime(0));
    assert_eq!(learner.verdicts().of(peer), Some(Verdict::Usual));
}

#[test]
fn a_message_awaits_the_most_consumers_of_the_last_day() {
    let verdict = |seconds| after(Awaited::Consumer, seconds, &[&[1, 3, 2], &[1; 1_000]]);
    assert_eq!([1, 100].map(verdict), [3, 1].map(|it| Some(Verdict::Answered(it))));
}

#[test]
fn verdicts_that_lengthen_a_wait_outlast_any_crowd_of_endpoints() {
    let tally =
        |most| Tally { released: Share { traces: 10, answered: 10 }, most, ..Tally::default() };
    let [peer, queue] =
        [Awaited::Callee, Awaited::Consumer].map(|it| Signature::new(it, [b"a", b""]));
    let mut learner = Learner::default();
    let lessons = [(peer, tally(1)), (peer.behind(), tally(1)), (queue, tally(2))];
    learner.add(Tallies(lessons.into()), LogicalTime(0));
    for n in 1..2 * SIGNATURES_MAX as u32 {
        let endpoint = Signature::new(Awaited::Parent, [&n.to_le_bytes(), b""]);
        learner.add(Tallies([(endpoint, tally(1))].into()), LogicalTime(n.into()));
    }
    let verdicts = learner.verdicts();
    assert_eq!(
        [peer, queue].map(|it| verdicts.of(it)),
        [Verdict::Usual, Verdict::Answered(2)].map(Some)
    );
    assert!(verdicts.is_proxy(peer));
}

#[test]
fn beyond_the_cap_on_those_every_end_that_may_have_had_one_waits_for_a_day() {
    for (awaited, most, verdict) in
        [(Awaited::Callee, 1, Verdict::Usual), (Awaited::Consumer, 3, Verdict::Answered(3))]
    {
        let signature = |n: usize| Signature::new(awaited, [&n.to_le_bytes(), b""]);
        let tally =
            Tally { released: Share { traces: 10, answered: 10 }, most, ..Tally::default() };
        let mut learner = Learner::default();
        learner.add(
            Tallies((0..LENGTHENING_MAX).map(|n| (signature(n), tally)).collect()),
            LogicalTime(0),
        );
        assert_eq!(learner.verdicts().for_waiting(signature(usize::MAX)), None);
        learner.add(Tallies([(signature(LENGTHENING_MAX), tally)].into()), LogicalTime(1));
        let verdicts = learner.verdicts();
        assert!(verdicts.as_slice().len() <= LENGTHENING_MAX);
        assert!((0..=LENGTHENING_MAX).all(|n| verdicts.for_waiting(signature(n)) == Some(verdict)));
        learner.add(Tallies::default(), LogicalTime(ANSWERS_COUNT_MILLIS + 1));
        assert_eq!(learner.verdicts().for_waiting(signature(usize::MAX)), None);
    }
}

#[test]
fn a_flood_of_signatures_is_forgotten_and_takes_no_verdict_with_it() {
    let signature = |n: u32| Signature::new(Awaited::Parent, [&n.to_le_bytes(), b""]);
    let (mut learner, tally) = (Learner::default(), |traces| Tally {
        released: Share { traces, answered: 0 },
        drawn: Draw::CONFIRMING_WEIGHT,
        ..Tally::default()
    });
    for n in 0..3 * SIGNATURES_MAX as u32 {
        let tallies = Tallies([(signature(n), tally(if n == 0 { 10 } else { 1 }))].into());
        learner.add(tallies, LogicalTime(n.into()));
    }
    assert!(learner.signatures.len() <= SIGNATURES_MAX);
    assert_eq!(learner.verdicts().as_slice(), [(signature(0), Verdict::Excused)]);
}

/// One signature's lessons, each a second after the last.
struct Lessons {
    signature: Signature,
    learner: Learner,
    now: LogicalTime,
}

impl Lessons {
    fn new(awaited: Awaited) -> Self {
        let signature = Signature::new(awaited, [b"a", b""]);
        let learner = Learner { wait_millis: 66_000, ..Learner::default() };
        Self { signature, learner, now: LogicalTime(0) }
    }

    /// The verdict after `tally`.
    fn add(&mut self, tally: Tally) -> Option<Verdict> {
        self.now = self.now.plus(1_000);
        self.learner.add(Tallies([(self.signature, tally)].into()), self.now);
        self.learner.verdicts().of(self.signature)
    }

    /// The verdict after so many `traces` of the sample, of which so many were `answered`. The others are `vain` once they have waited.
    fn sample(&mut self, traces: u32, answered: u32, vain: u32) -> Option<Verdict> {
        let (sampled, most) = (Share { traces, answered }, (answered > 0).into());
        self.add(Tally { sampled, most, has_reply: true, in_vain: [0, vain], ..Tally::default() })
    }

    /// The verdict after so many failing `traces` have lacked the span of a call that got its reply.
    fn lack(&mut self, traces: u32) -> Option<Verdict> {
        let released = Share { traces, answered: 0 };
        self.add(Tally { released, has_reply: true, in_vain: [traces, 0], ..Tally::default() })
    }

    /// The verdict after so many failing `traces` were released, of which so many were `answered`.
    fn release(&mut self, traces: u32, answered: u32) -> Option<Verdict> {
        let (released, most) = (Share { traces, answered }, (answered > 0).into());
        self.add(Tally { released, most, has_reply: true, ..Tally::default() })
    }

    /// The same, if those answers were all prompt.
    fn release_promptly(&mut self, traces: u32, answered: u32) -> Option<Verdict> {
        let (released, most) = (Share { traces, answered }, (answered > 0).into());
        self.add(Tally { released, most, prompt_answers: answered, ..Tally::default() })
    }

    /// The verdict after late records have brought the spans of so many failing `traces`.
    fn answer_late(&mut self, traces: u32) -> Option<Verdict> {
        let mut tallies = Tallies::default();
        (0..traces).for_each(|_| tallies.add_late_answer(self.signature, 1));
        self.add(tallies.0[&self.signature])
    }

    fn come_late(&mut self) -> Option<Verdict> {
        self.add(Tally { most: 1, was_late: true, ..Tally::default() })
    }

    /// The verdict of a leader that has only the verdicts of this one, after one more trace.
    fn hand_over(&mut self) -> Option<Verdict> {
        let recalled = |it: &mut History| {
            *it = History::of(it.verdict.unwrap(), self.signature.awaited(), self.now)
        };
        self.learner.signatures.values_mut().for_each(recalled);
        self.sample(1, 1, 0)
    }
}

#[test]
fn no_number_of_traces_that_lack_a_usual_span_ends_their_mark_within_a_day() {
    let mut peer = Lessons::new(Awaited::Callee);
    assert_eq!(peer.sample(10, 10, 0), Some(Verdict::Usual));
    assert_eq!([peer.lack(9), peer.lack(1)], [Verdict::Usual, Verdict::Lossy].map(Some));
    assert_eq!([peer.lack(1_000), peer.sample(1_000, 0, 1_000)], [Some(Verdict::Lossy); 2]);
    assert_eq!(peer.hand_over(), Some(Verdict::Lossy));
    peer.sample(1_000, 1, 999);
    peer.lack(1_000);
    peer.now = peer.now.plus(ANSWERS_COUNT_MILLIS);
    assert_eq!(peer.sample(1_000, 1, 999), Some(Verdict::Answered(1)));
}

#[test]
fn one_late_span_brings_the_wait_back_for_ten_minutes() {
    let mut peer = Lessons::new(Awaited::Callee);
    assert_eq!(peer.sample(100, 81, 19), Some(Verdict::Lossy));
    assert_eq!(peer.come_late(), Some(Verdict::Usual));
    assert!(peer.learner.has_news());
    assert_eq!(peer.sample(100, 81, 19), Some(Verdict::Usual));
    peer.now = peer.now.plus(600_000);
    assert_eq!(peer.sample(100, 81, 19), Some(Verdict::Lossy));
}

#[test]
fn rare_losses_and_those_of_one_crash_do_not_end_the_wait_for_good() {
    let mut peer = Lessons::new(Awaited::Callee);
    assert!((0..100).all(|_| peer.sample(100, 99, 1) == Some(Verdict::Usual)));
    assert_eq!(peer.lack(50), Some(Verdict::Lossy));
    assert_eq!(peer.release(500, 500), Some(Verdict::Usual));
}

#[test]
fn waits_in_vain_count_for_a_day() {
    let mut peer = Lessons::new(Awaited::Callee);
    peer.sample(100, 100, 0);
    assert_eq!(peer.lack(25), Some(Verdict::Lossy));
    peer.now = peer.now.plus(3_600_000);
    assert_eq!(peer.release(10, 10), Some(Verdict::Lossy));
    peer.now = peer.now.plus(ANSWERS_COUNT_MILLIS);
    assert_eq!(peer.sample(1_000, 1_000, 0), Some(Verdict::Usual));
}

/// Each of 200 peers sends its span for 60% of the calls, at random. About one of them begins with ten in a row.
#[test]
fn peers_do_not_stay_usual_by_chance() {
    let is_usual = |number: &u64| {
        let (mut peer, mut verdict, mut held) = (Lessons::new(Awaited::Callee), None, Vec::new());
        for trace in 0..300u64 {
            let lot =
                Signature::new(Awaited::Callee, [&number.to_le_bytes(), &trace.to_le_bytes()]);
            let answered = u32::from(lot < Signature::of_hash(Awaited::Callee, (1 << 62) / 5 * 3));
            let is_held = answered == 0 && verdict == Some(Verdict::Usual);
            held.extend(is_held.then_some(trace + 55));
            let traces =
                u32::from(!is_held) + held.extract_if(.., |it| *it == trace).count() as u32;
            let (released, in_vain) = (Share { traces, answered }, [traces - answered, 0]);
            let most = answered as u16;
            verdict =
                peer.add(Tally { released, in_vain, most, has_reply: true, ..Tally::default() });
        }
        matches!(verdict, Some(Verdict::Usual | Verdict::Lossy))
    };
    let usual = (0..200).filter(is_usual).count();
    assert!(usual <= 4, "{usual} are usual");
}

#[test]
fn nor_does_one_whose_first_ten_traces_have_all_had_its_span() {
    let mut peer = Lessons::new(Awaited::Callee);
    peer.sample(10, 10, 0);
    let verdict = (0..100).map(|_| peer.sample(100, 60, 40)).fold(None, |_, last| last);
    assert!(!matches!(verdict, Some(Verdict::Usual | Verdict::Lossy)), "it is usual for a day");
}

#[test]
fn a_peer_that_has_surely_sent_most_spans_stays_usual_through_any_loss() {
    let mut peer = Lessons::new(Awaited::Callee);
    assert_eq!(peer.sample(200, 170, 0), Some(Verdict::Usual));
    assert_eq!(peer.sample(5_000, 0, 5_000), Some(Verdict::Lossy));
}

#[test]
fn one_late_follow_up_buys_ten_waits_and_no_mark_outlasts_them() {
    for (prompt, awaited) in [(35, Verdict::Slow), (85, Verdict::Usual)] {
        let mut work = Lessons::new(Awaited::FollowUp);
        work.sample(100, prompt, 0);
        for _ in 0..2 {
            assert_eq!(work.come_late(), Some(awaited));
            assert_eq!(work.add(Tally { begun_waits: 9, ..Tally::default() }), Some(awaited));
            work.sample(100, prompt, 0);
            let last = work.add(Tally { begun_waits: 1, ..Tally::default() });
            assert_eq!([last, work.lack(10)], [Some(Verdict::Answered(1)); 2]);
        }
    }
}

#[test]
fn a_burst_of_failures_ends_the_wait_for_work_that_is_often_late_only_once_it_was_in_vain() {
    let mut work = Lessons::new(Awaited::FollowUp);
    work.sample(100, 100, 0);
    work.add(Tally { most: 1, was_late: true, late_spans: 20, ..Tally::default() });
    assert_eq!(work.add(Tally { begun_waits: 5_000, ..Tally::default() }), Some(Verdict::Usual));
    assert_eq!([work.lack(199), work.lack(1)], [Verdict::Usual, Verdict::Answered(1)].map(Some));
}

#[test]
fn a_span_that_often_does_not_come_is_awaited_only_once_it_was_late() {
    for awaited in [Awaited::Callee, Awaited::FollowUp] {
        let mut often = Lessons::new(awaited);
        assert_eq!(often.sample(100, 40, 0), Some(Verdict::Answered(1)));
        assert_eq!([often.come_late(), often.hand_over()], [Some(Verdict::Slow); 2]);
        often.now = often.now.plus(600_000);
        assert_eq!(often.lack(10), Some(Verdict::Answered(1)));

        let mut seldom = Lessons::new(awaited);
        seldom.sample(100, 10, 0);
        assert_eq!(seldom.come_late(), Some(Verdict::Answered(1)));
    }
}

#[test]
fn a_follow_up_is_awaited_only_if_it_comes_late() {
    let mut work = Lessons::new(Awaited::FollowUp);
    assert_eq!(work.sample(10, 10, 0), Some(Verdict::Answered(1)));
    assert_eq!([work.come_late(), work.hand_over()], [Some(Verdict::Usual); 2]);
}

#[test]
fn a_local_parent_gets_a_verdict_only_once_a_trace_has_lacked_it() {
    let mut child = Lessons::new(Awaited::LocalParent);
    assert_eq!([child.sample(100, 100, 0), child.lack(50)], [None, Some(Verdict::Usual)]);
    assert_eq!(after(Awaited::LocalParent, 1, &[&[0; 10]]), Some(Verdict::Excused));
}

#[test]
fn a_crowd_of_peers_from_version_14_is_forgotten_and_a_few_are_kept() {
    let peer = |n: usize| Signature::new(Awaited::Callee, [&n.to_le_bytes(), b""]);
    let queue = (Signature::new(Awaited::Consumer, [b"a", b""]), Verdict::Answered(2));
    for (peers, kept) in [(200, 202), (LENGTHENING_MAX - 1, 1)] {
        let all = (0..peers).map(peer).chain([Signature::of_forgotten(Awaited::Callee)]);
        let all = all.map(|it| (it, Verdict::Usual)).chain([queue]);
        let history = |(it, verdict): (Signature, _)| {
            (it, History::of(verdict, it.awaited(), LogicalTime(0)))
        };
        let mut learner = Learner { signatures: all.map(history).collect(), ..Learner::default() };
        learner.forget_addresses();
        assert_eq!(learner.verdicts().as_slice().len(), kept);
    }
}

#[test]
fn failing_traces_do_not_speak_for_a_follow_up_that_the_sample_seldom_has() {
    let mut work = Lessons::new(Awaited::FollowUp);
    work.sample(100, 2, 0);
    let released = Share { traces: 20, answered: 20 };
    let tally = Tally { released, most: 1, was_late: true, ..Tally::default() };
    assert_eq!(work.add(tally), Some(Verdict::Answered(1)));
}

#[test]
fn no_wait_is_given_up_while_learning_is_put_off() {
    let mut peer = Lessons::new(Awaited::Callee);
    peer.sample(10, 10, 0);
    peer.learner.is_put_off = true;
    assert_eq!(peer.lack(50), Some(Verdict::Usual));
    peer.learner.is_put_off = false;
    assert_eq!(peer.lack(1), Some(Verdict::Lossy));
}

#[test]
fn a_slow_span_is_still_awaited_while_learning_is_put_off() {
    for awaited in [Awaited::Callee, Awaited::FollowUp] {
        let mut often = Lessons::new(awaited);
        often.sample(100, 40, 0);
        assert_eq!(often.come_late(), Some(Verdict::Slow));
        (often.now, often.learner.is_put_off) = (often.now.plus(600_000), true);
        assert_eq!(often.lack(10), Some(Verdict::Slow));
        often.learner.is_put_off = false;
        assert_eq!(often.lack(1), Some(Verdict::Answered(1)));
    }
}

#[test]
fn sampled_traces_that_have_failed_since_do_not_count_against_a_span() {
    let mut peer = Lessons::new(Awaited::Callee);
    assert_eq!(peer.sample(40, 20, 0), Some(Verdict::Answered(1)));
    assert_eq!(peer.add(Tally { retracted: 20, ..Tally::default() }), Some(Verdict::Usual));
}

/// Four failing traces in ten get the span late. Once it is awaited, only those are released for a whole hold.
#[test]
fn a_span_does_not_become_usual_because_the_traces_without_it_are_still_held() {
    for awaited in [Awaited::Callee, Awaited::FollowUp] {
        let mut often = Lessons::new(awaited);
        often.release(30, 0);
        assert_eq!(often.answer_late(12), Some(Verdict::Slow));
        assert!((0..60).all(|_| often.release(4, 4) == Some(Verdict::Slow)), "{awaited:?}");
        assert!((0..600).all(|_| often.release(10, 4) == Some(Verdict::Slow)), "{awaited:?}");
    }
}

#[test]
fn a_slow_span_that_all_failing_traces_have_becomes_usual() {
    for awaited in [Awaited::Callee, Awaited::FollowUp] {
        let mut always = Lessons::new(awaited);
        always.release(12, 0);
        always.answer_late(12);
        assert_eq!((0..70).map(|_| always.release(1, 1)).last(), Some(Some(Verdict::Usual)));
    }
}

#[test]
fn late_spans_of_a_burst_that_has_ended_do_not_make_their_kind_usual() {
    for awaited in [Awaited::Callee, Awaited::FollowUp] {
        let mut failing = Lessons::new(awaited);
        failing.release(1_000, 0);
        assert_eq!(failing.answer_late(50), Some(Verdict::Answered(1)));

        let mut healthy = Lessons::new(awaited);
        healthy.sample(2_000, 0, 0);
        healthy.sample(0, 200, 0);
        assert_eq!(healthy.come_late(), Some(Verdict::Answered(1)));
    }
}

#[test]
fn prompt_follow_ups_of_some_failing_traces_and_a_late_one_hold_no_others() {
    let mut work = Lessons::new(Awaited::FollowUp);
    work.release(100, 40);
    assert_eq!(work.answer_late(3), Some(Verdict::Answered(1)));
}

/// Each of 200 signatures has a prompt follow-up in half of its failing traces, at random, and has had a late one.
#[test]
fn no_follow_up_becomes_usual_by_chance() {
    for number in 0..200u64 {
        let mut work = Lessons::new(Awaited::FollowUp);
        work.come_late();
        for trace in 0..300u64 {
            let lot =
                Signature::new(Awaited::Callee, [&number.to_le_bytes(), &trace.to_le_bytes()]);
            let has_child = lot < Signature::of_hash(Awaited::Callee, 1 << 61);
            assert_ne!(
                work.release_promptly(1, has_child.into()),
                Some(Verdict::Usual),
                "{number}"
            );
        }
        assert_eq!(work.release_promptly(100, 50), Some(Verdict::Answered(1)), "{number}");
    }
    let mut always = Lessons::new(Awaited::FollowUp);
    always.come_late();
    assert_eq!(always.release(30, 30), Some(Verdict::Usual));
}

#[test]
fn a_follow_up_that_most_failing_traces_have_is_awaited_before_it_is_surely_usual() {
    let mut work = Lessons::new(Awaited::FollowUp);
    work.come_late();
    assert_eq!([9, 8].map(|it| work.release_promptly(10, it)), [Some(Verdict::Slow); 2]);
}

#[test]
fn a_follow_up_is_not_awaited_for_a_quarter_of_late_records_that_may_be_chance() {
    let verdict = |(traces, late)| {
        let mut work = Lessons::new(Awaited::FollowUp);
        work.release(traces, 0);
        work.answer_late(late) == Some(Verdict::Slow)
    };
    assert_eq!([(40, 11), (8, 8), (400, 120)].map(verdict), [false, true, true]);
}

#[test]
fn a_new_leader_does_not_count_late_records_against_only_the_traces_that_it_has_seen() {
    let mut work = Lessons::new(Awaited::FollowUp);
    work.release(100, 0);
    assert_eq!([work.answer_late(10), work.hand_over()], [Some(Verdict::Answered(1)); 2]);
    work.release(20, 0);
    assert_eq!(work.answer_late(9), Some(Verdict::Answered(1)));
    assert_eq!(work.answer_late(11), Some(Verdict::Slow));
}

/// Four traces in ten have the follow-up. It is late for a while, and then in one trace of a hundred.
#[test]
fn a_follow_up_is_no_longer_awaited_once_waiting_brings_few() {
    let mut work = Lessons::new(Awaited::FollowUp);
    work.release(30, 0);
    assert_eq!(work.answer_late(12), Some(Verdict::Slow));
    let released = Share { traces: 100, answered: 40 };
    let tally = Tally { released, most: 1, was_late: true, ..Tally::default() };
    assert_eq!([work.add(tally), work.hand_over()], [Some(Verdict::Slow); 2]);
    let verdicts = (0..10).map(|_| work.add(Tally { prompt_answers: 39, ..tally }));
    assert_eq!(verdicts.last(), Some(Some(Verdict::Answered(1))));
}

/// A third of the calls still get a span. In each burst of failures, those traces are released first.
#[test]
fn awaiting_a_peer_does_not_keep_it_usual_for_ever() {
    let mut peer = Lessons::new(Awaited::Callee);
    assert_eq!(peer.release(10, 10), Some(Verdict::Usual));
    for _ in 0..25 {
        peer.now = peer.now.plus(3_600_000);
        peer.release(100, 100);
        peer.release(200, 0);
    }
    assert!(peer.sample(300, 100, 0) != Some(Verdict::Usual));
}

#[test]
fn a_span_does_not_become_usual_while_the_kept_traces_without_it_are_held() {
    let mut peer = Lessons::new(Awaited::Callee);
    peer.sample(30, 12, 0);
    assert_eq!(peer.come_late(), Some(Verdict::Slow));
    assert!((0..60).all(|_| peer.sample(4, 4, 0) == Some(Verdict::Slow)));
}

fn numbered(awaited: Awaited, number: usize) -> Signature {
    Signature::new(awaited, [&number.to_le_bytes(), b""])
}

/// Ten failing and ten healthy traces, of which so many were `answered`, some of them late.
fn ten_traces(answered: u32) -> Tally {
    let (share, most) = (Share { traces: 10, answered }, (answered > 0).into());
    Tally { released: share, sampled: share, most, was_late: answered > 0, ..Tally::default() }
}

fn teach(
    learner: &mut Learner,
    (awaited, numbers): (Awaited, Range<usize>),
    tally: Tally,
    at: u64,
) {
    learner.add(Tallies(numbers.map(|n| (numbered(awaited, n), tally)).collect()), LogicalTime(at));
}

/// Whether a trace that lacks the implied span of `signature` is marked.
fn marks(verdicts: &Verdicts, signature: Signature) -> bool {
    matches!(verdicts.for_waiting(signature), Some(Verdict::Usual | Verdict::Lossy))
}

#[test]
fn no_crowd_ends_the_mark_for_a_usual_span() {
    for awaited in [Awaited::Callee, Awaited::FollowUp] {
        let (mut learner, count) = (Learner::default(), 2 * LENGTHENING_MAX);
        let slow = Tally { sampled: Share { traces: 30, answered: 10 }, ..ten_traces(3) };
        teach(&mut learner, (awaited, 0..10), ten_traces(10), 0);
        teach(&mut learner, (awaited, 10..count), slow, 1);
        teach(&mut learner, (Awaited::Parent, 0..count), ten_traces(10), 2);
        // One comes back with a pod that loses its spans, and so seems merely slow.
        teach(&mut learner, (awaited, 0..1), slow, 3);
        let verdicts = learner.verdicts();
        assert!(verdicts.as_slice().len() <= VERDICTS_MAX + LENGTHENING_MAX);
        assert!((0..10).all(|n| marks(&verdicts, numbered(awaited, n))), "{awaited:?}");
    }
}

#[test]
fn calls_stop_waiting_for_forgotten_peers_once_that_is_in_vain() {
    let (mut learner, count) = (Learner::default(), LENGTHENING_MAX + 1);
    teach(&mut learner, (Awaited::Callee, 0..count), ten_traces(10), 0);
    let stranger =
        |learner: &Learner| learner.verdicts().for_waiting(numbered(Awaited::Callee, !0));
    assert_eq!(stranger(&learner), Some(Verdict::Usual));
    let lack = Tally { released: Share::of_one(0), in_vain: [1, 0], ..Tally::default() };
    teach(&mut learner, (Awaited::Callee, count..count + 10), lack, 1);
    assert_eq!(stranger(&learner), Some(Verdict::Lossy));
    learner.add(Tallies::default(), LogicalTime(700_000));
    assert_eq!(stranger(&learner), Some(Verdict::Usual));
}

#[test]
fn a_crowd_of_peers_makes_no_message_wait_and_no_peer_a_proxy() {
    let mut learner = Learner::default();
    teach(&mut learner, (Awaited::Consumer, 0..1), Tally { most: 2, ..ten_traces(10) }, 0);
    teach(&mut learner, (Awaited::Behind, 0..1), ten_traces(10), 0);
    teach(&mut learner, (Awaited::Callee, 0..2 * LENGTHENING_MAX), ten_traces(10), 1);
    let verdicts = learner.verdicts();
    assert_eq!(verdicts.for_waiting(numbered(Awaited::Consumer, 1)), None);
    assert!(!verdicts.is_proxy(numbered(Awaited::Callee, 1)));
}

#[test]
fn a_crowd_of_endpoints_with_parents_takes_no_excuse_from_the_plans() {
    let (mut learner, count) = (Learner::default(), 2 * VERDICTS_MAX);
    teach(&mut learner, (Awaited::Parent, 0..count), ten_traces(0), 0);
    teach(&mut learner, (Awaited::Parent, count..2 * count), ten_traces(10), 1);
    let verdicts = learner.verdicts();
    assert!(
        (0..count).all(|n| verdicts.of(numbered(Awaited::Parent, n)).is_some_and(Verdict::excuses))
    );
}
