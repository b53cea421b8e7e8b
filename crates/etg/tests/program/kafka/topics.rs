//! Several topics in one store.

use std::fs;

use rdkafka::producer::{BaseProducer, BaseRecord, Producer};

use super::{PATIENCE, Site};
use crate::harness::{count_traces, span};

fn put(producer: &BaseProducer, (topic, partition): (&str, i32), line: &str) {
    producer
        .send(BaseRecord::<(), _>::to(topic).partition(partition).payload(line.trim_end()))
        .unwrap();
    producer.flush(PATIENCE).unwrap();
}

/// The second topic gains a partition while the first does not, which leaves a stream without any.
#[test]
fn a_trace_has_its_spans_from_all_topics_also_after_one_has_gained_a_partition() {
    let site = Site::new(2);
    let (world, address) = (&site.world, format!("kafka://{}", site.kafka.bootstrap()));
    site.kafka.create_topic("tail", 1, &[]).unwrap();
    let etg = |command: &str, topics: &str| {
        world.etg(&format!("{command} --store store --streams {address}/{topics}"))
    };
    let up = "up --run-dir run --collectors 2 --input lines --reach-time 1s --stop-file stop";
    for (topics, naming) in [
        ("spans,tial", "topic tial"),
        ("spans,spans", "spans is listed twice"),
        ("spans,", "an empty name"),
        ("spans,ta.*", "\"ta.*\" is no name"),
    ] {
        let refusal = etg(up, topics).fails();
        assert!(refusal.contains(naming), "{refusal}");
    }
    let write = |trace: &str, places: &[(&str, i32)]| {
        let producer = site.producer(&[]);
        for (start, &place) in places.iter().enumerate() {
            let tags = if start + 1 == places.len() { "error=1" } else { "" };
            put(&producer, place, &span(trace, start, "op", tags));
        }
    };
    write("a", &[("spans", 0), ("tail", 0), ("spans", 1)]);
    let mut first = etg(up, "tail,spans");
    world.await_traces(&mut first, 1);
    site.kafka.tool("TopicCommand", &["--alter", "--topic", "tail", "--partitions", "2"]).unwrap();
    write("b", &[("spans", 1), ("tail", 1), ("tail", 0)]);
    world.await_traces(&mut first, 2);
    first.runs_until("the group's offsets", || {
        let described = site
            .kafka
            .tool("consumer.group.ConsumerGroupCommand", &["--describe", "--group", "etg"]);
        described
            .is_ok_and(|it| it.matches(" tail ").count() == 2 && it.matches(" spans ").count() == 2)
    });
    world.kill_everything();
    assert!(etg(up, "spans").fails().contains("made from topic spans,tail"));
    write("c", &[("tail", 1), ("spans", 0), ("tail", 1)]);
    fs::write(world.path("stop"), "").unwrap();
    etg(up, "spans,tail").succeeds();
    let output = world.cat();
    assert_eq!((count_traces(&output), output.split(|&it| it == b'\n').count()), (3, 13));
    etg("verify", "spans,tail").succeeds();
    let status = world.json("status");
    let names =
        Vec::from_iter(status["streams"].as_array().unwrap().iter().map(|it| it["name"].clone()));
    assert_eq!(names, ["spans-0", "spans-1", "tail-0", "spans-2", "tail-1"]);
}
