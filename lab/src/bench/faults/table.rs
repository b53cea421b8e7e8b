//! The table of faults.

use std::time::Duration;

use anyhow::Result;
use etg_traffic::Burst;

use super::{LEAD, checks, cuts, nodes, surroundings};
use crate::bench::cluster::{ASSEMBLER, COLLECTOR};
use crate::bench::scenario::{Scenario, Setup};
use crate::bench::trial::Running;

type Script = fn(&mut Running) -> Result<()>;
type Victim = (&'static str, u32);

const A_COLLECTOR: Victim = (COLLECTOR, 1);
/// It does not plan, but is the first to stand by.
const AN_ASSEMBLER: Victim = (ASSEMBLER, 1);
const THE_PLANNER: Victim = (ASSEMBLER, 0);
/// The longest wait that the loss of one node may cause.
const TAKEOVER_WAIT_LIMIT: Duration = Duration::from_secs(3);
/// From the end of a stall. With its usual 8 s, that makes the 10 s of a healthy cluster.
const STALL_WAIT_LIMIT: Duration = Duration::from_secs(2);
/// The healthy time after a fault, in which a node can take its share back.
const TAIL: Duration = Duration::from_secs(5);

/// The group `faults`.
pub const FAULTS: &[Scenario] = &[
    row("collector-killed", "A collector is killed for good", |s| one(s, A_COLLECTOR, nodes::kill)),
    row("collector-rerun", "A collector is killed, and later run by hand", |s| {
        one(s, A_COLLECTOR, nodes::kill_and_run_by_hand)
    }),
    row("collector-paused", "A collector is paused", |s| one(s, A_COLLECTOR, nodes::pause)),
    row("collector-slowed", "A collector is slowed to a tenth", |s| {
        one(s, A_COLLECTOR, nodes::slow)
    }),
    row("collector-cut", "A collector is cut off both ways", |s| {
        cut(s, A_COLLECTOR, cuts::both_ways)
    }),
    row("collector-deaf", "A collector receives nothing", |s| cut(s, A_COLLECTOR, cuts::incoming)),
    row("collector-mute", "A collector sends into a void", |s| cut(s, A_COLLECTOR, cuts::outgoing)),
    row("collector-half-cut", "A collector loses some assemblers", |s| {
        cut(s, A_COLLECTOR, cuts::from_some_assemblers)
    }),
    row("assembler-killed", "An assembler is killed for good", |s| {
        one(s, AN_ASSEMBLER, nodes::kill)
    }),
    row("assembler-rerun", "An assembler is killed, and later run by hand", |s| {
        one(s, AN_ASSEMBLER, nodes::kill_and_run_by_hand)
    }),
    row("assembler-paused", "An assembler is paused", |s| one(s, AN_ASSEMBLER, nodes::pause)),
    row("assembler-slowed", "An assembler is slowed to a tenth", |s| {
        one(s, AN_ASSEMBLER, nodes::slow)
    }),
    row("assembler-cut", "An assembler is cut off both ways", |s| {
        cut(s, AN_ASSEMBLER, cuts::both_ways)
    }),
    row("assembler-deaf", "An assembler receives nothing", |s| {
        cut(s, AN_ASSEMBLER, cuts::incoming)
    }),
    row("assembler-mute", "An assembler sends into a void", |s| {
        cut(s, AN_ASSEMBLER, cuts::outgoing)
    }),
    row("assembler-half-cut", "An assembler loses some assemblers", |s| {
        cut(s, AN_ASSEMBLER, cuts::from_some_assemblers)
    }),
    row("assembler-blind", "An assembler loses all collectors", |s| {
        cut(s, AN_ASSEMBLER, cuts::from_collectors)
    }),
    row("planner-killed", "The planner is killed for good", |s| one(s, THE_PLANNER, nodes::kill)),
    row("planner-rerun", "The planner is killed, and later run by hand", |s| {
        one(s, THE_PLANNER, nodes::kill_and_run_by_hand)
    }),
    row("planner-paused", "The planner is paused", |s| one(s, THE_PLANNER, nodes::pause)),
    row("planner-slowed", "The planner is slowed to a tenth", |s| one(s, THE_PLANNER, nodes::slow)),
    row("planner-cut", "The planner is cut off both ways", |s| {
        cut(s, THE_PLANNER, cuts::both_ways)
    }),
    row("planner-deaf", "The planner receives nothing", |s| cut(s, THE_PLANNER, cuts::incoming)),
    row("planner-mute", "The planner sends into a void", |s| cut(s, THE_PLANNER, cuts::outgoing)),
    row("planner-half-cut", "The planner loses some assemblers", |s| {
        cut(s, THE_PLANNER, cuts::from_some_assemblers)
    }),
    row("planner-blind", "The planner loses all collectors", |s| {
        cut(s, THE_PLANNER, cuts::from_collectors)
    }),
    row("burst-killed", "A collector is killed in a burst", |s| in_burst(s, nodes::kill)),
    row("burst-paused", "A collector is paused in a burst", |s| in_burst(s, nodes::pause)),
    row("stream-killed", "All collectors of a stream are killed", |s| many(s, nodes::kill_stream)),
    row("stream-paused", "All collectors of a stream are paused", |s| many(s, nodes::pause_stream)),
    row("half-killed", "Half of all nodes are killed", |s| many(s, nodes::kill_half)),
    row("half-paused", "Half of all nodes are paused", |s| many(s, nodes::pause_half)),
    row("all-paused", "All collectors are paused", |s| many(s, nodes::pause_all_collectors)),
    row("all-killed", "All is killed, and rerun with other collectors and no run folder", |s| {
        many(s, nodes::kill_all_and_rerun)
    }),
    row("rolling-restart", "Every node is restarted in turn", |s| {
        many(s, nodes::restart_each);
        s.up_args.clear();
    }),
    row("stream-stalled", "One stream is silent while the others run on", |s| {
        many(s, surroundings::stall_stream);
        s.wait_limit = STALL_WAIT_LIMIT;
    }),
    row("stream-away", "No node can read one stream", |s| many(s, surroundings::hide_stream)),
    row("store-away", "The store is gone", |s| many(s, surroundings::hide_store)),
    row("store-full", "The store is full", |s| {
        many(s, surroundings::fill_store);
        s.fault.needs_volume = true;
    }),
    row("store-slow", "The store takes 0.5 s for each sync", |s| many(s, surroundings::slow_store)),
    row("overload", "The cluster shares one core with busy loops", |s| {
        many(s, surroundings::overload);
        s.fault.reads_max = Some(1.5);
    }),
];

/// Two collectors with a sale's share each make 20 GB of streams in this time.
pub const SOAK: Scenario = row("soak", "20 minutes on one stream: nothing may grow", |setup| {
    (setup.traffic.streams, setup.traffic.rate, setup.collectors) = (1, 62_500, 2);
    (setup.seconds, setup.script) = (20 * 60, checks::levels_are_flat);
});

const fn row(name: &'static str, about: &'static str, adjust: fn(&mut Setup)) -> Scenario {
    Scenario { name, about, adjust }
}

/// A fault of more than one node. The wait keeps the limit of a healthy cluster.
fn many(setup: &mut Setup, script: Script) {
    setup.script = script;
    setup.seconds = (LEAD + setup.fault.length + TAIL).as_secs();
    setup.up_args.push("--no-restart".into());
}

fn one(setup: &mut Setup, victim: Victim, script: Script) {
    many(setup, script);
    if victim.0 == COLLECTOR {
        setup.seconds += super::checks::MORE_FOR_A_COLLECTOR.as_secs();
    }
    (setup.fault.victim, setup.wait_limit) = (victim, TAKEOVER_WAIT_LIMIT);
}

fn cut(setup: &mut Setup, victim: Victim, script: Script) {
    one(setup, victim, script);
    setup.fault.needs_lan = true;
}

fn in_burst(setup: &mut Setup, script: Script) {
    one(setup, A_COLLECTOR, script);
    setup.traffic.burst = Some(Burst { start: Duration::ZERO, length: Duration::MAX, share: 0.2 });
}
