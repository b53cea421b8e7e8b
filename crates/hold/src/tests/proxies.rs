//! Proxies with and without spans of their own, jobs, and spans that share an ID.

use etg_core::Sighting;

use super::*;

const GATEWAY: (&str, Value) = ("server.address", text("gateway"));

pub fn status(status: &'static str) -> (&'static str, Value<'static>) {
    ("http.status_code", text(status))
}

/// The span from `start` to `end`, in milliseconds.
pub fn during(start: u64, end: u64, span: SpanFacts<'static>) -> SpanFacts<'static> {
    SpanFacts {
        start_nanos: start * 1_000_000,
        duration: Duration::from_millis(end - start),
        ..span
    }
}

fn upstream(number: u64) -> [OpenEnd; 1] {
    [OpenEnd::Upstream { request: id(number) }]
}

#[test]
fn a_proxys_own_way_of_reporting_a_timeout_counts_as_abandoning() {
    let ways: [Attributes; 9] = [
        &[status("200"), ("grpc.status_code", text("14")), ("response_flags", text("UT"))],
        &[status("503"), ("response_flags", text("URX,UT"))],
        &[status("408"), ("response_flags", text("SI"))],
        &[status("200"), ("haproxy.termination_state", text("sD"))],
        &[("http.response.status_code", Value::Double(504.0))],
        &[status("524")],
        &[status("499")],
        &[status("****"), ("etg.ending", text("unanswered"))],
        &[
            status("200"),
            ("response_flags", text("****")),
            ("etg.ending", text("timeout,by_proxy")),
        ],
    ];
    for attributes in ways {
        assert_eq!(awaited(&[failed_call(attributes)]), callee(1), "{attributes:?}");
        let proxy = of("edge", with(attributes, span(1, 0, Server)));
        assert_eq!(awaited(std::slice::from_ref(&proxy)), upstream(1), "{attributes:?}");
        assert_eq!(awaited(&[proxy, of("stock", span(2, 1, Server))]), [], "{attributes:?}");
    }
    assert_eq!(
        awaited(&[failed_call(&[status("200"), ("grpc.status_code", text("4"))])]),
        callee(1)
    );
}

#[test]
fn an_unavailable_callee_is_awaited_if_that_took_long_or_the_message_says_why() {
    for attributes in [[status("502")], [("rpc.grpc.status_code", Integer(14))]] {
        let mut call = failed_call(&attributes);
        assert_eq!(awaited(&[during(0, 30_000, call.clone())]), callee(1));
        call.conventions.status_message = b"upstream request timeout".into();
        assert_eq!(awaited(&[call.clone()]), callee(1));
        assert_eq!(awaited(&[during(0, 5, call)]), []);
    }
}

#[test]
fn a_server_span_that_has_given_up_leaves_the_judging_to_its_calls() {
    let (server, layer) = (with(&[status("504")], span(1, 0, Server)), span(2, 1, Internal));
    let with_call = |attributes: Attributes| {
        awaited(&[server.clone(), layer.clone(), with(attributes, span(3, 2, Client))])
    };
    assert_eq!(awaited(&[server.clone(), layer.clone()]), upstream(1));
    assert_eq!(with_call(&[("db.system", text("redis"))]), []);
    assert_eq!(with_call(&[NEW_GET, status("504")]), callee(3));
    // Kong's last try has no status.
    assert_eq!(with_call(&[]), callee(3));
    let deadline = with(&[("rpc.grpc.status_code", Integer(4))], span(1, 0, Server));
    assert_eq!([awaited(&[deadline]), awaited(&[during(0, 5, server)])], [[], []]);
    let envoy = with(&[status("504"), ("response_flags", text("UT"))], span(1, 0, Server));
    let check = during(0, 5, with(&[("grpc.status_code", text("0"))], span(2, 1, Client)));
    assert_eq!(awaited(&[envoy, check]), upstream(1));
}

#[test]
fn a_request_that_succeeds_shows_that_the_upstream_sends_spans() {
    let timeout = [of("nginx", with(&[status("504")], span(1, 0, Server)))];
    let lack = examined(&timeout, &Verdicts::NONE).lacks.remove(0);
    let healthy = [of("nginx", span(1, 0, Server)), of("stock", span(2, 1, Server))];
    assert!(examined(&healthy, &Verdicts::NONE).answers.contains(&(lack.signature, 1)));
    assert_eq!(after(&timeout, Verdict::Excused, &timeout), []);
}

/// A root with calls to the gateway from 10 ms on, which time out unless they got a reply.
fn calls_to_gateway(replies: &[bool]) -> Vec<SpanFacts<'static>> {
    let call = |(number, &has_reply)| {
        let call = with(
            &[NEW_GET, GATEWAY, status(if has_reply { "200" } else { "0" })],
            span(number, 1, Client),
        );
        during(10, if has_reply { 100 } else { 1_000 }, call)
    };
    let spans = [span(1, 0, Server)].into_iter().chain((2..).zip(replies).map(call));
    spans.map(|it| of("shop", it)).collect()
}

