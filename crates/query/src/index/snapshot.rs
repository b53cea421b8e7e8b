//! The index at one moment. The modules beside this one add its queries.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result};
use etg_core::WindowId;
use etg_diagnosis::Class;
use foldhash::HashMap;

use super::storage::chain::Boundary;
use super::storage::family::Family;
use super::storage::removals::ALL_TIME;
use super::storage::rows::{Brief, GroupTally, Kind, Progress, Row, Source};
use super::storage::segment::{Backend, Segment, Tab};
use super::storage::table::keys;
use super::terms::{Fact, Terms};

/// It is of one [`Family`], or [of both](Self::joined).
#[derive(Clone)]
pub struct Snapshot {
    pub(super) backend: Arc<Backend>,
    pub(super) terms: Terms,
    /// Oldest first. Their rows adjoin within a family.
    pub(super) segments: Vec<Arc<Segment>>,
    /// Those of the newest segment that there has been.
    pub progress: Progress,
    pub(super) end: Boundary,
    /// The store's, as far as it is known. The rows before `first_row` have expired by that.
    pub(super) low_watermark: WindowId,
    pub(super) first_row: u64,
    /// The second and the group of each expired row that the first segment counts. Each list is sorted.
    pub(super) expired: Vec<Arc<[(i64, i64)]>>,
    /// The groups that have traces, and the profiles of the slow traces.
    pub(super) groups: HashMap<i64, GroupTally>,
    /// The windows and shards of the parts whose traces were given up after they were indexed.
    pub(super) given_up: BTreeSet<(WindowId, u32)>,
    /// The two that it was joined from.
    families: Option<[Arc<Snapshot>; 2]>,
}

impl Snapshot {
    pub(super) fn new(
        backend: Arc<Backend>,
        terms: Terms,
        family: Family,
        segments: Vec<Arc<Segment>>,
    ) -> Self {
        let first_row = segments.first().map_or(family.first_row(), |it| it.head.first_row);
        let start = Progress { rows: first_row, merged_below: first_row, ..Progress::default() };
        let (progress, end) = (segments.last())
            .map_or((start, Boundary::default()), |it| (it.head.progress, it.head.link.to));
        let (low_watermark, expired, groups, given_up, families) = Default::default();
        Self {
            backend,
            terms,
            segments,
            progress,
            end,
            low_watermark,
            first_row,
            expired,
            groups,
            given_up,
            families,
        }
    }

    /// What requests read: the segments, groups and counts of both families. Its other fields are those of the `errors`.
    pub(super) fn joined(sampled: Arc<Self>, errors: Arc<Self>) -> Arc<Self> {
        if sampled.segments.is_empty() {
            return errors;
        }
        let mut both = Self::clone(&errors);
        both.segments.splice(..0, sampled.segments.iter().cloned());
        both.expired.extend_from_slice(&sampled.expired);
        both.groups.extend(sampled.groups.clone());
        Arc::new(Self { families: Some([sampled, errors]), ..both })
    }

    /// The snapshots that it was joined from, or else itself.
    pub(super) fn families(&self) -> Vec<&Self> {
        self.families.as_ref().map_or_else(|| vec![self], |[a, b]| vec![a, b])
    }

    /// That one of those which has `row`.
    pub(super) fn family_of(&self, row: u64) -> &Self {
        self.families.as_ref().map_or(self, |it| &it[Family::of_row(row) as usize])
    }

    pub fn has_segments(&self) -> bool {
        !self.segments.is_empty()
    }

    /// The first window from `first` on that may have sampled traces, as far as the error traces are indexed.
    pub fn next_sampled_window(&self, first: WindowId) -> Option<WindowId> {
        let later =
            &self.segments[self.segments.partition_point(|it| it.head.link.has_expired(first))..];
        let windows = first.0 as i64..i64::MAX;
        later
            .iter()
            .find_map(|it| it.head.sampled_windows.first_in(&windows))
            .map(|it| WindowId(it as u64))
    }

    /// The number of error traces.
    pub fn trace_count(&self) -> u64 {
        self.count_of(Class::Error) + self.count_of(Class::Dropped)
    }

