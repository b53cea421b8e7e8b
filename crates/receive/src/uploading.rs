//! Has traces wait for the retry of an upload that the receiver itself breaks off.
//!
//! It does that to make room, by evicting the upload from the pool or by closing its connection. What follows depends on how
//! long the sender had been silent, since a lost packet cannot be told from a stall on purpose.
//!
//! | Silent for | Traces |
//! |---|---|
//! | Up to [`STALL_MIN`] | Wait as for any refusal, and are marked if that goes on |
//! | Up to [`SENDER_TIMEOUT`] | The same if it has shown credentials. Otherwise it may be a stranger, and they wait for one retry |
//! | Longer | Do not wait, as the sender would have given this attempt up anyway |

use std::time::Duration;

use etg_log::Appender;
use tokio::time::Instant;

use crate::connections::Connection;
use crate::pool::STALL_MIN;

const SENDER_TIMEOUT: Duration = Duration::from_secs(10);

/// A body that is being read. It is judged when this is dropped, as the request's handler may be dropped with its connection.
pub struct Uploading<'a> {
    appender: &'a Appender,
    connection: &'a Connection,
    has_credentials: bool,
    began_at: Instant,
    fed_at: Option<Instant>,
    /// Whether the pool has evicted it.
    pub is_evicted: bool,
    /// Whether it has come whole, or was refused for another reason.
    pub is_settled: bool,
}

impl<'a> Uploading<'a> {
    pub fn new(appender: &'a Appender, connection: &'a Connection, has_credentials: bool) -> Self {
        let (began_at, (fed_at, is_evicted, is_settled)) = (Instant::now(), Default::default());
        Self { appender, connection, has_credentials, began_at, fed_at, is_evicted, is_settled }
    }

    /// Records that `bytes` of the body have arrived.
    pub fn record_received(&mut self, bytes: usize) {
        self.fed_at = Some(Instant::now());
        self.connection.record_received(bytes);
    }
}

impl Drop for Uploading<'_> {
    fn drop(&mut self) {
        if self.is_settled || !(self.is_evicted || self.connection.is_given_up()) {
            return;
        }
        let has_timed_out = self.fed_at.unwrap_or(self.began_at).elapsed() > SENDER_TIMEOUT;
        if self.has_credentials && !has_timed_out {
            self.appender.count_broken_off();
        } else if self.connection.is_broken_off()
            || self.fed_at.is_some_and(|it| it.elapsed() <= STALL_MIN)
        {
            self.appender.count_refusal();
        } else if !has_timed_out {
            self.appender.await_retry();
        }
    }
}
