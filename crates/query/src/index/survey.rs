//! The groups of a period, each with its counts and its incidents, ranked by `etg-diagnosis`.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use etg_core::Tenant;
use etg_diagnosis::{Class, Course, Group, Incident, KnownIncidents, Standing, Traffic};
use etg_trace::Pattern;
use foldhash::HashMap;

use super::listed_counts::ListedCounts;
use super::period::{Frame, Period};
use super::schema::NANOS_PER_SECOND;
use super::snapshot::Snapshot;
use crate::liveness::Heard;

/// Which groups are wanted, and what is known besides the index.
#[derive(Clone, Debug)]
pub struct View {
    pub period: Period,
    /// The ID of the group that the viewer has chosen, and a second in the incident of it that a link names.
    pub group: Option<i64>,
    pub incident: Option<i64>,
    pub heard: Heard,
    pub known: Arc<KnownIncidents>,
    /// Whether this server keeps those up to date.
    pub is_watched: bool,
    /// For so many seconds, the sampled traces have not been level with the error traces.
    pub sampled_lag: i64,
    /// Only the groups that [involve](Group::involves) one of these, unless there are none.
    pub services: Vec<Pattern>,
    /// Only the groups of this tenant.
    pub tenant: Option<Tenant>,
    pub muted: Vec<Pattern>,
    pub traffic: Arc<Traffic>,
}

impl View {
    /// That of all groups in `period`, by the index alone.
    pub fn of(period: Period) -> Self {
        let (group, incident, heard, known, is_watched, sampled_lag, services, muted, traffic) =
            Default::default();
        Self {
            period,
            group,
            incident,
            heard,
            known,
            is_watched,
            sampled_lag,
            services,
            tenant: None,
            muted,
            traffic,
        }
    }

    pub fn mutes(&self, group: &Group) -> bool {
        group.class == Class::Dropped || group.is_named_by(&self.muted)
    }

    /// The period that shows the incident which a link names, if that has left the newest `frame`.
    fn period_of_link(&self, frame: &Frame) -> Option<Period> {
        let (group, second) =
            self.group.zip(self.incident).filter(|_| self.period.end_second.is_none())?;
        let mut known = self.known.of(group).iter().map(|it| it.incident().seconds());
        let seconds = known.find(|it| is_meant(it, second)).unwrap_or(second..second + 1);
        let shown = frame.seconds();
        (seconds.end <= shown.start || seconds.start >= shown.end).then(|| Period::around(seconds))
    }
}

/// Whether a link with this `second` names the incident of these `seconds`. Another server may have found a slightly earlier start.
fn is_meant(seconds: &Range<i64>, second: i64) -> bool {
    (seconds.start - 10..seconds.end).contains(&second)
}

/// The groups that have failed in a period, most urgent first.
pub struct Survey {
    pub frame: Frame,
    /// The second up to which the index has every failure, or the period's end if that is earlier.
    pub now: i64,
    pub groups: Vec<Surveyed>,
    /// The traces without an error, as a group for each tenant and most urgent first: the slow ones, and the others.
    pub slow: Vec<Surveyed>,
    pub sampled: Vec<Surveyed>,
    /// As [`View::tenant`].
    pub tenant: Option<Tenant>,
    /// The profiles of the slow traces, most urgent first.
    pub slow_profiles: Vec<Surveyed>,
    pub traffic: Arc<Traffic>,
    pub(super) counts: ListedCounts,
}

impl Survey {
    /// The seconds of an `incident`, or else of the period.
    pub fn seconds_of(&self, incident: Option<Incident>) -> Range<i64> {
        incident.map_or(self.frame.seconds(), |it| it.start_second..it.end_second)
    }
}

#[derive(Clone)]
pub struct Surveyed {
    pub id: i64,
    pub group: Group,
    /// Its traces in each slot of the frame, and in all of them.
    pub counts: Vec<u32>,
    pub traces: u64,
    /// They include those before the period.
    pub incidents: Vec<Incident>,
    /// The one of those that all panels describe: the one that a link names, or else one that goes on, or else the period's last.
    pub surge: Option<Incident>,
    /// Whether it had not failed before that incident, or for as long again before the period.
    pub is_new: bool,
    pub is_muted: bool,
    /// Whether the viewer has chosen it.
    pub is_chosen: bool,
    /// Whether a link names its `surge`.
    pub is_linked: bool,
    standing: Standing,
}

impl Surveyed {
    /// The first of these `groups`, with the traces of all.
    pub fn sum_of(groups: &[Self]) -> Option<Self> {
        let (first, others) = groups.split_first()?;
        let mut sum = first.clone();
        for other in others {
            sum.traces += other.traces;
            sum.counts
                .iter_mut()
                .zip(&other.counts)
                .for_each(|(all, one)| *all = all.saturating_add(*one));
        }
        Some(sum)
    }
}

/// Sorts the most urgent first.
fn rank(groups: &mut [Surveyed]) {
    let last_end =
        groups.iter().filter(|it| !it.is_muted).filter_map(|it| it.standing.ended()).max();
    groups.sort_by_key(|it| {
        (
            it.group.class == Class::Dropped,
            it.is_muted,
            Reverse(it.standing.beside(last_end)),
            it.id,
        )
    });
}

