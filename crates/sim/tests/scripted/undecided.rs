//! Traces whose own spans do not tell whether a further span is to come.

use etg_core::Doubt::{HoldExpired, NotAwaited};
use etg_sim::Fault::Crash;
use etg_sim::Host::Assembler;
use etg_sim::Role::{Call, Consumer, Message, Server, Timeout};
use etg_sim::{Record, Script, SdkSpan, run};

use crate::hold::{failed_root, store};
use crate::marks::marked;

/// A failing trace with this `call`, whose server span enters at `served_at`, if ever.
fn trace(at: f64, call: SdkSpan, served_at: Option<f64>) -> Vec<SdkSpan> {
    let server = served_at.map(|it| SdkSpan::new(Server).child_of(1).enters(1, it));
    [failed_root(at), call.child_of(0).enters(0, at)].into_iter().chain(server).collect()
}

fn unavailable(at: f64, served_at: Option<f64>) -> Vec<SdkSpan> {
    trace(at, SdkSpan::new(Call).unavailable(), served_at)
}

/// Adds these `traces`, and then a healthy one for each second, in which their peer sends its span.
fn beside_healthy_calls(traces: impl IntoIterator<Item = Vec<SdkSpan>>) -> Script {
    let healthy = (1..130).map(f64::from).map(|at| {
        let mut spans = trace(at, SdkSpan::new(Call), Some(at));
        spans[0] = SdkSpan::new(Server).enters(0, at);
        spans
    });
    let script = store().lookback_seconds(20.0);
    traces.into_iter().chain(healthy).fold(script, |it, spans| it.sdk_trace(&spans)).true_clocks()
}

/// The 503s of a load balancer, one in each second from 20 to 80 s.
fn turned_away() -> impl Iterator<Item = Vec<SdkSpan>> {
    (20..80).map(|at| unavailable(at.into(), None))
}

fn is_marked(record: &Record, trace: usize) -> bool {
    [HoldExpired, NotAwaited].into_iter().any(|it| marked(record, it).contains(&trace))
}

#[test]
fn the_late_span_of_a_usual_peer_is_awaited_after_each_of_its_503s() {
    let traces = (20..80).map(f64::from).map(|at| unavailable(at, Some(at + 8.0)));
    let counts = beside_healthy_calls(traces).check().counts;
    assert_eq!((counts.late_spans, counts.possibly_incomplete), (0, 0));
}

#[test]
fn the_503s_of_a_load_balancer_are_marked_and_the_later_ones_are_prompt() {
    let script = beside_healthy_calls(turned_away());
    for script in [script.clone(), script.fault(70.0..71.0, Crash(Assembler(0)))] {
        let record = script.check();
        assert!((0..60).all(|it| is_marked(&record, it)));
        let (expired, prompt) = (marked(&record, HoldExpired), marked(&record, NotAwaited));
        assert!(expired.contains(&0), "{expired:?}");
        assert!((50..60).all(|it| prompt.contains(&it) && !expired.contains(&it)), "{prompt:?}");
    }
}

#[test]
fn the_503s_of_a_load_balancer_do_not_end_the_wait_after_other_replies() {
    let late = trace(78.0, SdkSpan::new(Call), Some(86.0));
    let record = beside_healthy_calls([late].into_iter().chain(turned_away())).check();
    assert!(record.counts.late_spans == 0 && !is_marked(&record, 0));
}

#[test]
fn one_late_span_after_a_503_brings_the_wait_back() {
    let late = [85.0, 110.0].map(|at| unavailable(at, Some(at + 8.0)));
    let record = beside_healthy_calls(late.into_iter().chain(turned_away())).check();
    assert_eq!((is_marked(&record, 0), is_marked(&record, 1)), (true, false));
    assert_eq!(record.counts.late_spans, 1);
}

/// Until the second attempt's span comes, each trace looks like a whole one whose call had a single attempt.
#[test]
fn a_timeout_that_had_an_early_attempt_awaits_the_next_and_is_marked_without_it() {
    let early = SdkSpan::new(Server).child_of(1).lasts(0.3).enters(1, 4.0);
    for first in [early.clone(), early.failed()] {
        let retried = |second: SdkSpan| {
            let call = trace(5.0, SdkSpan::new(Timeout).failed().lasts(1.0), None);
            [call, vec![first.clone(), second.child_of(1).lasts(8.0)]].concat()
        };
        let (late, lost) = (SdkSpan::new(Server).enters(1, 13.0), SdkSpan::new(Server));
        let script = store().lookback_seconds(20.0).sdk_trace(&retried(late));
        // The checkers take a call with any server span for answered.
        let record = run(&script.sdk_trace(&retried(lost)).ends_at(60.0).scenario());
        assert_eq!((marked(&record, HoldExpired), record.counts.late_spans), (vec![1], 0));
    }
}

/// Both groups report within the message's trace, but as children of its root. In the last trace, the second group is slow.
#[test]
fn a_second_group_that_only_links_to_its_message_is_awaited_or_marked() {
    let script = (0..20).fold(store().lookback_seconds(20.0), |script, number| {
        let at = 2.0 * (number + 1) as f64;
        let consumer = |group, at| {
            SdkSpan::new(Consumer).child_of(0).linked_to(number, 1).in_group(group).enters(1, at)
        };
        let (message, delay) =
            (SdkSpan::new(Message).child_of(0).enters(0, at), if number == 19 { 8.0 } else { 0.0 });
        script.sdk_trace(&[failed_root(at), message, consumer(1, at), consumer(2, at + delay)])
    });
    let record = run(&script.true_clocks().ends_at(90.0).scenario());
    let is_whole = record.counts.late_spans == 0;
    assert!(is_whole || is_marked(&record, 19), "the trace is partial and has no mark");
}
