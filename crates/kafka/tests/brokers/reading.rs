//! What an interval holds, and what it costs to read.

use std::fs;
use std::time::{Duration, Instant};

use etg_core::Block;
use etg_harness::KafkaOptions;
use etg_kafka::{Delimiter, Edge, Ending, Topic};
use etg_source::{BlockReader, ReaderLimits, Stop};
use etg_span::{Format, Secret};
use etg_stream::{Cursor, StreamEnd};
use rdkafka::producer::{BaseRecord, Producer};

use crate::{
    PATIENCE, Site, TOPIC, answer, end, ends, index, index_all, interval, only_if, send, span,
};

/// It would otherwise take later records for ones that had entered by then.
#[tokio::test]
async fn reading_stops_exactly_at_an_end_that_was_listed_earlier() {
    let site = Site::new(1);
    let (reader, producer) = (site.open(Ending::Never).await, site.transactional_producer());
    let mut waves = Vec::new();
    for lines in [3, 0, 500, 1, 1, 7] {
        producer.begin_transaction().unwrap();
        send(&producer, 0..1, 0..lines);
        producer.commit_transaction(PATIENCE).unwrap();
        waves.push((lines, answer(async || end(&reader, 0).await).await.offset));
    }
    let mut cursor = Cursor::at(0);
    for (lines, until) in waves {
        let block = answer(async || {
            let (block, stop) = index(&reader, interval(0, cursor, until)).await?;
            // The last marker is written a moment after the commit.
            only_if(stop != Stop::OpenTransaction).map(|()| block)
        });
        let block = block.await;
        assert_eq!((block.counts.positions, block.end.offset), (lines, until));
        cursor = block.end;
    }
}

#[tokio::test]
async fn intervals_start_and_stop_within_batches_of_every_compression() {
    let site = Site::new(1);
    for (round, codec) in (0..).zip(["none", "gzip", "snappy", "lz4", "zstd"]) {
        let producer = site.producer(&[("compression.type", codec), ("linger.ms", "200")]);
        send(&producer, 0..1, round * 2_000..(round + 1) * 2_000);
    }
    let reader = site.open(Ending::Never).await;
    for from in (0..10_000).step_by(777) {
        for until in [from, from + 1, from + 2_345].map(|until: u64| until.min(10_000)) {
            let (block, stop) = index(&reader, interval(0, Cursor::at(from), until)).await.unwrap();
            let bytes = (from..until).map(|number| span(number).len() as u64 + 1).sum();
            assert_eq!((block.counts.spans, block.counts.bytes), (until - from, bytes));
            assert_eq!(
                (block.end.offset, block.end.skip_bytes, stop),
                (until, 0, Stop::IntervalEnd)
            );
            reader.index_again(block).await.unwrap();
        }
    }
}

#[tokio::test]
async fn an_end_includes_an_open_transaction_and_reading_waits_for_its_outcome() {
    let site = Site::new(1);
    let stop_file = site.kafka.folder().join("stop");
    let reader = site.open(Ending::Once(stop_file.clone())).await;
    let (plain, producer) = (site.producer(&[]), site.transactional_producer());
    send(&plain, 0..1, 0..2);
    producer.begin_transaction().unwrap();
    send(&producer, 0..1, 0..5);
    send(&plain, 0..1, 0..3);
    assert_eq!(end(&reader, 0).await, Ok(StreamEnd::at(10)));
    fs::write(stop_file, "").unwrap();
    assert_eq!(end(&reader, 0).await, Ok(StreamEnd { offset: 10, is_final: true }));
    assert_eq!(site.client().offsets(Edge::End).await.unwrap(), [2]);

    let read = async |from| {
        let (block, stop) = index(&reader, interval(0, Cursor::at(from), 10)).await.unwrap();
        (block.counts.positions, block.end.offset, stop)
    };
    assert_eq!(read(0).await, (2, 2, Stop::OpenTransaction));
    assert_eq!(read(8).await, (0, 8, Stop::OpenTransaction));
    producer.abort_transaction(PATIENCE).unwrap();
    answer(async || only_if(read(2).await.2 == Stop::IntervalEnd)).await;
    for (from, lines) in [(0, 5), (4, 3), (8, 2)] {
        assert_eq!(read(from).await, (lines, 10, Stop::IntervalEnd));
    }
}

/// Or a few batches that hold many gigabytes of keys would keep it from ever answering in time.
#[tokio::test]
async fn a_block_ends_after_a_bounded_amount_of_keys_and_the_next_goes_on() {
    let (site, key) = (Site::new(1), vec![0; 40 << 20]);
    let producer =
        site.producer(&[("compression.type", "gzip"), ("message.max.bytes", "200000000")]);
    for _ in 0..7 {
        producer.send(BaseRecord::to(TOPIC).key(&key).payload("line")).map_err(|e| e.0).unwrap();
    }
    producer.flush(PATIENCE).unwrap();
    let mut cursor = Cursor::at(0);
    for lines in [2, 2, 2, 1] {
        // Each time as another collector would, with nothing fetched.
        let reader = site.open(Ending::Now).await;
        let (block, stop) = index(&reader, interval(0, cursor, 7)).await.unwrap();
        assert_eq!((block.counts.positions, stop == Stop::IntervalEnd), (lines, lines == 1));
        cursor = block.end;
    }
}

