//! What a node knows of its own starvation, and whether the leader has excluded it.
//!
//! A node is *starved* while it is kept from running, as by a CPU quota or a noisy neighbour. It still answers probes, but every window
//! waits for it. How long its calls take cannot show that, since it also depends on the work and the caches. So each node measures
//! its own starvation, and the leader [compares](crate::Peers::exclude_outliers) those figures.
//!
//! The exclusion is kept in the node itself, which tells everyone who probes it. So all callers agree, a new leader need not be told,
//! and a restart ends it. An excluded node refuses nothing. It is only asked last, and so still works if no other can.
//!
//! A node without work seems well even if it would starve again, as it stays within its quota. So each exclusion that soon follows
//! another lasts four times as long: 30 s, two minutes, eight, and then ten. That time counts from when it was last found starved.

use std::fmt;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const TERM_MIN: Duration = Duration::from_secs(30);
const TERM_MAX: Duration = Duration::from_secs(600);
const TERM_FACTOR: u32 = 4;
/// An exclusion counts as the first if the last has been over for so long.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

/// How much of its time a node has lately lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Starvation {
    /// The whole process stood still, as when its quota is used up.
    pub stopped_percent: u8,
    /// It had work, and other processes or other guests of the hypervisor had the processors.
    pub queued_percent: u8,
    /// Tells machines apart.
    pub machine: u64,
}

impl Starvation {
    /// The larger of the two, which can be the same time.
    pub fn percent(&self) -> u8 {
        self.stopped_percent.max(self.queued_percent)
    }
}

/// Why a node is excluded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// By this [`Starvation::stopped_percent`].
    Stopped(u8),
    /// By this [`Starvation::queued_percent`].
    Queued(u8),
    /// It keeps falling silent, or its link to the streams stays full.
    Unreliable,
}

impl Reason {
    /// As a metric's label.
    pub fn name(self) -> &'static str {
        match self {
            Self::Stopped(_) => "stopped",
            Self::Queued(_) => "queued",
            Self::Unreliable => "unreliable",
        }
    }
}

/// The rest of a sentence that begins with "it".
impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stopped(percent) => {
                write!(f, "was stopped for {percent}% of the time, probably by a CPU limit")
            }
            Self::Queued(percent) => write!(
                f,
                "waited for a processor for {percent}% of the time, on a busy machine or host"
            ),
            Self::Unreliable => write!(
                f,
                "keeps falling silent or losing the streams, probably due to its network or disk"
            ),
        }
    }
}

/// One node's starvation and exclusion.
#[derive(Default)]
pub struct Standing {
    meter: OnceLock<Box<dyn Fn() -> Starvation + Send + Sync>>,
    last: Mutex<Option<Exclusion>>,
}

#[derive(Clone, Copy)]
struct Exclusion {
    since: Instant,
    until: Instant,
    term: Duration,
    reason: Reason,
}

impl Standing {
    /// From now on, `meter` says how starved the node is. Without one it never is.
    pub fn measure_with(&self, meter: impl Fn() -> Starvation + Send + Sync + 'static) {
        assert!(self.meter.set(Box::new(meter)).is_ok(), "a node has one meter");
    }

    /// How starved the node is now.
    pub fn starvation(&self) -> Starvation {
        self.meter.get().map(|meter| meter()).unwrap_or_default()
    }

    fn in_force(&self) -> Option<Exclusion> {
        self.last.lock().unwrap().filter(|it| Instant::now() < it.until)
    }

    /// For how long the node has been excluded, if it is.
    pub fn excluded_for(&self) -> Option<Duration> {
        self.in_force().map(|it| it.since.elapsed())
    }

    /// Why it is excluded, if it is.
    pub fn reason(&self) -> Option<Reason> {
        self.in_force().map(|it| it.reason)
    }

    /// Begins or renews an exclusion. Without a `reason`, this ends it early.
    pub fn set_excluded(&self, reason: Option<Reason>) {
        let (now, last) = (Instant::now(), &mut *self.last.lock().unwrap());
        let Some(reason) = reason else {
            return last.iter_mut().for_each(|it| it.until = it.until.min(now));
        };
        let (since, term) = match *last {
            Some(it) if now < it.until => (it.since, it.term),
            Some(it) if now < it.until + FORGIVEN_AFTER => {
                (now, TERM_MAX.min(it.term * TERM_FACTOR))
            }
            _ => (now, TERM_MIN),
        };
        *last = Some(Exclusion { since, until: now + term, term, reason });
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_relapse_keeps_a_node_out_for_longer_until_it_has_been_well_for_long() {
        let (standing, mut terms) = (Standing::default(), Vec::new());
        for well_seconds in [5, 5, 5, 5, 600, 0] {
            standing.set_excluded(Some(Reason::Unreliable));
            let since = Instant::now();
            while standing.excluded_for().is_some() {
                sleep(Duration::from_secs(1)).await;
            }
            terms.push(since.elapsed().as_secs());
            sleep(Duration::from_secs(well_seconds)).await;
        }
        assert_eq!(terms, [30, 120, 480, 600, 600, 30]);
    }
}
