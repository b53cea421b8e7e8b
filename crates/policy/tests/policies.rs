//! Reading configurations, and judging traces with them. `etg`'s own tests compare the verdicts with the Collector's.

use std::time::Duration;

use etg_policy::{Demand, Dialect, Evidence, Parsed, Policies, Refusal, Scanner, Shares};
use serde_json::{Value, json};

fn read(text: &str) -> Result<Parsed, Refusal> {
    let environment = |name: &str| match name {
        "SHARE" => Some("25".into()),
        "TENANTS" => Some("[a, b]".into()),
        _ => None,
    };
    etg_policy::parse(text, None, &environment)
}

/// A file whose policies begin on line 3.
fn file(policies: &[&str]) -> String {
    format!(
        "tail_sampling:\n  policies:\n{}",
        String::from_iter(policies.iter().map(|it| format!("  - {it}\n")))
    )
}

fn policies(list: &[&str]) -> Policies {
    read(&file(list)).unwrap().policies
}

fn meanings(text: &str) -> Vec<String> {
    read(text).unwrap().policies.list().iter().map(|it| it.meaning.clone()).collect()
}

/// The evidence of one span with these `members`.
fn evidence(policies: &Policies, mut members: Value) -> Evidence {
    members["traceId"] = "1".repeat(32).into();
    let request = json!({"resourceSpans": [{"scopeSpans": [{"spans": [members]}]}]}).to_string();
    let (request, mut found) = (etg_otlp::request_from_json(request.as_bytes()).unwrap().0, None);
    Scanner::new(policies).request(&request, |_, evidence, _| found = Some(evidence));
    found.unwrap()
}

fn ids(count: u128) -> impl Iterator<Item = [u8; 16]> {
    (1..=count).map(|it| xxhash_rust::xxh3::xxh3_128(&it.to_be_bytes()).to_be_bytes())
}

const ERRORS: &str = "{name: errors, type: status_code, status_code: {status_codes: [ERROR]}}";

#[test]
fn the_processor_is_found_wherever_users_keep_it() {
    let indented = |text: &str| String::from_iter(text.lines().map(|line| format!("    {line}\n")));
    let config = format!("processors:\n{}", indented(&file(&[ERRORS])));
    let unused = "    tail_sampling/old: {policies: [{name: all, type: always_sample}]}\n";
    for text in [
        format!("\u{feff}{}", config.replace('\n', "\r\n")),
        format!("policies: [{ERRORS}]"),
        format!("kind: Service\n---\nspec:\n  config:\n{}", indented(&config)),
        format!("kind: ConfigMap\ndata:\n  relay: |\n{}", indented(&config)),
        format!(
            "{config}{unused}service: {{pipelines: {{traces: {{processors: [batch, tail_sampling]}}}}}}"
        ),
    ] {
        assert_eq!(meanings(&text), ["a span has the status ERROR"], "{text}");
    }
    let both = config.clone() + unused;
    assert!(read(&both).unwrap_err().problem.contains("tail_sampling, tail_sampling/old"));
    assert_eq!(
        etg_policy::parse(&both, Some("tail_sampling/old"), &|_| None).unwrap().policies.list()[0]
            .name,
        "all"
    );
    let wrong = format!("data:\n  relay: |\n{}", indented(&config.replace("ERROR", "FAILED")));
    assert_eq!(read(&wrong).unwrap_err().line, 6);
}

#[test]
fn variables_are_resolved_once_and_not_again_when_stored_policies_are_read() {
    let text = file(&[
        "{name: a, type: probabilistic, probabilistic: {sampling_percentage: '${env:SHARE}'}}",
        "{name: b, type: latency, latency: {threshold_ms: '${env:UNSET:-1_500}'}}",
        "{name: c, type: string_attribute, string_attribute: {key: tenant, values: '${TENANTS}'}}",
        "{name: d, type: string_attribute, string_attribute: {key: 'k${SHARE}', values: ['$${x}', a$]}}",
    ]);
    let expected = [
        "it is among 25% of IDs",
        "it lasts over 1500 ms",
        r#"tenant is "a" or "b""#,
        r#"k25 is "${x}" or "a$""#,
    ];
    assert_eq!(meanings(&text), expected);
    let policies = read(&text).unwrap().policies;
    let stored = Policies::from_stored(policies.stored()).unwrap();
    assert_eq!(Vec::from_iter(stored.list().iter().map(|it| &*it.meaning)), expected);
    assert_eq!(
        stored.stored(),
        read(&format!("# A comment\n{text}  num_traces: 5")).unwrap().policies.stored()
    );
    assert_ne!(stored, read(&text.replace("1_500", "1_501")).unwrap().policies);
}

