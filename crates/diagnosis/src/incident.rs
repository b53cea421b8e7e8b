//! Finds incidents: the intervals in which a group failed far more often than it had before.
//!
//! The counts are read once, from the oldest on, and are taken to be Poisson. All time outside incidents is *calm*, and
//! gives the usual rate. So an earlier incident does not hide a later one, and an incident stays one however long it lasts.
//!
//! - An incident **begins** once some interval that ends at the current bin has [`RATIO_MIN`] times the usual rate, with
//!   [`EVIDENCE_MIN`] against one common rate. Its start is that of the interval with the most evidence.
//! - It **ends** at its last bin that the incident's rate explains better than the usual rate, once the time since then
//!   holds [`END_EVIDENCE_MIN`] for the usual rate. That is Page's CUSUM test.
//!
//! For example, a group that has had no failure in an hour has an incident after 5 traces in 3 s. One that usually has a
//! failure every 7 s, and now has 6 times as many, has one after about 25 s.

use std::ops::Range;

use serde::{Deserialize, Serialize};

const RATIO_MIN: f64 = 3.0;
/// A log-likelihood ratio. Thousands of intervals are tested for each group in an hour, so chance alone reaches about 14.
const EVIDENCE_MIN: f64 = 20.0;
const END_EVIDENCE_MIN: f64 = 14.0;
/// One click can make a few requests that fail together. So an incident needs either of these numbers of traces, within
/// at least so many seconds.
const SIZES_MIN: [(f64, i64); 2] = [(5.0, 3), (20.0, 1)];
/// SDKs export every 5 s, each at its own moment, so a shorter pause says nothing.
pub(crate) const PAUSE_SECONDS_MAX: i64 = 10;
/// Without so much calm time before it, a rate cannot be called unusual.
pub(crate) const CALM_SECONDS_MIN: f64 = 10.0;
/// The rate must also be unusual for this much of the latest calm time, so that the morning's rise in traffic is none.
const RECENT_CALM_SECONDS: f64 = 3_600.0;
/// For the same reason, the evidence must come within this time.
const ONSET_SECONDS_MAX: i64 = 900;
/// A bin just before an incident is a part of it if it has so many times the traces that the usual rate explains.
const PRELUDE_RATIO_MIN: f64 = 20.0;
/// With [`RATIO_MIN`], an incident has nearly twice the rate that its group is remembered to have.
const REMEMBERED_SHARE: f64 = 0.6;
/// The calm before a known incident weighs as at most so long, so that the usual rate still follows the traffic.
const KNOWN_CALM_SECONDS_MAX: f64 = 86_400.0;

/// The traces of a group that failed within some seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Bin {
    pub start: i64,
    pub seconds: i64,
    pub traces: u64,
}

impl Bin {
    pub(crate) fn end(&self) -> i64 {
        self.start + self.seconds
    }
}

/// An interval in which a group failed far more often than before. Times are seconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Incident {
    /// The start of its first bin.
    pub start_second: i64,
    /// The end of its last bin so far.
    pub end_second: i64,
    /// How many traces failed in it.
    pub traces: u64,
    /// Traces a second in the calm time before it.
    pub usual_rate: f64,
    /// Whether nothing shows yet that it is over.
    pub is_ongoing: bool,
    /// Whether it began with the store, so that its usual rate is only [presumed](crate::History::presumes_calm).
    #[serde(default)]
    pub is_usual_unknown: bool,
}

impl Incident {
    /// From its start to its end so far.
    pub fn seconds(&self) -> Range<i64> {
        self.start_second..self.end_second
    }

    /// Whether the two have a second in common, or adjoin.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.start_second <= other.end_second && other.start_second <= self.end_second
    }

    /// How many more traces it has than the usual rate explains.
    pub(crate) fn excess(&self) -> u64 {
        let usual = self.usual_rate * (self.end_second - self.start_second) as f64;
        self.traces.saturating_sub(usual as u64)
    }

    /// The two as one incident, if they are of different traces.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            start_second: self.start_second.min(other.start_second),
            end_second: self.end_second.max(other.end_second),
            traces: self.traces + other.traces,
            usual_rate: self.usual_rate + other.usual_rate,
            is_ongoing: self.is_ongoing || other.is_ongoing,
            is_usual_unknown: self.is_usual_unknown || other.is_usual_unknown,
        }
    }

    /// Traces a second.
    pub fn rate(&self) -> f64 {
        self.traces as f64 / (self.end_second - self.start_second).max(1) as f64
    }
}

