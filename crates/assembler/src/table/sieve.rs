//! What a window's search for traces that have grown looks for, and what it has found so far.

use etg_table::BlockId;

use super::rows::KeyMap;
use super::under_way::Screening;

/// Which traces get a row when they have grown.
#[derive(Clone, Copy)]
pub enum Sought {
    Released,
    /// Those that a trigger has had assembled, and that no policy has kept yet.
    Dropped,
}

/// The screenings for one window.
pub struct Sieve {
    pub under_way: Vec<Screening>,
    /// The blocks of the finished ones, in order, and those of their keys that have a record.
    pub screened: Vec<BlockId>,
    pub found: KeyMap<()>,
}

impl Sieve {
    pub fn new(under_way: Vec<Screening>) -> Self {
        Self { under_way, screened: Vec::new(), found: KeyMap::default() }
    }
}
