//! Turns the period that was asked for into seconds and slots, by the spans' own clocks.

use std::ops::{Range, RangeInclusive};
use std::time::UNIX_EPOCH;

use anyhow::Result;
use etg_core::WindowId;

use super::schema::{COUNT_WIDTHS, NANOS_PER_SECOND};
use super::snapshot::Snapshot;
use super::storage::family::Family;
use super::storage::rows::Progress;

/// A plot uses the finest slot width at which it has at most this many slots.
const SLOTS_MAX: i64 = 180;
const DAY_SECONDS: i64 = 86_400;
/// The current time of the spans is estimated from this many of the newest traces.
const CLOCK_TRACES: usize = 200;
/// A trace is treated as having a wrong clock if it starts this much later than both the median
/// trace and our own clock.
const CLOCK_ERROR_SECONDS_MAX: i64 = 60;
/// A shorter time between what retention has deleted and the oldest trace is not plotted, as not all servers know of it.
const CALM_SECONDS_MIN: i64 = 10;
/// A period is stretched by at most this much to cover traces from a clock that is ahead.
const STRETCH_SECONDS_MAX: i64 = 2 * 3_600;

/// A period of time, as measured by the spans' timestamps.
#[derive(Clone, Copy, Debug)]
pub struct Period {
    /// Its length.
    pub seconds: u32,
    /// Defaults to the time of the newest traces, so that an old store shows its last minutes.
    pub end_second: Option<u32>,
}

impl Period {
    /// One that shows an incident of these `seconds`, with some calm on both sides.
    pub fn around(seconds: Range<i64>) -> Self {
        let [seconds, end] = [seconds.end - seconds.start + 360, seconds.end + 60]
            .map(|it| it.clamp(0, u32::MAX.into()) as u32);
        Self { seconds, end_second: Some(end) }
    }
}

/// A period, laid over the index.
#[derive(Clone, Debug)]
pub struct Frame {
    /// The width of a slot, in seconds.
    pub width: i64,
    pub slots: RangeInclusive<i64>,
    seconds: Range<i64>,
    /// The second in which the newest trace failed, ignoring traces with wrong clocks.
    pub newest_second: i64,
    /// The index has every failure from this second on.
    pub watched_from: i64,
    /// The same for sampled traces.
    pub sampled_from: i64,
    /// Whether it ends at the newest traces, and not at a time that was asked for.
    pub is_newest: bool,
}

impl Frame {
    /// The seconds that are counted. The first slot and the last may reach beyond them.
    pub fn seconds(&self) -> Range<i64> {
        self.seconds.clone()
    }

    /// The second at which the slot with this index begins.
    pub fn start_of(&self, slot: usize) -> i64 {
        (self.slots.start() + slot as i64) * self.width
    }

    pub fn slot_count(&self) -> usize {
        (self.slots.end() - self.slots.start() + 1) as usize
    }
}

impl Snapshot {
    /// It is `None` if the index has no traces.
    pub(super) fn frame(&self, period: Period) -> Result<Option<Frame>> {
        let (Some(oldest_second), Some(newest_second)) =
            (self.seconds_at(false)?, self.seconds_at(true)?)
        else {
            return Ok(None);
        };
        let [sampled_from, watched_from] = self.watched_from(oldest_second)?;
        let seconds = i64::from(period.seconds.max(1));
        let newest_period = self.newest_period(seconds, newest_second)?;
        let (wanted, end) =
            period.end_second.map(i64::from).map_or(newest_period, |end| (end - seconds, end));
        // Omit the time before the first span. It would compress the plot, and look like a period without failures.
        let first_second = self.outermost_second(wanted..i64::MAX, false)?.unwrap_or(wanted);
        let is_cut = self.low_watermark.0 > 0 && oldest_second - watched_from < CALM_SECONDS_MIN;
        let shown_from = if is_cut { oldest_second } else { watched_from };
        let start = wanted.max(shown_from.min(first_second)).min(end - 1);
        let fits = |width: &i64| (end - start) / width <= SLOTS_MAX;
        let in_days = ((end - start) / DAY_SECONDS / SLOTS_MAX + 1) * DAY_SECONDS;
        let width = COUNT_WIDTHS.into_iter().find(fits).unwrap_or(in_days);
        let slots = start / width..=(end - 1) / width;
        let counted = wanted.max(slots.start() * width)..end;
        let newest_second = newest_period.0 + seconds - 1;
        Ok(Some(Frame {
            width,
            slots,
            seconds: counted,
            newest_second,
            watched_from,
            sampled_from,
            is_newest: period.end_second.is_none(),
        }))
    }

