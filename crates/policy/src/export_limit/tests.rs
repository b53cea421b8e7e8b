use std::ops::Range;

use xxhash_rust::xxh3::xxh3_128;

use super::*;

const SECONDS: u64 = 120;
const WINDOW_MILLIS: u64 = 400;

/// A limit, and the real times in which the traces of its window have come in.
#[derive(Clone, Default)]
struct Timed(ExportLimit, Range<u64>);

impl Timed {
    /// Begins the next window, which has the traces of so many `millis`.
    fn advance(&mut self, millis: u64, per_second: f64, shards: u32) {
        self.1 = self.1.end..self.1.end + millis;
        self.0.end_window();
        self.0.begin_window(
            per_second,
            Terms {
                shards,
                reach_millis: 6_000,
                now_millis: self.1.end,
                owed_from_millis: self.1.start,
            },
        );
    }

    fn admit(&mut self, id: [u8; 16], failure: Option<Failure>, spans: u64) -> Option<Threshold> {
        self.0.admit(id, failure.map(|it| it.kind), spans, &Arrival::within(self.1.clone()))
    }
}

fn new_limit() -> Timed {
    Timed::default()
}

fn failure(kind: u16, millis: u64) -> Failure {
    Failure { start_nanos: u128::from(millis) * 1_000_000, kind: FailureKind(kind.into()) }
}

/// What was exported of one source of traces, in spans a second.
#[derive(Clone, Copy, Debug, Default)]
struct Outcome {
    offered: f64,
    sent: f64,
    /// What a backend makes of the thresholds.
    estimated: f64,
}

/// Each source has its kind, and so many spans a second in traces of 5 to 35. Also returns the most spans of one window.
fn run(per_second: f64, sources: &[(Option<u16>, u64)]) -> (Vec<Outcome>, u64) {
    let (mut limit, mut outcomes) = (new_limit(), vec![Outcome::default(); sources.len()]);
    let mut peak = 0;
    for window in 0..SECONDS * 1_000 / WINDOW_MILLIS {
        limit.advance(WINDOW_MILLIS, per_second, 1);
        let mut traces = Vec::new();
        for (source, &(_, rate)) in sources.iter().enumerate() {
            let [start, end] = [window, window + 1].map(|it| it * WINDOW_MILLIS * rate / 20_000);
            let id = |number| xxh3_128(format!("{source} {number}").as_bytes());
            traces.extend((start..end).map(|number| (id(number), source)));
        }
        traces.sort_unstable();
        let mut sent = 0;
        for (id, source) in traces {
            let (spans, outcome) = (5 + id as u64 % 31, &mut outcomes[source]);
            let rate = spans as f64 / SECONDS as f64;
            outcome.offered += rate;
            let kind = sources[source].0.map(|it| failure(it, window * WINDOW_MILLIS));
            if let Some(threshold) = limit.admit(id.to_be_bytes(), kind, spans) {
                sent += spans;
                outcome.sent += rate;
                outcome.estimated += rate / threshold.probability();
            }
        }
        peak = peak.max(sent);
    }
    println!("{per_second}: peak {peak}, {:.0?}", &outcomes[..outcomes.len().min(4)]);
    (outcomes, peak)
}

#[track_caller]
fn assert_near(value: f64, expected: f64, tolerance: f64) {
    assert!((value / expected - 1.0).abs() <= tolerance, "{value} is not near {expected}");
}

#[test]
fn floods_get_equal_parts_of_what_a_rare_kind_leaves_and_sampled_traces_get_nothing() {
    let sources = [(Some(0), 500_000), (Some(1), 50_000), (Some(2), 100), (None, 20_000)];
    let (outcomes, peak) = run(10_000.0, &sources);
    assert!(peak <= 20_000, "{peak}");
    assert_near(outcomes.iter().map(|it| it.sent).sum(), 10_000.0, 0.02);
    for flood in &outcomes[..2] {
        assert_near(flood.sent, 4_950.0, 0.1);
        assert_near(flood.estimated, flood.offered, 0.05);
    }
    assert_eq!(outcomes[2].sent, outcomes[2].offered);
    assert!(outcomes[3].sent < 10.0);
}

#[test]
fn sampled_traces_fill_what_errors_leave() {
    let (outcomes, _) = run(10_000.0, &[(Some(0), 8_000), (None, 300_000)]);
    assert_eq!(outcomes[0].sent, outcomes[0].offered);
    assert_near(outcomes[1].sent, 2_000.0, 0.1);
    assert_near(outcomes[1].estimated, outcomes[1].offered, 0.05);
}

