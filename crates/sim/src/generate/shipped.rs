//! Twists in which the senders are Collectors with the configuration that we ship, and the store has its own defaults.
//!
//! Other seeds save time with senders that give up after five minutes and have no queue. These have connections, resources,
//! queues and a patience of an hour. They drop nothing, so no fault may cost a trace a span.

use std::time::Duration;

use etg_senders::SenderModel;
use fastrand::Rng;

use super::{deployment, exports, senders};
use crate::fault::{Episode, Fault, Host};
use crate::random::{millis, pick};
use crate::scenario::{Limits, ReceiverFlags, Scenario, Wholeness};
use crate::world::{Arrival, Role, SdkSpan};

/// A Collector works on so many requests at once.
const CONSUMERS: usize = 10;

/// Gives the senders and the store their defaults, and leaves the faults as they are.
pub fn use_defaults(rng: &mut Rng, it: &mut Scenario) {
    let patience_millis = SenderModel::default().patience_millis;
    it.layout.declared.patience_millis = patience_millis;
    it.layout.pace.saves_requests = !it.layout.store_latency.is_zero();
    senders::change_senders(it, |sender| {
        (sender.patience, sender.consumers) = (millis(patience_millis), Some(CONSUMERS));
    });
    senders::use_collectors(rng, it);
    senders::connect(rng, it);
}

/// All receivers fail for a while. Sender 0 is so busy that its queue outlasts the fault and its last backoff.
pub fn queue_up(rng: &mut Rng, it: &mut Scenario) {
    let (at, lasts) = (millis(rng.u64(15_000..25_000)), millis(rng.u64(20_000..70_000)));
    let fail =
        |host| Episode { fault: deployment::receiver_fault(rng, host), at, lasts: Some(lasts) };
    it.episodes = it.layout.receiver_hosts().into_iter().map(fail).collect();
    it.layout.receivers.iter_mut().for_each(|it| it.write_interval = Some(millis(200)));
    let times = (3_000..).step_by(250).map(millis).take_while(|&time| time < at + 2 * lasts);
    replace_traffic(rng, it, times);
    use_defaults(rng, it);
    // With fewer requests at once, a lighter load makes as slow a queue.
    senders::change_senders(it, |sender| sender.consumers = Some(2));
}

/// Sender 0 knows only receiver 0. That is away for over a lookback, but for moments that are too short for a retry.
pub fn crash_loop(rng: &mut Rng, it: &mut Scenario) {
    let (mut at, host) = (millis(rng.u64(15_000..25_000)), Host::Receiver(0));
    replace_traffic(rng, it, (3..=at.as_secs() + 2).map(Duration::from_secs));
    it.episodes.clear();
    let mut lengths = Vec::from_iter((0..pick(rng, &[1, 1, 5])).map(|_| rng.u64(1_000..50_000)));
    lengths.push(rng.u64(120_000..200_000));
    for lasts in lengths.into_iter().map(millis) {
        it.episodes.push(Episode { fault: Fault::Crash(host), at, lasts: Some(lasts) });
        at += lasts + millis(rng.u64(100..3_000));
    }
    use_defaults(rng, it);
    senders::change_senders(it, |sender| sender.stays = true);
    // Nothing in a trace that begins after the first crash says that the stuck sender has a span of it.
    it.limits = Limits::default();
}

/// One trace at each of these `times`, by true clocks. Senders 0 and 1 each have a span of it that nothing announces, and
/// either may have the error. The log has room for all.
fn replace_traffic(rng: &mut Rng, it: &mut Scenario, times: impl Iterator<Item = Duration>) {
    let traffic = it.world.sdk_traffic.take().expect("senders export the spans of SDKs");
    let senders = exports::senders(rng, 2, it.layout.receivers.len(), Duration::MAX);
    let trace = |at: Duration| {
        let failing = rng.usize(..2);
        let span = |role, stream| {
            let (arrivals, is_error) = (vec![Arrival { stream, at }], stream == failing);
            SdkSpan { arrivals, is_error, ..SdkSpan::new(role) }.ended_at(at.as_secs_f64())
        };
        vec![span(Role::Server, 1), span(Role::Internal, 0).child_of(0)]
    };
    it.world = exports::world(it.world.bounds, traffic.hold, senders, times.map(trace).collect());
    for (slot, flags) in it.layout.receivers.iter_mut().enumerate() {
        *flags = ReceiverFlags::new(slot);
    }
    it.limits = Limits { wholeness: Wholeness::Whole, ..Limits::default() };
}
