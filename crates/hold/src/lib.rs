//! Decides when a failing trace is over, so that it can be output once and whole.
//!
//! OpenTelemetry has no message that ends a trace. What SDKs do promise is to export each span
//! within about 5 s of that span's *end*. A trace is therefore released when both of these hold:
//!
//! 1. **No span of it has arrived for the reach.** This covers the SDKs' batching: whatever had
//!    ended by the time of the last arrival has arrived by now.
//! 2. **It has no [`OpenEnd`].** An open end is evidence, in the spans that have arrived, of a span
//!    that has not: a missing parent, a call whose caller or whose proxy stopped waiting, or a message that no
//!    consumer has reported. This covers the spans that are still running.
//!
//! Some evidence is never resolved, as when a process crashes with its spans, so a trace is
//! released in any case when the hold has passed since its last span arrived. One that keeps growing
//! is released a lookback after its first error.
//!
//! Other evidence is never resolved for a whole class of spans: a browser sends a `traceparent` and no span, a bank is
//! not instrumented, or nobody reads a queue. Such ends are awaited too, until earlier traces have shown that it is
//! in vain. Those also show what a trace cannot: how many groups consume a message, which peers send a server
//! span, and which other spans hand work over. [`etg_core::Verdicts`] has what was learned. That decides how long a trace waits, and never what it is
//! called: one that was released with an excused end is [open-ended](Signs::is_open_ended), and not complete.
//!
//! For example, with a reach of 6 s: a call times out after 1 s, and its callee works for 12 s. The
//! caller's spans arrive at 4 s. At 10 s the first condition holds, but the call has no server span,
//! so the trace is held. The server span arrives at 15 s, and the trace is released at 21 s.
//!
//! # Invariants
//!
//! - [`open_ends()`] depends only on the *set* of spans: not on their order, nor on copies among them.
//! - Two hosts' clocks are compared for three purposes only: to tell that a worker began after the request that queued its job (`messages.rs`), that a server span whose parent is missing lies behind
//!   a call to a proxy (`behind.rs` and `proxied.rs`), and that one which is shorter than a call that timed out is of its
//!   last attempt (`attempts.rs`). If skew hides either, the trace waits.
//! - Open ends only ever delay a release. No trace is released sooner than the reach after its first
//!   error, and with a hold of zero every trace is released exactly then.
//!
//! # What it cannot see
//!
//! Work that no span announces and that earlier traces have seldom had, such as a background thread that outlives its
//! request by more than the reach. A consumer group that no earlier trace has shown, or whose message a group in another trace links to as well. And
//! the late parent of an endpoint whose callers are mostly outside, though its trace is marked if such a parent was ever
//! seen, or may well have been missed. Such spans become late records.
//!
//! # Tour
//!
//! This crate is the second condition. The engine keeps the time, and so applies the first.
//!
//! - [`SpanFacts::of_item`] decodes what the rule needs from one OTLP span.
//! - [`consumer_links`] lists the messages that a span has consumed, often for other traces.
//! - [`open_ends()`] takes both, and lists what a trace is still waiting for.
//! - [`examine`] does the same for the spans' small [`Outline`]s, and by what was learned.
//! - [`missing_spans`] names the spans for which a trace is held or marked.
//! - [`absentees()`] names those from whom a trace has no span, awaited or not.
//! - A [`Reckoning`] does it for a trace whose outlines do not fit the memory.
//!
//! The crate does no I/O and reads no clock. `journal/when-a-real-trace-is-over.md` has the
//! measurements behind each choice.

mod absentees;
mod attempts;
mod behind;
mod clues;
mod conventions;
mod decode;
mod examine;
mod expectation;
mod inherited;
mod late;
mod messages;
mod open_end;
mod open_ends;
mod outline;
mod outlines;
mod peers;
mod proxied;
mod served;
mod span;
#[cfg(test)]
mod tests;
mod upstream;
mod value;

pub use absentees::{Absentee, absentees};
pub use clues::{Clue, Reckoning};
pub use decode::{consumer_links, service_name};
pub use examine::{Delay, Examined, examine};
pub use expectation::Signs;
pub use late::LateAnswers;
pub use open_end::OpenEnd;
pub use open_ends::{missing_spans, open_ends, open_ends_with_threshold};
pub use outline::{ABANDONED_CALL_DURATION_MIN, Outline, Service};
pub use outlines::Outlines;
pub use span::{SpanFacts, SpanId, SpanKind};
