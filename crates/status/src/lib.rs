//! How a cluster is doing. Nothing here has a say in what is output, and nothing counts per span.
//!
//! - An [`Observer`] needs only the store. It finds the nodes through the planner's note there, asks
//!   them, and returns a [`ClusterStatus`], also when no cluster is running.
//! - A [`Monitor`] is the other end, inside each node. It answers those calls, and serves metrics,
//!   health and readiness over HTTP.
//! - An assembler also keeps a [`Watch`], which works out the age of the oldest error not yet
//!   output and what is holding it up. Those that stand by copy that from the planner.
//!
//! ```no_run
//! # async fn show(store: etg_store::Store, manifest: etg_store::Manifest) {
//! let observer = etg_status::Observer::new(store, manifest, None);
//! println!("{}", observer.status().await.verdict.sentence);
//! # }
//! ```

mod followers;
mod node;
mod observer;
mod report;
mod saved;
mod snapshot;
mod watch;
pub mod words;

pub use followers::Followers;
pub use node::{Monitor, serve_http};
pub use observer::{Observer, Sighting};
pub use saved::Saved;
pub use snapshot::{
    ClusterStatus, Condition, Counts, NodeState, NodeStatus, Role, Sample, StreamState,
    StreamStatus, Verdict,
};
pub use watch::{Members, Watch};
