//! Decides which notifications are due.
//!
//! A group has one alert at a time. It fires with an incident that no earlier alert has covered, covers all further ones that
//! begin while it fires, and is resolved once all are [settled](Course::is_settled). Hosts whose clocks disagree show one
//! failure as several incidents at once, and those make one alert too. The bounds of an incident shift a little as traces come
//! in, so the ledger knows it by its group and by overlap.
//!
//! That also holds for an incident that came and went while nobody was told, because the ledger remembers how far it has looked.
//!
//! The first notice cannot wait for enough traces to show what is different. So until something is, the incident is described
//! again each time that it has doubled. That makes no further notice, but reminders and the last notice have the result.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::course::SETTLING_SECONDS;
use crate::{Blame, Blames, Class, Course, Difference, Group, Incident, KnownIncidents};

/// Traces may be output this long after they failed, and still reveal an incident.
const DELAY_SECONDS_MAX: i64 = 900;
/// A comparison looks at no more traces than this.
const DESCRIBED_TRACES_MAX: u64 = 256;

/// The news that an incident is firing, or is resolved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Notice {
    pub group: Group,
    /// It is resolved unless it is ongoing. Its start is that in the first notice.
    pub incident: Incident,
    /// Whether the group had not failed before.
    pub is_new: bool,
    /// Its most common reason.
    pub reason: String,
    pub differences: Vec<Difference>,
    /// The ID of one of its traces.
    pub example: Option<String>,
    /// For slow traces, the key of the site after which it is named.
    #[serde(default)]
    pub site: Option<String>,
    /// Whether webhooks know it under a key of its own. Earlier releases told of all incidents under one.
    #[serde(default)]
    pub has_own_key: bool,
    /// Whether its alert has the label `tenant`. One that an earlier release has fired must be resolved with the same labels.
    #[serde(default)]
    pub has_tenant_label: bool,
    /// The second on the wall clock at which it was repeated, if it only [renews](Ledger::renew) an alert.
    #[serde(default)]
    pub renewed_at: Option<i64>,
}

impl Notice {
    /// One that gives nothing but the figures.
    pub fn new(group: Group, incident: Incident) -> Self {
        let (is_new, reason, differences, example, site, renewed_at) = Default::default();
        Self {
            group,
            incident,
            is_new,
            reason,
            differences,
            example,
            site,
            has_own_key: true,
            has_tenant_label: true,
            renewed_at,
        }
    }

    /// Takes in how its incident has grown, which is among these `courses` of its group.
    fn extend<E>(
        &mut self,
        courses: &[Course],
        describe: impl FnOnce(&Incident) -> Result<Self, E>,
    ) -> Result<(), E> {
        let (mut grown, mut traces) = (self.incident, 0);
        for it in courses.iter().map(Course::incident) {
            if it.end_second > grown.start_second && is_near(&it.seconds(), &grown.seconds()) {
                (grown.end_second, traces) =
                    (grown.end_second.max(it.end_second), traces + it.traces);
            }
        }
        grown.traces = grown.traces.max(traces);
        let next = (self.incident.traces + 1).next_power_of_two();
        if self.differences.is_empty() && next <= grown.traces.min(DESCRIBED_TRACES_MAX) {
            self.differences = describe(&grown)?.differences;
        }
        self.incident = grown;
        Ok(())
    }
}

fn is_near(a: &Range<i64>, b: &Range<i64>) -> bool {
    a.start < b.end + SETTLING_SECONDS && b.start < a.end + SETTLING_SECONDS
}

/// For how long an alert must fire at a destination, which would otherwise pass it on to nobody.
#[derive(Clone, Copy, Debug)]
pub struct Dwell {
    /// The present on the wall clock, in seconds.
    pub now: i64,
    /// The seconds for an incident that went on when the destination heard of it.
    pub if_timely: i64,
    /// Those for one that was over by then.
    pub if_late: i64,
}

