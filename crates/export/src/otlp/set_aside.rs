//! Traces on which the backend has failed, with an answer such as 500 that does not say whose fault it is.
//!
//! If the backend is broken, such a trace must be sent again later. If the trace is what breaks the
//! backend, it must not hold up the traces behind it. Only those other traces can tell which it is. So the
//! trace is set aside while the export goes on, and is tried again whenever another has been accepted.
//! Failing at such a moment is a strike, and after [`STRIKES_MAX`] of them the trace counts as rejected.
//! A backend that fails on everything gives no strikes, and so loses nothing.
//!
//! The saved checkpoint stays before every trace that is set aside.

use std::collections::VecDeque;

use bytes::Bytes;
use etg_store::Checkpoint;

/// A backend that fails one request in five at random wrongly rejects one trace in 15,000.
const STRIKES_MAX: u32 = 5;
/// No more traces are read while those that are set aside take this much memory.
const BYTES_MAX: usize = 16 << 20;

/// One trace, or a piece of one, as an encoded request.
pub struct FailedTrace {
    pub id: String,
    pub spans: u64,
    pub body: Bytes,
    /// A checkpoint from which it would be read again.
    pub before: Checkpoint,
    pub strikes: u32,
    /// How many requests the backend had accepted when it last failed.
    pub accepted_before: u64,
}

#[derive(Default)]
pub struct SetAside(VecDeque<FailedTrace>);

impl FailedTrace {
    /// Notes another failure, and returns whether the trace now counts as rejected.
    pub fn fail(&mut self, accepted: u64) -> bool {
        self.strikes +=
            u32::from(std::mem::replace(&mut self.accepted_before, accepted) < accepted);
        self.strikes >= STRIKES_MAX
    }
}

impl SetAside {
    pub fn push(&mut self, trace: FailedTrace) {
        self.0.push_back(trace);
    }

    /// The trace that has waited longest since it last failed.
    pub fn pop(&mut self) -> Option<FailedTrace> {
        self.0.pop_front()
    }

    /// The same, if the backend has accepted something since then.
    pub fn pop_overtaken(&mut self, accepted: u64) -> Option<FailedTrace> {
        self.0.pop_front_if(|trace| trace.accepted_before < accepted)
    }

    pub fn is_full(&self) -> bool {
        self.0.iter().map(|trace| trace.body.len()).sum::<usize>() >= BYTES_MAX
    }

    /// The checkpoint to save, if the export has otherwise reached `reached`.
    pub fn checkpoint(&self, reached: Checkpoint) -> Checkpoint {
        self.0.iter().map(|trace| trace.before).fold(reached, Ord::min)
    }
}
