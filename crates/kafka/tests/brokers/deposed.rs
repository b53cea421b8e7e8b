//! A broker that has lost the controller. It never hears that it was deposed, and goes on answering.

use etg_harness::{Kafka, KafkaOptions, Signal, send_signal};
use etg_kafka::{Ending, Properties};
use etg_source::{BlockReader, SourceError};
use etg_stream::Cursor;
use rdkafka::metadata::MetadataPartition;
use rdkafka::producer::{BaseRecord, Producer};

use crate::{
    PATIENCE, Site, TOPIC, answer, client_of, end, ends, index, interval, only_if, reader_of, send,
};

impl Site {
    /// Three brokers, which take turns to lead the partitions.
    fn separable(partitions: u32) -> Self {
        let options = KafkaOptions { brokers: 3, is_separable: true, ..KafkaOptions::default() };
        Self::with(partitions, &options)
    }

    /// Waits until every broker that is in touch says so of every partition.
    async fn await_partitions(&self, holds: impl Fn(&MetadataPartition) -> bool) {
        for broker in self.kafka.bootstrap_in_touch().split(',') {
            self.await_partitions_at(broker, &holds).await;
        }
    }

    async fn await_partitions_at(&self, broker: &str, holds: impl Fn(&MetadataPartition) -> bool) {
        answer(async || {
            // A new one each time, as an old one may have taken to the broker that is cut off.
            let producer = self.producer(&[("bootstrap.servers", broker)]);
            let metadata = producer.client().fetch_metadata(Some(TOPIC), PATIENCE);
            only_if(metadata.is_ok_and(|it| it.topics()[0].partitions().iter().all(&holds)))
        })
        .await;
    }

    async fn depose_first(&mut self) {
        self.kafka.cut_off_first();
        self.await_partitions(|it| it.leader() > 0 && !it.isr().contains(&0)).await;
    }

    /// Gives the only partition to these brokers.
    async fn move_partition(&self, replicas: &[i32]) {
        let partition = serde_json::json!({"topic": TOPIC, "partition": 0, "replicas": replicas});
        let order = serde_json::json!({"version": 1, "partitions": [partition]});
        let arguments = ["--execute", "--reassignment-json-file"];
        self.tool_with_file("reassign.ReassignPartitionsCommand", &arguments, &order);
        self.await_partitions(|it| it.replicas() == replicas && it.isr().len() == replicas.len())
            .await;
    }

    /// The first answer of a new reader, whose only bootstrap broker is the deposed one.
    async fn first_answer<T>(
        &self,
        ask: impl AsyncFn(&BlockReader) -> Result<T, SourceError>,
    ) -> T {
        let id = answer(async || Ok(self.client().describe().await?)).await.id;
        let bootstrap = self.kafka.bootstrap();
        let client = client_of(bootstrap.split(',').next().unwrap(), &Properties::default());
        let reader = reader_of(client, id, Ending::Never);
        answer(async || ask(&reader).await).await
    }
}

/// Which collector is asked what is a matter of chance. So here each question gets a new reader.
#[tokio::test]
async fn whatever_a_reader_is_asked_first_it_gets_right_in_the_end_and_never_wrong() {
    let mut site = Site::separable(3);
    send(&site.producer(&[]), 0..3, 0..1);
    site.depose_first().await;
    site.kafka.tool("TopicCommand", &["--alter", "--topic", TOPIC, "--partitions", "4"]).unwrap();
    send(&site.producer(&[]), 0..4, 1..2);

    assert_eq!(site.first_answer(async |reader| ends(reader, 0).await).await.stream_count, 4);
    for stream in 0..3 {
        assert_eq!(site.first_answer(async |reader| end(reader, stream).await).await.offset, 2);
        let read = async |from| {
            site.first_answer(async |reader| index(reader, interval(stream, from, 2)).await).await.0
        };
        let block = read(Cursor::at(0)).await;
        assert_eq!(block.counts.positions, 2);
        // From beyond the end of the old leader's log, which must not pass for one that has shrunk.
        assert_eq!(read(block.end).await.end, block.end);
        site.first_answer(async |reader| reader.index_again(block).await).await;
    }
}

/// The old leader names a follower that no longer has the partition.
#[tokio::test]
async fn a_partition_that_has_moved_to_other_brokers_is_found() {
    let mut site = Site::separable(1);
    site.kafka.configure("--topic", TOPIC, "min.insync.replicas=1").unwrap();
    site.move_partition(&[0]).await;
    site.move_partition(&[0, 1]).await;
    send(&site.producer(&[]), 0..1, 0..1);
    site.depose_first().await;
    site.move_partition(&[2]).await;
    send(&site.producer(&[]), 0..1, 1..2);
    assert_eq!(site.first_answer(async |reader| end(reader, 0).await).await.offset, 2);
}

