//! Figures from Linux's `/proc`. There are none on other systems, or of a process that is dead.

use std::fs;
use std::time::Duration;

/// The numbers after `label`, which starts a line in `/proc/FILE`, up to the first other word.
pub fn numbers(file: &str, label: &str) -> Option<Vec<u64>> {
    let text = fs::read_to_string(format!("/proc/{file}")).ok()?;
    let rest = text.lines().find_map(|line| line.trim_start().strip_prefix(label))?;
    Some(rest.split_whitespace().map_while(|word| word.parse().ok()).collect())
}

/// The first of those.
pub fn number(file: &str, label: &str) -> Option<u64> {
    numbers(file, label)?.first().copied()
}

/// Whether a signal has stopped every thread of a process.
pub fn is_stopped(pid: u32) -> bool {
    let is_stopped = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("status")).is_ok_and(|it| it.contains("State:\tT"))
    };
    fs::read_dir(format!("/proc/{pid}/task")).is_ok_and(|threads| threads.flatten().all(is_stopped))
}

/// Whether a process has lost its memory, but may still hold ports and locks. Its last thread closes those.
pub fn is_dying(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| {
        let is_dead = status.contains("State:\tZ") && status.contains("Threads:\t1\n");
        !status.contains("VmSize") && !is_dead
    })
}

/// The most resident memory that a process has had.
pub fn peak_bytes(pid: u32) -> Option<u64> {
    Some(number(&format!("{pid}/status"), "VmHWM:")? * 1024)
}

/// How much a process has read from files and sockets, be it from the disk or the page cache.
pub fn read_bytes(pid: u32) -> Option<u64> {
    number(&format!("{pid}/io"), "rchar:")
}

/// How much CPU time the busiest of a process's live threads has used.
pub fn busiest_thread(pid: u32) -> Option<Duration> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
    let nanos = |thread: fs::DirEntry| {
        number(&format!("{pid}/task/{}/schedstat", thread.file_name().display()), "")
    };
    threads.filter_map(nanos).max().map(Duration::from_nanos)
}

/// The CPU time of a process. That in `/proc` is in hundredths of a second, too coarse for a node.
#[cfg(target_os = "linux")]
pub fn cpu(pid: u32) -> Option<Duration> {
    let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(pid as i32)).ok()?;
    clock.now().ok().map(Duration::from)
}

/// Other systems do not tell the CPU time of another process.
#[cfg(not(target_os = "linux"))]
pub fn cpu(_pid: u32) -> Option<Duration> {
    None
}
