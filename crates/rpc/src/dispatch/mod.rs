//! Which node gets a call. This decides who does the work, and never what is output.
//!
//! [`Placement`] says which collectors can read a stream, and in what order to prefer them. [`Peers`]
//! tracks the health of nodes and makes hedged requests. [`Collectors`] puts the two together.

mod collectors;
mod copies;
mod exclusion;
mod hints;
mod lost_source;
mod peers;
mod placement;
mod strikes;

pub use self::collectors::{Collectors, Route};
pub use self::exclusion::absent_max;
pub use self::peers::{CallStatus, Patience, Peers, Witnesses};
pub use self::placement::{NodeKey, Placement, Readable, rendezvous_weight};
