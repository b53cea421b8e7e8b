//! Runs jobs side by side, as many at once as there are cores for.

use std::sync::mpsc;
use std::thread;

/// Calls `work` on each job, and returns when all have ended.
///
/// Each job comes with the cores that it reserves while it runs. The jobs start strictly in order, each as soon as
/// its cores are free, so narrow jobs cannot starve a wide one. A job that is wider than the machine runs alone.
pub fn run<Job: Send>(
    cores: f64,
    jobs: impl IntoIterator<Item = (f64, Job)>,
    work: impl Fn(Job) + Sync,
) {
    let (sender, ended) = mpsc::channel();
    let (mut running, mut reserved) = (0, 0.0);
    thread::scope(|threads| {
        for (needed, job) in jobs {
            while running > 0 && reserved + needed > cores {
                reserved -= ended.recv().expect("this thread holds a sender");
                running -= 1;
            }
            (running, reserved) = (running + 1, reserved + needed);
            let (reservation, work) = (Reservation { cores: needed, ended: sender.clone() }, &work);
            threads.spawn(move || {
                work(job);
                drop(reservation);
            });
        }
    });
}

/// Gives its cores back when it is dropped, so also when its job panics.
struct Reservation {
    cores: f64,
    ended: mpsc::Sender<f64>,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.ended.send(self.cores).expect("the queue outlives its jobs");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;
    use std::time::Duration;

    use super::*;

    #[test]
    fn jobs_never_reserve_more_than_there_is_and_a_wider_one_runs_alone() {
        let (reserved, seen) = (Mutex::new(0.0), Mutex::new(Vec::new()));
        let jobs = [0.5, 1.5, 1.0, 5.0, 0.5, 2.0].repeat(5).into_iter().map(|cores| (cores, cores));
        run(2.0, jobs, |cores| {
            *reserved.lock().unwrap() += cores;
            thread::sleep(Duration::from_millis(5));
            let mut reserved = reserved.lock().unwrap();
            *reserved -= cores;
            seen.lock().unwrap().push((cores, *reserved));
        });
        let seen = seen.into_inner().unwrap();
        assert_eq!(seen.len(), 30);
        assert!(seen.iter().all(|&(own, others)| others == 0.0 || own + others <= 2.0), "{seen:?}");
    }

    #[test]
    fn jobs_that_fit_run_at_once() {
        let started = Mutex::new(0);
        run(2.0, [(0.25, ()); 8], |()| {
            *started.lock().unwrap() += 1;
            assert!(
                etg_harness::wait_until(Duration::from_secs(60), || *started.lock().unwrap() == 8)
            );
        });
    }
}
