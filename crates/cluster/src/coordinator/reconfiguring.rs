//! Tells the planner of the settings that `etg reconfigure` appends to the store's log.

use std::time::Duration;

use etg_core::planner::Event;
use etg_store::StoreError;
use tokio::time::sleep;
use tracing::{info, warn};

use super::driver::{Driver, Performed};
use crate::throttle::Throttle;

/// Each look is one request, and only the leader makes it.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Driver<'_> {
    /// Never returns. If the log cannot be read, planning goes on with the settings that it has.
    pub async fn watch_settings(&self) -> Performed {
        let warnings = Throttle::new(1, Duration::from_secs(60));
        loop {
            sleep(POLL_INTERVAL).await;
            let known = self.with_planner(|planner| planner.revision());
            match self.assembler.store.newest_settings(known + 1).await {
                Ok(Some((revision, settings))) => {
                    info!("adopting revision {revision} of the settings");
                    self.handle(Event::Settings { revision, settings });
                }
                // An outage is reported by the tasks that it delays.
                Ok(None) | Err(StoreError::Unavailable(_)) => {}
                Err(error) if warnings.allows() => warn!("cannot adopt new settings: {error}"),
                Err(_) => {}
            }
        }
    }
}
