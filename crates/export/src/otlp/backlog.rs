//! The places in the store of the spans that the backend has not accepted, and when to send each again.
//!
//! A refusal does not show whose fault it is. A backend may answer 400 to everything because the URL is
//! wrong, and 500 to one trace for ever. So no refusal is final: the export goes on, and the spans stay in
//! this list until they are accepted, or are [set aside](super::set_aside). Retention waits for the list,
//! but for the stretches that are [unpinned](Terms::is_unpinned).
//!
//! The invariant is that every span before the exporter's checkpoint was accepted, is set aside, or lies in a
//! [`Stretch`] of the list. The list and the checkpoint are saved in one object. Stretches are disjoint, and in the order of the output.
//!
//! The list is bounded by joining neighbours. That costs nothing if they adjoin, as they do while a backend
//! refuses everything. Otherwise the accepted spans between them are sent again, so the closest are joined.

use std::time::{Duration, Instant};

use etg_core::WindowId;
use etg_store::Checkpoint;
use serde::{Deserialize, Serialize};

/// So many stretches take about 100 kB in the store.
pub const STRETCHES_MAX: usize = 10_000;
const BACKOFF_MIN: Duration = Duration::from_millis(200);
/// The longest that a stretch waits between two attempts, unless others are in the way.
pub const RETRY_BACKOFF_MAX: Duration = Duration::from_secs(60);

/// An exponential backoff with jitter, after so many earlier `failures`.
pub fn backoff(failures: u32, max: Duration) -> Duration {
    max.min(BACKOFF_MIN * 2_u32.pow(failures.min(16))).mul_f64(0.5 + fastrand::f64() / 2.0)
}

/// How a stretch is read again and accounted for. Its parts have the same terms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Terms {
    /// The [hash](crate::Selection::hash) of the selection that has chosen its traces, if the export has had another since.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub selection: Option<u32>,
    /// Its spans would be set aside, but the copies are at their limit. Retention does not wait for them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_unpinned: bool,
    /// Its number of spans is not what a reading finds, as when it was counted for a larger share. So a difference is no loss.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_estimate: bool,
}

/// Consecutive spans of the output, or of one tenant's part of that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stretch {
    pub start: Checkpoint,
    pub end: Checkpoint,
    /// How many spans the export had read before these. Checkpoints do not show what lies between two stretches.
    pub spans_before: u64,
    pub spans: u64,
    #[serde(flatten)]
    pub terms: Terms,
    /// How often it has failed as a request of its own, in this process.
    #[serde(skip)]
    pub failures: u32,
    /// When to send it again. `None` is at once.
    #[serde(skip)]
    pub due: Option<Instant>,
}

/// Compares what is saved, so that a failed retry is no reason to save again.
impl PartialEq for Stretch {
    fn eq(&self, other: &Self) -> bool {
        (self.start, self.end, self.spans, self.terms)
            == (other.start, other.end, other.spans, other.terms)
    }
}

impl Stretch {
    /// The same spans, after one more failure.
    pub fn postponed(self, earlier_failures: u32) -> Self {
        let due = Some(Instant::now() + backoff(earlier_failures, RETRY_BACKOFF_MAX));
        Self { failures: earlier_failures + 1, due, ..self }
    }

    fn spans_until(&self, next: &Self) -> u64 {
        next.spans_before.saturating_sub(self.spans_before + self.spans)
    }

    /// Whether `next` follows it directly, and can be sent with it.
    fn adjoins(&self, next: &Self) -> bool {
        self.spans_until(next) == 0 && self.terms == next.terms
    }

    /// One stretch that has this one, a `next` that begins no earlier, and all in between.
    pub fn joined(self, next: Self) -> Self {
        let (own, other) = (self.terms, next.terms);
        let is_estimate = own.is_estimate || other.is_estimate || next.start < self.end;
        let between = if is_estimate { 0 } else { self.spans_until(&next) };
        Self {
            end: self.end.max(next.end),
            spans: self.spans + between + next.spans,
            terms: Terms { is_unpinned: own.is_unpinned && other.is_unpinned, is_estimate, ..own },
            failures: self.failures.max(next.failures),
            due: self.due.max(next.due),
            ..self
        }
    }

