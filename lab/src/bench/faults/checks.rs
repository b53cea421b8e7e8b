//! What scripts check besides the answer, the wait and the memory budget.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use etg_harness::{ASSEMBLER, COLLECTOR, Node, proc, sample};

use crate::bench::figures::Check;
use crate::bench::running::Running;

/// How long a recovered node's share of the work is measured. In a sale, each assembler gets work
/// several times within it.
const SHARE_TIME: Duration = Duration::from_millis(2500);
/// A collector is measured this much longer. The four collectors of a stream take turns, so in a
/// shorter time even a healthy one may get no work.
pub const MORE_FOR_A_COLLECTOR: Duration = Duration::from_secs(2);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Memory and open files count as flat if they grow by at most this factor, plus the noise below.
const GROWTH_MAX: f64 = 1.25;
const NOISE_MEGABYTES: f64 = 16.0;
const NOISE_FILES: f64 = 8.0;

/// Lets time pass until `left` remains of the traffic.
fn pass_until_left(running: &mut Running, left: Duration) -> Result<()> {
    let traffic = &running.setup.traffic;
    let length = traffic.time_at(traffic.lines_per_stream());
    running.pass(length.saturating_sub(left + running.began.elapsed()))
}

/// Checks that the victim is given work again: near the end of the traffic, it must read at least
/// half as many bytes as the average of the other nodes of its role.
pub fn share_is_back(running: &mut Running) -> Result<()> {
    let is_collector = running.victim()?.role == COLLECTOR;
    let time = SHARE_TIME + MORE_FOR_A_COLLECTOR * is_collector.into();
    pass_until_left(running, time + SAMPLE_INTERVAL)?;
    let (victim, before) = (running.victim()?, sample(&running.cluster.nodes));
    running.pass(time)?;
    let after = sample(&running.cluster.nodes);
    let read = |node| Some((after.get(node)?.read_bytes - before.get(node)?.read_bytes) as f64);
    let others = after.keys().filter(|&node| node.role == victim.role && *node != victim);
    let others: Vec<_> = others.filter_map(read).collect();
    let share = read(&victim).unwrap_or(0.0) * others.len() as f64 / others.iter().sum::<f64>();
    let text = format!("back, it reads {share:.2} times what the others of its role do");
    running.findings.checks.push(Check { name: "share", holds: share >= 0.5, text });
    Ok(())
}

/// Checks that the cluster has explained the fault: one line of its log must hold all of `words`.
pub fn log_says(running: &mut Running, words: &[&str]) -> Result<()> {
    if running.setup.show_log {
        return Ok(());
    }
    let log = fs::read_to_string(running.scratch.log())?;
    let line = log.lines().find(|line| words.iter().all(|word| line.contains(word)));
    let text = line.map_or_else(|| format!("no line has {words:?}"), str::to_owned);
    running.findings.checks.push(Check { name: "log", holds: line.is_some(), text });
    Ok(())
}

/// Memory and open files are no higher in the last tenth of the run than in the second.
pub fn levels_are_flat(running: &mut Running) -> Result<()> {
    let tenth = Duration::from_secs(running.setup.seconds) / 10;
    running.pass(tenth)?;
    let early = highest_levels(running, tenth)?;
    pass_until_left(running, tenth + 2 * SAMPLE_INTERVAL)?;
    let late = highest_levels(running, tenth)?;
    for ((role, early), late) in [COLLECTOR, ASSEMBLER].into_iter().zip(early).zip(late) {
        let holds = late.megabytes <= early.megabytes * GROWTH_MAX + NOISE_MEGABYTES
            && late.files <= early.files * GROWTH_MAX + NOISE_FILES;
        let text = format!(
            "the largest {role} had {:.0} MB and {} open files early, {:.0} MB and {} late",
            early.megabytes, early.files, late.megabytes, late.files
        );
        running.findings.checks.push(Check { name: "growth", holds, text });
    }
    Ok(())
}

#[derive(Clone, Copy, Default)]
struct Levels {
    megabytes: f64,
    files: f64,
}

/// Lets `time` pass, and returns the highest levels of any collector and of any assembler in it.
fn highest_levels(running: &mut Running, time: Duration) -> Result<[Levels; 2]> {
    let mut highest = [Levels::default(); 2];
    let start = std::time::Instant::now();
    while start.elapsed() < time {
        for (role, highest) in [COLLECTOR, ASSEMBLER].into_iter().zip(&mut highest) {
            for now in running.nodes(|node| node.role == role).iter().filter_map(levels) {
                highest.megabytes = highest.megabytes.max(now.megabytes);
                highest.files = highest.files.max(now.files);
            }
        }
        running.pass(SAMPLE_INTERVAL)?;
    }
    Ok(highest)
}

fn levels(node: &Node) -> Option<Levels> {
    let kibibytes = proc::number(&format!("{}/status", node.pid), "VmRSS:")?;
    let megabytes = (kibibytes * 1024) as f64 / 1e6;
    let files = fs::read_dir(format!("/proc/{}/fd", node.pid)).ok()?.count() as f64;
    Some(Levels { megabytes, files })
}
