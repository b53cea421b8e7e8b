//! A model of the receiver's detector of lost replies. The real one reads TCP's counters, and there is no TCP here.

use std::sync::Mutex;
use std::time::Duration;

use etg_log::{Appender, Replies};
use tokio::time::{Instant, sleep, sleep_until};

/// A sender whose request gets no acknowledgement is first seen to repeat it after this long.
const FIRST_REPEAT: Duration = Duration::from_millis(400);
/// By now it has done so often enough for the replies to count as lost.
const LAST_REPEAT: Duration = Duration::from_millis(1_400);
/// Without any further sign, they count as lost for this long.
const REMEMBERED: Duration = Duration::from_secs(300);

pub struct Detector {
    appender: Appender,
    /// Its verdict, and when it last had a reason for that.
    verdict: Mutex<(Replies, Instant)>,
}

impl Detector {
    pub fn new(appender: Appender) -> Self {
        Self { appender, verdict: Mutex::new((Replies::Arriving, Instant::now())) }
    }

    /// Some sender has got a packet from the receiver.
    pub fn note_heard(&self) {
        self.set(Replies::Arriving);
    }

    /// Follows a request that has just come in, for as long as `are_lost` says that replies do not get out.
    pub async fn follow_unheard(&self, are_lost: impl Fn() -> bool) {
        let since = Instant::now();
        sleep(FIRST_REPEAT).await;
        if are_lost() && self.verdict.lock().unwrap().0 == Replies::Arriving {
            self.set(Replies::InDoubt { since });
        }
        sleep_until(since + LAST_REPEAT).await;
        if !are_lost() {
            return self.note_heard();
        }
        let verdict = self.set(Replies::Lost);
        sleep(REMEMBERED).await;
        if *self.verdict.lock().unwrap() == verdict {
            self.set(Replies::Arriving);
        }
    }

    fn set(&self, replies: Replies) -> (Replies, Instant) {
        self.appender.set_replies(replies);
        let verdict = (replies, Instant::now());
        *self.verdict.lock().unwrap() = verdict;
        verdict
    }
}
