//! Detects a surge: an interval in which a group failed significantly more often than otherwise.

use serde::Serialize;

/// The rate during a surge is at least this many times the rate outside it.
const RATIO_MIN: f64 = 3.0;
/// The minimum log-likelihood ratio of "a surge" against "one constant rate". Thousands of groups
/// and intervals are tested for each plot, so chance alone reaches about 15.
const EVIDENCE_MIN: f64 = 25.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Surge {
    pub first_slot: usize,
    pub last_slot: usize,
    pub traces: u64,
    /// The mean number of traces per slot outside the surge.
    pub usual: f64,
    pub is_ongoing: bool,
}

impl Surge {
    /// Models the counts as Poisson, with one rate inside an interval and another outside, and
    /// picks the interval with the highest likelihood. An interval that starts at the first slot is
    /// not reported, because it means that the rate fell, or that the streams had only just
    /// started.
    pub fn find(counts: &[u32], slot_seconds: usize) -> Option<Self> {
        let (slots, all) = (counts.len() as f64, counts.iter().map(|&n| f64::from(n)).sum::<f64>());
        if all * slots.ln() < EVIDENCE_MIN {
            return None;
        }
        // The newest slots are still filling, and only fast clocks have reached the last seconds.
        let unsettled_slots = 2 + 3 / slot_seconds;
        let likelihood = |n: f64, slots: f64| if n > 0.0 { n * (n / slots).ln() } else { 0.0 };
        let (mut best, mut best_evidence) = (None, EVIDENCE_MIN + likelihood(all, slots));
        for first_slot in (0..counts.len()).filter(|&slot| counts[slot] > 0) {
            let mut inside = 0.0;
            for (last_slot, &count) in counts.iter().enumerate().skip(first_slot) {
                inside += f64::from(count);
                let length = (last_slot + 1 - first_slot) as f64;
                let (outside, rest) = (all - inside, slots - length);
                if count == 0 || rest == 0.0 || inside * rest < RATIO_MIN * outside * length {
                    continue;
                }
                let evidence = likelihood(inside, length) + likelihood(outside, rest);
                if evidence > best_evidence {
                    let is_ongoing = last_slot + 1 + unsettled_slots >= counts.len();
                    let (traces, usual) = (inside as u64, outside / rest);
                    best = Some(Self { first_slot, last_slot, traces, usual, is_ongoing });
                    best_evidence = evidence;
                }
            }
        }
        // If the first and the last slots are only partly filled, a steady group looks like a
        // surge.
        let is_steady = |surge: &Self| surge.first_slot < unsettled_slots && surge.is_ongoing;
        best.filter(|surge| surge.first_slot > 0 && !is_steady(surge))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(runs: &[(u32, usize)]) -> Option<(usize, usize, bool)> {
        let counts: Vec<_> = runs.iter().flat_map(|&(count, slots)| vec![count; slots]).collect();
        Surge::find(&counts, 10).map(|surge| (surge.first_slot, surge.last_slot, surge.is_ongoing))
    }

    #[test]
    fn a_rise_is_found_with_its_start_and_end() {
        assert_eq!(find(&[(2, 60), (400, 20), (90, 1)]), Some((60, 80, true)));
        assert_eq!(find(&[(0, 30), (50, 5), (0, 30)]), Some((30, 34, false)));
        assert_eq!(find(&[(1, 3), (900, 87)]), Some((3, 89, true)));
    }

    #[test]
    fn steady_rare_and_falling_groups_are_no_surge() {
        assert_eq!(find(&[(30, 1), (5_000, 60), (10, 1)]), None);
        assert_eq!(find(&[(0, 80), (3, 1)]), None);
        assert_eq!(find(&[(500, 20), (3, 60)]), None);
        assert_eq!(find(&[(1_000, 40), (2_000, 40)]), None);
        assert_eq!(find(&[]), None);
    }

    #[test]
    fn chance_makes_no_surge_in_thousands_of_groups() {
        let mut random = fastrand::Rng::with_seed(1);
        for group in 0..5_000 {
            let mut counts = [0; 120];
            (0..group % 1_000).for_each(|_| counts[random.usize(..120)] += 1);
            assert_eq!(Surge::find(&counts, 10), None, "{counts:?}");
        }
    }
}
