//! Reads the rows that were [saved](super::held), for a table that is being rebuilt and for a rewrite.
//!
//! A row may have several whole copies, and increments that follow those or each other. They are found in any order, and
//! two assemblers that have worked on one shard may have left increments whose predecessors are lost. What counts is the
//! newest *series* that leads back to a whole copy without a hole. All tables have the same row after the same window, so
//! it does not matter which has saved each part of a series.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use etg_core::{Plan, WindowId};
use etg_rpc::protocol::CallError;
use etg_span::{Format, TraceId, TraceKey};
use etg_table::{Class, IndexKind};

use super::indexes::Additions;
use super::rows::Kept;
use super::saved_row::SavedRow;
use super::saved_spans::decode_spans;
use super::saving::file_bytes;
use super::spans::Spans;
use super::{Table, table_of};
use crate::sorter::SpillError;

/// The [window](SavedRow::window) of a copy, and that of the one which it [follows](SavedRow::follows).
type Link = (WindowId, Option<WindowId>);

/// A copy of a row, as a lookup finds it.
struct Found<'a> {
    key: TraceKey,
    row: SavedRow,
    compressed_spans: &'a [u8],
    /// All of it, as it is encoded.
    element: &'a [u8],
}

impl Found<'_> {
    fn link(&self) -> Link {
        (self.row.window, self.row.follows)
    }

    /// Adds it to `kept`, which first forgets all that it has if this copy `is_first`.
    fn add_to(
        self,
        kept: &mut Kept,
        is_first: bool,
        format: Format,
        spans: &mut Spans,
    ) -> Result<(), CallError> {
        match is_first {
            true => {
                (kept.row.pulled, (kept.spans, kept.saved)) = (self.row.pulled, Default::default())
            }
            false => kept.row.pulled.join(self.row.pulled),
        }
        (kept.row.pulled.is_complete, kept.saved_in) = (false, Some(0));
        kept.saved.window = kept.saved.window.max(self.row.window);
        kept.saved.bytes = kept.saved.bytes.saturating_add(self.element.len() as u32);
        decode_spans(format, self.compressed_spans, spans, kept)
    }
}

/// The newest series among `links`, from its last increment back to its whole copy.
fn newest_series(mut links: Vec<Link>) -> Vec<Link> {
    links.sort_unstable();
    let mut whole = BTreeMap::new();
    for (window, follows) in links {
        if follows.is_none_or(|it| whole.contains_key(&it)) {
            whole.entry(window).or_insert(follows);
        }
    }
    let windows = std::iter::successors(whole.keys().next_back().copied(), |it| whole[it]);
    windows.map(|it| (it, whole[&it])).collect()
}

/// The copies of some rows.
#[derive(Default)]
struct Copies(BTreeMap<(TraceKey, TraceId), Vec<Link>>);

impl Copies {
    fn insert(&mut self, kept: &Kept, found: &Found) {
        self.0
            .entry((found.key, kept.row.id))
            .or_insert_with(|| Vec::with_capacity(1))
            .push(found.link());
    }

    fn keep_newest_series(&mut self) {
        self.0.values_mut().for_each(|links| *links = newest_series(std::mem::take(links)));
    }

    /// Returns whether it had this copy. A file and a part may both have one, and it must be used only once.
    fn remove(&mut self, kept: &Kept, found: &Found) -> bool {
        let links = self.0.get_mut(&(found.key, kept.row.id));
        links.is_some_and(|links| links.extract_if(.., |it| *it == found.link()).count() > 0)
    }

    fn keys(&self) -> Vec<TraceKey> {
        self.0.keys().map(|it| it.0).collect()
    }
}

