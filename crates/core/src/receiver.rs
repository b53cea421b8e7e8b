//! What a receiver reports about itself, and what plans record of those reports.
//!
//! The planner decides from these when senders may have been kept from delivering their spans. Its
//! module `receivers` has the rules.

use std::net::SocketAddr;
use std::ops::Range;

use etg_senders::BACKOFF_MILLIS_FIRST;
use etg_stream::{BootTime, LogicalTime, Moment, Offset};
use serde::{Deserialize, Serialize};

use crate::Version;

/// What a receiver says of itself a few times a second, when it is asked or else in the log of requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ReceiverReport {
    /// The receiver's `--id`. A receiver that is restarted or replaced usually keeps it.
    pub id: u32,
    /// Chosen at random by each process. Its segments have it too.
    pub process: u64,
    /// A hash of the machine's name, its IP address and the addresses on which it listens. A process that has the address
    /// of an earlier one has ended that one's connections, so no request hangs in them any longer.
    pub address: u64,
    /// When the process started, in milliseconds on its wall clock. It tells which traces began after a fault, and can
    /// make an absence count as longer.
    pub started_at: u64,
    /// The same moment, counted from its machine's boot. It tells a quick restart from a long absence.
    pub started: BootTime,
    /// How long the process had run when it made this report. Each report has a higher value.
    pub uptime_millis: u64,
    /// Whether it takes requests.
    pub state: ReceiverState,
    /// Whether it is about to stop. It still takes requests, but load balancers send it none.
    pub is_draining: bool,
    /// For how much of its uptime it has stalled or refused requests.
    pub fault_millis: u64,
    /// Its latest fault, as one with those that came shortly before.
    pub last_fault: Delay,
    /// The latest time in which requests or replies were slow, though perhaps not for long enough to be a fault.
    pub last_stall: Delay,
    /// How many requests it has told their senders to retry, through no fault of theirs.
    pub refused_requests: u64,
    /// How many requests it has appended to the log.
    pub accepted_requests: u64,
    /// How much longer than usual its oldest unanswered request has been waiting for the log, for how
    /// long its replies may have been lost, or for how long spans have been waiting in a sender's queue.
    pub behind_millis: u64,
    /// Whether it has taken a request from a gRPC library, which backs off on its own while it cannot connect.
    pub has_grpc_senders: bool,
    /// How large it lets the log be.
    pub room: LogRoom,
    /// The slot that it has claimed, or is about to. It writes to none before a report has said so.
    pub claim: Option<SlotClaim>,
    /// How far its slot has been written. No later process uses those numbers again, even if their segments are lost.
    pub written: SlotEnd,
    /// The latest time in which the log has delayed an acknowledgement by 0.5 s or more.
    #[serde(default)]
    pub last_slow_write: Delay,
    /// Has one bit, chosen by a hash of its length, for each request that it has turned away in the last 5 to 10 s. A retry has
    /// the same length. All bits are set if some length is unknown, and none in a report of version 10.
    #[serde(default)]
    pub refused_sizes: u64,
    /// The newest version of the store that its release knows, for `etg upgrade`.
    #[serde(default)]
    pub newest_version: Version,
    /// How many of `refused_requests` it has refused while it was not ready. Those are part of a failure, which a
    /// declaration about the senders can cover. No declaration covers the others.
    #[serde(default)]
    pub refused_unready: u64,
    /// Where it answers calls for its report, if it does.
    #[serde(default)]
    pub answers_at: Option<SocketAddr>,
    /// Whether it was made in answer to the cut that has found it, and so after that cut was requested.
    #[serde(default)]
    pub is_answer: bool,
    /// By how much `behind_millis` is higher because spans wait in the queue of one of its senders.
    #[serde(default)]
    pub queued_millis: u64,
    /// In a drain, how long ago a sender last connected, which shows that its balancer still had this receiver. It is 0 if none has lately.
    #[serde(default)]
    pub connected_ago_millis: u64,
    /// Means nothing. It keeps the next field in its place.
    #[serde(default)]
    pub reserved: u64,
    /// Whether it drains only because it is much slower than the others. It does not stop, and will be ready again.
    #[serde(default)]
    pub is_aside: bool,
}
crate::growable!(ReceiverReport);

