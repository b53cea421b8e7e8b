//! How far copies of the files are behind each other, and so how much less time a cut covers.
//!
//! A cut takes each stream's end from its longest copy. But that copy may be lost at any moment, and the others then bring
//! the rest of a trace later. So a cut covers only the time up to its request *less the lag*, which is how long the slowest
//! copy has lately taken to get what a cut had found.
//!
//! For example, with a reach of 3 s, a cut finds an error at 20 s, and a second copy is 10 s behind. The trace is whole once
//! a cut covers 23 s, which is at 33 s. By then the second copy has all its spans too, whether or not the first is still there.
//!
//! # Invariants
//!
//! - A copy is compared only with earlier cuts. Collectors that share a folder therefore have no lag at all, and a lag
//!   that is shorter than the time between two cuts goes unseen.
//! - A stream's lag falls only on evidence about that stream: all its copies answer, and have just got some bytes sooner. So a quiet
//!   stream keeps its lag, unless it has ended or has only one copy left. Plans pass it on.
//! - But a single delay is no lag. Once a stream's copies are level, evidence about any stream lowers it to what its last two separate
//!   deliveries have both shown. Otherwise one hitch in copying a quiet file would slow all traces for good.
//! - A single delay may still be the first sign of a lag. That matters only once the longest copy is lost, so the last delivery counts in
//!   full again while any copy is out of reach. So does a round of a copy that stands still for too long to be waited for otherwise.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::from_fn;

use etg_core::{Plan, StreamPlan};
use etg_stream::{LogicalTime, Offset, StreamEnd, StreamId};

/// Beyond this many cuts that some copy has not reached, neighbours are merged. The lag then seems longer than it is.
const UNREACHED_MAX: usize = 128;

/// What one query for the streams' ends has found out about their copies.
#[derive(Debug)]
pub struct Copies {
    /// The length of the shortest copy of each stream that is open.
    pub shortest: Vec<(StreamId, Offset)>,
    /// Those of these streams that have no more than one working copy.
    pub alone: Vec<StreamId>,
    /// For each copy that seems to be made in long rounds, its stream and the milliseconds of a round. It is left out of `shortest` for
    /// most of each round.
    pub rounds: Vec<(StreamId, u64)>,
    /// Whether every copy was looked at.
    pub are_all_seen: bool,
}

#[derive(Debug, Default)]
pub struct CopyLag {
    /// What the query that is under way has found. Streams that are no files have no copies.
    pub found: Option<Copies>,
    streams: Vec<StreamLag>,
    /// The time of the plan from which this planner has gone on.
    resumed_at: Option<LogicalTime>,
}

#[derive(Debug, Default)]
struct StreamLag {
    /// The greatest length that a cut has found.
    longest: Offset,
    /// The cuts that found it longer, and that not every copy is known to have reached: when each was answered, and its length.
    unreached: VecDeque<(LogicalTime, Offset)>,
    /// The last query found a copy short of one of those.
    was_behind: bool,
    /// The recent measurements that no later one equals or exceeds: when each was made, and its milliseconds.
    peaks: VecDeque<(LogicalTime, u64)>,
    /// How long the last two deliveries took, in milliseconds. Bytes that were under way together are one delivery, as one hitch delays them all.
    deliveries: [u64; 2],
    /// When the first bytes of the last delivery were in every copy.
    delivered_at: LogicalTime,
}

impl CopyLag {
    pub fn resume(last: &Plan) -> Self {
        let resume = |it: &StreamPlan| StreamLag {
            longest: it.indexed.offset,
            unreached: [(last.time, it.indexed.offset)].into(),
            was_behind: false,
            peaks: [(last.time, it.copy_lag_millis.unwrap_or(0))].into(),
            deliveries: it.copy_deliveries_millis.unwrap_or_default(),
            delivered_at: last.time,
        };
        Self {
            found: None,
            streams: last.streams.iter().map(resume).collect(),
            resumed_at: Some(last.time),
        }
    }

    /// The greatest lag of any stream.
    pub fn millis(&self) -> u64 {
        (0..self.streams.len()).filter_map(|stream| self.millis_of(stream)).max().unwrap_or(0)
    }

    /// The lag of one `stream`, if it has any.
    pub fn millis_of(&self, stream: usize) -> Option<u64> {
        self.streams.get(stream)?.peaks.iter().map(|it| it.1).max().filter(|&millis| millis > 0)
    }

    /// How long the last two deliveries of `stream` took, unless both were prompt. The next planner cannot time one that is under way,
    /// so that counts with the stream's lag.
    pub fn deliveries_of(&self, stream: usize) -> Option<[u64; 2]> {
        let (lag, millis) = (self.streams.get(stream)?, self.millis_of(stream).unwrap_or(0));
        let [earlier, last] = lag.deliveries;
        let deliveries = match lag.unreached.front() {
            Some(&(oldest, _)) if oldest > lag.delivered_at => [last, millis],
            Some(_) => [earlier, last.max(millis)],
            None => lag.deliveries,
        };
        (deliveries != [0; 2]).then_some(deliveries)
    }

