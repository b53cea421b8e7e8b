//! Finds the attributes that set a group's traces apart from others.
//!
//! Each value is tested by Fisher's exact test, among the traces that have its key. The level is divided by the number of
//! values that were tested (Bonferroni's correction). A value that only follows from a stronger one is left out: if a
//! version fails, then so do the hosts that run it, and within that version they are nothing special.
//!
//! A second round also counts the other traces that lack the key, as those without a feature flag do. It is apart from the first
//! since such a key may merely describe the failure, and must then not hide the cause.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Features;

/// The chance that anything is found where there is nothing. It is low since a page asks again and again.
const LEVEL: f64 = 1e-4;
/// A value is shown only if its share among the group's traces is this much higher than among the others.
const GAP_MIN: f64 = 0.25;
/// A value that is rarer in both samples together could never reach the level, and does not count as a test.
const OCCURRENCES_MIN: usize = 3;
const SHOWN_MAX: usize = 4;
/// A smaller sample does not show how common a value is.
const SAMPLE_MIN: usize = 10;
/// Among values that pick the same traces, those whose keys have these words come first.
const PREFERRED: [&str; 4] = ["version", "tenant", "host", "pod"];

/// A value that is more common in a group's traces than in the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Difference {
    pub key: String,
    pub value: String,
    /// How many of the group's traces have it, and how many were looked at.
    pub these: (usize, usize),
    /// How many of the other traces have it, and how many were looked at.
    pub others: (usize, usize),
}

fn share((some, all): (usize, usize)) -> f64 {
    some as f64 / all as f64
}

impl Difference {
    fn gap(&self) -> f64 {
        share(self.these) - share(self.others)
    }

    fn is_in(&self, features: &Features) -> bool {
        features.values.get(&self.key) == Some(&self.value)
    }

    /// Whether the value is about as common in this further `sample` as in the group's traces.
    pub fn is_usual_in(&self, sample: &[Features]) -> bool {
        let others = (sample.iter().filter(|it| self.is_in(it)).count(), sample.len());
        others.0 >= OCCURRENCES_MIN && Self { others, ..self.clone() }.gap() < GAP_MIN
    }

    /// Whether the value is common in the group only because other failures [came first](crate::Passage) and took the requests
    /// that lack it. Each of the `earlier` samples is of one such group, from a time in which this group had so many `traces`.
    /// The `concurrent` sample is of other traces from that time, and the `healthy` one of the baseline.
    pub fn is_left_by(
        &self,
        earlier: &[Vec<Features>],
        traces: usize,
        [concurrent, healthy]: [&[Features]; 2],
    ) -> bool {
        let tally =
            |sample: &[Features]| (sample.iter().filter(|it| self.is_in(it)).count(), sample.len());
        // The requests that did reach the site have been through the same selection, so a difference to those is a true one.
        let at_site = Vec::from_iter(concurrent.iter().filter(|it| it.is_at_site).cloned());
        if at_site.len() >= SAMPLE_MIN && share(self.these) - share(tally(&at_site)) >= GAP_MIN {
            return false;
        }
        // The others may be the very failures that came first, so healthy requests say more of how common the value is.
        let others = if healthy.len() >= SAMPLE_MIN { tally(healthy) } else { self.others };
        let selects = |it: &(usize, usize)| share(*it) + GAP_MIN / 2.0 <= share(others);
        let own = ((share(self.these) * traces as f64).round() as usize, traces);
        let taken = earlier.iter().map(|it| tally(it)).filter(selects);
        let these = taken.fold(own, |sum, it| (sum.0 + it.0, sum.1 + it.1));
        these != own && share(these) - share(others) < GAP_MIN
    }
}

impl std::fmt::Display for Difference {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [these, others] = [self.these, self.others].map(|(some, all)| 100 * some / all.max(1));
        write!(f, "{}={}: {these}% of these, {others}% of the others", self.key, self.value)
    }
}

/// What sets `these` apart from the `others`, strongest first.
pub fn differences(these: &[Features], others: &[Features]) -> Vec<Difference> {
    let (these, others) = (Vec::from_iter(these), Vec::from_iter(others));
    let mut found = independent(&these, &others, false);
    let mut further = independent(&these, &others, true);
    further.retain(|it| {
        lacking(&others, &it.key) > 0 && found.iter().all(|other| other.key != it.key)
    });
    found.extend(further);
    found.truncate(SHOWN_MAX);
    found
}

/// How many of a `sample` are at the site, and lack `key`.
fn lacking(sample: &[&Features], key: &str) -> usize {
    sample.iter().filter(|it| it.is_at_site && !it.values.contains_key(key)).count()
}

/// The [`significant`] values that do not follow from the strongest.
fn independent(these: &[&Features], others: &[&Features], counts_lacking: bool) -> Vec<Difference> {
    let mut found = significant(these, others, counts_lacking);
    let preference = |it: &Difference| {
        PREFERRED.iter().position(|word| it.key.contains(word)).unwrap_or(usize::MAX)
    };
    found.sort_by(|a, b| b.gap().total_cmp(&a.gap()).then(preference(a).cmp(&preference(b))));
    let Some(best) = found.first().cloned() else { return found };
    let [these_with, others_with] = [these, others]
        .map(|sample| Vec::from_iter(sample.iter().copied().filter(|it| best.is_in(it))));
    let within = significant(&these_with, &others_with, counts_lacking);
    found.retain(|it| {
        // Nothing here can tell which of two values is to blame if all the group's traces have both.
        let is_rival = it.these.0 >= best.these.0 && it.gap() >= best.gap() - GAP_MIN / 2.0;
        it.key == best.key
            || is_rival
            || within.iter().any(|other| (&other.key, &other.value) == (&it.key, &it.value))
    });
    found
}

