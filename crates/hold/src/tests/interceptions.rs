//! Calls that have failed without showing whether they have reached their peer.

use super::attempts::failing_with;
use super::proxies::{during, status};
use super::*;
use crate::Absentee;

const STOCK: (&str, Value) = ("server.address", text("stock"));

/// A call to stock that has failed after so many `millis`.
fn failed(millis: u64, attributes: Attributes, reasons: &[&str]) -> [SpanFacts<'static>; 1] {
    [during(0, millis, failing_with(reasons, failed_call(&[&[STOCK], attributes].concat())))]
}

fn peer() -> Signature {
    examined(&[call_with_status(200)], &Verdicts::NONE).answers[0].0
}

/// Whether `spans` are held, and whether they are marked at once. The search in giant traces must agree.
fn signs(spans: &[SpanFacts], verdicts: &[(Signature, Verdict)]) -> [bool; 2] {
    let verdicts = verdicts.iter().copied().collect();
    let signs = examined(spans, &verdicts).signs;
    let outlines = Vec::from_iter(spans.iter().map(|it| it.outline(Service::default(), &[])));
    assert_eq!(reckoned(outlines, |_| false, &verdicts), signs);
    [signs.has_open_ends, signs.has_doubtful_excuse]
}

/// Whether `spans` have an unanswered call, and from whom they have no span.
fn unanswered(spans: &[SpanFacts]) -> (bool, Vec<Absentee>) {
    assert_eq!(signs(spans, &[]), [false, false], "{spans:?}");
    let absentees = Vec::from_iter(crate::absentees(spans, &BTreeSet::new()));
    (examined(spans, &Verdicts::NONE).signs.has_unanswered_call, absentees)
}

#[test]
fn a_request_that_may_have_reached_its_peer_names_that_although_nothing_is_awaited() {
    let stock = || vec![Absentee::Peer(Some("stock".into()))];
    for [call] in [
        [call_with_status(200)],
        failed(3, &[NEW_GET, status("503")], &[]),
        failed(3, &[NEW_GET], &[]),
    ] {
        assert_eq!(unanswered(std::slice::from_ref(&call)), (true, stock()), "{call:?}");
        assert_eq!(unanswered(&[call, span(2, 1, Server)]), (false, Vec::new()));
    }
    let query = failed(3, &[("db.system", text("redis"))], &[]);
    for call in [failed(3, &[NEW_GET], &["connection refused"]), query] {
        assert_eq!(unanswered(&call), (false, Vec::new()), "{call:?}");
    }
}

#[test]
fn a_call_that_a_usual_peer_may_have_failed_awaits_its_span() {
    for call in [
        failed(3, &[NEW_GET, status("502")], &[]),
        failed(3, &[NEW_GET, status("503")], &[]),
        failed(3, &[NEW_GET, status("504")], &[]),
        failed(4_000, &[("rpc.grpc.status_code", Integer(14))], &["overloaded"]),
        failed(3, &[NEW_GET], &["socket hang up"]),
        failed(50, &[NEW_GET], &["EOF"]),
    ] {
        assert_eq!(signs(&call, &[(peer(), Verdict::Usual)]), [true, false], "{call:?}");
        assert_eq!(signs(&call, &[(peer(), Verdict::Lossy)]), [false, true], "{call:?}");
        assert_eq!(signs(&call, &[]), [false, false], "{call:?}");
        let whole = [call[0].clone(), span(2, 1, Server)];
        assert_eq!(signs(&whole, &[(peer(), Verdict::Usual)]), [false, false], "{call:?}");
    }
}

#[test]
fn a_call_that_the_caller_has_failed_at_once_awaits_nothing() {
    let call = failed(1, &[NEW_GET], &["circuit breaker is open"]);
    assert_eq!(signs(&call, &[(peer(), Verdict::Usual)]), [false, false]);
}

#[test]
fn vain_waits_after_a_503_end_only_those_waits() {
    let (unavailable, usual) = ([call_with_status(503)], (peer(), Verdict::Usual));
    let found = examined(&unavailable, &Verdicts::from_iter([usual]));
    let in_vain = Vec::from_iter(found.implied_lacks.iter().map(|&it| (it, Verdict::Lossy)));
    let [in_vain] = in_vain[..] else { panic!("{in_vain:?}") };
    assert_eq!(signs(&unavailable, &[usual, in_vain]), [false, true]);
    assert_eq!(signs(&[call_with_status(500)], &[usual, in_vain]), [true, false]);
    assert_eq!(signs(&unavailable, &[(peer(), Verdict::Slow), in_vain]), [false, false]);

    let mut late = LateAnswers::new(&found.lacks);
    late.add(&span(2, 1, Server), Service::default);
    let taught = BTreeSet::from_iter(late.finish(|_| false).0.into_keys());
    assert_eq!(taught, [peer(), in_vain.0].into());
}

#[test]
fn a_503_without_a_server_span_does_not_show_that_its_peer_sends_none() {
    let found = examined(&[call_with_status(503)], &Verdicts::NONE);
    assert!(found.answers.is_empty() && found.replied.is_empty() && found.implied_lacks.is_empty());
}

/// The server span may be a schema registry's, so it consumes no message. It does answer the call.
#[test]
fn a_worker_beneath_a_get_is_awaited_as_its_callee_once_the_queue_is_excused() {
    let get = SpanFacts { id: id(2), parent: Some(id(1)), ..call_with_status(200) };
    let whole = [span(1, 0, Producer), get, span(3, 2, Server)];
    let answers = examined(&whole, &Verdicts::NONE).answers.into_iter();
    let learned = Vec::from_iter(
        answers.map(|(it, count)| (it, if count > 0 { Verdict::Usual } else { Verdict::Excused })),
    );
    assert_eq!(
        [signs(&whole[..2], &learned), signs(&whole, &learned)],
        [[true, false], [false; 2]]
    );
}

#[test]
fn a_proxy_that_names_no_upstream_awaits_the_span_that_usually_follows_it() {
    let nginx = |code| of("nginx", with(&[NEW_GET, status(code)], span(1, 0, Server)));
    let healthy = [nginx("200"), of("stock", span(2, 1, Server))];
    let failing = [SpanFacts { is_error: true, ..nginx("500") }];
    let ends = after(&healthy, Verdict::Usual, &failing);
    assert!(!ends.is_empty(), "the upstream's span is not awaited");
    assert_eq!(after(&healthy, Verdict::Usual, &[failing[0].clone(), healthy[1].clone()]), []);

    // An application that seldom has such a child shows that by its other requests.
    assert_eq!(after(&healthy, Verdict::Answered(1), &failing), []);
    let answers = examined(&healthy, &Verdicts::NONE).answers.into_iter();
    let upstream = answers.map(|it| it.0).find(|it| it.awaited() == Awaited::Callee).unwrap();
    let verdicts = Verdicts::from_iter([(upstream, Verdict::Answered(1))]);
    assert!(examined(&healthy[..1], &verdicts).answers.contains(&(upstream, 0)));
    assert!(examined(&healthy, &verdicts).answers.contains(&(upstream, 1)));
}
