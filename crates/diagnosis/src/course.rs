//! Follows an incident from one look at the counts to the next.
//!
//! Counts are no lasting record. Retention deletes them, faults leave holes in them, and their times come from the hosts' clocks.
//! So an incident that was found once is kept as a [`Course`], and later counts can only prolong it or end it.
//!
//! # Invariants
//!
//! 1. **It keeps its start and its usual rate** when the counts that gave them are gone.
//! 2. **Only silence that was heard ends it.** That is the time since it last grew in which its traces would have been output.
//!    It is measured by a [`Hearing`], on the store's clock, so neither a host's clock nor the delay of the output has a say.
//! 3. **A fault starts the silence anew.** Senders may have dropped spans in it, so a hole in the counts is then no calm. If the
//!    group fails again before one heard stretch has settled the incident, that is still the same incident.
//! 4. **It does not matter when anyone looks.** A fault after such a stretch changes nothing, even if one look learns of both.
//!
//! For example, a host that is 20 minutes behind fails until its clock shows 09:40:00, and that trace is output at the output
//! time 500 s. Once the output is heard up to 512 s, the incident is judged as of 09:40:12. At 530 s it is settled.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::incident::{CALM_SECONDS_MIN, Finding, PAUSE_SECONDS_MAX, find, traces_within};
use crate::{Bin, Hearing, Incident};

/// An incident that is over is settled once it has been silent for this long.
pub(crate) const SETTLING_SECONDS: i64 = 30;
/// It is forgotten after this much silence, once its counts are gone too.
const KEPT_SECONDS: i64 = 86_400;
/// It was none if it turns out to have had less than so many times the usual rate. It is then forgotten sooner, once its
/// alerts have been resolved.
const REFUTING_RATIO: f64 = 1.5;
const REFUTING_SECONDS: i64 = 600;
/// Retention goes by the order of the output, so the counts may be thinned for this long after they seem to begin. As long
/// before their end, they may still be filling.
const RAGGED_SECONDS: i64 = 60;
/// Stands in for the calm before an incident of which only a notice is left.
const ADOPTED_CALM_SECONDS: f64 = 600.0;
/// Against this much calm, a steady rate becomes an incident from one trace a second on. Two a second take about 20 s.
const PRESUMED_CALM_SECONDS: i64 = 20;

/// What the index has of one group.
#[derive(Clone, Debug, Default)]
pub struct History<'a> {
    /// In order. Those without traces may be left out.
    pub bins: &'a [Bin],
    /// The bins have every failure from this second on.
    pub watched_from: i64,
    /// Whether the group is taken not to have failed just before that second. Otherwise, what fails from the start is usual.
    pub presumes_calm: bool,
    /// The second at which they end, if someone looks at the past.
    pub as_of: Option<i64>,
    /// The seconds from the group's oldest trace to the end of its newest.
    pub failed: Range<i64>,
    /// The output time of that newest trace.
    pub newest_failure_output: i64,
    /// The latest output time of any of its traces.
    pub latest_output: i64,
    /// The present, by the clock of most spans.
    pub now: i64,
    /// How far the output was heard.
    pub hearing: Hearing,
    /// Whether the last look was a moment ago, so that whatever is new has only just been output.
    pub is_watched: bool,
}

impl History<'_> {
    /// The present by the clock of the group's newest trace.
    pub fn own_now(&self) -> i64 {
        self.failed.end + self.hearing.since(self.newest_failure_output)
    }

    /// The second whose failures are output at this output `time`, by that clock.
    pub(crate) fn second_at(&self, time: i64) -> i64 {
        self.failed.end + self.hearing.faults.real_seconds(self.newest_failure_output, time)
    }

    /// The output time of the failures of a past `second`, as far as the spans' times show it.
    fn apparent_output_of(&self, second: i64) -> i64 {
        let newest = self.newest_failure_output;
        let seconds = self.apparent_silence(second) - self.hearing.since(newest);
        self.hearing.faults.earlier_by(newest, seconds)
    }

    /// The silence since the second `end`, as far as the spans' times show it.
    fn apparent_silence(&self, end: i64) -> i64 {
        let own_now = self.own_now();
        let now = match self.now >= end {
            true if self.hearing.has_ended => self.now,
            // The group's newest trace may be from a clock that is ahead.
            true => own_now.min(self.now),
            false => own_now,
        };
        (now - end).max(0)
    }
}

