//! Makes late spans searchable.
//!
//! A search may combine a term that only a late span has with one that only the trace has, so both
//! must be terms of one row. The full-text index cannot add terms to a row, and does not give back
//! those that the row has. So the trace is *merged*: it is loaded again with its late records, and its terms are
//! replaced. Its group and its times may change by that, and the counts with them.
//!
//! The transaction that adds a late record counts its spans at once, and lists its trace in the table `unmerged`. The
//! one that merges the trace takes it out again. A crash between the two therefore loses nothing.
//!
//! A merge costs as much as the whole trace, and a long job gets a late record in every window. So merging has only a
//! share of the writer's time, and the traces that have grown most for their size go first.

use std::time::{Duration, Instant};

use anyhow::Result;
use etg_diagnosis::{Group, reason, truncated};
use etg_span::{Format, TraceId};
use etg_trace::Trace;
use rusqlite::{OptionalExtension, Transaction, params};

use super::counts::{count, upsert_group};
use super::load::Loaded;
use super::reader::Reader;
use super::rows::Times;
use super::schema::weight;
use super::write::{Writer, extend_time_range};

/// No further merge is begun after this time.
const TURN: Duration = Duration::from_millis(100);
/// After a turn, merging rests this many times as long as that took.
const REST_PER_TURN: u32 = 3;

impl Writer {
    /// Merges late records into their traces for one turn, unless merging has had its share of the time.
    /// With `is_final`, it merges them all. `reader` must see every transaction so far. As many spans of a trace
    /// are merged as [`Reader::load`] returns.
    pub fn merge_late_records(
        &mut self,
        reader: impl Fn() -> Result<Reader>,
        format: Format,
        bytes_max: usize,
        is_final: bool,
    ) -> Result<()> {
        let began = Instant::now();
        if began < self.merging_rests_until && !is_final {
            return Ok(());
        }
        let query = "SELECT row, id, first_row FROM unmerged CROSS JOIN traces USING (row)
                     ORDER BY 1.0 * unmerged.spans / (traces.spans + late_spans) DESC";
        let unmerged: Vec<(i64, String, i64)> = (self.sql.prepare_cached(query)?)
            .query_map([], |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        if unmerged.is_empty() {
            return Ok(());
        }
        let (reader, sql) = (reader()?, self.sql.transaction()?);
        for (row, id, first_row) in unmerged {
            sql.prepare_cached("DELETE FROM unmerged WHERE row = ?")?.execute([row])?;
            let Some(id) = TraceId::parse(id.as_bytes()) else { continue };
            // Once the trace is at the limit, loading it again would add nothing.
            let records = reader.records(id, 0)?;
            let (merged, new): (Vec<_>, Vec<_>) = records.iter().partition(|it| it.row < first_row);
            let merged_weight: usize =
                merged.iter().map(|it| weight(it.copy.len(), it.spans)).sum();
            if !new.is_empty()
                && merged_weight < bytes_max
                && let Some(loaded) = reader.load(format, id, bytes_max)?
            {
                merge(&sql, &reader, format, row, &loaded)?;
            }
            if began.elapsed() > TURN && !is_final {
                break;
            }
        }
        sql.commit()?;
        self.merging_rests_until = Instant::now() + REST_PER_TURN * began.elapsed();
        Ok(())
    }
}

/// Replaces the terms of the trace in `row`, and what lists say about it.
fn merge(
    sql: &Transaction,
    reader: &Reader,
    format: Format,
    row: i64,
    loaded: &Loaded,
) -> Result<()> {
    let Some(trace) = loaded.decoder(format).trace(loaded.items(format)) else { return Ok(()) };
    let group = regroup(sql, row, &trace)?;
    let Times { start, duration, failed } = Times::of(&trace);
    let (entry, message) = (trace.entry(), reason(trace.origin()));
    let (service, operation) = (truncated(&entry.service), truncated(&entry.operation));
    sql.prepare_cached(
        "UPDATE traces SET errors = max(errors, ?), start = ?, duration = ?, failed = ?, grp = ?,
             entry_service = ?, entry_operation = ?, message = ? WHERE row = ?",
    )?
    .execute(params![
        trace.errors(),
        start,
        duration,
        failed,
        group,
        service,
        operation,
        message,
        row
    ])?;
    extend_time_range(sql, failed, row..=row, start..=start.saturating_add(duration))?;

    // A peer whose span came late is slow, not silent.
    sql.prepare_cached("DELETE FROM unanswered_peers WHERE row = ?")?.execute([row])?;
    let completeness = loaded.completeness(format);
    sql.prepare_cached("UPDATE traces SET is_open_ended = ? WHERE row = ?")?
        .execute((completeness.is_open_ended == Some(true), row))?;
    for peer in completeness.unanswered_peers() {
        sql.prepare_cached("INSERT INTO unanswered_peers VALUES (?, ?)")?.execute((row, peer))?;
    }
    sql.prepare_cached("REPLACE INTO terms (rowid, text) VALUES (?, ?)")?
        .execute((row, reader.terms.of_trace(&trace, group, Vec::new())))?;
    Ok(())
}

/// Counts the trace in `row` by the origin that it has now, and returns its group.
fn regroup(sql: &Transaction, row: i64, trace: &Trace) -> Result<i64> {
    let groups: usize = sql.query_row("SELECT count(*) FROM groups", [], |it| it.get(0))?;
    let mut find = sql.prepare_cached("SELECT 1 FROM groups WHERE grp = ?")?;
    let is_known = |group| matches!(find.query_row([group], |_| Ok(())).optional(), Ok(Some(())));
    let names = Group::of(trace).within_limit(groups, is_known);
    let (group, failed) = (names.id(), Times::of(trace).failed);
    let query =
        "SELECT grp, failed, last_output FROM traces CROSS JOIN groups USING (grp) WHERE row = ?";
    let (old_group, old_failed, output_millis) = sql.query_row(query, [row], |it| it.try_into())?;
    let before: (i64, i64) = (old_group, old_failed);
    if before != (group, failed) {
        upsert_group(sql, &names, failed..=failed, output_millis)?;
        count(sql, [(group, failed)].into_iter(), 1)?;
        count(sql, [before].into_iter(), -1)?;
        sql.execute("DELETE FROM groups WHERE grp = ? AND traces = 0", [before.0])?;
    }
    Ok(group)
}
