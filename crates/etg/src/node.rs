//! `etg collector` and `etg assembler`: one node in one process.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use etg_cluster::grpc::{self, Intake, Membership};
use etg_cluster::{Assembler, AssemblerLimits, Collector, CollectorLimits, Node, Pace, Planner};
use etg_core::Rules;
use etg_status::{Monitor, Role, Watch};
use etg_store::{Manifest, Store, StoreError};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;
use tracing::{info, warn};

use crate::ending::Watched;
use crate::flags::{MEMORY_DEFAULT, StoreFlag, memory_after_connections, memory_bytes};
use crate::log::LogFlags;
use crate::members::{MemberFlags, Roll};
use crate::retention::RetentionFlags;
use crate::source::{EndFlags, KafkaConfigFlag, OpenStreams, Source, StreamsFlags};
use crate::tls::TlsFlags;
use crate::{init, metrics, topic, up};

const PROOF_RETRY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The address to answer on. Any but loopback needs --tls
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7400")]
    listen: SocketAddr,
    #[command(flatten)]
    pub tls: TlsFlags,
    /// After SIGTERM, the longest that it goes on while it hands its work over
    #[arg(long, value_name = "TIME", default_value = "25s", value_parser = humantime::parse_duration)]
    drain: Duration,
    #[command(flatten)]
    store: StoreFlag,
    /// The most memory that this node may use
    #[arg(long, value_name = "SIZE", default_value = MEMORY_DEFAULT, value_parser = memory_bytes)]
    pub memory: u64,
    /// Where to serve /metrics, /healthz and /readyz, in plain HTTP [default: 127.0.0.1:7480, or a
    /// free port if that is taken]
    #[arg(long, value_name = "ADDR")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    log: LogFlags,
}

#[derive(clap::Args)]
pub struct CollectorArgs {
    #[command(flatten)]
    pub node: NodeArgs,
    #[command(flatten)]
    streams: StreamsFlags,
    #[command(flatten)]
    end: EndFlags,
}

#[derive(clap::Args)]
pub struct AssemblerArgs {
    #[command(flatten)]
    pub node: NodeArgs,
    /// This assembler's place in --assemblers, from 0 [default: found by its address]
    #[arg(long, value_name = "N")]
    id: Option<usize>,
    #[command(flatten)]
    pub members: MemberFlags,
    /// What the collectors read. If it is a topic, progress is published there
    #[arg(long, value_name = "DIR|TOPIC")]
    streams: Option<Source>,
    /// The consumer group whose offsets show the progress
    #[arg(long, value_name = "NAME", default_value = topic::GROUP_DEFAULT)]
    group: String,
    #[command(flatten)]
    kafka: KafkaConfigFlag,
    #[command(flatten)]
    retention: RetentionFlags,
}

