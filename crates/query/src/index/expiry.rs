//! Forgets the oldest rows, because of the store's retention or the limit on the index's size.
//!
//! A segment is deleted once all of it has expired. Until then its expired rows are kept in memory, and are subtracted from its counts.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use etg_core::WindowId;
use etg_diagnosis::GroupLimit;

use super::build::chunk::typical_of_last;
use super::schema::NANOS_PER_SECOND;
use super::snapshot::Snapshot;
use super::storage::rows::{Brief, Kind, Removal};
use super::storage::segment::{Tab, own_bytes};
use super::terms::Fact;
use super::write::Writer;

impl Writer<'_> {
    /// Forgets the traces of all windows below `low_watermark`, whose logical time is `millis`, and takes them out of the counts.
    pub fn drop_below(&mut self, low_watermark: WindowId, millis: i64) -> Result<()> {
        self.progress.watched_from_millis = self.progress.watched_from_millis.max(millis);
        // From here on, no merge replaces a segment that has such a window.
        self.index.update(|it| {
            it.low_watermark = low_watermark;
            it.progress.watched_from_millis = self.progress.watched_from_millis;
        });
        self.drop_segments(|it| {
            it.segments.partition_point(|it| it.head.link.has_expired(low_watermark))
        })?;
        let snapshot = self.index.snapshot();
        let Some(first) =
            snapshot.segments.first().filter(|it| it.head.first_window < low_watermark)
        else {
            return self.drop_dependents();
        };
        let (mut rows, mut expired) = (snapshot.first_row..snapshot.first_row, Vec::new());
        for entry in
            first.rows_in::<Brief>(Tab::Briefs, rows.start..first.head.rows().end, |_| true)
        {
            let (row, brief) = entry?;
            if brief.window >= low_watermark {
                break;
            }
            rows.end = row + 1;
            expired.extend((brief.kind != Kind::Late).then(|| brief.removal(row)));
        }
        // The rows that were removed have no briefs, but their sources have windows too.
        while rows.end < first.head.rows().end && snapshot.has_expired(rows.end)? {
            rows.end += 1;
        }
        self.drop_rows(&snapshot, rows, &expired)?;
        self.drop_dependents()
    }

    /// Forgets the oldest traces if the index is near its limit.
    pub fn make_room(&mut self) -> Result<()> {
        // The last quarter is for the copy of the newest output, and for the results of merges.
        let disk_bytes = self.index.disk_bytes();
        let bytes_max = (disk_bytes / 4 * 3)
            .saturating_sub(self.index.retired_bytes())
            .clamp(disk_bytes / 4, disk_bytes / 2);
        if own_bytes(&self.index.snapshot().segments) <= bytes_max {
            return Ok(());
        }
        self.index.drop_copies();
        let is_cut = self.drop_segments(|it| {
            (0..).find(|&first| own_bytes(&it.segments[first..]) <= bytes_max).unwrap_or(0)
        })?;
        if is_cut {
            self.progress.cut_to_bytes = Some(self.index.common.limits.disk_bytes);
            self.index.update(|it| it.progress.cut_to_bytes = self.progress.cut_to_bytes);
        }
        self.drop_dependents()
    }

    /// Deletes as many of the oldest segments as `count` says, and returns whether that was any.
    ///
    /// Their traces leave the groups' tallies at the same moment, so that no request counts what it cannot find.
    fn drop_segments(&mut self, count: impl Fn(&Snapshot) -> usize) -> Result<bool> {
        loop {
            let mut rest = Snapshot::clone(&self.index.snapshot());
            let oldest = Vec::from_iter(rest.segments.drain(..count(&rest)));
            let Some(last) = oldest.last().map(|it| &it.head) else { return Ok(false) };
            (rest.first_row, rest.expired) = (last.rows().end, Vec::new());
            // Retention may have deleted the dropped ones from the store, so their groups cannot be subtracted.
            let groups = rest.tally_groups().inspect_err(|_| self.index.discard())?;
            let dropped = self.index.update(|snapshot| {
                // A merge may have joined the last of them with a newer one meanwhile.
                let place =
                    snapshot.segments.iter().position(|it| it.head.link.to == last.link.to)?;
                let (progress, failed) =
                    (&mut self.progress, oldest.iter().rev().find_map(|it| it.head.last_failed));
                progress.dropped_until = failed.or(progress.dropped_until);
                progress.watched_from_millis =
                    progress.watched_from_millis.max(last.progress.checkpoint_millis);
                snapshot.progress.dropped_until = progress.dropped_until;
                snapshot.progress.watched_from_millis = progress.watched_from_millis;
                (snapshot.first_row, snapshot.expired, snapshot.groups) =
                    (rest.first_row, Vec::new(), groups);
                Some(Vec::from_iter(snapshot.segments.drain(..=place)))
            });
            if let Some(dropped) = dropped {
                self.index.retire(&dropped);
                return Ok(true);
            }
        }
    }

    /// Forgets the first `rows`. Those that their segment counts are `expired`.
    fn drop_rows(
        &mut self,
        snapshot: &Snapshot,
        rows: Range<u64>,
        expired: &[Removal],
    ) -> Result<()> {
        let removed = snapshot.removed(&rows)?;
        let counted =
            |it: &Removal| it.groups().zip(std::iter::repeat(it.failed / NANOS_PER_SECOND));
        let mut by_time = Vec::from_iter(expired.iter().flat_map(counted).map(|(id, at)| (at, id)));
        by_time.sort_unstable();
        let failed = typical_of_last(expired.iter().map(|it| it.failed));
        self.progress.dropped_until = failed.or(self.progress.dropped_until);
        self.index.update(|snapshot| {
            let listed = expired.iter().filter(|it| removed.binary_search(&it.row).is_err());
            listed.flat_map(Removal::groups).for_each(|it| snapshot.uncount(it));
            snapshot.expired.extend((!by_time.is_empty()).then(|| Arc::from(by_time)));
            (snapshot.first_row, snapshot.progress.dropped_until) =
                (rows.end, self.progress.dropped_until);
        });
        Ok(())
    }

    /// Removes the merged rows of the traces that have expired. Late records by themselves are no trace.
    fn drop_dependents(&mut self) -> Result<()> {
        let (snapshot, mut removals) = (self.index.snapshot(), Vec::new());
        let has_expired = |row: u64| row < snapshot.first_row;
        for segment in
            snapshot.segments.iter().filter(|it| it.head.first_merged.is_some_and(has_expired))
        {
            for row in snapshot.rows_with(segment, Fact::Kind(Kind::Merged(0)))? {
                let is_dependent =
                    |it: &Brief| matches!(it.kind, Kind::Merged(own) if has_expired(own));
                removals.extend(
                    snapshot.brief_if_listed(row)?.filter(is_dependent).map(|it| it.removal(row)),
                );
            }
        }
        if !GroupLimit::is_reached_by(snapshot.groups.len()) {
            self.index.common.set_groups(&snapshot.groups);
        }
        self.remove(removals)
    }
}

impl Snapshot {
    /// Whether one family lacks traces that the store still has, because of the limit on the index's size.
    pub fn is_cut(&self) -> bool {
        let start = self.segments.first().map_or(self.end, |it| it.head.link.from);
        self.progress.cut_to_bytes.is_some() && start.window > self.low_watermark
    }

    /// Whether a row that has no brief is of a window below the low watermark.
    fn has_expired(&self, row: u64) -> Result<bool> {
        let whole = self.row(row)?;
        Ok(match whole.kind {
            Kind::Merged(_) => self
                .segment_of(row)
                .rows_in::<Brief>(Tab::Briefs, row..row + 1, |_| true)
                .next()
                .is_none(),
            _ => self.source_of(row, &whole)?.start.window < self.low_watermark,
        })
    }
}
