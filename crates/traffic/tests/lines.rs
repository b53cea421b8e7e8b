//! Checks generated text lines against what the settings promise.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use etg_traffic::{Burst, Feed, Ids, Settings, Streams};
use proptest::prelude::*;

struct Span<'a> {
    stream: usize,
    position: u64,
    fields: Vec<&'a str>,
}

impl Span<'_> {
    fn is_error(&self) -> bool {
        self.fields[8].split('&').any(|tag| tag == "error=1" || tag == "error=true")
    }
}

fn read(dir: &Path) -> Vec<String> {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().unwrap() == "log");
    paths.sort();
    assert!(paths.iter().all(|path| path.with_added_extension("done").exists()));
    paths.iter().map(|path| fs::read_to_string(path).unwrap()).collect()
}

fn backlog(settings: &Settings) -> Vec<String> {
    let dir = tempfile::tempdir().unwrap();
    Streams::create(dir.path(), settings).unwrap().write_backlog().unwrap();
    read(dir.path())
}

fn traces(streams: &[String]) -> Vec<Vec<Span<'_>>> {
    let mut traces = HashMap::<_, Vec<_>>::new();
    for (stream, text) in streams.iter().enumerate() {
        for (position, line) in (0..).zip(text.lines()) {
            let fields: Vec<_> = line.split('|').collect();
            assert_eq!(fields.len(), 9, "{line}");
            traces.entry(fields[0]).or_default().push(Span { stream, position, fields });
        }
    }
    traces.into_values().collect()
}

fn spread(trace: &[Span]) -> u64 {
    let positions = || trace.iter().map(|span| span.position);
    positions().max().unwrap() - positions().min().unwrap()
}

fn fails(trace: &[Span]) -> bool {
    trace.iter().any(Span::is_error)
}

fn failing_share(traces: &[Vec<Span>]) -> f64 {
    traces.iter().filter(|trace| fails(trace)).count() as f64 / traces.len() as f64
}

