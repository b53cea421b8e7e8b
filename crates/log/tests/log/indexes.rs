//! Stored indexes, and how many requests to a bucket a collector makes one after another.

use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_core::{Block, IndexRequest};
use etg_index::RecordIndex;
use etg_log::{Compression, Log, Request, encode_index};
use etg_source::{
    BlockReader, Change, Ending, NewBlock, Purpose, ReaderLimits, Source, SourceError, WantedSpans,
};
use etg_span::{Format, Rules, Secret, TraceKey};
use etg_stream::{Cursor, Interval, StreamEnd, StreamId};
use fastrand::Rng;
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use tokio::time::Instant;

use crate::bucket::{Bucket, Fate, Verb};
use crate::common::{COMPRESSIONS, appender, compressed, in_folder, in_memory, observed};

const SECRET: Secret = Secret(7);
const ROUND_TRIP: Duration = Duration::from_millis(100);
const SEGMENTS: u64 = 20;
const REQUESTS_PER_SEGMENT: u32 = 6;

fn field(tag: u8, content: &[u8]) -> Vec<u8> {
    let length = content.len() as u32;
    let length = [length as u8 | 0x80, (length >> 7) as u8 | 0x80, (length >> 14) as u8];
    [&[tag << 3 | 2][..], &length, content].concat()
}

/// A request with so many spans of about 1 kB. The first has the attribute `slow=yes`.
fn request(rng: &mut Rng, spans: usize, compression: Compression) -> Request {
    let mut span = |number| {
        let name = String::from_iter((0..1000).map(|_| rng.alphanumeric()));
        let key = if number == 0 { b"slow" } else { b"fast" };
        let attribute = [field(1, key), field(2, &field(1, b"yes"))].concat();
        let id = rng.u128(1..).to_be_bytes();
        field(2, &[field(1, &id), field(5, name.as_bytes()), field(9, &attribute)].concat())
    };
    let record = field(1, &field(2, &Vec::from_iter((0..spans).flat_map(&mut span))));
    let rules = Rules::new(&[]);
    let index = RecordIndex::of(Format::OtlpProto, &record, &rules, SECRET).unwrap();
    Request { index: encode_index(&index, &rules).into(), ..compressed(&record, compression) }
}

/// A collector's reader of a busy slot in a slow bucket, and the bytes that it has asked for.
async fn slow_reader() -> (BlockReader, Arc<Mutex<u64>>) {
    slow_reader_with(0).await
}

async fn slow_reader_with(open_bytes: usize) -> (BlockReader, Arc<Mutex<u64>>) {
    let ((log, objects), mut rng): ((Log, InMemory), _) = (in_memory().await, Rng::with_seed(3));
    let appender = appender(&log, 0, u64::MAX);
    for _ in 0..SEGMENTS {
        let requests = (0..REQUESTS_PER_SEGMENT as usize).map(|it| COMPRESSIONS[it % 3]);
        try_join_all(requests.map(|it| appender.append(request(&mut rng, 60, it)))).await.unwrap();
    }
    let fetched_bytes = Arc::<Mutex<u64>>::default();
    let counted = fetched_bytes.clone();
    let bucket = Bucket::over(&objects, move |verb, _| {
        *counted.lock().unwrap() += if let Verb::Get { bytes } = verb { bytes } else { 0 };
        Fate::after(ROUND_TRIP)
    });
    (reader_with(&Log::new(bucket), open_bytes), fetched_bytes)
}

fn reader_of(log: &Log) -> BlockReader {
    reader_with(log, 0)
}

fn reader_with(log: &Log, open_bytes: usize) -> BlockReader {
    let limits = ReaderLimits { readers: 4, cached_bytes: 64 << 20, open_bytes };
    BlockReader::new(Box::new(log.source(Ending::Never)), Format::OtlpProto, SECRET, limits)
}