    pub fn count_of(&self, class: Class) -> u64 {
        let whole = self.groups.values().filter(|it| !it.group.is_slow_subgroup());
        whole.filter(|it| it.group.class == class).map(|it| it.traces as u64).sum()
    }

    /// Takes one trace out of the tally of `group`.
    pub(super) fn uncount(&mut self, group: i64) {
        self.uncount_many(group, 1);
    }

    fn uncount_many(&mut self, group: i64, traces: i64) {
        let Some(tally) = self.groups.get_mut(&group) else { return };
        tally.traces -= traces;
        if tally.traces <= 0 {
            self.groups.remove(&group);
        }
    }

    /// The segment that has `row`, and all later ones.
    pub(super) fn segments_from(&self, row: u64) -> &[Arc<Segment>] {
        &self.segments[self.segments.partition_point(|it| it.head.rows().end <= row)..]
    }

    /// The segment of a row that was found in this snapshot.
    pub(super) fn segment_of(&self, row: u64) -> &Segment {
        &self.segments_from(row)[0]
    }

    pub(super) fn row(&self, row: u64) -> Result<Row> {
        self.value_of(Tab::Rows, row)
    }

    /// The source of `row`, which is `whole`.
    pub(super) fn source_of(&self, row: u64, whole: &Row) -> Result<Source> {
        self.value_of(Tab::Sources, row - whole.pointer.rows_before)
    }

    fn value_of<T: serde::de::DeserializeOwned>(&self, tab: Tab, row: u64) -> Result<T> {
        let segment = self.segment_of(row);
        segment
            .get(tab, row - segment.head.first_row)?
            .context("a trace has just expired; try again")
    }

    /// Those of `rows` that are removed although their segment has their briefs. They are sorted.
    pub(super) fn removed(&self, rows: &Range<u64>) -> Result<Vec<u64>> {
        let mut removed = Vec::new();
        self.segments_from(rows.start)
            .iter()
            .try_for_each(|it| it.add_removed(rows, &mut removed))?;
        removed.sort_unstable();
        Ok(removed)
    }

    /// Those of `rows` that are in `segment`, are wanted, and are in the lists and counts.
    pub(super) fn listed_in(
        &self,
        segment: &Segment,
        rows: Range<u64>,
        is_wanted: impl Fn(u64) -> bool,
    ) -> Result<impl Iterator<Item = Result<(u64, Brief)>>> {
        let rows = rows.start.max(self.family_of(rows.start).first_row)..rows.end;
        let removed = self.removed(&rows)?;
        let is_wanted = move |row| is_wanted(row) && removed.binary_search(&row).is_err();
        let briefs = segment.rows_in::<Brief>(Tab::Briefs, rows, is_wanted);
        Ok(briefs.filter(|entry| !entry.as_ref().is_ok_and(|it| it.1.kind == Kind::Late)))
    }

    pub(super) fn brief_if_listed(&self, row: u64) -> Result<Option<Brief>> {
        let Some(segment) = self.segments_from(row).first() else { return Ok(None) };
        Ok(self.listed_in(segment, row..row + 1, |_| true)?.next().transpose()?.map(|it| it.1))
    }

    /// The unexpired rows of `segment` that have an ID or a kind.
    pub(super) fn rows_with(&self, segment: &Segment, fact: Fact) -> Result<Vec<u64>> {
        let (term, mut rows) = (self.terms.hash(fact), Vec::new());
        segment.for_each_posting(Tab::Ids, term..=term, |row| {
            rows.push(segment.head.first_row + row)
        })?;
        rows.retain(|&row| row >= self.family_of(row).first_row);
        Ok(rows)
    }

    /// The unexpired rows that have an ID or a kind, in all segments and from the row `first` on.
    pub(super) fn rows_from(
        &self,
        first: u64,
        fact: Fact<'static>,
    ) -> impl Iterator<Item = Result<u64>> {
        self.segments_from(first).iter().flat_map(move |segment| {
            match self.rows_with(segment, fact) {
                Ok(rows) => rows.into_iter().filter(|&row| row >= first).map(Ok).collect(),
                Err(error) => vec![Err(error)],
            }
        })
    }

