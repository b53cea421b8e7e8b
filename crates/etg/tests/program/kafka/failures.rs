//! Brokers and collectors that die, and topics that are not what they were.

use etg_harness::KafkaOptions;

use super::{BY_LINES, Site, TOPIC};
use crate::harness::{Traffic, wait_for};

#[test]
fn stop_at_end_is_refused_beside_a_run_that_follows() {
    let site = Site::new(1);
    let mut up = site.up_live(BY_LINES);
    let second = format!("up --run-dir other --input lines --stop-at-end {BY_LINES}");
    assert!(site.etg(&second).fails().contains("--stop-at-end"));
    site.finish(&mut up);
}

#[test]
fn the_only_broker_and_the_collectors_are_killed_in_turn() {
    let mut site = Site::new(2);
    let mut up = site.up_live(BY_LINES);
    for round in 0..4 {
        Traffic::SMALL.append(&site.world, round * 20_000..(round + 1) * 20_000);
        site.send();
        if round % 2 == 0 {
            site.world.collectors().iter().for_each(|collector| collector.kill());
        } else {
            site.kafka.kill(0);
            wait_for("a complaint", || up.stderr().contains("(broker 127.0.0.1:").then_some(()));
            site.kafka.restart().unwrap();
        }
    }
    site.finish(&mut up);
}

#[test]
fn each_of_three_brokers_is_killed_in_turn() {
    let mut site = Site::with(3, &KafkaOptions { brokers: 3, ..KafkaOptions::default() });
    let mut up = site.up_live(BY_LINES);
    for broker in 0..3 {
        site.kafka.kill(broker as usize);
        Traffic::SMALL.append(&site.world, broker * 20_000..(broker + 1) * 20_000);
        site.send();
        // While the broker is still down. The last few are not yet known to be whole.
        site.world.await_traces(&mut up, site.world.expected().traces() * 9 / 10);
        site.kafka.restart().unwrap();
    }
    site.finish(&mut up);
}

#[test]
fn a_store_can_be_made_while_a_partition_is_between_leaders() {
    let mut site = Site::with(3, &KafkaOptions { brokers: 3, ..KafkaOptions::default() });
    Traffic::SMALL.append(&site.world, 0..1_000);
    site.send();
    site.kafka.kill(1);
    site.finish(&mut site.up_live(BY_LINES));
}

#[test]
fn a_topic_that_is_made_anew_halts_the_cluster_and_is_refused() {
    let mut site = Site::new(1);
    Traffic::SMALL.append(&site.world, 0..1_000);
    site.send();
    let mut up = site.up_live(BY_LINES);
    site.world.await_traces(&mut up, 1);
    site.kafka.tool("TopicCommand", &["--delete", "--topic", TOPIC]).unwrap();
    site.kafka.create_topic(TOPIC, 1, &[]).unwrap();
    assert!(up.fails().contains("stream spans-0 was replaced"));
    assert!(site.up(BY_LINES).fails().contains("topic spans was replaced"));
    assert!(site.etg("accept-gap").fails().contains("no gap"));
}

/// As after an unclean election: the log loses its tail, and grows past the old end with others.
#[test]
fn a_log_that_has_lost_its_tail_is_noticed_though_it_is_longer_again() {
    let mut site = Site::new(1);
    let segment = site.kafka.folder().join(format!("0.data/{TOPIC}-0/{:020}.log", 0));
    Traffic::SMALL.append(&site.world, 0..1_000);
    site.send();
    let kept_bytes = segment.metadata().unwrap().len();
    Traffic::SMALL.append(&site.world, 1_000..2_000);
    site.world.pad_streams(101);
    site.send();
    site.world.await_all_traces(&mut site.up_live(BY_LINES));
    site.world.kill_everything();

    site.kafka.kill(0);
    std::fs::File::options().write(true).open(segment).unwrap().set_len(kept_bytes).unwrap();
    site.kafka.restart().unwrap();
    assert!(site.up(BY_LINES).fails().contains("start a new store"));
    Traffic::SMALL.append(&site.world, 3_000..6_000);
    site.send();
    assert!(site.up(BY_LINES).fails().contains("stream spans-0 was replaced"));
}

#[test]
fn a_broker_or_topic_that_is_not_there_is_named() {
    let mut site = Site::new(1);
    let other = format!("init --streams {}-other --store store", site.address());
    assert!(site.world.etg(&other).fails().contains("topic spans-other: UnknownTopic"));
    site.etg("init").succeeds();
    assert!(site.world.up("").fails().contains("made from topic spans"));
    site.kafka.kill(0);
    assert!(site.etg("init").fails().contains("Connection refused"));
}
