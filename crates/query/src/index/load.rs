//! Loads a trace's spans from the index's own compressed copy.

use std::fmt;

use anyhow::{Context, Result};
use etg_core::{Format, Rule, Rules, TraceId, WindowId};
use etg_otlp::Encoder;
use etg_store::Checkpoint;
use etg_trace::Decoder;

use super::reader::Reader;
use super::schema::weight;
use super::terms::Fact;

/// At most this many records (a trace and its late records) are loaded for one ID.
const RECORDS_MAX: usize = 1_000;

/// All that was output under one ID: the trace, and any late records.
#[derive(Debug, Default)]
pub struct Loaded {
    /// In the order of the output.
    pub records: Vec<Stored>,
    /// Whether the trace lies near a gap in the streams, and so may lack spans.
    pub is_possibly_incomplete: bool,
    /// The rules of the windows that have output it.
    error_rules: Vec<Rule>,
    weight: usize,
}

#[derive(Debug)]
pub struct Stored {
    pub checkpoint: Checkpoint,
    pub is_late: bool,
    /// The number of spans in the store. For a very large trace, `framed` holds fewer.
    pub spans: usize,
    pub framed: Vec<u8>,
}

impl Loaded {
    pub fn items(&self, format: Format) -> impl Iterator<Item = &[u8]> {
        self.records.iter().flat_map(move |record| format.items(&record.framed))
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
                self.memory.add(weight(bytes, spans), bytes_max);
                framed = self.copy(row, offset, bytes)?;
            }
            let bulks = format.items(&framed).map(|item| etg_otlp::weighted_bytes(format, item));
            let weighted_bytes: usize = bulks.sum();
            self.memory.add(weighted_bytes.saturating_sub(bytes), bytes_max);
            loaded.weight += weight(weighted_bytes, spans);
            loaded.is_possibly_incomplete |= is_possibly_incomplete;
            loaded.records.push(Stored { checkpoint, is_late, spans, framed });
            for rule in self.error_rules(checkpoint.window)? {
                if !loaded.error_rules.contains(&rule) {
                    loaded.error_rules.push(rule);
                }
            }
        }
        Ok(Some(loaded))
    }

    fn error_rules(&self, window: WindowId) -> Result<Vec<Rule>> {
        let query = "SELECT rules FROM error_rules WHERE window <= ? ORDER BY window DESC LIMIT 1";
        let (rules,): (String,) = self.rows(query, [window.0])?.pop().unwrap_or_default();
        rules.split_terminator('\n').map(str::parse).collect::<Result<_, _>>().context(DamagedCopy)
    }

    fn copy(&self, row: i64, offset: usize, bytes: usize) -> Result<Vec<u8>> {
        let query = "SELECT bytes, zstd FROM copies WHERE last_row >= ? ORDER BY last_row LIMIT 1";
        let (all_bytes, compressed): (usize, Vec<u8>) =
            self.rows(query, [row])?.pop().context(DamagedCopy)?;
        let all = zstd::bulk::decompress(&compressed, all_bytes).context(DamagedCopy)?;
        Ok(all.get(offset..offset + bytes).context(DamagedCopy)?.into())
    }
}
