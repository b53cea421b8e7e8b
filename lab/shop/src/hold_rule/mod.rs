//! Decides when a failing trace is over, so that it can be output once and whole.
//!
//! OpenTelemetry has no message that ends a trace. What SDKs do promise is to export each span
//! within about 5 s of that span's *end*. A trace is therefore released when both of these hold:
//!
//! 1. **No span of it has arrived for the reach.** This covers the SDKs' batching: whatever had
//!    ended by the time of the last arrival has arrived by now.
//! 2. **It has no [`OpenEnd`].** An open end is evidence, in the spans that have arrived, of a span
//!    that has not: a missing parent, a call whose caller stopped waiting, or a message that no
//!    consumer has reported. This covers the spans that are still running.
//!
//! Some evidence is never resolved, as when a process crashes with its spans, so a trace is
//! released in any case when the hold has passed since its first error arrived.
//!
//! For example, with a reach of 6 s: a call times out after 1 s, and its callee works for 12 s. The
//! caller's spans arrive at 4 s. At 10 s the first condition holds, but the call has no server span,
//! so the trace is held. The server span arrives at 15 s, and the trace is released at 21 s.
//!
//! # Invariants
//!
//! - [`open_ends`] depends only on the *set* of spans: not on their order, nor on copies among them.
//! - No timestamp of a span is compared with any other span's, or with the time of arrival. The only
//!   use of a host's clock is a single span's duration, so clock skew cannot change a decision.
//! - Open ends only ever delay a release. No trace is released sooner than the reach after its first
//!   error, and with a hold of zero every trace is released exactly then.
//!
//! # What it cannot see
//!
//! Work that no span announces, such as a background thread that outlives its request by more than
//! the reach. A second consumer of a message. And a caller that is still running and has exported
//! nothing yet, which looks exactly like a caller from outside. Such spans become late records.
//!
//! The module does no I/O, reads no clock and uses only the standard library.
//! `journal/when-a-real-trace-is-over.md` has the measurements behind each choice.

mod conventions;
mod open_ends;
mod settings;
mod span;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use conventions::{Conventions, Value};
pub use open_ends::{OpenEnd, open_ends};
pub use settings::Settings;
pub use span::{SpanFacts, SpanId, SpanKind};

/// When a trace's spans entered the streams, as the time since any fixed moment. Where that is known
/// only roughly, it must be rounded up: to the first cut that includes the span.
#[derive(Clone, Copy, Debug)]
pub struct Arrivals {
    /// The arrival of the first error span.
    pub first_error: Duration,
    /// The latest arrival of any span. A copy of a span that had arrived before does not count.
    pub last_span: Duration,
}

/// When a trace is to be released unless more of its spans arrive first, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// By then the trace is complete as far as can be known.
    Complete(Duration),
    /// By then the hold has run out, and the trace is possibly incomplete.
    HoldExpired(Duration),
}

impl Release {
    /// The time of the release, on the clock of the [`Arrivals`].
    pub fn time(self) -> Duration {
        let (Self::Complete(time) | Self::HoldExpired(time)) = self;
        time
    }
}

/// Schedules the release of a trace. The answer can change only when a span of the trace arrives,
/// or a link to one, so a held trace needs no attention in between.
pub fn release(arrivals: Arrivals, open_ends: &[OpenEnd], settings: &Settings) -> Release {
    let quiet = arrivals.last_span + settings.reach;
    let limit = arrivals.first_error + settings.hold.max(settings.reach);
    if open_ends.is_empty() && quiet <= limit {
        Release::Complete(quiet)
    } else {
        Release::HoldExpired(limit)
    }
}
