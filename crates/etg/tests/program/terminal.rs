//! `etg show`, the filters of `etg cat`, and what reaches a real terminal, for which tmux stands.

use std::fs;
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use etg_harness::{S3, run};
use etg_otlp::{Encoder, JsonWriter};
use etg_span::{Format, Rules};
use rustix::process::Signal;

use crate::harness::{Traffic, World, count_traces, padding, send, span, wait_for};

const FLAGS: &str = "--collectors 2 --reach 100";
const SLOW: &str =
    "a1|1000|1|0|900000|web|GET /|h|user=7\na1|2000|2|1|500|db|get|h|error=1&error.message=full\n";
const FAST: &str = "b2|5000000|1|0|900|web|POST /|h|error=1\nb2|5000100|2|1|50|db|put|h|\n";

fn printed(world: &World, arguments: &str) -> String {
    let stdout = world.etg(&format!("{arguments} --store store")).succeeds().stdout();
    String::from_utf8(stdout).unwrap()
}

#[test]
fn show_draws_a_trace_or_says_why_it_is_not_there() {
    let world = World::new(2);
    world.append(0, SLOW.to_owned() + &span("c3", 1, "fine", ""));
    world.pad_streams(200);
    world.append(1, span("d4", 1, "pay", "error=1") + &span("e5", 1, "fine", ""));
    let mut up = world.up_live(FLAGS);
    world.await_traces(&mut up, 1);
    let drawn = printed(&world, "show A1");
    for piece in ["Began in db get: full", "└ ✗ db get", "━━━", "✓ Whole: window 0"] {
        assert!(drawn.contains(piece), "{drawn}");
    }
    assert_eq!(world.json("show a1")["spans"][1]["is_origin"], true);

    let states = |flags: &str| {
        ["c3", "d4", "e5", "f6"]
            .map(|id| world.json(&format!("show {id} {flags}"))["state"].clone())
    };
    let searched = ["healthy", "waiting", "healthy_so_far", "not_in_streams"];
    world.await_condition("silent_stream");
    assert_eq!(states(""), searched);
    assert!(
        world.json("show d4")["sentence"]
            .as_str()
            .unwrap()
            .contains("s01.log at position 200. All streams")
    );
    assert_eq!(world.etg("show d4 --store store").exits().code(), Some(4));
    world.kill_everything();
    assert_eq!(states("--streams streams"), searched);
    // The plans list the error span that is waiting, so that takes neither a cluster nor the streams.
    assert_eq!(states(""), ["no_error_seen", "waiting", "no_error_seen", "no_error_seen"]);
    assert_eq!(world.json("show c3")["output_positions"][1]["position"], 102);
}

/// Bug 1084.
#[test]
fn show_finds_the_spans_that_came_while_the_cluster_was_down() {
    let world = World::new(1);
    let mut up = world.up_live("--collectors 1 --reach-time 200ms --lookback 10m");
    world.append(0, span("a", 1, "before", "") + &span("b", 1, "pay", "error=1"));
    world.await_traces(&mut up, 1);
    world.kill_everything();
    world.append(0, span("a", 2, "after", ""));
    let shown = world.json("show a --streams streams");
    assert!(shown["sentence"].as_str().unwrap().contains("2 spans of it"), "{shown}");
}

#[test]
fn show_calls_no_trace_healthy_for_good_that_may_still_fail_nor_missing_by_a_newer_rule() {
    let world = World::new(1);
    let mut up = world.up_live("--collectors 1 --reach-time 200ms --lookback 10m");
    world.append(0, span("a", 1, "first step", "") + &span("b", 1, "get", "code=503"));
    for traces in 1..=2 {
        world.append(0, span(&traces.to_string(), 1, "pay", "error=1"));
        world.await_traces(&mut up, traces);
    }
    assert_eq!(world.json("show a --streams streams")["state"], "healthy_so_far");
    world.etg("reconfigure --store store --error-rule code>=500").succeeds();
    assert_eq!(world.json("show b --streams streams")["state"], "no_error_seen");
    world.end_streams();
    up.succeeds();
    assert_eq!(world.json("show a --streams streams")["state"], "healthy");
}

#[test]
fn show_does_not_call_a_trace_healthy_whose_error_is_deleted() {
    use crate::hold::{self, cat, exception};
    let (world, sender) = (World::new(0), crate::harness::Sender::new());
    let flags = "--run-dir run --reach-time 300ms --lookback 3s --hold 1s --retain 1s";
    let mut up = world.up_receiving(&sender, flags);
    sender.send(&[exception(1)]);
    let mut newest = 1;
    let mut go_on = || {
        newest += 1;
        sender.send(&[exception(newest)]);
    };
    let oldest_segment = world.path("store/log/segments/000/000000000000");
    up.runs_until("retention", || {
        go_on();
        let traces = cat(&world, "").0;
        !oldest_segment.exists() && !traces.is_empty() && !traces.contains(&"1:1".into())
    });
    up.runs_until("a later span to be found", || {
        go_on();
        sender.send(&[hold::span(1, 2, 1, Default::default())]);
        let said = world.json("show 1");
        assert!(!said["state"].as_str().unwrap().starts_with("healthy"), "{said}");
        said["sentence"].as_str().unwrap().contains("may have failed earlier")
    });
}

