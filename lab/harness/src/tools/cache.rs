//! The folder in which fetched programs are kept: `~/.cache/etg-tools`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// The folder that holds the tool `name`, which should include its version. If there is none yet,
/// `install` fills an empty one, while other processes wait.
pub fn cached(name: &str, install: impl FnOnce(&Path) -> Result<()>) -> Result<PathBuf> {
    let cache = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let cache = cache.or_else(|| Some(std::env::home_dir()?.join(".cache")));
    let cache = cache.context("set HOME or XDG_CACHE_HOME")?.join("etg-tools");
    fs::create_dir_all(&cache)?;
    let lock = File::create(cache.join(format!("{name}.lock")))?;
    lock.lock()?;
    let folder = cache.join(name);
    if !folder.exists() {
        let partial = tempfile::tempdir_in(&cache)?;
        install(partial.path()).with_context(|| format!("cannot fetch {name}"))?;
        fs::rename(partial.keep(), &folder)?;
    }
    Ok(folder)
}
