//! A bucket in place of the store's folder.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use etg_harness::{Fate, Proxy, S3};
use serde::Serialize;

/// Amazon S3 Standard in us-east-1, in dollars a request.
const WRITE_PRICE: f64 = 0.005 / 1000.0;
const READ_PRICE: f64 = 0.0004 / 1000.0;

/// Which bucket a trial is to use.
#[derive(Clone, Debug)]
pub enum Choice {
    /// The user's, as `s3://BUCKET/PREFIX`.
    Given(String),
    /// One on this machine, with so much added to each request.
    Local(Duration),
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
        let dollars = writes * WRITE_PRICE + reads * READ_PRICE;
        format!(
            "{writes:.0} writes and {reads:.0} reads a day, with one follower: ${dollars:.2} on S3"
        )
    }
}

pub struct Bucket {
    pub url: String,
    pub variables: Vec<(&'static str, String)>,
    local: Option<(S3, Proxy)>,
    requests: Arc<Mutex<Requests>>,
}

impl Bucket {
    /// A local bucket keeps its objects in `scratch`, as the folder `store`.
    pub fn open(choice: &Choice, scratch: &Path) -> Result<Self> {
        let requests = Arc::<Mutex<Requests>>::default();
        let delay = match choice {
            Choice::Local(delay) => *delay,
            Choice::Given(url) => {
                let url = format!("{}/{:016x}", url.trim_end_matches('/'), fastrand::u64(..));
                return Ok(Self { url, variables: Vec::new(), local: None, requests });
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
        Ok(Self { url: "s3://store".into(), variables, local: Some((server, proxy)), requests })
    }

    /// The requests since the last call. Only those of a local bucket can be counted.
    pub fn take_requests(&self) -> Option<Requests> {
        self.local.as_ref().map(|_| std::mem::take(&mut *self.requests.lock().unwrap()))
    }
}
