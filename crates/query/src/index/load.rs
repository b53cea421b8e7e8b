//! Loads a trace's spans from the index's own compressed copy.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result};
use etg_core::{Doubts, Format, Rule, Rules, TraceId, WindowId};
use etg_otlp::Encoder;
use etg_store::Checkpoint;
use etg_trace::{Completeness, Decoder};

use super::reader::Reader;
use super::schema::weight;
use super::terms::Fact;

/// At most this many records (a trace and its late records) are loaded for one ID.
const RECORDS_MAX: usize = 1_000;

/// All that is known under one ID: the trace and any late records, or the snapshot of a held trace.
#[derive(Debug, Default)]
pub struct Loaded {
    /// In the order of the output. There is at least one.
    pub records: Vec<Stored>,
    /// The rules of the windows that have output it.
    error_rules: Vec<Rule>,
    weight: usize,
}

#[derive(Debug)]
pub struct Stored {
    /// Its number in the table `traces`.
    pub row: i64,
    pub checkpoint: Checkpoint,
    /// `None` for a late record.
    pub group: Option<i64>,
    is_arriving: bool,
    doubts: Doubts,
    /// `None` if the trace is of a kind that is never held.
    silent_peers: Option<Vec<String>>,
    /// The number of spans in the store. For a very large trace, `framed` holds fewer.
    pub spans: usize,
    /// Where its spans lie in their row of the table `copies`.
    pub(super) copy: Range<usize>,
    pub framed: Vec<u8>,
}

impl Stored {
    pub fn is_late(&self) -> bool {
        self.group.is_none()
    }
}

impl Loaded {
    pub fn items(&self, format: Format) -> impl Iterator<Item = &[u8]> {
        self.records.iter().flat_map(move |record| format.items(&record.framed))
    }

    /// A number that changes whenever the trace gains spans or is released.
    pub fn version(&self) -> i64 {
        self.records.last().map_or(0, |record| record.row)
    }

    pub fn completeness(&self, format: Format) -> Completeness {
        let records = || self.records.iter();
        let silent_peers = records().find_map(|record| record.silent_peers.as_deref());
        let marks = Completeness {
            is_arriving: records().any(|record| record.is_arriving),
            doubts: records().map(|record| record.doubts).fold(Doubts::default(), Doubts::and),
            is_end_inferred: silent_peers.is_some(),
            late_spans: records().filter(|it| it.is_late()).map(|it| it.spans as u64).sum(),
            open_ends: Vec::new(),
        };
        marks.with_open_ends(format, self.items(format), silent_peers.unwrap_or_default())
    }

    /// A decoder that marks errors by the rules under which the trace was output.
    pub fn decoder(&self, format: Format) -> Decoder {
        Decoder::new(format, Rules::new(&self.error_rules))
    }

    /// An encoder that does the same.
    pub fn encoder(&self, format: Format) -> Encoder {
        Encoder::new(format, Rules::new(&self.error_rules))
    }

    /// The weight of the loaded spans, which is what counts against the memory limit.
    pub fn bytes(&self) -> usize {
        self.weight
    }

    /// The number of spans that are in the store, but were not loaded.
    pub fn spans_left_out(&self, format: Format) -> usize {
        let spans: usize = self.records.iter().map(|record| record.spans).sum();
        spans.saturating_sub(self.items(format).count())
    }
}

#[derive(Debug)]
pub struct DamagedCopy;

impl fmt::Display for DamagedCopy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the index is damaged, and is being rebuilt")
    }
}

