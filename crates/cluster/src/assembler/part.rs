//! The making of one part of span lines, and the passes over error spans that OTLP shares with it.
//!
//! No set of trace IDs is ever held in memory. Fingerprints choose which spans to pull, and may choose
//! too many. The exact decision is made by sorting: each piece of [`Evidence`] goes into the sorter
//! under its trace ID, where it comes out just ahead of that trace's spans. One pass over the sorted
//! records then applies the window rule to each trace in turn.

use etg_core::{
    BlockEntry, Doubt, Doubts, ErrorSpan, Evidence, Fingerprint, FingerprintSet, Position,
    Positions, StreamPlan, TraceId,
};
use etg_store::{PartWriter, Section};
use futures::{StreamExt, TryStreamExt};

use super::pull::Puller;
use super::sorter::{Record, SortKey, Sorter};
use crate::protocol::CallError;

/// The planner and the probes share the thread, so long loops let them in every few milliseconds.
const STEPS_BETWEEN_YIELDS: usize = 4096;
/// Late spans are rare, so the set of their fingerprints is sized for no more than this.
pub const LATE_TRACES_EXPECTED: u64 = 16 << 10;

/// The sorters of one part.
pub struct Sorters {
    /// The evidence of error spans, which shows which traces are worth pulling.
    errors: Sorter,
    /// The spans that were pulled, and the evidence that decides on them.
    pub spans: Sorter,
}

impl Sorters {
    pub fn new(sort_bytes: usize) -> Self {
        Self { errors: Sorter::new(sort_bytes / 4), spans: Sorter::new(sort_bytes) }
    }
}

pub struct PartMaker<'a, 'store> {
    pub puller: Puller<'a>,
    pub sorters: &'a mut Sorters,
    pub part: PartWriter<'store>,
}

/// Which error spans a pass over the plans is for.
#[derive(Clone, Copy)]
pub enum Errors {
    /// Those that can make a trace this window's business.
    Candidates,
    /// Those in the lookback range.
    Earlier,
}

