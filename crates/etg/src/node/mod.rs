//! What the process of a collector and that of an assembler have in common: starting, serving calls
//! and metrics, finding the others, and stopping.

pub mod boot_time;
pub mod certificates;
pub mod coordination;
pub mod ending;
pub mod following;
pub mod identity;
pub mod members;
pub mod metrics;
pub mod place;
pub mod shard_threads;
pub mod starvation;
pub mod supervised;
pub mod suspension;
pub mod topic;
pub mod upgrading;

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::builder::ArgPredicate;
use etg_rpc::Node;
use etg_rpc::grpc::{self, CallLimits, Credentials};
use etg_status::{Monitor, Role};
use etg_store::{Manifest, NodeRole, Store};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tracing::info;

use self::certificates::WatchedFiles;
use self::ending::Watched;
use self::members::{Board, Presence};
use crate::allocator;
use crate::flags::listening::{listen_address, reachable_at};
use crate::flags::{MEMORY_DEFAULT, StoreFlag, TlsFlags, memory_bytes, tls};
use crate::log::LogFlags;

#[derive(clap::Args)]
pub struct NodeFlags {
    /// The address to answer on. Any but loopback needs --tls. With --advertise, the default is 0.0.0.0:7400
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7400", value_parser = listen_address)]
    #[arg(default_value_if("advertise", ArgPredicate::IsPresent, "0.0.0.0:7400"))]
    pub listen: SocketAddr,
    /// Announce in the store that this node is at this address, on the port of --listen. Assemblers then need no list of nodes
    #[arg(long, value_name = "HOST", value_parser = advertised_host)]
    pub advertise: Option<IpAddr>,
    #[command(flatten)]
    pub tls: TlsFlags,
    /// This node's availability zone. Spans are sent uncompressed within a zone, which saves CPU
    #[arg(long, value_name = "NAME", env = "ETG_ZONE")]
    zone: Option<String>,
    /// After SIGTERM, the longest time that the node keeps running to hand over its work
    #[arg(long, value_name = "TIME", default_value = "25s", value_parser = humantime::parse_duration)]
    pub drain: Duration,
    #[command(flatten)]
    pub store: StoreFlag,
    /// The most memory that this node may use
    #[arg(long, value_name = "SIZE", default_value = MEMORY_DEFAULT, value_parser = memory_bytes)]
    pub memory: u64,
    /// Where to serve /metrics, /healthz and /readyz, in plain HTTP [default: 127.0.0.1:7481 for a collector and
    /// 127.0.0.1:7482 for an assembler, or a free port if that is taken]
    #[arg(long, value_name = "ADDR", value_parser = listen_address)]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    log: LogFlags,
}

/// Parses `--advertise`. Of the addresses of a name, IPv4 is preferred.
pub fn advertised_host(text: &str) -> Result<IpAddr, &'static str> {
    let addresses =
        std::net::ToSocketAddrs::to_socket_addrs(&(text.trim_matches(['[', ']']), 0)).ok();
    let address = addresses.and_then(|addresses| addresses.min_by_key(SocketAddr::is_ipv6));
    let host = address.map(|it| it.ip()).filter(|it| !it.is_unspecified());
    host.ok_or("write the IP address or the name at which the other machines reach this one, without a port")
}

/// Whether a node has installed its handler, and so hands its work over after SIGTERM.
static HANDS_OVER: AtomicBool = AtomicBool::new(false);

/// Runs `node`. If SIGTERM comes while the node is still starting, it has nothing to hand over, and ends at once.
pub async fn run(node: impl Future<Output = Result<()>>) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    suspension::stops_at(SignalKind::terminate())?;
    let stopped_early = async {
        terminate.recv().await;
        if HANDS_OVER.load(Relaxed) {
            std::future::pending::<()>().await;
        }
    };
    tokio::select! {
        biased;
        () = stopped_early => Ok(()),
        result = suspension::watch(node) => result,
    }
}

