//! Has traces wait for the retry of an upload that fails through the receiver's doing.
//!
//! If the sender cancels an upload because the receiver was paused or busy, it was turned away, as by a refusal. That is assumed
//! whenever the receiver was slow during the upload, unless the sender had also stalled in time that the receiver has not wasted.
//! An upload that is found cancelled after a long pause is part of that failure, and needs no wait of its own.
//! Any other upload that is cut off is only [evidence](crate::evidence) for the traces of its own connection. But a forwarder that gives an
//! upload up after a second or more has timed out on a slow link. Any trace may have a span in it, so all wait for its retry.
//!
//! The receiver also breaks uploads off itself. It does that to make room, by evicting the upload from the pool or by closing its connection. What follows depends on how
//! long the sender had been silent, since a lost packet cannot be told from a stall on purpose.
//!
//! | Silent for | Traces |
//! |---|---|
//! | Up to [`STALL_MIN`] | Wait as for any refusal, and are marked if that goes on |
//! | Up to [`SENDER_TIMEOUT`] | The same if it has shown credentials. Otherwise it may be a stranger, and they wait for one retry |
//! | Longer | Do not wait, as the sender would have given this attempt up anyway |

use std::ops::Range;
use std::time::Duration;

use etg_core::SenderFact;
use etg_log::Appender;
use etg_senders::SENDER_TIMEOUT_MILLIS;
use tokio::time::Instant;

use crate::connections::Connection;
use crate::evidence::Evidence;
use crate::pool::STALL_MIN;

const SENDER_TIMEOUT: Duration = Duration::from_millis(SENDER_TIMEOUT_MILLIS);
/// No sender gives a request up sooner. One that is cancelled within this time after a pause was sent before its end.
const TIMEOUT_MIN: Duration = Duration::from_secs(1);

/// A body that is being read. It is judged when this is dropped, as the request's handler may be dropped with its connection.
pub struct Uploading<'a> {
    appender: &'a Appender,
    evidence: &'a Evidence,
    connection: &'a Connection,
    has_credentials: bool,
    has_spans: bool,
    pub began_at: Instant,
    fed_at: Option<Instant>,
    /// Whether the pool has evicted it.
    pub is_evicted: bool,
    /// Whether it has come whole, or was refused for another reason.
    pub is_settled: bool,
    /// The length that its request has announced, which a retry announces again.
    pub announced_bytes: Option<u64>,
}

impl<'a> Uploading<'a> {
    pub fn new(
        appender: &'a Appender,
        evidence: &'a Evidence,
        connection: &'a Connection,
        has_credentials: bool,
    ) -> Self {
        let (began_at, (fed_at, is_evicted, is_settled, announced_bytes)) =
            (Instant::now(), Default::default());
        Self {
            appender,
            evidence,
            connection,
            has_credentials,
            has_spans: true,
            began_at,
            fed_at,
            is_evicted,
            is_settled,
            announced_bytes,
        }
    }

    /// The same upload, if it has no spans, so that no trace waits for it.
    pub fn without_spans(mut self) -> Self {
        self.has_spans = false;
        self
    }

    /// Records that `bytes` of the body have arrived.
    pub fn record_received(&mut self, bytes: usize) {
        self.fed_at = Some(Instant::now());
        self.connection.record_received(bytes);
    }
}

/// Whether an upload that lasted `during` this time, and had its last bytes at `fed_at`, was cancelled because of the time in which
/// the receiver was `slow`. One that has waited in its socket begins only after that time.
fn was_held_up(during: Range<Instant>, fed_at: Instant, slow: Range<Instant>) -> bool {
    let excused = slow.end.saturating_duration_since(slow.start.max(fed_at));
    during.start <= slow.end + STALL_MIN
        && (during.end - fed_at).saturating_sub(excused) <= STALL_MIN
}

impl Drop for Uploading<'_> {
    fn drop(&mut self) {
        if self.is_settled || !self.has_spans {
            return;
        }
        let fed_at = self.fed_at.unwrap_or(self.began_at);
        if !(self.is_evicted || self.connection.is_given_up()) {
            let (slow, during) = (self.appender.last_slow_time(), self.began_at..Instant::now());
            let has_hung = self.appender.resumed_at().is_some_and(|it| it.elapsed() < TIMEOUT_MIN);
            if !slow.is_some_and(|slow| was_held_up(during, fed_at, slow)) {
                self.evidence.on_cut_off(&self.connection.trail, self.began_at);
                // One that has long stood still was given up in a silence, which has a wait of its own.
                let (lasted, trail) = (self.began_at.elapsed(), &self.connection.trail);
                if lasted >= TIMEOUT_MIN
                    && fed_at.elapsed() < SENDER_TIMEOUT
                    && trail.is_from_forwarder()
                {
                    let millis = lasted.as_millis() as u32;
                    self.evidence.note_of_forwarder(trail, |it| SenderFact::CutShort(it, millis));
                }
            } else if !has_hung {
                self.appender.count_refusal_of(self.announced_bytes);
            }
            return;
        }
        let has_timed_out = fed_at.elapsed() > SENDER_TIMEOUT;
        if self.has_credentials && !has_timed_out {
            self.appender.count_broken_off(self.announced_bytes);
        } else if self.connection.is_broken_off()
            || self.fed_at.is_some_and(|it| it.elapsed() <= STALL_MIN)
        {
            self.appender.count_refusal_of(self.announced_bytes);
        } else if !has_timed_out {
            self.appender.await_retry();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancelled_upload_counts_only_if_the_receiver_was_slow_and_its_sender_was_not() {
        let start = Instant::now();
        let at = |seconds: f64| start + Duration::from_secs_f64(seconds);
        let judge =
            |began, fed, ended| was_held_up(at(began)..at(ended), at(fed), at(10.0)..at(14.0));
        assert!(judge(14.1, 14.1, 14.1), "it has waited in its socket");
        assert!(judge(9.0, 9.9, 14.0), "it has waited for HTTP/2's window");
        assert!(judge(11.0, 15.9, 16.0), "it was held up, and then ran out of time");
        assert!(!judge(1.0, 2.0, 14.0), "its sender had stalled before");
        assert!(!judge(11.0, 13.0, 16.0), "its sender has stalled since");
        assert!(!judge(15.0, 19.9, 20.0), "its sender's own link is slow");
    }
}