/// A group's latest alert.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Told {
    #[serde(flatten)]
    notice: Notice,
    /// The seconds of the incidents that it and the earlier alerts have covered. Without them, that is all up to its end.
    covered: Option<Vec<Range<i64>>>,
    /// The end of its [`Dwell`], once it is delivered.
    fires_until: Option<i64>,
    /// The second on the wall clock at which it was last sent, once [`Ledger::renew`] has seen it.
    #[serde(default)]
    sent_at: Option<i64>,
    /// Earlier releases kept the alerts for further sites of slow traces here. See [`Ledger::separate_slow_sites`].
    #[serde(default, skip_serializing)]
    further: Vec<Notice>,
}

impl Told {
    fn is_firing(&self) -> bool {
        self.notice.incident.is_ongoing
    }

    /// The second up to which `incident` was covered, if it was.
    fn covered_until(&self, incident: &Incident) -> Option<i64> {
        let all = i64::MIN..self.notice.incident.end_second;
        let covered = self.covered.as_deref().unwrap_or(std::slice::from_ref(&all));
        covered.iter().filter(|it| is_near(it, &incident.seconds())).map(|it| it.end).max()
    }

    /// An incident that was resolved may turn out to have gone on, and must then fire again.
    fn covers(&self, incident: &Incident) -> bool {
        self.covered_until(incident).is_some_and(|end| {
            self.is_firing()
                || !incident.is_ongoing
                || incident.end_second <= end + SETTLING_SECONDS
        })
    }

    /// While it fires, takes in how its incident has grown.
    fn extend<E>(
        &mut self,
        courses: &[Course],
        describe: impl FnOnce(&Incident) -> Result<Notice, E>,
    ) -> Result<(), E> {
        if self.is_firing() { self.notice.extend(courses, describe) } else { Ok(()) }
    }

    fn resolve(&mut self, unsent: &mut Vec<Notice>) {
        if self.is_firing() {
            self.notice.incident.is_ongoing = false;
            unsent.push(self.notice.clone());
        }
    }
}

/// What has been told to one destination. It is stored, so new fields need defaults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// An incident that is over is news if it ended after this second, or if it has grown since `heard_from`, which is an
    /// [output time](crate::Hearing). The second test does not depend on the hosts' clocks.
    news_from: Option<i64>,
    heard_from: Option<i64>,
    /// By the ID of the group.
    told: BTreeMap<i64, Told>,
    #[serde(default)]
    blames: Blames,
    /// The notices that are due, in order. The caller removes them once they are delivered.
    pub unsent: Vec<Notice>,
}

impl Ledger {
    /// The incidents that are not resolved.
    pub fn firing(&self) -> impl Iterator<Item = &Notice> {
        self.told.values().filter(|it| it.is_firing()).map(|it| &it.notice)
    }

    /// The same under the groups in which they were found, each with whether that group was new.
    pub fn firing_as_found(&self) -> impl Iterator<Item = (&Group, Incident, bool)> {
        self.firing().flat_map(|notice| {
            let blames = self.blames.behind(&notice.group, &notice.incident);
            let slow = blames.map(|it| (&it.profile, it.incident, false));
            let failure = (&notice.group, notice.incident, notice.is_new);
            slow.chain(notice.group.class.has_failed().then_some(failure))
        })
    }

    /// What the alerts of slow traces are named after.
    pub fn blames(&self) -> &Blames {
        &self.blames
    }

    /// Earlier releases kept the alerts of all sites of slow traces in one entry. This gives each site an entry of its own.
    pub fn separate_slow_sites(&mut self) {
        let all = Group::of_class(Class::Slow);
        let is_shared = |it: &Told| it.notice.group != all || !it.further.is_empty();
        let Some(mut shared) = self.told.get(&all.id()).filter(|it| is_shared(it)).cloned() else {
            return;
        };
        self.told.remove(&all.id());
        let Notice { group: site, incident, .. } = shared.notice.clone();
        self.blames.0.push(Blame { profile: all, incident, site });
        for notice in std::mem::take(&mut shared.further).into_iter().chain([shared.notice.clone()])
        {
            self.told.insert(notice.group.id(), Told { notice, ..shared.clone() });
        }
    }

