//! Looks a sample of the failing traces up in Jaeger's API of `etg query`, until each is there with all its spans.
//!
//! Asking for every trace would cost the page more than its own work. The API rewrites spans as JSON, so their IDs are
//! compared, and not their bytes.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_judge::Digest;
use foldhash::{HashMap, HashSet};
use serde::Deserialize;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, sleep_until};

use super::ledger::{Expected, Ledger, PAUSE_MAX, Sent};
use super::reader::Printed;
use super::walk::TraceId;

/// No trace is asked for sooner after its last span. The default reach is a second longer.
const FIRST_LOOK: Duration = Duration::from_secs(5);
/// A wait is overstated by up to this, or by a twentieth once it is over the aim.
const INTERVAL: Duration = Duration::from_millis(100);
const LOOKUPS_MAX: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(10);
/// The API cuts far larger traces short.
const TRACE_SPANS_MAX: u64 = 200;

/// Dropping it ends the lookups.
pub struct Prober {
    shared: Arc<Shared>,
    samples_taken: usize,
    sampled: HashSet<TraceId>,
    runtime: Runtime,
}

struct Shared {
    url: String,
    agent: ureq::Agent,
    ledger: Arc<Ledger>,
    opening: Instant,
    /// The latest answer for each trace, with the time at which it was first given.
    found: Mutex<HashMap<TraceId, Printed>>,
}

#[derive(Deserialize)]
struct Answer {
    data: [Trace; 1],
}

#[derive(Deserialize)]
struct Trace {
    spans: Vec<Span>,
}

#[derive(Deserialize)]
struct Span {
    #[serde(rename = "spanID")]
    id: String,
}

impl Prober {
    pub fn start(address: &str, ledger: Arc<Ledger>, opening: Instant) -> Result<Self> {
        let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT));
        let config = config.http_status_as_error(false).max_idle_connections_per_host(LOOKUPS_MAX);
        let (url, agent) = (format!("http://{address}/api/traces"), config.build().into());
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).max_blocking_threads(LOOKUPS_MAX).enable_time();
        Ok(Self {
            shared: Arc::new(Shared { url, agent, ledger, opening, found: Mutex::default() }),
            samples_taken: 0,
            sampled: HashSet::default(),
            runtime: builder.build()?,
        })
    }

    /// Begins to follow the traces that have been sampled since the last call.
    pub fn poll(&mut self) {
        for id in self.shared.ledger.samples(self.samples_taken) {
            self.samples_taken += 1;
            if self.sampled.insert(id) {
                self.runtime.spawn(self.shared.clone().follow(id));
            }
        }
    }

    /// The traces that must be found, with as much of their digests as can be compared.
    pub fn expected(&self) -> Expected {
        let sent = self.sampled.iter().map(|&id| (id, self.shared.ledger.sent(id)));
        sent.filter(|(_, sent)| sent.digest.spans <= TRACE_SPANS_MAX)
            .map(|(id, sent)| (id, Sent { digest: sent.digest.of_ids_alone(), ..sent }))
            .collect()
    }

    pub fn found(&self, expected: &Expected) -> Vec<Printed> {
        let found = self.shared.found.lock().unwrap();
        found.values().filter(|it| expected.contains_key(&it.trace_id)).copied().collect()
    }
}

impl Shared {
    async fn follow(self: Arc<Self>, trace_id: TraceId) {
        let mut known = Digest::default();
        loop {
            // The trace may still grow, if the tape is only just ahead of the sender.
            let sent = self.ledger.sent(trace_id);
            let waited = self.opening.elapsed().saturating_sub(sent.last_due);
            let is_whole = known.spans >= sent.digest.spans;
            if sent.digest.spans > TRACE_SPANS_MAX || is_whole && waited > PAUSE_MAX {
                return;
            } else if waited < FIRST_LOOK {
                sleep_until((self.opening + sent.last_due + FIRST_LOOK).into()).await;
            } else if is_whole {
                sleep(FIRST_LOOK).await;
            } else {
                let shared = self.clone();
                let answer = tokio::task::spawn_blocking(move || shared.look_up(trace_id)).await;
                if let Some(digest) = answer.ok().flatten().filter(|&digest| digest != known) {
                    let printed = Printed {
                        trace_id,
                        digest,
                        at: self.opening.elapsed(),
                        ..Printed::default()
                    };
                    self.found.lock().unwrap().insert(trace_id, printed);
                    known = digest;
                }
                sleep(if waited.as_secs() < 11 { INTERVAL } else { waited / 20 }).await;
            }
        }
    }

    fn look_up(&self, id: TraceId) -> Option<Digest> {
        let mut response = self.agent.get(format!("{}/{id:032x}", self.url)).call().ok()?;
        let body = response.body_mut().with_config().read_to_vec().ok()?;
        let Answer { data: [trace] } = serde_json::from_slice(&body).ok()?;
        let mut digest = Digest::default();
        for span in trace.spans {
            digest.add(Digest::of_span(u64::from_str_radix(&span.id, 16).ok()?, 0));
        }
        Some(digest)
    }
}
