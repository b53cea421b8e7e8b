//! `etg reconfigure`, on running and on stopped clusters.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Process, Sender, Traffic, World, count_traces, linger, span, wait_for};
use crate::hold::exception;

#[track_caller]
fn reconfigure(world: &World, flags: &str) -> String {
    let mut command = world.etg(&format!("reconfigure --store store {flags}"));
    String::from_utf8(command.succeeds().stdout()).unwrap()
}

fn kill_leader(world: &World) {
    let is_leader = |node: &&Value| node["state"] == "planning";
    let leader = wait_for("a leader", || {
        let status = world.json("status");
        status["nodes"].as_array()?.iter().find(is_leader)?["id"].as_u64()
    });
    world.assemblers()[leader as usize].kill();
}

/// Ends the traffic also if the test fails, which would otherwise wait for its thread for ever.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Makes the `changes` under traffic, and kills the leader during every second one. The traffic goes on until
/// `settle` returns, which is called with the number of each revision once that is adopted.
fn change_while_leaders_are_killed(flags: &str, changes: [&str; 4], settle: impl Fn(&World, u64)) {
    let (world, source) = (World::new(3), World::new(3));
    let mut up = world.up_live(&format!("--collectors 3 --assemblers 2 {flags}"));
    let (is_over, written) = (AtomicBool::new(false), AtomicU64::new(0));
    // A world cannot be shared, so the traffic's thread gets one whose streams are links to ours.
    for stream in 0..3 {
        std::fs::remove_file(source.stream(stream)).unwrap();
        std::os::unix::fs::symlink(world.stream(stream), source.stream(stream)).unwrap();
    }
    thread::scope(|scope| {
        let (is_over, written, _stop) = (&is_over, &written, StopOnDrop(&is_over));
        scope.spawn(move || {
            while !is_over.load(Relaxed) {
                let from = written.load(Relaxed);
                Traffic::SMALL.append(&source, from..from + 40);
                written.store(from + 40, Relaxed);
                thread::sleep(Duration::from_millis(20));
            }
        });
        for (revision, flags) in (1..).zip(changes) {
            let mut command = world.etg(&format!("reconfigure --store store {flags}"));
            if revision % 2 == 0 {
                kill_leader(&world);
            }
            command.succeeds();
            let adopted = format!("revision {revision} applies from window");
            up.runs_until(&adopted, || reconfigure(&world, flags).contains(&adopted));
            settle(&world, revision);
        }
    });
    assert!(count_traces(&world.finish(&mut up)) > 0);
    assert_eq!(world.etg("cat --store store --late").succeeds().stdout(), b"");
    world.etg("verify --streams streams --store store").succeeds();
}

#[test]
fn under_traffic_and_with_leaders_killed_every_trace_comes_out_once_and_whole() {
    let changes = ["--reach 400", "--reach 100", "--reach 250", "--reach 100"];
    change_while_leaders_are_killed("--reach 100", changes, |world, revision| {
        if revision == 4 {
            world.await_status("the old reach to pass", |status| status["reach"] == "100 lines");
        }
    });
}

/// Only a store with a lookback has late records, in which a span that missed its trace would show.
#[test]
fn under_traffic_and_with_leaders_killed_changes_of_the_lookback_split_no_trace() {
    let changes = ["--lookback 0", "--lookback 1h", "--lookback 1m", "--lookback 4s"];
    change_while_leaders_are_killed("--reach-time 2s --lookback 10s", changes, |world, _| {
        let before = count_traces(&world.cat());
        wait_for("more traces", || (count_traces(&world.cat()) > before).then_some(()));
    });
}

#[test]
fn a_trace_in_flight_keeps_the_old_reach_and_a_later_one_gets_the_new() {
    let world = World::new(1);
    let mut up = world.up_live("--collectors 1 --reach 50");
    let (error, rest) = (span("a", 1, "pay", "error=1"), span("a", 2, "web", ""));
    world.append(0, &error);
    let said = reconfigure(&world, "--reach 5");
    assert!(said.contains("windows keep --reach 50"), "{said}");
    world.pad_streams(40);
    linger(2);
    world.append(0, &rest);
    world.pad_streams(200);
    assert_eq!(world.await_traces(&mut up, 1), (error + &rest + "\n").as_bytes());

    world.await_status("the old reach to pass", |status| status["reach"] == "5 lines");
    world.append(0, span("b", 1, "pay", "error=1"));
    world.pad_streams(5);
    world.await_traces(&mut up, 2);
}

