//! A deterministic generator of spans, for tests, benchmarks and demonstrations. It simulates
//! Lanternfare, a fictional ticket seller with 400 services, during a sale.
//!
//! [`Settings`] decide every byte. [`Streams`] creates files, or connects to a Kafka [`Topic`] or
//! an OTLP endpoint, and then either writes everything at once or starts a live [`Feed`], which ends
//! with a [`Timeline`] of what was written when. [`Rounds`] makes the same bytes in memory.
//!
//! ```
//! use etg_traffic::{Settings, Streams};
//!
//! let dir = tempfile::tempdir()?;
//! let settings = Settings { seed: 7, streams: 4, spans: 10_000, ..Settings::default() };
//! Streams::create(dir.path(), &settings)?.write_backlog()?;
//! # anyhow::Ok(())
//! ```
//!
//! Unless it is asked not to, the traffic keeps its reach: the bound on how far apart the spans of
//! one trace lie in the streams. So there is exactly one right output, against which a run can be
//! checked.
//!
//! There are two sources of spans. They share the company (`services`), the sizes and IDs of traces
//! (`traces`), and the code that writes to a stream (`writer`).
//!
//! - `lines` makes text lines, and scatters each trace's spans at random over streams of equal
//!   length.
//! - `otlp` simulates services that are instrumented with OpenTelemetry's SDKs: their spans and
//!   resources, their failures, and the batches in which each instance exports.

mod command;
mod encoding;
mod endpoint;
mod feed;
mod lines;
mod otlp;
mod random;
mod rounds;
mod services;
mod settings;
mod streams;
mod tags;
mod timeline;
mod topic;
mod traces;
mod writer;

pub use command::{Args, run};
pub use encoding::Encoding;
pub use endpoint::Endpoint;
pub use feed::Feed;
pub use rounds::{Round, Rounds};
pub use settings::{Burst, Ids, Settings};
pub use streams::Streams;
pub use timeline::Timeline;
pub use topic::{Partition, Topic};
