//! The traces that policies keep or drop: their classes, the view of slow traces, and the baseline.

use std::fs;
use std::time::UNIX_EPOCH;

use serde_json::{Value, json};

use super::browser::{after, keep, open};
use super::{Query, get_bytes, list, text};
use crate::harness::{World, noise, wait_for};

const POLICIES: &str = "
processors:
  tail_sampling:
    policies:
      - {name: slow, type: latency, latency: {threshold_ms: 900}}
      - {name: some, type: probabilistic, probabilistic: {sampling_percentage: 30}}
      - {name: vip, type: string_attribute, string_attribute: {key: tenant, values: [t0, t1]}}
      - name: probes
        type: drop
        drop: {drop_sub_policy: [{name: probe, type: string_attribute, string_attribute: {key: probe, values: ['yes']}}]}
";

pub fn world() -> World {
    let world = World::new(1);
    fs::write(world.path("policies.yaml"), POLICIES).unwrap();
    world
}

/// A request with one span, which has its own number and its parent's, and its start and duration in milliseconds. `rest` is
/// `SERVICE|NAME|HOST|KEY=VALUE&...`.
pub fn request(id: u64, [span, parent]: [u64; 2], [start, millis]: [u64; 2], rest: &str) -> String {
    let [service, name, host, tags] = Vec::from_iter(rest.split('|'))[..] else { panic!("{rest}") };
    let pair = |(key, value): (&str, &str)| json!({"key": key, "value": {"stringValue": value}});
    let resource = [("service.name", service), ("host.name", host)].map(pair);
    let span = json!({
        "traceId": format!("{id:032x}"), "spanId": format!("{span:016x}"), "name": name,
        "parentSpanId": if parent == 0 { String::new() } else { format!("{parent:016x}") },
        "startTimeUnixNano": format!("{start}000000"), "endTimeUnixNano": format!("{}000000", start + millis),
        "attributes": Value::from_iter(tags.split('&').filter_map(|it| it.split_once('=')).map(pair)),
    });
    json!({"resourceSpans": [{"resource": {"attributes": resource}, "scopeSpans": [{"spans": [span]}]}]}).to_string() + "\n"
}

/// The last two minutes of 20 orders a second, each of which renders for half a second. In the last half minute, one host of the
/// database takes 450 ms in place of 10, and one version of the payments fails. A probe fails once a second.
fn shop() -> World {
    let (world, began) = (world(), 1_000 * (UNIX_EPOCH.elapsed().unwrap().as_secs() - 120));
    let order = |number: u64| {
        let (id, start, is_bad) = (noise(number, 0), began + 50 * number, number >= 1_800);
        let (host, version, tenant) =
            (noise(number, 1) % 4, noise(number, 2) % 5, noise(number, 3) % 4);
        let (waited, fails) = (if is_bad && host == 3 { 450 } else { 10 }, is_bad && version == 4);
        let line = |span: u64, parent: u64, from: u64, millis: u64, rest: &str| {
            request(id, [span, parent], [start + from, millis], rest)
        };
        let error = if fails { "&error=1&exception.type=KeyError" } else { "" };
        let mut lines =
            line(1, 0, 0, 560 + waited, &format!("web|POST /order|web-0|tenant=t{tenant}"))
                + &line(2, 1, 5, 500, "pdf|render|pdf-0|")
                + &line(3, 1, 510, waited, &format!("db|select|db-{host}|"))
                + &line(
                    4,
                    1,
                    515 + waited,
                    20,
                    &format!("pay|charge|pay-0|version={version}{error}"),
                );
        if !fails {
            lines += &line(5, 1, 540 + waited, 15, "mail|send|mail-0|");
        }
        if number.is_multiple_of(20) {
            lines += &request(
                noise(number, 4),
                [1, 0],
                [start, 5],
                "web|GET /health|web-0|probe=yes&error=1",
            );
        }
        lines
    };
    world.append(0, (1..=2_400).map(order).collect::<String>());
    world
        .up("--input otlp-json --collectors 1 --reach-time 5s --policies policies.yaml")
        .succeeds();
    world
}

