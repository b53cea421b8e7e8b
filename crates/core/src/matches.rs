//! How often each error rule and each sampling policy has matched.

use serde::{Deserialize, Serialize};

/// A count for each of the first `N` entries of a list in the [settings](crate::Settings), by its place in that list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
pub struct Matches<const N: usize>(pub [u64; N]);

impl<const N: usize> Matches<N> {
    /// Counts one more match of the entry at `place`.
    pub fn count(&mut self, place: usize) {
        if let Some(count) = self.0.get_mut(place) {
            *count += 1;
        }
    }

    /// The sum of these counts and `more`.
    #[must_use]
    pub fn and(self, more: Self) -> Self {
        Self(std::array::from_fn(|place| self.0[place].saturating_add(more.0[place])))
    }
}

impl<const N: usize> Default for Matches<N> {
    fn default() -> Self {
        Self([0; N])
    }
}

impl<const N: usize> From<Vec<u64>> for Matches<N> {
    fn from(counts: Vec<u64>) -> Self {
        Self(std::array::from_fn(|place| counts.get(place).copied().unwrap_or(0)))
    }
}

/// Zeros at the end are left out.
impl<const N: usize> From<Matches<N>> for Vec<u64> {
    fn from(Matches(counts): Matches<N>) -> Self {
        counts[..counts.iter().rposition(|&it| it > 0).map_or(0, |last| last + 1)].into()
    }
}
