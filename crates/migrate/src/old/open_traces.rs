//! What the old plans know of the traces that were under way when the old store stopped.

use std::collections::BTreeSet;

use anyhow::Result;
use etg_span::{Rule, TraceId};
use futures::{StreamExt, TryStreamExt};

use super::blocks::OldBlockId;
use super::{Handover, OldStore, Standing};

#[derive(Default)]
pub struct OpenTraces {
    /// Those that have a listed error, and are not output.
    pub failing: BTreeSet<TraceId>,
    /// Those of them with an error that a finished window owns.
    pub held: BTreeSet<TraceId>,
    /// With a reach in lines: those that are output, and may have a further error that no finished window owns.
    pub straddling: BTreeSet<TraceId>,
    /// Those that are not output, and were under way while senders may have given up on a receiver.
    pub in_outage: BTreeSet<TraceId>,
    /// All rules that may have found an error of a trace that is not output.
    pub rules: BTreeSet<Rule>,
    /// The blocks within the lookback that are not read again, as a short log or a shortened lookback has dropped them.
    pub dropped: BTreeSet<OldBlockId>,
}

impl OldStore {
    /// `output` has the traces that the windows since the oldest needed plan have output, if the reach is in time.
    pub async fn open_traces(
        &self,
        standing: &Standing,
        handover: &Handover,
        output: &BTreeSet<TraceId>,
    ) -> Result<OpenTraces> {
        let mut open = OpenTraces::default();
        let Some(plan) = standing.plan().filter(|_| !handover.has_ended) else { return Ok(open) };
        let (reach, owned_until) =
            (self.settings_of(Some(plan)).bounds.reach, standing.owned_until());
        let growing = plan
            .streams
            .iter()
            .zip(&owned_until)
            .filter(|(it, until)| !it.indexed.has_ended() || until.0 < it.totals.positions);
        let first_unowned = growing.map(|(_, &until)| until).min();
        let losses_until = self.newest_plan().await?.and_then(|it| it.losses_until());
        let mut listings = self.listings(plan, self.windows.end).boxed_local();
        while let Some((listing, blocks)) = listings.try_next().await? {
            let mut has_open_error = false;
            for (place, block) in (0..).zip(blocks) {
                let is_left =
                    handover.cursors.get(block.stream).is_some_and(|it| block.first < it.0);
                if is_left
                    && plan.table.as_ref().is_some_and(|it| block.entered.end >= it.remembers_from)
                {
                    open.dropped.insert((listing.window, place));
                }
                if plan.table.as_ref().is_some_and(|it| listing.window < it.pending_from) {
                    continue;
                }
                for error in block.errors.iter().filter(|it| !output.contains(&it.trace_id())) {
                    let (id, position) = (error.trace_id(), block.first + error.line.into());
                    let is_owned = owned_until.get(block.stream).is_some_and(|&it| position < it);
                    if let Some(lines) = reach.lines.filter(|_| is_owned) {
                        open.straddling
                            .extend(first_unowned.filter(|&it| position + lines >= it).map(|_| id));
                        continue;
                    }
                    has_open_error = true;
                    open.failing.insert(id);
                    open.held.extend(is_owned.then_some(id));
                    let began = block.entered.start.saturating_sub(reach.millis.unwrap_or(0));
                    open.in_outage.extend((Some(began) < losses_until).then_some(id));
                }
            }
            open.rules.extend(listing.error_rules().filter(|_| has_open_error).unwrap_or_default());
        }
        Ok(open)
    }
}
