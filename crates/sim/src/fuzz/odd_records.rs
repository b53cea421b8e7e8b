//! OTLP as no sensible producer writes it: fields out of order, repeated, unknown or misspelt.

use arbitrary::Unstructured;
use prost::encoding::{bytes, fixed32, fixed64, uint64};

use super::input::choose;

const SPAN_DEPTH: usize = 3;
const KEYS: [&str; 5] = ["error", "code", "ok", "other", ""];
const TEXTS: [&str; 5] = ["true", "1", "503", "no", ""];
const NUMBERS: [u64; 6] = [0, 1, 2, 500, u64::MAX, (1 << 32) + 2];

fn pick<T: Copy>(input: &mut Unstructured, choices: &[T]) -> T {
    choices[choose(input, choices.len())]
}

/// A request at depth 0, and so on down to a span.
pub fn protobuf(input: &mut Unstructured, depth: usize) -> Vec<u8> {
    if depth == SPAN_DEPTH {
        return protobuf_span(input);
    }
    let (mut out, children) = (Vec::new(), [1, 2, 2][depth]);
    for _ in 0..=choose(input, 4) {
        match choose(input, 8) {
            4 if depth == 1 => bytes::encode(1000, &protobuf(input, depth + 1), &mut out),
            0..5 => bytes::encode(children, &protobuf(input, depth + 1), &mut out),
            5 => bytes::encode(3 - children, &vec![0x10, choose(input, 3) as u8], &mut out),
            _ => unknown_field(input, children, &mut out),
        }
    }
    out
}

fn protobuf_span(input: &mut Unstructured) -> Vec<u8> {
    let mut out = Vec::new();
    let (fields, id_place) = (1 + choose(input, 5), choose(input, 2));
    for place in 0..=fields {
        match if place == id_place { 0 } else { choose(input, 9) } {
            0 => {
                let length = pick(input, &[16, 16, 16, 16, 16, 16, 8, 0]);
                bytes::encode(1, &vec![pick(input, &[1, 2, 0xab, 1, 2, 0]); length], &mut out);
            }
            1 | 2 => fixed64::encode(7, &pick(input, &NUMBERS), &mut out),
            3..6 => bytes::encode(9, &protobuf_attribute(input), &mut out),
            6 => {
                let mut status = Vec::new();
                (0..choose(input, 3))
                    .for_each(|_| uint64::encode(3, &pick(input, &NUMBERS), &mut status));
                bytes::encode(15, &status, &mut out);
            }
            7 => bytes::encode(5, &vec![pick(input, b"x\xff"); pick(input, &[1, 200])], &mut out),
            _ => {
                let number = pick(input, &[1, 7, 9, 15]);
                unknown_field(input, number, &mut out);
            }
        }
    }
    out
}

fn protobuf_attribute(input: &mut Unstructured) -> Vec<u8> {
    let mut out = Vec::new();
    for &field in pick::<&[u32]>(input, &[&[1, 2], &[1, 2], &[2, 1], &[1, 2, 1], &[1, 2, 2], &[1]])
    {
        let mut content = Vec::new();
        match (field, choose(input, 5)) {
            (1, key) => content.extend(KEYS[key].bytes()),
            (_, 0 | 1) => bytes::encode(1, &Vec::from(pick(input, &TEXTS)), &mut content),
            (_, 4) => fixed64::encode(4, &f64::NAN.to_bits(), &mut content),
            (_, kind) => uint64::encode(kind as u32, &pick(input, &NUMBERS), &mut content),
        }
        bytes::encode(field, &content, &mut out);
    }
    out
}

/// One with a new number, a group, or one with the `known` number and a wrong type.
fn unknown_field(input: &mut Unstructured, known: u32, out: &mut Vec<u8>) {
    match choose(input, 4) {
        0 => uint64::encode(1000, &pick(input, &NUMBERS), out),
        1 => bytes::encode(99, &vec![choose(input, 256) as u8; 3], out),
        2 => out.extend([0xa3, 0x01, 0x0a, 0x01, 0xff, 0xa4, 0x01]),
        _ => fixed32::encode(known, &2, out),
    }
}

