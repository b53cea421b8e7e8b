//! The overview of failures: the groups in a period, with exact counts, most urgent first.

use std::cmp::Reverse;
use std::ops::ControlFlow;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use etg_trace::{Criteria, without_ids};
use foldhash::{HashMap, HashSet};
use serde::Serialize;

use super::reader::Reader;
use super::schema::{COUNT_WIDTHS, NANOS_PER_SECOND};
use super::search::Search;
use crate::surge::Surge;

/// A plot uses the finest slot width at which it has at most this many slots.
const SLOTS_MAX: i64 = 180;
const GROUPS_SHOWN: usize = 100;
/// The current time of the spans is estimated from this many of the newest traces.
const CLOCK_TRACES: usize = 200;
/// A trace is treated as having a wrong clock if it starts this much later than both the median
/// trace and our own clock.
const CLOCK_ERROR_SECONDS_MAX: i64 = 60;
/// A period is stretched by at most this much to cover traces from a clock that is ahead.
const STRETCH_SECONDS_MAX: i64 = 2 * 3_600;
/// A group's entry points and messages are counted among this many of its newest traces.
const DETAIL_TRACES: usize = 2_000;
const DETAIL_LINES: usize = 5;

/// A period of time, as measured by the spans' timestamps.
#[derive(Clone, Copy, Debug)]
pub struct Period {
    pub seconds: u32,
    /// Defaults to the time of the newest traces, so that an old store shows its last minutes.
    pub end_second: Option<u32>,
}

#[derive(Debug, Default, Serialize)]
pub struct Overview {
    start_second: i64,
    slot_seconds: i64,
    /// The start of the newest trace, ignoring traces with wrong clocks.
    newest_ms: Option<i64>,
    /// The traces in each slot.
    counts: Vec<u32>,
    group_count: usize,
    groups: Vec<Group>,
}

#[derive(Debug, Serialize)]
struct Group {
    id: i64,
    service: String,
    operation: String,
    /// The error message of the group's newest trace.
    message: String,
    first_ms: i64,
    last_ms: i64,
    traces: u64,
    counts: Vec<u32>,
    surge: Option<Surge>,
    is_new: bool,
}

/// The entry points that a group's failures affected, and their error messages.
#[derive(Debug, Default, Serialize)]
pub struct Detail {
    /// The traces that were looked at.
    traces: usize,
    entry_count: usize,
    entries: Vec<((String, String), usize)>,
    messages: Vec<(String, usize)>,
}

impl Reader {
    pub(super) fn group_ids(&self) -> Result<HashSet<i64>> {
        Ok(self.rows("SELECT grp FROM groups", [])?.into_iter().map(|(id,)| id).collect())
    }

    pub fn trace_count(&self) -> Result<u64> {
        Ok(self.rows::<(u64,)>("SELECT coalesce(sum(traces), 0) FROM groups", [])?[0].0)
    }

    /// The range of seconds in which traces started, near the start (`ASC`) or the end (`DESC`) of
    /// the output. Outliers, which come from wrong clocks, are ignored.
    fn seconds_at(&self, order: &str) -> Result<Option<(i64, i64)>> {
        let query =
            format!("SELECT start FROM traces WHERE grp NOTNULL ORDER BY row {order} LIMIT ?");
        let starts = self.rows::<(i64,)>(&query, [CLOCK_TRACES])?;
        let mut seconds: Vec<_> = starts.iter().map(|start| start.0 / NANOS_PER_SECOND).collect();
        seconds.sort_unstable();
        let quartile = |number: usize| seconds.get(seconds.len() * number / 4);
        let (Some(low), Some(median), Some(high)) = (quartile(1), quartile(2), quartile(3)) else {
            return Ok(None);
        };
        // When traces are rare, correct timestamps are far apart too, so the tolerance grows with
        // the interquartile range. A timestamp close to our own clock is always accepted.
        let slack = CLOCK_ERROR_SECONDS_MAX.max(10 * (high - low));
        let query = "SELECT (SELECT min(slot) FROM counts WHERE width = 1 AND slot >= ?),
                            (SELECT max(slot) FROM counts WHERE width = 1 AND slot <= ?)";
        let latest = (median + slack).max(now_second() + CLOCK_ERROR_SECONDS_MAX);
        Ok(self.rows(query, [median - slack, latest])?.pop())
    }

    /// The seconds at which the period of the newest `seconds` should start and end, if the newest traces
    /// seem to start at `newest_second`.
    ///
    /// Where that is in our future while other traces are from just now, either their clock is wrong or ours is.
    /// The period then covers both if it can, and otherwise goes by our clock.
    fn newest_period(&self, seconds: i64, newest_second: i64) -> Result<(i64, i64)> {
        let now = now_second();
        let query = "SELECT max(slot) FROM counts WHERE width = 1 AND slot BETWEEN ? AND ?";
        let recent =
            self.rows::<(Option<i64>,)>(query, [now - seconds, now + CLOCK_ERROR_SECONDS_MAX])?;
        let present = recent[0].0.map_or(newest_second, |second| second.min(newest_second));
        let last =
            if newest_second - present > STRETCH_SECONDS_MAX { present } else { newest_second };
        Ok((present + 1 - seconds, last + 1))
    }

