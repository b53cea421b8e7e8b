//! The table of the `target-*` scenarios: nodes in three zones on a bucket with a long tail, fed by Collectors and
//! SDKs, and read by `etg cat`, an exporter and the page.

use std::time::Duration;

use etg_harness::{ASSEMBLER, COLLECTOR};
use etg_traffic::{Burst, Settings};

use super::demands::{
    Demands, Dollars, Fault, JOB_SPANS, Layer, Recovery, SLOW_BUCKET_LASTS, Target, Victim,
};
use super::scenarios::sale;
use crate::bench::scenario::Scenario;
use crate::bench::setup::{Load, Setup};

/// This leaves the readers a second.
const STORE_WAIT_MAX: Duration = Duration::from_secs(9);

pub const SCENARIOS: &[Scenario] = &[
    Scenario::new(
        "target-sale",
        "2M spans/s from Collectors and SDKs for 60 s, to three zones on a bucket with a long tail",
        |setup| {
            target(setup, calm).dollars_max = Some(Dollars::PerMillion(1_000.0));
            aim(setup, 2.8).store_wait_max = STORE_WAIT_MAX;
        },
    ),
    Scenario::new("target-ramp", "target-sale that rises from a tenth within 3 s", |setup| {
        target(setup, ramp);
        aim(setup, 2.8).store_wait_max = STORE_WAIT_MAX;
    }),
    Scenario::new(
        "target-burst",
        "target-sale for 12 s, and then 1 trace in 5 fails for 60 s",
        |setup| {
            target(setup, |traffic, seconds| failing(0.2, traffic, seconds));
            setup.seconds = 72;
            aim(setup, 4.5).store_wait_max = STORE_WAIT_MAX;
        },
    ),
    Scenario::new(
        "target-incident",
        "After 10 s, 15% of traces fail, a third by timeouts whose callee runs on for 11 to 18 s",
        |setup| target(setup, incident).rereads_max = Some(1.5),
    ),
    Scenario::new(
        "target-timeouts",
        "target-burst in which each failure is such a timeout",
        |setup| {
            target(setup, |traffic, seconds| failing(0.2, traffic, seconds));
            (setup.traffic.overrunning, setup.seconds) = (1.0, 72);
            aim(setup, 5.5);
        },
    ),
    Scenario::new(
        "target-late-errors",
        "target-burst in which error spans come 30 s late",
        |setup| {
            target(setup, |traffic, seconds| failing(0.2, traffic, seconds));
            (setup.traffic.errors_after, setup.seconds) = (Some(Duration::from_secs(30)), 90);
            aim(setup, 6.5);
        },
    ),
    Scenario::new(
        "target-large",
        "target-sale beside spans of 50 kB, and failing jobs of 200,000 spans",
        |setup| _ = target(setup, large),
    ),
    Scenario::new(
        "target-flood",
        "target-sale, and for 5 s a fifth more spans in failing traces of 2",
        |setup| _ = target(setup, flood),
    ),
    Scenario::new(
        "target-policies",
        "target-sale that also keeps traces over 2 s and 1% of all, with span metrics",
        |setup| {
            target(setup, calm);
            setup.up_args.extend(
                ["--keep-slower-than=2s", "--keep-percent=1", "--span-metrics"].map(Into::into),
            );
            aim(setup, 4.2);
        },
    ),
    Scenario::new(
        "target-keep-all",
        "target-sale with a policy that keeps every trace. Only the error traces are checked",
        |setup| {
            target(setup, calm);
            setup.up_args.push("--keep-percent=100".into());
        },
    ),
    Scenario::new(
        "target-collector-lost",
        "target-incident, and the busiest collector is killed",
        |setup| target(setup, incident).fault = Some(Fault::Loss(Victim::Busiest(COLLECTOR))),
    ),
    Scenario::new(
        "target-assembler-lost",
        "target-incident, and the busiest assembler is killed",
        |setup| target(setup, incident).fault = Some(Fault::Loss(Victim::Busiest(ASSEMBLER))),
    ),
    Scenario::new("target-leader-lost", "target-incident, and the leader is killed", |setup| {
        target(setup, incident).fault = Some(Fault::Loss(Victim::InState("planning")))
    }),
    Scenario::new(
        "target-zone-lost",
        "target-incident for 120 s, and after 40 s the leader's zone falls silent",
        |setup| {
            target(setup, incident).fault = Some(Fault::ZoneLoss);
            setup.seconds = 120;
        },
    ),
    Scenario::new(
        "target-zone-catches-up",
        "target-zone-lost for 90 s at 500,000 spans/s. It demands only that the backlog stays bounded",
        |setup| {
            let target = target(setup, incident);
            target.fault = Some(Fault::ZoneLoss);
            // A cluster that works a backlog off more slowly than traffic comes has waits of 78 s or more.
            target.recovery =
                Recovery { lasts: Duration::from_secs(90), wait_max: Duration::from_secs(70) };
            (setup.traffic.rate, setup.seconds) = (500_000, 90);
        },
    ),
    Scenario::new(
        "target-slow-machine",
        "target-incident, and a collector and an assembler get a fifth of the time",
        |setup| target(setup, incident).fault = Some(Fault::SlowMachine),
    ),
    Scenario::new(
        "target-slow-receiver",
        "target-sale, and a receiver gets a twentieth of the time. Give --round-robin",
        |setup| target(setup, calm).fault = Some(Fault::SlowReceiver),
    ),
    Scenario::new(
        "target-slow-bucket",
        "target-sale for 120 s, and after 40 s each request to the bucket takes a second more, for a minute",
        |setup| {
            let target = target(setup, calm);
            // With ten requests in flight and answers after 2 s, the largest Collectors fall 49 s behind. A reach comes on top.
            let wait_max = Duration::from_secs(60);
            target.fault = Some(Fault::SlowBucket);
            target.recovery = Recovery { lasts: SLOW_BUCKET_LASTS, wait_max };
            setup.seconds = 120;
        },
    ),
    Scenario::new(
        "target-backlog",
        "Five minutes at 500,000 spans/s, to be caught up three times as fast",
        |setup| {
            target(setup, calm);
            (setup.load, setup.traffic.rate, setup.seconds) = (Load::Backlog, 500_000, 300);
            aim(setup, 2.8).pace_min = 3.0;
        },
    ),
    Scenario::new("target-idle", "2 s of light traffic, and then none until 90 s", |setup| {
        let layers = |traffic: Settings, _| vec![layer(0, 2, Settings { failing: 0.1, ..traffic })];
        target(setup, layers).dollars_max = Some(Dollars::Requests(20.0));
        (setup.traffic.rate, setup.seconds) = (2_000, 90);
    }),
    Scenario::new("target-small", "target-sale at 2,000 spans/s", |setup| {
        target(setup, calm).dollars_max = Some(Dollars::Requests(150.0));
        setup.traffic.rate = 2_000;
    }),
    Scenario::new(
        "target-many-nodes",
        "100,000 spans/s to 512 receivers, 64 collectors and 64 assemblers",
        |setup| {
            target(setup, calm).nodes = Some([512, 64, 64]);
            // Small exports make enough senders for each receiver to have some.
            (setup.traffic.rate, setup.traffic.batch) = (100_000, 32);
        },
    ),
];

