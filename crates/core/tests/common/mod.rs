//! What the tests of the window rule share.

use std::sync::Arc;

use etg_core::{Bounds, Cursor, Framing, Front, Frontier, Plan, Position, Positions, StreamPlan};

pub fn cursor(position: u64, has_ended: bool) -> Cursor {
    let framing = if has_ended { Framing::Ended } else { Framing::LineStart };
    Cursor { position: Position(position), framing, ..Cursor::default() }
}

/// Cuts a window at `end` and goes on from its plan alone, as another planner would.
pub fn advance(frontier: &mut Frontier, end: &Front, bounds: Bounds) -> Plan {
    let (plan, inherited) = (Arc::new(frontier.plan(end)), frontier.inherited().to_vec());
    let whole = plan.with_inherited(&inherited);
    *frontier = Frontier::after(&plan, inherited, bounds, 2);
    whole
}

/// The stream and position of each `chosen` line that is in a block of the plan.
pub fn places(
    plan: &Plan,
    chosen: fn(&StreamPlan) -> Positions,
) -> impl Iterator<Item = (usize, u64)> + use<> {
    let mut places = Vec::new();
    for slice in plan.slices(chosen) {
        let positions = slice.pieces().flat_map(|(_, at)| at.start.0..at.end.0);
        places.extend(positions.map(|position| (slice.stream.index(), position)));
    }
    places.into_iter()
}
