//! The versions of a store.
//!
//! A version covers how objects are encoded, and no rules. A build has one set of rules, by which it decides every window,
//! whichever version the window's [`Plan`](crate::Plan) names. So one store has plans of several versions, and a part that
//! an older release has made may come out differently today. A repair then goes by the part's records.
//!
//! # Invariants
//!
//! 1. **A release reads every version from [`Version::OLDEST`] on**, and finishes the windows that those have left open.
//! 2. **Within a version, formats grow only by what an older release may ignore**: fields of JSON objects, fields at the
//!    end of [growable](mod@crate::growable) structs, and tagged sections.
//! 3. **Anything else takes a new version**, and is written only once the store's manifest has that version. So an
//!    object that is intact but cannot be decoded is damaged only if the manifest's version is a known one.
//! 4. **A release that changes a rule begins a version too.** Nodes that find a later version in the manifest exit, and an
//!    assembler works only once the manifest has its own. So two sets of rules never take turns on a store.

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
    /// The first whose nodes can read the segments of today's receivers.
    pub const V12: Self = Self(12);
    /// With policies, the high half of a part's digest covers only the error traces' spans and marks.
    pub const V13: Self = Self(13);
    /// The first whose policies mean what they do in the Collector.
    pub const V14: Self = Self(14);
    /// The first that covers only formats.
    pub const V15: Self = Self(15);
    /// The first that rises only once no older process is left that may still run, and whose nodes always have a secret.
    pub const V16: Self = Self(16);

    /// The oldest that this release reads.
    pub const OLDEST: Self = Self::V10;
    /// The oldest that a store can have while a receiver of this release writes to its log.
    pub const OLDEST_RECEIVING: Self = Self::V12;
    /// The newest that it knows, and that of a new store.
    pub const NEWEST: Self = Self::V16;
}

/// The version of an object that names none.
impl Default for Version {
    fn default() -> Self {
        Self::V10
    }
}
