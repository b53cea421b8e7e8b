//! The benchmark's fault scenarios, small: real processes, signals and cuts, on light traffic.
//!
//! These assert answers, completion, memory and the log. What depends on the machine's speed is for
//! `etg-lab bench faults` to judge.

use std::io::Write;
use std::thread;

use clap::Parser;
use etg_lab::Cli;
use serde_json::Value;

const SMALL: &str = "--json --seed 1 --streams 2 --collectors 6 --rate 20000 --reach 2000";
const MATTERS_OF_SPEED: [&str; 3] = ["wait over", "share check", "rereading check"];

/// They mostly sleep, so they run side by side.
fn survive(scenarios: &[&str]) {
    thread::scope(|scope| {
        for scenario in scenarios {
            scope.spawn(move || run(scenario));
        }
    });
}

fn run(scenario: &str) {
    let bench = ["etg-lab", "--etg", env!("CARGO_BIN_EXE_etg"), "bench", scenario];
    let words = bench.into_iter().chain(SMALL.split(' ')).chain(["--", "--assemblers", "3"]);
    let mut output = Vec::new();
    let result = Cli::parse_from(words).run(&mut output);
    let figures: Value =
        serde_json::from_slice(&output).unwrap_or_else(|_| panic!("{scenario}: {result:?}"));
    if let Some(reason) = figures["skipped"].as_str() {
        // Not `eprintln!`, which the harness would hide.
        let notice = format!("SKIPPED {scenario}, as {reason}\n");
        return std::io::stderr().write_all(notice.as_bytes()).unwrap();
    }
    assert!(figures["right"] == true && figures["traces"].as_u64() > Some(0), "{figures:#}");
    for failure in figures["failures"].as_array().unwrap() {
        let is_speed = |matter: &&str| failure.as_str().unwrap().starts_with(matter);
        assert!(MATTERS_OF_SPEED.iter().any(is_speed), "{figures:#}");
    }
}

#[test]
fn a_collector_fails() {
    survive(&["collector-killed", "collector-rerun", "collector-paused", "collector-slowed"]);
}

#[test]
fn an_assembler_fails() {
    survive(&["assembler-killed", "assembler-rerun", "assembler-paused", "assembler-slowed"]);
}

#[test]
fn the_planner_fails() {
    survive(&["planner-killed", "planner-rerun", "planner-paused", "planner-slowed"]);
}

#[test]
fn a_collector_is_cut_off() {
    survive(&["collector-cut", "collector-deaf", "collector-mute", "collector-half-cut"]);
}

#[test]
fn an_assembler_is_cut_off() {
    survive(&["assembler-cut", "assembler-half-cut", "assembler-blind"]);
}

#[test]
fn the_planner_is_cut_off() {
    survive(&["planner-cut", "planner-deaf", "planner-mute", "planner-half-cut", "planner-blind"]);
}

#[test]
fn a_collector_fails_in_a_burst() {
    survive(&["burst-killed", "burst-paused"]);
}

#[test]
fn many_nodes_fail() {
    survive(&["stream-killed", "stream-paused", "half-killed", "half-paused", "all-paused"]);
}

#[test]
fn all_nodes_are_restarted() {
    survive(&["all-killed", "rolling-restart"]);
}

#[test]
fn streams_and_store_fail() {
    survive(&["stream-stalled", "stream-away", "store-away", "store-full", "store-slow"]);
}

/// The long reach keeps the traces whole even if a busy machine holds the senders up.
#[test]
fn a_burst_on_a_bucket_with_a_long_tail_reaches_the_store_the_backend_and_the_page() {
    let bench = ["etg-lab", "--etg", env!("CARGO_BIN_EXE_etg"), "bench", "target-burst"];
    let flags = "--json --seed 1 --rate 60000 --seconds 5 --kill collector-1 -- --reach-time 15s";
    let mut output = Vec::new();
    let result = Cli::parse_from(bench.into_iter().chain(flags.split(' '))).run(&mut output);
    let run: Value = serde_json::from_slice(&output).unwrap_or_else(|_| panic!("{result:?}"));
    for (nth, place) in ["store", "backend", "page"].into_iter().enumerate() {
        let arrivals = &run["arrivals"][nth];
        assert!(arrivals["place"] == place && arrivals["answer"] == "right", "{run:#}");
        assert!(arrivals["traces"].as_u64() > Some(10), "{run:#}");
    }
    assert!(run["sent"]["spans_in_full_batches"].as_u64() > Some(0), "{run:#}");
    for list in [&run["bill"]["requests"], &run["bill"]["flows"], &run["histograms"]] {
        assert!(list[0].is_object(), "{run:#}");
    }
}

/// Each machine is a thread with a loopback address of its own.
#[test]
fn the_records_of_three_machines_add_up_to_every_span_and_a_right_answer() {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let [a, b, c] = [2, 3, 4].map(|last| format!("127.{high}.{low}.{last}"));
    let run_on = |me: &str| {
        let flags = format!(
            "bench target-burst --json --seed 1 --rate 8000 --seconds 4 --me {me} \
             --nodes-on {a},{b},{c} --bucket-on {a},{b} --senders-on {a},{b} --readers-on {c} \
             -- --reach-time 15s"
        );
        let words =
            ["etg-lab", "--etg", env!("CARGO_BIN_EXE_etg")].into_iter().chain(flags.split(' '));
        let mut output = Vec::new();
        (Cli::parse_from(words).run(&mut output), output)
    };
    let (result, output) = thread::scope(|scope| {
        for me in [&a, &b] {
            scope.spawn(|| run_on(me).0.unwrap());
        }
        run_on(&c)
    });
    let run: Value = serde_json::from_slice(&output).unwrap_or_else(|_| panic!("{result:?}"));
    assert!(run["answer"] == "right" && run["sent"]["accepted_spans"] == 32_000, "{run:#}");
    assert!(run["arrivals"][1]["traces"].as_u64() > Some(100), "{run:#}");
    assert!(run["bill"]["flows"][0].is_object(), "{run:#}");
}
