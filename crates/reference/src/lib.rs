//! A naive reference implementation that computes which traces must be output, and checks real
//! output against that.
//!
//! This crate shares no code with the product and knows nothing of windows, blocks or plans, so the
//! two are unlikely to be wrong in the same way.
//!
//! - [`Rules`] says which spans are errors, and [`Input`] how the streams are encoded.
//! - [`Expected`] reads every stream twice: once to find the failing traces, once to collect their
//!   spans, which it then sorts. It keeps 64 bytes for each of those spans, not the span itself.
//! - [`Expected::check`] compares the bytes of `etg cat --format items` with that answer, and gives
//!   a [`Report`] that names each [`Flaw`].
//! - [`Expected::with_late_records`] is for stores with a lookback.
//! - [`Traffic`] holds all spans of some OTLP requests, and gives their span metrics and the traces that simple policies keep.
//!
//! OTLP spans that are the same bytes, with the same resource and scope, count as one span. The
//! first in the output's order stands for all of them. Identical lines are separate spans.
//!
//! ```
//! use etg_reference::{Expected, Flaw, Rules};
//!
//! let streams = ["a1|7|s|p|1|pay|POST|h|error=1\n", "a1|5|s|p|1|web|GET|h|\n"];
//! let expected = Expected::from_memory(&streams, &Rules::default());
//!
//! let whole = "a1|5|s|p|1|web|GET|h|\na1|7|s|p|1|pay|POST|h|error=1\n\n";
//! assert!(expected.check(whole.as_bytes())?.is_right());
//!
//! let half = "a1|7|s|p|1|pay|POST|h|error=1\n\n";
//! assert_eq!(expected.check(half.as_bytes())?.count(Flaw::Partial), 1);
//! # anyhow::Ok(())
//! ```

mod check;
mod decoded;
mod entry;
mod expected;
mod input;
mod late;
mod line;
mod otlp;
mod printed;
mod report;
mod rules;
mod seen;
mod topic;
mod traffic;

pub use expected::Expected;
pub use input::Input;
pub use report::{Flaw, Report};
pub use rules::Rules;
pub use seen::Seen;
pub use traffic::{PlainSpan, Samples, Traffic, parse_samples};