pub async fn run_collector(args: CollectorArgs) -> Result<()> {
    let monitor = Monitor::new(Role::Collector, args.node.memory);
    let name = format!("collector {}", args.node.listen);
    let (store, manifest) = args.node.start(name, &monitor).await?;
    if let Source::Folder(folder) = &args.streams.source {
        monitor.set_folder(std::path::absolute(folder)?.display().to_string());
    }
    let OpenStreams { streams, topic } =
        args.streams.open(&store, &manifest, &args.end, args.node.memory).await?;
    let limits = CollectorLimits::for_store(args.node.memory, &manifest);
    let collector =
        Collector::new(streams, manifest.input, Rules::new(&manifest.error_rules), limits);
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

pub async fn run_assembler(args: AssemblerArgs) -> Result<()> {
    let name = args.id.map_or(args.node.listen.to_string(), |id| id.to_string());
    let monitor = Monitor::new(Role::Assembler, args.node.memory);
    let (store, manifest) = args.node.start(format!("assembler {name}"), &monitor).await?;
    prove_fit(&store).await?;
    let membership = args.node.membership(&manifest)?;
    let mut roll = Roll::call(args.members, &membership, args.id, args.node.listen).await?;
    let memory = memory_after_connections(args.node.memory, roll.collector_count(), "--memory")?;
    let limits = AssemblerLimits::within(memory);
    let collectors = roll.collectors(&manifest)?.into_iter().map(|(node, _)| node).collect();
    let assembler = Arc::new(Assembler::new(store.clone(), manifest.clone(), collectors, limits));
    let client = match &args.streams {
        Some(Source::Topic(address)) => Some(args.kafka.client(address)?),
        _ => None,
    };
    let watch = Arc::new(Watch::new(assembler.clone(), store.clone(), manifest.clone()));
    monitor.set_watch(watch.clone());
    let mut terminated = std::pin::pin!(terminated(&monitor)?);
    let plan = async {
        loop {
            assembler.set_collectors(roll.collectors(&manifest)?);
            let (id, assemblers) = roll.assemblers()?;
            let members = roll.members(&assemblers, membership.tls.is_some());
            let planner = Planner::new(assembler.clone(), id, assemblers, Pace::default())
                .with_retention(args.retention.resolve());
            tokio::select! {
                biased;
                () = &mut terminated => {}
                () = roll.changed(&manifest, args.node.memory) => continue,
                never = assembler.greet_collectors(id) => match never {},
                planned = watch.over(&planner, members) => return Ok(planned?),
            }
            _ = timeout(args.node.drain, planner.leave()).await;
            return Ok(());
        }
    };
    tokio::select! {
        biased;
        served = args.node.serve(monitor.serve(assembler.clone()), Intake::ASSEMBLER, &store, &manifest) => served,
        planned = plan => planned,
        never = topic::publish(&assembler, client, &args.group) => match never {},
    }
}

/// Returns at SIGTERM, which from now on no longer ends the process by itself.
fn terminated(monitor: &Monitor) -> Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        terminate.recv().await;
        monitor.leave();
        info!("handing over, to stop");
    })
}

/// Each writer tries for itself, as its way to the bucket may not be that of `etg init`.
async fn prove_fit(store: &Store) -> Result<()> {
    loop {
        match store.prove_conditional_write(fastrand::u64(..)).await {
            Err(error @ StoreError::Unavailable(_)) => warn!("waiting: {error}"),
            proof => return Ok(proof?),
        }
        tokio::time::sleep(PROOF_RETRY_INTERVAL).await;
    }
}

impl NodeArgs {
    pub fn check_listen(&self) -> Result<()> {
        self.tls.check_listen(self.listen)
    }

    async fn start(&self, name: String, monitor: &Arc<Monitor>) -> Result<(Store, Manifest)> {
        self.check_listen()?;
        self.log.start(name);
        up::die_with_supervisor()?;
        tokio::spawn(metrics::serve(self.metrics, monitor.clone()));
        keep_freed_memory(self.memory);
        let (store, manifest) = self.store.wait().await?;
        init::check_config(&manifest)?;
        Ok((store, manifest))
    }

    fn membership(&self, manifest: &Manifest) -> Result<Membership> {
        Ok(Membership { store_id: manifest.id, tls: self.tls.load()? })
    }

    /// Answers calls until the store says that all work is done.
    async fn serve(
        &self,
        node: Arc<dyn Node>,
        intake: Intake,
        store: &Store,
        manifest: &Manifest,
    ) -> Result<()> {
        let listener = TcpListener::bind(self.listen).await.with_context(|| {
            format!("cannot listen on {}; is this node running already?", self.listen)
        })?;
        let membership = self.membership(manifest)?;
        let node = Arc::new(Watched::new(node));
        tokio::select! {
            served = grpc::serve(listener, node.clone(), &membership, intake) => served.context("cannot serve"),
            // Each look wakes two threads, which in many idle nodes adds up.
            () = node.ended(store), if !up::is_supervised() => Ok(()),
        }
    }
}

/// Keeps the allocator from handing each message's buffers back to the kernel, only to fault them in
/// again for the next. glibc keeps up to twice the largest block that was freed: see `mallopt(3)`.
fn keep_freed_memory(budget_bytes: u64) {
    let block_bytes = (budget_bytes / 32).min(16 << 20);
    drop(std::hint::black_box(Vec::<u8>::with_capacity(block_bytes as usize)));
}
