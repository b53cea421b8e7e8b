//! The folder that a trial lives in.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use etg_harness::{Etg, NotPermitted, proc};
use indicatif::DecimalBytes;
use nix::sys::statvfs::statvfs;
use tempfile::TempDir;

use crate::bench::broker::Broker;
use crate::bench::bucket::Bucket;

const MEMORY_DIR: &str = "/dev/shm";

/// Streams, store and run folder. Dropping it deletes them.
pub struct Scratch {
    /// Holds the streams, if they are a topic. It must be killed before its files go.
    pub broker: Option<Broker>,
    /// Holds the store, if that is no folder. Its server too must go first.
    pub bucket: Option<Bucket>,
    dir: TempDir,
    has_volume: bool,
}

impl Scratch {
    /// Makes a folder under `parent`. The default is in memory if there is room, as few disks take
    /// the 540 MB a second of a sale.
    pub fn create(parent: Option<&Path>, needed_bytes: u64) -> Result<Self> {
        let parent = match parent {
            Some(parent) => parent.to_owned(),
            None if fits_in_memory(needed_bytes) => MEMORY_DIR.into(),
            None => env::temp_dir(),
        };
        let context = || format!("cannot make a folder in {}", parent.display());
        fs::create_dir_all(&parent).with_context(context)?;
        let free_bytes = free_bytes(&parent)?;
        ensure!(
            free_bytes >= needed_bytes,
            "this run needs {} and {} has {} free: choose another --dir, or a smaller run",
            DecimalBytes(needed_bytes),
            parent.display(),
            DecimalBytes(free_bytes),
        );
        let dir = TempDir::with_prefix_in("etg-", &parent).with_context(context)?;
        Ok(Self { broker: None, bucket: None, dir, has_volume: false })
    }

    /// Gives the store a file system of its own.
    pub fn mount_store(&mut self, bytes: u64) -> Result<()> {
        fs::create_dir(self.store())?;
        let mut mount = Command::new("mount");
        mount.args(["-t", "tmpfs", "-o", &format!("size={bytes}"), "etg-store"]).arg(self.store());
        self.has_volume = mount.stderr(Stdio::null()).status().is_ok_and(|status| status.success());
        ensure!(self.has_volume, NotPermitted("it needs the right to mount a tmpfs".into()));
        Ok(())
    }

    /// Leaves the folder in place when this is dropped.
    pub fn keep(&mut self) {
        self.dir.disable_cleanup(true);
    }

    pub fn path(&self) -> &Path {
        self.dir.path()
    }

    pub fn streams(&self) -> PathBuf {
        self.path().join("streams")
    }

    pub fn store(&self) -> PathBuf {
        self.path().join("store")
    }

    /// `program`, on this trial's store.
    pub fn etg(&self, program: &Path) -> Etg {
        let etg = Etg::on_folder(program, self.store());
        match &self.bucket {
            Some(Bucket { url, variables, .. }) => {
                Etg { store: url.clone(), variables: variables.clone(), ..etg }
            }
            None => etg,
        }
    }

    /// The same for a process whose requests the stand-in bucket is to count under `role`.
    pub fn etg_as(&self, program: &Path, role: &str) -> Etg {
        let mut etg = self.etg(program);
        etg.variables.extend(self.bucket.as_ref().and_then(|bucket| bucket.variable_for(role)));
        etg
    }

    pub fn run_dir(&self) -> PathBuf {
        self.path().join("run")
    }

    /// Ends a topic, as `.done` does a file.
    pub fn stop_file(&self) -> PathBuf {
        self.path().join("stop")
    }

    pub fn log(&self) -> PathBuf {
        self.path().join("cluster.log")
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if self.has_volume {
            // If this fails, it says so itself.
            let _ = Command::new("umount").arg("--lazy").arg(self.store()).status();
        }
    }
}

fn free_bytes(dir: &Path) -> Result<u64> {
    let stats = statvfs(dir).with_context(|| format!("cannot measure {}", dir.display()))?;
    Ok((u128::from(stats.blocks_available()) * u128::from(stats.fragment_size())) as u64)
}

/// The size of a folder in memory is a limit, not a reservation. The nodes need memory too.
fn fits_in_memory(bytes: u64) -> bool {
    let available_bytes = proc::number("meminfo", "MemAvailable:").unwrap_or(0) * 1024;
    let free_bytes = free_bytes(Path::new(MEMORY_DIR)).unwrap_or(0);
    bytes <= free_bytes.min(available_bytes / 3 * 2)
}
