//! A group's failure rate: its traces as a share of all calls, which the span metrics count.

use std::fmt;
use std::ops::Range;

use anyhow::Result;
use etg_diagnosis::{Base, Incident};
use serde::Serialize;

use super::schema::COUNT_WIDTHS;
use super::snapshot::Snapshot;
use super::survey::{Survey, Surveyed};

/// About how long after its end a span shows in the totals: half of an SDK's batching, and half of their own interval.
const COUNTING_SECONDS: i64 = 4;
/// Spans are counted in batches, so a shorter time gives no sound rate.
const SECONDS_MIN: i64 = 10;
/// The usual rate is that of so much time before an incident.
const USUAL_SECONDS: i64 = 900;

/// How many of how many have failed within some time.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Share {
    pub start_second: i64,
    pub end_second: i64,
    pub traces: u64,
    /// It is never less than `traces`, nor 0.
    pub calls: u64,
}

impl Share {
    /// From 0 to 1.
    pub fn ratio(&self) -> f64 {
        self.traces as f64 / self.calls as f64
    }
}

/// A group's failure rate in its incident, or else in the period, as far as the span metrics cover that.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs)]
pub struct FailureRate {
    pub of: Base,
    #[serde(flatten)]
    pub share: Share,
    /// That in the calm time before the incident.
    pub usual: Option<Share>,
    /// The store has several tenants. Span metrics count the calls of all together.
    pub is_among_all_tenants: bool,
}

impl fmt::Display for FailureRate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = if self.of == Base::Operation { "calls" } else { "requests to the service" };
        write!(f, "{:.2}% of {} {what}", 100.0 * self.share.ratio(), self.share.calls)?;
        if self.is_among_all_tenants {
            f.write_str(" in all tenants")?;
        }
        self.usual.map_or(Ok(()), |it| write!(f, ", and {:.2}% before", 100.0 * it.ratio()))
    }
}

impl Snapshot {
    pub fn failure_rate(
        &self,
        survey: &Survey,
        group: &Surveyed,
        incident: Option<Incident>,
    ) -> Result<Option<FailureRate>> {
        let seconds = incident
            .map_or(survey.frame.seconds().start..survey.now, |it| it.start_second..it.end_second);
        let Some(share) = self.share(survey, group, seconds.clone())? else { return Ok(None) };
        let earlier =
            group.incidents.iter().map(|it| it.end_second).filter(|&end| end <= seconds.start);
        let calm = earlier.fold(seconds.start - USUAL_SECONDS, i64::max)..seconds.start;
        let usual = incident.map(|_| self.share(survey, group, calm)).transpose()?.flatten();
        let is_among_all_tenants =
            self.groups.values().any(|it| it.group.tenant != group.group.tenant);
        Ok(Some(FailureRate { of: Base::of(&group.group), share, usual, is_among_all_tenants }))
    }

    /// It covers those of the `seconds` for which there are both all traces and samples of the traffic.
    pub fn share(
        &self,
        survey: &Survey,
        group: &Surveyed,
        seconds: Range<i64>,
    ) -> Result<Option<Share>> {
        let sampled = survey.traffic.seconds();
        let start =
            seconds.start.max(sampled.start - COUNTING_SECONDS).max(survey.frame.watched_from);
        let end = seconds.end.min(sampled.end - COUNTING_SECONDS).min(survey.now);
        if end - start < SECONDS_MIN {
            return Ok(None);
        }
        let width =
            COUNT_WIDTHS.into_iter().rfind(|&it| it == 1 || (end - start) / it >= 20).unwrap_or(1);
        let (start_second, end_second) = ((start + width - 1) / width * width, end / width * width);
        let counted = start_second + COUNTING_SECONDS..end_second + COUNTING_SECONDS;
        let Some(calls) = survey.traffic.calls(&group.group, &counted).filter(|&it| it > 0) else {
            return Ok(None);
        };
        let traces = survey
            .counts
            .bins(self, group.id, width, start_second..end_second)?
            .iter()
            .map(|it| it.traces)
            .sum();
        // A few more traces than calls come from the timing. Many more mean that the counting has stalled.
        let share = Share { start_second, end_second, traces, calls: calls.max(traces) };
        Ok((traces <= calls + calls / 4).then_some(share))
    }
}