/// The traces in those `bins` that lie wholly within the `seconds`.
pub(crate) fn traces_within(bins: &[Bin], seconds: Range<i64>) -> u64 {
    let later = &bins[bins.partition_point(|it| it.start < seconds.start)..];
    later.iter().take_while(|it| it.end() <= seconds.end).map(|it| it.traces).sum()
}

/// An incident, with what it takes to follow it on without the counts in which it was found.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Finding {
    pub incident: Incident,
    /// How much calm time has given its usual rate.
    pub calm_seconds: f64,
}

impl Finding {
    /// The evidence for the usual rate against the incident's, in so many `seconds` with so many `traces`.
    fn calmness(&self, traces: u64, seconds: i64) -> f64 {
        // A group that has never failed may just have been lucky.
        let usual = self.incident.usual_rate + 0.5 / self.calm_seconds;
        let rate = self.incident.rate().max(RATIO_MIN * usual);
        (rate - usual) * seconds as f64 - traces as f64 * (rate / usual).ln()
    }

    fn is_ended_by(&self, traces: u64, seconds: i64) -> bool {
        seconds > PAUSE_SECONDS_MAX && self.calmness(traces, seconds) >= END_EVIDENCE_MIN
    }

    /// Whether the `bins` from its end up to the second `now` show that it is over.
    pub fn is_over_at(&self, now: i64, bins: &[Bin]) -> bool {
        let (end, mut traces) = (self.incident.end_second, 0);
        let later = &bins[bins.partition_point(|it| it.start < end)..];
        let mut later = later.iter().take_while(|it| it.start < now);
        later.any(|bin| {
            traces += bin.traces;
            self.is_ended_by(traces - bin.traces, bin.start - end)
        }) || self.is_ended_by(traces, now - end)
    }

    /// Takes in those `bins` after its end that it explains better than the usual rate does. If it was going on, the time
    /// before `watched_from` is no evidence of calm.
    fn extend(&mut self, bins: &[Bin], watched_from: i64) {
        let (mut traces, watched_from) =
            (0, if self.incident.is_ongoing { watched_from } else { i64::MIN });
        for bin in &bins[bins.partition_point(|it| it.start < self.incident.end_second)..] {
            let since = self.incident.end_second.max(watched_from.min(bin.start));
            if self.is_ended_by(traces, bin.start - since) {
                return;
            }
            traces += bin.traces;
            if self.calmness(traces, bin.end() - since) < 0.0 {
                self.incident.end_second = bin.end();
                self.incident.traces += std::mem::take(&mut traces);
            }
        }
    }
}

/// Traces and the time that they took.
#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    traces: f64,
    seconds: f64,
}

impl Tally {
    fn rate(self) -> f64 {
        self.traces / self.seconds
    }

    fn log_likelihood(self) -> f64 {
        if self.traces > 0.0 { self.traces * self.rate().ln() } else { 0.0 }
    }
}

struct Scan<'a> {
    bins: &'a [Bin],
    watched_from: i64,
    remembered_rate: f64,
    interrupted_until: &'a dyn Fn(&Finding) -> i64,
    /// For each bin and for their end, the traces in all bins before it.
    before: Vec<f64>,
    /// For each bin so far, the calm time before it.
    calm: Vec<Tally>,
    /// The current stretch of calm begins at the bin `from` and the second `since`, after `earlier` calm time.
    from: usize,
    since: i64,
    earlier: Tally,
    found: Vec<Finding>,
}