#[test]
fn nothing_is_left_out_well_below_the_limit() {
    let (outcomes, _) = run(1_000.0, &[(Some(0), 300), (Some(1), 10), (None, 300)]);
    assert!(outcomes.iter().all(|it| it.sent == it.offered && it.estimated == it.offered));
}

#[test]
fn a_rare_kind_passes_among_a_hundred_floods_and_under_a_limit_of_one_trace_a_second() {
    let floods = |count| (1..=count).map(|kind| (Some(kind), 2_000));
    for (per_second, count) in [(10_000.0, 100), (20.0, 1)] {
        let sources = Vec::from_iter([(Some(0), 2)].into_iter().chain(floods(count)));
        let (outcomes, _) = run(per_second, &sources);
        assert_eq!(outcomes[0].sent, outcomes[0].offered);
        assert_near(outcomes.iter().map(|it| it.sent).sum(), per_second, 0.1);
    }
}

/// A shard then sees each kind only every few seconds.
#[test]
fn a_rare_kind_passes_among_many_that_exceed_the_limit_only_together() {
    for (shards, kinds, rare_every) in [(1, 70, 12), (3, 70, 12), (8, 70, 25), (3, 300, 100)] {
        let mut limits = vec![new_limit(); shards];
        // For the rare kind, the others, and sampled traces.
        let mut outcomes = [Outcome::default(); 3];
        for window in 0..5_000_u32 {
            limits.iter_mut().for_each(|it| it.advance(WINDOW_MILLIS, 250.0, shards as u32));
            let sources =
                [1, 2].repeat(11).into_iter().chain((window % rare_every == 0).then_some(0));
            let id = |number| xxh3_128(format!("{window} {number}").as_bytes());
            for (id, source) in BTreeMap::from_iter((0..).map(id).zip(sources)) {
                let kind = [Some(0), Some(1 + (id >> 32) as u16 % kinds), None][source];
                let (spans, outcome) = (4 + id as u64 % 17, &mut outcomes[source]);
                let limit = &mut limits[(id >> 64) as usize % shards];
                outcome.offered += spans as f64;
                let failure = kind.map(|it| failure(it, u64::from(window) * WINDOW_MILLIS));
                if let Some(it) = limit.admit(id.to_be_bytes(), failure, spans) {
                    outcome.sent += spans as f64;
                    outcome.estimated += spans as f64 / it.probability();
                }
            }
        }
        println!("{shards} shards, {kinds} kinds: {outcomes:.0?}");
        let [rare, others, sampled] = outcomes;
        assert_near(rare.sent, rare.offered, 0.02);
        assert_near(rare.sent + others.sent, 250.0 * 2_000.0, 0.02);
        assert_near(others.estimated, others.offered, 0.05);
        assert!(sampled.sent < sampled.offered / 100.0);
    }
}

#[test]
fn a_giant_is_paid_for_and_does_not_keep_small_traces_out() {
    let mut limit = new_limit();
    limit.advance(0, 1_000.0, 1);
    let mut admits = |millis, kind, spans| {
        // That time is calm, and the trace comes at its end.
        limit.advance(millis, 1_000.0, 1);
        limit.advance(0, 1_000.0, 1);
        limit.admit([7; 16], Some(failure(kind, 0)), spans).is_some()
    };
    assert!(admits(0, 0, 100_000) && admits(0, 1, 20));
    assert!(!admits(90_000, 2, 100_000) && admits(10_000, 3, 100_000));
}

#[test]
fn rare_giants_pass_beside_a_storm_of_giants_or_after_a_far_larger_one() {
    for (per_second, spans, job, storm_kinds) in
        [(100.0, 500, 0, 1), (20.0, 120, 0, 1), (100.0, 500, 0, 3), (100.0, 500, 30_000, 0)]
    {
        let (mut limit, mut passed) = (new_limit(), 0);
        for window in 0..3_000_u64 {
            limit.advance(WINDOW_MILLIS, per_second, 1);
            let mut admits = |kind: u16, spans| {
                let id = xxh3_128(format!("{window} {kind}").as_bytes()).to_be_bytes();
                let threshold = limit.admit(id, Some(failure(kind, 0)), spans);
                passed += threshold.map_or(0, |_| spans);
                threshold
            };
            if window == 0 && job > 0 {
                admits(0, job);
            }
            (1..=storm_kinds).for_each(|kind| _ = admits(kind, spans));
            if window < 160 && window % 40 == 30 || window % 400 == 399 {
                let threshold = admits(100 + window as u16, spans);
                assert_eq!(threshold, Some(Threshold(0)), "{spans} spans in window {window}");
            }
        }
        assert!(passed as f64 <= per_second * 1_300.0, "{passed} spans in 1,200 s");
    }
}

