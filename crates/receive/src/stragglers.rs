//! Notices, at the end of a drain, that some sender has not been moved to another receiver.
//!
//! A stop in good order makes no trace wait, which is right only if load balancers have moved the senders. So once they are due to
//! have, the receiver closes its connections, but keeps its ports open for a while. A request on a new connection then shows a
//! *straggler*: a sender that will find those ports closed next. To that one, the stop is no different from a kill.
//!
//! A sender that is quiet for all that while cannot be told from one that has moved.

use std::sync::Mutex;

use tokio::time::Instant;

use crate::connections::Connection;

#[derive(Default)]
pub struct Stragglers(Mutex<State>);

#[derive(Default)]
struct State {
    has_had_request: bool,
    watched_from: Option<Instant>,
    is_any_seen: bool,
}

impl Stragglers {
    /// Notes a request with spans that has begun on `connection` during a drain.
    pub fn note_request(&self, connection: &Connection) {
        let mut state = self.0.lock().unwrap();
        state.has_had_request = true;
        state.is_any_seen |= state.watched_from.is_some_and(|it| it <= connection.admitted_at);
    }

    /// Whether one comes from now until the watch has `ended`. If the drain has had no request so far, none is expected.
    pub async fn watch(&self, ended: impl Future) -> bool {
        self.0.lock().unwrap().watched_from = Some(Instant::now());
        if self.0.lock().unwrap().has_had_request {
            ended.await;
        }
        self.0.lock().unwrap().is_any_seen
    }
}
