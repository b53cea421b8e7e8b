//! The fixture itself.

use etg_harness::{Kafka, KafkaOptions};

#[test]
fn a_topic_outlives_a_killed_broker() -> anyhow::Result<()> {
    let mut kafka = Kafka::start_with(&KafkaOptions { brokers: 3, ..Default::default() })?;
    kafka.create_topic("spans", 2, &[])?;
    kafka.kill(0);
    assert_eq!(kafka.pids().len(), 2);
    kafka.restart()?;
    assert_eq!(kafka.tool("TopicCommand", &["--list"])?.trim(), "spans");
    Ok(())
}
