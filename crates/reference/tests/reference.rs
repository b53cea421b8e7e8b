//! The reference against answers worked out by hand, and against output that is wrong in each way.

use std::fs;

use etg_reference::{Expected, Flaw, Input, Report, Rules};

const A1: &str = "a|09|s|p|1|web|GET|h|";
const A2: &str = "a|10|s|p|1|pay|POST|h|x=y&error=1";
const A3: &str = "a|10|s|p|1|db|SELECT|h|";
const B: &str = "0a|1|s|p|1|web|GET|h|error=true";
const HEALTHY: &str = "c|1|s|p|1|web|GET|h|error=0";

fn lines(lines: &[&str]) -> String {
    lines.iter().map(|line| format!("{line}\n")).collect()
}

fn expected() -> Expected {
    let streams = [lines(&[HEALTHY, "", "junk", A2, B]), lines(&[A3, B]) + A1];
    Expected::from_memory(&streams, &Rules::default())
}

fn check(output: &[&str]) -> Report {
    expected().check(lines(output).as_bytes()).unwrap()
}

#[track_caller]
fn assert_caught(output: &[&str], flaw: Flaw, named: &str) {
    let report = check(output);
    let text = report.to_string();
    assert!(!report.is_right() && report.count(flaw) == 1 && text.contains(named), "{text}");
    assert_eq!(text.lines().count(), 3, "one flaw should be reported once: {text}");
    assert_eq!(report.is_right_so_far(), flaw == Flaw::Missing);
}

fn fails(line: &str, rules: &[&str]) -> bool {
    let rules = Rules::parse(&rules.iter().map(ToString::to_string).collect::<Vec<_>>()).unwrap();
    Expected::from_memory(&[line], &rules).traces() == 1
}

#[test]
fn right_output_passes_in_any_order_of_traces() {
    assert!(check(&[A1, A2, A3, "", B, B, ""]).is_right());
    assert!(check(&[B, B, "", A1, A2, A3, ""]).is_right());
}

#[test]
fn what_is_left_of_trimmed_streams_still_shows_every_flaw_that_it_can() {
    let flaws = |output: &[&str]| {
        let expected = Expected::from_memory(&[lines(&[A2, A3])], &Rules::default());
        let report = expected.of_partial_streams().check(lines(output).as_bytes()).unwrap();
        (Vec::from_iter(report.flaws()), report.unchecked())
    };
    assert_eq!(flaws(&[A1, A2, A3, "", B, ""]), (vec![], 2));
    assert_eq!(flaws(&[A2, A3, ""]), (vec![], 0));
    assert_eq!(flaws(&[B, ""]).0, [Flaw::Missing]);
    assert_eq!(flaws(&[A1, A2, ""]).0, [Flaw::Partial]);
    assert_eq!(flaws(&[A2, A3, "", B, "", B, ""]).0, [Flaw::Repeated]);
    assert_eq!(flaws(&[A2, A3, "", HEALTHY, ""]).0, [Flaw::Healthy]);
}

#[test]
fn the_streams_are_summed_up() {
    let expected = expected();
    assert_eq!((expected.traces(), expected.spans(), expected.malformed()), (2, 6, 1));
    assert_eq!(expected.failing_bytes(), lines(&[A1, A2, A3, B, B]).len() as u64);
    assert_eq!(
        ["a", "0a", "c"].map(|id| expected.highest_position(id.as_bytes())),
        [Some(3), Some(4), None]
    );
}

#[test]
fn each_flaw_is_caught_and_named() {
    assert_caught(&[B, B, ""], Flaw::Missing, "trace a ");
    assert_caught(&[B, B, "", A1, A2, A3, "", B, B, ""], Flaw::Repeated, "trace 0a ");
    assert_caught(&[A1, A2, "", B, B, ""], Flaw::Partial, "trace a ");
    assert_caught(&[A1, A2, A3, "", B, ""], Flaw::Partial, "trace 0a ");
    assert_caught(&[A2, A3, A1, "", B, B, ""], Flaw::Misordered, "trace a ");
    assert_caught(&[A1, A3, A2, "", B, B, ""], Flaw::Misordered, "trace a ");
    assert_caught(&[A1, A2, A3, "", B, B, "", HEALTHY, ""], Flaw::Healthy, "trace c ");
    assert_caught(&[&format!("{A1}\r"), A2, A3, "", B, B, ""], Flaw::Altered, "trace a ");
    assert_caught(&[A1, A2, A3, HEALTHY, "", B, B, ""], Flaw::Foreign, "trace a ");
    assert_caught(&["junk", A1, A2, A3, "", B, B, ""], Flaw::Foreign, "trace a ");
    assert_caught(&[A1, A2, A3, "", B, B, B, ""], Flaw::Foreign, "trace 0a ");
    assert_caught(&[A1, A2, A3, "", B, B], Flaw::Unframed, "does not end");
    assert_caught(&[A1, A2, A3, "", "", B, B, ""], Flaw::Unframed, "entry 2");
}

