//! Readers behind one record that has many traces under a large resource and scope.

use etg_harness::proc;
use etg_span::Format;
use serde_json::{Value, json};

use crate::export::receiver::{Answer, Receiver};
use crate::harness::{Process, World, wait_for};
use crate::query::Query;

const BOTH: [Format; 2] = [Format::OtlpProto, Format::OtlpJson];

fn id(trace: u64) -> String {
    format!("{trace:032x}")
}

fn attribute(key: &str, text: &str) -> Value {
    json!({"key": key, "value": {"stringValue": text}})
}

/// The attributes `NAME-0=NAME`, `NAME-1=NAME` and so on.
fn numbered(name: &str, count: usize) -> Vec<Value> {
    (0..count).map(|number| attribute(&format!("{name}-{number}"), name)).collect()
}

/// A record with a failing span of each of `traces`. The resource and the scope have these further attributes.
fn record(
    format: Format,
    service: &str,
    traces: impl IntoIterator<Item = u64>,
    [mut resource, scope]: [Vec<Value>; 2],
) -> Vec<u8> {
    resource.extend([attribute("service.name", service), attribute("host.name", "rack")]);
    let span = |trace| json!({"traceId": id(trace), "name": "get", "status": {"code": 2}});
    let scope = json!({"name": "library", "attributes": scope});
    let of_scope = json!({"scope": scope, "spans": Vec::from_iter(traces.into_iter().map(span))});
    let group = json!({"resource": {"attributes": resource}, "scopeSpans": [of_scope]});
    let mut request = json!({"resourceSpans": [group]}).to_string().into_bytes();
    if format == Format::OtlpProto {
        request = etg_otlp::request_from_json(&request).unwrap().0;
    }
    let mut framed = Vec::new();
    format.frame(&request, |bytes| framed.extend(bytes));
    framed
}

fn stdout(world: &World, command: &str) -> Vec<u8> {
    world.etg(&format!("{command} --store store")).succeeds().stdout()
}

/// A reader keeps a resource of this size in a temporary file, so the kernel counts how often it is copied.
#[test]
fn the_page_and_cat_do_not_copy_a_large_resource_for_each_trace() {
    const BYTES: usize = 5 << 20;
    const TRACES: u64 = 60;
    for format in BOTH {
        let world = World::new(1);
        let large = vec![attribute("text", &"r".repeat(BYTES))];
        world.append(0, record(format, "vast", 1..=TRACES, [large, vec![]]));
        let _up = world.up_live(&format!("--input {format} --collectors 1 --reach 0"));
        world.await_status("the record", |status| status["counts"]["traces"] == TRACES);
        world.append(0, record(format, "shop", [0xaf], <_>::default()));
        let check = |reader: &Process, name: &str| {
            let read = proc::number(&format!("{}/io", reader.pid()), "rchar:").unwrap();
            let copies = read / BYTES as u64;
            assert!(copies < 20, "{name} has read {copies} copies of the resource in {format}");
        };
        for flags in ["--service shop --format otlp-json", "--format lines", "--format tree"] {
            let cat = world.etg(&format!("cat --store store --follow {flags}"));
            let has_it = || memchr::memmem::find(&cat.stdout(), id(0xaf).as_bytes());
            wait_for("the later trace", has_it);
            check(&cat, flags);
        }
        let query = Query::start(&world, "");
        query.await_traces(TRACES + 1);
        check(&query.process, "the page");
    }
}

#[test]
fn an_export_to_otlp_does_not_send_a_large_resource_with_each_trace() {
    const TRACES: u64 = 200;
    for format in BOTH {
        let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
        // Each trace has a span under each of these resources.
        let services = [("vast", 3_000), ("wide", 2_000), ("shop", 0)];
        for (service, attributes) in services {
            world.append(
                0,
                record(format, service, 1..=TRACES, [numbered(service, attributes), vec![]]),
            );
        }
        world.up(&format!("--input {format} --collectors 1 --assemblers 1")).succeeds();
        stdout(&world, &format!("export otlp --to http://127.0.0.1:{}", receiver.port));
        let sent =
            Vec::from_iter(receiver.calls().into_iter().flat_map(|it| it.request.resource_spans));
        for (service, attributes) in services {
            let copies = sent
                .iter()
                .filter(|it| it.resource.as_ref().unwrap().attributes.len() == attributes + 2);
            let spans = copies.clone().flat_map(|it| &it.scope_spans).flat_map(|it| &it.spans);
            let mut ids = Vec::from_iter(spans.map(|it| const_hex::encode(&it.trace_id)));
            ids.sort();
            assert_eq!(ids, Vec::from_iter((1..=TRACES).map(id)), "{service} in {format}");
            assert!(attributes == 0 || copies.count() < 20, "{service} in {format}");
        }
    }
}

