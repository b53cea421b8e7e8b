//! Further threads, which decompress and index requests for the one that serves the connections.
//!
//! That work is two thirds of a receiver's, or more with large requests. A request goes to a worker only if one is idle, and is
//! otherwise validated on the main thread. So there is no queue, and an overload shows on the main thread, where `run_queue` and
//! `sender_queues` look for it.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::validate::Validator;

/// A body of this size would keep the main thread from its connections for over a millisecond.
const LARGE_BYTES_MIN: usize = 128 << 10;
/// A smaller one costs a tenth more on a worker. So it goes there only while validating those takes this share of a thread.
const BUSY_SHARE_MIN: f64 = 0.4;
const PERIOD: Duration = Duration::from_millis(100);
/// Handing over a body below this size would save the main thread nothing.
const BYTES_MIN: usize = 4 << 10;

type Job = Box<dyn FnOnce(&mut Validator) + Send>;

pub struct Workers {
    idle: Arc<Mutex<Vec<mpsc::Sender<Job>>>>,
    load: Mutex<Load>,
}

/// A thread that is set aside for one job.
pub struct Worker {
    jobs: mpsc::Sender<Job>,
    idle: Arc<Mutex<Vec<mpsc::Sender<Job>>>>,
}

/// How long validating small requests has taken since the period began, and whether the period before was busy.
struct Load {
    since: Instant,
    spent: Duration,
    is_busy: bool,
}

impl Workers {
    /// Starts a thread for each of the `validators`, as far as the system allows.
    pub fn start(validators: impl Iterator<Item = Validator>) -> Self {
        let start = |mut validator: Validator| {
            let (jobs, queued) = mpsc::channel::<Job>();
            let work = move || queued.into_iter().for_each(|job| job(&mut validator));
            thread::Builder::new().name("validate".into()).spawn(work).ok().map(|_| jobs)
        };
        let load = Load { since: Instant::now(), spent: Duration::ZERO, is_busy: false };
        Self {
            idle: Arc::new(Mutex::new(validators.filter_map(start).collect())),
            load: Mutex::new(load),
        }
    }

    /// An idle worker, if there is one and a body of so many `bytes` is worth it.
    pub fn take(&self, bytes: usize) -> Option<Worker> {
        let bytes_min = if self.load.lock().unwrap().is_busy { BYTES_MIN } else { LARGE_BYTES_MIN };
        let jobs = self.idle.lock().unwrap().pop_if(|_| bytes >= bytes_min)?;
        Some(Worker { jobs, idle: self.idle.clone() })
    }

    /// Some thread has worked for this `time` on a body of so many `bytes`. The wait for a worker must not count, or handing
    /// requests over would itself keep the load high.
    pub fn on_validated(&self, bytes: usize, time: Duration) {
        let (mut load, now) = (self.load.lock().unwrap(), Instant::now());
        load.spent += time * u32::from(bytes < LARGE_BYTES_MIN);
        if now - load.since >= PERIOD {
            let is_busy = load.spent >= (now - load.since).mul_f64(BUSY_SHARE_MIN);
            *load = Load { since: now, spent: Duration::ZERO, is_busy };
        }
    }
}

impl Worker {
    /// Begins `work`, after which the worker is idle again.
    pub fn run<T: Send + 'static>(
        self,
        work: impl FnOnce(&mut Validator) -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (done, outcome) = oneshot::channel();
        _ = self.jobs.clone().send(Box::new(move |validator| {
            let outcome = work(validator);
            self.idle.lock().unwrap().push(self.jobs);
            _ = done.send(outcome);
        }));
        outcome
    }
}

#[cfg(test)]
mod tests {
    use etg_span::{Rules, Secret};

    use super::*;

    #[tokio::test]
    async fn a_worker_takes_one_request_at_a_time_and_a_small_one_only_under_load() {
        let workers =
            Workers::start([Validator::new(Secret::NONE, Rules::new(&[]).into(), 0)].into_iter());
        assert!(workers.take(BYTES_MIN).is_none());
        let worker = workers.take(LARGE_BYTES_MIN).unwrap();
        assert!(workers.take(LARGE_BYTES_MIN).is_none());
        assert_ne!(worker.run(|_| thread::current().id()).await.unwrap(), thread::current().id());
        tokio::time::sleep(PERIOD).await;
        workers.on_validated(LARGE_BYTES_MIN, Duration::from_secs(3600));
        assert!(workers.take(BYTES_MIN).is_none());
        tokio::time::sleep(PERIOD).await;
        workers.on_validated(BYTES_MIN, Duration::from_secs(3600));
        assert!(workers.take(BYTES_MIN).is_some());
    }
}
