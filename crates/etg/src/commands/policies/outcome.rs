//! What policies make of some traffic.

use std::time::Duration;

use etg_policy::{Demand, Policies, Verdict};
use serde::Serialize;

use super::traffic::{Recent, Trace, Traffic};

/// Files have no times of arrival, so rate limits take the traces that ended in the same second for a window.
const WINDOW: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, Serialize)]
pub struct Amount {
    pub traces: u64,
    pub spans: u64,
}

impl Amount {
    fn add(&mut self, trace: &Trace) {
        self.traces += 1;
        self.spans += trace.evidence.spans;
    }
}

#[derive(Clone, Copy, Default)]
pub struct Effect {
    /// What the policy keeps, or drops.
    pub matched: Amount,
    /// The traces that no other policy keeps.
    pub alone: u64,
}

#[derive(Default, Serialize)]
pub struct Outcome {
    pub all: Amount,
    pub kept: Amount,
    /// The traces with an error span, and those of them that are kept.
    pub failing: u64,
    pub failing_kept: u64,
    /// The kept traces of which no single span shows that they may be kept.
    pub kept_without_trigger: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recent: Option<Recent>,
    #[serde(skip)]
    pub by_policy: Vec<Effect>,
    #[serde(skip)]
    pub kept_traces: Vec<([u8; 16], Verdict)>,
}

impl Outcome {
    pub fn of(policies: &Policies, traffic: Traffic) -> Self {
        let mut outcome =
            Self { by_policy: vec![Effect::default(); policies.list().len()], ..Self::default() };
        outcome.recent = traffic.recent;
        let share = traffic.recent.map_or(1.0, |it| it.judged_share);
        let window = |trace: &Trace| u128::from(trace.evidence.end_nanos) / WINDOW.as_nanos();
        let mut traces = Vec::from_iter(traffic.traces);
        traces.sort_unstable_by_key(|(id, trace)| (trace.evidence.end_nanos, *id));
        for traces in traces.chunk_by(|a, b| window(&a.1) == window(&b.1)) {
            let mut demand = Demand::default();
            traces
                .iter()
                .for_each(|(id, trace)| policies.add_demand(*id, &trace.evidence, &mut demand));
            let shares = policies.shares(&demand, WINDOW.mul_f64(share));
            for (id, trace) in traces {
                outcome.add(*id, trace, policies.verdict(*id, &trace.evidence, &shares));
            }
        }
        outcome
    }

    fn add(&mut self, id: [u8; 16], trace: &Trace, verdict: Verdict) {
        self.all.add(trace);
        self.failing += u64::from(trace.fails);
        for &policy in verdict.kept_by.iter().chain(&verdict.dropped_by) {
            self.by_policy[policy].matched.add(trace);
            self.by_policy[policy].alone += u64::from(verdict.kept_by.len() == 1);
        }
        if !verdict.kept_by.is_empty() {
            self.kept.add(trace);
            self.failing_kept += u64::from(trace.fails);
            self.kept_without_trigger += u64::from(!trace.is_triggered);
            self.kept_traces.push((id, verdict));
        }
    }
}
