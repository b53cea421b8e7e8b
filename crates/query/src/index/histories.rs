//! Fetches the counts of groups over the last day, and has `etg-diagnosis` follow their incidents.
//!
//! The counts are filed under the spans' own times, and are read in bins that widen with their age. A group whose hosts have
//! a wrong clock has its present elsewhere, so its narrow bins are laid there.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use etg_diagnosis::{
    Bin, Class, Course, Credence, Group, Hearing, History, KnownIncidents, Provisional,
};
use foldhash::{HashMap, HashSet};

use super::period::Frame;
use super::schema::NANOS_PER_SECOND;
use super::snapshot::Snapshot;
use super::storage::family::Family;
use super::storage::rows::GroupTally;
use super::survey::View;

/// The width of a group's bins, and up to which age in seconds they have it. That does not depend on the length of the
/// period, so zooming in does not change what is called an incident.
const TIERS: [(i64, i64); 4] = [(1, 180), (10, 1_800), (60, 3 * 3_600), (600, 86_400)];
/// A longer period also has bins of an hour, up to this age.
const AGE_SECONDS_MAX: i64 = 32 * 86_400;
const HOUR_SECONDS: i64 = 3_600;
/// Fewer traces make no incident.
const TRACES_MIN: i64 = 5;
/// Groups are examined in batches of about so many bins. One group has up to about [`GROUP_BINS`].
const BATCH_BINS: i64 = 500_000;
const GROUP_BINS: i64 = 700;
/// A group's clock is wrong if it is further than this from that of most spans.
const CLOCK_ERROR_SECONDS_MAX: i64 = 60;
/// So many wrong clocks get bins of their own, those of the latest traces first. Beyond that, a clock that is behind has
/// wider bins, and one that is ahead is followed for up to an hour.
const CLOCKS_MAX: usize = 4;
/// SDKs export this often, so the time from a failure to its output varies by as much.
const EXPORT_MILLIS: i64 = 5_000;

/// The width of the bins in each of some adjoining times, oldest first.
type Layout = Vec<(i64, Range<i64>)>;

/// A group, with its ID and its [outline](Histories::outline).
type Outlined<'a> = (i64, &'a Group, History<'static>);
/// By the ID under which they are counted.
type Bins = HashMap<i64, Vec<Bin>>;

/// For bins up to the second `end`, whose ages count from `present` and go up to `oldest_age`.
fn layout(present: i64, end: i64, oldest_age: i64) -> Layout {
    let tiers = Vec::from_iter(TIERS.into_iter().chain([(HOUR_SECONDS, oldest_age)]).rev());
    // Each tier begins at a bound of the bins of the wider one before it.
    let begin = |tier: usize| {
        let wider = tiers[tier.max(1) - 1].0;
        tiers.get(tier).map_or(end, |it| (present - it.1).max(0) / wider * wider)
    };
    Vec::from_iter((0..tiers.len()).map(|it| (tiers[it].0, begin(it)..begin(it + 1))))
}

/// An `outline` with its `bins`, which were read `from` this second on.
fn filled<'a>(outline: &History<'a>, bins: &'a [Bin], from: i64) -> History<'a> {
    let presumes_calm = outline.presumes_calm && from <= outline.watched_from;
    History { bins, watched_from: outline.watched_from.max(from), presumes_calm, ..outline.clone() }
}

fn family_of(group: &Group) -> Family {
    if group.class.has_failed() { Family::Errors } else { Family::Sampled }
}

/// What is the same for all groups of one view.
pub(super) struct Histories<'a> {
    snapshot: &'a Snapshot,
    view: &'a View,
    /// It is `None` if the index has no traces.
    frame: Option<&'a Frame>,
    hearing: Hearing,
    /// The present by the clock of most spans, and the second at which the sampling policies last changed.
    pub now: i64,
    policies_changed: i64,
    /// The logical time by which every sender had had its first output, and the second to which that went back.
    first_millis: i64,
    backlog_from: i64,
    layout: Layout,
}

impl Snapshot {
    fn latest_output_millis(&self) -> i64 {
        self.groups.values().map(|it| it.output_millis.1).max().unwrap_or(0)
    }

