//! The store's settings, as far as a receiver reads spans by them.
//!
//! Without redaction, a receiver may be late with the error rules: collectors then index its requests again. But a value that is
//! masked is gone for good, so only the receiver can apply a rule to it, and it must not be late. It therefore holds a [`Lease`].
//!
//! # Invariant
//!
//! A request is redacted by settings whose reading began at most [`Revision::RECEIVERS_LEASE`] before it came, and `etg reconfigure`
//! returns no sooner than that after it has stored new rules. So a span that is sent afterwards gets them, also at a receiver that
//! has just started, or was paused or cut off.
//!
//! An outage of the store must not stop the intake of a log that is kept apart. So while the store does not answer, such a log renews the
//! lease, for as long as a leader keeps [announcing](etg_log::Announcements) there that it has no newer revision. With neither the store nor
//! a leader, the receiver refuses requests.

use std::pin::pin;
use std::sync::Mutex;

use etg_core::{Revision, Settings};
use etg_span::Rules;
use etg_store::StoreError;
use tokio::time::{Instant, timeout};

#[derive(Clone)]
pub struct SpanSettings {
    /// Requests are indexed by these. If they are not those in force, or lack the synopses, collectors make their own indexes.
    pub rules: Rules,
    pub silent_peers: Vec<String>,
}

impl SpanSettings {
    pub fn new(settings: &Settings) -> Self {
        let rules = etg_synopsis::rules(&settings.error_rules, &settings.analysis);
        let silent_peers = settings.hold.clone().unwrap_or_default().silent_peers;
        Self { rules: rules.unwrap_or_else(|_| settings.rules()), silent_peers }
    }
}

/// Says for which requests the settings are recent enough.
#[derive(Default)]
pub struct Lease {
    renewed_at: Mutex<Option<Instant>>,
}

impl Lease {
    pub fn covers(&self, request_came_at: Instant) -> bool {
        let renewed_at = *self.renewed_at.lock().unwrap();
        renewed_at.is_some_and(|it| request_came_at < it + Revision::RECEIVERS_LEASE)
    }

    /// Runs `update`, which reads the newest settings and puts them in force. While the store does not answer, `are_unchanged` asks
    /// the log whether the last settings are still the newest.
    pub async fn renew_by<F: Future<Output = bool>>(
        &self,
        update: impl Future<Output = Result<(), StoreError>>,
        are_unchanged: impl Fn() -> F,
    ) {
        let (began_at, mut update) = (Instant::now(), pin!(update));
        loop {
            let outcome = timeout(Revision::RECEIVERS_LEASE / 2, &mut update).await;
            let valid_at = match outcome {
                Err(_) | Ok(Err(StoreError::Unavailable(_))) => {
                    let asked_at = Instant::now();
                    are_unchanged().await.then_some(asked_at)
                }
                // The leader does not adopt settings that are damaged either.
                Ok(_) => Some(began_at),
            };
            let mut renewed_at = self.renewed_at.lock().unwrap();
            *renewed_at = valid_at.max(*renewed_at);
            if outcome.is_ok() {
                return;
            }
        }
    }
}

#[cfg(test)]
impl From<Rules> for SpanSettings {
    fn from(rules: Rules) -> Self {
        Self { rules, silent_peers: Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reading_that_hangs_renews_the_lease_only_if_the_log_shows_no_newer_settings() {
        for are_unchanged in [false, true] {
            let (lease, ask_log) = (Lease::default(), || async move { are_unchanged });
            assert!(!lease.covers(Instant::now()), "the manifest has only the first settings");
            lease.renew_by(async { Ok(()) }, ask_log).await;
            assert!(lease.covers(Instant::now()));
            let slow = async {
                sleep(Duration::from_secs(60)).await;
                Ok(())
            };
            lease.renew_by(slow, ask_log).await;
            assert_eq!(lease.covers(Instant::now()), are_unchanged);
        }
    }
}
