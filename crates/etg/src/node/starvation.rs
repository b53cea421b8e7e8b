//! Measures how much of its time this process is kept from running, whatever work it has.
//!
//! A thread that only sleeps notes how late it wakes. That shows the time in which the whole process is *stopped*. It does not show a
//! busy machine, as schedulers run such a thread first. There, the kernel says how long the threads were *queued* for a processor,
//! and how much time the hypervisor has stolen from the machine.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use etg_rpc::{Standing, Starvation};

use super::boot_time;

/// A CPU quota stops a process for a part of every 100 ms.
const NAP: Duration = Duration::from_millis(20);
/// The kernel's figures are read this often.
const READING_INTERVAL: Duration = Duration::from_millis(500);
/// The time constants of the two averages. Neighbours are often busy for a moment.
const STOPS_AVERAGED_OVER: Duration = Duration::from_secs(1);
const QUEUES_AVERAGED_OVER: Duration = Duration::from_secs(3);
/// A longer pause counts as one of this length, so that a single one is no starvation.
const PAUSE_MAX: Duration = Duration::from_millis(200);

/// Has `standing` know this process's starvation from now on.
pub fn measure(standing: &Standing) -> io::Result<()> {
    let machine = boot_time::now().boot;
    let latest = Arc::new(Mutex::new(Starvation { machine, ..Starvation::default() }));
    let shared = latest.clone();
    standing.measure_with(move || *shared.lock().unwrap());
    let watch = move || {
        let (mut stopped, mut queued, mut earlier) =
            (Share::default(), Share::default(), Reading::now());
        loop {
            let began = Instant::now();
            thread::sleep(NAP);
            stopped.add_nap(began.elapsed());
            if earlier.at.elapsed() >= READING_INTERVAL {
                let later = Reading::now();
                let kept =
                    (1.0 - later.queued_since(&earlier)) * (1.0 - later.stolen_since(&earlier));
                queued.add(1.0 - kept, READING_INTERVAL.div_duration_f64(QUEUES_AVERAGED_OVER));
                earlier = later;
            }
            let (stopped_percent, queued_percent) = (stopped.percent(), queued.percent());
            *latest.lock().unwrap() = Starvation { stopped_percent, queued_percent, machine };
        }
    };
    thread::Builder::new().name("starvation".into()).spawn(watch).map(drop)
}

/// An exponential moving average of the share of time that is lost.
#[derive(Default)]
struct Share(f64);

impl Share {
    /// Takes in the `share` of a period that has lasted so many `time_constants`.
    fn add(&mut self, share: f64, time_constants: f64) {
        self.0 = share + (self.0 - share) * (-time_constants).exp();
    }

    fn add_nap(&mut self, took: Duration) {
        let late = took.saturating_sub(NAP).div_duration_f64(took.max(NAP));
        self.add(late, took.min(PAUSE_MAX).div_duration_f64(STOPS_AVERAGED_OVER));
    }

    fn percent(&self) -> u8 {
        (self.0 * 100.0) as u8
    }
}

/// For how many nanoseconds each thread has run, and waited to run. A system without `/proc` tells of no thread.
struct Reading {
    at: Instant,
    threads: BTreeMap<OsString, [u64; 2]>,
    /// For how many hundredths of a second the machine's processors have worked, and how many were stolen from them.
    machine: [u64; 2],
}

impl Reading {
    fn now() -> Self {
        let times = |thread: fs::DirEntry| {
            let text = fs::read_to_string(thread.path().join("schedstat")).ok()?;
            let mut numbers = text.split(' ').map_while(|it| it.parse().ok());
            Some((thread.file_name(), [numbers.next()?, numbers.next()?]))
        };
        let machine = machine_times(&fs::read_to_string("/proc/stat").unwrap_or_default())
            .unwrap_or_default();
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        Self { threads: threads.filter_map(times).collect(), machine, at: Instant::now() }
    }

    /// The share that was stolen of the time that the machine has wanted since `earlier`. An idle one counts as wanting one processor.
    fn stolen_since(&self, earlier: &Self) -> f64 {
        let [worked, stolen] =
            [0, 1].map(|it| self.machine[it].saturating_sub(earlier.machine[it]) as f64 / 1e2);
        stolen / (worked + stolen).max((self.at - earlier.at).as_secs_f64())
    }

    /// The share of the time since `earlier` in which threads have waited while none ran. Threads that wait for each other are busy,
    /// and not starved.
    fn queued_since(&self, earlier: &Self) -> f64 {
        let [ran, waited] = [0, 1].map(|kind| {
            let both =
                self.threads.iter().filter_map(|(id, now)| Some((now, earlier.threads.get(id)?)));
            let nanos = both.map(|(now, then)| now[kind].saturating_sub(then[kind])).sum();
            Duration::from_nanos(nanos).div_duration_f64(self.at - earlier.at)
        });
        waited.min(1.0 - ran).max(0.0)
    }
}

fn machine_times(stat: &str) -> Option<[u64; 2]> {
    let times =
        Vec::<u64>::from_iter(stat.split_whitespace().skip(1).map_while(|it| it.parse().ok()));
    let [user, nice, system, _idle, _iowait, irq, softirq, steal] = *times.first_chunk()?;
    Some([user + nice + system + irq + softirq, steal])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stopped_percent(naps_millis: &[u64]) -> u8 {
        let mut share = Share::default();
        naps_millis.iter().for_each(|&it| share.add_nap(Duration::from_millis(it)));
        share.percent()
    }

    #[test]
    fn a_second_of_short_stops_is_starvation_and_one_long_pause_is_not() {
        assert_eq!(stopped_percent(&[100; 10]), 50);
        assert_eq!(stopped_percent(&[20, 60_000]), 18);
        assert_eq!(stopped_percent(&[21; 500]), 4);
    }

    #[test]
    fn stolen_time_is_compared_with_the_time_that_was_wanted() {
        let stolen = |stat| {
            let earlier = Reading { at: Instant::now(), threads: BTreeMap::new(), machine: [0, 0] };
            let (at, machine) = (earlier.at + Duration::from_secs(1), machine_times(stat).unwrap());
            Reading { at, threads: BTreeMap::new(), machine }.stolen_since(&earlier)
        };
        assert_eq!(stolen("cpu  60 0 30 400 0 0 10 300 0 0\ncpu0 1 2 3"), 0.75);
        assert_eq!(stolen("cpu  1 0 0 797 0 0 0 2 0 0"), 0.02);
    }

    #[test]
    fn threads_that_wait_only_for_each_other_are_not_starved() {
        let queued = |ran_millis: u64, waited_millis: u64| {
            let threads = |times| BTreeMap::from(["1", "2"].map(|id| (id.into(), times)));
            let earlier = Reading { at: Instant::now(), threads: threads([0, 0]), machine: [0, 0] };
            let threads = threads([ran_millis, waited_millis].map(|it| it * 1_000_000));
            Reading { at: earlier.at + Duration::from_secs(1), threads, ..earlier }
                .queued_since(&earlier)
        };
        assert_eq!([queued(500, 500), queued(125, 875), queued(0, 125)], [0.0, 0.75, 0.25]);
    }
}
