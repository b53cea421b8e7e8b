//! A seeded generator of the span streams of Lanternfare, a ticket seller with 400 services.
//!
//! [`Settings`] decide every byte. [`Streams`] creates the files, and then either writes them as a
//! backlog or starts a live [`Feed`], which ends with a [`Timeline`] of what was written when.
//! [`Rounds`] makes the same in memory. Either can batch the spans as OTLP records.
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
//! Inside, `services` invents the company and `calls` its call trees. `lanes` cuts the grid of
//! streams and positions into tiles that are no taller than the reach, `tile` fills one with whole
//! traces, and `line` writes one span. A tile depends on nothing but the settings, so streams can
//! be written in any order, at any pace and on separate machines.

mod calls;
mod command;
mod feed;
mod lanes;
mod line;
mod otlp;
mod random;
mod rounds;
mod services;
mod settings;
mod streams;
mod tags;
mod tile;
mod timeline;
mod topic;
mod world;

pub use command::{Args, run};
pub use feed::Feed;
pub use rounds::{Round, Rounds};
pub use settings::{Burst, Encoding, Ids, Settings};
pub use streams::Streams;
pub use timeline::Timeline;
pub use topic::Topic;
