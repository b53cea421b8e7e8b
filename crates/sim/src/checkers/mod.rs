//! One named checker for each promise. Checkers see the scenario and the record, and nothing of the nodes.

mod any_world;
mod by_lines;
mod by_time;
mod cost;
mod early;
mod held;
mod held_output;
mod keeping;
mod labels;
mod lessons;
mod received;
mod receivers;
mod sampled;
mod span_metrics;
mod tenants;
mod verdict;
mod violation;

pub use self::verdict::{check, longest_wait};
pub use self::violation::Violation;
