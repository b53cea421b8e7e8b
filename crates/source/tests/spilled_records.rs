//! Shards that are further apart than a collector's memory lasts, with and without its temporary file.

use std::cell::Cell;
use std::ops::{ControlFlow, Range};

use etg_core::IndexRequest;
use etg_index::Frame;
use etg_source::{
    BlockReader, CachedBlock, Files, Job, NewBlock, ReaderLimits, Spawn, WantedSpans, run_at_once,
};
use etg_span::{Format, Rules, Secret};
use etg_stream::{Cursor, Interval, StreamId};

const RECORDS: u32 = 280;
const SPANS: u32 = 120;
/// Every so many spans are of a failed trace.
const FAILED_STEP: usize = 5;
/// This holds about a fifth of the trimmed records.
const OPEN_BYTES: usize = 448 << 10;
const FILE_BYTES: u64 = 8 << 20;

thread_local! {
    static JOBS: Cell<usize> = const { Cell::new(0) };
}

fn count_and_run(job: Job) {
    JOBS.set(JOBS.get() + 1);
    job();
}

/// A disk that never answers.
fn hang(job: Job) {
    std::mem::forget(job);
}

struct Rig {
    _folder: tempfile::TempDir,
    reader: BlockReader,
    block: CachedBlock,
}

fn span(number: u32) -> String {
    let (id, name) = (number + 1, "a call ".repeat(20));
    format!(r#"{{"traceId":"{id:032x}","spanId":"{id:016x}","name":"{name}"}}"#)
}

impl Rig {
    async fn new(file_bytes: u64, spawn: Spawn) -> Self {
        let record = |line: u32| {
            let spans = Vec::from_iter((line * SPANS..(line + 1) * SPANS).map(span)).join(",");
            format!(r#"{{"resourceSpans":[{{"scopeSpans":[{{"spans":[{spans}]}}]}}]}}"#) + "\n"
        };
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("a"), String::from_iter((0..RECORDS).map(record)))
            .unwrap();
        let files = Box::new(Files::new(folder.path(), &["a".into()], true));
        let limits = ReaderLimits { readers: 1, cached_bytes: 0, open_bytes: OPEN_BYTES };
        let reader = BlockReader::new(files, Format::OtlpJson, Secret(7), limits)
            .with_record_file(file_bytes, spawn);
        let stream = StreamId(0);
        let until = reader.source().ends(&[stream]).await.unwrap().ends.remove(0).unwrap();
        let interval = Interval { stream, from: Cursor::default(), until };
        let request = IndexRequest { interval, bytes_max: 8 << 20, error_bytes_max: 100, turn: 0 };
        let mut block = None;
        let take = |_, new: Result<NewBlock, _>| {
            block = Some(new.unwrap().cached);
            ControlFlow::Break(())
        };
        reader.index(&[request], &Rules::new(&[]), take).await;
        let block = block.unwrap();
        assert_eq!(block.block.counts.positions, u64::from(RECORDS));
        reader
            .expect(&Vec::from_iter(block.index.fingerprints(&(0..RECORDS)).step_by(FAILED_STEP)));
        Self { _folder: folder, reader, block }
    }

    /// Pulls span `number` of each of these `lines`, and checks it. Returns how many records were read from the stream.
    async fn pull(&self, lines: Range<u32>, number: usize) -> u32 {
        let mut reads = 0;
        for line in lines {
            let in_block = (line * SPANS) as usize + number;
            let wanted = WantedSpans { found: &[(line, in_block)], ..Default::default() };
            let later = &mut std::iter::empty();
            let (records, is_read) =
                self.reader.open_records(&self.block, &[line], wanted, later).await.unwrap();
            let entry = self.block.index.entry(in_block);
            let frame = records[0].frames([(number, entry)].into_iter()).last().unwrap().unwrap();
            let expected = span(in_block as u32);
            assert!(matches!(frame.frame(), Frame::Entry(_, it) if it == expected.as_bytes()));
            reads += u32::from(is_read);
        }
        reads
    }

    /// Four shards go through all records, each seventy behind the next. Returns the reads from the stream.
    async fn pull_far_apart(&self) -> u32 {
        const DISTANCE: u32 = 70;
        let mut reads = 0;
        for first in 0..RECORDS + 3 * DISTANCE {
            for shard in 0..4 {
                if let Some(line) = first.checked_sub(shard * DISTANCE).filter(|&it| it < RECORDS) {
                    reads += self.pull(line..line + 1, shard as usize * FAILED_STEP).await;
                }
            }
        }
        reads
    }
}

#[tokio::test(start_paused = true)]
async fn shards_that_are_far_apart_share_one_reading_through_the_file() {
    let without_file = Rig::new(0, run_at_once).await.pull_far_apart().await;
    let with_file = Rig::new(FILE_BYTES, run_at_once).await.pull_far_apart().await;
    assert_eq!(without_file, 4 * RECORDS);
    // Only the records that left before the first was missed are read twice.
    assert!(with_file <= RECORDS + RECORDS / 4, "{with_file} records were read");
}

#[tokio::test(start_paused = true)]
async fn nothing_is_written_while_no_record_that_has_left_would_have_served_a_pull() {
    let rig = Rig::new(FILE_BYTES, count_and_run).await;
    for line in 0..RECORDS {
        assert_eq!(
            rig.pull(line..line + 1, 0).await + rig.pull(line..line + 1, FAILED_STEP).await,
            1
        );
    }
    // Each of these finds a note, of a record that lacked its span.
    let is_kept =
        |line: u32| rig.block.index.key((line * SPANS + 1) as usize).0.trailing_zeros() > 3;
    for line in (0..RECORDS).rev().filter(|&it| !is_kept(it)).take(100) {
        assert_eq!(rig.pull(line..line + 1, 1).await, 1);
    }
    assert_eq!(JOBS.get(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_file_counts_as_room_only_while_its_disk_works() {
    for (file_bytes, spawn) in [(1 << 60, run_at_once as Spawn), (FILE_BYTES, hang)] {
        let rig = Rig::new(file_bytes, spawn).await;
        assert!(rig.reader.open_bytes() > 4 * OPEN_BYTES);
        let began = tokio::time::Instant::now();
        assert!(rig.pull_far_apart().await <= 4 * RECORDS);
        assert!(began.elapsed().is_zero());
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        assert_eq!(rig.reader.open_bytes(), OPEN_BYTES);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_too_small_costs_only_readings() {
    let reads = Rig::new(16 << 10, run_at_once).await.pull_far_apart().await;
    assert!((2 * RECORDS..=4 * RECORDS).contains(&reads), "{reads} records were read");
}
