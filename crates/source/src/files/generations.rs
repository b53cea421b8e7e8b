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
        let all = Self { stream, current, live, has_ended, counts_up: None };
        let is_higher = |rank| match (rank, rank_in(stream, &current.name)) {
            (Some(Rank::Numbered(other)), Some(Rank::Numbered(own))) => Some(other.0 > own.0),
            _ => None,
        };
        let compressed = listing.compressed_rotations(stream);
        let compressed =
            compressed.filter(|it| it.1.modified < current.modified).map(|it| Some(it.0));
        let by_older =
            older.map(|it| rank_in(stream, &it.name)).chain(compressed).find_map(is_higher);
        let mut newer = unknown.iter().filter(|it| all.was_live(it));
        let counts_up = by_older
            .map(|it| !it)
            .or_else(|| newer.find_map(|it| is_higher(rank_in(stream, &it.name))));
        Self { counts_up, ..all }
    }

    /// Whether `entry`, which has a name of the stream, comes after the open file.
    pub fn is_later(&self, entry: &Entry) -> bool {
        let is_restored = born(entry).is_some_and(|it| it > entry.modified);
        let is_old = is_restored && entry.modified < self.current.modified;
        let is_later_by_name = match [entry, self.current].map(|it| rank_in(self.stream, &it.name))
        {
            [None, _] => self.is_timely(entry),
            [_, None] => entry.modified >= self.current.modified,
            [rank, _] => !is_old && self.is_later_by_name(rank),
        };
        entry.name == self.stream || self.was_live(entry) || is_later_by_name
    }

    /// Whether only the times of a live file, which is yet to be made, can tell if `entry` is later.
    pub fn is_undecided(&self, entry: &Entry) -> bool {
        self.live.is_none() && entry.modified >= self.current.modified && !self.is_later(entry)
    }

    /// Whether `entry` is not known to be later, and yet has the times of a later file.
    pub fn is_unordered(&self, entry: &Entry) -> bool {
        !self.is_later(entry) && self.is_timely(entry)
    }

    /// Why the compressed `entry`, whose name has this `rank`, halts the work, if it does. It may have the time of its compression.
    pub fn halt_for_compressed(&self, entry: &Entry, rank: Rank) -> Option<Change> {
        let is_new = entry.modified >= self.current.modified;
        if self.counts_up.is_none() && self.was_live(entry)
            || is_new && self.is_later_by_name(Some(rank))
        {
            return Some(Change::CompressedUnread(entry.name.clone()));
        }
        let is_name_known = self.counts_up.is_some() || matches!(rank, Rank::Dated(_));
        (!is_name_known && self.is_timely(entry)).then(|| Change::Unordered(entry.name.clone()))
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

    /// Whether its times lie between those of the open file and of the live one.
    fn is_timely(&self, entry: &Entry) -> bool {
        self.current.name != self.stream
            && entry.modified >= self.current.modified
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
