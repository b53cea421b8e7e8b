//! Reads what is still in the streams, whether it was kept or not.
//!
//! A [`Lookback`] needs only the store and the streams, and puts no load on the cluster's nodes.
//!
//! - [`Lookback::trace`] fetches one trace. The saved postings of its shard name the few blocks that have it. Only the last
//!   seconds, which no checkpoint covers yet, are searched block by block.
//! - [`Lookback::traffic`] lists the blocks of the last minutes, and [`Lookback::visit`] reads their spans, for a dry run.
//! - [`Keepable`] says which traces `etg keep` can still get.
//!
//! Receivers redact a request before they write it to the log, so nothing that is read here has a redacted value.

mod error;
mod gathering;
mod keepable;
mod lookback;
mod posted;
mod spans;
mod trace;
mod traffic;
mod unlisted;

pub use error::LookbackError;
pub use gathering::{Gathering, RecentTrace};
pub use keepable::Keepable;
pub use lookback::Lookback;
pub use spans::ReadSpan;
pub use traffic::RecentTraffic;
