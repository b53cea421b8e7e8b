//! What a store learns about the spans that never come, and about those that always do.

use std::ops::Range;

use etg_core::Doubt::{self, HoldExpired, NotAwaited};
use etg_rpc::protocol;
use etg_sim::Fault::{Crash, StoreUnsure};
use etg_sim::Host::Assembler;
use etg_sim::Role::{Call, Consumer, Internal, Message, Server};
use etg_sim::{Fault, Moment, Script, SdkSpan, Step, Trap, run, seconds};

use crate::hold::{busy, failed_root, store, timeout, with_short_retention};
use crate::marks::{marked, trace_of};

/// Adds the `trace` of each of the first twelve seconds.
fn taught_by(trace: impl Fn(f64) -> Vec<SdkSpan>) -> Script {
    (1..=12).fold(store().lookback_seconds(10.0), |script, at| script.sdk_trace(&trace(at.into())))
}

/// The script, and the same with a leader that is lost at 70 s, long after the plan that first had the verdicts.
fn with_and_without_takeover(script: Script) -> [Script; 2] {
    let script = busy(script, 90).true_clocks();
    [script.clone(), with_short_retention(script).fault(70.0.., Crash(Assembler(0)))]
}

/// A server span that fails, and whose caller's span enters at `caller_at`, if ever.
fn called(at: f64, caller_at: Option<f64>) -> Vec<SdkSpan> {
    let caller = caller_at.into_iter().fold(SdkSpan::new(Server), |it, at| it.enters(1, at));
    vec![caller, failed_root(at).child_of(0).of_shared_endpoint()]
}

/// A trace that fails, and whose call gets its reply.
fn replied(at: f64) -> Vec<SdkSpan> {
    vec![failed_root(at), SdkSpan::new(Call).child_of(0).enters(0, at)]
}

/// A call that times out, and whose server span comes long after the reach.
fn overrun(at: f64) -> Vec<SdkSpan> {
    [timeout(at), vec![SdkSpan::new(Server).child_of(1).enters(1, at + 8.0)]].concat()
}

/// Adds ten traces a second that are `healthy`, for a minute.
fn beside(script: Script, healthy: impl Fn(f64) -> Vec<SdkSpan>) -> Script {
    (1..600).fold(script, |it, n| it.sdk_trace(&healthy(f64::from(n) / 10.0)))
}

#[test]
fn a_caller_from_outside_is_awaited_until_ten_traces_have_lacked_it() {
    let script = taught_by(|at| called(at, None)).sdk_trace(&called(80.0, None));
    for script in with_and_without_takeover(script) {
        let marked = marked(&script.check(), HoldExpired);
        assert!(marked.starts_with(&Vec::from_iter(0..10)) && !marked.contains(&12), "{marked:?}");
    }
}

#[test]
fn an_endpoint_with_callers_inside_and_outside_goes_on_awaiting_them() {
    let script = taught_by(|at| called(at, None));
    let script = (13..25).map(f64::from).fold(script, |it, at| it.sdk_trace(&called(at, Some(at))));
    let record = script.sdk_trace(&called(60.0, Some(68.0))).true_clocks().check();
    assert_eq!(record.counts.late_spans, 0);
}

#[test]
fn a_peer_that_sends_no_spans_is_excused_until_it_sends_one() {
    let callee = |at| vec![SdkSpan::new(Server).child_of(1).enters(1, at)];
    let script = taught_by(replied).sdk_trace(&timeout(20.0));
    let script = script.sdk_trace(&[replied(30.0), callee(30.0)].concat());
    let script = script.sdk_trace(&[timeout(75.0), callee(85.0)].concat());
    for script in with_and_without_takeover(script) {
        let counts = script.check().counts;
        assert_eq!((counts.possibly_incomplete, counts.late_spans), (0, 0));
    }
}

#[test]
fn a_call_that_got_its_reply_awaits_a_peer_whose_exporter_has_stalled() {
    let trace = |at, callee_at| {
        let callee = SdkSpan::new(Server).child_of(1).enters(1, callee_at);
        vec![failed_root(at), SdkSpan::new(Call).child_of(0).enters(0, at), callee]
    };
    for script in
        with_and_without_takeover(taught_by(|at| trace(at, at)).sdk_trace(&trace(75.0, 85.0)))
    {
        assert_eq!(script.check().counts.late_spans, 0);
    }
}

/// The peer's spans are missing from 20 s on, so it is no longer awaited once those holds have run out, at about 52 s. The
/// traces of 40 s are held by then. One gets its span at 65 s, and the other leaves at the end of its hold, with a mark.
#[test]
fn a_held_trace_goes_on_awaiting_a_peer_that_has_ceased_to_be_usual() {
    let answered = |at, callee_at| {
        [replied(at), vec![SdkSpan::new(Server).child_of(1).enters(1, callee_at)]].concat()
    };
    let script = taught_by(|at| answered(at, at)).sdk_trace(&answered(40.0, 65.0));
    let script = script.sdk_trace(&replied(40.0));
    let script = (0..20).fold(script, |it, _| it.sdk_trace(&replied(20.0)));
    let record = busy(script, 90).true_clocks().check();
    assert_eq!(record.counts.late_spans, 0);
    assert_eq!(marked(&record, HoldExpired).len(), 21);
}

fn served_at(mut call: Vec<SdkSpan>, at: f64) -> Vec<SdkSpan> {
    call.push(SdkSpan::new(Server).child_of(1).enters(1, at));
    call
}

