//! The search for open ends in a trace whose outlines do not fit the memory.
//!
//! Each span gives a few [`Clue`]s about itself and its parent. The caller sorts them, in a file if need be, which
//! brings all that is known about one span ID together. A [`Reckoning`] then takes them one at a time.
//!
//! It awaits what [`examine`](crate::examine) does, and in two cases more, as those are no matter of one ID: the parent
//! of a server span behind a proxy, and the consumer of a message that names the request to the broker as its parent.

use etg_core::table::{Verdict, Verdicts};

use crate::open_ends::{expected, is_doubted};
use crate::outline::{Exit, ExitKind, Outline};
use crate::span::SpanId;

/// Something that a span says about a span ID. In their order, those that give come before those that ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Clue {
    /// The ID that it is about, as a number.
    pub about: u64,
    /// What it says: a kind in the high half, and that kind's number in the low one.
    pub says: u64,
}

/// The span is there.
const EXISTS: u64 = 0;
/// It is a call that has a server span, or a nested call that is judged in its place.
const IS_SERVED: u64 = 1;
/// It has a nested message, which is judged in its place.
const IS_PASSED_ON: u64 = 2;
/// It has a consumer of the group with this number.
const IS_CONSUMED: u64 = 3;
/// A consumer links to it.
const IS_LINKED: u64 = 4;
/// That may be one of its children, which is counted already.
const HAS_LINKING_CHILD: u64 = 5;
/// It awaits this number of spans: itself as a parent, a server span, or consumers. With the number 0 it awaits none,
/// but only by a verdict that is [doubtful](Verdict::is_doubtful).
const MUST_EXIST: u64 = 6;
const MUST_BE_SERVED: u64 = 7;
const MUST_BE_CONSUMED: u64 = 8;

impl Outline {
    /// What it says about itself and its parent. `is_linked` and `verdicts` are as for [`examine`](crate::examine).
    pub fn clues(&self, is_linked: impl Fn(SpanId) -> bool, verdicts: &Verdicts) -> Vec<Clue> {
        let mut clues = Vec::new();
        let mut say = |id: SpanId, kind: u64, number: u32, is_so: bool| {
            let (about, says) = (u64::from_be_bytes(id.0), kind << 32 | u64::from(number));
            clues.extend(is_so.then_some(Clue { about, says }));
        };
        let Self { id, entry, exit, .. } = *self;
        let is_message = exit.is_some_and(|it| it.kind == ExitKind::Message);
        say(id, EXISTS, 0, true);
        say(id, IS_SERVED, 0, self.is_server);
        if let Some(parent) = self.parent {
            let verdict = entry.and_then(|it| verdicts.of(it.signature));
            let is_outside =
                entry.is_some() && self.service.is_silent || verdict == Some(Verdict::Excused);
            say(parent, MUST_EXIST, expected(None, verdict) as u32, !is_outside);
            say(parent, IS_SERVED, 0, entry.is_some() || self.is_request);
            say(parent, IS_PASSED_ON, 0, is_message && entry.is_none());
            say(parent, IS_CONSUMED, entry.map_or(0, |it| it.group), entry.is_some());
            say(parent, HAS_LINKING_CHILD, 0, entry.is_some_and(|it| it.has_links));
        }
        if let Some(Exit { kind, signature, has_silent_peer: false }) = exit {
            let verdict = signature.and_then(|it| verdicts.of(it));
            let count = expected(Some(kind), verdict);
            let asks = if is_message { MUST_BE_CONSUMED } else { MUST_BE_SERVED };
            say(id, asks, count as u32, count > 0 || is_doubted(Some(kind), verdict));
            say(id, IS_LINKED, 0, is_message && is_linked(id));
        }
        clues
    }
}

/// What the sorted clues of a trace add up to.
#[derive(Debug, Default)]
pub struct Reckoning {
    /// Whether the trace has an open end.
    pub has_open_ends: bool,
    /// As [`Examined::has_doubtful_excuse`](crate::Examined::has_doubtful_excuse).
    pub has_doubtful_excuse: bool,
    last: Option<Clue>,
    /// For each kind that gives, how many distinct clues there are about the ID of the last.
    given: [u32; MUST_EXIST as usize],
}

impl Reckoning {
    /// Takes in the next clue in their order.
    pub fn add(&mut self, clue: Clue) {
        match self.last.replace(clue) {
            Some(last) if last == clue => return,
            Some(last) if last.about == clue.about => {}
            _ => self.given = Default::default(),
        }
        let (given, number) = (|kind: u64| self.given[kind as usize], clue.says as u32);
        let answers = match clue.says >> 32 {
            MUST_EXIST => given(EXISTS),
            MUST_BE_SERVED => given(IS_SERVED),
            MUST_BE_CONSUMED if given(IS_PASSED_ON) > 0 => return,
            MUST_BE_CONSUMED => {
                given(IS_CONSUMED) + given(IS_LINKED).saturating_sub(given(HAS_LINKING_CHILD))
            }
            kind => return self.given[kind as usize] += 1,
        };
        self.has_open_ends |= answers < number;
        self.has_doubtful_excuse |= (answers, number) == (0, 0);
    }
}