async fn index(reader: &BlockReader, until: u64, rules: &Rules) -> Result<NewBlock, SourceError> {
    index_from(reader, Cursor::at(0), until, rules).await
}

async fn index_from(
    reader: &BlockReader,
    from: Cursor,
    until: u64,
    rules: &Rules,
) -> Result<NewBlock, SourceError> {
    let interval = Interval { stream: StreamId(0), from, until: StreamEnd::at(until) };
    let request =
        IndexRequest { interval, bytes_max: Block::BYTES_MAX, error_bytes_max: 1 << 20, turn: 0 };
    let mut block = None;
    let take = |_, new| {
        block = Some(new);
        ControlFlow::Break(())
    };
    reader.index(&[request], rules, take).await;
    block.unwrap()
}

async fn round_trips<T>(work: impl Future<Output = T>) -> (T, u128) {
    let started = Instant::now();
    (work.await, started.elapsed().as_millis() / ROUND_TRIP.as_millis())
}

#[tokio::test(start_paused = true)]
async fn a_block_is_the_same_by_its_stored_indexes_as_under_other_rules() {
    let (reader, fetched_bytes) = slow_reader().await;
    let (stored, trips) = round_trips(index(&reader, SEGMENTS, &Rules::new(&[]))).await;
    let stored = stored.unwrap().cached;
    assert_eq!((stored.block.end.offset, stored.block.counts.errors, trips), (SEGMENTS, 0, 1));
    assert!(*fetched_bytes.lock().unwrap() < stored.block.counts.stored_bytes / 10);

    let other_rules = Rules::new(&["slow=yes".parse().unwrap()]);
    let mut walked = index(&reader, SEGMENTS, &other_rules).await.unwrap().cached;
    let errors = std::mem::take(&mut walked.block.counts.errors);
    assert_eq!(errors, SEGMENTS * u64::from(REQUESTS_PER_SEGMENT));
    assert_eq!(walked.block, stored.block);
}

#[tokio::test(start_paused = true)]
async fn shards_that_pull_from_many_segments_share_one_round_of_requests() {
    let (reader, fetched_bytes) = slow_reader().await;
    let block = index(&reader, SEGMENTS, &Rules::new(&[])).await.unwrap().cached;
    *fetched_bytes.lock().unwrap() = 0;
    let pull = async |shard| {
        let mut lines = Vec::from_iter((shard..block.block.counts.positions as u32).step_by(8));
        while !lines.is_empty() {
            let later = &mut std::iter::empty();
            lines.drain(
                ..reader
                    .open_records(&block, &lines, Default::default(), later)
                    .await
                    .unwrap()
                    .0
                    .len(),
            );
        }
    };
    let (_, trips) = round_trips(futures::future::join_all((0..8).map(pull))).await;
    assert_eq!(trips, 1);
    assert!(*fetched_bytes.lock().unwrap() < block.block.counts.stored_bytes);
}

#[tokio::test(start_paused = true)]
async fn a_block_that_was_opened_for_all_shards_is_read_for_none_of_them() {
    let (reader, _) = slow_reader_with(2 << 20).await;
    let block = index(&reader, SEGMENTS, &Rules::new(&[])).await.unwrap().cached;
    let lines = (0..block.block.counts.positions as u32).step_by(3);
    reader.expect(&Vec::from_iter(lines.clone().map(|it| block.index.fingerprints_of(it)[0])));
    let later = &mut std::iter::empty();
    assert_eq!(round_trips(reader.open_expected(&block, later)).await, (true, 1));
    assert!(!reader.open_expected(&block, later).await);
    let read_again = reader.index_again(block.block).await.unwrap();
    assert!(!reader.open_expected(&read_again, later).await, "its new index has it opened again");
    for line in lines {
        let found = &[(line, block.index.entries_in(&(line..line + 1)).start)];
        let wanted = WantedSpans { found, purpose: Purpose::Owned };
        assert!(!reader.open_records(&block, &[line], wanted, later).await.unwrap().1);
    }
}

