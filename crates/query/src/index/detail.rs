//! One group in detail: what its failures have hit, why, and what sets them apart. All of it comes from samples.

use std::ops::{ControlFlow, Range};

use anyhow::Result;
use etg_diagnosis::{Class, Difference, Features, Incident, Site, common_reasons, differences};
use etg_trace::{Criteria, Trace, without_ids};
use foldhash::HashMap;
use serde::Serialize;

use super::load::Loading;
use super::paging::{Cursor, Pager};
use super::reader::Reader;
use super::search::Search;
use super::survey::Survey;

/// A group's entry points and messages are counted among this many of its newest traces.
const DETAIL_TRACES: usize = 2_000;
const DETAIL_LINES: usize = 5;
/// Attributes are compared between samples of this many traces.
pub(super) const SAMPLE_TRACES: usize = 200;
/// A baseline of so many traces is used even if there are more error traces to compare with.
const BASELINE_TRACES_MIN: usize = 100;
/// A sample ends early once its traces have this many spans, as each is decoded.
const SAMPLE_SPANS: u64 = 20_000;
/// Earlier failures count for a comparison if they are at most this much older than the incident.
pub(super) const EARLIER_SECONDS: i64 = 86_400;

/// The entry points that a group's failures affected, and their reasons.
#[derive(Debug, Default, Serialize)]
pub struct Detail {
    /// The traces that were looked at.
    traces: usize,
    entry_count: usize,
    entries: Vec<((String, String), usize)>,
    pub messages: Vec<(String, usize)>,
    /// The newest of those traces.
    pub example: Option<String>,
}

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
}

impl Reader {
    pub fn detail(&self, search: &Search, loading: Loading) -> Result<Detail> {
        let pager = Pager { reader: self, loading, moved: HashMap::default() };
        let (mut entries, mut reasons, mut example) =
            (HashMap::<_, usize>::default(), Vec::new(), None);
        for trace in pager.page(search, Cursor::begin(), DETAIL_TRACES)?.0 {
            *entries
                .entry((trace.entry_service, without_ids(&trace.entry_operation)))
                .or_default() += 1;
            reasons.push(trace.message);
            example.get_or_insert(trace.id);
        }
        let (traces, entry_count, mut entries) =
            (reasons.len(), entries.len(), Vec::from_iter(entries));
        entries.sort_by(|a, b| b.1.cmp(&a.1).then_with(|| a.0.cmp(&b.0)));
        let mut messages = common_reasons(reasons);
        entries.truncate(DETAIL_LINES);
        messages.truncate(DETAIL_LINES);
        Ok(Detail { traces, entry_count, entries, messages, example })
    }

    /// Compares the traces of `group` in its `incident`, or else in the surveyed period, with others.
    pub fn compare(
        &self,
        survey: &Survey,
        group: i64,
        incident: Option<Incident>,
        loading: Loading,
    ) -> Result<Comparison> {
        let seconds = Some(survey.seconds_of(incident));
        let (mut site, own) = (None, Search { group: Some(group), seconds, ..Search::default() });
        let these = self.sample(&own, loading, SAMPLE_TRACES, |trace| {
            site.get_or_insert_with(|| Site::of(trace));
            Some(Features::of_origin(trace))
        })?;
        let Some(site) = site else { return Ok(Comparison::default()) };
        self.compare_at(survey, (&site, these), Some(group), incident, loading)
    }

