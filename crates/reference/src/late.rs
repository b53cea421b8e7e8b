//! Late records: spans that a store with a lookback holds apart from their traces.

use std::collections::BTreeMap;
use std::io::BufRead;

use anyhow::{Context, Result};

use crate::line::{Digest, TraceId};
use crate::printed::{Printed, for_each_entry};
use crate::{Flaw, Input, Report};

/// All late records of a store.
#[derive(Default)]
pub(crate) struct Late {
    by_trace: BTreeMap<TraceId, Vec<Vec<Digest>>>,
    /// Entries that are not the spans of one trace, followed by an empty line.
    malformed: u64,
}

impl Late {
    /// Reads the output of `etg cat --format items --late`.
    pub fn read(input: Input, records: impl BufRead) -> Result<Self> {
        let mut late = Self::default();
        let is_framed = for_each_entry(input, records, None, |printed| match printed {
            Printed { id: Some(id), digests, foreign_lines: 0, .. } => {
                late.by_trace.entry(id).or_default().push(digests);
            }
            _ => late.malformed += 1,
        });
        late.malformed += u64::from(!is_framed.context("cannot read the late records")?);
        Ok(late)
    }

    pub fn of(&self, id: TraceId) -> &[Vec<Digest>] {
        self.by_trace.get(&id).map_or(&[], Vec::as_slice)
    }

    /// Counts the records in `report`, and reports those of traces that `is_healthy`.
    pub fn add_to(&self, report: &mut Report, is_healthy: impl Fn(&TraceId) -> bool) {
        for (id, records) in &self.by_trace {
            report.late_records += records.len() as u64;
            report.late_spans += records.iter().map(|record| record.len() as u64).sum::<u64>();
            if is_healthy(id) {
                report.add(Flaw::Healthy, || format!("trace {id} has a late record, but no error"));
            }
        }
        for _ in 0..self.malformed {
            report.add(Flaw::Unframed, || "a late record is not the spans of one trace".into());
        }
    }
}
