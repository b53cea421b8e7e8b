//! The rows that a segment removes from earlier ones.
//!
//! A merge carries a removal out if its row is among the inputs. But in an incident a segment is finished within seconds, and a
//! held trace is released only after that. So a third of all rows can have a removal for as long as the index has them, which is
//! too many for memory. They are a table like any other, and the segment's head only says where to look.

use std::io::{self, Write};
use std::ops::Range;

use anyhow::Result;
use foldhash::HashMap;

use super::extent::Extent;
use super::rows::Removal;
use super::segment::{Head, Segment, Tab};
use super::table::{Key, TableWriter, keys};
use crate::index::schema::{NANOS_PER_SECOND, count_keys};

/// In [`Tab::RemovedCounts`], this slot stands for all time.
pub const ALL_TIME: u64 = 0;

/// How many of the `removals` are counted under each key of [`Tab::Counts`], and under [`ALL_TIME`].
pub fn sums_of(removals: &[Removal]) -> HashMap<Key, i64> {
    let (mut by_second, mut sums) = (HashMap::<_, i64>::default(), HashMap::default());
    for removal in removals {
        let second = removal.failed / NANOS_PER_SECOND;
        removal.groups().for_each(|id| *by_second.entry((id, second)).or_default() += 1);
    }
    for ((id, second), traces) in by_second {
        for key in
            count_keys(id, second * NANOS_PER_SECOND).into_iter().chain([(ALL_TIME, id as u64)])
        {
            *sums.entry(key).or_default() += traces;
        }
    }
    sums
}

impl Head {
    /// Writes the table of these `removals`, which are sorted.
    pub fn write_removals(
        &mut self,
        removals: &[Removal],
        writer: &mut TableWriter<impl Write>,
    ) -> io::Result<()> {
        self.removed_rows = Extent::of_times(removals.iter().map(|it| it.row as i64));
        self.removed_times = Extent::of_times(removals.iter().map(|it| it.failed));
        for it in removals {
            writer.add_encoded((it.row, 0), &(it.group, it.subgroup, it.failed))?;
        }
        writer.end_table().map(|table| self.tables[Tab::Removals as usize] = table)
    }
}

impl Segment {
    /// Whether it may remove any of these `rows`.
    fn may_remove(&self, rows: &Range<u64>) -> bool {
        let rows = rows.start as i64..rows.end.min(i64::MAX as u64) as i64;
        self.head.removed_rows.first_in(&rows).is_some()
    }

    /// Adds those of `rows` that it removes to `removed`.
    pub fn add_removed(&self, rows: &Range<u64>, removed: &mut Vec<u64>) -> Result<()> {
        if self.may_remove(rows) {
            let mut cursor = self.scan(Tab::Removals, keys(rows.start..=rows.end - 1));
            while let Some((row, _)) = cursor.advance()? {
                removed.push(row);
            }
        }
        Ok(())
    }

    /// Its removals of the rows from `first_row` on, in order.
    pub fn removals(&self, first_row: u64) -> impl Iterator<Item = Result<Removal>> {
        let table = self.may_remove(&(first_row..u64::MAX)).then(|| self.stream(Tab::Removals));
        let entries =
            table.into_iter().flat_map(move |it| it.entries_with(move |key| key.0 >= first_row));
        entries.map(|entry| {
            entry.map(|((row, _), (group, subgroup, failed))| Removal {
                row,
                group,
                subgroup,
                failed,
            })
        })
    }

    /// Whether [`Tab::RemovedCounts`] has the sums of just those. Only a merge writes it, as a new segment has few removals.
    pub fn has_sums_of_removals(&self, first_row: u64) -> bool {
        !self.head.tables[Tab::RemovedCounts as usize].is_empty()
            && !self.may_remove(&(0..first_row))
    }
}
