//! `etg assembler`: one assembler, and its coordinator, in one process.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use etg_assembler::{Assembler, AssemblerLimits, Helpers, leave_room_for_partitions};
use etg_log::Log;
use etg_planner::Pace;
use etg_status::{Monitor, Role, Watch};
use etg_store::{Manifest, NodeRole, Store, StoreError};
use futures::future::OptionFuture;
use tracing::warn;

use super::init;
use crate::flags::{KafkaConfigFlag, RetentionFlags, Source, open_log, spare_memory};
use crate::node::coordination::Coordination;
use crate::node::members::{Board, MemberFlags, Membership, Own};
use crate::node::shard_threads::ShardThreads;
use crate::node::upgrading::Upgrade;
use crate::node::{NodeFlags, following, identity, starvation, supervised, terminated, topic};

const PROOF_RETRY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub node: NodeFlags,
    /// This assembler's place in --assemblers, from 0 [default: found by its address]
    #[arg(long, value_name = "N")]
    id: Option<usize>,
    #[command(flatten)]
    pub members: MemberFlags,
    /// What the collectors read. If it is a topic, progress is published there. If it is a log of
    /// requests that is not kept with the store, this is required, as the leader deletes old segments
    #[arg(long, value_name = "DIR|TOPIC")]
    streams: Option<Source>,
    /// The consumer group whose offsets show the progress
    #[arg(long, value_name = "NAME", default_value = topic::GROUP_DEFAULT)]
    group: String,
    /// Keep at least this many shards, as before a planned peak. Their number follows the load beyond that
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1024))]
    min_shards: u16,
    /// Keep each shard ready on a second assembler, which nearly doubles their work. The loss of one then hardly delays traces
    #[arg(long)]
    standby: bool,
    // It keeps error traces prompt under an overload. It is off because it deletes acknowledged traces that a policy has asked
    // for. Turn it on if prompt errors matter more. See journal/shedding.md.
    /// Leave out sampled traces at random if the policies ask for more than the cluster can do. Without this, all traces then fall behind
    #[arg(long)]
    shed: bool,
    /// Leave out no sampled trace, even if the configuration file or the command line says `shed`
    #[arg(long)]
    never_shed: bool,
    #[command(flatten)]
    kafka: KafkaConfigFlag,
    #[command(flatten)]
    retention: RetentionFlags,
}

impl Args {
    fn may_shed(&self) -> bool {
        self.shed && !self.never_shed
    }
}

pub async fn run(args: Args, cli: &clap::Command) -> Result<()> {
    ensure!(
        args.node.advertise.is_some()
            || !args.members.collectors.is_empty() && !args.members.assemblers.is_empty(),
        "give each node --advertise HOST, so that they find each other in the store, or list them with --collectors and --assemblers"
    );
    let name = args.id.map_or(args.node.listen.to_string(), |id| id.to_string());
    let (monitor, may_shed) = (Monitor::new(Role::Assembler, args.node.memory), args.may_shed());
    let (store, manifest, away_for) =
        args.node.start(format!("assembler {name}"), &monitor).await?;
    init::check_config(&store, &manifest, cli).await?;
    let (manifest, log, _mark) = join_store(&args, &store, manifest, &monitor).await?;
    let credentials = args.node.credentials(&manifest)?;
    let board = Board::new(&store, &args.node.store.location);
    let presence = args.node.presence(&store, NodeRole::Assembler);
    let advertised = presence.as_ref().map(|it| it.own.address);
    let own = Own { id: args.id, listen: args.node.listen, advertised };
    let mut membership = Membership::discover(args.members, cli, &credentials, board, own).await?;
    let (collectors, streams) = (membership.collector_count(), manifest.streams.len());
    let memory = spare_memory(args.node.memory, collectors, streams, "--memory")?;
    let (memory, streams_max) = leave_room_for_partitions(memory, &manifest);
    let limits = AssemblerLimits::for_store(memory, &manifest);
    let threads = ShardThreads::new(limits.parts)?;
    let pace = pace(memory, &threads, (args.min_shards, args.standby, may_shed), &store);
    let collectors = membership.connect(&manifest, &args.node.tls)?.collectors;
    let collectors = collectors.into_iter().map(|(_, node, streams)| (node, streams)).collect();
    let assembler = Assembler::new(store.clone(), manifest.clone(), collectors, limits)
        .with_helpers(Helpers::new(threads.count)?);
    let assembler = Arc::new(assembler.with_streams_max(streams_max).after_waiting(away_for));
    let client = match &args.streams {
        Some(Source::Topic(address)) => Some(args.kafka.clients(address, &manifest)?),
        _ => None,
    };
    let watch = Arc::new(Watch::new(assembler.clone(), store.clone(), manifest.clone()));
    monitor.set_watch(watch.clone());
    starvation::measure(&assembler.standing)?;
    monitor.set_standing(assembler.standing.clone());
    let timed = assembler.clone();
    monitor.set_more_metrics(move |registry| timed.stages.register(registry));
    let coordination =
        Coordination { node: &args.node, assembler: &assembler, watch: &watch, presence };
    let plan =
        coordination.run(membership, (pace, args.retention.resolve()), terminated(&monitor)?);
    let tending = log.as_ref().map(|log| tend_log(log, &assembler, &manifest));
    tokio::select! {
        biased;
        served = args.node.serve(monitor.serve(assembler.clone()), Role::Assembler, &store, &manifest) => served,
        planned = plan => planned,
        never = assembler.run_tables(|work| threads.execute(work)) => match never {},
        never = topic::publish(&assembler, client.as_ref(), &args.group) => match never {},
        Some(never) = OptionFuture::from(tending) => match never {},
        Some(error) = OptionFuture::from(log.as_ref().map(identity::log_is_replaced)) => Err(error),
        never = topic::watch_compaction(&assembler, client.as_ref(), &monitor) => match never {},
    }
}