#[test]
fn cat_calls_no_trace_complete_that_has_a_late_record() {
    use crate::hold::{self, callee, cat, exception};
    let world = World::new(1);
    let (follower, mut up) = (world.etg("cat --store store --follow"), world.up_live(hold::FLAGS));
    hold::send(&world, 0, &[exception(1)]);
    up.runs_until("the trace", || !follower.stdout().is_empty());
    hold::send(&world, 0, &[callee(1)]);
    up.runs_until("the late record", || !cat(&world, "--late").0.is_empty());
    for command in ["cat", "cat --id 1"] {
        let drawn = printed(&world, command);
        assert!(drawn.contains("1 late span came after") && !drawn.contains("Complete"), "{drawn}");
    }
    up.runs_until("the follower to say so", || follower.stderr().contains("has got 1 late span"));
}

#[test]
fn show_marks_late_spans_and_knows_what_retention_has_deleted() {
    let world = World::new(1);
    world.append(0, span("a", 2, "pay", "error=1"));
    let mut up = world.up_live("--collectors 1 --reach-time 200ms --lookback 10m");
    world.await_traces(&mut up, 1);
    world.append(0, span("a", 1, "audit", ""));
    up.runs_until("the late span", || printed(&world, "show a").contains("(late) checkout audit"));
    assert!(!printed(&world, "show a").contains("Whole"));

    let world = World::new(1);
    world.append(0, SLOW);
    let mut up = world.up_live("--collectors 1 --reach 100 --retain 1s");
    up.runs_until("retention", || {
        world.append(0, padding(200));
        world.json("show a1")["state"] == "deleted"
    });
    world.kill_everything();
    assert!(world.json("show a1")["sentence"].as_str().unwrap().contains("Retention"));
}

#[test]
fn cat_keeps_the_traces_that_meet_every_condition() {
    let world = World::new(1);
    world.append(0, SLOW.to_owned() + FAST);
    world.run(FLAGS);
    let cases = [
        ("--id b2", FAST),
        ("--service db --operation get", SLOW),
        ("--service web --operation get", ""),
        ("--origin web", FAST),
        ("--tag user=7 --tag error.message=full", SLOW),
        ("--min-duration 10ms", SLOW),
        ("--max-duration 10ms", FAST),
        ("--since 1970-01-01T00:00:02Z", FAST),
        ("--until 1970-01-01T00:00:02Z", SLOW),
        ("--since 1h", ""),
    ];
    for (flags, expected) in cases {
        let lines = printed(&world, &format!("cat --format lines {flags}"));
        assert_eq!(lines.trim_end(), expected.trim_end(), "{flags}");
    }
}

#[test]
fn cat_prints_what_one_thread_would_however_large_the_traces_are() {
    let world = World::new(1);
    for trace in 1..2_000_usize {
        let spans = if trace % 700 == 0 { 150_000 } else { trace % 40 + 1 };
        let line = |it| format!("{trace:x}|1|{it:x}|0|5|db|get|host|error={}\n", u8::from(it == 1));
        world.append(0, String::from_iter((1..=spans).map(line)));
    }
    world.run("--collectors 1 --reach 150000");
    let (encoder, lines) = (Encoder::new(Format::Lines, Rules::new(&[])), world.cat());
    assert_eq!(count_traces(&lines), 1_999);
    let (mut writer, mut serial) = (JsonWriter::default(), Vec::new());
    for item in Format::Lines.items(&lines) {
        if item.is_empty() {
            writer.finish(&mut serial);
            serial.push(b'\n');
        } else {
            writer.push(&encoder, item, &mut serial);
        }
    }
    for flags in ["", "--service db"] {
        let json = printed(&world, &format!("cat --format otlp-json {flags}"));
        assert!(json.as_bytes() == serial, "{flags}");
    }
    assert!(printed(&world, "cat --format lines --service db").as_bytes() == lines);
}

