//! The cluster of a `target-*` scenario. Each node is started by hand, as on a machine of its own, and none is restarted.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use etg_harness::{ASSEMBLER, COLLECTOR, Etg, Node, Process, RECEIVER};
use etg_harness::{free_address, free_port, http_get, interrupt, run};
use serde_json::json;

use super::demands::{FAILOVER, Target, ZONES};
use super::flags::{Flags, Place};
use super::up::{START_TIMEOUT, end_of};
use super::usage::{EXPORTER, PAGE, Usage};
use crate::bench::scratch::Scratch;
use crate::bench::setup::{BUDGET_BYTES_DEFAULT, Setup};
use crate::silent_peers::SILENT_PEERS;

/// By default, each zone has one receiver, one collector and one assembler for so many spans a second of all traffic.
const RATES_PER_NODE_IN_ZONE: [u64; 3] = [700_000, 500_000, 700_000];
/// On several machines, the ports of the first receiver, collector and assembler. On one, any are taken that are free.
const FIRST_PORTS: [u32; 3] = [5_000, 7_500, 8_500];
/// There, each node serves its metrics so many ports further on. Receivers take calls on those too.
const METRICS_PORT_OFFSET: u16 = 5_000;
/// What an assembler logs for each shard that it takes over.
const TAKEOVER: &str = "has taken shard";

/// Dropping it kills all nodes.
pub struct Zones<'a> {
    setup: &'a Setup,
    flags: &'a Flags,
    scratch: &'a Scratch,
    /// Those on this machine.
    nodes: Vec<(Node, Process)>,
    /// The addresses of all, on any machine.
    pub receivers: Vec<String>,
}

/// Makes the store.
pub fn init(setup: &Setup, scratch: &Scratch) -> Result<()> {
    let mut init = scratch.etg_as(&setup.program, "init").command(&["init", "--request-log"])?;
    if has_flag(setup, &["init"], "--failover")? && setup.up_values("--failover").is_empty() {
        init.arg(format!("--failover={FAILOVER:?}"));
    }
    run(init.args(SILENT_PEERS).args(&setup.up_args)).map(drop)
}

/// Whether this build of `etg` takes `flag` after `words`.
fn has_flag(setup: &Setup, words: &[&str], flag: &str) -> Result<bool> {
    Ok(run(Command::new(&setup.program).args(words).arg("--help"))?.contains(&format!("{flag} <")))
}

impl<'a> Zones<'a> {
    /// Starts all nodes of this machine at once, and returns when they are ready.
    pub fn start(
        setup: &'a Setup,
        target: Target,
        flags: &'a Flags,
        scratch: &'a Scratch,
        backend: Option<SocketAddr>,
    ) -> Result<Self> {
        fs::create_dir_all(scratch.run_dir())?;
        let by_rate =
            RATES_PER_NODE_IN_ZONE.map(|it| ZONES * setup.traffic.rate.div_ceil(it) as u32);
        let [receivers, collectors, assemblers] = target.nodes.unwrap_or(by_rate);
        let addresses = |count: u32, first_port: u32| {
            let fixed =
                |id| Some(format!("{}:{}", flags.target.machines.of_node(id)?, first_port + id));
            (0..count).map(|id| fixed(id).map_or_else(free_address, Ok)).collect::<Result<Vec<_>>>()
        };
        let receivers = addresses(flags.receivers.unwrap_or(receivers), FIRST_PORTS[0])?;
        let collectors = addresses(flags.collectors.unwrap_or(collectors), FIRST_PORTS[1])?;
        let assemblers = addresses(flags.assemblers.unwrap_or(assemblers), FIRST_PORTS[2])?;
        let mut zones =
            Self { setup, flags, scratch, nodes: Vec::new(), receivers: receivers.clone() };
        let memory = format!("--memory={}", setup.memory_bytes);
        let (metrics, listen) = ("--metrics={metrics}", "--listen={address}");
        let peers = [("collectors", &collectors), ("assemblers", &assemblers)]
            .map(|(flag, addresses)| format!("--{flag}={}", addresses.join(",")));
        let receiver = [&memory, metrics, "--listen-otlp={address}", "--id={id}"];
        zones.add(RECEIVER, &receivers, &receiver)?;
        zones.add(COLLECTOR, &collectors, &[&memory, metrics, listen])?;
        zones.add(ASSEMBLER, &assemblers, &[&memory, metrics, listen, &peers[0], &peers[1]])?;
        if let Some(backend) = backend {
            let exporters = vec![String::new(); flags.target.exporters.unwrap_or(1) as usize];
            let to = format!("--to=http://{backend}");
            zones.add(EXPORTER, &exporters, &[&to, "--protocol=grpc", "--name=backend"])?;
        }
        if flags.target.reads_at(Place::Page) {
            let index = format!("--index={}", scratch.path().join("index").display());
            let pages = (0..flags.target.pages.unwrap_or(1)).map(|_| free_address());
            zones.add(PAGE, &pages.collect::<Result<Vec<_>>>()?, &[listen, &index])?;
        }
        zones.list_nodes()?;
        zones.wait_until_ready()?;
        Ok(zones)
    }

