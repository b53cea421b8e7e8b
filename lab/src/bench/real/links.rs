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
use serde::Serialize;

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

/// One direction of a connection between two nodes.
#[derive(PartialEq, Eq, Hash)]
struct Link {
    from_pid: u32,
    to_pid: u32,
    addresses: [String; 2],
}

/// Measures from now until `end`.
pub fn measure(places: Places, end: Instant) -> JoinHandle<Result<Vec<Flow>>> {
    thread::spawn(move || {
        let sample = || {
            let listing = run(Command::new("ss").args(["-HtinpO", "state", "established"]))?;
            anyhow::Ok(received_bytes(&listing, &places))
        };
        let (first, start, mut last) = (sample()?, Instant::now(), HashMap::new());
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            thread::sleep(left.min(INTERVAL));
            last.extend(sample()?);
        }
        Ok(flows(&first, &last, &places, start.elapsed()))
    })
}

fn received_bytes(listing: &str, places: &Places) -> HashMap<Link, u64> {
    let sockets = listing.lines().filter_map(|line| {
        let number =
            |label| line.split_once(label)?.1.split([' ', ',']).next()?.parse::<u64>().ok();
        let mut addresses = line.split_whitespace().skip(2);
        let pid = Some(number("pid=")? as u32).filter(|pid| places.contains_key(pid))?;
        Some(([addresses.next()?, addresses.next()?], (pid, number("bytes_received:"))))
    });
    let sockets = HashMap::<_, _>::from_iter(sockets);
    let links = sockets.iter().filter_map(|(&[own, peer], &(to_pid, bytes))| {
        let &(from_pid, _) = sockets.get(&[peer, own])?;
        Some((Link { from_pid, to_pid, addresses: [peer.into(), own.into()] }, bytes?))
    });
    links.collect()
}

fn flows(
    first: &HashMap<Link, u64>,
    last: &HashMap<Link, u64>,
    places: &Places,
    time: Duration,
) -> Vec<Flow> {
    let mut rates = BTreeMap::<_, (f64, f64)>::new();
    for (link, bytes) in last {
        let [(from, from_zone), (to, to_zone)] =
            [link.from_pid, link.to_pid].map(|pid| &places[&pid]);
        let rate = bytes.saturating_sub(*first.get(link).unwrap_or(&0)) as f64 / time.as_secs_f64();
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
            received_bytes(&String::from_iter(lines), &places)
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
            flows(&first, &last, &places, Duration::from_secs(2)),
            [Flow { from, to, bytes_per_second: 125.0, between_zones_per_second: 25.0 }]
        );
    }
}
