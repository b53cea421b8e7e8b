//! For how long no planner has watched the streams.
//!
//! Only a query for their ends shows that they are out of reach. While no assembler leads, the leader is paused or no
//! collector answers, an outage can come and go unseen, and the producers then still have to catch up. Such faults
//! often have one cause, as when a site loses power. So a long time without a cut counts as an outage of that length.
//! Receivers report their own faults, so a log of requests needs none of this.
//!
//! A new planner has two sources for when the last cut was made, and takes the later:
//!
//! - **The other assemblers** pass its age on in their answers to probes. That takes no wall clock, and works on idle
//!   streams, which have no new plans.
//! - **The newest plan** has it on its planner's wall clock. Nothing else measures a time in which all were down.
//!
//! # Invariant
//!
//! Neither source tells of a cut that has ended such an outage before a stored plan has that outage.

use std::time::{Duration, Instant};

use crate::time::{LOSS_MILLIS_MIN, RETRY_MILLIS_MAX};
use crate::{LogicalTime, Plan};

/// A shorter time without a cut is not waited for, or every takeover would break the promised 10 s.
const UNWATCHED_MILLIS_MIN: u64 = LOSS_MILLIS_MIN;

#[derive(Debug)]
pub struct Watch {
    /// The wall clock showed the first of these, in milliseconds, at the second.
    origin: (u64, Instant),
    /// When the newest cut was answered, on that clock.
    cut_at_millis: u64,
    /// The time of the last cut that has ended an outage, and the `cut_at_millis` before the first that no plan has.
    unsaved: Option<(LogicalTime, u64)>,
}

impl Watch {
    /// Goes on from the `last` plan. The wall clock shows `wall_millis`, and some planner was `heard` to have made a cut
    /// so long ago.
    pub fn resume(
        last: Option<&Plan>,
        now: Instant,
        wall_millis: u64,
        heard: Option<Duration>,
    ) -> Self {
        let by_plan = last.map_or(Some(0), |plan| {
            // A clock that is far behind that of the last planner says nothing.
            let cut_at = plan.outages.cut_at_millis;
            let cut_at = cut_at.filter(|&it| it < wall_millis + UNWATCHED_MILLIS_MIN)?;
            Some(wall_millis.saturating_sub(cut_at))
        });
        let heard = heard.map(|it| it.as_millis() as u64);
        let age_millis = by_plan.into_iter().chain(heard).fold(RETRY_MILLIS_MAX, Ord::min);
        let cut_at_millis = wall_millis.saturating_sub(age_millis);
        Self { origin: (wall_millis, now), cut_at_millis, unsaved: None }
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

    /// A cut is answered at the logical `time`. Returns how long there had been none, if that counts as an outage.
    pub fn on_cut(&mut self, now: Instant, time: LogicalTime) -> Option<u64> {
        let (last, now_millis) = (self.cut_at_millis, self.millis_at(now));
        self.cut_at_millis = now_millis;
        let millis =
            Some(now_millis.saturating_sub(last)).filter(|&it| it >= UNWATCHED_MILLIS_MIN)?;
        self.unsaved = Some((time, self.unsaved.map_or(last, |it| it.1)));
        Some(millis)
    }

    /// A plan that was made at `time` is stored.
    pub fn on_stored(&mut self, time: LogicalTime) {
        self.unsaved.take_if(|it| it.0 < time);
    }
}
