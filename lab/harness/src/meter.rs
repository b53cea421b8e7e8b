//! Samples what each node uses.
//!
//! The kernel's counters only grow, so the last sample of a process holds all but its last moments.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::{Node, NodeList, proc};

/// What one process has used since it started.
#[derive(Clone, Copy)]
pub struct Usage {
    /// User and system time.
    pub cpu: Duration,
    /// The most resident memory that it has had.
    pub peak_bytes: u64,
    /// From files and sockets.
    pub read_bytes: u64,
}

/// The last sample of every process that was a node. A restarted node is there twice.
pub type Samples = BTreeMap<Node, Usage>;

/// A thread that samples clusters. It ends when this is dropped.
pub struct Meter {
    intervals: Sender<Duration>,
    thread: JoinHandle<Samples>,
}

impl Meter {
    /// Samples every process of `clusters`, once in each `interval`.
    pub fn start(clusters: Vec<NodeList>, mut interval: Duration) -> Self {
        let (intervals, new_intervals) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut samples = Samples::new();
            loop {
                samples.extend(clusters.iter().flat_map(sample));
                match new_intervals.recv_timeout(interval) {
                    Ok(new_interval) => interval = new_interval,
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return samples,
                }
            }
        });
        Self { intervals, thread }
    }

    /// Takes a sample at once, and then one in each `interval`.
    pub fn set_interval(&self, interval: Duration) {
        self.intervals.send(interval).expect("the thread runs until the sender is dropped");
    }

    /// Stops sampling.
    pub fn finish(self) -> Samples {
        drop(self.intervals);
        self.thread.join().expect("sampling does not panic")
    }
}

/// The usage of the supervisor and of all nodes that are alive.
pub fn sample(nodes: &NodeList) -> Samples {
    let running = nodes.all().into_iter().filter(|node| nodes.is_running(node));
    running.filter_map(|node| usage(node.pid).map(|usage| (node, usage))).collect()
}

fn usage(pid: u32) -> Option<Usage> {
    Some(Usage {
        cpu: proc::cpu(pid)?,
        peak_bytes: proc::peak_bytes(pid)?,
        read_bytes: proc::read_bytes(pid).unwrap_or(0),
    })
}
