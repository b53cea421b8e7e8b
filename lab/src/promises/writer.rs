//! Writes one stream at its pace, and records when each row entered it.

use crate::promises::{
    otlp,
    plan::{self, Plan},
    scenario::{Input, Scenario},
};
use anyhow::{Result, ensure};
use fastrand::Rng;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use std::{
    fs::File,
    io::Write,
    path::PathBuf,
    thread::sleep,
    time::{Duration, Instant},
};

pub const BROKER_TIMEOUT: Duration = Duration::from_secs(90);

/// The rows below `rows` that no earlier mark has entered the stream between the two times.
#[derive(Clone, Copy)]
pub struct Mark {
    pub rows: u64,
    pub from: Instant,
    pub to: Instant,
}

pub enum Sink {
    File(File, PathBuf),
    Kafka(BaseProducer, String),
}

pub fn write(
    scenario: &Scenario,
    plan: &Plan,
    stream: usize,
    sink: Sink,
    seed: u64,
) -> Result<Vec<Mark>> {
    let mut rng = Rng::with_seed(seed ^ (stream as u64 + 1) << 32);
    let (began, mut row, mut marks) = (Instant::now(), 0, Vec::new());
    while row < scenario.rows() {
        sleep(Duration::from_millis(if rng.u8(..100) == 0 { scenario.stall_ms } else { 10 }));
        let due = (began.elapsed().as_secs_f64() * scenario.rows_per_s() as f64) as u64;
        let due = due.min(scenario.rows()).min(row + 50_000);
        let mut records = Vec::new();
        while row < due {
            let end = if scenario.input == Input::Lines {
                due.min(row + 200)
            } else {
                scenario.rows().min(row + scenario.rows_per_record())
            };
            records.push(match scenario.input {
                Input::Lines => lines(scenario, plan, stream, row..end, &mut rng),
                _ => request(scenario, plan, stream, row..end),
            });
            row = end;
        }
        let from = Instant::now();
        match &sink {
            Sink::Kafka(producer, _) if scenario.transactions => {
                let poison = [b"f00d|1|a|0|1|s|n|h|error=1".to_vec()];
                producer.begin_transaction()?;
                send(&sink, stream, &poison, &mut rng)?;
                producer.abort_transaction(BROKER_TIMEOUT)?;
                producer.begin_transaction()?;
                send(&sink, stream, &records, &mut rng)?;
                producer.commit_transaction(BROKER_TIMEOUT)?;
            }
            _ => send(&sink, stream, &records, &mut rng)?,
        }
        marks.push(Mark { rows: row, from, to: Instant::now() });
    }
    if let Sink::File(_, done) = sink {
        File::create(done)?;
    }
    Ok(marks)
}

fn send(sink: &Sink, stream: usize, records: &[Vec<u8>], rng: &mut Rng) -> Result<()> {
    match sink {
        Sink::File(file, _) => {
            let (mut file, bytes) = (file, records.concat());
            let (head, tail) = bytes.split_at(rng.usize(..=bytes.len()));
            file.write_all(head)?;
            sleep(Duration::from_millis(2));
            file.write_all(tail)?;
        }
        Sink::Kafka(producer, topic) => {
            for record in records {
                let record =
                    BaseRecord::<(), _>::to(topic).partition(stream as i32).payload(record);
                producer.send(record).map_err(|(error, _)| error)?;
            }
            let began = Instant::now();
            while producer.in_flight_count() > 0 {
                ensure!(began.elapsed() < BROKER_TIMEOUT, "the broker takes no records");
                producer.poll(Duration::from_millis(2));
            }
        }
    }
    Ok(())
}

fn lines(
    scenario: &Scenario,
    plan: &Plan,
    stream: usize,
    rows: std::ops::Range<u64>,
    rng: &mut Rng,
) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(32 << 10);
    let mut watched = plan.rows[stream].range(rows.clone()).peekable();
    let mut recent = "1";
    for row in rows {
        if let Some((_, &(trace, span))) = watched.next_if(|(at, _)| **at == row) {
            recent = &plan.traces[trace].id;
            bytes.extend(&plan.traces[trace].spans[span].text);
        } else if rng.u16(..2_000) == 0 {
            bytes.extend(plan::malformed(recent, scenario.giants && rng.u8(..50) == 0, rng));
        } else {
            let id = (row * scenario.streams as u64 / 12).wrapping_mul(0x9e37_79b9_7f4a_7c15)
                | 0xf << 60;
            write!(bytes, "{id:x}").expect("a Vec takes all");
            bytes.extend(b"|1700000000000000|1d37a8b17db8568b|0|1259|checkout|POST /pay|10.0.3.7|http.method=GET&http.url=/seats/17&");
            bytes.extend(plan::DECOYS[rng.usize(..plan::DECOYS.len())]);
        }
        bytes.push(b'\n');
    }
    bytes
}

fn request(scenario: &Scenario, plan: &Plan, stream: usize, rows: std::ops::Range<u64>) -> Vec<u8> {
    let spans = rows.map(|row| match plan.rows[stream].get(&row) {
        Some(&(trace, span)) => {
            let (trace, span) = (&plan.traces[trace], &plan.traces[trace].spans[span]);
            let trace_id = u128::from_str_radix(&trace.id, 16).expect("the plan's IDs are hex");
            otlp::span(trace_id, span.id, span.start + 1_700_000_000_000_000_000, span.error)
        }
        None => otlp::span(0xf << 124 | u128::from(row / 2), row + 1, 1, false),
    });
    let record = otlp::encode(spans.collect(), scenario.input == Input::Json);
    match (scenario.kafka, scenario.input) {
        (true, _) => record,
        (_, Input::Json) => [&record, &b"\n"[..]].concat(),
        _ => [&(record.len() as u32).to_be_bytes()[..], &record].concat(),
    }
}