    /// Starts a node for each address.
    fn add(&mut self, role: &str, addresses: &[String], arguments: &[&str]) -> Result<()> {
        let words: &[&str] = match role {
            EXPORTER => &["export", "otlp"],
            PAGE => &["query"],
            _ => &[role],
        };
        let (mut arguments, machines) = (arguments.to_vec(), &self.flags.target.machines);
        arguments.extend((machines.is_spread() && !is_reader(role)).then_some("--no-tls"));
        arguments.extend(has_flag(self.setup, words, "--zone")?.then_some("--zone=zone-{zone}"));
        for (_, given) in self.flags.target.arguments.iter().filter(|it| it.0 == role) {
            // A flag may not be given twice, so the user's takes the place of ours.
            let ours = |it: &&str| it.starts_with("--memory=") || it.starts_with("--zone=");
            arguments.retain(|it| !ours(it) || it.split('=').next() != given.split('=').next());
            arguments.push(given);
        }
        let is_here =
            |id| if is_reader(role) { machines.has_reader(id) } else { machines.has_node(id) };
        for (id, address) in (0..).zip(addresses).filter(|&(id, _)| is_here(id)) {
            let metrics = match address.parse::<SocketAddr>() {
                Ok(own) if machines.is_spread() && !is_reader(role) => {
                    SocketAddr::new(own.ip(), own.port() + METRICS_PORT_OFFSET).to_string()
                }
                _ => free_address()?,
            };
            let addr = address.clone();
            let mut node = Node { role: role.into(), id, addr, metrics, ..Node::default() };
            let etg = Etg {
                log: Some(self.log_of(&node)),
                ..self.scratch.etg_as(&self.setup.program, role)
            };
            let mut command = etg.command(words)?;
            for argument in &arguments {
                command.arg(fill_in(argument, &node)?);
            }
            match role {
                EXPORTER => node.metrics.clear(),
                PAGE => node.metrics.clone_from(address),
                _ => {}
            }
            let argv = [command.get_program()].into_iter().chain(command.get_args());
            node.argv = argv.map(|it| it.to_string_lossy().into_owned()).collect();
            command.env("TMPDIR", self.scratch.path()).stdout(Stdio::null());
            let process = Process::spawn("a node", &mut command)?;
            self.nodes.push((Node { pid: process.pid(), ..node }, process));
        }
        Ok(())
    }

    /// Writes `nodes.json` as `etg up` would, for whoever profiles the run.
    fn list_nodes(&self) -> Result<()> {
        let entries = self.nodes.iter().map(|(Node { role, id, pid, addr, metrics, argv }, _)| {
            json!({"role": role, "id": id, "pid": pid, "addr": addr, "metrics": metrics, "argv": argv})
        });
        let text = serde_json::to_vec_pretty(&Vec::from_iter(entries))?;
        Ok(fs::write(self.scratch.run_dir().join("nodes.json"), text)?)
    }

    fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        for index in 0..self.nodes.len() {
            let log = self.log_of(&self.nodes[index].0);
            let (Node { role, id, metrics, .. }, process) = &mut self.nodes[index];
            let path = if role == PAGE { "/api/services" } else { "/readyz" };
            while !metrics.is_empty()
                && http_get(metrics, path).is_none_or(|(status, _)| status != 200)
            {
                interrupt::check()?;
                let may_start = process.try_exit()?.is_none() && Instant::now() < deadline;
                ensure!(
                    may_start,
                    "{role} {id} did not start. Its log ends with:\n{}",
                    end_of(&log)
                );
                thread::sleep(Duration::from_millis(50));
            }
        }
        Ok(())
    }

    pub fn watch(&self, usage: &mut Usage) {
        for (node, _) in &self.nodes {
            let given = node.argv.iter().find_map(|it| it.strip_prefix("--memory=")?.parse().ok());
            let budget_bytes =
                given.map_or(BUDGET_BYTES_DEFAULT, |size: bytesize::ByteSize| size.0);
            usage.watch(node.clone(), Some(budget_bytes)).zone = Some(zone_of(node));
        }
    }

    /// How many shards have been taken over so far, by the assemblers' logs.
    pub fn takeovers(&self) -> Result<usize> {
        let logs =
            self.nodes.iter().filter(|it| it.0.role == ASSEMBLER).map(|it| self.log_of(&it.0));
        logs.map(|log| Ok(fs::read_to_string(log).context("a log")?.matches(TAKEOVER).count()))
            .sum()
    }

    fn log_of(&self, node: &Node) -> PathBuf {
        self.scratch.run_dir().join(format!("{}-{}.log", node.role, node.id))
    }
}

/// The first zone is the one that a scenario loses, so a single reader is not there.
fn zone_of(node: &Node) -> u32 {
    (node.id + u32::from(is_reader(&node.role))) % ZONES
}

fn is_reader(role: &str) -> bool {
    [EXPORTER, PAGE].contains(&role)
}

fn fill_in(argument: &str, node: &Node) -> Result<String> {
    let port = if argument.contains("{port}") { free_port()? } else { 0 };
    Ok(argument
        .replace("{address}", &node.addr)
        .replace("{metrics}", &node.metrics)
        .replace("{id}", &node.id.to_string())
        .replace("{zone}", &zone_of(node).to_string())
        .replace("{port}", &port.to_string()))
}
