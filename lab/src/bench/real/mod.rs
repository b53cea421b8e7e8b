//! The `real-*` scenarios: OTLP as SDKs send it, at up to 2M spans a second, through receivers or Kafka.
//!
//! - `scenarios` is their table, and `flags` holds the options that only they have.
//! - `tape` generates and compresses the requests ahead of time, and keeps a digest of each trace.
//! - `sender` plays the tape on schedule, in one of the protocols of `wire`.
//! - `reader` follows `etg cat --format items`, and makes the same digests of what it prints. Both
//!   sides find their spans with `walk`.
//! - `judge` compares the two. It is a pure function, whose tests plant each kind of fault.
//! - `trial` runs all of these beside a cluster, and `usage` samples the cluster's nodes meanwhile.
//!   `summary` holds the result against the scenario's demands, and prints it.
//!
//! All times are counted from the *opening*, the whole second of the wall clock at which the first
//! request of the traffic begins. The spans' own timestamps count from the same second.

mod demands;
mod flags;
mod judge;
mod reader;
mod scenarios;
mod sender;
mod summary;
mod tape;
mod trial;
mod usage;
mod walk;
mod wire;

pub use demands::Demands;
pub use flags::Flags;
pub use scenarios::SCENARIOS;
pub use trial::run;
