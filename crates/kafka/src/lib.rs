//! A Kafka topic as span streams: partition N is stream N.
//!
//! A consumer library reads ahead on threads of its own, as far as it likes. A collector is told
//! which stretch to read, and must keep a budget. So this crate sends the few requests that it needs
//! by itself, when asked (`journal/kafka.md`). Their encoding, TLS and SASL are libraries'.
//!
//! From the outside in:
//!
//! - [`Topic`] is the [`Streams`](etg_source::Streams). It decides what to fetch and how much.
//! - `fetched` turns the batches of one fetch into the bytes that a file would hold, leaving out
//!   aborted transactions, and `batch` unpacks one batch.
//! - [`Client`] knows which broker leads which partition from a `listing`, and `connection` talks to one.
//! - [`Address`] and [`Properties`] are what the user gives.

mod batch;
mod client;
mod connection;
mod fetched;
mod groups;
mod listing;
mod security;
mod settings;
mod topic;
mod unzstd;

pub use client::{Client, Edge};
pub use fetched::Delimiter;
pub use settings::{Address, Properties};
pub use topic::{Ending, Topic};

fn failure(reason: impl ToString) -> std::io::Error {
    std::io::Error::other(reason.to_string())
}