#[test]
fn what_cannot_be_honoured_is_refused_by_name_at_its_line() {
    let ottl = |condition: &str| {
        format!("{{name: x, type: ottl_condition, ottl_condition: {{span: ['{condition}']}}}}")
    };
    let cases = [
        ("{name: x, type: my_extension}".into(), "`my_extension` is not supported"),
        ("{name: x, type: latancy}".into(), "did you mean `latency`"),
        ("{name: x, type: latency, threshold_ms: 5}".into(), "add a block `latency:`"),
        ("{name: x, type: latency, latency: {threshold: 5}}".into(), "did you mean `threshold_ms`"),
        (
            "{name: x, type: latency, latency: {threshold_ms: 5s}}".into(),
            "a whole number, not `5s`",
        ),
        ("{name: x, type: latency, latency: {threshold_ms: '${file:/a}'}}".into(), "${file:/a}"),
        ("{name: x, type: numeric_attribute, numeric_attribute: {key: a}}".into(), "other than 0"),
        ("{name: x, type: and, and: {and_sub_policy: []}}".into(), "`and_sub_policy` is empty"),
        ("{name: x, type: not, not: {not_sub_policy: {type: drop}}}".into(), "move it to the list"),
        ("{name: x, name: y}".into(), "given twice"),
        (ERRORS.into(), "two policies are named `errors`"),
        (ottl("Len(name) > 5"), "the function `Len`"),
        (ottl(r#"links["a"] == 1"#), "`links` is not supported"),
        (ottl(r#"attributes["a"] == attributes["b"]"#), "a path and a constant"),
        (ottl(r#"attributes["a"] == 1 + 2"#), "`+` is not supported"),
        (ottl(r#"IsMatch(name, "(")"#), "unclosed group"),
        (ottl(&"(".repeat(100_000)), "nested over 32"),
    ];
    for (policy, advice) in cases {
        let refusal: Refusal = read(&file(&[ERRORS, &policy as &String])).unwrap_err();
        assert!(refusal.line == 4 && refusal.problem.contains(advice), "{advice}: {refusal}");
    }
}

#[test]
fn files_past_the_limits_are_refused() {
    let doubling = (1..64).map(|n| format!("a{n}: &a{n} [*a{0}, *a{0}]\n", n - 1));
    let text = format!("a0: &a0 x\n{}", String::from_iter(doubling));
    assert!(read(&text).unwrap_err().problem.contains("16 MiB"));
    let many = Vec::from_iter((0..257).map(|n| ERRORS.replace("errors", &n.to_string())));
    let many = Vec::from_iter(many.iter().map(String::as_str));
    assert!(read(&file(&many)).unwrap_err().problem.contains("over 256"));
    let most = policies(&many[..256]);
    let failing = evidence(&most, json!({"status": {"code": 2}}));
    assert_eq!(most.verdict([1; 16], &failing, &Shares::default()).kept_by.len(), 256);
}

#[test]
fn an_and_is_triggered_by_its_rarest_part_within_its_draw() {
    let policies = policies(&[&format!(
        "{{name: x, type: and, and: {{and_sub_policy: [{{type: trace_flags}}, {{type: latency, latency: {{threshold_ms: 1}}}}, {ERRORS},
            {{type: probabilistic, probabilistic: {{sampling_percentage: 25}}}}]}}}}"
    )]);
    let slow = evidence(
        &policies,
        json!({"flags": 1, "startTimeUnixNano": 1, "endTimeUnixNano": 9_000_000}),
    );
    let mut trace = evidence(&policies, json!({"status": {"code": 2}}));
    let triggered = Vec::from_iter(ids(1000).filter(|&id| policies.is_triggered(id, &trace)));
    assert!((200..300).contains(&triggered.len()) && policies.slow_from_millis().is_none());
    assert!(!ids(1000).any(|id| policies.is_triggered(id, &slow)));
    trace += slow;
    let kept = ids(1000).filter(|&id| {
        policies.verdict(id, &trace, &Shares::default()).threshold.to_string() == "c"
    });
    assert_eq!(Vec::from_iter(kept), triggered);
}

#[test]
fn a_slow_trace_of_short_spans_is_triggered_by_its_extent() {
    let policies =
        policies(&["{name: x, type: latency, latency: {threshold_ms: 2, upper_threshold_ms: 3}}"]);
    let span = |start: u64, end: u64| {
        evidence(&policies, json!({"startTimeUnixNano": start, "endTimeUnixNano": end}))
    };
    let mut trace = span(1, 3_000_000);
    trace += span(0, 5);
    assert!(policies.slow_from_millis().is_some() && !policies.is_triggered([1; 16], &trace));
    for (end, is_kept) in [(3_000_001, true), (4_000_000, true), (4_000_001, false)] {
        trace += span(end, end);
        assert!(policies.is_triggered([1; 16], &trace));
        assert_eq!(
            policies.verdict([1; 16], &trace, &Shares::default()).kept_by.len(),
            usize::from(is_kept)
        );
    }
}

#[test]
fn limits_hold_in_a_window_however_it_is_divided_among_shards() {
    let cap = "{type: rate_limiting, rate_limiting: {spans_per_second: 2500}}";
    let policies = policies(&[
        &format!("{{name: capped, type: and, and: {{and_sub_policy: [{cap}, {ERRORS}]}}}}"),
        &format!(
            "{{name: budget, type: composite, composite: {{max_total_spans_per_second: 5000, rate_allocation: [{{policy: errors, percent: 25}}],
                composite_sub_policy: [{ERRORS}, {{name: rest, type: always_sample}}]}}}}"
        ),
    ]);
    let kinds = [json!({"status": {"code": 2}}), json!({})].map(|span| evidence(&policies, span));
    let traces = Vec::from_iter(ids(8000).zip(kinds.iter().cycle()));
    let mut demand = Demand::default();
    for shard in traces.chunks(3001) {
        let mut of_shard = Demand::default();
        shard.iter().for_each(|(id, trace)| policies.add_demand(*id, trace, &mut of_shard));
        demand += &of_shard;
    }
    let shares = policies.shares(&demand, Duration::from_millis(400));
    let verdicts =
        Vec::from_iter(traces.iter().map(|(id, trace)| policies.verdict(*id, trace, &shares)));
    // Of 4,000 failing spans the cap takes 1,000 and the budget 500. Of 4,000 others, the budget takes 1,000.
    for (kind, policy, expected) in [(0, 0, 1000), (0, 1, 500), (1, 0, 0), (1, 1, 1000)] {
        let kept =
            verdicts.iter().skip(kind).step_by(2).filter(|it| it.kept_by.contains(&policy)).count();
        assert!(kept.abs_diff(expected) <= expected / 10, "{kept} instead of {expected}");
    }
    assert!(verdicts.iter().all(|it| it.kept_by.is_empty() || it.threshold.to_string() == "c"));
    assert_eq!(
        Vec::from_iter(policies.list().iter().map(|it| it.needs_every_trace())),
        [false, true]
    );
}

