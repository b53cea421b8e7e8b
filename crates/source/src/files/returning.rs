//! Tells whether a new file is an old one that has come back, as when it is uncompressed or restored from a backup.
//!
//! Such a file has a new inode, and may take minutes to reach its old length. So it is known by its first span, and is left alone
//! until it has all the samples of the old file. It then counts as read as far as that was.

use std::io;

use etg_core::{KnownFile, Usage};
use etg_span::Format;

use super::content::{first_span, has_all};
use super::listing::{Entry, IDLE_MIN, Listing};
use super::naming::{Rank, is_compressed};

/// The map remembers so many files that have left the folder, and one more for each compressed file in it.
const DEPARTED_MAX: usize = 1_024;

/// What a new file has to do with the closed ones.
pub enum Return {
    /// It has all that this one had, and takes its place.
    Of(KnownFile),
    /// It has nothing beyond one that is still in the folder.
    SecondCopy,
    /// It begins as one of them did, and is still being written or has a rotated name.
    Unfinished,
    /// It is a file of its own.
    None,
}

/// Compares `entry`, whose name has this `rank`, with those of the `known` files that are closed. Each comes with its own entry, if it is in the folder.
pub fn judge<'a>(
    (entry, rank): (&Entry, Rank),
    format: Format,
    known: impl Iterator<Item = (&'a KnownFile, Option<&'a Entry>)>,
) -> io::Result<Return> {
    let mut closed = known.filter(|it| was_read(it.0)).peekable();
    if entry.later_length == 0 || closed.peek().is_none() {
        return Ok(Return::None);
    }
    let (file, _) = entry.open()?;
    let (own_span, mut found) = (first_span(&file, 0..entry.later_length, format)?, Return::None);
    let is_growing = entry.idle_time() < IDLE_MIN;
    for (known, present) in closed {
        let is_alike = match own_span {
            Some(_) => own_span == known.first_span,
            // Its first record is not whole yet, so it has nothing to read in any case.
            None => is_growing && has_all(&file, &known.samples[..1])?,
        };
        if is_alike && known.samples.iter().any(|it| it.bytes.end > entry.later_length) {
            found = if is_growing || rank != Rank::Live { Return::Unfinished } else { found };
        } else if is_alike && own_span.is_some() && has_all(&file, &known.samples)? {
            return Ok(match present.is_some_and(|it| it.later_length >= entry.later_length) {
                true => Return::SecondCopy,
                false => Return::Of(known.clone()),
            });
        }
    }
    Ok(found)
}

/// Adds the files that are `gone` to the `departed` ones, and forgets the oldest of those.
pub fn remember(
    departed: &mut Vec<KnownFile>,
    gone: impl Iterator<Item = KnownFile>,
    listing: &Listing,
) {
    let anonymous = |it| KnownFile { name: String::new(), inode: None, ..it };
    departed.extend(gone.filter(was_read).map(anonymous));
    let compressed = listing.entries.keys().filter(|it| is_compressed(it)).count();
    departed.drain(..departed.len().saturating_sub(DEPARTED_MAX + compressed));
}

fn was_read(file: &KnownFile) -> bool {
    matches!(file.usage, Usage::ReadUntil(_))
        && file.first_span.is_some()
        && !file.samples.is_empty()
}
