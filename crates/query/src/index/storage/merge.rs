//! Merges consecutive segments into one, a block of each at a time.

use std::io::Write;
use std::sync::Arc;

use anyhow::Result;
use foldhash::HashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use strum::VariantArray;

use super::chain::Link;
use super::extent::Extent;
use super::posting_list::ListWriter;
use super::removals::{ALL_TIME, sums_of};
use super::rows::{CallCounts, GroupTally, Removal, Usage};
use super::segment::{Head, Segment, Tab, Zone};
use super::table::{Key, TableWriter, encode};
use super::tournament::{OfAnyKey, OfTerm, Rank, Tournament};

const ZONE_ROWS_MAX: u64 = 4_096;

/// The link of the segment that `inputs` become.
pub fn link_of(inputs: &[Arc<Segment>], is_finished: bool) -> Link {
    Link { to: inputs[inputs.len() - 1].head.link.to, is_finished, ..inputs[0].head.link }
}

/// Writes the merged segment. A removal is carried out if its row is among the inputs, unless the merge `keeps_all_rows`.
/// Any other is passed on.
pub fn merge(
    inputs: &[Arc<Segment>],
    link: Link,
    keeps_all_rows: bool,
    writer: TableWriter<&mut dyn Write>,
) -> Result<Head> {
    let heads = || inputs.iter().map(|it| &it.head);
    let Head { first_row, first_window, .. } = inputs[0].head;
    let mut removals = inputs.iter().flat_map(|it| it.removals(0)).collect::<Result<Vec<_>>>()?;
    removals.sort_unstable();
    let (passed_on, within) =
        removals.split_at(removals.partition_point(|it| keeps_all_rows || it.row < first_row));
    let mut head = Head {
        link,
        first_row,
        first_window,
        progress: inputs[inputs.len() - 1].head.progress,
        zones: zones(inputs),
        first_merged: heads().filter_map(|it| it.first_merged).min(),
        last_failed: heads().rev().find_map(|it| it.last_failed),
        sampled_windows: Extent::of_all(heads().map(|it| &it.sampled_windows)),
        ..Head::default()
    };
    let removed = &sums_of(within);
    let mut merger = Merger { inputs, removals: within, removed, writer };
    for &tab in Tab::VARIANTS {
        merger.merge_table(tab)?;
        head.tables[tab as usize] = merger.writer.end_table()?;
    }
    head.write_removals(passed_on, &mut merger.writer)?;
    head.tables[Tab::RemovedCounts as usize] = merger.writer.table_of(sums_of(passed_on))?;
    head.write(merger.writer)?.flush()?;
    Ok(head)
}

fn zones(inputs: &[Arc<Segment>]) -> Vec<Zone> {
    let mut zones = Vec::<Zone>::new();
    for input in inputs {
        let shift = input.head.first_row - inputs[0].head.first_row;
        for zone in &input.head.zones {
            let rows = zone.rows.start + shift..zone.rows.end + shift;
            match zones.last_mut().filter(|last| rows.end - last.rows.start <= ZONE_ROWS_MAX) {
                Some(last) => {
                    last.rows.end = rows.end;
                    last.failed = Extent::of_all([&last.failed, &zone.failed]);
                    last.first_start = last.first_start.min(zone.first_start);
                    last.last_end = last.last_end.max(zone.last_end);
                }
                None => zones.push(Zone { rows, ..zone.clone() }),
            }
        }
    }
    zones
}

/// Visits the entries of all `inputs` by key, and then by input. Each comes with the rows of the inputs before its own.
#[inline(always)]
fn for_each_entry<R: Rank>(
    inputs: &[Arc<Segment>],
    tab: Tab,
    mut visit: impl FnMut(Key, &[u8], u64) -> Result<()>,
) -> Result<()> {
    let mut cursors = Vec::from_iter(inputs.iter().map(|it| it.stream(tab)));
    let shifts =
        Vec::from_iter(inputs.iter().map(|it| it.head.first_row - inputs[0].head.first_row));
    let keys = cursors.iter_mut().map(|it| it.advance()).collect::<Result<Vec<_>>>()?;
    let mut tournament = Tournament::<R>::new(&keys);
    while let Some((key, input)) = tournament.winner() {
        visit(key, cursors[input].value(), shifts[input])?;
        tournament.replace(input, cursors[input].advance()?);
    }
    Ok(())
}

