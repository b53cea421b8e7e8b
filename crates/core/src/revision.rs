//! Changing the settings of a store that is in use.
//!
//! The store keeps a log of requested settings. Revision 0 is the manifest's, and `etg reconfigure`
//! appends the others. The planner adopts the newest between two windows, and every plan records which
//! revision it was made under. Assemblers know only the plans, so the output stays a function of the
//! plans and the streams. With T as the time at which the planner adopted a revision:
//!
//! 1. **Whether a span is an error is decided once**, by the rules under which its block is indexed,
//!    and the plans record the result. The window rule sees only those records. So a new rule cannot
//!    find an error in a range that an earlier window has owned, which would make late records for a
//!    trace that was never output. Nor can a removed rule take away the error that keeps a trace held,
//!    or that stops it from being output again. Every span that enters after T gets the new rules.
//! 2. **A larger reach, lookback or hold applies at once**, and is promised for the traces that begin
//!    after T. It cannot be promised for earlier ones, because read ranges never move back over what
//!    was released for deletion.
//! 3. **A smaller one applies once all spans have entered that were due before T**, so that no outage decides which of
//!    them get it. That takes a cut or two, or until the senders have caught up. Only a full log, which it may relieve,
//!    gets it at once. It does not wait for the traces that are under way, so that a mistake can be undone, and those that
//!    lose by it are marked. The postings of the old lookback are kept for a while, to tell which those are. Only a reach
//!    in lines is kept until no trace that began before T can have a span left for a later window.
//! 4. **The measures never change.** A trace that keeps a reach in lines need not keep any reach in
//!    time, and the other way round, so no "larger of both" exists for such a change.
//! 5. **A trace is judged by the policies under which it has entered**, from version 14 on and with a reach in time. The
//!    request was made some time between the last plan before T and T, which in a fault is long. A trace that has a span
//!    from then, or spans from both sides, is kept if either set of policies keeps it. Each set
//!    sees the whole trace. So each also searches the [overlap](Settings::overlap_millis) on the other's side for its triggers.

use std::ops::Range;
use std::time::Duration;

use etg_span::Rule;
use etg_stream::{LogicalTime, Position};
use serde::{Deserialize, Serialize};

use crate::{Distance, Settings, WindowId};

/// Which entry in the log of settings a plan was made under, and what is left of the earlier ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// The entry's number. It never decreases from one plan to the next.
    pub number: u64,
    /// The first window that was planned under it.
    pub first_window: WindowId,
    /// When the planner adopted it.
    pub time: LogicalTime,
    /// Everything that had entered any stream by then lies before this position. Unknown until all
    /// of that is indexed.
    pub position: Option<Position>,
    /// Error rules that no longer apply to new blocks, but may have found errors that the window reads.
    pub removed_rules: Vec<Rule>,
    /// Set once the lookback has grown: what entered before this time may have been released by then.
    pub kept_from: Option<LogicalTime>,
    /// The shortest lookback from which it has grown. Every window has read at least that far back.
    pub kept_millis: Option<u64>,
    /// When the reach in time was last shortened, and from how many milliseconds.
    #[serde(default)]
    pub shortened_reach: Option<(LogicalTime, u64)>,
    /// When settings that [can hold](Settings::can_hold) were last replaced by ones that cannot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold_ended_at: Option<LogicalTime>,
    /// When any of the times was last shortened by which traces were held. No hold runs out before then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold_shortened_at: Option<LogicalTime>,
    /// When the lookback was last shortened, and how many milliseconds it really covered then.
    #[serde(default)]
    pub shortened_lookback: Option<(LogicalTime, u64)>,
    /// Some revision has removed all sampling policies. The tables may still have sampled traces.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_removed_policies: bool,
    /// The settings with other policies under which traces may have entered that are yet to be judged, oldest first.
    /// There is no cap: each takes a command, and goes once its traces are judged.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced: Vec<Replaced>,
}

