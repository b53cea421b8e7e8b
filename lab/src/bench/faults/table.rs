//! The table of faults.

use std::time::Duration;

use etg_traffic::Burst;

use super::{LEAD, checks, cuts, nodes, surroundings};
use crate::bench::running::Script;
use crate::bench::scenario::Scenario;
use crate::bench::setup::{Setup, Victim};

const A_COLLECTOR: Victim = Victim::Collector(1);
const AN_ASSEMBLER: Victim = Victim::FirstStandby;
const THE_PLANNER: Victim = Victim::Leader;
/// The longest wait that the loss of one node may cause.
const TAKEOVER_WAIT_LIMIT: Duration = Duration::from_secs(3);
/// Counted from the end of a stream's stall. With the usual stall of 8 s, that makes the 10 s that
/// a healthy cluster promises.
const STALL_WAIT_LIMIT: Duration = Duration::from_secs(2);
/// The healthy time after a fault, in which a node can take its share back.
const TAIL: Duration = Duration::from_secs(5);

/// The group `faults`.
pub const FAULTS: &[Scenario] = &[
    row("collector-killed", "A collector is killed for good", nodes::kill, |s| one(s, A_COLLECTOR)),
    row(
        "collector-rerun",
        "A collector is killed, and later run by hand",
        nodes::kill_and_run_by_hand,
        |s| one(s, A_COLLECTOR),
    ),
    row("collector-paused", "A collector is paused", nodes::pause, |s| one(s, A_COLLECTOR)),
    row("collector-slowed", "A collector is slowed to a tenth", nodes::slow, |s| {
        one(s, A_COLLECTOR)
    }),
    row("collector-cut", "A collector is cut off both ways", cuts::both_ways, |s| {
        cut(s, A_COLLECTOR)
    }),
    row("collector-deaf", "A collector receives nothing", cuts::incoming, |s| cut(s, A_COLLECTOR)),
    row("collector-mute", "A collector sends into a void", cuts::outgoing, |s| cut(s, A_COLLECTOR)),
    row(
        "collector-half-cut",
        "A collector loses some assemblers",
        cuts::from_some_assemblers,
        |s| cut(s, A_COLLECTOR),
    ),
    row("assembler-killed", "An assembler is killed for good", nodes::kill, |s| {
        one(s, AN_ASSEMBLER)
    }),
    row(
        "assembler-rerun",
        "An assembler is killed, and later run by hand",
        nodes::kill_and_run_by_hand,
        |s| one(s, AN_ASSEMBLER),
    ),
    row("assembler-paused", "An assembler is paused", nodes::pause, |s| one(s, AN_ASSEMBLER)),
    row("assembler-slowed", "An assembler is slowed to a tenth", nodes::slow, |s| {
        one(s, AN_ASSEMBLER)
    }),
    row("assembler-cut", "An assembler is cut off both ways", cuts::both_ways, |s| {
        cut(s, AN_ASSEMBLER)
    }),
    row("assembler-deaf", "An assembler receives nothing", cuts::incoming, |s| {
        cut(s, AN_ASSEMBLER)
    }),
    row("assembler-mute", "An assembler sends into a void", cuts::outgoing, |s| {
        cut(s, AN_ASSEMBLER)
    }),
    row(
        "assembler-half-cut",
        "An assembler loses some assemblers",
        cuts::from_some_assemblers,
        |s| cut(s, AN_ASSEMBLER),
    ),
    row("assembler-blind", "An assembler loses all collectors", cuts::from_collectors, |s| {
        cut(s, AN_ASSEMBLER)
    }),
    row("planner-killed", "The planner is killed for good", nodes::kill, |s| one(s, THE_PLANNER)),
    row(
        "planner-rerun",
        "The planner is killed, and later run by hand",
        nodes::kill_and_run_by_hand,
        |s| one(s, THE_PLANNER),
    ),
    row("planner-paused", "The planner is paused", nodes::pause, |s| one(s, THE_PLANNER)),
    row("planner-slowed", "The planner is slowed to a tenth", nodes::slow, |s| one(s, THE_PLANNER)),
    row("planner-cut", "The planner is cut off both ways", cuts::both_ways, |s| {
        cut(s, THE_PLANNER)
    }),
    row("planner-deaf", "The planner receives nothing", cuts::incoming, |s| cut(s, THE_PLANNER)),
    row("planner-mute", "The planner sends into a void", cuts::outgoing, |s| cut(s, THE_PLANNER)),
    row("planner-half-cut", "The planner loses some assemblers", cuts::from_some_assemblers, |s| {
        cut(s, THE_PLANNER)
    }),
    row("planner-blind", "The planner loses all collectors", cuts::from_collectors, |s| {
        cut(s, THE_PLANNER)
    }),
    row("burst-killed", "A collector is killed in a burst", nodes::kill, in_burst),
    row("burst-paused", "A collector is paused in a burst", nodes::pause, in_burst),
    row("stream-killed", "All collectors of a stream are killed", nodes::kill_stream, many),
    row("stream-paused", "All collectors of a stream are paused", nodes::pause_stream, many),
    row("half-killed", "Half of all nodes are killed", nodes::kill_half, many),
    row("half-paused", "Half of all nodes are paused", nodes::pause_half, many),
    row("all-paused", "All collectors are paused", nodes::pause_all_collectors, many),
    row(
        "all-killed",
        "All is killed, and rerun with other collectors and no run folder",
        nodes::kill_all_and_rerun,
        many,
    ),
    row("rolling-restart", "Every node is restarted in turn", nodes::restart_each, |s| {
        many(s);
        s.up_args.clear();
    }),
    row(
        "stream-stalled",
        "One stream is silent while the others run on",
        surroundings::stall_stream,
        |s| {
            many(s);
            s.wait_limit = STALL_WAIT_LIMIT;
        },
    ),
    row("stream-away", "No node can read one stream", surroundings::hide_stream, many),
    row("store-away", "The store is gone", surroundings::hide_store, many),
    row("store-full", "The store is full", surroundings::fill_store, |s| {
        many(s);
        s.fault.needs_volume = true;
    }),
    row("store-slow", "The store takes 0.5 s for each sync", surroundings::slow_store, many),
    row("overload", "The cluster shares one core with busy loops", surroundings::overload, |s| {
        many(s);
        s.fault.reads_max = Some(1.5);
    }),
];

