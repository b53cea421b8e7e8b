//! Turns Ctrl-C into an error, so that processes are stopped and files deleted on the way out.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Runs `work`, which must call [`check`] often.
pub fn guard<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&INTERRUPTED))?;
    }
    let result = work();
    // Ctrl-C reaches our children too, and their deaths are not worth reporting.
    check()?;
    result
}

/// Fails if the user has asked us to stop.
pub fn check() -> Result<()> {
    ensure!(!INTERRUPTED.load(Relaxed), "interrupted; all that was started is stopped and deleted");
    Ok(())
}
