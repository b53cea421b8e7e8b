//! A trace's spans, from the index's copy of them.

use std::cell::{Cell, OnceCell};
use std::fmt;
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result};
use etg_core::{Format, TraceId, WindowId};
use etg_store::Checkpoint;

use super::terms::Fact;
use super::{Reader, weight};

/// No more records of one ID are looked at.
const RECORDS_MAX: usize = 1_000;

/// Held by the one reader that has loaded more than an eighth of its limit.
static HEAVY: Mutex<()> = Mutex::new(());

/// What a reader has loaded. Light ones work side by side, and heavy ones take turns.
#[derive(Default)]
pub(super) struct Burden {
    bytes: Cell<usize>,
    turn: OnceCell<MutexGuard<'static, ()>>,
}

impl Burden {
    fn add(&self, bytes: usize, bytes_max: usize) {
        self.bytes.set(self.bytes.get().saturating_add(bytes));
        if self.bytes.get() > bytes_max / 8 {
            self.turn.get_or_init(|| HEAVY.lock().unwrap());
        }
    }
}

/// All that was output under one ID: the trace, and any late records.
#[derive(Debug, Default)]
pub struct Loaded {
    /// In the order of the output.
    pub records: Vec<Stored>,
    /// Whether records near it were lost from a stream.
    pub is_possibly_incomplete: bool,
    weight: usize,
}

#[derive(Debug)]
pub struct Stored {
    pub checkpoint: Checkpoint,
    pub is_late: bool,
    /// How many spans the store has. Of a giant trace, `framed` has fewer.
    pub spans: usize,
    pub framed: Vec<u8>,
}

impl Loaded {
    pub fn items(&self, format: Format) -> impl Iterator<Item = &[u8]> {
        self.records.iter().flat_map(move |record| format.items(&record.framed))
    }

    /// Its weight.
    pub fn bytes(&self) -> usize {
        self.weight
    }

    /// The spans that the store has, and this does not.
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
    /// The trace with this ID, or else with other zeros in front of it, as Jaeger's clients add and
    /// drop them. Records are left empty once there are `bytes_max`.
    pub fn load(&self, format: Format, id: TraceId, bytes_max: usize) -> Result<Option<Loaded>> {
        type Row = (String, i64, u64, u32, u64, bool, bool, usize, usize, usize);
        let rows: Vec<Row> = self.rows(
            "SELECT id, row, window, shard, spans_before, grp IS NULL, is_possibly_incomplete, spans,
                    copy_offset, copy_bytes
             FROM terms CROSS JOIN traces ON row = terms.rowid
             WHERE terms MATCH ? ORDER BY terms.rowid LIMIT ?",
            (self.terms.text([Fact::Id(id)]), RECORDS_MAX),
        )?;
        let ids = || rows.iter().filter_map(|row| TraceId::parse(row.0.as_bytes()));
        let padded = || ids().find(|other| other.equals_padded(id));
        let Some(id) = ids().find(|&other| other == id).or_else(padded) else { return Ok(None) };

        let (id, mut loaded) = (id.to_string(), Loaded::default());
        for row in rows.iter().filter(|row| row.0 == id) {
            let &(
                _,
                row,
                window,
                shard,
                spans_before,
                is_late,
                is_possibly_incomplete,
                spans,
                offset,
                bytes,
            ) = row;
            let checkpoint = Checkpoint { window: WindowId(window), shard, spans: spans_before };
            let mut framed = Vec::new();
            if loaded.bytes() < bytes_max {
                self.burden.add(weight(bytes, spans), bytes_max);
                framed = self.copy(row, offset, bytes)?;
            }
            let bulks = format.items(&framed).map(|item| etg_otlp::weighted_bytes(format, item));
            let weighted_bytes: usize = bulks.sum();
            self.burden.add(weighted_bytes.saturating_sub(bytes), bytes_max);
            loaded.weight += weight(weighted_bytes, spans);
            loaded.is_possibly_incomplete |= is_possibly_incomplete;
            loaded.records.push(Stored { checkpoint, is_late, spans, framed });
        }
        Ok(Some(loaded))
    }

    fn copy(&self, row: i64, offset: usize, bytes: usize) -> Result<Vec<u8>> {
        let query = "SELECT bytes, zstd FROM copies WHERE last_row >= ? ORDER BY last_row LIMIT 1";
        let (all_bytes, compressed): (usize, Vec<u8>) =
            self.rows(query, [row])?.pop().context(DamagedCopy)?;
        let all = zstd::bulk::decompress(&compressed, all_bytes).context(DamagedCopy)?;
        Ok(all.get(offset..offset + bytes).context(DamagedCopy)?.into())
    }
}
