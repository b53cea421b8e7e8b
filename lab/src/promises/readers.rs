//! The two exporters, which are killed again and again, and the query API.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use etg_harness::{Process, Signal, free_address, wait_until};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::KafkaError;
use rdkafka::{Message, Offset, TopicPartitionList};

use super::oracle::{Output, by_id};
use super::otlp;
use super::site::Site;

const TOPIC: &str = "exported";
const PARTITIONS: usize = 3;
type Spans = BTreeSet<(String, Vec<u8>)>;

pub struct Readers<'a> {
    site: &'a Site,
    receiver: String,
    received: Arc<Mutex<Spans>>,
    /// Two to Kafka, then one to the OTLP receiver.
    exporters: Vec<Process>,
    query: (Process, String),
}

impl<'a> Readers<'a> {
    pub fn start(site: &'a Site) -> Result<Self> {
        site.create_topic(TOPIC, PARTITIONS)?;
        let (receiver, addr) = (free_address()?, free_address()?);
        let server = tiny_http::Server::http(&receiver).map_err(|error| anyhow!(error))?;
        let received = Arc::new(Mutex::new(Spans::new()));
        let kept = received.clone();
        std::thread::spawn(move || {
            for (n, mut request) in server.incoming_requests().enumerate() {
                let mut body = Vec::new();
                let taken = request.as_reader().read_to_end(&mut body).is_ok() && n % 5 != 0;
                if taken {
                    kept.lock().unwrap().extend(otlp::decode(&body).unwrap_or_default());
                }
                request.respond(tiny_http::Response::empty(if taken { 200 } else { 503 })).ok();
            }
        });
        let query = Process::spawn(
            "etg query",
            site.etg
                .command(&["query", "--listen", &addr])?
                .stdout(Stdio::null())
                .arg("--index")
                .arg(site.dir.join("index")),
        )?;
        let mut readers =
            Readers { site, receiver, received, exporters: Vec::new(), query: (query, addr) };
        readers.exporters = (0..3).map(|n| readers.exporter(n)).collect::<Result<_>>()?;
        Ok(readers)
    }

    fn exporter(&self, n: usize) -> Result<Process> {
        Process::spawn(
            "etg export",
            &mut match n {
                2 => self.site.etg.command(&[
                    "export",
                    "otlp",
                    "--protocol=http",
                    "--to",
                    &format!("http://{}", self.receiver),
                ])?,
                _ => self.site.etg.command(&[
                    "export",
                    "kafka",
                    "--to",
                    &format!("kafka://{}/{TOPIC}", self.site.kafka()?.borrow().bootstrap()),
                ])?,
            },
        )
    }

    /// A pause is long enough for the spare to take over.
    pub fn strike(&mut self, rng: &mut fastrand::Rng) -> Result<()> {
        let n = rng.usize(..self.exporters.len());
        if rng.u8(..4) == 0 {
            self.exporters[n].pause(Duration::from_secs(7));
            return Ok(());
        }
        self.exporters[n].signal(Signal::KILL);
        self.exporters[n] = self.exporter(n)?;
        Ok(())
    }

    pub fn check(mut self, traces: &[Output], late: &[Output]) -> Result<Vec<String>> {
        let mut breaches = Vec::new();
        for (n, exporter) in self.exporters.iter_mut().enumerate() {
            if let Err(error) = exporter.wait_for_success(Duration::from_secs(90)) {
                breaches.push(format!("exporter {n} did not exit with 0: {error}"));
            }
        }
        let stored = [traces, late].concat();
        let spans: Spans = stored
            .iter()
            .flat_map(|output| output.spans.iter().map(|span| (output.id.clone(), span.clone())))
            .collect();
        if *self.received.lock().unwrap() != spans {
            breaches.push("the OTLP receiver's spans are not the store's".into());
        }
        if by_id(&self.consume()?) != by_id(&stored) {
            breaches.push("the exported topic's records are not the store's".into());
        }
        let listens = || TcpStream::connect(&self.query.1).is_ok();
        ensure!(wait_until(Duration::from_secs(90), listens), "etg query does not listen");
        for (id, outputs) in by_id(&stored).into_iter().filter(|(id, _)| id.ends_with('7')) {
            let mut wanted: Vec<_> =
                outputs.iter().flat_map(|output| output.spans.clone()).collect();
            wanted.sort();
            match self.ask(id) {
                Ok(spans) if spans == wanted => {}
                other => breaches.push(format!(
                    "the query API gives {:?} of {} spans for {id}",
                    other.map(|spans| spans.len()),
                    wanted.len()
                )),
            }
        }
        Ok(breaches)
    }

    fn ask(&self, id: &str) -> Result<Vec<Vec<u8>>> {
        let body = ureq::get(format!("http://{}/api/traces/{id}", self.query.1))
            .call()?
            .body_mut()
            .read_to_vec()?;
        let answer: serde_json::Value = serde_json::from_slice(&body)?;
        let spans = answer["data"][0]["spans"].as_array().context("no spans")?;
        let mut ids: Vec<Vec<u8>> =
            spans.iter().filter_map(|span| span["spanID"].as_str()).map(Into::into).collect();
        ids.sort();
        Ok(ids)
    }

    fn consume(&self) -> Result<Vec<Output>> {
        let consumer: BaseConsumer = self
            .site
            .kafka_client()?
            .set("group.id", "check")
            .set("isolation.level", "read_committed")
            .set("enable.partition.eof", "true")
            .create()?;
        let mut partitions = TopicPartitionList::new();
        for partition in 0..PARTITIONS {
            partitions.add_partition_offset(TOPIC, partition as i32, Offset::Beginning)?;
        }
        consumer.assign(&partitions)?;
        let (mut outputs, mut ended) = (Vec::new(), BTreeSet::new());
        while ended.len() < PARTITIONS {
            match consumer.poll(Duration::from_secs(30)).context("the exported topic stalls")? {
                Err(KafkaError::PartitionEOF(partition)) => drop(ended.insert(partition)),
                record => {
                    let record = record?;
                    let spans = otlp::decode(record.payload().unwrap_or_default())?
                        .into_iter()
                        .map(|(_, span)| span)
                        .collect();
                    outputs.push(Output {
                        id: String::from_utf8_lossy(record.key().unwrap_or_default()).into(),
                        spans,
                    });
                }
            }
        }
        Ok(outputs)
    }
}
