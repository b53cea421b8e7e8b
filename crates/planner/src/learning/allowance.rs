//! Bounds the waits that late follow-ups cause.
//!
//! Nothing in a trace announces a follow-up, so one child that comes late by accident would hold every trace without such a
//! child, for as long as prompt children keep the kind common. So **each late child buys ten waits**, and prompt ones buy none.
//!
//! A wait is known to be in vain only after the hold, when hundreds more may have begun. So while the late children are few, waits
//! count as they begin. Once eight were late it is no accident, and only the waits count that have ended in vain. Otherwise a burst
//! of failures would use the allowance up in a second, and its other traces would lose their children.

use etg_core::Tally;

const WAITS_PER_LATE_SPAN: u32 = 10;
const LATE_SPANS_OF_A_HABIT: u32 = 8;

/// What has happened since a late child has last made a follow-up worth awaiting.
#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    late_spans: u32,
    begun_waits: u32,
    vain_waits: u32,
}

impl Allowance {
    /// What a new leader assumes of a follow-up that is awaited. Rebuilt tables report the waits of all held traces as begun.
    pub const INHERITED: Self =
        Self { late_spans: LATE_SPANS_OF_A_HABIT, begun_waits: 0, vain_waits: 0 };

    /// Takes in a `tally` from a time when the follow-up `is_awaited` or not.
    pub fn add(&mut self, tally: Tally, is_awaited: bool) {
        self.late_spans =
            self.late_spans.saturating_add(tally.late_spans.max(tally.was_late.into()));
        if is_awaited {
            self.begun_waits = self.begun_waits.saturating_add(tally.begun_waits);
            self.vain_waits = self.vain_waits.saturating_add(tally.in_vain[0]);
        }
    }

    pub fn is_used_up(self) -> bool {
        let is_habit = self.late_spans >= LATE_SPANS_OF_A_HABIT;
        let waits = if is_habit { self.vain_waits } else { self.begun_waits };
        waits >= self.late_spans.saturating_mul(WAITS_PER_LATE_SPAN)
    }
}
