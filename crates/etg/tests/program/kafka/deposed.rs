//! A broker that has lost the controller. It never hears that it was deposed, and goes on answering.
//!
//! It is first in the address, so it is the one that every reader asks first.

use std::fs;
use std::time::Duration;

use etg_harness::KafkaOptions;
use rdkafka::metadata::MetadataPartition;
use rdkafka::producer::Producer;
use rustix::process::{Pid, Signal, kill_process};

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

/// The last broker is the only controller, so no other takes its partitions.
#[test]
fn the_status_keeps_naming_a_paused_controller_and_what_to_do() {
    let mut site = Site::separable(3);
    let mut up = site.up_live("--reach-time 1s --lookback 0 --collectors 2");
    site.send_trace("a1");
    site.world.await_traces(&mut up, 1);
    let (controller, bootstrap) = (site.kafka.pids()[2], site.kafka.bootstrap());
    let signal = |signal| kill_process(Pid::from_raw(controller as i32).unwrap(), signal).unwrap();
    let culprit = format!("broker {} does not answer", bootstrap.rsplit_once(',').unwrap().1);
    signal(Signal::STOP);
    let mut in_a_row = 0;
    wait_for("the cause and its remedy, five times in a row", || {
        std::thread::sleep(Duration::from_millis(500));
        let status = site.world.json("status");
        let sentence = status["verdict"]["sentence"].as_str().unwrap();
        let is_named = sentence.contains(&culprit) && sentence.contains("or the controller");
        in_a_row = if is_named { in_a_row + 1 } else { 0 };
        (in_a_row == 5).then_some(())
    });
    signal(Signal::CONT);
    site.world.await_condition("flowing");
}