/// The incidents of a group, oldest first. `bins` are in order, and those without traces may be left out. `watched` is
/// the time for which they have every failure.
pub fn incidents(bins: &[Bin], watched: Range<i64>) -> Vec<Incident> {
    let judged =
        |it: &Finding| Incident { is_ongoing: !it.is_over_at(watched.end, bins), ..it.incident };
    find(bins, watched.start, &[], 0.0, &|_| i64::MIN).iter().map(judged).collect()
}

/// The `known` incidents as far as the `bins` prolong them, and those that the bins show between them. It does not judge
/// whether they are over. `remembered_rate` is the usual rate that earlier counts have shown, or 0. An incident that begins by the second
/// `interrupted_until` of the one before it is that one's continuation.
pub(crate) fn find(
    bins: &[Bin],
    watched_from: i64,
    known: &[Finding],
    remembered_rate: f64,
    interrupted_until: &dyn Fn(&Finding) -> i64,
) -> Vec<Finding> {
    let mut before = vec![0.0];
    bins.iter().for_each(|bin| before.push(before[before.len() - 1] + bin.traces as f64));
    let (calm, from, earlier, found) = Default::default();
    let mut scan = Scan {
        bins,
        watched_from,
        remembered_rate,
        interrupted_until,
        before,
        calm,
        from,
        since: watched_from,
        earlier,
        found,
    };
    scan.begin_calm(watched_from);
    for number in 0..=known.len() {
        let next = known.get(number).map_or(i64::MAX, |it| it.incident.start_second);
        let limit = bins.partition_point(|it| it.end() <= next);
        if let Some(&finding) = known[..number].last() {
            scan.resume(finding, limit);
        }
        scan.search(limit);
    }
    scan.found
}

