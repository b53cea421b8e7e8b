//! The view of slow traces: where they have lost their time.
//!
//! The index counts slow traces by [profile](etg_diagnosis::profile_of), and so finds the incidents of each. Which site is to blame
//! is found when somebody asks, from samples, because what is usual for a site changes, and no single page of the output shows it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use etg_core::Tenant;
use etg_diagnosis::{Blame, Class, Delay, Features, Group, Incident, Passage, Site, UsualTimes};
use etg_trace::{Criteria, Pattern, Trace};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::comparison::{Compared, Comparison};
use super::detail::{EARLIER_SECONDS, SAMPLE_TRACES};
use super::load::Loading;
use super::reader::Reader;
use super::schema::{NANOS_PER_SECOND, signed};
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
/// The view has the incidents of so many profiles, besides those that a link names.
const PROFILES_SHOWN: usize = 8;
/// The view has the slow traces of so many tenants, and looks at so many of each at least.
const TENANTS_SHOWN: usize = 8;
const TENANT_TRACES_MIN: usize = 10;
/// So many traces of an incident show which site is to blame for it.
const BLAMING_TRACES: usize = 40;

/// `crates/query/README.md` describes these fields.
#[derive(Debug, Default, Serialize)]
pub struct Slowness {
    /// How many slow traces were looked at, and how many that were not slow.
    traces: usize,
    usual_traces: usize,
    /// Whether those are healthy ones. Error traces may lack a site only because they have failed before it.
    has_baseline: bool,
    /// Those that surge come first, and then those whose surge was last. The others go by the time that was lost there.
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
    /// How many of the newest slow traces are its.
    traces: usize,
    own_us: f64,
    usual_us: f64,
    /// The incident for which it is to blame. Its times and its examples are then of that.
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

/// The traces of a sample that have lost their time at one site, newest first.
struct AtSite {
    /// The way to the site in the first trace.
    passage: Passage,
    tenant: Tenant,
    traces: Vec<SlowTrace>,
    /// How many of the newest slow traces are of this site.
    newest: usize,
    surge: Option<Incident>,
}

impl AtSite {
    fn group(&self) -> Group {
        self.passage.site().as_slow_group().in_tenant(&self.tenant)
    }

    /// It goes by the median, as a single trace with a wrong time would otherwise come first.
    fn lost_nanos(&self) -> u64 {
        median(&self.traces, |it| it.own_nanos - it.usual_nanos).saturating_mul(self.newest as u64)
    }
}

/// The name of a site of slow traces in the page's address.
pub fn site_key(site: &Group) -> String {
    let tenant = if site.tenant.is_none() { String::new() } else { format!("\n{}", site.tenant) };
    format!("{:x}", xxh3_64(format!("{site}{tenant}").as_bytes()))
}

fn within(seconds: Range<i64>, classes: &'static [Class]) -> Search {
    Search { seconds: Some(seconds), classes, ..Search::default() }
}

impl Reader {
    /// Looks at the slow traces of their incidents, or else of the surveyed period. It keeps the sites that involve one of
    /// `services`, if any are given.
    pub fn slowness(
        &self,
        survey: &Survey,
        services: &[Pattern],
        loading: Loading,
    ) -> Result<Slowness> {
        let tenants = &survey.slow[..survey.slow.len().min(TENANTS_SHOWN)];
        let all_traces: u64 = tenants.iter().map(|it| it.traces).sum();
        let (mut sites, mut usual_traces) = (Vec::new(), 0);
        for slow in tenants {
            let share = SAMPLE_TRACES as u64 * (slow.traces + 1) / (all_traces + 1);
            let times = (survey.seconds_of(slow.surge), slow.surge.is_some());
            let (more, usual) =
                self.sites(&slow.group, times, TENANT_TRACES_MIN.max(share as usize), loading)?;
            sites.extend(more);
            usual_traces += usual;
        }
        let traces = sites.iter().map(|it| it.newest).sum();
        self.add_surges(survey, &mut sites, loading)?;
        sites.retain(|it| services.is_empty() || it.group().involves(services));
        sites.sort_by_cached_key(|site| {
            let end = site.surge.map(|it| if it.is_ongoing { i64::MAX } else { it.end_second });
            Reverse((end, site.lost_nanos()))
        });
        let describe = |(rank, site): (usize, &AtSite)| {
            let of_all =
                tenants.iter().find(|it| it.group.tenant == site.tenant).and_then(|it| it.surge);
            self.describe_site(
                survey,
                site,
                (rank < SITES_COMPARED, site.surge.or(of_all)),
                loading,
            )
        };
        let sites =
            sites.iter().take(SITES_SHOWN).enumerate().map(describe).collect::<Result<_>>()?;
        let has_baseline = usual_traces > 0 && self.count_of(Class::Sampled) > 0;
        Ok(Slowness { traces, usual_traces, has_baseline, sites })
    }

