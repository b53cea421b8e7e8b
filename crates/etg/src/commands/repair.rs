//! `etg repair`: a part is a function of its plan and the streams, so it can be made again.
//! It is published only if it has the digest of the part that it replaces.

use std::sync::Arc;

use anyhow::{Result, ensure};
use etg_cluster::{Assembler, AssemblerLimits, Collector, CollectorLimits};
use etg_core::{Shard, StreamId, StreamPlan, WindowId};
use etg_store::{Manifest, PartStatus, Store, StoreError, StoredPlan};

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
    let assembler =
        Assembler::new(store.clone(), manifest.clone(), vec![(collector, None)], limits);

    let Some(latest) = store.latest_plan().await? else { return Ok(()) };
    let has_ended = store.has_ended().await?;
    let finished_below = if has_ended { latest.window.next() } else { latest.finished_below };
    let repair = Repair { store, manifest, assembler, finished_below, trusts: args.trust_streams };
    repair.all_before(latest.window.next()).await
}

struct Repair {
    store: Store,
    manifest: Manifest,
    assembler: Assembler,
    finished_below: WindowId,
    trusts: bool,
}

impl Repair {
    async fn all_before(&self, end: WindowId) -> Result<()> {
        let (mut checked, mut rebuilt, mut refusals) = (0, 0, Vec::new());
        let mut window = self.store.low_watermark().await?.window;
        while window < end {
            let plan = match self.store.existing_plan(window).await {
                Err(StoreError::Expired { low_watermark, .. }) => {
                    window = low_watermark;
                    continue;
                }
                plan => plan?,
            };
            for shard in plan.shards() {
                checked += 1;
                let part = format!("part {} of window {window}", shard.index());
                match self.repair_part(&plan, shard).await {
                    Ok(false) => {}
                    Ok(true) => {
                        println!("rebuilt {part}");
                        rebuilt += 1;
                    }
                    Err(_) if self.store.low_watermark().await?.window > window => {}
                    Err(error) => refusals.push(error.context(format!("cannot rebuild {part}"))),
                }
            }
            window = window.next();
        }
        let deleted = self.store.tidy(self.finished_below).await? + self.store.sweep().await?;
        println!("{checked} parts checked, {rebuilt} rebuilt, {deleted} leftovers deleted");
        let last = refusals.pop();
        refusals.iter().for_each(|error| log::fatal(&format!("error: {error:#}")));
        last.map_or(Ok(()), Err)
    }

    /// Returns whether the part had to be rebuilt.
    async fn repair_part(&self, plan: &StoredPlan, shard: Shard) -> Result<bool> {
        let (store, window) = (&self.store, plan.window);
        if store.is_intact(plan, shard).await? {
            return Ok(false);
        }
        let digest = match (
            store.part_summary(window, shard).await?,
            store.part_status(window, shard).await?,
        ) {
            (Some(part_summary), _) | (None, PartStatus::Written(part_summary)) => {
                Some(part_summary.digest)
            }
            // It is still to be written, and that is the cluster's work.
            (None, PartStatus::Absent) if window >= self.finished_below => return Ok(false),
            (None, _) => None,
        };
        ensure!(
            digest.is_some() || self.trusts,
            "no record of its text is left; if no stream has changed, give --trust-streams"
        );
        store.discard_pages(window, shard).await?;
        let part = self.assembler.prepare(plan.clone(), shard).await?;
        ensure!(
            digest.is_none_or(|digest| digest == part.digest()),
            "it would not be what was output, so a stream has changed; restore lines {}",
            self.read_ranges(plan)
        );
        store.discard_part(plan, shard).await?;
        part.finish().await?;
        Ok(true)
    }

    /// Where the change must be. A digest cannot tell in which stream.
    fn read_ranges(&self, plan: &StoredPlan) -> String {
        let streams = (0..).map(StreamId).zip(&plan.streams).filter(|(_, s)| !s.read.is_empty());
        let ranges = streams.map(|(id, StreamPlan { read, .. })| {
            format!("{} to {} of {}", read.start, read.end.back(1), self.manifest.stream_name(id))
        });
        ranges.collect::<Vec<_>>().join(", ")
    }
}
