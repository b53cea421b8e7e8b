//! A trace as people read it, whatever its input format was. Nothing here does I/O.
//!
//! A [`Decoder`] turns stored items into [`Span`]s. A [`Trace`] puts them in call order, and knows
//! its entry point and its origin: the span in which the failure began. A [`Filter`] picks traces.
//!
//! ```
//! use etg_core::{Format, Rules};
//! use etg_trace::{Decoder, Filter};
//!
//! let decoder = Decoder::new(Format::Lines, Rules::new(&[]));
//! let lines = "a1|1000|1|0|90|web|GET /|h|error=1\na1|1010|2|1|50|db|get|h|error=1\n";
//! let trace = decoder.trace(Format::Lines.items(lines.as_bytes())).unwrap();
//! assert_eq!(trace.origin().service, "db");
//! assert!("service:web >50us".parse::<Filter>().unwrap().matches(&trace));
//! ```
//!
//! All text in a span is a stranger's. Whoever shows it must defuse it.

mod decode;
mod filter;
mod span;
mod tree;

pub use decode::Decoder;
pub use filter::{Filter, FilterError, parse_duration_nanos};
pub use span::{Event, Link, Span, Tag, Value, without_ids};
pub use tree::{Place, Trace, call_order};
