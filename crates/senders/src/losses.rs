//! The times in which senders may have given up on spans, and which traces are marked for them.

use std::ops::Range;

use etg_stream::{LogicalTime, Moment};
use serde::{Deserialize, Serialize};

use super::backoff::SENDER_TIMEOUT_MILLIS;

/// A time in which senders may have given up on spans. It delays nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// A request that was refused or hung in the fault has been answered or dropped by the end of this.
    pub during: Range<LogicalTime>,
    /// No cut after this time has found the fault going on.
    ended_by: LogicalTime,
    /// When the fault ended, in milliseconds on a receiver's wall clock.
    ended_at_millis: u64,
    /// That clock may be behind, so it clears no trace. What was held up in the fault enters `during` this time too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_clock_in_doubt: bool,
}

/// When a trace was under way, as far as a loss is concerned.
#[derive(Clone, Debug)]
pub struct UnderWay {
    /// By the times at which its spans entered.
    pub during: Range<LogicalTime>,
    /// Its first error entered after this time.
    pub error_after: LogicalTime,
    /// When it began, on its hosts' wall clocks, if they seem right.
    pub began_at_millis: Option<u64>,
    /// Whether the receivers' wall clocks seem right too.
    pub do_clocks_agree: bool,
}

impl Loss {
    /// Requests were refused or hung `during` this time, in a fault that has `ended` at that moment.
    pub fn new(during: Range<LogicalTime>, ended: Moment, is_clock_in_doubt: bool) -> Self {
        Self { during, ended_by: ended.time, ended_at_millis: ended.at_millis, is_clock_in_doubt }
    }

    /// One loss that covers both.
    pub fn and(&self, other: &Self) -> Self {
        Self {
            during: self.during.start.min(other.during.start)
                ..self.during.end.max(other.during.end),
            ended_by: self.ended_by.max(other.ended_by),
            ended_at_millis: self.ended_at_millis.max(other.ended_at_millis),
            is_clock_in_doubt: self.is_clock_in_doubt || other.is_clock_in_doubt,
        }
    }

    /// What is left of it if no sender has met the fault after `time`.
    pub fn until(&self, time: LogicalTime) -> Option<Self> {
        let end = self.during.end.min(time.plus(SENDER_TIMEOUT_MILLIS));
        (self.during.start < end).then(|| Self {
            during: self.during.start..end,
            ended_by: self.ended_by.min(time),
            ended_at_millis: self.ended_at_millis.saturating_sub(self.ended_by.since(time)),
            ..*self
        })
    }

    /// Whether senders may have given up on a span of `trace` in it.
    ///
    /// Logical time says so without any clock, but is vague in a backlog, and says nothing of an error that the
    /// network has held up. In both cases the wall clocks tell whether the trace began before the fault ended.
    pub fn may_have_cost(&self, trace: &UnderWay) -> bool {
        let Self { during, ended_by, ended_at_millis, is_clock_in_doubt } = self;
        let began_after =
            |millis| trace.began_at_millis.map(|it| it >= ended_at_millis.saturating_add(millis));
        // A clock that is ahead must not clear an error that may have entered before the fault was over.
        let is_far_later = *ended_by < trace.error_after
            && trace.do_clocks_agree
            && !is_clock_in_doubt
            && began_after(SENDER_TIMEOUT_MILLIS) == Some(true);
        let began_before = began_after(0) == Some(false) || trace.during.start < during.end;
        during.start < trace.during.end && began_before && !is_far_later
    }
}