/// Indexes every partition from its cursor to `until`, as many at a time as a call takes.
async fn catch_up(reader: &BlockReader, cursors: &mut [Cursor], until: u64) -> Vec<Block> {
    let mut blocks = Vec::new();
    loop {
        let behind = (0..).zip(&*cursors).filter(|(_, cursor)| cursor.offset < until);
        let intervals = Vec::from_iter(behind.map(|(stream, &from)| interval(stream, from, until)));
        if intervals.is_empty() {
            return blocks;
        }
        for indexed in index_all(reader, &intervals, Block::BYTES_MAX).await.into_iter().flatten() {
            let (block, _) = indexed.unwrap();
            cursors[block.stream.index()] = block.end;
            blocks.push(block);
        }
    }
}

#[tokio::test]
async fn a_backlog_is_fetched_about_once_for_each_time_that_it_is_read() {
    for (batch_bytes, codec) in
        [("16384", "none"), ("600000", "none"), ("1000000", "none"), ("100000", "zstd")]
    {
        let site = Site::new(2);
        let producer = site.producer(&[("batch.size", batch_bytes), ("compression.type", codec)]);
        send(&producer, 0..2, 0..300_000);
        let (reader, mut cursors) = (site.open(Ending::Never).await, [Cursor::at(0); 2]);
        let (before, started) = (site.kafka.written_bytes().unwrap(), Instant::now());
        let mut bytes = 0;
        for until in (25_000..=300_000).step_by(25_000) {
            // As a planner splits a backlog: at offsets that have nothing to do with batches.
            for block in catch_up(&reader, &mut cursors, until).await {
                bytes += 2 * reader.index_again(block).await.unwrap().block.counts.bytes;
            }
        }
        let speed = bytes as f64 / 1e6 / started.elapsed().as_secs_f64();
        let fetched = site.kafka.written_bytes().unwrap() - before;
        let times = fetched as f64 / site.kafka.topic_bytes(TOPIC).unwrap() as f64;
        eprintln!(
            "batches of {batch_bytes} bytes, {codec}: fetched {times:.2} times, {speed:.0} MB/s"
        );
        assert!((1.98..2.6).contains(&times));
    }
}

/// The reader is always behind the producer, so the broker has more than each interval wants.
#[tokio::test]
async fn small_intervals_of_many_partitions_are_fetched_about_once() {
    let site = Site::new(64);
    let producer = site.producer(&[]);
    (0..20).for_each(|round| send(&producer, 0..64, round * 300..(round + 1) * 300));
    let (reader, mut cursors) = (site.open(Ending::Never).await, [Cursor::at(0); 64]);
    let before = site.kafka.written_bytes().unwrap();
    for round in 1..=20 {
        catch_up(&reader, &mut cursors, round * 300).await;
    }
    let fetched = site.kafka.written_bytes().unwrap() - before;
    let times = fetched as f64 / site.kafka.topic_bytes(TOPIC).unwrap() as f64;
    eprintln!("fetched {times:.2} times");
    assert!((0.99..1.3).contains(&times));
}

#[tokio::test]
#[ignore = "a measurement"]
async fn cpu_for_the_ends_of_512_idle_partitions() {
    let site = Site::with(512, &KafkaOptions { brokers: 3, ..KafkaOptions::default() });
    let reader = site.open(Ending::Never).await;
    answer(async || only_if(ends(&reader, 512).await?.ends.iter().all(Result::is_ok))).await;
    let cpu = || {
        let statistics = fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        Duration::from_nanos(statistics.split(' ').next().unwrap().parse().unwrap())
    };
    let (before, mut waited) = (cpu(), Duration::ZERO);
    for _ in 0..50 {
        let started = Instant::now();
        assert!(ends(&reader, 512).await.unwrap().ends.iter().all(Result::is_ok));
        waited += started.elapsed();
        tokio::time::sleep(Duration::from_millis(400)).await;
    }
    eprintln!("a call takes {:.2?}, and {:.2?} of CPU", waited / 50, (cpu() - before) / 50);
}

/// Otherwise a cluster would halt after its upgrade, as if the topic had been rewritten.
#[tokio::test]
async fn a_block_of_json_from_before_version_15_is_indexed_again_with_the_lines_that_it_had() {
    let site = Site::new(1);
    let id = answer(async || Ok(site.client().describe().await?)).await.id;
    let reader = |delimiter, earlier| {
        let topic = Topic::new(site.client(), id.clone(), delimiter, Ending::Never, 8 << 20);
        let limits = ReaderLimits { readers: 1, cached_bytes: 0, open_bytes: 0 };
        let topic = Box::new(topic.with_earlier_delimiter(earlier));
        BlockReader::new(topic, Format::OtlpJson, Secret::NONE, limits)
    };
    let producer = site.transactional_producer();
    producer.begin_transaction().unwrap();
    let value = "{\"resourceSpans\":[]}\n{\n\"resourceSpans\":[]\n}";
    producer.send(BaseRecord::to(TOPIC).key("key").payload(value)).unwrap();
    producer.commit_transaction(PATIENCE).unwrap();
    let [by_head, current] = [Delimiter::NewlineAfterJsonByHead, Delimiter::NewlineAfterJson];
    for (delimiter, lines) in [(by_head, 4), (current, 2)] {
        let first = reader(delimiter, delimiter);
        let block = answer(async || {
            let (block, stop) = index(&first, interval(0, Cursor::at(0), 1)).await?;
            only_if(stop != Stop::OpenTransaction).map(|()| block)
        });
        let (block, upgraded) = (block.await, reader(current, by_head));
        assert_eq!(block.counts.positions, lines);
        answer(async || upgraded.index_again(block).await).await;
    }
}