/// The right to write to one slot of a log of requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotClaim {
    /// The slot.
    pub slot: u32,
    /// Counts the claims of that slot, from 1. Only the highest is valid.
    pub epoch: u64,
}

/// A number that a slot of a log of requests has reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotEnd {
    /// The low bits of the log's ID, or 0 if that is unknown. A report can stray into a log that has replaced its own.
    pub log: u16,
    /// The slot.
    pub slot: u32,
    /// All numbers below this have been used.
    pub end: Offset,
}

/// The two sizes of a log of requests. The planner's module `room` explains them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRoom {
    /// Calm traffic keeps no more than this.
    pub budget_bytes: u64,
    /// Requests are refused at this size.
    pub limit_bytes: u64,
    /// Whether that is what the disk allows at present. Otherwise the user has given it.
    pub is_limited_by_disk: bool,
}

impl LogRoom {
    /// The budget for a log with this limit. The rest takes what comes between a plan and the trimming that follows
    /// from it, and the backlog of a fault.
    pub fn budget_within(limit_bytes: u64) -> u64 {
        limit_bytes / 100 * 70
    }
}

/// A time in which a receiver has held its senders up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    /// The receiver's uptime when it last did so, or 0 if it never has.
    pub until_millis: u64,
    /// How long that had gone on by then.
    pub millis: u64,
}

impl Delay {
    /// This fault and the `next` as one, if a sender that was refused in this may have run into that.
    pub fn joined(self, next: Self) -> Self {
        let apart_millis = next.until_millis.saturating_sub(self.until_millis);
        let is_near = self.until_millis > 0 && apart_millis <= next.millis + BACKOFF_MILLIS_FIRST;
        let millis =
            if is_near { next.millis.max(self.millis + apart_millis) } else { next.millis };
        Self { millis, ..next }
    }
}

/// Whether a receiver takes requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReceiverState {
    /// It does.
    Ready,
    /// It refuses them until old segments of the log are deleted.
    LogFull,
    /// It refuses them because it cannot write to the log.
    LogUnavailable,
    /// It takes them, but its senders get no packets back.
    RepliesLost,
    /// It has answered all its requests and stopped. This is its last report.
    Stopped,
}

impl ReceiverReport {
    /// A receiver that makes no report for this long has had a fault. A shorter pause is only a stall,
    /// since no sender gives up on a request so soon.
    pub const SILENCE_MILLIS_MAX: u64 = 2_500;

    /// When the report was made, on the receiver's wall clock.
    pub fn made_at(&self) -> u64 {
        self.started_at.saturating_add(self.uptime_millis)
    }

    /// The time since its machine's boot at which the receiver's wall clock showed `at_millis`.
    pub fn boot_time(&self, at_millis: u64) -> BootTime {
        self.started.plus(at_millis.saturating_sub(self.started_at))
    }
}

/// What a plan records of the receivers, so that the next planner notices what has happened since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownReceivers {
    /// One for each process that has a report in the log.
    pub processes: Vec<KnownReceiver>,
    /// How many cuts have found reports. Unlike the clock, this count never stands still.
    pub cuts: u64,
    /// The newest report of the accepting receiver whose wall clock is furthest behind was made at this time on it.
    pub reported_at: u64,
    /// Some receiver that was ready has accepted a request after this time.
    pub accepted_after: LogicalTime,
    /// The last time in which senders had nowhere to go.
    pub interruption: Option<Interruption>,
    /// Until this time a full log holds nothing back for the requests that it refuses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub written_off_until: Option<LogicalTime>,
    /// The highest budget of the log in each of the last few periods, and when each began. The oldest is first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub budgets: Vec<(LogicalTime, u64)>,
    /// The recent cuts that have found what entered over some seconds, as no planner was at work. The oldest is first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub backlogs: Vec<Backlog>,
    /// When the spans were due that a sender had in its queue as its receiver ceased to accept. It is kept until that sender can have
    /// reached another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub orphaned_queue: Option<Range<LogicalTime>>,
    /// The part of a drain in which a load balancer may have had no receiver, as far as that is neither ruled out nor recorded as a fault.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub handover: Option<Range<LogicalTime>>,
    /// The time that all receivers have confirmed, if a sender's queue keeps that behind the time that the cuts cover.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmed: Option<LogicalTime>,
    /// When the store's first receiver started, until the first senders can have retried.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_start: Option<Moment>,
    /// When a receiver last noted a steady sender.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub steady_at: Option<LogicalTime>,
}

