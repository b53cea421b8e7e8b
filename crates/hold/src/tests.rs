use std::collections::BTreeSet;
use std::time::Duration;

use etg_core::{Awaited, Signature, Verdict, Verdicts};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use super::SpanKind::{Client, Consumer, Internal, Producer, Server};
use super::conventions::Conventions;
use super::value::Value;
use super::value::Value::Integer;
use super::*;

mod attempts;
mod interceptions;
mod learning;
mod proxies;
mod stand_ins;

type Attributes<'a> = &'a [(&'static str, Value<'static>)];

const OLD_GET: (&str, Value) = ("http.method", text("GET"));
const NEW_GET: (&str, Value) = ("http.request.method", text("GET"));

const fn text(text: &str) -> Value<'_> {
    Value::Text(std::borrow::Cow::Borrowed(text.as_bytes()))
}

fn id(number: u64) -> SpanId {
    SpanId(number.to_be_bytes())
}

/// A healthy span of one second. The parent 0 makes it a root.
fn span(number: u64, parent: u64, kind: SpanKind) -> SpanFacts<'static> {
    SpanFacts {
        id: id(number),
        parent: (parent != 0).then(|| id(parent)),
        kind,
        flags: 0,
        is_error: false,
        duration: Duration::from_secs(1),
        start_nanos: 0,
        has_links: false,
        linked_in_trace: Vec::new(),
        has_exception: false,
        service: None,
        conventions: Conventions::default(),
    }
}

fn with(attributes: Attributes, span: SpanFacts<'static>) -> SpanFacts<'static> {
    let mut conventions = Conventions::default();
    attributes.iter().for_each(|(key, value)| conventions.read(key.as_bytes(), value.clone()));
    SpanFacts { conventions, ..span }
}

/// The root, span 1, as a call that failed after one second.
fn failed_call(attributes: Attributes) -> SpanFacts<'static> {
    SpanFacts { is_error: true, ..with(attributes, span(1, 0, Client)) }
}

fn awaited(spans: &[SpanFacts]) -> Vec<OpenEnd> {
    open_ends(spans, &BTreeSet::new(), &[])
}

fn parents(numbers: &[u64]) -> Vec<OpenEnd> {
    numbers.iter().map(|&number| OpenEnd::Parent { parent: id(number) }).collect()
}

fn callee(number: u64) -> [OpenEnd; 1] {
    [OpenEnd::Callee { call: id(number), peer: None }]
}

fn consumer(number: u64) -> [OpenEnd; 1] {
    [OpenEnd::Consumer { producer: id(number), peer: None }]
}

#[test]
fn a_parent_in_the_same_process_is_awaited() {
    assert_eq!(awaited(&[span(2, 1, Internal)]), parents(&[1]));
    assert_eq!(awaited(&[span(2, 1, Server), span(3, 1, Client)]), parents(&[1]));
    assert_eq!(awaited(&[span(2, 1, Internal), span(1, 0, Server)]), []);
}

#[test]
fn the_parent_of_an_entry_span_is_awaited_until_it_is_excused_or_its_service_is_named() {
    // A script that was given a context, and whose SDK flags the parent as remote.
    let script = SpanFacts { flags: 0x301, ..span(2, 1, Internal) };
    for entry in [span(2, 1, Server), span(2, 1, Consumer), script].map(|it| of("edge", it)) {
        // The outside caller tried twice with the same `traceparent`.
        let spans = [SpanFacts { id: id(3), ..entry.clone() }, entry];
        assert_eq!(awaited(&spans), parents(&[1]));
        assert_eq!(after(&spans, Verdict::Excused, &spans), []);
        assert_eq!(open_ends(&spans, &BTreeSet::new(), &["edge".into()]), []);
    }
    let local = [of("edge", SpanFacts { flags: 0x101, ..span(2, 1, Internal) })];
    assert_eq!(after(&local, Verdict::Usual, &local), parents(&[1]));
    assert_eq!(after(&local, Verdict::Excused, &local), []);
    assert_eq!(open_ends(&local, &BTreeSet::new(), &["edge".into()]), parents(&[1]));
}

#[test]
fn a_usual_peer_is_awaited_also_if_the_request_was_turned_away() {
    for status in [200, 500, 401, 403, 429] {
        let reply =
            [NEW_GET, ("server.address", text("cart")), ("http.status_code", Integer(status))];
        let spans = [failed_call(&reply)];
        assert_eq!(after(&spans, Verdict::Usual, &spans), callee(1), "{status}");
    }
}

