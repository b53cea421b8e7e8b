//! The shop's own record of its traces.
//!
//! A span processor in each service appends a line of JSON to one file whenever a span starts or
//! ends. The file therefore says what happened, whatever the exporters, the Collector, Kafka and
//! `etg` made of it. `services/node/record.js` and `services/python/record.py` write it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;

#[derive(Deserialize)]
struct Line {
    /// Since 1970. Records that were made by earlier versions have no times.
    #[serde(default)]
    time_ms: u64,
    pid: u32,
    trace: String,
    span: String,
    #[serde(flatten)]
    event: Event,
}

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
enum Event {
    Started,
    Ended { error: bool },
    Named { kind: String },
    JobQueued,
    JobTaken,
    Crashed,
}

/// A span that has ended.
#[derive(Clone, Copy, Debug)]
pub struct EndedSpan {
    /// When it ended, since 1970.
    pub at: Duration,
    pub is_error: bool,
    /// Whether its process crashed later, perhaps before it had exported the span.
    pub process_crashed: bool,
}

/// What the shop knows of one trace.
#[derive(Debug, Default)]
pub struct RecordedTrace {
    /// The kind of order, or `linked-consumer` for a job that started a trace of its own.
    pub kind: Option<String>,
    /// By their IDs in hexadecimal.
    pub spans: BTreeMap<String, EndedSpan>,
}

/// The shop's record, as far as it had been written when it was read.
#[derive(Debug, Default)]
pub struct Record {
    /// By their IDs in hexadecimal.
    pub traces: BTreeMap<String, RecordedTrace>,
    pub crashes: usize,
    /// Whether no span was running and no job was queued.
    pub is_idle: bool,
}

impl Record {
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).map_err(anyhow::Error::from);
        let record = text.and_then(|text| Self::parse(&text));
        record.with_context(|| format!("cannot read the shop's record {}", path.display()))
    }

    /// Where the record that belongs to a capture is kept.
    pub fn path_beside(capture: &Path) -> PathBuf {
        capture.with_extension("record.jsonl")
    }

    /// The record that belongs to a capture, if it has one.
    pub fn read_beside(capture: &Path) -> Result<Option<Self>> {
        let path = Self::path_beside(capture);
        path.exists().then(|| Self::read(&path)).transpose()
    }

    pub fn kind_of(&self, trace_id: &str) -> Option<String> {
        self.traces.get(trace_id)?.kind.clone()
    }

    fn parse(text: &str) -> Result<Self> {
        let complete_lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let lines: Vec<Line> =
            complete_lines.map(serde_json::from_str).collect::<Result<_, _>>()?;
        let crashes = lines.iter().filter(|line| matches!(line.event, Event::Crashed));
        let crashed: BTreeSet<u32> = crashes.map(|line| line.pid).collect();
        let mut traces = BTreeMap::<_, RecordedTrace>::new();
        let (mut running_spans, mut queued_jobs) = (0_i64, 0_i64);
        for Line { time_ms, pid, trace, span, event } in lines {
            let (trace, process_crashed) =
                (traces.entry(trace).or_default(), crashed.contains(&pid));
            match event {
                Event::Started => running_spans += i64::from(!process_crashed),
                Event::Ended { error } => {
                    running_spans -= i64::from(!process_crashed);
                    let at = Duration::from_millis(time_ms);
                    trace.spans.insert(span, EndedSpan { at, is_error: error, process_crashed });
                }
                Event::Named { kind } => trace.kind = Some(kind),
                Event::JobQueued => queued_jobs += 1,
                Event::JobTaken => queued_jobs -= 1,
                Event::Crashed => {}
            }
        }
        Ok(Self { traces, crashes: crashed.len(), is_idle: running_spans == 0 && queued_jobs == 0 })
    }
}