#[test]
fn a_rule_applies_to_the_spans_that_enter_after_the_change() {
    let world = World::new(1);
    let mut up =
        world.up_live("--collectors 2 --reach-time 200ms --lookback 1h --error-rule old=1");
    let [a, b] = [("a", "old=1"), ("b", "new=1")].map(|(id, tags)| span(id, 1, "before", tags));
    world.append(0, b.clone() + &a);
    world.await_traces(&mut up, 1);
    reconfigure(&world, "--error-rule new=1");

    let [a_again, b_goes_on, c, d] = [("a", "new=1"), ("b", ""), ("c", "old=1"), ("d", "new=1")]
        .map(|(id, tags)| span(id, 2, "after", tags));
    world.append(0, a_again.clone() + &b_goes_on + &c + &d);
    world.await_traces(&mut up, 2);
    world.end_streams();
    up.succeeds();
    assert_eq!(world.cat(), format!("{a}\n{d}\n").as_bytes());
    let late = world.etg("cat --store store --format lines --late").succeeds().stdout();
    assert_eq!(late, format!("{a_again}\n").as_bytes());

    // Readers mark the errors of each trace by the rules of its own window.
    let json = world.etg("cat --store store --format otlp-json").succeeds().stdout();
    let json = String::from_utf8(json).unwrap();
    assert_eq!(json.lines().filter(|trace| trace.contains(r#""code":2"#)).count(), 2, "{json}");
    let mut verify = world.etg("verify --streams streams --store store");
    assert_eq!(verify.exits().code(), Some(4));
}

fn append_otlp_span(world: &World, span_id: &str, parent_id: &str, code: &str) {
    let span = json!({
        "traceId": "a".repeat(32), "spanId": span_id.repeat(16), "parentSpanId": parent_id.repeat(16),
        "name": "pay", "kind": 1, "startTimeUnixNano": "1", "endTimeUnixNano": "2",
        "attributes": [{"key": "code", "value": {"stringValue": code}}],
    });
    world.append(
        0,
        format!("{}\n", json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]})),
    );
}

/// A trace of two spans that is still held for its parent, after its rule and the lookback were removed.
fn hold_a_trace_beyond_its_rule_and_its_lookback() -> (World, Process) {
    let world = World::new(1);
    let flags =
        "--input otlp-json --reach-time 200ms --lookback 1s --hold 1h --error-rule code=500";
    let up = world.up_live(&format!("--collectors 1 {flags}"));
    // Its parent is missing, so it is held.
    append_otlp_span(&world, "2", "1", "500");
    linger(3);
    reconfigure(&world, "--no-error-rules --lookback 0");
    // A new span makes a window look at it again.
    append_otlp_span(&world, "3", "1", "200");
    linger(4);
    assert_eq!(world.cat(), b"");
    (world, up)
}

#[test]
fn a_held_trace_outlives_its_rule_and_its_lookback_and_is_whole_once_its_parent_comes() {
    let (world, mut up) = hold_a_trace_beyond_its_rule_and_its_lookback();
    append_otlp_span(&world, "1", "", "200");
    let output = world.await_traces(&mut up, 1);
    let lines = output.iter().filter(|&&byte| byte == b'\n').count();
    assert_eq!(lines, 4, "three spans and an empty line");
    let said = world.etg("cat --store store").succeeds().stderr();
    assert!(!said.contains("possibly incomplete"), "{said}");
    world.end_streams();
    up.succeeds();
    assert_eq!(world.cat(), output);
}

#[test]
fn a_held_trace_outlives_its_rule_and_its_lookback_and_a_shorter_hold_releases_it_at_once() {
    let (world, mut up) = hold_a_trace_beyond_its_rule_and_its_lookback();
    // Its parent is still missing.
    append_otlp_span(&world, "4", "1", "200");
    linger(2);
    reconfigure(&world, "--hold 0s");
    let output = world.await_traces(&mut up, 1);
    assert_eq!(
        output.iter().filter(|&&byte| byte == b'\n').count(),
        4,
        "three spans and an empty line"
    );
    assert!(world.etg("cat --store store").succeeds().stderr().contains("possibly incomplete"));
    world.end_streams();
    up.succeeds();
    assert_eq!(world.cat(), output);
}

#[test]
fn a_trace_that_begins_once_the_reach_is_shortened_is_not_marked_for_that() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, "--run-dir run --reach-time 50s");
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    for (traces, seconds) in [(1, 3), (2, 1)] {
        reconfigure(&world, "--reach-time 50s");
        reconfigure(&world, &format!("--reach-time {seconds}s"));
        assert!(sender.send_unless_too_large(&[exception(traces)]));
        let status = world.await_status("the trace", |it| it["counts"]["traces"] == traces as u64);
        assert_eq!(status["counts"]["reasons"]["reach_shortened"], 0, "{status}");
    }
}

