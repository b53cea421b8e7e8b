//! What sets a group's traces apart from the other traces through its service, by samples of both.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use anyhow::Result;
use etg_core::Tenant;
use etg_diagnosis::{Class, Difference, Features, Group, Incident, Passage, differences};
use etg_trace::Criteria;
use serde::Serialize;

use super::detail::{EARLIER_SECONDS, SAMPLE_TRACES};
use super::load::Loading;
use super::reader::Reader;
use super::search::Search;
use super::survey::Survey;

/// A baseline of so many traces is used even if there are more error traces to compare with.
const BASELINE_TRACES_MIN: usize = 100;

/// What sets a group apart from the other traces that have passed through its service.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Comparison {
    /// Strongest first.
    pub differences: Vec<Difference>,
    /// Whether the others are from before the group's incident, and not from the same time.
    pub is_with_earlier: bool,
    /// Whether the others are healthy traces that were kept at random, and not traces that failed elsewhere.
    pub is_with_baseline: bool,
    /// How many others there were.
    pub others: usize,
    /// Whether there were none only because the other error traces through the service are in incidents of their own.
    pub are_others_surging: bool,
}

/// The features of some traces, each with the second in which it failed, newest first.
type Sample = Vec<(i64, Features)>;

/// The traces that are to be compared with others.
pub(super) struct Compared<'a> {
    pub survey: &'a Survey,
    /// The way to the span whose features they have, in one of them.
    pub passage: &'a Passage,
    pub sample: Sample,
    /// Their group, unless they are slow traces.
    pub group: Option<i64>,
    /// Their tenant, which the others must have too.
    pub tenant: &'a Tenant,
    pub incident: Option<Incident>,
    pub loading: Loading,
}

impl Compared<'_> {
    fn seconds(&self) -> Range<i64> {
        self.survey.seconds_of(self.incident)
    }

    /// The seconds that the sample covers.
    fn sampled_seconds(&self) -> Range<i64> {
        self.sample.last().map_or(self.seconds().start, |it| it.0)..self.seconds().end
    }

    fn through_service(&self, seconds: Range<i64>) -> Search {
        let service = Some(self.passage.site().service().into());
        let criteria = Criteria { service, ..Criteria::default() };
        Search {
            criteria,
            seconds: Some(seconds),
            tenant: Some(self.tenant.clone()),
            ..Search::default()
        }
    }

    /// The error traces of the other groups that have passed through the service.
    fn other_failures(&self) -> Search {
        Search {
            except_groups: Vec::from_iter(self.group),
            classes: &[Class::Error, Class::Dropped],
            ..self.through_service(self.sampled_seconds())
        }
    }
}

/// The traces with which a group is compared.
struct Others {
    sample: Sample,
    is_baseline: bool,
    /// The baseline, even if it is too small to be the sample.
    healthy: Vec<Features>,
}

impl Others {
    fn compare(&self, these: &[Features], is_with_earlier: bool) -> Comparison {
        Comparison {
            differences: differences(these, &features_from(&self.sample, i64::MIN)),
            is_with_earlier,
            is_with_baseline: self.is_baseline,
            others: self.sample.len(),
            are_others_surging: false,
        }
    }
}

fn features_from(sample: &Sample, second: i64) -> Vec<Features> {
    sample.iter().filter(|it| it.0 >= second).map(|it| it.1.clone()).collect()
}

/// A sample that is full covers less time, and one that is set against it must not go further back than this second.
fn covered_from<T>(sample: &[(i64, T)]) -> i64 {
    sample.get(SAMPLE_TRACES - 1).map_or(i64::MIN, |it| it.0)
}

impl Reader {
    /// Compares the traces of `group` in its `incident`, or else in the surveyed period, with others.
    pub fn compare(
        &self,
        survey: &Survey,
        group: i64,
        incident: Option<Incident>,
        loading: Loading,
    ) -> Result<Comparison> {
        let seconds = Some(survey.seconds_of(incident));
        let (mut passage, own) =
            (None, Search { group: Some(group), seconds, ..Search::default() });
        let sample = self.sample(&own, loading, SAMPLE_TRACES, |trace| {
            passage.get_or_insert_with(|| Passage::to(trace, trace.origin_index()));
            Some(Features::of_origin(trace))
        })?;
        let Some((passage, tally)) = passage.as_ref().zip(self.groups.get(&group)) else {
            return Ok(Comparison::default());
        };
        self.compare_at(&Compared {
            survey,
            passage,
            sample,
            group: Some(group),
            tenant: &tally.group.tenant,
            incident,
            loading,
        })
    }

