//! Makes late spans searchable.
//!
//! A search may combine a term that only a late span has with one that only the trace has, so both
//! must be terms of one row. The full-text index cannot add terms to a row, and does not give back
//! those that the row has. So the trace is loaded again with its late records, and its terms are
//! replaced. It stays in the group and the time slot in which it was counted.
//!
//! The transaction that adds a late record also lists its trace in the table `unmerged`, and the one
//! that replaces the terms takes it out again. A crash between the two therefore loses nothing.

use anyhow::Result;
use etg_core::{Format, TraceId};
use rusqlite::{Transaction, params};

use super::load::Loaded;
use super::reader::Reader;
use super::schema::{TIME_RANGE_NANOS, signed, weight};
use super::write::Writer;

impl Writer {
    /// Merges all late records that are not merged yet into their traces. `reader` must see every
    /// transaction so far. As many spans of a trace are merged as [`Reader::load`] returns.
    pub fn merge_late_records(
        &mut self,
        reader: &Reader,
        format: Format,
        bytes_max: usize,
    ) -> Result<()> {
        let unmerged: Vec<(String, i64)> = reader.rows("SELECT id, first_row FROM unmerged", [])?;
        if unmerged.is_empty() {
            return Ok(());
        }
        let sql = self.sql.transaction()?;
        for (id, first_row) in unmerged {
            let Some(id) = TraceId::parse(id.as_bytes()) else { continue };
            let records = reader.records(id)?;
            // Retention may have deleted the trace, and left its late records.
            let Some(trace) = records.iter().rev().find_map(|it| Some((it.row, it.group?))) else {
                continue;
            };
            let late_spans: usize =
                records.iter().filter(|it| it.is_late()).map(|it| it.spans).sum();
            sql.prepare_cached("UPDATE traces SET late_spans = ? WHERE row = ?")?
                .execute((late_spans, trace.0))?;
            // A leaked trace ID gets a late record in every window. Once the trace is at the limit,
            // loading it again would add nothing.
            let (merged, new): (Vec<_>, Vec<_>) = records.iter().partition(|it| it.row < first_row);
            let merged_weight: usize =
                merged.iter().map(|it| weight(it.copy.len(), it.spans)).sum();
            if !new.is_empty()
                && merged_weight < bytes_max
                && let Some(loaded) = reader.load(format, id, bytes_max)?
            {
                merge(&sql, reader, format, trace, &loaded)?;
            }
        }
        sql.execute("DELETE FROM unmerged", [])?;
        Ok(sql.commit()?)
    }
}

/// Replaces the terms of the trace in `row`, and what lists say about it.
fn merge(
    sql: &Transaction,
    reader: &Reader,
    format: Format,
    (row, group): (i64, i64),
    loaded: &Loaded,
) -> Result<()> {
    let Some(trace) = loaded.decoder(format).trace(loaded.items(format)) else { return Ok(()) };
    let completeness = loaded.completeness(format);
    let duration = signed(trace.duration_nanos());
    let start: i64 = sql
        .prepare_cached(
            "UPDATE traces SET errors = max(errors, ?), duration = ?
             WHERE row = ? RETURNING start",
        )?
        .query_row(params![trace.errors(), duration, row], |it| it.get(0))?;
    sql.prepare_cached("UPDATE time_ranges SET last_end = max(last_end, ?) WHERE slot = ?")?
        .execute([start.saturating_add(duration), start / TIME_RANGE_NANOS])?;

    // A peer whose span came late is slow, not silent.
    sql.prepare_cached("DELETE FROM unanswered_peers WHERE row = ?")?.execute([row])?;
    for peer in completeness.unanswered_peers() {
        sql.prepare_cached("INSERT INTO unanswered_peers VALUES (?, ?)")?.execute((row, peer))?;
    }
    sql.prepare_cached("REPLACE INTO terms (rowid, text) VALUES (?, ?)")?
        .execute((row, reader.terms.of_trace(&trace, group)))?;
    Ok(())
}
