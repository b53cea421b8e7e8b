//! Which node gets a call. It decides who does the work, never what is output.
//!
//! [`Collectors`] has a method for each question to a collector. [`Placement`] says whom to ask
//! first, and [`Peers`] asks the next when that one is late. `holders` remembers who stood in.

mod collectors;
mod holders;
mod peers;
mod placement;
mod stagger;

pub use self::collectors::{Collectors, ScanOrder};
pub use self::peers::{Handover, Peers};
pub use self::placement::{Placement, Readable};
