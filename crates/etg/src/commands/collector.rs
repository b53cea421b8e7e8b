//! `etg collector`: one collector in one process.

use std::num::NonZero;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use etg_collector::{Collector, CollectorLimits};
use etg_rpc::protocol::CopyId;
use etg_status::{Monitor, Role};
use etg_store::{Manifest, NodeRole};
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use super::init;
use crate::flags::folder::files_of;
use crate::flags::{EndFlags, Source, StreamsFlags};
use crate::node::following::{OnUnresponsive, Run};
use crate::node::members::REFRESH_INTERVAL;
use crate::node::place::Place;
use crate::node::{NodeFlags, boot_time, starvation, supervised, terminated};
use crate::report_calls;

/// A collector gets a thread for each so many bytes of its budget. One thread can serve all the traffic that this much memory caches.
/// Further threads mostly wake each other, and took a sixth more CPU for the same work (`journal/collectors-cpu.md`).
const THREAD_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub node: NodeFlags,
    #[command(flatten)]
    streams: StreamsFlags,
    #[command(flatten)]
    end: EndFlags,
}

impl Args {
    /// One thread for each core, as far as the budget suits a load that needs so many.
    pub fn threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let readers = CollectorLimits::within(self.node.memory).reading.readers;
        (self.node.memory.div_ceil(THREAD_BYTES) as usize).min(readers).min(cores)
    }
}

pub async fn run(args: Args, cli: &clap::Command) -> Result<()> {
    let monitor = Monitor::new(Role::Collector, args.node.memory);
    let name = format!("collector {}", args.node.listen);
    let (store, manifest, _) = args.node.start(name, &monitor).await?;
    init::check_config(&store, &manifest, cli).await?;
    let source = args.streams.source.as_ref();
    monitor.set_following(args.end.follows(&manifest));
    let _following = match supervised::is_supervised() {
        true => None,
        false => {
            let run = Run {
                store: &store,
                location: &args.node.store.location,
                manifest: &manifest,
                source,
                end: &args.end,
            };
            run.guard(args.node.tls.load()?, OnUnresponsive::Proceed).await?
        }
    };
    if let (Some(Source::Folder(folder)), None) = (source, manifest.log) {
        monitor.set_folder(std::path::absolute(folder)?.display().to_string());
    }
    let location = &args.node.store.location;
    let source: Box<dyn etg_source::Source> = match manifest.log {
        Some(_) => {
            args.streams.check(&manifest)?;
            let source =
                args.streams.open_log(location, &manifest).await?.source(args.end.ending());
            Box::new(
                source.asking(Arc::new(report_calls::Client::new(&manifest, Place::of(location))?)),
            )
        }
        None if let Some(Source::Folder(folder)) = source => {
            args.streams.check(&manifest)?;
            let files = files_of(folder, &store, &manifest, args.end.follows(&manifest))?;
            Box::new(files.recording(args.end.ending()))
        }
        None => args.streams.open(location, &manifest, &args.end, args.node.memory).await?,
    };
    let collector = new_collector(&args, source, &manifest);
    let (collector, terminated) = (Arc::new(collector), terminated(&monitor)?);
    starvation::measure(&collector.standing)?;
    monitor.set_standing(collector.standing.clone());
    let measured = collector.clone();
    monitor.set_more_metrics(move |registry| measured.register_metrics(registry));
    let presence = args.node.presence(&store, NodeRole::Collector);
    let hand_over = async {
        terminated.await;
        _ = timeout(args.node.drain, collector.leave()).await;
    };
    let leave = async {
        let Some(presence) = &presence else { return hand_over.await };
        // It stays a member for as long as assemblers ask for the blocks that it has indexed.
        tokio::select! {
            () = hand_over => presence.withdraw().await,
            never = presence.join().then(|()| presence.stay()) => match never {},
        }
        // Until they have heard that it is gone, they would take a closed port for a failure.
        sleep(args.node.drain.min(REFRESH_INTERVAL * 3 / 2)).await;
    };
    tokio::select! {
        biased;
        served = args.node.serve(monitor.serve(collector.clone()), Role::Collector, &store, &manifest) => served,
        () = leave => Ok(()),
        never = collector.watch_streams() => match never {},
    }
}

fn new_collector(
    args: &Args,
    source: Box<dyn etg_source::Source>,
    manifest: &Manifest,
) -> Collector {
    let limits = CollectorLimits::for_store(args.node.memory, manifest).with_record_file();
    let collector = Collector::new(source, manifest, limits, etg_status::now_millis)
        .spawning(etg_source::spawn_blocking);
    match &args.streams.source {
        Some(Source::Folder(folder)) => collector.of_copy(copy_in(folder)),
        _ => collector,
    }
}

/// Identifies `folder` on this machine. Its path would not, as containers can have different volumes at the same one. A folder
/// that is not there yet counts as a copy of its own.
fn copy_in(folder: &Path) -> CopyId {
    let Ok(metadata) = folder.metadata() else { return CopyId(fastrand::u64(..)) };
    let identity = [boot_time::now().boot, metadata.dev(), metadata.ino()].map(u64::to_le_bytes);
    CopyId(xxhash_rust::xxh3::xxh3_64(identity.as_flattened()))
}
