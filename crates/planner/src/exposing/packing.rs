//! Fits any number of exposures into a plan.
//!
//! Thousands come only from a fault that many senders share, so they are nearly alike, and are stored in groups. Each is still followed
//! by itself. Beyond the caps, all traces of the time are marked in their place. They do not wait, or anyone who can break
//! that many connections could hold up all output. So one exposure of [`Failed::Many`] remembers that time, and the mark grows with the clock until its end.

use std::collections::BTreeMap;

use etg_core::{Exposure, ExposureGroup, Exposures, Failed, Route};
use etg_stream::LogicalTime;

use super::bystanders::expose_all;

/// Up to so many exposures are stored one by one. A plan has no more groups than this either.
const ENTRIES_MAX: usize = 2 << 10;
/// All groups together have no more members than this, which take 0.8 MB.
const MEMBERS_MAX: usize = 32 << 10;
/// To make the exposures of connections alike, their times are widened to multiples of this.
const STEP_MILLIS: u64 = 500;

/// The exposures for a plan  that is indexed until `now`. Of too many, those that end first give way.
pub fn pack(mut all: Vec<Exposure>, now: LogicalTime) -> Exposures {
    all.sort_by_key(|it| std::cmp::Reverse(it.during.end));
    let (mut singles, groups) =
        if all.len() > ENTRIES_MAX { group(all) } else { (all, Vec::new()) };
    if let Some(left_out) = singles.iter().find(|it| it.failed == Some(Failed::Many)) {
        let during = left_out.during.start..left_out.during.end.min(now);
        expose_all(&mut singles, during);
    }
    Exposures::new(singles, groups)
}

/// Returns the exposures that concern all traces, and the groups of the others.
fn group(mut all: Vec<Exposure>) -> (Vec<Exposure>, Vec<ExposureGroup>) {
    let mut singles = Vec::from_iter(all.extract_if(.., |it| it.route == Route::ALL));
    let mut left_out = Vec::from_iter(all.extract_if(.., |it| it.failed == Some(Failed::Many)));
    left_out.extend(all.drain(all.len().min(MEMBERS_MAX)..));
    let mut groups = BTreeMap::new();
    for like in all.into_iter().map(widened) {
        let key = (like.during.start, like.during.end, like.failed, like.is_lossy, like.had_ceased);
        if groups.len() < ENTRIES_MAX || groups.contains_key(&key) {
            let member = (like.route, like.resource);
            groups
                .entry(key)
                .or_insert(ExposureGroup { like, members: Vec::new() })
                .members
                .push(member);
        } else {
            left_out.push(like);
        }
    }
    groups.values_mut().for_each(|it| it.members.sort_unstable());
    let both = |a: Exposure, b: Exposure| Exposure {
        during: a.during.start.min(b.during.start)..a.during.end.max(b.during.end),
        ..a
    };
    singles.extend(left_out.into_iter().reduce(both).map(|it| Exposure {
        failed: Some(Failed::Many),
        is_lossy: false,
        ..it
    }));
    (singles, groups.into_values().collect())
}

/// Those of one receiver's failure have the same start anyway, by which that is found.
fn widened(mut exposure: Exposure) -> Exposure {
    if !matches!(exposure.failed, Some(Failed::Receiver(_) | Failed::FormerReceiver)) {
        exposure.during.start.0 -= exposure.during.start.0 % STEP_MILLIS;
        exposure.during.end.0 = exposure.during.end.0.next_multiple_of(STEP_MILLIS);
    }
    exposure
}