#[test]
fn nor_does_the_page_index_its_many_attributes_for_each_trace() {
    const TRACES: u64 = 1_000;
    let (world, format) = (World::new(1), Format::OtlpProto);
    let crafted = record(format, "vast", 1..=TRACES, [numbered("many", 20_000), vec![]]);
    world.append(0, &crafted);
    world.up(&format!("--input {format} --collectors 1")).succeeds();
    let query = Query::start(&world, "");
    query.await_end();
    let written = proc::number(&format!("{}/io", query.process.pid()), "wchar:").unwrap();
    let copies = written / crafted.len() as u64;
    assert!(copies < 20, "the index has written as much as {copies} copies of the resource");
    assert_eq!(query.search("many-19999=many").len() as u64, TRACES);
}

#[test]
fn every_reader_still_finds_and_gives_all_of_a_large_resource_and_scope() {
    for format in BOTH {
        let world = World::new(1);
        let few = |name| vec![attribute("text", &"t".repeat(5_000)), attribute(name, "few")];
        let mut resource = numbered("wide", 1_000);
        resource.push(attribute("error.message", "no seats"));
        world.append(0, record(format, "first", [1, 2], [resource, few("scope")]));
        world.append(0, record(format, "second", [2, 3], [few("resource"), numbered("deep", 999)]));
        world.append(0, record(format, "small", [4], [numbered("wide", 1), vec![]]));
        world.up(&format!("--input {format} --collectors 1 --assemblers 1")).succeeds();
        let query = Query::start(&world, "");
        query.await_end();
        for (tags, traces) in [
            ("wide-0=wide", &[1, 2, 4][..]),
            ("wide-999=wide", &[1, 2]),
            ("wide-999=deep", &[]),
            ("wide-7=wide deep-7=deep", &[2]),
            ("scope=few", &[1, 2]),
            ("resource=few", &[2, 3]),
            ("service.name=second host.name=rack", &[2, 3]),
            ("otel.scope.name=library", &[1, 2, 3, 4]),
        ] {
            let expected = Vec::from_iter(traces.iter().copied().map(id));
            let mut found = query.search(tags);
            found.sort();
            assert_eq!(found, expected, "the page, with {tags} in {format}");
            let flags = tags.replace(' ', " --tag ");
            let lines = stdout(&world, &format!("cat --format lines --tag {flags}"));
            let lines = String::from_utf8(lines).unwrap();
            let mut found = Vec::from_iter(lines.lines().filter_map(|line| line.get(..32)));
            found.sort();
            found.dedup();
            assert_eq!(found, expected, "etg cat, with {tags} in {format}");
        }
        for output in ["items", "otlp-json", "lines", "tree"] {
            let all = format!("cat --format {output}");
            assert!(stdout(&world, &all) == stdout(&world, &format!("{all} --operation get")));
        }
        let lines = String::from_utf8(stdout(&world, "cat --format lines")).unwrap();
        assert_eq!(lines.matches("|first|get|rack|").count(), 2, "{lines}");

        let tags = |spans: &Value| spans[0]["tags"].as_array().unwrap().len();
        let shown: Value = serde_json::from_slice(&stdout(&world, "show 1 --json")).unwrap();
        assert_eq!(
            (tags(&shown["spans"]), &shown["spans"][0]["message"]),
            (1004, &json!("no seats"))
        );
        let listed = query.get(&format!("/api/etg/traces?q={}", id(1)));
        assert_eq!(listed["traces"][0]["message"], "no seats");
        let served = query.get(&format!("/api/v3/traces/{}", id(2)));
        let stored = stdout(&world, "cat --format otlp-json --id 2");
        assert!(served["result"] == serde_json::from_slice::<Value>(&stored).unwrap());
    }
}

/// The page and `etg cat` decode all that they are given before they show a later trace.
#[tokio::test]
async fn nor_is_a_reader_given_a_long_name_once_for_each_trace() {
    let crafted = record(Format::OtlpProto, &"n".repeat(1_000_000), 1..=100, <_>::default());
    check_copies_of_the_name(&crafted).await;
}

/// OpenTelemetry allows only a string there.
#[tokio::test]
async fn nor_a_long_list_in_the_place_of_a_name() {
    let list = json!({"arrayValue": {"values": [{"stringValue": "n".repeat(1_000_000)}]}});
    let name = json!({"key": "service.name", "value": list});
    let crafted = record(Format::OtlpProto, "second", 1..=100, [vec![name], vec![]]);
    check_copies_of_the_name(&crafted).await;
}

