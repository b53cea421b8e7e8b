//! Finds out what the spans that come after a trace's release say about those that it was released without.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{Awaited, Lack, Signature};

use crate::expectation::COUNTED_CONSUMERS_MAX;
use crate::outline::Service;
use crate::span::{SpanFacts, SpanId, SpanKind};

/// No more late calls than this are matched with late server spans. Beyond it, a span is taken to be behind a proxy.
const MATCHED_MAX: usize = 4 << 10;

/// Compares late spans with the [lacks](crate::Examined::lacks) of their trace.
pub struct LateAnswers {
    /// The lacks with their late answers, each after how many it had before.
    lacks: Vec<(usize, Lack)>,
    /// The late calls, and the parents of the late server spans that answer no lack by its ID. Such a span is taken to be
    /// behind the peers of the abandoned calls, unless its parent is a late call.
    calls: BTreeSet<SpanId>,
    parents: BTreeSet<SpanId>,
    /// The messages beneath which a plain server span has come. A lack does not tell whether that is a consumer or has
    /// answered a call of the producer. So it revokes an excuse, but counts as no further group.
    possibly_consumed: BTreeSet<Signature>,
}

impl LateAnswers {
    /// No late span has answered `lacks` yet.
    pub fn new(lacks: &[Lack]) -> Self {
        let lacks = lacks.iter().map(|it| (it.groups.len(), it.clone())).collect();
        let (calls, parents, possibly_consumed) = Default::default();
        Self { lacks, calls, parents, possibly_consumed }
    }

    /// Takes in a late span of this `service`.
    pub fn add(&mut self, span: &SpanFacts, service: impl Fn() -> Service) {
        let mut is_explained = false;
        let is_plain_server = span.kind == SpanKind::Server && !span.is_job();
        for (before, lack) in &mut self.lacks {
            let (id, awaited) = (SpanId(lack.span_id), lack.signature.awaited());
            let is_answer = match awaited {
                Awaited::Parent | Awaited::LocalParent => span.id == id,
                Awaited::FollowUp => span.parent == Some(id),
                Awaited::Behind => false,
                // The broker may have put an ID of its own in the message.
                _ if *before == 0
                    && span.parent.is_some()
                    && span.queue() == Some(lack.signature) =>
                {
                    true
                }
                Awaited::Consumer if span.linked_in_trace.contains(&id) => true,
                // A shared ID is that of Zipkin's model.
                _ => span.is_entry() && (span.parent == Some(id) || span.id == id),
            };
            if is_answer && is_plain_server && awaited == Awaited::Consumer {
                self.possibly_consumed.extend((*before == 0).then_some(lack.signature));
            } else if is_answer {
                let group = (awaited == Awaited::Consumer).then(|| span.group(service()));
                add_group(&mut lack.groups, group);
                lack.was_linked |= span.has_links;
            }
            is_explained |= is_answer && !awaited.is_parent();
        }
        let (ids, id) = match span.kind {
            SpanKind::Client => (&mut self.calls, Some(span.id)),
            SpanKind::Server if !is_explained => (&mut self.parents, span.parent),
            _ => return,
        };
        ids.extend(id.filter(|_| ids.len() <= MATCHED_MAX));
    }

    /// The signatures that have gained an answer, with how many they have now, and the lacks with those answers.
    /// `is_linked` tells of the late links. Neither depends on the order of the spans.
    pub fn finish(
        self,
        is_linked: impl Fn(SpanId) -> bool,
    ) -> (BTreeMap<Signature, u16>, Vec<Lack>) {
        let mut gained = BTreeMap::from_iter(self.possibly_consumed.iter().map(|&it| (it, 1)));
        let mut lacks = Vec::new();
        let has_orphan = self.calls.len().max(self.parents.len()) > MATCHED_MAX
            || !self.parents.is_subset(&self.calls);
        for (before, mut lack) in self.lacks {
            if has_orphan && lack.signature.awaited() == Awaited::Behind {
                add_group(&mut lack.groups, None);
            }
            let is_message = lack.signature.awaited() == Awaited::Consumer;
            if is_message && !lack.was_linked && is_linked(SpanId(lack.span_id)) {
                lack.was_linked = true;
                add_group(&mut lack.groups, None);
            }
            if lack.groups.len() > before {
                let most = gained.entry(lack.signature).or_default();
                *most = (lack.groups.len() as u16).max(*most);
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
        groups.truncate(COUNTED_CONSUMERS_MAX);
    }
}