    /// What a group's clock read when the index began to have all output, going by its oldest trace and by its newest. They
    /// agree if its traces were output at the pace at which they failed. After a backlog or a stop, they are too late.
    fn watch_began(&self, tally: &GroupTally) -> [i64; 2] {
        let began =
            self.family_of(family_of(&tally.group).first_row()).progress.watched_from_millis;
        [(tally.first_failed, tally.output_millis.0), (tally.last_failed, tally.last_output_millis)]
            .map(|(failed, output_millis)| {
                failed / NANOS_PER_SECOND - (output_millis - began) / 1000
            })
    }

    /// Whether a group's traces have been output for some time, and no faster than they failed.
    fn keeps_pace(&self, tally: &GroupTally) -> bool {
        let [by_oldest, by_newest] = self.watch_began(tally);
        tally.last_output_millis - tally.output_millis.0 >= EXPORT_MILLIS
            && by_newest - by_oldest <= EXPORT_MILLIS / 1000
    }

    /// The second to which the output up to `first_millis` may have gone back, if it was a backlog. That time was watched for every
    /// group. Old traces that came later, or that keep coming at their own pace, only show a clock that is behind.
    fn backlog_from(&self, first_millis: i64) -> i64 {
        let first = self.groups.values().filter(|it| it.output_millis.0 <= first_millis);
        first
            .filter(|it| !self.keeps_pace(it))
            .map(|it| self.watch_began(it)[0])
            .min()
            .unwrap_or(i64::MAX)
    }

    /// It differs from that of an earlier snapshot if traces have come or gone since.
    pub fn revision(&self) -> u64 {
        let of_family = |it: &Snapshot| it.progress.rows.wrapping_add(it.first_row);
        self.families().into_iter().map(of_family).fold(0, u64::wrapping_add)
    }

    pub(super) fn histories<'a>(
        &'a self,
        view: &'a View,
        frame: Option<&'a Frame>,
    ) -> Histories<'a> {
        let hearing = view.heard.hearing(self.latest_output_millis(), &view.known.faults);
        let newest_output = self.groups.values().map(|it| it.last_output_millis).max().unwrap_or(0);
        let newest_end = frame.map_or(0, |it| it.newest_second + 1);
        let (present, end) = match view.period.end_second.map(i64::from) {
            Some(end) => (newest_end.min(end), end),
            None => (newest_end, (newest_end / HOUR_SECONDS + 2) * HOUR_SECONDS),
        };
        let first_millis =
            self.groups.values().map(|it| it.output_millis.0).min().unwrap_or(0) + EXPORT_MILLIS;
        let shown_age = present - frame.map_or(0, |it| it.seconds().start);
        Histories {
            snapshot: self,
            view,
            frame,
            first_millis,
            backlog_from: self.backlog_from(first_millis),
            now: newest_end + hearing.since(newest_output / 1000) * i64::from(!hearing.has_ended),
            hearing,
            policies_changed: (self.progress.policies_changed_millis)
                .map_or(0, |it| newest_end - 1 - (newest_output - it) / 1000),
            layout: layout(
                present,
                end,
                (shown_age + TIERS[2].1).clamp(TIERS[3].1, AGE_SECONDS_MAX),
            ),
        }
    }

    /// The incidents of all groups, whichever period they have failed in.
    pub fn review(&self, view: &View) -> Result<KnownIncidents> {
        let frame = self.frame(view.period)?;
        let histories = self.histories(view, frame.as_ref());
        let gone =
            view.known.groups().map(|it| it.0).filter(|it| !self.groups.contains_key(&it.id()));
        let groups = self.groups.values().map(|it| &*it.group).chain(gone);
        let groups = Vec::from_iter(groups.filter(|it| it.class != Class::Sampled));
        let mut known = view.known.next_look(
            frame.as_ref().map(|_| histories.now),
            histories.hearing.until.max(self.latest_output_millis() / 1000),
            &histories.hearing.faults,
        );
        histories.follow(&groups, i64::MIN, |group, history, courses| {
            known.record(group, history, courses)
        })?;
        Ok(known)
    }
}

