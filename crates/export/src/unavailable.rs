//! Waiting for a store that is unavailable.

use std::time::Duration;

use etg_store::StoreError;
use tokio::time::sleep;
use tracing::{info, warn};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Runs `operation`, and retries it for as long as the store is unavailable.
pub async fn retry_while_unavailable<T>(
    mut operation: impl AsyncFnMut() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    let mut has_waited = false;
    loop {
        // The store's futures are large. Inline, they would be copied onto the stacks of each share's threads many times.
        match Box::pin(operation()).await {
            Err(error @ StoreError::Unavailable(_)) => {
                if !std::mem::replace(&mut has_waited, true) {
                    warn!("waiting: {error}");
                }
                sleep(RETRY_INTERVAL).await;
            }
            answer => {
                if has_waited {
                    info!("the store is available again");
                }
                return answer;
            }
        }
    }
}
