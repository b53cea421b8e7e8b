//! The cores that a run may use.

use std::num::NonZero;
use std::thread;

use anyhow::Result;

pub fn count() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Confines this thread, and every thread and process that it starts from now on, to `limit` cores.
/// Cargo, Go, Java and the tests all size their thread pools by that.
#[cfg(target_os = "linux")]
pub fn limit_to(limit: NonZero<usize>) -> Result<()> {
    use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

    let this_thread = nix::unistd::Pid::from_raw(0);
    let (allowed, mut chosen) = (sched_getaffinity(this_thread)?, CpuSet::new());
    // Counting from the current core makes it less likely that two runs choose the same cores.
    let current = sched_getcpu()?;
    let cores = (current..CpuSet::count()).chain(0..current);
    let cores = cores.filter(|&core| allowed.is_set(core) == Ok(true));
    cores.take(limit.get()).try_for_each(|core| chosen.set(core))?;
    Ok(sched_setaffinity(this_thread, &chosen)?)
}

#[cfg(not(target_os = "linux"))]
pub fn limit_to(_: NonZero<usize>) -> Result<()> {
    anyhow::bail!("--cores needs Linux")
}
