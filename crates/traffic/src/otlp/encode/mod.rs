//! Encodes OTLP messages as protobuf or as JSON.
//!
//! Building the generated message types first, with an allocation for every key and value, would
//! take most of the generator's time. So each encoder appends bytes directly, and a message takes
//! its repeated fields already encoded. That lets a caller encode constant attributes only once.

mod json;
mod messages;
mod protobuf;

pub use json::Json;
pub use messages::{Encoder, Event, Kind, Owner, Scope, Span, Value};
pub use protobuf::Protobuf;