#[test]
fn cat_since_a_time_reads_no_window_that_was_planned_long_before() {
    let (world, now) = (World::new(1), SystemTime::now());
    let micros = now.duration_since(UNIX_EPOCH).unwrap().as_micros();
    let mut up = world.up_live("--collectors 1 --reach 100");
    let mut add = |id: usize, start: u128| {
        let line = format!("{id:x}|{start}|1|0|5|db|get|h|error=1\n");
        world.append(0, line.clone() + &padding(200));
        world.await_traces(&mut up, id as _);
        line + "\n"
    };
    (1..=7).for_each(|id| _ = add(id, 1));
    let objects = walkdir::WalkDir::new(world.path("store/windows")).into_iter().flatten();
    let old = Vec::from_iter(objects.map(|it| it.into_path()));
    let recent = String::from_iter((8..=10).map(|id| add(id, micros)));
    world.finish(&mut up);
    let plans = old.iter().filter(|it| it.extension().is_some_and(|it| it == "plan"));
    for plan in plans {
        fs::File::open(plan).unwrap().set_modified(now - Duration::from_secs(7_200)).unwrap();
    }
    let parts = old.iter().filter(|it| it.extension().is_some_and(|it| it == "part"));
    parts.for_each(|part| fs::write(part, "damaged").unwrap());
    assert_eq!(printed(&world, "cat --format lines --since 1h"), recent);
    assert!(world.etg("cat --store store --since 3h").fails().contains("damaged"));
}

#[test]
fn cat_since_a_time_prints_a_trace_that_was_stored_long_before_its_clock_says() {
    for reach in ["--reach 100", "--reach-time 200ms"] {
        let (world, now) = (World::new(1), SystemTime::now());
        let micros = now.duration_since(UNIX_EPOCH).unwrap().as_micros();
        let mut up = world.up_live(&format!("--collectors 1 {reach}"));
        let line =
            |id| format!("{id}|{}|1|0|5|db|get|h|error=1\n", if id == 2 { micros } else { 1 });
        for id in 1..=4 {
            world.append(0, line(id) + &padding(200));
            world.await_traces(&mut up, id);
        }
        world.finish(&mut up);
        for plan in world.stored("plan") {
            fs::File::open(plan).unwrap().set_modified(now - Duration::from_secs(7_200)).unwrap();
        }
        assert_eq!(printed(&world, "cat --format lines --since 1h"), line(2) + "\n", "{reach}");
    }
}

#[test]
fn reads_from_a_checkpoint_add_up_to_the_output() {
    let world = World::new(2);
    let mut up = world.up_live(FLAGS);
    let mut output = Vec::new();
    let mut read_on = || {
        let mut cat = world.etg("cat --store store --format lines --checkpoint mark");
        output.extend(cat.succeeds().stdout());
        count_traces(&output)
    };
    for round in 0..4 {
        let before = read_on();
        Traffic::SMALL.append(&world, round * 3000..(round + 1) * 3000);
        up.runs_until("more traces", || read_on() > before);
    }
    let whole = world.finish(&mut up);
    assert_eq!(read_on(), read_on());
    assert!(output == whole);

    fs::remove_dir_all(world.path("store")).unwrap();
    world.run(FLAGS);
    assert!(world.etg("cat --store store --checkpoint mark").fails().contains("another store"));
}

#[test]
fn completions_are_a_script_that_the_shell_takes() {
    let world = World::new(0);
    fs::write(world.path("etg.bash"), world.etg("completions bash").succeeds().stdout()).unwrap();
    let script = "source etg.bash; COMP_WORDS=(etg cat --chec); COMP_CWORD=2; _etg etg --chec cat; \
                  echo $COMPREPLY";
    let offered = run(Command::new("bash").args(["-c", script]).current_dir(world.path("")));
    assert_eq!(offered.unwrap(), "--checkpoint\n");
}

/// A terminal of 80 columns that runs a shell's command line, in which `etg` is the program.
struct Terminal<'a>(&'a World);

impl<'a> Terminal<'a> {
    fn open(world: &'a World, line: &str) -> Option<Self> {
        if run(Command::new("tmux").arg("-V")).is_err() {
            etg_harness::skip("there is no tmux");
            return None;
        }
        let line = line.replace("etg ", &format!("{} ", env!("CARGO_BIN_EXE_etg")));
        let line = format!("sh -c '{line}; echo finished; sleep 600'");
        let terminal = Self(world);
        terminal.tmux(&["-u", "-f", "/dev/null", "new", "-d", "-x", "80", "-y", "100", &line]);
        Some(terminal)
    }

    fn tmux(&self, words: &[&str]) -> String {
        let mut tmux = Command::new("tmux");
        run(tmux.args(["-S", "tmux"]).args(words).current_dir(self.0.path(""))).unwrap()
    }

    #[track_caller]
    fn await_text(&self, text: &str) -> String {
        wait_for(text, || {
            Some(self.tmux(&["capture-pane", "-pJ"])).filter(|all| all.contains(text))
        })
    }
}

impl Drop for Terminal<'_> {
    fn drop(&mut self) {
        self.tmux(&["kill-server"]);
    }
}