prop_compose! {
    fn any_settings()(
        (seed, streams, spans) in (any::<u64>(), 1..9_usize, 0..6_000_u64),
        reach in prop_oneof![0..12_u64, 12..400_u64],
        failing in prop_oneof![Just(0.0), Just(0.2), Just(1.0)],
        burst in prop::option::of(Just("0s,1ms,0.5".parse::<Burst>().unwrap())),
        trace_spans in prop::option::of(2..5_u32),
        (giant_traces, errors_in) in (0..3_u64, prop::option::of(Just(0))),
        ids in prop_oneof![Just(Ids::Random), Just(Ids::Sequential), Just(Ids::Similar)],
        long_ids in any::<bool>(),
    ) -> Settings {
        Settings {
            seed, streams, spans, reach, failing, burst, trace_spans, giant_traces, errors_in, ids,
            long_ids, ..Settings::default()
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn traces_are_whole_trees_within_the_reach(settings in any_settings()) {
        let (streams, lines) = (backlog(&settings), settings.lines_per_stream());
        prop_assert!(streams.iter().all(|text| text.lines().count() as u64 == lines));
        let traces = traces(&streams);
        for trace in &traces {
            prop_assert!(spread(trace) <= settings.reach);
            let ids: HashSet<_> = trace.iter().map(|span| span.fields[2]).collect();
            let orphans = trace.iter().map(|span| span.fields[3]).filter(|id| !ids.contains(id));
            prop_assert_eq!(orphans.collect::<Vec<_>>(), ["0"]);
            prop_assert_eq!(ids.len(), trace.len());
            for error in trace.iter().filter(|span| span.is_error()) {
                prop_assert!(settings.errors_in.is_none_or(|stream| stream == error.stream));
            }
        }
        if lines > settings.reach {
            prop_assert!(traces.iter().any(|trace| spread(trace) == settings.reach));
        }
        if settings.failing == 1.0 && settings.burst.is_none() && settings.errors_in.is_none() {
            prop_assert!(traces.iter().all(|trace| fails(trace)));
        }
    }

    #[test]
    fn a_stream_is_the_same_alone_as_among_all(settings in any_settings(), pick: usize) {
        let (dir, stream) = (tempfile::tempdir().unwrap(), pick % settings.streams);
        Streams::create_only(dir.path(), &settings, &[stream]).unwrap().write_backlog().unwrap();
        prop_assert!(read(dir.path()) == backlog(&settings)[stream..=stream]);
    }
}

#[test]
fn the_seed_decides_the_bytes() {
    let with_seed = |seed| backlog(&Settings { seed, spans: 5_000, ..Settings::default() });
    assert!(with_seed(1) == with_seed(1));
    assert!(with_seed(1) != with_seed(2));
}

#[test]
fn a_live_feed_with_a_stall_writes_the_bytes_of_the_backlog() {
    let settings =
        Settings { streams: 3, spans: 60_000, rate: 200_000, reach: 500, ..Settings::default() };
    let dir = tempfile::tempdir().unwrap();
    let streams = Streams::create(dir.path(), &settings).unwrap();
    let start = Instant::now();
    let feed = Feed::start(streams, start).unwrap();
    feed.stall(1, Duration::from_millis(100));
    let timeline = feed.finish().unwrap();

    assert!(read(dir.path()) == backlog(&settings));
    for position in [0, 777, 19_999] {
        assert!(timeline.all_reached(position) >= start + settings.time_at(position));
        assert!(timeline.all_reached(position) >= timeline.stream_reached(1, position).unwrap());
    }
}

#[test]
fn the_default_traffic_is_that_of_a_sale() {
    let streams = backlog(&Settings { streams: 8, ..Settings::default() });
    let traces = traces(&streams);
    let line_bytes = streams.iter().map(String::len).sum::<usize>() / 1_000_000;
    assert!((260..=280).contains(&line_bytes), "{line_bytes}");
    assert!((18..=21).contains(&(1_000_000 / traces.len())), "{}", traces.len());
    assert!(traces.iter().any(|trace| trace.len() > 500));
    assert!((0.004..0.006).contains(&failing_share(&traces)));
    let services: HashSet<_> = traces.iter().flatten().map(|span| span.fields[5]).collect();
    assert!((380..=400).contains(&services.len()), "{}", services.len());
    assert!(streams[0].contains("&error=0") && streams[0].contains("&db.error=1"));
}

#[test]
fn a_burst_has_one_cause_and_keeps_to_its_time() {
    let burst = Some("1s,1s,0.2".parse().unwrap());
    let sale = Settings::default();
    let settings =
        Settings { spans: 300_000, rate: 100_000, reach: 99, failing: 0.0, burst, ..sale };
    let streams = backlog(&settings);
    let traces = traces(&streams);
    assert!((0.055..0.08).contains(&failing_share(&traces)));
    for span in traces.iter().flatten().filter(|span| span.is_error()) {
        assert!((6_250 - 99..=12_500 + 99).contains(&span.position));
        assert!(!span.fields[8].contains("pool exhausted") || span.fields[5] == "payments-db");
    }
}

#[test]
fn uneven_loads_are_as_uneven_as_asked() {
    let sale = Settings { spans: 400_000, ..Settings::default() };
    let streams = backlog(&Settings { long_lines_in: Some(2), giant_traces: 1, ..sale.clone() });
    assert!((9.5..10.5).contains(&(streams[2].len() as f64 / streams[0].len() as f64)));
    assert!(traces(&streams).iter().any(|trace| trace.len() == 50_000 && fails(trace)));

    let streams = backlog(&Settings { spans: 160, fat_spans: 1.0, ..sale });
    assert!(streams[0].lines().all(|line| line.len() == 8_000));
}

#[test]
fn streams_that_were_written_before_are_refused() {
    let (dir, settings) =
        (tempfile::tempdir().unwrap(), Settings { spans: 99, ..Settings::default() });
    Streams::create(dir.path(), &settings).unwrap().write_backlog().unwrap();
    assert!(Streams::create(dir.path(), &settings).is_err());
}

/// Benchmarks compare old and new commits on generated lines, so these hashes must never be
/// updated.
#[test]
fn the_lines_of_a_seed_never_change() {
    let plain = Settings { spans: 50_000, ..Settings::default() };
    let unusual = Settings {
        seed: 5,
        streams: 3,
        reach: 77,
        burst: Some("0s,10ms,0.3".parse().unwrap()),
        giant_traces: 2,
        fat_spans: 0.01,
        long_lines_in: Some(1),
        errors_in: Some(2),
        ids: Ids::Similar,
        long_ids: true,
        ..plain.clone()
    };
    let hash = |settings| xxhash_rust::xxh3::xxh3_64(backlog(settings).concat().as_bytes());
    assert_eq!([hash(&plain), hash(&unusual)], [0x163d1c516984f6cb, 0xa7c0616b446232bb,]);
}

#[test]
fn a_burst_with_a_period_comes_back() {
    let covered_seconds = |text: &str| {
        let burst: Burst = text.parse().unwrap();
        Vec::from_iter((0..12).filter(|&second| burst.covers(Duration::from_secs(second))))
    };
    assert_eq!(covered_seconds("1s,2s,0.2"), [1, 2]);
    assert_eq!(covered_seconds("1s,2s,0.2,5s"), [1, 2, 6, 7, 11]);
}
