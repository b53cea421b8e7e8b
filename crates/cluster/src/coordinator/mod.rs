//! The coordinator: the part of an assembler that drives the planner, while this node is the leader.
//!
//! `leadership` decides which node that is, and `driver` performs the planner's actions. The leader
//! also deletes old windows (`retention`), and logs what traces are waiting for (`wait_log`).

mod driver;
mod halt;
mod leadership;
mod retention;
mod wait_log;

pub use self::halt::Halt;
pub use self::leadership::Coordinator;
pub use self::retention::Retention;