impl Reader {
    /// Loads the trace with this ID. If there is none, an ID that differs only in leading zeros
    /// also matches, because Jaeger's clients add and drop them. Once `bytes_max` have been loaded,
    /// further records are returned without their spans.
    pub fn load(&self, format: Format, id: TraceId, bytes_max: usize) -> Result<Option<Loaded>> {
        let records = self.records(id)?;
        // Late records outlast their trace in retention, and by themselves they are no trace.
        if records.iter().all(Stored::is_late) {
            return Ok(None);
        }
        let mut loaded = Loaded { error_rules: self.error_rules(&records)?, records, weight: 0 };
        for record in &mut loaded.records {
            let bytes = record.copy.len();
            if loaded.weight < bytes_max {
                self.memory.add(weight(bytes, record.spans), bytes_max);
                record.framed = self.copy(record.row, record.copy.clone())?;
            }
            let items = format.items(&record.framed);
            let weighted_bytes: usize =
                items.map(|item| etg_otlp::weighted_bytes(format, item)).sum();
            self.memory.add(weighted_bytes.saturating_sub(bytes), bytes_max);
            loaded.weight += weight(weighted_bytes, record.spans);
        }
        Ok(Some(loaded))
    }

    /// The records that [`Self::load`] returns, without their spans.
    pub(super) fn records(&self, id: TraceId) -> Result<Vec<Stored>> {
        let mut statement = self.sql.prepare_cached(
            "SELECT id, row, window, shard, spans_before, grp, is_arriving, doubts, silent_peers,
                    spans, copy_offset, copy_bytes
             FROM terms CROSS JOIN traces ON row = terms.rowid
             WHERE terms MATCH ? ORDER BY terms.rowid LIMIT ?",
        )?;
        let rows =
            statement.query_and_then((self.terms.text([Fact::Id(id)]), RECORDS_MAX), record)?;
        let rows: Vec<(TraceId, Stored)> = rows.collect::<Result<_>>()?;
        let ids = || rows.iter().map(|row| row.0);
        let padded = || ids().find(|other| other.equals_padded(id));
        let id = ids().find(|&other| other == id).or_else(padded);
        Ok(rows.into_iter().filter(|row| Some(row.0) == id).map(|row| row.1).collect())
    }

    /// The rules of all windows that have output one of `records`.
    fn error_rules(&self, records: &[Stored]) -> Result<Vec<Rule>> {
        let query = "SELECT rules FROM error_rules WHERE window <= ? ORDER BY window DESC LIMIT 1";
        let mut all = BTreeSet::new();
        for record in records {
            for (rules,) in self.rows::<(String,)>(query, [record.checkpoint.window.0])? {
                for rule in rules.split_terminator('\n') {
                    all.insert(rule.parse().context(DamagedCopy)?);
                }
            }
        }
        Ok(all.into_iter().collect())
    }

    fn copy(&self, row: i64, range: Range<usize>) -> Result<Vec<u8>> {
        let query = "SELECT bytes, zstd FROM copies WHERE last_row >= ? ORDER BY last_row LIMIT 1";
        let (all_bytes, compressed): (usize, Vec<u8>) =
            self.rows(query, [row])?.pop().context(DamagedCopy)?;
        let all = zstd::bulk::decompress(&compressed, all_bytes).context(DamagedCopy)?;
        Ok(all.get(range).context(DamagedCopy)?.into())
    }
}

fn record(row: &rusqlite::Row) -> Result<(TraceId, Stored)> {
    let id = TraceId::parse(row.get::<_, String>(0)?.as_bytes()).context(DamagedCopy)?;
    let silent_peers = row.get::<_, Option<String>>(8)?.map(|json| serde_json::from_str(&json));
    let (offset, bytes): (usize, usize) = (row.get(10)?, row.get(11)?);
    let window = WindowId(row.get(2)?);
    let record = Stored {
        row: row.get(1)?,
        checkpoint: Checkpoint { window, shard: row.get(3)?, spans: row.get(4)? },
        group: row.get(5)?,
        is_arriving: row.get(6)?,
        doubts: Doubts(row.get(7)?),
        silent_peers: silent_peers.transpose().context(DamagedCopy)?,
        spans: row.get(9)?,
        copy: offset..offset + bytes,
        framed: Vec::new(),
    };
    Ok((id, record))
}
