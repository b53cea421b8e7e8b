//! Brokers that hang or throttle, and logs that lose records.

use std::time::Duration;

use etg_core::Block;
use etg_harness::KafkaOptions;
use etg_kafka::{Edge, Ending};
use etg_source::{Change, Stop, check_cursor};
use etg_stream::Cursor;
use futures::FutureExt;
use rustix::process::{Pid, Signal, kill_process};

use crate::{Site, TOPIC, answer, end, ends, index, index_all, interval, only_if, outcome, send};

#[tokio::test]
async fn a_paused_broker_holds_up_only_its_own_partitions() {
    // It must stay the leader of its partitions for as long as it is paused.
    let properties = "broker.session.timeout.ms=600000".to_owned();
    let kafka = etg_harness::Kafka::start_with(&KafkaOptions {
        brokers: 3,
        is_separable: true,
        properties,
        ..KafkaOptions::default()
    });
    let site = Site { kafka: kafka.unwrap() };
    let create = ["--create", "--topic", TOPIC, "--replica-assignment", "0:1,1:2,2:1,1:0"];
    site.kafka.tool("TopicCommand", &create).unwrap();
    send(&site.producer(&[]), 0..4, 0..10);
    let reader = site.open(Ending::Never).await;
    let signal = |signal| kill_process(Pid::from_raw(site.kafka.pids()[0] as i32).unwrap(), signal);
    signal(Signal::STOP).unwrap();

    // The call is over before the paused broker's request has timed out, or that would be an error.
    let intervals = [0, 1, 2].map(|stream| interval(stream, Cursor::at(0), 10));
    let blocks = index_all(&reader, &intervals, Block::BYTES_MAX).await;
    assert!(blocks[0].is_none() && blocks.iter().flatten().any(Result::is_ok), "{blocks:?}");

    answer(async || {
        let known = Vec::from_iter(ends(&reader, 4).await?.ends.iter().map(Result::is_ok));
        assert!(!known[0] && !known[3], "an end needs its leader and its followers in sync");
        only_if(known[1] && known[2])
    })
    .await;
    // The first failure rightly makes the reader ask the other brokers whether the partition has moved.
    let first = tokio::time::timeout(Duration::from_secs(1), index(&reader, intervals[0])).await;
    assert!(first.is_ok_and(|block| block.is_err()), "the paused broker was asked again");
    // Merging the brokers' streams yields once. The runtime gets no turn between these two polls.
    let mut second = Box::pin(index(&reader, intervals[0]));
    let in_backoff = (0..2).find_map(|_| second.as_mut().now_or_never());
    assert!(in_backoff.is_some_and(|block| block.is_err()), "it fails without waiting");

    signal(Signal::CONT).unwrap();
    assert_eq!(answer(async || index(&reader, intervals[0]).await).await.0.counts.positions, 10);
}

#[tokio::test]
async fn futures_that_are_dropped_at_any_point_disturb_nothing() {
    let site = Site::new(2);
    send(&site.producer(&[]), 0..2, 0..20_000);
    let (reader, whole) = (site.open(Ending::Never).await, interval(0, Cursor::at(0), 20_000));
    let expected = answer(async || index(&reader, whole).await).await;
    let reader = site.open(Ending::Never).await;
    for polls in 0..60 {
        let other = interval(1, Cursor::at(polls), 20_000);
        let mut doomed = Box::pin(futures::future::join(index(&reader, other), ends(&reader, 2)));
        for _ in 0..polls {
            if (&mut doomed).now_or_never().is_some() {
                break;
            }
            tokio::time::sleep(Duration::from_micros(100)).await;
        }
        drop(doomed);
        assert_eq!(index(&reader, whole).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_quota_slows_reading_and_leaves_ends_alone() {
    let site = Site::new(1);
    send(&site.producer(&[]), 0..1, 0..100_000);
    let quota = ["--alter", "--client", "etg", "--add-config", "consumer_byte_rate=1500000"];
    site.kafka.tool("ConfigCommand", &quota).unwrap();
    let (reader, mut cursor) = (site.open(Ending::Never).await, Cursor::at(0));
    while cursor.offset < 100_000 {
        cursor = answer(async || index(&reader, interval(0, cursor, 100_000)).await).await.0.end;
        assert_eq!(end(&reader, 0).await.unwrap().offset, 100_000);
    }
}

#[tokio::test]
async fn deleted_records_are_named_and_the_start_of_an_emptied_partition_is_fine() {
    let mut site = Site::new(1);
    send(&site.producer(&[]), 0..1, 0..10);
    let reader = site.open(Ending::Never).await;
    let (block, _) = answer(async || index(&reader, interval(0, Cursor::at(0), 10)).await).await;
    // A restart starts a new leader epoch, and the deletion removes the last trace of the old one.
    site.kafka.kill(0);
    site.kafka.restart().unwrap();
    let partition = serde_json::json!({"topic": TOPIC, "partition": 0, "offset": 10});
    let order = serde_json::json!({"version": 1, "partitions": [partition]});
    site.tool_with_file("DeleteRecordsCommand", &["--offset-json-file"], &order);

    assert_eq!(site.client().offsets(Edge::Start).await.unwrap(), [10]);
    let read = outcome(async || index(&reader, interval(0, Cursor::at(3), 10)).await).await;
    assert_eq!(read, Err(Change::Deleted(3..10).into()));
    answer(async || check_cursor(reader.source(), block.stream, block.end).await).await;
    send(&site.producer(&[]), 0..1, 10..12);
    let (next, stop) = answer(async || index(&reader, interval(0, block.end, 12)).await).await;
    assert_eq!((next.counts.positions, stop), (2, Stop::IntervalEnd));
}

/// As after an unclean election: the log loses its tail, and then grows past its old end.
#[tokio::test]
async fn a_log_that_has_lost_its_tail_and_a_topic_made_anew_are_noticed() {
    let mut site = Site::new(1);
    let segment = site.kafka.folder().join(format!("0.data/{TOPIC}-0/{:020}.log", 0));
    send(&site.producer(&[]), 0..1, 0..10);
    let kept_bytes = segment.metadata().unwrap().len();
    send(&site.producer(&[]), 0..1, 10..20);
    let reader = site.open(Ending::Never).await;
    let read =
        async |from, until| outcome(async || index(&reader, interval(0, from, until)).await).await;
    let (block, _) = read(Cursor::at(0), 20).await.unwrap();

    site.kafka.kill(0);
    std::fs::File::options().write(true).open(segment).unwrap().set_len(kept_bytes).unwrap();
    site.kafka.restart().unwrap();
    for from in [5, 15] {
        assert_eq!(read(Cursor::at(from), 20).await, Err(Change::Shrunk.into()));
    }
    send(&site.producer(&[]), 0..1, 20..50);
    assert_eq!(read(block.end, 40).await, Err(Change::Replaced.into()));

    site.kafka.tool("TopicCommand", &["--delete", "--topic", TOPIC]).unwrap();
    site.kafka.create_topic(TOPIC, 1, &[]).unwrap();
    send(&site.producer(&[]), 0..1, 0..10);
    assert_eq!(read(Cursor::at(0), 5).await, Err(Change::Replaced.into()));
    assert_eq!(outcome(async || end(&reader, 0).await).await, Err(Change::Replaced.into()));
}
