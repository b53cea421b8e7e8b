//! Finds the newest rows that have some terms and lie within some bounds.
//!
//! Rows are only roughly in the order of their times, because clocks disagree and traces are held. So a scan takes the
//! [zones](Zone) by the latest time that each may have, and stops once it has enough rows that are newer than all zones left.

use std::cmp::Reverse;
use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::str::FromStr;
use std::time::Instant;

use anyhow::Result;
use etg_span::TraceId;
use fixedbitset::FixedBitSet;
use foldhash::HashMap;

use super::snapshot::Snapshot;
use super::storage::rows::Brief;
use super::storage::segment::{Segment, Tab, Zone};
use super::storage::table::keys;

/// A long scan reads up to so many zones side by side. Unless that means to wait for a bucket, a thread takes several.
const ZONES_AT_ONCE_MAX: usize = 64;
const ZONES_PER_THREAD: usize = 8;

/// About so many briefs fill a block.
const BLOCK_ROWS: u64 = 1_024;

/// A place in the order of all lists, which is by the time of failure, and then by the trace's ID. It is the same in every index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub(super) failed: i64,
    /// See [`Brief::rank`].
    pub(super) rank: u64,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.failed, self.rank)
    }
}

impl FromStr for Place {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let place = |(failed, rank): (&str, &str)| {
            Some(Self { failed: failed.parse().ok()?, rank: rank.parse().ok()? })
        };
        text.split_once('-').and_then(place).ok_or("give the `next` of an earlier reply")
    }
}

/// A row must have one of these terms, or with `is_negated` none.
pub struct Clause {
    pub tab: Tab,
    pub terms: Vec<RangeInclusive<u64>>,
    pub is_negated: bool,
}

/// What a row must meet. Times are nanoseconds.
pub struct Filter {
    pub clauses: Vec<Clause>,
    pub earliest_failure: i64,
    pub starts: RangeInclusive<i64>,
    pub earliest_end: i64,
    pub durations: RangeInclusive<i64>,
    pub id_part: Option<String>,
}

/// A row that was found, with its number.
pub type Match = (Place, u64, Brief);

/// The result of one step.
pub struct Found {
    /// Newest first.
    pub rows: Vec<Match>,
    /// Any further rows come before this.
    pub rest: Option<Place>,
}

pub struct Scan<'a> {
    snapshot: &'a Snapshot,
    filter: Filter,
    /// By the numbers of the segments that were looked at: their rows that meet the clauses.
    matches: HashMap<u64, FixedBitSet>,
}

/// A zone, with the latest time at which a wanted row of it may have failed.
type Candidate<'a> = (i64, &'a Segment, &'a Zone);

impl<'a> Scan<'a> {
    pub fn new(snapshot: &'a Snapshot, filter: Filter) -> Self {
        Self { snapshot, filter, matches: HashMap::default() }
    }

    /// The newest rows `before` a place, up to `count` of them. There may be fewer once the `deadline` has passed.
    pub fn step(&mut self, before: Place, count: usize, deadline: Instant) -> Result<Found> {
        let (all, mut rows) = (self.candidates(before), Vec::<Match>::new());
        let (mut left, mut at_once) = (&all[..], 1);
        while let Some(&(latest, ..)) = left.first() {
            if rows.get(count - 1).is_some_and(|it| it.0.failed > latest) {
                break;
            } else if latest + 1 < before.failed
                && left.len() < all.len()
                && Instant::now() > deadline
            {
                rows.retain(|it| it.0.failed > latest);
                return Ok(Found { rows, rest: Some(Place { failed: latest + 1, rank: 0 }) });
            }
            let zones = self.next_zones(&mut left, at_once)?;
            let threads =
                zones.len() / if self.snapshot.is_remote() { 1 } else { ZONES_PER_THREAD };
            let found = self.snapshot.on_threads(threads, &zones, |&(_, segment, zone)| {
                self.rows_in(segment, zone, before)
            })?;
            rows.extend(found.into_iter().flatten());
            rows.sort_unstable_by_key(|it| Reverse(it.0));
            rows.truncate(count);
            at_once = ZONES_AT_ONCE_MAX.min(4 * at_once);
        }
        Ok(Found { rest: rows.get(count - 1).map(|it| it.0), rows })
    }