fn target(setup: &mut Setup, layers: fn(Settings, u32) -> Vec<Layer>) -> &mut Target {
    let (fault, nodes, dollars_max, rereads_max) = Default::default();
    sale(setup).target.insert(Target {
        layers,
        fault,
        nodes,
        dollars_max,
        rereads_max,
        recovery: Recovery::TARGET,
    })
}

fn aim(setup: &mut Setup, floors: f64) -> &mut Demands {
    let demands = setup.real.as_mut().expect("`target` has set the demands");
    demands.floors_aim = Some(floors);
    demands
}

fn layer(start_s: u32, seconds: u32, traffic: Settings) -> Layer {
    let rate = traffic.rate.max(1);
    Layer { start_s, traffic: Settings { rate, spans: rate * u64::from(seconds), ..traffic } }
}

/// The `nth` further layer. Its own seed gives it other trace IDs, and other instances.
fn beside(traffic: &Settings, nth: u32, rate: u64) -> Settings {
    Settings { seed: traffic.seed ^ u64::from(nth) << 48, rate, ..traffic.clone() }
}

fn calm(traffic: Settings, seconds: u32) -> Vec<Layer> {
    vec![layer(0, seconds, traffic)]
}

/// Calm for the first sixth.
fn failing(share: f64, traffic: Settings, seconds: u32) -> Vec<Layer> {
    let start = Duration::from_secs(seconds.into()) / 6;
    let burst = Some(Burst { start, length: Duration::MAX, share, period: None });
    calm(Settings { burst, ..traffic }, seconds)
}

fn incident(traffic: Settings, seconds: u32) -> Vec<Layer> {
    failing(0.15, Settings { overrunning: 1.0 / 3.0, ..traffic }, seconds)
}

/// A tenth for the first third, and then three tenths more in each of three seconds.
fn ramp(traffic: Settings, seconds: u32) -> Vec<Layer> {
    let starts = [(0, 1), (seconds / 3, 3), (seconds / 3 + 1, 3), (seconds / 3 + 2, 3)];
    let step = |(nth, (start_s, tenths))| {
        layer(
            start_s,
            seconds.saturating_sub(start_s),
            beside(&traffic, nth, traffic.rate * tenths / 10),
        )
    };
    (0..).zip(starts).map(step).collect()
}

/// One span in 1,000 has 50 kB, which adds a thirteenth to the bytes. Every 20 s a job begins, and runs for 10 s.
fn large(traffic: Settings, seconds: u32) -> Vec<Layer> {
    let fat = beside(&traffic, 1, traffic.rate / 1_000);
    let fat = Settings { fat_spans: 1.0, fat_span_bytes: 50_000, batch: 64, failing: 0.15, ..fat };
    let jobs = (2..).zip((seconds / 6..seconds).step_by(20)).map(|(nth, start_s)| {
        // All requests of this layer continue one trace.
        layer(start_s, 10, Settings { leaked: 1.0, ..beside(&traffic, nth, JOB_SPANS / 10) })
    });
    jobs.chain([layer(0, seconds, fat), layer(0, seconds, traffic.clone())]).collect()
}

fn flood(traffic: Settings, seconds: u32) -> Vec<Layer> {
    let tiny =
        Settings { trace_spans: Some(2), failing: 1.0, ..beside(&traffic, 1, traffic.rate / 5) };
    vec![layer(seconds / 2, 5, tiny), layer(0, seconds, traffic)]
}
