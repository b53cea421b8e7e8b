//! Streams of failing traces at any pace. What the cluster has finished with is freed.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_store::Store;
use etg_traffic::{Settings, Streams};

pub const REACH: u64 = 10_000;
const STREAMS: u64 = 4;
const SPANS_PER_TRACE: u64 = 20;
const STEP_LINES: u64 = 16_384;
/// Writing waits while the cluster is this far behind in a stream.
const LEAD_LINES_MAX: u64 = 1 << 17;

pub struct Feed {
    dir: PathBuf,
    streams: Streams,
    position: u64,
}

impl Feed {
    pub fn create(dir: &Path) -> Result<Self> {
        // Whatever the pace, start times are those of the sale's 500 failing traces a second.
        let settings = Settings {
            streams: STREAMS as usize,
            spans: 1 << 36,
            rate: super::SALE_TRACES_PER_SECOND * SPANS_PER_TRACE,
            reach: REACH,
            failing: 1.0,
            ..Settings::default()
        };
        Ok(Self {
            dir: dir.into(),
            streams: Streams::create(&dir.join("streams"), &settings)?,
            position: 0,
        })
    }

    /// Writes at least this many traces, as fast as the cluster takes them.
    pub fn fill(&mut self, traces: u64) -> Result<()> {
        // Some traces are cut short to fit, and that is not relied on.
        let lines = traces * (SPANS_PER_TRACE + 1) / STREAMS;
        while self.position < lines {
            self.write_until(self.position + STEP_LINES)?;
            while self.position - self.free_finished()? > LEAD_LINES_MAX {
                sleep(Duration::from_millis(50));
            }
        }
        Ok(())
    }

    /// Writes at a steady rate for as long as `goes_on` says.
    pub fn play(
        &mut self,
        traces_per_second: u64,
        mut goes_on: impl FnMut(Duration) -> Result<bool>,
    ) -> Result<()> {
        let (started, first) = (Instant::now(), self.position);
        let lines_per_second = (traces_per_second * SPANS_PER_TRACE / STREAMS) as f64;
        while goes_on(started.elapsed())? {
            self.write_until(first + (started.elapsed().as_secs_f64() * lines_per_second) as u64)?;
            sleep(Duration::from_millis(50));
        }
        self.free_finished().map(drop)
    }

    fn write_until(&mut self, end: u64) -> Result<()> {
        while self.position < end {
            let next = end.min(self.position + STEP_LINES);
            self.streams.write_positions(self.position..next)?;
            self.position = next;
        }
        Ok(())
    }

    /// Returns the position up to which the cluster has planned.
    fn free_finished(&self) -> Result<u64> {
        let Ok(store) = Store::in_folder(&self.dir.join("store")) else { return Ok(0) };
        let plans =
            tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(async {
                let latest = store.latest_plan().await.ok()??;
                Some((store.plan(latest.finished_below).await.ok()??, latest))
            });
        let Some((plan, latest)) = plans else { return Ok(0) };
        let mut files: Vec<_> =
            fs::read_dir(self.dir.join("streams"))?.flatten().map(|file| file.path()).collect();
        files.sort();
        for (file, stream) in files.iter().zip(&plan.streams) {
            let bytes = stream.needed_from.offset.saturating_sub(64 << 20);
            punch_hole(&File::options().write(true).open(file)?, bytes)?;
        }
        Ok(latest.streams[0].owned.end.0)
    }
}

#[cfg(target_os = "linux")]
fn punch_hole(file: &File, bytes: u64) -> Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    if bytes > 0 {
        fallocate(file, flags, 0, bytes)?;
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn punch_hole(_: &File, _: u64) -> Result<()> {
    anyhow::bail!("this benchmark needs Linux")
}
