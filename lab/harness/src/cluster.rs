//! A running cluster: an `etg up`, nodes that were started by hand, or both.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;

use crate::{Etg, Exit, Network, Node, Process, SUPERVISOR};

/// A view of a cluster's processes that stays up to date, and that other threads can hold.
#[derive(Clone)]
pub struct NodeList {
    etg: Etg,
    run_dir: PathBuf,
    started_by_us: Arc<Mutex<Vec<Node>>>,
}

impl NodeList {
    /// The nodes in `nodes.json`, and then the processes that we started, `etg up` among them.
    /// The dead are included. A node that was run again by hand comes after its earlier process.
    pub fn all(&self) -> Vec<Node> {
        let supervised = Node::read_all(&self.run_dir).unwrap_or_default();
        [supervised, self.started_by_us.lock().unwrap().clone()].concat()
    }

    /// The nodes that are alive, without `etg up`.
    pub fn alive(&self) -> Vec<Node> {
        let mut nodes = self.all();
        nodes.retain(|node| node.role != SUPERVISOR && self.is_running(node));
        nodes
    }

    /// Whether the process ID of `node` still belongs to this cluster.
    pub fn is_running(&self, node: &Node) -> bool {
        self.etg.owns(node.pid)
    }
}

/// The processes of one cluster. Dropping it stops them.
pub struct Cluster {
    /// Who is in it.
    pub nodes: NodeList,
    /// Where its sockets live.
    pub network: Network,
    processes: Vec<Process>,
}

impl Cluster {
    /// A cluster in which nothing runs yet.
    pub fn new(etg: Etg, run_dir: PathBuf, network: Network) -> Self {
        let nodes = NodeList { etg, run_dir, started_by_us: Arc::default() };
        Self { nodes, network, processes: Vec::new() }
    }

    /// Where `etg up` keeps `nodes.json`.
    pub fn run_dir(&self) -> &Path {
        &self.nodes.run_dir
    }

    /// A command of `etg` on this cluster's store, to run in its network.
    pub fn command(&self, words: &[&str]) -> Result<Command> {
        self.command_in(&self.network, words)
    }

    /// The same in another network.
    pub fn command_in(&self, network: &Network, words: &[&str]) -> Result<Command> {
        self.nodes.etg.command_in(network, words)
    }

    /// Starts `etg up` on this cluster's store and run folder. `add_flags` adds all other flags.
    pub fn start_supervisor(&mut self, add_flags: impl FnOnce(&mut Command)) -> Result<()> {
        let mut up = self.command(&["up"])?;
        add_flags(up.arg("--run-dir").arg(self.run_dir()));
        self.start_node(SUPERVISOR, 0, up)
    }

    /// Starts a process that belongs to the cluster, and must exit by itself when the work is done.
    pub fn start_node(&mut self, role: &str, id: u32, mut command: Command) -> Result<()> {
        let name = if role == SUPERVISOR { "etg up" } else { "a node" };
        let process = Process::spawn(name, command.stdout(Stdio::null()))?;
        let node = Node { role: role.into(), id, pid: process.pid(), ..Node::default() };
        self.nodes.started_by_us.lock().unwrap().push(node);
        self.processes.push(process);
        Ok(())
    }

    /// Brings a dead node back by running its `argv`, as an operator would.
    pub fn run_by_hand(&mut self, node: &Node) -> Result<()> {
        let (program, arguments) = node.argv.split_first().context("the node has no argv")?;
        let mut command = self.network.command(Path::new(program));
        command.args(arguments);
        self.start_node(&node.role, node.id, self.nodes.etg.prepare(command)?)
    }

    /// Whether `etg up` has written `nodes.json`, which it does once all its nodes listen.
    pub fn is_up(&self) -> bool {
        Node::read_all(self.run_dir()).is_ok()
    }

    /// Sends `signal` to a node, unless the node is gone.
    pub fn signal(&self, node: &Node, signal: Signal) {
        if self.nodes.is_running(node) {
            node.signal(signal);
        }
    }

    /// The processes that we started, in that order. The nodes of an `etg up` are not among them.
    pub fn children(&mut self) -> &mut [Process] {
        &mut self.processes
    }

    /// Kills the processes that we started, as in a crash, and expects nothing more of them.
    pub fn kill_children(&mut self) {
        self.processes.clear();
    }

    /// Fails if a process that we started has failed.
    pub fn check(&mut self) -> Result<()> {
        self.processes.iter_mut().try_for_each(Process::check)
    }

    /// Waits for each process that we started to succeed, for at most `timeout` each. Returns the
    /// last exit, with the CPU time of all.
    pub fn wait_for_success(&mut self, timeout: Duration) -> Result<Exit> {
        let exits = self.processes.iter_mut().map(|process| process.wait_for_success(timeout));
        let exits = exits.collect::<Result<Vec<_>>>()?;
        let last = exits.iter().max_by_key(|exit| exit.at).context("nothing is running")?;
        Ok(Exit { cpu: exits.iter().map(|exit| exit.cpu).sum(), ..*last })
    }
}

impl Drop for Cluster {
    /// `etg up` gets the time to stop its nodes, so that none still writes to a folder that our
    /// owner is about to delete.
    fn drop(&mut self) {
        self.processes.drain(..).for_each(Process::terminate);
    }
}
