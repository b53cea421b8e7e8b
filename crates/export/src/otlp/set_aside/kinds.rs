//! The kinds of objects that the [schedule](super::schedule) keeps apart.

use etg_core::Tenant;

use crate::otlp::delivery::FIRST_GROUPS;
use crate::otlp::in_flight::REQUESTS_MAX;

/// An object is [recent](Turn::Recent) until it has failed so often, which takes about 40 s.
pub const RECENT_FAILURES_MAX: u32 = 8;

/// Whose traces an object has.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// This process has yet to read it.
    Unknown,
    /// Requests name no tenants, or an earlier release has joined several.
    Any,
    Tenant(Tenant),
}

/// What is known of an object's prospects.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Turn {
    /// It may have met only a bad moment. While the backend works, it takes no rest besides its own backoff. So these
    /// cost a fixed multiple of the refusals that new traces get.
    Recent,
    /// The backend has only asked to wait.
    Deferred,
    Refused,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Track {
    Usual,
    /// Its object has hung again by itself, and may occupy one of the backend's workers.
    Suspect,
    /// Its tenant has had nothing accepted lately. Each such tenant has one object on its way at most.
    Probe,
}

impl Track {
    pub const ALL: [Self; 3] = [Self::Usual, Self::Suspect, Self::Probe];

    /// How many objects it may have on their way, and how many requests those may have in flight.
    pub fn limits(self) -> (usize, usize) {
        match self {
            Self::Usual => (16, REQUESTS_MAX),
            Self::Suspect => (2, 2),
            Self::Probe => (32, 32 * FIRST_GROUPS),
        }
    }
}

/// An object that is on its way.
pub struct Sending {
    pub owner: Owner,
    pub track: Track,
    /// One that is still being read counts as full.
    pub bytes: Option<usize>,
}