/// The records take 7 MB, of which a tenth is of failed traces, and there is 2 MB for open ones.
#[tokio::test(start_paused = true)]
async fn a_shard_that_is_far_behind_has_nothing_decompressed_again_whatever_is_sampled() {
    const SPANS: usize = 120;
    let ((log, _), mut rng): ((Log, InMemory), _) = (in_memory().await, Rng::with_seed(5));
    let appender = appender(&log, 0, u64::MAX);
    for _ in 0..60 {
        appender.append(request(&mut rng, SPANS, Compression::Gzip)).await.unwrap();
    }
    let reader = reader_with(&log, 2 << 20);
    let block = index(&reader, 60, &Rules::new(&[])).await.unwrap().cached;
    let lines = 0..block.block.counts.positions as u32;
    assert_eq!(lines.len(), 60);
    reader.expect(&Vec::from_iter(block.index.fingerprints(&lines).step_by(10)));
    let is_read = async |line: u32, span: usize, purpose| {
        let wanted = WantedSpans { found: &[(line, line as usize * SPANS + span)], purpose };
        reader.open_records(&block, &[line], wanted, &mut std::iter::empty()).await.unwrap().1
    };
    for line in lines.clone() {
        assert!(is_read(line, 0, Purpose::Owned).await && is_read(line, 1, Purpose::Sample).await);
    }
    for line in lines {
        assert!(!is_read(line, 10, Purpose::Owned).await, "record {line} was read again");
    }
}

#[tokio::test(start_paused = true)]
async fn the_ends_of_busy_slots_take_one_round_of_requests() {
    let (log, objects) = in_memory().await;
    let (appender, mut rng) = (appender(&log, 0, u64::MAX), Rng::with_seed(4));
    let reader = reader_of(&Log::new(Bucket::over(&objects, |_, _| Fate::after(ROUND_TRIP))));
    for round in 1..5 {
        for _ in 0..5 {
            appender.append(request(&mut rng, 1, Compression::None)).await.unwrap();
        }
        let (ends, trips) = round_trips(reader.source().ends(&[StreamId(0)])).await;
        assert_eq!(ends.unwrap().ends, [Ok(StreamEnd::at(5 * round))]);
        // The second look is the first to show that the slot is busy.
        assert!(trips == 1 || round == 2, "look {round} took {trips}");
    }
}

#[tokio::test]
async fn a_damaged_index_is_found_and_is_read_anew_once_it_is_restored() {
    let ((log, root), rules) = (in_folder().await, Rules::new(&[]));
    let request = request(&mut Rng::with_seed(5), 2, Compression::None);
    appender(&log, 0, u64::MAX).append(request.clone()).await.unwrap();
    let (reader, file) = (reader_of(&log), root.path().join("segments/000/000000000000"));
    let intact = std::fs::read(&file).unwrap();
    let index_end = intact.len() - request.body.len();
    for place in index_end - request.index.len()..index_end {
        let mut damaged = intact.clone();
        damaged[place] ^= 1;
        std::fs::write(&file, damaged).unwrap();
        assert_eq!(index(&reader, 1, &rules).await.err(), Some(Change::Replaced.into()));
        assert_eq!(log.find_damage(&[]).await.unwrap()[0].lost, [0..1; 1]);
    }
    std::fs::write(&file, intact).unwrap();
    assert_eq!(index(&reader, 1, &rules).await.unwrap().cached.block.counts.spans, 2);
}

/// A collector that has indexed a segment of two spans, whose number a segment of three spans has now.
async fn reader_of_a_replaced_segment() -> (BlockReader, Log, tempfile::TempDir) {
    let ((log, root), mut rng) = (in_folder().await, Rng::with_seed(6));
    appender(&log, 0, u64::MAX).append(request(&mut rng, 2, Compression::None)).await.unwrap();
    let reader = reader_of(&log);
    assert_eq!(index(&reader, 1, &Rules::new(&[])).await.unwrap().cached.block.counts.spans, 2);
    std::fs::remove_file(root.path().join("segments/000/000000000000")).unwrap();
    appender(&log, 0, u64::MAX).append(request(&mut rng, 3, Compression::None)).await.unwrap();
    (reader, log, root)
}