    /// A cut is answered at `time`. It has `new_ends` if any stream has grown.
    pub fn on_cut(&mut self, time: LogicalTime, new_ends: Option<&[StreamEnd]>, reach_millis: u64) {
        let Some(Copies { shortest, alone, rounds, are_all_seen }) = self.found.take() else {
            return;
        };
        let (shortest, alone) = (BTreeMap::from_iter(shortest), BTreeSet::from_iter(alone));
        let new_ends = new_ends.unwrap_or_default();
        self.streams.resize_with(self.streams.len().max(new_ends.len()), StreamLag::default);
        let mut has_evidence = false;
        for (stream, lag) in (0..).map(StreamId).zip(&mut self.streams) {
            let length = shortest.get(&stream).copied();
            if !are_all_seen {
                lag.raise_to(lag.deliveries[1]);
                rounds.iter().filter(|it| it.0 == stream).for_each(|it| lag.raise_to(it.1));
            }
            let reached = lag.measure(time, length.unwrap_or(Offset::MAX), are_all_seen);
            let cannot_lag = length.is_none() || alone.contains(&stream) && !lag.was_behind;
            // What an earlier planner has found may be of any age, so its arrival shows no lag to be short.
            let has_arrived = reached > self.resumed_at;
            has_evidence |= are_all_seen && has_arrived && !cannot_lag;
            if are_all_seen && (has_arrived || cannot_lag) {
                lag.forget_old_peaks(time, reach_millis);
            }
            if cannot_lag && lag.peaks.is_empty() {
                lag.deliveries = [0; 2];
            }
            new_ends.get(stream.index()).inspect(|end| lag.await_copies(time, end.offset));
        }
        for lag in self.streams.iter_mut().filter(|it| has_evidence && it.unreached.is_empty()) {
            lag.forget_single_delay(time, reach_millis);
        }
    }

    /// Takes back what cuts have claimed of `stream` beyond `end`.
    pub fn limit(&mut self, stream: StreamId, end: Offset) {
        let Some(lag) = self.streams.get_mut(stream.index()) else { return };
        let claimed = lag.unreached.iter_mut().map(|it| &mut it.1).chain([&mut lag.longest]);
        claimed.for_each(|claimed| *claimed = end.min(*claimed));
    }
}

impl StreamLag {
    /// Notes the lag that the `shortest` copy shows at `time`. Returns the time of the last cut that it has just reached. Without
    /// one, the measurement is only a lower bound.
    fn measure(
        &mut self,
        time: LogicalTime,
        shortest: Offset,
        are_all_seen: bool,
    ) -> Option<LogicalTime> {
        let &(oldest, _) = self.unreached.front()?;
        let reached = from_fn(|| self.unreached.pop_front_if(|it| it.1 <= shortest)).last();
        let is_behind = !self.unreached.is_empty();
        let was_behind = std::mem::replace(&mut self.was_behind, is_behind);
        let millis = if is_behind || was_behind { time.since(oldest) } else { 0 };
        self.peaks.retain(|&(_, peak)| peak > millis);
        self.peaks.push_back((time, millis));
        // A prompt delivery to some copies says nothing about the others.
        if reached.is_some() && (are_all_seen || millis > 0) {
            if oldest > self.delivered_at {
                (self.deliveries, self.delivered_at) = ([self.deliveries[1], 0], time);
            }
            self.deliveries[1] = self.deliveries[1].max(millis);
        }
        reached.map(|(answered_at, _)| answered_at)
    }

    fn forget_old_peaks(&mut self, time: LogicalTime, reach_millis: u64) {
        while self.peaks.pop_front_if(|peak| is_over(*peak, time, reach_millis)).is_some() {}
    }

    fn forget_single_delay(&mut self, time: LogicalTime, reach_millis: u64) {
        let repeated = self.deliveries[0].min(self.deliveries[1]);
        for peak in self.peaks.iter_mut().filter(|peak| is_over(**peak, time, reach_millis)) {
            peak.1 = peak.1.min(repeated);
        }
    }

    fn raise_to(&mut self, millis: u64) {
        if millis > self.peaks.iter().map(|it| it.1).max().unwrap_or(0) {
            self.peaks.retain(|peak| peak.0 > self.delivered_at);
            self.peaks.push_front((self.delivered_at, millis));
        }
    }

    /// The cut at `time` has found a copy of this `length`.
    fn await_copies(&mut self, time: LogicalTime, length: Offset) {
        if std::mem::replace(&mut self.longest, length) < length {
            self.unreached.push_back((time, length));
        }
        if self.unreached.len() > UNREACHED_MAX {
            let pairs = self.unreached.make_contiguous().chunks(2);
            self.unreached = pairs.map(|it| (it[0].0, it[it.len() - 1].1)).collect();
        }
    }
}

