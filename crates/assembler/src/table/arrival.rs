//! Tells the limits on rates in which real time a trace has come in.

use std::ops::Range;

use etg_core::Plan;
use etg_policy::{Arrival, Terms};
use etg_stream::LogicalTime;
use etg_table::{Findings, Origin, Row, Window};

use super::table_of;

/// A trace that seems older when it is indexed is taken to have a wrong clock, and goes only by when it has entered.
const AGE_MILLIS_MAX: u64 = 15 * 60_000;

/// What the window of `plan` tells each limit.
pub fn terms_of(plan: &Plan) -> Terms {
    let reach_millis = plan.settings.bounds.reach.millis.unwrap_or(0);
    Terms {
        shards: plan.shards,
        reach_millis,
        now_millis: table_of(plan).real_time.millis_at(plan.time),
        owed_from_millis: table_of(plan).real_time.millis_at(table_of(plan).owed_from),
    }
}

fn within(window: &Window, times: Range<LogicalTime>) -> Arrival {
    let real_time = &window.table.real_time;
    Arrival::within(real_time.millis_at(times.start)..real_time.millis_at(times.end))
}

/// That of the first error or trigger of a pending `row`. No cut has seen a stream fill before the store began, so a trace
/// from then goes by its own start.
pub fn of_trace(window: &Window, row: &Row, origin: &Origin, findings: &Findings) -> Arrival {
    let pending = row.as_pending().expect("a released trace is not judged");
    if pending.first_error_after == LogicalTime(0) {
        return Arrival::before_start(findings.last_end_millis);
    }
    let age_millis = origin.indexed_at_millis.checked_sub(findings.last_end_millis);
    let indexed_at = window.table.real_time.millis_at(origin.planned_at);
    let dated =
        age_millis.filter(|&it| it <= AGE_MILLIS_MAX).and_then(|it| indexed_at.checked_sub(it));
    within(window, row.first_sent(window, pending.first_error_after)..pending.first_error.0)
        .dated(dated)
}

/// That of the late spans of a released `row`.
pub fn of_late_spans(window: &Window, row: &Row) -> Arrival {
    within(window, row.first_sent(window, window.table.owed_from)..row.pulled.newest)
}