#[tokio::test]
async fn a_new_block_is_not_made_of_a_deleted_segment_that_had_its_number() {
    let (reader, _, _root) = reader_of_a_replaced_segment().await;
    assert_eq!(index(&reader, 1, &Rules::new(&[])).await.unwrap().cached.block.counts.spans, 3);
}

#[tokio::test]
async fn a_stand_in_does_not_take_a_block_for_changed_by_a_deleted_segment_that_had_its_number() {
    let (stand_in, log, _root) = reader_of_a_replaced_segment().await;
    let block = index(&reader_of(&log), 1, &Rules::new(&[])).await.unwrap().cached.block;
    assert_eq!(stand_in.index_again(block).await.unwrap().block, block);
}

#[tokio::test(start_paused = true)]
async fn a_thin_sample_finds_its_spans_in_the_records_that_were_opened_for_failed_traces() {
    let (reader, _) = slow_reader_with(8 << 20).await;
    let block = index(&reader, SEGMENTS, &Rules::new(&[])).await.unwrap().cached;
    let is_read = async |line: u32, number: usize, purpose| {
        let wanted = WantedSpans { found: &[(line, number)], purpose };
        reader.open_records(&block, &[line], wanted, &mut std::iter::empty()).await.unwrap().1
    };
    let mut sampled = 0;
    for line in 0..block.block.counts.positions as u32 {
        let entries = block.index.entries_in(&(line..line + 1));
        reader.expect(&block.index.fingerprints_of(line)[..1]);
        assert!(is_read(line, entries.start, Purpose::Owned).await);
        let zeros = |number: usize| block.index.key(number).0.trailing_zeros();
        for number in entries.filter(|&it| zeros(it) >= TraceKey::THIN_SAMPLE_ZEROS) {
            assert!(!is_read(line, number, Purpose::Sample).await, "record {line} was read again");
            sampled += 1;
        }
    }
    assert!(sampled > 10);
}

/// Writes a segment of 200,000 spans as the first of `log`.
async fn write_large_segment(log: &Log, seed: u64) {
    let (mut rng, rules, writer) =
        (Rng::with_seed(seed), Rules::new(&[]), appender(log, 0, u64::MAX));
    let append = |_| {
        let spans = (0..8_000).flat_map(|_| field(2, &field(1, &rng.u128(1..).to_be_bytes())));
        let record = field(1, &field(2, &Vec::from_iter(spans)));
        let index = RecordIndex::of(Format::OtlpProto, &record, &rules, SECRET).unwrap();
        let index = encode_index(&index, &rules).into();
        writer.append(Request { index, ..compressed(&record, Compression::None) })
    };
    try_join_all((0..25).map(append)).await.unwrap();
    assert_eq!(log.extents().await.unwrap()[0].end, 1);
}

#[tokio::test(start_paused = true)]
async fn the_indexes_of_a_segment_that_makes_several_blocks_are_fetched_once() {
    let (log, objects) = in_memory().await;
    write_large_segment(&log, 1).await;
    let ((log, requests), rules) = (observed(&objects), Rules::new(&[]));
    let (reader, mut from, mut blocks) = (reader_of(&log), Cursor::at(0), 0);
    while from.offset == 0 {
        from = index_from(&reader, from, 1, &rules).await.unwrap().cached.block.end;
        blocks += 1;
    }
    let bytes = |it: &Verb| if let Verb::Get { bytes } = it { *bytes } else { 0 };
    let fetched_bytes: u64 = requests.lock().unwrap().iter().map(bytes).sum();
    assert!(blocks > 1, "the segment is too small for this test");
    assert!(fetched_bytes < 200_000 * 17, "{fetched_bytes} bytes were fetched for {blocks} blocks");
}

