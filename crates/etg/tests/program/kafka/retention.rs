//! Records that Kafka deletes: those that are done with, and those that are still needed.

use std::fs;

use etg_core::Gap;
use etg_span::Format;
use etg_store::Store;
use etg_stream::StreamId;
use rdkafka::producer::Producer;

use super::{BY_LINES, PATIENCE, Site, put};
use crate::harness::{Traffic, count_traces, span};
use crate::hold;
use crate::listed_again::{lose, newest_plan, read_plan};
use crate::query::Query;

const BY_TIME: &str = "--reach-time 1s --lookback 0 --collectors 3";

fn possibly_incomplete(site: &Site) -> String {
    site.world.etg("cat --store store").succeeds().stderr()
}

#[test]
fn all_before_the_published_offsets_may_be_deleted() {
    let mut site = Site::new(2);
    Traffic::SMALL.append(&site.world, 0..30_000);
    site.send();
    let mut up = site.up_live(BY_LINES);
    up.runs_until("progress", || site.group("etg-needed").first().is_some_and(|at| at.0 > 20_000));
    site.world.kill_everything();
    site.delete_before(&Vec::from_iter(site.group("etg-needed").iter().map(|at| at.0)));
    assert!(site.etg("accept-gap").succeeds().stdout().starts_with(b"nothing that is needed"));

    Traffic::SMALL.append(&site.world, 30_000..40_000);
    site.send();
    site.finish(&mut site.up(BY_LINES));
    assert_eq!(possibly_incomplete(&site), "");
}

#[test]
fn what_a_topic_has_kept_is_still_verified() {
    let mut site = Site::new(1);
    let (first, second) = (span("a1", 1, "old", "error=1"), span("b2", 1, "old", ""));
    site.world.append(0, first + &second + &span("b2", 2, "kept", "error=1"));
    site.send();
    site.finish(&mut site.up(BY_TIME));
    site.delete_before(&[2]);
    let mut verify = site.etg("verify");
    assert_eq!(verify.exits().code(), Some(4), "{}", verify.stderr());
    assert!(String::from_utf8(verify.stdout()).unwrap().contains("2 traces could not be checked"));
}

#[test]
fn an_idle_partition_may_lose_all_its_records() {
    let mut site = Site::new(2);
    site.world.append(0, span("a1", 1, "old", "error=1"));
    site.send();
    let mut up = site.up_live(BY_TIME);
    up.runs_until("the record to be done with", || {
        site.world.append(1, span("f0", 1, "healthy", ""));
        site.send();
        site.group("etg-needed").first() == Some(&(1, 0))
    });
    site.world.kill_everything();
    site.delete_before(&[1]);
    site.world.append(0, span("b2", 1, "new", "error=1"));
    site.send();
    assert_eq!(count_traces(&site.finish(&mut site.up(BY_TIME))), 2);
}

#[test]
fn after_a_gap_work_goes_on_only_at_the_operators_word() {
    let mut site = Site::new(2);
    site.world.append(0, span("a1", 1, "before", "error=1"));
    site.send();
    let before = site.world.await_all_traces(&mut site.up_live(BY_TIME));
    site.world.kill_everything();

    site.world.append(0, span("b2", 1, "lost", "").repeat(3) + &span("b2", 2, "kept", ""));
    site.world.append(1, span("b2", 3, "failing", "error=1"));
    site.send();
    site.delete_before(&[4]);
    for _ in 0..2 {
        let complaint = site.up(BY_TIME).fails();
        assert!(complaint.contains("spans-0 has lost") && complaint.contains("offsets 1 to 3"));
        site.etg("accept-gap --dry-run").succeeds();
    }
    assert!(site.etg("accept-gap").succeeds().stdout().starts_with(b"partition 0 has lost"));

    let mut up = site.up_live(BY_TIME);
    let rest = span("b2", 2, "kept", "") + &span("b2", 3, "failing", "error=1") + "\n";
    assert_eq!(site.world.await_traces(&mut up, 2), [before, rest.into()].concat());
    assert!(
        possibly_incomplete(&site).contains("b2 is possibly incomplete")
            && !possibly_incomplete(&site).contains("trace a1")
    );

    // Once the gap lies beyond the reach, traces are proven again.
    let (mut traces, mut is_proven) = (2, false);
    while !is_proven {
        traces += 1;
        assert!(traces < 30, "traces stay possibly incomplete");
        site.world.append(0, span(&format!("c{traces}"), 1, "after", "error=1"));
        site.send();
        site.world.await_traces(&mut up, traces);
        is_proven = !possibly_incomplete(&site).contains(&format!("trace c{traces} "));
    }
}

