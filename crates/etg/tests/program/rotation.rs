//! Files that rotate, new files, and patterns of files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use etg_harness::Signal;
use etg_reference::{Expected, Rules};

use crate::harness::{Process, Sender, World, count_traces, linger, padding, send, span, wait_for};

const IN_TIME: &str = "--collectors 2 --reach-time 300ms --lookback 1s";
const IN_LINES: &str = "--collectors 2 --reach 10";

fn file(world: &World, name: &str) -> PathBuf {
    world.path("streams").join(name)
}

fn append(world: &World, name: &str, text: impl AsRef<[u8]>) {
    let file = File::options().create(true).append(true).open(file(world, name));
    file.unwrap().write_all(text.as_ref()).unwrap();
}

fn failing(trace: u64) -> String {
    span(&format!("{trace:x}"), 1, "op", "error=1")
}

/// Renames `name` to `name.1`, and the older ones on.
fn shift(world: &World, name: &str) {
    let numbered = |number: u32| file(world, &format!("{name}.{number}"));
    for number in (1..200).rev().filter(|&it| numbered(it).exists()) {
        fs::rename(numbered(number), numbered(number + 1)).unwrap();
    }
    fs::rename(file(world, name), numbered(1)).unwrap();
}

fn copy_and_truncate(world: &World, name: &str, copy: &str) {
    fs::copy(file(world, name), file(world, copy)).unwrap();
    File::create(file(world, name)).unwrap();
}

/// The files that `etg positions` names.
fn needed(world: &World) -> BTreeSet<String> {
    let rows = world.etg("positions --store store --json").succeeds().stdout();
    let rows = serde_json::Deserializer::from_slice(&rows).into_iter::<serde_json::Value>();
    rows.map(|it| it.unwrap()["stream"].as_str().unwrap().into()).collect()
}

fn marked(world: &World) -> BTreeSet<String> {
    let marks = world.etg("cat --store store --format items").succeeds().stderr();
    let marks = marks.lines().filter_map(|it| it.split_once(" is possibly incomplete"));
    marks.map(|it| it.0.rsplit(' ').next().unwrap().into()).collect()
}

/// Checks that the output is the traces of these numbers, each with one line, and that nothing came late.
#[track_caller]
fn assert_has_once(world: &World, traces: impl Iterator<Item = u64>) {
    let lines = String::from_iter(traces.map(failing));
    let report =
        Expected::from_memory(&[lines], &Rules::default()).check(&world.cat()[..]).unwrap();
    assert!(report.is_right(), "{report}");
    assert_eq!(world.json("status")["counts"]["late_spans"], 0);
}

/// Each trace has a span in either stream, exactly a reach apart, so a position that is counted wrongly cuts it.
#[test]
fn with_a_reach_in_lines_positions_run_on_through_rotations_also_while_no_cluster_runs() {
    let (world, mut all) = (World::new(2), [String::new(), String::new()]);
    let mut write = |round: u64| {
        let id = format!("{:x}", round + 1);
        let texts =
            [span(&id, 1, "a", "error=1") + &padding(10), padding(10) + &span(&id, 2, "b", "")];
        for (stream, text) in texts.into_iter().enumerate() {
            // The last line of a rotated file needs no newline.
            append(
                &world,
                &format!("s0{stream}.log"),
                text.strip_suffix("\n").filter(|_| stream == 1).unwrap_or(&text),
            );
            all[stream] += &text;
        }
        shift(&world, "s01.log");
        File::create(file(&world, "s01.log")).unwrap();
    };
    let mut up = world.up_live(IN_LINES);
    (0..3).for_each(&mut write);
    world.await_traces(&mut up, 1);
    world.kill_everything();
    (3..6).for_each(&mut write);
    assert!(
        (1..=4).all(|it| needed(&world).contains(&format!("s01.log.{it}"))),
        "{:?}",
        needed(&world)
    );
    let mut up = world.up_live(IN_LINES);
    (6..9).for_each(&mut write);
    up.runs_until("an old file to be given up", || !needed(&world).contains("s01.log.9"));
    fs::remove_file(file(&world, "s01.log.9")).unwrap();
    (9..12).for_each(&mut write);
    world.end_streams();
    up.succeeds();
    let report = Expected::from_memory(&all, &Rules::default()).check(&world.cat()[..]).unwrap();
    assert!(report.is_right() && marked(&world).is_empty(), "{report}");
    assert_eq!(world.json("status")["streams"][1]["position"], 12 * 11);
}

