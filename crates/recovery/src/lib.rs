//! What an operator does about damage: a [`Repair`] uses an assembler to make damaged parts again.

mod repair;

pub use repair::{PartId, RebuildError, Repair, RepairReport};