    pub fn overview(&self, period: Period) -> Result<Overview> {
        let (Some((oldest_second, _)), Some((_, newest_second))) =
            (self.seconds_at("ASC")?, self.seconds_at("DESC")?)
        else {
            return Ok(Overview::default());
        };
        let seconds = i64::from(period.seconds.max(1));
        let newest_period = self.newest_period(seconds, newest_second)?;
        let newest_second = newest_period.0 + seconds - 1;
        let (wanted, end) =
            period.end_second.map(i64::from).map_or(newest_period, |end| (end - seconds, end));
        // Omit the time before the first trace. It would compress the plot, and look like a period
        // without failures.
        let query = "SELECT coalesce(min(slot), ?1) FROM counts WHERE width = 1 AND slot >= ?1";
        let first_second = self.rows::<(i64,)>(query, [wanted])?[0].0;
        let start = wanted.max(oldest_second.min(first_second)).min(end - 1);
        let fits = |width: &i64| (end - start) / width <= SLOTS_MAX;
        let width = COUNT_WIDTHS.into_iter().find(fits).unwrap_or(86_400);
        let last_slot = (end - 1) / width;
        let first_slot = (start / width).max(last_slot - SLOTS_MAX);

        let by_group = self.counts(width, first_slot, last_slot)?;
        let mut counts = vec![0u32; (last_slot - first_slot + 1) as usize];
        for group in by_group.values() {
            counts.iter_mut().zip(group).for_each(|(all, one)| *all = all.saturating_add(*one));
        }
        // Mark groups as new only if the index also covers an equally long period before this one.
        let is_past_known = oldest_second <= start - (end - start);
        let new_from = is_past_known.then_some(first_slot * width * 1000);
        Ok(Overview {
            start_second: first_slot * width,
            slot_seconds: width,
            newest_ms: Some(newest_second * 1000),
            counts,
            group_count: by_group.len(),
            groups: self.most_urgent(by_group, first_slot * width, width, new_from)?,
        })
    }

    fn counts(
        &self,
        width: i64,
        first_slot: i64,
        last_slot: i64,
    ) -> Result<HashMap<i64, Vec<u32>>> {
        let query = "SELECT slot, grp, traces FROM counts WHERE width = ? AND slot BETWEEN ? AND ?";
        let mut statement = self.sql.prepare_cached(query)?;
        let mut rows = statement.query([width, first_slot, last_slot])?;
        let mut by_group = HashMap::default();
        while let Some(row) = rows.next()? {
            let (slot, group, traces): (i64, i64, i64) = row.try_into()?;
            let empty = || vec![0; (last_slot - first_slot + 1) as usize];
            by_group.entry(group).or_insert_with(empty)[(slot - first_slot) as usize] =
                traces.try_into().unwrap_or(u32::MAX);
        }
        Ok(by_group)
    }

    fn most_urgent(
        &self,
        mut by_group: HashMap<i64, Vec<u32>>,
        start_second: i64,
        width: i64,
        new_from_ms: Option<i64>,
    ) -> Result<Vec<Group>> {
        let query = "SELECT grp, service, operation, message, first_start, last_start FROM groups";
        let mut groups = Vec::new();
        for row in self.rows::<(i64, String, String, String, i64, i64)>(query, [])? {
            let (id, service, operation, message, first, last) = row;
            let Some(counts) = by_group.remove(&id) else { continue };
            let (first_ms, last_ms) = (first / 1_000_000, last / 1_000_000);
            let surge = Surge::find(&counts, width as usize);
            let surge_ms =
                surge.map(|surge| (start_second + surge.first_slot as i64 * width) * 1000);
            let is_new = [new_from_ms, surge_ms].into_iter().flatten().any(|from| first_ms >= from);
            let traces = counts.iter().copied().map(u64::from).sum();
            groups.push(Group {
                id,
                service,
                operation,
                message,
                first_ms,
                last_ms,
                traces,
                counts,
                surge,
                is_new,
            });
        }
        groups.sort_by_key(|group| {
            let surge = group.surge.map(|surge| (surge.is_ongoing, surge.traces));
            (Reverse((surge, group.is_new, group.traces)), group.id)
        });
        // Reserve the second half of the list for the largest groups, however many are new or
        // surging.
        let shown_first = groups.len().min(GROUPS_SHOWN / 2);
        groups[shown_first..].sort_by_key(|group| (Reverse(group.traces), group.id));
        groups.truncate(GROUPS_SHOWN);
        Ok(groups)
    }

    pub fn detail(&self, group: i64, criteria: Criteria) -> Result<Detail> {
        let (mut entries, mut messages, mut traces) = (HashMap::default(), HashMap::default(), 0);
        self.search(&Search { criteria, group: Some(group), ..Search::default() }, |trace| {
            let entry = (trace.entry_service, without_ids(&trace.entry_operation));
            *entries.entry(entry).or_default() += 1;
            // Do not mask numbers in messages, because they may be status codes.
            *messages.entry(trace.message).or_default() += 1;
            traces += 1;
            Ok(if traces < DETAIL_TRACES {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        })?;
        let entry_count = entries.len();
        Ok(Detail {
            traces,
            entry_count,
            entries: most_common(entries),
            messages: most_common(messages),
        })
    }
}

fn now_second() -> i64 {
    UNIX_EPOCH.elapsed().map_or(0, |now| now.as_secs() as i64)
}

fn most_common<T: Ord>(counts: HashMap<T, usize>) -> Vec<(T, usize)> {
    let mut counts: Vec<_> = counts.into_iter().collect();
    counts.sort_by(|a, b| b.1.cmp(&a.1).then_with(|| a.0.cmp(&b.0)));
    counts.truncate(DETAIL_LINES);
    counts
}