#[test]
fn with_a_reach_in_lines_a_truncation_a_new_stream_and_a_rotated_file_that_grows_halt_the_work() {
    type Change = fn(&World);
    let changes: [(&str, Change); 3] = [
        ("s00.log.1", |world| copy_and_truncate(world, "s00.log", "s00.log.1")),
        ("s00-2.log", |world| append(world, "s00-2.log", failing(2))),
        ("s00.log.1", |world| {
            shift(world, "s00.log");
            append(world, "s00.log", failing(2) + &padding(20));
            wait_for("the new file's trace", || (count_traces(&world.cat()) == 2).then_some(()));
            append(world, "s00.log.1", failing(3));
        }),
    ];
    for (naming, change) in changes {
        let world = World::new(1);
        let mut up = world.up_live(IN_LINES);
        world.append(0, failing(1) + &padding(20));
        world.await_traces(&mut up, 1);
        change(&world);
        let halt = up.fails();
        assert!(halt.contains(naming) || halt.contains("has shrunk"), "{halt}");
        assert!(world.up(&format!("--follow {IN_LINES}")).fails().contains(naming));
    }
}

#[test]
fn an_empty_file_that_a_running_cluster_has_put_up_with_does_not_keep_it_from_resuming() {
    let world = World::new(1);
    let mut up = world.up_live(IN_LINES);
    append(&world, "s99.log", "");
    world.append(0, failing(1) + &padding(20));
    world.await_traces(&mut up, 1);
    world.kill_everything();
    world.finish(&mut world.up_live(IN_LINES));
}

#[test]
fn each_line_is_read_once_whatever_its_file_is_called_also_while_no_cluster_runs() {
    let world = World::new(2);
    append(&world, "s00.log.7", failing(99));
    let mut up = world.up_live(IN_TIME);
    world.append(0, failing(1));
    world.append(1, failing(2));
    world.await_traces(&mut up, 2);
    fs::rename(file(&world, "s00.log"), file(&world, "kept")).unwrap();
    append(&world, "s00.log", failing(3));
    append(&world, "new.log", failing(4));
    world.await_traces(&mut up, 4);
    append(&world, "kept", failing(5));
    world.await_traces(&mut up, 5);
    assert!(marked(&world).is_empty());
    world.kill_everything();
    for (trace, copy) in [(6, "s01.log.2"), (8, "s01.log.1")] {
        append(&world, "s01.log", failing(trace));
        copy_and_truncate(&world, "s01.log", copy);
        append(&world, "s00.log", failing(trace + 1));
        shift(&world, "s00.log");
    }
    append(&world, "s00.log", failing(10));
    append(&world, "s01.log", failing(11));
    append(&world, "s01.log.3.gz", failing(98));
    let named = needed(&world);
    assert!(
        ["s00.log.1", "s00.log.2", "s01.log.1", "s01.log.2"].iter().all(|it| named.contains(*it)),
        "{named:?}"
    );
    assert!(world.up(IN_TIME).fails().contains("--follow"));
    let mut up = world.up_live(IN_TIME);
    world.end_streams();
    append(&world, "new.log.done", "");
    up.succeeds();
    assert_has_once(&world, 1..=11);
    world.etg("verify --streams streams --store store").succeeds();
    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    world.etg("repair --streams streams --store store").succeeds();
    assert_has_once(&world, 1..=11);
}

