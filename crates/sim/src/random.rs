//! Small helpers for drawing at random and for writing durations.

use std::time::Duration;

use fastrand::Rng;

/// One of `choices`, each with the same probability.
pub fn pick<T: Clone>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())].clone()
}

/// True in `percent` of 100 cases.
pub fn chance(rng: &mut Rng, percent: u32) -> bool {
    rng.u32(..100) < percent
}

/// A duration of so many milliseconds.
pub const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}
