//! Nodes with an address each, between which packets can really be dropped.
//!
//! Each assembler has a network namespace, joined to a bridge in the cluster's. The collectors live
//! on the bridge itself: they only ever answer, so their packets bear the address they listen on.

use std::io::Write;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, ensure};

use crate::{ASSEMBLER, COLLECTOR, Network, Node, NotPermitted, wait_until};

const PORT: u16 = 7000;
const START_TIMEOUT: Duration = Duration::from_secs(60);
const EMPTY_FILTER: &str = "add table ip cut
    add chain ip cut arriving { type filter hook input priority 0; }
    flush chain ip cut arriving\n";

/// The namespaces of a cluster's assemblers, and the packet filter between its nodes.
pub struct Lan {
    /// The namespace in which each assembler is to run.
    pub assemblers: Vec<Network>,
}

impl Lan {
    /// Lays out the network for so many nodes, with the bridge in `hub`. Fails with
    /// [`NotPermitted`] where that is not possible.
    pub fn new(hub: &Network, collectors: u32, assemblers: u32) -> Result<Self> {
        Ok(Self::wire(hub, collectors, assemblers).map_err(|error| {
            NotPermitted(format!("it needs network namespaces, `ip` and `nft`: {error:#}"))
        })?)
    }

    /// The address on which a node is to listen.
    pub fn socket(role: &str, id: u32) -> String {
        format!("{}:{PORT}", address(role, id))
    }

    /// Waits until `count` nodes listen in `network`.
    pub fn await_listeners(network: &Network, count: u32) -> Result<()> {
        // An entry in the state LISTEN, as proc_net(5) prints it.
        let listener = format!(":{PORT:04X} 00000000:0000 0A");
        let table = format!("/proc/{}/net/tcp", network.pid());
        let listeners =
            || fs::read_to_string(&table).unwrap_or_default().matches(&listener).count();
        ensure!(
            wait_until(START_TIMEOUT, || listeners() >= count as usize),
            "the nodes did not start"
        );
        Ok(())
    }

    fn wire(hub: &Network, collectors: u32, assemblers: u32) -> Result<Self> {
        let assemblers = (0..assemblers).map(|_| hub.another()).collect::<Option<Vec<_>>>();
        let lan = Self { assemblers: assemblers.context("`unshare --net` was refused")? };
        // Without an address of its own, the bridge would change it as links are added.
        let mut script = "link add lan up address 02:00:00:00:00:01 type bridge\n".to_owned();
        for id in 0..collectors {
            script += &format!("address add {}/8 dev lan\n", address(COLLECTOR, id));
        }
        for (id, network) in lan.assemblers.iter().enumerate() {
            let pid = network.pid();
            script += &format!("link add a{id} up master lan type veth peer eth0 netns {pid}\n");
        }
        configure(hub, "ip", "-batch", &script)?;
        for (id, network) in (0..).zip(&lan.assemblers) {
            let address = address(ASSEMBLER, id);
            let script = format!("address add {address}/8 dev eth0\nlink set eth0 up\n");
            configure(network, "ip", "-batch", &script)?;
        }
        lan.drop_only(hub, &[])?;
        Ok(lan)
    }

    /// From now on, loses all that the first node of a pair sends to the second, and nothing else.
    /// Packets are dropped as they arrive, so their sender learns nothing.
    pub fn drop_only(&self, hub: &Network, pairs: &[(&Node, &Node)]) -> Result<()> {
        let mut script = EMPTY_FILTER.to_owned();
        for (from, to) in pairs {
            let (from, to) = (address(&from.role, from.id), address(&to.role, to.id));
            script += &format!("add rule ip cut arriving ip saddr {from} ip daddr {to} drop\n");
        }
        let mut networks = self.assemblers.iter().chain([hub]);
        networks.try_for_each(|network| configure(network, "nft", "-f", &script))
    }
}

fn address(role: &str, id: u32) -> Ipv4Addr {
    let first = Ipv4Addr::new(10, if role == COLLECTOR { 1 } else { 2 }, 0, 1);
    Ipv4Addr::from_bits(first.to_bits() + id)
}

/// Has `tool` run `script` in `network`. `flag` is what makes it read a script.
fn configure(network: &Network, tool: &str, flag: &str, script: &str) -> Result<()> {
    let mut command = network.command(Path::new(tool));
    command.env("PATH", env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin");
    let mut child =
        command.args([flag, "-"]).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let written = child.stdin.take().expect("it is piped").write_all(script.as_bytes());
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(written?)
}