#[test]
fn giants_that_are_each_of_a_new_kind_are_held_to_the_limit() {
    let (mut limit, mut passed) = (new_limit(), 0.0);
    for kind in 0..3_000_u16 {
        limit.advance(WINDOW_MILLIS, 100.0, 1);
        let id = xxh3_128(&kind.to_be_bytes()).to_be_bytes();
        passed += limit.admit(id, Some(failure(kind, 0)), 500).map_or(0.0, |_| 500.0);
    }
    assert_near(passed / 1_200.0, 100.0, 0.1);
}

#[test]
fn ids_in_a_name_make_no_further_kind() {
    let kind = |name: &str| FailureKind::new(b"shop", name.as_bytes());
    assert_eq!(kind("GET /orders/17/items"), kind("GET /orders/9f3c-11ab/items"));
    assert_ne!(kind("GET /orders/17/items"), kind("GET /orders/17/bill"));
}

#[test]
fn a_version_or_a_product_with_a_digit_is_no_id() {
    let kind = |name: &str| FailureKind::new(b"shop", name.as_bytes());
    for [a, b] in [
        ["POST /api/v1/checkout", "POST /api/v2/checkout"],
        ["POST /api/v1.0/checkout", "POST /api/v1.1/checkout"],
        ["POST /api/1/checkout", "POST /api/2/checkout"],
        ["GET /rest/api/2.0/issue", "GET /rest/api/2.1/issue"],
        ["shop.v1beta1.Cart/Get", "shop.v1beta2.Cart/Get"],
        ["S3.ListObjectsV2", "S3.GetObjectV2"],
        ["s3.put", "ec2.put"],
        ["charge_v2_card", "refund_v2_card"],
        ["import-4711", "export-4711"],
    ] {
        assert_ne!(kind(a), kind(b), "{a}");
    }
    let ids = ["7", "u123", "ab1f", "aB3xYzQwErT", "5EwQx", "abcdefab-cafe-4bcd-a1bc-0123456789ab"];
    for id in ids {
        assert_eq!(kind(&format!("GET /orders/{id}")), kind("GET /orders/17"), "{id}");
    }
}

/// The shards of a store with a limit of 250 spans a second, and traces of 12 spans.
struct Cluster(Vec<Timed>);

impl Cluster {
    /// One window, after so many `millis`. It has what the `sources` make in some `period`. Each has a kind, and
    /// a trace every so many milliseconds. Returns how many traces of each were offered, and how many have passed.
    fn window(
        &mut self,
        millis: u64,
        period: Range<u64>,
        sources: &[(Option<u16>, u64)],
    ) -> Vec<(u64, u64)> {
        let (shards, mut traces) = (self.0.len(), BTreeMap::new());
        self.0.iter_mut().for_each(|it| it.advance(millis, 250.0, shards as u32));
        for (source, &(kind, every)) in sources.iter().enumerate() {
            for time in period.clone().filter(|it| (it + 997 * source as u64).is_multiple_of(every))
            {
                let id = xxh3_128(format!("{source} {time}").as_bytes());
                traces.insert(id, (source, kind.map(|it| failure(it, time))));
            }
        }
        let mut counts = vec![(0, 0); sources.len()];
        for (id, (source, failure)) in traces {
            let verdict = self.0[id as usize % shards].admit(id.to_be_bytes(), failure, 12);
            counts[source].0 += 1;
            counts[source].1 += u64::from(verdict.is_some());
        }
        counts
    }

    /// The same for the live windows of some `seconds`.
    fn live(&mut self, seconds: Range<u64>, sources: &[(Option<u16>, u64)]) -> Vec<(u64, u64)> {
        let starts = (seconds.start * 1_000..seconds.end * 1_000).step_by(WINDOW_MILLIS as usize);
        let windows = starts.map(|it| self.window(WINDOW_MILLIS, it..it + WINDOW_MILLIS, sources));
        let add = |(a, b): ((u64, u64), (u64, u64))| (a.0 + b.0, a.1 + b.1);
        windows.reduce(|a, b| a.into_iter().zip(b).map(add).collect()).unwrap()
    }
}

/// One kind that fails every 5 s, and 70 that each do `every` so many milliseconds.
fn rare_among_many(every: u64) -> Vec<(Option<u16>, u64)> {
    (0..=70).map(|kind| (Some(kind), if kind == 0 { 5_000 } else { every })).collect()
}

fn passed_spans(counts: &[(u64, u64)]) -> u64 {
    counts.iter().map(|it| 12 * it.1).sum()
}

