//! Scenarios in which something fails under load.
//!
//! Each lets the sale run for a moment, strikes, and lets it run on. `table` lists them. Their
//! scripts are in `nodes` (signals), `cuts` (the network) and `surroundings` (streams, store and
//! processor), and what these check beyond answer, wait and memory is in `checks`.

mod checks;
mod cuts;
mod nodes;
mod surroundings;
mod table;

use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

pub use self::table::{FAULTS, SOAK};
use crate::bench::cluster::{COLLECTOR, Node};
use crate::bench::figures::Check;
use crate::bench::trial::Running;

/// The healthy time before a fault.
const LEAD: Duration = Duration::from_secs(2);

/// What a scenario's fault strikes, and what it needs.
#[derive(Clone, Debug)]
pub struct Fault {
    /// A role and an ID, where one node is struck.
    victim: (&'static str, u32),
    /// By default, long enough for silent connections to be given up.
    pub length: Duration,
    pub needs_lan: bool,
    /// The store gets a file system of its own, which can be filled.
    pub needs_volume: bool,
    /// The most that collectors may read, as a multiple of the streams.
    pub reads_max: Option<f64>,
}

impl Default for Fault {
    fn default() -> Self {
        let (victim, length) = ((COLLECTOR, 0), Duration::from_secs(8));
        Self { victim, length, needs_lan: false, needs_volume: false, reads_max: None }
    }
}

/// What a script has to add to the figures.
#[derive(Default)]
pub struct Findings {
    pub checks: Vec<Check>,
    /// A time in which no output can be expected. Waits that span it count from its end.
    pub outage: Option<Range<Instant>>,
    /// The outage excuses only those traces that some stream was not yet a reach past.
    pub is_stall: bool,
}

/// This machine does not let a scenario be set up, which says nothing about the cluster.
#[derive(Debug)]
pub struct NotPermitted(pub String);

impl fmt::Display for NotPermitted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for NotPermitted {}

impl Running<'_> {
    fn nodes(&self, chosen: impl Fn(&Node) -> bool) -> Vec<Node> {
        self.cluster.roster.all().into_iter().filter(chosen).collect()
    }

    /// The newest process of a node.
    fn node(&self, role: &str, id: u32) -> Result<Node> {
        let mut found = self.nodes(|node| node.role == role && node.id == id);
        found.pop().with_context(|| format!("there is no {role} {id}"))
    }

    fn victim(&self) -> Result<Node> {
        let (role, id) = self.setup.fault.victim;
        self.node(role, id)
    }

    /// Runs `fault`, during which no output can be expected.
    fn outage(&mut self, fault: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let start = Instant::now();
        fault(self)?;
        self.findings.outage = Some(start..Instant::now());
        Ok(())
    }

    fn pass_fault(&mut self) -> Result<()> {
        self.pass(self.setup.fault.length)
    }
}
