//! `etg upgrade`: puts this release's [`Version`] in force, once no process of an older release is left.
//!
//! From version 15 on, a new assembler [does that by itself](crate::node::upgrading), and this command only confirms it.

use anyhow::{Result, ensure};
use etg_core::Version;
use etg_status::{Addresses, ClusterInfo, Followers};
use etg_store::{Manifest, Store};
use futures::future::{OptionFuture, join_all};

use super::status::ClusterFlags;
use crate::flags::{Source, open_log};
use crate::node::following::{followers, live_receivers};
use crate::node::members::Board;
use crate::node::upgrading;
use crate::node::upgrading::probe::{Probed, Prober};
use crate::node::upgrading::reporters::older_reporters;
use crate::terminal::say;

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
    let mut obstacles = older_nodes(args, store, manifest).await?;
    let log = manifest
        .log
        .map(|_| open_log(args.streams.as_ref(), &args.cluster.store.location, manifest));
    let log = OptionFuture::from(log).await.transpose()?;
    let (replaced, others): (Vec<_>, Vec<_>) =
        older_reporters(store, log.as_ref()).await?.into_iter().partition(|it| it.has_successor);
    let mut names = Vec::from_iter(others.into_iter().map(|it| it.name));
    // A receiver may still be handing over to its successor.
    if let Some(log) = log.filter(|_| names.is_empty() && !replaced.is_empty()) {
        let live = live_receivers(&log, |it| it.newest_version < Version::NEWEST).await?;
        names.extend(live.iter().map(|it| format!("receiver {}", it.id)));
    }
    obstacles.extend(names.iter().map(|name| format!("{name} {OLDER_AT_LAST_REPORT}")));
    Ok(obstacles)
}

/// The same for the collectors and the assemblers of the last cluster that has worked.
async fn older_nodes(args: &Args, store: &Store, manifest: &Manifest) -> Result<Vec<String>> {
    let info = store.cluster_info::<ClusterInfo>().await?.unwrap_or_default();
    let prober = &Prober::new(&info.addresses, manifest, args.cluster.tls()?);
    let Addresses { collectors, assemblers, .. } = info.addresses;
    let nodes = [("collector", collectors), ("assembler", assemblers)].into_iter();
    let nodes = nodes.flat_map(|(role, addresses)| {
        (0..).zip(addresses).map(move |(id, address): (u32, _)| (format!("{role} {id}"), address))
    });
    let ask = async |(name, address): (String, String)| (name, prober.probe(&address).await);
    let answers = join_all(nodes.map(ask)).await;
    // A port that refuses shows a stopped node only from the cluster's own network, in which some other node answers.
    let location = &args.cluster.store.location;
    let announced = Board::new(store, location).nodes().await?;
    let announced =
        join_all(announced.iter().map(async |it| prober.probe(&it.address.to_string()).await))
            .await;
    let mut all = answers.iter().map(|it| &it.1).chain(&announced);
    let is_near = all.any(|it| !matches!(it, Probed::Refused | Probed::OutOfReach));
    let is_unseen = |it: &Probed| *it == Probed::OutOfReach || *it == Probed::Refused && !is_near;
    let is_alive = answers.iter().any(|it| is_unseen(&it.1))
        && followers(store, location, manifest, args.cluster.tls()?).await? != Followers::NotFound;
    Ok(Vec::from_iter(answers.iter().filter_map(|(name, answer)| match answer {
        Probed::Older => Some(format!("{name} is of an older release")),
        Probed::Unknown(reason) => Some(format!("{name} {reason}")),
        _ => (is_alive && is_unseen(answer)).then(|| {
            format!("{name} cannot be reached from here, although its cluster is running")
        }),
    })))
}
