//! The incidents of all groups, as of one look at the counts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::usual::Usual;
use crate::{Class, Course, FaultTimes, Group, History, Incident, course};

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
    /// Those up to the look. A new server does not read the plans that its index has passed, and retention deletes them.
    #[serde(default)]
    pub faults: FaultTimes,
}

impl KnownIncidents {
    /// The next look, for which each group has yet to be [recorded](Self::record).
    #[must_use]
    pub fn next_look(&self, now: Option<i64>, looked_at: i64, faults: &FaultTimes) -> Self {
        let (mut usual, mut faults) = (self.usual.clone(), faults.clone());
        usual.retain(|_, it| it.is_recent_at(looked_at));
        faults.truncate(looked_at);
        Self { now: now.or(self.now), looked_at, groups: BTreeMap::new(), usual, faults }
    }

    /// Whether it has nothing that a later look would use.
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty() && self.usual.values().all(|it| it.rate().is_none())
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
        let follow = |rate| course::follow(self.of(group), self.looked_at, rate, history);
        if let Some(rate) = self.usual.get(&group).and_then(Usual::rate) {
            return follow(rate);
        }
        // At first sight too, the usual failures after the hole that a fault has left are no incident.
        let courses = follow(0.0);
        let is_in_doubt = !courses.is_empty() && history.hearing.faults.has_any_after(0);
        let usual = is_in_doubt.then(|| Usual::default().updated(history, &courses));
        usual.and_then(|it| it.rate()).map_or(courses, follow)
    }

    /// Records the `courses` of `group`, and the rate that its `history` has outside them.
    pub fn record(&mut self, group: &Group, history: &History, courses: Vec<Course>) {
        let usual = self.usual.entry(group.id()).or_default();
        *usual = usual.updated(history, &courses);
        if !courses.is_empty() {
            self.groups.insert(group.id(), (group.clone(), courses));
        }
    }

    /// Whether some incident of `group` overlaps this one.
    pub fn has(&self, group: &Group, incident: &Incident) -> bool {
        self.of(group.id()).iter().any(|it| it.incident().overlaps(incident))
    }

    /// Takes in an `incident` for which an alert is firing, unless it is known.
    pub fn adopt(&mut self, group: &Group, incident: Incident, is_new: bool) {
        if !self.has(group, &incident) {
            self.insert(group, Course::adopted(incident, is_new, self.looked_at));
        }
    }

    pub(crate) fn insert(&mut self, group: &Group, course: Course) {
        let entry = self.groups.entry(group.id());
        let (_, courses) = entry.or_insert_with(|| (group.clone(), Vec::new()));
        courses.push(course);
        courses.sort_by_key(|it| it.incident().start_second);
    }

    /// The same look, with only the incidents of the other classes.
    pub(crate) fn without(&self, class: Class) -> Self {
        let others = self.groups.iter().filter(|it| it.1.0.class != class);
        let groups = others.map(|(&id, it)| (id, it.clone())).collect();
        Self { now: self.now, looked_at: self.looked_at, groups, ..Self::default() }
    }
}
