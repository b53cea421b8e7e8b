//! Loads a trace's spans from the index's own compressed copy.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result};
use etg_core::{Doubts, WindowId};
use etg_otlp::Encoder;
use etg_span::{Format, Rule, Rules, TraceId};
use etg_store::Checkpoint;
use etg_trace::{Completeness, Decoder, Trace};

use super::reader::Reader;
use super::rows::DamagedCopy;
use super::schema::weight;
use super::terms::Fact;

/// At most this many records (a trace and its late records) are loaded for one ID. Further ones are only counted.
const RECORDS_MAX: usize = 10_000;

/// All that is known under one ID: the trace and any late records, or the snapshot of a held trace.
#[derive(Debug)]
pub struct Loaded {
    /// The ID as the store spells it.
    pub id: TraceId,
    /// In the order of the output. There is at least one.
    pub records: Vec<Stored>,
    further: Further,
    /// The rules of the windows that have output it.
    error_rules: Vec<Rule>,
    weight: usize,
}

/// The sum of the late records beyond [`RECORDS_MAX`].
#[derive(Debug, Default)]
struct Further {
    spans: usize,
    doubts: Doubts,
    last_row: i64,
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
    is_open_ended: bool,
    /// `None` if the trace is of a kind that is never held.
    silent_peers: Option<Vec<String>>,
    /// The number of spans in the store. For a very large trace, `framed` holds fewer.
    pub spans: usize,
    /// Where its spans start in their row of the table `copies`, and their size with all their contexts.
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
        self.records.last().map_or(0, |record| record.row).max(self.further.last_row)
    }

    pub fn completeness(&self, format: Format) -> Completeness {
        let records = || self.records.iter();
        let silent_peers = records().find_map(|record| record.silent_peers.as_deref());
        let late_spans: usize = records().filter(|it| it.is_late()).map(|it| it.spans).sum();
        let marks = Completeness {
            is_arriving: records().any(|record| record.is_arriving),
            doubts: records().map(|record| record.doubts).fold(self.further.doubts, Doubts::and),
            is_end_inferred: silent_peers.is_some(),
            late_spans: (late_spans + self.further.spans) as u64,
            is_open_ended: Some(records().any(|record| record.is_open_ended)),
            ..Completeness::default()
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
        (spans + self.further.spans).saturating_sub(self.items(format).count())
    }
}

/// How traces are loaded to be looked at.
#[derive(Clone, Copy, Debug)]
pub struct Loading {
    pub format: Format,
    pub bytes_max: usize,
}

impl Reader {
    /// What `look` finds in the trace with this ID, as a list has it.
    pub fn look_at<T>(
        &self,
        loading: Loading,
        id: &str,
        look: impl FnOnce(&Trace) -> T,
    ) -> Result<Option<T>> {
        let Loading { format, bytes_max } = loading;
        self.memory.briefly(|| {
            let loaded = TraceId::parse(id.as_bytes()).map(|id| self.load(format, id, bytes_max));
            let loaded = loaded.transpose()?.flatten();
            Ok(loaded.and_then(|it| Some(look(&it.decoder(format).trace(it.items(format))?))))
        })
    }

    /// Loads the trace with this ID. Spans beyond `bytes_max` are counted, and left out.
    pub fn load(&self, format: Format, id: TraceId, bytes_max: usize) -> Result<Option<Loaded>> {
        let Some(id) = self.spelling(format, id)? else { return Ok(None) };
        let records = self.records(id, 0)?;
        let (error_rules, further) = (self.error_rules(&records)?, self.further(id, &records)?);
        let mut loaded = Loaded { id, records, further, error_rules, weight: 0 };
        let mut is_full = bytes_max == 0;
        for record in &mut loaded.records {
            if is_full {
                break;
            }
            self.memory.add(weight(record.copy.len(), record.spans), bytes_max);
            let copy = self.copy(record.row, record.copy.clone())?;
            // The index has kept no more of any one record than may be loaded.
            let is_first = loaded.weight == 0;
            for item in format.items(&copy) {
                let weighted_bytes = etg_otlp::weighted_bytes(format, item);
                is_full = !is_first && loaded.weight + weight(weighted_bytes, 1) > bytes_max;
                if is_full {
                    break;
                }
                self.memory.add(weighted_bytes - item.len(), bytes_max);
                loaded.weight += weight(weighted_bytes, 1);
                format.frame(item, |bytes| record.framed.extend(bytes));
            }
            record.framed.shrink_to_fit();
        }
        Ok(Some(loaded))
    }

