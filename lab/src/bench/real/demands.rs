//! What the `real-*` scenarios ask of a cluster.

use std::time::Duration;

pub const WAIT_MAX: Duration = Duration::from_secs(10);

/// What a scenario asks of the cluster, besides the right answer, its budgets and no refusals.
#[derive(Clone, Copy, Debug)]
pub struct Demands {
    /// Run `etg up` without flags, and send to it without compression.
    pub is_bare: bool,
    /// The longest wait in a run that loses a node.
    pub wait_max_after_kill: Duration,
    /// A backlog must be caught up at least as fast as it was sent.
    pub must_keep_pace: bool,
    /// The aim for the CPU time of all nodes, in floors. It is shown, and not enforced.
    pub floors_aim: Option<f64>,
}

impl Demands {
    pub fn wait_max(&self, has_kill: bool) -> Duration {
        if has_kill { self.wait_max_after_kill } else { WAIT_MAX }
    }
}
