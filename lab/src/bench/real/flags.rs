//! The flags that only the `real-*` and `target-*` scenarios take.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use etg_harness::{ASSEMBLER, COLLECTOR, RECEIVER};
use serde::{Deserialize, Serialize};

use super::demands::{Demands, Victim};
use super::machines::Machines;
use super::usage::{EXPORTER, PAGE};
use crate::bench::bucket::{Choice, Latency};

#[derive(clap::Args, Clone, Debug, Default, PartialEq)]
#[command(next_help_heading = "Options of the real-* and target-* scenarios")]
pub struct Flags {
    /// Number of receivers [default: by the rate]
    #[arg(long, conflicts_with = "kafka", value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub receivers: Option<u32>,
    /// The value of `--collectors`, if it was given.
    #[arg(skip)]
    pub collectors: Option<u32>,
    /// Number of assemblers [default: as `etg up` chooses, or by the rate]
    #[arg(long, value_name = "N")]
    pub assemblers: Option<u32>,
    /// Kill this node for good, halfway through the traffic: collector-ID, assembler-ID, receiver-ID, leader or standby
    #[arg(long, value_name = "NODE", value_parser = victim)]
    pub kill: Option<Victim>,
    /// A node that is killed falls silent instead, with its connections open, as when its machine is lost
    #[arg(long)]
    pub silently: bool,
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
    #[command(flatten)]
    pub target: TargetFlags,
}

#[derive(clap::Args, Clone, Debug, Default, PartialEq)]
#[command(next_help_heading = "Options of the target-* scenarios")]
pub struct TargetFlags {
    /// Where to check the traces and take their waits. The other readers are not run [default: all]
    #[arg(long, value_enum, value_delimiter = ',', value_name = "PLACE,..")]
    readers: Vec<Place>,
    /// Number of exporters, which all get the same name [default: 1]
    #[arg(long, value_name = "N")]
    pub exporters: Option<u32>,
    /// Number of servers of the page, of which the first is asked [default: 1]
    #[arg(long, value_name = "N")]
    pub pages: Option<u32>,
    /// How long the bucket takes. A connection moves 90 MB/s in any case [default: long-tail]
    #[arg(long, value_enum, conflicts_with_all = ["store", "local_bucket"])]
    pub latency: Option<Latency>,
    /// The share of instances that send through Collectors, from 0 to 1 [default: 0.8]
    #[arg(long, value_name = "SHARE")]
    pub batched: Option<f64>,
    /// A sender's next connection goes to the next receiver of its zone, and not to the same one again
    #[arg(long)]
    pub round_robin: bool,
    /// Let each sender have so many times the requests in flight that it has by default
    #[arg(long, value_name = "N")]
    pub times_in_flight: Option<NonZeroUsize>,
    /// A further argument for each node of a role, as in collector=--memory=2GB. In it, {id}, {zone} and {port} become
    /// the node's number, its zone's, and a free port. May be repeated
    #[arg(long = "flag", value_name = "ROLE=ARG", value_parser = role_and_argument)]
    pub arguments: Vec<(String, String)>,
    #[command(flatten)]
    pub machines: Machines,
}

/// Where traces arrive.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    clap::ValueEnum,
    strum::Display,
    Deserialize,
    Serialize,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Place {
    /// `etg cat --follow`
    Store,
    /// An OTLP endpoint behind `etg export otlp`, which takes 30 ms a request
    Backend,
    /// The API of `etg query`
    Page,
}

impl Flags {
    /// The bucket that the user has `chosen`, or else the scenario's.
    pub fn bucket(&self, chosen: Option<Choice>, demands: Demands) -> Option<Choice> {
        let (latency, (shards, own_shard)) =
            (self.target.latency.unwrap_or_default(), self.target.machines.shards());
        chosen.or(demands.target.map(|_| Choice::StandIn { latency, shards, own_shard }))
    }
}

impl TargetFlags {
    pub fn reads_at(&self, place: Place) -> bool {
        self.readers.is_empty() || self.readers.contains(&place)
    }
}

fn victim(text: &str) -> Result<Victim> {
    let role = |name| [COLLECTOR, ASSEMBLER, RECEIVER].into_iter().find(|&role| role == name);
    Ok(match (text, text.split_once('-').map(|(name, id)| (role(name), id))) {
        ("leader", _) => Victim::InState("planning"),
        ("standby", _) => Victim::InState("standing_by"),
        (_, Some((Some(role), id))) => Victim::Numbered { role, id: id.parse()? },
        _ => bail!("expected collector-ID, assembler-ID, receiver-ID, leader or standby"),
    })
}

fn role_and_argument(text: &str) -> Result<(String, String)> {
    let (role, argument) = text.split_once('=').context("expected ROLE=ARG")?;
    let roles = [RECEIVER, COLLECTOR, ASSEMBLER, EXPORTER, PAGE];
    ensure!(roles.contains(&role), "the roles are {}", roles.join(", "));
    Ok((role.into(), argument.into()))
}
