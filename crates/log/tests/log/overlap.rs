//! Receivers that write the next segment while the last one's claim is being checked.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use etg_core::ConnectionId;
use etg_log::{AppendError, AppendLimits, Appender, Compression, Log, Request};
use futures::future::{join, join_all};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use tokio::time::{Instant, sleep};

use crate::bucket::{Answer, Bucket, Fate};
use crate::calls::{Receivers, cut, offsets};
use crate::common::{contents, in_memory, plain};

const REVOCATION: &str = "revoked/000-000000000001";

/// A receiver that has written "first", and whose checks take 300 ms. The next check fails once the flag is set.
async fn with_slow_checks(objects: &InMemory) -> (Arc<Receivers>, Appender, Arc<AtomicBool>) {
    let (receivers, fails) = (Receivers::new(), Arc::new(AtomicBool::new(false)));
    let is_failing = fails.clone();
    let log = Log::new(Bucket::over(objects, move |_, name| match name {
        REVOCATION => Fate::after(Duration::from_millis(300)),
        "floors/claim-000-000000000001" if is_failing.swap(false, Relaxed) => {
            Fate { applied_after: None, answer: Answer::Failure }
        }
        _ => Fate::PASS,
    }));
    let receiver = receivers.start(&log, 0).await;
    receiver.append(plain("first")).await.unwrap();
    (receivers, receiver, fails)
}

/// Appends "a", and "b" while the check of "a" is under way.
async fn append_two(receiver: &Appender) -> [Result<(), AppendError>; 2] {
    let second = async {
        sleep(Duration::from_micros(500)).await;
        receiver.append(plain("b")).await
    };
    join(receiver.append(plain("a")), second).await.into()
}

#[tokio::test(start_paused = true)]
async fn a_segment_is_written_beside_a_check_and_is_in_no_answer_before_its_own() {
    let (log, objects) = in_memory().await;
    let (receivers, receiver, _) = with_slow_checks(&objects).await;
    let source = receivers.source(&log);
    cut(&source, 1).await;
    let meanwhile = async {
        sleep(Duration::from_millis(100)).await;
        assert_eq!(contents(&log).await, [["first", "a", "b"]]);
        let ends = cut(&source, 1).await;
        assert!(offsets(&ends) == [1] && ends.receivers[0].behind_millis >= 100, "{ends:?}");
    };
    assert_eq!(join(append_two(&receiver), meanwhile).await.0, [Ok(()), Ok(())]);
    assert_eq!(offsets(&cut(&source, 1).await), [3]);
}

#[tokio::test(start_paused = true)]
async fn both_segments_are_written_again_if_the_claim_was_revoked() {
    let (log, objects) = in_memory().await;
    let (_, receiver, _) = with_slow_checks(&objects).await;
    objects.put(&REVOCATION.into(), "".into()).await.unwrap();
    assert_eq!(append_two(&receiver).await, [Ok(()), Ok(())]);
    assert_eq!(contents(&log).await, [["first", "a", "b", "b", "a"]]);
    assert!(objects.head(&"floors/claim-000-000000000002".into()).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_failed_check_fails_only_its_own_requests() {
    let (log, objects) = in_memory().await;
    let (receivers, receiver, fails) = with_slow_checks(&objects).await;
    fails.store(true, Relaxed);
    let [a, b] = append_two(&receiver).await;
    assert!(a.is_err() && b.is_ok(), "{a:?} {b:?}");
    assert_eq!(contents(&log).await[0].last().unwrap(), "b");
    let end = log.extents().await.unwrap()[0].end;
    assert_eq!(offsets(&cut(&receivers.source(&log), 1).await), [end]);
    assert_eq!(receiver.reason_not_ready(), None);
}

/// Each segment is read and trimmed before its check ends. So is the number that a sleeper would try next.
#[tokio::test(start_paused = true)]
async fn neither_segment_counts_below_the_floor() {
    let (log, objects) = in_memory().await;
    let (receivers, sleeper, _) = with_slow_checks(&objects).await;
    let successor = receivers.start(&log, 0).await;
    for _ in 0..4 {
        successor.append(plain("meanwhile")).await.unwrap();
    }
    log.trim(&[5]).await.unwrap();
    let outcomes = append_two(&sleeper).await;
    let stored = BTreeSet::from_iter(contents(&log).await.concat());
    for (text, outcome) in ["a", "b"].into_iter().zip(outcomes) {
        assert_eq!(outcome.is_ok(), stored.contains(text), "{text}: {stored:?}");
    }
}

/// That is one receiver's share if 18 take 12M spans/s. The Collectors send full batches of 800 kB, and have ten in flight. A
/// request to the bucket takes 45 ms, and a connection moves 90 MB/s.
#[tokio::test(start_paused = true)]
async fn a_receiver_keeps_up_with_700_000_spans_a_second() {
    const SECONDS: u32 = 10;
    let (_, objects) = in_memory().await;
    let bucket = Bucket::over(&objects, |_, _| Fate::after(Duration::from_millis(45)));
    let log = Log::new(bucket.uploading_at(90e6));
    let limits = AppendLimits { queued_bytes_max: 256 << 20, ..AppendLimits::default() };
    let receiver = Receivers::new().start_with(&log, 0, limits).await;
    receiver.append(plain("first")).await.unwrap();
    let (body, began) = (Bytes::from(vec![0; 800_000]), Instant::now());
    let send = async |(collector, spans_a_second): (u32, u32)| {
        let in_flight = tokio::sync::Semaphore::new(10);
        let request = async |number: u32| {
            let due = began + Duration::from_secs(8192) * number / spans_a_second;
            tokio::time::sleep_until(due).await;
            let _place = in_flight.acquire().await;
            let request = Request::new(body.clone(), Compression::None, body.len());
            let connection = ConnectionId(collector);
            receiver.append(Request { spans: 8192, connection, ..request }).await.unwrap();
            due.elapsed()
        };
        join_all((0..SECONDS * spans_a_second / 8192).map(request)).await
    };
    let lags = join_all((1..).zip([200_000, 200_000, 150_000, 100_000, 50_000]).map(send)).await;
    let longest = lags.concat().into_iter().max().unwrap();
    assert!(longest < Duration::from_millis(700), "{longest:?}");
}
