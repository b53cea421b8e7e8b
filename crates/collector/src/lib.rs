//! The collector: indexes blocks when the planner asks, and answers assemblers' questions about them.
//!
//! It is only a cache. It keeps nothing on disk, and can answer for any block by reading it again.

mod cache;
mod limits;
mod lists;
mod lookout;
mod node;
mod pings;
mod reply;
mod wall_clock;

pub use limits::CollectorLimits;
pub use node::Collector;
