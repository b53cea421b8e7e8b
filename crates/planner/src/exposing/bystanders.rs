//! What a stuck sender means for the traces that have no span from it yet. Any of them may have one in its queue.
//!
//! They do not wait for it, as it may have died with its receiver. They are marked while it is awaited, and until it has caught up.
//! Its first delivery does not end that, since another sender with the same resource may still be backing off.
//!
//! But if no receiver was reached meanwhile, and the sender then comes back, it has not died: all receivers were cut off. Every sender
//! has then backed off, and all traces wait for the retries as they do after a time without any receiver.

use std::ops::Range;

use etg_core::{Exposure, Failed, ResourceId, Route};
use etg_senders::{FIRST_RETRY_MILLIS, LostReceiver};
use etg_stream::LogicalTime;

/// Brings the exposure of all traces to the `lost` receiver up to date, in the window that has this `time`.
pub fn expose_bystanders(all: &mut Vec<Exposure>, lost: &LostReceiver, time: &Range<LogicalTime>) {
    let since = lost.stuck.start;
    let last_end = |failed| {
        let own = all.iter().filter(|it| it.failed == Some(failed) && it.during.start == since);
        own.map(|it| it.during.end).max()
    };
    // Marks that have ended do not begin again if the receiver returns much later.
    let was_stuck = all.iter().any(|it| {
        (it.route, it.during.start) == (Route::ALL, since) && time.start <= it.during.end
    });
    let retried_by = lost.back.map(|_| lost.stuck.end).or(last_end(Failed::FormerReceiver));
    let at_risk_until = last_end(Failed::Receiver(lost.slot)).max(retried_by.filter(|_| was_stuck));
    let marked_until = at_risk_until.map(|end| end.min(time.end));
    let marked_until = marked_until.filter(|it| it.since(since) > FIRST_RETRY_MILLIS);
    // Another sender that is still unheard may have backed off further than the first.
    let caught_up = last_end(Failed::FormerReceiver).and_then(|heard| {
        let end = last_end(Failed::Receiver(lost.slot)).map_or(heard, |it| it.max(heard));
        Some(end.min(lost.all_retried_by?))
    });
    if let Some(end) = marked_until.max(caught_up) {
        expose_all(all, since..end);
    }
}

/// Marks all traces that are under way `during` this time, and holds them until its end. That prolongs such a time with the same start.
pub fn expose_all(all: &mut Vec<Exposure>, during: Range<LogicalTime>) {
    if let Some(known) =
        all.iter_mut().find(|it| (it.route, it.during.start) == (Route::ALL, during.start))
    {
        known.during.end = known.during.end.max(during.end);
        return;
    }
    all.push(Exposure {
        route: Route::ALL,
        during,
        resource: ResourceId(0),
        failed: None,
        is_lossy: true,
        had_ceased: false,
    });
}