    /// Gives each incident of a profile to the site that is to blame for it, and adds that to the `sites` if it is not among them.
    fn add_surges(&self, survey: &Survey, sites: &mut Vec<AtSite>, loading: Loading) -> Result<()> {
        let mut surging =
            Vec::from_iter(survey.slow_profiles.iter().filter(|it| it.surge.is_some()));
        surging.sort_by_key(|it| !it.is_linked);
        for (profile, incident) in
            surging.iter().take(PROFILES_SHOWN).filter_map(|it| Some((it, it.surge?)))
        {
            let Some(found) = self.main_site(&profile.group, incident, loading)? else { continue };
            let Some(site) = sites.iter_mut().find(|it| {
                (it.passage.site(), &it.tenant) == (found.passage.site(), &found.tenant)
            }) else {
                sites.push(AtSite { newest: 0, ..found });
                continue;
            };
            match site.surge {
                Some(other) if other.overlaps(&incident) => site.surge = Some(other.and(incident)),
                Some(_) => {}
                None => {
                    // The larger sample makes the better comparison.
                    site.traces.retain(|it| incident.seconds().contains(&it.second));
                    if site.traces.len() < found.traces.len() {
                        site.traces = found.traces;
                    }
                    site.surge = Some(incident);
                }
            }
        }
        Ok(())
    }

    /// The site at which most traces of `profile` have lost their time in an `incident`.
    pub fn site_to_blame(
        &self,
        profile: &Group,
        incident: Incident,
        loading: Loading,
    ) -> Result<Option<Group>> {
        Ok(self.main_site(profile, incident, loading)?.map(|it| it.group()))
    }

    fn main_site(
        &self,
        profile: &Group,
        incident: Incident,
        loading: Loading,
    ) -> Result<Option<AtSite>> {
        let (sites, _) =
            self.sites(profile, (incident.seconds(), true), BLAMING_TRACES, loading)?;
        let site = sites.into_iter().max_by_key(|it| (it.newest, it.lost_nanos()));
        Ok(site.map(|it| AtSite { surge: Some(incident), ..it }))
    }

    /// The site of a `blame`, as the traces of its incident show it.
    pub fn blamed_site(
        &self,
        survey: &Survey,
        blame: &Blame,
        loading: Loading,
    ) -> Result<Option<SlowSite>> {
        let (sites, _) =
            self.sites(&blame.profile, (blame.incident.seconds(), true), SAMPLE_TRACES, loading)?;
        let site = sites.iter().find(|it| it.group() == blame.site);
        site.map(|it| self.describe_site(survey, it, (true, Some(blame.incident)), loading))
            .transpose()
    }

    /// The sites of the newest slow traces of `group` within some `seconds`, and how many traces have shown what is usual.
    fn sites(
        &self,
        group: &Group,
        (seconds, is_incident): (Range<i64>, bool),
        traces_max: usize,
        loading: Loading,
    ) -> Result<(Vec<AtSite>, usize)> {
        let slow = Search {
            group: Some(group.id()),
            tenant: Some(group.tenant.clone()),
            ..within(seconds.clone(), &[Class::Slow])
        };
        let calm_until = if is_incident { seconds.start - ONSET_SECONDS } else { seconds.end };
        let times = [seconds.start - EARLIER_SECONDS..calm_until, calm_until..seconds.end];
        let (usual, usual_traces) = self.usual_times((&slow, traces_max), times, loading)?;
        let mut by_site = BTreeMap::new();
        self.sample(&slow, loading, traces_max, |trace| {
            let delay = delay_in(trace, &usual)?;
            let site = by_site.entry(Site::at(trace, delay.span)).or_insert_with(|| AtSite {
                passage: Passage::to(trace, delay.span),
                tenant: group.tenant.clone(),
                traces: Vec::new(),
                newest: 0,
                surge: None,
            });
            let span = format!("{:016x}", trace.spans()[delay.span].id);
            site.newest += 1;
            site.traces.push(SlowTrace {
                second: signed(trace.failed_nanos()) / NANOS_PER_SECOND,
                delay,
                features: Features::of_span(trace, delay.span),
                example: Example { id: trace.id.to_string(), span },
            });
            Some(())
        })?;
        Ok((by_site.into_values().collect(), usual_traces))
    }

    /// If the site `is_compared`, that is with the other traces of an `incident`, or else of the surveyed period.
    fn describe_site(
        &self,
        survey: &Survey,
        site: &AtSite,
        (is_compared, incident): (bool, Option<Incident>),
        loading: Loading,
    ) -> Result<SlowSite> {
        let (AtSite { passage, tenant, traces, .. }, group) = (site, site.group());
        let comparison = is_compared.then(|| {
            let sample = traces.iter().map(|it| (it.second, it.features.clone())).collect();
            self.compare_at(&Compared {
                survey,
                passage,
                sample,
                group: None,
                tenant,
                incident,
                loading,
            })
        });
        Ok(SlowSite {
            title: group.to_string(),
            key: site_key(&group),
            group,
            traces: site.newest,
            own_us: median(traces, |it| it.own_nanos) as f64 / 1e3,
            usual_us: median(traces, |it| it.usual_nanos) as f64 / 1e3,
            surge: site.surge,
            examples: traces.iter().take(EXAMPLES_MAX).map(|it| it.example.clone()).collect(),
            comparison: comparison.transpose()?,
        })
    }

    /// Learns from the newest traces that were not slow, and returns how many those were. They are from the first of the `times`
    /// that has any, as an incident also slows the requests that stay below the threshold. Error traces stand in if no policy
    /// keeps healthy ones.
    fn usual_times(
        &self,
        (slow, slow_max): (&Search, usize),
        times: [Range<i64>; 2],
        loading: Loading,
    ) -> Result<(UsualTimes, usize)> {
        let mut entries = BTreeMap::<_, usize>::new();
        self.sample(slow, loading, slow_max, |trace| {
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
                let search = Search {
                    criteria: criteria.clone(),
                    tenant: slow.tenant.clone(),
                    ..within(seconds.clone(), classes)
                };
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
