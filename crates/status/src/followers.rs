//! Finds out whether a running cluster is following a store's streams, by asking the collectors that
//! the cluster info lists. A node that was started without `--follow` must not end such a store.

use etg_cluster::grpc::{CallLimits, Credentials, OTHER_STORE, Remote};
use etg_store::{Store, StoreError};
use futures::future::join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::report::{self, ClusterInfo, REPORT_TIMEOUT};

/// At most this many collectors are asked, evenly spread over the list. Otherwise a thousand nodes
/// that start together would make a million calls.
const ASKED_MAX: usize = 16;

/// What the collectors of the store's most recent cluster have answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Followers {
    /// One of them follows the streams.
    Found,
    /// All take connections, but none answers: they are paused, or use other TLS.
    Silent,
    /// They do not follow, or are dead or out of reach.
    NotFound,
}

impl Followers {
    /// Asks a sample of the collectors that the cluster info of `store` lists.
    pub async fn ask(store: &Store, credentials: &Credentials) -> Result<Self, StoreError> {
        let collectors =
            store.cluster_info::<ClusterInfo>().await?.unwrap_or_default().addresses.collectors;
        let asked = collectors.iter().step_by(collectors.len() / ASKED_MAX + 1);
        let answers = join_all(asked.map(|address| Self::ask_one(address, credentials))).await;
        Ok(match answers[..] {
            _ if answers.contains(&Self::Found) => Self::Found,
            [_, ..] if !answers.contains(&Self::NotFound) => Self::Silent,
            _ => Self::NotFound,
        })
    }

    async fn ask_one(address: &str, credentials: &Credentials) -> Self {
        let listens = async || {
            matches!(timeout(REPORT_TIMEOUT, TcpStream::connect(address)).await, Ok(Ok(_)))
        };
        let Ok(node) = Remote::new(address, credentials, CallLimits::COLLECTOR) else {
            return Self::NotFound;
        };
        match report::ask(&node, true).await {
            Ok(report) if report.is_following => Self::Found,
            Err(reason) if !reason.contains(OTHER_STORE) && listens().await => Self::Silent,
            _ => Self::NotFound,
        }
    }
}
