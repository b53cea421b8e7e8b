//! Calls that retry within one span, that never connect, or that say how they ended in other ways than a status.

use super::proxies::{during, status};
use super::stand_ins::awaited_either_way;
use super::*;

const STOCK: (&str, Value) = ("server.address", text("stock"));

/// A call that times out after a second.
fn timeout() -> SpanFacts<'static> {
    during(0, 1_000, of("shop", failed_call(&[NEW_GET])))
}

fn attempt(
    (number, parent): (u64, u64),
    (start, end): (u64, u64),
    attributes: Attributes,
) -> SpanFacts<'static> {
    during(start, end, of("stock", with(attributes, span(number, parent, Server))))
}

/// The same span, which has failed for these `reasons`.
pub fn failing_with(reasons: &[&str], mut span: SpanFacts<'static>) -> SpanFacts<'static> {
    reasons.iter().for_each(|it| span.conventions.ending.read_reason(it.as_bytes(), &[]));
    SpanFacts { is_error: true, ..span }
}

#[test]
fn a_quick_attempt_is_a_success_only_with_a_status_and_without_an_exception() {
    let quick = |attributes: Attributes| attempt((2, 1), (1, 6), attributes);
    let awaits = |attempt| awaited_either_way(&[timeout(), attempt]);
    assert_eq!(awaits(quick(&[NEW_GET, status("200")])), []);
    assert_eq!(awaits(quick(&[NEW_GET])), callee(1));
    assert_eq!(awaits(quick(&[("rpc.system", text("grpc"))])), callee(1));
    assert_eq!(awaits(SpanFacts { has_exception: true, ..quick(&[status("200")]) }), callee(1));
}

#[test]
fn a_short_failure_is_not_the_last_attempt_by_its_clock_alone() {
    for code in ["500", "503", "429", "408"] {
        let ahead = attempt((2, 1), (1_001, 1_006), &[status(code)]);
        assert_eq!(awaited_either_way(&[timeout(), ahead.clone()]), callee(1), "{code}");
        let second = attempt((3, 1), (1_100, 1_105), &[status(code)]);
        assert_eq!(awaited_either_way(&[timeout(), ahead, second]), callee(1), "{code}");
    }
    let after_a_queue = attempt((2, 1), (1_001, 1_006), &[status("404")]);
    assert_eq!(awaited_either_way(&[timeout(), after_a_queue]), []);
}

#[test]
fn attempts_that_share_the_id_of_their_call_are_judged_like_its_children() {
    let first = attempt((1, 0), (1, 6), &[status("503")]);
    let last = attempt((1, 0), (20, 13_000), &[status("200")]);
    assert_eq!(awaited_either_way(&[timeout(), first.clone()]), callee(1));
    assert_eq!(awaited_either_way(&[timeout(), first, last]), []);
}

#[test]
fn a_proxy_whose_client_leaves_during_a_download_awaits_no_further_attempt() {
    let awaits = |code| {
        let envoy = with(&[status(code), ("response_flags", text("DC"))], span(1, 0, Server));
        awaited_either_way(&[of("envoy", envoy), attempt((2, 1), (1, 6), &[status("200")])])
    };
    assert_eq!([awaits("200"), awaits("0")], [vec![], vec![OpenEnd::Upstream { request: id(1) }]]);
}

#[test]
fn attempts_behind_a_proxy_may_have_one_parent() {
    let call = [of("shop", failed_call(&[NEW_GET, STOCK]))];
    let peer = examined(&call, &Verdicts::NONE).answers[0].0;
    let learned =
        Verdicts::from_iter([(peer, Verdict::Excused), (peer.behind(), Verdict::Answered(1))]);
    let awaits =
        |more: &[SpanFacts<'static>]| examined(&[&call, more].concat(), &learned).open_ends;
    let first = attempt((2, 9), (1, 6), &[status("503")]);
    assert_eq!(awaits(std::slice::from_ref(&first)), callee(1));
    assert_eq!(awaits(&[first, attempt((3, 9), (20, 1_100), &[status("200")])]), []);
}

#[test]
fn an_earlier_attempt_shows_that_its_peer_sends_spans_and_is_not_called_missing() {
    let call = during(0, 2_000, of("shop", failed_call(&[NEW_GET, STOCK])));
    let spans = [call, attempt((2, 1), (1, 1_500), &[status("500")])];
    let peer = examined(&spans[..1], &Verdicts::NONE).answers[0].0;
    assert!(examined(&spans, &Verdicts::NONE).answers.contains(&(peer, 1)));
    for noted in [&[][..], &[1]] {
        let missing = missing_spans((&spans, false), &BTreeSet::new(), &[], noted);
        assert_eq!(missing, [OpenEnd::Attempt { call: id(1), peer: Some("stock".into()) }]);
    }
}

#[test]
fn a_call_that_never_connected_awaits_nothing_even_of_a_usual_peer() {
    let healthy = [with(&[NEW_GET, STOCK, status("200")], span(1, 0, Client))];
    let calls: [(Attributes, &[&str]); 6] = [
        (&[("error.type", text("*net.OpError"))], &["dial tcp 10.0.0.5:80: i/o timeout"]),
        (&[("error.type", text("ConnectTimeout"))], &[]),
        (&[("error.type", text("ETIMEDOUT"))], &["connect ETIMEDOUT 10.0.0.5:80"]),
        (&[("rpc.grpc.status_code", Integer(14))], &["failed to connect to all addresses"]),
        (&[status("503"), ("response_flags", text("UF,URX"))], &[]),
        (&[("etg.ending", text("timeout,unsent")), ("error.type", text("ETIMEDOUT"))], &["****"]),
    ];
    for (attributes, reasons) in calls {
        let call = with(&[&[NEW_GET, STOCK], attributes].concat(), span(1, 0, Client));
        let call = [during(0, 10_000, failing_with(reasons, call))];
        assert_eq!(awaited_either_way(&call), [], "{attributes:?}");
        assert_eq!(after(&healthy, Verdict::Usual, &call), [], "{attributes:?}");
    }
}

#[test]
fn a_failure_to_connect_that_the_callee_quotes_or_that_a_later_attempt_has_followed_is_none() {
    let healthy = [with(&[NEW_GET, STOCK, status("200")], span(1, 0, Client))];
    let quoted =
        [failing_with(&["dial tcp: connection refused"], failed_call(&[STOCK, status("500")]))];
    assert_eq!(after(&healthy, Verdict::Usual, &quoted), callee(1));
    let retried = failed_call(&[status("504"), ("response_flags", text("UF,UT"))]);
    assert_eq!(awaited(&[retried]), callee(1));
}

#[test]
fn a_status_that_only_the_message_has_counts_as_a_reply() {
    let awaits = |message| awaited(&[failing_with(&[message], failed_call(&[NEW_GET]))]);
    assert_eq!([awaits("HTTP 500"), awaits("429: too many requests")], [[], []]);
    assert_eq!([awaits("HTTP 504"), awaits("500 ms timeout exceeded")], [callee(1), callee(1)]);
}

#[test]
fn an_rpc_that_reports_a_timeout_in_its_own_code_or_words_awaits_its_callee() {
    let awaits = |code, message| {
        awaited(&[failing_with(
            &[message],
            failed_call(&[("rpc.jsonrpc.error_code", Integer(code))]),
        )])
    };
    assert_eq!([awaits(-32_001, ""), awaits(-32_000, "Request timed out")], [callee(1), callee(1)]);
    assert_eq!(awaits(-32_602, "Invalid params"), []);
}
