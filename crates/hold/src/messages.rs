//! Finds the consumers of a trace's messages.
//!
//! A message carries the context of the innermost span that sent it, which may lie below the producer span: a framework's
//! producer wraps its driver's, or the HTTP request to the broker. So each consumer also settles the ancestors of the span
//! that it names, as far as the process's entry.
//!
//! A plain server span beneath such a request has two readings. It may be a worker, or it may have answered a side call, such as
//! one to a schema registry. Where the [shape](Reading) allows both, earlier traces decide, and until they have the trace waits or is marked.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{Awaited, Lack, Signature, Verdict, Verdicts};

use crate::expectation::COUNTED_CONSUMERS_MAX;
use crate::outline::{ExitKind, Outline, Sorted};
use crate::span::SpanId;

/// A consumer settles no message that is more levels than this above the span that it names. That stays open.
const SETTLED_DEPTH_MAX: usize = 32;
/// A late consumer is known by the message that it names, or by a span fewer levels than this below that.
const MESSAGE_DEPTH_MAX: usize = 8;
/// The record of a release has no room for more lacks than this. A late span that answers a further one teaches nothing.
const LACKS_MAX: usize = 32;
/// Each lack has a copy of its message's groups. If those are more than this, they have shown which spans consumers name, and
/// the others below the message are no lacks. A late consumer that names one of those teaches nothing.
const COPIED_GROUPS_MAX: usize = 8;
/// Two hosts' clocks seldom differ by more than this.
const SKEW_NANOS: u64 = 1_000_000_000;

/// For each span whose message has been consumed, the groups that have done so. `None` stands for all that link to it from other traces.
type Groups = BTreeMap<SpanId, Vec<Option<u32>>>;

/// What an entry span is to the messages above it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reading {
    Consumer,
    /// It has answered a request that may have delivered the message, or may have been a side call.
    ProbablyWorker,
    /// Its request looks like a side call, but was over well before it began.
    PossiblyWorker,
    SideCall,
}

impl Reading {
    /// A request looks like a side call if it has no body, or was over in the first half of its parent, which then went on to
    /// send, or if no request reaches the consumers of that messaging system.
    fn of(span: &Outline, spans: &Sorted) -> Self {
        let is_plain_server = span.is_server && span.entry.is_some_and(|it| !it.is_job);
        let call =
            spans.parent_of(span).filter(|it| is_plain_server && it.is_plain_call && it.is_request);
        let Some(call) = call else { return Self::Consumer };
        let went_on = |parent: &Outline| call.times.1 < parent.times.0 + parent.nanos() / 2;
        let mut ancestors = ancestors_in_process(spans, call).take(SETTLED_DEPTH_MAX + 1);
        let is_side_call = call.only_reads
            || spans.parent_of(call).is_some_and(went_on)
            || ancestors.any(|it| it.is_fetched_message);
        let began_afterwards = span.times.0 > call.times.1.saturating_add(SKEW_NANOS);
        match (is_side_call, began_afterwards) {
            (false, true) => Self::Consumer,
            (false, false) => Self::ProbablyWorker,
            (true, true) => Self::PossiblyWorker,
            (true, false) => Self::SideCall,
        }
    }
}

/// The consumers of all messages of a trace.
#[derive(Default)]
pub(crate) struct Consumers {
    groups: Groups,
    probable_workers: Groups,
    possible_workers: Groups,
}

/// A message beneath which a plain server span may be its worker.
pub(crate) struct Ambiguity {
    /// Answered by such a message's real consumers. One of those shows that the plain server spans are side calls.
    pub of_consumers: Signature,
    /// Answered by such a message that has no real consumer. Once that is usual, the plain server spans are workers.
    pub of_workers: Signature,
    is_probable: bool,
}

impl Ambiguity {
    /// Whether the plain server span counts as a consumer beside so many real `groups`, and whether the trace is marked for that.
    ///
    /// It does count once all real ones have come that such messages have had. Stored verdicts may have counted it among them.
    pub fn is_consumer(&self, groups: usize, verdicts: &Verdicts) -> (bool, bool) {
        let real_groups = verdicts.of(self.of_consumers).map_or(0, Verdict::answers);
        let is_usual = verdicts.of(self.of_workers) == Some(Verdict::Usual);
        let is_consumer = groups >= real_groups.into() && (is_usual || self.is_probable);
        (is_consumer, is_consumer && !is_usual && groups == 0)
    }
}

