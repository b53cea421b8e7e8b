use etg_core::{ConnectionId, ResourceId};

use super::*;

const SENDER: SenderId = SenderId::Resource(ResourceId(1));
const START: i64 = 1_000_000_000;

/// The facts about a sender whose requests come `every` so many milliseconds for three minutes, each with its second. `age` gives a
/// request's age from the milliseconds since the first.
fn facts(every: usize, mut age: impl FnMut(i64) -> i64) -> Vec<(i64, SenderFact)> {
    let mut track = Track::new(START - age(0), START);
    let mut add =
        |at: i64| Some((at / 1_000, track.add(SENDER, START + at - age(at), START + at)?));
    (0..180_000).step_by(every).skip(1).filter_map(&mut add).collect()
}

fn seconds_of(facts: &[(i64, SenderFact)], is_wanted: fn(&SenderFact) -> bool) -> Vec<i64> {
    facts.iter().filter(|it| is_wanted(&it.1)).map(|it| it.0).collect()
}

fn steady(facts: &[(i64, SenderFact)]) -> Vec<i64> {
    seconds_of(facts, |it| matches!(it, SenderFact::Steady(..)))
}

fn late(facts: &[(i64, SenderFact)]) -> Vec<i64> {
    seconds_of(facts, |it| matches!(it, SenderFact::Late { .. }))
}

/// Numbers below `limit` that look random.
pub fn scattered(at: i64, limit: i64) -> i64 {
    ((at as u64)
        .wrapping_mul(0x9e37_79b9_7f4a_7c15)
        .rotate_left(23)
        .wrapping_mul(0xbf58_476d_1ce4_e5b9)
        >> 33) as i64
        % limit
}

#[test]
fn a_prompt_sender_is_noted_as_steady_twice_a_minute() {
    assert_eq!(steady(&facts(100, |_| 200)), [8, 38, 68, 98, 128, 158]);
    assert_eq!(steady(&facts(5_000, |_| 200))[0], 25);
}

#[test]
fn a_steady_sender_is_late_once_its_queue_is_longer_than_an_sdk_holds_spans() {
    let with_queue = facts(100, |at| 200 + (at - 30_000).max(0) / 2);
    assert_eq!(late(&with_queue)[..3], [41, 42, 42]);
    assert_eq!(late(&with_queue).last(), Some(&179));
}

#[test]
fn long_batches_and_old_spans_among_fresh_ones_are_not_late() {
    for every in [5_000, 7_000, 15_000] {
        assert_eq!(
            late(&facts(every, |at| scattered(at, every as i64))),
            [0; 0],
            "batches of {every}"
        );
    }
    for one_in in [3, 20] {
        let phones =
            facts(
                50,
                |at| if scattered(at, one_in) == 0 { scattered(at + 1, 600_000) } else { 100 },
            );
        assert_eq!(late(&phones), [0; 0], "one in {one_in}");
    }
}

#[test]
fn the_last_batches_of_sdks_whose_traffic_has_stopped_are_not_late() {
    assert_eq!(late(&facts(100, |at| if at % 20_000 < 15_000 { 100 } else { at % 5_000 })), [0; 0]);
}

#[test]
fn a_replay_never_becomes_steady() {
    assert_eq!(steady(&facts(100, |at| 86_400_000 + at * 3 / 4)), [0; 0]);
    assert_eq!(steady(&facts(100, |at| at)), [0; 0], "its spans all have one time");
}

#[test]
fn an_age_that_stays_the_same_for_a_minute_is_usual() {
    for offset in [25_000, -25_000] {
        assert_eq!(
            facts(100, |_| offset).iter().find(|it| it.0 > 60),
            Some(&(90, SenderFact::Steady(SENDER, offset)))
        );
    }
    let behind = facts(100, |at| (at / 2 - 10_000).clamp(0, 30_000));
    assert!(late(&behind).last().is_some_and(|it| (130..=140).contains(it)), "{behind:?}");
}

#[test]
fn a_slow_clock_of_a_sender_with_long_pauses_is_late_for_only_a_minute() {
    let sparse = facts(8_000, |at| 20_000 + scattered(at, 5_000));
    assert!(late(&sparse).last().is_some_and(|&it| it < 90), "{sparse:?}");
    assert_eq!(steady(&sparse), [0; 0]);
    assert_eq!(late(&facts(8_000, |at| at / 4)).last(), Some(&176), "its queue grows");
}

