//! Runs of lost plans whose windows cannot be planned anew, because retention has kept none before them or the streams have
//! lost something. What the streams still have of them is listed again.

use std::fs;
use std::path::{Path, PathBuf};

use etg_otlp::proto::trace::v1::Span;
use etg_otlp::proto::trace::v1::span::SpanKind;
use serde_json::Value;

use crate::gaps::{LONG, accept_gap, flip_a_bit, segment, send_and_await, stop};
use crate::harness::{Process, Sender, World, span as line, wait_for};
use crate::hold::{callee, cat, exception, failed, span, timeout};

fn window_of(object: &Path) -> u64 {
    object.file_name().unwrap().to_str().unwrap()[..10].parse().unwrap()
}

pub fn newest_plan(world: &World) -> Value {
    read_plan(&world.stored("plan").pop().unwrap())
}

pub fn read_plan(path: &Path) -> Value {
    let plan = zstd::decode_all(fs::File::open(path).unwrap()).unwrap();
    serde_json::from_slice(plan.split(|&byte| byte == b'\n').next().unwrap()).unwrap()
}

/// Retention may have deleted some of the `plans`.
pub fn lose(plans: &[PathBuf]) {
    plans.iter().filter(|it| it.exists()).for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
}

/// Sends traces from 1000 on until retention has deleted a window. It deletes no more afterwards.
fn up_after_retention(world: &World, sender: &Sender, flags: &str) -> Process {
    let (mut up, mut trace) = (world.up_receiving(sender, &format!("{flags} --retain 1s")), 1000);
    up.runs_until("retention", || {
        trace += 1;
        sender.send(&[exception(trace)]);
        world.await_status("a trace", |status| status["counts"]["traces"] == trace as u64 - 1000);
        world.path("store/low-watermarks/0000000000").exists()
    });
    stop(world, up);
    world.up_receiving(sender, flags)
}

fn below_1000(traces: Vec<String>) -> Vec<String> {
    traces.into_iter().filter(|it| it.find(':') < Some(4)).collect()
}

#[test]
fn only_the_lost_segment_of_a_lost_plan_is_given_up() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    (2..=4).for_each(|number| sender.send(&[span(7, number, 1, SpanKind::Internal)]));
    (1..=3).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    let plans = world.stored("plan");
    (4..=6).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    stop(&world, up);
    lose(&plans);
    fs::remove_file(segment(&world, 1)).unwrap();
    assert!(accept_gap(&world, "").contains("also gives up those spans"));
    assert!(accept_gap(&world, "").starts_with("nothing that is needed"));

    let mut up = world.up_receiving(&sender, LONG);
    sender.send(&[exception(7)]);
    let mut traces = send_and_await(&world, &mut up, &sender, 8);
    traces.sort();
    assert_eq!(traces, ["1:1", "2:1", "3:1", "4:1", "5:1", "6:1", "7:1,2,4", "8:1"]);
    assert!(cat(&world, "").1.contains("07 is possibly incomplete"));
}