    /// What remains after a reading that has found so many `spans` of it, and `goes_on_at` some place unless it has ended.
    /// If nothing remains, the error is the number of spans that it should have found too.
    pub fn after(self, spans: u64, goes_on_at: Option<Checkpoint>) -> Result<Self, u64> {
        let (spans_before, spans) = (self.spans_before + spans, self.spans.saturating_sub(spans));
        match goes_on_at.filter(|&it| it < self.end) {
            Some(start) => Ok(Self { start: start.max(self.start), spans_before, spans, ..self }),
            None => Err(spans),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Backlog(Vec<Stretch>);

impl FromIterator<Stretch> for Backlog {
    fn from_iter<T: IntoIterator<Item = Stretch>>(stretches: T) -> Self {
        let mut stretches = Vec::from_iter(stretches);
        stretches.sort_by_key(|it| it.start);
        Self(stretches)
    }
}

impl Backlog {
    pub fn spans(&self) -> u64 {
        self.0.iter().map(|stretch| stretch.spans).sum()
    }

    pub fn stretches(&self) -> &[Stretch] {
        &self.0
    }

    /// The stretches that retention waits for.
    pub fn pinned(&self) -> impl Iterator<Item = &Stretch> {
        self.0.iter().filter(|it| !it.terms.is_unpinned)
    }

    pub fn has_unpinned(&self) -> bool {
        self.0.iter().any(|it| it.terms.is_unpinned)
    }

    /// Unpins the stretches that begin before `end`.
    pub fn unpin_before(&mut self, end: Checkpoint) {
        self.0.iter_mut().filter(|it| it.start < end).for_each(|it| it.terms.is_unpinned = true);
    }

    pub fn change_terms(&mut self, change: impl Fn(&mut Terms)) {
        self.0.iter_mut().for_each(|it| change(&mut it.terms));
    }

    /// Removes the first stretches that are `wanted`, up to `count`.
    pub fn take(&mut self, count: usize, wanted: impl Fn(&Stretch) -> bool) -> Vec<Stretch> {
        self.0.extract_if(.., |it| wanted(it)).take(count).collect()
    }

    /// Removes the unpinned stretches that retention has deleted, if it keeps the windows from `low_watermark` on.
    pub fn take_expired(&mut self, low_watermark: WindowId) -> Vec<Stretch> {
        self.take(usize::MAX, |it| it.terms.is_unpinned && it.end.window < low_watermark)
    }

    /// How many of its spans lie after `place`.
    pub fn spans_after(&self, place: Checkpoint) -> u64 {
        self.0.iter().filter(|it| it.start >= place).map(|it| it.spans).sum()
    }

    pub fn insert(&mut self, stretch: Stretch) {
        self.0.insert(self.0.partition_point(|other| other.start < stretch.start), stretch);
    }

    /// Inserts `stretch`, and joins it with its neighbours if those overlap it, or adjoin it and are as untried.
    pub fn merge(&mut self, stretch: Stretch) {
        self.insert(stretch);
        self.0.dedup_by(|next, last| {
            let are_untried = last.failures == 0 && next.failures == 0;
            // Unpinned stretches stay short, as their loss is reported only once retention has deleted all of one.
            let is_joined = next.start < last.end && last.terms.selection == next.terms.selection
                || last.adjoins(next) && are_untried && !last.terms.is_unpinned;
            if is_joined {
                *last = last.joined(*next);
            }
            is_joined
        });
    }

    /// Removes the stretch that has been due for longest at `now`.
    pub fn take_due(&mut self, now: Instant) -> Option<Stretch> {
        let (place, first) = self.0.iter().enumerate().min_by_key(|(_, stretch)| stretch.due)?;
        (first.due <= Some(now)).then(|| self.0.remove(place))
    }

    /// Whether some stretch has yet to fail as a request of its own. [`Self::take_due`] returns those first.
    pub fn has_untried(&self) -> bool {
        self.0.iter().any(|stretch| stretch.due.is_none())
    }

    pub fn make_all_due(&mut self) {
        self.0.iter_mut().for_each(|stretch| stretch.due = None);
    }

    /// The backend has accepted a stretch that it had refused. Those that adjoin it have probably failed for
    /// the same reason, so they become one, which is due at once.
    pub fn resume_after(&mut self, accepted: &Stretch) {
        let first = self.0.partition_point(|stretch| stretch.start < accepted.start);
        let mut previous = accepted;
        let adjoins = |next| std::mem::replace(&mut previous, next).adjoins(next);
        let count = self.0[first..].iter().map(adjoins).take_while(|&it| it).count();
        if let Some(run) = self.0.drain(first..first + count).reduce(Stretch::joined) {
            self.0.insert(first, Stretch { due: None, failures: 0, ..run });
        }
    }

    /// Joins stretches until at most `count` are left, or only those of different selections.
    pub fn shrink_to(&mut self, count: usize) {
        while self.0.len() > count {
            let cost = |&place: &usize| {
                let (left, right) = (&self.0[place - 1], &self.0[place]);
                (left.terms != right.terms, left.spans_until(right), left.spans + right.spans)
            };
            let may_join =
                |&it: &usize| self.0[it - 1].terms.selection == self.0[it].terms.selection;
            let Some(place) = (1..self.0.len()).filter(may_join).min_by_key(cost) else { return };
            let right = self.0.remove(place);
            self.0[place - 1] = self.0[place - 1].joined(right);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(number: u64) -> Stretch {
        let at = |spans| Checkpoint { spans, ..Checkpoint::default() };
        let (start, end) = (at(number), at(number + 1));
        Stretch {
            start,
            end,
            spans_before: number,
            spans: 1,
            terms: Terms::default(),
            failures: 0,
            due: None,
        }
    }

    #[test]
    fn a_full_list_keeps_every_span_and_joins_the_closest() {
        let mut backlog = Backlog::default();
        let numbers = (0..STRETCHES_MAX as u64).map(|number| 10 * number).chain([51, 73]);
        numbers.clone().for_each(|number| backlog.insert(span(number)));
        backlog.shrink_to(STRETCHES_MAX);
        assert_eq!(backlog.0.len(), STRETCHES_MAX);
        assert_eq!(backlog.spans(), STRETCHES_MAX as u64 + 2 + 2, "only 71 and 72 are added");
        let covers = |it: &Stretch, number| (it.start.spans..it.end.spans).contains(&number);
        assert!(numbers.into_iter().all(|number| backlog.0.iter().any(|it| covers(it, number))));
    }

    #[test]
    fn an_acceptance_resumes_only_what_adjoins() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        [1, 4, 5, 6, 8].into_iter().for_each(|number| backlog.insert(span(number).postponed(9)));
        backlog.resume_after(&span(3));
        assert_eq!(backlog.take_due(now), Some(Stretch { end: span(6).end, spans: 3, ..span(4) }));
        assert_eq!((backlog.take_due(now), backlog.spans()), (None, 2));
    }
}
