//! Runs each test in a process of its own, the longest first.
//!
//! The product has timers: a receiver that does not run for half a second has stalled, and a slow node is
//! replaced. So a test with real processes can fail on an overloaded machine, and it starts only when the
//! cores that it has declared are free. Most such tests mostly sleep, and declare a fraction of a core.
//! The simulation has no real clock. Its tests run at the lowest priority, and so fill every gap without
//! delaying the others.

use std::cmp::Reverse;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::process::{self, Command, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_harness::{Exit, FETCH_NETWORK_VARIABLE, Process};
use tempfile::NamedTempFile;

use crate::catalog::Test;
use crate::cores;
use crate::costs::{Cost, Costs, Queue};
use crate::stages::Stages;
use crate::totals::{Scope, TestResult, Totals};
use crate::{known_failures, queue};

/// The words before a command that is to have a loopback interface, and so every port, to itself.
const OWN_NETWORK: &[&str] = &[
    "unshare",
    "--net",
    "sh",
    "-c",
    r#"PATH=$PATH:/usr/sbin:/sbin ip link set lo up && exec "$@""#,
    "sh",
];

/// The words before a command that is to yield the CPU to every other process. Linux treats a core that
/// runs only such commands as idle, so a process that wakes up does not wait for the end of their time slice.
const LOWEST_PRIORITY: &[&str] =
    if cfg!(target_os = "linux") { &["chrt", "--idle", "0"] } else { &["nice", "-n", "19"] };

/// A test with reserved cores that runs for this long hangs. Tests give up their own waits much sooner.
const TIME_LIMIT: Duration = Duration::from_secs(20 * 60);

pub struct Runner {
    /// The longest first, so that none of those is left to run alone at the end.
    tests: Vec<(Test, Cost)>,
    /// Making a network namespace takes root on Linux.
    can_isolate: bool,
    totals: Mutex<Totals>,
}

impl Runner {
    pub fn new(tests: Vec<Test>, scope: Scope) -> Result<Self> {
        let totals = Mutex::new(Totals::new(known_failures::read()?, scope));
        let costs = Costs::read()?;
        let with_cost = |test: Test| {
            let cost = costs.of(&test.full_name);
            (test, cost)
        };
        let mut tests = Vec::from_iter(tests.into_iter().map(with_cost));
        tests.sort_by_key(|(_, cost)| Reverse(cost.seconds));
        let can_isolate = etg_harness::run(&mut wrapped(OWN_NETWORK, "true".as_ref())).is_ok();
        Ok(Self { tests, can_isolate, totals })
    }

    /// Runs every test. Those with real processes start once `await_tools` has returned.
    pub fn run_all(self, stages: &Stages, await_tools: impl FnOnce()) -> Totals {
        let network = if self.can_isolate { "a network namespace each" } else { "one network" };
        println!("running {} tests on {} cores, with {network}", self.tests.len(), cores::count());
        let run_stage = |name, queue| {
            let tests = self.tests.iter().filter(|(_, cost)| cost.queue == queue);
            let jobs = tests.map(|job @ (_, cost)| (cost.cores, job));
            stages.run(name, || {
                queue::run(cores::count() as f64, jobs, |(test, cost)| self.run_one(test, cost));
                Ok(())
            });
        };
        thread::scope(|threads| {
            threads.spawn(|| run_stage("tests on idle cores", Queue::Idle));
            await_tools();
            run_stage("tests on reserved cores", Queue::Timed);
        });
        self.totals.into_inner().unwrap()
    }

    /// Runs `test`, records its result, and prints a line about it.
    fn run_one(&self, test: &Test, cost: &Cost) {
        let started = Instant::now();
        let (exit, output) =
            self.execute(test, cost).unwrap_or_else(|error| (None, format!("{error:#}")));
        let seconds = started.elapsed().as_secs_f64();
        let cores = exit.map_or(0.0, |exit| exit.cpu.as_secs_f64() / seconds);
        let has_succeeded = exit.is_some_and(|exit| exit.status.success());
        let result = TestResult::new(&test.name, &test.full_name, has_succeeded, output);

        let mut totals = self.totals.lock().unwrap();
        let description = totals.record(result);
        let (ended, all) = (totals.result_count(), self.tests.len());
        println!("{ended:4}/{all} {seconds:6.1} s {cores:5.2} cores  {description}");
    }

    /// How the test's process has ended, unless it had to be killed, and what it has printed.
    fn execute(&self, test: &Test, cost: &Cost) -> Result<(Option<Exit>, String)> {
        let (wrapper, time_limit) = match (cost.queue, self.can_isolate) {
            (Queue::Idle, _) => (LOWEST_PRIORITY, Duration::MAX),
            (Queue::Timed, true) => (OWN_NETWORK, TIME_LIMIT),
            (Queue::Timed, false) => (&[][..], TIME_LIMIT),
        };
        let mut command = wrapped(wrapper, test.executable.as_ref());
        if wrapper == OWN_NETWORK {
            command.env(FETCH_NETWORK_VARIABLE, format!("/proc/{}/ns/net", process::id()));
        }
        if cost.queue == Queue::Idle {
            // Each thread holds a whole simulated cluster in memory.
            command.env("RAYON_NUM_THREADS", cost.cores.ceil().to_string());
        }
        command.args(["--exact", &test.name, "--color=never"]);
        command.current_dir(&test.folder).env("CARGO_MANIFEST_DIR", &test.folder);
        // A pipe would stay open for as long as any process that the test has left behind.
        let log = NamedTempFile::with_prefix("etg-test-")?;
        let writer = File::options().append(true).open(&log)?;
        command.stdin(Stdio::null()).stdout(writer.try_clone()?).stderr(writer);

        let exit = Process::spawn("a test", &mut command)?.wait_for_exit(time_limit)?;
        let mut output = String::from_utf8_lossy(&fs::read(&log)?).into_owned();
        match exit {
            None => output += &format!("The test was killed after {time_limit:?}.\n"),
            Some(exit) if exit.status.code().is_none() => output += &format!("{}\n", exit.status),
            Some(_) => {}
        }
        Ok((exit, output))
    }
}

fn wrapped(wrapper: &[&str], program: &OsStr) -> Command {
    let mut words = wrapper.iter().map(OsStr::new).chain([program]);
    let mut command = Command::new(words.next().expect("the program is among the words"));
    command.args(words);
    command
}