/// An incident, and how it has gone so far. It is stored, so new fields need defaults.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Course {
    finding: Finding,
    /// Whether its group had not failed before.
    pub is_new: bool,
    /// Some second in it, and its traces before that. They are added to the later ones once its beginning is deleted.
    counted: (i64, u64),
    /// The output time at which it last grew.
    pub(crate) grown_at: i64,
    /// The one at which that trace would have been output, had nothing delayed it more than those before it.
    #[serde(default)]
    due_at: i64,
    /// The longest stretch that was heard since it grew. Once it is settled, all the time since then.
    silent_seconds: i64,
}

impl Course {
    /// That of an `incident` which was going on at the output time `at`.
    pub(crate) fn adopted(incident: Incident, is_new: bool, at: i64) -> Self {
        Self {
            finding: Finding { incident, calm_seconds: ADOPTED_CALM_SECONDS },
            is_new,
            counted: (incident.end_second, incident.traces),
            grown_at: at,
            due_at: at,
            silent_seconds: 0,
        }
    }

    /// Its figures.
    pub fn incident(&self) -> &Incident {
        &self.finding.incident
    }

    /// Whether it is over, and has been silent for long enough to resolve an alert.
    pub fn is_settled(&self) -> bool {
        !self.incident().is_ongoing && self.silent_seconds >= SETTLING_SECONDS
    }

    /// The part of it before this `second`.
    fn before(mut self, second: i64) -> Option<Self> {
        let incident = &mut self.finding.incident;
        if incident.end_second > second {
            (incident.end_second, incident.traces) = (second, 0);
            self.counted = (incident.start_second, 0);
        }
        (incident.start_second < second).then_some(self)
    }

    /// Counts its traces again, as some come late, and held ones may move to another group.
    fn recounted(mut self, history: &History) -> Self {
        let (incident, bins) = (&mut self.finding.incident, history.bins);
        let is_in_a_bin = |second| bins.iter().any(|it| it.start < second && second < it.end());
        let is_whole = history.watched_from + RAGGED_SECONDS <= incident.start_second
            && !is_in_a_bin(incident.start_second)
            && !is_in_a_bin(incident.end_second);
        let left = traces_within(bins, incident.seconds());
        let added = self.counted.1 + traces_within(bins, self.counted.0..incident.end_second);
        incident.traces =
            if is_whole && left > 0 { left } else { incident.traces.max(left).max(added) };
        self
    }

    /// What has become of an incident that is now this `finding`, and was `before` at the output time `looked_at`.
    fn next(
        mut finding: Finding,
        before: Option<&Self>,
        looked_at: i64,
        history: &History,
    ) -> Self {
        let (Incident { start_second, end_second, traces, .. }, hearing) =
            (finding.incident, &history.hearing);
        let (due_at, grown_at) = Self::output_times(end_second, before, looked_at, history);
        let apparent = history.apparent_silence(end_second);
        let has_ended =
            before.filter(|it| it.incident().end_second == end_second && !it.incident().is_ongoing);
        let silence_from =
            |time| hearing.longest_from(time).max(apparent * i64::from(hearing.has_ended));
        let silent_seconds = match has_ended.filter(|it| it.is_settled()) {
            Some(settled) => settled.silent_seconds.max(hearing.since(grown_at)),
            None => silence_from(grown_at),
        };
        let now = match before.filter(|it| !it.is_settled()) {
            Some(_) => end_second + silent_seconds,
            // A backlog can reveal an incident that is long over.
            None => end_second + apparent.min(silence_from(due_at)),
        };
        let is_over_at = |second| finding.is_over_at(second, history.bins);
        let is_over =
            (has_ended.is_some() || is_over_at(now)) && history.as_of.is_none_or(is_over_at);
        finding.incident.is_ongoing = !is_over;

        let left = start_second.max(history.watched_from).min(end_second);
        let second = left.midpoint(end_second).max(end_second - RAGGED_SECONDS);
        let next_bin = history.bins.iter().find(|it| it.start >= second);
        let second = next_bin.map_or(end_second, |it| it.start.min(end_second));
        let counted =
            (second, traces.saturating_sub(traces_within(history.bins, second..end_second)));
        Self {
            finding,
            is_new: before.is_none_or(|it| it.is_new) && history.failed.start >= start_second,
            counted,
            grown_at,
            due_at,
            silent_seconds,
        }
    }