/// The first forty traces fail at a pod whose spans are lost, while the peer's other pods go on sending theirs.
#[test]
fn every_trace_that_lacks_the_span_of_a_failing_pod_is_marked_and_the_later_ones_are_prompt() {
    let script = (10..50).fold(store(), |it, n| it.sdk_trace(&replied(f64::from(n) * 1.5)));
    let script = (1..80).fold(script, |it, n| it.sdk_trace(&served_call(n.into())));
    for script in with_and_without_takeover(script.lookback_seconds(10.0)) {
        let record = script.check();
        let (expired, prompt) = (marked(&record, HoldExpired), marked(&record, NotAwaited));
        assert!(
            (0..40).all(|it| expired.contains(&it) || prompt.contains(&it)),
            "{expired:?} {prompt:?}"
        );
        assert!(expired.contains(&0) && prompt.contains(&39), "{expired:?} {prompt:?}");
    }
}

/// The waits of the first twenty have been in vain at about 50 s. The trace of 40 s stays held after that.
#[test]
fn a_trace_that_has_taken_its_hold_for_a_lossy_peer_says_so() {
    let script = taught_by(served_call).sdk_trace(&replied(40.0)).sdk_trace(&replied(60.0));
    let script = (0..20).fold(script, |it, _| it.sdk_trace(&replied(20.0)));
    let record = busy(script, 90).true_clocks().check();
    let (expired, prompt) = (marked(&record, HoldExpired), marked(&record, NotAwaited));
    assert!(expired.contains(&12) && !expired.contains(&13) && prompt.contains(&13), "{expired:?}");
}

/// The peer sends its span for every other call, so no trace waits for it.
#[test]
fn a_trace_whose_call_has_no_server_span_is_not_called_complete() {
    let trace = |at: u32| match at % 2 {
        0 => served_at(replied(at.into()), at.into()),
        _ => replied(at.into()),
    };
    let counts =
        (1..=40).fold(store(), |it, at| it.sdk_trace(&trace(at))).true_clocks().check().counts;
    assert_eq!((counts.traces, counts.open_ended, counts.possibly_incomplete), (40, 20, 0));
}

/// One healthy trace in five loses its server span. That of the second failing trace is late, and so is that of the third.
#[test]
fn healthy_traces_show_that_waiting_is_in_vain_until_one_span_is_late() {
    let script = store().lookback_seconds(20.0).sdk_trace(&replied(70.0));
    let script = [75.0, 100.0]
        .into_iter()
        .fold(script, |it, at| it.sdk_trace(&served_at(replied(at), at + 8.0)));
    let healthy =
        |n: u32| if n.is_multiple_of(5) { healthy_call } else { served_call }(f64::from(n) / 3.0);
    let record = (1..330).fold(script, |it, n| it.sdk_trace(&healthy(n))).true_clocks().check();
    assert_eq!((marked(&record, NotAwaited), record.counts.late_spans), (vec![0, 1], 1));
    assert_eq!(record.counts.possibly_incomplete, 2);
}

/// The sample sees the answers at once, and must not wait a hold to count the calls that have none.
#[test]
fn a_peer_that_sends_a_span_for_one_call_in_three_is_neither_awaited_nor_marked() {
    let script = [20.0, 70.0].into_iter().fold(store(), |it, at| it.sdk_trace(&replied(at)));
    let healthy =
        |n: u32| if n.is_multiple_of(3) { served_call } else { healthy_call }(f64::from(n) / 3.0);
    let record = (1..220).fold(script, |it, n| it.sdk_trace(&healthy(n))).true_clocks().check();
    assert_eq!(record.counts.possibly_incomplete, 0);
}

#[test]
fn a_message_awaits_its_second_consumer_group() {
    let trace = |at, second_at| {
        let consumer = |group, at| SdkSpan::new(Consumer).child_of(1).in_group(group).enters(1, at);
        let message = SdkSpan::new(Message).child_of(0).enters(0, at);
        vec![failed_root(at), message, consumer(1, at), consumer(2, second_at)]
    };
    for script in
        with_and_without_takeover(taught_by(|at| trace(at, at)).sdk_trace(&trace(75.0, 85.0)))
    {
        let counts = script.check().counts;
        assert_eq!((counts.possibly_incomplete, counts.late_spans), (0, 0));
    }
}

/// No failing trace has shown the span that comes 10 s late in the last one.
fn assert_healthy_traces_teach(beneath_root: impl Fn(f64, f64) -> Vec<SdkSpan>) {
    let healthy =
        |at| [vec![SdkSpan::new(Server).enters(0, at)], beneath_root(at, at + 1.5)].concat();
    let failing = [vec![failed_root(75.0)], beneath_root(75.0, 85.0)].concat();
    for script in with_and_without_takeover(taught_by(healthy).sdk_trace(&failing)) {
        let counts = script.check().counts;
        assert_eq!((counts.possibly_incomplete, counts.late_spans), (0, 0));
    }
}

#[test]
fn healthy_traces_teach_that_a_queue_has_two_groups() {
    assert_healthy_traces_teach(|at, second_at| {
        let consumer = |group, at| SdkSpan::new(Consumer).child_of(1).in_group(group).enters(1, at);
        vec![
            SdkSpan::new(Message).child_of(0).enters(0, at),
            consumer(1, at),
            consumer(2, second_at),
        ]
    });
}

#[test]
fn healthy_traces_teach_that_a_peer_usually_sends_its_span() {
    assert_healthy_traces_teach(|at, callee_at| {
        let callee = SdkSpan::new(Server).child_of(1).enters(1, callee_at);
        vec![SdkSpan::new(Call).child_of(0).enters(0, at), callee]
    });
}

/// The tenth trace is output at 40 s. The hold of the last would run out at 65 s, and no further span comes.
#[test]
fn a_held_trace_is_released_as_soon_as_its_open_end_is_excused() {
    let record =
        taught_by(|at| called(at, None)).sdk_trace(&called(35.0, None)).true_clocks().check();
    let all_read = record.progress.iter().find(|&&(_, bytes)| bytes == record.output.len());
    assert!(all_read.is_some_and(|&(at, _)| at < seconds(44.0)), "{:?}", record.progress);
}

