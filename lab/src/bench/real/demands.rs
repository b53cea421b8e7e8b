//! What the `real-*` and `target-*` scenarios do to a cluster, and ask of it.

use std::time::Duration;

use etg_traffic::Settings;

pub const WAIT_MAX: Duration = Duration::from_secs(10);
/// Node `n` of each role is in zone `n % ZONES`. The zones are only names: all nodes are equally near each other.
pub const ZONES: u32 = 3;
/// The value of `--failover`, which the senders' balancer keeps.
pub const FAILOVER: Duration = Duration::from_secs(10);
pub const SLOW_BUCKET_LASTS: Duration = Duration::from_secs(60);
/// In a `target-*` scenario. In the others no trace may be marked.
pub const MARKED_SHARE_MAX: f64 = 0.01;
/// A trace of this size must come out whole and delay no other, but has no limit on its own wait.
pub const JOB_SPANS: u64 = 200_000;

/// What a scenario asks of the cluster, besides the right answer, its budgets and no refusals.
#[derive(Clone, Copy, Debug)]
pub struct Demands {
    /// Run `etg up` without flags, and send to it without compression.
    pub is_bare: bool,
    /// The longest wait in a run that loses a node.
    pub wait_max_after_kill: Duration,
    /// The longest wait at the store in a run that loses none.
    pub store_wait_max: Duration,
    /// A backlog must be caught up this many times as fast as it was sent.
    pub pace_min: f64,
    /// The aim for the CPU time of all nodes, in floors. It is shown, and not enforced.
    pub floors_aim: Option<f64>,
    /// Set in the `target-*` scenarios.
    pub target: Option<Target>,
}

#[derive(Clone, Copy, Debug)]
pub struct Target {
    /// Makes the traffic from that of a calm sale, and its length in seconds.
    pub layers: fn(Settings, u32) -> Vec<Layer>,
    pub fault: Option<Fault>,
    /// Receivers, collectors and assemblers, unless they follow the rate.
    pub nodes: Option<[u32; 3]>,
    pub dollars_max: Option<Dollars>,
    /// How often the collectors may fetch the log, and inflate its spans, in a run without a fault.
    pub rereads_max: Option<f64>,
    pub recovery: Recovery,
}

/// The time after receivers are lost or the bucket has become slow, in which traces may be marked and may wait longer.
#[derive(Clone, Copy, Debug)]
pub struct Recovery {
    pub lasts: Duration,
    pub wait_max: Duration,
}

impl Recovery {
    pub const TARGET: Self =
        Self { lasts: Duration::from_secs(60), wait_max: Duration::from_secs(35) };
}

/// Traffic at a steady rate. That of a run is the sum of its layers.
#[derive(Clone)]
pub struct Layer {
    /// When it begins, in seconds after the opening.
    pub start_s: u32,
    pub traffic: Settings,
}

/// What strikes the cluster while the traffic goes on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Loss(Victim),
    /// All nodes of the first zone, which has the leader, fall silent for good.
    ZoneLoss,
    /// The busiest collector and the busiest assembler get a fifth of the time.
    SlowMachine,
    /// The busiest receiver gets a twentieth of the time.
    SlowReceiver,
    /// Each request to the bucket takes a second more, for [`SLOW_BUCKET_LASTS`].
    SlowBucket,
}

/// The node that is lost.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Victim {
    Numbered {
        role: &'static str,
        id: u32,
    },
    /// The first assembler that `etg status` shows in this state.
    InState(&'static str),
    /// The node of this role that has used the most CPU time, apart from the first, which may be the leader.
    Busiest(&'static str),
}

/// A limit on the cost of a month.
#[derive(Clone, Copy, Debug)]
pub enum Dollars {
    /// On everything, for each million spans a second. It holds from that rate up.
    PerMillion(f64),
    /// On the bucket's requests.
    Requests(f64),
}

impl Demands {
    pub fn wait_max(&self, is_at_store: bool, has_kill: bool) -> Duration {
        match (has_kill, is_at_store) {
            (true, _) => self.wait_max_after_kill,
            (false, true) => self.store_wait_max,
            (false, false) => WAIT_MAX,
        }
    }
}
