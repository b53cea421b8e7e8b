//! `etg accept-gap`: lets a cluster go on after Kafka has deleted records that it still needed.

use anyhow::{Context, Result, bail};
use etg_cluster::Offsets;
use etg_core::{Gap, StreamId};
use etg_kafka::Edge;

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
    let Source::Topic(address) = &args.streams.source else { bail!("only a topic can have gaps") };
    let mut client = args.streams.config.client(address)?;
    let unreadable = || format!("cannot read {address}");
    let partitions = client.count_partitions().with_context(unreadable)?;
    if manifest.outset.as_ref().is_none_or(|outset| outset.id != client.topic_id()) {
        bail!("topic {} was replaced, which is no gap; start a new store", address.topic);
    }
    let (offsets, accepted) = (Offsets::read(&store, &manifest).await?, store.gaps().await?);
    let mut resume_at = vec![0; partitions as usize];
    for stream in (0..partitions).map(StreamId) {
        let needed = offsets.needed.get(stream.index()).map_or(0, |&offset| offset);
        let needed = needed.max(accepted.resume_at(stream));
        let oldest = client.offset_once_led(stream.0, Edge::Start).with_context(unreadable)?;
        if needed < oldest {
            println!("partition {} has lost offsets {needed} to {}", stream.0, oldest - 1);
            resume_at[stream.index()] = oldest;
        }
    }
    if resume_at.iter().all(|&offset| offset == 0) {
        println!("nothing that is needed has been deleted");
    } else if !args.dry_run {
        store.accept_gap(&Gap { resume_at, ..offsets.gap }).await?;
        println!(
            "accepted: the cluster can go on, and marks traces near the gap as possibly incomplete"
        );
    }
    Ok(())
}
