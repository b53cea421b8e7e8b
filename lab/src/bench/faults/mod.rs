//! Scenarios in which something fails under load.
//!
//! Each lets the sale run for a moment, strikes, and lets it run on. `table` lists them. Their
//! scripts are in `nodes` (signals), `cuts` (the network) and `surroundings` (streams, store and
//! processor), and what these check beyond answer, wait and memory is in `checks`.

mod checks;
mod cuts;
mod nodes;
mod surroundings;
mod table;

use std::time::Duration;

pub use self::nodes::rerun_after;
pub use self::table::{FAULTS, SOAK};
/// The healthy time before a fault.
const LEAD: Duration = Duration::from_secs(2);