/// What has just got to the slowest copy is owed a reach. And a copy that is made in rounds falls as far behind again.
fn is_over((at, millis): (LogicalTime, u64), time: LogicalTime, reach_millis: u64) -> bool {
    at.plus(reach_millis).plus(millis) < time
}

#[cfg(test)]
mod tests {
    use etg_core::{Bounds, Distance, Settings, WindowId};

    use super::*;

    /// Makes the cut at `second`, if the two streams have these `lengths` at each second. The copy of the second is 8 s behind.
    fn cut(lag: &mut CopyLag, second: u64, lengths: impl Fn(u64) -> [Offset; 2]) -> u64 {
        let (ends, copied) = (lengths(second), lengths(second.saturating_sub(8))[1]);
        let shortest = vec![(StreamId(0), ends[0]), (StreamId(1), copied)];
        lag.found =
            Some(Copies { shortest, alone: Vec::new(), rounds: Vec::new(), are_all_seen: true });
        let is_new = ends != lengths(second - 1);
        let ends = ends.map(StreamEnd::at);
        lag.on_cut(LogicalTime(1_000 * second), is_new.then_some(&ends), 3_000);
        lag.millis()
    }

    /// The least lag from 20 s on.
    fn least_lag(lengths: impl Fn(u64) -> [Offset; 2]) -> u64 {
        let mut lag = CopyLag::default();
        let lags = Vec::from_iter((1..60).map(|second| cut(&mut lag, second, &lengths)));
        lags.into_iter().skip(20).min().unwrap()
    }

    /// The lag at 60 s, if the second stream has this `length` beside a busy one, and another planner has gone on from `takeover`.
    fn lag_after(takeover: u64, length: impl Fn(u64) -> Offset) -> u64 {
        let (mut lag, lengths) = (CopyLag::default(), |second| [second, length(second)]);
        (1..=takeover).for_each(|second| _ = cut(&mut lag, second, lengths));
        let bounds = Bounds { reach: Distance::lines(1), lookback: None };
        let mut plan = Plan::empty(WindowId(0), Settings::new(bounds, Vec::new()), 2);
        plan.time = LogicalTime(1_000 * takeover);
        for (stream, it) in plan.streams.iter_mut().enumerate() {
            it.indexed.offset = lengths(takeover)[stream];
            it.copy_lag_millis = lag.millis_of(stream);
            it.copy_deliveries_millis = lag.deliveries_of(stream);
        }
        let mut lag = CopyLag::resume(&plan);
        (takeover + 1..=60).for_each(|second| _ = cut(&mut lag, second, lengths));
        lag.millis()
    }

    #[test]
    fn the_next_planner_tells_a_single_delay_from_a_steady_lag() {
        for takeover in 1..40 {
            assert_eq!(lag_after(takeover, |second| second.min(1)), 0, "at {takeover} s");
        }
        for takeover in 10..40 {
            let twice = |second: u64| second.min(1) + u64::from(second >= 15);
            assert_eq!(lag_after(takeover, twice), 8_000, "at {takeover} s");
        }
    }

    /// A length that grows for 12 s, and again from 45 s on.
    fn with_pause(second: u64) -> Offset {
        second.min(12) + second.saturating_sub(45)
    }

    #[test]
    fn a_lag_outlasts_a_quiet_time() {
        assert_eq!(least_lag(|second| [with_pause(second); 2]), 8_000);
    }

    #[test]
    fn a_single_delay_of_a_quiet_stream_is_forgotten_beside_a_busy_one() {
        assert_eq!(least_lag(|second| [second, second.min(1)]), 0);
        assert_eq!(least_lag(|second| [second, second.min(5)]), 0);
        assert_eq!(least_lag(|second| [0, second.min(5)]), 8_000);
    }

    #[test]
    fn a_single_delay_counts_again_while_a_copy_is_out_of_reach() {
        let (mut lag, lengths) = (CopyLag::default(), |second: u64| [second, second.min(5)]);
        (1..40).for_each(|second| _ = cut(&mut lag, second, lengths));
        assert_eq!(lag.millis(), 0);
        for second in 40..80 {
            let (alone, ends) = (vec![StreamId(0), StreamId(1)], lengths(second));
            let shortest = alone.iter().copied().zip(ends).collect();
            lag.found = Some(Copies { shortest, alone, rounds: Vec::new(), are_all_seen: false });
            lag.on_cut(LogicalTime(1_000 * second), Some(&ends.map(StreamEnd::at)), 3_000);
            assert_eq!(lag.millis(), 8_000);
        }
        assert_eq!(cut(&mut lag, 80, lengths), 0);
    }

    #[test]
    fn a_busy_stream_says_nothing_about_the_copies_of_a_quiet_one() {
        assert_eq!(least_lag(|second| [second, with_pause(second)]), 8_000);
    }
}