    /// The [`Self::due_at`] and the [`Self::grown_at`] of an incident that now ends at the second `end`.
    ///
    /// The index has the output time only of a group's newest trace. Other times are worked out from the last look, or from that.
    fn output_times(
        end: i64,
        before: Option<&Self>,
        looked_at: i64,
        history: &History,
    ) -> (i64, i64) {
        let (due_at, by_pace) = match before.map(|it| (it, end - it.incident().end_second)) {
            Some((before, 0)) => return (before.due_at, before.grown_at),
            Some((before, growth)) => {
                (before.grown_at + growth, looked_at + growth + PAUSE_SECONDS_MAX)
            }
            None => [history.apparent_output_of(end); 2].into(),
        };
        let grown_at = match history.is_watched {
            _ if end >= history.failed.end => history.newest_failure_output,
            true => history.latest_output,
            false => history.latest_output.min(by_pace),
        };
        (due_at.min(grown_at), grown_at)
    }

    /// If a fault came before it was settled, the second at which it was. Up to then, a further surge is its continuation.
    fn interrupted_until(&self, history: &History) -> i64 {
        let (end, hearing) = (self.incident().end_second, &history.hearing);
        let settling = hearing.stretches_from(self.due_at).find(|it| {
            let seconds = it.end - it.start;
            seconds >= SETTLING_SECONDS && self.finding.is_over_at(end + seconds, history.bins)
        });
        match settling {
            Some(heard) if heard.start > self.due_at => {
                end + hearing.faults.real_seconds(self.due_at, heard.start) + SETTLING_SECONDS
            }
            None if hearing.faults.has_any_after(self.due_at) => i64::MAX,
            _ => i64::MIN,
        }
    }
}

/// The courses of a group with this `history`, oldest first, if they were the `known` ones at the output time `looked_at`.
pub(crate) fn follow(
    known: &[Course],
    looked_at: i64,
    remembered_rate: f64,
    history: &History,
) -> Vec<Course> {
    let known = known.iter().filter_map(|it| it.before(history.as_of.unwrap_or(i64::MAX)));
    let mut known = Vec::from_iter(known.map(|it| it.recounted(history)));
    // A store that was put back from a backup has an earlier time.
    let present = history.latest_output.max(history.hearing.until).max(looked_at);
    for it in &mut known {
        (it.grown_at, it.due_at) = (it.grown_at.min(present), it.due_at.min(present));
    }
    let before = |finding: &Finding| {
        known.iter().rfind(|it| finding.incident.seconds().contains(&it.incident().start_second))
    };
    let next = |finding: &Finding| Course::next(*finding, before(finding), looked_at, history);
    let interrupted_until = |finding: &Finding| match before(finding) {
        Some(it) if it.is_settled() && it.incident().end_second == finding.incident.end_second => {
            i64::MIN
        }
        _ => next(finding).interrupted_until(history),
    };
    let findings = Vec::from_iter(known.iter().map(|it| it.finding));
    let mut courses = Vec::<Course>::new();
    let calm_from = history.watched_from - PRESUMED_CALM_SECONDS * i64::from(history.presumes_calm);
    for mut finding in find(history.bins, calm_from, &findings, remembered_rate, &interrupted_until)
    {
        let seen_calm_seconds = (finding.incident.start_second - history.watched_from) as f64;
        finding.incident.is_usual_unknown |=
            history.presumes_calm && seen_calm_seconds < CALM_SECONDS_MIN;
        let mut course = next(&finding);
        course.is_new &= courses.is_empty();
        courses.push(course);
    }
    courses.retain(|it| {
        let incident = it.incident();
        let is_old =
            it.silent_seconds >= KEPT_SECONDS && incident.end_second <= history.watched_from;
        // Traces that came late have filled the calm before it.
        let is_refuted = it.silent_seconds >= REFUTING_SECONDS
            && incident.rate() < REFUTING_RATIO * incident.usual_rate;
        !is_old && !is_refuted
    });
    courses
}