    fn candidates(&self, before: Place) -> Vec<Candidate<'a>> {
        let Filter { earliest_failure, starts, earliest_end, .. } = &self.filter;
        let times = *earliest_failure..before.failed.saturating_add(i64::from(before.rank > 0));
        let mut all = Vec::new();
        for segment in
            self.snapshot.segments.iter().rev().filter(|it| it.failed.last_in(&times).is_some())
        {
            let has_run =
                |it: &&Zone| it.last_end >= *earliest_end && it.first_start <= *starts.end();
            let zones = segment.head.zones.iter().rev().filter(has_run);
            all.extend(
                zones.filter_map(|zone| Some((zone.failed.last_in(&times)?, &**segment, zone))),
            );
        }
        all.sort_by_key(|it| Reverse(it.0));
        all
    }

    /// Takes zones off `left`, and returns up to `count` that have a row with the terms. It looks the terms up in
    /// at most as many further segments.
    fn next_zones(
        &mut self,
        left: &mut &[Candidate<'a>],
        count: usize,
    ) -> Result<Vec<Candidate<'a>>> {
        let mut new = Vec::<&Segment>::new();
        for &(_, segment, _) in
            left.iter().take_while(|_| !self.matches.contains_key(&left[0].1.number))
        {
            if new.len() == count {
                break;
            } else if !self.matches.contains_key(&segment.number)
                && new.iter().all(|it| it.number != segment.number)
            {
                new.push(segment);
            }
        }
        let matches = self.snapshot.read_each(&new, |it| Ok((it.number, self.matches_in(it)?)))?;
        self.matches.extend(matches);
        let mut zones = Vec::new();
        while zones.len() < count
            && let Some(&(latest, segment, zone)) = left.first()
            && let Some(matches) = self.matches.get(&segment.number)
        {
            let has_any = !matches.is_empty()
                && matches.contains_any_in_range(zone.rows.start as usize..zone.rows.end as usize);
            zones.extend(has_any.then_some((latest, segment, zone)));
            *left = &left[1..];
        }
        Ok(zones)
    }

    /// It has no bits at all if no row matches.
    fn matches_in(&self, segment: &Segment) -> Result<FixedBitSet> {
        let Range { start, end } = segment.head.rows();
        let mut all = FixedBitSet::with_capacity((end - start) as usize);
        let mut with_term = all.clone();
        all.insert_range(..);
        for Clause { tab, terms, is_negated } in &self.filter.clauses {
            with_term.clear();
            let mut add =
                |terms| segment.for_each_posting(*tab, terms, |row| with_term.insert(row as usize));
            for terms in terms {
                add(terms.clone())?;
                let mut sets = segment.scan(Tab::TagSets, keys(terms.clone()));
                while let Some((_, set)) = sets.advance()? {
                    add(set..=set)?;
                }
            }
            if *is_negated {
                all.difference_with(&with_term)
            } else {
                all.intersect_with(&with_term)
            }
            if all.is_clear() {
                return Ok(FixedBitSet::new());
            }
        }
        Ok(all)
    }

    fn rows_in(&self, segment: &Segment, zone: &Zone, before: Place) -> Result<Vec<Match>> {
        let (filter, first_row, matches) =
            (&self.filter, segment.head.first_row, &self.matches[&segment.number]);
        let mut wanted = Vec::from_iter(
            zone.rows.clone().filter(|&row| matches[row as usize]).map(|row| first_row + row),
        );
        let is_match = |row: u64| matches[(row - first_row) as usize];
        if let Some(part) = &filter.id_part {
            let mut with_part = Vec::new();
            for entry in
                runs(&wanted).flat_map(|rows| segment.rows_in::<TraceId>(Tab::Rows, rows, is_match))
            {
                let (row, id) = entry?;
                with_part.extend(has_digits(id, part).then_some(row));
            }
            wanted = with_part;
        }
        let (is_wanted, mut found) =
            (|row| is_match(row) && wanted.binary_search(&row).is_ok(), Vec::new());
        let listed = runs(&wanted).map(|rows| self.snapshot.listed_in(segment, rows, is_wanted));
        for entry in listed.collect::<Result<Vec<_>>>()?.into_iter().flatten() {
            let (row, brief) = entry?;
            let place = Place { failed: brief.failed, rank: brief.rank };
            let fits = place < before
                && brief.failed >= filter.earliest_failure
                && brief.end() >= filter.earliest_end
                && filter.starts.contains(&brief.start())
                && filter.durations.contains(&brief.duration);
            found.extend(fits.then_some((place, row, brief)));
        }
        Ok(found)
    }
}

/// Ranges that cover the sorted `rows`, and leave out the gaps that are longer than a block.
fn runs(rows: &[u64]) -> impl Iterator<Item = Range<u64>> {
    rows.chunk_by(|a, b| b - a < BLOCK_ROWS).map(|run| run[0]..run[run.len() - 1] + 1)
}

fn has_digits(id: TraceId, part: &str) -> bool {
    let mut digits = const_hex::Buffer::<16>::new();
    digits.format(&id.to_otlp())[TraceId::DIGITS_MAX - usize::from(id.digits())..].contains(part)
}