/// Requests that come together share a segment, and their errors are too many for one plan. Each has a span of trace 7.
#[test]
fn a_segment_that_a_lost_plan_shares_with_a_later_one_is_not_given_up() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, &format!("{LONG} --assembler-memory 64MiB"));
    send_and_await(&world, &mut up, &sender, 1);
    let mut requests = 0;
    let last_lost = wait_for("a plan that ends within a segment", || {
        std::thread::scope(|scope| {
            for number in requests..requests + 8 {
                let errors = (1..=1_000)
                    .map(|id| span(1000 + u128::from(number), id, 0, SpanKind::Internal));
                let spans = errors.map(failed).chain([span(7, number + 2, 1, SpanKind::Internal)]);
                let (sender, spans) = (&sender, Vec::from_iter(spans));
                scope.spawn(move || sender.send(&spans));
            }
        });
        requests += 8;
        world.await_status("their traces", |status| status["counts"]["traces"] == 1 + requests);
        let is_within = |it: &PathBuf| read_plan(it)["streams"][0]["indexed"]["skip_bytes"] != 0;
        world.stored("plan").iter().position(is_within)
    });
    (2..=4).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    stop(&world, up);
    // The last of these is restored from the copy in the next.
    let plans = world.stored("plan");
    lose(&plans[..=last_lost + 1]);
    let said = accept_gap(&world, "");
    assert!(!said.contains("also gives up"), "spans that the log has are given up: {said}");
    assert!(said.contains(&format!("windows 0 to {last_lost} are lost")), "{said}");
    assert!(accept_gap(&world, "").starts_with("nothing that is needed"));

    let mut up = world.up_receiving(&sender, LONG);
    sender.send(&[exception(7)]);
    send_and_await(&world, &mut up, &sender, 8);
    let traces = send_and_await(&world, &mut up, &sender, 9);
    let spans = Vec::from_iter((1..requests + 2).map(|id| id.to_string())).join(",");
    assert!(traces.contains(&format!("7:{spans}")), "{:?}", below_1000(traces));
    assert_eq!(traces.len() as u64, 7 + requests);
    assert!(cat(&world, "--late").0.is_empty() && !cat(&world, "").1.contains("incomplete"));
}

/// The saved postings name the blocks of the lost plans, one in each of several windows.
#[test]
fn spans_whose_postings_were_saved_are_found_in_the_new_blocks() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    for trace in 1..=3 {
        sender.send(&[span(7, trace as u64 + 1, 1, SpanKind::Internal)]);
        send_and_await(&world, &mut up, &sender, trace);
    }
    let plans = world.stored("plan");
    (4..=6).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    let last = window_of(plans.last().unwrap());
    up.runs_until("the table to be saved", || {
        sender.send(&[span(99, 1, 0, SpanKind::Server)]);
        newest_plan(&world)["table"]["finished"]["saved_below"].as_u64() > Some(last)
    });
    stop(&world, up);
    lose(&plans);
    accept_gap(&world, "");
    let tables = fs::read_dir(world.path("store/tables")).into_iter().flatten();
    let files = tables.flat_map(|it| fs::read_dir(it.unwrap().path()).unwrap());
    let mut names = files.map(|it| it.unwrap().file_name().into_string().unwrap());
    assert!(!names.any(|it| it.ends_with(".checkpoint")), "a table still names the old blocks");

    let mut up = world.up_receiving(&sender, LONG);
    sender.send(&[exception(7)]);
    send_and_await(&world, &mut up, &sender, 8);
    let traces = send_and_await(&world, &mut up, &sender, 9);
    assert!(traces.contains(&"7:1,2,3,4".into()), "{traces:?}");
}

/// The parts' headers are intact, so the counts show no loss. Here the windows can be planned anew, and must be.
#[test]
fn traces_that_are_damaged_in_the_parts_of_lost_plans_are_output_again() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 1);
    let earlier = [world.stored("plan"), world.stored("part")].concat();
    (2..=3).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    let mut parts = world.stored("part");
    send_and_await(&world, &mut up, &sender, 4);
    let mut plans = world.stored("plan");
    (5..=7).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    stop(&world, up);
    [&mut plans, &mut parts].into_iter().for_each(|all| all.retain(|it| !earlier.contains(it)));
    lose(&plans);
    parts.iter().for_each(|part| flip_a_bit(part, |_| 12));
    let said = accept_gap(&world, "");
    assert!(said.contains("aside"), "traces that the log has are given up: {said}");

    let mut up = world.up_receiving(&sender, LONG);
    let mut traces = send_and_await(&world, &mut up, &sender, 8);
    traces.sort();
    assert_eq!(traces, Vec::from_iter((1..=8).map(|trace| format!("{trace}:1"))));
}

