//! Decides whether the new spans of a large trace that no policy has kept are worth another verdict.
//!
//! A verdict needs all spans of the trace. A session of 8,000 spans with a heartbeat would be assembled after each beat, while
//! error traces wait. So its record has the evidence of the last verdict, and only the new spans are pulled. A span makes a row if it
//! [brings a policy closer](etg_policy::Policies::is_advanced_by) to keeping the trace. That verdict records the evidence anew.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{DecodeError, Plan};
use etg_index::EntryKind;
use etg_lsm::Arena;
use etg_rpc::protocol::CallError;
use etg_span::{TraceId, TraceKey};
use etg_table::BlockId;
use tokio::sync::Mutex;

use super::Table;
use super::panel::{Weights, analysers_of};
use super::pulling::run;
use super::wanted::{Want, Wanted};
use crate::fetch::{Reply, Sink};
use crate::judging::Judge;

/// The traces to weigh, with their encoded [`Weights`] and the blocks in which they have grown.
pub type Grown<'g> = Vec<((TraceKey, TraceId), &'g [u8], Vec<BlockId>)>;

struct Scale<'s> {
    judges: Vec<Judge<'s>>,
    weights: BTreeMap<TraceId, Weights>,
    /// Pulled contexts are whole, so nothing is read from this.
    arena: &'s Arena,
    advanced: BTreeSet<(TraceId, BlockId)>,
}

impl Sink<Want> for Scale<'_> {
    async fn make_room_for(&mut self, _: usize) -> Result<(), CallError> {
        Ok(())
    }

    async fn take(&mut self, mut reply: Reply<'_, Want>) -> Result<(), CallError> {
        while let Some(pulled) = reply.next()? {
            // The filter of a call is for all its blocks, and has only fingerprints.
            let Want { block, keys, .. } = &pulled.target.about;
            let span = pulled.entry.filter(|it| it.hash.kind() == EntryKind::Span);
            if span.is_none_or(|it| keys.binary_search(&it.key).is_err()) {
                continue;
            }
            for judge in &mut self.judges {
                if let Some((id, new)) = judge.evidence(pulled.context, pulled.span, self.arena)?
                    && let Some(weights) = self.weights.get(&id)
                    && let Some((_, judged)) =
                        weights.iter().find(|it| it.0 == judge.policies_hash())
                    && judge.policies().is_advanced_by(id.to_otlp(), judged, new)
                {
                    self.advanced.insert((id, *block));
                }
            }
        }
        Ok(())
    }
}

impl Table<'_> {
    /// The traces among `grown` that are to be judged again, each with the blocks whose spans call for that.
    pub(super) async fn weigh(
        &mut self,
        plan: &Plan,
        grown: Grown<'_>,
    ) -> Result<BTreeSet<(TraceId, BlockId)>, CallError> {
        let (mut wanted, mut weights) = (Wanted::default(), BTreeMap::new());
        for ((key, id), evidence, blocks) in grown.into_iter().filter(|it| !it.2.is_empty()) {
            weights
                .insert(id, postcard::from_bytes(evidence).map_err(|_| DecodeError("evidence"))?);
            blocks.into_iter().for_each(|it| wanted.add(it, &self.listed[&it].entry, [key]));
        }
        if weights.is_empty() {
            return Ok(BTreeSet::new());
        }
        let (analysers, format) = (analysers_of(plan)?, self.assembler.manifest.input);
        let policies = analysers.iter().filter_map(|it| it.policies());
        let judges = policies.map(|it| Judge::new(it, plan, format)).collect();
        let (collectors, jobs) = (self.assembler.collectors(), self.jobs_for(wanted));
        let fetcher = self.fetcher(&collectors);
        let mut scale =
            Scale { judges, weights, arena: &self.spans.arena, advanced: BTreeSet::new() };
        let shared = Mutex::new(&mut scale);
        fetcher.run_all(jobs, |job| run(&fetcher, job, &shared)).await?;
        Ok(scale.advanced)
    }
}
