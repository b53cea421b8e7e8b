//! Finds the pending rows whose wait is up although nothing new of them has come.
//!
//! A list of all rows by their deadlines might not fit the memory. So rows are counted in groups, by the block of
//! their first error, and the members of a group are found through that block's errors in its plan. A group keeps
//! only bounds, which tell when none of its rows can be due. Otherwise its rows are looked at, and that makes the
//! bounds exact again.
//!
//! A table that was rebuilt starts with looser bounds than one that has been running. It looks at more rows, but
//! touches the same: those that [are due](Row::is_due).

use std::collections::BTreeMap;

use etg_core::LogicalTime;
use etg_core::table::{BlockId, Row, Window};

/// As [`Pending::first_error`](etg_core::table::Pending).
pub type FirstError = (LogicalTime, BlockId);

#[derive(Default)]
pub struct Holds(BTreeMap<FirstError, Group>);

#[derive(Default)]
struct Group {
    rows: u64,
    /// No row had its last new span before this time.
    grown_at: LogicalTime,
    may_have_large: bool,
}

impl Holds {
    /// Counts a row. If it is being rebuilt, it `may_be_large` without ever being touched again.
    pub fn add(&mut self, first_error: FirstError, may_be_large: bool) {
        let group = self.0.entry(first_error).or_default();
        (group.rows, group.grown_at) = (group.rows + 1, LogicalTime(0));
        group.may_have_large |= may_be_large;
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
        if group.grown_at > pending.first_error.0 {
            group.grown_at = group.grown_at.min(row.pulled.grown_at());
        }
    }

    /// Returns the groups that may have a row that is due in `window`, and forgets their bounds. The caller must
    /// [note](Self::note) each of their rows.
    pub fn take_due(&mut self, window: &Window) -> Vec<FirstError> {
        let mut due = Vec::new();
        for (&first_error @ (entered, block), group) in &mut self.0 {
            let has_expired = |grown_at| window.has_come(window.hold_end(entered, grown_at));
            let may_be_due = window.table.examines_all
                || group.may_have_large && window.is_log_short()
                || window.may_have_expired(entered) && has_expired(group.grown_at);
            if may_be_due && !window.unowned.contains_key(&block) {
                (group.grown_at, group.may_have_large) = (LogicalTime(u64::MAX), false);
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
