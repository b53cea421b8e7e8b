//! A broker that has lost the controller. It never hears that it was deposed, and goes on answering.
//!
//! It is first in the address, so it is the one that every reader asks first.

use std::fs;

use etg_core::{Block, BlockIndex, Rules, StreamId};
use etg_harness::KafkaOptions;
use etg_kafka::{Ending, Topic};
use etg_source::{BLOCK_BYTES_MAX, BlockReader, LoadedBlock, ReadError, Streams};
use rdkafka::metadata::MetadataPartition;
use rdkafka::producer::Producer;
use rustix::process::Signal;

use super::{PATIENCE, Site, TOPIC};
use crate::harness::{span, wait_for};

impl Site {
    /// Three brokers, which take turns to lead the partitions.
    fn separable(partitions: u64) -> Self {
        let options = KafkaOptions { brokers: 3, is_separable: true, ..KafkaOptions::default() };
        Self::with(partitions, &options)
    }

    /// Waits until every broker that is in touch says so of every partition.
    fn await_partitions(&self, holds: impl Fn(&MetadataPartition) -> bool) {
        for broker in self.kafka.bootstrap_in_touch().split(',') {
            wait_for("the partitions to change", || {
                // A new one each time, as an old one may have taken to the broker that is cut off.
                let producer = self.producer(&[("bootstrap.servers", broker)]);
                let listing = producer.client().fetch_metadata(Some(TOPIC), PATIENCE).ok()?;
                listing.topics()[0].partitions().iter().all(&holds).then_some(())
            });
        }
    }

    fn depose_first(&mut self) {
        self.kafka.cut_off_first();
        self.await_partitions(|partition| partition.leader() > 0 && !partition.isr().contains(&0));
    }

    /// Gives the only partition to these brokers.
    fn move_partition(&self, replicas: &[i32]) {
        let partition = serde_json::json!({"topic": TOPIC, "partition": 0, "replicas": replicas});
        let order = serde_json::json!({"version": 1, "partitions": [partition]});
        let file = self.world.path("move.json");
        fs::write(&file, order.to_string()).unwrap();
        let arguments = ["--execute", "--reassignment-json-file", file.to_str().unwrap()];
        self.kafka.tool("reassign.ReassignPartitionsCommand", &arguments).unwrap();
        self.await_partitions(|it| it.replicas() == replicas && it.isr().len() == replicas.len());
    }

    fn add_partition(&mut self) {
        let count = (self.world.stream_count + 1).to_string();
        let arguments = ["--alter", "--topic", TOPIC, "--partitions", &count];
        self.kafka.tool("TopicCommand", &arguments).unwrap();
        fs::write(self.world.stream(self.world.stream_count), "").unwrap();
        self.world.stream_count += 1;
        self.sent_bytes.push(0);
    }

    /// Sends a trace that fails in every partition.
    fn send_trace(&mut self, id: &str) {
        for stream in 0..self.world.stream_count {
            self.world.append(stream, span(id, stream, "failing", "error=1"));
        }
        self.send();
    }
}

#[test]
fn traces_stay_whole_and_keep_coming_also_from_a_new_partition() {
    let mut site = Site::separable(3);
    let mut up = site.up_live("--reach-time 1s --lookback 0 --collectors 3");
    let mut round = |site: &mut Site, id| {
        // To nodes that see nothing meanwhile, the slowest producer keeps the reach.
        let nodes = site.world.nodes();
        nodes.iter().for_each(|node| node.signal(Signal::STOP));
        site.send_trace(id);
        nodes.iter().for_each(|node| node.signal(Signal::CONT));
        let report = site.world.check(&site.world.await_all_traces(&mut up));
        assert!(report.is_right(), "{report}");
    };
    round(&mut site, "a1");
    site.depose_first();
    round(&mut site, "b2");
    site.add_partition();
    round(&mut site, "c3");
    site.finish(&mut up);
}

/// Which collector is asked what is a matter of chance. So here each question gets a new reader.
#[test]
fn whatever_a_reader_is_asked_first_it_gets_right_in_the_end_and_never_wrong() {
    let mut site = Site::separable(3);
    site.send_trace("a1");
    site.depose_first();
    site.add_partition();
    site.send_trace("b2");

    assert_eq!(answer(&site, |topic| topic.count().map_err(ReadError::Io)), 4);
    for stream in (0..3).map(StreamId) {
        assert_eq!(answer(&site, |topic| topic.measure(stream)).extent, 2);
        let scan = |from: Block| {
            answer(&site, |topic| {
                let mut loaded = LoadedBlock::new(BlockIndex::new(from.end));
                let opened = topic.open(stream).unwrap();
                while !opened.scan(&mut reader(), &mut loaded, BLOCK_BYTES_MAX, None)?.caught_up {}
                Ok(Block { end: *loaded.index.end(), ..from })
            })
        };
        let block = scan(Block::default());
        assert_eq!(block.end.position.0, 2);
        // From beyond the end of the old leader's log, which must not pass for one that has shrunk.
        assert_eq!(scan(block).end, block.end);
        answer(&site, |topic| {
            let mut loaded = LoadedBlock::new(BlockIndex::new(block.start));
            topic.open(stream).unwrap().read_up_to(&mut reader(), &mut loaded, &block, true)
        });
    }
}

/// The old leader names a follower that no longer has the partition.
#[test]
fn a_partition_that_has_moved_to_other_brokers_is_found() {
    let mut site = Site::separable(1);
    site.kafka.configure("--topic", TOPIC, "min.insync.replicas=1").unwrap();
    site.move_partition(&[0]);
    site.move_partition(&[0, 1]);
    site.send_trace("a1");
    site.depose_first();
    site.move_partition(&[2]);
    site.send_trace("b2");
    assert_eq!(answer(&site, |topic| topic.measure(StreamId(0))).extent, 2);
}

fn reader() -> BlockReader {
    BlockReader::new(Rules::new(&[]))
}

/// The first answer of a new reader, which is asked again for as long as a planner would.
fn answer<T>(site: &Site, ask: impl Fn(&Topic) -> Result<T, ReadError>) -> T {
    let topic = site.open(Ending::Never);
    wait_for("an answer", || match ask(&topic) {
        Err(ReadError::Io(_)) => None,
        answer => Some(answer.unwrap()),
    })
}
