//! A leader of an earlier release adopts a revision of the settings without the fields that it does not know.
//! That happens if one Helm upgrade brings both a new release and new settings.

use std::fs;

use etg_harness::Signal;

use crate::harness::World;
use crate::receiver_faults::start;
use crate::up_receiving::{agent, deliver, request};

const SMALL: &str = "--listen-otlp 127.0.0.1:0 --collectors 1 --assemblers 1";

#[test]
fn the_next_leader_applies_what_an_older_one_has_left_out() {
    let world = World::new(0);
    let (mut up, [_]) = start(&world, SMALL);
    world.etg("reconfigure --store store --hold 2m").succeeds();
    up.signal(Signal::TERM);
    up.exits();
    // The plans now have revision 1. It is replaced by one with more than they have recorded.
    world.etg("init --store other --request-log --reach-time 1s").succeeds();
    world.etg("reconfigure --store other --hold 2m --balanced --span-metrics").succeeds();
    fs::copy(world.path("other/settings/000001"), world.path("store/settings/000001")).unwrap();

    let (mut up, [receiver]) = start(&world, SMALL);
    deliver(&agent(), &receiver.addr, &request(0, 2));
    up.runs_until("the error in the span metrics", || {
        let totals = world.etg("metrics --store store").succeeds().stdout();
        String::from_utf8(totals).unwrap().contains("STATUS_CODE_ERROR")
    });
}
