//! What the rule needs to know about one span.

use std::cmp::Ordering;
use std::fmt;
use std::time::Duration;

use etg_core::{Awaited, Signature};

use crate::conventions::{Conventions, Outcome};

/// A callee that is found unavailable only after this long has rather timed out at a proxy.
const SLOW_FAILURE: Duration = Duration::from_secs(5);
/// A proxy's status or message that speaks of a timeout is believed after this long. Sooner, it rather repeats an
/// earlier failure, as gRPC's channels and circuit breakers do.
const TIMEOUT_MIN: Duration = Duration::from_millis(10);

/// A span's ID, which is unique within its trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct SpanId(pub [u8; 8]);

/// The order of the bytes., compared as one number.
impl Ord for SpanId {
    fn cmp(&self, other: &Self) -> Ordering {
        u64::from_be_bytes(self.0).cmp(&u64::from_be_bytes(other.0))
    }
}

impl PartialOrd for SpanId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl SpanId {
    /// OpenTelemetry defines an ID of zeros as invalid.
    pub(crate) const INVALID: Self = Self([0; 8]);
}

impl fmt::Display for SpanId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", u64::from_be_bytes(self.0))
    }
}

/// OpenTelemetry's kinds of span. An unspecified kind counts as internal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpanKind {
    /// Work within a process.
    Internal,
    /// The handling of a remote call.
    Server,
    /// A remote call.
    Client,
    /// The sending of a message or the queuing of a job.
    Producer,
    /// The handling of a message or a job.
    Consumer,
}

/// How a span has ended, as far as that bears on a further attempt.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub(crate) enum Reply {
    /// It reports no failure, no exception and no redirection, and has a status if its protocol has one.
    Success,
    /// It blames the request, as with a 404, so that nobody would send that again.
    Refusal,
    /// Anything else, after which a caller may try again.
    Failure,
}

/// What the rule needs to know about one span.
#[derive(Clone, Debug)]
pub struct SpanFacts<'a> {
    /// The span's ID.
    pub id: SpanId,
    /// Its parent's ID. A root has none, which OTLP writes as empty and some SDKs as zeros.
    pub parent: Option<SpanId>,
    /// Its kind.
    pub kind: SpanKind,
    /// OTLP's field `flags`, which older SDKs leave at zero.
    pub flags: u32,
    /// Whether its status is `ERROR`, or its attribute `error` is true.
    pub is_error: bool,
    /// From its start to its end, or zero if its host's clock was set back in between. It is decades if its start is missing.
    pub duration: Duration,
    /// When it began, on its host's clock.
    pub start_nanos: u64,
    /// Whether it links to any span.
    pub has_links: bool,
    /// The spans of its own trace to which it links, if it is a consumer.
    pub(crate) linked_in_trace: Vec<SpanId>,
    /// It is an entry span with an exception among its events.
    pub(crate) has_exception: bool,
    /// The name of its service, if it was decoded [with its resource](Self::of_item).
    pub(crate) service: Option<Vec<u8>>,
    /// What its name and its attributes say.
    pub(crate) conventions: Conventions<'a>,
}

