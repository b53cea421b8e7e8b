//! A twist with senders that look real: two gateways and some SDKs, which name themselves and deliver all the time.
//!
//! Each trace has one span at each gateway, and nothing announces either. The gateways may forward the same pods, and may share an address.

use fastrand::Rng;

use crate::fault::Fault::{Crash, SenderCut, Shutdown, Vanish};
use crate::fault::Host::Receiver;
use crate::random::pick;
use crate::scenario::{Scenario, Wholeness};
use crate::script::{Script, seconds};
use crate::world::{Agent, Client, Role, SdkSpan};

/// The senders by their numbers, after the two gateways. The last brings only copies of the phone's requests.
const SHOP: usize = 2;
const PHONE: usize = 3;
const RESENDER: usize = 4;
/// Nobody begins at this receiver.
const SPARE: usize = 2;

/// Replaces the whole scenario.
pub fn draw(rng: &mut Rng, it: &mut Scenario) {
    let (agent, is_shared) = (pick(rng, &[Agent::GrpcCollector, Agent::HttpCollector]), rng.bool());
    let script = cluster(agent, is_shared, rng.u8(..4) > 0);
    let script = match rng.u8(..8) {
        0 => with_copies(rng, script),
        1 => rolling_updates(rng, script),
        2 => with_a_flapping_sdk(rng, script),
        // Nothing tells apart two pools of connections that have the same address and pods, unless one is seen to fall silent.
        _ => with_a_silent_gateway(rng, script, !is_shared || agent == Agent::GrpcCollector),
    };
    *it = Scenario { seed: it.seed, ..script.scenario() };
}

fn cluster(agent: Agent, share_address: bool, share_pods: bool) -> Script {
    let script = Script::receivers(3).hold_seconds(25.0).lookback_seconds(30.0).connected_senders();
    let (script, mut numbers) = (script.declares(|it| it.patience_millis = 600_000), 0..);
    let script = script.senders_back_off().senders(|it| {
        let number: u8 = numbers.next().expect("it has no end");
        let is_gateway = usize::from(number) < SHOP;
        let address = if is_gateway && share_address { 0 } else { number };
        it.client = Some(Client { agent: if is_gateway { agent } else { Agent::Sdk }, address });
        (it.receiver, it.patience) = (usize::from(usize::from(number) == RESENDER), seconds(600.0));
        if is_gateway {
            (it.timeout, it.consumers) = (Some(seconds(5.0)), Some(10));
            it.resource = it.resource.filter(|_| !share_pods).or(Some(1));
        }
    });
    script.limits(|it| (it.wholeness, it.has_only_needed_waits) = (Wholeness::Whole, true))
}

/// Until this second, the shop has a failing trace each second. So have the gateways, but the first exits at `exit`.
fn with_traffic(rng: &mut Rng, script: Script, until: u32, exit: u32) -> Script {
    let add = |script: Script, at: u32| {
        let span = |role, sender| SdkSpan::new(role).enters(sender, at.into()).ended_at(at.into());
        let [root, child] = if at < exit { pick(rng, &[[0, 1], [1, 0]]) } else { [1, 1] };
        let both = [span(Role::Server, root).failed(), span(Role::Internal, child).child_of(0)];
        script.sdk_trace(&both).sdk_trace(&[span(Role::Server, SHOP).failed()])
    };
    (3..until).fold(script, add)
}

/// The phone delivers each second until this one. Those of its requests that `are_copied` go to another receiver too, 30 s later.
fn with_phone(script: Script, until: u32, are_copied: impl Fn(u32) -> bool) -> Script {
    (3..until).fold(script, |script, at| {
        let span = SdkSpan::new(Role::Server).enters(PHONE, at.into()).ended_at(at.into());
        script.sdk_trace(&[if are_copied(at) {
            span.enters(RESENDER, (at + 30).into())
        } else {
            span
        }])
    })
}

fn with_copies(rng: &mut Rng, script: Script) -> Script {
    let every = pick(rng, &[5, 12, 20]);
    with_phone(with_traffic(rng, script, 130, 130), 130, |at| at < 95 && at % every == 0)
}

/// Behind a balancer, the receivers are replaced one by one. A gateway exits at some time.
fn rolling_updates(rng: &mut Rng, script: Script) -> Script {
    let (exit, script) = (rng.u32(20..130), script.behind_a_balancer(1.0).balanced());
    let replace = |script: Script, receiver| {
        let at = 20.0 + 35.0 * receiver as f64;
        script.fault(at..at + 20.0, Shutdown(Receiver(receiver)))
    };
    (0..3).fold(with_traffic(rng, script, 140, exit), replace)
}

/// Each of the phone's silences keeps the log for less than a minute.
fn with_a_flapping_sdk(rng: &mut Rng, script: Script) -> Script {
    let lasts = f64::from(rng.u32(6..=8));
    let script = with_phone(with_traffic(rng, script, 260, 260), 260, |_| false);
    let cut =
        |script: Script, at: u32| script.fault(at.into()..f64::from(at) + lasts, SenderCut(PHONE));
    (20..240).step_by(30).fold(script, cut).limits(|it| it.log_age_max = Some(seconds(130.0)))
}

/// The first gateway is cut off, and some receiver may have a fault about then. The gateway's own fails at once only if it `may_go_unseen`.
fn with_a_silent_gateway(rng: &mut Rng, script: Script, may_go_unseen: bool) -> Script {
    let (at, lasts) = (40.0 + 5.0 * rng.f64(), pick(rng, &[8, 30, 60, 170]));
    let script = with_traffic(rng, script, 60 + lasts + 120, u32::MAX)
        .fault(at..at + f64::from(lasts), SenderCut(0));
    let is_declared = rng.u8(..3) == 0;
    let script = script.declares(|it| it.failover_millis = is_declared.then_some(10_000));
    let (near, later) = (at - 20.0 + 25.0 * rng.f64(), at + 4.0 + 6.0 * rng.f64());
    let script = match rng.u8(..6) {
        0 => script,
        1 => script.fault(near..near + 1.0, Crash(Receiver(SPARE))),
        2 => script.fault(near..near + 40.0, Vanish(Receiver(SPARE))),
        3 => script
            .behind_a_balancer(1.0)
            .balanced()
            .fault(later..later + 20.0, Shutdown(Receiver(0))),
        4 if may_go_unseen => script.fault(at..at + 1.0, Crash(Receiver(0))),
        _ => script.fault(later..later + 1.0, Crash(Receiver(0))),
    };
    let is_awaited = lasts <= 60 && !is_declared;
    script.limits(|it| {
        it.wholeness = if is_awaited { Wholeness::Whole } else { Wholeness::default() }
    })
}
