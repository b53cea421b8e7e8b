//! Measures `etg query` on a real cluster's output: `cargo bench --bench query [-- TRACES]`.
//!
//! It fills a store with 5 million traces, plays the sale and a burst on top of that, and then
//! times requests while the sale goes on. Every trace fails, as the index never sees the others. It
//! takes about 15 GB in the temp folder, and needs a file system that can punch holes.

mod feed;
mod requests;

use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Result, ensure};
use etg_harness::{Daemon, free_port};

use self::feed::Feed;
use self::requests::Client;

const SALE_TRACES_PER_SECOND: u64 = 500;
const BURST_TRACES_PER_SECOND: u64 = 20_000;
const PHASE: Duration = Duration::from_secs(20);

fn main() -> Result<()> {
    let traces = env::args().find_map(|word| word.parse().ok()).unwrap_or(5_000_000);
    let scratch = tempfile::tempdir()?;
    let (dir, port) = (scratch.path(), free_port()?);
    let mut feed = Feed::create(dir)?;
    let etg = |words: String, log| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_etg"));
        command.args(words.split(' ').map(|word| word.replace('@', &dir.to_string_lossy())));
        Daemon::start(&command, &dir.join(log))
    };
    let up = "up --streams @/streams --store @/store --run-dir @/run --collectors 4 --follow";
    let _up = etg(format!("{up} --reach {}", feed::REACH), "up.log")?;
    let mut query = etg(
        format!("query --store @/store --index @/index --listen 127.0.0.1:{port}"),
        "query.log",
    )?;
    query.wait_for_port(port)?;
    let client = Client::new(port);

    let started = Instant::now();
    feed.fill(traces)?;
    catch_up(&client, &mut feed)?;
    let (traces, seconds) = (client.status()?.0, started.elapsed().as_secs_f64());
    println!(
        "fill   {traces} traces indexed in {seconds:.0} s: {:.0} a second",
        traces as f64 / seconds
    );

    for (name, rate) in [("sale ", SALE_TRACES_PER_SECOND), ("burst", BURST_TRACES_PER_SECOND)] {
        let (cpu_before, mut behind_max) = (cpu_seconds(&query)?, 0f64);
        let traces_before = client.status()?.0;
        feed.play(rate, |elapsed| {
            behind_max = behind_max.max(client.status()?.1);
            Ok(elapsed < PHASE)
        })?;
        let cores = (cpu_seconds(&query)? - cpu_before) / PHASE.as_secs_f64();
        let indexed = (client.status()?.0 - traces_before) / PHASE.as_secs();
        let after = catch_up(&client, &mut feed)?;
        println!(
            "{name}  {rate} traces/s for {PHASE:?}: {indexed}/s indexed on {cores:.2} cores, at most \
             {behind_max:.1} s behind, level {after:.1?} after its end"
        );
    }

    let is_done = AtomicBool::new(false);
    let is_fast = thread::scope(|scope| {
        scope.spawn(|| feed.play(SALE_TRACES_PER_SECOND, |_| Ok(!is_done.load(Relaxed))));
        let is_fast = client.time_requests();
        is_done.store(true, Relaxed);
        is_fast
    })?;
    let status = fs::read_to_string(format!("/proc/{}/status", query.pid()))?;
    println!("memory {}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or("?"));
    let [store, index] = ["store", "index"].map(|name| bytes(&dir.join(name)) as f64 / 1e9);
    println!("disk   store {store:.2} GB, index {index:.2} GB");
    ensure!(is_fast, "a limit was missed");
    Ok(())
}

/// Plays the sale until the index is level with the store.
fn catch_up(client: &Client, feed: &mut Feed) -> Result<Duration> {
    let started = Instant::now();
    feed.play(SALE_TRACES_PER_SECOND, |elapsed| {
        Ok(client.status()?.1 > 0.5 || elapsed.as_secs() < 1)
    })?;
    Ok(started.elapsed())
}

fn cpu_seconds(process: &Daemon) -> Result<f64> {
    let stat = fs::read_to_string(format!("/proc/{}/stat", process.pid()))?;
    let ticks: f64 = stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum();
    Ok(ticks / 100.0)
}

fn bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}
