//! A test shop on real OpenTelemetry SDKs, and the tools that measure `etg` against it.
//!
//! Generated traffic is tidy: all spans of a trace enter the streams together. Real SDKs export in
//! batches every 5 s, and real work goes on after an error. This crate has three commands of
//! `etg-lab` that show what `etg` makes of that:
//!
//! - [`run`] (`etg-lab shop`) starts the shop's Node.js and Python services from `services/`, places
//!   orders that fail in many ways, and sends the spans through an OpenTelemetry Collector and Kafka
//!   into `etg`, or straight to its receiver. The services keep a record of their own, and a
//!   [`Report`] holds the output against it. The run can be saved as a timed capture.
//! - [`replay`] (`etg-lab replay`) plays a timed capture into `etg` in real time, and reports the same.
//!   For comparison, it can play the capture into the Collector's `tail_sampling` processor instead.
//! - [`model`] (`etg-lab hold-model`) plays candidate rules for "this trace is over" against
//!   captures, in a second and without `etg`.
//!
//! The rule that the model chose is the crate [`etg_hold`].

mod capture;
pub mod diagnosis;
mod direct;
mod install;
pub mod model;
mod orders;
mod record;
pub mod replay;
mod report;
pub mod run;
mod sampler;
mod services;
mod streams;
mod table;
mod tail_sampling;
mod traces;

pub use install::Programs;
pub use orders::Load;
pub use report::{Report, Tally};
pub use services::{Protocol, SILENT_PEER};
