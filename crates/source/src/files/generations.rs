//! With a reach in lines: tells which unknown files of a stream were written after its open one, and in which order.
//!
//! Names alone cannot. logrotate's `a.log.2` is older than `a.log.1`, and Log4j's is newer. Times alone cannot either, as a file that
//! is uncompressed or restored gets new ones. So a file comes later if its name says so, in the direction that older files show, or if
//! its times show that it has had the stream's name after the open one. If its name calls it older, its times merely could be those of
//! a later one and its first span is no newer, nothing proves its place, and the work halts. It also halts if a file's times may be those of a copy, and its first span
//! is older than the open file's.

use std::cmp::{Ordering, Reverse};
use std::io;
use std::time::{Duration, SystemTime};

use etg_core::KnownFile;
use etg_span::Format;

use super::content::repeats;
use super::first_time::first_time;
use super::listing::{Entry, Listing};
use super::naming::{Rank, rank_in};
use crate::source::Change;

/// The files of one stream, as seen from its open one.
pub struct Generations<'a> {
    stream: &'a str,
    current: &'a Entry,
    /// When that was last written to. A file that was put back does not tell, unless it has kept its times.
    written_until: Option<SystemTime>,
    /// When it was begun, as seen before it can have been put back.
    begun_at: Option<SystemTime>,
    /// The unknown files that are new by their times, but whose first spans are older than its own.
    predating: Vec<&'a Entry>,
    /// Those whose first spans are newer.
    postdating: Vec<&'a Entry>,
    /// The file that has the stream's name.
    live: Option<&'a Entry>,
    /// No further live file will be made.
    has_ended: bool,
    /// Whether newer files get higher numbers, if any file shows that.
    counts_up: Option<bool>,
}

