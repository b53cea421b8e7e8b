//! The search for open ends in a trace whose outlines do not fit the memory.
//!
//! Each span gives a few [`Clue`]s about itself and its parent. The caller sorts them, in a file if need be, which
//! brings all that is known about one span ID together. A [`Reckoning`] then takes them one at a time.
//!
//! It awaits what [`examine`](crate::examine) does, and more where the answer is no matter of one ID: a span behind a
//! proxy that sends none and the parent of such a span, the upstream of a server span that has given up and has no direct
//! child to show for it, the consumer of a message that names the request to the broker as its parent, and a further attempt
//! of a call that has timed out, where only the length of a server span beneath a nested request, or of one that invites a
//! retry, shows that there was none.

use etg_core::{Verdict, Verdicts};

use crate::open_ends::{expected, is_doubted};
use crate::outline::{CallEnd, Exit, ExitKind, Outline};
use crate::served::QUICK_DIVISOR;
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
/// It is a call that shares its ID with its server span.
const IS_SERVED: u64 = 1;
/// It has a nested message, which is judged in its place.
const IS_PASSED_ON: u64 = 2;
/// It has a consumer of the group with this number.
const IS_CONSUMED: u64 = 3;
/// A consumer links to it.
const IS_LINKED: u64 = 4;
/// That may be one of its children, which is counted already.
const HAS_LINKING_CHILD: u64 = 5;
/// It has a nested request of the service with this number, which [is finished](Outline::is_finished_request).
const HAS_FINISHED_REQUEST: u64 = 6;
/// It is an abandoned call of the service with this number, so the finished requests of other services do not serve it.
const IS_ABANDONED_BY: u64 = 8;
/// It has a call that has failed, which shows why a server span gave up.
const IS_EXPLAINED: u64 = 7;
/// It has a nested request that is not finished.
const HAS_OPEN_REQUEST: u64 = 9;
/// It has an entry span. If it has timed out, that counts only by one of the three [signs](Outline::may_be_last_attempt_of) below.
const HAS_ENTRY: u64 = 10;
/// It has timed out, and the number is [until when it made attempts](Outline::attempted_until), in [`millis`].
const HAS_TIMED_OUT: u64 = 11;
/// It has a nested request that ended at the time with this number. Only one that is not too early counts.
const HAS_ATTEMPT: u64 = 12;
/// It has an entry span that ended at the time with this number, and does not invite a retry.
const HAS_ENTRY_UNTIL: u64 = 13;
/// It has timed out, and made attempts for so many milliseconds.
const HAS_ATTEMPTED_FOR: u64 = 14;
/// It has an entry span that lasted so many milliseconds.
const HAS_ENTRY_FOR: u64 = 15;
/// It has one that succeeded in so many.
const HAS_SUCCESS_IN: u64 = 16;
/// It asks for spans: itself as a parent, a server span, consumers, or an explanation. The number is that of an [`Ask`].
const MUST_EXIST: u64 = 17;
const MUST_BE_SERVED: u64 = 18;
const MUST_BE_CONSUMED: u64 = 19;
const MUST_BE_EXPLAINED: u64 = 20;
/// A call is told from its callee by no more services than this. The requests of further ones do not serve it.
const SERVICES_MAX: usize = 8;

/// A time as the number of a clue. It wraps around every 49 days, so only differences mean anything.
fn millis(nanos: u64) -> u32 {
    (nanos / 1_000_000) as u32
}

/// A duration as the number of a clue.
fn duration_millis(nanos: u64) -> u32 {
    u32::try_from(nanos / 1_000_000).unwrap_or(u32::MAX)
}

/// How many spans an end awaits, and whether a trace without any is marked.
struct Ask(usize, bool);

impl Ask {
    fn of(kind: Option<ExitKind>, verdict: Option<Verdict>, is_silent: bool) -> Self {
        let verdict = if is_silent { Some(Verdict::Excused) } else { verdict };
        Self(expected(kind, verdict), is_doubted(kind, verdict))
    }

    fn number(&self) -> u32 {
        (self.0 as u32) << 1 | u32::from(self.1)
    }

