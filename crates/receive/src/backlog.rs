//! Has traces wait for the senders whose new connections are kept in the kernel's backlog.
//!
//! Nothing shows whose a connection is until it has a place and is read, and by then its traces could be out. So every
//! connection that waits for a place counts as a sender's request that waits for the log: the receiver confirms no time
//! after its opening. The backlog is a queue, so it is enough to look at the connection whose turn it is.
//!
//! | If | Traces |
//! |---|---|
//! | A connection waits for a place | Wait as long, and as for a stall from 0.5 s on |
//! | It has waited for [`WAIT_MAX`], or the backlog is full | Wait as for a refusal, and are marked if that goes on |
//!
//! Strangers can cause either. But a connection that has sent nothing uses up its [grace](GRACE)
//! while it waits, so a flood of those keeps nobody waiting for longer than that. Only Linux tells any of this.
//!
//! Strangers that have sent something must be given time to answer, and at [`GRACE`] each, a full backlog of them takes 15 s to pass through 66
//! places. So once the wait counts as a refusal, their grace shrinks with it, until next to none is left at [`WAIT_BOUND`]. The wait settles
//! in between: beside 3,800 strangers at about 4 s, with 70 ms for each. A sender that needs longer is closed with them, and traces wait for its retry.

use std::os::fd::AsRawFd;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, timeout};

use crate::connections::{GRACE, Place};
use crate::receiver::Receiver;
use crate::tcp;

/// A sender that has waited this long may soon give up.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// Half of a sender's usual timeout.
const WAIT_BOUND: Duration = Duration::from_secs(5);
/// A nearby sender can still answer in this time.
const GRACE_MIN: Duration = Duration::from_millis(10);
/// A wait is noted this often while it lasts, so that every report has it.
const NOTE_INTERVAL: Duration = Duration::from_millis(125);

/// The grace of the strangers in a flood, for whose places a connection has `waited` so long.
fn grace_after(waited: Duration) -> Duration {
    let share = WAIT_BOUND.saturating_sub(waited).div_duration_f32(WAIT_BOUND - WAIT_MAX);
    GRACE.mul_f32(share).clamp(GRACE_MIN, GRACE)
}

/// The connections that wait at one listener.
pub struct Backlog<'a> {
    listener: &'a TcpListener,
    receiver: &'a Receiver,
    /// When a connection last had to wait for a place.
    short_at: Option<Instant>,
}

impl<'a> Backlog<'a> {
    pub fn new(listener: &'a TcpListener, receiver: &'a Receiver) -> Self {
        Self { listener, receiver, short_at: None }
    }

    /// Waits for a place for `socket`, which the listener has just accepted.
    pub async fn admit(&mut self, socket: &TcpStream) -> Place {
        let Receiver { connections, appender, metrics, .. } = self.receiver;
        // Only accepting shortens the backlog, so this misses no time in which the kernel has turned connections away.
        if tcp::was_backlog_full(self.listener.as_raw_fd()) {
            appender.count_refusal();
        }
        let (now, age) = (Instant::now(), tcp::age(socket.as_raw_fd()));
        let opened_at = now.checked_sub(age).unwrap_or(now);
        let grace = || grace_after(opened_at.elapsed());
        let mut admission =
            pin!(connections.admit_by(grace, |count| metrics.evicted_connections(count)));
        let mut place = admission.as_mut().now_or_never();
        let place = loop {
            if let Some(place) = place {
                break place;
            }
            // Strangers cannot upload, so those behind these are likely to be senders too.
            if connections.is_full_of_uploads() {
                appender.count_refusal();
            }
            self.note_wait(opened_at);
            place = timeout(NOTE_INTERVAL, &mut admission).await.ok();
            self.short_at = Some(Instant::now());
        };
        // A wait without a lack of places was a pause or a start, which the reports show anyway.
        if self.short_at.is_some_and(|it| it >= opened_at) {
            self.note_wait(opened_at);
            if tcp::is_silent(socket.as_raw_fd()) {
                place.connection.record_silent_since(opened_at);
            }
        }
        place
    }

    fn note_wait(&self, opened_at: Instant) {
        self.receiver.appender.note_unread_wait(opened_at.elapsed());
        if opened_at.elapsed() >= WAIT_MAX {
            self.receiver.appender.count_refusal();
        }
    }
}