#[tokio::test]
async fn a_reader_that_knew_the_old_leader_sees_no_shrunken_log_and_no_old_end() {
    let mut site = Site::separable(3);
    send(&site.producer(&[]), 0..3, 0..1);
    let reader = site.open(Ending::Never).await;
    answer(async || only_if(ends(&reader, 3).await?.ends.iter().all(Result::is_ok))).await;
    site.depose_first().await;
    send(&site.producer(&[]), 0..3, 1..3);
    for stream in 0..3 {
        let rest = answer(async || index(&reader, interval(stream, Cursor::at(2), 3)).await).await;
        assert_eq!(rest.0.counts.positions, 1);
        assert_eq!(answer(async || end(&reader, stream).await).await.offset, 3);
    }
}

/// The old leader takes a record that no follower will fetch. With `acks=all` its producer would be stuck.
#[tokio::test]
async fn a_partition_has_no_end_while_writes_hang_at_its_old_leader() {
    let options = KafkaOptions { brokers: 3, is_separable: true, ..KafkaOptions::default() };
    let mut site = Site { kafka: Kafka::start_with(&options).unwrap() };
    let create = ["--create", "--topic", TOPIC, "--replica-assignment", "0:1:2"];
    site.kafka.tool("TopicCommand", &create).unwrap();
    send(&site.producer(&[]), 0..1, 0..1);
    let reader = site.open(Ending::Never).await;
    assert_eq!(answer(async || end(&reader, 0).await).await.offset, 1);
    site.depose_first().await;
    assert_eq!(answer(async || end(&reader, 0).await).await.offset, 1, "nothing hangs yet");

    let bootstrap = site.kafka.bootstrap();
    let deposed = bootstrap.split(',').next().unwrap();
    let sees_the_hang = async |reader: &BlockReader| {
        let reason = end(reader, 0).await.err().map(|it| it.to_string());
        only_if(reason.is_some_and(|it| it.contains(&format!("hang at broker {deposed}"))))
    };
    let settings = [("bootstrap.servers", deposed), ("enable.idempotence", "false"), ("acks", "1")];
    answer(async || {
        // A new one each time, as an old one may have heard of the new leader.
        let producer = site.producer(&settings);
        producer.send(BaseRecord::<(), _>::to(TOPIC).partition(0).payload("x")).unwrap();
        producer.flush(PATIENCE).unwrap();
        sees_the_hang(&reader).await
    })
    .await;

    // To one that starts now, no metadata names the old leader.
    let client = client_of(&site.kafka.bootstrap_in_touch(), &Properties::default());
    let id = answer(async || Ok(client.describe().await?)).await.id;
    let new_reader = reader_of(client, id, Ending::Never);
    answer(async || sees_the_hang(&new_reader).await).await;

    site.kafka.kill(0);
    answer(async || end(&reader, 0).await).await;
}

async fn sees_hang(reader: &BlockReader) -> Result<(), SourceError> {
    let end = end(reader, 0).await;
    only_if(matches!(end, Err(SourceError::WritesHang(it)) if it.contains("hang at broker")))
}

/// Spans can be stuck behind that write, on their producer's connection.
#[tokio::test]
async fn nor_while_a_write_to_another_topic_hangs_there_even_if_it_is_paused_or_loses_the_partition()
 {
    let options = KafkaOptions { brokers: 3, is_separable: true, ..KafkaOptions::default() };
    let mut site = Site { kafka: Kafka::start_with(&options).unwrap() };
    for topic in [TOPIC, "other"] {
        let create = ["--create", "--topic", topic, "--replica-assignment", "0:1:2"];
        site.kafka.tool("TopicCommand", &create).unwrap();
    }
    let bootstrap = site.kafka.bootstrap();
    let deposed = bootstrap.split(',').next().unwrap();
    let write_to_other = |site: &Site| {
        let settings =
            [("bootstrap.servers", deposed), ("enable.idempotence", "false"), ("acks", "1")];
        let producer = site.producer(&settings);
        producer.send(BaseRecord::<(), _>::to("other").partition(0).payload("x")).unwrap();
        producer.flush(PATIENCE).unwrap();
    };
    write_to_other(&site);
    send(&site.producer(&[]), 0..1, 0..1);
    let reader = site.open(Ending::Never).await;
    site.depose_first().await;
    answer(async || {
        write_to_other(&site);
        sees_hang(&reader).await
    })
    .await;

    let pid = site.kafka.pids()[0];
    send_signal(pid, Signal::STOP);
    let while_paused = [end(&reader, 0).await, end(&reader, 0).await];
    send_signal(pid, Signal::CONT);
    assert!(while_paused.iter().all(Result::is_err), "a pause hides the write");

    site.move_partition(&[1, 2]).await;
    for _ in 0..10 {
        end(&reader, 0).await.expect_err("a move hides the write");
    }
    site.kafka.kill(0);
    answer(async || end(&reader, 0).await).await;
}