#[test]
fn each_class_has_its_own_list_and_the_baseline_names_the_version_and_the_slow_host() {
    let world = shop();
    let query = Query::of_ended(&world, "");
    let (status, overview) = (query.get("/api/etg/status"), query.get("/api/etg/groups"));
    let output = |class| {
        let json = world
            .etg(&format!("cat --store store --format otlp-json --class {class}"))
            .succeeds()
            .stdout();
        String::from_utf8(json).unwrap().lines().count() as u64
    };
    assert_eq!(
        ["traces", "sampled_traces", "dropped_traces"].map(|it| status[it].as_u64().unwrap()),
        [output("error"), output("sampled"), 120]
    );
    let titles = Value::from_iter(
        list(&overview["groups"]).iter().map(|it| json!([it["title"], it["dropped_by"]])),
    );
    assert_eq!(titles, json!([["pay charge: KeyError", ""], ["web GET /health", "probes"]]));
    let listed = |parameters: &str| {
        list(&query.get(&format!("/api/etg/traces?limit=1000&{parameters}"))["traces"]).to_vec()
    };
    assert_eq!(overview["groups"][0]["traces"], listed("").len());
    assert_eq!(overview["slow"]["traces"], listed("class=slow").len());
    assert_eq!(listed("class=slow"), listed("class=sampled&q=etg.policy=slow"));
    assert_eq!(
        (listed("class=dropped").len(), listed("class=kept&q=error=true")),
        (120, listed(""))
    );
    assert_eq!(list(&query.get("/api/traces?service=mail&limit=7")["data"]).len(), 7);

    let found = |comparison: &Value| {
        assert_eq!(comparison["is_with_baseline"], true);
        Vec::from_iter(
            list(&comparison["differences"])
                .iter()
                .map(|it| text(&it["key"]) + "=" + &text(&it["value"])),
        )
    };
    // Among all sampled traces, two tenants are far more common than among the failures.
    assert_eq!(
        found(&query.get(&format!("/api/etg/groups/{}/differences", overview["groups"][0]["id"]))),
        ["version=4"]
    );
    let slowness = query.get("/api/etg/slow");
    let [site] = list(&slowness["sites"]) else { panic!("{slowness}") };
    assert_eq!(
        json!([site["title"], site["own_us"], site["usual_us"]]),
        json!(["db select: slow", 450e3, 10e3])
    );
    assert_eq!(found(&site["comparison"]), ["host.name=db-3"]);
    let printed =
        String::from_utf8(world.etg("groups --store store --index other").succeeds().stdout())
            .unwrap();
    assert!(
        printed.contains("slow, most of all db select") && printed.contains("host.name=db-3"),
        "{printed}"
    );
}

#[test]
fn a_surge_of_slow_traces_is_told_with_its_site_and_its_host() {
    let (world, webhook) = (shop(), tiny_http::Server::http("127.0.0.1:0").unwrap());
    let query =
        Query::of_ended(&world, &format!("--notify-webhook http://{}/", webhook.server_addr()));
    let mut alerts = [(); 2].map(|()| {
        let mut request = wait_for("a notification", || webhook.try_recv().unwrap());
        let post: Value = serde_json::from_reader(request.as_reader()).unwrap();
        request.respond(tiny_http::Response::empty(200)).unwrap();
        let [alert] = list(&post["alerts"]) else { panic!("{post}") };
        alert.clone()
    });
    alerts.sort_by_key(|it| text(&it["labels"]["alertname"]));
    let [failure, slow] = &alerts;
    assert_eq!(
        [failure, slow].map(|it| text(&it["labels"]["alertname"])),
        ["EtgNewFailure", "EtgSlowSurge"]
    );
    assert_eq!(slow["annotations"]["summary"], "db select: slow");
    assert!(text(&slow["annotations"]["differences"]).starts_with("host.name=db-3"), "{slow}");
    assert!(text(&slow["generatorURL"]).starts_with(&format!("{}/slow?", query.url)));
    assert!(
        String::from_utf8(get_bytes(&query.url, "/metrics").1)
            .unwrap()
            .contains("\netg_slow_surging 1\n")
    );
}

