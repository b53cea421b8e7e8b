//! Names the span that has made a trace slow.
//!
//! That is not the longest span, which is always the entry, nor the one with the most own time, which may always take that
//! long. It is the one whose own time is furthest above its usual. Spans of one [`Site`] count together, so that a hundred
//! quick queries in place of one are found too.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use etg_trace::{Trace, without_ids};

use crate::text::truncated;
use crate::{Class, Group, Site, TimeSpent, time_spent};

/// A site's usual time is the median of so many of the latest traces that have it.
const SAMPLES_MAX: usize = 63;
const SITES_MAX: usize = 10_000;
/// A profile has at most so many sites. Each takes at least the time of the longest, divided by the second number.
const PROFILE_SITES_MAX: usize = 3;
const PROFILE_DIVISOR: u64 = 4;

/// How much own time each site takes in a usual trace.
#[derive(Clone, Debug, Default)]
pub struct UsualTimes(BTreeMap<Site, VecDeque<u64>>);

/// Where a slow trace has lost the most time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delay {
    /// The longest span of that site on the critical path, as an index into [`Trace::spans`].
    pub span: usize,
    /// The own time of all spans of that site.
    pub own_nanos: u64,
    /// What that usually is. It is 0 for a site that usual traces lack.
    pub usual_nanos: u64,
}

impl UsualTimes {
    /// Learns from a `trace` that was not chosen for being slow.
    pub fn add(&mut self, trace: &Trace) {
        for (site, (own_nanos, _)) in by_site(trace) {
            if self.0.len() < SITES_MAX || self.0.contains_key(&site) {
                let samples = self.0.entry(site).or_default();
                samples.truncate(SAMPLES_MAX - 1);
                samples.push_front(own_nanos);
            }
        }
    }

    /// The site on the critical path that is furthest above its usual, if any is.
    pub fn delay_in(&self, trace: &Trace) -> Option<Delay> {
        let delays = by_site(trace).into_iter().filter_map(|(site, (own_nanos, longest))| {
            let mut samples = Vec::from_iter(self.0.get(&site).into_iter().flatten().copied());
            samples.sort_unstable();
            let usual_nanos = samples.get(samples.len() / 2).copied().unwrap_or(0);
            (own_nanos > usual_nanos).then_some(Delay { span: longest?.1, own_nanos, usual_nanos })
        });
        delays.max_by_key(|it| it.own_nanos - it.usual_nanos)
    }
}

/// The subgroup of the slow traces that spend most of their time at the same sites as `trace`. The module `blame` says what
/// that is for.
pub fn profile_of(trace: &Trace) -> Group {
    // Finding a span's peer takes long, so only the longest span of each name gets a site.
    let mut by_name = BTreeMap::<_, SiteTime>::new();
    for (index, (span, time)) in trace.spans().iter().zip(time_spent(trace)).enumerate() {
        let name = (&*span.service, without_ids(truncated(&span.operation)));
        add_span(by_name.entry(name).or_default(), index, &time);
    }
    let critical = by_name.into_values().filter_map(|(nanos, longest)| Some((nanos, longest?.1)));
    let mut heaviest = Vec::from_iter(critical);
    heaviest.sort_by_key(|it| Reverse(it.0));
    heaviest.truncate(PROFILE_SITES_MAX);
    let heavy = heaviest.iter().filter(|it| it.0 >= heaviest[0].0 / PROFILE_DIVISOR);
    let sites = BTreeSet::from_iter(heavy.map(|it| Site::at(trace, it.1)));
    let titles = Vec::from_iter(sites.iter().map(|it| it.as_slow_group().to_string()));
    let service = sites.first().map_or(&*trace.entry().service, Site::service);
    Group {
        service: truncated(service).into(),
        operation: titles.join(", "),
        ..Group::of_class(Class::Slow)
    }
}

/// A site's own time, and the own time and the index of its longest span on the critical path.
type SiteTime = (u64, Option<(u64, usize)>);

fn by_site(trace: &Trace) -> BTreeMap<Site, SiteTime> {
    let mut sites = BTreeMap::<_, SiteTime>::new();
    for (span, time) in time_spent(trace).into_iter().enumerate() {
        add_span(sites.entry(Site::at(trace, span)).or_default(), span, &time);
    }
    sites
}

fn add_span((own_nanos, longest): &mut SiteTime, span: usize, time: &TimeSpent) {
    *own_nanos = own_nanos.saturating_add(time.own_nanos);
    *longest = (*longest).max((!time.critical.is_empty()).then_some((time.own_nanos, span)));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::tests::trace;

    #[test]
    fn it_is_the_site_that_has_grown_and_was_waited_for_and_not_the_longest() {
        let mut usual = UsualTimes::default();
        let healthy =
            trace(&["1 0 0 520 web server", "2 1 5 500 pdf server", "3 1 505 10 db server"]);
        usual.add(&healthy);
        assert_eq!(usual.delay_in(&healthy), None);
        let named = |calls: &[&str]| {
            let slow = trace(&[&["1 0 0 820 web server", "2 1 5 510 pdf server"], calls].concat());
            let Delay { span, own_nanos, usual_nanos } = usual.delay_in(&slow).unwrap();
            format!(
                "{} {} {}",
                slow.spans()[span].service,
                own_nanos / 1_000_000,
                usual_nanos / 1_000_000
            )
        };
        assert_eq!(named(&["3 1 515 300 db server", "4 1 6 400 ads server"]), "db 300 10");
        assert_eq!(named(&["3 1 515 10 db server", "4 1 525 290 fraud server"]), "fraud 290 0");
        let queries = Vec::from_iter(
            (0..30).map(|it| format!("{} 1 {} 10 db server", it + 3, 515 + 10 * it)),
        );
        assert_eq!(named(&Vec::from_iter(queries.iter().map(|it| &**it))), "db 300 10");
    }
}