impl Snapshot {
    /// It is `None` if the index has no traces.
    pub fn survey(&self, view: &View) -> Result<Option<Survey>> {
        let Some(frame) = self.frame(view.period)? else { return Ok(None) };
        if let Some(period) = view.period_of_link(&frame) {
            return self.survey(&View { period, ..view.clone() });
        }
        let (period, histories) = (frame.seconds(), self.histories(view, Some(&frame)));
        let mut by_id = self.groups_in(&frame, view)?;
        let groups = Vec::from_iter(by_id.values().map(|it| it.group.clone()));
        histories.follow(&Vec::from_iter(&groups), period.start, |group, history, courses| {
            let it = by_id.get_mut(&group.id()).expect("it was asked for");
            let linked = view.incident.filter(|_| it.is_chosen);
            let is_linked =
                |it: &&Course| linked.is_some_and(|at| is_meant(&it.incident().seconds(), at));
            let reaches = |it: &&Course| {
                it.incident().end_second > period.start && it.incident().start_second < period.end
            };
            let surge = (courses.iter().find(is_linked))
                .or(courses.iter().find(|it| it.incident().is_ongoing))
                .or(courses.iter().rfind(reaches));
            it.is_linked = surge.as_ref().is_some_and(is_linked);
            it.surge = surge.map(|it| *it.incident());
            it.is_new |= surge.is_some_and(|it| it.is_new);
            it.incidents = courses.iter().map(|it| *it.incident()).collect();
            it.standing = Standing::new(it.traces, &period, history.bins, &it.incidents);
        })?;
        let mut groups =
            Vec::from_iter(by_id.into_values().filter(|it| it.traces > 0 || it.surge.is_some()));
        let mut slow_profiles =
            Vec::from_iter(groups.extract_if(.., |it| it.group.is_slow_subgroup()));
        let [mut slow, sampled] = [Class::Slow, Class::Sampled]
            .map(|class| Vec::from_iter(groups.extract_if(.., |it| it.group.class == class)));
        rank(&mut groups);
        rank(&mut slow_profiles);
        // A small cause can surge without showing in the sum.
        for slow in slow.iter_mut().filter(|it| it.surge.is_none_or(|it| !it.is_ongoing)) {
            let profile = slow_profiles.iter().find(|it| it.group.tenant == slow.group.tenant);
            let of_profile = profile.and_then(|it| it.surge);
            let is_wanted = |it: &Incident| it.is_ongoing && view.incident.is_none();
            slow.surge = of_profile.filter(is_wanted).or(slow.surge).or(of_profile);
        }
        rank(&mut slow);
        slow.sort_by_key(|it| {
            (!it.is_chosen, it.is_muted, !it.surge.is_some_and(|it| it.is_ongoing))
        });
        let now = histories.now.min(view.period.end_second.map_or(i64::MAX, i64::from));
        Ok(Some(Survey {
            frame,
            now,
            groups,
            slow,
            sampled,
            tenant: view.tenant.clone(),
            slow_profiles,
            traffic: view.traffic.clone(),
            counts: ListedCounts::default(),
        }))
    }

    /// The groups that have traces in the `frame`, or an incident that goes on elsewhere on a wrong clock. They lack their incidents.
    fn groups_in(&self, frame: &Frame, view: &View) -> Result<HashMap<i64, Surveyed>> {
        let failing = view.known.groups().filter(|it| {
            view.period.end_second.is_none() && it.1.iter().any(|it| it.incident().is_ongoing)
        });
        let none = || vec![0u32; frame.slot_count()];
        let mut by_group = HashMap::from_iter(failing.map(|it| (it.0.id(), none())));
        self.for_each_bin_within(
            frame.width,
            frame.seconds(),
            |id| self.groups.contains_key(&id),
            |group, bin| {
                let slot = (bin.start / frame.width - frame.slots.start()) as usize;
                let count = &mut by_group.entry(group).or_insert_with(none)[slot];
                *count = count.saturating_add(bin.traces.try_into().unwrap_or(u32::MAX));
            },
        )?;
        let Range { start, end } = frame.seconds();
        let surveyed = by_group.into_iter().filter_map(|(id, counts)| {
            let tally = self.groups.get(&id)?;
            let is_wanted = view.services.is_empty()
                || !tally.group.class.has_failed()
                || tally.group.involves(&view.services);
            let is_wanted =
                is_wanted && view.tenant.as_ref().is_none_or(|it| *it == tally.group.tenant);
            let traces = counts.iter().copied().map(u64::from).sum();
            let surveyed = Surveyed {
                id,
                group: Group::clone(&tally.group),
                traces,
                counts,
                incidents: Vec::new(),
                surge: None,
                is_new: frame.watched_from <= start - (end - start)
                    && tally.first_failed / NANOS_PER_SECOND >= start,
                is_muted: view.mutes(&tally.group),
                is_chosen: view.group == Some(tally.group.public_id()),
                is_linked: false,
                standing: Standing::new(traces, &(start..end), &[], &[]),
            };
            is_wanted.then_some((id, surveyed))
        });
        Ok(surveyed.collect())
    }
}
