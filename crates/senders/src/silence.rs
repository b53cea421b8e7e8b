//! What plans record about the steady senders that have fallen silent. The module `awaiting` has what follows from that.

use std::ops::Range;

use etg_stream::{LogicalTime, StreamId};
use serde::{Deserialize, Serialize};

use super::progress::LEASE_MILLIS;

/// Probes are a second apart, so a silence shorter than this is a single lost packet. Among thousands of connections there is always one.
pub const LOST_PROBE_MILLIS_MAX: u64 = 2_800;

/// Steady senders that have fallen silent at about the same time. The fault lasts until the last of them was heard so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Silence {
    /// Those that are still silent.
    pub senders: Vec<SilentSender>,
    /// So many more have fallen silent, for which plans have no room. This is 0 once all of them are heard again.
    pub unlisted: u32,
    /// Their slot, if they all have the same.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unlisted_slot: Option<StreamId>,
    /// The longest that any one was silent before it was heard again.
    pub millis: u64,
    /// When the last was heard that came within the lease.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub heard_in_time: Option<LogicalTime>,
    /// Its senders have missed their retries, so no failure explains it.
    pub is_overdue: bool,
    /// A connection was closed or a receiver was back within the lease, and a forwarder may not connect again before this time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reconnects_by: Option<LogicalTime>,
    /// The earliest [`Forwarder::owes_since`] of its senders.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub owed_since: Option<LogicalTime>,
}

/// One sender of a [`Silence`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SilentSender {
    /// The ID of its connection, or the hash of its address if it has several.
    pub connection: u32,
    /// The ID of a resource that it has delivered.
    pub resource: u32,
    /// When it fell silent.
    pub since: LogicalTime,
    /// That resource has come again, or a forwarder is probably back. This ends only the wait. For instances of a service can share a resource,
    /// so traces are marked for at least as long as the receiver goes on probing the connection, which is the lease.
    pub has_moved: bool,
    /// That of its receiver. Plans before version 16 have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slot: Option<StreamId>,
    /// What it is recognised by, if it has the spans of other processes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forwarder: Option<Forwarder>,
}

/// A silent sender that calls itself a Collector, or has carried several resources. The planner's module `forwarders` knows when it is back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forwarder {
    /// The hash of its address.
    pub address: u32,
    /// Whether it has a single connection to each receiver, and not a pool.
    pub has_one_connection: bool,
    /// How it has come to be missed.
    pub absence: Absence,
    /// What has entered by this time was sent before that.
    pub missed_at: LogicalTime,
    /// When the spans had ended that it was delivering, if it had a queue.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owes_since: Option<LogicalTime>,
    /// When the other end has closed its silent connection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reset_at: Option<LogicalTime>,
}

/// See [`Forwarder::absence`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Absence {
    /// It has stopped answering, or has not come again after its receiver's fault.
    #[default]
    Silent,
    /// Its host is within reach, or was until a connection or an upload broke.
    Interrupted,
    /// A receiver has asked it to reconnect. It has probably had nothing more to send, so only the log is kept for it.
    Dismissed,
}

impl SilentSender {
    /// Whether nothing has shown a fault. See [`Absence::Dismissed`].
    pub fn is_only_dismissed(&self) -> bool {
        self.forwarder.is_some_and(|it| it.absence == Absence::Dismissed)
    }
}

impl Silence {
    /// Whether some sender has not been heard again.
    pub fn is_open(&self) -> bool {
        self.unlisted > 0 || self.senders.iter().any(|it| !it.has_moved || it.forwarder.is_some())
    }

    /// Until when its senders are awaited if they stay silent, as they have been `since` this time.
    pub(super) fn lease_end(&self, since: LogicalTime) -> LogicalTime {
        since.plus(LEASE_MILLIS).max(self.reconnects_by.unwrap_or_default())
    }

    /// One is heard again at `time`, after so many `millis`. That prolongs the time `during` which the silence has lasted.
    pub(super) fn add_heard(
        &mut self,
        during: &mut Range<LogicalTime>,
        time: LogicalTime,
        millis: u64,
    ) {
        (during.end, self.millis) = (during.end.max(time), self.millis.max(millis));
        if time <= self.lease_end(during.start) {
            self.heard_in_time = self.heard_in_time.max(Some(time));
        }
    }

    /// The listed senders, and one that stands for the others. The silence has lasted `during` this time.
    pub(super) fn all_senders(
        &self,
        during: &Range<LogicalTime>,
    ) -> impl Iterator<Item = SilentSender> {
        let unlisted =
            SilentSender { since: during.start, slot: self.unlisted_slot, ..Default::default() };
        self.senders.iter().copied().chain((self.unlisted > 0).then_some(unlisted))
    }
}
