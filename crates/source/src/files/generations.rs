//! With a reach in lines: tells which unknown files of a stream were written after its open one, and in which order.
//!
//! Names alone cannot. logrotate's `a.log.2` is older than `a.log.1`, and Log4j's is newer. Times alone cannot either, as a file that
//! is uncompressed or restored gets new ones. So a file comes later if its name says so, in the direction that older files show, or if
//! its times show that it has had the stream's name after the open one. If its name calls it older and its times merely could be those of
//! a later one, nothing proves its place, and the work halts.

use std::cmp::Reverse;
use std::io;
use std::time::{Duration, SystemTime};

use super::content::repeats;
use super::listing::{Entry, Listing};
use super::naming::{Rank, rank_in};
use crate::source::Change;

/// The files of one stream, as seen from its open one.
pub struct Generations<'a> {
    stream: &'a str,
    current: &'a Entry,
    /// When that was last written to. A file that was made after the live one has been put back, and does not tell.
    written_until: Option<SystemTime>,
    /// The file that has the stream's name.
    live: Option<&'a Entry>,
    /// No further live file will be made.
    has_ended: bool,
    /// Whether newer files get higher numbers, if any file shows that.
    counts_up: Option<bool>,
}

impl<'a> Generations<'a> {
    /// `current` is the open file of `stream`. The `older` files are known to come before it, and the `unknown` ones are in no map.
    pub fn new(
        (stream, current): (&'a str, &'a Entry),
        listing: &'a Listing,
        older: impl Iterator<Item = &'a Entry>,
        unknown: &[&Entry],
    ) -> Self {
        let (live, has_ended) = (listing.entries.get(stream), listing.is_done(stream));
        let written_until =
            live.is_none_or(|it| began(current) <= began(it)).then_some(current.modified);
        let all = Self { stream, current, written_until, live, has_ended, counts_up: None };
        let is_higher = |rank: Option<Rank>| match (rank, rank_in(stream, &current.name)) {
            (Some(Rank::Numbered(other)), Some(Rank::Numbered(own))) => Some(other.0 > own.0),
            _ => None,
        };
        let is_entry_higher = |it: &Entry| is_higher(rank_in(stream, &it.name));
        // Times that were not kept can make a file seem old or new. So they only confirm the usual direction, unless the file was live.
        let mut compressed = listing.compressed_rotations(stream);
        let counts_down = compressed
            .any(|(rank, it)| !all.is_new(it) && is_higher(Some(rank)) == Some(true))
            || unknown.iter().any(|it| all.is_timely(it) && is_entry_higher(it) == Some(false));
        let counts_up = (older.filter_map(is_entry_higher).next().map(|it| !it))
            .or_else(|| {
                unknown.iter().filter(|it| all.was_live(it)).find_map(|it| is_entry_higher(it))
            })
            .or(counts_down.then_some(false));
        Self { counts_up, ..all }
    }

    /// Whether `entry`, which has a name of the stream, comes after the open file.
    pub fn is_later(&self, entry: &Entry) -> bool {
        let is_restored = born(entry).is_some_and(|it| it > entry.modified);
        let is_old = is_restored && !self.is_new(entry);
        let is_later_by_name = match [entry, self.current].map(|it| rank_in(self.stream, &it.name))
        {
            [None, _] => self.is_timely(entry),
            [_, None] => self.is_new(entry),
            [rank, _] => !is_old && self.is_later_by_name(rank),
        };
        entry.name == self.stream || self.was_live(entry) || is_later_by_name
    }

    /// Whether only the times of a live file, which is yet to be made, can tell if `entry` is later.
    pub fn is_undecided(&self, entry: &Entry) -> bool {
        self.live.is_none() && !self.has_ended && self.is_new(entry) && !self.is_later(entry)
    }

    /// Whether `entry` is not known to be later, and yet has the times of a later file.
    pub fn is_unordered(&self, entry: &Entry) -> bool {
        let may_be_later =
            self.is_timely(entry) || self.may_count_up_to(entry, rank_in(self.stream, &entry.name));
        may_be_later && !self.is_later(entry) && !self.is_undecided(entry)
    }

