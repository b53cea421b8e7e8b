//! `etg keep`: stores a [request to keep traces](etg_core::Keeping), and says which of them the streams do not have.
//!
//! The command never talks to a node, so it works the same whether or not a cluster is running.

mod bulk;
mod ids;
mod matching;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use etg_lookback::{Keepable, Lookback};
use etg_policy::SpanCondition;
use etg_span::TraceId;
use etg_store::{Manifest, Store};
use tracing::warn;

use super::status::ClusterFlags;
use crate::flags::{KafkaConfigFlag, Source, StreamsFlags, time};
use crate::{log, terminal};

#[derive(clap::Args)]
pub struct Args {
    /// The traces' IDs, `traceparent` headers or links to them. `-` reads them from the standard input
    #[arg(
        value_name = "ID",
        required_unless_present = "conditions",
        conflicts_with = "conditions"
    )]
    ids: Vec<String>,
    #[command(flatten)]
    cluster: ClusterFlags,
    /// Keep the traces that have a span which meets this condition in OTTL, as in 'attributes["customer.id"] == "c07"'. If
    /// this is repeated, any condition will do
    #[arg(long = "where", value_name = "CONDITION", requires = "since")]
    conditions: Vec<String>,
    /// With --where: that span has entered within this time, which is at most the lookback
    #[arg(long, value_name = "TIME", value_parser = time::millis, requires = "conditions", conflicts_with = "ids")]
    since: Option<u64>,
    /// Where to look for the traces [default: the store's log of requests, or the folder that the running cluster reads, if it is
    /// on this machine]
    #[arg(long, value_name = "DIR|TOPIC")]
    streams: Option<Source>,
    #[command(flatten)]
    kafka: KafkaConfigFlag,
}

pub async fn run(args: Args) -> Result<()> {
    log::start("keep".into());
    match args.since {
        Some(millis) => keep_matching(&args, Duration::from_millis(millis)).await,
        None => keep_named(&args).await,
    }
}

async fn keep_named(args: &Args) -> Result<()> {
    let ids = ids::read(&args.ids, std::io::stdin())?;
    let (store, manifest) = args.cluster.store.open().await?;
    store.request_keeping(&manifest, &ids, getrandom::u64()?).await?;
    confirm(&ids)?;
    let search = async {
        let keepable = Keepable::now(args.lookback(&store, &manifest).await?, &manifest).await?;
        anyhow::Ok((keepable.absent(&ids).await?, keepable.length()))
    };
    match search.await {
        Ok((absent, _)) if absent.is_empty() => Ok(()),
        Ok((absent, lookback)) => {
            let lookback = time::format_millis(lookback.as_millis() as u64);
            let lines = String::from_iter(absent.iter().map(|id| format!("{id}\n")));
            terminal::print(&format!(
                "no span of these was found in the last {lookback}, and they are kept only if one comes in the next {lookback}:\n{lines}"
            ))
        }
        Err(error) => {
            warn!("the request is stored, but it is unknown which of the traces exist: {error:#}");
            Ok(())
        }
    }
}

async fn keep_matching(args: &Args, since: Duration) -> Result<()> {
    let condition = SpanCondition::parse(&args.conditions)
        .map_err(anyhow::Error::msg)
        .context("--where is not valid")?;
    let (store, manifest) = args.cluster.store.open().await?;
    store.check_can_keep(&manifest).await?;
    let lookback = args.lookback(&store, &manifest).await?;
    let began = Instant::now();
    let (ids, slack) = matching::find(lookback, &manifest, condition, since).await?;
    if ids.is_empty() {
        return terminal::print("no span of that time meets the condition, so nothing is kept\n");
    }
    if bulk::request(&store, &manifest, &ids).await? && began.elapsed() > slack {
        warn!(
            "the cluster took so long that some traces may have left the lookback first; a shorter --since avoids that"
        );
    }
    confirm(&ids)
}

fn confirm(ids: &[TraceId]) -> Result<()> {
    let plural = if ids.len() == 1 { "" } else { "s" };
    terminal::print(&format!("the request for {} trace{plural} is stored\n", ids.len()))
}

impl Args {
    async fn lookback(&self, store: &Store, manifest: &Manifest) -> Result<Arc<Lookback>> {
        let mut source = self.streams.clone();
        if source.is_none() && manifest.log.is_none_or(|it| !it.is_with_store) {
            let observer = self.cluster.observer(store.clone(), manifest.clone())?;
            observer.status().await;
            let folders = observer.stream_folders().await;
            let folder = folders.iter().map(PathBuf::from).find(|folder| folder.is_dir());
            source = folder.map(|it| Source::Folder(it.into()));
            ensure!(source.is_some(), "the streams are not with the store; give --streams");
        }
        let config = KafkaConfigFlag { kafka_config: self.kafka.kafka_config.clone() };
        let streams = StreamsFlags { source, config };
        Ok(streams.open_lookback(&self.cluster.store.location, store, manifest).await?.into())
    }
}
