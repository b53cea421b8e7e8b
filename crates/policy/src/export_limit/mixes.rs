//! Tests with mixes of traffic, under a limit of 1,000 spans a second.

use std::collections::BTreeMap;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_128;

use super::{ExportLimit, FailureKind};
use crate::{Arrival, Terms};

/// Some alike traces. The times are in seconds.
#[derive(Clone)]
struct Source {
    kind: Option<u16>,
    spans_per_second: u64,
    during: Range<u64>,
    trace_spans: u64,
    batch_millis: u64,
    held_for: u64,
    clock_behind: u64,
}

fn source(kind: Option<u16>, spans_per_second: u64, during: Range<u64>) -> Source {
    Source {
        kind,
        spans_per_second,
        during,
        trace_spans: 10,
        batch_millis: 500,
        held_for: 0,
        clock_behind: 0,
    }
}

impl Source {
    /// How many of its traces have come in by this time.
    fn traces_by(&self, millis: u64) -> u64 {
        let Range { start, end } = self.during;
        let millis = millis.min(end * 1_000).saturating_sub(start * 1_000);
        (millis - millis % self.batch_millis) * self.spans_per_second / self.trace_spans / 1_000
    }
}

/// The shares of a source's traces that are exported, and that a backend counts by their thresholds.
#[derive(Clone, Copy, Debug)]
struct Outcome {
    exported: f64,
    counted: f64,
}

/// Windows of half a second, of which none is made during the `fault`.
fn run<const N: usize>(sources: [Source; N], fault: Range<u64>) -> [Outcome; N] {
    let (mut limit, mut from, mut sums) = (ExportLimit::default(), 0, [(0.0, 0.0); N]);
    for now_millis in (500..300_000).step_by(500).filter(|it| !fault.contains(&(it / 1_000))) {
        let mut traces = BTreeMap::new();
        for (place, source) in sources.iter().enumerate() {
            let [start, end] =
                [from, now_millis].map(|it: u64| it.saturating_sub(source.held_for * 1_000));
            let arrival =
                Arrival::within(start..end).dated(end.checked_sub(source.clock_behind * 1_000));
            for number in source.traces_by(start)..source.traces_by(end) {
                traces.insert(
                    xxh3_128(format!("{place} {number}").as_bytes()),
                    (place, arrival.clone()),
                );
            }
        }
        limit.begin_window(
            1_000.0,
            Terms { shards: 1, reach_millis: 6_000, now_millis, owed_from_millis: from },
        );
        for (id, (place, arrival)) in traces {
            let (Source { kind, trace_spans, .. }, sum) = (&sources[place], &mut sums[place]);
            if let Some(it) = limit.admit(
                id.to_be_bytes(),
                kind.map(|it| FailureKind(it.into())),
                *trace_spans,
                &arrival,
            ) {
                *sum = (sum.0 + 1.0, sum.1 + 1.0 / it.probability());
            }
        }
        limit.end_window();
        from = now_millis;
    }
    let outcomes = std::array::from_fn(|place| {
        let sent = sources[place].traces_by(u64::MAX) as f64;
        Outcome { exported: sums[place].0 / sent, counted: sums[place].1 / sent }
    });
    println!("{outcomes:.3?}");
    outcomes
}

#[test]
fn a_small_kind_that_is_held_through_a_storm_passes_after_it() {
    let held = Source { held_for: 60, ..source(Some(1), 200, 0..80) };
    let [storm, held] = run([source(Some(0), 3_000, 0..70), held], 0..0);
    assert_eq!((held.exported, held.counted), (1.0, 1.0));
    assert!(storm.exported < 0.37);
}

#[test]
fn sampled_traces_push_no_error_out_and_their_thresholds_add_up() {
    for (errors, fault) in [
        (source(Some(0), 500, 0..60), 20..50),
        (source(Some(0), 500, 15..60), 10..50),
        (Source { batch_millis: 5_000, ..source(Some(0), 800, 15..40) }, 0..0),
        (Source { held_for: 20, ..source(Some(0), 500, 0..60) }, 0..0),
    ] {
        let error_spans = 10.0 * errors.traces_by(u64::MAX) as f64;
        let [sampled, errors] = run([source(None, 3_000, 0..120), errors], fault);
        assert_eq!(errors.exported, 1.0);
        assert!((110_000.0..128_000.0).contains(&(sampled.exported * 360_000.0 + error_spans)));
        assert!((0.85..1.15).contains(&sampled.counted));
    }
}

#[test]
fn hosts_with_different_clocks_get_the_calm_before_a_storm_only_once() {
    let hosts = [0, 1, 2, 3, 4, 5, 6, 7]
        .map(|it| Source { clock_behind: 8 * it, ..source(Some(0), 500, 200..260) });
    let spans: f64 = run(hosts, 0..0).iter().map(|it| it.exported * 30_000.0).sum();
    assert!((60_000.0..1_000.0 * (60.0 + 56.0 + 15.0)).contains(&spans), "{spans}");
}

#[test]
fn a_giant_takes_nothing_from_the_other_traces_of_its_class() {
    for kind in [None, Some(0)] {
        let giant = Source { trace_spans: 60_000, ..source(kind, 60_000, 10..11) };
        let others = Source { batch_millis: 5_000, ..source(kind, 800, 0..60) };
        assert_eq!(run([giant, others], 0..0).map(|it| it.exported), [1.0; 2]);
    }
}
