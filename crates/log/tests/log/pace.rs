//! When an appender writes to a bucket, and how it overlaps large writes.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use etg_core::{ConnectionId, Notice, ResourceId};
use etg_log::{AppendLimits, Compression, Log, Request, Rescue, SlotDamage};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};

use crate::bucket::{Bucket, Fate, Verb};
use crate::calls::Receivers;
use crate::common::{contents, in_memory, plain};

/// How many segments a minute of requests makes, which come every 50 ms on new connections, each with so many `spans`.
async fn segments_in_a_minute(spans: usize) -> u64 {
    let (log, _) = in_memory().await;
    let appender = log.appender(0, AppendLimits::default());
    let send = async |number| {
        sleep(Duration::from_millis(50) * number).await;
        let connection = ConnectionId(number);
        let notices = vec![Notice::Opened(connection, ResourceId(1))];
        appender.append(Request { spans, connection, notices, ..plain("a") }).await.unwrap();
    };
    join_all((0..1200).map(send)).await;
    log.extents().await.unwrap()[0].end
}

#[tokio::test(start_paused = true)]
async fn the_interval_between_writes_follows_the_load() {
    assert_eq!([segments_in_a_minute(1).await, segments_in_a_minute(4096).await], [105, 241]);
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_waits_for_each_acknowledgement_gets_the_short_interval() {
    let (appender, began) =
        (in_memory().await.0.appender(0, AppendLimits::default()), Instant::now());
    for _ in 0..9 {
        appender.append(plain("a")).await.unwrap();
    }
    assert_eq!(began.elapsed().as_secs(), 2);
}

/// It has ten batches of 8,192 spans in flight, and a write takes 120 ms.
#[tokio::test(start_paused = true)]
async fn a_collector_with_a_backlog_delivers_half_a_million_spans_a_second() {
    for connections in [1, 10] {
        let log = Log::new(Bucket::over(&in_memory().await.1, |verb, _| {
            Fate::after(Duration::from_millis(if verb == Verb::Put { 120 } else { 0 }))
        }));
        let (appender, began) = (log.appender(0, AppendLimits::default()), Instant::now());
        let send = async |consumer: u32| {
            let connection = ConnectionId(consumer % connections);
            for _ in 0..60 {
                appender.append(Request { spans: 8192, connection, ..plain("a") }).await.unwrap();
            }
        };
        join_all((0..10).map(send)).await;
        assert!(600 * 8192 / began.elapsed().as_secs() >= 500_000, "{:?}", began.elapsed());
    }
}

/// It sends a full batch every 40 ms, which makes 200,000 spans a second, and a write takes 100 ms.
#[tokio::test(start_paused = true)]
async fn a_busy_collector_keeps_half_of_its_requests_spare_for_a_slow_write() {
    let log = Log::new(Bucket::over(&in_memory().await.1, |verb, name| {
        let is_segment = verb == Verb::Put && name.starts_with("segments");
        Fate::after(Duration::from_millis(100) * u32::from(is_segment))
    }));
    let (appender, gap) = (log.appender(0, AppendLimits::default()), Duration::from_millis(40));
    let send = async |number: u32| {
        sleep(gap * number).await;
        let (began, connection) = (Instant::now(), ConnectionId(1));
        appender.append(Request { spans: 8192, connection, ..plain("a") }).await.unwrap();
        began.elapsed()
    };
    let longest = join_all((0..100).map(send)).await.into_iter().max().unwrap();
    assert!(longest <= 5 * gap, "{longest:?}");
}

/// Half of its ten requests come while the others are being written, and each takes 10 ms to follow an answer.
#[tokio::test(start_paused = true)]
async fn a_blocked_collector_gets_all_ten_requests_into_each_write_whatever_their_size() {
    for (spans, connections, write_millis) in [(1, 1, 60), (1, 10, 60), (8192, 1, 200)] {
        let log = Log::new(Bucket::over(&in_memory().await.1, move |verb, name| {
            let is_segment = verb == Verb::Put && name.starts_with("segments");
            Fate::after(Duration::from_millis(write_millis) * u32::from(is_segment))
        }));
        let (appender, began) = (log.appender(0, AppendLimits::default()), Instant::now());
        let send = async |consumer: u32| {
            let connection = ConnectionId(consumer % connections);
            sleep(Duration::from_millis(30) * (consumer / 5)).await;
            for _ in 0..100 {
                appender.append(Request { spans, connection, ..plain("a") }).await.unwrap();
                sleep(Duration::from_millis(10)).await;
            }
        };
        join_all((0..10).map(send)).await;
        let round = began.elapsed() / 100;
        assert!(round < Duration::from_millis(write_millis + 20), "{round:?}");
    }
}

/// The longest lag of a Collector that gets so many spans a second for 20 s, and how many objects the log then has. It sends 8,192 spans in
/// 800 kB, and takes 30 to 60 ms to make each request. The bucket answers after 55 ms, and a connection moves 40 MB/s.
async fn on_a_slow_machine(spans_a_second: u32) -> (Duration, usize) {
    let (_, objects) = in_memory().await;
    let bucket = Bucket::over(&objects, |_, _| Fate::after(Duration::from_millis(55)));
    let limits = AppendLimits { queued_bytes_max: 200 << 20, ..AppendLimits::default() };
    let log = Log::new(bucket.uploading_at(40e6));
    let receiver = Receivers::new().start_with(&log, 0, limits).await;
    receiver.append(plain("first")).await.unwrap();
    let (body, places, began) = (Bytes::from(vec![0; 800_000]), Semaphore::new(10), Instant::now());
    let send = async |number: u32| {
        let due = began + Duration::from_secs(8192) * number / spans_a_second;
        sleep_until(due).await;
        let _place = places.acquire().await;
        sleep(Duration::from_millis(30 + u64::from(number) * 7 % 31)).await;
        let request = Request::new(body.clone(), Compression::None, body.len());
        let connection = ConnectionId(1);
        receiver.append(Request { spans: 8192, connection, ..request }).await.unwrap();
        due.elapsed()
    };
    let lags = join_all((0..20 * spans_a_second / 8192).map(send)).await;
    (lags.into_iter().max().unwrap(), objects.list(Some(&"segments".into())).count().await)
}

#[tokio::test(start_paused = true)]
async fn only_a_collector_that_is_throttled_gets_further_writes() {
    let (_, objects) = on_a_slow_machine(180_000).await;
    assert!(objects <= 110, "it keeps up, and has made {objects} objects");
    let (lag, _) = on_a_slow_machine(240_000).await;
    assert!(lag < Duration::from_secs(1), "{lag:?}");
}

/// Appends the numbers up to `count`, one every 250 ms. A segment takes 300 ms, the first upload `slow_millis`, and others
/// no time. Returns after how many milliseconds each was acknowledged.
async fn append_beside_a_slow_upload(
    objects: &InMemory,
    count: u32,
    slow_millis: u64,
) -> Vec<u128> {
    let uploads = AtomicU32::new(0);
    let log = Log::new(Bucket::over(objects, move |verb, name| {
        Fate::after(Duration::from_millis(
            match verb == Verb::Put && name.starts_with("segments") {
                true if !name.contains('.') => 300,
                true if uploads.fetch_add(1, Relaxed) == 0 => slow_millis,
                _ => 0,
            },
        ))
    }));
    let appender = log.appender(0, AppendLimits { upload_bytes_min: 1, ..AppendLimits::default() });
    let send = async |number: u32| {
        sleep(Duration::from_millis(250) * number).await;
        let began = Instant::now();
        appender.append(Request { spans: 4096, ..plain(&number.to_string()) }).await.unwrap();
        began.elapsed().as_millis()
    };
    join_all((0..count).map(send)).await
}

async fn uploads(objects: &InMemory) -> Vec<Path> {
    let all: Vec<_> = objects.list(Some(&"segments".into())).try_collect().await.unwrap();
    all.into_iter().map(|it| it.location).filter(|it| it.extension().is_some()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_holds_up_no_later_request() {
    let (log, objects) = in_memory().await;
    let waits = append_beside_a_slow_upload(&objects, 4, 2_000).await;
    assert!(waits[1] > 2_000 && waits[2..].iter().all(|&it| it < 500), "{waits:?}");
    assert_eq!(contents(&log).await, [["0", "2", "3", "1"]]);
}

#[tokio::test(start_paused = true)]
async fn no_upload_is_trimmed_before_its_segment_however_many_overtake_it() {
    let (log, objects) = in_memory().await;
    append_beside_a_slow_upload(&objects, 14, 3_900).await;
    for floor in 0..14 {
        log.trim(&[floor]).await.unwrap();
        assert_eq!(contents(&log).await[0].len() as u64, 14 - floor);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_copied_with_its_segment_and_its_loss_is_found() {
    let (log, objects) = in_memory().await;
    append_beside_a_slow_upload(&objects, 2, 0).await;
    let given_up = [SlotDamage { lost: vec![1..2; 1], ..SlotDamage::default() }];
    assert_eq!(log.rescue(&given_up).await.unwrap(), Rescue { copied: 1, left: 0 });
    assert_eq!(contents(&log).await[1], ["1"]);
    objects.delete(&uploads(&objects).await[0]).await.unwrap();
    assert_eq!(log.find_damage(&[]).await.unwrap()[0], given_up[0]);
}