    /// The `known` incidents as [`Self::update`] takes them, with those of slow traces under the sites that are to blame.
    /// `find_site` is asked once for each such incident, and is given its group.
    pub fn blame_sites<E>(
        &mut self,
        known: &KnownIncidents,
        find_site: impl FnMut(&Group, &Incident) -> Result<Group, E>,
    ) -> Result<KnownIncidents, E> {
        let (news_from, heard_from) = self.news_bounds(known);
        // An incident that is not settled keeps its site's alert open, although it is no news.
        let is_wanted = |it: &Course| is_news(it, news_from, heard_from) || !it.is_settled();
        self.blames.rename(known, is_wanted, find_site)
    }

    /// The values of [`Self::news_from`] and [`Self::heard_from`] for this look. If nothing has failed yet, whatever comes is news.
    fn news_bounds(&self, known: &KnownIncidents) -> (i64, i64) {
        (self.news_from.or(known.now).unwrap_or(0), self.heard_from.unwrap_or(known.looked_at))
    }

    /// Takes in the `known` incidents, once all earlier notices are delivered. `describe` makes the first notice of one.
    /// A group that `is_muted` gets no alert, and one that it has is resolved.
    pub fn update<E>(
        &mut self,
        known: &KnownIncidents,
        dwell: Option<Dwell>,
        is_muted: impl Fn(&Group) -> bool,
        mut describe: impl FnMut(&Group, &Incident) -> Result<Notice, E>,
    ) -> Result<(), E> {
        let (now, (news_from, heard_from)) = (known.now.unwrap_or(0), self.news_bounds(known));
        if let Some(dwell) = dwell {
            self.note_deliveries(known, dwell);
        }
        for (group, courses) in known.groups().filter(|it| !is_muted(it.0)) {
            let id = group.id();
            for course in courses.iter().filter(|it| is_news(it, news_from, heard_from)) {
                if !self.told.get(&id).is_some_and(|it| it.covers(course.incident())) {
                    self.tell((group, courses), course, &mut describe)?;
                }
                if let Some(told) = self.told.get_mut(&id).filter(|it| it.is_firing()) {
                    told.covered = Some(covered_by(told, courses).map(Incident::seconds).collect());
                }
            }
            if let Some(told) = self.told.get_mut(&id) {
                told.extend(courses, |incident| describe(group, incident))?;
            }
        }
        for (&id, told) in &mut self.told {
            let has_dwelt = dwell.is_none_or(|it| told.fires_until.is_some_and(|at| at <= it.now));
            let is_over = || has_dwelt && known.of(id).iter().all(Course::is_settled);
            if told.is_firing() && (is_over() || is_muted(&told.notice.group)) {
                told.resolve(&mut self.unsent);
            }
        }
        let news_from = *self.news_from.insert(news_from.max(now - DELAY_SECONDS_MAX));
        self.heard_from = Some(heard_from.max(known.looked_at - DELAY_SECONDS_MAX));
        self.told.retain(|&id, it| {
            it.is_firing() || it.notice.incident.end_second > news_from || !known.of(id).is_empty()
        });
        Ok(())
    }

    /// Repeats each alert that has fired for `interval` seconds since it was last sent. `now` is the second on the wall clock.
    pub fn renew(&mut self, now: i64, interval: i64) {
        for told in self.told.values_mut().filter(|it| it.is_firing()) {
            // The wall clock may have been set back since.
            if (now - *told.sent_at.get_or_insert(now)).abs() >= interval {
                told.sent_at = Some(now);
                self.unsent.push(Notice { renewed_at: Some(now), ..told.notice.clone() });
            }
        }
    }

    fn note_deliveries(&mut self, known: &KnownIncidents, dwell: Dwell) {
        for (&id, told) in self.told.iter_mut().filter(|it| it.1.is_firing()) {
            let is_timely = known.of(id).iter().any(|it| it.incident().is_ongoing);
            let until = dwell.now + if is_timely { dwell.if_timely } else { dwell.if_late };
            // The wall clock may have been set back since.
            told.fires_until =
                Some(told.fires_until.unwrap_or(until).min(dwell.now + dwell.if_late));
        }
    }