    /// What sets a [sample](Self::sample) of features at a `site` apart from other traces.
    ///
    /// The others are from the same time if that shows a difference, since hosts and versions come and go. A version that
    /// has reached every host shows only against earlier ones. They are the baseline, if that has enough traces. Otherwise
    /// they are error traces, without the groups that have an incident themselves, as those have a bias of their own.
    pub(super) fn compare_at(
        &self,
        survey: &Survey,
        (site, mut these): (&Site, Vec<(i64, Features)>),
        group: Option<i64>,
        incident: Option<Incident>,
        loading: Loading,
    ) -> Result<Comparison> {
        let seconds = survey.seconds_of(incident);
        let oldest = these.last().map_or(seconds.start, |it| it.0);
        let others_within = |seconds: Range<i64>, except: Option<i64>| {
            let overlaps =
                |it: &Incident| it.start_second < seconds.end && it.end_second > seconds.start;
            let surging = survey.groups.iter().filter(|it| it.incidents.iter().any(overlaps));
            let except_groups = surging.map(|it| it.id).chain(except).collect();
            let criteria = Criteria { service: Some(site.service().into()), ..Criteria::default() };
            let search = Search { criteria, seconds: Some(seconds), ..Search::default() };
            let sample = |search| {
                self.sample(&search, loading, SAMPLE_TRACES, |trace| Features::like(site, trace))
            };
            let baseline = sample(Search { is_of_baseline: true, ..search.clone() })?;
            if baseline.len() >= BASELINE_TRACES_MIN {
                return anyhow::Ok((baseline, true));
            }
            let failed = sample(Search { except_groups, classes: &[Class::Error], ..search })?;
            Ok(if baseline.len() > failed.len() { (baseline, true) } else { (failed, false) })
        };
        let compared =
            |these: &[(i64, Features)], others: &(Vec<(i64, Features)>, bool), is_with_earlier| {
                let is_with_baseline = others.1;
                let [these, others] = [these, &others.0]
                    .map(|sample| Vec::from_iter(sample.iter().map(|it| it.1.clone())));
                Comparison {
                    differences: differences(&these, &others),
                    is_with_earlier,
                    is_with_baseline,
                    others: others.len(),
                }
            };
        let concurrent = others_within(oldest..seconds.end, group)?;
        let all = these.clone();
        // A sample that is full covers less time, and the other must not go further back.
        if let Some(last) = concurrent.0.get(SAMPLE_TRACES - 1) {
            these.retain(|it| it.0 >= last.0);
        }
        let mut with_concurrent = compared(&these, &concurrent, false);
        // Another incident takes its requests away before they can fail here. If those are a new version's, the old one seems to blame.
        let rivals =
            survey.groups.iter().filter(|it| Some(it.id) != group).flat_map(|it| &it.incidents);
        let rivals = rivals.filter(|it| it.start_second < seconds.end && it.end_second > oldest);
        if let Some(start) = rivals.map(|it| it.start_second).min()
            && !with_concurrent.differences.is_empty()
        {
            let (calm, _) = others_within(start - EARLIER_SECONDS..start, group)?;
            let calm = Vec::from_iter(calm.into_iter().map(|it| it.1));
            with_concurrent.differences.retain(|it| !it.is_usual_in(&calm));
        }
        if incident.is_none() || !with_concurrent.differences.is_empty() {
            return Ok(with_concurrent);
        }
        let earlier = others_within(seconds.start - EARLIER_SECONDS..seconds.start, None)?;
        let with_earlier = compared(&all, &earlier, true);
        let says_more =
            !with_earlier.differences.is_empty() || with_earlier.others > with_concurrent.others;
        Ok(if says_more { with_earlier } else { with_concurrent })
    }

    /// The `features` of the newest traces that `search` finds, each with the second in which it failed.
    pub(super) fn sample<T>(
        &self,
        search: &Search,
        loading: Loading,
        traces_max: usize,
        mut features: impl FnMut(&Trace) -> Option<T>,
    ) -> Result<Vec<(i64, T)>> {
        let (mut sample, mut spans) = (Vec::new(), 0);
        self.search(&Search { loads_traces: true, ..search.clone() }, |trace| {
            let found = self.look_at(loading, &trace, &mut features)?.flatten();
            sample.extend(found.map(|it| (trace.failed_ms as i64 / 1000, it)));
            spans += trace.spans;
            let is_full = sample.len() >= traces_max || spans >= SAMPLE_SPANS;
            Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(sample)
    }
}
