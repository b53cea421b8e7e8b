//! A broker fails that the topic can do without, but its producers cannot.

use std::time::Duration;

use etg_harness::{Kafka, KafkaOptions};
use rdkafka::producer::Producer;
use rustix::process::Signal;

use super::{Site, TOPIC};
use crate::harness::{Process, World, linger, send, span};

/// A cluster that has output a trace, on a topic of which the first of three brokers has no replica. Kafka takes a broker for dead
/// after `session_millis`.
fn flowing(session_millis: u32, flags: &str) -> (Site, Process) {
    let properties = format!("broker.session.timeout.ms={session_millis}");
    let options = KafkaOptions { brokers: 3, is_separable: true, properties, ..<_>::default() };
    let kafka = Kafka::start_with(&options).unwrap();
    kafka
        .tool("TopicCommand", &["--create", "--topic", TOPIC, "--replica-assignment", "1:2"])
        .unwrap();
    let mut site = Site { world: World::new(1), kafka, sent_bytes: vec![0], record_lines: 2 };
    let mut up = site.up_live(&format!("--reach-time 1s {flags}"));
    send_span(&mut site, "a1", 1, "error=1");
    site.world.await_traces(&mut up, 1);
    (site, up)
}

fn other_brokers(site: &Site) -> String {
    site.kafka.bootstrap().split_once(',').unwrap().1.into()
}

fn send_span(site: &mut Site, id: &str, start: u64, tags: &str) {
    site.world.append(0, span(id, start, "op", tags));
    site.send_with(&site.producer(&[("bootstrap.servers", &other_brokers(site))]));
}

/// It may be a producer's transaction coordinator, or hold up its writes to another topic.
#[test]
fn traces_wait_while_kafka_still_lists_a_broker_that_has_died() {
    let (mut site, mut up) = flowing(20_000, "--collectors 2");
    site.kafka.kill(0);
    send_span(&mut site, "b2", 1, "error=1");
    linger(6);
    send_span(&mut site, "b2", 2, "");
    site.finish(&mut up);
}

/// A producer's request hangs there until it times out.
#[test]
fn traces_wait_for_a_silent_broker_also_once_kafka_has_dropped_it() {
    pause_a_broker("--collectors 2", |_| {});
}

#[test]
fn a_collector_that_starts_after_kafka_has_dropped_a_silent_broker_waits_for_it() {
    pause_a_broker("--collectors 1", |site| site.world.collectors()[0].kill());
}

/// A trace must be whole whose second span comes 15 s after Kafka has dropped the broker.
fn pause_a_broker(flags: &str, once_dropped: impl Fn(&Site)) {
    let (mut site, mut up) = flowing(4_000, flags);
    let paused = site.kafka.pids()[0];
    send(paused, Signal::STOP);
    send_span(&mut site, "b2", 1, "error=1");
    up.runs_until("Kafka to drop the broker", || {
        let producer = site.producer(&[("bootstrap.servers", &other_brokers(&site))]);
        let metadata = producer.client().fetch_metadata(Some(TOPIC), Duration::from_secs(5));
        metadata.is_ok_and(|it| it.brokers().len() == 2)
    });
    once_dropped(&site);
    linger(15);
    send_span(&mut site, "b2", 2, "");
    send(paused, Signal::CONT);
    site.finish(&mut up);
}
