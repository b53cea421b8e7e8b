//! What senders do when they cannot deliver, and what that means for their traces.
//!
//! ```text
//!  cuts and reports --> Faults --SenderModel::outages--> Outages --> waits, lookbacks and marks
//!                       (facts)   (what is declared)     (times)
//! ```
//!
//! The planner records [`Faults`]: who failed, when and how. Those say nothing about waiting. At each cut, the
//! [`SenderModel`] derives the [`Outages`] from them anew, so a new declaration also applies to a fault that is under way.
//! Plans carry both: the faults for the next planner, and the outages for the table of traces. A window therefore stays the
//! same function of its plan, whatever a later release assumes of senders.
//!
//! The faults are those of `etg` itself, and the times in which a steady sender was late (`progress`) or silent (`awaiting`).
//!
//! # Invariants
//!
//! 1. **A fault is recorded before any time in it counts towards a reach.** While it goes on, the end of its outage stays
//!    in the future.
//! 2. **Only an outage that begins within a span's original reach extends the wait for it.** But a retry may run into a
//!    further fault. The outage of that fault is therefore dated back to when the requests were due that are still being
//!    retried, by at most the senders' patience. So faults that keep recurring delay the output by that much at most.
//! 3. **Marks do not depend on waits.** A loss covers just the time in which requests were refused or hung.
//!
//! For example, the only receiver is away from 100 s to 120 s. By then a Collector rests for up to 37.5 s between
//! tries, so the outage ends 37.5 s after the receiver is back. A trace whose last span entered at 95 s waits until a
//! reach after that, and is marked. One that begins at 140 s waits as long, as its other spans may be in a sender's
//! queue, but is not marked.

mod awaiting;
mod backoff;
mod delays;
mod faults;
mod losses;
mod model;
mod outages;
mod progress;
mod retries;
mod silence;

pub use backoff::{
    BACKOFF_MILLIS_FIRST, BACKOFF_SETTLED_MILLIS, Backoff, FAILOVER_MILLIS, FIRST_RETRY_MILLIS,
    LONG_TIMEOUT_MILLIS, LOSS_MILLIS_MIN, ONE_RETRY_MILLIS, SECOND_REST_MILLIS,
    SENDER_TIMEOUT_MILLIS, THIRD_TIMEOUT_MILLIS,
};
pub use faults::{Break, Cause, CutOff, Failure, Faults, How, Refusals, StreamsAway};
pub use losses::{Loss, UnderWay};
pub use model::{LostReceiver, SenderModel};
pub use outages::{OutageKind, Outages};
pub use progress::{FORGOTTEN_MILLIS, LEASE_MILLIS, NOTED_AGAIN_MILLIS, Return};
pub use silence::{Absence, Forwarder, LOST_PROBE_MILLIS_MAX, Silence, SilentSender};
