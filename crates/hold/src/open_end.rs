//! A span that a trace lacks, in words for people.

use std::fmt;

use crate::outline::ExitKind;
use crate::span::SpanId;

/// A span that is awaited, described by the span that gives it away.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OpenEnd {
    /// A span that others name as their parent. It is still running, or its export is delayed.
    Parent {
        /// The missing span.
        parent: SpanId,
    },
    /// The server span of a call whose caller stopped waiting, or whose peer usually sends one.
    Callee {
        /// The client span.
        call: SpanId,
        /// The callee, by a name that [`open_ends`](crate::open_ends()) accepts as a silent peer.
        peer: Option<String>,
    },
    /// The server span of a further attempt of a call that has timed out, although one of its attempts has a server span.
    Attempt {
        /// The client span, or the server span of a proxy.
        call: SpanId,
        /// The callee, which does send spans.
        peer: Option<String>,
    },
    /// The server span of the upstream for which a proxy has stopped waiting, or that usually sends one.
    Upstream {
        /// The proxy's server span.
        request: SpanId,
    },
    /// The consumer of a message.
    Consumer {
        /// The producer span.
        producer: SpanId,
        /// The queue, by a name that [`open_ends`](crate::open_ends()) accepts as a silent peer.
        peer: Option<String>,
    },
    /// A child that earlier traces have shown to come long after spans like its parent.
    FollowUp {
        /// The span that has handed the work over.
        announcer: SpanId,
        /// The name of that span.
        name: Option<String>,
    },
}

impl OpenEnd {
    /// The end of the span with this `id`, which is an exit of this `kind`. It has no names.
    pub(crate) fn of_exit(id: SpanId, kind: ExitKind) -> Self {
        match kind {
            ExitKind::Abandoned | ExitKind::Replied => Self::Callee { call: id, peer: None },
            ExitKind::Message => Self::Consumer { producer: id, peer: None },
            ExitKind::GaveUp | ExitKind::ProxyGaveUp | ExitKind::Forwarded => {
                Self::Upstream { request: id }
            }
            ExitKind::HandedOver => Self::FollowUp { announcer: id, name: None },
        }
    }

    /// Takes out the name that it has from a span, unless that `is_fit`.
    pub fn forget_name_unless(&mut self, is_fit: impl Fn(&str) -> bool) {
        if let Self::Callee { peer: name, .. }
        | Self::Attempt { peer: name, .. }
        | Self::Consumer { peer: name, .. }
        | Self::FollowUp { name, .. } = self
        {
            name.take_if(|it| !is_fit(it));
        }
    }

    /// The ID of the missing parent, or else of the span that announces the missing one.
    pub fn span(&self) -> SpanId {
        match *self {
            Self::Parent { parent: id }
            | Self::Callee { call: id, .. }
            | Self::Attempt { call: id, .. }
            | Self::Upstream { request: id }
            | Self::Consumer { producer: id, .. }
            | Self::FollowUp { announcer: id, .. } => id,
        }
    }
}

/// Names the awaited span for an operator, as in "the server span of a call to bank:443".
impl fmt::Display for OpenEnd {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Parent { parent } => write!(f, "the parent span {parent}"),
            Self::Callee { peer: Some(peer), .. } => {
                write!(f, "the server span of a call to {peer}")
            }
            Self::Callee { call, .. } => write!(f, "the server span of the call {call}"),
            Self::Attempt { peer: Some(peer), .. } => {
                write!(f, "any further attempt of a call to {peer} that timed out")
            }
            Self::Attempt { call, .. } => {
                write!(f, "any further attempt of the call {call}, which timed out")
            }
            Self::Upstream { request } => write!(f, "the server span behind the request {request}"),
            Self::Consumer { peer: Some(peer), .. } => {
                write!(f, "the consumer of a message to {peer}")
            }
            Self::Consumer { producer, .. } => write!(f, "the consumer of the message {producer}"),
            Self::FollowUp { name: Some(name), .. } => write!(f, "the span that follows {name}"),
            Self::FollowUp { announcer, .. } => write!(f, "the span that follows {announcer}"),
        }
    }
}
