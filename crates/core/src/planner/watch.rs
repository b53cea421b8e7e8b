//! What a gap in the cuts may have hidden.
//!
//! Only a query for the streams' ends shows that they are out of reach. While no assembler leads, the leader is paused or no
//! collector answers, an outage can come and go between two cuts, and the producers then still have to catch up. Such faults
//! often have one cause, as when a site loses power. So **a gap in the cuts is an outage of that length, unless collectors
//! vouch for it**. They query the streams by themselves, and the cut that ends the gap asks them what they have seen.
//! Receivers report their own faults, so a log of requests needs none of this.
//!
//! For example, the leader is lost at 10 s, and its successor has the streams' ends at 12 s. If some collector has seen each
//! stream answer throughout those 2 s, traces wait no longer. If a broker was away for a second, or all collectors were
//! restarted, none has, and producers get a reach from 12 s on.
//!
//! A new planner has two sources for when the last cut was made, and takes the first unless the second is clearly later:
//!
//! - **The other assemblers** pass its age on in their answers to probes. That takes no wall clock, and works on idle
//!   streams, which have no new plans.
//! - **The newest plan** has it on its planner's wall clock. Nothing else measures a time in which all were down.
//!
//! # Invariant
//!
//! Neither source tells of a cut that has ended such an outage before a stored plan has that outage.

use std::time::{Duration, Instant};

use super::messages::Availability;
use crate::time::{LOSS_MILLIS_MIN, RETRY_MILLIS_MAX};
use crate::{LogicalTime, Outages};

/// Cuts are up to 500 ms apart when all is well. A longer time without one is a gap.
const GAP_MILLIS_MIN: u64 = 600;
/// The wall clocks of two assemblers are expected to differ by less than this.
const SKEW_MILLIS_MAX: u64 = 5_000;

#[derive(Debug)]
pub struct Watch {
    /// The wall clock showed the first of these, in milliseconds, at the second.
    origin: (u64, Instant),
    /// When the newest cut was answered, on that clock.
    cut_at_millis: u64,
    /// There is no plan, and this planner has made no cut.
    is_first: bool,
    /// The time of the last cut that has ended an outage, and the `cut_at_millis` before the first that no plan has.
    unsaved: Option<(LogicalTime, u64)>,
}

impl Watch {
    /// Goes on from the outages of the `last` plan. The wall clock shows `wall_millis`, and some planner was `heard` to have made a cut
    /// so long ago.
    pub fn resume(
        last: Option<&Outages>,
        now: Instant,
        wall_millis: u64,
        heard: Option<Duration>,
    ) -> Self {
        let by_plan = last.map_or(Some(0), |outages| {
            // A clock that is far behind that of the last planner says nothing.
            let cut_at = outages.cut_at_millis.filter(|&it| it < wall_millis + SKEW_MILLIS_MAX)?;
            // One that is a little behind must not hide that there was a gap at all.
            Some(wall_millis.saturating_sub(cut_at).max(GAP_MILLIS_MIN))
        });
        let heard = heard.map(|it| it.as_millis() as u64);
        let by_plan = by_plan.filter(|&age| heard.is_none_or(|it| age + SKEW_MILLIS_MAX < it));
        let age_millis = by_plan.into_iter().chain(heard).fold(RETRY_MILLIS_MAX, Ord::min);
        let cut_at_millis = wall_millis.saturating_sub(age_millis);
        Self { origin: (wall_millis, now), cut_at_millis, is_first: last.is_none(), unsaved: None }
    }

    /// What the other assemblers are told about the age of the last cut.
    pub fn cut_age(&self, now: Instant) -> Duration {
        let cut_at_millis = self.unsaved.map_or(self.cut_at_millis, |it| it.1);
        Duration::from_millis(self.millis_at(now).saturating_sub(cut_at_millis))
    }

    fn millis_at(&self, now: Instant) -> u64 {
        self.origin.0 + now.saturating_duration_since(self.origin.1).as_millis() as u64
    }

    pub fn cut_at_millis(&self) -> u64 {
        self.cut_at_millis
    }

    /// How long there has been no cut, if that is a gap.
    pub fn gap(&self, now: Instant) -> Option<Duration> {
        // Every span gets a whole reach from a store's first cut, so only a longer backoff could matter.
        let millis_min = if self.is_first { LOSS_MILLIS_MIN } else { GAP_MILLIS_MIN };
        let millis = self.millis_at(now).saturating_sub(self.cut_at_millis);
        (millis >= millis_min).then(|| Duration::from_millis(millis))
    }

    /// A cut is answered at the logical `time`, and the streams have had this `availability` from the last one `until`
    /// then. Returns how long that was, if it counts as an outage.
    pub fn on_cut(
        &mut self,
        until: Instant,
        availability: Availability,
        time: LogicalTime,
    ) -> Option<u64> {
        let last = self.cut_at_millis;
        (self.cut_at_millis, self.is_first) = (self.millis_at(until), false);
        if availability != Availability::Steady {
            self.unsaved = Some((time, self.unsaved.map_or(last, |it| it.1)));
        }
        (availability == Availability::InDoubt).then(|| self.cut_at_millis.saturating_sub(last))
    }

    /// A plan that was made at `time` is stored.
    pub fn on_stored(&mut self, time: LogicalTime) {
        self.unsaved.take_if(|it| it.0 < time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[allow(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_wall_clock_that_is_a_little_behind_hides_no_gap() {
        let (now, mut outages) = (Instant::now(), Outages::default());
        outages.cut_at_millis = Some(1_000_000);
        let gap = |heard| Watch::resume(Some(&outages), now, 999_000, heard).gap(now);
        assert_eq!(gap(Some(Duration::from_secs(2))), Some(Duration::from_secs(2)));
        assert!(gap(None).is_some());
    }
}
