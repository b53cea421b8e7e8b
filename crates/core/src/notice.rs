//! What a receiver notes in the log of requests about the connections of its senders.

use serde::{Deserialize, Serialize};

/// Tells a connection to a receiver from all others, almost surely.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionId(pub u32);

impl ConnectionId {
    /// That of a record which is not in a log of requests, or was written before connections were noted.
    pub const UNKNOWN: Self = Self(0);
}

/// A hash of an OTLP resource, which usually stands for one process that makes spans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ResourceId(pub u32);

/// One fact that a segment of the log has beside its requests. The planner makes [exposures](crate::Exposures) of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// A request has this resource. A receiver says so at most once in [`Self::REPEATED_AFTER_MILLIS`].
    Delivered(ResourceId),
    /// The first request on a connection begins with this resource.
    Opened(ConnectionId, ResourceId),
    /// A connection has stopped answering, or a request on it was cut off. After a long failure this is repeated just before the answer.
    Failed {
        /// The connection.
        connection: ConnectionId,
        /// The first resource in the last request that it has delivered.
        resource: ResourceId,
        /// How long ago that began.
        millis: u32,
        /// Whether a request is known to have failed.
        is_broken: bool,
    },
    /// A connection that had failed answers again, if only to say that it is closed.
    Answered(ConnectionId),
    /// The last request with this resource came so many milliseconds ago, which was too soon after another to be noted then.
    LastDelivered(ResourceId, u32),
}

impl Notice {
    /// While a resource keeps coming, it is noted this often.
    pub const REPEATED_AFTER_MILLIS: u64 = 10_000;
}
