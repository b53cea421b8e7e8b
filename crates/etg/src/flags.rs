//! Flags that several commands share, and what they open.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use etg_cluster::MEMORY_BYTES_MIN;
use etg_store::{Manifest, Store, StoreError};

pub const MEMORY_DEFAULT: &str = "512MB";

/// Parses a memory budget into bytes.
pub fn memory_bytes(text: &str) -> Result<u64, String> {
    let size: ByteSize = text.parse().map_err(|_| "write a size such as 512MB or 64MiB")?;
    if size.0 < MEMORY_BYTES_MIN {
        return Err(format!("give at least {}MiB", MEMORY_BYTES_MIN >> 20));
    }
    Ok(size.0)
}

/// What an assembler's budget leaves once it is connected to so many collectors.
pub fn memory_after_connections(memory_bytes: u64, collectors: usize, flag: &str) -> Result<u64> {
    // Measured at 60 kB each. The smallest budget has room for the first ones.
    const CONNECTION_BYTES: u64 = 96 << 10;
    const CONNECTIONS_INCLUDED: usize = 128;
    let extra_bytes = collectors.saturating_sub(CONNECTIONS_INCLUDED) as u64 * CONNECTION_BYTES;
    let needed_bytes = MEMORY_BYTES_MIN + extra_bytes;
    ensure!(
        memory_bytes >= needed_bytes,
        "an assembler needs more memory for {collectors} collectors; give {flag} at least {}MiB",
        needed_bytes.div_ceil(1 << 20)
    );
    Ok(memory_bytes - extra_bytes)
}

#[derive(clap::Args)]
pub struct StoreFlag {
    /// The folder that holds the output and the saved positions
    #[arg(long = "store", value_name = "DIR", value_parser = folder)]
    pub path: PathBuf,
}

fn folder(text: &str) -> Result<PathBuf, String> {
    if text.contains("://") {
        return Err("give a folder".into());
    }
    std::path::absolute(text).map_err(|error| error.to_string())
}

impl StoreFlag {
    /// The store, which must exist.
    pub async fn open(&self) -> Result<(Store, Manifest)> {
        self.try_open().await?.with_context(|| {
            format!("there is no store in {}; give the --store of `etg up`", self.path.display())
        })
    }

    /// The store, once it exists.
    pub async fn wait(&self) -> Result<(Store, Manifest)> {
        loop {
            match self.try_open().await {
                Ok(Some(opened)) => return Ok(opened),
                Ok(None) => {}
                Err(error) if matches!(error.downcast_ref(), Some(StoreError::Unavailable(_))) => {}
                Err(error) => return Err(error),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// The store, if it exists.
    pub async fn try_open(&self) -> Result<Option<(Store, Manifest)>> {
        if !self.path.is_dir() {
            return Ok(None);
        }
        let store = Store::in_folder(&self.path)?;
        let Some(manifest) = store.manifest().await? else { return Ok(None) };
        check_format(&manifest, &self.path)?;
        Ok(Some((store, manifest)))
    }
}

pub fn check_format(manifest: &Manifest, path: &Path) -> Result<()> {
    ensure!(
        manifest.format == Manifest::FORMAT,
        "the store in {} has format {}, and this etg knows format {}; use the etg that made it",
        path.display(),
        manifest.format,
        Manifest::FORMAT
    );
    Ok(())
}
