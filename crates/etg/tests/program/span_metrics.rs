//! `--span-metrics` and `etg metrics`, against the reference, the Collector's connector and Prometheus.

use std::collections::BTreeMap;
use std::fs;

use etg_harness::{Prometheus, free_address, start_otelcol};
use etg_otlp::proto::common::v1::{KeyValue, any_value};
use etg_otlp::proto::metrics::v1::{MetricsData, metric::Data, number_data_point};
use etg_otlp::proto::trace::v1::{Span, span::SpanKind};
use etg_reference::{Samples, Traffic, parse_samples};
use etg_span::Format::OtlpProto;
use prost::Message;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::capture::Capture;
use crate::harness::{Sender, World, wait_for};

fn printed(world: &World) -> Samples {
    parse_samples(
        &String::from_utf8(world.etg("metrics --store store").succeeds().stdout()).unwrap(),
    )
}

/// A line of OTLP JSON with one span of the trace `trace`.
fn line(trace: u32, name: &str, millis: u64, attributes: Value) -> String {
    let span = json!({"traceId": format!("{trace:032x}"), "name": name, "kind": 2, "attributes": attributes,
        "startTimeUnixNano": 1, "endTimeUnixNano": 1 + millis * 1_000_000});
    let named = |key, text| json!({"key": key, "value": {"stringValue": text}});
    let resource = json!({"attributes": [named("service.name", "shop"), named("region", "north")]});
    json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}], "resource": resource}]})
        .to_string()
        + "\n"
}

#[test]
fn requests_count_once_through_copies_kills_and_retention() {
    let (world, sender, records) = (World::new(0), Sender::new(), Capture::read().records);
    let requests = Vec::from_iter(OtlpProto.items(&records).take(300));
    let mut up = world.up_receiving(
        &sender,
        "--run-dir run --span-metrics --retain 1s --hold 0s --reach-time 500ms",
    );
    for (number, request) in requests.iter().enumerate() {
        sender.send_encoded(request);
        sender.send_encoded(requests[number / 2]);
        if number % 100 == 50 {
            up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
            world.nodes()[number / 100].signal(Signal::KILL);
        }
    }
    let expected = Traffic::of(requests.iter().copied()).span_metrics();
    up.runs_until("exact totals", || printed(&world) == expected);
    up.runs_until("retention", || world.path("store/low-watermarks").exists());
    world.kill_everything();
    assert_eq!(printed(&world), expected);
}

/// The sum of all series whose names have these `words`.
fn sum_of(world: &World, words: &str) -> u32 {
    let text = String::from_utf8(world.etg("metrics --store store").succeeds().stdout()).unwrap();
    let lines = text.lines().filter(|it| it.contains(words) && !it.starts_with('#'));
    lines.map(|it| it.rsplit(' ').next().unwrap().parse::<u32>().unwrap()).sum()
}

/// The backlog has more names than fit, so its counting begins twice.
#[test]
fn each_span_counts_once_after_a_rewind_also_if_its_request_is_forgotten() {
    let world = World::new(1);
    let flags = "--input otlp-json --reach 1 --collectors 1 --span-metrics --span-metrics-series 4";
    let mut up = world.up_live(flags);
    for trace in 1..=4 {
        world.append(0, line(trace, "old", 1, json!([])));
        up.runs_until("its count", || sum_of(&world, "calls_total") == trace);
    }
    world.kill_everything();
    world.stored("plan")[1..].iter().for_each(|plan| fs::write(plan, "damaged").unwrap());
    let lists = fs::read_dir(world.path("store/metrics")).unwrap().map(|it| it.unwrap().path());
    let lists = lists.filter(|it| it.extension().is_some_and(|it| it == "requests"));
    lists.for_each(|list| fs::remove_file(list).unwrap());
    world.etg("accept-gap --store store --streams streams").succeeds();
    (5..=30).for_each(|trace| world.append(0, line(trace, &format!("n{trace}"), 1, json!([]))));
    world.end_streams();
    world.up(flags).succeeds();
    assert_eq!(sum_of(&world, "calls_total"), 30);
}

