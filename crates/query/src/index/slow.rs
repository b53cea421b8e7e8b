//! The view of slow traces: where the newest of them have lost their time.
//!
//! The index counts slow traces as one group. Their sites are found when somebody asks, from samples, because what is usual
//! for a site changes, and no single page of the output shows it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use etg_diagnosis::{Class, Delay, Features, Group, Incident, Site, UsualTimes};
use etg_trace::{Criteria, Pattern, Trace};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::detail::{Comparison, EARLIER_SECONDS, SAMPLE_TRACES};
use super::load::Loading;
use super::reader::Reader;
use super::search::Search;
use super::survey::Survey;

/// Each of the most common entry points of the slow traces gets so many usual traces, as it may be rare among all.
const ENTRIES_MAX: usize = 6;
const TRACES_PER_ENTRY: usize = 15;
const USUAL_TRACES: usize = 63;
const SITES_SHOWN: usize = 50;
const SITES_COMPARED: usize = 2;
const EXAMPLES_MAX: usize = 20;
/// Requests are slowed before the first of them ends as a slow trace, so these seconds before an incident are not usual.
const ONSET_SECONDS: i64 = 5;
/// A site surges if it has so many traces of the sample, and by itself so many times the usual rate of all slow traces.
/// Only the first few are tested. The others share the alerts of those.
const SURGING_TRACES_MIN: usize = 10;
const SURGING_RATIO_MIN: f64 = 2.0;
const SURGING_SITES_MAX: usize = 5;
/// A site is absent from a sample that should have had so many of its traces, and has at least [`PROBE_TRACES_MIN`] in all.
const EXPECTED_TRACES: usize = 8;
const PROBE_TRACES_MIN: usize = 40;

/// `docs/query.md` describes these fields.
#[derive(Debug, Default, Serialize)]
pub struct Slowness {
    /// How many slow traces were looked at, and how many that were not slow.
    traces: usize,
    usual_traces: usize,
    /// By the time that was lost there, most first.
    pub sites: Vec<SlowSite>,
}

/// A site, with the traces that have lost more time there than anywhere else. Times are their medians.
#[derive(Debug, Serialize)]
pub struct SlowSite {
    #[serde(flatten)]
    pub group: Group,
    title: String,
    /// Names it in the page's address.
    pub key: String,
    traces: usize,
    own_us: f64,
    usual_us: f64,
    /// Its own part of the incident, if it surges. The traces are an estimate from its share of the sample.
    pub surge: Option<Incident>,
    /// Newest first.
    pub examples: Vec<Example>,
    /// Only the first sites have one.
    pub comparison: Option<Comparison>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Example {
    pub id: String,
    span: String,
}

impl SlowSite {
    pub fn reason(&self) -> String {
        let usual =
            (self.usual_us > 0.0).then(|| format!(", and usually {:.1} ms", self.usual_us / 1e3));
        format!("It takes {:.0} ms of its own{}", self.own_us / 1e3, usual.unwrap_or_default())
    }
}

struct SlowTrace {
    second: i64,
    delay: Delay,
    features: Features,
    example: Example,
}

fn within(seconds: Range<i64>, classes: &'static [Class]) -> Search {
    Search { seconds: Some(seconds), classes, ..Search::default() }
}

impl Reader {
    /// Looks at the slow traces of an `incident`, or else of the surveyed period. It keeps the sites that involve one of
    /// `services`, if any are given.
    pub fn slowness(
        &self,
        survey: &Survey,
        incident: Option<Incident>,
        services: &[Pattern],
        loading: Loading,
    ) -> Result<Slowness> {
        let seconds = survey.seconds_of(incident);
        let slow = within(seconds.clone(), &[Class::Slow]);
        let calm_until = incident.map_or(seconds.end, |it| it.start_second - ONSET_SECONDS);
        let times = [seconds.start - EARLIER_SECONDS..calm_until, calm_until..seconds.end];
        let (usual, usual_traces) = self.usual_times(&slow, times, loading)?;
        let sample = self.sample(&slow, loading, SAMPLE_TRACES, |trace| {
            let delay = delay_in(trace, &usual)?;
            let example = Example {
                id: trace.id.to_string(),
                span: format!("{:016x}", trace.spans()[delay.span].id),
            };
            Some((
                Site::at(trace, delay.span),
                delay,
                Features::of_span(trace, delay.span),
                example,
            ))
        })?;
        let sampled = (sample.len(), sample.last().map_or(seconds.start, |it| it.0));
        let (traces, mut by_site) = (sample.len(), BTreeMap::<_, Vec<_>>::new());
        for (second, (site, delay, features, example)) in sample {
            by_site.entry(site).or_default().push(SlowTrace { second, delay, features, example });
        }
        let mut by_site = Vec::from_iter(by_site);
        by_site.retain(|it| services.is_empty() || it.0.as_slow_group().involves(services));
        // By the median, as a single trace with a wrong time would otherwise come first.
        by_site.sort_by_cached_key(|(_, traces)| {
            Reverse(
                median(traces, |it| it.own_nanos - it.usual_nanos)
                    .saturating_mul(traces.len() as u64),
            )
        });
        let describe = |(rank, (site, traces)): (usize, &(Site, Vec<SlowTrace>))| {
            let title = site.as_slow_group().to_string();
            let is_compared = rank < SITES_COMPARED;
            let comparison = is_compared.then(|| {
                let these = traces.iter().map(|it| (it.second, it.features.clone())).collect();
                self.compare_at(survey, (site, these), None, incident, loading)
            });
            let tested = incident.filter(|_| rank < SURGING_SITES_MAX);
            let surge = tested.map(|it| self.surge_at(site, traces, sampled, it, &usual, loading));
            Ok(SlowSite {
                surge: surge.transpose()?.flatten(),
                group: site.as_slow_group(),
                key: format!("{:x}", xxh3_64(title.as_bytes())),
                title,
                traces: traces.len(),
                own_us: median(traces, |it| it.own_nanos) as f64 / 1e3,
                usual_us: median(traces, |it| it.usual_nanos) as f64 / 1e3,
                examples: traces.iter().take(EXAMPLES_MAX).map(|it| it.example.clone()).collect(),
                comparison: comparison.transpose()?,
            })
        };
        let sites =
            by_site.iter().take(SITES_SHOWN).enumerate().map(describe).collect::<Result<_>>()?;
        Ok(Slowness { traces, usual_traces, sites })
    }

