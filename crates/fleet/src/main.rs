//! `etg-fleet`: checks every answer of a run that no one machine can see whole, and measures it.
//!
//! The spans of 256 streams cannot be brought to one place, so sums of their hashes travel instead.
//!
//! - `watch` reads the output as it comes, and records a sum for each trace and when it was shown.
//! - `tally` takes that record to a machine with streams, and sums what those hold of each trace.
//! - `judge` adds up the tallies, compares, and works out the `waits` from the generators' timelines.
//! - `meter` samples one machine's processes, and `cost` adds up the machines.
//!
//! `docs/performance/fleet` is the script that plays each machine's part.

mod cost;
mod judge;
mod meter;
mod record;
mod tally;
mod waits;
mod watch;

use std::fs::File;
use std::io::{self, BufReader};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rayon::prelude::*;

use crate::record::{load, save};

/// Checks and measures a run on many machines
#[derive(Parser)]
enum Command {
    /// Record the output of `etg cat --follow --format lines`, from standard input
    Watch {
        /// The record to write
        shown: PathBuf,
    },
    /// Sum what some stream files hold of the traces that were shown, and of any other that failed
    Tally { shown: PathBuf, tally: PathBuf, streams: Vec<PathBuf> },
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

fn main() -> Result<()> {
    match Command::parse() {
        Command::Watch { shown } => {
            // A wider pipe saves context switches, but the usual one works too.
            #[cfg(target_os = "linux")]
            let _ = nix::fcntl::fcntl(io::stdin(), nix::fcntl::F_SETPIPE_SZ(1 << 20));
            save(&shown, &watch::watch(io::stdin())?)
        }
        Command::Tally { shown, tally, streams } => {
            let open = |path| File::open(path).with_context(|| format!("cannot open {path:?}"));
            let files = streams.iter().map(open).collect::<Result<Vec<_>>>()?;
            let readers = files.into_par_iter().map(|file| BufReader::with_capacity(1 << 20, file));
            save(&tally, &tally::tally(&load(&shown)?, readers)?)
        }
        Command::Judge { shown, late, tallies, timelines } => {
            let (shown, late) = (load(&shown)?, late.as_deref().map(load).transpose()?);
            let tallies = tallies.iter().map(|path| load(path));
            let verdict = judge::judge(&shown, &late.unwrap_or_default(), tallies)?;
            print!("{verdict}");
            waits::print(&shown, &verdict.last_positions, &timelines)?;
            ensure!(verdict.is_right(), "the output is wrong");
            Ok(())
        }
        Command::Meter(args) => meter::run(&args),
        Command::Cost { spans, meters } => cost::print(spans, &meters),
    }
}
