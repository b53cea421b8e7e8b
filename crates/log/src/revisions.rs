//! Tells receivers through a log that is kept apart from its store whether the settings have changed.
//!
//! A receiver that redacts must know the newest error rules. If the store does not answer, it cannot tell whether the store is away for
//! all, so that no rule can change, or only for itself. So the leader leaves an empty object in the log for each revision that it adopts.
//!
//! That there is no new one proves something only while a leader runs and can write to the log. So the leader also keeps replacing a
//! heartbeat there, with random bytes. A receiver goes by how lately it has seen those change, which takes no common clock.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use etg_core::Revision;
use etg_store::StoreError;
use tokio::time::{Instant, sleep};

use crate::log::Log;

const DIRECTORY: &str = "revisions";
/// Sorts after the name of every revision.
const ALL: &str = "~";
const HEARTBEAT: &str = "leader";
const HEARTBEAT_BYTES: u64 = 8;
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

impl Log {
    /// Keeps announcing the revision that is `adopted`, which only the leader has.
    pub async fn announce_revisions(&self, adopted: impl Fn() -> Option<u64>) -> Infallible {
        let mut announced = 0;
        loop {
            // Trimming reports a log that cannot be written.
            if let Some(revision) = adopted()
                && (revision <= announced
                    || self.objects.touch(DIRECTORY, format!("{revision:012}")).await.is_ok())
            {
                announced = announced.max(revision);
                let beat = fastrand::u64(..).to_le_bytes().to_vec();
                _ = self.objects.overwrite(HEARTBEAT, beat).await;
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }
}

/// Follows what leaders announce in a log.
#[derive(Default)]
pub struct Announcements {
    /// The heartbeat that was read last, and when that reading began.
    last_beat: Mutex<Option<(Option<Bytes>, Instant)>>,
}

impl Announcements {
    /// The newest revision that was announced in `log`, or 0. It is unknown unless the previous call was within a
    /// [lease](Revision::RECEIVERS_LEASE), and a leader has written to the log since.
    pub async fn newest_revision(&self, log: &Log) -> Result<Option<u64>, StoreError> {
        let began_at = Instant::now();
        let beat = log.objects.read(&HEARTBEAT.into(), 0..HEARTBEAT_BYTES).await?;
        let previous = self.last_beat.lock().unwrap().replace((beat.clone(), began_at));
        let is_fresh = previous.is_some_and(|(earlier, read_at)| {
            beat.is_some() && beat != earlier && began_at - read_at <= Revision::RECEIVERS_LEASE
        });
        if !is_fresh {
            return Ok(None);
        }
        let names = log.objects.list(DIRECTORY, ALL).await?;
        Ok(Some(names.iter().filter_map(|it| it.parse().ok()).max().unwrap_or(0)))
    }
}
