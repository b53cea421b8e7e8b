//! The search for open ends in a trace whose outlines do not fit the memory.
//!
//! Each span gives a [`Clue`] about its own ID, and one about its parent's. The caller sorts them, in a file if need be, which
//! brings each span together with its children. A [`Reckoning`] then takes them one at a time.
//!
//! It awaits what [`examine`](crate::examine) does, and more where the answer is no matter of a span and its children: a span behind a
//! proxy that sends none and the parent of such a span, the upstream of a server span that has given up and has no direct
//! child to show for it, the consumer of a message that names the request to the broker as its parent, and a further attempt
//! of a call that has timed out, where only the length of a server span beneath a nested request shows that there was none.

use std::collections::BTreeSet;

use etg_core::{Verdict, Verdicts};

use crate::attempts::Attempts;
use crate::expectation::{COUNTED_CONSUMERS_MAX, Signs};
use crate::outline::{CallEnd, ExitKind, Outline, SHARING_MAX};
use crate::span::SpanId;

/// A span, filed under its own ID or its parent's, or a link, filed under the span that it names.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Clue {
    about: SpanId,
    place: Place,
    what: What,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
enum What {
    Span(Outline),
    /// A consumer of this group links to the span that the clue is about.
    Link(u32),
}

/// In Zipkin's model, a server span has the ID of its call, and so must come after that.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
enum Place {
    Itself,
    ItselfAsServer,
    Child,
}

impl Clue {
    pub(crate) fn of_link((about, group): (SpanId, u32)) -> Self {
        Self { about, place: Place::Child, what: What::Link(group) }
    }

    /// Clues must be sorted by these two numbers. Those that have the same may come in any order.
    pub fn key(&self) -> (u64, u64) {
        (u64::from_be_bytes(self.about.0), self.place as u64)
    }

    /// Its encoding for a temporary file.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a clue has only numbers")
    }

    /// The inverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Self {
        postcard::from_bytes(bytes).expect("this process has encoded it")
    }
}

impl Outline {
    /// What it says about itself and its parent.
    pub fn clues(self) -> impl Iterator<Item = Clue> {
        let own = if self.is_server { Place::ItselfAsServer } else { Place::Itself };
        let places = [Some((self.id, own)), self.parent.zip(Some(Place::Child))];
        places.into_iter().flatten().map(move |(about, place)| Clue {
            about,
            place,
            what: What::Span(self),
        })
    }
}

/// A span, and what its children add up to.
struct Parent {
    span: Outline,
    attempts: Attempts,
    /// A child is judged in its place: a nested request or message, or the failed call for which a server span has given up.
    has_delegated: bool,
    has_follow_up: bool,
    has_answer: bool,
    groups: BTreeSet<u32>,
    /// A link to it may be that of a consumer within the trace, which is counted already.
    has_linking_consumer: bool,
}

/// What the sorted clues of a trace add up to.
pub struct Reckoning<'a, F> {
    is_linked: F,
    verdicts: &'a Verdicts,
    signs: Signs,
    about: Option<SpanId>,
    /// The spans that have that ID.
    parents: Vec<Parent>,
}

impl<'a, F: Fn(SpanId) -> bool> Reckoning<'a, F> {
    /// `is_linked` and `verdicts` are as for [`examine`](crate::examine).
    pub fn new(is_linked: F, verdicts: &'a Verdicts) -> Self {
        Self { is_linked, verdicts, signs: Signs::default(), about: None, parents: Vec::new() }
    }

    /// Takes in the next clue in their order. It may be a copy.
    pub fn add(&mut self, Clue { about, place, what }: Clue) {
        if self.about.replace(about) != Some(about) {
            self.judge_parents();
        }
        let span = match what {
            What::Span(span) => span,
            What::Link(group) => {
                return self.parents.iter_mut().for_each(|it| it.add_group(group, true));
            }
        };
        if place == Place::Child {
            let verdict = match span.entry.is_some_and(|it| it.is_from_outside) {
                true => Some(Verdict::Excused),
                false => span.verdict_on_parent(self.verdicts),
            };
            self.signs.add(None, verdict, self.parents.len());
            return self.parents.iter_mut().for_each(|it| it.add_child(&span, self.verdicts));
        }
        for call in self.parents.iter_mut().filter(|it| span.is_server && !it.span.is_server) {
            call.attempts.add(&call.span, &span);
        }
        if self.parents.len() < SHARING_MAX && self.parents.iter().all(|it| it.span != span) {
            let (attempts, has_delegated, has_follow_up, has_answer, groups, has_linking_consumer) =
                Default::default();
            self.parents.push(Parent {
                span,
                attempts,
                has_delegated,
                has_follow_up,
                has_answer,
                groups,
                has_linking_consumer,
            });
        }
    }

    /// What the trace's ends mean, once it has all clues.
    pub fn finish(mut self) -> Signs {
        self.judge_parents();
        self.signs
    }

    fn judge_parents(&mut self) {
        for parent @ Parent { span, .. } in &std::mem::take(&mut self.parents) {
            self.signs.has_unanswered_call |=
                span.may_have_callee() && !parent.has_answer && !parent.attempts.exist();
            let exit = span.learned_exit(self.verdicts);
            let count = match exit.kind {
                _ if parent.has_delegated => continue,
                ExitKind::Message => {
                    let is_linked = !parent.has_linking_consumer && (self.is_linked)(span.id);
                    parent.groups.len() + usize::from(is_linked)
                }
                ExitKind::Forwarded | ExitKind::HandedOver => parent.has_follow_up.into(),
                _ => parent.attempts.include_last(span).into(),
            };
            let silence = exit.has_silent_peer.then_some(Verdict::Excused);
            self.signs.add(Some(exit.kind), silence.or(exit.verdict(self.verdicts)), count);
        }
    }
}

impl Parent {
    fn add_group(&mut self, group: u32, has_links: bool) {
        self.groups.extend((self.groups.len() < COUNTED_CONSUMERS_MAX).then_some(group));
        self.has_linking_consumer |= has_links;
    }

    fn add_child(&mut self, child: &Outline, verdicts: &Verdicts) {
        self.has_answer |= child.answers(&self.span);
        self.has_follow_up |= child.is_follow_up_of(&self.span);
        if let Some(entry) = child.entry {
            self.attempts.add(&self.span, child);
            return self.add_group(entry.group, entry.has_links);
        }
        self.has_delegated |= match self.span.exit.map(|it| it.kind) {
            Some(ExitKind::Abandoned | ExitKind::Replied) => {
                child.carries_out(&self.span, child.nanos(), verdicts)
            }
            Some(ExitKind::Message) => child.exit.is_some_and(|it| it.kind == ExitKind::Message),
            Some(ExitKind::GaveUp | ExitKind::ProxyGaveUp) => {
                child.call.is_some_and(CallEnd::is_failure)
            }
            Some(ExitKind::Forwarded | ExitKind::HandedOver) | None => false,
        };
    }
}