impl SpanFacts<'_> {
    /// Whether the span receives or processes messages. Only the links of such a span show that a
    /// message was consumed: a batch's `send` span links to its messages too.
    pub fn is_consumer(&self) -> bool {
        self.kind == SpanKind::Consumer || self.conventions.takes_messages()
    }

    /// Whether the trace entered a process with this span, as far as the span tells.
    pub(crate) fn is_entry(&self) -> bool {
        // OTLP's SPAN_FLAGS_CONTEXT_HAS_IS_REMOTE_MASK and SPAN_FLAGS_CONTEXT_IS_REMOTE_MASK.
        const PARENT_IS_REMOTE: u32 = 0x100 | 0x200;
        // The flags can only add entries. SDKs also report a local parent for a context that the
        // application has rebuilt from a message by hand.
        self.kind == SpanKind::Server
            || self.is_consumer()
            || self.flags & PARENT_IS_REMOTE == PARENT_IS_REMOTE
    }

    /// Whether this is a call whose caller stopped waiting, so that its callee may still be at work.
    pub(crate) fn is_abandoned_call(&self, duration_min: Duration) -> bool {
        let may_have_been_sent = self.duration >= duration_min;
        self.kind == SpanKind::Client
            && match self.conventions.outcome() {
                Outcome::Settled | Outcome::Unsent => false,
                Outcome::Abandoned => true,
                Outcome::Unanswered if self.conventions.ending.has_proxy_status() => {
                    self.may_have_timed_out(duration_min)
                }
                // The conventions do not count a cancellation by the caller as an error.
                Outcome::Unanswered => may_have_been_sent,
                Outcome::Unavailable => {
                    let Conventions { ending, status_message, .. } = &self.conventions;
                    let is_slow = self.duration >= SLOW_FAILURE;
                    self.may_have_timed_out(duration_min)
                        && (is_slow || ending.is_unavailable_by_timeout(status_message))
                }
                Outcome::Unknown => may_have_been_sent && self.is_error,
            }
    }

    /// Whether it lasted long enough for a timeout that it reports.
    fn may_have_timed_out(&self, duration_min: Duration) -> bool {
        self.duration >= duration_min || self.duration >= TIMEOUT_MIN
    }

    /// Whether this is a server span that has stopped waiting for an upstream, if it had one. An application's span says
    /// `DEADLINE_EXCEEDED` or `CANCELLED` of its own work, so only a proxy's words and the HTTP status count.
    pub(crate) fn has_given_up(&self, duration_min: Duration) -> bool {
        let ending = &self.conventions.ending;
        self.kind == SpanKind::Server
            && (ending.is_abandoned_by_proxy()
                || ending.has_proxy_status() && self.may_have_timed_out(duration_min))
    }

    /// Whether this is the server span of a proxy that has passed its upstream's reply on, or may have.
    pub(crate) fn has_forwarded(&self) -> bool {
        let Conventions { ending, .. } = &self.conventions;
        self.kind == SpanKind::Server
            && !self.conventions.upstream().is_empty()
            && (!ending.has_proxy_note() && self.conventions.has_reply(self.is_error)
                || self.may_have_been_intercepted())
    }

    /// Whether this request has failed in a way that leaves open if it has reached its callee. A 503 may come from the callee or from
    /// a load balancer, and either of them may break a connection. A failure without any status that comes at once is taken to be
    /// the caller's own, such as that of a circuit breaker, unless its words show a connection.
    pub(crate) fn may_have_been_intercepted(&self) -> bool {
        let ending = &self.conventions.ending;
        match self.conventions.outcome() {
            Outcome::Settled | Outcome::Unsent | Outcome::Abandoned => false,
            Outcome::Unavailable => true,
            Outcome::Unanswered | Outcome::Unknown => {
                ending.has_proxy_status()
                    || self.is_error
                        && !self.conventions.has_reply(self.is_error)
                        && (self.duration >= TIMEOUT_MIN || ending.may_have_connected())
            }
        }
    }

    /// How it has ended, for a caller that may try again. A handler that panics may leave an exception and no status.
    pub(crate) fn reply(&self) -> Reply {
        let conventions = &self.conventions;
        if conventions.ending.is_refusal()
            && !matches!(conventions.ending.http_status(), Some(408 | 429))
        {
            Reply::Refusal
        } else if self.is_error
            || self.has_exception
            || conventions.lacks_status()
            || !conventions.is_success()
        {
            Reply::Failure
        } else {
            Reply::Success
        }
    }

    /// Whether this is the entry of a job, whose parent may have ended any time before.
    pub(crate) fn is_job(&self) -> bool {
        self.is_consumer() || self.conventions.names_queue()
    }

    /// The signature of the messages to the queue that a job names.
    pub(crate) fn queue(&self) -> Option<Signature> {
        self.is_job().then(|| self.conventions.peer.queue_signature(Awaited::Consumer))?
    }

    /// Whether this is a call that got its reply from a callee which may send spans, or may have.
    pub(crate) fn is_replied_call(&self) -> bool {
        self.kind == SpanKind::Client
            && (self.conventions.has_reply(self.is_error) || self.may_have_been_intercepted())
    }

    /// Whether this span handed a message to a queue.
    pub(crate) fn is_sent_message(&self) -> bool {
        self.kind == SpanKind::Producer && !self.is_error
    }
}
