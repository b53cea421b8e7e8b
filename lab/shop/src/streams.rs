//! The streams that `etg` reads during a run: a Kafka topic, or a folder of files.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use etg_harness::{Daemon, Kafka, free_port, start_otelcol};
use etg_traffic::{Encoding, Partition};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use prost::Message as _;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::{ClientConfig, Message as _, Offset, TopicPartitionList};

use crate::capture::{self, Batch};

const TOPIC: &str = "otlp_spans";
const STREAMS: usize = 4;
const RECORD_BYTES_MAX: &str = "16777216";
const KAFKA_PATIENCE: Duration = Duration::from_secs(60);

/// Streams of OTLP requests that `etg up` can follow.
pub trait Streams {
    /// The flags that make `etg up` follow these streams.
    fn flags(&self) -> Vec<String>;
    /// Writes a request to the stream whose turn it is. When this returns, `etg` can read it.
    fn append(&mut self, request: &ExportTraceServiceRequest) -> Result<()>;
    /// Ends the streams, so that `etg up` outputs all that it still has, and exits.
    fn end(&self) -> Result<()>;
}

/// A topic on a Kafka broker of its own, which stamps each record with the time of its arrival.
pub struct Topic {
    senders: Vec<Partition>,
    consumer: BaseConsumer,
    appended: usize,
    stop_file: PathBuf,
    /// Last, so that the broker outlives its clients.
    kafka: Kafka,
}

impl Topic {
    pub fn create(folder: &Path) -> Result<Self> {
        let kafka = Kafka::start()?;
        let size = format!("max.message.bytes={RECORD_BYTES_MAX}");
        kafka.create_topic(
            TOPIC,
            STREAMS as u32,
            &["message.timestamp.type=LogAppendTime", &size],
        )?;
        let mut config = ClientConfig::new();
        config
            .set("bootstrap.servers", kafka.bootstrap())
            .set("message.max.bytes", RECORD_BYTES_MAX);
        let mut topic = etg_traffic::Topic { config: config.clone(), name: TOPIC.into() };
        let timeout_ms = KAFKA_PATIENCE.as_millis().to_string();
        topic.config.set("linger.ms", "5").set("message.timeout.ms", timeout_ms);
        let senders = topic.partitions(STREAMS, Encoding::OtlpProto)?;
        let consumer: BaseConsumer =
            config.set("group.id", "shop").set("enable.auto.commit", "false").create()?;
        let mut partitions = TopicPartitionList::new();
        for partition in 0..STREAMS as i32 {
            partitions.add_partition_offset(TOPIC, partition, Offset::Beginning)?;
        }
        consumer.assign(&partitions)?;
        Ok(Self { senders, consumer, appended: 0, stop_file: folder.join("stop"), kafka })
    }

    /// Starts an OpenTelemetry Collector that writes to the topic, with the `batch` processor that
    /// most deployments have. Returns it with its endpoint for OTLP over HTTP.
    pub fn start_collector(&self, folder: &Path) -> Result<(Daemon, String)> {
        let (port, brokers) = (free_port()?, self.kafka.bootstrap());
        let config = format!(
            r#"
            receivers:
              otlp:
                protocols:
                  http: {{endpoint: "127.0.0.1:{port}"}}
            processors:
              batch:
            exporters:
              kafka:
                brokers: ["{brokers}"]
                traces: {{topic: {TOPIC}}}
                producer: {{required_acks: all, compression: lz4, max_message_bytes: {RECORD_BYTES_MAX}}}
                retry_on_failure: {{initial_interval: 200ms, max_interval: 1s, max_elapsed_time: 0}}
                sending_queue: {{block_on_overflow: true}}
            service:
              pipelines:
                traces: {{receivers: [otlp], processors: [batch], exporters: [kafka]}}
              telemetry: {{metrics: {{level: none}}}}
            "#
        );
        Ok((start_otelcol(&config, &folder.join("otelcol"))?, format!("http://127.0.0.1:{port}")))
    }

    /// Reads on until no record has come for a moment. Only each partition's records are in order.
    pub fn read_new(&self) -> Result<Vec<Batch>> {
        let mut batches = Vec::new();
        while let Some(message) = self.consumer.poll(Duration::from_millis(200)) {
            let message = message?;
            let milliseconds =
                message.timestamp().to_millis().context("a record has no timestamp")?;
            batches.push(Batch {
                arrival: Duration::from_millis(milliseconds.try_into()?),
                request: ExportTraceServiceRequest::decode(message.payload().unwrap_or_default())?,
            });
        }
        Ok(batches)
    }
}

impl Streams for Topic {
    fn flags(&self) -> Vec<String> {
        let streams = format!("--streams=kafka://{}/{TOPIC}", self.kafka.bootstrap());
        vec![streams, format!("--stop-file={}", self.stop_file.display())]
    }

    fn append(&mut self, request: &ExportTraceServiceRequest) -> Result<()> {
        let sender = &self.senders[self.appended % STREAMS];
        sender.enqueue(&request.encode_to_vec())?;
        self.appended += 1;
        sender.flush()
    }

    fn end(&self) -> Result<()> {
        Ok(fs::write(&self.stop_file, "")?)
    }
}

/// A folder of growing files.
pub struct Files {
    folder: PathBuf,
    files: Vec<File>,
    appended: usize,
}

impl Files {
    pub fn create(folder: &Path) -> Result<Self> {
        let folder = folder.join("streams");
        fs::create_dir(&folder)?;
        let files = (0..STREAMS).map(|number| File::create(folder.join(format!("{number}.log"))));
        Ok(Self { files: files.collect::<Result<_, _>>()?, folder, appended: 0 })
    }
}

impl Streams for Files {
    fn flags(&self) -> Vec<String> {
        let streams = format!("--streams={}", self.folder.display());
        vec![streams, "--input=otlp-proto".into(), "--follow".into()]
    }

    fn append(&mut self, request: &ExportTraceServiceRequest) -> Result<()> {
        self.files[self.appended % STREAMS].write_all(&capture::with_length(request)?)?;
        self.appended += 1;
        Ok(())
    }

    fn end(&self) -> Result<()> {
        let end = |number| fs::write(self.folder.join(format!("{number}.log.done")), "");
        Ok((0..STREAMS).try_for_each(end)?)
    }
}