#[test]
fn a_sampled_trace_gets_its_late_spans_and_is_superseded_when_it_fails() {
    let world = world();
    let _up =
        world.up_live("--input otlp-json --collectors 1 --reach-time 200ms --lookback 10m --policies policies.yaml");
    let query = Query::start(&world, "");
    for (number, (tags, class)) in (1..).zip([
        ("tenant=t0", "sampled"),
        ("step=2", "sampled"),
        ("error=1", "error"),
        ("step=4", "error"),
    ]) {
        world.append(0, request(10, [number as u64, 0], [1_000, 5], &format!("web|step|h|{tags}")));
        wait_for(&format!("one row with {number} spans"), || {
            let found = super::get(&query.url, "/api/etg/traces?class=all").1;
            matches!(list(&found["traces"]), [it] if it["spans"] == number && it["class"] == class)
                .then_some(())
        });
        let shown = query.get("/api/etg/traces/a");
        assert_eq!((list(&shown["spans"]).len(), &shown["class"]), (number, &class.into()));
        assert!(list(&shown["kept_by"]).contains(&"vip".into()), "{shown}");
        let file =
            String::from_utf8(get_bytes(&query.url, "/api/etg/traces/a/download").1).unwrap();
        assert_eq!(file.matches("\"spanId\"").count(), number);
    }
    let status = query.get("/api/etg/status");
    assert_eq!(json!([status["traces"], status["sampled_traces"]]), json!([1, 0]));
}