/// The peer sends no spans at first. Afterwards it is only slow, and so is never seen within the reach.
#[test]
fn a_late_callee_revokes_the_excuse_of_its_peer() {
    let script = taught_by(replied).sdk_trace(&overrun(45.0)).sdk_trace(&overrun(75.0));
    for script in with_and_without_takeover(script) {
        assert_eq!(script.check().counts.late_spans, 1);
    }
}

#[test]
fn late_parents_revoke_the_excuse_of_their_endpoint() {
    let slow = |script: Script, at| script.sdk_trace(&called(at, Some(at + 8.0)));
    let script =
        (0..30).map(|n| 45.0 + 12.0 * f64::from(n)).fold(taught_by(|at| called(at, None)), slow);
    let late_spans = script.true_clocks().check().counts.late_spans;
    assert!((1..=8).contains(&late_spans), "{late_spans} parents were late");
}

/// The awaited span of the first twelve failing traces never comes. That of the next is `slow`. All the while, `healthy`
/// traces have theirs, which tells this from a span that is never sent.
fn assert_whole_or_marked_after_a_crash(
    crashed: impl Fn(f64) -> Vec<SdkSpan>,
    slow: &[SdkSpan],
    healthy: impl Fn(f64) -> Vec<SdkSpan>,
) {
    let record = beside(taught_by(crashed).sdk_trace(slow), healthy).true_clocks().check();
    let is_marked = Doubt::ALL.into_iter().any(|doubt| marked(&record, doubt).contains(&12));
    assert!(record.counts.late_spans == 0 || is_marked, "the trace is partial and has no mark");
}

#[test]
fn a_slow_callee_is_awaited_or_marked_after_its_peer_has_crashed() {
    let callee = |at| SdkSpan::new(Server).child_of(1).enters(1, at);
    let healthy = |at| {
        let call = SdkSpan::new(Call).child_of(0).enters(0, at);
        vec![SdkSpan::new(Server).enters(0, at), call, callee(at)]
    };
    let slow = [timeout(45.0), vec![callee(53.0)]].concat();
    assert_whole_or_marked_after_a_crash(timeout, &slow, healthy);
}

#[test]
fn a_slow_parent_is_awaited_or_marked_after_its_caller_has_crashed() {
    let healthy = |at| {
        let served = SdkSpan::new(Server).child_of(0).of_shared_endpoint().enters(0, at);
        vec![SdkSpan::new(Server).enters(1, at), served]
    };
    assert_whole_or_marked_after_a_crash(|at| called(at, None), &called(45.0, Some(53.0)), healthy);
}

#[test]
fn a_peer_that_has_only_ever_timed_out_is_awaited() {
    let script = taught_by(timeout).sdk_trace(&overrun(45.0)).true_clocks();
    assert_eq!(script.check().counts.late_spans, 0);
}

fn healthy_call(at: f64) -> Vec<SdkSpan> {
    vec![SdkSpan::new(Server).enters(0, at), SdkSpan::new(Call).child_of(0).enters(0, at)]
}

#[test]
fn a_peer_that_replies_only_in_healthy_traces_and_sends_no_spans_is_excused() {
    let script = beside(taught_by(timeout).sdk_trace(&timeout(50.0)), healthy_call);
    assert!(!marked(&script.true_clocks().check(), HoldExpired).contains(&12));
}

/// The peer replies, and is killed before it has exported the spans of the failing traces.
#[test]
fn a_peer_that_has_sent_spans_only_in_healthy_traces_is_awaited_through_a_takeover() {
    let served =
        |at| [healthy_call(at), vec![SdkSpan::new(Server).child_of(1).enters(1, at)]].concat();
    let script = (1..4).fold(taught_by(replied), |it, at| it.sdk_trace(&served(at.into())));
    for script in with_and_without_takeover(script.sdk_trace(&overrun(75.0))) {
        assert_eq!(script.check().counts.late_spans, 0);
    }
}

#[test]
fn a_parent_that_most_healthy_traces_have_is_awaited_however_many_failing_ones_lack_it() {
    let healthy = |at| {
        let served = SdkSpan::new(Server).child_of(0).of_shared_endpoint().enters(0, at);
        vec![SdkSpan::new(Server).enters(1, at), served]
    };
    let script = taught_by(|at| called(at, None)).sdk_trace(&called(45.0, Some(53.0)));
    assert_eq!(beside(script, healthy).true_clocks().check().counts.late_spans, 0);
}

#[test]
fn a_trace_without_a_parent_that_seldom_comes_is_prompt_and_marked() {
    let script = taught_by(|at| called(at, (at == 1.0).then_some(at)));
    for script in with_and_without_takeover(script.sdk_trace(&called(75.0, Some(83.0)))) {
        let record = script.check();
        assert!(marked(&record, NotAwaited).contains(&12));
        assert_eq!(record.counts.late_spans, 1);
    }
}

/// The streams are quiet from the last healthy trace until the leader is lost.
#[test]
fn a_parent_that_healthy_traces_had_is_awaited_by_a_new_leader() {
    let healthy = |at| {
        let served = SdkSpan::new(Server).child_of(0).of_shared_endpoint().enters(0, at);
        [SdkSpan::new(Server).enters(1, at), served]
    };
    let script = (1..6).fold(store(), |it, at| it.sdk_trace(&healthy(at.into())));
    let script = (30..70).fold(script, |it, at| it.sdk_trace(&called(at.into(), None)));
    let script = script.sdk_trace(&called(110.0, Some(118.0))).fault(25.0.., Crash(Assembler(0)));
    assert_eq!(script.lookback_seconds(60.0).true_clocks().check().counts.late_spans, 0);
}

