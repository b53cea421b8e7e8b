//! Reloads certificates, keys and tokens when their files change, and reports when certificates
//! expire.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use etg_status::Monitor;
use tracing::{info, warn};
use x509_parser::pem::Pem;

/// A change counts once two polls in a row have found it, as a file that is rewritten in place is empty for a moment.
const POLL_INTERVAL: Duration = Duration::from_millis(400);

/// Files that are loaded together.
///
/// Their contents are polled. Notifications and modification times would miss the way in which
/// Kubernetes updates a secret, which is to swap a symbolic link further up the path.
pub struct WatchedFiles {
    paths: Vec<PathBuf>,
    /// What each file held when it was last loaded, or `None` if it could not be read.
    contents: Vec<Option<Vec<u8>>>,
}

impl WatchedFiles {
    /// Notes what the files hold now. Call this before loading them, so that no change is missed.
    pub fn new(paths: Vec<PathBuf>) -> Self {
        Self { contents: read(&paths), paths }
    }

    /// Calls `reload` after each change. If that fails, the former credentials must stay in force.
    /// It does fail for a moment if a certificate and its key are not replaced at the same time.
    pub async fn watch(
        mut self,
        monitor: Arc<Monitor>,
        reload: impl Fn() -> Result<()>,
    ) -> Infallible {
        if self.paths.is_empty() {
            return std::future::pending().await;
        }
        self.report_expiry(&monitor);
        let mut polled = self.contents.clone();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let contents = read(&self.paths);
            let is_settled = contents == std::mem::replace(&mut polled, contents.clone());
            if !is_settled || contents == self.contents {
                continue;
            }
            self.contents = contents;
            match reload() {
                Ok(()) => {
                    info!("reloaded the credentials, as their files have changed");
                    self.report_expiry(&monitor);
                }
                Err(error) => warn!("keeping the former credentials: {error:#}"),
            }
        }
    }

    fn report_expiry(&self, monitor: &Monitor) {
        for (path, content) in self.paths.iter().zip(&self.contents) {
            if let Some(expiry_seconds) = content.as_deref().and_then(first_expiry) {
                monitor.set_certificate_expiry(path.display().to_string(), expiry_seconds);
            }
        }
    }
}

fn read(paths: &[PathBuf]) -> Vec<Option<Vec<u8>>> {
    paths.iter().map(|path| std::fs::read(path).ok()).collect()
}

/// The Unix time at which the first of the certificates in `pem` expires, if it holds any.
fn first_expiry(pem: &[u8]) -> Option<i64> {
    let blocks = Pem::iter_from_buffer(pem).map_while(Result::ok);
    blocks.filter_map(|block| Some(block.parse_x509().ok()?.validity().not_after.timestamp())).min()
}
