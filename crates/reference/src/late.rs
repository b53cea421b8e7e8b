//! Late records: spans that a store with a lookback holds apart from their traces.

use std::collections::BTreeMap;
use std::io::BufRead;

use anyhow::{Context, Result};

use crate::check::{Printed, for_each_entry};
use crate::line::{Digest, TraceId};
use crate::{Expected, Flaw, Report};

/// All late records of a store.
#[derive(Default)]
pub(crate) struct Late {
    by_trace: BTreeMap<TraceId, Vec<Vec<Digest>>>,
    /// Entries that are not the spans of one trace, followed by an empty line.
    malformed: u64,
}

impl Expected {
    /// Expects a store with a lookback, given the bytes of `etg cat --format items --late`. A trace
    /// and its late records must then hold all its spans together, each of them once.
    pub fn with_late_records(mut self, records: impl BufRead) -> Result<Self> {
        let mut late = Late::default();
        let is_framed = for_each_entry(self.input(), records, None, |printed| match printed {
            Printed { id: Some(id), digests, strangers: 0, .. } => {
                late.by_trace.entry(id).or_default().push(digests);
            }
            _ => late.malformed += 1,
        });
        late.malformed += u64::from(!is_framed.context("cannot read the late records")?);
        self.late = Some(late);
        Ok(self)
    }
}

impl Late {
    pub fn of(&self, id: TraceId) -> &[Vec<Digest>] {
        self.by_trace.get(&id).map_or(&[], Vec::as_slice)
    }

    /// Counts the records, and blames those that no trace will answer for.
    pub fn add_to(&self, report: &mut Report, expected: &Expected) {
        for (id, records) in &self.by_trace {
            report.late_records += records.len() as u64;
            report.late_spans += records.iter().map(|record| record.len() as u64).sum::<u64>();
            if !expected.indexes.contains_key(id) {
                report.add(Flaw::Healthy, || format!("trace {id} has a late record, but no error"));
            }
        }
        for _ in 0..self.malformed {
            report.add(Flaw::Unframed, || "a late record is not the spans of one trace".into());
        }
    }
}