#[test]
fn a_rare_kind_passes_in_a_backlog_for_which_the_clock_has_stood_still() {
    for (shards, every, before, gap) in [1, 3, 8].into_iter().flat_map(|shards| {
        [(2_500, 60, 22), (2_500, 0, 22), (500, 60, 60), (2_500, 600, 100)]
            .map(|(every, before, gap)| (shards, every, before, gap))
    }) {
        let (mut cluster, sources) = (Cluster(vec![new_limit(); shards]), rare_among_many(every));
        if before > 0 {
            cluster.live(0..before, &sources);
        }
        let end = before + gap;
        let backlog = cluster.window(gap * 1_000, before * 1_000..end * 1_000, &sources);
        let after = cluster.live(end..end + 60, &sources);
        let case = format!("{shards} shards, {every} ms, {before} s, {gap} s");
        assert_eq!((backlog[0].1, after[0].1), (backlog[0].0, after[0].0), "{case}");
        assert!(passed_spans(&backlog) <= 250 * (gap + 10), "{case}: {}", passed_spans(&backlog));
    }
}

#[test]
fn floods_of_many_kinds_that_were_rare_borrow_no_more_than_ten_seconds() {
    let mut cluster = Cluster(vec![new_limit(); 3]);
    cluster.live(0..600, &rare_among_many(60_000));
    let passed = passed_spans(&cluster.live(600..604, &rare_among_many(20)));
    assert!(passed <= 250 * (4 + 10), "{passed}");
}

#[test]
fn sampled_traces_pass_again_soon_after_a_storm_of_errors() {
    for shards in [1, 3, 8] {
        let mut cluster = Cluster(vec![new_limit(); shards]);
        cluster.live(0..60, &rare_among_many(20));
        cluster.live(60..76, &[(None, 500)]);
        let (offered, passed) = cluster.live(76..106, &[(None, 500)])[0];
        assert!(passed * 10 >= offered * 8, "{passed} of {offered} on {shards} shards");
    }
}

#[test]
fn traffic_below_the_limit_passes_whole_in_a_backlog_of_any_length() {
    for (shards, gap) in [(1, 10), (1, 600), (3, 60), (8, 60)] {
        let mut cluster = Cluster(vec![new_limit(); shards]);
        // That is 80% of the limit on one shard, and 60% on several, whose parts of the traffic differ by chance.
        let every = if shards == 1 { 120 } else { 160 };
        let sources = [(Some(0), every), (None, every)];
        cluster.live(0..30, &sources);
        let backlog = cluster.window(gap * 1_000, 30_000..(30 + gap) * 1_000, &sources);
        let counts = [backlog, cluster.live(30 + gap..60 + gap, &sources)].concat();
        assert!(
            counts.iter().all(|it| it.0 == it.1),
            "{counts:?} on {shards} shards after {gap} s"
        );
    }
}

impl Cluster {
    /// A window with the batch of 5 s that senders deliver at this `second`.
    fn batch(&mut self, second: u64, sources: &[(Option<u16>, u64)]) -> Vec<(u64, u64)> {
        self.window(5_000 - WINDOW_MILLIS, 0..0, sources);
        self.window(WINDOW_MILLIS, (second - 5) * 1_000..second * 1_000, sources)
    }
}

#[test]
fn a_storm_in_batches_gets_the_limit_and_small_kinds_pass_beside_it() {
    let sources = [(Some(0), 1), (Some(1), 10), (Some(2), 500), (Some(3), 500), (None, 50)];
    let (mut cluster, mut passed) = (Cluster(vec![new_limit()]), [0.0; 5]);
    for second in (5..=300).step_by(5) {
        let counts = cluster.batch(second, &sources);
        assert!(counts[2..4].iter().all(|it| it.0 == it.1), "{counts:?} at {second} s");
        passed.iter_mut().zip(counts).for_each(|(sum, it)| *sum += it.1 as f64 * 12.0 / 300.0);
    }
    assert_near(passed.iter().sum(), 250.0, 0.03);
    assert_near(passed[0], passed[1], 0.15);
    assert!(passed[4] < 1.0, "{passed:?}");
}

#[test]
fn a_small_kind_passes_in_the_backlog_of_a_storm_and_the_limit_holds() {
    for before in [0, 60] {
        let (mut cluster, sources) = (Cluster(vec![new_limit()]), [(Some(0), 5), (Some(1), 250)]);
        cluster.live(0..before + 2, &sources[..usize::from(before > 0) * 2]);
        let backlog = cluster.window(60_000, 0..60_000, &sources);
        let after = cluster.live(60..120, &sources);
        assert_eq!((backlog[1].1, after[1].1), (240, 240));
        assert!(passed_spans(&backlog) <= 250 * 80, "{backlog:?}");
        assert_near(passed_spans(&[backlog, after].concat()) as f64, 250.0 * 120.0, 0.05);
    }
}