    /// Covers a `course`, which is one of the `courses` of `group`.
    fn tell<E>(
        &mut self,
        (group, courses): (&Group, &[Course]),
        course: &Course,
        mut describe: impl FnMut(&Group, &Incident) -> Result<Notice, E>,
    ) -> Result<(), E> {
        let mut incident = Incident { is_ongoing: true, ..*course.incident() };
        let mut covered = vec![incident.seconds()];
        if let Some(told) = self.told.get_mut(&group.id()) {
            covered.extend(covered_by(told, courses).map(Incident::seconds));
            let is_open = |it: &Course| !it.is_settled() && told.covers(it.incident());
            if told.is_firing() && courses.iter().any(is_open) {
                told.covered = Some(covered);
                return Ok(());
            }
            told.extend(courses, |incident| describe(group, incident))?;
            let told_until = told.covered_until(&incident).unwrap_or(i64::MIN);
            incident.start_second = incident.start_second.max(told_until);
            told.resolve(&mut self.unsent);
        }
        let is_new = course.is_new && incident.start_second == course.incident().start_second;
        let notice = Notice { is_new, ..describe(group, &incident)? };
        self.unsent.push(notice.clone());
        let told = Told {
            notice,
            covered: Some(covered),
            fires_until: None,
            sent_at: None,
            further: Vec::new(),
        };
        self.told.insert(group.id(), told);
        Ok(())
    }
}

fn is_news(course: &Course, news_from: i64, heard_from: i64) -> bool {
    let Incident { is_ongoing, end_second, .. } = *course.incident();
    is_ongoing || end_second > news_from || course.grown_at > heard_from
}

