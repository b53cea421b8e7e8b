//! Compares the copies of the files at each cut, if the reach is in time. The planner's module `copy_lag` says what for.

use std::collections::BTreeMap;

use etg_planner::Copies;
use etg_rpc::protocol::CopyId;
use etg_stream::{Offset, StreamEnd, StreamId};
use futures::future::join_all;
use tracing::warn;

use super::driver::Driver;

/// Where the copies of the open streams end. The list of a stream that has only one copy is empty.
pub struct Survey {
    ends: BTreeMap<StreamId, Vec<(CopyId, StreamEnd)>>,
    are_all_seen: bool,
}

impl Driver<'_> {
    /// Looks at each copy of `streams`, if they are files and the reach is in time.
    pub async fn survey_copies(&self, streams: &[StreamId]) -> Option<Survey> {
        let collectors = self.collectors();
        if !collectors.must_compare_copies() {
            return None;
        }
        let groups = collectors.in_groups(streams);
        let ends = streams.iter().map(|&stream| (stream, Vec::new())).collect();
        let mut survey = Survey { ends, are_all_seen: true };
        for (ends, are_all_seen) in
            join_all(groups.iter().map(|group| collectors.ends_of_copies(group))).await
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
        let (mut shortest, mut alone, mut rounds) = (Vec::new(), Vec::new(), Vec::new());
        let mut standstills = self.standstills.lock().unwrap();
        for (stream, longest) in found {
            let Some(copies) = survey.ends.get(stream) else { continue };
            *longest = copies.iter().map(|&(_, end)| end).fold(*longest, Ord::max);
            let mut lengths = Vec::new();
            for &(copy, end) in copies {
                let standstills = standstills.entry((copy, *stream)).or_default();
                match standstills.note(end.offset, longest.offset) {
                    true => self.report_broken(*stream, end.offset, longest.offset),
                    false => lengths.push(end.offset),
                }
                let round = standstills.round(survey.are_all_seen);
                rounds.extend(round.map(|it| (*stream, it.as_millis() as u64)));
            }
            alone.extend((lengths.len() < 2).then_some(*stream));
            shortest.push((*stream, lengths.into_iter().fold(longest.offset, Ord::min)));
        }
        Copies { shortest, alone, rounds, are_all_seen: survey.are_all_seen }
    }

    fn report_broken(&self, stream: StreamId, length: Offset, longest: Offset) {
        if self.broken_copy_reports.allows() {
            warn!(
                "a copy of stream {} has stopped growing at {length} bytes, while another has {longest}; traces no longer wait for it",
                self.assembler.manifest.stream_name(stream)
            );
        }
    }
}
