//! Tells for how long a copy of a file may be followed by that file's truncation, as with `copytruncate`.
//!
//! What the original gains between the end of the copying and the truncation is lost, so it must never be indexed. No end is
//! therefore reported while a copy is fresh.
//!
//! Copying ends at the end of the original. So a file that has caught up with its original and still goes on growing is a *mirror*, as
//! `tee` makes it, and no truncation is awaited.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_core::Inode;
use tokio::time::Instant;

use super::facts::Seen;
use super::listing::IDLE_MIN;

/// A copy that never catches up with its original is awaited for only this long.
const COPYING_MAX: Duration = Duration::from_secs(60);
/// Once a copy has caught up, it may grow for as long again as that took, and for this long besides. With a rotated name, which
/// a mirror seldom has, it gets [`IDLE_MIN`].
const FINISHING_MAX: Duration = Duration::from_millis(500);

/// What a copy of a file that is being written is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Likeness {
    /// Its original may be truncated at any moment. logrotate syncs the copy first, so that lasts until the copy is idle.
    Fresh,
    /// It is finished, and its original was not truncated.
    Backup,
    /// It gets the same lines as its original.
    Mirror,
    /// It has gained lines that its original has not.
    Continuation,
}

/// How each copy has grown.
#[derive(Debug, Default)]
pub struct CopyWatch(BTreeMap<Inode, Growth>);

#[derive(Debug)]
struct Growth {
    first_seen: Instant,
    length: u64,
    grown_at: Instant,
    /// The length of its original when it was first seen, and when it had reached that.
    goal: u64,
    caught_up_at: Option<Instant>,
    /// Since when it has been longer than its idle original.
    ahead_since: Option<Instant>,
}

impl CopyWatch {
    pub fn retain(&mut self, is_copy: impl Fn(&Inode) -> bool) {
        self.0.retain(|inode, _| is_copy(inode));
    }

    /// Judges a `copy` of `original`, whose name may be `rotated`.
    pub fn judge(
        &mut self,
        copy: &Seen,
        original: &Seen,
        is_rotated: bool,
        now: Instant,
    ) -> Likeness {
        let (goal, length) = (original.facts.length, copy.facts.length);
        let new = Growth {
            first_seen: now,
            length,
            grown_at: now,
            goal,
            caught_up_at: None,
            ahead_since: None,
        };
        let growth = self.0.entry(copy.entry.inode).or_insert(new);
        let is_ahead = length > goal && original.is_idle();
        growth.ahead_since = is_ahead.then(|| growth.ahead_since.unwrap_or(now));
        if std::mem::replace(&mut growth.length, length) != length {
            growth.grown_at = now;
        }
        let grown_at = growth.grown_at;
        if length >= growth.goal {
            growth.caught_up_at.get_or_insert(grown_at);
        }
        let finishing_max = if is_rotated { IDLE_MIN } else { FINISHING_MAX };
        let has_gone_on = |at: Instant| grown_at - at > at - growth.first_seen + finishing_max;
        if growth.ahead_since.is_some_and(|since| now - since >= IDLE_MIN) {
            Likeness::Continuation
        } else if copy.is_idle() || now - grown_at >= IDLE_MIN {
            Likeness::Backup
        } else if growth.caught_up_at.is_some_and(has_gone_on)
            || now - growth.first_seen >= COPYING_MAX
        {
            Likeness::Mirror
        } else {
            Likeness::Fresh
        }
    }
}