impl Scan<'_> {
    /// The calm time before the bin with this index, or up to the second `until` if that is earlier.
    fn calm_before(&self, bin: usize, until: i64) -> Tally {
        let until = self.bins.get(bin).map_or(until, |it| it.start.min(until));
        Tally {
            traces: self.earlier.traces + self.before[bin] - self.before[self.from],
            seconds: self.earlier.seconds + (until - self.since).max(0) as f64,
        }
    }

    /// The calm time before a bin that was read. It may be mostly a hole in the counts, as after a long stop. So it counts as
    /// having a good part of the remembered rate at least.
    fn calm_at(&self, bin: usize) -> Tally {
        let Tally { traces, seconds } = self.calm[bin];
        Tally { traces: traces.max(REMEMBERED_SHARE * self.remembered_rate * seconds), seconds }
    }

    /// Reads on up to the bin `limit`.
    fn search(&mut self, limit: usize) {
        while self.calm.len() < limit {
            let last = self.calm.len();
            self.calm.push(self.calm_before(last, i64::MAX));
            let Some(first) = self.onset(self.from, last) else { continue };
            let first = self.with_prelude(first);
            let calm = self.calm_at(first);
            let incident = Incident {
                start_second: self.bins[first].start,
                end_second: self.bins[last].end(),
                traces: self.inside(first, last).traces as u64,
                usual_rate: calm.rate(),
                is_ongoing: true,
                is_usual_unknown: false,
            };
            self.calm.truncate(first);
            self.add(Finding { incident, calm_seconds: calm.seconds }, limit);
        }
    }

    /// Takes up a known incident. It keeps its usual rate, unless late traces have filled the calm which gave that.
    fn resume(&mut self, mut known: Finding, limit: usize) {
        let calm = self.calm_before(self.calm.len(), known.incident.start_second);
        if calm.seconds >= known.calm_seconds && calm.rate() > known.incident.usual_rate {
            (known.incident.usual_rate, known.calm_seconds) = (calm.rate(), calm.seconds);
        } else {
            known.calm_seconds = known.calm_seconds.min(KNOWN_CALM_SECONDS_MAX).max(calm.seconds);
        }
        self.add(known, limit);
    }

    /// Follows an incident to its end or to the bin `limit`, and begins the next stretch of calm there.
    fn add(&mut self, mut finding: Finding, limit: usize) {
        finding.extend(&self.bins[..limit], self.watched_from);
        let Incident { start_second, end_second, traces, .. } = finding.incident;
        // A rate that falls, but not to the usual one, ends one interval and begins another.
        let goes_on = |it: &mut Finding| {
            start_second - it.incident.end_second <= PAUSE_SECONDS_MAX
                || start_second <= (self.interrupted_until)(it)
        };
        if let Some(Finding { incident, calm_seconds, .. }) = self.found.pop_if(goes_on) {
            let between = traces_within(self.bins, incident.end_second..start_second);
            let traces = incident.traces + between + traces;
            finding.incident = Incident { end_second, traces, ..incident };
            finding.calm_seconds = calm_seconds;
        }
        let seconds = finding.calm_seconds;
        self.earlier = Tally { traces: finding.incident.usual_rate * seconds, seconds };
        self.begin_calm(end_second.max(self.watched_from));
        self.found.push(finding);
    }

    /// Goes on at this `second`. A bin that has an incident's end in it is passed over.
    fn begin_calm(&mut self, second: i64) {
        let is_past =
            |it: &Bin| it.end() <= second || it.start < second && self.watched_from < second;
        self.from = self.bins.partition_point(is_past);
        self.since = self.bins[..self.from].last().map_or(second, |it| it.end().max(second));
        self.calm.resize(self.from, self.earlier);
    }

    /// An incident seldom begins with a bin, or at its full rate. The bins before its `first` that are too full to be calm
    /// belong to it, or the usual rate would be learned from them.
    fn with_prelude(&self, mut first: usize) -> usize {
        while first > self.from {
            let (bin, calm) = (self.bins[first - 1], self.calm_at(first - 1));
            let usual = calm.rate() * (self.bins[first].start - bin.start) as f64;
            let is_prelude = self.bins[first].start - bin.end() <= PAUSE_SECONDS_MAX
                && calm.seconds >= CALM_SECONDS_MIN
                && bin.traces as f64 >= PRELUDE_RATIO_MIN * usual;
            if !is_prelude {
                break;
            }
            first -= 1;
        }
        first
    }

    fn inside(&self, first: usize, last: usize) -> Tally {
        let traces = self.before[last] + self.bins[last].traces as f64 - self.before[first];
        Tally { traces, seconds: (self.bins[last].end() - self.bins[first].start) as f64 }
    }

    /// The evidence that these bins have a higher rate than the calm time before them, if it is high enough to matter.
    fn evidence(&self, first: usize, last: usize) -> Option<f64> {
        let (inside, calm) = (self.inside(first, last), self.calm_at(first));
        if calm.seconds == 0.0 || inside.rate() < RATIO_MIN * calm.rate() {
            return None;
        }
        let all =
            Tally { traces: inside.traces + calm.traces, seconds: inside.seconds + calm.seconds };
        Some(inside.log_likelihood() + calm.log_likelihood() - all.log_likelihood())
    }

    /// The first bin of an incident that shows by the bin `last`, and has begun at the bin `from` or later.
    fn onset(&self, from: usize, last: usize) -> Option<usize> {
        let earliest =
            self.bins.partition_point(|it| it.start < self.bins[last].end() - ONSET_SECONDS_MAX);
        let earliest = earliest.clamp(from, last);
        // Lengths that grow by a quarter find nearly all the evidence that there is.
        let lengths = std::iter::successors(Some(0), |it| Some(it + 1 + it / 4));
        let mut firsts =
            lengths.take_while(|it| *it < last - earliest).map(|it| last - it).chain([earliest]);
        firsts.find(|&first| self.evidence(first, last).is_some_and(|it| it >= EVIDENCE_MIN))?;
        let weighed =
            (earliest..=last).filter_map(|first| Some((first, self.evidence(first, last)?)));
        let (first, _) = weighed.max_by(|a, b| a.1.total_cmp(&b.1))?;

        let (inside, calm) = (self.inside(first, last), self.calm_at(first));
        let is_large =
            SIZES_MIN.iter().any(|it| inside.traces >= it.0 && inside.seconds >= it.1 as f64);
        let begin = calm.seconds - RECENT_CALM_SECONDS;
        let older = self.calm[self.calm[..first].partition_point(|it| it.seconds < begin)];
        let recent_rate = (calm.traces - older.traces) / RECENT_CALM_SECONDS;
        (is_large && calm.seconds >= CALM_SECONDS_MIN && inside.rate() >= RATIO_MIN * recent_rate)
            .then_some(first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each run has a rate and a length in seconds. The traces come at random if there is a `seed`, and else evenly.
    fn find_with(seed: Option<u64>, runs: &[(f64, i64)]) -> Vec<(i64, i64, bool)> {
        let (mut random, mut bins, mut start) = (seed.map(fastrand::Rng::with_seed), Vec::new(), 0);
        let mut gap = || random.as_mut().map_or(1.0, |it| -(1.0 - it.f64()).ln());
        let mut due = gap();
        for &(rate, seconds) in runs {
            for _ in 0..seconds {
                let mut traces = 0;
                due -= rate;
                while due <= 0.0 {
                    (due, traces) = (due + gap(), traces + 1);
                }
                bins.extend((traces > 0).then_some(Bin { start, seconds: 1, traces }));
                start += 1;
            }
        }
        incidents(&bins, 0..start)
            .iter()
            .map(|it| (it.start_second, it.end_second, it.is_ongoing))
            .collect()
    }

    fn find(runs: &[(f64, i64)]) -> Vec<(i64, i64, bool)> {
        find_with(None, runs)
    }

    #[test]
    fn a_rise_is_found_with_its_start_and_end() {
        assert_eq!(find(&[(0.2, 600), (40.0, 200), (9.0, 10)]), [(600, 810, true)]);
        assert_eq!(find(&[(0.0, 300), (5.0, 50), (0.0, 300)]), [(300, 350, false)]);
        assert_eq!(find(&[(0.1, 30), (90.0, 870)]), [(30, 900, true)]);
    }

    #[test]
    fn each_incident_of_a_group_has_its_own_start_however_large_the_earlier_ones_were() {
        let (calm, surge) = ((0.125, 64), (200.0, 25));
        assert_eq!(
            find(&[calm, surge, calm, surge, calm, (200.0, 3)]),
            [(64, 89, false), (153, 178, false), (242, 245, true)]
        );
        let [_, (start, _, true)] = find(&[(0.125, 600), surge, (0.125, 50), (0.75, 40)])[..]
        else {
            panic!()
        };
        assert!((670..=678).contains(&start), "{start}");
    }

    #[test]
    fn steady_rare_falling_and_slowly_rising_groups_have_none() {
        assert_eq!(find(&[(3.0, 9), (500.0, 600), (1.0, 10)]), []);
        assert_eq!(find(&[(0.0, 800), (0.3, 10)]), []);
        assert_eq!(find(&[(0.0, 800), (6.0, 1), (0.0, 60)]), []);
        assert_eq!(find(&[(50.0, 200), (0.3, 600)]), []);
        assert_eq!(find(&[(100.0, 400), (200.0, 400)]), []);
        assert_eq!(find(&[]), []);
        let morning = (0..36).map(|step| (1.1_f64.powi(step), 600));
        assert_eq!(find(&Vec::from_iter([(1.0, 7_200)].into_iter().chain(morning))), []);
    }

    #[test]
    fn a_first_second_that_is_partly_filled_is_no_calm() {
        assert_eq!(find(&[(0.0, 119), (1.0, 1), (200.0, 30)]), [(119, 150, true)]);
        assert_eq!(find(&[(0.25, 120), (9.0, 1), (200.0, 30)]), [(120, 151, true)]);
    }

    #[test]
    fn chance_makes_no_incident_in_thousands_of_groups() {
        for group in 0..5_000 {
            assert_eq!(
                find_with(Some(group), &[((group % 1_000) as f64 / 1_200.0, 1_200)]),
                [],
                "{group}"
            );
        }
    }

    #[test]
    fn chance_neither_splits_nor_ends_an_incident() {
        for seed in 0..300 {
            let found =
                find_with(Some(seed), &[(0.05, 600), ([0.5, 2.0, 20.0][seed as usize % 3], 600)]);
            assert!(matches!(found[..], [(570..640, _, true)]), "{seed}: {found:?}");
        }
    }
}
