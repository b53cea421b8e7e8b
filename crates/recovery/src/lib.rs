//! What an operator does about damage: a [`Repair`] uses an assembler to make damaged parts again.

mod older_rules;
mod repair;

pub use repair::{PartId, RebuildError, Repair, RepairReport};
