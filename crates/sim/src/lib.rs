//! Runs the real collectors, assemblers, planners and store code on one thread, with a simulated
//! clock, network, bucket and streams. Everything follows from a seed, so a failure repeats.
//!
//! - A [`Scenario`] is plain data: a [`World`] of growing streams, a [`Layout`] of nodes and their
//!   limits, and [`Episode`]s of [`Fault`]s. A [`Trap`] adds a fault at an exact [`Moment`].
//! - [`run()`] plays it, while a follower reads the output, and returns a [`Record`].
//! - [`check`] holds the record against each promise.
//! - Seeds from [`TIMED_SEEDS`] on have a reach in time or a lookback, and checkers of their own.
//!   From [`RETAINED_SEEDS`] on there is retention too.
//!
//! ```
//! let scenario = etg_sim::Scenario::draw(7);
//! let record = etg_sim::run(&scenario);
//! assert_eq!(etg_sim::check(&scenario, &record), Ok(()));
//! ```
//!
//! `cargo run -p etg-sim -- --seeds 100000` tries many seeds, and `--seed N` tells the story of one.
//! Leave out `--release`, where a panic aborts before its seed is printed and overflow goes unseen.
//! The script `plant-bugs` shows that the checkers can fail, and [`fuzz`] has the fuzz targets.

mod bucket;
mod checkers;
mod copies;
mod fault;
pub mod fuzz;
mod network;
mod process;
mod retention;
mod run;
mod scenario;
mod sim;
mod timed;
mod world;

pub use checkers::{Violation, check, check_seed, longest_wait};
pub use fault::{Episode, Fault, Host, Moment, Operation, Step, Trap};
pub use retention::{Deletions, RETAINED_SEEDS};
pub use run::{Record, run};
pub use scenario::{Layout, Scenario, Weather};
pub use timed::TIMED_SEEDS;
pub use world::World;

/// One of `choices`.
fn pick<T: Clone>(rng: &mut fastrand::Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())].clone()
}

/// True in `percent` of 100 cases.
fn chance(rng: &mut fastrand::Rng, percent: u32) -> bool {
    rng.u32(..100) < percent
}

fn millis(millis: u64) -> std::time::Duration {
    std::time::Duration::from_millis(millis)
}
