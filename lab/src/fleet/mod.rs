//! `etg-lab fleet`: checks every answer of a run that no one machine can see whole, and measures it.
//!
//! The spans of 256 streams cannot be brought to one place, so sums of their hashes travel instead.
//!
//! - `watch` reads the output as it comes, and records a sum for each trace and when it was shown.
//! - `tally` takes that record to a machine with streams, and sums what those hold of each trace.
//! - `judge` adds up the tallies, compares, and works out the `waits` from the generators' timelines.
//! - `meter` samples one machine's processes, and `cost` adds up the machines.
//!
//! `lab/scripts/fleet` is the script that plays each machine's part.

mod cost;
mod judge;
mod meter;
mod record;
mod tally;
mod timelines;
mod waits;
mod watch;

use std::fs::File;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, ensure};
use etg_reference::Input;

use crate::fleet::record::{Shown, Tally, load, load_tallies, save, save_tallies};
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
    /// Sum what some stream files hold of the traces that were shown, and of any other that failed
    Tally {
        shown: PathBuf,
        tally: PathBuf,
        /// Files or pipes, named as `etg generate` names them
        streams: Vec<PathBuf>,
        /// How the streams are encoded: lines, otlp-proto or otlp-json
        #[arg(long, default_value = "lines")]
        input: Input,
    },
    /// Hold what was shown against the tallies of all streams, and print the waits
    Judge {
        shown: PathBuf,
        /// The record of `etg cat --late`, for a store with a horizon
        #[arg(long)]
        late: Option<PathBuf>,
        /// Each stream must be in exactly one
        #[arg(long, num_args = 1.., required = true)]
        tallies: Vec<PathBuf>,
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
        Command::Tally { shown, tally, streams, input } => {
            save_tallies(&tally, &tally_all(input, &streams, &load(&shown)?)?)
        }
        Command::Judge { shown, late, tallies, timelines } => {
            let (shown, late) = (load(&shown)?, late.as_deref().map(load).transpose()?);
            let tallies = tallies.iter().map(|path| load_tallies(path));
            let timelines = Timelines::read(&timelines)?;
            let verdict = judge::judge(&shown, &late.unwrap_or_default(), tallies, &timelines)?;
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
fn tally_all(input: Input, streams: &[PathBuf], shown: &[Shown]) -> Result<Vec<Tally>> {
    let ids = shown.iter().map(|trace| trace.id).collect();
    let tally = |path: &Path| {
        let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        let number = stream_number(path).with_context(|| format!("{path:?} has no number"))?;
        Ok(tally::tally(input, number, BufReader::with_capacity(1 << 20, file), &ids)?)
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter(streams.iter().map(|path| scope.spawn(|| tally(path))));
        threads.into_iter().map(|thread| thread.join().expect("reading does not panic")).collect()
    })
}

fn stream_number(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.strip_prefix("stream-")?.parse().ok()
}
