//! The [judges](Judge) of one window. After a change of the policies, there is one for the old and one for the new.

use std::ops::Range;
use std::sync::Arc;

use etg_core::{DecodeError, Export, OutputCounts, Plan, Shedding, TraceNotes};
use etg_lsm::Arena;
use etg_policy::{Arrival, Evidence, RateLimits, Trial};
use etg_span::TraceId;
use etg_stream::LogicalTime;
use etg_synopsis::Analyser;
use etg_table::{Class, Record, Refusal, Row};

use super::spans::Span;
use crate::judging::Judge;
use crate::sorter::SpillError;

/// A further verdict pulls the whole trace again, while error traces wait. So once a trace is dropped with more spans than
/// this, its further spans are [weighed](super::weighing) first.
const UNDECIDED_SPANS_MAX: u64 = 1_000;

/// What a trace's spans add up to for each set of policies that may yet keep it, by the [hash](Judge::policies_hash) of that set.
pub type Weights = Vec<(u64, Evidence)>;

/// The rate limits of each set of policies, by its [hash](Judge::policies_hash).
pub type Budgets = std::collections::BTreeMap<u64, RateLimits>;

/// One for each of the [settings by which `plan` judges](Plan::judging_settings).
pub fn analysers_of(plan: &Plan) -> Result<Vec<Arc<Analyser>>, DecodeError> {
    plan.judging_settings().map(|it| Analyser::of(&it.analysis)).collect()
}

/// Judges one trace at a time: [`Self::begin`], [`Self::add`] for each span, and [`Self::verdict`].
pub struct Panel<'a> {
    plan: &'a Plan,
    /// One for each of [`analysers_of`] that has policies.
    pub judges: Vec<Option<Judge<'a>>>,
    /// The places of those under which the trace has entered, and what its spans add up to for each.
    sitting: Vec<(usize, Evidence)>,
    /// The limits that have left the trace out, at an earlier verdict or at this one. Of several judges, the newest counts.
    pub refusal: Option<Refusal>,
}

impl<'a> Panel<'a> {
    pub fn new(plan: &'a Plan, judges: Vec<Option<Judge<'a>>>) -> Self {
        Self { plan, judges, sitting: Vec::new(), refusal: None }
    }

    /// Whether there is a `drop` policy.
    pub fn can_veto(&self) -> bool {
        self.judges.iter().flatten().any(Judge::can_veto)
    }

    /// Begins with a trace whose spans have `entered` at these times, and that may have met a `refusal` before. Returns whether
    /// any policies apply to it.
    pub fn begin(&mut self, entered: Range<LogicalTime>, refusal: Option<Refusal>) -> bool {
        self.refusal = refusal;
        let applying = self.plan.revision.policies_apply(entered).enumerate().filter(|it| it.1);
        self.sitting.clear();
        self.sitting.extend(applying.map(|it| (it.0, Evidence::default())));
        self.sitting.iter().any(|it| self.judges[it.0].is_some())
    }

    /// Whether only a [revisit](super::overlap) has made the `row` of that trace, and one replaced set of policies has had all
    /// its spans. That set has judged it already if it wanted to.
    pub fn was_revisited_in_vain(&self, row: &Row) -> bool {
        matches!(self.sitting[..], [(place, _)] if place < self.plan.revision.replaced.len())
            && row.trigger(self.plan.window).is_some_and(|it| row.pulled.newest < it.entered.end)
    }

    /// Takes in a `span` of the trace `id`. The large fields of its context are in `arena`.
    #[inline]
    pub fn add(&mut self, id: TraceId, span: Span, arena: &Arena) -> Result<(), SpillError> {
        for (place, sum) in &mut self.sitting {
            let Some(judge) = &mut self.judges[*place] else { continue };
            judge
                .evidence(span.context, span.bytes, arena)?
                .filter(|it| it.0 == id)
                .inspect(|it| *sum += it.1);
        }
        Ok(())
    }