/// Requests that have entered at very different times, but have the same logical time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// When the cut was answered that found them.
    pub entered_by: LogicalTime,
    /// For how long they had been coming.
    pub millis: u64,
}

/// A time in which no receiver was accepting, or the log was full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interruption {
    /// Whether it began because the log was full.
    pub is_log_full: bool,
    /// Whether some receiver [had gRPC senders](ReceiverReport::has_grpc_senders) when it began.
    pub has_grpc_senders: bool,
    /// When the last receiver was last accepting.
    pub left: Moment,
    /// The real time that planners have seen pass in it.
    pub seen_millis: u64,
    /// So much more may have passed in it while no planner made cuts.
    pub unwatched_millis: u64,
    /// When some receiver was accepting again, if one has been.
    pub back: Option<Moment>,
}

/// What a plan records of one receiver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownReceiver {
    /// Its [`ReceiverReport::process`].
    pub process: u64,
    /// The [`ReceiverReport::uptime_millis`] of its newest report. The plan's outages allow for all delays up to then.
    pub uptime_millis: u64,
    /// That report's [`ReceiverReport::fault_millis`].
    pub fault_millis: u64,
    /// Its [`ReceiverReport::has_grpc_senders`].
    pub has_grpc_senders: bool,
    /// Its [`ReceiverReport::is_draining`].
    pub is_draining: bool,
    /// What the planner takes it for.
    pub health: ReceiverHealth,
    /// Its [`ReceiverReport::refused_requests`].
    #[serde(default)]
    pub refused_requests: u64,
    /// Its [`ReceiverReport::refused_unready`].
    #[serde(default)]
    pub refused_unready: u64,
    /// If it has stopped, the last time that it had confirmed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stopped_at: Option<LogicalTime>,
    /// When a cut last found that it had refused a request.
    pub refused_at: LogicalTime,
    /// Since when it has been accepting without a break, if it is.
    pub arrived: Moment,
    /// When it was last known to be accepting.
    pub accepted_at: BootTime,
    /// So much time may have passed since then while no planner made cuts.
    pub unwatched_millis: u64,
    /// When its first report was found.
    pub found_at: LogicalTime,
    /// The number of the cut that found its first report.
    pub first_cut: u64,
    /// The number of the cut that found its newest.
    pub last_cut: u64,
}

/// What the planner takes a receiver for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReceiverHealth {
    /// Senders may be using it, so traces wait for its reports.
    #[default]
    Accepting,
    /// It is silent or refuses requests. That is recorded as a fault, and it holds no time back.
    Failed {
        /// It was last known to be accepting at this time.
        since: LogicalTime,
    },
    /// It has stopped in good order.
    Stopped,
}

impl KnownReceivers {
    /// Whether no receiver is known, as with files and Kafka.
    pub fn is_empty(&self) -> bool {
        self.processes.is_empty()
    }

    /// Whether requests are refused for a full log, which keeps all that their traces may need.
    pub fn is_log_pinned(&self) -> bool {
        self.interruption.is_some_and(|it| it.is_log_full && it.back.is_none())
    }

    /// Whether both have the same receivers in the same health.
    pub fn is_like(&self, other: &Self) -> bool {
        let health = |it: &KnownReceiver| (it.process, it.health, it.has_grpc_senders);
        let phase = |it: &Self| (it.interruption.map(|it| (it.left, it.back)), it.is_log_pinned());
        self.processes.iter().map(health).eq(other.processes.iter().map(health))
            && phase(self) == phase(other)
    }
}
