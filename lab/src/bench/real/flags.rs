//! The flags that only the `real-*` scenarios take.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, bail};
use etg_harness::{ASSEMBLER, COLLECTOR, Cluster, Node};

use crate::bench::running::first_assembler_in_state;

#[derive(clap::Args, Clone, Debug, Default, PartialEq)]
#[command(next_help_heading = "Options of the real-* scenarios")]
pub struct Flags {
    /// Number of receivers [default: one for each 500,000 spans a second]
    #[arg(long, conflicts_with = "kafka", value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub receivers: Option<u16>,
    /// The value of `--collectors`, if it was given. Otherwise `etg up` chooses.
    #[arg(skip)]
    pub collectors: Option<u32>,
    /// Number of assemblers [default: as `etg up` chooses]
    #[arg(long, value_name = "N")]
    pub assemblers: Option<u32>,
    /// Kill this node for good, halfway through the traffic: collector-ID, assembler-ID, leader or standby
    #[arg(long, value_name = "NODE")]
    pub kill: Option<Victim>,
    /// How long to generate before sending begins [default: what the machine's cores should need]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub head_start: Option<Duration>,
    /// How long to wait for missing traces after the last request [default: 75s, or 10m for a backlog]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub patience: Option<Duration>,
    /// Print a line for each second before the summary: spans, traces, waits and cores
    #[arg(long)]
    pub timeline: bool,
    /// Keep the run's folder, with the store, `run/nodes.json` and the logs
    #[arg(long)]
    pub keep: bool,
}

/// The node that `--kill` names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Victim {
    Numbered {
        role: &'static str,
        id: u32,
    },
    /// The first assembler that `etg status` shows in this state.
    InState(&'static str),
}

impl Victim {
    pub fn find(self, cluster: &Cluster) -> Result<Node> {
        let (role, id) = match self {
            Self::Numbered { role, id } => (role, id),
            Self::InState(state) => (ASSEMBLER, first_assembler_in_state(cluster, state)?),
        };
        match cluster.nodes.alive().into_iter().find(|node| node.role == role && node.id == id) {
            Some(node) => Ok(node),
            None => bail!("there is no {role} {id} to kill"),
        }
    }
}

impl FromStr for Victim {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match (text, text.split_once('-')) {
            ("leader", _) => Self::InState("planning"),
            ("standby", _) => Self::InState("standing_by"),
            (_, Some((COLLECTOR, id))) => Self::Numbered { role: COLLECTOR, id: id.parse()? },
            (_, Some((ASSEMBLER, id))) => Self::Numbered { role: ASSEMBLER, id: id.parse()? },
            _ => bail!("expected collector-ID, assembler-ID, leader or standby"),
        })
    }
}
