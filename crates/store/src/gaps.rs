//! The log of the gaps that an operator has accepted, and how the next one is drawn up.

use std::ops::Range;

use etg_core::{Gap, Gaps, WindowId};
use etg_span::Format;
use etg_stream::{Offset, Position, StreamId};
use object_store::path::Path;

use crate::envelope::Envelope;
use crate::names::GAPS;
use crate::{Manifest, Store, StoreError};

fn gap_name(number: usize) -> Path {
    format!("{GAPS}/{number:06}").into()
}

/// A gap that is not accepted yet.
#[derive(Debug)]
pub struct ProposedGap {
    /// What [`Store::accept_gap`] is to record.
    pub gap: Gap,
    /// The ranges in it that were still needed, and that no earlier gap has given up.
    pub needed: Vec<(StreamId, Range<Offset>)>,
}

impl Store {
    /// All gaps. If the store began in the middle of its streams, what came before is missing like any gap,
    /// and is the first. This takes one request if there is no new gap, and none for files of lines with a
    /// reach in lines, which cannot have other gaps.
    pub async fn gaps(&self, manifest: &Manifest) -> Result<Gaps, StoreError> {
        self.gaps_given(manifest, None).await
    }

    /// As [`Self::gaps`], but it takes no request if this handle knows at least `count` gaps.
    pub async fn gaps_given(
        &self,
        manifest: &Manifest,
        count: Option<usize>,
    ) -> Result<Gaps, StoreError> {
        let starts = manifest.topic.iter().flat_map(|topic| &topic.start_offsets);
        let skipped = (0..).map(StreamId).zip(starts).filter(|&(_, &start)| start > 0);
        let lost = skipped.map(|(stream, &start)| (stream, 0..start)).collect();
        let whole_from = manifest.first_positions().iter().copied().max().unwrap_or_default();
        let start = Some(Gap { lost, whole_from, ..Gap::default() })
            .filter(|_| manifest.begins_in_mid_stream());
        if !manifest.has_record_offsets()
            && manifest.input == Format::Lines
            && manifest.settings.bounds.reach.millis.is_none()
        {
            return Ok(Gaps(start.into_iter().collect()));
        }
        let mut accepted = self.known_gaps.lock().unwrap().clone();
        if count.is_none_or(|count| start.iter().len() + accepted.len() < count) {
            accepted = self.accepted_gaps().await?;
        }
        Ok(Gaps(start.into_iter().chain(accepted).collect()))
    }

    async fn accepted_gaps(&self) -> Result<Vec<Gap>, StoreError> {
        let mut gaps = self.known_gaps.lock().unwrap().clone();
        while let Some(gap) = self.get_as(&gap_name(gaps.len()), |object| object.json()).await? {
            gaps.push(gap);
        }
        self.known_gaps.lock().unwrap().clone_from(&gaps);
        Ok(gaps)
    }

    /// The gap that lets the work go on without the `missing` ranges, unless it needs none of them.
    pub async fn propose_gap(
        &self,
        manifest: &Manifest,
        missing: impl IntoIterator<Item = (StreamId, Range<Offset>)>,
    ) -> Result<Option<ProposedGap>, StoreError> {
        let mut gap = Gap { was_indexed: true, ..Gap::default() };
        let (mut needed_from, mut indexed) = (Vec::new(), Vec::new());
        if let Some(latest) = self.latest_plan().await? {
            (gap.window, gap.time) = (self.first_unfinished().await?, latest.time);
            let oldest = self.existing_plan(gap.window.min(latest.window)).await?;
            needed_from.extend(oldest.streams.iter().map(|stream| stream.needed_from.offset));
            indexed.extend(latest.streams.iter().map(|stream| stream.indexed.offset));
            let furthest = latest.streams.iter().map(|stream| stream.totals.positions).max();
            gap.position = Position(furthest.unwrap_or(0));
        }
        let (accepted, mut needed) = (self.gaps(manifest).await?, Vec::new());
        for (stream, range) in missing {
            let of_stream = |offsets: &[Offset]| offsets.get(stream.index()).copied().unwrap_or(0);
            let from = of_stream(&needed_from);
            let new = accepted.outside(stream, range.start.max(from)..range.end);
            if !new.is_empty() {
                gap.was_indexed &= range.end <= of_stream(&indexed);
                gap.lost.push((stream, if range.start <= from { 0..range.end } else { range }));
                needed.extend(new.into_iter().map(|range| (stream, range)));
            }
        }
        Ok((!needed.is_empty()).then_some(ProposedGap { gap, needed }))
    }

