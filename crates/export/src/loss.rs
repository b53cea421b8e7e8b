//! What retention has deleted before an export could send it, and when that is logged.
//!
//! A loss is part of the checkpoint that passes it, and is logged only once that checkpoint is saved. An exporter that
//! stops earlier finds the same loss again in its next run, so the logs of all runs name each lost trace once. A process that is
//! killed between the save and the log leaves a line out, which is why each run begins by logging the total.

use etg_store::Share;
use serde::{Deserialize, Serialize};
use tokio::sync::{RwLock, RwLockReadGuard};
use tracing::{error, warn};

use crate::count::Count;

/// Read-locked from before a checkpoint with a new loss is saved until that loss is logged.
static LOGGING: RwLock<()> = RwLock::const_new(());

/// All that one share of an export has lost since it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Loss {
    /// The output of the windows that retention has deleted unread.
    pub skipped: Count,
    /// The sampled traces that retention has deleted unread from windows that it has kept.
    pub sampled: Count,
    /// Spans that the backend had refused, and that could not be read again.
    pub refused_spans: u64,
    /// How often windows were skipped of which it is unknown how much this share had in them.
    pub uncounted_skips: u64,
    /// The most traces and late records that those windows can have had. It is `u64::MAX` if damaged plans hide that.
    pub uncounted_max: u64,
}

impl Loss {
    pub fn is_none(&self) -> bool {
        *self == Self::default()
    }

    /// Notes that retention has deleted at most so many traces and late records of this share.
    pub fn add_uncounted(&mut self, count_max: u64) {
        self.uncounted_skips += 1;
        self.uncounted_max = self.uncounted_max.saturating_add(count_max);
    }

    /// Keeps a process that is told to stop from exiting until the guard is dropped, if there is more than was `logged`.
    pub async fn delay_exit(self, logged: Self) -> Option<RwLockReadGuard<'static, ()>> {
        if self == logged { None } else { Some(LOGGING.read().await) }
    }

    /// Logs what has been lost beyond `logged`, and adds it there. A saved checkpoint must have this loss.
    pub fn log_beyond(self, logged: &mut Self) {
        let before = std::mem::replace(logged, self);
        let skipped = self.skipped.with(before.skipped, u64::saturating_sub);
        let sampled = self.sampled.with(before.sampled, u64::saturating_sub);
        let deleted = "are lost to this export: retention has deleted";
        if !skipped.is_zero() {
            error!("{skipped} {deleted} windows before they were sent");
        }
        if !sampled.is_zero() {
            error!("{sampled} {deleted} sampled traces before they were sent");
        }
        if let spans @ 1.. = self.refused_spans.saturating_sub(before.refused_spans) {
            error!("{spans} spans are lost to this export: the store no longer has them");
        }
        if self.uncounted_skips > before.uncounted_skips {
            match self.uncounted_max {
                u64::MAX => error!("traces {deleted} windows before they were sent"),
                all => error!(
                    "traces are lost to this export, unless all were for other shares or exporters: retention has deleted at most {} \
                     traces and late records before this share had read them",
                    all - before.uncounted_max
                ),
            }
        }
    }

    /// Logs the total of a `share` that is about to go on.
    pub fn log_total(self, share: Share) {
        let all = self.skipped.with(self.sampled, u64::saturating_add);
        let further = if self.uncounted_skips > 0 { ", and perhaps further traces" } else { "" };
        let whose = if share == Share::WHOLE { "this export".into() } else { share.to_string() };
        if !self.is_none() {
            let spans = self.refused_spans;
            warn!(
                "earlier runs of {whose} have lost {all} in all, and {spans} refused spans{further}"
            );
        }
    }
}

/// Returns once every loss is logged that a saved checkpoint has. No further checkpoint with a loss is saved afterwards,
/// so this is for a process that is about to exit.
pub async fn finish_logging_losses() {
    std::mem::forget(LOGGING.write().await);
}