/// Trace 1 is output in a window whose part is lost with its plan. Trace 9 is held, and trace 7 has not failed yet.
fn lose_a_part_too(is_table_lost: bool, is_interrupted: bool) -> Vec<String> {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = up_after_retention(&world, &sender, LONG);
    sender.send(&[timeout(9, "seats").as_slice(), &[span(7, 2, 1, SpanKind::Internal)]].concat());
    send_and_await(&world, &mut up, &sender, 2000);
    let first = window_of(&world.stored("part").pop().unwrap()) + 1;
    send_and_await(&world, &mut up, &sender, 1);
    let parts = first..=window_of(&world.stored("part").pop().unwrap());
    (2001..=2002).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    let plans = world.stored("plan");
    (2003..=2004).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    up.runs_until("the table to be saved", || {
        sender.send(&[span(99, 1, 0, SpanKind::Server)]);
        newest_plan(&world)["table"]["finished"]["saved_below"].as_u64() > Some(*parts.end())
    });
    // With a receiver that stays, no trace deserves a mark, however long the commands take.
    let other = Sender::new();
    let _receiver =
        world.etg(&format!("receiver --store store --id 1 --listen-otlp {}", other.address));
    other.send(&[span(98, 1, 0, SpanKind::Server)]);
    up.signal(etg_harness::Signal::TERM);
    up.exits();
    lose(&plans);
    // Without the saved tables, only their names show that there were such parts.
    let objects = [world.stored("part"), world.stored("page")].concat();
    for object in objects.iter().filter(|it| parts.contains(&window_of(it))) {
        match is_table_lost && object.extension().unwrap() == "part" {
            true => fs::write(object, "").unwrap(),
            false => fs::remove_file(object).unwrap(),
        }
    }
    if is_table_lost {
        fs::remove_dir_all(world.path("store/tables")).unwrap();
    }
    if is_interrupted {
        // The command gets as far as the first placeholder.
        let obstacles =
            objects.iter().filter(|it| !it.exists() && it.extension().unwrap() == "part");
        let obstacles = Vec::from_iter(obstacles);
        obstacles.iter().for_each(|it| fs::create_dir(it).unwrap());
        world.etg("accept-gap --store store").fails();
        assert!(world.path("store/gaps/000000").exists());
        obstacles.iter().for_each(|it| fs::remove_dir(it).unwrap());
    }
    let said = accept_gap(&world, "");
    assert!(!said.contains("also gives up"), "spans that the log has are given up: {said}");
    assert!(accept_gap(&world, "").starts_with("nothing that is needed"));

    let mut up = world.up_receiving(&sender, LONG);
    sender.send(&[callee(9), exception(7), failed(span(1, 2, 1, SpanKind::Internal))]);
    send_and_await(&world, &mut up, &sender, 2005);
    let mut traces = below_1000(send_and_await(&world, &mut up, &sender, 2006));
    let warnings = cat(&world, "").1;
    assert!(!warnings.contains("incomplete"), "{warnings}");
    traces.sort();
    traces
}

#[test]
fn a_trace_of_a_lost_part_does_not_come_again_and_no_other_is_lost() {
    assert_eq!(lose_a_part_too(false, false), ["7:1,2", "9:1,2,3"]);
}

#[test]
fn nor_is_one_if_the_command_is_interrupted_and_run_again() {
    assert_eq!(lose_a_part_too(false, true), ["7:1,2", "9:1,2,3"]);
}

/// Nothing then says whether the lost parts have output trace 9 too.
#[test]
fn no_trace_comes_again_if_the_saved_tables_are_lost_too() {
    assert_eq!(lose_a_part_too(true, false), ["7:1,2"]);
}

