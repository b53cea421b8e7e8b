//! Finds the pending rows that need something although nothing new of them has come: their wait is up, or they
//! still lack a snapshot.
//!
//! A list of all rows by their deadlines might not fit the memory. So rows are counted in groups, by the block of
//! their first error, and the IDs of a group's members are in an arena, which spills to temporary files. A group keeps
//! only bounds, which tell when none of its rows can be due. Otherwise its rows are looked at, and that makes the
//! bounds exact again.
//!
//! Holds run out by how far the streams are indexed, but a row grows only as blocks are owned. In a backlog, a row whose
//! next span is listed and not owned would thus seem due in every window, and the work would grow with the backlog.
//! Nothing can be decided on such a row, and the window that owns the block touches it anyway. So until then it does not
//! count towards its group's bounds.
//!
//! A plan has all rows examined whenever a wait for some sender ends, which can be in every window. That releases no row which
//! has an open end. So a group is left out if each of its rows was [kept open](super::last_survey::LastSurvey::keeps_open) when it was last noted.
//! That lasts until the row gains an entry, which has it noted again, or until the verdicts or the settings change.
//!
//! A table that was rebuilt starts with looser bounds than one that has been running. It looks at more rows, but
//! touches the same: those that [are due](etg_table::Row::is_due), and the first that [lack a snapshot](etg_table::Row::lacks_snapshot).

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use etg_core::WindowId;
use etg_lsm::{Arena, Extent};
use etg_span::TraceId;
use etg_stream::LogicalTime;
use etg_table::{BlockId, Window};

use super::rows::Kept;

/// As [`Pending::first_error`](etg_table::Pending).
pub type FirstError = (LogicalTime, BlockId);

/// The number of an ID's digits, and its value.
const ID_BYTES: usize = 1 + size_of::<u128>();
/// The IDs get this share of a table's memory.
const MEMORY_DIVISOR: usize = 64;
/// A run has at most so many IDs, which are read at once.
const RUN_LENGTH_MAX: usize = 4096;
const NEVER: LogicalTime = LogicalTime(u64::MAX);

pub struct Holds {
    groups: BTreeMap<FirstError, Group>,
    ids: Arena,
    /// The windows from this one on all find the same in the same spans.
    alike_from: WindowId,
}

#[derive(Default)]
struct Group {
    rows: u64,
    /// The IDs of all rows that have ever been in it.
    runs: Vec<Extent>,
    /// No row had its last new span before this time. It is [`NEVER`] if all wait for a backlog.
    grown_at: LogicalTime,
    /// None had it after this time.
    grown_by: LogicalTime,
    /// No row had its spans all ended before this time, in milliseconds on their hosts' clocks.
    ended_from_millis: u64,
    may_have_large: bool,
    /// Each row stays held for an open end until it is due.
    are_all_open: bool,
    /// The latest [`etg_table::Row::backlog_entered`] of the rows that the bounds above leave out.
    backlog_entered: Option<LogicalTime>,
    /// Set if a row may lack a snapshot.
    may_lack_snapshot: bool,
}

impl Holds {
    /// For a table that has so much memory.
    pub fn new(table_bytes: usize) -> Self {
        Self {
            groups: BTreeMap::new(),
            ids: Arena::new(table_bytes / MEMORY_DIVISOR),
            alike_from: WindowId(0),
        }
    }

    /// Counts a row. If it `is_unknown`, as when it is rebuilt, it may need anything without being touched again.
    pub fn add(
        &mut self,
        id: TraceId,
        first_error: FirstError,
        is_unknown: bool,
        is_shown: bool,
    ) -> io::Result<()> {
        let mut encoded = [id.digits(); ID_BYTES];
        encoded[1..].copy_from_slice(&id.value().to_le_bytes());
        let (added, group) =
            (self.ids.append(&encoded)?, self.groups.entry(first_error).or_default());
        let has_room = |run: &Extent| (run.bytes as usize) < RUN_LENGTH_MAX * ID_BYTES;
        match group.runs.last_mut().filter(|run| run.end() == added.start && has_room(run)) {
            Some(run) => run.bytes += added.bytes,
            None => group.runs.push(added),
        }
        (group.rows, group.grown_at) = (group.rows + 1, LogicalTime(0));
        (group.grown_by, group.are_all_open) = (NEVER, false);
        group.ended_from_millis = 0;
        group.may_have_large |= is_unknown;
        group.may_lack_snapshot |= is_unknown && !is_shown;
        Ok(())
    }

    /// Where the [IDs](Self::ids) of a group's rows are, among those of rows that have left it.
    pub fn runs(&self, first_error: FirstError) -> Vec<Extent> {
        self.groups[&first_error].runs.clone()
    }

    /// The groups whose first error is in one of the sorted `blocks`.
    pub fn groups_in(&self, blocks: &[BlockId]) -> Vec<FirstError> {
        self.groups.keys().filter(|it| blocks.binary_search(&it.1).is_ok()).copied().collect()
    }

    /// The runs of all those groups.
    pub fn runs_in(&self, blocks: &[BlockId]) -> Vec<Extent> {
        self.groups_in(blocks).into_iter().flat_map(|it| self.runs(it)).collect()
    }