/// Likewise.
pub fn json(input: &mut Unstructured, depth: usize) -> String {
    const CHILDREN: [&[&str]; 3] = [
        &["resourceSpans", "resource_spans"],
        &["scopeSpans", "scope_spans", "instrumentationLibrarySpans"],
        &["spans", r"sp\u0061ns"],
    ];
    if depth == SPAN_DEPTH {
        return json_span(input);
    }
    let members = (0..=choose(input, 3)).map(|_| match choose(input, 12) {
        0..8 => {
            let children: Vec<_> = (0..=choose(input, 2)).map(|_| json(input, depth + 1)).collect();
            format!(r#""{}":[{}]"#, pick(input, CHILDREN[depth]), children.join(" ,"))
        }
        8 => format!(r#""{}":null"#, CHILDREN[depth][0]),
        _ => unknown_member(input),
    });
    format!("{{{}}}", members.collect::<Vec<_>>().join(","))
}

fn json_span(input: &mut Unstructured) -> String {
    const ID_ENDS: [&str; 7] = ["1a", "1A", "02", r"1\u0061", "02", "00", "g"];
    const CODES: [&str; 8] =
        ["2", "1", r#""2""#, r#""STATUS_CODE_ERROR""#, "2.0", "20e-1", "null", "[2]"];
    const TIMES: [&str; 6] = ["1", r#""2""#, "-1", "3e0", r#""18446744073709551615""#, "{}"];
    let (fields, id_place) = (1 + choose(input, 4), choose(input, 2));
    let members =
        (0..=fields).map(|place| match if place == id_place { 0 } else { choose(input, 7) } {
            0 => format!(
                r#""{}":"{:030}{}""#,
                pick(input, &["traceId", "trace_id"]),
                0,
                pick(input, &ID_ENDS)
            ),
            1 | 2 => format!(r#""startTimeUnixNano" : {}"#, pick(input, &TIMES)),
            3 | 4 => {
                format!(r#""attributes":[{},{}]"#, json_attribute(input), json_attribute(input))
            }
            5 => format!(r#""status":{{"code":{}}}"#, pick(input, &CODES)),
            _ => unknown_member(input),
        });
    format!("{{ {}\t}}", members.collect::<Vec<_>>().join(","))
}

fn json_attribute(input: &mut Unstructured) -> String {
    let key =
        format!(r#""key":"{}""#, pick(input, &[KEYS[0], KEYS[1], KEYS[2], KEYS[3], r"\u0065rror"]));
    let value = match choose(input, 5) {
        0 | 1 => format!(r#""stringValue":"{}""#, pick(input, &TEXTS)),
        2 => format!(r#""boolValue":{}"#, pick(input, &["true", "false", "null"])),
        3 => format!(r#""intValue":{}"#, pick(input, &["1", "500", r#""500""#, r#""-7""#])),
        _ => r#""doubleValue":"NaN""#.into(),
    };
    match choose(input, 8) {
        0..5 => format!(r#"{{{key},"value":{{{value}}}}}"#),
        5 | 6 => format!(r#"{{"value":{{{value}}},{key}}}"#),
        _ => "7".into(),
    }
}

fn unknown_member(input: &mut Unstructured) -> String {
    const MEMBERS: [&str; 5] = [
        r#""resource":{"attributes":[{"key":"error","value":{"boolValue":true}}]}"#,
        r#""new":[{"spans":[]},-0.5E+3,true]"#,
        r#""name":"\"é\ud83d\ude00\\""#,
        r#""\ud800":"\udc00""#,
        r#""schemaUrl":null"#,
    ];
    pick(input, &MEMBERS).into()
}