#[test]
fn ten_thousand_names_are_as_many_kinds_and_the_limit_remembers_a_bounded_number() {
    let name = |number: u32| {
        String::from_iter((0..4).map(|it| char::from(b'g' + (number >> (4 * it) & 15) as u8)))
    };
    let kinds = (0..10_000).map(|it| FailureKind::new(b"shop", name(it).as_bytes()));
    let (kinds, mut limit) = (std::collections::BTreeSet::from_iter(kinds), new_limit());
    assert_eq!(kinds.len(), 10_000);
    limit.advance(WINDOW_MILLIS, 1_000.0, 1);
    kinds
        .into_iter()
        .for_each(|kind| _ = limit.admit([7; 16], Some(Failure { start_nanos: 0, kind }), 1));
    assert!(limit.0.kinds.len() <= 2 * KINDS_MAX as usize);
}

/// Each leak has half of the limit, and a slow job beside them a hundredth.
#[test]
fn leaks_that_exceed_the_limit_only_together_are_held_to_it_and_a_slow_job_loses_nothing() {
    for leaks in [4, 40] {
        let (mut limit, mut passed) = (new_limit(), 0);
        for window in 0..1_500 {
            limit.advance(WINDOW_MILLIS, 1_000.0, 1);
            let arrival = Arrival::within(limit.1.clone());
            for leak in 0..leaks {
                let is_admitted = limit.0.admit_late([leak; 16], true, 200, &arrival);
                passed += 200 * u64::from(is_admitted && window >= 750);
            }
            assert!(
                limit.0.admit_late([255; 16], true, 4, &arrival),
                "{leaks} leaks, window {window}"
            );
        }
        assert!((200_000..=300_000).contains(&passed), "{leaks} leaks: {passed} spans in 300 s");
    }
}

/// Together they ask for ten times the limit for a minute. One leak alone may be ahead by 20 s.
#[test]
fn many_leaks_share_one_head_start() {
    for leaks in [8, 100, 400] {
        let (mut limit, mut passed) = (new_limit(), 0);
        for _ in 0..150 {
            limit.advance(WINDOW_MILLIS, 1_000.0, 1);
            let (arrival, spans) = (Arrival::within(limit.1.clone()), 4_000 / leaks);
            for leak in 0..leaks {
                let id = u128::from(leak).to_be_bytes();
                passed += spans * u64::from(limit.0.admit_late(id, true, spans, &arrival));
            }
        }
        assert!((60_000..=105_000).contains(&passed), "{leaks} leaks: {passed} spans in 60 s");
    }
}

/// A minute of the limit comes at once, as when the callees of all traces of a storm end.
#[test]
fn traces_with_a_few_late_spans_each_are_no_leaks_however_many_they_are() {
    let mut limit = new_limit();
    for _ in 0..3 {
        limit.advance(WINDOW_MILLIS, 1_000.0, 1);
        let arrival = Arrival::within(limit.1.clone());
        assert!((0..2_000_u128).all(|id| limit.0.admit_late(id.to_be_bytes(), true, 10, &arrival)));
    }
}

/// A shard's part is one to seven traces a second, and traces come at random. A few of them pass with a very low probability, so
/// the sum of the weights settles only over hours.
#[test]
fn the_thresholds_add_up_to_the_traffic_where_a_shards_part_of_the_limit_is_small() {
    for (shards, kinds) in [(8, 70), (3, 300), (16, 30)] {
        let (mut limit, mut random) = (new_limit(), fastrand::Rng::with_seed(1));
        let (mut offered, mut sent, mut counted) = (0.0, 0.0, 0.0);
        for _ in 0..500_000 {
            limit.advance(WINDOW_MILLIS, 250.0, shards);
            for _ in 0..(0..11).filter(|_| random.u32(..shards) == 0).count() {
                let (id, kind, spans) = (random.u128(..), random.u16(..kinds), random.u64(4..=20));
                offered += spans as f64;
                if let Some(it) = limit.admit(id.to_be_bytes(), Some(failure(kind, 0)), spans) {
                    (sent, counted) =
                        (sent + spans as f64, counted + spans as f64 / it.probability());
                }
            }
        }
        assert_near(counted, offered, 0.01);
        assert_near(sent * f64::from(shards), 250.0 * 200_000.0, 0.01);
    }
}