#[test]
fn policies_that_version_13_has_stored_keep_their_meaning() {
    let array = json!({"arrayValue": {"values": [{"stringValue": "on"}]}});
    let span =
        json!({"name": "é", "endTimeUnixNano": "9", "attributes": [{"key": "a", "value": array}]});
    for (condition, held_then) in [
        (r#"not HasPrefix(attributes["route"], "/api")"#, true),
        (r#"IsMatch(attributes["a"], "on")"#, false),
        (r#"IsMatch(name, "\\w")"#, true),
        ("end_time - start_time > 1", true),
    ] {
        let policy =
            json!({"name": "x", "ottl_condition": {"span": [condition]}, "type": "ottl_condition"});
        let then = json!({"policies": [policy]}).to_string();
        let now = Policies::from_stored_in(&then, Dialect::Collector).unwrap();
        assert_eq!(Policies::from_stored_in(now.stored(), Dialect::First).unwrap().stored(), then);
        for (stored, holds) in [(&*then, held_then), (now.stored(), !held_then)] {
            let policies = Policies::from_stored(stored).unwrap();
            assert_eq!(policies.stored(), stored);
            assert_eq!(
                policies.is_triggered([1; 16], &evidence(&policies, span.clone())),
                holds,
                "{stored}"
            );
        }
    }
}

#[test]
fn brackets_and_quotes_may_be_indented_as_loosely_as_in_the_collector() {
    let with = |values: &str| {
        let policy = "name: x\n    type: string_attribute\n    string_attribute:\n      key: k";
        meanings(&file(&[&format!("{policy}\n      values: {values}")]))
    };
    for values in [
        "[\n        \"a b\",\n        \"c\",\n      ]",
        "[\n      \"a b\",\n      c\n      ]",
        "[\n\"a b\", c\n]",
        "[\"a\n      b\", c]",
    ] {
        assert_eq!(with(values), with("[a b, c]"), "{values}");
    }
}

#[test]
fn a_tab_may_indent_within_brackets_and_a_comment_needs_no_space_after_them() {
    for text in [
        format!("a:\n  tail_sampling:\n    policies: [\n\t{ERRORS}]"),
        format!("policies: [{ERRORS}]# all"),
    ] {
        assert!(read(&text).is_ok(), "the reader is stricter than the Collector's: {text}");
    }
}

/// Whether `policy` keeps a trace of one span with these `members`.
fn keeps(policy: &str, members: &Value) -> bool {
    let policies = Policies::from_stored(policies(&[policy]).stored()).unwrap();
    let evidence = evidence(&policies, members.clone());
    !policies.verdict([1; 16], &evidence, &Shares::default()).kept_by.is_empty()
}

fn ottl(context: &str, condition: &str) -> String {
    format!("{{name: x, type: ottl_condition, ottl_condition: {{{context}: ['{condition}']}}}}")
}

#[test]
fn an_operand_may_stand_in_parentheses() {
    let span = json!({"name": "a", "startTimeUnixNano": "1", "endTimeUnixNano": "2000000001"});
    for (condition, holds) in [
        (r#"(end_time - start_time) > Duration("1s")"#, true),
        (r#"((end_time - start_time)) > (Duration("3s"))"#, false),
        (r#"Duration("1s") < (span.end_time - span.start_time)"#, true),
        (r#"((end_time - start_time) > Duration("1s") and (name == "a"))"#, true),
        (r#"not (end_time_unix_nano - start_time_unix_nano) > (5)"#, false),
        (r#"(IsMatch(name, "b")) or (IsRootSpan() and (true))"#, true),
    ] {
        assert_eq!(keeps(&ottl("span", condition), &span), holds, "{condition}");
    }
    let deep = format!("1 < {}kind", "(".repeat(100_000));
    assert!(read(&file(&[&ottl("span", &deep)])).is_err());
}

#[test]
fn a_configuration_within_a_string_may_quote_its_keys() {
    let policy = json!({"name": "all", "type": "always_sample"});
    let config = json!({"processors": {"tail_sampling": {"policies": [policy]}}}).to_string();
    let remark = "tail_sampling: see: the policies below";
    for config in [config.clone(), config.replace('"', "'").replace(':', " : ")] {
        let manifest = json!({"data": {"remark": remark, "relay": config}});
        assert_eq!(meanings(&manifest.to_string()), ["it has any span"]);
    }
}

/// `kubectl get` prints an object together with a copy of what was last applied.
#[test]
fn the_copy_in_an_annotation_is_no_second_processor() {
    let config =
        |name| json!({"tail_sampling": {"policies": [{"name": name, "type": "always_sample"}]}});
    let copy = json!({"spec": {"config": config("old")}}).to_string();
    let annotations = json!({"kubectl.kubernetes.io/last-applied-configuration": copy,
        "kapp.k14s.io/original": copy, "script": "jq '.tail_sampling' | grep '\"policies\":' a: b: c"});
    let object =
        json!({"metadata": {"annotations": annotations}, "spec": {"config": config("new")}});
    assert_eq!(read(&object.to_string()).unwrap().policies.list()[0].name, "new");
}

#[test]
fn an_empty_list_of_values_matches_nothing_and_is_noted() {
    let span =
        json!({"traceState": "k=a", "attributes": [{"key": "k", "value": {"stringValue": "a"}}]});
    for (kind, more, is_kept) in [
        ("string_attribute", "", false),
        ("string_attribute", ", enabled_regex_matching: true", false),
        ("string_attribute", ", invert_match: true", true),
        ("trace_state", "", false),
    ] {
        let policy = format!("{{name: x, type: {kind}, {kind}: {{key: k, values: []{more}}}}}");
        assert_eq!(keeps(&policy, &span), is_kept, "{policy}");
        let notes = read(&file(&[&policy])).unwrap().notes;
        assert!(notes.iter().any(|it| it.text.contains("`values` is empty")), "{notes:?}");
    }
}

#[test]
fn a_limit_or_a_drop_is_noted_as_not_thinning_the_error_traces() {
    let limit = "{type: rate_limiting, rate_limiting: {spans_per_second: 60}}";
    let all = "{type: always_sample}";
    for (policy, words) in [
        (
            format!("{{name: x, type: and, and: {{and_sub_policy: [{limit}]}}}}"),
            "thins no error traces",
        ),
        (format!("{{name: x, type: drop, drop: {{drop_sub_policy: [{all}]}}}}"), "is still stored"),
    ] {
        let notes = read(&file(&[&policy])).unwrap().notes;
        assert!(matches!(&notes[..], [note] if note.text.contains(words)), "{notes:?}");
    }
}

#[test]
fn a_value_with_a_separate_accent_is_warned_of_with_its_usual_form() {
    let warnings = |value: &str| {
        let settings = format!("string_attribute: {{key: city, values: [{value}]}}");
        read(&file(&[&format!("{{name: x, type: string_attribute, {settings}}}")]))
            .unwrap()
            .warnings
    };
    assert!(warnings("Z\u{fc}rich").is_empty());
    assert!(matches!(&warnings("Zu\u{308}rich")[..], [it] if it.text.contains("\"Z\u{fc}rich\"")));
}

#[test]
fn a_dropped_trace_is_judged_again_if_a_later_span_can_undo_the_drop() {
    let with_drop = |test: &str| {
        let drop =
            format!("{{name: d, type: drop, drop: {{drop_sub_policy: [{{name: t, {test}}}]}}}}");
        policies(&[&drop, &ottl("span", r#"name == "checkout""#)])
    };
    let span = |name, millis: u64| json!({"name": name, "startTimeUnixNano": "1", "endTimeUnixNano": millis * 1_000_000});
    for test in [
        "type: not, not: {not_sub_policy: {name: s, type: latency, latency: {threshold_ms: 5000}}}",
        "type: latency, latency: {threshold_ms: 0, upper_threshold_ms: 5000}",
        "type: span_count, span_count: {min_spans: 1, max_spans: 1}",
    ] {
        let policies = with_drop(test);
        let [first, slow, other] = [span("checkout", 10), span("job", 10_000), span("other", 10)]
            .map(|it| evidence(&policies, it));
        assert_eq!(policies.verdict([1; 16], &first, &Shares::default()).dropped_by, Some(0));
        assert!(policies.can_be_completed() && policies.awaits_more([1; 16], &first), "{test}");
        assert!(policies.is_advanced_by([1; 16], &first, slow), "{test}");
        assert!(!policies.awaits_more([1; 16], &other), "no policy would keep it");
    }
    assert!(!with_drop("type: status_code, status_code: {status_codes: [OK]}").can_be_completed());
}

#[test]
fn of_a_key_that_comes_twice_the_first_value_counts() {
    let twice = ["a", "b"].map(|it| json!({"key": "k", "value": {"stringValue": it}}));
    let span = json!({"attributes": twice, "events": [{"attributes": twice}]});
    for (value, is_kept) in [("a", true), ("b", false)] {
        let condition = format!(r#"attributes["k"] == "{value}""#);
        let plain = format!(
            "{{name: x, type: string_attribute, string_attribute: {{key: k, values: [{value}]}}}}"
        );
        for policy in [plain, ottl("span", &condition), ottl("spanevent", &condition)] {
            assert_eq!(keeps(&policy, &span), is_kept, "{policy}");
        }
    }
}

#[test]
fn a_failure_that_propagates_ends_a_composite() {
    let prefix = r#"{type: ottl_condition, ottl_condition: {error_mode: propagate, span: ['HasPrefix(attributes["k"], "a")']}}"#;
    let never = "{type: span_count, span_count: {min_spans: 2}}";
    let not = format!("{{type: not, not: {{not_sub_policy: {prefix}}}}}");
    let and = |a: &str, b: &str| format!("{{type: and, and: {{and_sub_policy: [{a}, {b}]}}}}");
    let other = json!({"attributes": [{"key": "k", "value": {"stringValue": "b"}}]});
    for (first, is_reached) in [
        (prefix.into(), true),
        (and(prefix, never), true),
        (and(&not, never), true),
        (and(never, prefix), false),
    ] {
        let policy = format!(
            "{{name: x, type: composite, composite: {{max_total_spans_per_second: 9, composite_sub_policy: [{first}, {{type: always_sample}}]}}}}"
        );
        assert_eq!(
            [keeps(&policy, &json!({})), keeps(&policy, &other)],
            [!is_reached, true],
            "{first}"
        );
    }
}
