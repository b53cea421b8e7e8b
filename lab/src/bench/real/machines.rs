//! Which machine plays which part, if a run is spread over several. Each of them is given the same command.
//!
//! Each sending machine makes whole traces from a seed of its own, so no two need to agree on a trace. The first reading
//! machine leads: it makes the store, runs `etg cat` and the page, and judges. The page is asked for traces that the same
//! machine has sent, so it sends a small share too.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result};

use crate::bench::server::LOOPBACK;

const MEETING_PORT: u16 = 7070;
const SHARD_PORT: u16 = 7071;
const BACKEND_PORT: u16 = 7072;
/// The leading machine sends one part in so many of the traffic.
const LEADING_SHARE_ONE_IN: u64 = 50;

#[derive(clap::Args, Clone, Debug, Default, PartialEq)]
#[command(next_help_heading = "Options for a target-* scenario on several machines")]
#[group(requires_all = ["me", "nodes_on", "bucket_on", "senders_on", "readers_on"])]
pub struct Machines {
    /// This machine. Run the same command on each, on a trusted network: nothing uses TLS
    #[arg(long, value_name = "HOST", value_parser = resolve, conflicts_with_all = ["store", "local_bucket"])]
    me: Option<IpAddr>,
    /// The machines for receivers, collectors and assemblers. They take turns, so give a multiple of three
    #[arg(long, value_name = "HOST,..", value_delimiter = ',', value_parser = resolve)]
    nodes_on: Vec<IpAddr>,
    /// The machines that share the bucket's objects
    #[arg(long, value_name = "HOST,..", value_delimiter = ',', value_parser = resolve)]
    bucket_on: Vec<IpAddr>,
    /// The machines that share the sending
    #[arg(long, value_name = "HOST,..", value_delimiter = ',', value_parser = resolve)]
    senders_on: Vec<IpAddr>,
    /// The machines for exporters, each with a backend. The first has the other readers, and prints the result
    #[arg(long, value_name = "HOST,..", value_delimiter = ',', value_parser = resolve)]
    readers_on: Vec<IpAddr>,
}

impl Machines {
    pub fn is_spread(&self) -> bool {
        self.me.is_some()
    }

    pub fn is_leading(&self) -> bool {
        self.me == self.readers_on.first().copied()
    }

    /// This machine's number, and how many there are.
    pub fn place(&self) -> (usize, usize) {
        let lists = [&self.nodes_on, &self.bucket_on, &self.senders_on, &self.readers_on];
        let all = BTreeSet::from_iter(lists.into_iter().flatten().copied());
        (all.iter().take_while(|&&it| Some(it) != self.me).count(), all.len().max(1))
    }

    /// What this machine is there for.
    pub fn part(&self) -> &'static str {
        let lists = [&self.nodes_on, &self.bucket_on, &self.senders_on, &self.readers_on];
        let mut parts = lists.into_iter().zip(["nodes", "bucket", "senders", "readers"]);
        parts.find(|(list, _)| list.iter().any(|&it| Some(it) == self.me)).map_or("all", |it| it.1)
    }

    pub fn meeting_address(&self) -> Option<SocketAddr> {
        Some((*self.readers_on.first()?, MEETING_PORT).into())
    }

    /// Where this machine's backend listens. The copies of an exporter must all name the same address.
    pub fn backend_address(&self) -> SocketAddr {
        let has_own_loopback = self.me.is_some_and(|it| !it.is_loopback());
        SocketAddr::new(LOOPBACK.ip(), if has_own_loopback { BACKEND_PORT } else { 0 })
    }

    /// The addresses of all shards of the bucket, and that of this machine's.
    pub fn shards(&self) -> (Vec<SocketAddr>, Option<SocketAddr>) {
        let all = Vec::from_iter(self.bucket_on.iter().map(|&ip| SocketAddr::new(ip, SHARD_PORT)));
        let own = all.iter().copied().find(|address| Some(address.ip()) == self.me);
        (all, own)
    }

    /// The machine of the receiver, the collector and the assembler that have this ID.
    pub fn of_node(&self, id: u32) -> Option<IpAddr> {
        self.nodes_on.iter().copied().cycle().nth(id as usize)
    }

    pub fn has_node(&self, id: u32) -> bool {
        self.of_node(id) == self.me
    }

    pub fn has_reader(&self, id: u32) -> bool {
        self.readers_on.iter().copied().cycle().nth(id as usize) == self.me
    }

    /// What this machine sends of `rate`.
    pub fn share_of(&self, rate: u64) -> u64 {
        let Some(me) = self.me else { return rate };
        let leading = rate / LEADING_SHARE_ONE_IN;
        let each = (rate - leading) / self.senders_on.len() as u64;
        let times = self.senders_on.iter().filter(|&&it| it == me).count() as u64;
        leading * u64::from(self.is_leading()) + each * times
    }
}

fn resolve(host: &str) -> Result<IpAddr> {
    Ok((host, 0)
        .to_socket_addrs()?
        .find(SocketAddr::is_ipv4)
        .context("it has no IPv4 address")?
        .ip())
}