#[test]
fn a_consumer_that_is_as_slow_in_healthy_traces_is_awaited_after_it_has_crashed() {
    let message = |at| SdkSpan::new(Message).child_of(0).enters(0, at);
    let consumer = |at| SdkSpan::new(Consumer).child_of(1).enters(1, at + 20.0);
    let script = taught_by(|at| vec![failed_root(at), message(at)]).lookback_seconds(60.0);
    let healthy = [SdkSpan::new(Server).enters(0, 1.0), message(1.0), consumer(1.0)];
    let script =
        script.sdk_trace(&healthy).sdk_trace(&[failed_root(50.0), message(50.0), consumer(50.0)]);
    assert_eq!(script.true_clocks().check().counts.late_spans, 0);
}

/// Just one of the healthy traces calls the peer.
#[test]
fn a_peer_that_the_sample_has_missed_is_awaited_or_marked_after_it_has_crashed() {
    let served =
        [healthy_call(5.0), vec![SdkSpan::new(Server).child_of(1).enters(1, 5.0)]].concat();
    let script = taught_by(replied).sdk_trace(&overrun(25.0)).sdk_trace(&served);
    let other = |n: u32| [SdkSpan::new(Server).enters(0, f64::from(n / 500) / 2.0)];
    let record = (0..12_000).fold(script, |it, n| it.sdk_trace(&other(n))).true_clocks().check();
    let is_marked = record.counts.possibly_incomplete > 0;
    assert!(record.counts.late_spans == 0 || is_marked, "the trace is partial and has no mark");
}

/// Adds a thousand traces a second that are `healthy`, for the first twelve seconds.
fn crowded(script: Script, healthy: impl Fn(f64) -> Vec<SdkSpan>) -> Script {
    (0..12_000).fold(script, |it, n| it.sdk_trace(&healthy(f64::from(n / 500) / 2.0)))
}

fn unrelated(at: f64) -> Vec<SdkSpan> {
    vec![SdkSpan::new(Server).enters(0, at)]
}

fn served_call(at: f64) -> Vec<SdkSpan> {
    [healthy_call(at), vec![SdkSpan::new(Server).child_of(1).enters(1, at)]].concat()
}

/// The trace after the first twelve is whole, or has the mark.
fn assert_whole_or_marked(script: Script) {
    let record = script.true_clocks().check();
    let is_marked = marked(&record, NotAwaited).contains(&12);
    assert!(record.counts.late_spans == 0 || is_marked, "the trace is partial and has no mark");
}

#[test]
fn a_caller_that_the_sample_has_missed_is_awaited_or_marked_by_a_new_leader_too() {
    let served = SdkSpan::new(Server).child_of(0).of_shared_endpoint().enters(0, 5.0);
    let script = taught_by(|at| called(at, None)).sdk_trace(&called(75.0, Some(83.0)));
    let script =
        crowded(script.sdk_trace(&[SdkSpan::new(Server).enters(1, 5.0), served]), unrelated);
    with_and_without_takeover(script).into_iter().for_each(assert_whole_or_marked);
}

#[test]
fn a_consumer_that_the_sample_has_missed_is_awaited_or_marked() {
    let message = |at| SdkSpan::new(Message).child_of(0).enters(0, at);
    let consumer = |at| SdkSpan::new(Consumer).child_of(1).enters(1, at);
    let script = taught_by(|at| vec![failed_root(at), message(at)])
        .sdk_trace(&[failed_root(60.0), message(60.0), consumer(68.0)])
        .sdk_trace(&[SdkSpan::new(Server).enters(0, 5.0), message(5.0), consumer(5.0)]);
    assert_whole_or_marked(crowded(script, unrelated));
}

#[test]
fn a_peer_that_crashes_after_the_traffic_has_ebbed_is_awaited_or_marked() {
    let script = store().lookback_seconds(10.0);
    let script = (150..162).fold(script, |it, at| it.sdk_trace(&replied(at.into())));
    let script = script.sdk_trace(&overrun(175.0)).sdk_trace(&served_call(5.0));
    assert_whole_or_marked(busy(crowded(script, unrelated), 180));
}

#[test]
fn a_peer_that_crashes_after_the_traffic_has_ebbed_and_the_assemblers_have_restarted_is_marked() {
    let script = store().lookback_seconds(10.0).nodes(2, 1).fault(20.0..23.0, Crash(Assembler(0)));
    let script = (30..42).fold(script, |it, at| it.sdk_trace(&replied(at.into())));
    let script = script.sdk_trace(&overrun(55.0)).sdk_trace(&served_call(5.0));
    assert_whole_or_marked(busy(crowded(script, unrelated), 60));
}

#[test]
fn a_peer_whose_silence_the_sample_has_confirmed_is_neither_awaited_nor_marked() {
    let script = crowded(taught_by(replied).sdk_trace(&timeout(75.0)), healthy_call);
    for script in with_and_without_takeover(script) {
        assert_eq!(script.check().counts.possibly_incomplete, 0);
    }
}

/// Beside other traffic, 800 healthy traces call the peer, and one in 40 of them has its server span. The sample meets
/// a few dozen of the calls. Which those are depends on the traces' IDs, so each run has others.
#[test]
fn a_peer_that_sends_a_span_in_a_small_share_of_its_calls_is_awaited_or_marked() {
    for first in 0..8 {
        let script = taught_by(replied).sdk_trace(&overrun(75.0));
        let script = (0..12_000).fold(script, |script, n| {
            let healthy = match n + first {
                n if n % 600 == 0 => served_call,
                n if n % 15 == 0 => healthy_call,
                _ => unrelated,
            };
            script.sdk_trace(&healthy(f64::from(n / 500) / 2.0))
        });
        assert_whole_or_marked(busy(script, 90));
    }
}