    /// Why the compressed `entry`, whose name has this `rank`, halts the work, if it does. It may have the time of its compression.
    pub fn halt_for_compressed(&self, entry: &Entry, rank: Rank) -> Option<Change> {
        if self.counts_up.is_none() && self.was_live(entry)
            || self.is_new(entry) && self.is_later_by_name(Some(rank))
        {
            return Some(Change::CompressedUnread(entry.name.clone()));
        }
        let may_be_later = self.written_until.is_some() && self.may_count_up_to(entry, Some(rank));
        may_be_later.then(|| Change::Unordered(entry.name.clone()))
    }

    /// Takes those out of the `later` files that only repeat one whose name is not rotated, as while that is copied to such a name.
    pub fn leave_out_copies(&self, later: &mut Vec<&Entry>) -> io::Result<()> {
        let mut originals = Vec::from_iter(later.iter().copied().chain([self.current]));
        originals.retain(|it| rank_in(self.stream, &it.name).is_none());
        for place in (0..later.len()).rev() {
            let entry = later[place];
            let may_be_copy = rank_in(self.stream, &entry.name).is_some_and(|it| it != Rank::Live);
            for original in originals.iter().filter(|_| may_be_copy) {
                if repeats(&original.open()?.0, &entry.open()?.0, entry.later_length)? {
                    later.remove(place);
                    break;
                }
            }
        }
        Ok(())
    }

    /// Sorts the `later` files, oldest first.
    pub fn sort(&self, later: &mut [&Entry]) {
        let is_live = |it: &Entry| it.name == self.stream;
        let has_times =
            later.iter().all(|it| is_live(it) || born(it).is_some() && self.is_timely(it));
        later.sort_by_key(|&it| {
            let rank = self.in_direction(rank_in(self.stream, &it.name));
            (is_live(it), rank.is_none(), has_times.then(|| began(it)), rank)
        });
    }

    /// Whether it may have been written to after the open file.
    fn is_new(&self, entry: &Entry) -> bool {
        self.written_until.is_none_or(|it| entry.modified >= it)
    }

    /// Whether `entry`, whose name has this `rank`, is later if the numbers count upwards, which no file rules out. The live file's times
    /// do not, as a tool may compress a file after it has made that.
    fn may_count_up_to(&self, entry: &Entry, rank: Option<Rank>) -> bool {
        let ranks = [rank, rank_in(self.stream, &self.current.name)];
        self.counts_up.is_none()
            && self.is_new(entry)
            && ranks.iter().all(|it| matches!(it, Some(Rank::Numbered(_))))
    }

    /// Whether its times lie between those of the open file and of the live one.
    fn is_timely(&self, entry: &Entry) -> bool {
        self.current.name != self.stream
            && self.written_until.is_some()
            && self.is_new(entry)
            && self.live.map_or(self.has_ended, |live| began(entry) <= began(live))
    }

    /// Whether it was begun once the open file had been renamed, and was renamed itself after its last line.
    fn was_live(&self, entry: &Entry) -> bool {
        self.is_timely(entry)
            && began(entry) >= self.current.changed
            && entry.changed > entry.modified
    }

    fn is_later_by_name(&self, rank: Option<Rank>) -> bool {
        self.in_direction(rank) > self.in_direction(rank_in(self.stream, &self.current.name))
    }

    fn in_direction<'n>(&self, rank: Option<Rank<'n>>) -> Option<Rank<'n>> {
        match (rank, self.counts_up) {
            (Some(Rank::Numbered(Reverse(it))), Some(true)) => Some(Rank::Numbered(Reverse(!it))),
            _ => rank,
        }
    }
}

fn born(entry: &Entry) -> Option<SystemTime> {
    Some(SystemTime::UNIX_EPOCH + Duration::from_nanos(entry.inode.born_nanos?))
}

/// When it was made. For a file that was restored with its time of modification, that stands in.
fn began(entry: &Entry) -> SystemTime {
    born(entry).map_or(entry.modified, |it| it.min(entry.modified))
}
