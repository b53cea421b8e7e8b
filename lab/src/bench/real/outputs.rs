//! Follows every place at which traces arrive, and has the one judge compare each with what was sent.

use std::cmp::Reverse;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use etg_harness::Etg;
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use super::backend::Backend;
use super::flags::Place;
use super::ledger::Expected;
use super::page::Prober;
use super::reader::{self, Printed, Reader};
use super::up::end_of;
use super::verdict::{Output, Verdict, judge};
use super::walk::TraceId;

/// A place that lacks spans when the run ends, and has gained some within this time, is only behind.
const PROGRESS_AGE_MAX: Duration = Duration::from_secs(10);

pub struct Outputs {
    etg: Etg,
    folder: PathBuf,
    opening: Instant,
    pub reader: Option<Reader>,
    /// It starts last, so as not to compete with the cluster.
    late_reader: Option<Reader>,
    pub backend: Option<Backend>,
    pub prober: Option<Prober>,
}

/// All that has arrived at one place.
#[derive(Deserialize, Serialize)]
pub struct Arrived {
    pub place: Place,
    /// What must arrive, if that is not every failing trace.
    sample: Option<Expected>,
    pub traces: Vec<Printed>,
    pub late_records: Vec<Printed>,
    pub marked: Vec<TraceId>,
    /// The reason of the first mark on a trace that is not endless.
    pub first_mark: Option<String>,
    /// Those that an exporter has sent again, as it may.
    pub repeated_spans: u64,
}

/// The same with the judge's verdict.
pub struct Delivery<'a> {
    pub arrived: &'a Arrived,
    pub expected_traces: usize,
    pub verdict: Verdict,
    /// Spans were still arriving when the run ended.
    pub is_under_way: bool,
}

/// What one machine has sent to each place, less what has arrived on it. Only the sum over all machines means anything.
#[derive(Deserialize, Serialize)]
pub struct Lack {
    pub traces_at_store: i64,
    /// At each place.
    pub spans: [i64; 3],
}

impl Arrived {
    fn new(place: Place, traces: Vec<Printed>, marked: Vec<TraceId>) -> Self {
        let (sample, late_records, first_mark, repeated_spans) = Default::default();
        Self { place, sample, traces, late_records, marked, first_mark, repeated_spans }
    }

    /// Adds what another machine's backend has got. An exporter that takes a share over may send a trace again, so of
    /// two copies, the larger counts, or else the earlier.
    pub fn add(&mut self, other: Self) {
        self.traces.extend(other.traces);
        self.marked.extend(other.marked);
        self.repeated_spans += other.repeated_spans + spans_in(&self.traces);
        self.traces.sort_by_key(|it| (it.trace_id, Reverse(it.digest.spans), it.at));
        self.traces.dedup_by(|copy, kept| {
            copy.trace_id == kept.trace_id
                && (copy.digest == kept.digest || copy.digest.spans < kept.digest.spans)
        });
        self.repeated_spans -= spans_in(&self.traces);
    }

    /// `end` is that of the run.
    pub fn judge(
        &self,
        expected: &Expected,
        endless: &HashSet<TraceId>,
        end: Duration,
    ) -> Delivery<'_> {
        let Self { sample, traces, late_records, marked, .. } = self;
        let expected = sample.as_ref().unwrap_or(expected);
        Delivery {
            arrived: self,
            expected_traces: expected.len(),
            verdict: judge(expected, endless, Output { traces, late_records, marked }),
            is_under_way: traces.iter().any(|it| it.at + PROGRESS_AGE_MAX > end),
        }
    }
}

impl Outputs {
    /// Follows nothing yet. The logs of `etg cat` go to `folder`.
    pub fn new(etg: Etg, folder: &Path, opening: Instant) -> Self {
        let (reader, late_reader, backend, prober) = Default::default();
        Self { etg, folder: folder.into(), opening, reader, late_reader, backend, prober }
    }

    pub fn follow_store(&mut self) -> Result<&Reader> {
        Ok(self.reader.insert(Reader::start(&self.etg, &[], &self.reader_log(), self.opening)?))
    }

    pub fn follow_late_records(&mut self) -> Result<()> {
        let log = self.folder.join("late-reader.log");
        let start = |_| Reader::start(&self.etg, &["--late"], &log, self.opening);
        self.late_reader = self.reader.as_ref().map(start).transpose()?;
        Ok(())
    }

    pub fn poll(&mut self) -> Result<()> {
        self.prober.iter_mut().for_each(Prober::poll);
        self.late_reader.iter_mut().try_for_each(Reader::poll)?;
        self.reader
            .iter_mut()
            .try_for_each(Reader::poll)
            .with_context(|| end_of(&self.reader_log()))
    }

    /// This machine has sent so many failing `traces`, with so many `spans`.
    pub fn lack(&self, traces: usize, spans: u64, reads_at: impl Fn(Place) -> bool) -> Lack {
        let lack = |place, sent: u64, arrived: u64| {
            if reads_at(place) { sent as i64 - arrived as i64 } else { 0 }
        };
        let printed = self.reader.as_ref().map_or(0, |reader| reader.printed.len());
        let at_store = self.reader.iter().chain(&self.late_reader).flat_map(|it| &it.printed);
        let at_backend = self.backend.as_ref().map_or(0, |it| it.received.lock().unwrap().spans);
        let at_page = self.prober.as_ref().map_or(0, |prober| {
            let sample = prober.expected();
            lack(
                Place::Page,
                sample.values().map(|it| it.digest.spans).sum(),
                spans_in(&prober.found(&sample)),
            )
        });
        Lack {
            traces_at_store: lack(Place::Store, traces as u64, printed as u64),
            spans: [
                lack(Place::Store, spans, spans_in(at_store)),
                lack(Place::Backend, spans, at_backend),
                at_page,
            ],
        }
    }

    /// In the order of the places.
    pub fn finish(self, endless: &HashSet<TraceId>) -> Result<Vec<Arrived>> {
        let (mut all, reader_log) = (Vec::new(), self.reader_log());
        if let Some((reader, late_reader)) = self.reader.zip(self.late_reader) {
            let log = fs::read_to_string(reader_log)?;
            let marked = reader::marks(&log).map(|(id, _)| id).collect();
            let first_mark =
                reader::marks(&log).find(|it| !endless.contains(&it.0)).map(|it| it.1.into());
            let arrived = Arrived::new(Place::Store, reader.printed, marked);
            all.push(Arrived { first_mark, late_records: late_reader.printed, ..arrived });
        }
        if let Some(backend) = self.backend {
            let received = std::mem::take(&mut *backend.received.lock().unwrap());
            let arrived =
                Arrived::new(Place::Backend, received.traces(self.opening), received.marked());
            all.push(Arrived { repeated_spans: received.repeated_spans, ..arrived });
        }
        if let Some(prober) = self.prober {
            let sample = prober.expected();
            let arrived = Arrived::new(Place::Page, prober.found(&sample), Vec::new());
            all.push(Arrived { sample: Some(sample), ..arrived });
        }
        Ok(all)
    }

    fn reader_log(&self) -> PathBuf {
        self.folder.join("reader.log")
    }
}

fn spans_in<'a>(traces: impl IntoIterator<Item = &'a Printed>) -> u64 {
    traces.into_iter().map(|it| it.digest.spans).sum()
}
