//! `etg collector`: one collector in one process.

use std::sync::Arc;

use anyhow::Result;
use etg_cluster::grpc::Intake;
use etg_cluster::{Collector, CollectorLimits};
use etg_status::{Monitor, Role};
use tokio::time::timeout;

use crate::flags::{EndFlags, OpenStreams, Source, StreamsFlags};
use crate::node::{NodeFlags, terminated, topic};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub node: NodeFlags,
    #[command(flatten)]
    streams: StreamsFlags,
    #[command(flatten)]
    end: EndFlags,
}

pub async fn run(args: Args) -> Result<()> {
    let monitor = Monitor::new(Role::Collector, args.node.memory);
    let name = format!("collector {}", args.node.listen);
    let (store, manifest) = args.node.start(name, &monitor).await?;
    if let Source::Folder(folder) = &args.streams.source {
        monitor.set_folder(std::path::absolute(folder)?.display().to_string());
    }
    let OpenStreams { streams, topic } =
        args.streams.open(&store, &manifest, &args.end, args.node.memory).await?;
    let limits = CollectorLimits::for_store(args.node.memory, &manifest);
    let collector = Collector::new(streams, manifest.input, manifest.rules(), limits);
    let (collector, terminated) = (Arc::new(collector), terminated(&monitor)?);
    let leave = async {
        terminated.await;
        _ = timeout(args.node.drain, collector.leave()).await;
    };
    tokio::select! {
        served = args.node.serve(monitor.serve(collector.clone()), Intake::COLLECTOR, &store, &manifest) => served,
        () = leave => Ok(()),
        never = topic::watch_gaps(&store, topic) => match never {},
    }
}