impl Table<'_> {
    /// Gives the new rows that have `keys` what was saved of them before the window of `plan`.
    pub(super) async fn restore_rows(
        &mut self,
        plan: &Plan,
        keys: Vec<TraceKey>,
    ) -> Result<(), CallError> {
        // Most rows have just a whole copy, and are done after one lookup.
        let (format, mut copies) = (self.assembler.manifest.input, Copies::default());
        let restore_whole = |kept: &mut Kept, spans: &mut Spans, found: Found| {
            copies.insert(kept, &found);
            let is_newest = kept.saved_in.is_none() || kept.saved.window < found.row.window;
            match is_newest && found.row.follows.is_none() {
                true => found.add_to(kept, true, format, spans),
                false => Ok(()),
            }
        };
        self.find_saved(plan, keys, restore_whole).await?;

        copies.keep_newest_series();
        copies.0.retain(|_, series| series.len() > 1);
        let (keys, mut begun) = (copies.keys(), BTreeSet::new());
        let restore_series = |kept: &mut Kept, spans: &mut Spans, found: Found| {
            if !copies.remove(kept, &found) {
                return Ok(());
            }
            let is_first = begun.insert(kept.row.id);
            found.add_to(kept, is_first, format, spans)
        };
        self.find_saved(plan, keys, restore_series).await
    }

    /// Copies what was saved earlier of the rows that have `keys` into files of the window of `plan`, unless they are saved
    /// in this `epoch`. The log may have been trimmed behind a row that has since become too large to be saved.
    pub(super) async fn carry_over(
        &mut self,
        plan: &Plan,
        keys: Vec<TraceKey>,
        epoch: u32,
    ) -> Result<(), CallError> {
        let mut copies = Copies::default();
        let note = |kept: &mut Kept, _: &mut Spans, found: Found| {
            if kept.saved_in != Some(epoch) {
                copies.insert(kept, &found);
                kept.saved.bytes = 0;
            }
            Ok(())
        };
        self.find_saved(plan, keys, note).await?;

        copies.keep_newest_series();
        let (keys, indexes, mut additions) =
            (copies.keys(), self.indexes.clone(), Additions::default());
        let bytes_max = file_bytes(self.assembler) / 2;
        let copy = |kept: &mut Kept, _: &mut Spans, found: Found| {
            if copies.remove(kept, &found) {
                additions.push(found.key, |value| value.extend_from_slice(found.element));
                kept.saved.bytes = kept.saved.bytes.saturating_add(found.element.len() as u32);
            }
            if additions.bytes() > bytes_max {
                indexes.add(IndexKind::Rows, plan.window, &mut additions)?;
            }
            Ok(())
        };
        self.find_saved(plan, keys, copy).await?;
        Ok(indexes.add(IndexKind::Rows, plan.window, &mut additions)?)
    }

    /// Shows `visit` each usable copy that was saved before the window of `plan`, with the pending row that it is of.
    async fn find_saved(
        &mut self,
        plan: &Plan,
        mut keys: Vec<TraceKey>,
        mut visit: impl FnMut(&mut Kept, &mut Spans, Found) -> Result<(), CallError> + Send,
    ) -> Result<(), CallError> {
        keys.sort_unstable();
        keys.dedup();
        keys.retain(|&key| self.rows.may_have(key));
        let Self { rows, spans, gaps, indexes, assembler, .. } = self;
        let windows = table_of(plan).pending_from..plan.window;
        // A copy that was carried over is older than the windows of its file.
        let take = |key, mut value: &[u8], _: &Range<WindowId>| {
            while !value.is_empty() {
                let rest = value;
                let (saved, compressed_spans) = SavedRow::take(&mut value)?;
                let element = &rest[..rest.len() - value.len()];
                // It may have spans from a gap that was accepted since, and is then used only as a last resort.
                let is_usable = saved.gaps == gaps.0.len()
                    || saved.pulled.oldest.as_ref().is_some_and(|it| it.end < plan.reads_from);
                if !is_usable || !windows.contains(&saved.window) {
                    continue;
                }
                let show = |rows: &mut Vec<Kept>| match rows
                    .iter_mut()
                    .find(|it| is_copy_of(it, &saved))
                {
                    Some(kept) => {
                        visit(kept, spans, Found { key, row: saved, compressed_spans, element })
                    }
                    None => Ok(()),
                };
                rows.with_key(key, show).map_err(SpillError::from)??;
            }
            Ok(ControlFlow::Continue(()))
        };
        indexes.find(assembler, (IndexKind::Rows, windows.clone()), &keys, take).await.map(drop)
    }
}

/// The stand-in for a lost plan admits an error later than that plan did. But an older copy of a sampled row is that of one
/// which was dropped, unless the row has inherited its origin.
fn is_copy_of(Kept { row, .. }: &Kept, saved: &SavedRow) -> bool {
    let (id, since) = saved.identity;
    (row.id.digits(), row.id.value()) == id
        && row.as_pending().is_some_and(|it| {
            it.since == since
                || it.origin == since
                || it.since > since && saved.class == Class::Error
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_series_without_a_hole_counts_even_if_another_has_a_newer_whole_copy() {
        let links = |all: &[(u64, Option<u64>)]| {
            Vec::from_iter(all.iter().map(|it| (WindowId(it.0), it.1.map(WindowId))))
        };
        let found =
            links(&[(1, None), (3, Some(1)), (4, None), (5, Some(3)), (8, Some(7)), (9, Some(8))]);
        assert_eq!(newest_series(found), links(&[(5, Some(3)), (3, Some(1)), (1, None)]));
        assert_eq!(newest_series(links(&[(8, Some(7))])), links(&[]));
    }
}
