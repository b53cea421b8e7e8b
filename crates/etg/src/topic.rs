//! What only a topic needs: telling Kafka how far we are, and going on after it has deleted records.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use etg_cluster::{Assembler, Offsets};
use etg_core::{Gap, StreamId};
use etg_kafka::{Client, Edge, Topic};
use etg_store::Store;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::flags::StoreFlag;
use crate::source::{Source, StreamsFlags};

const PUBLISH_INTERVAL: Duration = Duration::from_secs(2);
const GAPS_INTERVAL: Duration = Duration::from_secs(2);
pub const GROUP_DEFAULT: &str = "etg";

/// Keeps the offsets of `group` and of `GROUP-needed` up to date, while `assembler` plans.
/// Nothing reads them back, so a failure here holds nothing up.
pub async fn publish(assembler: &Assembler, client: Option<Client>, group: &str) -> Infallible {
    let Some(mut client) = client else { return std::future::pending().await };
    let mut was_failing = false;
    loop {
        sleep(PUBLISH_INTERVAL).await;
        let Ok(Some(offsets)) = assembler.offsets_if_planning().await else { continue };
        let name = group.to_owned();
        let commit = tokio::task::spawn_blocking(move || {
            let done = client.commit(&name, &offsets.done);
            (done.and_then(|()| client.commit(&format!("{name}-needed"), &offsets.needed)), client)
        });
        let result;
        (result, client) = commit.await.expect("committing does not panic");
        match &result {
            Err(error) if !was_failing => warn!("cannot publish offsets as group {group}: {error}"),
            Ok(()) if was_failing => info!("offsets are published as group {group} again"),
            _ => {}
        }
        was_failing = result.is_err();
    }
}

/// Tells a collector's `topic`, if it has one, of the gaps that are accepted while it runs.
pub async fn watch_gaps(store: &Store, topic: Option<Topic>) -> Infallible {
    let Some(topic) = topic else { return std::future::pending().await };
    loop {
        sleep(GAPS_INTERVAL).await;
        if topic.has_missed_records()
            && let Ok(gaps) = store.gaps().await
        {
            topic.accept(gaps);
        }
    }
}

#[derive(clap::Args)]
pub struct AcceptGapArgs {
    #[command(flatten)]
    streams: StreamsFlags,
    #[command(flatten)]
    store: StoreFlag,
    /// Only say what would be given up
    #[arg(long)]
    dry_run: bool,
}

/// `etg accept-gap`
pub async fn accept_gap(args: AcceptGapArgs) -> Result<()> {
    let (store, manifest) = args.store.open().await?;
    args.streams.check(&manifest)?;
    let Source::Topic(address) = &args.streams.source else { bail!("only a topic can have gaps") };
    let mut client = args.streams.config.client(address)?;
    let unreadable = || format!("cannot read {address}");
    let partitions = client.count_partitions().with_context(unreadable)?;
    if manifest.origin.as_ref().is_none_or(|origin| origin.id != client.topic_id()) {
        bail!("topic {} was replaced, which is no gap; start a new store", address.topic);
    }
    let (offsets, accepted) = (Offsets::read(&store, &manifest).await?, store.gaps().await?);
    let mut floors = vec![0; partitions as usize];
    for stream in (0..partitions).map(StreamId) {
        let needed = offsets.needed.get(stream.index()).map_or(0, |&offset| offset);
        let needed = needed.max(accepted.floor(stream));
        let oldest = client.offset(stream.0, Edge::Start).with_context(unreadable)?;
        if needed < oldest {
            println!("partition {} has lost offsets {needed} to {}", stream.0, oldest - 1);
            floors[stream.index()] = oldest;
        }
    }
    if floors.iter().all(|&floor| floor == 0) {
        println!("nothing that is needed has been deleted");
    } else if !args.dry_run {
        store.accept_gap(&Gap { floors, ..offsets.gap }).await?;
        println!("accepted: the cluster can go on, and marks traces near the gap as unproven");
    }
    Ok(())
}