impl<'store> PartMaker<'_, 'store> {
    /// The part, ready to be published.
    pub async fn run(mut self) -> Result<PartWriter<'store>, CallError> {
        let (puller, survey) = (&self.puller, Survey::take(&self.puller).await?);
        let mut candidates = set_for(puller, survey.candidates);
        let mut earlier =
            puller.plan.settings.bounds.lookback.map(|_| set_for(puller, survey.earlier));
        self.part.set_part_doubts(survey.doubts);

        let errors = &mut self.sorters.errors;
        sort_errors(&self.puller, Errors::Candidates, errors, |span| {
            candidates.insert(span.fingerprint);
            true
        })
        .await?;
        sort_errors(&self.puller, Errors::Earlier, errors, |span| {
            earlier.iter_mut().for_each(|earlier| earlier.insert(span.fingerprint));
            candidates.may_contain(span.fingerprint)
        })
        .await?;

        if let Some(earlier) = earlier {
            self.add_late_records(earlier).await?;
        }
        candidates.clear();
        self.add_traces(candidates).await?;
        Ok(self.part)
    }

    /// Writes the spans in the new range whose traces have an error span in the lookback range.
    async fn add_late_records(&mut self, earlier: FingerprintSet) -> Result<(), CallError> {
        let mut pulled = FingerprintSet::new(LATE_TRACES_EXPECTED, self.puller.limits.set_bytes);
        let on_span = &mut |id: TraceId, _| {
            pulled.insert(id.fingerprint());
            Evidence::NONE
        };
        self.puller.pull(&earlier, StreamPlan::new_range, &mut self.sorters.spans, on_span).await?;
        if !pulled.is_empty() {
            let is_pulled = |span: &SeenError| pulled.may_contain(span.fingerprint);
            sort_errors(&self.puller, Errors::Earlier, &mut self.sorters.spans, is_pulled).await?;
            self.part.select(Section::Late);
            self.write_sorted(Evidence::is_late).await?;
        }
        self.part.select(Section::Traces);
        Ok(())
    }

    /// Writes the window's traces. `wanted` is an empty set of the right size for them.
    async fn add_traces(&mut self, mut wanted: FingerprintSet) -> Result<(), CallError> {
        let Sorters { errors, spans } = &mut *self.sorters;
        let (mut sorted, mut steps) = (errors.sorted().await?, 0);
        let mut next = sorted.next()?.map(|(key, _)| key);
        while let Some(id) = next.map(|key| key.trace_id()) {
            let mut evidence = Evidence::NONE;
            while let Some(key) = next.filter(|key| key.trace_id() == id) {
                evidence |= key.evidence();
                next = sorted.next()?.map(|(key, _)| key);
                yield_now_and_then(&mut steps).await;
            }
            if evidence.is_candidate() {
                wanted.insert(id.fingerprint());
                spans.push(SortKey::of_evidence(id, evidence), &[]).await?;
            }
        }
        drop(sorted);
        errors.clear();
        let plan = self.puller.plan;
        let on_span = &mut |_, position: Position| Evidence::of_span(plan, position);
        self.puller.pull(&wanted, |ranges| ranges.read.clone(), spans, on_span).await?;
        self.write_sorted(Evidence::is_output).await
    }

    /// Empties the sorter of spans, and writes those of each trace whose evidence passes `rule`.
    async fn write_sorted(&mut self, rule: fn(Evidence) -> bool) -> Result<(), CallError> {
        if self.sorters.spans.has_spilled() {
            self.part.write_in_background();
        }
        let (mut sorted, mut steps) = (self.sorters.spans.sorted().await?, 0);
        let (mut trace, mut evidence, mut is_open) = (None, Evidence::NONE, false);
        while let Some((key, item)) = sorted.next()? {
            if trace != Some(key.trace_id()) {
                if is_open {
                    self.part.end_trace();
                }
                (trace, evidence, is_open) = (Some(key.trace_id()), Evidence::NONE, false);
            }
            if key.record == Record::Evidence {
                evidence |= key.evidence();
            } else if is_open || rule(evidence) {
                is_open = true;
                if self.part.push_span(item) {
                    self.puller.plans.watchdog.during(self.part.flush_pages()).await?;
                }
            }
            yield_now_and_then(&mut steps).await;
        }
        if is_open {
            self.part.end_trace();
        }
        drop(sorted);
        self.sorters.spans.clear();
        Ok(())
    }
}

/// What the list of a window's blocks tells before anything is pulled.
#[derive(Default)]
pub struct Survey {
    /// At most so many error spans are [`Errors::Candidates`], in all shards together.
    pub candidates: u64,
    /// The same for [`Errors::Earlier`].
    pub earlier: u64,
    /// The doubts about every trace of the window.
    pub doubts: Doubts,
}

impl Survey {
    pub async fn take(puller: &Puller<'_>) -> Result<Self, CallError> {
        let Puller { plans, plan, segments, gaps, .. } = puller;
        let (mut survey, mut is_near_gap) = (Self::default(), gaps.are_near(plan));
        survey.earlier = segments.iter().map(|segment| segment.errors).sum();
        let mut blocks = plans.blocks_outside(plan, segments);
        while let Some((_, entries)) = blocks.next().await? {
            for entry in entries.iter() {
                let block = &entry.indexed.block;
                let is_read = entry.lines_at(&plan.streams[block.stream.index()].read).is_some();
                is_near_gap |= is_read && gaps.has_lost(block);
                let count = |errors: Errors| {
                    block.counts.errors * u64::from(errors.may_be_in(puller, entry))
                };
                survey.candidates += count(Errors::Candidates);
                survey.earlier += count(Errors::Earlier);
            }
        }
        Ok(Self { doubts: Doubts::default().with(Doubt::NearGap, is_near_gap), ..survey })
    }
}

/// An empty set that is sized for one shard's share of so many `traces`.
pub fn set_for(puller: &Puller, traces: u64) -> FingerprintSet {
    FingerprintSet::new(traces / u64::from(puller.plan.shards), puller.limits.set_bytes)
}

