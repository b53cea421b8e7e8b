//! Generated conditions, patterns and spans, of which the stock Collector and `etg` must keep the same traces.
//!
//! The generators stay clear of the differences that the manual lists. So no attribute is compared with a constant of
//! another type that spells the same value, and a policy that depends on the order of spans is judged on traces of one span.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use etg_span::otlp::protobuf::put_header;
use fastrand::Rng;
use serde_json::{Value, json};

use super::collector::{kept_by_collector, kept_by_etg, policy, record, run_collector};
use crate::harness::World;

const SEED: u64 = 1;
const POLICIES: usize = 400;
/// Those with an even number have one span.
const TRACES: u128 = 300;
/// What texts are made of, with `|` between the pieces.
const PIECES: &str =
    "/api|a|b|A|k|\u{212a}|7|٣|é|語| |\u{a0}|\x0b|\x08|\n|\u{2028}|<|>|&|-|.|[|]|{|_|~|\"|\\|a{02}";
/// What patterns are made of, with spaces between the pieces.
const ATOMS: &str = r#"a b 7 é /api " , : . \. \w \W \d \D \s \S \< \> \_ \[ \\ \141 \x41 \x{e9} \Q.\E \Q[\E \pL \PL \p{^Han} _?{ ] a{02}
    [\w-.] [^\w] [\W7] [^\S\n] [a&&b] [+--] [a~~b] [a[] [^[] []a] [^]a] [a-] [\<-\>] [[:alpha:]] [[:^digit:]] [^a] \x{fffd} e\+ e-7 null u00"#;

fn pick<T: Copy>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())]
}

fn field(number: u32, content: &[u8]) -> Vec<u8> {
    let mut header = Vec::new();
    put_header(number, content.len(), &mut header);
    [&header, content].concat()
}

fn pair(key: &[u8], value: &[u8]) -> Vec<u8> {
    [field(1, key), field(2, value)].concat()
}

fn text(rng: &mut Rng) -> Vec<u8> {
    let not_utf8: [&[u8]; 2] = [b"\xe4", b"\xe8\xaa"];
    let pieces = Vec::from_iter(PIECES.split('|').map(str::as_bytes).chain(not_utf8));
    match rng.u8(..6) {
        0 => pick(rng, &["/api", "/api/a", "2", "2.0"]).into(),
        _ => (0..rng.u8(..4)).flat_map(|_| pick(rng, &pieces)).copied().collect(),
    }
}

/// An `AnyValue` with a number or a truth.
fn scalar(rng: &mut Rng) -> Vec<u8> {
    let doubles = [7.0, 0.5, -0.0, 1e21, 1e20, 1.5e-7, f64::INFINITY, f64::NEG_INFINITY, f64::NAN];
    match rng.u8(..4) {
        0 => vec![0x10, rng.u8(..2)],
        1 => vec![0x18, rng.u8(5..9)],
        _ => [&[0x21][..], &pick(rng, &doubles).to_le_bytes()].concat(),
    }
}

/// An `AnyValue` with an array, a map, bytes or nothing.
fn composite(rng: &mut Rng) -> Vec<u8> {
    let inner = |rng: &mut Rng| match rng.u8(..4) {
        0 => composite(rng),
        1 => scalar(rng),
        _ => field(1, &text(rng)),
    };
    let items = 0..rng.u8(..3);
    match rng.u8(..8) {
        0 => Vec::new(),
        1 => field(7, &text(rng)),
        2 | 3 => {
            field(6, &Vec::from_iter(items.flat_map(|_| field(1, &pair(&text(rng), &inner(rng))))))
        }
        _ => field(5, &Vec::from_iter(items.flat_map(|_| field(1, &inner(rng))))),
    }
}

/// Most of the attributes `text`, `scalar` and `composite`, as fields with this `number`.
fn attributes(rng: &mut Rng, number: u32) -> Vec<u8> {
    let all =
        [("text", field(1, &text(rng))), ("scalar", scalar(rng)), ("composite", composite(rng))];
    let some = all.iter().filter(|_| rng.u8(..4) > 0);
    some.flat_map(|(key, value)| field(number, &pair(key.as_bytes(), value))).collect()
}

/// A request with one span.
fn request(rng: &mut Rng, trace: u128) -> Vec<u8> {
    let time =
        |tag: u8, seconds: u64| [&[tag][..], &(seconds * 1_000_000_000).to_le_bytes()].concat();
    let mut span = vec![
        field(1, &trace.to_be_bytes()),
        field(2, &rng.u64(1..).to_be_bytes()),
        field(5, pick(rng, &["/api/a", "a b", "é<", "7"]).as_bytes()),
        vec![0x30, rng.u8(1..4)],
        time(0x39, 1_800_000_000),
        time(0x41, 1_800_000_000 + rng.u64(..3)),
        attributes(rng, 9),
    ];
    span.extend(
        (0..rng.u8(..3)).map(|_| field(11, &[field(2, b"a"), attributes(rng, 3)].concat())),
    );
    let mut resource =
        vec![field(1, &pair(b"service.name", &field(1, b"shop"))), attributes(rng, 1)];
    if trace == 1 {
        // The Collector copies the first resource into its span metrics, which `run_collector` decodes as UTF-8.
        resource.pop();
    }
    field(1, &[field(1, &resource.concat()), field(2, &field(2, &span.concat()))].concat())
}

fn pattern(rng: &mut Rng) -> String {
    let atoms = Vec::from_iter(ATOMS.split_whitespace());
    String::from_iter((0..rng.u8(1..3)).map(|_| {
        let before = pick(rng, &["", "", "", "", "^", r"\b", r"\B", "(?i)", "(?s)", "(?m)^"]);
        let atom = match rng.u8(..5) {
            0 => format!("({}|{})", pick(rng, &atoms), pick(rng, &atoms)),
            _ => pick(rng, &atoms).into(),
        };
        format!("{before}{atom}{}", pick(rng, &["", "", "", "+", "?", "{2}", "{1,36}", "$", r"\b"]))
    }))
}

