//! Tells a span that comes late from one that a fault has held up.
//!
//! One late span makes all traces await that kind of span, and marks those that never get one. A fault delays thousands, and must
//! teach nothing of the kind. So a delay counts only if the trace would have lacked the span without a verdict, or would have without
//! the fault:
//!
//! - **It came after all that the faults make traces wait for.** A late record always does.
//! - **It ended over a reach after the span that announced it.** No fault changes a span's own times, so work that begins to outlast
//!   its request during a fault is learned at once.
//!
//! An exporter that first falls behind during a fault looks like the fault. Traces are whole for as long as they wait for that, and
//! the first span that is late afterwards teaches what it would have taught without the fault.

use etg_core::{Plan, Route};
use etg_hold::Delay;
use etg_stream::LogicalTime;

use super::table_of;

/// Whether a span was late that had this `delay`, in a trace whose spans have come by these `routes`.
pub fn is_late(delay: Delay, routes: &[Route], plan: &Plan) -> bool {
    let reach_millis = plan.settings.bounds.reach.millis.unwrap_or(0);
    if delay.millis <= reach_millis || delay.own_millis > reach_millis {
        return delay.millis > reach_millis;
    }
    let (announced_at, exposures) =
        (LogicalTime(delay.announced_at_millis), &table_of(plan).exposures);
    let due = announced_at.plus(reach_millis);
    let awaited_until = [
        plan.outages.deadline(announced_at, reach_millis),
        plan.outages.last_retried(due, reach_millis),
        exposures.hold_limit(due),
    ];
    let exposed_until = exposures.of_trace(routes, announced_at..due).map(|it| it.during.end);
    exposed_until.chain(awaited_until).all(|it| it < announced_at.plus(delay.millis))
}