impl Histories<'_> {
    /// Visits those of the `groups` that may have incidents, with their histories and those incidents. The ones that end after the
    /// second `exact_from` have their bounds to the second, unless those are over a day old.
    pub fn follow(
        &self,
        groups: &[&Group],
        exact_from: i64,
        mut visit: impl FnMut(&Group, &History, Vec<Course>),
    ) -> Result<()> {
        let traces = |id: i64| self.snapshot.groups.get(&id).map_or(0, |it| it.traces);
        let mut groups = Vec::from_iter(groups.iter().map(|&it| (it.id(), it, self.outline(it))));
        groups.retain(|it| traces(it.0) >= TRACES_MIN || !self.view.known.of(it.0).is_empty());
        groups.sort_by_key(|it| Reverse((it.2.latest_output, traces(it.0), it.0)));

        let mut clocks = Vec::new();
        // By the clock, unless it is that of most spans. Each batch has the number of its bins.
        let mut batches = BTreeMap::<_, Vec<(i64, Vec<_>)>>::new();
        for group in groups {
            let batches = batches.entry(self.clock_of(&group.2, &mut clocks)).or_default();
            if batches.last().is_none_or(|it| it.0 >= BATCH_BINS) {
                batches.push(Default::default());
            }
            let (bins, batch) = batches.last_mut().expect("one was added");
            let seconds = group.2.failed.end - group.2.failed.start;
            *bins += traces(group.0).min(GROUP_BINS).min(seconds);
            batch.push(group);
        }
        for (clock, batches) in batches {
            let layout = self.layout_for(clock);
            for (_, batch) in batches {
                self.follow_batch(&batch, &layout, exact_from, &mut visit)?;
            }
        }
        Ok(())
    }

    fn follow_batch(
        &self,
        batch: &[Outlined],
        layout: &Layout,
        exact_from: i64,
        mut visit: impl FnMut(&Group, &History, Vec<Course>),
    ) -> Result<()> {
        let counted = batch.iter().flat_map(|it| self.counted_for(it.0));
        let mut bins = self.read_bins(counted.collect(), layout)?;
        let (known, from) = (&self.view.known, layout[0].1.start);
        let credences = self.credences(batch, &bins, layout)?;
        let follow = |(id, _, outline): &Outlined, bins: &Bins| {
            let own = match credences.get(id) {
                Some(credence) => credence.apply(&bins[id], |kind| &bins[&kind.id_in(*id)]),
                None => bins[id].clone(),
            };
            let outline = self.held_back(*id, outline, bins);
            let found = known.follow(*id, &filled(&outline, &own, from));
            (outline, own, found)
        };
        let followed = Vec::from_iter(batch.iter().map(|it| follow(it, &bins)));
        let bounds = batch.iter().zip(&followed).flat_map(|(&(id, ..), (.., found))| {
            let bounds = self.open_bounds(id, found, exact_from);
            let apart = credences.get(&id).map(|_| Provisional::ALL.map(|it| it.id_in(id)));
            [id].into_iter().chain(apart.into_iter().flatten()).map(move |id| (id, bounds.clone()))
        });
        let sharpened = self.sharpen(&mut bins, bounds)?;
        for (it, followed) in batch.iter().zip(followed) {
            let (outline, own, found) =
                if sharpened.contains(&it.0) { follow(it, &bins) } else { followed };
            visit(it.1, &filled(&outline, &own, from), found);
        }
        Ok(())
    }

    /// The IDs whose counts it takes to follow `group`: its own, and those of the provisional traces that are or may become its.
    fn counted_for(&self, group: i64) -> impl Iterator<Item = i64> {
        let own = Provisional::ALL.map(|it| it.id_in(group));
        [group].into_iter().chain(own).chain(self.held_elsewhere(group))
    }

    /// If `group` has an incident, the IDs under which its traces are counted while they are held without their origins.
    fn held_elsewhere(&self, group: i64) -> impl Iterator<Item = i64> {
        let has_incident = self.view.known.of(group).iter().any(|it| !it.is_settled());
        let tally = self.snapshot.groups.get(&group).filter(|_| has_incident);
        let further = tally.into_iter().flat_map(|it| &it.further_failures);
        further.flat_map(|&id| {
            [Provisional::AwaitsServerSpan, Provisional::Held].map(|it| it.id_in(id))
        })
    }

    /// The `outline` of `group`, in which the time is not heard for which its traces may be held in another group.
    fn held_back(&self, group: i64, outline: &History<'static>, bins: &Bins) -> History<'static> {
        let seconds = |held: &[Bin]| Some(held.last()?.start + 1 - held.first()?.start);
        let lag =
            self.held_elsewhere(group).filter_map(|id| seconds(&bins[&id])).max().unwrap_or(0);
        let mut outline = outline.clone();
        outline.hearing.until -= lag;
        outline.hearing.idle_seconds -= lag;
        outline
    }

    /// For each group of the `batch` that has provisional traces, which of them count.
    fn credences(
        &self,
        batch: &[Outlined],
        bins: &Bins,
        layout: &Layout,
    ) -> Result<HashMap<i64, Credence>> {
        let has_any = |id: i64| Provisional::ALL.iter().any(|it| !bins[&it.id_in(id)].is_empty());
        let doubted = Vec::from_iter(batch.iter().filter(|it| has_any(it.0)));
        let mut relatives = HashMap::from_iter(doubted.iter().map(|it| (it.0, Vec::new())));
        for (&id, tally) in self.snapshot.groups.iter().filter(|_| !doubted.is_empty()) {
            for further in &tally.further_failures {
                relatives.entry(*further).and_modify(|it| it.push(id));
            }
        }
        let unread = relatives.values().flatten().copied().filter(|it| !bins.contains_key(it));
        let more = self.read_bins(unread.collect(), layout)?;
        let record =
            |id: &i64| (&bins.get(id).unwrap_or_else(|| &more[id])[..], self.view.known.of(*id));
        let credence = |(id, _, outline): &Outlined| {
            let watched = outline.watched_from.max(layout[0].1.start)..outline.failed.end;
            let relatives = Vec::from_iter(relatives[id].iter().map(record));
            (*id, Credence::new(record(id), &relatives, watched))
        };
        Ok(doubted.into_iter().map(credence).collect())
    }

    fn read_bins(&self, ids: HashSet<i64>, layout: &Layout) -> Result<Bins> {
        let mut bins = Bins::from_iter(ids.iter().map(|&id| (id, Vec::new())));
        for (width, seconds) in layout.iter().filter(|_| !ids.is_empty()).cloned() {
            self.add_bins(&mut bins, &ids, width, seconds)?;
        }
        Ok(bins)
    }

    fn add_bins(
        &self,
        bins: &mut Bins,
        ids: &HashSet<i64>,
        width: i64,
        seconds: Range<i64>,
    ) -> Result<()> {
        let add = |id, bin| bins.entry(id).or_default().push(bin);
        self.snapshot.for_each_bin(width, seconds, |id| ids.contains(&id), add)
    }

    /// The history of `group`, without its bins.
    fn outline(&self, group: &Group) -> History<'static> {
        let (mut hearing, View { period, is_watched, sampled_lag, .. }) =
            (self.hearing.clone(), self.view);
        let family = family_of(group);
        if family == Family::Sampled {
            hearing.until -= sampled_lag;
            hearing.idle_seconds -= sampled_lag;
        }
        let (as_of, now) = (period.end_second.map(i64::from), self.now);
        let empty = History { as_of, now, hearing, is_watched: *is_watched, ..History::default() };
        let Some((tally, frame)) = self.snapshot.groups.get(&group.id()).zip(self.frame) else {
            // Its traces are all gone, so none is older than one of its incidents.
            let never = i64::MAX / NANOS_PER_SECOND;
            return History { watched_from: never, failed: never..never, ..empty };
        };
        let mut history = History {
            failed: tally.first_failed / NANOS_PER_SECOND..tally.last_failed / NANOS_PER_SECOND + 1,
            newest_failure_output: tally.last_output_millis / 1000,
            latest_output: tally.output_millis.1 / 1000,
            ..empty
        };

        let [by_oldest, by_newest] = self.snapshot.watch_began(tally);
        let of_most =
            if family == Family::Errors { frame.watched_from } else { frame.sampled_from };
        let has_always_failed =
            tally.output_millis.0 <= self.first_millis && self.snapshot.keeps_pace(tally);
        let of_most = of_most.max(if has_always_failed {
            by_oldest
        } else {
            by_oldest.min(self.backlog_from)
        });
        let began = match history.own_now() > now + CLOCK_ERROR_SECONDS_MAX {
            true => of_most.max(by_oldest.min(by_newest)),
            false => of_most.min(by_oldest.max(by_newest)),
        };
        // Other policies keep and drop other traces, which is no incident.
        let changed = if group.class == Class::Error { 0 } else { self.policies_changed };
        history.watched_from = began.max(changed);
        history.presumes_calm =
            group.is_never_usual() && self.snapshot.progress.dropped_until.is_none();
        history
    }

    /// The present by the wrong clock that a group has, if it has one. That is among the `clocks` afterwards.
    fn clock_of(&self, history: &History, clocks: &mut Vec<i64>) -> Option<i64> {
        let own_now = history.own_now();
        let agrees = |clock: &i64| (own_now - clock).abs() <= CLOCK_ERROR_SECONDS_MAX;
        let is_live = history.as_of.is_none()
            && !history.hearing.has_ended
            && !history.failed.is_empty()
            && own_now - history.failed.end <= TIERS[1].1;
        if !is_live || agrees(&self.now) {
            return None;
        }
        if !clocks.iter().any(agrees) && clocks.len() < CLOCKS_MAX {
            clocks.push(own_now);
        }
        clocks.iter().copied().find(agrees)
    }

    fn layout_for(&self, clock: Option<i64>) -> Layout {
        let Some(present) = clock else { return self.layout.clone() };
        let own = layout(present, present + CLOCK_ERROR_SECONDS_MAX + 1, TIERS[3].1);
        if present < self.now {
            return own;
        }
        // Only some of the group's hosts may be ahead, or only one trace.
        let from = self.layout.last().map_or(0, |it| it.1.end);
        let later = own.into_iter().map(|(width, it)| (width, it.start.max(from)..it.end));
        self.layout.iter().cloned().chain(later).collect()
    }

    /// The bounds of the incidents `found` in a group that are new or may still move.
    fn open_bounds(&self, group: i64, found: &[Course], exact_from: i64) -> Vec<i64> {
        let known = self.view.known.of(group);
        let bounds = |it: &Course| [it.incident().start_second, it.incident().end_second];
        let wanted =
            found.iter().filter(|it| !it.is_settled() || it.incident().end_second > exact_from);
        let new = wanted
            .flat_map(bounds)
            .filter(|second| !known.iter().flat_map(bounds).any(|it| it == *second));
        new.chain(known.iter().filter(|it| !it.is_settled()).map(|it| it.incident().end_second))
            .collect()
    }

    /// Replaces the wide `bins` around each group's `bounds` by bins of a second. Returns the groups that had any.
    fn sharpen(
        &self,
        bins: &mut Bins,
        bounds: impl Iterator<Item = (i64, Vec<i64>)>,
    ) -> Result<HashSet<i64>> {
        let mut slots = BTreeMap::<_, HashSet<i64>>::new();
        for (id, bounds) in bounds {
            let is_around = |bin: &mut Bin| {
                (2..HOUR_SECONDS).contains(&bin.seconds)
                    && bounds.iter().any(|it| (bin.start..=bin.start + bin.seconds).contains(it))
            };
            for bin in bins.entry(id).or_default().extract_if(.., is_around) {
                slots.entry((bin.start, bin.seconds)).or_default().insert(id);
            }
        }
        for (&(start, width), ids) in &slots {
            self.add_bins(bins, ids, 1, start..start + width)?;
        }
        let sharpened = HashSet::from_iter(slots.into_values().flatten());
        sharpened.iter().for_each(|&id| bins.entry(id).or_default().sort_by_key(|it| it.start));
        Ok(sharpened)
    }
}
