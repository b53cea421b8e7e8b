//! Lets a busy receiver take its requests in batches.
//!
//! Left to itself, the thread goes to sleep after nearly every request and is woken for the next. With thousands
//! of small requests a second, that costs a fifth as much as the requests do. So a busy thread that runs out of
//! work sleeps for a fixed time in which nothing can wake it, and then finds several requests waiting.

use std::cell::Cell;
use std::time::{Duration, Instant};

const NAP: Duration = Duration::from_millis(1);
/// A receiver is busy if it has had so many requests in the last period.
const BUSY_REQUESTS_MIN: u32 = 50;
const PERIOD: Duration = Duration::from_millis(50);

thread_local! {
    static REQUESTS: Cell<u32> = const { Cell::new(0) };
    /// When the count of requests was begun, and whether the period before that was busy.
    static LAST_PERIOD: Cell<Option<(Instant, bool)>> = const { Cell::new(None) };
}

pub(crate) fn count_request() {
    REQUESTS.set(REQUESTS.get().saturating_add(1));
}

/// For the `on_thread_park` of the single-threaded runtime on which a receiver runs.
pub fn nap_if_busy() {
    let now = Instant::now();
    let (mut since, mut is_busy) = LAST_PERIOD.get().unwrap_or((now, false));
    if now - since >= PERIOD {
        is_busy = PERIOD * REQUESTS.take() >= (now - since) * BUSY_REQUESTS_MIN;
        since = now;
    }
    LAST_PERIOD.set(Some((since, is_busy)));
    if is_busy {
        std::thread::sleep(NAP);
    }
}