#[test]
fn no_escape_sequence_of_a_span_or_a_stream_is_obeyed() {
    const TITLE: &str = "\x1b]2;owned\x07\u{9b}2J";
    let world = World::new(0);
    let lines =
        format!("a|1|1|0|9|{TITLE}|{TITLE}|{TITLE}|error=1&error.message={TITLE}\nmalformed\n");
    fs::write(world.path(format!("streams/{TITLE}.log")), lines).unwrap();
    let commands = [
        "up --streams streams --run-dir run --collectors 1",
        "cat",
        "cat --format lines",
        "cat --format otlp-json",
        "show a --verbose",
        "show b --verbose",
        "status",
        "positions",
    ];
    let line = commands.map(|command| format!("etg {command} --store store")).join("; ");
    let Some(terminal) = Terminal::open(&world, &line) else { return };
    let screen = terminal.await_text("finished");
    assert!(screen.contains(r"a|1|1|0|9|\u{1b}]2;owned\u{7}\u{9b}2J|"), "{screen}");
    assert!(!terminal.tmux(&["display", "-p", "#{pane_title}"]).contains("owned"));
    for command in &commands[1..] {
        let mut output = world.etg(&format!("{command} --store store"));
        output.exits();
        assert!(command.contains("--format") || !output.stdout().contains(&0x1b), "{command}");
    }
}

#[test]
fn nor_is_one_in_the_json_of_the_groups() {
    let world = World::new(1);
    world.append(0, span("a", 1, "pay\u{9b}2J", "error=1"));
    world.run("--collectors 1");
    let line = "etg groups --json --index index --store store";
    let Some(terminal) = Terminal::open(&world, line) else { return };
    terminal.await_text("finished");
    let all = terminal.tmux(&["capture-pane", "-p", "-J", "-S", "-"]);
    assert!(all.contains(r"pay\u{9b}"), "{all}");
}

#[test]
fn nor_is_one_in_the_span_metrics_and_a_pipe_gets_their_labels_as_they_are() {
    const NAME: &str = "a\x1b]2;owned\x07";
    let world = World::new(1);
    let span = serde_json::json!({"traceId": format!("{:032x}", 1), "name": NAME});
    let request = serde_json::json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]});
    world.append(0, format!("{request}\n"));
    world.up("--input otlp-json --collectors 1 --reach-time 200ms --span-metrics").succeeds();
    assert!(printed(&world, "metrics").contains(NAME));
    let Some(terminal) = Terminal::open(&world, "etg metrics --store store") else { return };
    assert!(terminal.await_text("finished").contains(r"a\u{1b}]2;owned\u{7}"));
    assert!(!terminal.tmux(&["display", "-p", "#{pane_title}"]).contains("owned"));
}

#[test]
fn top_follows_a_cluster_through_a_restart_and_a_new_store() {
    let world = World::new(2);
    let _up = world.up_live(FLAGS);
    let Some(terminal) = Terminal::open(&world, "etg top --store store") else { return };
    terminal.await_text("Nothing is holding output up");
    terminal.tmux(&["send", "Tab"]);
    terminal.await_text("standing by");
    for forgets in [false, true] {
        world.kill_everything();
        terminal.await_text("No node answers");
        if forgets {
            fs::remove_dir_all(world.path("store")).unwrap();
        }
        let _up = world.up_live(FLAGS);
        terminal.await_text("standing by");
    }
    terminal.tmux(&["send", "q"]);
    assert!(!terminal.await_text("finished").contains("q quit"));
}

/// No span is sent, so no work stalls that would give the fault away.
#[test]
fn top_shows_the_nodes_while_the_bucket_is_paused_and_can_be_started_then() {
    let mut world = World::new(2);
    let server = S3::start(&world.path("s3"), "traces").unwrap();
    let variables = S3::variables(server.port);
    let line = String::from_iter(variables.iter().map(|(name, value)| format!("{name}={value} ")));
    world.use_store("s3://traces/prefix", variables);
    let _up = world.up_live(FLAGS);
    world.await_condition("flowing");
    send(server.daemon.pid(), Signal::STOP);
    let line = line + "etg top --store s3://traces/prefix";
    let Some(terminal) = Terminal::open(&world, &line) else { return };
    terminal.await_text("The store does not answer");
    send(server.daemon.pid(), Signal::CONT);
    terminal.await_text("Nothing is holding output up");
    terminal.tmux(&["send", "Tab"]);

    send(server.daemon.pid(), Signal::STOP);
    let screen = terminal.await_text("The store does not answer");
    assert!(screen.contains("planning") && screen.contains("serving"), "{screen}");
    world.kill_everything();
    terminal.await_text("No leader answers, and the store does not answer");
    send(server.daemon.pid(), Signal::CONT);
    terminal.await_text("No node answers");
}
