//! What nodes tell each other and observers, as JSON inside a call, and the cluster info that the
//! leader keeps in the store. Unknown fields are ignored and missing ones have defaults, so that
//! nodes of different versions understand each other.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use etg_core::Distance;
use etg_rpc::grpc::{Credentials, Tls};
use etg_rpc::protocol::{Answer, Call};
use etg_rpc::{CallError, Node};
use etg_store::Manifest;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::snapshot::{Counts, ReaderStatus, ReceiverStatus, Sample, StreamStatus, Usage, Verdict};

/// How long a node is given to answer. Only a paused node or a vanished machine takes this long.
pub const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// What a node reports about itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeReport {
    pub is_leaving: bool,
    /// If the leader has excluded it: why, as the rest of a sentence that begins with "it".
    pub exclusion: Option<String>,
    /// Whether it is a collector that keeps reading as its streams grow.
    pub is_following: bool,
    pub usage: Usage,
    /// A collector's `--streams`, if that is a folder.
    pub folder: Option<String>,
    /// A sentence about a setting that may lose spans, although nothing has failed.
    pub warning: Option<String>,
    /// Present on an assembler, once it has read the cluster info.
    pub overview: Option<Overview>,
}

/// What an assembler knows about the whole cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Overview {
    pub is_planning: bool,
    pub reach: Distance,
    /// An age and not a time, so that two machines' clocks need not agree.
    pub oldest_error_seconds: f64,
    pub counts: Counts,
    pub verdict: Verdict,
    /// Left out of a brief report.
    pub detail: Detail,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Detail {
    pub addresses: Addresses,
    pub suspected_collectors: Vec<usize>,
    /// Those of them that are cut off from the streams.
    pub cut_off_collectors: Vec<usize>,
    pub suspected_assemblers: Vec<usize>,
    /// How long the quicker of its last two requests to the store has taken. Every assembler knows this.
    pub store_seconds: f64,
    /// Whether the last has failed, or has had no answer for seconds.
    pub has_lost_store: bool,
    /// How far back the log of requests reaches, while it is too small for the lookback.
    pub shortened_lookback_seconds: Option<f64>,
    /// For how long it could take the recent traffic without dropping anything.
    pub log_headroom_seconds: Option<f64>,
    /// A warning, while the store keeps more than its limits allow for an exporter.
    pub overdraft: Option<String>,
    /// Warnings about input that could not be used.
    pub input_warnings: Vec<String>,
    /// A warning, while sampled traces are left out for lack of capacity.
    pub shedding_warning: Option<String>,
    /// What the rules and the policies have matched.
    pub matches: crate::matches::Matches,
    /// Sentences about receivers that are away, and about traffic that contradicts what is declared about the senders.
    pub absence_warning: Option<String>,
    pub declaration_warning: Option<String>,
    pub streams: Vec<StreamStatus>,
    pub receivers: Vec<ReceiverStatus>,
    pub readers: Vec<ReaderStatus>,
    pub history: Vec<Sample>,
}

/// Where the cluster's nodes are called.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Addresses {
    /// The collectors' addresses.
    pub collectors: Vec<String>,
    /// The assemblers' addresses.
    pub assemblers: Vec<String>,
    /// Whether the nodes are called with the certificates of `--tls`.
    pub uses_tls: bool,
    /// Whether they are called with the [store's own certificate](Tls::of_store) instead.
    #[serde(default)]
    pub uses_store_tls: bool,
    /// Whether the assemblers have announced themselves in the store, and are in no list.
    #[serde(default)]
    pub are_announced: bool,
}

impl Addresses {
    /// How a program calls these nodes of the store with this `manifest`, if the user has `given` it these certificates.
    pub fn credentials(&self, manifest: &Manifest, given: Option<Tls>) -> Credentials {
        let tls = if self.uses_store_tls { Some(Tls::of_store(manifest)) } else { given };
        Credentials { store_id: manifest.id, tls, zone: None }
    }
}

/// What the leader records in the store: the nodes' addresses, and the progress of the output.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterInfo {
    /// Where the nodes are called.
    pub addresses: Addresses,
    /// Every error that entered a stream before this Unix time is output.
    pub output_until_millis: u64,
    /// Whether the collectors follow the streams. `None` until one has told the leader, and in a folder.
    pub is_followed: Option<bool>,
    /// The Unix time of writing, so that each version differs from the last.
    pub written_millis: u64,
    /// The [`idle_time`](crate::idle_time) then, for those who cannot ask the nodes.
    pub idle_millis: Option<u64>,
}

impl ClusterInfo {
    /// A bound on the oldest error's age, as far as this machine's clock agrees with the writer's.
    pub fn oldest_error_seconds(&self) -> f64 {
        now_millis().saturating_sub(self.output_until_millis) as f64 / 1e3
    }
}

/// The report of `node`, or the reason why there is none.
pub async fn ask(node: &dyn Node, is_brief: bool) -> Result<NodeReport, String> {
    let answer = timeout(REPORT_TIMEOUT, node.call(Call::Report { is_brief })).await;
    let report = match answer.map_err(|_| format!("no answer within {REPORT_TIMEOUT:?}"))? {
        Ok(Answer::Report(json)) => serde_json::from_slice(&json).ok(),
        Ok(_) => None,
        Err(error) => return Err(error.to_string()),
    };
    report.ok_or_else(|| "its report is malformed".into())
}

/// What comes of asking a collector to try its streams and the store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ping {
    /// It has reached them in a fraction of the time allowed, so they are not slow for everyone.
    Quick,
    /// It says that it cannot reach them.
    Failed,
    Inconclusive,
}

pub async fn ping(collector: &dyn Node) -> Ping {
    let asked_at = Instant::now();
    match timeout(REPORT_TIMEOUT * 3 / 2, collector.call(Call::Ping(REPORT_TIMEOUT))).await {
        Ok(Ok(_)) if asked_at.elapsed() < REPORT_TIMEOUT / 4 => Ping::Quick,
        Ok(Err(CallError::TimedOut | CallError::Declined(_))) => Ping::Failed,
        _ => Ping::Inconclusive,
    }
}

/// The wall clock, in milliseconds since 1970.
pub fn now_millis() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}
