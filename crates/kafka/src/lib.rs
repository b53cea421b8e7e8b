//! A Kafka topic as span streams: partition N is stream N.
//!
//! A consumer library reads ahead on threads of its own, as far as it likes. A collector is told
//! which intervals to read, and must keep a memory budget. So this crate sends the few requests that
//! it needs by itself, on the caller's tokio runtime (`journal/async-kafka-client.md`). Their
//! encoding, TLS and SASL are libraries'.
//!
//! From the outside in:
//!
//! - [`Topic`] is the [`Source`](etg_source::Source). It groups intervals by their `nearest` replicas, and
//!   decides what a broker's answer proves. `fetch_size` says how much to ask for.
//! - `records` turns fetched batches into the bytes that a file would hold, leaving out aborted
//!   transactions. `batch` and `unzstd` decode one batch, and `dwindling` frees a large one as it is read.
//!   `json_layout` makes lines of indented JSON.
//! - [`Client`] keeps the topic's `metadata`, and lists offsets that the replicas have confirmed.
//!   `writable` tells an idle partition from one that takes no writes, and `in_touch` a broker that hears from the
//!   controller from one that is cut off. `deposed` finds the writes that hang at such a broker, also in its
//!   `other_topics`, and `hung_writes` times them. `roll_call` finds any other broker at which producers may be stuck.
//! - `broker` pools the connections to one broker and backs off from it. Each `connection` logs in as
//!   `security` and `oauth` say.
//! - [`Address`] and [`Properties`] are what the user gives.

mod batch;
mod broker;
mod client;
mod connection;
mod deposed;
mod dwindling;
mod earlier_layouts;
mod fetch_size;
mod hung_writes;
mod in_touch;
mod json_layout;
mod metadata;
mod nearest;
mod oauth;
mod offsets;
mod other_topics;
mod records;
mod roll_call;
mod security;
mod settings;
mod topic;
mod topics;
mod unsnappy;
mod unzstd;
mod window;
mod writable;

pub use client::{Client, ELECTION_MAX, Edge, TopicInfo};
pub use etg_source::Ending;
pub use records::Delimiter;
pub use settings::{Address, Properties};
pub use topic::Topic;
pub use topics::Clients;

fn failure(reason: impl ToString) -> std::io::Error {
    std::io::Error::other(reason.to_string())
}

/// The kind of a failure that an orderly change of a partition's leader causes too.
const ELECTION: std::io::ErrorKind = std::io::ErrorKind::ResourceBusy;

/// The kind of a failure that shows writes which hang at a [deposed leader](deposed).
const WRITES_HANG: std::io::ErrorKind = std::io::ErrorKind::Deadlock;

fn election(reason: impl ToString) -> std::io::Error {
    std::io::Error::new(ELECTION, reason.to_string())
}