#[tokio::test]
async fn nor_while_topics_are_hidden_in_which_writes_may_hang_there() {
    let properties = "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        allow.everyone.if.no.acl.found=true";
    let (properties, default) = (properties.into(), KafkaOptions::default());
    let options = KafkaOptions { brokers: 3, is_separable: true, properties, ..default };
    let mut site = Site { kafka: Kafka::start_with(&options).unwrap() };
    let hide = "--add --deny-principal User:* --topic __etg --resource-pattern-type prefixed";
    site.kafka.tool("AclCommand", &Vec::from_iter(hide.split(' '))).unwrap();
    let create = ["--create", "--topic", TOPIC, "--replica-assignment", "0:1:2"];
    site.kafka.tool("TopicCommand", &create).unwrap();
    send(&site.producer(&[]), 0..1, 0..1);
    let reader = site.open(Ending::Never).await;
    assert_eq!(answer(async || end(&reader, 0).await).await.offset, 1);
    site.depose_first().await;
    answer(async || sees_hang(&reader).await).await;
}

/// The old leader never hears that fewer replicas in sync will do, and has no record beyond its high watermark.
#[tokio::test]
async fn nor_while_its_old_leader_refuses_writes() {
    let options = KafkaOptions { brokers: 3, is_separable: true, ..KafkaOptions::default() };
    let mut site = Site { kafka: Kafka::start_with(&options).unwrap() };
    let create = ["--create", "--topic", TOPIC, "--replica-assignment", "0:1:2"];
    site.kafka.tool("TopicCommand", &create).unwrap();
    send(&site.producer(&[]), 0..1, 0..1);
    site.kafka.configure("--topic", TOPIC, "min.insync.replicas=3").unwrap();
    let reader = site.open(Ending::Never).await;
    site.kafka.kill(1);
    let bootstrap = site.kafka.bootstrap();
    site.await_partitions_at(bootstrap.split(',').next().unwrap(), |it| it.isr().len() == 2).await;
    site.kafka.cut_off_first();
    site.kafka.restart().unwrap();
    site.await_partitions(|it| it.leader() > 0 && !it.isr().contains(&0)).await;
    site.kafka.configure("--topic", TOPIC, "min.insync.replicas=1").unwrap();
    answer(async || sees_hang(&reader).await).await;

    site.kafka.kill(0);
    answer(async || end(&reader, 0).await).await;
}

/// The two confirm each other, and are a majority of the brokers. A producer that asks the third finds no leader and
/// is stuck, so the partition must not pass for idle.
#[tokio::test]
async fn a_partition_has_no_end_while_all_its_replicas_are_cut_off_together() {
    let mut site = Site::separable(1);
    site.move_partition(&[0, 1]).await;
    send(&site.producer(&[]), 0..1, 0..1);
    let id = answer(async || Ok(site.client().describe().await?)).await.id;
    let bootstrap = site.kafka.bootstrap();
    let (replicas, _) = bootstrap.rsplit_once(',').unwrap();
    let new_reader =
        || reader_of(client_of(replicas, &Properties::default()), id.clone(), Ending::Never);
    let old_reader = new_reader();
    assert_eq!(answer(async || end(&old_reader, 0).await).await.offset, 1);

    (0..2).for_each(|broker| site.kafka.cut_off(broker));
    site.await_partitions(|it| it.leader() < 0).await;
    for _ in 0..20 {
        end(&new_reader(), 0).await.expect_err("a partition without a leader seems idle");
    }
    // Nor may they be believed when the only broker that knows better is out of reach.
    site.kafka.kill(2);
    for reader in [&old_reader, &new_reader()] {
        end(reader, 0).await.expect_err("a partition without a leader seems idle");
    }
}

/// As with ZooKeeper, or while the controller is down.
#[tokio::test]
async fn brokers_that_show_no_news_from_the_controller_are_believed_if_all_of_them_answer() {
    let properties = "metadata.max.idle.interval.ms=0".into();
    let site = Site::with(1, &KafkaOptions { brokers: 3, properties, ..KafkaOptions::default() });
    send(&site.producer(&[]), 0..1, 0..1);
    let reader = site.open(Ending::Never).await;
    assert_eq!(answer(async || end(&reader, 0).await).await.offset, 1);
}

#[tokio::test]
async fn a_broker_that_hears_from_the_controller_is_believed_without_all_others() {
    let properties = "broker.session.timeout.ms=600000".into();
    let default = KafkaOptions::default();
    let options = KafkaOptions { brokers: 3, is_separable: true, properties, ..default };
    let mut site = Site::with(1, &options);
    site.move_partition(&[1, 2]).await;
    site.kafka.kill(0);
    let reader = site.open(Ending::Never).await;
    assert_eq!(answer(async || end(&reader, 0).await).await.offset, 0);
}