#[tokio::test(start_paused = true)]
async fn a_later_block_is_not_made_of_a_deleted_segment_that_had_its_number() {
    let ((log, objects), rules) = (in_memory().await, Rules::new(&[]));
    let (stale, fresh) = (reader_of(&log), reader_of(&log));
    write_large_segment(&log, 1).await;
    index(&stale, 1, &rules).await.unwrap();
    objects.delete(&"segments/000/000000000000".into()).await.unwrap();
    write_large_segment(&log, 2).await;
    let from = index(&fresh, 1, &rules).await.unwrap().cached.block.end;
    let next = async |reader| index_from(reader, from, 1, &rules).await.unwrap().cached.block;
    assert_eq!(next(&stale).await, next(&fresh).await);
}

#[tokio::test(start_paused = true)]
async fn the_bodies_of_a_recent_segment_take_one_request_and_an_old_one_is_read_in_part() {
    check_requests_for_bodies(128 << 20).await;
}

#[tokio::test(start_paused = true)]
async fn a_collector_of_512_mb_has_the_cache_for_fetching_a_recent_segment_in_one_request() {
    check_requests_for_bodies(100_000_000).await;
}

const BODY_BYTES: u32 = 700_000;

/// A source that has indexed 120 segments of five requests, and what it has asked of the bucket since. The first and the last
/// segment have requests of [`BODY_BYTES`].
async fn source_with_large_bodies(cache_bytes: usize) -> (impl Source, Arc<Mutex<Vec<Verb>>>) {
    let (log, objects) = in_memory().await;
    let writer = appender(&log, 0, u64::MAX);
    for segment in 0..120 {
        let bytes = if [0, 119].contains(&segment) { BODY_BYTES as usize } else { 1 };
        let append = |_| writer.append(compressed(&vec![0; bytes], Compression::None));
        try_join_all((0..5).map(append)).await.unwrap();
    }
    assert_eq!(log.extents().await.unwrap()[0].end, 120);
    let (log, requests) = observed(&objects);
    let mut source = log.source(Ending::Never);
    source.make_own_cache(cache_bytes);
    let all = Interval { stream: StreamId(0), from: Cursor::at(0), until: StreamEnd::at(120) };
    source.prefetch_indexes(&[all]).await;
    requests.lock().unwrap().clear();
    (source, requests)
}

async fn fetch_body(source: &impl Source, (segment, request): (u64, u32), purpose: Purpose) {
    let at = Cursor { skip_bytes: request * (BODY_BYTES + 4), ..Cursor::at(segment) };
    source.prefetch_records(&[(StreamId(0), at)], &mut std::iter::empty(), purpose).await;
}

/// Each request is pulled by another shard.
async fn check_requests_for_bodies(cache_bytes: usize) {
    let (source, requests) = source_with_large_bodies(cache_bytes).await;
    let pull = |segment, request| fetch_body(&source, (segment, request), Purpose::Owned);
    for request in 0..5 {
        pull(119, request).await;
    }
    pull(0, 2).await;
    let bytes = [5, 1].map(|count| Verb::Get { bytes: count * u64::from(BODY_BYTES) });
    assert_eq!(*requests.lock().unwrap(), bytes);
}