impl Errors {
    fn positions(self, puller: &Puller, entry: &BlockEntry) -> Positions {
        let ranges = &puller.plan.streams[entry.indexed.block.stream.index()];
        match self {
            Self::Earlier => ranges.lookback(),
            Self::Candidates if puller.plan.early.is_empty() => ranges.owned.clone(),
            Self::Candidates => ranges.owned.start..ranges.read.end,
        }
    }

    /// An error span in a lost block makes no candidate, or a trace could be output without it.
    fn may_be_in(self, puller: &Puller, entry: &BlockEntry) -> bool {
        let block = &entry.indexed.block;
        block.counts.errors > 0
            && entry.lines_at(&self.positions(puller, entry)).is_some()
            && (matches!(self, Self::Earlier) || !puller.gaps.has_lost(block))
    }
}

/// An error span, as [`sort_errors`] shows it.
pub struct SeenError<'a> {
    pub fingerprint: Fingerprint,
    /// `None` if only a segment's summary has been looked at so far.
    pub span: Option<ErrorSpan<'a>>,
}

/// Shows `choose` each of the shard's `errors`, and gives `sorter` the evidence of those it chooses.
///
/// A segment knows only the fingerprints of each plan's error spans, so `choose` is first shown those
/// alone, including some that have just left the lookback range. If it chooses any, their plan is read,
/// and it is shown that plan's error spans in full. Only that second choice decides on the evidence.
pub async fn sort_errors(
    puller: &Puller<'_>,
    errors: Errors,
    sorter: &mut Sorter,
    mut choose: impl FnMut(&SeenError) -> bool + Send,
) -> Result<(), CallError> {
    let Puller { plans, plan, segments, shard, .. } = *puller;
    let mut choose = |fingerprint, span: Option<ErrorSpan>| {
        plan.shard_of(fingerprint) == Some(shard) && choose(&SeenError { fingerprint, span })
    };
    let (mut chosen_windows, mut steps) = (Vec::new(), 0);
    for segment in segments.iter().filter(|_| matches!(errors, Errors::Earlier)) {
        for (window, fingerprints) in segment.error_fingerprints() {
            let is_chosen = fingerprints
                .is_none_or(|all| all.iter().filter(|&&it| choose(it, None)).count() > 0);
            chosen_windows
                .extend((is_chosen && window >= plan.first_plan_needed).then_some(window.0));
            steps += fingerprints.map_or(0, <[_]>::len) / 64;
            yield_now_and_then(&mut steps).await;
        }
    }
    let mut chosen = plans.read_all(plan, chosen_windows.into_iter()).fuse();
    let mut others = plans.blocks_outside(plan, segments);
    while let Some((_, entries)) = match chosen.try_next().await? {
        None => others.next().await?,
        next => next,
    } {
        for entry in entries.iter().filter(|entry| errors.may_be_in(puller, entry)) {
            let positions = errors.positions(puller, entry);
            let is_lost = puller.gaps.has_lost(&entry.indexed.block);
            for span in entry.indexed.errors.iter() {
                let position = entry.first + span.line.into();
                if positions.contains(&position) && choose(span.fingerprint, Some(span)) {
                    let stream = entry.indexed.block.stream;
                    let evidence = match is_lost {
                        true => Evidence::LOST_ERROR,
                        false => Evidence::of_error(plan, stream, position),
                    };
                    sorter
                        .push(SortKey::of_error(span.trace_id(), evidence, stream, position), &[])
                        .await?;
                }
            }
            steps += entry.indexed.block.counts.errors as usize / 16;
            yield_now_and_then(&mut steps).await;
        }
    }
    Ok(())
}

pub async fn yield_now_and_then(steps: &mut usize) {
    *steps += 1;
    if *steps >= STEPS_BETWEEN_YIELDS {
        *steps = 0;
        tokio::task::yield_now().await;
    }
}
