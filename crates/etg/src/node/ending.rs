//! Noticing that all work is done, without a thousand nodes asking a bucket all day.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use etg_cluster::protocol::{Answer, Call};
use etg_cluster::{CallError, Node};
use etg_store::Store;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// On a bucket. A collector that is in use waits for its next turn for less than this.
const QUIET_MIN: Duration = Duration::from_secs(8);
const POLL_INTERVAL_MAX: Duration = Duration::from_secs(300);

/// Returns soon after all work is done.
pub async fn ended(store: &Store) {
    loop {
        sleep(POLL_INTERVAL).await;
        if let Ok(true) = store.has_ended().await {
            return;
        }
    }
}

/// A node, and when it was last called.
pub struct Watched {
    node: Arc<dyn Node>,
    called: Mutex<Instant>,
}

impl Watched {
    pub fn new(node: Arc<dyn Node>) -> Self {
        Self { node, called: Mutex::new(Instant::now()) }
    }

    /// Returns some time after all work is done. Calls show that it is not, so on a bucket a node
    /// looks when they stop, and then ever more rarely.
    pub async fn ended(&self, store: &Store) {
        if !store.is_billed() {
            return ended(store).await;
        }
        let mut looked = Instant::now();
        loop {
            sleep(POLL_INTERVAL).await;
            let called = *self.called.lock().unwrap();
            let due = called + QUIET_MIN.max(2 * looked.saturating_duration_since(called));
            if Instant::now() >= due.min(looked + POLL_INTERVAL_MAX) {
                looked = Instant::now();
                if let Ok(true) = store.has_ended().await {
                    return;
                }
            }
        }
    }
}

#[async_trait]
impl Node for Watched {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        // Someone who only watches is no sign of work.
        if !matches!(call, Call::Report(_)) {
            *self.called.lock().unwrap() = Instant::now();
        }
        self.node.call(call).await
    }
}
