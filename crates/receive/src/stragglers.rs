//! Notices, at the end of a drain, that some sender has not been moved to another receiver.
//!
//! A stop in good order makes no trace wait, which is right only if load balancers have moved the senders. So once they are due to
//! have, the receiver closes its connections, but keeps its ports open for a while. A request on a new connection then shows a
//! *straggler*: a sender that will find those ports closed next. To that one, the stop is no different from a kill.
//!
//! A sender that is quiet for all that while cannot be told from one that has moved.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::sync::Notify;
use tokio::time::Instant;

use crate::connections::Connection;

#[derive(Default)]
pub struct Stragglers {
    has_had_request: AtomicBool,
    watched_from: OnceLock<Instant>,
    seen: Notify,
}

impl Stragglers {
    /// Notes a request with spans that has begun on `connection` during a drain.
    pub fn note_request(&self, connection: &Connection) {
        self.has_had_request.store(true, Relaxed);
        if self.watched_from.get().is_some_and(|&it| it <= connection.admitted_at) {
            self.seen.notify_one();
        }
    }

    /// Returns true as soon as one comes, unless the watch has `ended` by then. If the drain has had no request so far, none is expected.
    pub async fn watch(&self, ended: impl Future) -> bool {
        self.watched_from.get_or_init(Instant::now);
        self.has_had_request.load(Relaxed)
            && tokio::select! {
                biased;
                () = self.seen.notified() => true,
                _ = ended => false,
            }
    }
}