#[test]
fn a_report_counts_everything_but_names_a_few() {
    let stream: String = (0..1000).map(|id| format!("{id}|1|||||||error=1\n")).collect();
    let report = Expected::from_memory(&[stream], &Rules::default()).check(&b""[..]).unwrap();
    assert_eq!(report.count(Flaw::Missing), 1000);
    assert!(report.to_string().ends_with("and 990 more"), "{report}");
}

#[test]
fn a_broken_reach_is_noted() {
    let output = lines(&[A1, A2, "", B, B, ""]);
    let report = |reach| expected().with_reach(reach).check(output.as_bytes()).unwrap().to_string();
    assert!(report(2).contains("3 lines apart"));
    assert!(!report(3).contains("reach"));
}

#[test]
fn malformed_lines_belong_to_no_trace() {
    let padded = |bytes: usize| format!("a|1|||||||error=1&{}", "x".repeat(bytes - 18));
    let (longest_id, longest) = (format!("{}|1|||||||error=1", "f".repeat(32)), padded(1_048_576));
    for good in [&longest_id, &longest, "a|0018446744073709551615|||||||error=1"] {
        assert!(fails(good, &[]) && fails(&format!("{good}\n"), &[]));
    }
    let heads = ["|1", "A|1", "g|1", "a|", "a|+1", "a|-1", "a|1 ", "a|18446744073709551616"];
    let mut bad = heads.map(|head| format!("{head}|||||||error=1")).to_vec();
    bad.extend([
        format!("f{longest_id}"),
        "a|1||||||error=1".into(),
        padded(1_048_577),
        padded(5_000_000),
    ]);
    let expected = Expected::from_memory(&[bad.join("\n") + "\n" + B], &Rules::default());
    assert_eq!((expected.traces(), expected.malformed()), (1, bad.len() as u64));
    assert_eq!(expected.highest_position(b"0a"), Some(bad.len() as u64));
}

#[test]
fn only_exact_tags_are_errors() {
    for tags in [
        "error=0",
        "error=10",
        "db.error=1",
        "url=/x?error=1",
        "error=1\r\r",
        "x|error=1",
        "error=1|",
        "",
    ] {
        assert!(!fails(&format!("a|1||||||error=1|{tags}"), &[]), "{tags}");
    }
    assert!(fails("a|1|||||||error=1\r", &[]));
}

#[test]
fn rules_compare_bytes_or_integers() {
    let cases: [(&str, &[&str], &[&str]); 7] = [
        (
            "k>=500",
            &["k=500", "k=0501", "k=1&k=600", "error=1"],
            &["k=499", "k=+500", "k=500x", "kk=500", "k="],
        ),
        ("k>0", &["k=9223372036854775807"], &["k=0", "k=9223372036854775808"]),
        ("k<-1", &["k=-2"], &["k=-1", "k=-", "k=--2"]),
        ("k<=0", &["k=-0", "k=-5"], &["k=1"]),
        ("k=5", &["k=5"], &["k=05"]),
        ("k=a>=b", &["k=a>=b"], &["k=a"]),
        ("k!=ok", &["k=bad", "k="], &["k=ok", "j=bad", "k"]),
    ];
    for (rule, matching, others) in cases {
        for tags in matching.iter().chain(others) {
            assert_eq!(
                fails(&format!("a|1|||||||{tags}"), &[rule]),
                matching.contains(tags),
                "{rule} on {tags}"
            );
        }
    }
    for bad in ["", "k", "=1", "k>x", "k>"] {
        assert!(Rules::parse(&[bad.to_owned()]).is_err(), "{bad}");
    }
}

#[test]
fn files_are_ordered_bytewise_and_others_ignored() {
    let dir = tempfile::tempdir().unwrap();
    for (name, line) in [("a.log", A3), ("Z.log", A2), ("a.log.done", ""), ("a.txt", A1)] {
        fs::write(dir.path().join(name), line).unwrap();
    }
    let expected = Expected::from_streams(dir.path(), &Rules::default()).unwrap();
    assert!(expected.check(lines(&[A2, A3, ""]).as_bytes()).unwrap().is_right());
}

