//! The folder in which fetched programs are kept: `~/.cache/etg-tools`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result};

/// The test runner gives each test a network namespace with nothing but loopback. In this variable it names
/// its own namespace, as a file in `/proc`, from which the package registries can be reached.
pub const FETCH_NETWORK_VARIABLE: &str = "TEST_TOOLS_NETWORK";

/// The folder that holds the tool `name`, which should include its version. If there is none yet,
/// `install` fills an empty one, while other processes wait.
pub fn cached(name: &str, install: impl FnOnce(&Path) -> Result<()> + Send) -> Result<PathBuf> {
    let cache = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let cache = cache.or_else(|| Some(std::env::home_dir()?.join(".cache")));
    let cache = cache.context("set HOME or XDG_CACHE_HOME")?.join("etg-tools");
    fs::create_dir_all(&cache)?;
    let lock = File::create(cache.join(format!("{name}.lock")))?;
    lock.lock()?;
    let folder = cache.join(name);
    if !folder.exists() {
        let partial = tempfile::tempdir_in(&cache)?;
        // A namespace is joined by one thread alone, and is inherited by the programs which that thread starts.
        let fetch = || join_fetch_network().and_then(|()| install(partial.path()));
        let fetched = thread::scope(|scope| scope.spawn(fetch).join());
        fetched
            .expect("fetching does not panic")
            .with_context(|| format!("cannot fetch {name}"))?;
        fs::rename(partial.keep(), &folder)?;
    }
    Ok(folder)
}

fn join_fetch_network() -> Result<()> {
    #[cfg(target_os = "linux")]
    if let Some(namespace) = std::env::var_os(FETCH_NETWORK_VARIABLE) {
        nix::sched::setns(File::open(namespace)?, nix::sched::CloneFlags::CLONE_NEWNET)?;
    }
    Ok(())
}
