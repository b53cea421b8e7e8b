//! Finds out whether a running cluster is following a store's streams. A node that was started without
//! `--follow` must not end such a store.
//!
//! The quick way is to ask the collectors that the cluster info lists. But those on another machine may be out of
//! reach, which looks like their death. So on a bucket the cluster info is also a heartbeat: the leader notes in it
//! whether its collectors follow, and writes it every few seconds. A folder has a lock instead. An observer only
//! watches it change, so no clocks need agree, and a cluster that has died leaves nothing behind to be removed.

use std::sync::Arc;
use std::time::Duration;

use etg_rpc::Node;
use etg_rpc::grpc::{CallLimits, Credentials, OTHER_STORE, Remote, Tls};
use etg_store::{Manifest, Store, StoreError};
use futures::future::join_all;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use crate::report::{self, ClusterInfo, REPORT_TIMEOUT};

/// At most this many collectors are asked, evenly spread over the list. Otherwise a thousand nodes
/// that start together would make a million calls.
const ASKED_MAX: usize = 16;
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// A cluster whose heartbeat is missing for this long counts as dead. That allows for a change of leader.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(14);
const HEARTBEAT_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// What is known of the collectors of the store's most recent cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Followers {
    /// One of them follows the streams.
    Found,
    /// Their cluster is alive, but none answers: they are paused, or use other TLS.
    Silent,
    /// They do not follow, or are dead.
    NotFound,
}

impl Followers {
    /// Asks a sample of the collectors that the cluster info of `store` lists, and then waits for a heartbeat.
    pub async fn ask(
        store: &Store,
        manifest: &Manifest,
        tls: Option<Tls>,
    ) -> Result<Self, StoreError> {
        let Some(info) = store.cluster_info::<ClusterInfo>().await? else {
            return Ok(Self::NotFound);
        };
        let credentials = &info.addresses.credentials(manifest, tls);
        let asked = sample(&info.addresses.collectors);
        let answers = join_all(asked.map(|address| Self::ask_one(address, credentials))).await;
        let answer = match answers[..] {
            _ if answers.contains(&Self::Found) => return Ok(Self::Found),
            [_, ..] if !answers.contains(&Self::NotFound) => Self::Silent,
            _ => Self::NotFound,
        };
        if info.is_followed == Some(false) {
            return Ok(answer);
        }
        Ok(match Self::await_heartbeat(store, info).await?.map(|it| it.is_followed) {
            Some(Some(true)) => Self::Found,
            Some(None) => Self::Silent,
            Some(Some(false)) | None => answer,
        })
    }

    /// Whether a leader is writing the heartbeat of `store`, wherever it runs. That takes 14 s if the last one has died.
    pub async fn finds_a_heartbeat(store: &Store) -> Result<bool, StoreError> {
        let Some(info) = store.cluster_info().await? else { return Ok(false) };
        Ok(Self::await_heartbeat(store, info).await?.is_some())
    }

    /// What a live leader has written last. It takes two changes of `info` to show that it
    /// lives, as the last write of one that has just died may still arrive.
    async fn await_heartbeat(
        store: &Store,
        mut info: ClusterInfo,
    ) -> Result<Option<ClusterInfo>, StoreError> {
        let (mut changes, mut changed_at) = (0, Instant::now());
        while store.is_billed() {
            if changes == 2 {
                return Ok(Some(info));
            }
            sleep(HEARTBEAT_POLL_INTERVAL).await;
            // Taken before the read, so that a slow answer is no proof of a long silence.
            let is_overdue = changed_at.elapsed() > HEARTBEAT_TIMEOUT;
            match store.cluster_info().await?.filter(|newer| *newer != info) {
                Some(newer) => (info, changes, changed_at) = (newer, changes + 1, Instant::now()),
                None if is_overdue => break,
                None => {}
            }
        }
        Ok(None)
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

/// Whether any of a sample of `collectors` follows the streams. `None` if none of them answers.
pub(crate) async fn any_follows(collectors: &[Arc<dyn Node>]) -> Option<bool> {
    let reports = join_all(sample(collectors).map(|node| report::ask(&**node, true))).await;
    reports.into_iter().flatten().map(|report| report.is_following).max()
}

fn sample<T>(collectors: &[T]) -> impl Iterator<Item = &T> {
    collectors.iter().step_by(collectors.len() / ASKED_MAX + 1)
}