#[tokio::test(start_paused = true)]
async fn a_pull_that_no_other_shard_makes_fetches_only_its_own_request_of_a_recent_segment() {
    for purpose in [Purpose::Search, Purpose::Ahead, Purpose::Sample, Purpose::Look] {
        let (source, requests) = source_with_large_bodies(128 << 20).await;
        fetch_body(&source, (119, 1), purpose).await;
        assert_eq!(*requests.lock().unwrap(), [Verb::Get { bytes: BODY_BYTES.into() }]);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_pull_of_owned_blocks_reads_ahead() {
    for purpose in [Purpose::Owned, Purpose::Turn, Purpose::Search, Purpose::Look] {
        let (reader, fetched_bytes) = slow_reader_with(8 << 20).await;
        let block = index(&reader, SEGMENTS, &Rules::new(&[])).await.unwrap().cached;
        let lines = Vec::from_iter(0..REQUESTS_PER_SEGMENT);
        let wanted = WantedSpans { found: &[], purpose };
        reader.open_records(&block, &lines, wanted, &mut std::iter::empty()).await.unwrap();
        tokio::time::sleep(10 * ROUND_TRIP).await;
        let has_read_ahead = *fetched_bytes.lock().unwrap() > block.block.counts.stored_bytes / 4;
        assert_eq!(has_read_ahead, purpose == Purpose::Owned, "{purpose:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn records_that_are_open_are_not_fetched_ahead_again() {
    let (reader, fetched_bytes) = slow_reader_with(16 << 20).await;
    let block = index(&reader, SEGMENTS, &Rules::new(&[])).await.unwrap().cached;
    let lines = Vec::from_iter(0..block.block.counts.positions as u32);
    let (wanted, later) =
        (WantedSpans { found: &[], purpose: Purpose::Search }, &mut std::iter::empty());
    for line in lines.chunks(1).skip(1) {
        reader.open_records(&block, line, wanted, later).await.unwrap();
    }
    assert!(reader.source().forget(&block.block.interval()));
    *fetched_bytes.lock().unwrap() = 0;
    reader.open_records(&block, &lines, wanted, later).await.unwrap();
    assert!(*fetched_bytes.lock().unwrap() < block.block.counts.stored_bytes / 10);
}

/// How long a collector lets a call take.
const CALL_TIME: Duration = Duration::from_secs(10);

#[tokio::test(start_paused = true)]
async fn a_backlog_of_tiny_segments_is_indexed_in_blocks_that_each_fit_a_call() {
    const TINY_SEGMENTS: u64 = 5_000;
    let ((log, objects), mut rng) = (in_memory().await, Rng::with_seed(3));
    let appender = appender(&log, 0, u64::MAX);
    for _ in 0..TINY_SEGMENTS {
        appender.append(request(&mut rng, 1, Compression::None)).await.unwrap();
    }
    let bucket = Bucket::over(&objects, |_, _| Fate::after(5 * ROUND_TRIP));
    let (reader, rules, mut from) = (reader_of(&Log::new(bucket)), Rules::new(&[]), Cursor::at(0));
    while from.offset < TINY_SEGMENTS {
        let call =
            tokio::time::timeout(CALL_TIME, index_from(&reader, from, TINY_SEGMENTS, &rules));
        from = call.await.expect("the call has run out of time").unwrap().cached.block.end;
    }
}

/// A link of 10 Mbit/s takes 12 s for this request.
#[tokio::test(start_paused = true)]
async fn a_request_that_takes_longer_to_fetch_than_a_call_may_is_indexed_in_the_end() {
    let (log, objects) = in_memory().await;
    let mut rng = Rng::with_seed(3);
    let name = Vec::from_iter((0..1_500_000).map(|_| rng.alphanumeric() as u8));
    let span = field(2, &[field(1, &[1; 16]), field(5, &name)].concat());
    let record = field(1, &field(2, &span)).repeat(10);
    appender(&log, 0, u64::MAX).append(compressed(&record, Compression::None)).await.unwrap();
    let bucket = Bucket::over(&objects, |verb, _| match verb {
        Verb::Get { bytes } => Fate::after(Duration::from_nanos(800 * bytes)),
        _ => Fate::PASS,
    });
    let (reader, rules) = (reader_of(&Log::new(bucket)), Rules::new(&[]));
    for _ in 0..10 {
        if tokio::time::timeout(CALL_TIME, index(&reader, 1, &rules)).await.is_ok() {
            return;
        }
    }
    panic!("each call begins anew");
}
