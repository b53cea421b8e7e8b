//! Runs `etg` and third-party programs from the outside. The tests with real processes, the
//! benchmarks and the checkers in `etg-lab` all build on this crate. It links no part of `etg`.
//!
//! **Processes.** A [`Process`] is a child that is killed when it is dropped. A [`Daemon`] is a
//! server that dies with us even if we are killed. [`proc`] tells what any process has used, and
//! [`interrupt`] turns Ctrl-C into an error, so that everything is dropped in order.
//!
//! **A cluster.** [`Etg`] is one build of the program together with a store, and makes commands
//! for the two. A [`Cluster`] owns an `etg up`, or nodes that were started by hand, and lists each
//! as a [`Node`]. A [`Meter`] samples what the nodes use, and a [`Follower`] records when each trace
//! is output.
//!
//! **Faults.** A node can be sent any signal. A [`Relay`] stalls or cuts one TCP link, and a
//! [`Proxy`] delays, refuses or falsifies HTTP requests. On Linux, a [`Network`] is a network
//! namespace, and a [`Lan`] joins several of them so that packets can really be dropped.
//!
//! **Third-party programs.** [`cached`] fetches a pinned program once for each machine, and
//! [`fetch_slow_tools`] does so before any test asks. [`Kafka`] is
//! a cluster of Apache Kafka brokers. [`start_otelcol`], [`Jaeger`], [`Shop`] and [`S3`] are built
//! with Go, from the modules pinned in `go/`. A [`Browser`] is the system's Chromium.

mod cluster;
mod daemon;
mod etg;
mod follower;
pub mod interrupt;
mod lan;
mod loopback;
mod meter;
mod network;
mod node;
pub mod proc;
mod process;
mod proxy;
mod relay;
mod skip;
mod tools;
mod wait;

pub use cluster::{Cluster, NodeList};
pub use daemon::Daemon;
pub use etg::Etg;
pub use follower::{Digesting, Followed, Follower, Keep};
pub use lan::Lan;
pub use loopback::{free_address, free_port, http_get};
pub use meter::{Meter, Samples, Usage, sample};
pub use network::Network;
pub use node::{ASSEMBLER, COLLECTOR, Node, RECEIVER, SUPERVISOR};
pub use process::{Exit, Process, run, send_signal};
pub use proxy::{Fate, Proxy};
pub use relay::{Direction, Relay};
pub use rustix::process::Signal;
pub use skip::{NotPermitted, skip};
pub use tools::*;
pub use wait::{wait_for, wait_until};
