//! Records before the offsets of the consumer group `etg-needed` are released: they will never be
//! read again. These tests check that everything is released in the end, and that deleting what has
//! been released never halts a cluster, not even one that has fallen behind.

use std::time::{Duration, Instant};

use futures::executor::block_on;
use rdkafka::admin::{AdminClient, AdminOptions};
use rdkafka::client::DefaultClientContext;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::{ClientConfig, Offset, TopicPartitionList};
use rustix::process::Signal;

use super::{PATIENCE, Site, TOPIC};
use crate::harness::{Process, Traffic, count_traces, linger, span};

const SHORT_LOOKBACK: &str = "--reach-time 1s --lookback 2s --collectors 2";

/// Reads what is released and deletes records. Unlike Kafka's command-line tools it starts no JVM,
/// so a deletion follows closely on the offsets that it was based on.
struct Janitor {
    group: BaseConsumer,
    admin: AdminClient<DefaultClientContext>,
    partitions: i32,
}

impl Janitor {
    fn new(site: &Site) -> Self {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", site.kafka.bootstrap());
        let admin = config.create().unwrap();
        config.set("group.id", "etg-needed").set("enable.auto.commit", "false");
        Self { group: config.create().unwrap(), admin, partitions: site.world.stream_count as i32 }
    }

    /// The offset of `etg-needed` in each partition, or 0 where none has been published yet.
    fn released(&self) -> Vec<i64> {
        let mut partitions = TopicPartitionList::new();
        partitions.add_partition_range(TOPIC, 0, self.partitions - 1);
        let committed = self.group.committed_offsets(partitions, PATIENCE).unwrap();
        let offset = |partition| match committed.find_partition(TOPIC, partition).unwrap().offset()
        {
            Offset::Offset(offset) => offset,
            _ => 0,
        };
        (0..self.partitions).map(offset).collect()
    }

    /// The high watermark of each partition.
    fn ends(&self) -> Vec<i64> {
        let end = |partition| self.group.fetch_watermarks(TOPIC, partition, PATIENCE).unwrap().1;
        (0..self.partitions).map(end).collect()
    }

    fn delete_before(&self, offsets: &[i64]) {
        let mut list = TopicPartitionList::new();
        for (partition, &offset) in (0..).zip(offsets) {
            list.add_partition_offset(TOPIC, partition, Offset::Offset(offset)).unwrap();
        }
        let options = AdminOptions::new().request_timeout(Some(PATIENCE));
        let deleted = block_on(self.admin.delete_records(&list, &options)).unwrap();
        deleted.elements().iter().for_each(|partition| partition.error().unwrap());
    }
}

/// A cluster that has output the one failing trace of a topic, which is silent from then on.
fn start_on_quiet_topic() -> (Site, Process, Janitor) {
    let mut site = Site::new(2);
    let mut up = site.up_live(SHORT_LOOKBACK);
    site.world.append(0, span("f0", 1, "healthy", ""));
    site.world.append(1, span("a1", 1, "old", "error=1"));
    site.send();
    site.world.await_all_traces(&mut up);
    let janitor = Janitor::new(&site);
    (site, up, janitor)
}

#[test]
fn all_of_a_silent_topic_is_released() {
    let (site, mut up, janitor) = start_on_quiet_topic();
    up.runs_until("etg-needed to reach the end of the topic", || janitor.released() == [1, 1]);
    site.finish(&mut up);
}

/// Kafka's retention does not ask `etg-needed`. It deletes by age, so the test does too.
#[test]
fn the_next_error_comes_out_after_a_quiet_topic_has_expired_and_the_cluster_has_restarted() {
    /// Ten times the reach and the lookback together.
    const RETENTION: Duration = Duration::from_secs(30);

    let (mut site, mut up, janitor) = start_on_quiet_topic();
    let (silent_since, ends) = (Instant::now(), janitor.ends());
    // Once everything is released, waiting longer would only make the test slower.
    up.runs_until("the records to expire", || {
        silent_since.elapsed() > RETENTION || janitor.released() == ends
    });
    site.world.kill_everything();
    janitor.delete_before(&ends);

    let mut up = site.up_live(SHORT_LOOKBACK);
    site.world.append(0, span("b2", 1, "new", "error=1"));
    site.send();
    site.world.await_all_traces(&mut up);
    assert_eq!(count_traces(&site.finish(&mut up)), 2);
    assert_eq!(site.world.etg("cat --store store").succeeds().stderr(), "", "no trace is in doubt");
}

