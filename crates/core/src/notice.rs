//! What a receiver notes in the log of requests about the connections of its senders.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Tells a connection to a receiver from all others, almost surely.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct ConnectionId(pub u32);

impl ConnectionId {
    /// That of a record which is not in a log of requests, or was written before connections were noted.
    pub const UNKNOWN: Self = Self(0);
}

/// A hash of an OTLP resource, which usually stands for one process that makes spans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ResourceId(pub u32);

/// A hash of the address of a [forwarder](ForwarderLink). Unlike its connection, that outlasts a receiver's restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SenderAddress(pub u32);

impl SenderAddress {
    /// Every receiver derives the same from one `address`.
    pub fn of(address: IpAddr) -> Self {
        let bits = match address {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            IpAddr::V6(address) => address,
        };
        Self(xxh3_64(&bits.octets()) as u32)
    }
}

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
    /// A fact about a sender's progress. Only stores from version 15 on have these.
    Sender(SenderFact),
}

/// What a sender is followed by. Nothing in a request names its sender, so each request counts for both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SenderId {
    /// A connection. This recognises a gateway, whose requests begin with ever different resources.
    Connection(ConnectionId),
    /// A request's first resource. This recognises a sender behind a proxy, and one that has moved to another receiver.
    Resource(ResourceId),
}

/// What a receiver has seen of a sender's progress, whatever the cause. The planner's module `senders` draws the conclusions.
///
/// The *age* of a request is by how many milliseconds the receiver's wall clock is ahead of the end of its newest span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SenderFact {
    /// The sender keeps delivering requests of this age. This is repeated every [`Self::STEADY_EVERY_MILLIS`].
    Steady(SenderId, i64),
    /// The sender has gone on to older spans, as after a step of its clock. Its usual age no longer holds.
    Rewound(SenderId),
    /// The sender's requests are over [`Self::LATE_MILLIS_MIN`] older than usual, or than zero if the receiver knows no usual age.
    Late {
        /// The sender.
        sender: SenderId,
        /// The age of its requests.
        age_millis: i64,
        /// The usual time between its last requests.
        gap_millis: u32,
    },
    /// Nothing has got through on a connection for so many milliseconds. An idle connection that answers probes is not silent.
    Silent {
        /// The connection.
        connection: ConnectionId,
        /// The first resource in the last request that it has delivered.
        resource: ResourceId,
        /// How long ago the silence began.
        millis: u32,
    },
    /// A connection gets through again, after a silence of so many milliseconds.
    Reachable(ConnectionId, u32),
    /// Some sender may have been held up for so many milliseconds, and the receiver cannot follow it.
    Unfollowed(u32),
    /// A span has come that ended after the log was made, and well before this receiver started.
    Predates {
        /// When the log was made, in milliseconds on a wall clock.
        log_made_at: u64,
        /// When the span ended, on its host's clock.
        ended_at: u64,
    },
    /// A Collector has delivered over HTTP, where it lets a try hang for 30 s by default. This is repeated like a delivery.
    LongTimeout,
    /// More resources come than the receiver can note. This is repeated like a delivery.
    TooManyResources,
    /// More connections deliver than the receiver can follow, so any of them may be steady. This is repeated like a delivery.
    TooManyConnections,
    /// An SDK's connection is silent. This stands in for [`Self::Silent`], and is repeated whenever the silence has doubled in length.
    SdkSilent {
        /// The only resource that the connection has delivered.
        resource: ResourceId,
        /// How long ago the silence began.
        millis: u32,
        /// Whether the connection is so new that traces under way may have spans from an earlier one.
        is_new: bool,
    },
    /// A Collector has delivered a request that begins with this resource. Version 15 has this and the next in place of [`Self::Forwarded`].
    Collector(SenderAddress, ResourceId),
    /// The same for one connection that has been open for that long. This tells apart the Collectors that share an address.
    CollectorConnection(SenderAddress, ConnectionId, ResourceId),
    /// A forwarder has closed a connection of its own accord, as it does when it exits.
    CollectorClosed(SenderAddress, ConnectionId),
    /// A forwarder has delivered a request. That is noted every [`Self::COLLECTOR_EVERY_MILLIS`] for its address and for its connection.
    /// Only stores from version 16 on have this fact and the following ones.
    Forwarded {
        /// Where it has come from.
        link: ForwarderLink,
        /// The request's first resource.
        resource: ResourceId,
        /// The request's age.
        age_millis: u32,
        /// Whether it is the first to be noted on that connection.
        is_first: bool,
    },
    /// A forwarder's connection has been silent for so many milliseconds. This stands in for [`Self::Silent`].
    ForwarderSilent {
        /// The connection.
        link: ForwarderLink,
        /// The first resource in the last request that it has delivered.
        resource: ResourceId,
        /// How long ago the silence began.
        millis: u32,
    },
    /// The other end has closed such a connection without an answer. That may have been a balancer.
    Reset {
        /// The connection.
        connection: ConnectionId,
        /// The length of its silence.
        millis: u32,
        /// Whether not even the other end's kernel had answered until then.
        was_cut_off: bool,
    },
    /// The receiver has asked a forwarder to reconnect, or is closing its connection.
    Dismissed(SenderAddress, ConnectionId),
    /// A forwarder has given an upload up after so many milliseconds, and will try it again.
    CutShort(SenderAddress, u32),
    /// A forwarder's request was refused for good, so its spans are lost.
    Rejected(SenderAddress),
    /// The age of some sender's requests has moved as only that of a queue does.
    Behind {
        /// The length of that queue.
        millis: u32,
        /// The time between its last requests.
        gap_millis: u32,
    },
    /// A Collector's connection has ended, and the Collector had no part in that.
    Broken(SenderAddress, ConnectionId),
    /// The receiver was holding time back by so many milliseconds for senders' queues, when it noted the [`Self::Late`] and
    /// [`Self::Behind`] that follow.
    HeldBack(u32),
}

