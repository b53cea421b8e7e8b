//! The clocks of the assemblers' machines. A plan has the time of its last cut on one of them, which tells its age.

use std::collections::BTreeMap;
use std::sync::Mutex;

use etg_stream::BootTime;
use tokio::time::Instant;

/// A clock showed no more than the first of these at the second.
#[derive(Clone, Copy)]
struct Reading(BootTime, Instant);

impl Reading {
    fn now(self) -> BootTime {
        self.0.plus(self.1.elapsed().as_millis() as u64)
    }
}

pub struct Clocks {
    own: Reading,
    /// By the assemblers' numbers.
    others: Mutex<BTreeMap<usize, Reading>>,
}

impl Clocks {
    /// It is `now` on this machine.
    pub fn new(now: BootTime) -> Self {
        Self { own: Reading(now, Instant::now()), others: Mutex::default() }
    }

    pub fn own(&self) -> BootTime {
        self.own.now()
    }

    /// The most that each of the others can show by now.
    pub fn others(&self) -> Vec<BootTime> {
        self.others.lock().unwrap().values().map(|it| it.now()).collect()
    }

    /// The assembler `node` was `asked_at` this instant, and has answered with that `time`.
    pub fn hear(&self, node: usize, time: BootTime, asked_at: Instant) {
        self.others.lock().unwrap().insert(node, Reading(time, asked_at));
    }
}
