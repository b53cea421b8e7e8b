//! The named parts of a run, with their times and their errors.

use std::fmt;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Error, Result};

/// The stages that have ended. Threads share it, so that stages can overlap.
pub struct Stages {
    began: Instant,
    ended: Mutex<Vec<Stage>>,
}

struct Stage {
    name: &'static str,
    /// Since the run began.
    start: Duration,
    length: Duration,
    error: Option<Error>,
}

impl Stages {
    pub fn new() -> Self {
        Self { began: Instant::now(), ended: Mutex::default() }
    }

    /// Times `work`. If it fails, the error is kept for the report, and the result is `None`.
    pub fn run<T>(&self, name: &'static str, work: impl FnOnce() -> Result<T>) -> Option<T> {
        let start = self.began.elapsed();
        let (value, error) = match work() {
            Ok(value) => (Some(value), None),
            Err(error) => (None, Some(error)),
        };
        let length = self.began.elapsed() - start;
        let verdict = if error.is_some() { "FAILED" } else { "done" };
        println!("stage {verdict} after {} s: {name}", length.as_secs());
        let mut ended = self.ended.lock().unwrap();
        ended.push(Stage { name, start, length, error });
        ended.sort_by_key(|stage| stage.start);
        value
    }

    pub fn failure_count(&self) -> usize {
        self.ended.lock().unwrap().iter().filter(|stage| stage.error.is_some()).count()
    }
}

impl fmt::Display for Stages {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ended = self.ended.lock().unwrap();
        writeln!(f, " start  length  stage")?;
        for Stage { name, start, length, .. } in ended.iter() {
            writeln!(f, "{:4} s  {:4} s  {name}", start.as_secs(), length.as_secs())?;
        }
        writeln!(f, "        {:4} s  in all", self.began.elapsed().as_secs())?;
        for Stage { name, error, .. } in ended.iter() {
            error.iter().try_for_each(|error| writeln!(f, "\nFAILED stage {name}: {error:#}"))?;
        }
        Ok(())
    }
}
