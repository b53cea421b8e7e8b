//! What an operator does about damage: a [`Repair`] uses an assembler to make damaged parts again.

mod older_rules;
mod rebuild_error;
mod repair;

pub use rebuild_error::RebuildError;
pub use repair::{PartId, Repair, RepairReport};