impl<'a> Generations<'a> {
    /// `current` is the open file of `stream`, which the map has as `known`. The `older` files are known to come before it, and the
    /// `unknown` ones are in no map.
    pub fn new(
        (stream, current, known): (&'a str, &'a Entry, &KnownFile),
        (listing, format): (&'a Listing, Format),
        older: impl Iterator<Item = &'a Entry>,
        unknown: &[&'a Entry],
    ) -> io::Result<Self> {
        let (live, has_ended) = (listing.entries.get(stream), listing.is_done(stream));
        let has_new_times = known.was_put_back && !is_restored(current)
            || live.is_some_and(|it| began(current) > began(it));
        let written_until = (!has_new_times).then_some(current.modified);
        let (begun_at, predating, counts_up) = (known.begun_nanos.map(time_of), Vec::new(), None);
        let mut all = Self {
            stream,
            current,
            written_until,
            begun_at,
            predating,
            postdating: Vec::new(),
            live,
            has_ended,
            counts_up,
        };
        all.date_by_spans(unknown, format)?;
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
        Ok(Self { counts_up, ..all })
    }

    fn date_by_spans(&mut self, unknown: &[&'a Entry], format: Format) -> io::Result<()> {
        let time = |it: &Entry| first_time(&it.open()?.0, format);
        let (stream, current) = (self.stream, self.current);
        for &entry in unknown.iter().filter(|it| it.name != stream && current.name != stream) {
            if self.is_new(entry) {
                match time(entry)?.zip(time(current)?).map(|(its, own)| its.cmp(&own)) {
                    Some(Ordering::Less) => self.predating.push(entry),
                    Some(Ordering::Greater) => self.postdating.push(entry),
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Whether `entry`, which has a name of the stream, comes after the open file.
    pub fn is_later(&self, entry: &Entry) -> bool {
        let is_old = is_restored(entry) && !self.is_new(entry);
        let is_later_by_name = match [entry, self.current].map(|it| rank_in(self.stream, &it.name))
        {
            // A file that is set aside to be copied was the live one until now.
            [None, _] => {
                self.current.name != self.stream
                    && self.is_new(entry)
                    && !self.predating.contains(&entry)
            }
            [_, None] => self.is_new(entry),
            [rank, _] => !is_old && self.is_later_by_name(rank) && !self.is_misnamed(entry),
        };
        entry.name == self.stream || self.was_live(entry) || is_later_by_name
    }

    /// Whether only the times of a live file, which is yet to be made, can tell if `entry` is later.
    pub fn is_undecided(&self, entry: &Entry) -> bool {
        self.live.is_none() && !self.has_ended && self.is_new(entry) && !self.is_later(entry)
    }

    /// Whether `entry` is not known to be later, and yet has the times of a later file.
    pub fn is_unordered(&self, entry: &Entry) -> bool {
        let may_be_later = self.is_timely(entry)
            || self.is_misnamed(entry)
            || self.may_count_up_to(entry, rank_in(self.stream, &entry.name));
        may_be_later && !self.is_later(entry) && !self.is_undecided(entry)
    }

    /// Why the compressed `entry`, whose name has this `rank`, halts the work, if it does. It may have the time of its compression.
    pub fn halt_for_compressed(&self, entry: &Entry, rank: Rank) -> Option<Change> {
        if self.counts_up.is_none() && self.was_live(entry)
            || self.is_new(entry) && self.is_later_by_name(Some(rank))
        {
            return Some(Change::CompressedUnread(entry.name.clone()));
        }
        self.may_count_up_to(entry, Some(rank)).then(|| Change::Unordered(entry.name.clone()))
    }

    /// Takes those out of the `later` files that only repeat one whose name is not rotated, as while that is copied to such a name.
    pub fn leave_out_copies(&self, later: &mut Vec<&Entry>) -> io::Result<()> {
        let mut originals = Vec::from_iter(later.iter().copied().chain([self.current]));
        originals.retain(|it| rank_in(self.stream, &it.name).is_none());
        for place in (0..later.len()).rev() {
            let entry = later[place];
            let may_be_copy = rank_in(self.stream, &entry.name).is_some_and(|it| it != Rank::Live);
            for original in originals.iter().filter(|_| may_be_copy) {
                if repeats(&original.open()?.0, &entry.open()?.0, entry.length)? {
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
        self.written_until.or(self.begun_at).is_none_or(|it| entry.modified >= it)
    }

    /// Whether only its name calls `entry` later: it was put back with new times, and its spans call it older.
    fn is_misnamed(&self, entry: &Entry) -> bool {
        self.predating.contains(&entry)
            && self.live.is_some_and(|live| began(entry) > began(live))
            && self.is_later_by_name(rank_in(self.stream, &entry.name))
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

    /// Whether it was begun once the open file had been renamed, and was renamed itself after its last line. So is the copy of an
    /// old file that is renamed into the folder, which only its spans tell. They also tell a later file that was
    /// renamed within the clock tick of its last line.
    fn was_live(&self, entry: &Entry) -> bool {
        self.is_timely(entry)
            && !self.predating.contains(&entry)
            && (began(entry) >= self.current.changed && entry.changed > entry.modified
                || self.postdating.contains(&entry))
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

pub fn born(entry: &Entry) -> Option<SystemTime> {
    entry.inode.born_nanos.map(time_of)
}

/// Whether it is a copy that has got its original's time of modification.
fn is_restored(entry: &Entry) -> bool {
    born(entry).is_some_and(|it| it > entry.modified)
}

fn time_of(nanos: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_nanos(nanos)
}

/// The [`KnownFile::begun_nanos`] of a file that is first seen as `entry`.
pub fn begun_nanos(entry: &Entry) -> Option<u64> {
    began(entry).duration_since(SystemTime::UNIX_EPOCH).ok().map(|it| it.as_nanos() as u64)
}

/// When it was made. For a file that was restored with its time of modification, that stands in.
fn began(entry: &Entry) -> SystemTime {
    born(entry).map_or(entry.modified, |it| it.min(entry.modified))
}