    /// The part of an `incident` that is due to `site`, if that surges. It has these `traces` in a sample of so many, which goes
    /// back to that second.
    fn surge_at(
        &self,
        site: &Site,
        traces: &[SlowTrace],
        (sampled, sampled_from): (usize, i64),
        incident: Incident,
        usual: &UsualTimes,
        loading: Loading,
    ) -> Result<Option<Incident>> {
        let (start, end) = (incident.start_second, incident.end_second);
        let rate = traces.len() as f64 / (end - sampled_from).max(1) as f64;
        if traces.len() < SURGING_TRACES_MIN || rate < SURGING_RATIO_MIN * incident.usual_rate {
            return Ok(None);
        }
        let size = (EXPECTED_TRACES * sampled / traces.len()).max(PROBE_TRACES_MIN);
        // The oldest trace of the site, among the last slow ones before this second.
        let probe = |second: i64| {
            let sample =
                self.sample(&within(start..second, &[Class::Slow]), loading, size, |trace| {
                    Some(Site::at(trace, delay_in(trace, usual)?.span) == *site)
                })?;
            anyhow::Ok(sample.iter().rfind(|it| it.1).map(|it| it.0))
        };
        // A binary search, which first tries the beginning of the incident. The site was absent before `low`.
        let (mut low, mut first) = (start, traces[traces.len() - 1].second);
        let mut next = start + (size as f64 / incident.rate().max(1.0)).ceil() as i64;
        while low < first {
            let second = next.min(first);
            match probe(second)? {
                Some(oldest) => first = oldest.min(second - 1),
                None => low = second,
            }
            next = low.midpoint(first + 1);
        }
        let slow = Group::of_class(Class::Slow).id();
        let all = self.traces_in(first..end, |id| id == slow)?;
        let traces = traces.len() as u64 * all / all.clamp(1, sampled as u64);
        let usual_rate = if first > start + ONSET_SECONDS { 0.0 } else { incident.usual_rate };
        Ok(Some(Incident { start_second: first, traces, usual_rate, ..incident }))
    }

    /// Learns from the newest traces that were not slow, and returns how many those were. They are from the first of the `times`
    /// that has any, as an incident also slows the requests that stay below the threshold. Error traces stand in if no policy
    /// keeps healthy ones.
    fn usual_times(
        &self,
        slow: &Search,
        times: [Range<i64>; 2],
        loading: Loading,
    ) -> Result<(UsualTimes, usize)> {
        let mut entries = BTreeMap::<_, usize>::new();
        self.sample(slow, loading, SAMPLE_TRACES, |trace| {
            let entry = trace.entry();
            *entries
                .entry((entry.service.to_string(), entry.operation.to_string()))
                .or_default() += 1;
            Some(())
        })?;
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|it| Reverse(it.1));
        let of_all = (!entries.is_empty()).then(|| (Criteria::default(), USUAL_TRACES));
        let of_entries =
            entries.into_iter().take(ENTRIES_MAX).rev().map(|((service, operation), _)| {
                (
                    Criteria {
                        service: Some(service),
                        operation: Some(operation),
                        ..Criteria::default()
                    },
                    TRACES_PER_ENTRY,
                )
            });
        let classes =
            if self.count_of(Class::Sampled) > 0 { &[Class::Sampled] } else { &[Class::Error] };
        let (mut usual, mut seen) = (UsualTimes::default(), foldhash::HashSet::default());
        for (criteria, traces_max) in of_all.into_iter().chain(of_entries) {
            for seconds in times.iter().filter(|it| !it.is_empty()) {
                let search =
                    Search { criteria: criteria.clone(), ..within(seconds.clone(), classes) };
                let mut has_any = false;
                self.sample(&search, loading, traces_max, |trace| {
                    has_any = true;
                    seen.insert(trace.id).then(|| usual.add(trace))
                })?;
                if has_any {
                    break;
                }
            }
        }
        Ok((usual, seen.len()))
    }
}

/// If no site is above its usual, it is the one with the most own time.
fn delay_in(trace: &Trace, usual: &UsualTimes) -> Option<Delay> {
    usual.delay_in(trace).or_else(|| UsualTimes::default().delay_in(trace))
}

fn median(traces: &[SlowTrace], nanos: impl Fn(&Delay) -> u64) -> u64 {
    let mut all = Vec::from_iter(traces.iter().map(|it| nanos(&it.delay)));
    *all.select_nth_unstable(traces.len() / 2).1
}