impl Consumers {
    /// The `linking_groups` are those within the trace. Of a link from another trace it is not known who made it, so all those to a span
    /// count as one group. They count as none if they may be those of a consumer within the trace.
    pub fn of(
        spans: &Sorted,
        linking_groups: &BTreeSet<(SpanId, u32)>,
        is_linked: impl Fn(SpanId) -> bool,
    ) -> Self {
        let (mut found, mut linking) = (Self::default(), BTreeSet::new());
        for span in spans.iter() {
            let Some((sender, entry)) = span.parent.zip(span.entry) else { continue };
            let groups = match Reading::of(span, spans) {
                Reading::Consumer => &mut found.groups,
                Reading::ProbablyWorker => &mut found.probable_workers,
                Reading::PossiblyWorker => &mut found.possible_workers,
                Reading::SideCall => continue,
            };
            linking.extend(entry.has_links.then_some(sender));
            settle(groups, spans, sender, Some(entry.group));
        }
        for &(sender, group) in linking_groups {
            linking.insert(sender);
            settle(&mut found.groups, spans, sender, Some(group));
        }
        for span in spans.iter().filter(|it| is_linked(it.id) && !linking.contains(&it.id)) {
            settle(&mut found.groups, spans, span.id, None);
        }
        found
    }

    /// The groups that have surely consumed `message`.
    pub fn groups(&self, message: SpanId) -> &[Option<u32>] {
        self.groups.get(&message).map_or(&[], Vec::as_slice)
    }

    /// Set if a plain server span may be the worker of `message`, which has this `signature`.
    pub fn ambiguity(&self, message: SpanId, signature: Signature) -> Option<Ambiguity> {
        let is_probable = self.probable_workers.contains_key(&message);
        (is_probable || self.possible_workers.contains_key(&message)).then(|| Ambiguity {
            of_consumers: signature.variant(Awaited::Consumer, b"ambiguous"),
            of_workers: signature.variant(Awaited::Callee, b"ambiguous"),
            is_probable,
        })
    }

    /// The spans that a later consumer may name. First come those of the messages and the requests by which they were sent,
    /// and then all else that lies below a message in its process, as a consumer would settle it by those too.
    pub fn lacks(&self, spans: &Sorted, is_linked: impl Fn(SpanId) -> bool) -> [Vec<Lack>; 2] {
        let (mut lacks, mut met) = ([Vec::new(), Vec::new()], BTreeSet::new());
        for span in spans.iter() {
            let ancestors = ancestors_in_process(spans, span).take(MESSAGE_DEPTH_MAX);
            for (depth, message) in ancestors.enumerate() {
                let exit =
                    message.exit.filter(|it| it.kind == ExitKind::Message && !it.has_silent_peer);
                let Some(signature) = exit.map(|it| it.signature) else { continue };
                let is_below = depth > usize::from(span.is_request);
                if is_below && lacks[1].len() >= LACKS_MAX {
                    break;
                } else if !is_below && !met.insert(signature) && lacks[0].len() >= LACKS_MAX {
                    continue;
                }
                let groups = self.groups(message.id);
                if is_below && groups.len() > COPIED_GROUPS_MAX && self.groups(span.id).is_empty() {
                    continue;
                }
                let was_linked = groups.contains(&None) || is_linked(span.id);
                let ambiguity = self.ambiguity(message.id, signature).filter(|_| groups.is_empty());
                for signature in [signature].into_iter().chain(ambiguity.map(|it| it.of_consumers))
                {
                    let (span_id, groups) = (span.id.0, groups.to_vec());
                    lacks[usize::from(is_below)].push(Lack {
                        signature,
                        span_id,
                        groups,
                        was_linked,
                    });
                }
            }
        }
        lacks
    }
}

/// Adds `group` to those of `sender`, and of its ancestors in the same process.
fn settle(all: &mut Groups, spans: &Sorted, sender: SpanId, group: Option<u32>) {
    let (mut next, mut depths) = (Some(sender), 0..=SETTLED_DEPTH_MAX);
    // Stopping at a span that has the group already keeps this linear, and ends a cycle of parents.
    while let Some(id) = depths.next().and(next)
        && let groups = all.entry(id).or_default()
        && groups.len() < COUNTED_CONSUMERS_MAX
        && !groups.contains(&group)
    {
        groups.push(group);
        next = spans.by_id(id).filter(|span| span.entry.is_none()).and_then(|span| span.parent);
    }
}

/// `span` and its ancestors, as far as the entry of its process. They have no end if parents form a cycle.
fn ancestors_in_process<'a>(
    spans: &'a Sorted,
    span: &'a Outline,
) -> impl Iterator<Item = &'a Outline> {
    std::iter::successors(Some(span), |it| spans.parent_of(it).filter(|_| it.entry.is_none()))
}
