//! Finds out what the spans that come after a trace's release say about those that it was released without.

use std::collections::BTreeMap;

use etg_core::table::{Awaited, Lack, Signature};

use crate::open_ends::CONSUMERS_MAX;
use crate::outline::Service;
use crate::span::{SpanFacts, SpanId};

/// Compares late spans with the [lacks](crate::Examined::lacks) of their trace.
pub struct LateAnswers {
    /// The lacks with their late answers, each after how many it had before.
    lacks: Vec<(usize, Lack)>,
}

impl LateAnswers {
    /// No late span has answered `lacks` yet.
    pub fn new(lacks: &[Lack]) -> Self {
        Self { lacks: lacks.iter().map(|it| (it.groups.len(), it.clone())).collect() }
    }

    /// Takes in a late span of this `service`.
    pub fn add(&mut self, span: &SpanFacts, service: impl Fn() -> Service) {
        for (_, lack) in &mut self.lacks {
            let (id, awaited) = (SpanId(lack.span_id), lack.signature.awaited());
            let is_answer = match awaited {
                Awaited::Parent => span.id == id,
                // A shared ID is that of Zipkin's model.
                _ => span.is_entry() && (span.parent == Some(id) || span.id == id),
            };
            if is_answer {
                let group = (awaited == Awaited::Consumer).then(|| span.group(service()));
                add_group(&mut lack.groups, group);
                lack.was_linked |= span.has_links;
            }
        }
    }

    /// The signatures that have gained an answer, with how many they have now, and the lacks with those answers.
    /// `is_linked` tells of the late links. Neither depends on the order of the spans.
    pub fn finish(
        self,
        is_linked: impl Fn(SpanId) -> bool,
    ) -> (BTreeMap<Signature, u8>, Vec<Lack>) {
        let (mut gained, mut lacks) = (BTreeMap::new(), Vec::new());
        for (before, mut lack) in self.lacks {
            let is_message = lack.signature.awaited() == Awaited::Consumer;
            if is_message && !lack.was_linked && is_linked(SpanId(lack.span_id)) {
                lack.was_linked = true;
                add_group(&mut lack.groups, None);
            }
            if lack.groups.len() > before {
                let most = gained.entry(lack.signature).or_default();
                *most = (lack.groups.len() as u8).max(*most);
            }
            lacks.push(lack);
        }
        (gained, lacks)
    }
}

/// Keeps the least of the `groups`, in order.
fn add_group(groups: &mut Vec<Option<u32>>, group: Option<u32>) {
    if !groups.contains(&group) {
        groups.push(group);
        groups.sort_unstable();
        groups.truncate(CONSUMERS_MAX);
    }
}
