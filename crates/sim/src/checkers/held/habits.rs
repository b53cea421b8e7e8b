//! What a store must and must not conclude from spans that share a [habit](Habit).

use std::time::Duration;

use etg_core::Doubt;

use super::evidence::{Evidence, VAGUENESS_MAX};
use crate::checkers::held_output::History;
use crate::checkers::violation::ensure;
use crate::world::Habit;

fn habit_of(history: &History) -> Option<Habit> {
    history.spans.iter().find_map(|it| it.habit)
}

/// Most such traces never get a child, so one without it is not marked. This holds under faults too.
pub fn no_habit_marks_a_whole_trace(evidence: &Evidence) -> Result<(), String> {
    evidence.each_intact(|history, trace, _| {
        let is_optional =
            matches!(habit_of(history), Some(Habit::OftenHandsOver | Habit::SeldomHandsOverLate));
        let entered_together =
            history.entries().map(|it| it.1).min() == Some(history.last_entry(trace));
        let has_all = trace.spans.len() == history.spans.len();
        !(is_optional && entered_together && has_all && evidence.traffic.changes.is_empty())
            || !trace.is_marked(Doubt::HoldExpired) && !trace.is_marked(Doubt::NotAwaited)
    })
}

/// Without faults, the last failing trace of a habit awaits the work that it has handed over, and no parent that is always filtered.
pub fn habits_are_learned(evidence: &Evidence) -> Result<(), String> {
    if evidence.has_met_fault(Duration::MAX)
        || evidence.delay_max().is_none()
        || !evidence.traffic.changes.is_empty()
    {
        return Ok(());
    }
    let last = |habit| {
        let failing = evidence.histories.iter().rev().filter(|it| it.first_error().is_some());
        let mut alike = failing.filter(|it| habit_of(it) == Some(habit));
        alike.find_map(|it| Some((it, it.traces.first()?, it.first_error()?)))
    };
    if let Some((history, trace, _)) = last(Habit::ParentIsFiltered) {
        // With a lookback that is shorter than a span, every trace may have lost its parent to that, and so excuses nothing.
        let is_telling = history.spans.iter().all(|it| it.duration < evidence.most.lookback);
        ensure(!is_telling || !trace.is_marked(Doubt::HoldExpired), || history.to_string())?;
    }
    if let Some((history, trace, error)) = last(Habit::AlwaysHandsOver) {
        // A store sees a late child only within the lookback, and waits for one only within the hold.
        let patience = evidence.most.hold.min(evidence.most.lookback);
        let is_owed = history.entries().all(|(_, at)| at + VAGUENESS_MAX < error + patience);
        ensure(!is_owed || trace.spans.len() == history.spans.len(), || history.to_string())?;
    }
    Ok(())
}
