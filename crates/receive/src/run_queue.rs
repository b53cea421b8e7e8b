//! Has traces wait for the requests that are held up by the work of other connections.
//!
//! A receiver has one thread. If thousands of connections each need a little of it, as for a TLS handshake, a request waits
//! for all of them at each of its steps. Reports are written by the main task, which does not queue, so they would show none
//! of that. An empty task is therefore sent through the queue again and again.
//!
//! A pause of the process, or one long task, does not count here. Reports show those by being late themselves.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

/// A wait is noted this often while it lasts, so that every report has it. A shorter one is not noted.
const INTERVAL: Duration = Duration::from_millis(100);
/// About how often a request on a new connection goes through the queue until it is in the log.
const TURNS_PER_REQUEST: u32 = 4;

/// Keeps telling `note` how long a request is held up, while the queue is long. It must run in the main task.
pub async fn watch(note: impl Fn(Duration)) -> Infallible {
    loop {
        let (queued_at, mut task, mut is_held_up) = (Instant::now(), tokio::spawn(async {}), false);
        while timeout(INTERVAL, &mut task).await.is_err() {
            is_held_up = true;
            note(queued_at.elapsed() * TURNS_PER_REQUEST);
        }
        if !is_held_up {
            sleep(INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    /// The longest wait that is noted beside so many `tasks`, which take 1 s in all.
    async fn noted_beside(tasks: u32) -> Duration {
        let longest = Cell::new(Duration::ZERO);
        let work =
            |_| tokio::spawn(async move { std::thread::sleep(Duration::from_secs(1) / tasks) });
        let work = join_all((0..tasks).map(work));
        tokio::select! {
            biased;
            never = watch(|waited| longest.set(waited.max(longest.get()))) => match never {},
            _ = work => longest.get(),
        }
    }

    #[tokio::test]
    async fn many_short_tasks_hold_requests_up_and_one_long_task_is_left_to_the_reports() {
        assert!(noted_beside(500).await >= Duration::from_secs(2));
        assert_eq!(noted_beside(1).await, Duration::ZERO);
    }
}
