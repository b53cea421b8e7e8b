//! What the attributes of a span mean, however its sender spells them.
//!
//! OpenTelemetry's semantic conventions have renamed most attributes at least once, and one trace often mixes
//! several versions. Proxies have names of their own, and send numbers as strings or doubles. Code that interprets an
//! attribute asks this crate, so that all parts of the program read a span alike.
//!
//! - A [`Key`] is one meaning, with all the names that have it. [`synonyms`] lists them for a name that a user gives.
//! - [`names_of_the_same_data`] also has the names that redaction must treat alike, although they differ in meaning.
//! - A [`Value`] reads a number in any of its forms.
//! - A [`GrpcStatus`] is known by its number or its name.
//! - An [`Ending`] adds up the attributes that say how a request ended, including a proxy's word that it has timed out.
//! - [`without_ids`] gives the same name for queues or hosts that differ only in an ID.
//! - [`without_stamped`] leaves out the attributes that a receiver has added, which do not count when spans are compared.
//! - [`duration_nanos`] and [`is_possible_time`] tell a time that is missing, or in the wrong unit.
//!
//! ```
//! use etg_conventions::{Ending, GrpcStatus, Key};
//!
//! // Envoy answers a gRPC call whose route has timed out with HTTP 200.
//! let tags = [("http.status_code", "200"), ("grpc.status_code", "14"), ("response_flags", "UT")];
//! let mut ending = Ending::default();
//! for (name, value) in tags {
//!     ending.read(Key::of(name.as_bytes()).unwrap(), value.into());
//! }
//! assert!(ending.is_timeout());
//! assert_eq!(ending.grpc_status(), Some(GrpcStatus::Unavailable));
//! ```

mod ending;
mod grpc;
mod ids;
mod key;
mod reasons;
mod renamed;
mod stamp;
mod times;
mod value;

pub use ending::{BY_RULE, EXCEPTION_KEYS, Ending, PEER_KEYS, SILENT_PEER};
pub use grpc::GrpcStatus;
pub use ids::without_ids;
pub use key::{Key, synonyms};
pub use renamed::{is_header, names_of_the_same_data, with_other_prefixes};
pub use stamp::{STAMP, without_stamped};
pub use times::{duration_nanos, is_possible_time};
pub use value::Value;

/// What redaction stores in place of a value, or of a part of one.
pub const MASK: &str = "****";
