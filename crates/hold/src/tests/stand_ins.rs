//! Spans that lie beneath an open end, and are not the one that it awaits.

use super::proxies::{during, status};
use super::*;

/// What `spans` await. Their clues must show an open end if their outlines do.
pub fn awaited_either_way(spans: &[SpanFacts]) -> Vec<OpenEnd> {
    let outlines =
        spans.iter().map(|it| it.outline(Service::named(it.service.as_deref(), &[]), &[]));
    let reckoning = reckoned(Vec::from_iter(outlines), |_| false, &Verdicts::NONE);
    let ends = awaited(spans);
    assert!(ends.is_empty() || reckoning.has_open_ends, "the clues miss {ends:?}");
    ends
}

/// A call that times out after 2 s, and the spans `beneath` it.
fn timeout_awaits(beneath: &[SpanFacts<'static>]) -> Vec<OpenEnd> {
    let call = during(0, 2_000, failed_call(&[("rpc.grpc.status_code", Integer(4))]));
    awaited_either_way(&[&[call], beneath].concat())
}

#[test]
fn an_earlier_attempt_does_not_stand_for_a_call_that_has_timed_out() {
    let attempt =
        |end, attributes: Attributes| during(0, end, with(attributes, span(2, 1, Client)));
    let server = |end| during(0, end, of("stock", span(3, 2, Server)));
    assert_eq!(timeout_awaits(&[attempt(2, &[NEW_GET])]), callee(1));
    assert_eq!(timeout_awaits(&[attempt(20, &[NEW_GET, status("500")]), server(15)]), callee(1));
    assert_eq!(timeout_awaits(&[attempt(500, &[NEW_GET]), server(500)]), callee(1));
    assert_eq!(timeout_awaits(&[attempt(1_990, &[NEW_GET])]), callee(2));
    assert_eq!(timeout_awaits(&[attempt(1_990, &[NEW_GET]), server(5)]), []);
    // The request's span ends with the headers, and the call times out while it reads the body.
    assert_eq!(timeout_awaits(&[attempt(20, &[NEW_GET, status("200")])]), callee(1));
    assert_eq!(timeout_awaits(&[attempt(20, &[NEW_GET, status("200")]), server(9_000)]), []);
}

#[test]
fn nor_does_a_server_span_that_has_told_it_to_try_again() {
    let server = |end, code| during(0, end, of("stock", with(&[status(code)], span(2, 1, Server))));
    for code in ["503", "429"] {
        assert_eq!(timeout_awaits(&[server(2, code)]), callee(1));
        assert_eq!(
            timeout_awaits(&[server(2, code), during(1_000, 2_000, span(3, 1, Server))]),
            []
        );
        assert_eq!(timeout_awaits(&[server(2_000, code)]), []);
    }
    assert_eq!(timeout_awaits(&[server(2, "200")]), []);
}

#[test]
fn nor_does_one_that_was_over_well_before_the_timeout_however_it_ended() {
    let server = |number, (start, end), attributes: Attributes| {
        during(start, end, of("stock", with(attributes, span(number, 1, Server))))
    };
    let nginx = during(0, 2_000, of("nginx", with(&[status("504")], span(1, 0, Server))));
    for first in [
        server(2, (5, 20), &[status("500")]),
        server(2, (5, 20), &[status("302")]),
        server(2, (5, 20), &[("rpc.grpc.status_code", Integer(10))]),
        server(2, (5, 1_500), &[status("200")]),
    ] {
        assert_eq!(timeout_awaits(std::slice::from_ref(&first)), callee(1));
        let proxied = [nginx.clone(), first.clone()];
        assert_eq!(awaited_either_way(&proxied), [OpenEnd::Upstream { request: id(1) }]);
        // The last attempt runs on, is cancelled, or has waited in a queue.
        for times in [(1_000, 9_000), (1_000, 1_990), (5_000, 5_001)] {
            let last = server(3, times, &[status("500")]);
            assert_eq!(timeout_awaits(&[first.clone(), last.clone()]), []);
            assert_eq!(awaited(&[nginx.clone(), first.clone(), last]), []);
        }
    }
}

#[test]
fn a_server_span_as_long_as_its_call_serves_it_whatever_its_clock_shows() {
    let call = during(60_000, 62_000, failed_call(&[NEW_GET]));
    assert_eq!(awaited(&[call, during(0, 1_900, of("stock", span(2, 1, Server)))]), []);
}

#[test]
fn the_server_span_of_a_call_beneath_a_producer_is_no_consumer() {
    let queue = [("messaging.destination.name", text("orders"))];
    let sent =
        [with(&queue, span(1, 0, Producer)), with(&[NEW_GET, status("200")], span(2, 1, Client))];
    let awaits = |span| awaited_either_way(&[&sent[..], &[span]].concat());
    let registry = of("registry", span(3, 2, Server));
    assert_eq!(
        awaits(registry.clone()),
        [OpenEnd::Consumer { producer: id(1), peer: Some("orders".into()) }]
    );
    // A broker may deliver a message by HTTP.
    assert_eq!([awaits(span(3, 1, Server)), awaits(with(&queue, span(3, 2, Server)))], [[], []]);

    let mut late = LateAnswers::new(&examined(&sent, &Verdicts::NONE).lacks);
    for span in [registry, of("mail", span(4, 1, Consumer))] {
        late.add(&span, || Service::named(span.service.as_deref(), &[]));
    }
    let gained = late.finish(|_| false).0.into_iter().map(|it| (it.0.awaited(), it.1));
    assert_eq!(BTreeSet::from_iter(gained), [(Awaited::Callee, 1), (Awaited::Consumer, 1)].into());
}

#[test]
fn a_plain_server_span_beneath_the_call_that_has_sent_a_message_is_its_consumer() {
    let is_consumed = |end, call: Attributes| {
        let call = during(0, end, with(call, span(2, 1, Client)));
        awaited(&[span(1, 0, Producer), call, of("worker", span(3, 2, Server))]).is_empty()
    };
    let post = [("http.request.method", text("POST")), status("200")];
    assert!(is_consumed(100, &[("db.system", text("redis"))]));
    assert!(is_consumed(900, &post));
    assert!(!is_consumed(100, &post), "the producer went on to send");
}

#[test]
fn no_plain_server_span_beneath_a_request_consumes_what_consumers_must_fetch() {
    let awaits = |system| {
        let producer = with(&[("messaging.system", text(system))], span(1, 0, Producer));
        let post = [("http.request.method", text("POST")), status("200")];
        let (serializer, call) = (span(2, 1, Internal), with(&post, span(3, 2, Client)));
        awaited_either_way(&[producer, serializer, call, of("registry", span(4, 3, Server))])
    };
    assert_eq!([awaits("kafka"), awaits("pulsar")], [consumer(1), consumer(1)]);
    assert_eq!(awaits("tasks"), []);
}

#[test]
fn a_grpc_call_whose_deadline_passed_between_attempts_awaits_no_further_one() {
    let grpc = |service, code| {
        [
            ("rpc.system", text("grpc")),
            ("rpc.service", text(service)),
            ("rpc.grpc.status_code", Integer(code)),
        ]
    };
    let awaits = |service, code| {
        let attempt = during(0, 200, with(&grpc(service, code), span(2, 1, Client)));
        awaited_either_way(&[failed_call(&grpc("Stock", 4)), attempt])
    };
    assert_eq!(awaits("Stock", 14), []);
    assert_eq!(awaits("Stock", 4), [OpenEnd::Callee { call: id(2), peer: Some("Stock".into()) }]);
    let own_callee = OpenEnd::Callee { call: id(1), peer: Some("Stock".into()) };
    assert_eq!(awaits("Tokens", 0), [own_callee], "that is no attempt of the call");
}
