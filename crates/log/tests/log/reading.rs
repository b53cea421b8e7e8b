//! Reading from any cursor, what that costs, and damage.

use std::io::Write;
use std::time::Duration;

use etg_log::{Compression, Log, Request};
use etg_source::{Change, Ending, Source, open_one};
use etg_stream::{Cursor, Interval, StreamEnd, StreamId};
use fastrand::Rng;
use futures::future::try_join_all;
use tokio::time::Instant;

use crate::bucket::{Bucket, Fate, Verb};
use crate::common::{
    COMPRESSIONS, appender, compressed, in_folder, in_memory, observed, plain, read,
};

/// Bytes that compress to about half.
fn noise(rng: &mut Rng, bytes: usize) -> Vec<u8> {
    (0..bytes).map(|_| rng.u8(..16)).collect()
}

fn framed(content: &[u8]) -> Vec<u8> {
    [&(content.len() as u32).to_be_bytes(), content].concat()
}

#[tokio::test]
async fn reading_from_any_cursor_and_after_any_seek_gives_the_same_bytes() {
    let ((log, _root), mut rng) = (in_folder().await, Rng::with_seed(1));
    let (appender, source) = (appender(&log, 0, u64::MAX), log.source(Ending::Never));
    let (mut all, mut segment_starts) = (Vec::new(), Vec::new());
    for _ in 0..12 {
        segment_starts.push(all.len());
        let mut requests = Vec::new();
        for _ in 0..rng.usize(1..8) {
            let bytes = rng.choice([0, 1, 300, 20_000, 150_000]).unwrap();
            let content = noise(&mut rng, bytes);
            all.extend(framed(&content));
            requests.push(compressed(&content, rng.choice(COMPRESSIONS).unwrap()));
        }
        try_join_all(requests.into_iter().map(|it| appender.append(it))).await.unwrap();
    }
    assert_eq!(log.extents().await.unwrap()[0], 0..12, "concurrent requests share a segment");
    let cursor_at = |place: usize| {
        let segment = segment_starts.partition_point(|&start| start <= place) - 1;
        Cursor {
            skip_bytes: (place - segment_starts[segment]) as u32,
            ..Cursor::at(segment as u64)
        }
    };
    for step_bytes in [7, 4096, 1 << 20] {
        for place in [0, rng.usize(..all.len()), rng.usize(..all.len())] {
            let bytes = read(&source, (0, cursor_at(place), 12), step_bytes).await.unwrap();
            assert!(bytes == all[place..], "from {place} in steps of {step_bytes}");
        }
    }

    let interval =
        [Interval { stream: StreamId(0), from: Cursor::at(0), until: StreamEnd::at(12) }];
    let (mut reader, mut place) = (open_one(&source, &interval, 1 << 20).await.unwrap(), 0);
    for _ in 0..500 {
        place =
            if rng.u8(..8) == 0 { rng.usize(..) } else { place + rng.usize(..200_000) } % all.len();
        reader.seek(cursor_at(place), 0);
        let mut buffer = vec![0; rng.usize(1..50_000)];
        let bytes = reader.read(&mut buffer, rng.usize(..1 << 20)).await.unwrap().bytes;
        assert!(bytes > 0 && buffer[..bytes] == all[place..][..bytes], "at {place}");
        place += bytes;
        assert!(
            place == all.len()
                || Cursor { check: 0, ..reader.cursor(0).unwrap() } == cursor_at(place)
        );
    }
}

#[tokio::test]
async fn the_largest_requests_are_fetched_in_pieces_and_need_no_large_window() {
    let ((log, objects), content) = (in_memory().await, noise(&mut Rng::with_seed(2), 16 << 20));
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.window_log(27).unwrap();
    encoder.write_all(&content).unwrap();
    let body = encoder.finish().unwrap().into();
    let zstd =
        Request { body, compression: Compression::Zstd, ..compressed(&content, Compression::None) };
    let appender = appender(&log, 0, u64::MAX);
    for request in [zstd, compressed(&content, Compression::Gzip)] {
        appender.append(request).await.unwrap();
    }
    let (log, requests) = observed(&objects);
    let bytes = read(&log.source(Ending::Never), (0, Cursor::at(0), 2), 128 << 10).await.unwrap();
    assert!(bytes == framed(&content).repeat(2));
    let is_small = |verb: &Verb| matches!(verb, Verb::Get { bytes } if *bytes <= 2 << 20);
    assert!(requests.lock().unwrap().iter().all(is_small));

    let segment =
        object_store::ObjectStoreExt::get(&objects, &"segments/000/000000000000".into()).await;
    let segment = segment.unwrap().bytes().await.unwrap();
    let frame = segment.windows(4).position(|it| it == 0xFD2F_B528_u32.to_le_bytes()).unwrap();
    let mut decoder = zstd::Decoder::new(&segment[frame..]).unwrap();
    decoder.window_log_max(20).unwrap();
    std::io::copy(&mut decoder, &mut std::io::sink()).unwrap();
}

