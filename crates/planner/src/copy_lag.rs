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
//! - The lag falls only on evidence: a smaller one has been measured since, and every copy answers. Plans pass it on.

use std::collections::VecDeque;

use etg_core::Plan;
use etg_stream::{LogicalTime, Offset, StreamEnd, StreamId};

/// Beyond this many cuts that some copy has not reached, neighbours are merged. The lag then seems longer than it is.
const UNREACHED_MAX: usize = 128;

/// What one query for the streams' ends has found out about their copies.
#[derive(Debug)]
pub struct Copies {
    /// The length of the shortest copy of each stream that is open.
    pub shortest: Vec<(StreamId, Offset)>,
    /// Whether every copy was looked at.
    pub are_all_seen: bool,
}

#[derive(Debug, Default)]
pub struct CopyLag {
    /// What the query that is under way has found. Streams that are no files have no copies.
    pub found: Option<Copies>,
    /// The cuts that found anything new, and that not every copy is known to have reached: when each was answered, and its ends.
    unreached: VecDeque<(LogicalTime, Vec<Offset>)>,
    /// The last query found a copy short of one of those.
    was_behind: bool,
    /// The recent measurements that no later one equals or exceeds: when each was made, and its milliseconds.
    peaks: VecDeque<(LogicalTime, u64)>,
}

impl CopyLag {
    pub fn resume(last: &Plan) -> Self {
        let indexed = last.streams.iter().map(|it| it.indexed.offset).collect();
        Self {
            unreached: [(last.time, indexed)].into(),
            peaks: [(last.time, last.copy_lag_millis.unwrap_or(0))].into(),
            ..Self::default()
        }
    }

    pub fn millis(&self) -> u64 {
        self.peaks.front().map_or(0, |&(_, millis)| millis)
    }

    /// A cut is answered at `time`. It has `new_ends` if any stream has grown.
    pub fn on_cut(&mut self, time: LogicalTime, new_ends: Option<&[StreamEnd]>, reach_millis: u64) {
        let Some(Copies { shortest, are_all_seen }) = self.found.take() else { return };
        if let Some(millis) = self.measure(time, &shortest) {
            self.peaks.retain(|&(_, peak)| peak > millis);
            self.peaks.push_back((time, millis));
        }
        // What has just got to the slowest copy is owed a reach. And a copy that is made in rounds falls as far behind again.
        let is_over =
            |&(at, millis): &(LogicalTime, u64)| at.plus(reach_millis).plus(millis) < time;
        while are_all_seen && self.peaks.len() > 1 && is_over(&self.peaks[0]) {
            self.peaks.pop_front();
        }
        self.unreached.extend(new_ends.map(|it| (time, it.iter().map(|end| end.offset).collect())));
        if self.unreached.len() > UNREACHED_MAX {
            let pairs = self.unreached.make_contiguous().chunks(2);
            self.unreached = pairs.map(|it| (it[0].0, it[it.len() - 1].1.clone())).collect();
        }
    }

    /// The lag that the `shortest` copies show at `time`, unless they had nothing to catch up with.
    fn measure(&mut self, time: LogicalTime, shortest: &[(StreamId, Offset)]) -> Option<u64> {
        let &(oldest, _) = self.unreached.front()?;
        let is_reached = |(_, ends): &mut (_, Vec<Offset>)| {
            shortest.iter().all(|(stream, length)| ends.get(stream.index()) <= Some(length))
        };
        while self.unreached.pop_front_if(is_reached).is_some() {}
        let is_behind = !self.unreached.is_empty();
        let was_behind = std::mem::replace(&mut self.was_behind, is_behind);
        Some(if is_behind || was_behind { time.since(oldest) } else { 0 })
    }

    /// Takes back what cuts have claimed of `stream` beyond `end`.
    pub fn limit(&mut self, stream: StreamId, end: Offset) {
        let claimed = self.unreached.iter_mut().filter_map(|it| it.1.get_mut(stream.index()));
        claimed.for_each(|claimed| *claimed = end.min(*claimed));
    }
}
