//! What could be observed of the senders, the receivers and the log of requests.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_stream::Offset;

/// A request: the number of its sender, and its place in that sender's queue.
pub type RequestId = (usize, usize);

/// A segment: its slot and its number.
pub type SegmentId = (u32, Offset);

/// The part of a [`Record`](crate::Record) that only a run with receivers has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogRecord {
    /// Each try of a sender, in the order in which they ended.
    pub tries: Vec<Try>,
    /// When each request was acknowledged.
    pub acknowledged: BTreeMap<RequestId, Duration>,
    /// When a sender dropped each request that it did not get acknowledged.
    pub dropped: BTreeMap<RequestId, Duration>,
    /// When a sender that stays with a receiver whose fault never ends has last dropped a request.
    pub stuck_until: Duration,
    /// The segments that hold requests.
    pub segments: BTreeMap<SegmentId, Segment>,
    /// The requests of segments that were deleted from the end of a slot before any plan or report had shown
    /// them, and beyond which their receiver has not written. Nothing shows any more that those ever existed.
    pub vanished: Vec<RequestId>,
    /// For each receiver, each time that it became ready or ceased to be.
    pub readiness: BTreeMap<usize, Vec<(Duration, bool)>>,
    /// Each time that the operator found the log stopped for a lack of room, and acted.
    pub stops: Vec<Duration>,
    /// Whether senders had nowhere to go at some time after the receivers' start.
    pub had_outage: bool,
    /// When each receiver was last seen to take requests.
    pub took_requests_at: BTreeMap<usize, Duration>,
    /// When the receivers were stopped for good, so that the streams could end.
    pub stopped_at: Option<Duration>,
    /// How many parts `etg repair` has rebuilt, in copies of the store that were damaged on purpose.
    pub parts_rebuilt: usize,
    /// The parts that it should have rebuilt and did not, each with the reason.
    pub failed_repairs: Vec<String>,
    /// How many of the newest parts it has refused because the saved tables were lost too.
    pub repairs_without_table: usize,
}

/// One try to send one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Try {
    /// What was sent.
    pub request: RequestId,
    /// The number of the receiver.
    pub receiver: usize,
    /// When it began.
    pub began: Duration,
    /// When it ended.
    pub ended: Duration,
    /// How it ended.
    pub outcome: Outcome,
}

/// How a try ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The receiver has acknowledged the request.
    Acknowledged,
    /// The receiver has asked for a retry after this long.
    Refused(Duration),
    /// The receiver is ready, but has no memory for the request.
    Overloaded,
    /// The connection was refused or reset.
    Disconnected,
    /// No answer came in time.
    TimedOut,
}

/// The life of a segment that holds requests.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Segment {
    /// When it was created, which is when its requests entered the log.
    pub created: Duration,
    /// Its requests.
    pub requests: Vec<RequestId>,
    /// Its size.
    pub bytes: u64,
    /// How many bytes collectors have fetched of it.
    pub fetched_bytes: u64,
    /// When it was seen to be deleted, or to be the one segment that a slot keeps below its floor.
    pub trimmed: Option<Duration>,
}

impl LogRecord {
    /// How many tries ended in a refusal.
    pub fn refusals(&self) -> usize {
        self.tries
            .iter()
            .filter(|it| matches!(it.outcome, Outcome::Refused(_) | Outcome::Overloaded))
            .count()
    }

    /// How many times as many bytes collectors have fetched as the log was given.
    pub fn passes(&self) -> f64 {
        let sum = |bytes: fn(&Segment) -> u64| self.segments.values().map(bytes).sum::<u64>();
        sum(|it| it.fetched_bytes) as f64 / sum(|it| it.bytes).max(1) as f64
    }
}
