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
                if !lack.groups.contains(&group) && lack.groups.len() < CONSUMERS_MAX {
                    lack.groups.push(group);
                }
                lack.was_linked |= span.has_links;
            }
        }
    }

    /// The signatures that have gained an answer, with how many they have now. `is_linked` tells of the late links.
    pub fn finish(self, is_linked: impl Fn(SpanId) -> bool) -> BTreeMap<Signature, u8> {
        let mut gained = BTreeMap::new();
        for (before, Lack { signature, span_id, groups, was_linked }) in self.lacks {
            let has_new_link = signature.awaited() == Awaited::Consumer
                && !was_linked
                && is_linked(SpanId(span_id));
            let answers = groups.len() + usize::from(has_new_link);
            if answers > before {
                let most = gained.entry(signature).or_default();
                *most = (answers.min(CONSUMERS_MAX) as u8).max(*most);
            }
        }
        gained
    }
}
