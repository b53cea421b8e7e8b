//! Reads an exporter's topic as crates/export/README.md tells a consumer to.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::KafkaError;
use rdkafka::message::{BorrowedMessage, Headers};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};

use crate::harness::wait_for;

/// Of every topic that the tests export to.
pub const PARTITIONS: u32 = 3;

pub struct Record {
    pub partition: i32,
    pub key: String,
    pub value: Vec<u8>,
    pub time: SystemTime,
    pub headers: BTreeMap<String, String>,
}

impl Record {
    fn of(message: &BorrowedMessage<'_>) -> Self {
        let text =
            |bytes: Option<&[u8]>| String::from_utf8(bytes.unwrap_or_default().into()).unwrap();
        let headers = message.headers().into_iter().flat_map(Headers::iter);
        let headers = headers.map(|header| (header.key.into(), text(header.value))).collect();
        let time = SystemTime::UNIX_EPOCH
            + Duration::from_millis(message.timestamp().to_millis().unwrap() as u64);
        let value = message.payload().unwrap().into();
        Self { partition: message.partition(), key: text(message.key()), value, time, headers }
    }

    pub fn is_late(&self) -> bool {
        self.headers.contains_key("etg-late")
    }
}

/// All the records that a consumer with this `isolation.level` can see now.
pub fn read(bootstrap: &str, topic: &str, isolation: &str) -> Vec<Record> {
    let consumer: BaseConsumer = ClientConfig::new()
        .set("bootstrap.servers", bootstrap)
        .set("group.id", "tests")
        .set("enable.auto.commit", "false")
        .set("enable.partition.eof", "true")
        .set("fetch.queue.backoff.ms", "5")
        .set("fetch.wait.max.ms", "20")
        .set("isolation.level", isolation)
        .create()
        .unwrap();
    let mut records = Vec::new();
    for partition in 0..PARTITIONS as i32 {
        let mut list = TopicPartitionList::new();
        list.add_partition_offset(topic, partition, Offset::Beginning).unwrap();
        consumer.assign(&list).unwrap();
        wait_for("the end of a partition", || {
            loop {
                match consumer.poll(Duration::from_millis(100))? {
                    Ok(message) => records.push(Record::of(&message)),
                    Err(KafkaError::PartitionEOF(_)) => return Some(()),
                    Err(_) => return None,
                }
            }
        });
    }
    records
}

/// The committed records, once no transaction is open. A commit is answered before every partition
/// has its marker, so the last one may take a moment to show.
pub fn read_committed(bootstrap: &str, topic: &str) -> Vec<Record> {
    let ends = |isolation| {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", bootstrap).set("isolation.level", isolation);
        let consumer: BaseConsumer = config.create().unwrap();
        let end =
            |partition| consumer.fetch_watermarks(topic, partition, Duration::from_secs(5)).ok();
        (0..PARTITIONS as i32).map(end).collect::<Option<Vec<_>>>()
    };
    wait_for("transactions to end", || {
        (ends("read_committed")? == ends("read_uncommitted")?).then_some(())
    });
    read(bootstrap, topic, "read_committed")
}

/// Each trace's pieces, with their fragments joined. Fails if one is missing or comes twice.
pub fn pieces_by_trace(records: Vec<Record>) -> BTreeMap<String, Vec<Vec<u8>>> {
    let (mut traces, mut pieces, mut piece) = (BTreeMap::new(), Vec::new(), Vec::new());
    let mut fragments = 0;
    for Record { key, value, headers, .. } in records {
        piece.extend(value);
        fragments += 1;
        let (fragment, of) =
            headers.get("etg-fragment").map_or(("1", "1"), |it| it.split_once('/').unwrap());
        assert_eq!(fragment, fragments.to_string(), "trace {key}");
        if fragment != of {
            continue;
        }
        fragments = 0;
        pieces.push(std::mem::take(&mut piece));
        let number = headers.get("etg-piece");
        assert_eq!(number.map_or("1", String::as_str), pieces.len().to_string(), "trace {key}");
        if number.is_none() || headers.contains_key("etg-last-piece") {
            let earlier = traces.insert(key.clone(), std::mem::take(&mut pieces));
            assert!(earlier.is_none(), "trace {key} came twice");
        }
    }
    assert!(pieces.is_empty() && piece.is_empty(), "the last trace is cut short");
    traces
}
