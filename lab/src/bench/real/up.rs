//! The cluster of a `real-*` scenario: one `etg up`.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use etg_harness::{ASSEMBLER, COLLECTOR, Cluster, Node, RECEIVER, SUPERVISOR, wait_until};

use super::demands::Demands;
use super::flags::Flags;
use super::usage::Usage;
use crate::bench::scratch::Scratch;
use crate::bench::setup::{BUDGET_BYTES_DEFAULT, Setup};
use crate::silent_peers::SILENT_PEERS;

pub const START_TIMEOUT: Duration = Duration::from_secs(120);
const SPANS_PER_RECEIVER_SECOND: u64 = 500_000;
/// Room for a span in gzip, with its share of the log's index and of the output.
pub const STORED_BYTES_PER_SPAN: u64 = 150;
/// The default of `--log-size` in a folder.
const LOG_BYTES_MIN: u64 = 10_000_000_000;

pub struct Up<'a> {
    pub setup: &'a Setup,
    pub demands: Demands,
    pub flags: &'a Flags,
    pub scratch: &'a Scratch,
}

impl Up<'_> {
    pub fn start(&self, cluster: &mut Cluster, usage: &mut Usage) -> Result<()> {
        let arguments = self.arguments();
        if self.demands.is_bare {
            let mut up = Command::new(&self.setup.program);
            up.arg("up").args(arguments).current_dir(self.scratch.path()).stdin(Stdio::null());
            if !self.setup.show_log {
                up.stderr(File::create(self.scratch.log())?);
            }
            cluster.start_node(SUPERVISOR, 0, up)?;
        } else {
            cluster.start_supervisor(|up| _ = up.args(arguments))?;
        }
        wait_until(START_TIMEOUT, || cluster.is_up() || cluster.check().is_err());
        for node in Node::read_all(cluster.run_dir()).context("`etg up` did not start")? {
            let has_given_budget = [COLLECTOR, RECEIVER, ASSEMBLER].contains(&node.role.as_str());
            let budget_bytes =
                if has_given_budget { self.setup.memory_bytes } else { BUDGET_BYTES_DEFAULT };
            usage.watch(node, Some(budget_bytes));
        }
        usage.watch_process(SUPERVISOR, cluster.children()[0].pid());
        Ok(())
    }

    /// Nothing but the defaults, the size of the log, the silent peers, and what the user has asked for.
    fn arguments(&self) -> Vec<String> {
        let Self { setup, flags, .. } = self;
        let mut arguments = SILENT_PEERS.map(str::to_owned).to_vec();
        if let Some(broker) = &self.scratch.broker {
            arguments
                .extend([format!("--streams={}", broker.address()), "--input=otlp-proto".into()]);
        } else if !self.demands.is_bare {
            let usual = setup.traffic.rate.div_ceil(SPANS_PER_RECEIVER_SECOND);
            let receivers = flags.receivers.map_or(usual, u64::from);
            arguments.extend((0..receivers).map(|_| "--listen-otlp=127.0.0.1:0".into()));
            let log_bytes = LOG_BYTES_MIN.max(setup.traffic.spans * STORED_BYTES_PER_SPAN);
            if setup.up_values("--log-size").is_empty() {
                arguments.push(format!("--log-size={log_bytes}"));
            }
        }
        if setup.memory_bytes != BUDGET_BYTES_DEFAULT {
            let flags = ["--memory", "--assembler-memory"];
            arguments.extend(flags.map(|flag| format!("{flag}={}", setup.memory_bytes)));
        }
        arguments.extend(flags.collectors.map(|count| format!("--collectors={count}")));
        arguments.extend(flags.assemblers.map(|count| format!("--assemblers={count}")));
        arguments.extend(flags.kill.map(|_| "--no-restart".into()));
        arguments.extend_from_slice(&setup.up_args);
        arguments
    }
}

/// The last lines of a log.
pub fn end_of(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines = Vec::from_iter(text.lines());
    lines[lines.len().saturating_sub(5)..].join("\n")
}