/// Installs a SIGTERM handler, and returns a future that completes when the signal arrives.
pub fn terminated(monitor: &Monitor) -> Result<impl Future<Output = ()>> {
    HANDS_OVER.store(true, Relaxed);
    stopped_by(SignalKind::terminate(), monitor)
}

/// A future that ends when the process gets the signal of this `kind`.
pub fn stopped_by(kind: SignalKind, monitor: &Monitor) -> Result<impl Future<Output = ()>> {
    let mut signal = signal(kind)?;
    suspension::stops_at(kind)?;
    Ok(async move {
        signal.recv().await;
        monitor.leave();
        info!("handing over, to stop");
    })
}

impl NodeFlags {
    /// The address that it binds.
    fn socket(&self) -> SocketAddr {
        reachable_at(self.listen, self.advertise)
    }

    pub fn check_listen(&self) -> Result<()> {
        ensure!(
            self.advertise.is_none_or(|host| {
                let own = self.socket().ip();
                let is_reached =
                    host == own || !own.is_loopback() && (own.is_ipv6() || host.is_ipv4());
                is_reached && self.listen.port() != 0
            }),
            "no other node could reach this one at --advertise; give --listen that address and a port"
        );
        self.tls.check_listen(self.listen)
    }

    /// This node's announcement as one of `role`, if it is to make one.
    pub fn presence(&self, store: &Store, role: NodeRole) -> Option<Presence> {
        let address = (self.advertise?, self.listen.port()).into();
        Some(Presence::new(Board::new(store, &self.store.location), role, address))
    }

    /// Also returns for how long the store was [out of reach](StoreFlag::wait_timed).
    pub async fn start(
        &self,
        name: String,
        monitor: &Arc<Monitor>,
    ) -> Result<(Store, Manifest, Duration)> {
        self.check_listen()?;
        self.log.start(name);
        supervised::die_with_supervisor()?;
        tokio::spawn(metrics::serve(self.metrics, monitor.clone()));
        allocator::use_heaps(1);
        tokio::spawn(allocator::keep_within(self.memory));
        let ((store, manifest), away_for) = self.store.wait_timed().await?;
        self.reload_certificates(monitor)?;
        Ok((store.pinned()?, manifest, away_for))
    }

    /// Starts a task that puts the certificates of `--tls` in force whenever their files change.
    fn reload_certificates(&self, monitor: &Arc<Monitor>) -> Result<()> {
        let Some(folder) = self.tls.folder().map(Path::to_owned) else { return Ok(()) };
        let files = WatchedFiles::new(tls::FILES.map(|name| folder.join(name)).into());
        let Some(tls) = self.tls.load()? else { return Ok(()) };
        let reload = move || Ok(tls.replace(&TlsFlags::read(&folder)?)?);
        tokio::spawn(files.watch(monitor.clone(), reload));
        Ok(())
    }

    pub fn credentials(&self, manifest: &Manifest) -> Result<Credentials> {
        Ok(Credentials {
            store_id: manifest.id,
            tls: self.tls.load_for(manifest)?,
            zone: self.zone.clone(),
        })
    }

    /// Answers calls until the store says that all work is done.
    pub async fn serve(
        &self,
        node: Arc<dyn Node>,
        role: Role,
        store: &Store,
        manifest: &Manifest,
    ) -> Result<()> {
        suspension::await_address(self.listen.ip()).await;
        let listener = TcpListener::bind(self.socket()).await.with_context(|| {
            format!("cannot listen on {}; is this node running already?", self.listen)
        })?;
        let credentials = self.credentials(manifest)?;
        let node = Arc::new(Watched::new(node, store.clone()));
        let call_limits =
            if role == Role::Collector { CallLimits::COLLECTOR } else { CallLimits::ASSEMBLER };
        tokio::select! {
            served = grpc::serve(listener, node.clone(), &credentials, call_limits) => served.context("cannot serve"),
            // A supervised node leaves this to `etg up`. Each poll wakes two threads, which adds up
            // over many idle nodes.
            () = node.ended(), if !supervised::is_supervised() => Ok(()),
            error = identity::store_is_replaced(store, manifest, role, credentials.tls.as_ref()) => Err(error),
        }
    }
}