    /// The verdict of the newest judge that would export the trace of `row`, with the chance that any would.
    pub fn verdict(&mut self, row: &Row, arrival: &Arrival, shedding: Shedding) -> TraceNotes {
        let (is_error, mut chosen) = (row.class() == Class::Error, None);
        let is_exported = |it: &TraceNotes| {
            if is_error { it.dropped_by.is_none() } else { !it.kept_by.is_empty() }
        };
        let earlier = self.refusal;
        for (place, sum) in &self.sitting {
            let mut notes = TraceNotes::default();
            if let Some(judge) = &mut self.judges[*place] {
                let own = earlier.filter(|it| it.policies == judge.policies_hash());
                let mut limits = own.map_or(0, |it| it.limits);
                notes = judge.verdict_at(row.id, sum, arrival, &mut limits);
                if limits != 0 {
                    self.refusal = Some(Refusal { policies: judge.policies_hash(), limits });
                }
            }
            if is_exported(&notes) || !chosen.as_ref().is_some_and(|(_, it)| is_exported(it)) {
                chosen = Some((*place, notes));
            }
        }
        let (place, mut notes) = chosen.expect("some policies apply");
        let Some(judge) = &self.judges[place] else { return notes };
        if is_error {
            notes = judge.for_error(row.id, notes);
        }
        if self.sitting.len() > 1 && is_exported(&notes) {
            let trials =
                self.sitting.iter().map(|it| self.judges[it.0].as_ref().map(Judge::last_trial));
            if is_error {
                let spared = trials
                    .collect::<Option<Vec<_>>>()
                    .map(|it| Trial::threshold_of_spared(row.id.to_otlp(), &it));
                notes.export = Export::Sent(spared.unwrap_or_default().0);
            } else {
                notes.threshold =
                    Trial::threshold_of_kept(row.id.to_otlp(), &Vec::from_iter(trials.flatten())).0;
                notes.export = Export::Sent(notes.threshold);
            }
        }
        match &mut self.judges[place] {
            Some(judge) if !is_error => judge.allow_for(shedding, notes),
            _ => notes,
        }
    }

    /// The record of the trace `id`, which it has just judged and not kept. That says which further spans have it judged again.
    pub fn record_of_unkept(&self, id: TraceId) -> Record {
        let judges = self.sitting.iter().filter_map(|it| self.judges[it.0].as_ref());
        let awaiting = judges.filter_map(|judge| {
            let Trial { policies, trace, .. } = judge.last_trial();
            policies.awaits_more(id.to_otlp(), trace).then_some((judge.policies_hash(), *trace))
        });
        let (weights, window) = (Weights::from_iter(awaiting), self.plan.window);
        match weights.first() {
            None => Record::dropped(id, window),
            Some((_, trace)) if trace.spans <= UNDECIDED_SPANS_MAX => Record::undecided(id, window),
            Some(_) => Record::weighed(
                id,
                window,
                postcard::to_stdvec(&weights).expect("it is plain data"),
            ),
        }
    }

    /// The evidence of the error trace `id`, which it has just dropped, for each set of policies that further spans can make spare it.
    pub fn weights_of_dropped(&self, id: TraceId) -> Weights {
        let judges = self.sitting.iter().filter_map(|it| self.judges[it.0].as_ref());
        let revocable = judges.filter_map(|judge| {
            let Trial { policies, trace, .. } = judge.last_trial();
            policies
                .can_outgrow_drops(id.to_otlp(), trace)
                .then_some((judge.policies_hash(), *trace))
        });
        revocable.collect()
    }

    /// Whether a late `span` calls for another verdict on the error trace `id`, which was dropped with these `weights`.
    pub fn loosens_a_drop(
        &mut self,
        (id, weights): (TraceId, &Weights),
        span: Span,
        arena: &Arena,
    ) -> Result<bool, SpillError> {
        for judge in self.judges.iter_mut().flatten() {
            if let Some((_, judged)) = weights.iter().find(|it| it.0 == judge.policies_hash())
                && let Some((_, new)) = judge.evidence(span.context, span.bytes, arena)?
                && judge.policies().loosens_a_drop(id.to_otlp(), judged, new)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What its verdicts add to the counts of a part, which has the matches of the current policies only.
    pub fn counts(&self) -> OutputCounts {
        let shed_traces = self.judges.iter().flatten().map(|it| it.counts().shed_traces).sum();
        let current = self.judges.last().and_then(Option::as_ref).map(Judge::counts);
        OutputCounts { shed_traces, ..current.unwrap_or_default() }
    }

    /// Ends the window. Returns the rate limits, if it has changed any.
    pub fn end_window(&mut self) -> Option<Budgets> {
        let (mut budgets, mut has_changed) = (Budgets::new(), false);
        for judge in self.judges.iter_mut().flatten() {
            let mut limits = judge.limits.take()?;
            // Policies that were replaced and brought back have two judges.
            if limits.end_window() {
                has_changed = true;
                budgets.insert(judge.policies_hash(), limits);
            } else {
                budgets.entry(judge.policies_hash()).or_insert(limits);
            }
        }
        has_changed.then_some(budgets)
    }
}
