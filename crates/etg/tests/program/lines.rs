//! The format of a line: what is a span, what is an error, and what is malformed.

use std::fs;

use etg_reference::{Expected, Rules};

use crate::harness::{Traffic, World, count_traces, long_span, padding, span};

const LINE_BYTES_MAX: usize = 1_048_576;

/// The output for one stream that holds `lines`.
fn gather(lines: impl AsRef<[u8]>) -> Vec<u8> {
    let world = World::new(1);
    world.append(0, lines);
    world.run("--collectors 2")
}

fn sorted_ids(output: &[u8]) -> Vec<String> {
    let text = String::from_utf8_lossy(output);
    let mut ids: Vec<_> = text
        .split_terminator("\n\n")
        .map(|trace| trace.split('|').next().unwrap().into())
        .collect();
    ids.sort();
    ids
}

fn has_number(line: &str, number: u64) -> bool {
    line.split(|c: char| !c.is_ascii_digit()).any(|digits| digits == number.to_string())
}

#[test]
fn only_the_exact_tags_are_errors() {
    let errors = [
        "error=1",
        "error=true",
        "a=b&error=1",
        "error=true&a=b",
        "&error=1&",
        "error=0&error=1",
        "a=|&error=1",
        "error=1\r",
        "a=b&error=true\r",
    ];
    #[rustfmt::skip]
    let near_misses = [
        "", "error=0", "error=10", "error=01", "error=", "error", "error==1", "error=1=1", "db.error=1", "url=/x?error=1",
        "Error=1", "error=True", "error=tru", "error=truer", "error=1\r\r", "error=1\r&a=b", "error=1 ", " error=1", "error=1\0", "a=error=1",
        "a=b|error=1", "|error=1", "error=1|", "error=1|a=b", "error=1;a=b",
    ];
    let mut lines = String::new();
    for (index, tags) in errors.iter().enumerate() {
        lines += &span(&format!("e{index}"), 1, "op", tags);
    }
    for (index, tags) in near_misses.iter().enumerate() {
        lines += &span(&format!("0{index}"), 1, "op", tags);
    }
    lines += "c1|1|error=1|error=1|error=1|error=1|error=1|error=1|\nc2|1|s|p|1|svc|a&error=1&b|h&error=1|a=b\n";
    assert_eq!(sorted_ids(&gather(lines)), ["e0", "e1", "e2", "e3", "e4", "e5", "e6", "e7", "e8"]);
}

#[test]
fn every_byte_but_the_newline_is_ordinary() {
    let all_bytes: Vec<u8> = (0..=255).filter(|&b| b != b'\n').collect();
    let trace = [
        b"a|1|\xff|\0|x|\xc3|\r||",
        &all_bytes[..],
        b"&error=1&\r\n",
        b"a|2|||||||\n",
        b"a|3|||||||\r\n",
    ]
    .concat();
    assert_eq!(gather(&trace), [&trace[..], b"\n"].concat());
}

#[test]
fn ids_are_compared_as_text() {
    let zeros = "0".repeat(31);
    let failing = ["0", "a", &format!("{zeros}b"), &"f".repeat(32), "1234567890abcdef"];
    let healthy = [
        "00",
        "0a",
        "a0",
        "b",
        &format!("1{}b", &zeros[1..]),
        &"f".repeat(31),
        "1234567890abcdef0",
    ];
    let lines = failing.map(|id| span(id, 1, "op", "error=1")).concat()
        + &healthy.map(|id| span(id, 1, "op", "")).concat();
    assert_eq!(
        gather(lines).split(|&b| b == b'\n').filter(|line| !line.is_empty()).count(),
        failing.len()
    );
}

#[test]
fn ids_that_differ_in_a_few_digits_stay_apart() {
    let mut lines = String::new();
    for n in 0..30_000 {
        let tags = if n % 3 == 0 { "error=1" } else { "" };
        lines += &span(&format!("{n:032x}"), 1, "op", tags);
        lines += &span(&format!("{n:04x}{}", "e".repeat(28)), 1, "op", tags);
    }
    assert_eq!(count_traces(&gather(lines)), 20_000);
}

#[test]
fn spans_are_sorted_by_start_as_a_number() {
    let zeros = "0".repeat(40);
    let starts = [
        "0",
        "9",
        "010",
        &format!("{zeros}11"),
        "100",
        "9223372036854775808",
        "0018446744073709551615",
    ];
    let spans = starts.map(|start| span("a", start, "op", "error=1"));
    let shuffled = [6, 4, 2, 0, 5, 1, 3].map(|index| spans[index].as_str()).concat();
    assert_eq!(String::from_utf8(gather(shuffled)).unwrap(), spans.concat() + "\n");
}

