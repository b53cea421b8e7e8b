//! Assemblers that are wrong about their places in the list, as after a moment of stale DNS.

use etg_harness::free_address;

use crate::harness::{Sender, World, wait_for};
use crate::hold::{cat, exception};

/// Each takes itself for the second, and so finds itself, or the other, in the first place.
#[test]
fn one_of_two_assemblers_leads_although_neither_takes_itself_for_the_first() {
    let (world, sender) = (World::new(0), Sender::new());
    world.etg("init --request-log --reach-time 300ms --store store").succeeds();
    let [collector, first, second] = [(); 3].map(|()| free_address().unwrap());
    let lists = format!("--id 1 --collectors {collector} --assemblers {first},{second}");
    let assembler = |at| world.etg(&format!("assembler --store store --listen {at} {lists}"));
    let _nodes = [
        assembler(&first),
        assembler(&second),
        world.etg(&format!("receiver --store store --listen-otlp {}", sender.address)),
    ];
    let _collector = world.etg(&format!("collector --store store --listen {collector}"));
    sender.send(&[exception(1)]);
    wait_for("the trace", || cat(&world, "").0.contains(&"1:1".into()).then_some(()));
}