#[test]
fn unfinished_output_is_not_excused_for_a_span_that_it_has_passed_over() {
    let (error, other) = ("a1|1|s|p|1|a|b|h|error=1\n", "a1|2|s|p|1|a|b|h|\n");
    let check = |stream: String| {
        let expected = Expected::from_memory(&[stream], &Rules::default()).with_reach_in_time();
        let expected = expected.with_late_records(&[][..]).unwrap();
        expected.check(format!("{error}\n").as_bytes()).unwrap().excuse_missing()
    };
    assert!(!check(format!("{other}{error}")).is_right());
    let may_come = check(format!("{error}{other}"));
    assert!(
        may_come.is_right() && may_come.to_string().contains("not whole so far: 1"),
        "{may_come}"
    );
}

#[test]
fn a_trace_and_its_late_records_hold_each_span_once() {
    let [a, b, c] = ["1|s|p|1|a|b|h|error=1", "2|s|p|1|a|b|h|", "3|s|p|1|a|b|h|"]
        .map(|rest| format!("a1|{rest}\n"));
    let expected = || Expected::from_memory(&[format!("{a}{b}{c}")], &Rules::default());
    let check = |expected: Expected, trace: &str, late: &str| {
        let expected = expected.with_late_records(late.as_bytes()).unwrap();
        expected.check(format!("{trace}\n").as_bytes()).unwrap()
    };
    let right = check(expected().with_reach(1), &a, &format!("{c}\n{b}\n"));
    assert!(right.is_right() && right.late_spans() == 2, "{right}");
    let wrong = [
        (Flaw::Unrecorded, a.clone(), format!("{b}\n")),
        (Flaw::Foreign, format!("{a}{b}"), format!("{b}{c}\n")),
        (Flaw::Foreign, format!("{a}{b}{c}"), format!("{c}\n")),
        (Flaw::Misordered, a.clone(), format!("{c}{b}\n")),
        (Flaw::Healthy, format!("{b}{c}"), format!("{a}\n")),
        (Flaw::Healthy, format!("{a}{b}{c}"), "b2|1|s|p|1|a|b|h|\n\n".to_owned()),
        (Flaw::Unframed, a.clone(), format!("{b}{c}")),
    ];
    for (flaw, trace, late) in wrong {
        assert_eq!(check(expected(), &trace, &late).count(flaw), 1, "{trace} and {late}");
    }
    let needlessly_late = check(expected().with_reach(2), &a, &format!("{b}{c}\n"));
    assert_eq!(needlessly_late.count(Flaw::Partial), 1);
}

/// A record in OTLP JSON, and also an item, with one error span of the one trace.
fn otlp(service: &str, name: &str) -> String {
    let span = format!(r#"{{"traceId":"{:032}","name":"{name}","status":{{"code":2}}}}"#, 1);
    format!(
        r#"{{"resourceSpans":[{{"resource":"{service}","scopeSpans":[{{"spans":[{span}]}}]}}]}}"#
    ) + "\n"
}

#[test]
fn identical_otlp_spans_count_once() {
    let (a, b, a_elsewhere) = (otlp("web", "a"), otlp("web", "b"), otlp("pay", "a"));
    let streams = [format!("{a}{b}{a}"), format!("{a_elsewhere}{a}")];
    let expected = || Expected::from_memory_of(Input::OtlpJson, &streams, &Rules::default());
    let check =
        |expected: Expected, trace: String| expected.check((trace + "\n").as_bytes()).unwrap();
    assert!(check(expected(), format!("{a}{b}{a_elsewhere}")).is_right());
    assert_eq!(check(expected(), format!("{a}{b}{a}{a_elsewhere}")).count(Flaw::Foreign), 1);
    assert_eq!(check(expected(), format!("{a}{b}")).count(Flaw::Partial), 1);
    assert_eq!(check(expected(), format!("{b}{a}{a_elsewhere}")).count(Flaw::Misordered), 1);

    // Without a lookback there are no late records to show that the first `a` came too late.
    let in_time = || expected().with_reach_in_time();
    assert!(check(in_time(), format!("{b}{a}{a_elsewhere}")).is_right());
    assert_eq!(check(in_time(), format!("{a_elsewhere}{b}{a}")).count(Flaw::Misordered), 1);

    let with_late = |late: &str| expected().with_late_records(late.as_bytes()).unwrap();
    let only_a_copy = with_late(&format!("{a}\n"));
    assert_eq!(check(only_a_copy, format!("{a}{b}{a_elsewhere}")).count(Flaw::Foreign), 1);
    // The first stream came late, so the span was output in the place of its last copy.
    assert!(check(with_late(&format!("{b}\n")), format!("{a_elsewhere}{a}")).is_right());
}
