//! The table of the `real-*` scenarios.

use std::time::Duration;

use etg_traffic::Encoding;

use super::demands::{Demands, WAIT_MAX};
use crate::bench::scenario::{Scenario, burst};
use crate::bench::setup::{Load, Setup};

/// The reach that the generated SDKs keep. It is a little below the default of `etg up`.
const TRAFFIC_REACH: Duration = Duration::from_secs(5);

pub const SCENARIOS: &[Scenario] = &[
    Scenario::new(
        "real-sale",
        "2M spans/s from SDKs, in gzip, for 60 s: to receivers, or with --kafka to a topic",
        |setup| sale(setup).floors_aim = Some(3.0),
    ),
    Scenario::new("real-burst", "real-sale with 1 trace in 5 failing", |setup| {
        burst(setup);
        sale(setup).floors_aim = Some(6.0);
    }),
    Scenario::new(
        "real-timeouts",
        "real-burst in which each failure is a timeout, whose callee runs on for 11 to 18 s",
        |setup| {
            burst(setup);
            setup.traffic.overrunning = 1.0;
            let demands = sale(setup);
            (demands.floors_aim, demands.wait_max_after_kill) = (Some(7.5), 2 * WAIT_MAX);
        },
    ),
    Scenario::new(
        "real-late-errors",
        "real-burst in which error spans come 30 s after the other spans of their traces",
        |setup| {
            burst(setup);
            sale(setup);
            setup.traffic.errors_after = Some(Duration::from_secs(30));
        },
    ),
    Scenario::new(
        "real-leaked-id",
        "real-sale with one trace ID on a tenth of all spans",
        |setup| {
            sale(setup);
            setup.traffic.leaked = 0.1;
        },
    ),
    Scenario::new(
        "real-long-lived",
        "real-sale for 90 s, beside 1,500 failing traces that gain a span every second",
        |setup| {
            sale(setup);
            (setup.traffic.long_lived, setup.seconds) = (1_500, 90);
        },
    ),
    Scenario::new(
        "real-bare",
        "100,000 uncompressed spans/s for 10 minutes, to an `etg up` without flags, on its usual ports",
        |setup| {
            sale(setup).is_bare = true;
            (setup.traffic.rate, setup.seconds) = (100_000, 600);
        },
    ),
    Scenario::new(
        "real-backlog",
        "All of real-burst is sent first, and must be caught up at least as fast",
        |setup| backlog(setup).pace_min = 1.0,
    ),
    Scenario::new("real-backlog-64mib", "real-backlog on nodes of 64MiB, at any pace", |setup| {
        backlog(setup);
        setup.memory_bytes = 64 << 20;
    }),
];

pub fn sale(setup: &mut Setup) -> &mut Demands {
    (setup.traffic.format, setup.traffic.reach_time) = (Encoding::OtlpProto, Some(TRAFFIC_REACH));
    setup.reach_time = Some(TRAFFIC_REACH);
    setup.real.insert(Demands {
        is_bare: false,
        wait_max_after_kill: WAIT_MAX,
        store_wait_max: WAIT_MAX,
        pace_min: 0.0,
        floors_aim: None,
        target: None,
    })
}

fn backlog(setup: &mut Setup) -> &mut Demands {
    burst(setup);
    (setup.load, setup.fetches_max) = (Load::Backlog, Some(3.0));
    sale(setup)
}