/// The new block has the line that was output with trace a, one that is late, and the error of trace b.
#[test]
fn lines_that_are_listed_again_are_not_output_twice_and_a_late_one_is() {
    let (world, flags) = (World::new(1), "--collectors 1 --assemblers 1 --lookback 1h");
    let mut up = world.up_live(&format!("{flags} --reach-time 300ms --retain 1s"));
    let mut traces = 0_u64;
    let mut output = |id: &str| {
        traces += 1;
        world.append(0, line(&format!("{id}{traces:04}"), 1, "op", "error=1"));
        world.await_status("a trace", |status| status["counts"]["traces"] == traces);
        format!("{id}{traces:04}")
    };
    up.runs_until("retention", || {
        output("c");
        world.path("store/low-watermarks/0000000000").exists()
    });
    world.kill_everything();
    let mut up = world.up_live(&format!("{flags} --reach-time 300ms"));
    let a = output("a");
    // From now on no block is owned before the stream ends.
    world.etg("reconfigure --store store --reach-time 1h").succeeds();
    let mut add_a_window = |text: &str| {
        let bytes = world.streams_bytes() + text.len() as u64;
        world.append(0, text);
        up.runs_until("a plan", || newest_plan(&world)["streams"][0]["indexed"]["offset"] == bytes);
        world.await_status("all parts", |status| status["counts"]["windows_open"] == 0);
    };
    while newest_plan(&world)["revision"].is_null() {
        add_a_window("\n");
    }
    let (late, b) = (line(&a, 2, "op", "late=1"), line("b", 1, "op", "error=1"));
    [&late, &b, "\n", "\n"].into_iter().for_each(&mut add_a_window);
    let plans = world.stored("plan");
    ["\n"; 4].into_iter().for_each(&mut add_a_window);
    world.kill_everything();
    let before = world.cat();
    lose(&plans);
    let said = accept_gap(&world, "--streams streams");
    assert!(said.contains("listed again") && !said.contains("also gives up"), "{said}");

    let more = line("b", 2, "op", "n=2");
    world.append(0, &more);
    world.up(&format!("{flags} --reach-time 1h")).succeeds();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    assert_eq!(text(world.cat()), format!("{}{b}{more}\n", text(before)));
    let late_records = world.etg("cat --store store --format lines --late").succeeds().stdout();
    assert_eq!(text(late_records), late + "\n");
}

#[test]
fn a_held_trace_whose_error_a_short_log_has_dropped_is_not_lost_with_its_plan() {
    lose_the_plan_of_a_saved_row("");
}

#[test]
fn nor_is_that_held_trace_lost_in_a_store_with_policies() {
    lose_the_plan_of_a_saved_row("--keep-percent 1");
}

fn lose_the_plan_of_a_saved_row(policies: &str) {
    let (world, sender, flags) =
        (World::new(0), Sender::new(), format!("{LONG} --log-size 6MB {policies}"));
    let mut up = world.up_receiving(&sender, &flags);
    sender.send(&timeout(9, "seats"));
    let mut markers = 1000..;
    let mut send = |healthy_spans| {
        let healthy = |_| {
            let name = std::iter::repeat_with(fastrand::alphanumeric).take(1_000).collect();
            Span { name, ..span(fastrand::u128(1..), 1, 0, SpanKind::Server) }
        };
        sender.send(&Vec::from_iter((0..healthy_spans).map(healthy)));
        send_and_await(&world, &mut up, &sender, markers.next().unwrap());
    };
    send(400);
    send(400);
    let plans = world.stored("plan");
    while newest_plan(&world)["table"]["kept_millis"].is_null() {
        send(400);
    }
    wait_for("the log to be trimmed", || {
        send(10);
        (!segment(&world, 0).exists()).then_some(())
    });
    stop(&world, up);
    lose(&plans);
    accept_gap(&world, "");

    let mut up = world.up_receiving(&sender, &flags);
    send_and_await(&world, &mut up, &sender, 2000);
    sender.send(&[callee(9)]);
    let traces = send_and_await(&world, &mut up, &sender, 2001);
    assert_eq!(below_1000(traces), ["9:1,2,3"], "the held trace is lost");
    assert!(cat(&world, "--late").0.is_empty());
}