fn covered_by<'a>(told: &'a Told, courses: &'a [Course]) -> impl Iterator<Item = &'a Incident> {
    courses.iter().map(Course::incident).filter(|it| told.covers(it))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Bin, Hearing, History};

    /// The ledger after a group that fails within `failing` was looked at `times`, and when each notice came.
    fn ledger_after(
        mut ledger: Ledger,
        failing: &[(i64, i64)],
        times: impl IntoIterator<Item = i64>,
        dwells: bool,
    ) -> (Ledger, Vec<i64>) {
        let (group, mut known, mut told_at) = (Group::default(), KnownIncidents::default(), vec![]);
        for now in times {
            let seconds = failing.iter().flat_map(|&(start, end)| start..end.min(now));
            let bins = Vec::from_iter(seconds.map(|start| Bin { start, seconds: 1, traces: 3 }));
            let last = bins.last().map_or(0, Bin::end);
            let history = History {
                bins: &bins,
                failed: bins.first().map_or(0, |it| it.start)..last,
                newest_failure_output: last,
                latest_output: last,
                now,
                hearing: Hearing { until: now, ..Hearing::default() },
                ..History::default()
            };
            ledger.firing().for_each(|it| known.adopt(&it.group, it.incident, it.is_new));
            let courses = known.follow(group.id(), &history);
            known = known.next_look(Some(now), now, &history.hearing.faults);
            known.record(&group, &history, courses);
            let dwell = dwells.then_some(Dwell { now, if_timely: 45, if_late: 330 });
            let describe =
                |group: &Group, it: &Incident| Ok::<_, ()>(Notice::new(group.clone(), *it));
            ledger.update(&known, dwell, |_| false, describe).unwrap();
            told_at.resize(ledger.unsent.len(), now);
        }
        (ledger, told_at)
    }

    /// The start of each notice and whether it fires, if a group fails within `failing`, and is looked at `times`.
    fn told(failing: &[(i64, i64)], times: impl IntoIterator<Item = i64>) -> Vec<(i64, bool)> {
        let (ledger, _) = ledger_after(Ledger::default(), failing, times, false);
        ledger.unsent.iter().map(|it| (it.incident.start_second, it.incident.is_ongoing)).collect()
    }

    #[test]
    fn an_alert_fires_for_as_long_as_its_destination_needs() {
        let told_at = |failing, from| {
            ledger_after(Ledger::default(), &[failing], [0].into_iter().chain(from..2_000), true).1
        };
        assert_eq!(told_at((600, 700), 1), [603, 730]);
        assert_eq!(told_at((600, 604), 1), [603, 649]);
        assert_eq!(told_at((600, 700), 900), [900, 1_231]);
    }

    #[test]
    fn an_alert_in_a_ledger_of_the_last_release_goes_on_without_the_calm_before_it() {
        let stored = format!(
            r#"{{"news_from": -900, "unsent": [], "told": {{"{}": {{
                "group": {{"service": "", "operation": "", "peer": "", "cause": "", "class": "error", "dropped_by": ""}},
                "incident": {{"start_second": -500, "end_second": -20, "traces": 1440, "usual_rate": 0.0, "is_ongoing": true}},
                "is_new": true, "reason": "", "example": null,
                "differences": [{{"key": "tenant", "value": "a", "these": [9, 9], "others": [1, 90]}}]}}}}}}"#,
            Group::default().id()
        );
        let (ledger, told_at) =
            ledger_after(serde_json::from_str(&stored).unwrap(), &[(0, 300)], 100..400, false);
        assert_eq!((told_at, ledger.unsent[0].incident.seconds()), (vec![330], -500..300));
        assert_eq!(ledger, serde_json::from_value(serde_json::json!(ledger)).unwrap());
    }

    #[test]
    fn each_incident_fires_once_and_resolves_once_whenever_it_is_looked_at() {
        let failing = [(600, 630), (650, 700), (800, 2_500)];
        let expected = [(600, true), (600, false), (800, true), (800, false)];
        assert_eq!(told(&failing, 0..5_000), expected);
        for times in [&[0, 9_000][..], &[610, 9_000, 9_001], &[500, 640, 810, 2_000, 2_600, 2_601]]
        {
            assert_eq!(told(&failing, times.iter().copied()), expected, "{times:?}");
        }
    }

    #[test]
    fn an_alert_that_goes_on_is_renewed_once_in_each_interval() {
        let (mut ledger, _) = ledger_after(Ledger::default(), &[(600, 700)], [0, 650], false);
        (1_000..1_250).for_each(|now| ledger.renew(now, 100));
        let renewals = Vec::from_iter(ledger.unsent.iter().map(|it| it.renewed_at));
        assert_eq!(renewals, [None, Some(1_100), Some(1_200)]);
    }

    #[test]
    fn the_slow_sites_of_an_earlier_release_go_on_and_then_resolve_one_by_one() {
        let all = Group::of_class(Class::Slow);
        let [db, search, profile] =
            ["db", "search", "db and ads"].map(|it| Group { service: it.into(), ..all.clone() });
        let incident = |start_second| Incident {
            start_second,
            end_second: 100,
            traces: 50,
            usual_rate: 0.0,
            is_ongoing: true,
            is_usual_unknown: false,
        };
        let mut told = serde_json::json!(Notice::new(db.clone(), incident(40)));
        told["covered"] = serde_json::json!([{"start": 40, "end": 100}]);
        told["further"] = serde_json::json!([Notice::new(search.clone(), incident(70))]);
        let stored =
            serde_json::json!({"news_from": 0, "unsent": [], "told": {all.id().to_string(): told}});
        let mut ledger: Ledger = serde_json::from_str(&stored.to_string()).unwrap();
        ledger.separate_slow_sites();
        let mut told_of = |profiles: &[(&Group, i64)]| {
            let mut known = KnownIncidents::default();
            profiles.iter().for_each(|&(group, start)| known.adopt(group, incident(start), false));
            let site = |it: &Group, _: &Incident| {
                Ok::<_, ()>(if *it == profile { db.clone() } else { it.clone() })
            };
            let known = ledger.blame_sites(&known, site).unwrap();
            let describe =
                |group: &Group, it: &Incident| Ok::<_, ()>(Notice::new(group.clone(), *it));
            ledger.update(&known, None, |_| false, describe).unwrap();
            Vec::from_iter(
                ledger.unsent.drain(..).map(|it| (it.group.service, it.incident.is_ongoing)),
            )
        };
        assert_eq!(told_of(&[(&all, 40), (&profile, 41), (&search, 68)]), []);
        assert_eq!(told_of(&[(&all, 40), (&search, 68)]), [("db".into(), false)]);
    }

    #[test]
    fn a_new_destination_is_told_only_of_what_is_going_on() {
        assert_eq!(told(&[(600, 630), (800, 900)], 850..860), [(800, true)]);
    }
}
