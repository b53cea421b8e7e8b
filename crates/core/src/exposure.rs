//! Which traces wait for one sender, and not for all.
//!
//! A span has come by two [routes](Route): its connection, and its resource at its receiver's slot. A row remembers the routes of
//! its spans. If a route fails, the plans have an [`Exposure`] for it, and the traces under way that have a span from it are *exposed*. They are
//! held until the exposure ends. All other traces go on, unless [`Route::ALL`] has an exposure too.
//!
//! # Invariants
//!
//! 1. **An exposure only ever adds a wait or a mark.** No other rule relies on it, so evidence that is missing costs no trace that is
//!    whole without it.
//! 2. **It applies only to a trace whose reach had not run out when it began.** So a route that keeps failing cannot hold a
//!    trace for ever.
//! 3. **A trace that is released while it is exposed is marked**, as when its hold has run out.
//!
//! For example, with a reach of 6 s, a trace has its error at 100 s. Its sender's link is cut at 101 s, and the next span is stuck. At 102.4 s the
//! receiver notes that the connection is silent. At 109 s it answers again. The sender may have timed out in those 8 s, and then rests
//! for up to 19.5 s. So the trace is held until a reach after that, at 134.5 s, and it is marked as an SDK may have dropped the span.

use std::ops::Range;

use etg_stream::{LogicalTime, StreamId};
use serde::{Deserialize, Serialize};

use crate::{ConnectionId, ResourceId};

/// A way by which spans come. Two that share a number only make each other's traces wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Route(u32);

impl Route {
    /// That of every span. Plans before version 14 have no exposure for it.
    pub const ALL: Self = Self(ConnectionId::UNKNOWN.0);

    /// That of all spans on `connection`.
    pub fn of_connection(connection: ConnectionId) -> Self {
        Self(connection.0)
    }

    /// That of the spans of `resource` that the receiver of `slot` has taken.
    pub fn of_resource(resource: ResourceId, slot: StreamId) -> Self {
        Self(resource.0 ^ (slot.0 + 1).wrapping_mul(0x9e37_79b9))
    }
}

/// A time in which the spans of one route may be held up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exposure {
    /// The route.
    pub route: Route,
    /// From the route's failure, until its sender has caught up or is given up.
    pub during: Range<LogicalTime>,
    /// The resource by which its sender is recognised elsewhere.
    pub resource: ResourceId,
    /// What has failed. For a connection, it is set only until its sender is heard again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failed: Option<Failed>,
    /// Whether the sender may have dropped spans, so that the traces are marked.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_lossy: bool,
    /// Whether its resource had ceased to come before its receiver failed, so that the sender has probably exited. Only from version 14 on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub had_ceased: bool,
}

/// What has failed on a [`Route`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failed {
    /// The connection, to the receiver of this slot, has stopped answering.
    Connection(StreamId),
    /// A request on such a connection was cut off.
    Request(StreamId),
    /// The receiver of this slot.
    Receiver(StreamId),
    /// A receiver, but its sender has been heard since, and is catching up.
    FormerReceiver,
    /// This route and others, for which the plan has no room. Only from version 14 on.
    Many,
}

/// Many exposures that differ only in their routes and resources, in a fifth of the room. Plans before version 14 have none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExposureGroup {
    /// One of them.
    pub like: Exposure,
    /// The route and the resource of each, in order.
    pub members: Vec<(Route, ResourceId)>,
}

impl ExposureGroup {
    /// Each of its exposures.
    pub fn iter(&self) -> impl Iterator<Item = Exposure> {
        self.members.iter().map(|&(route, resource)| Exposure {
            route,
            resource,
            ..self.like.clone()
        })
    }
}

/// All that bear on a window.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exposures {
    /// All that are in no group, in the order of their routes.
    all: Vec<Exposure>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    groups: Vec<ExposureGroup>,
    /// From the first start to the last end of those that are due to a receiver.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stuck: Option<Range<LogicalTime>>,
}

impl Exposures {
    /// Collects exposures that come in any order.
    pub fn new(mut all: Vec<Exposure>, groups: Vec<ExposureGroup>) -> Self {
        all.sort_by_key(|it| it.route);
        let stuck = all
            .iter()
            .chain(groups.iter().map(|it| &it.like))
            .filter(|it| matches!(it.failed, Some(Failed::Receiver(_) | Failed::FormerReceiver)));
        let stuck =
            stuck.map(|it| it.during.clone()).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        Self { all, groups, stuck }
    }

    /// Each exposure, whether or not it is in a group.
    pub fn iter(&self) -> impl Iterator<Item = Exposure> {
        self.all.iter().cloned().chain(self.groups.iter().flat_map(ExposureGroup::iter))
    }

    /// Routes that are high, among them one of each exposure or group that has any. All above a route that `is_high` must be so too.
    pub fn high_routes(
        &self,
        is_high: impl Fn(Route) -> bool + Copy,
    ) -> impl Iterator<Item = &Route> {
        let singles = self.all.iter().rev().map(|it| &it.route).take_while(move |&&it| is_high(it));
        let highest = self.groups.iter().filter_map(|it| Some(&it.members.last()?.0));
        singles.chain(highest.filter(move |&&it| is_high(it)))
    }

    /// When a hold runs out that would otherwise `end` at this time. None does while a sender may be stuck at a failed receiver,
    /// since that sender may have the awaited span of any trace. A single connection's fault prolongs no hold.
    pub fn hold_limit(&self, end: LogicalTime) -> LogicalTime {
        self.stuck.as_ref().filter(|it| it.start < end).map_or(end, |it| it.end.max(end))
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.all.is_empty() && self.groups.is_empty()
    }

    /// Those that apply to a trace which has spans from these `routes`, and was `under_way` from its first span until a reach after its last.
    pub fn of_trace<'a>(
        &'a self,
        routes: &'a [Route],
        under_way: Range<LogicalTime>,
    ) -> impl Iterator<Item = &'a Exposure> {
        let of_route = |&route: &Route| {
            let from = self.all.partition_point(|it| it.route < route);
            self.all[from..].iter().take_while(move |it| it.route == route)
        };
        let all = routes.iter().chain([&Route::ALL]).flat_map(of_route);
        let Range { start, end } = under_way;
        let overlaps = move |it: &Exposure| it.during.start < end && start < it.during.end;
        let groups = self.groups.iter().filter(move |ExposureGroup { like, members }| {
            overlaps(like)
                && routes.iter().any(|route| members.binary_search_by_key(route, |it| it.0).is_ok())
        });
        all.filter(move |it| overlaps(it)).chain(groups.map(|it| &it.like))
    }
}