/// Two collectors with a sale's share each make 20 GB of streams in this time.
pub const SOAK: Scenario =
    row("soak", "20 minutes on one stream: nothing may grow", checks::levels_are_flat, |setup| {
        (setup.traffic.streams, setup.traffic.rate, setup.collectors) = (1, 62_500, 2);
        setup.seconds = 20 * 60;
    });

const fn row(
    name: &'static str,
    about: &'static str,
    script: Script,
    adjust: fn(&mut Setup),
) -> Scenario {
    Scenario { name, about, adjust, script }
}

/// A fault of more than one node. The wait keeps the limit of a healthy cluster.
fn many(setup: &mut Setup) {
    setup.seconds = (LEAD + setup.fault.length + TAIL).as_secs();
    setup.up_args.push("--no-restart".into());
}

/// A fault of one node, which the others must make up for within the takeover limit.
fn one(setup: &mut Setup, victim: Victim) {
    many(setup);
    if matches!(victim, Victim::Collector(_)) {
        setup.seconds += checks::MORE_FOR_A_COLLECTOR.as_secs();
    }
    (setup.fault.victim, setup.wait_limit) = (victim, TAKEOVER_WAIT_LIMIT);
}

/// The same, in a network where packets can be dropped.
fn cut(setup: &mut Setup, victim: Victim) {
    one(setup, victim);
    setup.fault.needs_lan = true;
}

fn in_burst(setup: &mut Setup) {
    one(setup, A_COLLECTOR);
    setup.traffic.burst =
        Some(Burst { start: Duration::ZERO, length: Duration::MAX, share: 0.2, period: None });
}
