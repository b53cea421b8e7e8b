//! Samples what each node uses.
//!
//! The kernel's counters only grow, so the last sample of a process holds all but its last moments.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use etg_harness::proc;

use crate::bench::cluster::{Node, Roster};

const PAUSE_AT_FIRST: Duration = Duration::from_millis(10);

/// What one process has used since it started.
#[derive(Clone, Copy)]
pub struct Usage {
    pub cpu: Duration,
    pub peak_bytes: u64,
    pub read_bytes: u64,
}

/// The last sample of every process that was a node. A restarted node is there twice.
pub type Samples = BTreeMap<Node, Usage>;

/// A thread that samples a cluster. It ends when this is dropped.
pub struct Meter {
    pauses: Sender<Duration>,
    thread: JoinHandle<Samples>,
}

impl Meter {
    pub fn start(roster: Roster) -> Self {
        let (pauses, new_pauses) = mpsc::channel();
        let thread = thread::spawn(move || {
            let (mut samples, mut pause) = (Samples::new(), PAUSE_AT_FIRST);
            loop {
                samples.extend(sample(&roster));
                match new_pauses.recv_timeout(pause) {
                    Ok(new_pause) => pause = new_pause,
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return samples,
                }
            }
        });
        Self { pauses, thread }
    }

    /// Samples seldom, for as long as the nodes are not about to end.
    pub fn relax(&self) {
        self.set_pause(Duration::from_millis(250));
    }

    /// Samples often, as it did at first.
    pub fn hurry(&self) {
        self.set_pause(PAUSE_AT_FIRST);
    }

    fn set_pause(&self, pause: Duration) {
        self.pauses.send(pause).expect("the thread runs until the sender is dropped");
    }

    pub fn finish(self) -> Samples {
        drop(self.pauses);
        self.thread.join().expect("sampling does not panic")
    }
}

/// The usage of the supervisor and of all its nodes that are alive.
pub fn sample(roster: &Roster) -> Samples {
    roster.all().into_iter().filter_map(|node| usage(node.pid).map(|usage| (node, usage))).collect()
}

fn usage(pid: u32) -> Option<Usage> {
    Some(Usage {
        cpu: proc::cpu(pid)?,
        peak_bytes: proc::peak_bytes(pid)?,
        read_bytes: proc::read_bytes(pid).unwrap_or(0),
    })
}