#[tokio::test]
async fn nor_a_name_that_is_given_thousands_of_times_or_is_not_utf_8() {
    let names = (0..30_000).map(|it| attribute("service.name", &format!("name-{it}")));
    let crafted = record(Format::OtlpProto, "last", 1..=100, [names.collect(), vec![]]);
    check_copies_of_the_name(&crafted).await;
    let mut crafted = record(Format::OtlpProto, &"n".repeat(1_000_000), 1..=100, <_>::default());
    crafted[500_000] = 0xff;
    check_copies_of_the_name(&crafted).await;
}

#[test]
fn long_lists_and_repeated_keys_are_found_as_they_are_in_a_whole_resource() {
    let values = |end: &str| {
        let map = [attribute("b", "1"), attribute("a", "\""), attribute("b", end)];
        json!([{"stringValue": "n".repeat(6_000)}, {"intValue": "-1"}, {"doubleValue": 2.0}, {},
            {"boolValue": true}, {"bytesValue": "AAE="}, {"arrayValue": {}}, {"kvlistValue": {"values": map}}])
    };
    let list = |end| json!({"key": "list", "value": {"arrayValue": {"values": values(end)}}});
    let text = |end| {
        format!(r#"["{}",-1,2.0,null,true,"AAE=",[],{{"a":"\"","b":"{end}"}}]"#, "n".repeat(6_000))
    };
    let repeated = Vec::from_iter((0..500).map(|it| attribute("key", &it.to_string())));
    for format in BOTH {
        let world = World::new(1);
        for (trace, resource) in (1..).zip([vec![list("x")], vec![list("y")], repeated.clone()]) {
            world.append(0, record(format, "shop", [trace], [resource, vec![]]));
        }
        world.up(&format!("--input {format} --collectors 1 --assemblers 1")).succeeds();
        let lists = ["x", "y"].map(|end| format!("list={}", text(end)));
        for (trace, tag) in (1..).zip([&lists[0], &lists[1], "key=250"]) {
            let lines =
                String::from_utf8(stdout(&world, &format!("cat --format lines --tag {tag}")))
                    .unwrap();
            let found = Vec::from_iter(lines.lines().filter_map(|line| line.get(..32)));
            assert_eq!(found, [id(trace)], "in {format}");
        }
    }
}

async fn check_copies_of_the_name(crafted: &[u8]) {
    let (world, format) = (World::new(1), Format::OtlpProto);
    world.append(0, crafted);
    world.up(&format!("--input {format} --collectors 1")).succeeds();
    let abridge =
        move |level, fields: &_| etg_otlp::abridge(format, level, fields, &["service.name"]);
    let store = etg_store::Store::in_folder(&world.path("store")).unwrap();
    let traces = etg_store::Traces::new(store, format, Default::default());
    let (mut traces, mut bytes) = (traces.with_abridger(etg_store::Abridger::new(abridge)), 0);
    while let etg_store::NextTrace::Trace(piece) = traces.next().await.unwrap() {
        bytes += piece.framed.len();
    }
    let copies = bytes / crafted.len();
    assert!(copies < 20, "a reader is given {copies} copies of the name");
}

#[test]
fn long_names_that_differ_only_at_their_ends_are_told_apart_and_given_whole() {
    let long = |end: &str| "n".repeat(6_000) + end;
    for format in BOTH {
        let world = World::new(1);
        for (trace, end) in [(1, "a"), (2, "b"), (3, &"a".repeat(100))] {
            let scope = vec![attribute("error.message", &long(end))];
            world.append(0, record(format, &long(end), [trace], [vec![], scope]));
        }
        world.up(&format!("--input {format} --collectors 1 --assemblers 1")).succeeds();
        let query = Query::start(&world, "");
        query.await_end();
        for (end, traces) in [("a", &[1][..]), ("b", &[2]), ("", &[])] {
            let (name, expected) = (long(end), Vec::from_iter(traces.iter().copied().map(id)));
            for (word, flag) in [
                ("service:", "--service "),
                ("op:get service:", "--operation get --service "),
                ("origin:", "--origin "),
                ("service.name=", "--tag service.name="),
                ("error.message=", "--tag error.message="),
            ] {
                assert_eq!(query.search(&format!("{word}{name}")), expected, "{word} in {format}");
                let lines = stdout(&world, &format!("cat --format lines {flag}{name}"));
                let lines = String::from_utf8(lines).unwrap();
                let found = Vec::from_iter(lines.lines().filter_map(|line| line.get(..32)));
                assert_eq!(found, expected, "{flag} in {format}");
            }
        }
        for output in ["items", "otlp-json", "lines", "tree"] {
            let all = format!("cat --format {output}");
            let printed = String::from_utf8_lossy(&stdout(&world, &all)).into_owned();
            assert_eq!(printed.contains(&long("b")), output != "tree", "{output} of {format}");
            assert!(stdout(&world, &all) == stdout(&world, &format!("{all} --operation get")));
        }
    }
}
