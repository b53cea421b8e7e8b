//! `etg accept-gap`: lets a cluster go on after Kafka has deleted records that it still needed.

use anyhow::{Context, Result, bail};
use etg_core::{Gap, Offset, Position, StreamId, WindowId};
use etg_kafka::Edge;
use etg_store::{Store, StoreError};

use crate::flags::{Source, StoreFlag, StreamsFlags};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    streams: StreamsFlags,
    #[command(flatten)]
    store: StoreFlag,
    /// Only say what would be given up
    #[arg(long)]
    dry_run: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let (store, manifest) = args.store.open().await?;
    args.streams.check(&manifest)?;
    let Some(Source::Topic(address)) = &args.streams.source else {
        bail!("only a topic can have gaps")
    };
    let client = args.streams.config.client(address)?;
    let unreadable = || format!("cannot read {address}");
    let id = client.describe().await.with_context(unreadable)?.id;
    if manifest.topic.as_ref().is_none_or(|topic| topic.id != id) {
        bail!("topic {} was replaced, which is no gap; start a new store", address.topic);
    }
    let ((needed, gap), accepted) = (needed_offsets(&store).await?, store.gaps(&manifest).await?);
    let oldest = client.offsets(Edge::Start).await.with_context(unreadable)?;
    let mut resume_at = vec![0; oldest.len()];
    for (stream, oldest) in (0..).map(StreamId).zip(oldest) {
        let needed =
            needed.get(stream.index()).copied().unwrap_or(0).max(accepted.resume_at(stream));
        if needed < oldest {
            println!("partition {} has lost offsets {needed} to {}", stream.0, oldest - 1);
            resume_at[stream.index()] = oldest;
        }
    }
    if resume_at.iter().all(|&offset| offset == 0) {
        println!("nothing that is needed has been deleted");
    } else if !args.dry_run {
        store.accept_gap(&Gap { resume_at, ..gap }).await?;
        println!(
            "accepted: the cluster can go on, and marks traces near the gap as possibly incomplete"
        );
    }
    Ok(())
}

/// The offset from which each stream is still needed, and a gap as of now that lacks only its offsets.
async fn needed_offsets(store: &Store) -> Result<(Vec<Offset>, Gap), StoreError> {
    let Some(latest) = store.latest_plan().await? else { return Ok(Default::default()) };
    let mut window = latest.finished_below;
    while window <= latest.window && is_finished(store, window).await? {
        window = window.next();
    }
    let oldest = store.existing_plan(window.min(latest.window)).await?;
    let furthest = latest.streams.iter().map(|stream| stream.totals.positions).max();
    let gap = Gap {
        resume_at: Vec::new(),
        window,
        time: latest.time,
        position: Position(furthest.unwrap_or(0)),
    };
    Ok((oldest.streams.iter().map(|stream| stream.needed_from.offset).collect(), gap))
}

async fn is_finished(store: &Store, window: WindowId) -> Result<bool, StoreError> {
    for shard in store.existing_plan(window).await?.shards() {
        if !store.has_part(window, shard).await? {
            return Ok(false);
        }
    }
    Ok(true)
}