#[test]
fn a_peer_whose_healthy_traces_are_too_large_for_the_sample_is_awaited_or_marked() {
    let steps = vec![SdkSpan::new(Internal).child_of(0).enters(0, 0.5); 200];
    let callee = SdkSpan::new(Server).child_of(1).enters(0, 0.5);
    let large = [healthy_call(0.5), vec![callee], steps].concat();
    let script = taught_by(replied).sdk_trace(&overrun(75.0));
    let script = script.sdk_trace(&large).nodes(2, 1);
    assert_whole_or_marked(script.layout(|layout| layout.pace.block_bytes = 1 << 20));
}

/// The sample has room for about 12 s of the healthy traces, and their consumers take 25 s.
#[test]
fn a_slow_consumer_is_awaited_after_it_has_crashed_although_large_traces_fill_the_sample() {
    let message = |at| SdkSpan::new(Message).child_of(0).enters(0, at);
    let consumer = |at| SdkSpan::new(Consumer).child_of(1).enters(1, at + 25.0);
    let script = taught_by(|at| vec![failed_root(at), message(at)]).lookback_seconds(60.0);
    let script = script.sdk_trace(&[failed_root(60.0), message(60.0), consumer(60.0)]);
    let script = (1..400).map(|n| f64::from(n) / 5.0).fold(script, |script, at| {
        let steps = vec![SdkSpan::new(Internal).child_of(0).enters(0, at); 100];
        script.sdk_trace(&[unrelated(at), vec![message(at), consumer(at)], steps].concat())
    });
    let script = script.layout(|layout| layout.pace.block_bytes = 1 << 20);
    assert_eq!(script.ends_at(120.0).true_clocks().check().counts.late_spans, 0);
}

/// Of 12,000 healthy calls to the peer, one has a server span.
#[test]
fn a_peer_that_hardly_ever_sends_a_span_is_awaited_or_marked() {
    let script = taught_by(replied).sdk_trace(&overrun(75.0)).sdk_trace(&served_call(5.0));
    assert_whole_or_marked(busy(crowded(script, healthy_call), 90));
}

/// The one server span comes 10 s after its call, or 10 s before it.
#[test]
fn so_is_one_whose_span_is_far_from_its_call() {
    for (call_at, served_at) in [(1.0, 11.0), (11.0, 1.0)] {
        let callee = SdkSpan::new(Server).child_of(1).enters(1, served_at);
        let script = taught_by(replied).lookback_seconds(60.0).sdk_trace(&overrun(75.0));
        let script = script.sdk_trace(&[healthy_call(call_at), vec![callee]].concat());
        assert_whole_or_marked(busy(crowded(script, healthy_call), 90));
    }
}

/// Of 12,000 healthy messages, one has a consumer, which links to it from a trace of its own.
#[test]
fn a_consumer_that_hardly_ever_links_to_a_message_is_awaited_or_marked() {
    let message = |at| SdkSpan::new(Message).child_of(0).enters(0, at);
    let sent = |at| vec![SdkSpan::new(Server).enters(0, at), message(at)];
    let slow = SdkSpan::new(Consumer).child_of(1).enters(1, 83.0);
    let script = taught_by(|at| vec![failed_root(at), message(at)]);
    let script = script.sdk_trace(&[failed_root(75.0), message(75.0), slow]).sdk_trace(&sent(5.0));
    let script = script.sdk_trace(&[SdkSpan::new(Consumer).linked_to(13, 1).enters(1, 5.0)]);
    assert_whole_or_marked(busy(crowded(script, sent), 90));
}

/// As for the peer that hardly ever sends a span, but each trace has a server span like it, for a call to another peer.
#[test]
fn a_rare_span_of_a_common_endpoint_is_awaited_or_marked() {
    let two_calls = |at| {
        let call = SdkSpan::new(Call).to_silent_peer().child_of(0).enters(0, at);
        [healthy_call(at), vec![call, SdkSpan::new(Server).child_of(2).enters(0, at)]].concat()
    };
    let script = crowded(taught_by(replied).sdk_trace(&overrun(75.0)), two_calls);
    assert_whole_or_marked(busy(script.sdk_trace(&served_call(5.0)), 90));
}

#[test]
fn a_span_that_came_just_once_is_remembered_by_a_new_leader() {
    let after = |first: &[SdkSpan], crashed: fn(f64) -> Vec<SdkSpan>, slow: &[SdkSpan]| {
        let script = store().lookback_seconds(10.0).fault(20.0.., Crash(Assembler(0)));
        let script = (30..42).fold(script, |it, at| it.sdk_trace(&crashed(at.into())));
        assert_whole_or_marked(script.sdk_trace(slow).sdk_trace(first));
    };
    after(&served_call(1.0), replied, &overrun(55.0));
    after(&called(1.0, Some(1.0)), |at| called(at, None), &called(85.0, Some(93.0)));
}

/// Ten minutes after a takeover, a new excuse no longer gets its traces marked.
#[test]
fn a_single_answer_is_remembered_long_after_a_takeover() {
    let script = store().lookback_seconds(10.0).fault(20.0.., Crash(Assembler(0)));
    let script = script.sdk_trace(&unrelated(25.0));
    let script = (700..712).fold(script, |it, at| it.sdk_trace(&replied(at.into())));
    assert_whole_or_marked(script.sdk_trace(&overrun(725.0)).sdk_trace(&served_call(1.0)));
}

/// 600 small healthy traces lack the peer's span. After every 50th comes one that has it, and is `large`.
fn beside_large_traces(large: impl Fn(f64) -> Vec<SdkSpan>) -> Script {
    let script = beside(taught_by(replied).sdk_trace(&overrun(125.0)), healthy_call);
    let script = (0..12).fold(script, |it, n| it.sdk_trace(&large(f64::from(1 + 5 * n))));
    busy(script, 140).nodes(2, 1).true_clocks().layout(|layout| layout.pace.block_bytes = 1 << 22)
}