    /// What sets `these` apart from other traces.
    ///
    /// The others are from the same time if that shows a difference, since hosts and versions come and go. A version that
    /// has reached every host shows only against earlier ones.
    pub(super) fn compare_at(&self, these: &Compared) -> Result<Comparison> {
        let concurrent = self.others(these, these.sampled_seconds(), these.group)?;
        let same_time = features_from(&these.sample, covered_from(&concurrent.sample));
        let mut found = concurrent.compare(&same_time, false);
        self.drop_usual_before_rivals(these, &mut found.differences)?;
        self.drop_selected(these, &concurrent, &mut found.differences)?;
        if these.incident.is_some() && found.differences.is_empty() {
            let start = these.seconds().start;
            let earlier = self.others(these, start - EARLIER_SECONDS..start, None)?;
            let mut with_earlier = earlier.compare(&features_from(&these.sample, i64::MIN), true);
            self.drop_selected(these, &concurrent, &mut with_earlier.differences)?;
            if !with_earlier.differences.is_empty() || with_earlier.others > found.others {
                found = with_earlier;
            }
        }
        if found.others == 0 {
            self.search(&Search { classes: &[Class::Error], ..these.other_failures() }, |_| {
                found.are_others_surging = true;
                Ok(ControlFlow::Break(()))
            })?;
        }
        Ok(found)
    }

    /// The baseline of these `seconds`, if that has enough traces. Otherwise they are error traces, without one group and without
    /// those that have an incident themselves, as those have a bias of their own.
    fn others(&self, these: &Compared, seconds: Range<i64>, except: Option<i64>) -> Result<Others> {
        let overlaps =
            |it: &Incident| it.start_second < seconds.end && it.end_second > seconds.start;
        let surging = these.survey.groups.iter().filter(|it| it.incidents.iter().any(overlaps));
        let except_groups = surging.map(|it| it.id).chain(except).collect();
        let (site, search) = (these.passage.site(), these.through_service(seconds));
        let sample = |search| {
            self.sample(&search, these.loading, SAMPLE_TRACES, |trace| Features::like(site, trace))
        };
        let baseline = sample(Search { is_of_baseline: true, ..search.clone() })?;
        let healthy = features_from(&baseline, i64::MIN);
        if baseline.len() < BASELINE_TRACES_MIN {
            let failed = sample(Search { except_groups, classes: &[Class::Error], ..search })?;
            if failed.len() >= baseline.len() {
                return Ok(Others { sample: failed, is_baseline: false, healthy });
            }
        }
        Ok(Others { sample: baseline, is_baseline: true, healthy })
    }

    /// Beside another group's incident, drops the values that were as common before that began.
    fn drop_usual_before_rivals(
        &self,
        these: &Compared,
        found: &mut Vec<Difference>,
    ) -> Result<()> {
        let (groups, seconds) = (these.survey.groups.iter(), these.sampled_seconds());
        let rivals =
            groups.filter(|it| Some(it.id) != these.group && it.group.tenant == *these.tenant);
        let rivals = rivals.flat_map(|it| &it.incidents);
        let rivals =
            rivals.filter(|it| it.start_second < seconds.end && it.end_second > seconds.start);
        if let Some(start) = rivals.map(|it| it.start_second).min().filter(|_| !found.is_empty()) {
            let calm = self.others(these, start - EARLIER_SECONDS..start, these.group)?;
            let calm = features_from(&calm.sample, i64::MIN);
            found.retain(|it| !it.is_usual_in(&calm));
        }
        Ok(())
    }

    /// Drops the values that are common in `these` only because the requests without them have failed sooner.
    fn drop_selected(
        &self,
        these: &Compared,
        concurrent: &Others,
        found: &mut Vec<Difference>,
    ) -> Result<()> {
        if found.is_empty() {
            return Ok(());
        }
        let sooner =
            self.sample(&these.other_failures(), these.loading, SAMPLE_TRACES, |trace| {
                let features = || Features::like(these.passage.site(), trace);
                let features = these.passage.is_cut_short_in(trace).then(features)??;
                Some((Group::of(trace).id(), features))
            })?;
        let traces = these.sample.iter().filter(|it| it.0 >= covered_from(&sooner)).count().max(1);
        let mut by_group = BTreeMap::<_, Vec<_>>::new();
        for (_, (group, features)) in sooner {
            by_group.entry(group).or_default().push(features);
        }
        let sooner = Vec::from_iter(by_group.into_values());
        let others = features_from(&concurrent.sample, i64::MIN);
        found.retain(|it| !it.is_left_by(&sooner, traces, [&others, &concurrent.healthy]));
        Ok(())
    }
}
