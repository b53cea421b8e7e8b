//! What is recorded in the background while a scenario runs, besides the followers' output.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use etg_harness::{ASSEMBLER, COLLECTOR, Etg, Meter, NodeList};
use xxhash_rust::xxh3::xxh3_64;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// What `etg cat` prints with `flags`, whatever it exits with.
pub fn read_store(etg: &Etg, flags: &[&str]) -> Result<Vec<u8>> {
    Ok(etg.cat(&["--format=lines"])?.args(flags).output()?.stdout)
}

/// Reads the whole store every two seconds until `over`. Returns each read's length and hash.
pub fn read_repeatedly(etg: &Etg, over: &AtomicBool) -> Vec<(usize, u64)> {
    let mut reads = Vec::new();
    while !over.load(Ordering::Relaxed) {
        thread::sleep(Duration::from_secs(2));
        reads.extend(read_store(etg, &[]).map(|read| (read.len(), xxh3_64(&read))));
    }
    reads
}

/// The highest memory of any node of each role, and the machine's highest load average.
pub struct Peaks {
    pub collector_bytes: u64,
    pub assembler_bytes: u64,
    pub load: f64,
}

pub fn watch(clusters: Vec<NodeList>, over: &AtomicBool) -> Peaks {
    let (meter, mut load) = (Meter::start(clusters, SAMPLE_INTERVAL), 0.0_f64);
    while !over.load(Ordering::Relaxed) {
        let averages = fs::read_to_string("/proc/loadavg").unwrap_or_default();
        load =
            load.max(averages.split(' ').next().and_then(|load| load.parse().ok()).unwrap_or(0.0));
        thread::sleep(SAMPLE_INTERVAL);
    }
    let samples = meter.finish();
    let peak_of = |role| {
        let of_role = samples.iter().filter(|(node, _)| node.role == role);
        of_role.map(|(_, usage)| usage.peak_bytes).max().unwrap_or(0)
    };
    Peaks { collector_bytes: peak_of(COLLECTOR), assembler_bytes: peak_of(ASSEMBLER), load }
}
