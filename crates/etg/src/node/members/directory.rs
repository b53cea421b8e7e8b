//! Parses lists of nodes, resolves their DNS names, and connects to them.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use etg_rpc::grpc::{CallLimits, Credentials, Remote};
use etg_rpc::{Node, Readable};
use etg_store::Manifest;
use etg_stream::StreamId;
use tokio::net::lookup_host;

/// An address that has disappeared from DNS stays a member for this long. A restarting node drops
/// out of DNS briefly, and each change of membership moves blocks between collectors.
const REMOVAL_DELAY: Duration = Duration::from_secs(60);
const EXPANSION_MAX: usize = 100_000;

#[derive(Clone, clap::Args)]
pub struct MemberFlags {
    /// All collectors, in the same order everywhere. Each is HOST:PORT, with ranges as in
    /// c-{0..63}.etg:7400, or dns:NAME:PORT for all addresses of a name. Add =a.log+b.log for
    /// collectors that can reach only those streams [default: those that --advertise themselves]
    #[arg(long, value_name = "ADDR,..", value_delimiter = ',')]
    pub collectors: Vec<Entry>,
    /// All assemblers, in the same form. The first healthy one is the leader, and plans
    #[arg(long, value_name = "ADDR,..", value_delimiter = ',')]
    pub assemblers: Vec<Entry>,
}

/// One entry of a list of nodes, which may stand for many.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    addresses: Vec<String>,
    pub(super) is_looked_up: bool,
    streams: Option<Vec<String>>,
}

impl FromStr for Entry {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (address, streams) = text.split_once('=').map_or((text, None), |(a, s)| (a, Some(s)));
        let name = address.strip_prefix("dns:").filter(|name| name.contains(':'));
        let addresses = expand(name.unwrap_or(address))?;
        let has_port = |address: &String| {
            address.rsplit_once(':').is_some_and(|(host, port)| {
                !host.is_empty() && !host.contains(['/', '@']) && port.parse::<u16>().is_ok()
            })
        };
        if !addresses.iter().all(has_port) {
            return Err("write HOST:PORT");
        }
        let streams =
            streams.map(|names| names.split('+').map(expand).collect::<Result<Vec<_>, _>>());
        Ok(Self {
            addresses,
            is_looked_up: name.is_some(),
            streams: streams.transpose()?.map(|s| s.concat()),
        })
    }
}

/// Expands each `{FIRST..LAST}`, keeping leading zeros, as a shell does.
pub fn expand(text: &str) -> Result<Vec<String>, &'static str> {
    const RANGE: &str = "write a range as {0..63}";
    let Some((before, rest)) = text.split_once('{') else { return Ok(vec![text.into()]) };
    let (range, after) = rest.split_once('}').ok_or(RANGE)?;
    let (first, last) = range.split_once("..").ok_or(RANGE)?;
    let width = if first.starts_with('0') { first.len() } else { 0 };
    let numbers = first.parse::<u16>().map_err(|_| RANGE)?..=last.parse().map_err(|_| RANGE)?;
    let tails = expand(after)?;
    if !(1..=EXPANSION_MAX).contains(&(numbers.len() * tails.len())) {
        return Err(RANGE);
    }
    let texts =
        numbers.flat_map(|n| tails.iter().map(move |tail| format!("{before}{n:0width$}{tail}")));
    Ok(texts.collect())
}

/// One node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub address: String,
    streams: Option<Vec<String>>,
}

impl Member {
    /// The node that has announced this `address`.
    pub fn announced(address: SocketAddr) -> Self {
        Self { address: address.to_string(), streams: None }
    }

    pub fn readable(&self, manifest: &Manifest) -> Result<Readable> {
        let id = |name: &String| {
            let place = manifest.streams.iter().position(|known| known == name);
            let place = place
                .with_context(|| format!("the store has no stream {name}; correct --collectors"))?;
            Ok(StreamId(place as u32))
        };
        self.streams.as_ref().map(|names| names.iter().map(id).collect()).transpose()
    }

    /// Whether this is the node that listens on `listen`, on this machine.
    pub async fn is_at(&self, listen: SocketAddr) -> bool {
        let is_own = |address: SocketAddr| {
            address.port() == listen.port()
                && (address.ip() == listen.ip()
                    || listen.ip().is_unspecified() && UdpSocket::bind((address.ip(), 0)).is_ok())
        };
        lookup_host(&self.address).await.is_ok_and(|mut addresses| addresses.any(is_own))
    }
}

/// The nodes of one role, and the connections to them.
pub struct Directory {
    credentials: Credentials,
    call_limits: CallLimits,
    /// For each DNS name, when each of its addresses was last returned.
    looked_up: BTreeMap<String, BTreeMap<SocketAddr, Instant>>,
    remotes: BTreeMap<String, Arc<dyn Node>>,
}

impl Directory {
    pub fn new(credentials: Credentials, call_limits: CallLimits) -> Self {
        Self { credentials, call_limits, looked_up: BTreeMap::new(), remotes: BTreeMap::new() }
    }

    /// The nodes that `entries` stand for just now.
    pub async fn members(&mut self, entries: &[Entry]) -> Vec<Member> {
        let mut members = Vec::new();
        for entry in entries {
            let member = |address: String| Member { address, streams: entry.streams.clone() };
            for address in &entry.addresses {
                if entry.is_looked_up {
                    members.extend(self.look_up(address).await.map(member));
                } else {
                    members.push(member(address.clone()));
                }
            }
        }
        members
    }

    /// Resolves `name`. While DNS is unavailable, its last answer is used.
    async fn look_up(&mut self, name: &str) -> impl Iterator<Item = String> {
        let seen = self.looked_up.entry(name.into()).or_default();
        if let Ok(addresses) = lookup_host(name).await {
            seen.extend(addresses.map(|address| (address, Instant::now())));
            seen.retain(|_, last| last.elapsed() < REMOVAL_DELAY);
        }
        seen.keys().map(SocketAddr::to_string)
    }

    /// Returns a connection to each member. Existing connections are reused, and those to former
    /// members are closed.
    pub fn connect(&mut self, members: &[Member]) -> Result<Vec<Arc<dyn Node>>> {
        let former = std::mem::take(&mut self.remotes);
        let remote = |Member { address, .. }: &Member| {
            let remote = match former.get(address).or(self.remotes.get(address)) {
                Some(remote) => remote.clone(),
                None => {
                    let remote = Remote::new(address, &self.credentials, self.call_limits);
                    Arc::new(remote.with_context(|| format!("cannot call {address}"))?)
                }
            };
            self.remotes.insert(address.clone(), remote.clone());
            Ok(remote)
        };
        members.iter().map(remote).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_expand_in_addresses_and_in_streams() {
        let entry: Entry = "m{9..10}:{7400..7401}=s{08..10}.log+x.log".parse().unwrap();
        assert_eq!(entry.addresses, ["m9:7400", "m9:7401", "m10:7400", "m10:7401"]);
        assert_eq!(entry.streams.unwrap(), ["s08.log", "s09.log", "s10.log", "x.log"]);
        assert!("dns:all.etg:7400".parse::<Entry>().unwrap().is_looked_up);
        for wrong in ["host", ":1", "h:70000", "h{2..1}:1", "h{1}:1", "http://h:1"] {
            assert!(wrong.parse::<Entry>().is_err(), "{wrong}");
        }
    }
}