/// While `assembler` leads, this trims `log`, and announces new settings there if it is kept apart from the store.
async fn tend_log(log: &Log, assembler: &Assembler, manifest: &Manifest) -> Infallible {
    let is_apart = manifest.log.is_some_and(|it| !it.is_with_store);
    tokio::select! {
        never = log.keep_trimmed(|| assembler.progress(), || assembler.note_failed_trimming()) => never,
        never = log.announce_revisions(|| Some(assembler.progress()?.revision)), if is_apart => never,
    }
}

/// Waits until this assembler may work for `store`. Returns the manifest as it is then, the log of requests, and the mark that it
/// must hold while it runs.
async fn join_store(
    args: &Args,
    store: &Store,
    manifest: Manifest,
    monitor: &Monitor,
) -> Result<(Manifest, Option<Log>, Option<std::fs::File>)> {
    probe_bucket(store).await?;
    let log = own_log(args.streams.as_ref(), &args.node, store, &manifest).await?;
    let (location, tls) = (&args.node.store.location, args.node.tls.load()?);
    let is_alone = supervised::is_supervised() && args.node.advertise.is_none();
    let upgrade = Upgrade { store, location, log: log.as_ref(), tls, is_alone };
    let manifest = upgrade.finish(manifest, monitor).await?;
    Ok((manifest, log, following::mark_assembler(location).await))
}

fn pace(
    memory_bytes: u64,
    threads: &ShardThreads,
    (shards_min, has_standbys, may_shed): (u16, bool, bool),
    store: &Store,
) -> Pace {
    let usual = Pace::within(memory_bytes);
    Pace {
        threads: threads.count as u32,
        shards_min: shards_min.into(),
        has_standbys,
        saves_requests: store.is_billed(),
        may_shed,
        ..usual
    }
}

/// Each writer tries for itself, as its way to the bucket may not be that of `etg init`.
async fn probe_bucket(store: &Store) -> Result<()> {
    loop {
        match store.probe(fastrand::u64(..)).await {
            Err(error @ StoreError::Unavailable(_)) => warn!("waiting: {error}"),
            proof => return Ok(proof?),
        }
        tokio::time::sleep(PROOF_RETRY_INTERVAL).await;
    }
}

/// The log of requests, if the store has one.
async fn own_log(
    streams: Option<&Source>,
    node: &NodeFlags,
    store: &Store,
    manifest: &Manifest,
) -> Result<Option<Log>> {
    if manifest.log.is_none() {
        return Ok(None);
    }
    let log = open_log(streams, &node.store.location, manifest).await?;
    if let Some(folder) = log.segments_folder() {
        // It fails on a full disk, which must not keep the cluster from starting.
        _ = store.add_own_folder(&folder).await;
    }
    Ok(Some(log))
}
