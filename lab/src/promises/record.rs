//! Records what clients get, and what the nodes use, while a scenario runs.

use crate::promises::{
    cluster::{Site, peak_memory_bytes},
    tools::Process,
};
use anyhow::{Context, Result};
use std::hash::{DefaultHasher, Hasher};
use std::io::{BufRead, BufReader};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{
    fs,
    process::Stdio,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

pub struct Follower {
    pub process: Process,
    /// Ends with the bytes, and the time at which each trace was printed.
    pub reader: JoinHandle<(Vec<u8>, Vec<Instant>)>,
}

pub fn follow(site: &Site, flags: &[&str]) -> Result<Follower> {
    let mut process = Process::start(
        site.etg(&["cat", "--format=lines", "--follow"]).args(flags).stdout(Stdio::piped()),
    )?;
    let mut output = BufReader::new(process.0.stdout.take().context("no pipe")?);
    let reader = thread::spawn(move || {
        let (mut bytes, mut times) = (Vec::new(), Vec::new());
        while let Ok(length @ 1..) = output.read_until(b'\n', &mut bytes) {
            if length == 1 {
                times.push(Instant::now());
            }
        }
        (bytes, times)
    });
    Ok(Follower { process, reader })
}

pub fn hash(bytes: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(bytes);
    hasher.finish()
}

/// The length and hash of each of many whole reads.
pub fn read_repeatedly(site: &Site, over: &AtomicBool) -> Vec<(usize, u64)> {
    let mut reads = Vec::new();
    while !over.load(Ordering::Relaxed) {
        thread::sleep(Duration::from_secs(2));
        reads.extend(
            site.etg(&["cat", "--format=lines"])
                .output()
                .map(|read| (read.stdout.len(), hash(&read.stdout))),
        );
    }
    reads
}

#[derive(Default)]
pub struct Peaks {
    pub collector_bytes: u64,
    pub assembler_bytes: u64,
    pub load: f64,
}

pub fn watch(site: &Site, over: &AtomicBool) -> Peaks {
    let mut peaks = Peaks::default();
    while !over.load(Ordering::Relaxed) {
        for node in [site.nodes("run"), site.nodes("second")].concat() {
            let peak = if node.collector {
                &mut peaks.collector_bytes
            } else {
                &mut peaks.assembler_bytes
            };
            *peak = peak_memory_bytes(node.pid).unwrap_or(0).max(*peak);
        }
        let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
        peaks.load = peaks
            .load
            .max(load.split(' ').next().and_then(|load| load.parse().ok()).unwrap_or(0.0));
        thread::sleep(Duration::from_millis(100));
    }
    peaks
}