/// A healthy call, so many further `steps`, and then the span that is `last`.
fn call_with_steps(at: f64, steps: usize, last: SdkSpan) -> Vec<SdkSpan> {
    let steps = vec![SdkSpan::new(Internal).child_of(0).enters(0, at); steps];
    [healthy_call(at), steps, vec![last.enters(0, at)]].concat()
}

/// The usual checkers take too long for the largest traces.
fn assert_whole_or_marked_unchecked(script: &Script) {
    let record = run(&script.scenario());
    assert!(record.saw_end && record.panics == 0, "the work did not get done");
    let is_marked = marked(&record, NotAwaited).contains(&12);
    assert!(record.counts.late_spans == 0 || is_marked, "the trace is partial and has no mark");
}

#[test]
fn a_peer_that_sends_spans_only_in_large_traces_is_awaited() {
    let callee = || SdkSpan::new(Server).child_of(1);
    let record = beside_large_traces(|at| call_with_steps(at, 200, callee())).check();
    assert_eq!((record.counts.late_spans, record.counts.possibly_incomplete), (0, 0));
}

#[test]
fn a_peer_that_sends_spans_only_in_traces_too_large_to_keep_is_awaited_or_marked() {
    let callee = || SdkSpan::new(Server).child_of(1);
    assert_whole_or_marked_unchecked(&beside_large_traces(|at| {
        call_with_steps(at, 5_000, callee())
    }));
}

#[test]
fn a_peer_whose_spans_are_too_large_to_pull_is_awaited_or_marked() {
    let callee = || SdkSpan::new(Server).child_of(1).padded(200_000);
    assert_whole_or_marked_unchecked(&beside_large_traces(|at| call_with_steps(at, 0, callee())));
}

#[test]
fn large_traces_confirm_the_silence_of_a_peer() {
    let large = |at| call_with_steps(at, 200, SdkSpan::new(Internal).child_of(0));
    let script = taught_by(replied).sdk_trace(&timeout(75.0)).sdk_trace(&large(1.0));
    let script = script.nodes(2, 1).layout(|layout| layout.pace.block_bytes = 1 << 20);
    assert_eq!(script.true_clocks().check().counts.possibly_incomplete, 0);
}

/// The span of the first trace comes after the hold. That of the next eleven never does, and that of the last is `slow`.
fn assert_a_late_record_teaches(
    late: &[SdkSpan],
    crashed: fn(f64) -> Vec<SdkSpan>,
    slow: &[SdkSpan],
) {
    let script = store().lookback_seconds(60.0).sdk_trace(late);
    let script = (50..61).fold(script, |it, at| it.sdk_trace(&crashed(at.into())));
    let script = script.sdk_trace(slow).layout(|layout| layout.pace.block_bytes = 1 << 23);
    let record = script.true_clocks().check();
    let late_text = String::from_utf8_lossy(&record.late);
    let is_whole = late_text.lines().all(|line| line.is_empty() || trace_of(line) == 0);
    assert!(
        is_whole || marked(&record, NotAwaited).contains(&12),
        "the trace is partial and has no mark"
    );
}

#[test]
fn a_span_that_came_as_a_late_record_before_any_excuse_is_awaited_after_a_crash() {
    let callee = SdkSpan::new(Server).child_of(1).enters(1, 40.0);
    assert_a_late_record_teaches(&[timeout(1.0), vec![callee]].concat(), replied, &overrun(110.0));
    let crashed = |at| called(at, None);
    assert_a_late_record_teaches(&called(1.0, Some(40.0)), crashed, &called(110.0, Some(118.0)));
    let sent = |at| vec![failed_root(at), SdkSpan::new(Message).child_of(0).enters(0, at)];
    let consumed = |at, consumed_at| {
        [sent(at), vec![SdkSpan::new(Consumer).child_of(1).enters(1, consumed_at)]].concat()
    };
    assert_a_late_record_teaches(&consumed(1.0, 40.0), sent, &consumed(110.0, 118.0));
}

#[test]
fn a_late_record_teaches_whichever_call_it_answers() {
    let calls = vec![SdkSpan::new(Call).child_of(0).enters(0, 1.0); 9];
    let callee = SdkSpan::new(Server).child_of(5).enters(1, 40.0);
    let late = [vec![failed_root(1.0)], calls, vec![callee]].concat();
    assert_a_late_record_teaches(&late, replied, &overrun(110.0));
}

#[test]
fn a_late_record_teaches_however_large_it_is() {
    let callee = SdkSpan::new(Server).child_of(1).enters(1, 40.0);
    let steps = vec![SdkSpan::new(Internal).child_of(2).padded(50_000).enters(1, 40.0); 100];
    let late = [replied(1.0), vec![callee], steps].concat();
    assert_a_late_record_teaches(&late, replied, &overrun(110.0));
}

/// A message that one group consumes at once, and another 5 s later.
#[test]
fn a_consumer_group_that_has_come_only_as_a_late_record_is_awaited() {
    let trace = |at: f64| {
        let consumer = |group, at| SdkSpan::new(Consumer).child_of(1).in_group(group).enters(1, at);
        let message = SdkSpan::new(Message).child_of(0).enters(0, at);
        vec![failed_root(at), message, consumer(1, at), consumer(2, at + 5.0)]
    };
    let script = store().lookback_seconds(10.0).sdk_trace(&trace(1.0)).sdk_trace(&trace(75.0));
    for script in with_and_without_takeover(script) {
        let counts = script.check().counts;
        assert_eq!((counts.possibly_incomplete, counts.late_spans), (0, 1));
    }
}