/// A condition in the `context` `span` or `spanevent`.
fn condition(rng: &mut Rng, context: &str, depth: u8) -> String {
    let owner = pick(rng, &[context, context, "resource"]);
    let attribute = |key: &str| format!("{owner}.attributes[{key:?}]");
    let any = attribute(pick(rng, &["text", "scalar", "composite", "composite"]));
    let (equality, order) = (pick(rng, &["==", "!="]), pick(rng, &["==", "!=", "<", ">="]));
    let not = pick(rng, &["", "not "]);
    if depth > 0 && rng.bool() {
        let [left, right] = [(); 2].map(|()| condition(rng, context, depth - 1));
        return format!("{not}({left} {} {right})", pick(rng, &["and", "or"]));
    }
    let compared = pick(rng, &["", "", " == false", " != false"]);
    let test = match rng.u8(..14) {
        0..4 => {
            let function = pick(rng, &["HasPrefix", "HasSuffix"]);
            let paths = [
                &*attribute("text"),
                &attribute("text"),
                &attribute("composite"),
                "span.name",
                "span.kind",
            ];
            format!(
                "{function}({}, {:?}){compared}",
                pick(rng, &paths),
                pick(rng, &["/api", "a", ".", ""])
            )
        }
        4..8 => format!("IsMatch({any}, {:?}){compared}", pattern(rng)),
        8 => format!("{any} {equality} {}", pick(rng, &["nil", r#""/api""#, r#""2""#, "true"])),
        9 => format!("{} {order} {}", attribute("scalar"), pick(rng, &["7", "0.5"])),
        10 => format!("span.kind {equality} {}", pick(rng, &["SPAN_KIND_SERVER", r#""2""#])),
        11 => format!("span.name {equality} {}", pick(rng, &["7", r#""7""#, "nil"])),
        12 => {
            let (unit, bound) =
                (pick(rng, &["", "_unix_nano"]), pick(rng, &["1000000000", r#"Duration("1s")"#]));
            format!("span.end_time{unit} - span.start_time{unit} {order} {bound}")
        }
        _ => rng.bool().to_string(),
    };
    format!("{not}{test}")
}

/// A list of policies, and whether the Collector's verdict depends on the order of a trace's spans.
fn policies(rng: &mut Rng) -> (Value, bool) {
    let mode = pick(rng, &["ignore", "silent", "silent", "propagate"]);
    let mut settings = json!({"error_mode": mode});
    let test = match rng.u8(..6) {
        0 | 1 => policy(
            "string_attribute",
            json!({"key": "text", "values": [pattern(rng)], "enabled_regex_matching": true}),
        ),
        _ => {
            for context in
                pick(rng, &[&["span"][..], &["span"], &["spanevent"], &["span", "spanevent"]])
            {
                settings[context] =
                    (0..pick(rng, &[1, 1, 2])).map(|_| condition(rng, context, 2)).collect();
            }
            policy("ottl_condition", settings)
        }
    };
    let propagates = mode == "propagate" && test["type"] == "ottl_condition";
    let all = json!({"name": "all", "type": "always_sample"});
    match rng.u8(..4) {
        0 => (json!([all, policy("drop", json!({"drop_sub_policy": [test]}))]), propagates),
        1 => (json!([policy("not", json!({"not_sub_policy": test}))]), false),
        _ => (json!([test]), propagates),
    }
}

#[test]
fn both_keep_the_same_traces_under_generated_conditions_and_patterns() {
    let seed = std::env::var("ETG_POLICY_SEED").map_or(SEED, |it| it.parse().unwrap());
    let (world, rng) = (World::new(0), &mut Rng::with_seed(seed));
    let spans = (1..=TRACES).flat_map(|trace| vec![trace; 1 + trace as usize % 2]);
    let traffic = Vec::from_iter(spans.flat_map(|trace| request(rng, trace)));
    fs::write(world.path("traffic"), record(&traffic)).unwrap();
    let cases = BTreeMap::from_iter((0..POLICIES).map(|it| (format!("p{it}"), policies(rng))));
    let files = BTreeMap::from_iter(cases.iter().map(|(name, (policies, _))| {
        let (file, processor) =
            (world.path(format!("{name}.yaml")), format!("tail_sampling/{name}"));
        fs::write(&file, json!({"processors": {processor: {"policies": policies}}}).to_string())
            .unwrap();
        (name.clone(), file.display().to_string())
    }));
    run_collector(&world, &files, &traffic);

    let (mut wrong, mut selective) = (Vec::new(), 0);
    for (name, (policies, depends_on_order)) in &cases {
        let [ours, theirs] = [kept_by_etg(&world, &files[name]), kept_by_collector(&world, name)]
            .map(|it| {
                BTreeSet::from_iter(it.keys().map(|id| u128::from_str_radix(id, 16).unwrap()))
            });
        let lost = Vec::from_iter(theirs.difference(&ours).take(3));
        let extra = ours.difference(&theirs).filter(|&trace| !depends_on_order || trace % 2 == 0);
        let extra = Vec::from_iter(extra.take(3));
        if !lost.is_empty() || !extra.is_empty() {
            wrong.push(format!("{policies}: etg lacks {lost:?} and adds {extra:?}"));
        }
        selective += usize::from((1..TRACES as usize).contains(&theirs.len()));
    }
    assert!(wrong.is_empty(), "{} differ with seed {seed}:\n{}", wrong.len(), wrong.join("\n"));
    assert!(selective > POLICIES / 2, "only {selective} policies tell traces apart");
}