    pub fn ids(&self, run: Extent) -> io::Result<Vec<TraceId>> {
        let mut bytes = Vec::new();
        self.ids.read(run, &mut bytes)?;
        let decode = |&[digits, value @ ..]: &[u8; ID_BYTES]| {
            TraceId::new(u128::from_le_bytes(value), digits)
        };
        Ok(bytes.as_chunks().0.iter().map(decode).collect())
    }

    pub fn remove(&mut self, first_error: FirstError) {
        let group = self.groups.get_mut(&first_error).expect("each row is counted");
        group.rows -= 1;
        if group.rows == 0 {
            self.groups.remove(&first_error);
        }
    }

    /// Loosens the bounds of its group as far as `row` needs. Call it for each row that `window` has looked at and goes on holding.
    pub fn note(&mut self, Kept { row, last_survey, .. }: &Kept, window: &Window) {
        let Some(pending) = row.as_pending() else { return };
        let group = self.groups.get_mut(&pending.first_error).expect("each row is counted");
        group.are_all_open = group.are_all_open
            && last_survey.is_some_and(|it| it.keeps_open(row, window, self.alike_from));
        if let entered @ Some(_) = row.backlog_entered(window) {
            group.backlog_entered = group.backlog_entered.max(entered);
            return;
        }
        let ended_millis = last_survey.map_or(0, |it| it.last_end_millis);
        group.ended_from_millis = group.ended_from_millis.min(ended_millis);
        group.may_have_large |= row.pulled.is_large();
        group.grown_by = group.grown_by.max(row.pulled.newest);
        if group.grown_at > pending.first_error.0 {
            group.grown_at = group.grown_at.min(row.pulled.grown_at());
        }
    }

    /// Says whether a group may have a row that lacks a snapshot.
    pub fn set_unshown(&mut self, first_error: FirstError, may_lack_snapshot: bool) {
        self.groups.get_mut(&first_error).expect("each row is counted").may_lack_snapshot =
            may_lack_snapshot;
    }

    /// The held groups that may have a row which lacks a snapshot, oldest first.
    pub fn unshown<'a>(&'a self, window: &'a Window) -> impl Iterator<Item = FirstError> {
        let held = self
            .groups
            .iter()
            .filter(|((_, block), _)| window.can_hold() && !window.unowned.contains_key(block));
        held.filter(|(_, group)| group.may_lack_snapshot).map(|(&first_error, _)| first_error)
    }

    /// Returns the groups that may have a row that is due in `window`, and forgets their bounds. The caller must
    /// [note](Self::note) each of their rows. The windows from `alike_from` on all find the same in the same spans.
    pub fn take_due(&mut self, window: &Window, alike_from: WindowId) -> Vec<FirstError> {
        let finds_the_same = std::mem::replace(&mut self.alike_from, alike_from) == alike_from;
        let oldest = self.groups.values().map(|group| group.runs[0].start).min();
        self.ids.forget_before(oldest.unwrap_or(self.ids.end()));
        let mut due = Vec::new();
        for (&first_error @ (entered, block), group) in &mut self.groups {
            let has_expired =
                |grown_at| grown_at != NEVER && window.has_come(window.hold_end(entered, grown_at));
            let may_settle = |it: &Range<LogicalTime>| {
                !it.is_empty() && it.start < group.grown_by && entered <= it.end
            };
            group.are_all_open &= finds_the_same;
            // An outage that is recorded later can make a ripe block wait again.
            let may_be_due = window.table.examines_all && !group.are_all_open
                || group.backlog_entered.is_some_and(|it| !window.is_ripe(it))
                || window.table.settles.as_ref().is_some_and(may_settle)
                || window.table.wave.as_ref().is_some_and(|it| {
                    may_settle(&it.entered) && it.releases(group.ended_from_millis)
                })
                || group.may_have_large && window.is_log_short()
                || window.may_have_expired(entered) && has_expired(group.grown_at);
            if may_be_due && !window.unowned.contains_key(&block) {
                (group.grown_at, group.may_have_large) = (NEVER, false);
                (group.grown_by, group.backlog_entered) = (LogicalTime(0), None);
                (group.are_all_open, group.ended_from_millis) = (true, u64::MAX);
                due.push(first_error);
            }
        }
        due
    }

    /// How many rows there are.
    pub fn rows(&self) -> u64 {
        self.groups.values().map(|group| group.rows).sum()
    }

    /// When the first error of the oldest held row entered.
    pub fn held_since(&self, window: &Window) -> Option<LogicalTime> {
        self.groups.keys().find(|(_, block)| !window.unowned.contains_key(block)).map(|it| it.0)
    }

    /// How many rows are held, as their first error is owned, and a time before which no hold of theirs runs out.
    pub fn held(&self, window: &Window) -> (u64, Option<LogicalTime>) {
        let held =
            || self.groups.iter().filter(|((_, block), _)| !window.unowned.contains_key(block));
        let starts = held().map(|(&(entered, _), it)| window.hold_start(entered, it.grown_at));
        (held().map(|(_, it)| it.rows).sum(), starts.min().map(|it| window.hold_limit(it)))
    }
}