    /// The gap that lets a full log of requests take requests again, if it is waiting for one or for more room.
    pub async fn propose_unpinning(&self) -> Result<Option<Gap>, StoreError> {
        let latest = self.latest_plan().await?.filter(|it| it.receivers.is_log_pinned());
        Ok(latest.map(|plan| {
            let (window, time) = (plan.window, plan.time);
            Gap { was_indexed: true, window, time, unpins_log: true, ..Gap::default() }
        }))
    }

    /// The oldest window that lacks a part, or else the one after the newest plan.
    pub async fn first_unfinished(&self) -> Result<WindowId, StoreError> {
        let Some(latest) = self.latest_plan().await? else { return Ok(WindowId(0)) };
        for window in (latest.finished_below.0..=latest.window.0).map(WindowId) {
            for shard in self.existing_plan(window).await?.shards() {
                if !self.has_part(window, shard).await? {
                    return Ok(window);
                }
            }
        }
        Ok(latest.window.next())
    }

    /// The places of the gaps for lost plans whose windows the store no longer has, as after a [rewind](Self::rewind).
    /// They must be [withdrawn](Gap::withdraws), or the cluster would skip those ranges when it plans them anew. The same
    /// goes for a gap that has unpinned the log in such a window, as the logical clock will pass its time again.
    pub async fn obsolete_gaps(&self, manifest: &Manifest) -> Result<Vec<usize>, StoreError> {
        let (gaps, mut obsolete) = (self.gaps(manifest).await?, Vec::new());
        let window_of = |gap: &Gap| gap.lost_plan.or(gap.unpins_log.then_some(gap.window));
        let of_plans = gaps.in_force().filter_map(|(place, gap)| Some((place, window_of(gap)?)));
        for (place, window) in Vec::from_iter(of_plans) {
            if self.names_of(&(window..WindowId(u64::MAX))).await?.is_empty() {
                obsolete.push(place);
            }
        }
        Ok(obsolete)
    }

    /// Records `gap`, for good.
    pub async fn accept_gap(&self, gap: &Gap) -> Result<(), StoreError> {
        let object = Envelope::of_json(gap);
        while !self.create(&gap_name(self.accepted_gaps().await?.len()), &object).await? {}
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use etg_core::{Bounds, Distance, Settings};

    use super::*;

    #[tokio::test]
    async fn a_tear_counts_in_a_store_that_does_not_know_its_folder() {
        let (store, bounds) =
            (Store::in_memory(), Bounds { reach: Distance::lines(10), lookback: None });
        let manifest = Manifest::new(1, Vec::new(), Settings::new(bounds, Vec::new()));
        let manifest = Manifest { input: Format::OtlpProto, folder: None, ..manifest };
        let tear = Gap { lost: vec![(StreamId(0), 5..9)], is_of_tears: true, ..Gap::default() };
        store.accept_gap(&tear).await.unwrap();
        assert_eq!(store.gaps(&manifest).await.unwrap().0, [tear]);
    }

    #[tokio::test]
    async fn consent_to_unpin_the_log_does_not_outlive_its_window() {
        let store = Store::new(std::sync::Arc::new(object_store::memory::InMemory::new()));
        let bounds = Bounds { reach: Distance::millis(1_000), lookback: None };
        let manifest = Manifest::new(1, Vec::new(), Settings::new(bounds, Vec::new()));
        store.create(&crate::names::plan_name(WindowId(3)), &Envelope::of_json(&())).await.unwrap();
        for window in [3, 4].map(WindowId) {
            store.accept_gap(&Gap { window, unpins_log: true, ..Gap::default() }).await.unwrap();
        }
        assert_eq!(store.obsolete_gaps(&manifest).await.unwrap(), [1]);
    }
}
