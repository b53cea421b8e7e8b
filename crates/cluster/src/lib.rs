//! The nodes, and how they work together.
//!
//! - A [`Collector`] is a cache in front of the streams. It does nothing unasked, and can answer
//!   for any block by reading it again.
//! - An [`Assembler`] turns a plan into a part: it asks collectors for error IDs, pulls the spans
//!   of those traces, sorts them and writes them to the store.
//! - One assembler at a time also plans: it has collectors scan what is new, records a plan when a
//!   window can close, and hands the window's shards to the assemblers.
//!
//! `dispatch` chooses the node for each call, `plausible` checks what comes back, and the `board`
//! shows the planner's [`Progress`] to those who watch.
//!
//! Nodes see each other only as [`Node`]s. [`grpc`] puts that on sockets, and a simulation can put
//! it on anything. To keep that deterministic, nothing outside [`grpc`] spawns a task, and time is
//! tokio's alone.

mod assembler;
mod board;
mod collector;
mod dispatch;
#[allow(clippy::disallowed_methods, reason = "sockets are not simulated")]
pub mod grpc;
mod planner;
mod plausible;
pub mod protocol;
mod pulse;
mod throttle;

pub use assembler::{Assembler, AssemblerLimits, Offsets};
pub use board::{Failure, OpenWindow, Progress, StreamProgress};
pub use collector::{Collector, CollectorLimits};
pub use dispatch::{Placement, Readable};
pub use planner::{Halt, Pace, Planner, Retention};
pub use protocol::{CallError, Node};

/// The smallest memory budget that a node can keep to.
pub const MEMORY_BYTES_MIN: u64 = 64 << 20;

/// What a budget leaves for data, after the program itself, its connections and messages on their
/// way, and the allocator's waste.
fn data_bytes(memory_bytes: u64) -> usize {
    assert!(memory_bytes >= MEMORY_BYTES_MIN, "the budget is too small to keep");
    ((memory_bytes - (32 << 20)) / 4 * 3) as usize
}