#[tokio::test]
async fn one_request_is_read_without_the_rest_of_its_segment() {
    let (log, objects) = in_memory().await;
    let (appender, text) = (appender(&log, 0, u64::MAX), "x".repeat(49_996));
    try_join_all((0..100).map(|_| appender.append(plain(&text)))).await.unwrap();
    let (log, requests) = observed(&objects);
    let from = Cursor { skip_bytes: 70 * 50_000, ..Cursor::at(0) };
    let interval = [Interval { stream: StreamId(0), from, until: StreamEnd::at(1) }];
    let source = log.source(Ending::Never);
    let mut reader = open_one(&source, &interval, 50_000).await.unwrap();
    assert_eq!(reader.read(&mut vec![0; 50_000], 50_000).await.unwrap().bytes, 50_000);
    let requests = requests.lock().unwrap();
    assert!(
        matches!(requests[..], [Verb::Get { bytes: ..20_000 }, Verb::Get { bytes: 49_996 }]),
        "{requests:?}"
    );
}

#[tokio::test]
async fn an_append_and_an_idle_query_for_the_ends_take_few_requests() {
    let (log, requests) = observed(&in_memory().await.1);
    let (appender, source) = (appender(&log, 1, u64::MAX), log.source(Ending::Never));
    let (slots, taken) = ([0, 1].map(StreamId), || std::mem::take(&mut *requests.lock().unwrap()));
    appender.append(plain("a")).await.unwrap();
    taken();
    appender.append(plain("b")).await.unwrap();
    assert_eq!(taken(), [Verb::Put, Verb::List]);
    source.ends(&slots).await.unwrap();
    taken();
    source.ends(&slots).await.unwrap();
    // One listing is of the floors, and one of the receivers' reports.
    assert_eq!(taken(), [Verb::Head, Verb::Head, Verb::List, Verb::List]);
}

#[tokio::test]
async fn a_segment_that_is_damaged_lost_or_trimmed_is_reported() {
    for compression in COMPRESSIONS {
        let (log, root) = in_folder().await;
        let (appender, source) = (appender(&log, 0, u64::MAX), log.source(Ending::Never));
        for _ in 0..4 {
            appender.append(compressed(b"some spans", compression)).await.unwrap();
        }
        let read = async |segment| read(&source, (0, Cursor::at(segment), 4), 64).await;
        let file = root.path().join("segments/000/000000000003");
        let intact = std::fs::read(&file).unwrap();
        for place in 0..intact.len() {
            let mut damaged = intact.clone();
            damaged[place] ^= 1;
            std::fs::write(&file, damaged).unwrap();
            assert_eq!(read(3).await, Err(Change::Replaced.into()), "byte {place}");
        }
        log.trim(&[2]).await.unwrap();
        assert_eq!(read(0).await, Err(Change::Trimmed(0..2).into()));
        std::fs::remove_file(file).unwrap();
        assert_eq!([read(3).await, read(4).await], [(); 2].map(|()| Err(Change::Shrunk.into())));
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_bucket_is_not_searched_one_request_after_another() {
    const DELAY: Duration = Duration::from_millis(100);
    let (log, objects) = in_memory().await;
    let slow = Log::new(Bucket::over(&objects, |_, _| Fate::after(DELAY)));
    // With this limit, the log's size is measured after every write.
    let (writer, other) = (appender(&slow, 0, 32 * 4096), appender(&log, 1, u64::MAX));
    writer.append(plain("a")).await.unwrap();
    other.append(plain("b")).await.unwrap();
    let (source, slots) = (slow.source(Ending::Never), [0, 1].map(StreamId));
    source.ends(&slots).await.unwrap();
    for _ in 0..20 {
        other.append(plain("b")).await.unwrap();
    }

    let started = Instant::now();
    assert_eq!(source.ends(&slots).await.unwrap().ends[1].as_ref().unwrap().offset, 21);
    assert!(started.elapsed() < 4 * DELAY, "the ends took {:?}", started.elapsed());
    let started = Instant::now();
    writer.append(plain("a")).await.unwrap();
    assert!(started.elapsed() < 4 * DELAY, "the write took {:?}", started.elapsed());
}
