//! A bucket in place of the store's folder: the user's, a real S3 server on this machine, or a stand-in.
//!
//! The real server cannot carry millions of spans a second, so the `stand_in` keeps its `objects` in memory. It reads each
//! request as a `call`, draws its `latency`, and `counts` it.

mod call;
mod counts;
mod latency;
mod objects;
mod shards;
mod stand_in;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use etg_harness::{Fate, Proxy, S3};
use serde::Serialize;

pub use self::counts::{Class, Counts, Kind, Troubles};
pub use self::latency::Latency;
use self::stand_in::StandIn;

const URL: &str = "s3://store";

/// Which bucket a trial is to use.
#[derive(Clone, Debug)]
pub enum Choice {
    /// The user's, as `s3://BUCKET/PREFIX`.
    Given(String),
    /// One on this machine, with so much added to each request.
    Local(Duration),
    /// The stand-in. It has no shards unless it is spread over machines.
    StandIn { latency: Latency, shards: Vec<SocketAddr>, own_shard: Option<SocketAddr> },
}

/// Requests, by what Amazon charges for them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Requests {
    /// Listings too.
    pub writes: u64,
    pub reads: u64,
}

impl Requests {
    /// What these come to in a day, if they took `seconds`.
    pub fn describe(self, seconds: f64) -> String {
        let [writes, reads] =
            [self.writes, self.reads].map(|count| count as f64 * 86_400.0 / seconds);
        let dollars = writes * Kind::Put.price() + reads * Kind::Get.price();
        format!(
            "{writes:.0} writes and {reads:.0} reads a day, with one follower: ${dollars:.2} on S3"
        )
    }
}

#[derive(Default)]
pub struct Bucket {
    pub url: String,
    pub variables: Vec<(&'static str, String)>,
    local: Option<(S3, Proxy)>,
    requests: Arc<Mutex<Requests>>,
    stand_in: Option<StandIn>,
}

impl Bucket {
    /// A local bucket keeps its objects in `scratch`, as the folder `store`.
    pub fn open(choice: &Choice, scratch: &Path) -> Result<Self> {
        let requests = Arc::<Mutex<Requests>>::default();
        let delay = match choice {
            Choice::Local(delay) => *delay,
            Choice::Given(url) => {
                let url = format!("{}/{:016x}", url.trim_end_matches('/'), fastrand::u64(..));
                return Ok(Self { url, ..Self::default() });
            }
            Choice::StandIn { latency, shards, own_shard } => {
                let stand_in = StandIn::start(*latency, shards, *own_shard)?;
                let (url, variables) = (URL.into(), S3::variables(stand_in.server.address.port()));
                return Ok(Self { url, variables, stand_in: Some(stand_in), ..Self::default() });
            }
        };
        let (server, counts) = (S3::start(scratch, "store")?, requests.clone());
        let proxy = Proxy::start(server.port, move |method, path| {
            std::thread::sleep(delay);
            let mut counts = counts.lock().unwrap();
            match method {
                "GET" | "HEAD" if !path.contains("list-type") => counts.reads += 1,
                _ => counts.writes += 1,
            }
            Fate::Pass
        })?;
        let variables = S3::variables(proxy.port);
        Ok(Self {
            url: URL.into(),
            variables,
            local: Some((server, proxy)),
            requests,
            stand_in: None,
        })
    }

    /// The variable by which the stand-in knows a caller's role.
    pub fn variable_for(&self, role: &str) -> Option<(&'static str, String)> {
        self.stand_in.as_ref().map(|_| ("AWS_ACCESS_KEY_ID", role.into()))
    }

    /// Adds a second to each request that arrives within `length` from now.
    pub fn slow_down(&self, length: Duration) -> Result<()> {
        let stand_in = self.stand_in.as_ref().context("only the lab's own bucket can be slowed")?;
        *stand_in.state.slow_until.lock().unwrap() = Instant::now() + length;
        Ok(())
    }

    /// All requests so far, if this is the stand-in.
    pub fn counts(&self) -> Option<Counts> {
        Some(self.stand_in.as_ref()?.state.counts.lock().unwrap().clone())
    }

    /// The size of the objects under each prefix, if this is the stand-in.
    pub fn stored_bytes(&self) -> Option<BTreeMap<String, u64>> {
        Some(self.stand_in.as_ref()?.state.objects.bytes_by_prefix())
    }

    /// The requests since the last call. Only those of a local bucket can be counted.
    pub fn take_requests(&self) -> Option<Requests> {
        self.local.as_ref().map(|_| std::mem::take(&mut *self.requests.lock().unwrap()))
    }
}