#[test]
fn an_unfinished_window_whose_records_are_gone_halts_and_then_finishes() {
    let mut site = Site::new(2);
    site.world.append(0, span("a1", 1, "lost", ""));
    site.world.append(1, span("a1", 2, "kept", "error=1"));
    site.send();
    site.finish(&mut site.up(BY_TIME));
    // As if the cluster had died between its plan and its part.
    for object in [site.world.stored("part"), vec![site.world.path("store/end")]].concat() {
        fs::remove_file(object).unwrap();
    }
    site.delete_before(&[1]);
    let complaint = site.up(BY_TIME).fails();
    assert!(complaint.contains("spans-0 has lost") && complaint.contains("etg accept-gap"));
    site.etg("accept-gap").succeeds();
    site.up(BY_TIME).succeeds();
    assert_eq!(site.world.cat(), (span("a1", 2, "kept", "error=1") + "\n").as_bytes());
    assert!(possibly_incomplete(&site).contains("trace a1 is possibly incomplete"));
}

#[test]
fn the_first_traces_after_a_start_in_mid_stream_are_possibly_incomplete() {
    let mut site = Site::new(1);
    site.world.append(0, span("a1", 1, "skipped", "error=1") + &span("b2", 1, "skipped", ""));
    site.send();
    site.etg("init --input lines --start-at-end").succeeds();
    site.world.append(0, span("b2", 2, "read", "error=1"));
    site.send();
    site.etg("up --run-dir run --input lines --collectors 1 --stop-at-end").succeeds();
    assert_eq!(site.world.cat(), (span("b2", 2, "read", "error=1") + "\n").as_bytes());
    assert!(possibly_incomplete(&site).contains("trace b2 is possibly incomplete"));
}

#[test]
fn a_held_trace_whose_errors_are_lost_is_not_shown_as_arriving_for_ever() {
    let site = Site::new(1);
    let up = || {
        site.etg("up --run-dir run --stop-file stop --input otlp-proto --reach-time 1s --hold 1h --collectors 2")
    };
    hold::send(&site.world, 0, &hold::timeout(1, "seats"));
    let (records, producer) = (fs::read(site.world.stream(0)).unwrap(), site.producer(&[]));
    Format::OtlpProto.items(&records).for_each(|record| put(&producer, 0, record));
    producer.flush(PATIENCE).unwrap();
    let (_up, query) = (up(), Query::start(&site.world, ""));
    query.await_traces(1);
    site.world.kill_everything();

    site.delete_before(&[1]);
    site.etg("accept-gap").succeeds();
    let query = Query::start(&site.world, "");
    assert_eq!(query.search("").len(), 1);
    assert_eq!(site.world.json("show 1")["state"], "still_arriving");
    fs::write(site.world.path("stop"), "").unwrap();
    up().succeeds();
    assert_eq!(site.world.cat(), b"");
    query.await_traces(0);
    assert_eq!(query.search(""), [""; 0]);
    assert_eq!(site.world.etg("show 1 --store store").exits().code(), Some(4));
}

#[test]
fn show_searches_what_a_topic_has_kept() {
    let mut site = Site::new(1);
    site.world.append(0, span("a1", 1, "old", "error=1") + &span("b2", 1, "kept", ""));
    site.send();
    site.finish(&mut site.up(BY_TIME));
    site.delete_before(&[1]);
    let mut show = site.etg("show b2 --json");
    assert_eq!(show.exits().code(), Some(4), "{}", show.stderr());
    assert!(String::from_utf8(show.stdout()).unwrap().contains("have 1 span of it"));
}