    /// Whether reading it can mean to wait for a bucket.
    pub(super) fn is_remote(&self) -> bool {
        self.segments.iter().any(|it| it.is_remote())
    }

    /// Applies `read` to all `items`. If that may wait for a bucket, it is done side by side.
    pub(super) fn read_each<T: Sync, R: Send>(
        &self,
        items: &[T],
        read: impl Fn(&T) -> Result<R> + Sync,
    ) -> Result<Vec<R>> {
        self.on_threads(if self.is_remote() { items.len() } else { 1 }, items, read)
    }

    /// Reads the `items` on up to so many `threads`, as far as other queries have left any.
    pub(super) fn on_threads<T: Sync, R: Send>(
        &self,
        threads: usize,
        items: &[T],
        read: impl Fn(&T) -> Result<R> + Sync,
    ) -> Result<Vec<R>> {
        let spare = &self.backend.spare_threads;
        let taken = spare.try_acquire_many(threads.min(spare.available_permits()) as u32);
        side_by_side(taken.as_ref().map_or(1, |it| it.num_permits()), items, read)
    }

    /// How many unexpired traces of each group a `segment` removes from earlier ones.
    fn removed_by_group(&self, segment: &Segment) -> Result<HashMap<i64, i64>> {
        if segment.has_sums_of_removals(self.first_row) {
            let sums = segment.scan(Tab::RemovedCounts, keys(ALL_TIME..=ALL_TIME)).entries();
            return sums.map(|it| it.map(|((_, group), traces)| (group as i64, traces))).collect();
        }
        let mut sums = HashMap::default();
        for removal in segment.removals(self.first_row) {
            removal?.groups().for_each(|group| *sums.entry(group).or_default() += 1);
        }
        Ok(sums)
    }

    /// Adds up [`Self::groups`] from the segments.
    pub(super) fn tally_groups(&self) -> Result<HashMap<i64, GroupTally>> {
        let mut sum = Self { groups: HashMap::default(), ..self.clone() };
        for segments in self.segments.chunks(8) {
            let read = |it: &Arc<Segment>| {
                it.stream(Tab::Groups).entries().collect::<Result<Vec<(_, GroupTally)>>>()
            };
            for ((id, _), tally) in self.read_each(segments, read)?.into_iter().flatten() {
                sum.groups.entry(id as i64).and_modify(|it| it.add(&tally)).or_insert(tally);
            }
        }
        for segments in self.segments.chunks(8) {
            let removed = self.read_each(segments, |it| self.removed_by_group(it))?;
            removed
                .into_iter()
                .flatten()
                .for_each(|(group, traces)| sum.uncount_many(group, traces));
        }
        self.expired.iter().flat_map(|it| it.iter()).for_each(|it| sum.uncount(it.1));
        Ok(sum.groups)
    }
}

/// Applies `work` to all `items` on up to so many `threads`. Those mostly wait, so they are not taken from a pool for the cores.
pub(super) fn side_by_side<T: Sync, R: Send>(
    threads: usize,
    items: &[T],
    work: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    if threads.min(items.len()) <= 1 {
        return items.iter().map(work).collect();
    }
    let next = AtomicUsize::new(0);
    let take_items = || {
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        let done =
            numbers.map_while(|number| Some(work(items.get(number)?).map(|it| (number, it))));
        done.collect::<Result<Vec<_>>>()
    };
    let shares = std::thread::scope(|scope| {
        let threads =
            Vec::from_iter((0..threads.min(items.len())).map(|_| scope.spawn(take_items)));
        threads
            .into_iter()
            .map(|it| it.join().expect("a panic ends the process"))
            .collect::<Result<Vec<_>>>()
    });
    let mut results = Vec::from_iter(shares?.into_iter().flatten());
    results.sort_unstable_by_key(|it| it.0);
    Ok(results.into_iter().map(|it| it.1).collect())
}