fn of(service: &str, span: SpanFacts<'static>) -> SpanFacts<'static> {
    SpanFacts { service: Some(service.into()), ..span }
}

fn examined(spans: &[SpanFacts], verdicts: &Verdicts) -> Examined {
    let outline = |it: &SpanFacts| it.outline(Service::named(it.service.as_deref(), &[]), &[]);
    examine(Vec::from_iter(spans.iter().map(outline)), |_| false, verdicts)
}

/// What `spans` await once all signatures of an `earlier` trace have this `verdict`.
fn after(earlier: &[SpanFacts], verdict: Verdict, spans: &[SpanFacts]) -> Vec<OpenEnd> {
    let signatures = examined(earlier, &Verdicts::NONE).answers.into_iter();
    examined(spans, &signatures.map(|it| (it.0, verdict)).collect()).open_ends
}

#[test]
fn an_excuse_holds_for_one_endpoint_of_one_service() {
    let entry =
        |service, route| [of(service, with(&[("http.route", text(route))], span(2, 1, Server)))];
    let awaits = |spans| !after(&entry("edge", "/a"), Verdict::Excused, spans).is_empty();
    let others = [entry("edge", "/a"), entry("edge", "/b"), entry("stock", "/a")];
    assert_eq!(others.each_ref().map(|it| awaits(it)), [false, true, true]);
}

#[test]
fn a_message_awaits_each_consumer_group_that_its_destination_has_had() {
    let message = with(&[("messaging.destination.name", text("orders"))], span(1, 0, Producer));
    let group = |number, name| {
        with(&[("messaging.consumer.group.name", text(name))], span(number, 1, Consumer))
    };
    let both = [message.clone(), group(2, "mail"), group(3, "billing")];
    assert!(examined(&both, &Verdicts::NONE).answers.iter().any(|it| it.1 == 2));
    assert_eq!(after(&both, Verdict::Answered(2), &both), []);
    let retried = [message, group(2, "mail"), group(3, "mail")];
    assert_eq!(after(&both, Verdict::Answered(2), &retried), consumer(1));
}

#[test]
fn hundreds_of_consumer_groups_are_counted_and_more_than_can_be_are_awaited_for_the_hold() {
    for (groups, is_countable) in [(40, true), (300, true), (1_024, true), (1_026, false)] {
        let message = with(&[("messaging.destination.name", text("orders"))], span(1, 0, Producer));
        let consumers = (0..groups).map(|n| of(&format!("cache-{n}"), span(2 + n, 1, Consumer)));
        let all = Vec::from_iter([message].into_iter().chain(consumers));
        let most = examined(&all, &Verdicts::NONE).answers.iter().map(|it| it.1).max().unwrap();
        assert_eq!(after(&all, Verdict::Answered(most), &all[..all.len() - 1]), consumer(1));
        assert_eq!(after(&all, Verdict::Answered(most), &all).is_empty(), is_countable);
    }
}

fn call_with_status(status: i64) -> SpanFacts<'static> {
    let attributes =
        [NEW_GET, ("server.address", text("stock")), ("http.status_code", Integer(status))];
    with(&attributes, span(1, 0, Client))
}

#[test]
fn a_call_that_got_its_reply_awaits_a_peer_that_usually_sends_spans() {
    let awaits =
        |verdict, status| after(&[call_with_status(200)], verdict, &[call_with_status(status)]);
    assert_eq!([200, 500, 503].map(|it| awaits(Verdict::Usual, it)), [(); 3].map(|()| callee(1)));
    assert_eq!([503, 200].map(|it| awaits(Verdict::Answered(1), it)), [[], []]);
    assert_eq!(awaits(Verdict::Answered(1), 504), callee(1));
    assert_eq!(awaits(Verdict::Excused, 504), []);
}

