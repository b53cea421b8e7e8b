//! Detects that all work is done, without a thousand nodes polling a bucket continuously.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use etg_core::{IndexOutcome, WindowId};
use etg_rpc::protocol::{Answer, Call};
use etg_rpc::{CallError, Node};
use etg_store::Store;
use tokio::time::{Instant, sleep};

use super::suspension;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// On a bucket, how long a node waits without calls before it polls. A collector that is in use is
/// called more often than this.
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

/// A node, and when it was last called. It also tells the store's handle of the plans that the calls imply.
pub struct Watched {
    node: Arc<dyn Node>,
    store: Store,
    called: Mutex<Instant>,
}

impl Watched {
    pub fn new(node: Arc<dyn Node>, store: Store) -> Self {
        Self { node, store, called: Mutex::new(Instant::now()) }
    }

    /// Returns some time after all work is done. Incoming calls prove that work remains, so on a
    /// bucket a node polls only after the calls stop, and then with exponential backoff.
    pub async fn ended(&self) {
        let store = &self.store;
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
        // A status request is no evidence of work.
        if !matches!(call, Call::Report { .. }) {
            *self.called.lock().unwrap() = Instant::now();
        }
        // The plan just before that window may still be on its way to the store.
        let planned = match &call {
            Call::Index(index) => index.window.0.checked_sub(2),
            _ => None,
        };
        let answer = self.node.call(call).await;
        suspension::restart_if_suspended();
        let answer = answer?;
        // A node exits if the store lacks such a plan, so only a call that made sense is believed.
        if let (Some(planned), Answer::Indexed(outcomes, ..)) = (planned, &answer)
            && outcomes.iter().any(|it| matches!(it, IndexOutcome::Block(..)))
        {
            self.store.note_plan(WindowId(planned));
        }
        Ok(answer)
    }
}
