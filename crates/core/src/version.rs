//! The versions of a store.
//!
//! A version covers both how objects are encoded and the rules by which a window decides, since a part that is rebuilt
//! must come out as it did the first time. Each [`Plan`](crate::Plan) names its own, so one store has windows of several.
//!
//! # Invariants
//!
//! 1. **A release reads every version from [`Version::OLDEST`] on**, and decides each window by the rules of its plan.
//! 2. **Within a version, formats grow only by what an older release may ignore**: fields of JSON objects, fields at the
//!    end of [growable](mod@crate::growable) structs, and tagged sections. Two releases can then work side by side.
//! 3. **Anything else takes a new version**, and is written only once the store's manifest has that version. So an
//!    object that is intact but cannot be decoded is damaged only if the manifest's version is a known one.
//! 4. **Only `etg upgrade` raises a store above [`Version::OLDEST_WRITTEN`].** A new version therefore changes
//!    [`Version::NEWEST`] alone, and its release can be rolled back until the operator has run that command.

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// A version of the store's formats and of the rules that decide its output.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u32);

impl Version {
    /// Its objects do not name their version. The module [`v10`](crate::v10) reads them.
    pub const V10: Self = Self(10);
    /// The first whose formats can grow.
    pub const V11: Self = Self(11);
    /// The first from which an upgrade goes one node at a time, and can be rolled back.
    pub const V12: Self = Self(12);
    /// The first to which only `etg upgrade` raises a store.
    ///
    /// - The limit on exports tells a backlog from a flood by the failures' own times.
    /// - With policies, the high half of a part's digest covers only the error traces' spans and marks.
    pub const V13: Self = Self(13);
    /// The last in which each window kept the rules of its own version.
    pub const V14: Self = Self(14);
    /// The first that covers only formats.
    pub const V15: Self = Self(15);

    /// The oldest that this release reads.
    pub const OLDEST: Self = Self::V10;
    /// The oldest that it writes. An older store is raised to this one by the first write.
    pub const OLDEST_WRITTEN: Self = Self::V15;
    /// The newest that it knows, and that of a new store.
    pub const NEWEST: Self = Self::V15;

    /// The version of new windows in a store whose manifest has this one.
    pub fn written(self) -> Self {
        self.max(Self::OLDEST_WRITTEN)
    }
}

/// The version of an object that names none.
impl Default for Version {
    fn default() -> Self {
        Self::V10
    }
}