#[test]
fn new_spans_count_after_a_rewind_although_they_stand_where_a_file_has_lost_counted_ones() {
    let world = World::new(1);
    let flags = "--input otlp-json --reach 1 --collectors 1 --span-metrics";
    let mut up = world.up_live(flags);
    let old = Vec::from_iter((1..=4).map(|trace| line(trace, "old", 1, json!([]))));
    for (count, line) in (1..).zip(&old) {
        world.append(0, line);
        up.runs_until("its count", || sum_of(&world, "calls_total") == count);
    }
    world.kill_everything();
    world.stored("plan").iter().for_each(|plan| fs::remove_file(plan).unwrap());
    let file = fs::read_dir(world.path("streams")).unwrap().next().unwrap().unwrap().path();
    fs::write(file, old[..2].concat()).unwrap();
    (5..=10).for_each(|trace| world.append(0, line(trace, "new", 1, json!([]))));
    world.etg("accept-gap --store store --streams streams --yes").exits();
    world.end_streams();
    world.up(flags).succeeds();
    assert_eq!(sum_of(&world, "calls_total"), 10);
}

/// Counts four spans, and leaves the store as it is an hour later, when their requests are forgotten. All plans are then lost.
/// Returns the file's lines.
fn count_and_forget(world: &World, flags: &str) -> Vec<String> {
    let mut up = world.up_live(flags);
    let lines = Vec::from_iter((1..=4).map(|trace| line(trace, "old", 1, json!([]))));
    for (count, line) in (1..).zip(&lines) {
        world.append(0, line);
        up.runs_until("its count", || sum_of(world, "calls_total") == count);
    }
    world.kill_everything();
    let lists = saved(world).into_iter().map(|it| it.0);
    let lists = lists.filter(|it| it.extension().is_some_and(|it| it == "requests"));
    lists.chain(world.stored("plan")).for_each(|it| fs::remove_file(it).unwrap());
    lines
}

#[test]
fn so_they_do_if_the_requests_of_the_lost_ones_are_forgotten() {
    let (world, flags) =
        (World::new(1), "--input otlp-json --reach 1 --collectors 1 --span-metrics");
    let old = count_and_forget(&world, flags);
    fs::write(world.stream(0), &old[0]).unwrap();
    (5..=10).for_each(|trace| world.append(0, line(trace, "new", 5_000, json!([]))));
    world.etg("accept-gap --store store --streams streams --yes").exits();
    world.end_streams();
    world.up(flags).succeeds();
    assert_eq!(sum_of(&world, "calls_total"), 10);
}

/// The first line has become two, so that the counted lines have other positions, as they do behind a gap.
#[test]
fn rewound_spans_count_once_although_their_lines_are_numbered_anew() {
    let (world, flags) =
        (World::new(1), "--input otlp-json --reach 1 --collectors 1 --span-metrics");
    let old = count_and_forget(&world, flags);
    let blanks = " ".repeat(old[0].len() - 2) + "\n\n";
    fs::write(world.stream(0), blanks + &old[1..].concat()).unwrap();
    world.append(0, line(5, "new", 1, json!([])));
    world.etg("accept-gap --store store --streams streams --yes").exits();
    world.end_streams();
    world.up(flags).succeeds();
    assert_eq!(sum_of(&world, "calls_total"), 5);
}

#[test]
fn spans_whose_totals_are_lost_count_as_uncounted() {
    let world = World::new(1);
    let flags = "--input otlp-json --reach 1 --collectors 1 --span-metrics --retain 1s";
    let (mut up, mut sent) = (world.up_live(flags), 0);
    while world.stored("plan").is_empty()
        || world.stored("plan")[0].ends_with("0000000000.plan")
        || sent < 4
    {
        sent += 1;
        world.append(0, line(sent, "op", 1, json!([])));
        up.runs_until("its count", || sum_of(&world, "calls_total") == sent);
    }
    world.kill_everything();
    for object in fs::read_dir(world.path("store/metrics")).unwrap() {
        fs::write(object.unwrap().path(), "damaged").unwrap();
    }
    world.end_streams();
    world.up(flags).succeeds();
    assert_eq!(sum_of(&world, "calls_total") + sum_of(&world, "uncounted"), sent);
}

