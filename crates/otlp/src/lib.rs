//! Turns stored spans of any [`Format`](etg_span::Format) into OTLP.
//!
//! An [`Encoder`] takes a trace's items and gives one `ExportTraceServiceRequest`: as protobuf, as
//! JSON, or decoded. A [`JsonWriter`] writes one request for a trace that comes in pieces.
//!
//! ```
//! use etg_span::{Format, Rules};
//!
//! let encoder = etg_otlp::Encoder::new(Format::Lines, Rules::new(&[]));
//! let request = encoder.decoded([&b"a1|1000|2|0|5|db|get|10.0.0.1|error=1"[..]]);
//! assert_eq!(request.resource_spans[0].scope_spans[0].spans[0].name, "get");
//! ```
//!
//! If the output has the same encoding as the input, every field is kept byte for byte, including
//! unknown fields. Between encodings, every field that OTLP defines is kept. Conversion never
//! fails: ingestion validates only a few fields of a span, so a stored span may be malformed, and
//! then as much of it is converted as can be read. Only [`request_from_json`], which is for receivers,
//! reports what it cannot convert.

mod abbreviate;
mod abridge;
mod binary_text;
mod encoder;
mod from_json;
mod from_line;
mod parts;
mod request;
mod schema;
mod shorten;
mod to_json;
mod to_line;
mod value_text;
mod weight;

pub use opentelemetry_proto::tonic as proto;
pub use proto::collector::trace::v1::ExportTraceServiceRequest;

pub use self::abbreviate::{KEPT_TEXT_BYTES, abbreviate, mentions_cancellation};
pub use self::abridge::{Kept, abridge, abridge_keeping};
pub use self::binary_text::BinaryText;
pub use self::encoder::{Encoder, JsonWriter};
pub use self::from_json::{InvalidValue, JsonError, request_from_json, request_from_record};
pub use self::parts::StoredSpan;
pub use self::shorten::ValueLimits;
pub use self::to_line::KEYS_IN_LINES;
pub use self::weight::{weighted_bytes, weighted_span_bytes};
