//! Reports how a cluster is doing, to people and to monitoring systems. Nothing in this crate
//! affects what is output, and nothing in it does work for each span.
//!
//! Status flows from the inside of the cluster outwards, through three types:
//!
//! - Every assembler has a [`Watch`]. On the leader, it turns the planner's progress into the age of
//!   the oldest error that is not yet output, and a [`Verdict`] on what is holding output up. On a
//!   standby, it copies both from the leader, so that they survive a failover. The verdict covers both
//!   ends as well: the receivers report through the log of requests, and the readers through the store.
//! - Every node has a [`Monitor`]. It answers calls for the node's report, and [`serve_http`] serves
//!   its metrics, liveness and readiness.
//! - An [`Observer`] runs outside the cluster and needs only the store. It finds the nodes'
//!   addresses there, collects their reports and returns a [`ClusterStatus`]. If no leader answers,
//!   it falls back on the [`StoredProgress`].
//!
//! ```no_run
//! # async fn show(store: etg_store::Store, manifest: etg_store::Manifest) {
//! let observer = etg_status::Observer::new(store, manifest, None);
//! println!("{}", observer.status().await.verdict.sentence);
//! # }
//! ```

mod followers;
mod http;
mod input;
mod matches;
mod metrics;
mod monitor;
mod nodes;
mod observer;
mod overdraft;
mod readers;
mod receivers;
mod report;
mod senders;
mod snapshot;
mod stored;
mod tracker;
mod verdict;
mod watch;
pub mod words;

pub use followers::Followers;
pub use http::{Probed, REPORT_PATH, serve_http};
pub use input::input_warnings;
pub use matches::{Matched, Matches};
pub use metrics::as_prometheus_text;
pub use monitor::Monitor;
pub use observer::{Observer, STORE_TIMEOUT};
pub use report::{Addresses, ClusterInfo, now_millis};
pub use snapshot::{
    ClusterStatus, Condition, Counts, NodeState, NodeStatus, ReaderState, ReaderStatus, Reasons,
    ReceiverState, ReceiverStatus, Role, Sample, StreamState, StreamStatus, Usage, Verdict,
    idle_time,
};
pub use stored::StoredProgress;
pub use watch::{Members, Watch};
