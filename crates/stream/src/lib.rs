//! Places in streams, and the engine's time.
//!
//! A [`Cursor`] is a place in one stream. A [`Cut`] says where all streams ended at one [`LogicalTime`].

mod partitions;
mod real_time;
mod stream;
mod time;

pub use partitions::Partitions;
pub use real_time::RealTime;
pub use stream::{Cursor, Framing, Interval, Offset, Position, Positions, StreamEnd, StreamId};
pub use time::{BootTime, Cut, LogicalTime, Moment, Stops};
