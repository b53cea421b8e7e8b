//! The window rule, which decides which window outputs a trace if the reach is in lines.
//!
//! **A trace belongs to the first window that owns one of its error spans.** A window can apply
//! that rule alone, knowing nothing of what other windows have output: by the reach, any earlier
//! error span of one of its traces lies in what it reads before its owned range.
//!
//! **Early output.** With a reach in lines, a trace is known to be whole once every stream is a
//! reach past its *first* span, which can be up to a reach sooner than its error is owned. That is
//! a fraction of a second on busy streams, but for ever if a stream stalls in between. So when the
//! watermark is slow, the planner has a window also output the traces that begin below the
//! watermark and have an error beyond it ([`Plan::early`]). Later windows recognise these traces by
//! the same two facts, and leave them out.

use etg_stream::{Position, StreamId};

use crate::Plan;

bitflags::bitflags! {
    /// What a window has seen of one trace, as far as the window rule cares. Evidence from several
    /// spans is combined with `|`, in any order.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
    pub struct Evidence: u8 {
        /// A span that has no bearing on the rule.
        const NONE = 0;
        /// An error span before the owned range.
        const EARLIER_ERROR = 1;
        /// An error span in the owned range.
        const OWNED_ERROR = 1 << 1;
        /// An error span beyond the owned range, in a window that outputs traces early.
        const ERROR_AHEAD = 1 << 2;
        /// A span below the position up to which this window outputs traces early.
        const BEGINS_EARLY = 1 << 3;
        /// A span below the position up to which earlier windows have output traces early.
        const BEGAN_EARLIER = 1 << 4;
        /// An error span that the last of those windows could see.
        const ERROR_SEEN_EARLIER = 1 << 5;
        /// An error span within a reach of lines that came before the store began.
        const ERROR_NEAR_START = 1 << 6;
    }
}

impl Evidence {
    /// What an error span at `position` of `stream` means to the window of `plan`.
    #[inline]
    pub fn of_error(plan: &Plan, stream: StreamId, position: Position) -> Self {
        let ranges = &plan.streams[stream.index()];
        let kind = match position {
            _ if !ranges.read.contains(&position) => return Self::NONE,
            _ if position < ranges.owned.start => return Self::EARLIER_ERROR,
            _ if position < ranges.owned.end => Self::OWNED_ERROR,
            _ if plan.early.is_empty() => return Self::NONE,
            _ => Self::ERROR_AHEAD,
        };
        kind | Self::ERROR_SEEN_EARLIER
            .only_if(position < plan.early_read_end && !was_absent(plan, stream, position))
    }

    /// What any span at `position` of `stream` means to the window of `plan`.
    #[inline]
    pub fn of_span(plan: &Plan, stream: StreamId, position: Position) -> Self {
        Self::BEGINS_EARLY.only_if(position < plan.early.end)
            | Self::BEGAN_EARLIER
                .only_if(position < plan.early.start && !was_absent(plan, stream, position))
    }

    /// Whether the trace's error spans make it worth pulling its other spans.
    #[inline]
    pub fn is_candidate(self) -> bool {
        self.intersects(Self::OWNED_ERROR | Self::ERROR_AHEAD)
            && !self.contains(Self::EARLIER_ERROR)
    }

    /// Whether the window outputs the trace, given the evidence of all its spans.
    pub fn is_output(self) -> bool {
        self.is_candidate()
            && self.intersects(Self::OWNED_ERROR | Self::BEGINS_EARLY)
            && !self.contains(Self::BEGAN_EARLIER | Self::ERROR_SEEN_EARLIER)
    }

    fn only_if(self, holds: bool) -> Self {
        if holds { self } else { Self::NONE }
    }
}

/// Whether `stream` had ended before `position` when traces were last output early, so that no such window saw a span there.
fn was_absent(plan: &Plan, stream: StreamId, position: Position) -> bool {
    plan.streams[stream.index()].reopened.as_ref().is_some_and(|it| it.contains(&position))
}
