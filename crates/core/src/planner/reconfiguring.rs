//! Adopting new settings between two windows. [`Revision`] has the invariants.
//!
//! The planner keeps two sets of settings: those that were requested, and those in force, which the
//! plans record. The latter are nowhere smaller than the former, and shrink towards them as the traces
//! that began before the change are finished with.

use std::time::Instant;

use super::history::History;
use super::state::Planner;
use super::windows::Windows;
use crate::{Bounds, Distance, Hold, LogicalTime, Outages, Revision, Rule, Settings};

impl Planner {
    /// The number of the newest revision of the settings that it knows.
    pub fn revision(&self) -> u64 {
        self.revision.number
    }

    /// The rules with which a block is to be indexed if it is requested now.
    pub fn error_rules(&self) -> &[Rule] {
        &self.setup.settings.error_rules
    }

    pub(super) fn on_settings(&mut self, now: Instant, number: u64, requested: Settings) {
        if number < self.revision.number {
            return;
        }
        if number > self.revision.number {
            let (old, time) = (&self.setup.settings, self.cuts.time_at(now));
            let mut removed_rules = [&old.error_rules[..], &self.revision.removed_rules].concat();
            removed_rules.retain(|rule| !requested.error_rules.contains(rule));
            removed_rules.sort();
            let old_millis = old.bounds.behind().millis;
            let grows_from = old_millis.filter(|_| old_millis < requested.bounds.behind().millis);
            let kept_from =
                grows_from.and_then(|millis| time.0.checked_sub(millis).map(LogicalTime));
            self.revision = Revision {
                number,
                first_window: self.next_window(),
                time,
                position: None,
                removed_rules,
                kept_from: kept_from.max(self.revision.kept_from),
                kept_millis: grows_from.into_iter().chain(self.revision.kept_millis).min(),
            };
            self.setup.settings = widened(&requested, old);
        }
        self.requested = requested;
    }

    /// Lets go of whatever is left of earlier settings, as far as the next window can do without it.
    pub(super) fn retire_old_settings(&mut self) {
        if self.revision.is_first() {
            return;
        }
        if self.revision.position.is_none() && self.cuts.indexed_until.logical > self.revision.time
        {
            self.revision.position = self.histories.iter().map(History::end).max();
        }
        if self.stored.as_ref().is_some_and(|plan| plan.reads_from > self.revision.time) {
            self.revision.removed_rules.clear();
        }
        if self.setup.settings == self.requested {
            return;
        }
        let mut old = self.setup.settings.clone();
        let windows = Windows {
            streams: &self.histories,
            cuts: &self.cuts,
            bounds: old.bounds,
            held_from: None,
        };
        let has_passed =
            |distance| windows.is_past(self.revision.time, self.revision.position, distance);
        if has_passed(old.bounds.reach) || self.can_leave_reach_to_lookback() {
            old.bounds.reach = self.requested.bounds.reach;
        }
        old.bounds.lookback.take_if(|&mut lookback| has_passed(lookback));
        if let Some(hold) = &mut old.hold
            && has_passed(Distance::millis(hold.millis))
        {
            hold.millis = 0;
        }
        self.setup.settings = widened(&self.requested, &old);
    }

    /// A reach says both how long a window waits and how far back it reads. The waiting is over for
    /// all old traces one reach after the change, but their errors are owned up to a reach later still.
    /// If the lookback makes those windows read far enough back, the reach need not be kept for that.
    fn can_leave_reach_to_lookback(&self) -> bool {
        let Bounds { reach, lookback } = self.setup.settings.bounds;
        let Distance { lines: None, millis: Some(millis) } = reach else { return false };
        lookback.is_some_and(|lookback| lookback.lines.is_none() && lookback.millis >= reach.millis)
            // After an outage, the reach is also the time that producers have for their retries.
            && self.cuts.outages == Outages::default()
            && self.cuts.indexed_until.logical > self.revision.time.plus(millis)
    }
}

/// `requested`, but with the reach, the lookback and the hold of `old` where those are larger.
fn widened(requested: &Settings, old: &Settings) -> Settings {
    let lookbacks = [requested, old].into_iter().filter_map(|it| it.bounds.lookback);
    let bounds = Bounds {
        reach: requested.bounds.reach.max(old.bounds.reach),
        lookback: lookbacks.reduce(Distance::max),
    };
    let old_millis = old.hold.as_ref().map_or(0, |hold| hold.millis);
    let hold = match requested.hold.clone() {
        Some(hold) => Some(Hold { millis: hold.millis.max(old_millis), ..hold }),
        // For as long as there are late records, windows tell each other of traces that are too large.
        None => old.hold.clone().filter(|_| bounds.lookback.is_some()),
    };
    Settings { bounds, hold, ..requested.clone() }
}