/// The lookback is far longer than the reach.
#[test]
fn a_truncation_marks_the_traces_within_a_reach_of_it_and_no_others() {
    let world = World::new(2);
    let mut up = world.up_live("--collectors 2 --reach-time 2s");
    world.append(0, failing(1));
    world.await_traces(&mut up, 1);
    world.append(1, failing(2));
    copy_and_truncate(&world, "s00.log", "s00.log.1");
    world.append(1, failing(3));
    world.await_traces(&mut up, 3);
    linger(4);
    world.append(0, failing(4));
    world.await_traces(&mut up, 4);
    assert_eq!(marked(&world), ["2", "3"].map(String::from).into());
    let warnings = world.json("status")["warnings"].to_string();
    assert!(warnings.contains("stream s00.log may have been lost 1 time"), "{warnings}");
}

/// The writer's offset stays where it was, so the file then begins with a hole.
#[test]
fn a_truncation_loses_no_later_line_of_a_writer_that_does_not_append() {
    let world = World::new(1);
    let (mut up, mut writer) = (world.up_live(IN_TIME), File::create(world.stream(0)).unwrap());
    for trace in 1..=4 {
        writer.write_all(failing(trace).as_bytes()).unwrap();
        world.await_traces(&mut up, trace);
        copy_and_truncate(&world, "s00.log", &format!("s00.log-2025010{trace}"));
    }
    world.end_streams();
    up.succeeds();
    assert_has_once(&world, 1..=4);
}

#[test]
fn a_file_that_is_gone_and_no_longer_needed_holds_nothing_up() {
    let world = World::new(2);
    let mut up = world.up_live(IN_TIME);
    world.append(0, failing(1));
    world.await_traces(&mut up, 1);
    shift(&world, "s00.log");
    up.runs_until("the file to be given up", || !needed(&world).contains("s00.log.1"));
    fs::remove_file(file(&world, "s00.log.1")).unwrap();
    world.append(1, failing(2));
    world.await_traces(&mut up, 2);
    world.kill_everything();
    let mut up = world.up_live(IN_TIME);
    world.append(1, failing(3));
    world.end_streams();
    up.succeeds();
    assert_has_once(&world, 1..=3);
    assert!(marked(&world).is_empty());
}

#[test]
fn a_file_that_vanishes_while_it_is_needed_is_a_gap() {
    let (world, flags) = (World::new(2), "--collectors 2 --reach-time 300ms");
    let mut up = world.up_live(flags);
    world.append(0, span("a", 1, "lost", "") + &failing(1));
    world.await_traces(&mut up, 1);
    shift(&world, "s00.log");
    fs::remove_file(file(&world, "s00.log.1")).unwrap();
    append(&world, "s00.log", failing(2));
    world.append(1, span("a", 2, "kept", "error=1"));
    assert!(up.fails().contains("etg accept-gap"));
    let said = world.etg("accept-gap --store store --streams streams --yes").succeeds().stdout();
    assert!(String::from_utf8(said).unwrap().contains("stream s00.log has lost a file"));
    let mut up = world.up_live(flags);
    world.end_streams();
    up.succeeds();
    assert_eq!(count_traces(&world.cat()), 3);
    assert!(marked(&world).contains("a"));
}

#[test]
fn a_file_that_is_put_back_is_read_on() {
    let (world, flags) = (World::new(2), "--collectors 2 --reach-time 300ms");
    let mut up = world.up_live(flags);
    world.append(0, failing(1));
    world.await_traces(&mut up, 1);
    fs::rename(world.stream(0), world.path("away")).unwrap();
    File::create(world.stream(0)).unwrap();
    world.await_status("the loss", |it| it["streams"][0]["position"] == 2);
    world.kill_everything();
    fs::rename(world.path("away"), world.stream(0)).unwrap();
    world.append(0, failing(2));
    world.end_streams();
    world.up_live(flags).succeeds();
    assert_has_once(&world, 1..=2);
}

