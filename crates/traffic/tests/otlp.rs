//! Checks generated OTLP against what the settings promise, and against the shape of real traffic.
//! The records are decoded with OpenTelemetry's own message types, which share no code with the
//! generator's encoders.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use etg_traffic::{Encoding, Feed, Ids, Rounds, Settings, Streams};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest as Request;
use opentelemetry_proto::tonic::common::v1::{KeyValue, any_value::Value};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::{Span, span::SpanKind, status::StatusCode};
use proptest::prelude::*;
use prost::Message;

struct Record {
    stream: usize,
    position: u64,
    /// The simulated time by which it had been made. It is late by less than one step of
    /// `generate`.
    time: Duration,
    bytes: Vec<u8>,
}

/// A span, and where it was found.
struct Found<'a> {
    record: &'a Record,
    resource: Arc<Resource>,
    span: Span,
}

impl Found<'_> {
    fn is_error(&self) -> bool {
        self.span.status.as_ref().is_some_and(|status| status.code() == StatusCode::Error)
            || self.attribute("error") == Some(&Value::BoolValue(true))
    }

    fn attribute(&self, key: &str) -> Option<&Value> {
        attribute(&self.span.attributes, key)
    }

    fn of_resource(&self, key: &str) -> &str {
        text(&self.resource.attributes, key)
    }

    fn duration(&self) -> Duration {
        Duration::from_nanos(self.span.end_time_unix_nano - self.span.start_time_unix_nano)
    }
}

fn attribute<'a>(attributes: &'a [KeyValue], key: &str) -> Option<&'a Value> {
    attributes.iter().find(|attribute| attribute.key == key)?.value.as_ref()?.value.as_ref()
}

fn text<'a>(attributes: &'a [KeyValue], key: &str) -> &'a str {
    match attribute(attributes, key) {
        Some(Value::StringValue(text)) => text,
        _ => "",
    }
}

fn protobuf() -> Settings {
    Settings { format: Encoding::OtlpProto, ..Settings::default() }
}

/// Ten seconds of traffic with a reach that leaves the SDKs their real schedule.
fn with_reach_in_time() -> Settings {
    let reach_time = Some(Duration::from_secs(8));
    Settings { streams: 4, spans: 100_000, rate: 10_000, reach_time, ..protobuf() }
}

/// All records, made in steps of so many spans per stream, and sorted by stream and position.
fn generate(settings: &Settings, step: u64) -> Vec<Record> {
    let (mut rounds, mut records) = (Rounds::new(settings).unwrap(), Vec::new());
    let mut lengths = vec![0; settings.streams];
    while let Some(round) = rounds.advance_to(rounds.spans_per_stream() + step) {
        let time = settings.time_at(rounds.spans_per_stream());
        for (stream, bytes) in round.iter() {
            records.push(Record { stream, position: lengths[stream], time, bytes: bytes.into() });
            lengths[stream] += 1;
        }
    }
    records.sort_by_key(|record| record.stream);
    records
}

fn spans(records: &[Record]) -> Vec<Found<'_>> {
    let mut found = Vec::new();
    for record in records {
        for group in Request::decode(&record.bytes[..]).unwrap().resource_spans {
            let resource = Arc::new(group.resource.unwrap());
            let spans = group.scope_spans.into_iter().flat_map(|scope| scope.spans);
            found.extend(spans.map(|span| Found { record, resource: resource.clone(), span }));
        }
    }
    found
}

fn group_by<'a, 'b, K: Eq + std::hash::Hash>(
    spans: &'a [Found<'b>],
    key: impl Fn(&'a Found<'b>) -> K,
) -> HashMap<K, Vec<&'a Found<'b>>> {
    let mut groups = HashMap::<_, Vec<_>>::new();
    spans.iter().for_each(|span| groups.entry(key(span)).or_default().push(span));
    groups
}

fn traces<'a, 'b>(spans: &'a [Found<'b>]) -> Vec<Vec<&'a Found<'b>>> {
    group_by(spans, |found| &found.span.trace_id).into_values().collect()
}

fn fails(trace: &[&Found]) -> bool {
    trace.iter().any(|found| found.is_error())
}

fn spread<T: Ord + std::ops::Sub>(trace: &[&Found], of: fn(&Record) -> T) -> T::Output {
    let values = || trace.iter().map(|found| of(found.record));
    values().max().unwrap() - values().min().unwrap()
}

fn share<T>(items: &[T], test: impl Fn(&T) -> bool) -> f64 {
    items.iter().filter(|item| test(item)).count() as f64 / items.len() as f64
}

fn files(dir: &Path) -> Vec<Vec<u8>> {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().unwrap() == "log");
    paths.sort();
    paths.iter().map(|path| fs::read(path).unwrap()).collect()
}

