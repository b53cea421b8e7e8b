//! `etg upgrade`: puts this release's [`Version`] in force, once no node of an older release is left.

use std::time::Duration;

use anyhow::{Result, ensure};
use etg_core::Version;
use etg_rpc::Node;
use etg_rpc::grpc::{CallLimits, Credentials, Remote};
use etg_rpc::protocol::{Answer, Call};
use etg_status::{Addresses, ClusterInfo};
use futures::future::join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::status::ClusterFlags;
use crate::terminal::say;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFlags,
    /// Do so although nodes are older or do not answer. The older ones then exit
    #[arg(long)]
    force: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let ((store, manifest), newest) = (args.cluster.store.open().await?, Version::NEWEST);
    let version = manifest.version;
    if version == newest {
        say!("the store has version {newest} already");
        return Ok(());
    }
    let credentials = Credentials { store_id: manifest.id, tls: args.cluster.tls()? };
    let info = store.cluster_info::<ClusterInfo>().await?.unwrap_or_default();
    let Addresses { collectors, assemblers, .. } = info.addresses;
    let nodes = [("collector", collectors), ("assembler", assemblers)].into_iter();
    let nodes = nodes.flat_map(|(role, addresses)| {
        (0..).zip(addresses).map(move |(id, address): (u32, _)| (format!("{role} {id}"), address))
    });
    let obstacles =
        join_all(nodes.map(|(name, address)| obstacle(name, address, &credentials))).await;
    let obstacles = Vec::from_iter(obstacles.into_iter().flatten());
    ensure!(
        args.force || obstacles.is_empty(),
        "{}; upgrade every node first, or give --force",
        obstacles.join("; ")
    );
    store.raise_version(newest).await?;
    say!("the store had version {version}, and now has version {newest}");
    Ok(())
}

/// Why the node at `address` may not know the newest version, unless it does or is not running.
async fn obstacle(name: String, address: String, credentials: &Credentials) -> Option<String> {
    let probe = async {
        if TcpStream::connect(&address).await.is_err() {
            return None;
        }
        let remote = Remote::new(&address, credentials, CallLimits::COLLECTOR).ok()?;
        match remote.call(Call::Probe { is_leaving: false }).await {
            Ok(Answer::Health(it)) if it.newest_version >= Version::NEWEST => None,
            Ok(_) => Some("is of an older release".into()),
            Err(error) => Some(format!("does not say its release ({error})")),
        }
    };
    let obstacle = timeout(PROBE_TIMEOUT, probe).await.unwrap_or(Some("does not answer".into()));
    obstacle.map(|it| format!("{name} {it}"))
}
