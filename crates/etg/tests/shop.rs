//! A short run of the test shop: real OpenTelemetry SDKs, the Collector and Kafka, with the output
//! held against the shop's own record.

use std::time::Duration;

use etg_shop::Load;
use etg_shop::run::{Args, measure};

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

/// `etg` does not hold unfinished traces yet, so this does not assert how many are whole at their
/// first output: about three in four. `journal/when-a-real-trace-is-over.md` has the figures.
#[test]
fn each_failing_trace_comes_out_once_and_late_records_hold_the_rest() {
    // One round of the shop's 200 orders, with the slow requests cut from 50 s to 12 s.
    let (duration, slow_request) = (Duration::from_secs(10), Duration::from_secs(12));
    let args = Args {
        load: Load { duration, rate: 20, seed: 1, slow_request },
        capture: None,
        otlp_endpoint: None,
        // Longer than the run on the slowest machine, so every span is within it.
        etg_flags: vec!["--lookback=10m".into()],
    };
    let report = measure(&args, env!("CARGO_BIN_EXE_etg").as_ref()).unwrap();
    println!("{report}");

    assert_eq!(report.violations, [""; 0]);
    assert_eq!(report.spans_lost, 0);
    for kind in FAILING_KINDS {
        assert!(report.kinds.contains_key(kind), "no trace of the kind {kind} failed");
    }
}
