//! How a receiver tells a slow bucket from one that is gone.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use etg_core::ConnectionId;
use etg_log::{AppendError, AppendLimits, Compression, Log, Request};
use futures::future::{join_all, select};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::bucket::{Bucket, Fate};
use crate::calls::{Receivers, keep_cutting};
use crate::common::{contents, in_memory, plain};

/// The time between two requests in milliseconds, and the spans of each: a busy, a light and a sporadic load.
const LOADS: [(u64, usize); 4] = [(50, 1000), (50, 1), (410, 1), (4_130, 1)];

const COLLECTOR_TIMEOUT: Duration = Duration::from_secs(5);
const REFUSED_WITHIN: Duration = Duration::from_millis(1_950);

/// Sends 30 s of a load to a resting receiver, whose bucket takes some `delay` for each request in the `slow` time and otherwise 20 ms.
/// Returns when each request was sent, how long its answer took, and that answer.
async fn send(
    (gap_millis, spans): (u64, usize),
    slow: Range<Duration>,
    delay: fn(Duration) -> Duration,
) -> Vec<(Duration, Duration, Result<(), AppendError>)> {
    let ((log, objects), receivers, began) = (in_memory().await, Receivers::new(), Instant::now());
    let bucket = Bucket::over(&objects, move |_, _| {
        Fate::after(if slow.contains(&began.elapsed()) {
            delay(began.elapsed() - slow.start)
        } else {
            Duration::from_millis(20)
        })
    });
    let receiver = receivers.start_with(&Log::new(bucket), 0, AppendLimits::default()).await;
    let request = async |number: u64| {
        sleep(Duration::from_millis(number * gap_millis)).await;
        let sent = began.elapsed();
        // A new connection each time, so that no sender seems to wait for its last answer.
        let connection = ConnectionId(number as u32);
        let outcome = receiver.append(Request { spans, connection, ..plain("a") }).await;
        (sent, began.elapsed() - sent, outcome)
    };
    let (source, requests) =
        (receivers.source(&log), join_all((0..30_000 / gap_millis).map(request)));
    match select(pin!(requests), pin!(keep_cutting(&source, 1, 60))).await {
        futures::future::Either::Left((answers, _)) => answers,
        futures::future::Either::Right(_) => panic!("a request has had no answer"),
    }
}

/// The times at which the trouble begins, spread over the phases of ticks and writes.
fn onsets() -> impl Iterator<Item = Duration> {
    (0..12).map(|it| Duration::from_millis(10_000 + 310 * it))
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_takes_a_second_makes_a_receiver_refuse_nothing() {
    for (load, onset) in LOADS.into_iter().flat_map(|load| onsets().map(move |it| (load, it))) {
        let slow = onset..onset + Duration::from_secs(12);
        for (sent, took, outcome) in send(load, slow, |_| Duration::from_millis(1_050)).await {
            assert!(
                outcome.is_ok() && took < Duration::from_secs(4),
                "{load:?} from {onset:?}, sent at {sent:?}: {outcome:?} after {took:?}"
            );
        }
    }
}

/// Requests take 0.3 to 2.3 s. For the first 3 s they take 0.8 s, as nothing tells a first write of 2 s from an outage.
#[tokio::test(start_paused = true)]
async fn a_slow_and_uneven_bucket_makes_no_request_fail_or_time_out() {
    for load in LOADS {
        fastrand::seed(1);
        let delay = |slow_for| match slow_for < Duration::from_secs(3) {
            true => Duration::from_millis(800),
            false => Duration::from_millis(fastrand::u64(300..2_300)),
        };
        for (sent, took, outcome) in send(load, Duration::from_secs(8)..Duration::MAX, delay).await
        {
            assert!(
                outcome.is_ok() && took < COLLECTOR_TIMEOUT,
                "{load:?}, sent at {sent:?}: {outcome:?} after {took:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_bucket_that_then_hangs_makes_it_refuse_within_two_seconds() {
    let delay =
        |slow_for: Duration| Duration::from_secs(if slow_for.as_secs() < 8 { 1 } else { 3600 });
    for load in LOADS {
        let answers = send(load, Duration::from_secs(8)..Duration::MAX, delay).await;
        for (sent, took, outcome) in answers.into_iter().filter(|it| it.0.as_secs() >= 16) {
            assert!(
                outcome.is_err() && took <= REFUSED_WITHIN,
                "{load:?}, sent at {sent:?}: {took:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_hangs_makes_it_refuse_within_two_seconds() {
    for (load, onset) in LOADS.into_iter().flat_map(|load| onsets().map(move |it| (load, it))) {
        let answers = send(load, onset..Duration::MAX, |_| Duration::from_secs(3600)).await;
        for (sent, took, outcome) in answers.into_iter().filter(|it| it.0 >= onset) {
            assert!(
                outcome.is_err() && took <= REFUSED_WITHIN,
                "{load:?} from {onset:?}, sent at {sent:?}: {outcome:?} after {took:?}"
            );
        }
    }
}

/// A Collector sends 200,000 spans a second in requests of 800 kB, with ten in flight, and a proxy 150,000. So some batches are being
/// uploaded when the bucket turns slow.
#[tokio::test(start_paused = true)]
async fn no_request_of_a_busy_receiver_times_out_when_the_bucket_turns_slow() {
    for onset in (0..6).map(|it| Duration::from_millis(2_000 + 90 * it)) {
        let ((log, objects), began) = (in_memory().await, Instant::now());
        let bucket = Bucket::over(&objects, move |_, _| {
            Fate::after(Duration::from_millis(if began.elapsed() < onset { 30 } else { 1_030 }))
        });
        let limits = AppendLimits { queued_bytes_max: 200 << 20, ..AppendLimits::default() };
        let uploading = Log::new(bucket.uploading_at(90e6));
        let receiver = Receivers::new().start_with(&uploading, 0, limits).await;
        let send = async |(connection, spans, gap_millis, in_flight): (u32, usize, u64, usize)| {
            let (body, places) = (Bytes::from(vec![0; 100 * spans]), Semaphore::new(in_flight));
            let request = async |number: u64| {
                sleep(Duration::from_millis(number * gap_millis)).await;
                let _place = places.acquire().await;
                let (sent, connection) = (Instant::now(), ConnectionId(connection));
                let request = Request::new(body.clone(), Compression::None, body.len());
                receiver.append(Request { spans, connection, ..request }).await.unwrap();
                sent.elapsed()
            };
            join_all((0..4_000 / gap_millis).map(request)).await
        };
        let waits = join_all([(0, 8192, 40, 10), (1, 3000, 20, 200)].map(send)).await.concat();
        let longest = waits.iter().max().unwrap();
        assert!(*longest < Duration::from_secs(4), "from {onset:?}: {longest:?}");
        assert_eq!(contents(&log).await[0].len(), waits.len());
    }
}
