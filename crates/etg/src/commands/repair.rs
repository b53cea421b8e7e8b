//! `etg repair`: runs a [`Repair`], and prints its report.

use std::sync::Arc;

use anyhow::{Result, bail};
use etg_cluster::{Assembler, AssemblerLimits, Collector, CollectorLimits, Repair, RepairReport};

use crate::flags::{EndFlags, StoreFlag, StreamsFlags};
use crate::log;

const MEMORY_BYTES_PER_ROLE: u64 = 256_000_000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    streams: StreamsFlags,
    #[command(flatten)]
    store: StoreFlag,
    /// Also rebuild a part of the last few windows, if nothing is left to compare it with
    #[arg(long)]
    trust_streams: bool,
}

/// Safe beside a running cluster: it is one more assembler, with a collector of its own.
pub async fn run(args: Args) -> Result<()> {
    let (store, manifest) = args.store.open().await?;
    store.prove_conditional_write(fastrand::u64(..)).await?;
    let (location, end) = (&args.store.location, EndFlags::default());
    let source = args.streams.open(location, &manifest, &end, MEMORY_BYTES_PER_ROLE).await?;
    let limits = CollectorLimits::for_store(MEMORY_BYTES_PER_ROLE, &manifest);
    let collector = Arc::new(Collector::new(source, manifest.input, limits, 0));
    let limits = AssemblerLimits::within(MEMORY_BYTES_PER_ROLE);
    let assembler = Assembler::new(store, manifest, vec![(collector, None)], limits);
    let report = Repair { assembler: &assembler, trusts_streams: args.trust_streams }.run().await?;

    let RepairReport { checked, rebuilt, mut not_rebuilt, leftovers_deleted } = report;
    rebuilt.iter().for_each(|part| println!("rebuilt {part}"));
    let rebuilt = rebuilt.len();
    println!("{checked} parts checked, {rebuilt} rebuilt, {leftovers_deleted} leftovers deleted");
    let Some((last, reason)) = not_rebuilt.pop() else { return Ok(()) };
    for (part, reason) in not_rebuilt {
        log::fatal(&format!("error: cannot rebuild {part}: {reason}"));
    }
    bail!("cannot rebuild {last}: {reason}")
}
