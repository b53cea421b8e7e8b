//! `etg-lab fleet`: checks every answer of a run that no one machine can see whole, and measures it.
//!
//! The spans of 256 streams are too many to bring to one place, so checksums travel instead. A
//! trace's checksum is the number of its spans and the sum of their hashes. Sums can be added in any
//! order, so each machine computes its own streams' share, and the shares add up to the checksum of
//! the output only if no span is missing, repeated or altered.
//!
//! - `watch` reads the output as it comes, and records each trace's checksum and time of arrival.
//! - `checksum` takes that record to a machine with streams, and computes their share of each trace.
//! - `verdict` adds up the shares for the judge, and `waits` times the traces by the generators' timelines.
//! - `meter` samples one machine's processes, and `cost` adds up the machines.
//!
//! `lab/scripts/fleet` is the script that plays each machine's part.

mod checksum;
mod cost;
mod meter;
mod record;
mod timelines;
mod verdict;
mod waits;
mod watch;

use std::fs::File;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, ensure};
use etg_reference::Input;

use crate::fleet::record::{
    OutputTrace, StreamChecksums, load, load_checksums, save, save_checksums,
};
use crate::fleet::timelines::Timelines;

/// Check and measure a run on many machines
#[derive(clap::Subcommand)]
pub enum Command {
    /// Record the output of `etg cat --follow --format items`, from standard input
    Watch {
        /// The record to write
        shown: PathBuf,
        /// How the streams are encoded: lines, otlp-proto or otlp-json
        #[arg(long, default_value = "lines")]
        input: Input,
    },
    /// Compute what some stream files hold of the traces that were output, and of any other that failed
    Checksum {
        shown: PathBuf,
        checksum: PathBuf,
        /// Files or pipes, named as `etg generate` names them
        streams: Vec<PathBuf>,
        /// How the streams are encoded: lines, otlp-proto or otlp-json
        #[arg(long, default_value = "lines")]
        input: Input,
    },
    /// Compare the output with the checksums of all streams, and print the waits
    Judge {
        shown: PathBuf,
        /// The record of `etg cat --late`, for a store with a lookback
        #[arg(long)]
        late: Option<PathBuf>,
        /// Each stream must be in exactly one
        #[arg(long, num_args = 1.., required = true)]
        checksums: Vec<PathBuf>,
        /// The files of `etg generate --timeline`
        #[arg(long, num_args = 1.., required = true)]
        timelines: Vec<PathBuf>,
    },
    /// Print what this machine's processes use between two times
    Meter(meter::Args),
    /// Add up what `meter` printed on each machine
    Cost {
        /// The spans in all streams
        #[arg(long)]
        spans: u64,
        meters: Vec<PathBuf>,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Watch { shown, input } => {
            // A wider pipe saves context switches, but the usual one works too.
            #[cfg(target_os = "linux")]
            let _ = nix::fcntl::fcntl(io::stdin(), nix::fcntl::F_SETPIPE_SZ(1 << 20));
            save(&shown, &watch::watch(input, io::stdin())?)
        }
        Command::Checksum { shown, checksum, streams, input } => {
            save_checksums(&checksum, &checksum_all(input, &streams, &load(&shown)?)?)
        }
        Command::Judge { shown, late, checksums, timelines } => {
            let (shown, late) = (load(&shown)?, late.as_deref().map(load).transpose()?);
            let checksums = checksums.iter().map(|path| load_checksums(path));
            let timelines = Timelines::read(&timelines)?;
            let verdict = verdict::judge(&shown, &late.unwrap_or_default(), checksums, &timelines)?;
            print!("{verdict}");
            waits::print(&shown, &verdict, &timelines);
            ensure!(verdict.is_right(), "the output is wrong");
            Ok(())
        }
        Command::Meter(args) => meter::run(&args),
        Command::Cost { spans, meters } => cost::print(spans, &meters),
    }
}

/// With a thread for each stream, as one generator may be filling all their pipes in turn.
fn checksum_all(
    input: Input,
    streams: &[PathBuf],
    shown: &[OutputTrace],
) -> Result<Vec<StreamChecksums>> {
    let ids = shown.iter().map(|trace| trace.id).collect();
    let checksum = |path: &Path| {
        let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        let number = stream_number(path).with_context(|| format!("{path:?} has no number"))?;
        Ok(checksum::checksum(input, number, BufReader::with_capacity(1 << 20, file), &ids)?)
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter(streams.iter().map(|path| scope.spawn(|| checksum(path))));
        threads.into_iter().map(|thread| thread.join().expect("reading does not panic")).collect()
    })
}

fn stream_number(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.strip_prefix("stream-")?.parse().ok()
}