#[test]
fn settings_change_and_no_count_falls() {
    let world = World::new(1);
    let status = |code: Value| json!([{"key": "http.status_code", "value": code}]);
    world.append(0, line(1, "before", 1, json!([])));
    let mut up = world.up_live("--input otlp-json --collectors 1");
    world.await_status("the first span", |it| it["streams"][0]["spans"] == 1);
    assert!(world.etg("metrics --store store").fails().contains("etg reconfigure --span-metrics"));
    assert!(world.up("--input otlp-json --span-metrics").fails().contains("etg reconfigure"));
    let taken = world.etg("reconfigure --store store --span-metrics-dimension span_name").fails();
    assert!(taken.contains("which is taken"), "{taken}");

    let value = |name: &str, labels: &str| {
        printed(&world).get(&format!("traces_span_metrics_{name}{{{labels}}}")).copied()
    };
    let pay = r#"service_name="shop",span_name="p\"a\\y\n",span_kind="SPAN_KIND_SERVER",status_code="STATUS_CODE_UNSET""#;
    world.etg("reconfigure --store store --span-metrics").succeeds();
    world.append(0, line(2, "p\"a\\y\n", 2, json!([])) + &line(3, "p\"a\\y\n", 70, json!([])));
    up.runs_until("two spans", || value("calls_total", pay) == Some(2.0));

    let dimensions =
        "--span-metrics-dimension http.status_code=none --span-metrics-dimension region";
    let series = printed(&world).keys().filter(|it| it.contains("calls_total")).count() + 2;
    let flags =
        format!("{dimensions} --span-metrics-buckets 2ms,80ms,1s --span-metrics-series {series}");
    world.etg(&format!("reconfigure --store store {flags}")).succeeds();
    let codes = [
        status(json!({"intValue": 200})),
        status(json!({"stringValue": "200"})),
        json!([]),
        status(json!({"intValue": 404})),
    ];
    world.append(
        0,
        String::from_iter((4..).zip(codes).map(|(trace, code)| line(trace, "p\"a\\y\n", 70, code))),
    );
    world.end_streams();
    up.succeeds();
    let buckets = ["2", "80", "1000"]
        .map(|it| value("duration_milliseconds_bucket", &format!("{pay},le=\"{it}\"")));
    assert_eq!(buckets, [1.0, 1.0, 2.0].map(Some));
    let calls = ["200", "none"].map(|it| {
        value("calls_total", &format!(r#"{pay},http_status_code="{it}",region="north""#))
    });
    assert_eq!(
        (calls, value("calls_total", r#"otel_metric_overflow="true""#)),
        ([2.0, 1.0].map(Some), Some(1.0))
    );
}

#[test]
fn a_span_of_a_sampled_quarter_counts_four_times() {
    let world = World::new(1);
    world.append(
        0,
        line(1, "pay", 5, json!([])).replace(r#""kind""#, r#""traceState":"ot=th:c","kind""#),
    );
    world.up("--input otlp-json --span-metrics").succeeds();
    let text = String::from_utf8(world.etg("metrics --store store").succeeds().stdout()).unwrap();
    let value = |name| text.lines().find(|it| it.contains(name))?.rsplit(' ').next()?.parse().ok();
    assert_eq!(
        (value("calls_total{"), value("milliseconds_sum{")),
        (Some(4.0), Some(20.0)),
        "{text}"
    );
}

/// The names of that request come to 11 MB, which is more than a reply between nodes can have.
#[test]
fn a_request_with_more_series_than_fit_a_reply_counts_once() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(
        &sender,
        "--run-dir run --span-metrics-series 50000 --span-metrics-buckets 1s",
    );
    let named = |trace, name| Span { name, ..crate::hold::span(trace, 1, 0, SpanKind::Server) };
    let queries = (1..=8_192).map(|it| named(it, format!("SELECT {it} {}", "x".repeat(1_400))));
    let (queries, checkout) = (Vec::from_iter(queries), [named(10_000, "checkout".into())]);
    for spans in [&checkout[..], &checkout, &queries, &queries, &[named(10_001, "last".into())]] {
        sender.send(spans);
    }
    let calls = || Vec::from_iter(printed(&world).into_iter().filter(|it| it.0.contains("calls_")));
    up.runs_until("the last span", || calls().iter().any(|it| it.0.contains("\"last\"")));
    assert!(calls().into_iter().map(|it| it.1).eq([1.0; 8_194]));
}

#[test]
fn a_series_keeps_its_spans_in_a_request_with_too_many_new_names() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, "--run-dir run --span-metrics-series 100");
    let named = |trace, name| Span { name, ..crate::hold::span(trace, 1, 0, SpanKind::Server) };
    sender.send(&[named(1_000, "checkout".into())]);
    let seats = (1..=200).map(|it| named(it, format!("GET /seats/{it}")));
    sender.send(&Vec::from_iter(seats.chain([named(1_001, "checkout".into())])));
    let calls = |name| {
        let samples = printed(&world).into_iter();
        samples
            .filter(|it| it.0.contains("calls_") && it.0.contains(name))
            .map(|it| it.1)
            .sum::<f64>()
    };
    up.runs_until("all spans", || calls("") == 202.0);
    assert_eq!([calls("checkout"), calls("overflow")], [2.0, 101.0]);
}

#[test]
fn lines_are_refused() {
    assert!(World::new(1).up("--span-metrics").fails().contains("need OTLP"));
}

/// The last point of each series in a file of the Collector's `file` exporter, as text. A sum is rounded to microseconds.
fn last_points(world: &World, file: &str) -> BTreeMap<String, String> {
    let (records, mut points) = (fs::read(world.path(file)).unwrap_or_default(), BTreeMap::new());
    let resources =
        OtlpProto.items(&records).flat_map(|it| MetricsData::decode(it).unwrap().resource_metrics);
    for metric in resources.flat_map(|it| it.scope_metrics).flat_map(|it| it.metrics) {
        let name =
            |attributes: &[KeyValue]| {
                let labels =
                    attributes.iter().filter(|it| it.key != "collector.instance.id").map(|it| {
                        match it.value.clone().unwrap().value.unwrap() {
                            any_value::Value::IntValue(number) => {
                                (it.key.clone(), any_value::Value::StringValue(number.to_string()))
                            }
                            value => (it.key.clone(), value),
                        }
                    });
                format!("{} [{}] {:?}", metric.name, metric.unit, BTreeMap::from_iter(labels))
            };
        match metric.data.as_ref().unwrap() {
            Data::Sum(sum) => points.extend(sum.data_points.iter().map(|it| {
                let Some(number_data_point::Value::AsInt(calls)) = it.value else {
                    panic!("{it:?}")
                };
                (
                    name(&it.attributes),
                    format!("{calls} {} {}", sum.aggregation_temporality, sum.is_monotonic),
                )
            })),
            Data::Histogram(histogram) => points.extend(histogram.data_points.iter().map(|it| {
                // No sum of nanoseconds lies on the edge of this rounding.
                let sum = it.sum.unwrap() + 5e-7;
                (
                    name(&it.attributes),
                    format!(
                        "{} {sum:.3} {:?} {:?}",
                        it.count, it.explicit_bounds, it.bucket_counts
                    ),
                )
            })),
            other => panic!("{other:?}"),
        }
    }
    points
}

#[test]
fn the_connector_gives_the_same_points_and_prometheus_scrapes_them() {
    compare_with_the_connector(&[], "", "traces_span_metrics");
}

#[test]
fn the_connectors_namespace_and_unit_can_be_kept() {
    let options = [("namespace", json!("span.metrics")), ("histogram", json!({"unit": "s"}))];
    compare_with_the_connector(
        &options,
        "--metric-prefix span.metrics --duration-unit s",
        "span_metrics",
    );
}

/// The connector gets these further `options`, and `etg metrics` these `flags`. Prometheus must see names with that `prefix`.
fn compare_with_the_connector(options: &[(&str, Value)], flags: &str, prefix: &str) {
    let (world, records, to_collector) = (World::new(1), Capture::read().records, Sender::new());
    world.append(0, &records);
    let dimensions = "--span-metrics-dimension http.response.status_code --span-metrics-dimension db.system=none \
        --span-metrics-dimension telemetry.sdk.language";
    world.up(&format!("--input otlp-proto --collectors 2 {dimensions}")).succeeds();

    let (grpc, http, scraped) =
        (free_address().unwrap(), free_address().unwrap(), free_address().unwrap());
    let file = |name| json!({"path": world.path(name), "format": "proto"});
    let mut config = json!({
        "receivers": {
            "otlp": {"protocols": {"http": {"endpoint": to_collector.address}}},
            "otlp/grpc": {"protocols": {"grpc": {"endpoint": grpc}}},
            "otlp/http": {"protocols": {"http": {"endpoint": http}}},
        },
        "connectors": {"spanmetrics": {
            "metrics_flush_interval": "500ms", "resource_metrics_key_attributes": ["service.name"],
            "dimensions": [{"name": "http.response.status_code"}, {"name": "db.system", "default": "none"}, {"name": "telemetry.sdk.language"}],
        }},
        "exporters": {"file/connector": file("connector"), "file/grpc": file("grpc"), "file/http": file("http")},
        "service": {"telemetry": {"metrics": {"level": "none"}}, "pipelines": {
            "traces": {"receivers": ["otlp"], "exporters": ["spanmetrics"]},
            "metrics/connector": {"receivers": ["spanmetrics"], "exporters": ["file/connector"]},
            "metrics/grpc": {"receivers": ["otlp/grpc"], "exporters": ["file/grpc"]},
            "metrics/http": {"receivers": ["otlp/http"], "exporters": ["file/http"]},
        }},
    });
    for (name, value) in options {
        config["connectors"]["spanmetrics"][name] = value.clone();
    }
    let _collector = start_otelcol(&config.to_string(), &world.path("otelcol")).unwrap();
    OtlpProto.items(&records).for_each(|request| to_collector.send_encoded(request));
    let _by_grpc = world
        .etg(&format!("metrics --store store --send-to http://{grpc} --serve {scraped} {flags}"));
    let _by_http = world
        .etg(&format!("metrics --store store --send-to http://{http} --protocol http {flags}"));
    let samples = printed(&world);
    let points = 2 * samples.keys().filter(|it| it.contains("calls_total")).count();
    let [ours, by_http] = ["grpc", "http"]
        .map(|it| wait_for(it, || Some(last_points(&world, it)).filter(|it| it.len() == points)));
    assert!(points > 100 && ours == by_http);
    wait_for("the same points from the connector", || {
        (last_points(&world, "connector") == ours).then_some(())
    });

    let job = json!({"job_name": "etg", "scrape_interval": "1s", "static_configs": [{"targets": [scraped]}]});
    let prometheus =
        Prometheus::start(&json!({"scrape_configs": [job]}).to_string(), &world.path("")).unwrap();
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let query = |query: String| {
        let request = agent
            .get(format!("http://127.0.0.1:{}/api/v1/query", prometheus.port))
            .query("query", query);
        let answer: Value = request.call().ok()?.body_mut().read_json().ok()?;
        answer["data"]["result"][0]["value"][1].as_str()?.parse::<f64>().ok()
    };
    let spans = Traffic::of(OtlpProto.items(&records))
        .span_metrics()
        .into_iter()
        .filter(|it| it.0.contains("calls_total"));
    assert_eq!(
        wait_for("a scrape", || query(format!("sum({prefix}_calls_total)"))),
        spans.map(|it| it.1).sum::<f64>()
    );
    assert_eq!(query(format!("count({{__name__=~'{prefix}_.*'}})")), Some(samples.len() as f64));
}

const OF_A_FILE: &str = "--input otlp-json --collectors 1 --reach-time 300ms --span-metrics";

fn calls(world: &World) -> f64 {
    printed(world).iter().filter(|it| it.0.contains("calls_total")).map(|it| it.1).sum()
}

/// Three spans were counted, and all plans were then lost and rewound. The file has a fourth span.
fn rewound() -> World {
    let world = World::new(1);
    let mut up = world.up_live(OF_A_FILE);
    for trace in 1..=3 {
        world.append(0, line(trace, "pay", 1, json!([])));
        world.await_status("the span", |it| it["streams"][0]["spans"] == trace);
        up.runs_until("its count", || calls(&world) == f64::from(trace));
    }
    world.kill_everything();
    world.stored("plan").iter().for_each(|it| fs::remove_file(it).unwrap());
    world.etg("accept-gap --streams streams --store store --yes").succeeds();
    world.append(0, line(4, "pay", 1, json!([])));
    world
}

/// The objects of the span metrics, with their bytes.
fn saved(world: &World) -> Vec<(std::path::PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(world.path("store/metrics")).unwrap().map(|it| it.unwrap().path());
    paths.map(|it| (it.clone(), fs::read(it).unwrap())).collect()
}

#[test]
fn plans_after_a_rewind_count_although_a_kill_has_come_before_their_checkpoint() {
    let world = rewound();
    let (before, mut up) = (saved(&world), world.up_live(OF_A_FILE));
    up.runs_until("the new plans", || calls(&world) == 4.0);
    world.kill_everything();
    // This is what a kill before their checkpoint leaves.
    saved(&world).iter().for_each(|it| fs::remove_file(&it.0).unwrap());
    before.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    world.up(OF_A_FILE).succeeds();
    assert_eq!(calls(&world), 4.0);
}

/// The lists of the counted requests expire after an hour.
#[test]
fn rewound_spans_count_once_although_their_requests_are_forgotten() {
    let world = rewound();
    let lists = saved(&world).into_iter().map(|it| it.0);
    let lists =
        Vec::from_iter(lists.filter(|it| it.extension().is_some_and(|it| it == "requests")));
    assert!(!lists.is_empty());
    lists.iter().for_each(|it| fs::write(it, b"").unwrap());
    world.up(OF_A_FILE).succeeds();
    assert_eq!(calls(&world), 4.0);
}
