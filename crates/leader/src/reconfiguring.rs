//! Tells the planner of the settings that `etg reconfigure` appends to the store's log.
//!
//! That command promises its settings for all that enters after it has returned. If it reaches no assembler, it returns
//! once they have been in the store for [`Revision::UNANSWERED_AFTER`]. But the leader may be only paused or cut off. So
//! a block that is requested so long after the last look at that log is in doubt, and is not stored in a plan before
//! another look has found nothing new. Otherwise the planner starts again from the store.

use std::time::Duration;

use etg_core::{Revision, Settings};
use etg_planner::{Event, Planner, Task};
use etg_rpc::Throttle;
use etg_store::{Store, StoreError};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::driver::{Driver, Performed};
use super::halt::Halt;

/// Each look is one request, and only the leader makes it.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The newest revision of the settings, and those before it that no planner has adopted.
pub struct Requested {
    revision: u64,
    settings: Settings,
    overtaken: Vec<Settings>,
}

impl Requested {
    /// Reads them for a planner that has `adopted` this revision, unless the newest is older than `from`.
    pub async fn read(store: &Store, adopted: u64, from: u64) -> Result<Option<Self>, StoreError> {
        let Some((revision, settings)) = store.newest_settings(from).await? else {
            return Ok(None);
        };
        let mut overtaken = Vec::new();
        for number in adopted + 1..revision {
            match store.settings(number).await {
                Err(damage @ StoreError::Damaged { .. }) => {
                    warn!("the policies of revision {number} judge no trace: {damage}")
                }
                read => overtaken.extend(read?),
            }
        }
        Ok(Some(Self { revision, settings, overtaken }))
    }

    /// Tells `planner` of the overtaken ones, and returns the event that it must handle next.
    pub fn announce(self, planner: &mut Planner) -> Event {
        for settings in self.overtaken {
            planner.pass_policies_of(Instant::now().into_std(), settings);
        }
        Event::Settings { revision: self.revision, settings: self.settings }
    }
}

impl Driver<'_> {
    /// Never returns. If the log cannot be read, planning goes on with the settings that it has.
    pub async fn watch_settings(&self) -> Performed {
        let warnings = Throttle::new(1, Duration::from_secs(60));
        loop {
            sleep(POLL_INTERVAL).await;
            let (known, began) = (self.with_planner(|planner| planner.revision()), Instant::now());
            let newest = Requested::read(&self.assembler.store, known, known + 1).await;
            let is_answered = !matches!(newest, Err(StoreError::Unavailable(_)));
            match newest {
                Ok(Some(requested)) => {
                    info!("adopting revision {} of the settings", requested.revision);
                    self.handle(self.with_planner(|planner| requested.announce(planner)));
                }
                // An outage is reported by the tasks that it delays.
                Ok(None) | Err(StoreError::Unavailable(_)) => {}
                Err(error) if warnings.allows() => warn!("cannot adopt new settings: {error}"),
                Err(_) => {}
            }
            if is_answered {
                *self.settings_read_at.lock().unwrap() = began;
            }
        }
    }

    /// Call this whenever blocks are requested with the planner's settings.
    pub fn note_use_of_settings(&self) {
        if self.settings_read_at.lock().unwrap().elapsed() >= Revision::UNANSWERED_AFTER {
            let revision = self.with_planner(|planner| planner.revision());
            self.revision_in_doubt.lock().unwrap().get_or_insert(revision);
        }
    }

    /// Whether some block may have been indexed with settings that had been replaced before it entered.
    pub async fn has_used_old_settings(&self) -> Result<bool, Halt> {
        let Some(used) = self.revision_in_doubt.lock().unwrap().take() else { return Ok(false) };
        let is_replaced = || async {
            match self.assembler.store.newest_settings(used + 1).await {
                Err(error @ StoreError::Unavailable(_)) => Err(error),
                newest => Ok(matches!(newest, Ok(Some(_)))),
            }
        };
        self.with_store(Task::CreatePlan, is_replaced).await
    }
}