#[test]
fn ties_go_by_stream_in_bytewise_order_then_by_position() {
    let world = World::new(0);
    let mut trace = String::new();
    for (index, name) in
        ["10.log", "9.log", "B.log", "a b.log", "a.b.log", "a.log", "é.log"].iter().enumerate()
    {
        // Later streams have lower positions, and later lines sort first as text.
        let spans = span("a", 5, &format!("z {name}"), "error=1")
            + &span("a", "05", &format!("y {name}"), "");
        fs::write(world.path("streams").join(name), padding(20 - 2 * index as u64) + &spans)
            .unwrap();
        trace += &spans;
    }
    assert_eq!(String::from_utf8(world.run("--collectors 3")).unwrap(), trace + "\n");
}

#[test]
fn identical_lines_are_all_output() {
    let (world, line) = (World::new(2), span("a", 1, "op", "error=1"));
    world.append(0, line.repeat(3));
    world.append(1, line.repeat(2));
    assert_eq!(String::from_utf8(world.run("--collectors 2")).unwrap(), line.repeat(5) + "\n");
}

#[test]
fn other_files_are_ignored() {
    let world = World::new(1);
    for name in ["notes.txt", "s00.log.1", "s00.LOG", "log", "gone.log.done"] {
        fs::write(world.path("streams").join(name), span("b", 1, "op", "error=1")).unwrap();
    }
    world.append(0, span("a", 1, "op", "error=1"));
    assert_eq!(sorted_ids(&world.run("--collectors 1")), ["a"]);
}

#[test]
fn the_last_line_needs_no_newline() {
    for last in [span("a", 2, "op", "error=1"), long_span("a", LINE_BYTES_MAX, "error=true")] {
        let trace = span("a", 0, "op", "") + &last;
        assert!(gather(trace.trim_end()) == (trace + "\n").as_bytes());
    }
}

#[test]
fn the_longest_line_is_a_span_and_one_byte_more_is_not() {
    let mut lines = String::new();
    // The lines drift against any power of two at which a reader may cut the file.
    for round in 0..12 {
        lines += &long_span(&format!("a{round}"), LINE_BYTES_MAX, "error=1");
        lines += &long_span(&format!("b{round}"), LINE_BYTES_MAX + 1, "error=1");
        lines += &long_span(&format!("a{round}"), LINE_BYTES_MAX + 1, "ok=1");
        lines += &long_span(&format!("a{round}"), 100 + round * 87_000, "ok=1");
    }
    lines += long_span("c", LINE_BYTES_MAX + 1, "error=1").trim_end();
    let ids = sorted_ids(&gather(lines));
    assert!(ids.len() == 12 && ids.iter().all(|id| id.starts_with('a')), "{ids:?}");
}

#[test]
fn lines_that_end_on_round_offsets_are_read_once() {
    for shift_bytes in 0..3 {
        let mut lines = long_span("f", 4094 + shift_bytes, "error=1");
        lines.extend((0..5000).map(|n| long_span(&format!("{:x}", n / 3), 4095, "error=1")));
        gather(lines);
    }
}

#[test]
fn no_piece_of_an_overlong_line_is_a_span() {
    // Wherever this line is cut, the rest of it has a good chance to look like a failing span.
    let overlong = "1111111111|1|||||||&error=1&".repeat(700_000);
    assert_eq!(sorted_ids(&gather(overlong + "\n" + &span("a", 1, "op", "error=1"))), ["a"]);
}

#[test]
fn each_kind_of_malformed_line_is_reported_and_stops_nothing() {
    let ids =
        ["", "A", "g", " a", "a ", "0xa", &"a".repeat(33)].map(|id| span(id, 1, "op", "error=1"));
    let starts =
        ["", "+1", "-1", "1.0", " 1", "1e3", "١", "18446744073709551616", "99999999999999999999"];
    let shapes = ["a|1|s|p|1|svc|op|error=1\n", "a|1\n", "a\n", "\r\n", " \n"].map(String::from);
    let lines =
        ids.into_iter().chain(starts.map(|start| span("a", start, "op", "error=1"))).chain(shapes);
    // Lines of healthy traces too: they are never pulled, but must be reported all the same.
    let others = [
        span("b", "x", "op", ""),
        "b|1|s|p|1|svc|op|h\n".into(),
        long_span("a", LINE_BYTES_MAX + 1, "a=b"),
    ];
    for line in lines.chain(others) {
        let (world, good) = (World::new(2), span("a", 1, "op", "error=1"));
        world.append(1, padding(7654) + &line + &good);
        let mut up = world.up("--collectors 1");
        assert_eq!(world.assert_completes(&mut up), (good + "\n").as_bytes(), "{line:.80}");
        assert!(
            up.stderr().lines().any(|log| log.contains("s01.log") && has_number(log, 7654)),
            "{line:.80}"
        );
    }
}

