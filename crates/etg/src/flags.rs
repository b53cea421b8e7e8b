//! Flags that several commands share, and what they open.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use etg_cluster::MEMORY_BYTES_MIN;
use etg_store::{Location, Manifest, Store, StoreError};
use tracing::info;

pub const MEMORY_DEFAULT: &str = "512MB";
const FOLDER_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A store that is being made just now is not worth a line.
const SILENT_WAIT: Duration = Duration::from_secs(2);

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
    /// The folder, or the s3://BUCKET/PREFIX, that holds the output and the saved positions
    #[arg(long = "store", value_name = "STORE")]
    pub location: Location,
}

impl StoreFlag {
    /// The store, which must exist.
    pub async fn open(&self) -> Result<(Store, Manifest)> {
        self.try_open().await?.with_context(|| {
            format!("there is no store in {}; give the --store of `etg up`", self.location)
        })
    }

    /// The store, once it exists. If that takes a while, the log says why.
    pub async fn wait(&self) -> Result<(Store, Manifest)> {
        let (started, mut store, mut has_said_why) = (Instant::now(), None, false);
        loop {
            if store.is_none() {
                store = self.location.open()?;
            }
            let (mut why, mut rest) = ("`etg init` makes one".into(), FOLDER_POLL_INTERVAL);
            if let Some(store) = &store {
                match store.manifest().await {
                    Ok(Some(manifest)) => {
                        check_format(&manifest, &self.location)?;
                        return Ok((store.clone(), manifest));
                    }
                    Ok(None) => {}
                    Err(StoreError::Unavailable(reason)) => why = reason,
                    Err(error) => return Err(error.into()),
                }
                rest = rest.max(store.poll_interval(started.elapsed()));
            }
            if started.elapsed() > SILENT_WAIT && !std::mem::replace(&mut has_said_why, true) {
                info!("waiting for a store in {}; {why}", self.location);
            }
            tokio::time::sleep(rest).await;
        }
    }

    async fn try_open(&self) -> Result<Option<(Store, Manifest)>> {
        let Some(store) = self.location.open()? else { return Ok(None) };
        let Some(manifest) = store.manifest().await? else { return Ok(None) };
        check_format(&manifest, &self.location)?;
        Ok(Some((store, manifest)))
    }
}

pub fn check_format(manifest: &Manifest, location: &Location) -> Result<()> {
    ensure!(
        manifest.format == Manifest::FORMAT,
        "the store in {location} has format {}, and this etg knows format {}; use the etg that made it",
        manifest.format,
        Manifest::FORMAT
    );
    Ok(())
}