/// Settings whose policies were replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replaced {
    /// The settings.
    pub settings: Settings,
    /// The next ones were requested at one of these times.
    pub at: Range<LogicalTime>,
    /// A trace that is under way at the change may have its trigger at any of these times.
    pub overlap: Range<LogicalTime>,
    /// The first window that was planned with the next ones.
    pub next_from: WindowId,
    /// The earlier plans whose blocks the next policies search along with those of this plan. Each plan goes on backwards
    /// from where the last has stopped.
    pub revisits: Range<WindowId>,
}

impl Revision {
    /// For each of the [replaced](Self::replaced) policies and then for the current ones, whether they apply to spans that have
    /// `entered` at these times.
    pub fn policies_apply(&self, entered: Range<LogicalTime>) -> impl Iterator<Item = bool> {
        // The first cut is at the time 0, and is later than any change before it.
        let entered = entered.start..entered.end.max(LogicalTime(1));
        let changes = || self.replaced.iter().map(|it| Some(&it.at));
        [None].into_iter().chain(changes()).zip(changes().chain([None])).map(
            move |(began, ended)| {
                began.is_none_or(|it| it.start < entered.end)
                    && ended.is_none_or(|it| entered.start <= it.end)
            },
        )
    }

    /// The [`Self::shortened_reach`] after a change at `time`, which has shortened the reach from `old` if that is given.
    pub fn shorten_reach(&self, time: LogicalTime, old: Option<u64>) -> Option<(LogicalTime, u64)> {
        let Some(old) = old else { return self.shortened_reach };
        let unexpired = self.shortened_reach.filter(|&(at, millis)| time < at.plus(millis));
        Some((time, unexpired.map_or(old, |(_, millis)| millis.max(old))))
    }

    /// `etg reconfigure` waits at least this long for a plan before it takes the cluster to be stopped.
    pub const UNANSWERED_AFTER: Duration = Duration::from_secs(3);

    /// A receiver redacts a request by settings that it has read at most this long before the request came. So
    /// `etg reconfigure` returns no sooner after a change of the error rules.
    pub const RECEIVERS_LEASE: Duration = Duration::from_secs(2);

    /// How far back from `time` postings are still searched, for the sake of a lookback that was shortened.
    pub fn searched_millis(&self, time: LogicalTime) -> u64 {
        self.shortened_lookback.filter(|&(at, millis)| time < at.plus(millis)).map_or(0, |it| it.1)
    }

    /// Whether the store's settings were never changed.
    pub fn is_first(&self) -> bool {
        self.number == 0
    }
}

/// Why some settings cannot follow others in one store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsafeChange {
    /// One reach has a measure that the other lacks.
    #[error(
        "the reach cannot change between lines and time, because a trace that keeps the one need not \
         keep the other; change the measure that the store has ({0}), or start a new store"
    )]
    ReachMeasure(Distance),
}

impl Settings {
    /// Whether any trace can be held for longer than the reach. However short the hold, one that keeps growing is held
    /// for up to a lookback.
    pub fn can_hold(&self) -> bool {
        let hold = self.hold.as_ref().map(|it| it.millis).filter(|&it| it > 0);
        hold.is_some() && hold.max(self.bounds.behind().millis) > self.bounds.reach.millis
    }

    /// How far from a change of the policies a span can lie whose trace is unfinished at that change, and has no span between.
    pub fn overlap_millis(&self) -> u64 {
        let reach = self.bounds.reach.millis.unwrap_or(0);
        reach + self.hold.as_ref().map_or(reach, |it| it.millis.max(reach))
    }

    /// Whether the hold of some trace runs out later than with the `other` settings.
    pub fn may_hold_longer_than(&self, other: &Self) -> bool {
        let hold = |it: &Self| it.hold.as_ref().map(|it| it.millis).max(it.bounds.reach.millis);
        let longest = |it: &Self| hold(it).max(it.bounds.behind().millis);
        self.can_hold()
            && (!other.can_hold() || hold(other) < hold(self) || longest(other) < longest(self))
    }

    /// Checks that these settings can be used in a store that has had the `earlier` ones.
    pub fn check_can_follow(&self, earlier: &Self) -> Result<(), UnsafeChange> {
        match self.bounds.reach.lines.is_some() == earlier.bounds.reach.lines.is_some() {
            true => Ok(()),
            false => Err(UnsafeChange::ReachMeasure(earlier.bounds.reach)),
        }
    }
}
