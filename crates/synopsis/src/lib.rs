//! The *synopsis* of an OTLP record: all that span metrics and sampling policies need of it.
//!
//! It is made while the record is indexed, and kept with the index. So a request that a receiver has indexed is
//! decompressed again only if some of its spans are kept. With neither feature on, no record has one.
//!
//! [`rules`] gives the rules under which records get a synopsis, an [`Analyser`] makes it, and [`Synopsis`] reads it.
//! Once a trace is assembled, a [`SpanScanner`] gathers the evidence for the verdict on it.

mod analyser;
mod span_scanner;
mod synopsis;
mod times;
mod traces;

pub use self::analyser::{Analyser, rules};
pub use self::span_scanner::{SpanScanner, resource_text};
pub use self::synopsis::Synopsis;
pub use self::times::{SHORT_KEY_BYTES, TimesWriter, read_times, short_key};
pub use self::traces::{TimeRange, TraceSynopsis};
