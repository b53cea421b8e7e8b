//! A trace as people read it, whatever its input format was. Nothing here does I/O.
//!
//! A [`Decoder`] turns stored items into [`Span`]s. A [`Trace`] puts them in call order, and knows
//! its entry point and its origin: the span in which the failure began. [`Criteria`] pick traces.
//! [`Completeness`] says whether a trace has all its spans, in the words that every reader uses.
//!
//! ```
//! use etg_span::{Format, Rules};
//! use etg_trace::{Criteria, Decoder};
//!
//! let decoder = Decoder::new(Format::Lines, Rules::new(&[]));
//! let lines = "a1|1000|1|0|90|web|GET /|h|error=1\na1|1010|2|1|50|db|get|h|error=1\n";
//! let trace = decoder.trace(Format::Lines.items(lines.as_bytes())).unwrap();
//! assert_eq!(trace.origin().service, "db");
//! assert!("service:web >50us".parse::<Criteria>().unwrap().matches(&trace));
//! ```
//!
//! All text in a span is untrusted input. Code that displays it must escape it.

mod call_order;
mod completeness;
mod condition;
mod criteria;
mod decode;
pub mod from_otlp;
mod in_place;
mod origin;
mod outline;
mod shared_ids;
mod span;
mod syntax;
mod times;
mod tree;

pub use call_order::{TreeNode, call_order};
pub use completeness::{Completeness, State, silent_peer_flag};
pub use condition::{Condition, Pattern};
pub use criteria::{Criteria, listed_name};
pub use decode::{DECISIVE_KEYS, Decoder};
pub use outline::PlainResource;
pub use shared_ids::{Identity, separate_shared_ids};
pub use span::{Event, Link, SERVICE_KEY, Span, Tag, Value, WholeSpans, without_ids};
pub use syntax::{CriteriaError, Meaning, parse_duration_nanos, parse_time_nanos};
pub use times::{PossibleTimes, Timing};
pub use tree::{CALLEE_PREFIX, Trace};
