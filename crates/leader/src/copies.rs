//! Compares the copies of the files at each cut, if the reach is in time. The planner's module `copy_lag` says what for.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_planner::Copies;
use etg_rpc::protocol::CopyId;
use etg_stream::{Offset, StreamEnd, StreamId};
use futures::future::join_all;
use tokio::time::Instant;
use tracing::warn;

use super::driver::Driver;

/// A copy that has not grown for so long, while a longer one answers, is taken to be broken. It delays no trace until it grows
/// again, or is the longest that is left.
const STANDSTILL_MAX: Duration = Duration::from_secs(30);

/// Where the copies of the open streams end. The list of a stream that has only one copy is empty.
pub struct Survey {
    ends: BTreeMap<StreamId, Vec<(CopyId, StreamEnd)>>,
    are_all_seen: bool,
}

impl Driver<'_> {
    /// Looks at each copy of `streams`, if they are files and the reach is in time.
    pub async fn survey_copies(&self, streams: &[StreamId]) -> Option<Survey> {
        if !self.collectors.must_compare_copies() {
            return None;
        }
        let groups = self.collectors.in_groups(streams);
        let ends = streams.iter().map(|&stream| (stream, Vec::new())).collect();
        let mut survey = Survey { ends, are_all_seen: true };
        for (ends, are_all_seen) in
            join_all(groups.iter().map(|group| self.collectors.ends_of_copies(group))).await
        {
            survey.are_all_seen &= are_all_seen;
            for (copy, stream, end) in ends {
                survey.ends.entry(stream).or_default().push((copy, end));
            }
        }
        Some(survey)
    }

    /// Raises the ends that one collector has `found` to those of the longest copies, and returns the shortest.
    pub fn compare_copies(&self, survey: Survey, found: &mut [(StreamId, StreamEnd)]) -> Copies {
        let (mut shortest, mut alone) = (Vec::new(), Vec::new());
        for (stream, longest) in found {
            let Some(copies) = survey.ends.get(stream) else { continue };
            *longest = copies.iter().map(|&(_, end)| end).fold(*longest, Ord::max);
            let working = copies.iter().filter(|(copy, end)| {
                !self.is_broken((*copy, *stream), end.offset, longest.offset)
            });
            let lengths = Vec::from_iter(working.map(|(_, end)| end.offset));
            alone.extend((lengths.len() < 2).then_some(*stream));
            shortest.push((*stream, lengths.into_iter().fold(longest.offset, Ord::min)));
        }
        Copies { shortest, alone, are_all_seen: survey.are_all_seen }
    }

    /// Notes the `length` of a `copy`, and returns whether it has stood still behind the `longest` for too long.
    fn is_broken(&self, copy: (CopyId, StreamId), length: Offset, longest: Offset) -> bool {
        let mut short_copies = self.short_copies.lock().unwrap();
        let unchanged = short_copies.remove(&copy).filter(|&(before, _)| before == length);
        if length == longest {
            return false;
        }
        let since = unchanged.map_or_else(Instant::now, |(_, since)| since);
        short_copies.insert(copy, (length, since));
        let is_broken = since.elapsed() >= STANDSTILL_MAX;
        if is_broken && self.broken_copy_reports.allows() {
            warn!(
                "a copy of stream {} has stopped growing at {length} bytes, while another has {longest}; traces no longer wait for it",
                self.assembler.manifest.stream_name(copy.1)
            );
        }
        is_broken
    }
}
