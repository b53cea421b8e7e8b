//! Follows every place at which traces arrive, and has the one judge compare each with what was sent.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use etg_harness::Etg;
use foldhash::HashSet;

use super::backend::Backend;
use super::flags::Place;
use super::judge::{Output, Verdict, judge};
use super::ledger::Expected;
use super::page::Prober;
use super::reader::{self, Printed, Reader};
use super::up::end_of;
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
pub struct Delivery {
    pub place: Place,
    pub expected_traces: usize,
    pub traces: Vec<Printed>,
    pub late_records: Vec<Printed>,
    pub marked: Vec<TraceId>,
    pub verdict: Verdict,
    /// The reason of the first mark on a trace that is not endless.
    pub first_mark: Option<String>,
    /// Those that an exporter has sent again, as it may.
    pub repeated_spans: u64,
    /// Spans were still arriving when the run ended.
    pub is_under_way: bool,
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

    pub fn store_lacks_traces(&self, expected: &Expected) -> bool {
        self.reader.as_ref().is_some_and(|reader| reader.printed.len() < expected.len())
    }

    /// Whether some place has fewer than the `spans` of all failing traces, or of its sample.
    pub fn lacks_spans(&self, spans: u64) -> bool {
        let in_store = self.reader.iter().chain(&self.late_reader).flat_map(|it| &it.printed);
        let page_lacks = |prober: &Prober| {
            let expected = prober.expected();
            spans_in(&prober.found(&expected)) < expected.values().map(|it| it.digest.spans).sum()
        };
        self.reader.is_some() && spans_in(in_store) < spans
            || self.backend.as_ref().is_some_and(|it| it.received.lock().unwrap().spans < spans)
            || self.prober.as_ref().is_some_and(page_lacks)
    }

    pub fn judge(self, expected: &Expected, endless: &HashSet<TraceId>) -> Result<Vec<Delivery>> {
        let (end, reader_log) = (self.opening.elapsed(), self.reader_log());
        let judged = |place,
                      expected: &Expected,
                      traces: Vec<Printed>,
                      late_records: Vec<_>,
                      marked: Vec<_>| Delivery {
            place,
            expected_traces: expected.len(),
            verdict: judge(
                expected,
                endless,
                Output { traces: &traces, late_records: &late_records, marked: &marked },
            ),
            is_under_way: traces.iter().any(|it| it.at + PROGRESS_AGE_MAX > end),
            traces,
            late_records,
            marked,
            first_mark: None,
            repeated_spans: 0,
        };
        let mut deliveries = Vec::new();
        if let Some((reader, late_reader)) = self.reader.zip(self.late_reader) {
            let log = fs::read_to_string(reader_log)?;
            let marked = reader::marks(&log).map(|(id, _)| id).collect();
            let first_mark =
                reader::marks(&log).find(|it| !endless.contains(&it.0)).map(|it| it.1.into());
            let delivery =
                judged(Place::Store, expected, reader.printed, late_reader.printed, marked);
            deliveries.push(Delivery { first_mark, ..delivery });
        }
        if let Some(backend) = self.backend {
            let received = std::mem::take(&mut *backend.received.lock().unwrap());
            let (traces, marked) = (received.traces(self.opening), received.marked());
            let delivery = judged(Place::Backend, expected, traces, Vec::new(), marked);
            deliveries.push(Delivery { repeated_spans: received.repeated_spans, ..delivery });
        }
        if let Some(prober) = self.prober {
            let expected = prober.expected();
            deliveries.push(judged(
                Place::Page,
                &expected,
                prober.found(&expected),
                Vec::new(),
                Vec::new(),
            ));
        }
        Ok(deliveries)
    }

    fn reader_log(&self) -> PathBuf {
        self.folder.join("reader.log")
    }
}

fn spans_in<'a>(traces: impl IntoIterator<Item = &'a Printed>) -> u64 {
    traces.into_iter().map(|it| it.digest.spans).sum()
}
