//! `etg repair`: a part is a function of its plan and the streams, so it can be made again.

use std::sync::Arc;

use anyhow::{Context, Result};
use etg_cluster::{Assembler, AssemblerLimits, Collector, CollectorLimits};
use etg_core::{Rules, WindowId};

use crate::flags::StoreFlag;
use crate::source::{EndFlags, StreamsFlags};

const MEMORY_BYTES_PER_ROLE: u64 = 256_000_000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    streams: StreamsFlags,
    #[command(flatten)]
    store: StoreFlag,
}

/// Safe beside a running cluster: it is one more assembler, with a collector of its own.
pub async fn run(args: Args) -> Result<()> {
    let (store, manifest) = args.store.open().await?;
    let streams = args
        .streams
        .open(&store, &manifest, &EndFlags::default(), MEMORY_BYTES_PER_ROLE)
        .await?
        .streams;
    let limits = CollectorLimits::within(MEMORY_BYTES_PER_ROLE);
    let collector = Arc::new(Collector::new(
        streams,
        manifest.input,
        Rules::new(&manifest.error_rules),
        limits,
    ));
    let limits = AssemblerLimits::within(MEMORY_BYTES_PER_ROLE);
    let assembler = Assembler::new(store.clone(), manifest, vec![collector], limits);

    let windows = store.latest_plan().await?.map_or(0, |latest| latest.window.next().0);
    let (mut checked, mut rebuilt) = (0, 0);
    for window in (0..windows).map(WindowId) {
        let plan = store.existing_plan(window).await?;
        for shard in plan.shards() {
            checked += 1;
            if !store.check_or_discard_part(&plan, shard).await? {
                let part = format!("part {} of window {window}", shard.index());
                let assembled = assembler.assemble(window, shard.index()).await;
                assembled.with_context(|| format!("cannot rebuild {part}"))?;
                println!("rebuilt {part}");
                rebuilt += 1;
            }
        }
    }
    println!("{checked} parts checked, {rebuilt} rebuilt");
    Ok(())
}
