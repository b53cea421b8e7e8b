//! `etg repair`: runs a [`Repair`], and prints its report.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use etg_assembler::{Assembler, AssemblerLimits};
use etg_collector::{Collector, CollectorLimits};
use etg_recovery::{Repair, RepairReport};
use etg_status::words::several;
use etg_store::{Location, Manifest, Store};

use crate::flags::{EndFlags, StoreFlag, StreamsFlags};
use crate::log;
use crate::terminal::say;

pub const MEMORY_BYTES_PER_ROLE: u64 = 256_000_000;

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

pub async fn run(args: Args) -> Result<()> {
    let (store, manifest) = args.store.open().await?;
    let store = store.giving_up_bad_sectors();
    // Without its low watermarks, a repair would bring back what retention has deleted.
    if let [lost, ..] = &store.restorable().await?[..] {
        bail!("the store has lost {lost}; restore that from its spare copy with `etg accept-gap`");
    }
    let assembler = &assembler(&args.streams, &args.store.location, &store, &manifest).await?;
    let report = Repair { assembler, trusts_streams: args.trust_streams }.run().await?;
    let is_decided = report.undecided().is_none();
    let RepairReport { checked, rebuilt, not_rebuilt, leftovers_deleted } = report;
    rebuilt.iter().for_each(|part| say!("rebuilt {part}"));
    let rebuilt = rebuilt.len();
    say!("{checked} parts checked, {rebuilt} rebuilt, {leftovers_deleted} leftovers deleted");
    for (part, reason) in &not_rebuilt {
        log::fatal(&format!("error: cannot rebuild {part}: {reason}"));
    }
    ensure!(
        is_decided,
        "try again once the streams and the store can be read, and there is room in the store and in TMPDIR"
    );
    ensure!(
        not_rebuilt.is_empty(),
        "{} cannot be rebuilt from the streams as they are; `etg accept-gap` gives up what is \
         lost, so that readers and the cluster go on",
        several(not_rebuilt.len() as u64, "part")
    );
    Ok(store.forget_damage().await?)
}

/// One more assembler for the store at `location`, with a collector of its own.
pub async fn assembler(
    streams: &StreamsFlags,
    location: &Location,
    store: &Store,
    manifest: &Manifest,
) -> Result<Assembler> {
    let end = EndFlags::default();
    assembler_of(
        streams.open(location, manifest, &end, MEMORY_BYTES_PER_ROLE).await?,
        store,
        manifest,
    )
    .await
}

/// An assembler that can rebuild parts from an open `source`.
pub async fn assembler_of(
    source: Box<dyn etg_source::Source>,
    store: &Store,
    manifest: &Manifest,
) -> Result<Assembler> {
    store.probe(fastrand::u64(..)).await?;
    let limits = CollectorLimits::for_store(MEMORY_BYTES_PER_ROLE, manifest);
    let collector = Arc::new(Collector::new(source, manifest, limits, || 0));
    let limits = AssemblerLimits::for_store(MEMORY_BYTES_PER_ROLE, manifest);
    Ok(Assembler::new(
        store.clone().replacing_pages(),
        manifest.clone(),
        vec![(collector, None)],
        limits,
    ))
}