/// Its second span is still within the lookback, and so in both the sampled trace and the snapshot, if the machine is fast enough.
#[test]
fn a_sampled_trace_that_fails_after_its_lookback_keeps_its_spans_while_it_is_held() {
    let world = world();
    let flags = "--input otlp-json --collectors 1 --reach-time 200ms --lookback 3s --hold 1h";
    let _up = world.up_live(&format!("{flags} --policies policies.yaml"));
    let query = Query::start(&world, "");
    let found =
        |service: &str| super::get(&query.url, &format!("/api/traces?service={service}&start=1")).1;
    world.append(0, request(10, [1, 0], [1_000, 5], "front|submit|h|tenant=t0"));
    wait_for("the sampled trace", || found("front")["data"].get(0).map(drop));
    for other in 100..140 {
        world.append(0, request(other, [1, 0], [1_000, 5], "other|step|h|"));
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
    world.append(0, request(10, [2, 1], [1_001, 1], "front|enqueue|h|"));
    wait_for("its late span", || found("front")["data"][0]["spans"].get(1).map(drop));
    world.append(0, request(10, [4, 3], [1_002, 1], "worker|job|h|error=1"));
    wait_for("the snapshot", || found("worker")["data"].get(0).map(drop));
    crate::harness::linger(2);
    let spans = |answer: serde_json::Value| list(&answer["data"][0]["spans"]).len();
    assert_eq!(spans(query.get(&format!("/api/traces/{:032x}", 10))), 3);
    let by_operation = query.get("/api/traces?service=front&operation=submit&start=1");
    assert_eq!((list(&by_operation["data"]).len(), spans(by_operation.clone())), (1, 3));
}

#[test]
fn the_page_shows_the_slow_span_and_a_healthy_trace_and_folds_dropped_errors_away() {
    let world = shop();
    let query = Query::of_ended(&world, "");
    let browser = open(&world, &query.url);
    after(&browser, "", ".difference", "0% of healthy ones");
    after(&browser, "", ".headline", "Slow traces are surging");
    after(&browser, "", ".fold", "Show 120 error traces");
    assert!(!browser.text(".list.groups").unwrap().contains("/health"));
    after(&browser, "", ".span[aria-selected=true]", "pay");
    after(&browser, "b", ".pair .waterfall:last-child .span:last-child", "only here");
    after(&browser, "", ".contrast", "version");
    keep(&browser, "beside-a-healthy-one");
    browser.open(browser.eval("location.href").unwrap().as_str().unwrap()).unwrap();
    after(&browser, "", ".caption", "A healthy one");
    browser.eval("document.querySelector('.fold a').click()").unwrap();
    after(&browser, "", ".list.groups", "dropped by probes");

    after(&browser, "s", ".headline h1", "db select");
    after(&browser, "", ".because", "450 ms of its own, and usually 10 ms");
    after(&browser, "", ".span[aria-selected=true]:has(.critical)", "db select");
    after(&browser, "t", ".difference", "host.name=db-3");
    keep(&browser, "slow");
    browser.resize(390, 1_500).unwrap();
    after(&browser, "b", ".contrast", "Own time");
    assert_eq!(browser.eval("document.documentElement.scrollWidth <= innerWidth").unwrap(), true);
    keep(&browser, "slow-on-a-phone");
    browser.resize(1_280, 800).unwrap();
    browser.click(".difference").unwrap();
    after(&browser, "", ".traces .row", "kept by slow");
    after(&browser, "", ".classes [aria-current=true]", "Slow");
    keep(&browser, "slow-traces");
}

#[test]
fn a_trace_that_was_not_kept_is_read_from_the_streams_until_it_fails() {
    let world = World::new(1);
    let _up = world.up_live("--input otlp-json --collectors 1 --reach-time 200ms --lookback 10m");
    let query = Query::start(&world, "--streams streams");
    world.append(
        0,
        request(10, [1, 0], [1_000, 5], "web|browse|h|")
            + &request(11, [1, 0], [1_000, 5], "web|pay|h|error=1"),
    );
    query.await_traces(1);
    let browser = open(&world, &format!("{}/trace/a", query.url));
    after(&browser, "", ".trace header", "has not been kept");
    after(&browser, "", ".span", "browse");
    assert_eq!(super::get(&query.url, "/api/traces/a").0, 404);
    assert_eq!(super::get(&query.url, "/api/etg/recent/c").0, 404);
    assert!(query.get("/api/etg/recent/a/download").to_string().contains("browse"));
    world.append(0, request(10, [2, 1], [1_001, 2], "db|select|h|error=1"));
    after(&browser, "", ".trace header", "1 error");
    wait_for("the stored trace", || {
        (!browser.text(".trace header").unwrap().contains("not been kept")).then_some(())
    });
}

#[test]
fn sampled_traces_leave_the_lists_when_their_own_retention_ends() {
    let world = world();
    let _up = world.up_live(
        "--input otlp-json --collectors 1 --reach 5 --policies policies.yaml --retain-sampled 3s",
    );
    let (query, mut sent) = (Query::start(&world, ""), 1);
    world.append(0, request(1, [1, 0], [1_000, 5], "web|pay|h|error=1"));
    let mut listed = || {
        sent += 1;
        world.append(0, request(sent, [1, 0], [1_000 + sent, 5], "web|pay|h|tenant=t0"));
        super::get(&query.url, "/api/etg/traces?class=sampled").1["traces"][0]["id"]
            .as_str()
            .map(String::from)
    };
    let id = wait_for("a sampled trace", &mut listed);
    wait_for("it to expire", || listed().filter(|_| query.search(&format!("id:{id}")).is_empty()));
    assert_eq!(
        [&*id, "1"].map(|it| super::get(&query.url, &format!("/api/traces/{it}")).0),
        [404, 200]
    );
}

#[test]
fn traces_over_the_limit_on_exports_are_folded_away_but_counted_and_found() {
    let world = World::new(1);
    let failure = |id| request(id, [1, 0], [1_000 + id, 5], &format!("web|pay|h|error=1&n=n{id}"));
    world.append(0, (1..=900).map(failure).collect::<String>());
    world
        .up("--input otlp-json --collectors 1 --assemblers 1 --reach-time 300ms --export-limit 20")
        .succeeds();
    let query = Query::of_ended(&world, "");
    let [over, others] = [true, false].map(|it| {
        let found =
            list(&query.get(&format!("/api/etg/traces?limit=1000&over_limit={it}"))["traces"])
                .to_vec();
        assert!(!found.is_empty() && found.iter().all(|trace| trace["is_over_limit"] == it));
        found
    });
    assert_eq!(world.json("status")["counts"]["traces_over_limit"], over.len());
    assert_eq!(query.get("/api/etg/groups")["groups"][0]["traces"], 900);
    assert_eq!(over.len() + others.len(), 900);

    let browser = open(&world, &format!("{}/traces", query.url));
    after(&browser, "", ".fold", "Show also the traces over the limit");
    after(&browser, "", ".traces .row", "web");
    assert!(!browser.text(".list.traces").unwrap().contains("not exported"));
    browser.click(".fold a").unwrap();
    after(&browser, "", ".list.traces", "not exported");
    keep(&browser, "over-the-limit");
    let number = u64::from_str_radix(&text(&over[0]["id"]), 16).unwrap();
    after(&browser, &format!("/n=n{number}\n"), ".heads", "1 trace,");
    after(&browser, "", ".trace header", "not exported");
}