#[test]
fn a_clock_that_is_set_back_makes_no_steady_sender_late() {
    let stepped = facts(100, |at| if at < 30_000 { 200 } else { 20_200 });
    assert_eq!(stepped[1], (32, SenderFact::Rewound(SENDER)));
}

#[test]
fn one_span_from_the_future_does_not_change_the_usual_age() {
    let with_future = facts(100, |at| if at == 20_000 { -3_600_000 } else { 200 });
    assert_eq!(with_future, facts(100, |_| 200));
}

#[tokio::test(start_paused = true)]
async fn only_live_traffic_with_a_span_from_after_the_log_was_made_predates_a_receiver() {
    let at = |seconds: u64| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
    let predates = |ends: [u64; 2]| {
        let mut progress = Progress::default();
        progress.start(at(1_000), Some(at(900)));
        let senders = [SenderId::Connection(ConnectionId(1)), SENDER];
        ends.map(|it| progress.add(senders, it * 1_000, Client::default())).concat()
    };
    assert_eq!(
        predates([950, 1_000]),
        [SenderFact::Predates { log_made_at: 900_000, ended_at: 950_000 }]
    );
    for ends in [[850, 1_000], [997, 1_000], [950, 960]] {
        assert_eq!(predates(ends), [], "{ends:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_for_which_there_is_no_room_is_noted() {
    let mut progress = Progress::default();
    progress.start(SystemTime::UNIX_EPOCH + Duration::from_secs(1_000), None);
    let mut add = |id| {
        progress.add([SenderId::Connection(ConnectionId(id)), SENDER], 1_000_000, Client::default())
    };
    assert!((1..SENDERS_MAX as u32).all(|id| add(id).is_empty()));
    assert_eq!(add(0), [SenderFact::TooManyConnections]);
}

#[test]
fn a_collector_is_told_from_sdks_by_its_user_agent() {
    assert!(
        is_collector("OpenTelemetry Collector Contrib/0.165.0 (linux/amd64)")
            && is_collector("/ (darwin/arm64)")
            && is_collector("otelcol/0.165.0 (linux/amd64) grpc-go/1.75.0")
    );
    assert!(
        !is_collector("OTel-OTLP-Exporter-Python/1.38.0")
            && !is_collector("Mozilla/5.0 (X11; Linux x86_64)")
    );
}

#[test]
fn only_the_exporter_of_an_sdk_is_taken_for_one() {
    let sdks = [
        "OTel-OTLP-Exporter-Java/1.55.0",
        "OTel OTLP Exporter Go/1.38.0 grpc-go/1.75.0",
        "distribution/1.0 OTel-OTLP-Exporter-Dotnet/1.14.0",
        "Mozilla/5.0 (X11; Linux x86_64)",
    ];
    assert_eq!(sdks.map(is_sdk), [true; 4]);
    let others = ["otelcol/0.165.0 (linux/amd64) grpc-go/1.75.0", "Go-http-client/1.1"];
    assert_eq!(others.map(is_sdk), [false; 2]);
}

#[test]
fn a_late_sender_is_noted_with_the_time_between_its_requests() {
    let sparse = facts(5_000, |at| 200 + (at - 60_000).max(0) / 2);
    let last = sparse.last().map(|it| it.1);
    assert!(matches!(last, Some(SenderFact::Late { gap_millis: 5_000, .. })), "{last:?}");
}

/// Five hosts share the sender, and each one's clock is 15 s behind that of the last.
fn scattered_clock(at: i64) -> i64 {
    15_000 * scattered(at, 5)
}

#[test]
fn a_queue_behind_scattered_clocks_is_seen_at_a_few_requests_a_second() {
    let with_queue = facts(200, |at| scattered_clock(at) + (at - 60_000).max(0) / 5);
    assert!(steady(&with_queue).first().is_some_and(|&it| it < 60), "{with_queue:?}");
    assert!(late(&with_queue).iter().any(|it| (87..=93).contains(it)), "{with_queue:?}");
}

#[test]
fn scattered_clocks_make_no_steady_sender_late_even_when_the_fastest_leaves() {
    let facts = facts(200, |at| scattered_clock(at).max(if at < 60_000 { 0 } else { 15_000 }));
    let is_rewound = |it: &SenderFact| matches!(it, SenderFact::Rewound(_));
    let known_during = steady(&facts)[0]..=seconds_of(&facts, is_rewound)[0];
    assert!(!late(&facts).iter().any(|it| known_during.contains(it)), "{facts:?}");
}

/// Its requests are 5 s apart, and from the spans of 60 s on each takes 20 s longer on its way.
#[test]
fn a_steady_sender_whose_delay_begins_suddenly_is_late_from_its_first_old_request_on() {
    for (is_sdk, expected) in [(false, [80, 85, 90]), (true, [95, 100, 105])] {
        let mut track = Track { needs_three: is_sdk, ..Track::new(START, START) };
        let mut add = |ended: i64| {
            let at = ended + if ended < 60_000 { 0 } else { 20_000 };
            Some((at / 1_000, track.add(SENDER, START + ended, START + at)?))
        };
        let facts = Vec::from_iter((5_000..100_000).step_by(5_000).filter_map(&mut add));
        assert_eq!(late(&facts)[..3], expected);
        let first = facts.iter().find(|it| it.0 == expected[0]).map(|it| it.1);
        let fact = SenderFact::Late { sender: SENDER, age_millis: 20_000, gap_millis: 5_000 };
        assert_eq!(first, Some(fact));
    }
}

/// It has been steady for 20 s. Then its process is frozen between invocations, and sends the spans of each when it wakes for the next.
#[test]
fn a_collector_that_keeps_being_suspended_is_late_only_once() {
    let (mut track, mut at, mut late_gaps) = (Track::new(START, START), START, Vec::new());
    for gap in [1_000; 20].into_iter().chain([30_000, 50_000, 1_000, 1_000].repeat(5)) {
        let ended = at + 100;
        at += gap;
        if let Some(SenderFact::Late { gap_millis, .. }) = track.add(SENDER, ended, at) {
            late_gaps.push(gap_millis);
        }
    }
    assert_eq!(late_gaps, [1_000]);
}

/// Two processes export every 5 s through one connection. One sleeps from 30 s to 60 s, and then sends what it had queued.
#[tokio::test(start_paused = true)]
async fn a_process_that_wakes_behind_a_collector_is_not_late() {
    let (mut progress, mut facts) = (Progress::default(), Vec::new());
    progress.start(SystemTime::UNIX_EPOCH + Duration::from_secs(1_000), None);
    let client = Client { is_collector: true, has_several_resources: true, ..Client::default() };
    for second in (0..100).step_by(5) {
        let laptop =
            (!(31..60).contains(&second)).then_some((2, if second == 60 { 31 } else { second }));
        for (resource, ended) in [(1, second)].into_iter().chain(laptop) {
            let senders =
                [SenderId::Connection(ConnectionId(1)), SenderId::Resource(ResourceId(resource))];
            facts.extend(
                progress
                    .add(senders, 1_000 * (1_000 + ended), client)
                    .into_iter()
                    .map(|it| (0, it)),
            );
        }
        tokio::time::advance(Duration::from_secs(5)).await;
    }
    assert!(!steady(&facts).is_empty() && late(&facts).is_empty(), "{facts:?}");
}

/// A connection has been steady, and pauses. It then brings the copy of a request whose sender has gone on since.
#[tokio::test(start_paused = true)]
async fn one_copy_on_another_connection_makes_no_sender_late() {
    let (mut progress, mut facts) = (Progress::default(), Vec::new());
    progress.start(SystemTime::UNIX_EPOCH + Duration::from_secs(1_000), None);
    for second in 0..60 {
        let other = match second {
            ..20 => Some((2, 2, second)),
            50 => Some((2, 1, 30)),
            _ => None,
        };
        for (connection, resource, ended) in [(1, 1, second)].into_iter().chain(other) {
            let senders = [
                SenderId::Connection(ConnectionId(connection)),
                SenderId::Resource(ResourceId(resource)),
            ];
            let new = progress.add(senders, 1_000 * (1_000 + ended), Client::default());
            facts.extend(new.into_iter().map(|it| (0, it)));
        }
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    assert!(!steady(&facts).is_empty() && late(&facts).is_empty(), "{facts:?}");
}
