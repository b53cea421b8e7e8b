//! The verdict of the sampling policies on a trace that is assembled.

use etg_core::{Export, OutputCounts, Plan, Shedding, TraceNotes};
use etg_lsm::Arena;
use etg_policy::{
    Arrival, Demand, Evidence, LimitSet, Policies, RateLimits, Shares, Threshold, Trial, Verdict,
};
use etg_span::{Format, TraceId};
use etg_synopsis::SpanScanner;

use crate::large_contexts::resolve;
use crate::sorter::SpillError;

/// Judges the traces of one window.
pub struct Judge<'a> {
    policies: &'a Policies,
    policies_hash: u64,
    scanner: SpanScanner<'a>,
    /// The fields around the last span, with references for large ones.
    context: Option<[Vec<u8>; 3]>,
    /// What the shard's traces have lately asked of the rate limits, if the reach is in lines.
    demand: Demand,
    /// The rate limits, if the reach is in time.
    pub limits: Option<RateLimits>,
    /// The evidence of the last trace that it has judged, and what those limits gave it.
    last: (Evidence, Shares),
    shards: u32,
    /// The matches of each policy.
    counts: OutputCounts,
    /// About how many more traces the policies would have kept without shedding.
    shed_traces: f64,
}

impl<'a> Judge<'a> {
    /// The judge for the window of `plan`, which has these `policies`.
    pub fn new(policies: &'a Policies, plan: &Plan, format: Format) -> Self {
        Self {
            policies,
            policies_hash: xxhash_rust::xxh3::xxh3_64(policies.stored().as_bytes()),
            scanner: SpanScanner::new(policies, format),
            context: None,
            demand: Demand::default(),
            limits: None,
            last: Default::default(),
            shards: plan.shards,
            counts: OutputCounts::default(),
            shed_traces: 0.0,
        }
    }

    /// The trace and the evidence of `span`, unless it is invalid. The large fields of its `context` are in `arena`.
    #[inline]
    pub fn evidence(
        &mut self,
        context: [&[u8]; 3],
        span: &[u8],
        arena: &Arena,
    ) -> Result<Option<(TraceId, Evidence)>, SpillError> {
        if self.policies.reads_context()
            && self.context.as_ref().is_none_or(|last| *last != context)
        {
            self.scanner.enter(resolve(context, arena)?.each_ref().map(|it| &it[..]));
            let last = self.context.get_or_insert_default();
            context.into_iter().zip(last).for_each(|(new, last)| new.clone_into(last));
        }
        Ok(self
            .scanner
            .span(span)
            .and_then(|(id, evidence)| Some((TraceId::of_otlp(id)?, evidence))))
    }

    /// The `notes` of a sampled trace, given that it was not left out by `shedding`.
    pub fn allow_for(&mut self, shedding: Shedding, notes: TraceNotes) -> TraceNotes {
        if shedding.is_none() || notes.kept_by.is_empty() {
            return notes;
        }
        self.shed_traces += 1.0 / shedding.kept_share() - 1.0;
        let threshold = Threshold(notes.threshold).and(Threshold::of(shedding.kept_share())).0;
        TraceNotes { threshold, export: Export::Sent(threshold), ..notes }
    }

    /// The policies by which it judges.
    pub fn policies(&self) -> &'a Policies {
        self.policies
    }

    /// Tells its policies from others.
    pub fn policies_hash(&self) -> u64 {
        self.policies_hash
    }

    /// Whether there is a `drop` policy.
    pub fn can_veto(&self) -> bool {
        self.policies.can_drop()
    }

    /// What its verdicts add to the counts of a part.
    pub fn counts(&self) -> OutputCounts {
        OutputCounts { shed_traces: self.shed_traces.ceil() as u64, ..self.counts }
    }

    /// What the policies say of the trace `id`, whose spans add up to `evidence`.
    pub fn verdict(&mut self, id: TraceId, evidence: &Evidence) -> TraceNotes {
        // Keys spread the traces evenly, so each shard gets an equal part of every limit.
        let window = Demand::HORIZON / self.shards;
        let verdict = self.policies.next_verdict(id.to_otlp(), evidence, &mut self.demand, window);
        self.notes(verdict, evidence)
    }

    /// The same for a trace whose `arrival` is known. It updates the limits that have `refused` the trace.
    pub fn verdict_at(
        &mut self,
        id: TraceId,
        evidence: &Evidence,
        arrival: &Arrival,
        refused: &mut LimitSet,
    ) -> TraceNotes {
        let Some(limits) = &mut self.limits else { return self.verdict(id, evidence) };
        self.last.1 = limits.shares(self.policies, id.to_otlp(), evidence, arrival, refused);
        let verdict = self.policies.verdict(id.to_otlp(), evidence, &self.last.1);
        self.notes(verdict, evidence)
    }

    /// The last trace that it has judged.
    pub fn last_trial(&self) -> Trial<'_> {
        Trial { policies: self.policies, trace: &self.last.0, shares: &self.last.1 }
    }

    /// The `notes` of that trace, if it has an error. It is then exported whatever chance the policies give it, unless they drop it.
    pub fn for_error(&self, id: TraceId, notes: TraceNotes) -> TraceNotes {
        let export = match notes.export {
            Export::Dropped => Export::Dropped,
            _ => Export::Sent(Trial::threshold_of_spared(id.to_otlp(), &[self.last_trial()]).0),
        };
        TraceNotes { export, ..notes }
    }

    fn notes(&mut self, verdict: Verdict, evidence: &Evidence) -> TraceNotes {
        self.last.0 = *evidence;
        verdict
            .kept_by
            .iter()
            .chain(&verdict.dropped_by)
            .for_each(|&it| self.counts.by_policy.count(it));
        let name = |number: usize| self.policies.list()[number].name.clone();
        TraceNotes {
            kept_by: verdict.kept_by.into_iter().filter(|_| evidence.spans > 0).map(name).collect(),
            dropped_by: verdict.dropped_by.map(name),
            threshold: verdict.threshold.0,
            export: verdict
                .dropped_by
                .map_or(Export::Sent(verdict.threshold.0), |_| Export::Dropped),
            ..TraceNotes::default()
        }
    }
}