/// The file keeps its first two lines, of a few hundred or of a few thousand bytes. It is cut in place, or replaced as `sed -i` does it.
#[test]
fn a_file_that_loses_only_its_end_halts_the_work_however_little_is_left() {
    for (padded_lines, is_replaced) in [(3, false), (5_000, false), (3, true), (5_000, true)] {
        let world = World::new(1);
        let mut up = world.up_live(IN_TIME);
        let kept = failing(1) + &failing(2);
        world.append(0, kept.clone() + &padding(padded_lines) + &failing(3));
        world.await_traces(&mut up, 3);
        if is_replaced {
            fs::write(world.path("shorter"), kept).unwrap();
            fs::rename(world.path("shorter"), world.stream(0)).unwrap();
        } else {
            let file = File::options().write(true).open(world.stream(0)).unwrap();
            file.set_len(kept.len() as u64).unwrap();
        }
        world.end_streams();
        let halt = up.fails();
        assert!(halt.contains("s00.log has shrunk"), "{halt}");
        assert_has_once(&world, 1..=3);
    }
}

/// The first file comes back in two steps, long after the map has dropped its extent. It has one line that was never read.
#[test]
fn an_old_file_that_is_uncompressed_in_the_folder_is_not_read_again() {
    let world = World::new(1);
    let mut up = world.up_live(IN_TIME);
    let old = failing(1) + &padding(8_000);
    world.append(0, &old);
    for trace in 2..=7 {
        world.await_traces(&mut up, trace - 1);
        shift(&world, "s00.log");
        append(&world, "s00.log", failing(trace));
        if trace == 5 {
            up.runs_until("the file to be given up", || !needed(&world).contains("s00.log.4"));
            fs::remove_file(file(&world, "s00.log.4")).unwrap();
        }
    }
    for (trace, piece) in [(8, &old[..5_000]), (9, &(old[5_000..].to_owned() + &failing(10)))] {
        append(&world, "s00.log.6", piece);
        append(&world, "s00.log", failing(trace));
        up.runs_until("the new trace", || count_traces(&world.cat()) >= trace);
    }
    fs::copy(file(&world, "s00.log.1"), file(&world, "s00.log.7")).unwrap();
    world.end_streams();
    up.succeeds();
    assert_has_once(&world, 1..=10);
}

#[test]
fn a_followed_pattern_takes_in_new_files_in_few_streams_and_ends_only_by_its_stop_file() {
    let world = World::new(0);
    let command = format!("up --streams streams/*.txt --store store --run-dir run {IN_TIME}");
    let mut up = world.etg(&format!("{command} --follow --stop-file stop"));
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    append(&world, "other.log", failing(99));
    append(&world, "first.txt", failing(1));
    append(&world, "first.txt.done", "");
    world.await_traces(&mut up, 1);
    for trace in 2..=40 {
        append(&world, "written", failing(trace));
        let written = File::open(file(&world, "written")).unwrap();
        written.set_modified(std::time::SystemTime::now() - Duration::from_secs(60)).unwrap();
        fs::rename(file(&world, "written"), file(&world, &format!("batch{trace}.txt"))).unwrap();
    }
    append(&world, "first.txt", failing(41));
    world.await_traces(&mut up, 41);
    fs::write(world.path("stop"), "").unwrap();
    up.succeeds();
    assert_has_once(&world, 1..=41);
    assert!(world.json("status")["streams"].as_array().unwrap().len() <= 3);
    world.etg("verify --streams streams --store store").succeeds();
    assert!(world.etg(&command.replace("*.txt", "*")).fails().contains("*.txt"));
}

#[test]
fn a_file_with_several_links_is_read_once_and_is_needed_under_each_name() {
    let world = World::new(1);
    std::os::unix::fs::symlink("s00.log", file(&world, "current.log")).unwrap();
    fs::hard_link(world.stream(0), file(&world, "s00.log.20250131")).unwrap();
    let mut up = world.up_live(IN_TIME);
    world.append(0, failing(1));
    world.await_traces(&mut up, 1);
    assert_eq!(
        needed(&world),
        ["current.log", "s00.log", "s00.log.20250131"].map(String::from).into()
    );
    world.end_streams();
    up.succeeds();
    assert_has_once(&world, 1..=1);
}