#[test]
fn a_late_consumer_of_the_same_group_makes_no_message_await_a_second() {
    let consumer = |at| SdkSpan::new(Consumer).child_of(1).enters(1, at);
    let trace =
        |at| vec![failed_root(at), SdkSpan::new(Message).child_of(0).enters(0, at), consumer(at)];
    let script =
        store().lookback_seconds(10.0).sdk_trace(&[trace(1.0), vec![consumer(6.0)]].concat());
    let counts = script.sdk_trace(&trace(20.0)).true_clocks().check().counts;
    assert_eq!((counts.possibly_incomplete, counts.late_spans), (0, 1));
}

/// The peer's exporter is always 5 s behind.
#[test]
fn a_peer_whose_spans_have_all_been_late_records_is_awaited_for_a_call_that_got_its_reply() {
    let trace =
        |at| [replied(at), vec![SdkSpan::new(Server).child_of(1).enters(1, at + 5.0)]].concat();
    for script in with_and_without_takeover(taught_by(trace).sdk_trace(&trace(75.0))) {
        let record = script.check();
        let late = String::from_utf8_lossy(&record.late);
        assert!(late.lines().all(|line| line.is_empty() || trace_of(line) != 12), "it is partial");
    }
}

/// The one consumer that has ever come is a late record at about 53 s. The fault begins at each moment around then.
#[test]
fn an_answer_that_revokes_an_excuse_outlives_a_fault_at_any_moment() {
    let sent = |at| vec![failed_root(at), SdkSpan::new(Message).child_of(0).enters(0, at)];
    let consumed = |at, consumed_at| {
        [sent(at), vec![SdkSpan::new(Consumer).child_of(1).enters(1, consumed_at)]].concat()
    };
    let script = store().hold_seconds(15.0).lookback_seconds(60.0).nodes(2, 1).true_clocks();
    let script = (2..13).fold(script, |it, at| it.sdk_trace(&sent(at.into())));
    let script = script.sdk_trace(&consumed(150.0, 158.0));
    let assert_learned = |script: &Script, late_at: f64, during: Range<f64>, fault: Fault| {
        let script = script.clone().sdk_trace(&consumed(1.0, late_at));
        let record = script.fault(during.clone(), fault.clone()).check();
        assert_eq!(record.counts.late_spans, 1, "{fault:?} in {during:?} has lost the answer");
    };
    // New endpoints keep the verdicts changing, so that no change is stored at once.
    let served =
        |at| [unrelated(at), vec![SdkSpan::new(Server).child_of(0).failed().enters(0, at)]];
    let lively =
        (200..280).fold(script.clone(), |it, n| it.sdk_trace(&served(f64::from(n) / 5.0).concat()));
    for at in (0..16).map(|n| 52.0 + 0.25 * f64::from(n)) {
        assert_learned(&script, 50.75, at..at + 8.0, Crash(Assembler(0)));
        assert_learned(&script, 50.75, at - 4.0..at, StoreUnsure(script.hosts()));
        for delay in [2.7, 3.0] {
            assert_learned(&lively, at - delay, at..at + 8.0, Crash(Assembler(0)));
        }
    }
}

/// The one consumer is in a healthy trace, so no part has it, and the streams are quiet afterwards.
#[test]
fn an_answer_from_the_sample_is_stored_at_once() {
    let message = |at| SdkSpan::new(Message).child_of(0).enters(0, at);
    let consumer = |at| SdkSpan::new(Consumer).child_of(1).enters(1, at);
    let script = taught_by(|at| vec![failed_root(at), message(at)]).nodes(2, 1).true_clocks();
    let script = script.sdk_trace(&[failed_root(150.0), message(150.0), consumer(158.0)]);
    let script = script.sdk_trace(&[unrelated(60.0), vec![message(60.0), consumer(60.0)]].concat());
    assert_eq!(script.fault(64.0..68.0, Crash(Assembler(0))).check().counts.late_spans, 0);
}

/// One group consumes each message at once, a second 5 s later, and a third after 9 s.
#[test]
fn consumer_groups_in_different_late_records_add_up() {
    let trace = |at: f64| {
        let consumer = |group, at| SdkSpan::new(Consumer).child_of(1).in_group(group).enters(1, at);
        let message = SdkSpan::new(Message).child_of(0).enters(0, at);
        vec![
            failed_root(at),
            message,
            consumer(1, at),
            consumer(2, at + 5.0),
            consumer(3, at + 9.0),
        ]
    };
    let script = store().lookback_seconds(20.0).sdk_trace(&trace(1.0)).sdk_trace(&trace(75.0));
    for script in with_and_without_takeover(script) {
        assert_eq!(script.check().counts.late_spans, 2);
    }
}

#[test]
fn a_late_consumer_teaches_although_it_names_a_span_below_its_message() {
    let sent = |at| {
        let message = SdkSpan::new(Message).child_of(0).enters(0, at);
        vec![failed_root(at), message, SdkSpan::new(Internal).child_of(1).enters(0, at)]
    };
    let consumed = |at, consumed_at| {
        [sent(at), vec![SdkSpan::new(Consumer).child_of(2).enters(1, consumed_at)]].concat()
    };
    let script = store().lookback_seconds(60.0).sdk_trace(&consumed(1.0, 40.0));
    let script = (50..61).fold(script, |it, at| it.sdk_trace(&sent(at.into())));
    let record = run(&script.sdk_trace(&consumed(110.0, 118.0)).true_clocks().scenario());
    assert!(record.saw_end && record.panics == 0, "the work did not get done");
    assert_eq!(record.counts.late_spans, 1);
}

/// The peer is excused. Its span in one `healthy` trace is all that says to await it for the last failing one.
fn with_one_answer(healthy: &[SdkSpan]) -> Script {
    let script = taught_by(replied).lookback_seconds(60.0).nodes(1, 1);
    script.sdk_trace(&overrun(150.0)).sdk_trace(healthy)
}

