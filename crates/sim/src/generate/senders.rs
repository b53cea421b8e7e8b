//! Twists for the senders, and for the faults that make them try again and again.

use std::time::Duration;

use fastrand::Rng;

use super::faults::{add, last_write, some};
use super::{deployment, exports};
use crate::fault::{Fault, Host};
use crate::random::{millis, pick};
use crate::scenario::{Limits, Scenario, Wholeness};
use crate::world::{Arrival, Role, SdkSpan, Sender};

/// A Collector cancels a try after this long.
const COLLECTOR_TIMEOUT: Duration = Duration::from_secs(5);

pub fn change_senders(it: &mut Scenario, change: impl FnMut(&mut Sender)) {
    it.world.sdk_traffic.iter_mut().flat_map(|traffic| &mut traffic.senders).for_each(change);
}

/// All senders rest between tries, and cancel them, as a Collector does.
pub fn use_collectors(rng: &mut Rng, it: &mut Scenario) {
    deployment::use_default_retries(rng, it);
    change_senders(it, |sender| {
        (sender.backs_off, sender.timeout) = (true, Some(COLLECTOR_TIMEOUT))
    });
}

/// Receivers stay ready, and turn the same requests away again and again.
pub fn overload(rng: &mut Rng, it: &mut Scenario) {
    use_collectors(rng, it);
    for _ in 0..pick(rng, &[1, 3]) {
        let fault = Fault::Overloaded(it.layout.receiver_hosts(), pick(rng, &[5, 30, 70, 100]));
        add(rng, it, fault, 60_000);
    }
}

/// A few requests to the bucket take so long that senders cancel theirs.
pub fn slow_tail(rng: &mut Rng, it: &mut Scenario) {
    use_collectors(rng, it);
    let (hosts, delay) = (some(rng, &it.layout.receiver_hosts()), pick(rng, &[2_000, 8_000]));
    let fault = Fault::LogSlowTail(hosts, pick(rng, &[10, 100]), millis(delay));
    add(rng, it, fault, 100_000);
}

/// Whether the only fault is one of one receiver, and there is another.
fn is_one_receiver_lost(it: &Scenario) -> bool {
    it.episodes.len() == 1
        && it.limits.wholeness != Wholeness::WholeAndUnmarked
        && it.limits.wait_max.is_some()
}

/// Senders know one receiver each, and it has been used before it fails. Their traces are whole or marked, and nothing is lost.
pub fn stay(_: &mut Rng, it: &mut Scenario) {
    let first_request = |sender: usize| it.world.streams[sender].growth.first().map(|it| it.0);
    let used_by = (0..it.world.senders().len()).filter_map(first_request).max();
    if is_one_receiver_lost(it) && used_by.is_some_and(|at| at + millis(2_000) < it.episodes[0].at)
    {
        change_senders(it, |sender| sender.stays = true);
        it.limits = Limits::default();
    }
}

/// A balancer has a failover of 10 s, which is declared.
pub fn declare_failover(rng: &mut Rng, it: &mut Scenario) {
    use_collectors(rng, it);
    it.layout.declared.failover_millis = Some(10_000);
}

/// A proxy gives a try 1 s and then goes to another receiver, which is declared. A lost receiver then marks nothing.
pub fn declare_retry(_: &mut Rng, it: &mut Scenario) {
    let is_unheard = |fault: &Fault| matches!(fault, Fault::RepliesLost(Host::Receiver(_)));
    if is_one_receiver_lost(it) && !is_unheard(&it.episodes[0].fault) {
        change_senders(it, |sender| {
            (sender.backs_off, sender.timeout) = (false, Some(millis(1_000)))
        });
        it.layout.declared.retry_millis = Some(3_000);
        it.limits.wholeness = Wholeness::WholeAndUnmarked;
        it.limits.wait_max = Some(millis(13_000));
    }
}

/// Senders keep their connections, and have resources, which two of them sometimes share. So receivers can tell which of
/// them a fault has touched. Each exports every 5 s until well after the last fault, as one that falls quiet would seem stuck.
pub fn connect(rng: &mut Rng, it: &mut Scenario) {
    if it.layout.receivers[0].log_bytes_max < 1 << 30 {
        return;
    }
    let fault_ends = it.episodes.iter().map(|it| it.at + it.lasts.unwrap_or_default());
    let until = fault_ends.fold(last_write(it), Duration::max) + millis(30_000);
    let mut traffic = it.world.sdk_traffic.take().expect("senders export the spans of SDKs");
    let shared_by = pick(rng, &[1, 1, 2]);
    for (stream, sender) in traffic.senders.iter_mut().enumerate() {
        (sender.is_connected, sender.resource) = (true, Some(1 + stream / shared_by));
        let times = (rng.u64(3_000..8_000)..).step_by(5_000).map(millis);
        let healthy =
            |at| SdkSpan { arrivals: vec![Arrival { stream, at }], ..SdkSpan::new(Role::Server) };
        traffic.traces.extend(times.take_while(|&at| at < until).map(|at| vec![healthy(at)]));
    }
    it.world = exports::world(it.world.bounds, traffic.hold, traffic.senders, traffic.traces);
}
