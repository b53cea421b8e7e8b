//! Tells a span that comes late from one that a fault has held up.
//!
//! One late span makes all traces await that kind of span, and marks those that never get one. A fault delays thousands, and must
//! teach nothing of the kind. So a delay counts only if the trace would have lacked the span without a verdict, or would have without
//! the fault:
//!
//! - **It came after all that the faults make traces wait for.** A late record always does. A long time between two cuts, in which a span
//!   only seems to have come late, does not count.
//! - **It ended over a reach after the span that announced it.** No fault changes a span's own times, so work that begins to outlast
//!   its request during a fault is learned at once.
//!
//! An exporter that first falls behind during a fault looks like the fault. Traces are whole for as long as they wait for that, and
//! the first span that is late afterwards teaches what it would have taught without the fault.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use etg_core::{Plan, Route};
use etg_hold::Delay;
use etg_stream::LogicalTime;

/// Cuts are up to this far apart when all is well.
const USUAL_CUT_MILLIS: u64 = 500;
const LONG_CUTS_MAX: usize = 256;

/// Judges delays. It remembers the last cuts that came long after the one before, as at a takeover, each with the time of that.
#[derive(Clone, Default)]
pub struct Lateness(Arc<BTreeMap<LogicalTime, LogicalTime>>);

impl Lateness {
    /// Takes in the time in which a block has `entered`.
    #[inline]
    pub fn note_block(&mut self, entered: &Range<LogicalTime>) {
        if entered.start < self.entered_after(entered.end) {
            let long_cuts = Arc::make_mut(&mut self.0);
            long_cuts.insert(entered.end, entered.start);
            if long_cuts.len() > LONG_CUTS_MAX {
                long_cuts.pop_first();
            }
        }
    }

    /// A span is known only to have entered `by` some cut. This is the earliest that it can have.
    fn entered_after(&self, by: LogicalTime) -> LogicalTime {
        self.0.get(&by).copied().unwrap_or(by.minus(USUAL_CUT_MILLIS))
    }

    /// Whether a span was surely late that had this `delay`, in a trace whose spans have come by these `routes`.
    pub fn is_late(&self, delay: Delay, routes: &[Route], plan: &Plan) -> bool {
        let reach_millis = plan.settings.bounds.reach.millis.unwrap_or(0);
        if delay.millis <= reach_millis || delay.own_millis > reach_millis {
            return delay.millis > reach_millis;
        }
        let announced_at = LogicalTime(delay.announced_at_millis);
        let exposures = &plan.table.as_ref().expect("a table's plans have its share").exposures;
        let due = announced_at.plus(reach_millis);
        let awaited_until = [
            plan.outages.deadline(announced_at, reach_millis),
            plan.outages.last_retried(due, reach_millis),
            exposures.hold_limit(due),
        ];
        let exposed_until = exposures.of_trace(routes, announced_at..due).map(|it| it.during.end);
        let entered_after = self.entered_after(announced_at.plus(delay.millis));
        exposed_until.chain(awaited_until).all(|it| it <= entered_after)
    }
}