/// Kafka has deleted the first record of the lost plans, and a later one was given up before. The block between the two has the
/// line that was output with trace a, and one that is late. Only its position shows the former to be a copy.
#[test]
fn lines_that_are_listed_again_between_two_gaps_are_not_output_twice() {
    let (mut site, flags) = (Site::new(1), "--collectors 1 --assemblers 1 --lookback 1h");
    site.world.append(0, span("f0", 1, "deleted", "") + &span("a1", 1, "op", "error=1"));
    site.send();
    let mut up = site.up_live(&format!("{flags} --reach-time 300ms"));
    let before = site.world.await_traces(&mut up, 1);
    // From now on no block is owned before the stream ends.
    site.world.etg("reconfigure --store store --reach-time 1h").succeeds();
    let (healthy, late) = (span("f0", 2, "op", ""), span("a1", 2, "op", "late=1"));
    let mut records = 2;
    let mut add_a_window = |site: &mut Site, text: &str| {
        site.world.append(0, text);
        site.send();
        records += 1;
        let is_planned = || newest_plan(&site.world)["streams"][0]["indexed"]["offset"] == records;
        up.runs_until("a plan", is_planned);
        site.world.await_status("all parts", |status| status["counts"]["windows_open"] == 0);
        records
    };
    while newest_plan(&site.world)["revision"].is_null() {
        add_a_window(&mut site, &healthy);
    }
    let [given_up, ..] =
        [&late, &healthy, &healthy, &healthy].map(|it| add_a_window(&mut site, it));
    let plans = site.world.stored("plan");
    (0..4).for_each(|_| _ = add_a_window(&mut site, &healthy));
    site.world.kill_everything();
    let lost = vec![(StreamId(0), given_up..given_up + 1)];
    let gap = Gap { lost, was_indexed: true, ..Gap::default() };
    let store = Store::in_folder(&site.world.path("store")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(store.accept_gap(&gap)).unwrap();
    lose(&plans);
    site.delete_before(&[1]);
    let said = String::from_utf8(site.etg("accept-gap").succeeds().stdout()).unwrap();
    assert!(said.contains("listed again"), "{said}");

    fs::write(site.world.path("stop"), "").unwrap();
    site.up(&format!("{flags} --reach-time 1h")).succeeds();
    assert_eq!(site.world.cat(), before);
    let late_records =
        site.world.etg("cat --store store --format lines --late").succeeds().stdout();
    assert_eq!(String::from_utf8(late_records).unwrap(), late + "\n");
}

/// As above, but the lost plans end within a record that has too many errors for one plan. The second gap is the record
/// before it, and that one too if it `is_given_up`.
fn list_again_up_to_a_shared_record(is_given_up: bool) {
    const ERRORS: usize = 9_000;
    let flags = "--collectors 1 --assemblers 1 --assembler-memory 64MiB --lookback 1h";
    let mut site = Site::new(1);
    site.world.append(0, span("f0", 1, "deleted", "") + &span("a1", 1, "op", "error=1"));
    site.send();
    let mut up = site.up_live(&format!("{flags} --reach-time 300ms"));
    let before = site.world.await_traces(&mut up, 1);
    site.world.etg("reconfigure --store store --reach-time 1h").succeeds();
    let (healthy, late) = (span("f0", 2, "op", ""), span("a1", 2, "op", "late=1"));
    let errors =
        String::from_iter((0..ERRORS).map(|id| span(&format!("b{id}"), 1, "op", "error=1")));
    site.record_lines = ERRORS;
    let mut records = 2;
    let mut add_a_record = |site: &mut Site, text: &str| {
        site.world.append(0, text);
        site.send();
        records += 1;
        let is_planned = || newest_plan(&site.world)["streams"][0]["indexed"]["offset"] == records;
        up.runs_until("a plan", is_planned);
        site.world.await_status("all parts", |status| status["counts"]["windows_open"] == 0);
        records - 1
    };
    while newest_plan(&site.world)["revision"].is_null() {
        add_a_record(&mut site, &healthy);
    }
    let [_, earlier, shared] = [&late, &healthy, &errors].map(|it| add_a_record(&mut site, it));
    (0..4).for_each(|_| _ = add_a_record(&mut site, &healthy));
    site.world.kill_everything();
    let lost = vec![(StreamId(0), earlier..shared + u64::from(is_given_up))];
    let gap = Gap { lost, was_indexed: true, ..Gap::default() };
    let store = Store::in_folder(&site.world.path("store")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(store.accept_gap(&gap)).unwrap();
    let plans = site.world.stored("plan");
    let mut indexed = plans.iter().map(|it| read_plan(it)["streams"][0]["indexed"].clone());
    let last_lost = indexed.position(|it| it["skip_bytes"] != 0).expect("a plan ends in a record");
    // The last of these is restored from the copy in the next.
    lose(&plans[..=last_lost + 1]);
    site.delete_before(&[1]);
    let said = String::from_utf8(site.etg("accept-gap").succeeds().stdout()).unwrap();
    assert!(said.contains("listed again"), "{said}");

    fs::write(site.world.path("stop"), "").unwrap();
    site.up(&format!("{flags} --reach-time 1h")).succeeds();
    let output = site.world.cat();
    let added = str::from_utf8(output.strip_prefix(&before[..]).unwrap()).unwrap();
    let mut added = Vec::from_iter(added.split_terminator("\n\n"));
    let mut expected = Vec::from_iter(errors.lines().filter(|_| !is_given_up));
    added.sort_unstable();
    expected.sort_unstable();
    assert!(added == expected, "{} traces were added, for {}", added.len(), expected.len());
    let late_records =
        site.world.etg("cat --store store --format lines --late").succeeds().stdout();
    assert_eq!(String::from_utf8(late_records).unwrap(), late + "\n");
}

#[test]
fn no_line_is_output_twice_if_the_second_gap_has_a_shared_record() {
    list_again_up_to_a_shared_record(true);
}

#[test]
fn no_line_is_output_twice_if_a_shared_record_follows_the_second_gap() {
    list_again_up_to_a_shared_record(false);
}

/// A topic of 80,000 traces, each at one position of both partitions. Retention has left those from the offsets 1,000 and 30,000 on.
fn unevenly_trimmed(record_lines: usize) -> Site {
    let mut site = Site { record_lines, ..Site::new(2) };
    for stream in 0..2 {
        let tags = |number| if stream == 0 && number % 100 == 0 { "error=1" } else { "" };
        let line = |number| span(&format!("a{number}"), stream, "op", tags(number));
        site.world.append(stream, String::from_iter((0..80_000).map(line)));
    }
    site.send();
    site.delete_before(&[1_000, 30_000]);
    site
}

const TO_THE_END: &str =
    "up --run-dir run --input lines --reach 20000 --collectors 2 --stop-at-end";

#[test]
fn partitions_that_have_lost_different_amounts_keep_a_reach_in_lines() {
    let site = unevenly_trimmed(1);
    site.etg(TO_THE_END).succeeds();
    let (output, marks) =
        (String::from_utf8(site.world.cat()).unwrap(), possibly_incomplete(&site));
    for number in (1_000..80_000).step_by(100) {
        let spans = output.matches(&format!("a{number}|")).count();
        let is_marked = marks.contains(&format!("trace a{number} is possibly incomplete"));
        match number {
            ..30_000 => assert_eq!((spans, is_marked), (1, true), "trace {number}"),
            _ => assert_eq!(spans, 2, "trace {number}"),
        }
    }
    let verdict = String::from_utf8(site.etg("verify").succeeds().stdout()).unwrap();
    assert!(!verdict.contains("reach"), "{verdict}");
}

#[test]
fn the_work_halts_if_offsets_do_not_tell_how_many_lines_they_have_lost() {
    let log = unevenly_trimmed(2).etg(TO_THE_END).fails();
    assert!(log.contains("several lines") && log.contains("--reach-time"), "{log}");
}

#[test]
fn the_group_stays_before_an_error_whose_trace_is_held() {
    let site = Site::new(1);
    let mut up =
        site.etg("up --run-dir run --collectors 1 --reach-time 1s --hold 10m --lookback 20m");
    let (producer, [root, call]) = (site.producer(&[]), hold::timeout(1, "bank"));
    let send = |span| {
        site.world.truncate(0, 0);
        hold::send(&site.world, 0, &[span]);
        let file = fs::read(site.world.stream(0)).unwrap();
        put(&producer, 0, Format::OtlpProto.items(&file).next().unwrap());
        producer.flush(PATIENCE).unwrap();
    };
    up.runs_until("the group", || !site.group("etg").is_empty());
    send(call);
    for trace in 1..=5 {
        send(hold::exception(100 + trace as u128));
        up.runs_until("a later trace", || hold::cat(&site.world, "").0.len() == trace);
    }
    assert_eq!(site.group("etg"), [(0, 6)]);
    send(root);
    send(hold::callee(1));
    up.runs_until("the group to move on", || site.group("etg") == [(8, 0)]);
}

#[test]
fn an_uneven_past_that_is_all_deleted_shifts_no_partition() {
    start_after_an_uneven_past(0);
}

#[test]
fn partitions_with_an_uneven_past_and_uneven_retention_are_aligned_by_their_traces() {
    start_after_an_uneven_past(5_000);
}

/// The first partition has lost its first traces, and the second is behind. With a trimming of 150, a wrong reading finds most of the sample.
#[test]
fn so_are_partitions_of_which_neither_the_starts_nor_the_offsets_nor_the_ends_are_level() {
    for trimmed in [3_000, 150] {
        let mut site = Site::new(2);
        for (stream, past, lines) in [(0, 600, 12_000), (1, 1_900, 10_000)] {
            let tags = |number| if stream == 0 && number % 10 == 0 { "error=1" } else { "" };
            let line = |number| span(&format!("a{number}"), stream, "op", tags(number));
            site.world.append(stream, span("b", 1, "op", "").repeat(past));
            site.world.append(stream, String::from_iter((0..lines).map(line)));
        }
        site.send();
        site.delete_before(&[600 + trimmed, 1_900]);
        site.etg("up --run-dir run --input lines --reach 100 --collectors 2 --stop-at-end")
            .succeeds();
        let output = String::from_utf8(site.world.cat()).unwrap();
        for number in (trimmed..10_000).step_by(10) {
            assert_eq!(output.matches(&format!("a{number}|")).count(), 2, "trace {number}");
        }
        let status = site.world.json("status");
        assert_eq!(status["counts"]["traces"], (12_000 - trimmed) / 10, "{status}");
    }
}

/// Two partitions have lost pasts of different lengths, and the first also so many `trimmed` lines of those that are level.
fn start_after_an_uneven_past(trimmed: u32) {
    let mut site = Site { record_lines: 1, ..Site::new(2) };
    for (stream, past) in [(0, 600), (1, 900)] {
        let tags = |number| if stream == 0 && number % 200 == 0 { "error=1" } else { "" };
        let line = |number| span(&format!("a{number}"), stream, "op", tags(number));
        site.world.append(stream, span("b", 1, "op", "").repeat(past));
        site.world.append(stream, String::from_iter((0..200_000).map(line)));
    }
    site.send();
    site.delete_before(&[(600 + trimmed).into(), 900]);
    site.etg("up --run-dir run --input lines --reach 100 --collectors 2 --stop-at-end").succeeds();
    let output = String::from_utf8(site.world.cat()).unwrap();
    for number in (trimmed..200_000).step_by(200) {
        assert_eq!(output.matches(&format!("a{number}|")).count(), 2, "trace {number}");
    }
}

/// The lines of `stream` at these positions. Each trace has a span at the same position of either stream.
fn level_lines(stream: u64, positions: std::ops::Range<u32>) -> String {
    let tags = |number| if stream == 0 && number % 200 == 0 { "error=1" } else { "" };
    positions.map(|it| span(&format!("a{it}"), stream, "op", tags(it))).collect()
}

/// The producer of the second partition is behind when the store is made, and then catches up.
#[test]
fn a_start_at_the_ends_keeps_the_distance_between_the_partitions() {
    for trimmed in [[0, 0], [700, 200]] {
        let mut site = Site { record_lines: 1, ..Site::new(2) };
        let ends = [(0, 3_000), (1, 1_500)];
        ends.iter().for_each(|&(it, end)| site.world.append(it, level_lines(it, 0..end)));
        site.send();
        site.delete_before(&trimmed);
        site.etg("init --input lines --reach 100 --start-at-end").succeeds();
        ends.iter().for_each(|&(it, end)| site.world.append(it, level_lines(it, end..200_000)));
        site.send();
        site.etg("up --run-dir run --input lines --reach 100 --collectors 2 --stop-at-end")
            .succeeds();
        let output = String::from_utf8(site.world.cat()).unwrap();
        for number in (3_000..200_000).step_by(200) {
            assert_eq!(output.matches(&format!("a{number}|")).count(), 2, "trace {number}");
        }
    }
}

#[test]
fn it_is_refused_if_their_offsets_do_not_count_lines() {
    let mut site = Site { record_lines: 2, ..Site::new(2) };
    (0..2).for_each(|it| site.world.append(it, level_lines(it, 0..100)));
    site.send();
    let complaint = site.etg("init --input lines --reach 100 --start-at-end").fails();
    assert!(
        complaint.contains("several lines") && complaint.contains("--reach-time"),
        "{complaint}"
    );
}

/// Both have kept as many records, which suggests that their oldest ones are level.
#[test]
fn a_partition_that_is_behind_by_as_much_as_the_other_has_lost_is_aligned() {
    let mut site = Site { record_lines: 1, ..Site::new(2) };
    site.world.append(0, level_lines(0, 0..205_000));
    site.world.append(1, level_lines(1, 0..200_000));
    site.send();
    site.delete_before(&[5_000, 0]);
    site.etg("up --run-dir run --input lines --reach 100 --collectors 2 --stop-at-end").succeeds();
    let output = String::from_utf8(site.world.cat()).unwrap();
    for number in (5_000..200_000).step_by(200) {
        assert_eq!(output.matches(&format!("a{number}|")).count(), 2, "trace {number}");
    }
}
