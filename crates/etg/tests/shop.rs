//! A short run of the test shop: real OpenTelemetry SDKs, either through the Collector and Kafka or
//! straight to the receiver, with the output held against the shop's own record.

use std::time::Duration;

use etg_shop::run::{Args, measure};
use etg_shop::{Load, Protocol};

const FAILING_KINDS: [&str; 16] = [
    "background",
    "crash",
    "error-then-slow",
    "exception",
    "failing-job",
    "gateway-timeout",
    "grpc-timeout",
    "http-timeout",
    "job",
    "linked-consumer",
    "linked-job",
    "peer-error",
    "peer-timeout",
    "refused",
    "retry",
    "slow-then-error",
];

/// Without the hold, about three traces in four are whole at their first output. With it, only those
/// with a background thread can be partial, unless the machine is so busy that an SDK exports late.
#[test]
fn failing_traces_come_out_once_and_nearly_all_whole_and_late_records_hold_the_rest() {
    run_and_judge(None);
}

/// Left to themselves, the Python SDKs use gRPC and those of Node.js use HTTP. Both send to one port.
#[test]
fn the_same_holds_for_sdks_that_are_told_nothing_but_the_receivers_endpoint() {
    run_and_judge(Some(Protocol::Default));
}

fn run_and_judge(direct: Option<Protocol>) {
    // One round of the shop's 200 orders, with the slow requests cut from 50 s to 12 s.
    let (duration, slow_request) = (Duration::from_secs(10), Duration::from_secs(12));
    let args = Args {
        load: Load { duration, rate: 20, seed: 1, slow_request },
        capture: None,
        direct,
        otlp_endpoint: None,
        // The hold is short, as the traces of the process that crashes wait for all of it.
        etg_flags: vec!["--hold=20s".into(), "--silent-peer=localhost".into()],
    };
    let report = measure(&args, env!("CARGO_BIN_EXE_etg").as_ref()).unwrap();
    println!("{report}");

    assert_eq!(report.violations, [""; 0]);
    assert_eq!(report.spans_lost, 0);
    let total = report.total();
    assert!(total.whole * 100 >= total.traces() * 95);
    for kind in FAILING_KINDS {
        assert!(report.kinds.contains_key(kind), "no trace of the kind {kind} failed");
    }
}