    fn of_number(number: u32) -> Self {
        Self(number as usize >> 1, number & 1 == 1)
    }
}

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
            let verdict = entry.and_then(|it| it.verdict(verdicts));
            let ask = Ask::of(None, verdict, entry.is_some_and(|it| it.is_from_outside));
            say(parent, MUST_EXIST, ask.number(), true);
            let is_finished = self.is_finished_request();
            let (is_entry, lasted) = (entry.is_some(), duration_millis(self.nanos()));
            say(parent, HAS_ENTRY, 0, is_entry);
            say(parent, HAS_ENTRY_UNTIL, millis(self.times.1), is_entry && !self.invites_retry);
            say(parent, HAS_ENTRY_FOR, lasted, is_entry);
            say(parent, HAS_SUCCESS_IN, lasted, is_entry && self.has_succeeded);
            say(parent, HAS_OPEN_REQUEST, 0, self.is_request && !is_finished);
            say(parent, HAS_ATTEMPT, millis(self.times.1), self.is_request);
            say(parent, HAS_FINISHED_REQUEST, self.service.hash, is_finished);
            say(parent, IS_EXPLAINED, 0, self.call == Some(CallEnd::Failed));
            say(parent, IS_PASSED_ON, 0, is_message && entry.is_none());
            say(parent, IS_CONSUMED, entry.map_or(0, |it| it.group), entry.is_some());
            say(parent, HAS_LINKING_CHILD, 0, entry.is_some_and(|it| it.has_links));
        }
        if let Some(exit @ Exit { kind, has_silent_peer, .. }) = exit {
            let ask = Ask::of(Some(kind), exit.verdict(verdicts), has_silent_peer);
            let asks = match kind {
                ExitKind::Message => MUST_BE_CONSUMED,
                ExitKind::Abandoned | ExitKind::Replied => MUST_BE_SERVED,
                ExitKind::GaveUp | ExitKind::ProxyGaveUp => MUST_BE_EXPLAINED,
            };
            say(id, IS_ABANDONED_BY, self.service.hash, kind == ExitKind::Abandoned);
            if let Some(until) = self.attempted_until() {
                say(id, HAS_TIMED_OUT, millis(until), true);
                say(
                    id,
                    HAS_ATTEMPTED_FOR,
                    duration_millis(until.saturating_sub(self.times.0)),
                    true,
                );
            }
            say(id, asks, ask.number(), ask.0 > 0 || kind != ExitKind::Replied);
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
    /// As [`Examined::is_open_ended`](crate::Examined::is_open_ended).
    pub is_open_ended: bool,
    last: Option<Clue>,
    /// For each kind that gives, how many distinct clues there are about the ID of the last.
    given: [u32; MUST_EXIST as usize],
    /// The services whose finished requests serve that ID.
    serving: Vec<u32>,
    /// The number with which that ID [has timed out](HAS_TIMED_OUT).
    attempted_until: Option<u32>,
    /// The number with which it [has made attempts](HAS_ATTEMPTED_FOR).
    attempted_millis: u32,
}

impl Reckoning {
    /// Takes in the next clue in their order.
    pub fn add(&mut self, clue: Clue) {
        match self.last.replace(clue) {
            Some(last) if last == clue => return,
            Some(last) if last.about == clue.about => {}
            _ => (self.given, self.serving, self.attempted_until) = Default::default(),
        }
        let (given, number) = (|kind: u64| self.given[kind as usize], clue.says as u32);
        let last_entries = |successes| match self.attempted_until {
            Some(_) => given(HAS_ENTRY_UNTIL) + given(HAS_ENTRY_FOR) + successes,
            None => given(HAS_ENTRY),
        };
        let answers = match clue.says >> 32 {
            MUST_EXIST => given(EXISTS),
            HAS_FINISHED_REQUEST => {
                return self.serving.extend((self.serving.len() < SERVICES_MAX).then_some(number));
            }
            IS_ABANDONED_BY => return self.serving.retain(|&it| it == number),
            HAS_TIMED_OUT => return self.attempted_until = Some(number),
            HAS_ATTEMPTED_FOR => return self.attempted_millis = number,
            HAS_ENTRY_FOR if number < self.attempted_millis => return,
            HAS_SUCCESS_IN if number >= self.attempted_millis / QUICK_DIVISOR as u32 => return,
            HAS_ATTEMPT | HAS_ENTRY_UNTIL
                if self
                    .attempted_until
                    .is_some_and(|it| number.wrapping_sub(it).cast_signed() < 0) =>
            {
                return;
            }
            MUST_BE_SERVED => {
                let requests = given(HAS_OPEN_REQUEST) + self.serving.len() as u32;
                given(IS_SERVED)
                    + last_entries(given(HAS_SUCCESS_IN))
                    + requests.min(given(HAS_ATTEMPT))
            }
            MUST_BE_EXPLAINED => given(IS_EXPLAINED) + last_entries(0),
            MUST_BE_CONSUMED if given(IS_PASSED_ON) > 0 => return,
            MUST_BE_CONSUMED => {
                given(IS_CONSUMED) + given(IS_LINKED).saturating_sub(given(HAS_LINKING_CHILD))
            }
            kind => return self.given[kind as usize] += 1,
        };
        let Ask(awaited, is_doubted) = Ask::of_number(number);
        self.has_open_ends |= (answers as usize) < awaited;
        self.has_doubtful_excuse |= answers == 0 && is_doubted;
        self.is_open_ended |= answers == 0 || self.has_open_ends;
    }
}
