//! Tells a broker that hears from the controller from one that is cut off. There is no I/O here.
//!
//! Brokers that are cut off together confirm each other, and may be a quorum. Meanwhile the controller takes their
//! partitions from them, and producers that ask any other broker are stuck or write elsewhere. So the end of a
//! partition is believed only by metadata that is **current**, which takes one of two things:
//!
//! - **A broker that is in touch has contributed.** The controller appends to its metadata log twice a second even
//!   when nothing changes (KIP-835). A broker tells any client how far it has read that log, as the epoch of the
//!   finalized features in its answer to ApiVersions. It is in touch if that offset has just advanced.
//! - **Every broker has contributed** that any of them lists as alive, and all other known ones were tried. Then no
//!   broker is left that knows better. This serves at the first question, while the controller is down, and for
//!   clusters whose offset does not advance, such as those with ZooKeeper.

use std::time::{Duration, Instant};

/// The offset is not asked for more often than this, in which time it should advance.
pub const INTERVAL: Duration = Duration::from_millis(600);
/// A broker is in touch for this long after it was last known to lack something that it has now. By default the
/// controller waits three times as long before it takes a silent broker's partitions.
const IN_TOUCH_FOR: Duration = Duration::from_secs(3);

/// How far one broker has read the metadata log.
#[derive(Default)]
pub struct Progress {
    /// Its last answer, and when that was asked for.
    last: Option<(i64, Instant)>,
    /// It has advanced since this time.
    advanced_after: Option<Instant>,
}

impl Progress {
    pub fn is_due(&self, now: Instant) -> bool {
        self.last.is_none_or(|(_, asked_at)| now - asked_at >= INTERVAL)
    }

    pub fn note(&mut self, offset: i64, asked_at: Instant) {
        if let Some((last, last_asked_at)) = self.last.replace((offset, asked_at))
            && offset > last
        {
            self.advanced_after = Some(last_asked_at);
        }
    }

    pub fn is_in_touch(&self, now: Instant) -> bool {
        self.advanced_after.is_some_and(|it| now - it < IN_TOUCH_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a broker is in touch right after it has given these offsets, each at its second.
    fn is_in_touch(answers: &[(u64, i64)]) -> bool {
        let (start, mut progress) = (Instant::now(), Progress::default());
        let at = |second| start + Duration::from_secs(second);
        answers.iter().for_each(|&(second, offset)| progress.note(offset, at(second)));
        progress.is_in_touch(at(answers[answers.len() - 1].0))
    }

    #[test]
    fn only_an_advance_that_is_known_to_be_recent_counts() {
        assert!(is_in_touch(&[(0, 5), (1, 7)]) && is_in_touch(&[(0, 5), (1, 7), (2, 7)]));
        assert!(!is_in_touch(&[(0, 5)]) && !is_in_touch(&[(0, 5), (1, 7), (3, 7)]));
        assert!(!is_in_touch(&[(0, 5), (60, 7)]), "it may have been cut off for 59 s");
    }
}
