//! The incidents of all groups, as of one look at the counts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::incident::traces_within;
use crate::{Course, Group, History, Incident, course};

/// A group's usual rate is remembered once it was watched for so many seconds of output. It is an average over at most so many,
/// and is forgotten after as many without traces.
const REMEMBERED_SECONDS_MIN: i64 = 45;
const REMEMBERED_SECONDS_MAX: i64 = 3_600;

/// A group's rate outside its incidents, as a moving average over so many `seconds` up to the output time `at`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Usual {
    rate: f64,
    seconds: i64,
    at: i64,
}

/// The incidents that have been found, which outlast the counts. It is stored, so new fields need defaults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownIncidents {
    /// The time of the look by the clock of most spans, unless nothing has failed yet.
    pub now: Option<i64>,
    /// Its [output time](crate::Hearing).
    pub looked_at: i64,
    /// By the ID of the group, oldest first.
    groups: BTreeMap<i64, (Group, Vec<Course>)>,
    usual: BTreeMap<i64, Usual>,
}

impl KnownIncidents {
    /// The next look, for which each group has yet to be [recorded](Self::record).
    #[must_use]
    pub fn next_look(&self, now: Option<i64>, looked_at: i64) -> Self {
        let mut usual = self.usual.clone();
        usual.retain(|_, it| (looked_at - it.at).abs() <= REMEMBERED_SECONDS_MAX);
        Self { now: now.or(self.now), looked_at, groups: BTreeMap::new(), usual }
    }

    /// Whether it has nothing that a later look would use.
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty() && self.usual.values().all(|it| it.seconds < REMEMBERED_SECONDS_MIN)
    }

    /// The groups that have any.
    pub fn groups(&self) -> impl Iterator<Item = (&Group, &[Course])> {
        self.groups.values().map(|(group, courses)| (group, &courses[..]))
    }

    /// Those of the group with this ID.
    pub fn of(&self, group: i64) -> &[Course] {
        self.groups.get(&group).map_or(&[], |it| &it.1)
    }

    /// What has become of those, and which further ones there are, now that the group has this `history`.
    pub fn follow(&self, group: i64, history: &History) -> Vec<Course> {
        let usual = self.usual.get(&group).filter(|it| it.seconds >= REMEMBERED_SECONDS_MIN);
        course::follow(self.of(group), self.looked_at, usual.map_or(0.0, |it| it.rate), history)
    }

    /// Records the `courses` of `group`, and the rate that its `history` has outside them.
    pub fn record(&mut self, group: &Group, history: &History, courses: Vec<Course>) {
        let watched = history.watched_from..history.own_now();
        let (mut traces, mut seconds) =
            (traces_within(history.bins, watched.clone()), watched.end - watched.start);
        for it in courses.iter().map(Course::incident) {
            let inside = it.start_second.max(watched.start)..it.end_second.min(watched.end);
            let touching =
                history.bins.iter().filter(|it| it.start < inside.end && inside.start < it.end());
            traces = traces.saturating_sub(touching.map(|it| it.traces).sum());
            seconds -= (inside.end - inside.start).max(0);
        }
        if seconds > 0 {
            let (rate, at) = (traces as f64 / seconds as f64, self.looked_at);
            let usual = self.usual.entry(group.id()).or_insert(Usual { rate, seconds: 0, at });
            let heard =
                (at - usual.at.max(history.hearing.fault_until)).clamp(0, REMEMBERED_SECONDS_MIN);
            (usual.seconds, usual.at) = (REMEMBERED_SECONDS_MAX.min(usual.seconds + heard), at);
            usual.rate += (rate - usual.rate) * heard as f64 / usual.seconds.max(1) as f64;
        }
        if !courses.is_empty() {
            self.groups.insert(group.id(), (group.clone(), courses));
        }
    }

    /// Whether some incident of `group` overlaps this one.
    pub fn has(&self, group: &Group, incident: &Incident) -> bool {
        let mut incidents = self.of(group.id()).iter().map(Course::incident);
        incidents.any(|it| {
            it.start_second <= incident.end_second && incident.start_second <= it.end_second
        })
    }

    /// Takes in an `incident` for which an alert is firing, unless it is known.
    pub fn adopt(&mut self, group: &Group, incident: Incident, is_new: bool) {
        if !self.has(group, &incident) {
            let entry = self.groups.entry(group.id());
            let (_, courses) = entry.or_insert_with(|| (group.clone(), Vec::new()));
            courses.push(Course::adopted(incident, is_new, self.looked_at));
            courses.sort_by_key(|it| it.incident().start_second);
        }
    }
}
