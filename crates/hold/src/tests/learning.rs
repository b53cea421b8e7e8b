//! Which spans are alike, and what each verdict on them means.

use super::proxies::{during, status};
use super::*;

fn named(name: &'static str, mut span: SpanFacts<'static>) -> SpanFacts<'static> {
    span.conventions.name = name.as_bytes().into();
    of("shop", span)
}

/// The signature of a span of this `kind` with these `attributes`, in which `{}` stands for `instance`.
fn signature(kind: SpanKind, attributes: &[(&'static str, &str)], instance: &str) -> Signature {
    let value = |it: &str| Value::Text(it.replace("{}", instance).into_bytes().into());
    let attributes = Vec::from_iter(attributes.iter().map(|it| (it.0, value(it.1))));
    examined(&[named("send", with(&attributes, span(1, 0, kind)))], &Verdicts::NONE).answers[0].0
}

#[test]
fn a_call_or_a_message_without_a_peer_goes_by_its_service_and_name() {
    for span in [failed_call(&[]), span(1, 0, Producer)] {
        let mail = [named("send mail 17", span.clone())];
        let awaits = |other| after(&mail, Verdict::Excused, &[other]).len();
        assert_eq!(awaits(named("send mail 18", span.clone())), 0);
        assert_eq!(awaits(named("charge", span.clone())), 1);
        assert_eq!(awaits(of("cart", mail[0].clone())), 1);
    }
}

/// Nothing shows that such a call has reached its peer. If the peer's span came late, it would pass for work that was handed over.
#[test]
fn a_call_to_a_silent_peer_that_tells_no_outcome_awaits_no_follow_up() {
    let call = with(&[NEW_GET, ("server.address", text("stock"))], span(1, 0, Client));
    let call = SpanFacts { duration: Duration::from_millis(10), ..call };
    let examined = |silent_peers: &[String], verdicts: &Verdicts| {
        examine(vec![call.outline(Service::default(), silent_peers)], |_| false, verdicts)
    };
    let guessed = examined(&[], &Verdicts::NONE).guessed_lacks;
    let verdicts = guessed.iter().map(|it| (it.signature, Verdict::Usual)).collect();
    assert_eq!(examined(&[], &verdicts).open_ends.len(), 1);
    assert_eq!(examined(&["stock".into()], &verdicts).open_ends, []);
}

#[test]
fn a_parent_that_a_filter_drops_is_excused_for_one_name_of_child() {
    let child = |name| [named(name, span(2, 1, Internal))];
    assert_eq!(after(&child("reserve"), Verdict::Excused, &child("reserve")), []);
    assert_eq!(after(&child("reserve"), Verdict::Excused, &child("charge")), parents(&[1]));
    let mut late = LateAnswers::new(&examined(&child("reserve"), &Verdicts::NONE).lacks);
    late.add(&span(1, 0, Internal), Service::default);
    let gained = Vec::from_iter(late.finish(|_| false).0.into_keys().map(Signature::awaited));
    assert_eq!(gained, [Awaited::LocalParent]);
}

#[test]
fn spans_that_follow_no_convention_and_differ_only_in_an_id_are_alike() {
    for kind in [Internal, Server, Consumer] {
        let child = |name| [named(name, span(2, 1, kind))];
        let awaits = |name| after(&child("reserve 17"), Verdict::Excused, &child(name)).len();
        assert_eq!([awaits("reserve 18"), awaits("charge 17")], [0, 1]);
        let follow_up = |name| child(name)[0].outline(Service::default(), &[]).exit_or_handover();
        assert_eq!(follow_up("start job 17"), follow_up("start job 18"));
    }
}

#[test]
fn endpoints_that_differ_only_in_an_id_are_alike() {
    for (attribute, kind) in [(NEW_GET, Server), (("messaging.system", text("mqtt")), Consumer)] {
        let entry = |name| [named(name, with(std::slice::from_ref(&attribute), span(2, 1, kind)))];
        let awaits = |name| after(&entry("gates/17"), Verdict::Excused, &entry(name)).len();
        assert_eq!([awaits("gates/18"), awaits("doors/17")], [0, 1]);
    }
}

#[test]
fn destinations_that_differ_only_in_an_id_are_alike() {
    let name = "messaging.destination.name";
    let cases: [(&[_], [&str; 2]); 5] = [
        (&[(name, "gates/{}/tickets")], ["7", "1234"]),
        (
            &[(name, "gates/{}"), ("messaging.destination.template", "gates/{gate}")],
            ["north", "south"],
        ),
        (&[(name, "{}"), ("messaging.destination.temporary", "true")], ["one", "other"]),
        (&[(name, "_INBOX.{}")], ["one", "other"]),
        (&[("message_bus.destination", "gates.{}")], ["7", "8"]),
    ];
    for (attributes, instances) in cases {
        let [one, other] = instances.map(|it| signature(Producer, attributes, it));
        assert_eq!(one, other, "{attributes:?}");
        assert_ne!(one, signature(Producer, &[(name, "orders")], ""), "{attributes:?}");
    }
}

#[test]
fn pods_of_one_network_are_alike_and_other_peers_are_not() {
    let cases = [
        ("network.peer.address", "{}", ["10.1.0.1", "10.1.47.200", "10.9.0.1"]),
        ("server.address", "{}", ["fd00:1::7", "fd00:1:0:5::8", "fd00:9::7"]),
        ("url.full", "http://{}:8080/seats", ["10.1.0.1", "10.1.3.2", "10.9.0.1"]),
        ("peer.ipv4", "{}", ["167837697", "10.1.3.2", "10.9.0.1"]),
        ("peer.address", "10.1.{}", ["0.1:80", "3.2:80", "0.1:81"]),
        ("peer.hostname", "{}.shop", ["cart-0", "cart-17", "bank-0"]),
    ];
    for (key, value, instances) in cases {
        let [one, other, stranger] = instances.map(|it| signature(Client, &[(key, value)], it));
        assert!(one == other && one != stranger, "{key}");
    }
    let by_rpc =
        |address| signature(Client, &[("server.address", "{}"), ("rpc.service", "Seats")], address);
    assert_eq!(by_rpc("10.1.0.1"), by_rpc("10.9.0.1"));
}

/// Stores have verdicts under these.
#[test]
fn a_named_peer_has_the_signature_that_version_14_gave_it() {
    let stock = signature(Client, &[("server.address", "stock"), ("server.port", "80")], "");
    assert_eq!(stock, Signature::new(Awaited::Callee, [b"stock", &80i64.to_le_bytes()]));
    let orders =
        signature(Producer, &[("messaging.destination.name", "orders"), ("server.port", "80")], "");
    assert_eq!(orders, Signature::new(Awaited::Consumer, [b"orders", &0i64.to_le_bytes()]));
}

#[test]
fn a_star_in_the_name_of_a_silent_peer_stands_for_any_text() {
    let message =
        [with(&[("messaging.destination.name", text("gates/17/tickets"))], span(1, 0, Producer))];
    let is_silent = |name: &str| open_ends(&message, &BTreeSet::new(), &[name.into()]).is_empty();
    assert!(["gates/*", "Gates/*/tickets", "*/17/*", "g*/**/*s", "*"].into_iter().all(is_silent));
    assert!(!["gates/", "doors/*", "*/18/*", "gates/17/t*/tickets"].into_iter().any(is_silent));
}

/// Whether `spans` are held, whether they are marked when their hold runs out, and whether they are marked at once, by each
/// verdict on the signatures of an `earlier` trace.
fn signs_by_verdict(earlier: &[Signature], spans: &[SpanFacts]) -> [[bool; 3]; 4] {
    [Verdict::Usual, Verdict::Lossy, Verdict::Slow, Verdict::Answered(1)].map(|verdict| {
        let verdicts = earlier.iter().map(|&it| (it, verdict)).collect();
        let signs = examined(spans, &verdicts).signs;
        let outlines =
            spans.iter().map(|it| it.outline(Service::named(it.service.as_deref(), &[]), &[]));
        assert_eq!(reckoned(Vec::from_iter(outlines), |_| false, &verdicts), signs);
        [signs.has_open_ends, signs.awaits_usual_span, signs.has_doubtful_excuse]
    })
}

#[test]
fn any_kind_of_span_awaits_a_child_that_usually_comes() {
    let sqs = [("messaging.system", text("aws.sqs")), ("messaging.destination", text("receipts"))];
    let envoy = [NEW_GET, status("500"), ("upstream_cluster", text("stock"))];
    let announcers = [
        with(&[NEW_GET, ("server.address", text("stock")), status("500")], span(1, 0, Client)),
        with(&sqs, span(1, 0, Client)),
        span(1, 0, Client),
        with(&[("db.system", text("redis"))], span(1, 0, Client)),
        span(1, 0, Internal),
        with(&envoy, span(1, 0, Server)),
    ];
    for announcer in announcers.map(|it| [named("start", it)]) {
        assert_eq!(awaited(&announcer), []);
        let Examined { lacks, guessed_lacks, .. } = examined(&announcer, &Verdicts::NONE);
        let mut late = LateAnswers::new(&[lacks, guessed_lacks].concat());
        let child = of("worker", span(2, 1, Consumer));
        late.add(&child, Service::default);
        let taught = Vec::from_iter(late.finish(|_| false).0.into_keys());
        let expected =
            [[true, true, false], [false, false, true], [true, false, false], [false; 3]];
        assert_eq!(signs_by_verdict(&taught, &announcer), expected, "{announcer:?}");
        assert_eq!(signs_by_verdict(&taught, &[announcer[0].clone(), child]), [[false; 3]; 4]);
    }
}

#[test]
fn a_timeout_is_awaited_and_marked_whatever_has_become_of_other_waits() {
    let timeout = [failed_call(&[NEW_GET])];
    let peer = examined(&timeout, &Verdicts::NONE).answers[0].0;
    assert_eq!(signs_by_verdict(&[peer], &timeout), [[true, true, false]; 4]);
}

#[test]
fn a_proxy_that_has_answered_a_request_itself_awaits_no_upstream() {
    let envoy = |code, flags| {
        let attributes = [
            NEW_GET,
            status(code),
            ("upstream_cluster", text("stock")),
            ("response_flags", text(flags)),
        ];
        [with(&attributes, span(1, 0, Server))]
    };
    let awaits = |code, flags| after(&envoy("200", "-"), Verdict::Usual, &envoy(code, flags)).len();
    assert_eq!([awaits("500", "-"), awaits("429", "RL"), awaits("503", "UH")], [1, 0, 0]);
    assert_eq!([awaits("503", "-"), awaits("503", "UC")], [1, 1], "the upstream had the request");
}

#[test]
fn only_a_child_that_is_exported_apart_from_its_parent_can_be_late() {
    let delays = |child: SpanFacts<'static>| {
        let outline = |it: SpanFacts, at| it.outline(Service::default(), &[]).arrived_at(Some(at));
        // A later copy changes nothing.
        let outlines = vec![
            outline(span(1, 0, Internal), 100),
            outline(child.clone(), 900),
            outline(child, 950),
        ];
        let delays = examine(outlines, |_| false, &Verdicts::NONE).delays;
        Vec::from_iter(delays.into_values().map(|it| it.millis))
    };
    assert_eq!(delays(span(2, 1, Server)), [800]);
    assert_eq!(delays(during(0, 9_000, span(2, 1, Internal))), [800]);
    assert_eq!(delays(span(2, 1, Internal)), [0; 0]);
}

#[test]
fn a_follow_up_is_late_only_by_the_time_for_which_its_trace_would_have_waited() {
    let delays = |others: &[(SpanFacts<'static>, u64)]| {
        let all = [(span(1, 0, Internal), 100)].into_iter().chain(others.iter().cloned());
        let outlines = all.map(|(it, at)| it.outline(Service::default(), &[]).arrived_at(Some(at)));
        let delays = examine(Vec::from_iter(outlines), |_| false, &Verdicts::NONE).delays;
        Vec::from_iter(delays.into_values().map(|it| it.millis))
    };
    let failed = |span| SpanFacts { is_error: true, ..span };
    let (late, prompt) = ((span(2, 1, Server), 9_100), (span(3, 1, Server), 300));
    assert_eq!(delays(&[late.clone(), (failed(span(3, 1, Internal)), 50)]), [9_000]);
    assert_eq!(delays(&[late.clone(), prompt]), [200], "the first follow-up ends the wait");
    assert_eq!(delays(&[late, (failed(span(3, 1, Internal)), 8_100)]), [1_000]);
    assert_eq!(delays(&[(failed(span(2, 1, Server)), 9_100)]), [0; 0], "it is the first error");
}

#[test]
fn a_nested_request_does_not_make_its_silent_peer_seem_to_send_spans() {
    let call = |number, parent| {
        with(
            &[NEW_GET, ("server.address", text("bank")), status("200")],
            span(number, parent, Client),
        )
    };
    let found = examined(&[call(1, 0), call(2, 1)], &Verdicts::NONE);
    let peer = examined(&[call(1, 0)], &Verdicts::NONE).answers[0].0;
    assert!(found.answers.contains(&(peer, 0)) && found.wrappers.is_empty());
    assert_eq!(examined(&[span(1, 0, Client), call(2, 1)], &Verdicts::NONE).wrappers.len(), 1);
}

/// A message, a POST beneath it that ends at `call_end`, and the server span of that, which begins at `server_start`.
fn posted(call_end: u64, server_start: u64) -> Vec<SpanFacts<'static>> {
    let post = with(&[("http.request.method", text("POST")), status("200")], span(2, 1, Client));
    let server = during(server_start, server_start + 10, of("other", span(3, 2, Server)));
    vec![span(1, 0, Producer), during(0, call_end, post), server]
}

#[test]
fn a_server_span_that_may_be_a_worker_or_a_registry_is_marked_until_earlier_traces_tell() {
    let spans = posted(900, 5);
    let first = examined(&spans, &Verdicts::NONE);
    assert_eq!((&first.open_ends[..], &first.doubted_ends[..]), (&[][..], &consumer(1)[..]));

    let usual = first.answers.iter().filter(|it| it.1 > 0).map(|it| (it.0, Verdict::Usual));
    let mut learned = Vec::from_iter(usual);
    assert_eq!(examined(&spans, &learned.iter().copied().collect()).signs, Signs::default());

    let mut late = LateAnswers::new(&first.lacks);
    late.add(&of("mail", span(4, 1, Consumer)), Service::default);
    learned.extend(late.finish(|_| false).0.into_iter().map(|it| (it.0, Verdict::Answered(it.1))));
    let learned = learned.into_iter().collect();
    assert_eq!(examined(&spans, &learned).open_ends, consumer(1));
    let whole = [spans, vec![of("mail", span(4, 1, Consumer))]].concat();
    assert_eq!(examined(&whole, &learned).signs, Signs::default());
}

#[test]
fn a_verdict_that_has_counted_the_brokers_server_span_as_a_group_holds_no_whole_trace() {
    let whole = [posted(900, 5), vec![of("mail", span(4, 1, Consumer))]].concat();
    let queue = examined(&whole[..1], &Verdicts::NONE).answers[0].0;
    let found = examined(&whole, &Verdicts::from_iter([(queue, Verdict::Answered(2))]));
    assert!(found.signs == Signs::default() && found.answers.contains(&(queue, 1)));
}

#[test]
fn a_server_span_that_begins_long_after_a_side_call_is_its_worker_once_that_is_usual() {
    let spans = posted(100, 12_000);
    let first = examined(&spans, &Verdicts::NONE);
    assert_eq!(first.open_ends, consumer(1));
    let queue = examined(&spans[..1], &Verdicts::NONE).answers[0].0;
    assert!(first.answers.contains(&(queue, 1)), "the queue would be excused");
    let usual = first.answers.iter().filter(|it| it.1 > 0).map(|it| (it.0, Verdict::Usual));
    assert_eq!(examined(&spans, &usual.collect()).signs, Signs::default());
}

#[test]
fn a_parent_that_may_be_behind_a_silent_peer_or_in_another_callee_marks_its_trace() {
    let call = |number, parent, peer| {
        with(
            &[NEW_GET, ("server.address", text(peer)), status("200")],
            span(number, parent, Client),
        )
    };
    let is_marked = |parent_of_bank: (u64, &str)| {
        let spans = [
            of("shop", span(1, 0, Server)),
            of(parent_of_bank.1, call(2, parent_of_bank.0, "bank")),
            of("shop", call(3, 1, "cart")),
            of("cart", span(4, 3, Server)),
            during(100, 200, of("stock", span(6, 5, Server))),
        ];
        let outline = |it: &SpanFacts| {
            it.outline(Service::named(it.service.as_deref(), &[]), &["bank".into()])
        };
        examine(Vec::from_iter(spans.iter().map(outline)), |_| false, &Verdicts::NONE).doubted_ends
    };
    assert_eq!([is_marked((1, "shop")), is_marked((4, "cart"))], [parents(&[5]), parents(&[])]);
}

#[test]
fn the_spans_that_a_part_has_noted_are_named_until_they_come() {
    let sqs = [("messaging.system", text("aws.sqs")), ("messaging.destination", text("receipts"))];
    let mut spans = vec![
        with(&[NEW_GET, ("server.address", text("stock")), status("500")], span(1, 9, Client)),
        with(&sqs, span(2, 9, Client)),
        named("start", span(3, 9, Internal)),
    ];
    let words = |spans: &[SpanFacts], has_late| {
        let missing = missing_spans((spans, has_late), &BTreeSet::new(), &[], &[1, 2, 3, 9]);
        Vec::from_iter(missing.iter().map(OpenEnd::to_string))
    };
    let all = [
        "the server span of a call to stock",
        "the consumer of a message to receipts",
        "the span that follows start",
        "the parent span 0000000000000009",
    ];
    assert_eq!(words(&spans, false), all);
    spans.extend([span(4, 1, Server), span(9, 0, Server)]);
    assert_eq!(words(&spans, true), all[1..3]);
}

/// Each consumer takes both messages in one batch.
#[test]
fn groups_that_link_within_the_trace_are_told_apart_for_each_message() {
    let consumer = |number| SpanFacts {
        has_links: true,
        linked_in_trace: vec![id(2), id(3)],
        ..span(number, 1, Consumer)
    };
    let sent = [span(1, 0, Server), span(2, 1, Producer), span(3, 1, Producer)];
    let outlines = |services: &[&str]| {
        let mut outlines = Outlines::default();
        sent.iter().for_each(|it| outlines.add(it, (Service::default(), &[]), None));
        for (number, name) in (4..).zip(services) {
            outlines.add(
                &consumer(number),
                (Service::named(Some(name.as_bytes()), &[]), &[]),
                None,
            );
        }
        outlines
    };
    let is_linked = |it| [id(2), id(3)].contains(&it);
    let answers = examine(outlines(&["a", "b"]), is_linked, &Verdicts::NONE).answers;
    let verdicts =
        Verdicts::from_iter(answers.into_iter().map(|it| (it.0, Verdict::Answered(it.1))));
    for (services, awaited) in [(&["a", "b"][..], 0), (&["a"], 2), (&["a", "a"], 2)] {
        assert_eq!(examine(outlines(services), is_linked, &verdicts).open_ends.len(), awaited);
        assert_eq!(reckoned(outlines(services), is_linked, &verdicts).has_open_ends, awaited > 0);
    }
    let mut late = LateAnswers::new(&examine(outlines(&["a"]), is_linked, &Verdicts::NONE).lacks);
    late.add(&consumer(9), || Service::named(Some(b"b"), &[]));
    assert_eq!(Vec::from_iter(late.finish(is_linked).0.into_values()), [2]);
}

#[test]
fn a_proxy_that_version_14_has_learned_at_an_address_stays_one() {
    let call = failed_call(&[NEW_GET, ("server.address", text("10.0.0.5"))]);
    let today = examined(std::slice::from_ref(&call), &Verdicts::NONE).answers[0].0;
    let former = Signature::new(Awaited::Callee, [b"10.0.0.5", &0_i64.to_le_bytes()]);
    let awaits = |verdicts: &[(Signature, Verdict)]| {
        let (mut outlines, verdicts) = (Outlines::default(), verdicts.iter().copied().collect());
        outlines.add_inheriting(&call, (Service::default(), &[]), None, &verdicts);
        examine(outlines, |_| false, &verdicts).open_ends.len()
    };
    let (excuse, proxy) = ((former, Verdict::Excused), (former.behind(), Verdict::Answered(1)));
    assert_eq!(awaits(&[excuse]), 0);
    assert_eq!(awaits(&[excuse, proxy, (today, Verdict::Excused)]), 1);
    assert_eq!(awaits(&[excuse, (today, Verdict::Usual)]), 1);
}