#[test]
fn a_mistake_in_a_pattern_is_named() {
    let world = World::new(0);
    append(&world, "a.json", failing(1));
    for (streams, naming) in [
        ("streams/*.jsno --follow --reach-time 1s", "matches *.jsno; it has files such as a.json"),
        ("streams/[a.json", "the pattern [a.json is wrong"),
        ("streams/[^a]*.json", "write [!..]"),
        ("stream*/a.json", "stream*/ is no folder"),
        ("nowhere/*.json", "cannot read nowhere"),
        ("streams/a.json", "'streams/a*.json'"),
        ("streams", "'streams/*.json'"),
        ("streams/*.json --listen-otlp 127.0.0.1:0", "*.json would never be read"),
    ] {
        let refusal =
            world.etg(&format!("up --store store --run-dir run --streams {streams}")).fails();
        assert!(refusal.contains(naming), "{refusal}");
    }
    world.etg("up --store store --run-dir run --streams streams/*.json").succeeds();
    assert_has_once(&world, 1..=1);
}

/// Kills one node, or after every 25 rotations the whole cluster for a few more.
fn cause_faults(
    world: &World,
    up: &mut Option<Process>,
    rotation: usize,
    start: impl Fn() -> Process,
) {
    match (rotation % 25, up.as_mut()) {
        (4, None) => *up = Some(start()),
        (0, Some(_)) if rotation > 0 => {
            world.kill_everything();
            *up = None;
        }
        (10 | 17, Some(up)) => {
            assert!(up.is_running(), "{}", up.stderr());
            let nodes = world.nodes();
            send(nodes[rotation % nodes.len()].pid, Signal::KILL);
        }
        _ => {}
    }
}

/// Writes traces with a span in each of two files, of which one in ten fails. It notices a new file only after some more lines.
fn write_until(is_over: &AtomicBool, paths: [&Path; 2]) {
    let open = |path| File::options().append(true).open(path);
    let mut files = paths.map(|it| open(it).unwrap());
    for round in (0_u64..).take_while(|_| !is_over.load(Relaxed)) {
        for (stream, (file, path)) in files.iter_mut().zip(paths).enumerate() {
            let tags =
                |trace: u64| if stream == 0 && trace.is_multiple_of(10) { "error=1" } else { "" };
            let line = |trace: u64| span(&format!("{trace:x}"), stream, "op", tags(trace));
            file.write_all(String::from_iter((1..=50).map(|it| line(50 * round + it))).as_bytes())
                .unwrap();
            if let Some(new) = open(path)
                .ok()
                .filter(|it| it.metadata().unwrap().ino() != file.metadata().unwrap().ino())
            {
                *file = new;
            }
        }
        thread::sleep(Duration::from_millis(5));
    }
}

/// Runs logrotate a hundred times in this `mode`. Checks the output against all that the files have.
fn rotate_a_hundred_times(mode: &str, flags: &str) -> World {
    let (world, is_over) = (World::new(2), AtomicBool::new(false));
    let config =
        format!("{}/*.log {{\n rotate 1000\n {mode}\n}}\n", world.path("streams").display());
    fs::write(world.path("logrotate.conf"), config).unwrap();
    let (mut up, paths) = (Some(world.up_live(flags)), [0, 1].map(|it| world.stream(it)));
    thread::scope(|scope| {
        scope.spawn(|| write_until(&is_over, [&paths[0], &paths[1]]));
        let _stop = StopOnDrop(&is_over);
        for rotation in 0..100 {
            thread::sleep(Duration::from_millis(150));
            let mut logrotate = Command::new("/usr/sbin/logrotate");
            logrotate.args(["--force", "--state", "logrotate.state", "logrotate.conf"]);
            assert!(logrotate.current_dir(world.path("")).status().unwrap().success());
            cause_faults(&world, &mut up, rotation, || world.up_live(flags));
        }
    });
    world.end_streams();
    up.unwrap().succeeds();
    let names = (0..2).flat_map(|stream| {
        (0..=100).rev().map(move |it| format!("s0{stream}.log.{it}").replace(".log.0", ".log"))
    });
    let files = Vec::from_iter(names.map(|it| fs::read(file(&world, &it)).unwrap()));
    let expected = Expected::from_memory(&files, &Rules::default());
    let report = expected.check(&world.cat()[..]).unwrap();
    assert!(report.is_right() && expected.traces() > 1_000, "{report}");
    assert_eq!(world.json("status")["counts"]["spans"], expected.spans());
    world
}

struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn logrotate_creates_a_hundred_files_with_a_reach_in_lines() {
    assert!(marked(&rotate_a_hundred_times("create", "--collectors 4 --reach 100")).is_empty());
}

#[test]
fn logrotate_creates_a_hundred_files_with_a_reach_in_time() {
    assert!(marked(&rotate_a_hundred_times("create", "--collectors 4 --reach-time 2s")).is_empty());
}

#[test]
fn logrotate_copies_and_truncates_a_hundred_times_and_each_trace_that_has_lost_a_line_is_marked() {
    let world = rotate_a_hundred_times("copytruncate", "--collectors 4 --reach-time 2s");
    let (output, marked) = (String::from_utf8(world.cat()).unwrap(), marked(&world));
    for partial in output.split_terminator("\n\n").filter(|it| it.lines().count() < 2) {
        assert!(marked.contains(partial.split('|').next().unwrap()), "{partial}");
    }
}

#[test]
fn the_collectors_file_exporter_rotates_a_hundred_times() {
    let (world, sender) = (World::new(0), Sender::new());
    let config = format!(
        "receivers: {{otlp: {{protocols: {{http: {{endpoint: '{}'}}}}}}}}
exporters: {{file: {{path: '{}', rotation: {{max_megabytes: 1, max_backups: 1000}}}}}}
service:
  pipelines: {{traces: {{receivers: [otlp], exporters: [file]}}}}
  telemetry: {{metrics: {{level: none}}}}",
        sender.address,
        file(&world, "traces.json").display()
    );
    let _collector = etg_harness::start_otelcol(&config, &world.path("otelcol")).unwrap();
    let start = || {
        _ = fs::remove_dir_all(world.path("run"));
        let mut up = world.etg(
            "up --streams streams/*.json --store store --run-dir run --input otlp-json --collectors 4 --reach-time 5s \
             --hold 0s --follow --stop-file stop",
        );
        up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
        up
    };
    let (mut up, is_over, mut rotations) = (Some(start()), AtomicBool::new(false), 0);
    let requests = thread::scope(|scope| {
        let sending = scope.spawn(|| send_until(&is_over, &sender));
        let stop = StopOnDrop(&is_over);
        while rotations < 100 || up.is_none() {
            wait_for("a rotation", || {
                (fs::read_dir(world.path("streams")).unwrap().count() > rotations + 1).then_some(())
            });
            cause_faults(&world, &mut up, rotations, start);
            rotations += 1;
        }
        drop(stop);
        sending.join().unwrap()
    });
    let mut up = up.unwrap();
    world.await_status("all spans", |it| it["counts"]["spans"] == 200 * requests);
    fs::write(world.path("stop"), "").unwrap();
    up.succeeds();
    let output = String::from_utf8(world.cat()).unwrap();
    let spans = Vec::from_iter(output.split_terminator("\n\n").map(|it| it.lines().count()));
    assert!(spans == vec![2; 10 * (requests - 1)] && marked(&world).is_empty(), "{spans:?}");
    world.etg("verify --streams streams --store store").succeeds();
}

/// Returns how many requests it has sent. Each has the second spans of the last one's traces, and fills a third of a file.
fn send_until(is_over: &AtomicBool, sender: &Sender) -> usize {
    let name = "x".repeat(1_500);
    let send = |request: u128| {
        let half = |request: u128, start| (0..100).map(move |it| (request * 100 + it, start));
        let fails = |trace: u128, start| start == 2 && request > 1 && trace.is_multiple_of(10);
        let spans = half(request, 2).chain(half(request + 1, 1));
        sender.send(&Vec::from_iter(
            spans.map(|(trace, start)| crate::otlp::span(trace, start, &name, fails(trace, start))),
        ));
        thread::sleep(Duration::from_millis(50));
    };
    (1..).take_while(|_| !is_over.load(Relaxed)).map(send).count()
}