fn backlog(settings: &Settings, only: &[usize]) -> Vec<Vec<u8>> {
    let dir = tempfile::tempdir().unwrap();
    Streams::create_only(dir.path(), settings, only).unwrap().write_backlog().unwrap();
    files(dir.path())
}

prop_compose! {
    fn any_settings()(
        (seed, streams, spans) in (any::<u64>(), 1..9_usize, 0..4_000_u64),
        (reach, batch) in (prop_oneof![0..12_u64, 12..400_u64], prop_oneof![1..9_u64, Just(512)]),
        rate in prop_oneof![Just(7), Just(3_000), Just(2_000_000)],
        (failing, resent) in (prop_oneof![Just(0.2), Just(1.0)], prop_oneof![Just(0.0), Just(0.3)]),
        burst in prop::option::of(Just("0s,1s,0.5".parse().unwrap())),
        trace_spans in prop::option::of(2..5_u32),
        (giant_traces, errors_in) in (0..3_u64, prop::option::of(Just(0))),
        ids in prop_oneof![Just(Ids::Random), Just(Ids::Sequential), Just(Ids::Similar)],
    ) -> Settings {
        Settings {
            seed, streams, spans, reach, batch, rate, failing, resent, burst, trace_spans,
            giant_traces, errors_in, ids, ..protobuf()
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn traces_are_whole_trees_within_the_reach(settings in any_settings()) {
        let records = generate(&settings, 1000);
        let spans = spans(&records);
        let copies = group_by(&spans, |found| &found.span.span_id);
        prop_assert_eq!(copies.len() as u64, settings.lines_per_stream() * settings.streams as u64);
        prop_assert!(settings.resent > 0.0 || copies.len() == spans.len());
        for trace in traces(&spans) {
            prop_assert!(spread(&trace, |record| record.position) <= settings.reach_in_positions());
            let ids: HashSet<_> = trace.iter().map(|found| &found.span.span_id).collect();
            let roots = trace.iter().filter(|found| !ids.contains(&found.span.parent_span_id));
            prop_assert_eq!(roots.map(|root| &root.span.span_id).collect::<HashSet<_>>().len(), 1);
        }
        for found in &spans {
            prop_assert!(found.span.start_time_unix_nano <= found.span.end_time_unix_nano);
            let stream = settings.errors_in.filter(|_| found.is_error());
            prop_assert!(stream.is_none_or(|stream| stream == found.record.stream));
        }
    }

    #[test]
    fn a_stream_depends_neither_on_the_steps_nor_on_other_streams(
        settings in any_settings(), step in 1..50_u64, pick: usize, by_time: bool,
        overrunning in prop_oneof![Just(0.0), Just(0.5)],
    ) {
        let reach_time = by_time.then(|| settings.time_at(settings.reach));
        let settings = Settings { reach_time, overrunning, ..settings };
        let stream = pick % settings.streams;
        let records = generate(&settings, step).into_iter().filter(|it| it.stream == stream);
        let framed = |it: Record| [&(it.bytes.len() as u32).to_be_bytes(), &it.bytes[..]].concat();
        prop_assert!(backlog(&settings, &[stream]) == [Vec::from_iter(records.flat_map(framed))]);
    }
}

/// Otherwise a reader with too short a reach would pass its tests.
#[test]
fn some_failing_traces_span_the_whole_reach() {
    let settings =
        Settings { streams: 3, spans: 30_000, batch: 7, reach: 700, failing: 0.1, ..protobuf() };
    let records = generate(&settings, 1000);
    let spans = spans(&records);
    let failing = traces(&spans).into_iter().filter(|trace| fails(trace));
    assert_eq!(failing.map(|trace| spread(&trace, |record| record.position)).max(), Some(100));
}

#[test]
fn a_reach_in_time_is_broken_only_by_the_share_that_overruns() {
    for (overrunning, expected) in [(0.0, 0.0..=0.0), (0.2, 0.15..=0.25)] {
        let settings = Settings { failing: 0.2, overrunning, ..with_reach_in_time() };
        let records = generate(&settings, 100);
        let spans = spans(&records);
        let (failing, healthy): (Vec<_>, _) = traces(&spans).into_iter().partition(|it| fails(it));
        let overruns = |trace: &Vec<_>| Some(spread(trace, |it| it.time)) > settings.reach_time;
        assert!(expected.contains(&share(&failing, overruns)), "{}", share(&failing, overruns));
        assert_eq!(share(&healthy, overruns), 0.0);
    }
}

#[test]
fn resent_requests_are_exact_copies_that_can_come_late() {
    let resent_after = Some(Duration::from_secs(20));
    let once = Settings { batch: 8, ..with_reach_in_time() };
    let records = generate(&Settings { resent: 0.1, resent_after, ..once.clone() }, 100);
    let mut times = HashMap::<_, Vec<_>>::new();
    records.iter().for_each(|record| times.entry(&record.bytes).or_default().push(record.time));
    let times = Vec::from_iter(times.into_values());
    assert!((0.09..0.11).contains(&share(&times, |times| times.len() == 2)));
    for times in times.iter().filter(|times| times.len() > 1) {
        assert_eq!((times[1] - times[0]).as_secs_f64().round(), 20.0);
    }
    assert_eq!(times.len(), generate(&once, 100).len());
}

#[test]
fn a_leaked_trace_id_is_on_its_share_of_all_spans() {
    let records = generate(&Settings { leaked: 0.1, ..with_reach_in_time() }, 100);
    let spans = spans(&records);
    let traces = group_by(&spans, |found| &found.span.trace_id);
    let largest = traces.values().map(Vec::len).max().unwrap();
    assert!((0.07..0.13).contains(&(largest as f64 / spans.len() as f64)), "{largest}");
}

#[test]
fn long_lived_traces_fail_and_gain_a_span_every_second() {
    let settings = Settings { long_lived: 30, ..with_reach_in_time() };
    let records = generate(&settings, 100);
    let spans = spans(&records);
    let traces = group_by(&spans, |found| found.span.trace_id.clone());
    assert_eq!(settings.endless_trace_ids().count(), 30);
    for id in settings.endless_trace_ids() {
        let trace = &traces[&id.to_be_bytes()[..]];
        assert!(trace.iter().any(|found| found.is_error()));
        assert!((trace.len() as u64).abs_diff(settings.spans / settings.rate) <= 1);
    }
}

#[test]
fn late_errors_are_exported_long_after_the_other_spans_of_their_traces() {
    let errors_after = Some(Duration::from_secs(30));
    let settings = Settings { errors_after, failing: 0.2, ..with_reach_in_time() };
    let records = generate(&settings, 100);
    let spans = spans(&records);
    let mut gaps = Vec::new();
    for trace in group_by(&spans, |found| &found.span.trace_id).values() {
        let times = |of_errors| {
            let spans = trace.iter().filter(move |found| found.is_error() == of_errors);
            spans.map(|found| found.record.time)
        };
        gaps.extend(times(true).min().zip(times(false).max()).map(|(error, other)| error - other));
    }
    assert!(gaps.len() > 100);
    assert!(gaps.iter().all(|gap| (20..40).contains(&gap.as_secs())), "{gaps:?}");
}

#[test]
fn an_instance_exports_when_its_batch_is_full_or_five_seconds_have_passed() {
    let records = generate(&with_reach_in_time(), 25);
    let spans = spans(&records);
    let batches = group_by(&spans, |found| (found.record.stream, found.record.position));
    let batches = Vec::from_iter(batches.into_values());
    assert_eq!(batches.iter().map(Vec::len).max(), Some(512));
    assert!(batches.iter().all(|batch| batch.iter().all(|it| it.resource == batch[0].resource)));

    for spans in group_by(&spans, |found| found.of_resource("service.instance.id")).values() {
        assert!(spans.iter().all(|found| found.record.stream == spans[0].record.stream));
        assert!(spans.iter().all(|found| found.resource == spans[0].resource));
    }
    // A batch holds the spans that ended since the one before, by one instance's clock.
    let seconds = |batch: &Vec<&Found>| {
        let ends = || batch.iter().map(|found| found.span.end_time_unix_nano);
        (ends().max().unwrap() - ends().min().unwrap()) as f64 / 1e9
    };
    assert!((4.9..=5.0).contains(&batches.iter().map(seconds).fold(0.0, f64::max)));
}

#[test]
fn json_holds_the_same_requests_as_protobuf() {
    let settings = Settings { spans: 10_000, failing: 0.3, ..with_reach_in_time() };
    let json = generate(&Settings { format: Encoding::OtlpJson, ..settings.clone() }, 1000);
    let protobuf = generate(&settings, 1000);
    assert_eq!(json.len(), protobuf.len());
    for (json, protobuf) in json.iter().zip(&protobuf) {
        let request: Request = serde_json::from_slice(&json.bytes).unwrap();
        assert!(request == Request::decode(&protobuf.bytes[..]).unwrap());
    }
}

#[test]
fn a_live_feed_with_a_stall_writes_the_bytes_of_the_backlog() {
    for reach_time in [None, Some(Duration::from_millis(50))] {
        let rate = 100_000;
        let settings =
            Settings { streams: 3, spans: 30_000, rate, reach: 500, reach_time, ..protobuf() };
        let dir = tempfile::tempdir().unwrap();
        let streams = Streams::create(dir.path(), &settings).unwrap();
        let feed = Feed::start(streams, Instant::now()).unwrap();
        feed.stall(1, Duration::from_millis(100));
        feed.finish().unwrap();
        assert!(files(dir.path()) == backlog(&settings, &[0, 1, 2]));
    }
}

/// The bounds are around the figures of real captures, which `journal/realistic-traffic.md` lists.
#[test]
fn sizes_and_skew_are_those_of_real_traffic() {
    let settings = Settings { spans: 200_000, rate: 100_000, ..with_reach_in_time() };
    let records = generate(&settings, 1000);
    let spans = spans(&records);
    let bytes: usize = records.iter().map(|record| record.bytes.len()).sum();
    assert!((570..=650).contains(&(bytes / spans.len())), "{}", bytes / spans.len());
    assert!((0.9..1.1).contains(&(bytes as f64 / settings.bytes_estimate() as f64)));
    let compressed = records.iter().map(|it| zstd::encode_all(&it.bytes[..], 3).unwrap().len());
    let compressed = compressed.sum::<usize>() / spans.len();
    assert!((50..=85).contains(&compressed), "{compressed}");
    assert!(spans.iter().all(|found| (700..=1400).contains(&found.resource.encoded_len())));

    let streams = group_by(&spans, |found| found.record.stream);
    let loads = || streams.values().map(|spans| spans.len() as f64);
    let skew = loads().fold(0.0, f64::max) / loads().fold(f64::MAX, f64::min);
    assert!((2.7..3.3).contains(&skew), "{skew}");
    let services = group_by(&spans, |found| found.of_resource("service.name"));
    let mut loads = Vec::from_iter(services.values().map(Vec::len));
    loads.sort_unstable_by(|a, b| b.cmp(a));
    assert!(loads[..loads.len() / 10].iter().sum::<usize>() > spans.len() * 2 / 5);
}

#[test]
fn spans_have_the_shapes_that_sdks_give_them() {
    let records = generate(&Settings { failing: 0.2, ..with_reach_in_time() }, 1000);
    let spans = spans(&records);
    let by_id: HashMap<_, _> = spans.iter().map(|found| (&found.span.span_id, found)).collect();
    let mut seen = HashSet::new();
    for found @ Found { span, .. } in &spans {
        let parent = by_id.get(&span.parent_span_id);
        match (span.kind(), parent) {
            (SpanKind::Server, None) if span.parent_span_id.is_empty() => seen.insert("root"),
            (SpanKind::Server, None) => seen.insert("outside caller"),
            (SpanKind::Server, Some(client)) => {
                assert_eq!(client.span.kind(), SpanKind::Client);
                assert!(client.is_error() || !found.is_error());
                let runs_on = found.duration() > client.duration() + Duration::from_secs(1);
                assert!(!runs_on || client.is_error() && !found.is_error());
                seen.insert(if runs_on { "callee runs on" } else { &client.span.name })
            }
            (SpanKind::Consumer, _) => {
                let producer = &by_id[&span.links[0].span_id].span;
                assert_eq!(producer.kind(), SpanKind::Producer);
                assert_eq!(producer.trace_id, span.links[0].trace_id);
                assert_eq!(producer.trace_id == span.trace_id, parent.is_some());
                seen.insert(if parent.is_some() { "consumer" } else { "linked trace" })
            }
            (_, parent) => {
                assert!(parent.unwrap().resource == found.resource);
                false
            }
        };
        seen.insert(found.of_resource("telemetry.sdk.language"));
        seen.extend(span.attributes.iter().map(|attribute| &attribute.key[..]));
        if span.events.iter().any(|it| text(&it.attributes, "exception.stacktrace").len() > 500) {
            seen.insert(if found.is_error() { "exception" } else { "handled exception" });
        }
    }
    let shapes = ["root", "outside caller", "callee runs on", "GET", "consumer", "linked trace"];
    let languages = ["java", "go", "python", "nodejs", "dotnet"];
    let conventions = ["http.method", "http.request.method", "db.system", "db.system.name"];
    for expected in
        [&shapes[..], &languages, &conventions, &["exception", "handled exception"]].concat()
    {
        assert!(seen.contains(expected), "{expected}");
    }
}

#[test]
fn the_options_for_unusual_loads_apply() {
    let burst = Some("0s,1h,0.2".parse().unwrap());
    let records =
        generate(&Settings { spans: 120_000, giant_traces: 1, burst, ..protobuf() }, 9999);
    let all = spans(&records);
    let traces = traces(&all);
    assert!(traces.iter().any(|trace| trace.len() == 50_000 && fails(trace)));
    assert!((0.16..0.22).contains(&share(&traces, |trace| fails(trace))));

    let settings = Settings { spans: 1600, trace_spans: Some(8), fat_spans: 1.0, ..protobuf() };
    let records = generate(&settings, 1000);
    let all = spans(&records);
    assert!(all.iter().all(|found| found.span.encoded_len() >= 8_000));
    assert!(group_by(&all, |found| &found.span.trace_id).values().all(|trace| trace.len() == 8));
}