struct Merger<'a, 'b> {
    inputs: &'a [Arc<Segment>],
    /// Those that are carried out.
    removals: &'a [Removal],
    /// Their [sums](sums_of).
    removed: &'a HashMap<Key, i64>,
    writer: TableWriter<&'b mut dyn Write>,
}

impl Merger<'_, '_> {
    fn merge_table(&mut self, tab: Tab) -> Result<()> {
        let removed = self.removed;
        let has_any_left = |key, traces: &mut i64| {
            *traces -= removed.get(&key).unwrap_or(&0);
            *traces > 0
        };
        match tab {
            Tab::Terms | Tab::Ids => self.merge_postings(tab),
            Tab::Briefs | Tab::Peers => self.append_rows(tab, self.removals),
            Tab::Rows | Tab::Sources => self.append_rows(tab, &[]),
            Tab::TagSets => self.add_up(tab, |(), ()| {}, |_, ()| true),
            Tab::Counts => self.add_up(tab, |sum: &mut i64, more| *sum += more, has_any_left),
            Tab::Groups => self.add_up(tab, GroupTally::add, |(id, _), it| {
                has_any_left((ALL_TIME, id), &mut it.traces)
            }),
            Tab::CallsByWindow => {
                let add = |sum: &mut CallCounts, more: &CallCounts| {
                    more.iter().for_each(|(key, calls)| *sum.entry(*key).or_default() += calls)
                };
                self.add_up(tab, add, |_, _| true)
            }
            Tab::Services | Tab::Operations | Tab::Calls => self.merge_names(tab),
            // The caller writes these.
            Tab::Removals | Tab::RemovedCounts => Ok(()),
        }
    }

    fn merge_postings(&mut self, tab: Tab) -> Result<()> {
        let (mut term, mut list) = (None, ListWriter::default());
        for_each_entry::<OfTerm>(self.inputs, tab, |(next, _), rows, shift| {
            if let Some(done) = term.replace(next).filter(|&it| it != next) {
                list.finish(done, &mut self.writer)?;
            }
            list.add_list(rows, shift);
            Ok(())
        })?;
        Ok(term.map_or(Ok(()), |term| list.finish(term, &mut self.writer))?)
    }

    fn merge_names(&mut self, tab: Tab) -> Result<()> {
        let (mut current, mut names, mut value) = (None::<(Key, Usage)>, Vec::new(), Vec::new());
        let mut write = |entry: Option<(Key, Usage)>, names: &[u8]| {
            let Some((key, usage)) = entry else { return Ok(()) };
            value.clear();
            encode(&usage, &mut value);
            value.extend_from_slice(names);
            self.writer.add(key, &value)
        };
        for_each_entry::<OfAnyKey>(self.inputs, tab, |key, value, _| {
            let (usage, its_names) = postcard::take_from_bytes(value)?;
            match &mut current {
                Some((same, sum)) if *same == key => sum.add(usage),
                other => {
                    write(other.replace((key, usage)), &names)?;
                    its_names.clone_into(&mut names);
                }
            }
            Ok(())
        })?;
        Ok(write(current, &names)?)
    }

    fn append_rows(&mut self, tab: Tab, left_out: &[Removal]) -> Result<()> {
        for input in self.inputs {
            let mut cursor = input.stream(tab);
            while let Some((row, _)) = cursor.advance()? {
                let row = input.head.first_row + row;
                if left_out.binary_search_by_key(&row, |it| it.row).is_err() {
                    self.writer.add((row - self.inputs[0].head.first_row, 0), cursor.value())?;
                }
            }
        }
        Ok(())
    }

    /// Writes the sum of each key's values, if `settle` then says so.
    fn add_up<T: Serialize + DeserializeOwned>(
        &mut self,
        tab: Tab,
        add: impl Fn(&mut T, &T),
        settle: impl Fn(Key, &mut T) -> bool,
    ) -> Result<()> {
        let mut current = None::<(Key, T)>;
        let mut write = |entry: Option<(Key, T)>| {
            let kept = entry.and_then(|(key, mut sum)| settle(key, &mut sum).then_some((key, sum)));
            anyhow::Ok(kept.map_or(Ok(()), |(key, sum)| self.writer.add_encoded(key, &sum))?)
        };
        for_each_entry::<OfAnyKey>(self.inputs, tab, |key, value, _| {
            let value = postcard::from_bytes(value)?;
            match &mut current {
                Some((same, sum)) if *same == key => add(sum, &value),
                other => write(other.replace((key, value)))?,
            }
            Ok(())
        })?;
        write(current)
    }
}
