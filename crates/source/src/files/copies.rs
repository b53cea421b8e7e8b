//! Tells whether a new file is a copy of an open one, as `copytruncate` makes it.
//!
//! Such a copy is not read as a new file. It takes the place of its original once that is truncated. What the original gains between the
//! end of the copying and the truncation is lost, so it must never be indexed. No end is therefore reported while a copy is fresh.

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
/// A copy that keeps growing is a mirror, and is awaited for only this long.
const COPYING_MAX: Duration = Duration::from_secs(60);
/// A file with the name of a stream may only begin like another. It is read as a new one if no truncation has followed within this time.
const ALIKE_MAX: Duration = Duration::from_secs(2);

/// What a new file is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Likeness {
    /// A copy whose original may be truncated at any moment.
    FreshCopy,
    /// A copy with a rotated name, whose original was not truncated.
    OldCopy,
    /// A file of its own.
    None,
}

/// When each unknown file was first seen, and since when it has had its length.
#[derive(Debug, Default)]
pub struct CopyWatch(BTreeMap<Inode, (Instant, u64, Instant)>);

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
        let (first_seen, last_length, since) =
            self.0.entry(entry.inode).or_insert((now, length, now));
        if std::mem::replace(last_length, length) != length {
            *since = now;
        }
        let fresh_max = if is_read && rotation_of.is_none() { ALIKE_MAX } else { COPYING_MAX };
        let is_fresh =
            (now - *since).max(entry.idle_time()) < UNCHANGED_MAX && now - *first_seen < fresh_max;
        let is_related = |original: &Entry| rotation_of == Some(&original.name);
        let may_be_original = |original: &&&Entry| {
            let births = entry.inode.born_nanos.zip(original.inode.born_nanos);
            // A file that was born in the same tick may be either. An empty one is then a file that was renamed before it had a line.
            let is_younger = births
                .is_none_or(|(copy, original)| copy > original || copy == original && length > 0);
            original.inode != entry.inode
                && is_younger
                && original.later_length >= length.max(1)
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
            if is_copy {
                return Ok(if is_fresh { Likeness::FreshCopy } else { Likeness::OldCopy });
            }
        }
        Ok(Likeness::None)
    }
}
