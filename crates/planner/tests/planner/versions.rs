//! Which version the plans have while a store is upgraded.

use etg_core::Version;

use crate::model::{Move, Span, World};
use crate::worlds::in_time;

const LATER: Version = Version(Version::NEWEST.0 + 1);

/// The planner that resumes has read the manifest before the upgrade.
#[test]
fn plans_follow_the_manifest_once_and_never_go_back() {
    let span =
        |trace| Span { trace, is_error: true, is_suspect: false, entered: trace as u64 * 20 };
    let steps = [Move::Wait(5), Move::Answer(0), Move::Answer(0), Move::Answer(0)].repeat(100);
    let world = World {
        streams: vec![(0..100).map(span).collect()],
        ends_at: 2300,
        adds_streams: false,
        intervals_per_stream: 1,
        block_lines: 4,
        moves: [&steps[..], &[Move::Upgrade(LATER)], &steps, &[Move::Restart]].concat(),
        requests: Vec::new(),
    };
    let (plans, stored_at) = world.plans_and_times(in_time(60, None));
    let first = plans.iter().position(|(plan, _)| plan.version != Version::NEWEST).unwrap();
    assert!((500..600).contains(&stored_at[first]), "{}", stored_at[first]);
    assert!(plans[first..].iter().all(|(plan, _)| plan.version == LATER));
    assert!(plans[first].0.table.as_ref().unwrap().examines_all, "held rows meet the new rules");
    assert_eq!(world.output(&plans).0, world.failing_traces());
}
