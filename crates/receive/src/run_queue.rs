//! Has traces wait for the requests that are held up by the work of other connections.
//!
//! A receiver has one thread. If thousands of connections each need a little of it, as for a TLS handshake, a request waits
//! for all of them at each of its steps. Reports are written by the main task, which does not queue, so they would show none
//! of that. An empty task is therefore sent through the queue again and again. A small request takes a few such turns. A large one
//! takes one for each piece that is read, so the oldest upload counts too, for as long as the queue has been long.
//!
//! A pause of the process, or one long task, counts here only as the time that an upload has waited. Reports show those by being late themselves.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

/// How often a short queue is looked at.
const INTERVAL: Duration = Duration::from_millis(100);
/// A wait is noted this often while it lasts. A shorter one is not noted.
const TURN_MIN: Duration = Duration::from_millis(30);
/// The queue counts as long throughout if it is found so again within this time.
const LULL_MAX: Duration = Duration::from_secs(1);
/// About how often a small request on a new connection goes through the queue until it is in the log.
const TURNS_PER_REQUEST: u32 = 4;

/// How many of the uploads that are under way began at each time.
#[derive(Default)]
pub struct Uploads(Mutex<BTreeMap<Instant, usize>>);

/// Counts among the [`Uploads`] until it is dropped.
pub struct Upload<'a>(&'a Uploads, Instant);

impl Uploads {
    pub fn begin(&self) -> Upload<'_> {
        let now = Instant::now();
        *self.0.lock().unwrap().entry(now).or_default() += 1;
        Upload(self, now)
    }

    fn oldest(&self) -> Option<Instant> {
        self.0.lock().unwrap().keys().next().copied()
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.0.lock().unwrap();
        if let Some(count @ 2..) = counts.remove(&self.1) {
            counts.insert(self.1, count - 1);
        }
    }
}

/// Keeps telling `note` how long a request is held up, while the queue is long. It must run in the main task.
pub async fn watch(uploads: &Uploads, note: impl Fn(Duration)) -> Infallible {
    // Since when the queue has been long, and when it last was.
    let mut long: Option<(Instant, Instant)> = None;
    loop {
        let (queued_at, mut task) = (Instant::now(), tokio::spawn(async {}));
        let mut upload_wait = || {
            let since = long.filter(|it| queued_at < it.1 + LULL_MAX).map_or(queued_at, |it| it.0);
            long = Some((since, Instant::now()));
            uploads.oldest().map(|began| began.max(since).elapsed()).unwrap_or_default()
        };
        while timeout(TURN_MIN, &mut task).await.is_err() {
            note(upload_wait().max(queued_at.elapsed() * TURNS_PER_REQUEST));
        }
        // The main task gets no turn in between if the queue has only a few dozen tasks, however slow they are.
        match queued_at.elapsed() >= TURN_MIN {
            true => note(upload_wait()),
            false => sleep(INTERVAL).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    /// The longest wait that is noted beside so many `tasks`, which take 3 s in all in so many `turns` each.
    async fn noted_beside(tasks: u32, turns: u32, uploads: &Uploads) -> Duration {
        let work = move || async move {
            for _ in 0..turns {
                std::thread::sleep(Duration::from_secs(3) / tasks / turns);
                // This puts it at the end of the queue.
                tokio::spawn(async {}).await.unwrap();
            }
        };
        let (longest, work) =
            (Cell::new(Duration::ZERO), join_all((0..tasks).map(|_| tokio::spawn(work()))));
        tokio::select! {
            biased;
            never = watch(uploads, |waited| longest.set(waited.max(longest.get()))) => match never {},
            _ = work => longest.get(),
        }
    }

    #[tokio::test]
    async fn many_short_tasks_hold_requests_up_and_one_long_task_is_left_to_the_reports() {
        let uploads = Uploads::default();
        assert!(noted_beside(500, 1, &uploads).await >= Duration::from_secs(6));
        assert_eq!(noted_beside(1, 1, &uploads).await, Duration::ZERO);
    }

    #[tokio::test]
    async fn an_upload_that_takes_many_turns_is_held_up_for_all_of_them() {
        let uploads = Uploads::default();
        let _upload = uploads.begin();
        assert!(noted_beside(300, 15, &uploads).await >= Duration::from_secs(2));
        assert!(noted_beside(20, 15, &uploads).await >= Duration::from_secs(1));
    }

    /// A request of 4 MB in gRPC takes about 200 turns.
    #[tokio::test(start_paused = true)]
    async fn so_is_one_that_takes_hundreds_of_short_turns() {
        let (uploads, longest) = (Uploads::default(), Cell::new(Duration::ZERO));
        let _upload = uploads.begin();
        let work = tokio::spawn(async {
            for _ in 0..200 {
                tokio::time::advance(Duration::from_millis(10)).await;
            }
        });
        tokio::select! {
            biased;
            never = watch(&uploads, |waited| longest.set(waited.max(longest.get()))) => match never {},
            _ = work => assert!(longest.get() >= Duration::from_secs(1), "the upload was held up unseen"),
        }
    }
}
