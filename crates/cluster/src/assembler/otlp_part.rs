//! The making of one part of OTLP: which traces the window must look at, and the pulling of their spans.
//!
//! A window examines a trace for one of three reasons:
//!
//! - The window owns the trace's first error.
//! - The trace has an earlier error, and a span in the window's new range. That span may complete a
//!   held trace, or be late, or be a mere copy of an earlier one.
//! - The trace is held, and has fallen due.
//!
//! In each case all its spans are pulled, so the decision never rests on a summary of earlier ones.
//! Fingerprints choose what to pull, and may choose too much, so some spans of other traces come too.
//! `examine` tells the three reasons from the exact records in the sorter, and ignores the rest.

use std::collections::BTreeSet;
use std::vec::IntoIter;

use etg_core::{Carried, CarriedTrace, Evidence, FingerprintSet, Shard, StreamPlan, TraceId};
use etg_store::{CarriedPages, PartWriter, Store};

use super::arrivals::Arrivals;
use super::examine::{Examiner, is_due};
use super::part::{
    Errors, LATE_TRACES_EXPECTED, SeenError, Survey, set_for, sort_errors, yield_now_and_then,
};
use super::pull::Puller;
use super::sorter::{SortKey, Sorter};
use crate::protocol::CallError;

/// Fills `part`, so that it is ready to be published.
pub async fn make<'store>(
    puller: &Puller<'_>,
    store: &Store,
    sorter: &mut Sorter,
    mut part: PartWriter<'store>,
) -> Result<PartWriter<'store>, CallError> {
    if puller.plan.is_postponed {
        return hand_on(puller, store, part).await;
    }
    let (plan, survey) = (puller.plan, Survey::take(puller).await?);
    part.set_part_doubts(survey.doubts);
    let follows_earlier = plan.settings.bounds.lookback.is_some() || plan.carried_parts > 0;
    let held: u64 = plan.part_summaries.iter().map(|part| part.carried.held).sum();

    // The traces with an error, whose new spans are wanted, and those whose earlier spans are too.
    let mut failing = set_for(puller, survey.candidates + survey.earlier);
    let mut examined = set_for(puller, survey.candidates + held + LATE_TRACES_EXPECTED);
    let too_large = take_over(puller, store, sorter, &mut examined).await?;
    let is_too_large =
        |seen: &SeenError| seen.span.is_some_and(|it| too_large.contains(&it.trace_id()));
    let too_large_fingerprints = BTreeSet::from_iter(too_large.iter().map(|id| id.fingerprint()));
    sort_errors(puller, Errors::Candidates, sorter, |span| {
        failing.insert(span.fingerprint);
        if !is_too_large(span) {
            examined.insert(span.fingerprint);
        }
        true
    })
    .await?;
    if follows_earlier {
        sort_errors(puller, Errors::Earlier, sorter, |span| {
            failing.insert(span.fingerprint);
            false
        })
        .await?;
    }

    let mut touched = set_for(puller, survey.candidates + held + LATE_TRACES_EXPECTED);
    let on_new_span = &mut |id: TraceId, position| {
        touched.insert(id.fingerprint());
        Evidence::of_span(plan, position)
    };
    puller.pull(&failing, StreamPlan::new_range, sorter, on_new_span).await?;
    drop(failing);
    sort_errors(puller, Errors::Earlier, sorter, |span| {
        let is_examined = examined.may_contain(span.fingerprint);
        let is_touched = touched.may_contain(span.fingerprint);
        if is_touched && span.span.is_some() && !is_too_large(span) {
            examined.insert(span.fingerprint);
        }
        is_examined || is_touched || too_large_fingerprints.contains(&span.fingerprint)
    })
    .await?;
    let on_earlier_span = &mut |_, position| Evidence::of_span(plan, position);
    puller.pull(&examined, |it| it.read.start..it.new_from, sorter, on_earlier_span).await?;

    if sorter.has_spilled() {
        part.write_in_background();
    }
    let mut examiner = Examiner::new(puller, Arrivals::of(puller).await?, part);
    let (mut sorted, mut steps) = (sorter.sorted().await?, 0);
    while let Some((key, item)) = sorted.next_owning_giants()? {
        examiner.take(key, item).await?;
        yield_now_and_then(&mut steps).await;
    }
    drop(sorted);
    sorter.clear();
    examiner.finish().await
}

/// Fills the part of a postponed window, which copies the shard's list and reads nothing else.
async fn hand_on<'store>(
    puller: &Puller<'_>,
    store: &Store,
    mut part: PartWriter<'store>,
) -> Result<PartWriter<'store>, CallError> {
    let mut handed = HandedTraces::new(puller, store);
    while let Some(trace) = handed.next().await? {
        if part.push_carried(trace) {
            puller.plans.watchdog.during(part.flush_pages()).await?;
        }
    }
    Ok(part)
}

/// Gives `sorter` the shard's traces that the window before has handed on, and adds those that are
/// due to `examined`. Returns those that are too large, which can only be few.
async fn take_over(
    puller: &Puller<'_>,
    store: &Store,
    sorter: &mut Sorter,
    examined: &mut FingerprintSet,
) -> Result<BTreeSet<TraceId>, CallError> {
    let (mut handed, mut too_large) = (HandedTraces::new(puller, store), BTreeSet::new());
    while let Some(trace) = handed.next().await? {
        match trace.state {
            Carried::Held { due, .. } if is_due(puller.plan, due) => {
                examined.insert(trace.id.fingerprint());
            }
            Carried::Held { .. } | Carried::Released { .. } => {}
            Carried::TooLarge => _ = too_large.insert(trace.id),
        }
        sorter.push(SortKey::of_carried(trace.id), &trace.to_bytes()).await?;
    }
    Ok(too_large)
}

/// Reads one shard's share of the traces that the window before has handed on, a page at a time.
struct HandedTraces<'a> {
    puller: &'a Puller<'a>,
    store: &'a Store,
    /// The parts of that window which can list such traces, and are not opened yet.
    unopened: IntoIter<Shard>,
    pages: Option<CarriedPages<'a>>,
    /// What is left of the current page.
    traces: IntoIter<CarriedTrace>,
    steps: usize,
}

impl<'a> HandedTraces<'a> {
    fn new(puller: &'a Puller<'a>, store: &'a Store) -> Self {
        let Puller { plan, shard, .. } = *puller;
        let unopened =
            Vec::from_iter(shard.overlapping(plan.shards, plan.carried_parts)).into_iter();
        Self { puller, store, unopened, pages: None, traces: IntoIter::default(), steps: 0 }
    }

    async fn next(&mut self) -> Result<Option<CarriedTrace>, CallError> {
        let Puller { plan, plans, shard, .. } = *self.puller;
        loop {
            if let Some(trace) = self.traces.next() {
                yield_now_and_then(&mut self.steps).await;
                if plan.shard_of(trace.id.fingerprint()) == Some(shard) {
                    return Ok(Some(trace));
                }
            } else if let Some(pages) = &mut self.pages {
                // The last page is freed before the next is read.
                self.traces = IntoIter::default();
                match plans.watchdog.during(pages.next()).await? {
                    Some(traces) => self.traces = traces.into_iter(),
                    None => self.pages = None,
                }
            } else if let Some(part) = self.unopened.next() {
                let open = CarriedPages::open(self.store, plan, part);
                self.pages = Some(plans.watchdog.during(open).await?);
            } else {
                return Ok(None);
            }
        }
    }
}
