//! The bytes that nodes send each other, from the kernel's counters of their connections, which `ss` prints.
//!
//! A relay between the nodes would cost CPU time and add delay. The price is that a connection's last bytes are missed
//! if it closes between two samples. Nodes keep their connections, so that is little.

use std::collections::{BTreeMap, HashMap};
use std::process::Command;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_harness::run;
use serde::{Deserialize, Serialize};

const INTERVAL: Duration = Duration::from_secs(3);

/// The role and the zone of each process ID.
pub type Places = HashMap<u32, (String, u32)>;

/// What all nodes of one role have sent to those of another.
#[derive(Debug, PartialEq, Serialize)]
pub struct Flow {
    pub from: String,
    pub to: String,
    pub bytes_per_second: f64,
    pub between_zones_per_second: f64,
}

/// A node's end of a connection.
#[derive(Deserialize, Serialize)]
pub struct Socket {
    /// The node's role and zone.
    place: (String, u32),
    received_per_second: f64,
}

/// By their own address and that of their peer.
pub type Sockets = HashMap<[String; 2], Socket>;
/// The same with a process ID, and all bytes that were received so far.
type Counters = HashMap<[String; 2], (u32, u64)>;

/// Measures from now until `end`, and for one interval at least.
pub fn measure(places: Places, end: Instant) -> JoinHandle<Result<Sockets>> {
    thread::spawn(move || {
        let sample = || {
            run(Command::new("ss").args(["-HtinpO", "state", "established"]))
                .map(|it| counters(&it))
        };
        let (first, start, mut last) = (sample()?, Instant::now(), HashMap::new());
        let end = end.max(start + INTERVAL);
        loop {
            let left = end.saturating_duration_since(Instant::now());
            thread::sleep(left.min(INTERVAL));
            last.extend(sample()?);
            if left <= INTERVAL {
                return Ok(sockets(&first, last, &places, start.elapsed()));
            }
        }
    })
}

fn counters(listing: &str) -> Counters {
    let sockets = listing.lines().filter_map(|line| {
        let number =
            |label| line.split_once(label)?.1.split([' ', ',']).next()?.parse::<u64>().ok();
        let mut addresses = line.split_whitespace().skip(2).map(str::to_owned);
        let (pid, bytes) = (number("pid=")? as u32, number("bytes_received:").unwrap_or(0));
        Some(([addresses.next()?, addresses.next()?], (pid, bytes)))
    });
    sockets.collect()
}

fn sockets(first: &Counters, last: Counters, places: &Places, time: Duration) -> Sockets {
    let sockets = last.into_iter().filter_map(|(addresses, (pid, bytes))| {
        let earlier = first.get(&addresses).map_or(0, |&(_, bytes)| bytes);
        let received_per_second = bytes.saturating_sub(earlier) as f64 / time.as_secs_f64();
        Some((addresses, Socket { place: places.get(&pid)?.clone(), received_per_second }))
    });
    sockets.collect()
}

/// Adds up the connections that have a node at both ends.
pub fn flows(sockets: &Sockets) -> Vec<Flow> {
    let mut rates = BTreeMap::<_, (f64, f64)>::new();
    for ([own, peer], socket) in sockets.iter().filter(|(_, it)| it.received_per_second > 0.0) {
        let Some(other_end) = sockets.get(&[peer.clone(), own.clone()]) else { continue };
        let ((from, from_zone), (to, to_zone)) = (&other_end.place, &socket.place);
        let rate = socket.received_per_second;
        let (all, between_zones) = rates.entry((from.clone(), to.clone())).or_default();
        *all += rate;
        *between_zones += if from_zone == to_zone { 0.0 } else { rate };
    }
    let flow = |((from, to), (bytes_per_second, between_zones_per_second))| Flow {
        from,
        to,
        bytes_per_second,
        between_zones_per_second,
    };
    rates.into_iter().map(flow).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_between_nodes_count_and_each_counts_once() {
        let roles = [(1, "collector", 0), (2, "assembler", 0), (3, "assembler", 1)];
        let places = Places::from_iter(roles.map(|(pid, role, zone)| (pid, (role.into(), zone))));
        let sample = |sockets: &[(u16, u16, u32, &str)]| {
            let lines = sockets.iter().map(|(own, peer, pid, counters)| {
                format!("0 0 127.0.0.1:{own} 127.0.0.1:{peer} users:((\"etg\",pid={pid},fd=9)) {counters} x\n")
            });
            counters(&String::from_iter(lines))
        };
        let first = sample(&[(10, 20, 1, "bytes_sent:100"), (20, 10, 2, "bytes_received:100")]);
        let last = sample(&[
            (10, 20, 1, "bytes_sent:300"),
            (20, 10, 2, "bytes_received:300"),
            (10, 30, 1, "bytes_sent:50"),
            (30, 10, 3, "bytes_received:50"),
            (11, 90, 1, "bytes_received:9000"),
            (90, 11, 9, "bytes_received:9000"),
        ]);
        let (from, to) = ("collector".into(), "assembler".into());
        assert_eq!(
            flows(&sockets(&first, last, &places, Duration::from_secs(2))),
            [Flow { from, to, bytes_per_second: 125.0, between_zones_per_second: 25.0 }]
        );
    }
}