#[test]
fn a_server_span_behind_a_proxy_awaits_no_parent() {
    let call = [of("shop", call_with_status(200))];
    let trace = |start_nanos| {
        [call[0].clone(), of("stock", SpanFacts { start_nanos, ..span(3, 2, Server) })]
    };
    assert_eq!(awaited(&trace(5)), parents(&[2]));
    assert_eq!(after(&call, Verdict::Excused, &trace(5)), []);
    assert_eq!(after(&call, Verdict::Excused, &trace(2_000_000_000)), parents(&[2]));
    let (peer, _) = examined(&call, &Verdicts::NONE).answers[0];
    for (verdict, is_marked) in [(Verdict::Excused, false), (Verdict::Unconfirmed, true)] {
        let verdicts = Verdicts::from_iter([(peer, verdict)]);
        let behind = examined(&trace(5), &verdicts);
        assert_eq!((behind.open_ends, behind.signs.has_doubtful_excuse), (Vec::new(), is_marked));
        assert!(!examined(&call, &verdicts).signs.has_doubtful_excuse);
    }
}

#[test]
fn an_entry_span_awaits_its_parent_if_the_trace_began_elsewhere() {
    assert_eq!(awaited(&[span(1, 0, Server), span(3, 2, Server)]), parents(&[2]));
    assert_eq!(awaited(&[span(2, 1, Server), span(4, 3, Server)]), parents(&[1, 3]));
}

#[test]
fn an_abandoned_call_awaits_its_server_span_under_every_convention() {
    let calls: [Attributes; 11] = [
        &[OLD_GET],
        &[NEW_GET, ("error.type", text("java.net.SocketTimeoutException"))],
        &[OLD_GET, ("http.status_code", text("0"))],
        &[OLD_GET, ("http.status_code", text("504"))],
        &[NEW_GET, ("http.response.status_code", Integer(499))],
        &[("rpc.grpc.status_code", Integer(4))],
        &[("rpc.grpc.status_code", Integer(1))],
        &[("rpc.response.status_code", text("DEADLINE_EXCEEDED"))],
        &[("rpc.connect_rpc.error_code", text("canceled"))],
        // gRPC's headers had come, with their 200, when the deadline passed.
        &[("http.status_code", Integer(200)), ("rpc.grpc.status_code", text("4"))],
        &[],
    ];
    for attributes in calls {
        assert_eq!(awaited(&[failed_call(attributes)]), callee(1), "{attributes:?}");
        assert_eq!(awaited(&[failed_call(attributes), span(2, 1, Server)]), [], "{attributes:?}");
    }
}

#[test]
fn a_call_that_was_answered_or_went_to_a_database_or_broker_awaits_nothing() {
    let calls: [Attributes; 7] = [
        &[OLD_GET, ("http.status_code", Integer(503))],
        &[NEW_GET, ("http.response.status_code", Integer(500))],
        &[("rpc.grpc.status_code", Integer(14))],
        &[("rpc.response.status_code", text("INTERNAL"))],
        &[("db.system", text("redis"))],
        &[("db.system.name", text("postgresql")), ("error.type", text("timeout"))],
        &[("messaging.system", text("aws_sqs"))],
    ];
    for attributes in calls {
        assert_eq!(awaited(&[failed_call(attributes)]), [], "{attributes:?}");
    }
}

#[test]
fn a_call_that_failed_at_once_is_awaited_only_if_it_says_that_it_timed_out() {
    let quick = |attributes: Attributes| SpanFacts {
        duration: Duration::from_millis(5),
        ..failed_call(attributes)
    };
    assert_eq!(awaited(&[quick(&[NEW_GET])]), []);
    assert_eq!(awaited(&[quick(&[])]), []);
    assert_eq!(awaited(&[quick(&[NEW_GET, ("error.type", text("timeout"))])]), callee(1));
    assert_eq!(awaited(&[quick(&[("rpc.grpc.status_code", Integer(4))])]), callee(1));
    for cause in
        ["java.net.SocketTimeoutException", "context.deadlineExceededError", "TaskCanceled"]
    {
        assert_eq!(awaited(&[quick(&[NEW_GET, ("error.type", text(cause))])]), callee(1));
    }
    assert_eq!(
        awaited(&[quick(&[NEW_GET, ("error.type", text("java.net.ConnectException"))])]),
        []
    );
}

#[test]
fn a_server_span_that_shares_the_id_of_its_call_settles_it() {
    assert_eq!(awaited(&[failed_call(&[NEW_GET]), span(1, 0, Server)]), []);
}

