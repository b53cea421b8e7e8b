//! Follows `etg cat --format items`, and keeps a digest of each trace with the time of its arrival.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use etg_harness::{Etg, Process};
use etg_judge::Digest;
use serde::{Deserialize, Serialize};

use super::walk::{self, TraceId};

const READ_BYTES: usize = 1 << 20;

/// A trace or a late record, as it was printed.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Printed {
    pub trace_id: TraceId,
    pub digest: Digest,
    /// A span began before the one above it, or belongs to another trace.
    pub is_disordered: bool,
    pub bytes: u64,
    /// When its last byte was read.
    pub at: Duration,
}

/// A running `etg cat --follow`.
pub struct Reader {
    pub process: Process,
    pub printed: Vec<Printed>,
    arrivals: Receiver<Result<Printed>>,
}

impl Reader {
    /// The command's standard error goes to `log`.
    pub fn start(etg: &Etg, flags: &[&str], log: &Path, opening: Instant) -> Result<Self> {
        let etg = Etg { log: Some(log.into()), ..etg.clone() };
        let mut process =
            Process::spawn("etg cat", etg.cat(&["--format=items", "--follow"])?.args(flags))?;
        let output = process.take_stdout();
        // A wider pipe saves context switches, but the usual one works too.
        #[cfg(target_os = "linux")]
        let _ = nix::fcntl::fcntl(&output, nix::fcntl::F_SETPIPE_SZ(READ_BYTES as i32));
        let (sender, arrivals) = mpsc::channel();
        thread::spawn(move || {
            let found = |trace| _ = sender.send(Ok(Printed { at: opening.elapsed(), ..trace }));
            if let Err(error) = read(BufReader::with_capacity(READ_BYTES, output), found) {
                _ = sender.send(Err(error.context("cannot read the output of `etg cat`")));
            }
        });
        Ok(Self { process, printed: Vec::new(), arrivals })
    }

    /// Adds what has arrived to `printed`. Fails if the command has.
    pub fn poll(&mut self) -> Result<()> {
        self.process.check()?;
        self.arrivals.try_iter().try_for_each(|trace| trace.map(|trace| self.printed.push(trace)))
    }
}

/// Each item is its length in four bytes, and a request with one span. An empty item ends a trace.
pub fn read(mut items: impl BufRead, mut found: impl FnMut(Printed)) -> Result<()> {
    let (mut item, mut trace, mut previous_start_ns) = (Vec::new(), Printed::default(), 0);
    while !items.fill_buf()?.is_empty() {
        let mut length = [0; 4];
        items.read_exact(&mut length)?;
        let length = u64::from(u32::from_be_bytes(length));
        item.clear();
        ensure!(
            items.by_ref().take(length).read_to_end(&mut item)? as u64 == length,
            "an item is cut short"
        );
        trace.bytes += 4 + length;
        walk::spans(&item, |span| {
            if trace.digest.spans == 0 {
                (trace.trace_id, previous_start_ns) = (span.trace_id, 0);
            }
            trace.is_disordered |=
                span.trace_id != trace.trace_id || span.start_ns < previous_start_ns;
            trace.digest.add(span.digest());
            previous_start_ns = span.start_ns;
        })?;
        if item.is_empty() {
            found(std::mem::take(&mut trace));
        }
    }
    Ok(())
}

/// The traces that `etg cat` has called possibly incomplete in its `log`, each with the reason.
pub fn marks(log: &str) -> impl Iterator<Item = (TraceId, &str)> {
    log.lines().filter_map(|line| {
        let (before, reason) = line.split_once(" is possibly incomplete")?;
        // An ID that cannot be read becomes one that no trace has, so that its mark is not excused.
        let id = before.rsplit(' ').next().and_then(|id| TraceId::from_str_radix(id, 16).ok());
        Some((id.unwrap_or_default(), reason.trim_start_matches([':', ' '])))
    })
}