fn orphan(number: u64, start: u64, end: u64) -> SpanFacts<'static> {
    during(start, end, of("stock", span(number, 100 + number, Server)))
}

fn gateway() -> Signature {
    examined(&calls_to_gateway(&[true]), &Verdicts::NONE).answers[0].0
}

#[test]
fn an_abandoned_call_to_a_proxy_awaits_a_span_of_its_own_behind_that() {
    let learned = [(gateway(), Verdict::Excused), (gateway().behind(), Verdict::Answered(1))];
    let awaits = |replies: &[bool], orphans: &[SpanFacts<'static>]| {
        let spans = [&calls_to_gateway(replies), orphans].concat();
        examined(&spans, &learned.into_iter().collect()).open_ends
    };
    let (quick, slow) = (orphan(8, 20, 90), orphan(9, 20, 13_000));
    assert_eq!(awaits(&[true], &[]), []);
    assert_eq!(awaits(&[false], &[]), callee(2));
    assert_eq!(awaits(&[false], &[orphan(8, 20, 600)]), callee(2), "it may have tried again");
    assert_eq!(awaits(&[false], std::slice::from_ref(&slow)), []);
    assert_eq!(awaits(&[false, false], std::slice::from_ref(&slow)), callee(3));
    assert_eq!(awaits(&[false, true], std::slice::from_ref(&quick)), callee(2));
    assert_eq!(awaits(&[false, true], &[quick, slow]), []);
}

#[test]
fn a_silent_peer_excuses_no_parent_that_an_unanswered_call_beside_it_may_lead_to() {
    let awaits = |cart_start| {
        let cart =
            with(&[NEW_GET, ("server.address", text("cart")), status("200")], span(7, 1, Client));
        let more = vec![during(cart_start, 200, of("shop", cart)), orphan(9, 20, 90)];
        open_ends(
            &[calls_to_gateway(&[true]), more].concat(),
            &BTreeSet::new(),
            &["gateway".into()],
        )
    };
    assert_eq!([awaits(15), awaits(30)], [parents(&[109]), parents(&[])]);
}

#[test]
fn a_span_behind_another_peer_does_not_answer_an_abandoned_call_to_a_proxy() {
    let bank =
        with(&[NEW_GET, ("server.address", text("bank")), status("200")], span(7, 1, Client));
    let more = vec![during(2_000, 2_100, of("shop", bank)), orphan(9, 2_020, 2_090)];
    let learned = [(gateway(), Verdict::Excused), (gateway().behind(), Verdict::Answered(1))];
    let found =
        examined(&[calls_to_gateway(&[false]), more].concat(), &learned.into_iter().collect());
    assert!(found.open_ends.contains(&callee(2)[0]));
}

#[test]
fn any_number_of_calls_to_a_silent_proxy_excuse_the_parents_behind_it() {
    let pair = |n: u64| {
        let call = with(&[NEW_GET, GATEWAY, status("200")], span(2 + n, 1, Client));
        [
            during(10 * n, 10 * n + 5, of("shop", call)),
            orphan(1_000 * (n + 1), 10 * n + 1, 10 * n + 4),
        ]
    };
    let spans = Vec::from_iter((0..300).flat_map(pair).chain(calls_to_gateway(&[])));
    assert_eq!(open_ends(&spans, &BTreeSet::new(), &["gateway".into()]), []);
}

