//! `etg collector`: one collector in one process.

use std::sync::Arc;

use anyhow::Result;
use etg_cluster::grpc::CallLimits;
use etg_cluster::{Collector, CollectorLimits};
use etg_status::{Monitor, Role};
use tokio::time::timeout;

use super::init;
use crate::flags::{EndFlags, OpenStreams, Source, StreamsFlags};
use crate::node::following::{OnUnresponsive, Run};
use crate::node::{NodeFlags, supervised, terminated, topic};

/// The share of the budget that zstd may take. At the smallest that is 8 MiB, the window of levels up
/// to 19 and of Go's clients. It comes out of the slack, which grows twice as fast.
const BUDGET_PER_HISTORY: u64 = 8;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub node: NodeFlags,
    #[command(flatten)]
    streams: StreamsFlags,
    #[command(flatten)]
    end: EndFlags,
}

pub async fn run(args: Args, cli: &clap::Command) -> Result<()> {
    let monitor = Monitor::new(Role::Collector, args.node.memory);
    let name = format!("collector {}", args.node.listen);
    let (store, manifest) = args.node.start(name, &monitor).await?;
    init::check_config(&manifest, cli)?;
    let source = &args.streams.source;
    monitor.set_following(args.end.follows(source));
    let _following = match supervised::is_supervised() {
        true => None,
        false => {
            let credentials = args.node.credentials(&manifest)?;
            let run = Run {
                store: &store,
                location: &args.node.store.location,
                manifest: &manifest,
                source,
                end: &args.end,
            };
            run.guard(credentials, OnUnresponsive::Proceed).await?
        }
    };
    if let Source::Folder(folder) = source {
        monitor.set_folder(std::path::absolute(folder)?.display().to_string());
    }
    let OpenStreams { streams, topic } =
        args.streams.open(&store, &manifest, &args.end, args.node.memory).await?;
    topic.iter().for_each(|topic| topic.limit_history(args.node.memory / BUDGET_PER_HISTORY));
    let limits = CollectorLimits::for_store(args.node.memory, &manifest);
    let collector = Collector::new(streams, manifest.input, manifest.rules(), limits);
    let (collector, terminated) = (Arc::new(collector), terminated(&monitor)?);
    let leave = async {
        terminated.await;
        _ = timeout(args.node.drain, collector.leave()).await;
    };
    tokio::select! {
        served = args.node.serve(monitor.serve(collector.clone()), CallLimits::COLLECTOR, &store, &manifest) => served,
        () = leave => Ok(()),
        never = topic::watch_gaps(&store, topic) => match never {},
    }
}
