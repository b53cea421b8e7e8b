//! `etg upgrade`: puts this release's [`Version`] in force, once no process of an older release is left.
//!
//! A new assembler [does that by itself](crate::node::upgrading). So after a rollout this command only confirms it.

use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Result, ensure};
use etg_core::{ReceiverReport, ReceiverState, Version};
use etg_log::Log;
use etg_rpc::Node;
use etg_rpc::grpc::{CallLimits, Credentials, OTHER_PROTOCOL, Remote};
use etg_rpc::protocol::Call;
use etg_status::{Addresses, ClusterInfo, Followers};
use etg_store::{Manifest, ReaderKind, ReaderReport, Store};
use futures::future::join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::status::ClusterFlags;
use crate::flags::{Source, open_log};
use crate::node::following::{followers, live_receivers};
use crate::node::upgrading;
use crate::terminal::say;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const OLDER_AT_LAST_REPORT: &str = "was of an older release when it last reported";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFlags,
    /// The folder or bucket of the log of requests, unless it is kept with the store
    #[arg(long, value_name = "DIR")]
    streams: Option<Source>,
    /// Do so although nodes are older or do not answer. The older ones then exit
    #[arg(long)]
    force: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let ((store, manifest), newest) = (args.cluster.store.open().await?, Version::NEWEST);
    let version = manifest.version;
    if version == newest {
        say!("the store has version {newest} already");
        return restate_policies(&store, &manifest).await;
    }
    if !args.force {
        let obstacles = obstacles(&args, &store, &manifest).await?.join("; ");
        ensure!(obstacles.is_empty(), "{obstacles}; upgrade every node first, or give --force");
    }
    store.raise_version(newest).await?;
    say!("the store had version {version}, and now has version {newest}");
    restate_policies(&store, &manifest).await
}

async fn restate_policies(store: &Store, manifest: &Manifest) -> Result<()> {
    if upgrading::restate_policies(store, manifest).await? {
        say!("the conditions and patterns of its policies now mean what they do in the Collector");
    }
    Ok(())
}

/// A clause about each node and reader that may be running a release which does not know the newest version.
async fn obstacles(args: &Args, store: &Store, manifest: &Manifest) -> Result<Vec<String>> {
    let info = store.cluster_info::<ClusterInfo>().await?.unwrap_or_default();
    let credentials = info.addresses.credentials(manifest, args.cluster.tls()?);
    let Addresses { collectors, assemblers, .. } = info.addresses;
    let nodes = [("collector", collectors), ("assembler", assemblers)].into_iter();
    let nodes = nodes.flat_map(|(role, addresses)| {
        (0..).zip(addresses).map(move |(id, address): (u32, _)| (format!("{role} {id}"), address))
    });
    let credentials = &credentials;
    let ask = async |(name, address): (String, String)| (name, probe(&address, credentials).await);
    let answers = join_all(nodes.map(ask)).await;
    // A port that refuses shows a stopped node only from the cluster's own network, in which some other node answers.
    let is_near = answers.iter().any(|it| matches!(it.1, Probed::Newest | Probed::Obstacle(_)));
    let is_unseen = |it: &Probed| *it == Probed::OutOfReach || *it == Probed::Refused && !is_near;
    let location = &args.cluster.store.location;
    let is_alive = answers.iter().any(|it| is_unseen(&it.1))
        && followers(store, location, manifest, args.cluster.tls()?).await? != Followers::NotFound;
    let mut obstacles = Vec::from_iter(answers.iter().filter_map(|(name, answer)| match answer {
        Probed::Obstacle(reason) => Some(format!("{name} {reason}")),
        _ => (is_alive && is_unseen(answer)).then(|| {
            format!("{name} cannot be reached from here, although its cluster is running")
        }),
    }));
    if manifest.log.is_some() {
        let log = open_log(args.streams.as_ref(), location, manifest).await?;
        let older = older_receivers(&log).await?.into_iter();
        obstacles.extend(older.map(|it| format!("receiver {} {OLDER_AT_LAST_REPORT}", it.id)));
    }
    obstacles.extend(store.reader_reports().await?.iter().filter_map(older_reader));
    Ok(obstacles)
}

/// Receivers are known only by their reports, which do not tell a dead receiver from a paused one. So an older receiver counts
/// until it has stopped cleanly, or has fallen silent beside a later process with its ID.
async fn older_receivers(log: &Log) -> Result<Vec<ReceiverReport>> {
    let reports = log.reports().await?;
    let is_older = |it: &ReceiverReport| it.newest_version < Version::NEWEST;
    let may_run = |report: &ReceiverReport| {
        report.state != ReceiverState::Stopped
            && !reports.iter().any(|it| it.id == report.id && it.started_at > report.started_at)
    };
    let older = Vec::from_iter(reports.iter().copied().filter(may_run).filter(is_older));
    if older.is_empty() { live_receivers(log, is_older).await } else { Ok(older) }
}

/// An exporter or a page that stops cleanly deletes its report, and its successor replaces the report.
fn older_reader(report: &ReaderReport) -> Option<String> {
    (report.kind != ReaderKind::Command && report.newest_version < Version::NEWEST)
        .then(|| format!("{} {} {OLDER_AT_LAST_REPORT}", report.kind.name(), report.name))
}

/// What came of asking a node for its release.
#[derive(PartialEq)]
enum Probed {
    Newest,
    /// Something is there that may not know the newest version, for this reason.
    Obstacle(String),
    /// Nothing listens at its address, as seen from here.
    Refused,
    OutOfReach,
}

async fn probe(address: &str, credentials: &Credentials) -> Probed {
    let probe = async {
        match TcpStream::connect(address).await {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Probed::Refused,
            Err(_) => return Probed::OutOfReach,
            Ok(_) => {}
        }
        let Ok(remote) = Remote::new(address, credentials, CallLimits::COLLECTOR) else {
            return Probed::OutOfReach;
        };
        match remote.call(Call::Probe { is_leaving: false }).await {
            Ok(_) => Probed::Newest,
            Err(error) if error.to_string().contains(OTHER_PROTOCOL) => {
                Probed::Obstacle("is of an older release".into())
            }
            Err(error) => Probed::Obstacle(format!("does not say its release ({error})")),
        }
    };
    timeout(PROBE_TIMEOUT, probe).await.unwrap_or(Probed::Obstacle("does not answer".into()))
}