#[test]
fn a_cancelled_http_request_is_awaited_though_it_is_no_error() {
    assert_eq!(awaited(&[with(&[NEW_GET], span(1, 0, Client))]), callee(1));
    assert_eq!(awaited(&[span(1, 0, Client)]), []);
}

#[test]
fn a_nested_request_is_judged_in_place_of_its_parent_but_a_handshake_is_not() {
    let nested = |attributes: Attributes| [failed_call(&[]), with(attributes, span(2, 1, Client))];
    assert_eq!(awaited(&nested(&[NEW_GET])), callee(2));
    assert_eq!(awaited(&nested(&[NEW_GET, ("http.response.status_code", Integer(500))])), []);
    assert_eq!(awaited(&nested(&[])), callee(1));
    assert_eq!(awaited(&[failed_call(&[NEW_GET]), span(2, 1, Internal)]), callee(1));
}

#[test]
fn a_message_awaits_its_consumer_unless_sending_it_failed() {
    assert_eq!(awaited(&[span(1, 0, Producer)]), consumer(1));
    assert_eq!(awaited(&[span(1, 0, Producer), span(2, 1, Consumer)]), []);
    assert_eq!(awaited(&[SpanFacts { is_error: true, ..span(1, 0, Producer) }]), []);
}

#[test]
fn the_request_to_the_broker_is_no_consumer_but_may_be_the_consumers_parent() {
    let mut spans = vec![span(1, 0, Producer), span(2, 1, Client)];
    assert_eq!(awaited(&spans), consumer(1));
    spans.push(span(3, 2, Consumer));
    assert_eq!(awaited(&spans), []);
}

#[test]
fn a_link_settles_only_the_message_that_it_names() {
    let spans = [span(1, 0, Server), span(2, 1, Producer), span(3, 1, Producer)];
    assert_eq!(open_ends(&spans, &BTreeSet::from([id(2)]), &[]), consumer(3));
}

#[test]
fn a_receive_span_is_a_consumer_and_a_send_span_is_not() {
    let client = |key, operation| with(&[(key, text(operation))], span(1, 0, Client));
    assert!(client("messaging.operation.type", "receive").is_consumer());
    assert!(client("messaging.operation", "process").is_consumer());
    assert!(!client("messaging.operation.type", "send").is_consumer());
}

#[test]
fn a_silent_peer_is_recognized_by_any_of_its_names() {
    let cases: [(&str, Attributes); 10] = [
        ("pay.example", &[("server.address", text("Pay.Example")), ("server.port", Integer(443))]),
        (
            "pay.example:443",
            &[("net.peer.name", text("pay.example")), ("net.peer.port", Integer(443))],
        ),
        ("pay.example", &[("http.host", text("pay.example:8443"))]),
        ("pay.example", &[("http.url", text("https://user:secret@pay.example/a@b?c=d"))]),
        ("*.example", &[("url.full", text("https://eu.pay.example:8443?c=d"))]),
        ("::1", &[("url.full", text("http://[::1]:80/"))]),
        ("10.0.0.7", &[("net.peer.ip", text("10.0.0.7"))]),
        ("bank", &[("peer.service", text("bank"))]),
        ("bank", &[("service.peer.name", text("bank"))]),
        ("bank.Transfers", &[("rpc.service", text("bank.Transfers"))]),
    ];
    let is_awaited = |span: SpanFacts, name: &str| {
        !open_ends(&[span], &BTreeSet::new(), &[name.into()]).is_empty()
    };
    for (name, attributes) in cases {
        assert!(!is_awaited(failed_call(attributes), name), "{attributes:?}");
        assert!(is_awaited(failed_call(attributes), "pay.example:80"), "{attributes:?}");
        // The name that the rule reports is one that silences the peer.
        let [OpenEnd::Callee { peer: Some(reported), .. }] =
            &awaited(&[failed_call(attributes)])[..]
        else {
            panic!("no peer is reported for {attributes:?}");
        };
        assert!(!is_awaited(failed_call(attributes), reported), "{attributes:?}");
    }
    for key in ["messaging.destination.name", "messaging.destination"] {
        assert!(!is_awaited(with(&[(key, text("audits"))], span(1, 0, Producer)), "audits"));
    }
}

