//! Streams that are not in the format that the cluster was told to expect.
//!
//! Malformed lines stop nothing, so such a cluster runs smoothly and will never output a trace.
//! `etg status` has to say so, and to name the flag that was probably forgotten.

use crate::harness::{Traffic, World};

const FLAGS: &str = "--collectors 2 --reach 100";
const LINES_PER_STREAM: usize = 300;

/// A valid request with one failing span, which only `--input otlp-json` would understand.
const OTLP_JSON: &str = concat!(
    r#"{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"5b8efff798038103d269b633813fc60c","#,
    r#""spanId":"eee19b7ec3c1b174","name":"pay","status":{"code":2}}]}]}]}"#,
    "\n"
);

fn world_of_otlp_json() -> World {
    let world = World::new(2);
    (0..2).for_each(|stream| world.append(stream, OTLP_JSON.repeat(LINES_PER_STREAM)));
    world
}

#[track_caller]
fn assert_status_suggests_input_flag(world: &World) {
    let status = world.await_status("every line to be counted as malformed", |status| {
        status["counts"]["malformed"] == 2 * LINES_PER_STREAM
    });
    let verdict = &status["verdict"];
    assert!(verdict["condition"] != "flowing", "{verdict}");
    assert!(verdict["sentence"].as_str().unwrap().contains("--input"), "{verdict}");
    let text = world.status_text();
    assert!(!text.contains('✓') && text.contains("--input"), "{text}");
}

#[test]
fn status_gives_no_good_verdict_while_all_input_is_malformed() {
    let world = world_of_otlp_json();
    let _up = world.up_live(FLAGS);
    assert_status_suggests_input_flag(&world);
}

#[test]
fn status_gives_no_good_verdict_after_a_run_in_which_all_input_was_malformed() {
    let world = world_of_otlp_json();
    world.up(FLAGS).exits();
    assert_status_suggests_input_flag(&world);
}

#[test]
fn a_few_malformed_lines_among_spans_leave_the_verdict_good() {
    let world = World::new(2);
    world.append(0, OTLP_JSON.repeat(3));
    world.append(1, OTLP_JSON.repeat(3));
    Traffic::SMALL.append(&world, 0..1000);
    world.pad_streams(200);
    let mut up = world.up_live(FLAGS);
    world.await_all_traces(&mut up);
    world.await_status("a good verdict", |status| {
        status["counts"]["malformed"] == 6 && status["verdict"]["condition"] == "flowing"
    });
    assert!(world.status_text().contains('✓'));
}

#[test]
fn input_that_turns_malformed_spoils_the_verdict_until_spans_come_again() {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..1000);
    world.pad_streams(200);
    let mut up = world.up_live(FLAGS);
    world.await_all_traces(&mut up);
    world.await_status("all spans", |status| {
        let is_read = |stream: usize| status["streams"][stream]["position"] == 1200;
        (0..2).all(is_read)
            && status["counts"]["spans"] == 2000
            && status["verdict"]["condition"] == "flowing"
    });
    (0..2).for_each(|stream| world.append(stream, OTLP_JSON.repeat(LINES_PER_STREAM)));
    world.await_condition("malformed_input");
    Traffic::SMALL.append(&world, 2000..3000);
    world.await_status("another verdict", |it| it["verdict"]["condition"] != "malformed_input");
}

#[test]
fn a_check_fails_a_file_with_which_no_receiver_starts() {
    let world = World::new(0);
    for (receiver, is_right) in [
        ("", true),
        ("otlp-cert = 'none.crt'\notlp-key = 'none.key'", false),
        ("listen-otlp = '0.0.0.0:1'", false),
    ] {
        let nodes = "collectors = ['127.0.0.1:1']\nassemblers = ['127.0.0.1:2']";
        let file = format!("store = 'store'\nrequest-log = true\n{nodes}\n[receiver]\n{receiver}");
        std::fs::write(world.path("etg.toml"), file).unwrap();
        assert_eq!(world.etg("--config etg.toml check").exits().success(), is_right, "{receiver}");
    }
}

#[test]
fn span_files_beside_a_receiver_are_refused_as_they_would_never_be_read() {
    let (world, address) = (world_of_otlp_json(), etg_harness::free_address().unwrap());
    for command in [format!("up --follow --listen-otlp {address}"), "init --request-log".into()] {
        let refusal = world.etg(&format!("{command} --streams streams --store store")).fails();
        assert!(refusal.contains("would never be read"), "{refusal}");
    }
    assert_eq!(std::fs::read_dir(world.path("streams")).unwrap().count(), 2, "a log was made");
    assert!(!world.path("store").exists());
}

#[test]
fn new_policies_for_a_reach_in_lines_say_that_they_judge_the_backlog_too() {
    for (reach, is_said) in [("--reach 100", true), ("--reach-time 1s", false)] {
        let world = world_of_otlp_json();
        world
            .etg(&format!("init --streams streams --store store --input otlp-json {reach}"))
            .succeeds();
        let log = world.etg("reconfigure --store store --keep-percent 1").succeeds().stderr();
        assert_eq!(log.contains("also judge the traces"), is_said, "{log}");
    }
}
