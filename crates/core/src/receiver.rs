//! What a receiver reports about itself, and what plans record of those reports.
//!
//! The planner decides from these when senders may have been kept from delivering their spans. Its
//! module `receivers` has the rules.

use serde::{Deserialize, Serialize};

use crate::LogicalTime;

/// What a receiver writes into the log of requests, a few times a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiverReport {
    /// The receiver's `--id`. A receiver that is restarted or replaced usually keeps it.
    pub id: u32,
    /// Chosen at random by each process.
    pub process: u64,
    /// When the process started, in milliseconds on its wall clock. It only serves to tell a quick
    /// restart from a long absence. No trace is released sooner because of it.
    pub started_at: u64,
    /// How long the process had run when it made this report. Each report has a higher value.
    pub uptime_millis: u64,
    /// Whether it takes requests.
    pub state: ReceiverState,
    /// For how much of its uptime it has stalled or refused requests.
    pub fault_millis: u64,
    /// How many requests it has told their senders to retry, through no fault of theirs.
    pub refused_requests: u64,
    /// How much longer than usual its oldest unanswered request has been waiting for the log, or for how
    /// long its replies may have been lost.
    pub behind_millis: u64,
    /// The size of the log at which it would refuse requests, by its limit or its disk. 0 if unknown.
    pub log_limit_bytes: u64,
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
    /// A receiver that makes no report for this long has had a fault. A shorter pause only holds traces
    /// back for as long as it lasts, since no sender gives up on a request so soon.
    pub const SILENCE_MILLIS_MAX: u64 = 2_500;

    /// When the report was made, on the receiver's wall clock.
    pub fn made_at(&self) -> u64 {
        self.started_at.saturating_add(self.uptime_millis)
    }
}

/// What a plan records of the receivers, so that the next planner notices what has happened since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownReceivers {
    /// One for each process that has a report in the log.
    pub processes: Vec<KnownReceiver>,
    /// When the last receiver stopped, on its wall clock, if none has been accepting since.
    pub all_stopped_at: Option<u64>,
}

/// What a plan records of one receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownReceiver {
    /// Its [`ReceiverReport::process`].
    pub process: u64,
    /// Its [`ReceiverReport::fault_millis`], all of which the plan's outages allow for.
    pub fault_millis: u64,
    /// What the planner takes it for.
    pub health: ReceiverHealth,
}

/// What the planner takes a receiver for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReceiverHealth {
    /// Senders may be using it, so traces wait for its reports.
    Accepting,
    /// It is silent or refuses requests. That began an outage, and nothing else waits for it.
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
        *self == Self::default()
    }

    /// Whether both have the same receivers in the same health.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        let health = |it: &KnownReceiver| (it.process, it.health);
        self.processes.iter().map(health).eq(other.processes.iter().map(health))
    }
}