#[test]
fn only_an_orphan_that_begins_during_the_calls_to_one_peer_is_surely_behind_it() {
    let sighting =
        |spans: &[SpanFacts]| examined(spans, &Verdicts::NONE).sightings[&gateway().behind()];
    let with_more =
        |more: &[SpanFacts<'static>]| sighting(&[&calls_to_gateway(&[true]), more].concat());
    let bank = of("shop", with(&[("server.address", text("bank"))], span(7, 1, Client)));
    assert_eq!(with_more(&[]), Sighting::None);
    assert_eq!(with_more(&[orphan(9, 20, 90)]), Sighting::Sure);
    assert_eq!(with_more(&[orphan(9, 2_020, 2_090)]), Sighting::Possible);
    assert_eq!(with_more(&[orphan(9, 20, 90), bank]), Sighting::Possible);
    let dropped = [calls_to_gateway(&[true]), vec![orphan(9, 20, 90)]].concat();
    let usual =
        examined(&dropped, &Verdicts::NONE).answers.into_iter().map(|it| (it.0, Verdict::Usual));
    assert_eq!(
        examined(&dropped, &usual.collect()).sightings[&gateway().behind()],
        Sighting::Possible
    );
    // A browser calls the edge twice, and the second time is during a call further down.
    let mut browsed = calls_to_gateway(&[true]);
    browsed[0] = during(5, 200, of("shop", span(1, 8, Server)));
    browsed.extend([orphan(8, 0, 300), orphan(9, 20, 90)]);
    assert_eq!(sighting(&browsed), Sighting::None);
}

#[test]
fn a_late_server_span_without_a_call_is_taken_to_be_behind_the_abandoned_one() {
    let lacks = examined(&calls_to_gateway(&[false]), &Verdicts::NONE).lacks;
    let gained = |late: &[SpanFacts]| {
        let mut answers = LateAnswers::new(&lacks);
        late.iter().for_each(|it| answers.add(it, Service::default));
        Vec::from_iter(answers.finish(|_| false).0.into_keys())
    };
    assert_eq!(gained(&[orphan(9, 20, 90)]), [gateway().behind()]);
    assert_eq!(gained(&[span(9, 2, Server)]), [gateway()]);
    assert_eq!(gained(&[orphan(9, 20, 90), span(109, 1, Client)]), []);
}

#[test]
fn a_job_without_its_producer_is_doubted_unless_its_service_or_queue_is_named() {
    let queue = [("messaging.destination.name", text("expiries"))];
    for kind in [Consumer, Server] {
        let job = [of("worker", with(&queue, span(2, 1, kind)))];
        let excuse =
            Verdicts::from_iter([(examined(&job, &Verdicts::NONE).answers[0].0, Verdict::Excused)]);
        let excused = examined(&job, &excuse);
        assert!(excused.open_ends.is_empty() && excused.signs.has_doubtful_excuse);
        for name in ["worker", "expiries"] {
            assert_eq!(open_ends(&job, &BTreeSet::new(), &[name.into()]), []);
        }
    }
}

#[test]
fn a_consumer_behind_a_broker_that_changes_the_id_shows_that_its_queue_is_read() {
    let of_queue = |name, span| with(&[("messaging.destination.name", text(name))], span);
    let message = of_queue("orders", span(1, 0, Producer));
    let lacks = examined(std::slice::from_ref(&message), &Verdicts::NONE).lacks;
    for (queue, answers) in [("orders", 1), ("mails", 0)] {
        let job = of_queue(queue, span(3, 2, Consumer));
        let mut late = LateAnswers::new(&lacks);
        late.add(&job, Service::default);
        assert_eq!(late.finish(|_| false).0.len(), usize::from(answers));
        let in_time = examined(&[message.clone(), job], &Verdicts::NONE).answers;
        assert!(in_time.contains(&(lacks[0].signature, answers)), "{queue}");
    }
}

#[test]
fn a_call_of_a_server_span_that_shares_an_id_does_not_stand_in_for_that() {
    let call = of("web", failed_call(&[NEW_GET]));
    let child = of("cart", with(&[NEW_GET, status("200")], span(2, 1, Client)));
    assert_eq!(awaited(&[call.clone(), child.clone()]), callee(1));
    assert_eq!(awaited(&[call.clone(), child, of("cart", span(1, 0, Server))]), []);
    let sidecar = of("sidecar", with(&[NEW_GET, status("504")], span(2, 1, Client)));
    assert_eq!(awaited(&[call, sidecar]), callee(2));
}

#[test]
fn a_consumer_below_a_shared_id_settles_no_message_of_the_caller() {
    let request = [span(1, 0, Producer), span(2, 1, Client), of("broker", span(2, 0, Server))];
    let further = [span(3, 2, Producer), span(4, 3, Consumer)];
    assert_eq!(awaited(&[&request[..], &further].concat()), consumer(1));
}

#[test]
fn absentees_are_named_by_their_place_in_the_trace() {
    let named = |spans: &[SpanFacts]| Vec::from_iter(absentees(spans, &BTreeSet::new()));
    let (mut spans, gateway) = (calls_to_gateway(&[true]), Some("gateway".into()));
    assert_eq!(named(&spans), [Absentee::Peer(Some("gateway".into()))]);
    spans[0].parent = Some(id(50));
    spans.extend([orphan(8, 20, 90), orphan(9, 500, 600)]);
    let expected =
        [Absentee::Caller, Absentee::CallerOf(Some("stock".into())), Absentee::Proxy(gateway)];
    assert_eq!(named(&spans), expected);
    assert_eq!(named(&[span(2, 1, Consumer)]), [Absentee::ProducerOf(None)]);
}