#[test]
fn a_stopped_cluster_gets_the_change_at_its_next_start_whatever_earlier_flags_it_is_given() {
    let world = World::new(1);
    world.etg("init --streams streams --store store --reach 5").succeeds();
    let refusal = world.up("--reach 9").fails();
    assert!(refusal.contains("--reach 5") && refusal.contains("etg reconfigure"), "{refusal}");
    assert!(world.up("--reach 5 --error-rule a=b").fails().contains("etg reconfigure"));

    assert!(reconfigure(&world, "--reach 9 --error-rule a=b").contains("at the next start"));
    let trace = [span("a", 1, "pay", "a=b"), span("a", 2, "web", "")];
    world.append(0, trace.join(&"\n".repeat(8)));
    world.end_streams();
    let log = world.up("--collectors 1 --reach 5").succeeds().stderr();
    assert!(log.contains("reconfigured") && log.contains("--reach 9 --error-rule 'a=b'"), "{log}");
    assert_eq!(world.cat(), (trace.concat() + "\n").as_bytes());

    let log = world.up("--collectors 1 --reach 9 --error-rule a=b").succeeds().stderr();
    assert!(!log.contains("reconfigured"), "{log}");
    assert!(world.up("--reach 7").fails().contains("now has --reach 9"));
    assert!(world.etg("reconfigure --store store --reach 7").fails().contains("have ended"));
}

#[test]
fn what_cannot_be_done_safely_is_refused_and_leaves_no_trace() {
    let world = World::new(1);
    world.etg("init --streams streams --store store --reach-time 2s").succeeds();
    for (flags, reason) in
        [("--reach 100", "between lines and time"), ("--reach-time 1m", "shorter than the reach")]
    {
        let refusal = world.etg(&format!("reconfigure --store store {flags}")).fails();
        assert!(refusal.contains(reason), "{flags}: {refusal}");
    }
    assert!(reconfigure(&world, "--reach-time 2s").contains("nothing changes"));
    assert!(!world.path("store/settings").exists());
}

#[test]
fn what_is_taken_out_of_the_file_is_taken_out_of_the_store() {
    let world = World::new(0);
    let with_file = |settings: &str, command: &str| {
        let file = format!("store = 'store'\nrequest-log = true\n{settings}");
        std::fs::write(world.path("etg.toml"), file).unwrap();
        world.etg(&format!("--config etg.toml {command}"))
    };
    let first = "error-rule = ['http.status_code>=500']\nsilent-peer = ['bank']\nhold = '5s'";
    with_file(first, "init").succeeds();
    for second in ["error-rule = []\nsilent-peer = []", ""] {
        with_file(second, "reconfigure").succeeds();
        let log = with_file(second, "init").succeeds().stderr();
        assert!(!log.contains("was reconfigured"), "{log}");
        with_file(first, "reconfigure").succeeds();
    }
}

#[test]
fn declarations_about_the_senders_are_made_changed_and_taken_back() {
    let world = World::new(0);
    let init = |flags: &str| {
        world.etg(&format!("init --store store --request-log {flags}")).succeeds();
        let settings = reconfigure(&world, "");
        settings.lines().next().unwrap().split_once("--hold 1m").unwrap().1.to_owned()
    };
    assert_eq!(init("--sender-retry 3s"), " --sender-retry 3s");
    assert_eq!(init("--balanced --failover 10s"), " --balanced --failover 10s");
    reconfigure(&world, "--sender-patience 5m --failover off");
    assert_eq!(init("--failover 10s"), " --balanced --sender-patience 5m");
    assert_eq!(init("--balanced --failover 10s"), " --balanced --sender-patience 5m");
    assert_eq!(init(""), " --balanced --sender-patience 5m");
    reconfigure(&world, "--balanced=false --sender-patience 1h");
    assert_eq!(init(""), "");
}

#[test]
fn a_start_with_a_new_declaration_takes_back_those_that_it_turns_off() {
    let world = World::new(0);
    for flags in ["", "--failover 10s --balanced", "--failover off --sender-patience 2h"] {
        world.etg(&format!("init --store store --request-log {flags}")).succeeds();
    }
    let said = String::from_utf8(world.etg("reconfigure --store store").succeeds().stdout());
    assert!(said.unwrap().contains(" --balanced --sender-patience 2h"));
}

/// Receivers that are cut off from the store together with the leader would go on masking values by the old rules.
#[test]
fn new_error_rules_for_a_log_that_is_kept_apart_are_promised_only_by_an_assembler() {
    let world = World::new(0);
    world.etg("init --store store --streams log --request-log").succeeds();
    assert!(reconfigure(&world, "--hold 5s").contains("applies at the next start"));
    let refusal = world.etg("reconfigure --store store --error-rule outcome=declined").fails();
    assert!(refusal.contains("is stored, but no assembler has confirmed it"), "{refusal}");
}

/// `M` means months. Under such a reach, cuts are kept only hours apart.
#[test]
fn a_mistyped_reach_does_not_keep_its_correction_from_applying() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, "--reach-time 300ms --hold 0s");
    sender.send(&[exception(1)]);
    reconfigure(&world, "--reach-time 600M --lookback 600M");
    for trace in 2..=4 {
        sender.send(&[exception(trace)]);
        linger(1);
    }
    reconfigure(&world, "--reach-time 300ms --lookback 5m");
    up.runs_until("all traces", || crate::hold::cat(&world, "").0.len() == 4);
}
