//! Finds the pending rows that need something although nothing new of them has come: their wait is up, or they
//! still lack a snapshot.
//!
//! A list of all rows by their deadlines might not fit the memory. So rows are counted in groups, by the block of
//! their first error, and the members of a group are found through that block's errors in its plan. A group keeps
//! only bounds, which tell when none of its rows can be due. Otherwise its rows are looked at, and that makes the
//! bounds exact again.
//!
//! A table that was rebuilt starts with looser bounds than one that has been running. It looks at more rows, but
//! touches the same: those that [are due](Row::is_due), and the first that [lack a snapshot](Row::lacks_snapshot).

use std::collections::BTreeMap;
use std::ops::Range;

use etg_stream::LogicalTime;
use etg_table::{BlockId, Row, Window};

/// As [`Pending::first_error`](etg_table::Pending).
pub type FirstError = (LogicalTime, BlockId);

#[derive(Default)]
pub struct Holds(BTreeMap<FirstError, Group>);

#[derive(Default)]
struct Group {
    rows: u64,
    /// No row had its last new span before this time.
    grown_at: LogicalTime,
    /// None had it after this time.
    grown_by: LogicalTime,
    may_have_large: bool,
    /// Set if a row may lack a snapshot. So many of the block's errors come before the first such row.
    unshown_from: Option<usize>,
}

impl Holds {
    /// Counts a row. If it `is_unknown`, as when it is rebuilt, it may need anything without being touched again.
    pub fn add(&mut self, first_error: FirstError, is_unknown: bool, is_shown: bool) {
        let group = self.0.entry(first_error).or_default();
        (group.rows, group.grown_at) = (group.rows + 1, LogicalTime(0));
        group.grown_by = LogicalTime(u64::MAX);
        group.may_have_large |= is_unknown;
        group.unshown_from = (is_unknown && !is_shown).then_some(0).or(group.unshown_from);
    }

    pub fn remove(&mut self, first_error: FirstError) {
        let group = self.0.get_mut(&first_error).expect("each row is counted");
        group.rows -= 1;
        if group.rows == 0 {
            self.0.remove(&first_error);
        }
    }

    /// Loosens the bounds of its group as far as `row` needs. Call it whenever a row has gained something.
    pub fn note(&mut self, row: &Row) {
        let Some(pending) = row.as_pending() else { return };
        let group = self.0.get_mut(&pending.first_error).expect("each row is counted");
        group.may_have_large |= row.pulled.is_large();
        group.grown_by = group.grown_by.max(row.pulled.newest);
        if group.grown_at > pending.first_error.0 {
            group.grown_at = group.grown_at.min(row.pulled.grown_at());
        }
    }

    /// Says where the first row of a group is that may lack a snapshot, if there is any.
    pub fn set_unshown(&mut self, first_error: FirstError, from: Option<usize>) {
        self.0.get_mut(&first_error).expect("each row is counted").unshown_from = from;
    }

    /// The held groups that may have a row which lacks a snapshot, oldest first, and where the first such row is.
    pub fn unshown<'a>(&'a self, window: &'a Window) -> impl Iterator<Item = (FirstError, usize)> {
        let held = self
            .0
            .iter()
            .filter(|((_, block), _)| window.can_hold() && !window.unowned.contains_key(block));
        held.filter_map(|(&first_error, group)| Some((first_error, group.unshown_from?)))
    }

    /// Returns the groups that may have a row that is due in `window`, and forgets their bounds. The caller must
    /// [note](Self::note) each of their rows.
    pub fn take_due(&mut self, window: &Window) -> Vec<FirstError> {
        let mut due = Vec::new();
        for (&first_error @ (entered, block), group) in &mut self.0 {
            let has_expired = |grown_at| window.has_come(window.hold_end(entered, grown_at));
            let may_settle = |it: &Range<LogicalTime>| {
                !it.is_empty() && it.start < group.grown_by && entered <= it.end
            };
            let may_be_due = window.table.examines_all
                || window.table.settles.as_ref().is_some_and(may_settle)
                || group.may_have_large && window.is_log_short()
                || window.may_have_expired(entered) && has_expired(group.grown_at);
            if may_be_due && !window.unowned.contains_key(&block) {
                (group.grown_at, group.may_have_large) = (LogicalTime(u64::MAX), false);
                group.grown_by = LogicalTime(0);
                due.push(first_error);
            }
        }
        due
    }

    /// How many rows there are.
    pub fn rows(&self) -> u64 {
        self.0.values().map(|group| group.rows).sum()
    }

    /// How many rows are held, as their first error is owned, and a time before which no hold of theirs runs out.
    pub fn held(&self, window: &Window) -> (u64, Option<LogicalTime>) {
        let held = || self.0.iter().filter(|((_, block), _)| !window.unowned.contains_key(block));
        let starts = held().map(|(&(entered, _), it)| window.hold_start(entered, it.grown_at));
        (held().map(|(_, it)| it.rows).sum(), starts.min().map(|it| window.hold_limit(it)))
    }
}