#[test]
fn a_malformed_line_deep_in_a_stream_is_reported_with_its_position() {
    let world = World::new(1);
    Traffic::SMALL.append(&world, 0..234_567);
    world.append(0, "junk\n");
    Traffic::SMALL.append(&world, 234_568..250_000);
    let mut up = world.up("--collectors 4 --reach 100");
    world.assert_completes(&mut up);
    assert!(up.stderr().lines().any(|log| log.contains("s00.log") && has_number(log, 234_567)));
}

#[test]
fn a_flood_of_malformed_lines_is_counted_but_does_not_flood_the_log() {
    let world = World::new(2);
    world.append(0, "junk\n".repeat(3_000_017) + &span("a", 1, "op", "error=1"));
    let mut up = world.up("--collectors 4");
    world.assert_completes(&mut up);
    assert!(up.stderr().lines().count() < 1000);
    assert!(
        up.stderr().lines().any(|log| has_number(&log.replace(',', ""), 3_000_017)),
        "no count in the log"
    );
}

#[test]
fn empty_lines_are_not_reported() {
    let world = World::new(1);
    world.append(0, padding(500) + &span("a", 1, "op", "error=1") + &padding(500));
    let mut up = world.up("--collectors 1");
    world.assert_completes(&mut up);
    assert!(!up.stderr().lines().any(|log| log.contains("malformed") && log.contains("s00.log")));
}

#[test]
fn error_rules_add_to_the_built_in_ones() {
    let rules =
        ["http.status_code>=500", "retries>3", "balance<0", "left<=-5", "state=a=b", "grpc!=OK"];
    #[rustfmt::skip]
    let errors = [
        "error=1", "error=true", "http.status_code=500", "a=b&http.status_code=0503&c=d", "retries=1&retries=4",
        "retries=9223372036854775807", "balance=-9223372036854775808", "left=-5", "state=a=b", "grpc=", "grpc=OK\r\r",
        "retries=4\r",
    ];
    #[rustfmt::skip]
    let healthy = [
        "http.status_code=499", "http.status_code=+500", "http.status_code=500x", "http.status_code=", "retries=3",
        "x.http.status_code=500", "url=/?retries=9", "a=|retries=9", "retries=9223372036854775808", "balance=-0",
        "balance=-", "left=-4", "state=a", "state=a=bc", "grpc=OK", "grpc=OK\r", "grpc", "grpcs=NO", "",
    ];
    let world = World::new(2);
    for (index, tags) in errors.iter().chain(&healthy).enumerate() {
        world.append(0, span(&index.to_string(), 2, "op", tags));
        world.append(1, span(&index.to_string(), 1, "&retries=9&", ""));
    }
    world.up(&format!("--collectors 2 --error-rule {}", rules.join(" --error-rule "))).succeeds();

    let rules = Rules::parse(&rules.map(String::from)).unwrap();
    let expected = Expected::from_streams(&world.path("streams"), &rules).unwrap();
    let report = expected.check(&world.cat()[..]).unwrap();
    assert!(report.is_right() && expected.traces() == errors.len() as u64, "{report}");
    world.etg("verify --streams streams --store store").succeeds();
}

#[test]
fn lines_that_are_valid_but_may_hide_an_error_are_counted_and_reported() {
    let world = World::new(1);
    let (healthy, failing) = (span("a1", 1_000, "op", "k=v"), span("b2", 1_001, "op", "error=1"));
    let torn = format!("{}{healthy}", &healthy[..healthy.len() - 2]);
    let joined = failing.replace('\n', "\r") + &healthy;
    let with_bars = span("c3", 1_002, "op", "csv=1|2|3|4|5|6|7|8|9|10&text=a ");
    let spaced = failing.replace('\n', " \r\n");
    world.append(0, [torn, with_bars, joined, spaced, healthy.repeat(20)].concat());
    let mut up = world.up_live("--collectors 1");
    world.await_warning("3 lines of stream s00.log may hide");
    world.finish(&mut up);
    let is_reported = |position| up.stderr().contains(&format!("s00.log at position {position}:"));
    assert_eq!([0, 1, 2, 3, 4].map(is_reported), [true, false, true, true, false]);
}

#[test]
fn a_trace_is_marked_if_a_line_near_it_may_have_swallowed_one_of_its_spans() {
    let (healthy, child) = (span("a1", 1_000, "op", "k=v"), span("b2", 1_001, "op", ""));
    let spaced = span("c3", 1_000, "op", "error=1 ");
    for reach in ["--reach 100", "--reach-time 1s"] {
        for (before, is_marked) in [(&healthy[..healthy.len() - 2], true), (&spaced, false)] {
            let world = World::new(1);
            world.append(0, [before, &child, &span("b2", 1_002, "op", "error=1")].concat());
            let mut up = world.up_live(&format!("--collectors 1 {reach}"));
            world.end_streams();
            up.succeeds();
            let marks = world.etg("cat --store store").succeeds().stderr();
            assert_eq!(marks.contains("near a gap"), is_marked, "{reach}: {marks}");
        }
    }
}
