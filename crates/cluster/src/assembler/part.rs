//! The making of one part: its late records, if there is a lookback, and its traces.

use std::collections::BTreeSet;

use etg_core::{Bounds, Position, Strays, StreamId, StreamPlan, Stretch, TraceId, Wanted};
use etg_store::PartWriter;

use super::gather::Gathering;
use super::sorter::{SortKey, Sorter};
use crate::protocol::CallError;

/// The planner and the probes share the thread, so writing lets them in every few milliseconds.
const SPANS_BETWEEN_YIELDS: u64 = 4096;

pub struct PartMaker<'a, 'store> {
    pub gathering: Gathering<'a>,
    pub bounds: Bounds,
    pub sorter: &'a mut Sorter,
    pub part: PartWriter<'store>,
    pub strays: Strays,
}

impl<'store> PartMaker<'_, 'store> {
    /// The part, ready to be published, and how its traces kept the reach.
    /// `is_possibly_incomplete` is awaited once all is gathered.
    pub async fn run(
        mut self,
        is_possibly_incomplete: impl Future<Output = Result<bool, etg_store::StoreError>>,
    ) -> Result<(PartWriter<'store>, Strays), CallError> {
        let (owned, earlier) = self.gathering.list_errors().await?;
        let wanted = Wanted::new(owned, &earlier);
        if self.bounds.lookback.is_some() {
            self.add_late_records(earlier).await?;
        }
        self.add_traces(&wanted).await?;
        self.part.set_possibly_incomplete(is_possibly_incomplete.await?);
        Ok((self.part, self.strays))
    }

    /// A trace with an error behind this window was output by an earlier one, and no earlier window
    /// saw what is fresh in this one. So its spans there are late, and late for the first time.
    async fn add_late_records(&mut self, earlier: Vec<TraceId>) -> Result<(), CallError> {
        let (emitted, mut late) = (Wanted::new(earlier, &[]), BTreeSet::new());
        let mut keep = |key: SortKey, item: &[u8]| {
            late.insert(key.trace);
            Ok(self.sorter.push(key, item)?)
        };
        self.gathering.pull_spans(&emitted, StreamPlan::fresh, &mut keep).await?;
        self.strays.late_traces = late.len() as u64;
        self.strays.late_spans = self.write_sorted().await?;
        self.part.end_late_records().await?;

        // To say what reach would have done, see where those traces began.
        let stretches = self.pull_whole(&emitted.only(&late), false).await?;
        stretches.iter().for_each(|stretch| self.cover(stretch));
        Ok(())
    }

    async fn add_traces(&mut self, wanted: &Wanted) -> Result<(), CallError> {
        for stretch in self.pull_whole(wanted, true).await? {
            if stretch.exceeds(self.bounds.reach) {
                self.strays.early_traces += 1;
                self.cover(&stretch);
            }
        }
        self.write_sorted().await.map(drop)
    }

    /// Pulls all that the window gathers of `traces`, into the sorter if `keeps`. With a lookback,
    /// returns how far each of them stretches.
    async fn pull_whole(
        &mut self,
        traces: &Wanted,
        keeps: bool,
    ) -> Result<Vec<Stretch>, CallError> {
        let measured = if self.bounds.lookback.is_some() { traces.fingerprints().len() } else { 0 };
        let mut stretches = vec![Stretch::default(); measured];
        let timeline = &self.gathering.plan.timeline;
        let mut take = |key: SortKey, item: &[u8]| {
            if let Some(stretch) = stretches.get_mut(key.trace as usize) {
                stretch.include(StreamId(key.stream), Position(key.sequence), timeline);
            }
            if keeps {
                self.sorter.push(key, item)?;
            }
            Ok(())
        };
        self.gathering.pull_spans(traces, |stream| stream.gather.clone(), &mut take).await?;
        Ok(stretches)
    }

    fn cover(&mut self, stretch: &Stretch) {
        self.strays.covering = self.strays.covering.max(stretch.covering(self.bounds.reach));
    }

    /// Empties the sorter into the part. Returns how many spans that were.
    async fn write_sorted(&mut self) -> Result<u64, CallError> {
        let mut spans = self.sorter.sorted()?;
        let (mut current, mut count) = (None, 0u64);
        while let Some((key, item)) = spans.next()? {
            if current.replace(key.trace).is_some_and(|previous| previous != key.trace) {
                self.part.end_trace();
            }
            if self.part.push_span(item) {
                self.part.flush_page().await?;
            }
            count += 1;
            if count % SPANS_BETWEEN_YIELDS == 0 {
                tokio::task::yield_now().await;
            }
        }
        if current.is_some() {
            self.part.end_trace();
        }
        drop(spans);
        self.sorter.clear();
        Ok(count)
    }
}
