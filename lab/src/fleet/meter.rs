//! What one Linux machine and its processes use, from `/proc`.

use std::collections::BTreeMap;
use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use etg_harness::proc;
use serde::{Deserialize, Serialize};

use crate::fleet::record::unix_now_us;

#[derive(clap::Args)]
pub struct Args {
    /// What this machine does, such as "streams"
    #[arg(long)]
    role: String,
    /// The network interface whose bytes to count
    #[arg(long)]
    interface: String,
    /// The Unix time at which to begin
    #[arg(long)]
    from: u64,
    /// For how long
    #[arg(long)]
    seconds: u64,
}

#[derive(Deserialize, Serialize)]
pub struct Machine {
    pub role: String,
    pub seconds: u64,
    /// The share of all cores that was busy, in each second.
    pub loads: Vec<f64>,
    /// Sent and received.
    pub network_bytes: u64,
    pub processes: Vec<Process>,
}

#[derive(Clone, Deserialize, Serialize)]
pub struct Process {
    /// Its program, and for `etg` its command.
    pub name: String,
    pub cpu_seconds: f64,
    pub peak_bytes: u64,
}

pub fn run(args: &Args) -> Result<()> {
    sleep(Duration::from_micros((args.from * 1_000_000).saturating_sub(unix_now_us())));
    let network_bytes = || network_bytes(&args.interface).context("there is no such interface");
    let (started, first, first_bytes) = (Instant::now(), processes(), network_bytes()?);
    let (mut last, mut loads, mut ticks) = (first.clone(), Vec::new(), busy_and_all_ticks()?);
    for second in 1..=args.seconds {
        sleep(Duration::from_secs(second).saturating_sub(started.elapsed()));
        last.extend(processes());
        let before = std::mem::replace(&mut ticks, busy_and_all_ticks()?);
        loads.push((ticks.0 - before.0) / (ticks.1 - before.1).max(1.0));
    }
    let used = last.into_iter().map(|(pid, process)| {
        let before = first.get(&pid).map_or(0.0, |first| first.cpu_seconds);
        Process { cpu_seconds: process.cpu_seconds - before, ..process }
    });
    let machine = Machine {
        role: args.role.clone(),
        seconds: args.seconds,
        loads,
        network_bytes: network_bytes()? - first_bytes,
        processes: used.filter(|process| process.cpu_seconds > 0.0).collect(),
    };
    println!("{}", serde_json::to_string(&machine)?);
    Ok(())
}

fn processes() -> BTreeMap<u32, Process> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.filter_map(|pid| Some((pid, process(pid)?))).collect()
}

fn process(pid: u32) -> Option<Process> {
    let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
    let peak_bytes = proc::peak_bytes(pid)?;
    let name = match read("comm")?.trim() {
        "etg" => format!("etg {}", read("cmdline")?.split('\0').nth(1)?),
        program => program.into(),
    };
    Some(Process { name, cpu_seconds: proc::cpu(pid)?.as_secs_f64(), peak_bytes })
}

fn network_bytes(interface: &str) -> Option<u64> {
    let numbers = proc::numbers("net/dev", &format!("{interface}:"))?;
    Some(numbers.first()? + numbers.get(8)?)
}

fn busy_and_all_ticks() -> Result<(f64, f64)> {
    let ticks = proc::numbers("stat", "cpu ").context("no CPU times")?;
    let (all, idle): (u64, u64) = (ticks[..8].iter().sum(), ticks[3] + ticks[4]);
    Ok(((all - idle) as f64, all as f64))
}