    /// The ID of the trace that is meant by `asked`, if the index has one. Late records outlast their trace in
    /// retention, and by themselves they are no trace.
    ///
    /// In OTLP an ID is a number, and leading zeros mean nothing. In lines it is text, and `0a` is not `a`. But
    /// Jaeger's API and OTLP pad every ID to 16 or 32 digits, so those spellings also stand for shorter ones.
    pub(super) fn spelling(&self, format: Format, asked: TraceId) -> Result<Option<TraceId>> {
        let query =
            "SELECT id FROM terms CROSS JOIN traces ON row = terms.rowid WHERE terms MATCH ?";
        let rows = self.rows::<(String,)>(query, [self.terms.text([Fact::Id(asked)])])?;
        let digits = asked.to_string().len();
        let is_meant = |(id,): &&(String,)| {
            format != Format::Lines
                || id.len() == digits
                || ([16, 32].contains(&digits) && id.len() < digits)
        };
        let ids = rows.iter().filter(is_meant).filter_map(|(id,)| TraceId::parse(id.as_bytes()));
        Ok(ids.filter(|id| id.equals_padded(asked)).min_by_key(|&id| id != asked))
    }

    /// The first [`RECORDS_MAX`] records with exactly this ID that come after the row `after`, without their spans.
    pub fn records(&self, id: TraceId, after: i64) -> Result<Vec<Stored>> {
        let mut statement = self.sql.prepare_cached(
            "SELECT row, window, shard, spans_before, grp, is_arriving, doubts, silent_peers,
                    spans, copy_offset, copy_bytes, is_open_ended
             FROM terms CROSS JOIN traces ON row = terms.rowid
             WHERE terms MATCH ? AND terms.rowid > ? AND id = ? ORDER BY terms.rowid LIMIT ?",
        )?;
        let terms =
            self.terms.text([Fact::Id(id), Fact::LateOf(id)]).trim_end().replace(' ', " OR ");
        statement.query_and_then((terms, after, id.to_string(), RECORDS_MAX), record)?.collect()
    }

    fn further(&self, id: TraceId, first: &[Stored]) -> Result<Further> {
        let mut further = Further::default();
        let mut after = first.get(RECORDS_MAX - 1).map(|last| last.row);
        while let Some(row) = after {
            let records = self.records(id, row)?;
            for record in &records {
                further.spans += record.spans;
                (further.doubts, further.last_row) =
                    (further.doubts.and(record.doubts), record.row);
            }
            after = records.last().map(|last| last.row);
        }
        Ok(further)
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
        self.with_contexts(row, range.len(), all.get(range.start..).context(DamagedCopy)?)
    }
}

fn record(row: &rusqlite::Row) -> Result<Stored> {
    let silent_peers = row.get::<_, Option<String>>(7)?.map(|json| serde_json::from_str(&json));
    let (offset, bytes): (usize, usize) = (row.get(9)?, row.get(10)?);
    let window = WindowId(row.get(1)?);
    Ok(Stored {
        row: row.get(0)?,
        checkpoint: Checkpoint { window, shard: row.get(2)?, spans: row.get(3)? },
        group: row.get(4)?,
        is_arriving: row.get(5)?,
        doubts: Doubts(row.get(6)?),
        is_open_ended: row.get(11)?,
        silent_peers: silent_peers.transpose().context(DamagedCopy)?,
        spans: row.get(8)?,
        copy: offset..offset + bytes,
        framed: Vec::new(),
    })
}
