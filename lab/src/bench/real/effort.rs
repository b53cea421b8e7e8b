//! What one machine's cores did while the traffic lasted, from Linux's `/proc`.

use std::fs;
use std::time::{Duration, Instant};

use etg_harness::{ASSEMBLER, proc};
use serde::{Deserialize, Serialize};

use super::machines::Machines;
use super::usage::{LAB, Sample, Usage};
use super::wire::Packing;

/// The unit of `/proc/stat`.
const TICK: Duration = Duration::from_millis(10);

#[derive(Deserialize, Serialize)]
pub struct Effort {
    pub part: String,
    /// The shares of the cores' time that went to `etg`, to the lab, to other programs and the kernel's threads (which
    /// includes a network's tunnels), to waiting for a disk, to a hypervisor's other guests, and to nothing.
    pub shares: [f64; 6],
    /// Received and sent, on the busiest interface.
    pub bytes_per_second: [f64; 2],
    /// The best time for a fixed piece of work, which tells slow machines from busy ones.
    pub probe: Duration,
    /// The IDs of those that ran here.
    pub assemblers: Vec<u32>,
}

/// A machine's counters at one moment.
pub struct Counters {
    at: Instant,
    /// The first eight columns of `/proc/stat`.
    ticks: [u64; 8],
    /// The bytes that each interface has received and sent.
    interfaces: Vec<[u64; 2]>,
    sample: Sample,
}

impl Counters {
    pub fn read(usage: &Usage) -> Option<Self> {
        let interfaces = fs::read_to_string("/proc/net/dev").ok()?;
        let bytes = |line: &str| {
            let columns = Vec::from_iter(line.split_once(':')?.1.split_whitespace());
            Some([columns.first()?.parse().ok()?, columns.get(8)?.parse().ok()?])
        };
        Some(Self {
            at: Instant::now(),
            ticks: *proc::numbers("stat", "cpu ")?.first_chunk()?,
            interfaces: interfaces.lines().filter_map(bytes).collect(),
            sample: usage.samples.last()?.clone(),
        })
    }

    /// What the machine has done since these were read.
    pub fn effort(self, usage: &Usage, machines: &Machines) -> Option<Effort> {
        let now = Self::read(usage)?;
        let ticks: [f64; 8] =
            std::array::from_fn(|it| now.ticks[it].saturating_sub(self.ticks[it]) as f64);
        let ([.., idle, disk, _, _, stolen], all) = (ticks, ticks.iter().sum::<f64>());
        let [etg, lab] = [false, true].map(|is_lab| {
            now.sample
                .cpu_since(&self.sample, |role| (role == LAB) == is_lab)
                .div_duration_f64(TICK)
        });
        let others = (all - etg - lab - disk - stolen - idle).max(0.0);
        let moved = self.interfaces.iter().zip(&now.interfaces);
        let moved = moved.map(|(from, to)| [0, 1].map(|it| to[it].saturating_sub(from[it])));
        let moved = moved.max_by_key(|[received, sent]| received + sent)?;
        let assemblers = usage.watched.iter().filter(|it| it.node.role == ASSEMBLER);
        Some(Effort {
            part: machines.part().into(),
            shares: [etg, lab, others, disk, stolen, idle].map(|it| it / all),
            bytes_per_second: moved.map(|it| it as f64 / (now.at - self.at).as_secs_f64()),
            probe: probe(),
            assemblers: assemblers.map(|it| it.node.id).collect(),
        })
    }
}

/// Compresses the same text several times.
fn probe() -> Duration {
    let text = String::from_iter((0..20_000u64).map(|it| it.pow(3).to_string()));
    let compressor = &mut Packing::compressor();
    let once = |_| {
        let started = Instant::now();
        Packing::Gzip.pack(text.as_bytes(), compressor);
        started.elapsed()
    };
    (0..9).map(once).min().expect("there are several times")
}