#[test]
fn order_and_copies_of_spans_make_no_difference() {
    let mut spans = vec![failed_call(&[OLD_GET]), span(3, 2, Producer), span(5, 4, Server)];
    let expected = [parents(&[2, 4]), callee(1).into(), consumer(3).into()].concat();
    assert_eq!(awaited(&spans), expected);
    spans.extend(spans.clone());
    spans.reverse();
    assert_eq!(awaited(&spans), expected);
}

#[test]
fn a_cycle_of_parents_ends() {
    assert_eq!(awaited(&[span(1, 2, Producer), span(2, 1, Internal), span(3, 1, Consumer)]), []);
}

/// A few spans of any kinds, each with an earlier one or a missing one as its parent.
fn any_trace() -> impl Strategy<Value = Vec<SpanFacts<'static>>> {
    let kind = select(vec![Internal, Server, Client, Producer, Consumer]);
    const ATTRIBUTES: &[Attributes] = &[
        &[],
        &[NEW_GET, ("server.address", text("stock"))],
        &[NEW_GET, ("server.address", text("stock")), ("http.status_code", Integer(200))],
        &[("messaging.destination.name", text("orders"))],
        &[("messaging.consumer.group.name", text("mail"))],
    ];
    let spans = vec((0..5u64, kind, select(ATTRIBUTES), any::<bool>()), 1..5);
    spans.prop_map(|spans| {
        let numbered = (1..).zip(spans).map(|(number, (parent, kind, attributes, has_links))| {
            let parent = if parent == 4 { 99 } else { parent % number };
            SpanFacts { has_links, ..with(attributes, span(number, parent, kind)) }
        });
        numbered.collect()
    })
}

/// What the clues of `outlines` add up to, after their way through a file.
fn reckoned(
    outlines: impl Into<Outlines>,
    is_linked: impl Fn(SpanId) -> bool,
    verdicts: &Verdicts,
) -> Signs {
    let mut clues = Vec::from_iter(outlines.into().take_clues());
    clues.sort_by_key(Clue::key);
    let mut reckoning = Reckoning::new(is_linked, verdicts);
    clues.iter().for_each(|it| reckoning.add(Clue::from_bytes(&it.to_bytes())));
    reckoning.finish()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    /// All are of one service, so none is behind a proxy.
    #[test]
    fn sorted_clues_show_the_open_ends_that_outlines_do(
        spans in any_trace(),
        linked in 0..5u64,
        verdicts in vec(select(vec![Verdict::Excused, Verdict::Rare, Verdict::Unconfirmed, Verdict::Usual, Verdict::Lossy, Verdict::Slow, Verdict::Answered(1), Verdict::Answered(2)]), 0..4),
    ) {
        let is_below_message = |span: &SpanFacts| {
            !span.is_entry() && spans.iter().any(|it| Some(it.id) == span.parent && it.kind == Producer)
        };
        let spans = Vec::from_iter(spans.iter().filter(|it| !is_below_message(it)).cloned());
        let signatures = examined(&spans, &Verdicts::NONE).answers.into_iter().map(|it| it.0);
        let is_possible = |it: &(Signature, _)| it.1 != Verdict::Rare || it.0.awaited() == Awaited::Parent;
        let verdicts = Verdicts::from_iter(signatures.zip(verdicts).filter(is_possible));
        let outlines = Vec::from_iter(spans.iter().map(|it| it.outline(Service::default(), &[])));
        let is_linked = |it| it == id(linked);
        let reckoned = reckoned([&outlines[..], &outlines].concat(), is_linked, &verdicts);
        let examined = examine(outlines, is_linked, &verdicts);
        prop_assert_eq!(reckoned.has_open_ends, !examined.open_ends.is_empty());
        prop_assert_eq!(reckoned, examined.signs);
    }
}

#[test]
fn the_groups_of_a_broadcast_are_not_copied_for_each_span_below_it() {
    let below = (2..30).map(|n| span(n, 1, Internal));
    let consumers = (100..200).map(|n| of(&format!("cache-{n}"), span(n, 2, Consumer)));
    let producer = with(&[("messaging.destination.name", text("news"))], span(1, 0, Producer));
    let spans = Vec::from_iter(below.chain(consumers).chain([producer]));
    let lacks = examined(&spans, &Verdicts::NONE).lacks;
    let lacks = Vec::from_iter(lacks.iter().map(|it| (SpanId(it.span_id), it.groups.len())));
    assert_eq!(lacks, [(id(1), 100), (id(2), 100)]);
}
