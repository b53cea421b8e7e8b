//! Makes a followed file durable up to an end, before a plan can name that end.
//!
//! Few writers sync. Without this, a loss of power would leave plans of bytes that the file no longer has, which halts the cluster.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use etg_stream::Offset;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// An end is reported after this long even if its sync is still under way, as a busy disk must not look like an outage. A loss of
/// power before that sync ends can halt the cluster, but changes no output.
const WAIT_MAX: Duration = Duration::from_millis(250);

/// The length at which one file was last synced. The lock is held during a sync, so a file has only one at a time.
#[derive(Clone, Debug, Default)]
pub struct Synced(Arc<Mutex<Offset>>);

impl Synced {
    /// Syncs the file at `path`, which was just seen to have this `length`, unless that is done.
    pub async fn up_to(&self, path: &Path, length: Offset) {
        let sync = async {
            let (mut synced, path) = (self.0.clone().lock_owned().await, path.to_owned());
            if *synced != length {
                _ = spawn_blocking(move || {
                    // Some file systems cannot sync, and their files are read all the same.
                    _ = File::open(path).and_then(|file| file.sync_data());
                    *synced = length;
                })
                .await;
            }
        };
        _ = timeout(WAIT_MAX, sync).await;
    }
}