    /// The seconds from which on the index has every sampled trace, and every error trace.
    fn watched_from(&self, oldest_second: i64) -> Result<[i64; 2]> {
        let [sampled, errors] =
            [Family::Sampled, Family::Errors].map(|it| self.family_of(it.first_row()));
        let of = |family: &Self| {
            let oldest = if std::ptr::eq(family, self) {
                Some(oldest_second)
            } else {
                family.seconds_at(false)?
            };
            let (oldest, Progress { lead_seconds, dropped_until, .. }) =
                (oldest.unwrap_or(i64::MAX), family.progress);
            anyhow::Ok(
                dropped_until
                    .map_or(oldest - lead_seconds, |it| oldest.min(it / NANOS_PER_SECOND))
                    .max(0),
            )
        };
        // A family that has lost nothing which the other still has was watched for as long as that.
        let (of_sampled, of_errors) = (of(sampled)?, of(errors)?);
        let of_either = of_sampled.min(of_errors);
        let is_sampled_shorter =
            sampled.low_watermark > errors.low_watermark || sampled.progress.cut_to_bytes.is_some();
        Ok([
            if is_sampled_shorter { of_sampled } else { of_either },
            if errors.progress.dropped_until.is_some() { of_errors } else { of_either },
        ])
    }

    /// The first or the last [`CLOCK_TRACES`] of one family: their windows, and when they failed.
    fn outer_seconds(&self, at_end: bool) -> Result<Vec<(WindowId, i64)>> {
        let (mut left, mut seconds) = (self.first_row..self.progress.rows, Vec::new());
        while seconds.len() < CLOCK_TRACES && !left.is_empty() {
            let segment = self.segment_of(if at_end { left.end - 1 } else { left.start });
            let (own, step) = (segment.head.rows(), 2 * CLOCK_TRACES as u64);
            let rows;
            (rows, left) = match at_end {
                true => {
                    let cut = left.end.saturating_sub(step).max(own.start);
                    (cut..left.end, left.start..cut)
                }
                false => {
                    let cut = own.end.min(left.start + step);
                    (left.start..cut, cut..left.end)
                }
            };
            let mut listed =
                self.listed_in(segment, rows, |_| true)?.collect::<Result<Vec<_>>>()?;
            if at_end {
                listed.reverse();
            }
            seconds.extend(listed.iter().map(|(_, it)| (it.window, it.failed / NANOS_PER_SECOND)));
        }
        seconds.truncate(CLOCK_TRACES);
        Ok(seconds)
    }

    /// The first or the last second in which a trace failed. Outliers, which come from wrong clocks, are ignored.
    fn seconds_at(&self, at_end: bool) -> Result<Option<i64>> {
        let of_families = self.families().into_iter().map(|it| it.outer_seconds(at_end));
        let mut traces = of_families.collect::<Result<Vec<_>>>()?.concat();
        traces.sort_by(|a, b| if at_end { b.0.cmp(&a.0) } else { a.0.cmp(&b.0) });
        let mut seconds = Vec::from_iter(traces.iter().take(CLOCK_TRACES).map(|it| it.1));
        seconds.sort_unstable();
        let quartile = |number: usize| seconds.get(seconds.len() * number / 4);
        let (Some(low), Some(median), Some(high)) = (quartile(1), quartile(2), quartile(3)) else {
            return Ok(None);
        };
        // When traces are rare, correct timestamps are far apart too, so the tolerance grows with
        // the interquartile range. A timestamp close to our own clock is always accepted.
        let slack = CLOCK_ERROR_SECONDS_MAX.max(10 * (high - low));
        let latest = (median + slack).max(now_second() + CLOCK_ERROR_SECONDS_MAX);
        self.outermost_second(median - slack..latest + 1, at_end)
    }

    /// The seconds at which the period of the newest `seconds` should start and end, if the newest traces
    /// seem to have failed at `newest_second`.
    ///
    /// Where that is in our future while other traces are from just now, either their clock is wrong or ours is.
    /// The period then covers both if it can, and otherwise goes by our clock. It also covers the few traces that are too far
    /// ahead to be believed, as far as it can.
    fn newest_period(&self, seconds: i64, newest_second: i64) -> Result<(i64, i64)> {
        let now = now_second();
        let recent =
            self.outermost_second(now - seconds..now + CLOCK_ERROR_SECONDS_MAX + 1, true)?;
        let present = recent.map_or(newest_second, |second| second.min(newest_second));
        let last = self.outermost_second(present..present + STRETCH_SECONDS_MAX + 1, true)?;
        Ok((present + 1 - seconds, last.unwrap_or(present) + 1))
    }
}

fn now_second() -> i64 {
    UNIX_EPOCH.elapsed().map_or(0, |now| now.as_secs() as i64)
}