/// A healthy call, and its server span in the other stream.
fn served_apart(call_at: f64, served_at: f64) -> Vec<SdkSpan> {
    [healthy_call(call_at), vec![SdkSpan::new(Server).child_of(1).enters(1, served_at)]].concat()
}

/// Kills the collector as it is first asked for a span of the second stream.
fn with_a_failing_pull(script: Script) -> Script {
    let fault_at = |moment: &Moment| match moment.step {
        Step::Serves(protocol::Call::Pull(pull)) => {
            pull.slices.iter().any(|it| it.block.stream.index() == 1).then_some(Crash(moment.host))
        }
        _ => None,
    };
    script.trap(Trap { fault_at, skip: 0, lasts: Some(seconds(1.0)) })
}

#[test]
fn a_look_at_a_rare_trace_that_fails_is_made_again() {
    let script = crowded(with_one_answer(&served_call(5.0)), healthy_call);
    assert_whole_or_marked(with_a_failing_pull(busy(script, 60)));
}

#[test]
fn a_sampled_trace_that_cannot_be_pulled_is_looked_at_later() {
    assert_whole_or_marked(with_a_failing_pull(with_one_answer(&served_call(60.0))));
}

#[test]
fn the_only_healthy_answer_survives_a_fault_whenever_it_begins() {
    let script = with_one_answer(&served_call(60.0));
    for at in (0..10).map(|n| 60.0 + 0.4 * f64::from(n)) {
        assert_whole_or_marked(script.clone().fault(at..at + 4.0, Crash(Assembler(0))));
        assert_whole_or_marked(script.clone().fault(at..at + 4.0, StoreUnsure(script.hosts())));
    }
}

/// The assembler is lost just after it has stored a part, so the tallies of that part reach no planner.
#[test]
fn the_only_healthy_answer_outlives_the_loss_of_any_reply() {
    let fault_at = |moment: &Moment| match moment.step {
        Step::Learns(etg_sim::Operation::Write, name) => {
            name.ends_with(".part").then_some(Crash(moment.host))
        }
        _ => None,
    };
    let script = (0..12).fold(store(), |it, _| it.sdk_trace(&replied(1.0)));
    let script = script.sdk_trace(&overrun(150.0)).sdk_trace(&served_call(60.0));
    for skip in 0..12 {
        let trap = Trap { fault_at, skip, lasts: Some(seconds(1.0)) };
        assert_whole_or_marked(script.clone().lookback_seconds(10.0).nodes(1, 1).trap(trap));
    }
}

#[test]
fn a_takeover_between_a_healthy_call_and_its_answer_does_not_hide_that() {
    for (call_at, served_at) in [(60.0, 80.0), (80.0, 60.0)] {
        let script = with_one_answer(&served_apart(call_at, served_at));
        assert_whole_or_marked(script.fault(70.0..71.0, Crash(Assembler(0))));
    }
}

/// The server span comes long before its call, and the table is saved and lost between the two looks at it.
#[test]
fn a_new_table_makes_the_looks_that_its_predecessor_had_left() {
    let script = crowded(with_one_answer(&served_apart(71.0, 61.0)), healthy_call);
    let script = busy(crowded(script, |at| healthy_call(at + 60.0)), 100);
    assert_whole_or_marked(script.fault(88.0..89.0, Crash(Assembler(0))));
}

/// The sample of the lost table had the call, which has left the lookback when its answer comes.
#[test]
fn a_takeover_hides_no_healthy_answer_that_comes_over_a_lookback_after_its_call() {
    let script = with_one_answer(&served_apart(60.0, 85.0)).lookback_seconds(10.0);
    assert_whole_or_marked(busy(script, 100).fault(75.0..76.0, Crash(Assembler(0))));
}

/// A root makes no example, so no look finds it.
#[test]
fn a_takeover_between_a_healthy_span_and_its_root_does_not_hide_that() {
    let child = SdkSpan::new(Server).child_of(0).of_shared_endpoint().enters(0, 60.0);
    let script = taught_by(|at| called(at, None)).lookback_seconds(100.0).nodes(1, 1);
    let script = script.sdk_trace(&called(150.0, Some(158.0)));
    let script = script.sdk_trace(&[SdkSpan::new(Server).enters(1, 80.0), child]);
    assert_whole_or_marked(busy(script, 100).fault(70.0..71.0, Crash(Assembler(0))));
}

/// The caller's exporter is 20 s behind from the start, in healthy and in failing traces.
#[test]
fn a_caller_that_is_slow_from_the_start_is_not_taken_to_be_outside() {
    let healthy = |at| {
        let served = SdkSpan::new(Server).child_of(0).of_shared_endpoint().enters(0, at);
        vec![SdkSpan::new(Server).enters(1, at + 20.0), served]
    };
    let script = beside(taught_by(|at| called(at, Some(at + 20.0))), healthy);
    let record = run(&script.lookback_seconds(60.0).true_clocks().scenario());
    assert_eq!((record.counts.traces, record.counts.late_spans), (12, 0));
}

/// The first sixty traces are marked, as their roots are longer than the lookback. A third of their calls have a server span.
#[test]
fn marked_traces_do_not_count_only_when_they_have_a_span() {
    let long = |n: u32| {
        let at = 20.0 + f64::from(n) / 2.0;
        let trace = vec![failed_root(at).lasts(15.0), SdkSpan::new(Call).child_of(0).enters(0, at)];
        if n.is_multiple_of(3) { served_at(trace, at) } else { trace }
    };
    let script = (0..60).fold(store().lookback_seconds(10.0), |it, n| it.sdk_trace(&long(n)));
    let record = script.sdk_trace(&replied(70.0)).ends_at(110.0).true_clocks().check();
    assert_eq!((record.counts.possibly_incomplete, marked(&record, HoldExpired)), (60, vec![]));
}
