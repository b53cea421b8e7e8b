//! The link between a node and the `etg up` that started it, if any.

use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;

/// The exit code of a node that must not be restarted, because an operator has to act first.
pub const EXIT_HALTED: u8 = 3;
/// The exit code of a reader that a signal has stopped. With 0, an exporter would seem to have sent everything.
pub const EXIT_STOPPED: u8 = 143;

/// Set for the supervisor's own children, and so not for a node that is run by hand.
pub const SUPERVISOR_PID: &str = "ETG_SUPERVISOR_PID";

/// Whether an `etg up` has started this node, and will stop it when all work is done.
pub fn is_supervised() -> bool {
    std::env::var_os(SUPERVISOR_PID).is_some()
}

/// Has the kernel kill this node when the `etg up` that started it dies, however that happens.
pub fn die_with_supervisor() -> Result<()> {
    let Ok(supervisor) = std::env::var(SUPERVISOR_PID) else { return Ok(()) };
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let parent = std::os::unix::process::parent_id();
    anyhow::ensure!(parent.to_string() == supervisor, "`etg up` is gone");
    Ok(())
}

/// Sends `etg up` the reason for a halt through a pipe, because the store may be what has failed.
/// Returns whether there is an `etg up` that has been told.
pub fn tell_supervisor(halt: &etg_leader::Halt) -> bool {
    // Truncate the text to fit into the pipe, which is read only after this process has exited.
    is_supervised() && write!(std::io::stdout(), "{:.1000}", halt.to_string()).is_ok()
}

/// A path that runs this very program. Its file may have been replaced with another release since it started.
pub fn own_program() -> PathBuf {
    const RUNNING: &str = "/proc/self/exe";
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    // The file's own path is preferred, as a process is named after the last part of that.
    let is_running = |path: &PathBuf| {
        identity(RUNNING.as_ref()).is_none_or(|running| identity(path) == Some(running))
    };
    std::env::current_exe().ok().filter(is_running).unwrap_or(RUNNING.into())
}
