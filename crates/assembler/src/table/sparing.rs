//! Exports an error trace after all, if late spans undo the `drop` policy that has kept it from the exporters.
//!
//! A policy may drop health checks unless they are slow, and the span that makes one slow may come after the trace was output. So the
//! record of such a trace has the evidence of its verdict, and each renewal repeats that. A late span that
//! [loosens a drop](etg_policy::Policies::loosens_a_drop) has the whole trace pulled and judged again. If no policy drops it then, it
//! is [resent](super::resending), within the limit on exports. Other late spans cost nothing, however large the trace is.

use std::collections::BTreeSet;

use etg_core::{DecodeError, Export, Plan, Shedding, Version};
use etg_rpc::protocol::CallError;
use etg_span::TraceKey;
use etg_table::{Findings, IndexKind, Record, State};

use super::examining::{Due, Examiner};
use super::panel::{Panel, Weights};
use super::reader::{SpanReader, Stored};
use super::rows::Kept;
use super::spans::Spans;
use super::wanted::Wanted;
use super::{Table, arrival};
use crate::sorter::SpillError;
use crate::yield_now_and_then;

impl Table<'_> {
    /// Gives those released rows of `batch` all their spans whose late ones call for another verdict. The rows must be complete.
    pub(super) async fn reopen_dropped(
        &mut self,
        plan: &Plan,
        batch: &[Due],
        panel: &mut Panel<'_>,
    ) -> Result<(), CallError> {
        let mut reopened = Vec::new();
        for &Due { key, id, .. } in if panel.can_veto() { batch } else { &[] } {
            let weights = |kept: &mut Kept| match &kept.row.state {
                State::Released(it) if !it.is_resent => {
                    it.dropped_with.as_deref().map(|it| postcard::from_bytes::<Weights>(it))
                }
                _ => None,
            };
            let weights = self.rows.with(key, id, weights).map_err(SpillError::from)?.flatten();
            let Some(weights) = weights else { continue };
            let weights = weights.map_err(|_| DecodeError("evidence"))?;
            let mut kept = self.rows.remove(key, id).map_err(SpillError::from)?.expect("it is due");
            if loosens_a_drop((&self.spans, &kept), &weights, panel).await?
                && let State::Released(released) = &mut kept.row.state
            {
                (released.is_resent, released.is_judged_again) = (true, true);
                (released.may_be_old, kept.row.pulled.is_complete) = (true, false);
                reopened.push((key, id));
            }
            self.rows.insert(key, kept).map_err(SpillError::from)?;
        }
        if reopened.is_empty() {
            return Ok(());
        }
        self.search(plan, reopened.iter().map(|it| it.1).collect()).await?;
        let keys = Vec::from_iter(BTreeSet::from_iter(reopened.iter().map(|it| it.0)));
        let (listed, mut wanted) = (plan.first_plan_needed..plan.window, Wanted::default());
        let whereabouts = self.find_whereabouts(plan, &keys, listed).await?;
        for (key, id) in reopened {
            let add = |kept: &mut Kept| {
                if let (State::Released(it), Some(found)) = (&kept.row.state, whereabouts.get(&key))
                {
                    for block in found.released_ahead(&it.past) {
                        wanted.add(block, &self.listed[&block].entry, [key]);
                    }
                }
            };
            self.rows.with(key, id, add).map_err(SpillError::from)?;
        }
        self.pull(wanted).await
    }
}

/// Whether any span of `kept` calls for another verdict on a trace that was dropped with these `weights`.
async fn loosens_a_drop(
    (spans, kept): (&Spans, &Kept),
    weights: &Weights,
    panel: &mut Panel<'_>,
) -> Result<bool, SpillError> {
    let (mut reader, mut steps) = (SpanReader::new(spans, kept), 0);
    while let Some(Stored { span, .. }) = reader.next()? {
        if panel.loosens_a_drop((kept.row.id, weights), span, &spans.arena)? {
            return Ok(true);
        }
        yield_now_and_then(&mut steps).await;
    }
    Ok(false)
}

impl Examiner<'_, '_> {
    /// Records the evidence of the error trace of `due`, which the policies have just dropped, if late spans can undo that.
    pub async fn record_drop(
        &mut self,
        Due { key, id, is_pending, .. }: Due,
    ) -> Result<(), CallError> {
        let (weights, plan) = (self.panel.weights_of_dropped(id), self.window.plan);
        // After a second verdict, even empty weights must replace the earlier ones.
        if weights.is_empty() && is_pending || plan.version < Version::V16 {
            return Ok(());
        }
        let evidence = postcard::to_stdvec(&weights).expect("it is plain data");
        self.record(IndexKind::Records, key, &Record::weighed(id, plan.window, evidence)).await
    }

    /// Judges the released trace of `kept`, which has all its spans, and resends it unless it is still dropped.
    pub async fn judge_again(
        &mut self,
        spans: &Spans,
        (due @ Due { key, id, .. }, copies): (Due, &BTreeSet<TraceKey>),
        kept: &mut Kept,
    ) -> Result<(), CallError> {
        let State::Released(released) = &mut kept.row.state else { unreachable!("it is resent") };
        let (window, routing) = (self.window.plan.window, released.past.routing.clone());
        released.dropped_with = None;
        let is_large = !self.read_small(spans, kept, |_| true)?;
        let arrival = arrival::of_late_spans(self.window, &kept.row);
        let about = (&*kept, Shedding::default(), &arrival);
        let mut verdict = self.verdict(spans, due, about, is_large).await?;
        if verdict.export == Export::Dropped {
            return self.record_drop(due).await;
        }
        let count = match is_large {
            true => kept.row.pulled.entries() + u64::from(due.taken_spans),
            false => self.buffered.count(),
        };
        let findings = Findings { spans: count as u32, is_large, ..Findings::default() };
        let (charged, is_owing);
        (charged, verdict.tenant) =
            (Due { exported_in: routing.exported_in, ..due }, routing.tenant.clone());
        (verdict.export, is_owing) =
            self.export(spans, (charged, kept), (&findings, &arrival), &verdict).await?;
        self.record(IndexKind::Records, key, &Record::spared(id, window, verdict.export)).await?;
        if verdict.export == Export::OverLimit {
            return Ok(());
        }
        self.write_resent(spans, (due, copies), kept, verdict).await?;
        if let Some(limiter) = self.limiter.as_mut().filter(|_| is_owing) {
            let new_spans = count.saturating_sub(self.repeated_spans.into());
            limiter.spend((key, &routing.tenant), new_spans, &arrival);
        }
        let routed = Record::routed(id, window, routing.after(Some(window)));
        self.record(IndexKind::Records, key, &routed.expect("it names a window")).await
    }
}