fn significant(these: &[&Features], others: &[&Features], counts_lacking: bool) -> Vec<Difference> {
    let (mut keys, mut values) =
        (BTreeMap::<_, [usize; 2]>::new(), BTreeMap::<_, [usize; 2]>::new());
    for (side, sample) in [these, others].into_iter().enumerate() {
        for (key, value) in sample.iter().flat_map(|it| &it.values) {
            keys.entry(key).or_default()[side] += 1;
            values.entry((key, value)).or_default()[side] += 1;
        }
    }
    for (&key, [_, of_others]) in keys.iter_mut().filter(|_| counts_lacking) {
        *of_others += lacking(others, key);
    }
    values.retain(|(key, _), [a, b]| {
        (OCCURRENCES_MIN..keys[key][0] + keys[key][1]).contains(&(*a + *b))
    });
    let level = LEVEL / values.len() as f64;
    let tested = values.into_iter().filter_map(|((key, value), [in_these, in_others])| {
        let (these, others) = ((in_these, these.len()), (in_others, keys[key][1]));
        let difference = Difference { key: key.clone(), value: value.clone(), these, others };
        (difference.gap() >= GAP_MIN && fisher(these, others) <= level).then_some(difference)
    });
    tested.collect()
}

/// The chance that at least so many of `these` would have the value, if it were spread at random over both samples.
fn fisher(these: (usize, usize), others: (usize, usize)) -> f64 {
    let (all, having) = (these.1 + others.1, these.0 + others.0);
    let mut log_factorials = vec![0.0];
    (1..=all).for_each(|n| log_factorials.push(log_factorials[n - 1] + (n as f64).ln()));
    let choose = |n: usize, k: usize| log_factorials[n] - log_factorials[k] - log_factorials[n - k];
    let chance =
        |k| (choose(these.1, k) + choose(others.1, having - k) - choose(all, having)).exp();
    (these.0..=these.1.min(having)).map(chance).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Requests of 20 tenants to 6 hosts, of which 2 have the new version.
    fn sample(
        random: &mut fastrand::Rng,
        size: usize,
        fails: impl Fn(u8, u8) -> bool,
    ) -> Vec<Features> {
        let requests = std::iter::repeat_with(|| (random.u8(..6), random.u8(..20), random.u32(..)));
        let features = |(host, tenant, order): (u8, u8, u32)| {
            let pairs = [
                ("host", host.into()),
                ("version", u32::from(host < 2)),
                ("tenant", tenant.into()),
                ("order", order),
            ];
            let values = pairs.into_iter().map(|(key, value)| (key.into(), value.to_string()));
            Features { values: values.collect(), is_at_site: true }
        };
        requests.filter(|it| fails(it.0, it.1)).take(size).map(features).collect()
    }

    fn found(seed: u64, size: usize, fails: impl Fn(u8, u8) -> bool) -> Vec<String> {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (these, others) = (sample(random, size, fails), sample(random, 200, |_, _| true));
        let mut found = Vec::from_iter(
            differences(&these, &others).iter().map(|it| format!("{}={}", it.key, it.value)),
        );
        found.sort();
        found
    }

    #[test]
    fn the_cause_is_named_without_what_follows_from_it() {
        assert_eq!(found(1, 150, |host, _| host < 2), ["version=1"]);
        assert_eq!(found(2, 150, |host, _| host == 0), ["host=0"]);
        assert_eq!(found(3, 6, |_, tenant| tenant == 7), ["tenant=7"]);
        assert_eq!(found(4, 80, |_, tenant| tenant < 2), ["tenant=0", "tenant=1"]);
        assert_eq!(
            found(5, 80, |host, tenant| host < 2 && tenant == 7).first().unwrap(),
            "tenant=7"
        );
    }

    #[test]
    fn a_key_that_the_others_lack_is_named_if_they_are_alike_and_hides_no_other_cause() {
        let random = &mut fastrand::Rng::with_seed(1);
        let (mut these, mut others) =
            (sample(random, 150, |host, _| host < 2), sample(random, 200, |_, _| true));
        for it in these.iter_mut().chain(&mut others[..4]) {
            it.values.insert("flag".into(), "on".into());
        }
        let keys = |others: &[Features]| {
            Vec::from_iter(differences(&these, others).into_iter().map(|it| it.key))
        };
        assert_eq!([keys(&others), keys(&others[4..])], [["version", "flag"]; 2]);
        others.iter_mut().for_each(|it| it.is_at_site = false);
        assert_eq!(keys(&others), ["version"]);
    }

    #[test]
    fn chance_and_small_samples_make_no_difference() {
        for seed in 0..2_000 {
            assert_eq!(found(seed, 1 + seed as usize % 60, |_, _| true), [""; 0], "{seed}");
        }
        assert_eq!(found(0, 5, |host, _| host < 2), [""; 0]);
        assert_eq!(
            differences(&sample(&mut fastrand::Rng::new(), 50, |host, _| host == 0), &[]),
            []
        );
    }

    #[test]
    fn the_exact_test_agrees_with_the_tea_tasting_lady() {
        assert!((fisher((4, 4), (0, 4)) - 1.0 / 70.0).abs() < 1e-12);
        assert!((fisher((3, 4), (1, 4)) - 17.0 / 70.0).abs() < 1e-12);
    }
}
