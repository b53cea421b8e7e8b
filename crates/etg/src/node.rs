//! `etg collector` and `etg assembler`: one node in one process.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use etg_cluster::grpc::{self, Intake, Remote};
use etg_cluster::{Assembler, AssemblerLimits, Collector, CollectorLimits, Node, Pace, Planner};
use etg_core::Rules;
use etg_kafka::Address;
use etg_store::{Manifest, Store};
use tokio::net::TcpListener;
use tracing::info;

use crate::flags::{MEMORY_DEFAULT, StoreFlag, memory_after_connections, memory_bytes};
use crate::source::{EndFlags, KafkaConfigFlag, OpenStreams, StreamsFlags};
use crate::{log, topic, up};

/// How often a node looks whether the work is done. `etg up` does not wait for that.
const END_POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
struct NodeArgs {
    /// The address to answer on
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    #[command(flatten)]
    store: StoreFlag,
    /// The most memory that this node may use
    #[arg(long, value_name = "SIZE", default_value = MEMORY_DEFAULT, value_parser = memory_bytes)]
    memory: u64,
}

#[derive(clap::Args)]
pub struct CollectorArgs {
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    streams: StreamsFlags,
    #[command(flatten)]
    end: EndFlags,
}

#[derive(clap::Args)]
pub struct AssemblerArgs {
    #[command(flatten)]
    node: NodeArgs,
    /// This assembler's place in --assemblers, from 0
    #[arg(long, value_name = "N")]
    id: usize,
    /// All collectors, in the same order for every assembler
    #[arg(long, value_name = "ADDR,..", value_delimiter = ',', required = true)]
    collectors: Vec<SocketAddr>,
    /// All assemblers, this one included. The first that is fit plans
    #[arg(long, value_name = "ADDR,..", value_delimiter = ',', required = true)]
    assemblers: Vec<SocketAddr>,
    /// The topic that the collectors read, so that progress can be published there
    #[arg(long, value_name = "TOPIC")]
    streams: Option<Address>,
    /// The consumer group whose offsets show the progress
    #[arg(long, value_name = "NAME", default_value = topic::GROUP_DEFAULT)]
    group: String,
    #[command(flatten)]
    config: KafkaConfigFlag,
}

pub async fn run_collector(args: CollectorArgs) -> Result<()> {
    let (store, manifest) = args.node.start(format!("collector {}", args.node.listen)).await?;
    let OpenStreams { streams, topic } =
        args.streams.open(&store, &manifest, &args.end, args.node.memory).await?;
    let limits = CollectorLimits::within(args.node.memory);
    let collector =
        Collector::new(streams, manifest.input, Rules::new(&manifest.error_rules), limits);
    tokio::select! {
        served = args.node.serve(Arc::new(collector), Intake::COLLECTOR, &store, &manifest) => served,
        never = topic::watch_gaps(&store, topic) => match never {},
    }
}

pub async fn run_assembler(args: AssemblerArgs) -> Result<()> {
    ensure!(args.id < args.assemblers.len(), "--id must be a place in --assemblers, from 0");
    let memory = memory_after_connections(args.node.memory, args.collectors.len(), "--memory")?;
    let (store, manifest) = args.node.start(format!("assembler {}", args.id)).await?;
    let remotes = |addresses: &[SocketAddr], intake| {
        let remote =
            |&address| Arc::new(Remote::new(address, manifest.id, intake)) as Arc<dyn Node>;
        addresses.iter().map(remote).collect()
    };
    let collectors = remotes(&args.collectors, Intake::COLLECTOR);
    let limits = AssemblerLimits::within(memory);
    let assembler = Arc::new(Assembler::new(store.clone(), manifest.clone(), collectors, limits));
    let assemblers = remotes(&args.assemblers, Intake::ASSEMBLER);
    let planner = Planner::new(assembler.clone(), args.id, assemblers, Pace::default());
    let client = args.streams.as_ref().map(|address| args.config.client(address)).transpose()?;
    tokio::select! {
        biased;
        served = args.node.serve(assembler.clone(), Intake::ASSEMBLER, &store, &manifest) => served,
        planned = planner.run() => Ok(planned?),
        never = topic::publish(&assembler, client, &args.group) => match never {},
    }
}

impl NodeArgs {
    async fn start(&self, name: String) -> Result<(Store, Manifest)> {
        log::start(name);
        up::die_with_supervisor()?;
        keep_freed_memory(self.memory);
        if !self.store.path.exists() {
            info!("waiting for a store in {}; `etg init` makes one", self.store.path.display());
        }
        self.store.wait().await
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
        tokio::select! {
            served = grpc::serve(listener, node, manifest.id, intake) => Ok(served?),
            () = ended(store) => Ok(()),
        }
    }
}

/// Keeps the allocator from handing each message's buffers back to the kernel, only to fault them in
/// again for the next. glibc keeps up to twice the largest block that was freed: see `mallopt(3)`.
fn keep_freed_memory(budget_bytes: u64) {
    let block_bytes = (budget_bytes / 32).min(etg_cluster::knob("KEEP_MB", 16) << 20);
    drop(std::hint::black_box(Vec::<u8>::with_capacity(block_bytes as usize)));
}

/// Returns some time after all work is done.
pub async fn ended(store: &Store) {
    loop {
        tokio::time::sleep(END_POLL_INTERVAL).await;
        if let Ok(true) = store.has_ended().await {
            return;
        }
    }
}