/// A connection of a *forwarder*, which is a sender that calls itself a Collector, or that is no SDK and carries several resources.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwarderLink {
    /// The address at its other end.
    pub address: SenderAddress,
    /// Its ID.
    pub connection: ConnectionId,
    /// Its lowest recent resource. The connections of one gateway agree on that.
    pub lowest: ResourceId,
    /// Whether it is a Collector's in HTTP/2, which has no other connection to this receiver.
    pub is_sole: bool,
    /// Whether that address also checks the receiver's health, as that of a load balancer does.
    pub is_balancer: bool,
}

impl SenderFact {
    /// While a sender stays steady, that is noted this often.
    pub const STEADY_EVERY_MILLIS: u64 = 30_000;
    /// A sender counts as steady for this long after that was noted, which covers the time in which another receiver gets to know it.
    pub const STEADY_FOR_MILLIS: u64 = Self::STEADY_EVERY_MILLIS + 15_000;
    /// While a forwarder delivers, that is noted this often.
    pub const COLLECTOR_EVERY_MILLIS: u64 = 2_000;
    /// An SDK that has spans exports every 5 s. A sender that pauses for longer than this is not steady.
    pub const PAUSE_MILLIS_MAX: u64 = 7_500;
    /// A sender is steady once it has delivered for this long.
    pub const STEADY_MILLIS_MIN: u64 = 8_000;
    /// An SDK holds a span for up to 5 s. A request that is older than usual by more than this has waited elsewhere.
    pub const LATE_MILLIS_MIN: i64 = 5_500;
    /// A forwarder that has been away for over 5 s returns with a request of at least this age.
    pub const HELD_MILLIS_MIN: u32 = 2_500;

    /// What a store of version 15 can be told in place of this.
    pub fn in_version_15(self) -> Vec<Self> {
        match self {
            Self::Forwarded {
                link: ForwarderLink { address, connection, .. },
                resource,
                is_first,
                ..
            } => {
                let lasting = Self::CollectorConnection(address, connection, resource);
                [Self::Collector(address, resource)]
                    .into_iter()
                    .chain((!is_first).then_some(lasting))
                    .collect()
            }
            Self::ForwarderSilent { link, resource, millis } => {
                vec![Self::Silent { connection: link.connection, resource, millis }]
            }
            Self::Reset { connection, millis, .. } => vec![Self::Reachable(connection, millis)],
            Self::Dismissed(..)
            | Self::Broken(..)
            | Self::CutShort(..)
            | Self::Rejected(_)
            | Self::HeldBack(_)
            | Self::Behind { .. } => Vec::new(),
            fact => vec![fact],
        }
    }
}

impl Notice {
    /// While a resource keeps coming, it is noted this often.
    pub const REPEATED_AFTER_MILLIS: u64 = 10_000;
}
