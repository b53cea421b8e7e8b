//! Tells whether a new file is a copy of an open one, as `copytruncate` makes it.
//!
//! Such a copy is not read as a new file. It takes the place of its original once that is truncated. What the original gains between the
//! end of the copying and the truncation is lost, so it must never be indexed. No end is therefore reported while a copy is fresh.
//!
//! Copying ends at the end of the original. So a file that has caught up with its original and still goes on growing is a *mirror*, as
//! `tee` makes it, and no truncation is awaited.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use etg_core::Inode;
use tokio::time::Instant;

use super::content::repeats;
use super::listing::Entry;
use super::naming::is_compressed;

/// The truncation is awaited until the copy has not grown for this long. logrotate syncs the copy first.
const UNCHANGED_MAX: Duration = Duration::from_secs(5);
/// A copy that never catches up with its original is awaited for only this long.
const COPYING_MAX: Duration = Duration::from_secs(60);
/// A file with the name of a stream may only begin like another. It is read as a new one if no truncation has followed within this time.
const ALIKE_MAX: Duration = Duration::from_secs(2);

/// Once a copy has caught up, it may grow for as long again as that took, and for this long besides. With a rotated name, which
/// a mirror seldom has, it gets [`UNCHANGED_MAX`].
const FINISHING_MAX: Duration = Duration::from_millis(500);

/// What a new file is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Likeness {
    /// A copy whose original may be truncated at any moment.
    FreshCopy,
    /// A copy with a rotated name, whose original was not truncated.
    OldCopy,
    /// A file that gets the same lines as its original, under a rotated name or one that is not read.
    Mirror,
    /// A file of its own.
    None,
}

/// How each unknown file has grown.
#[derive(Debug, Default)]
pub struct CopyWatch(BTreeMap<Inode, Growth>);

#[derive(Debug)]
struct Growth {
    first_seen: Instant,
    length: u64,
    grown_at: Instant,
    /// The length of its original when it was first found to be a copy, and when it had reached that.
    goal: Option<u64>,
    caught_up_at: Option<Instant>,
}

impl Growth {
    fn new(length: u64, now: Instant) -> Self {
        Self { first_seen: now, length, grown_at: now, goal: None, caught_up_at: None }
    }

    /// Whether it has grown for longer than a copy would, which may take `finishing_max` for its last bytes.
    fn is_mirror(&mut self, original: &Entry, finishing_max: Duration) -> bool {
        if self.length >= *self.goal.get_or_insert(original.length) {
            self.caught_up_at.get_or_insert(self.grown_at);
        }
        self.caught_up_at
            .is_some_and(|it| self.grown_at - it > it - self.first_seen + finishing_max)
    }
}

impl CopyWatch {
    pub fn forget_all_but(&mut self, entries: &[&Entry]) {
        let kept = entries.iter().filter_map(|it| self.0.remove_entry(&it.inode));
        self.0 = kept.collect();
    }

    /// Compares `entry` with the `originals`. Its name may be a `rotation_of` another, and may be one that `is_read`.
    pub fn judge(
        &mut self,
        entry: &Entry,
        rotation_of: Option<&str>,
        is_read: bool,
        originals: &[&Entry],
    ) -> io::Result<Likeness> {
        let (now, length) = (Instant::now(), entry.later_length);
        let growth = self.0.entry(entry.inode).or_insert_with(|| Growth::new(length, now));
        if std::mem::replace(&mut growth.length, length) != length {
            growth.grown_at = now;
        }
        let (fresh_max, finishing_max) = match (rotation_of, is_read) {
            (Some(_), _) => (COPYING_MAX, UNCHANGED_MAX),
            (None, true) => (ALIKE_MAX, ALIKE_MAX),
            (None, false) => (COPYING_MAX, FINISHING_MAX),
        };
        let is_fresh = (now - growth.grown_at).max(entry.idle_time()) < UNCHANGED_MAX
            && now - growth.first_seen < fresh_max;
        let is_related = |original: &Entry| rotation_of == Some(&original.name);
        let may_be_original = |original: &&&Entry| {
            let births = entry.inode.born_nanos.zip(original.inode.born_nanos);
            // A file that was born in the same tick may be either. An empty one is then a file that was renamed before it had a line.
            let is_younger = births
                .is_none_or(|(copy, original)| copy > original || copy == original && length > 0);
            // The original may have been listed before it grew to the copy's length, so only its bytes can tell.
            original.inode != entry.inode
                && is_younger
                && original.later_length.max(length) > 0
                && (is_related(original) || is_fresh && length > 0)
        };
        for original in
            originals.iter().filter(may_be_original).filter(|_| !is_compressed(&entry.name))
        {
            let is_copy = match entry.open() {
                // Other programs' files need not be readable.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => false,
                opened => repeats(&original.open()?.0, &opened?.0, length)?,
            };
            if is_copy && growth.is_mirror(original, finishing_max) {
                return Ok(Likeness::Mirror);
            } else if is_copy {
                return Ok(if is_fresh { Likeness::FreshCopy } else { Likeness::OldCopy });
            }
        }
        Ok(Likeness::None)
    }
}

#[cfg(test)]
mod tests {
    use super::super::listing::{Listing, Scope};
    use super::super::naming::Naming;
    use super::*;

    #[tokio::test]
    async fn a_copy_may_be_longer_than_its_original_was_when_that_was_listed() {
        let folder = tempfile::tempdir().unwrap();
        for name in ["a.log", "a.log.1"] {
            std::fs::write(folder.path().join(name), "one\ntwo\n").unwrap();
        }
        let scope = Scope { naming: &Naming::default(), named: &[], inodes: None };
        let entries = Listing::of(folder.path(), &scope).unwrap().entries;
        let original = Entry { length: 4, later_length: 4, ..entries["a.log"].clone() };
        let judged =
            CopyWatch::default().judge(&entries["a.log.1"], Some("a.log"), false, &[&original]);
        assert_eq!(judged.unwrap(), Likeness::FreshCopy);
    }
}