impl Site {
    /// Starts a second cluster on the same store. [`World::nodes`] goes on listing the first one's.
    ///
    /// [`World::nodes`]: crate::harness::World::nodes
    fn second_up(&self, flags: &str) -> Process {
        self.etg(&format!("up --run-dir second-run --input lines --stop-file stop {flags}"))
    }

    fn signal_first_cluster(&self, signal: Signal) {
        self.world.nodes().iter().for_each(|node| node.signal(signal));
    }
}

fn stop(mut up: Process) {
    assert!(up.is_running(), "the second cluster has halted");
    up.signal(Signal::TERM);
    up.exits();
}

/// When it wakes, the first cluster's place in the topic no longer exists. It has to notice that
/// the store has moved on, and must not take the deletion for a loss.
#[test]
fn a_cluster_that_slept_while_another_went_on_and_records_were_deleted_does_not_halt() {
    let mut site = Site::new(2);
    let janitor = Janitor::new(&site);
    let mut first = site.up_live(SHORT_LOOKBACK);
    let mut second = site.second_up(SHORT_LOOKBACK);
    let (producer, mut traces) = (site.producer(&[]), 0);
    // Each trace is one record, so that it keeps the reach however slowly the test runs.
    site.record_lines = 2;
    let mut send_traces = |site: &mut Site| {
        for partition in 0..2 {
            traces += 1;
            let id = format!("a{traces}");
            site.world.append(partition, span(&id, 1, "ok", "") + &span(&id, 2, "bad", "error=1"));
        }
        site.send_with(&producer);
    };
    for _ in 0..3 {
        send_traces(&mut site);
        site.world.await_all_traces(&mut first);
        send_traces(&mut site);
        site.signal_first_cluster(Signal::STOP);
        let ends_at_pause = janitor.ends();
        second.runs_until("all that the first cluster has seen to be released", || {
            send_traces(&mut site);
            std::thread::sleep(Duration::from_millis(200));
            janitor.released().iter().zip(&ends_at_pause).all(|(released, end)| released > end)
        });
        janitor.delete_before(&janitor.released());
        site.signal_first_cluster(Signal::CONT);
    }
    stop(second);
    send_traces(&mut site);
    site.finish(&mut first);
}

/// The first cluster is paused between planning a window and writing its output. The second cluster
/// writes that output, which releases the window's records, but on a silent topic it has nothing to
/// plan. So the first cluster wakes with the newest plan in the store, which makes it look up to
/// date, and yet it is at work on records that are gone. They are too many for its collector to have
/// kept.
#[test]
fn a_cluster_that_slept_in_a_window_which_another_finished_and_released_does_not_halt() {
    const FLAGS: &str = "--reach 100 --collectors 1 --memory 64MiB";
    let traffic = Traffic { reach: 100, failing_one_in: 5, span_bytes: 400 };
    let mut site = Site::new(2);
    let janitor = Janitor::new(&site);
    site.record_lines = 100;
    traffic.append(&site.world, 0..200_000);
    site.world.pad_streams(200);
    site.send();

    let mut first = site.up_live(FLAGS);
    let assemblers = site.world.assemblers();
    first.runs_until("the first plan", || {
        assemblers
            .iter()
            .any(|node| node.metric("etg_windows_total").is_some_and(|count| count > 0.0))
    });
    site.signal_first_cluster(Signal::STOP);

    let mut second = site.second_up(FLAGS);
    site.world.await_all_traces(&mut second);
    second.runs_until("records to be released", || janitor.released().iter().all(|&at| at > 0));
    // The offsets are published every two seconds, and the more is deleted the harder the test is.
    linger(3);
    janitor.delete_before(&janitor.released());
    stop(second);

    site.signal_first_cluster(Signal::CONT);
    // The topic stays silent until the first cluster has run into the deletion.
    linger(5);
    traffic.append(&site.world, 300_000..301_000);
    site.send();
    site.finish(&mut first);
}
