//! Which spans are errors.

use std::cmp::Ordering::{self, Equal, Greater, Less};

use anyhow::{Context, Result, ensure};
use etg_conventions::{GrpcStatus, Key, synonyms};
use regex::bytes::Regex;

use crate::decoded::Value;

/// Each spelling of an ordering operator with the outcomes of a comparison that it accepts, the longer ones first.
const ORDERINGS: [(&str, &[Ordering]); 6] = [
    (">=", &[Greater, Equal]),
    ("=>", &[Greater, Equal]),
    ("<=", &[Less, Equal]),
    ("=<", &[Less, Equal]),
    (">", &[Greater]),
    ("<", &[Less]),
];

/// The user's error rules. The tags `error=1` and `error=true` are errors under any rules.
#[derive(Clone, Debug, Default)]
pub struct Rules(Vec<Rule>);

impl Rules {
    /// Reads rules as `--error-rule` takes them, such as `http.response.status_code>=500`.
    pub fn parse(rules: &[String]) -> Result<Self> {
        let parse =
            |rule: &String| Rule::parse(rule).with_context(|| format!("bad error rule `{rule}`"));
        rules.iter().map(parse).collect::<Result<_>>().map(Self)
    }

    pub(crate) fn is_error(&self, tags: &[u8]) -> bool {
        tags.split(|&b| b == b'&').any(|tag| {
            let is_added = |rule: &Rule| {
                let at = tag.iter().position(|&b| b == b'=');
                at.is_some_and(|at| {
                    rule.has_key(&tag[..at]) && rule.matches(&Value::Text(tag[at + 1..].into()))
                })
            };
            tag == b"error=1" || tag == b"error=true" || self.0.iter().any(is_added)
        })
    }

    pub(crate) fn is_error_attribute(&self, key: &[u8], value: &Value) -> bool {
        let is_number = matches!(value, Value::Integer(_) | Value::Double(_));
        (key == b"error" && !is_number && matches!(&text(value)[..], b"1" | b"true"))
            || self.0.iter().any(|rule| rule.has_key(key) && rule.matches(value))
    }
}

#[derive(Clone, Debug)]
struct Rule {
    key: String,
    is_negated: bool,
    test: Test,
}

#[derive(Clone, Debug)]
enum Test {
    Is(String),
    /// Such as `5xx`.
    Class(String),
    Compares(&'static [Ordering], Number),
    Matches(Regex),
}

/// A double, and the integer that it may have rounded.
type Number = (f64, Option<i64>);

impl Rule {
    fn parse(rule: &str) -> Result<Self> {
        let (key, rest) =
            rule.split_at(rule.find(['=', '!', '<', '>']).context("it has no operator")?);
        ensure!(!key.is_empty(), "it has no key");
        let ordering = ORDERINGS.into_iter().find_map(|(operator, accepted)| {
            Some(Test::Compares(
                accepted,
                decimal(unquoted(rest.strip_prefix(operator)?).as_bytes())?,
            ))
        });
        let pattern = ["=~", "!~", "!=~"].into_iter().find_map(|it| rest.strip_prefix(it));
        let test = match (ordering, pattern) {
            (Some(test), _) => test,
            (_, Some(pattern)) => {
                whole_match(unquoted(pattern)).unwrap_or_else(|| Test::Is(format!("~{pattern}")))
            }
            _ => {
                let value = rest
                    .strip_prefix("!=")
                    .or(rest.strip_prefix('='))
                    .context("its value is not a number")?;
                let value = value.trim_start_matches('=').trim();
                match value.as_bytes() {
                    [b'0'..=b'9', b'0'..=b'9' | b'x' | b'X', b'x' | b'X'] => {
                        Test::Class(value.into())
                    }
                    _ => Test::Is(unquoted(value).into()),
                }
            }
        };
        Ok(Self { key: unquoted(key).into(), is_negated: rest.starts_with('!'), test })
    }

    fn has_key(&self, key: &[u8]) -> bool {
        synonyms(&self.key).any(|it| it.as_bytes() == key)
    }

    fn matches(&self, value: &Value) -> bool {
        let mut forms = vec![value.clone()];
        if let Value::Text(text) = value {
            let trimmed =
                &text[..text.iter().rposition(|it| !b" \t".contains(it)).map_or(0, |it| it + 1)];
            let whole = trimmed.split(|&it| it == b'.').next().unwrap_or_default();
            let is_whole = decimal(whole).is_some()
                && matches!(&trimmed[whole.len()..], [b'.', b'0', zeros @ ..] if zeros.iter().all(|&it| it == b'0'));
            forms.push(Value::Text(if is_whole { whole } else { trimmed }.into()));
        }
        forms.iter().any(|it| self.passes(it)) != self.is_negated
    }

    fn passes(&self, value: &Value) -> bool {
        let is_status = Key::of(self.key.as_bytes()) == Some(Key::RpcStatus);
        let status = |text: &[u8]| GrpcStatus::of(text.into()).filter(|_| is_status);
        match (status(&text(value)), &self.test) {
            (Some(found), Test::Is(wanted)) => status(wanted.as_bytes()) == Some(found),
            (Some(found), test) => {
                let forms =
                    [value, &Value::Integer(found.number()), &Value::Text(found.name().into())];
                forms.into_iter().any(|it| test.passes(it))
            }
            (None, test) => test.passes(value),
        }
    }
}

impl Test {
    fn passes(&self, value: &Value) -> bool {
        let (text, number) = (text(value), number(value));
        let compared = |other: Number| match (number?, other) {
            ((_, Some(found)), (_, Some(other))) => Some(found.cmp(&other)),
            ((found, _), (other, _)) => found.partial_cmp(&other),
        };
        match (self, value) {
            (Self::Is(wanted), Value::Text(_)) => {
                let fraction = text.strip_prefix(format!("{wanted}.").as_bytes()).unwrap_or(b"");
                let is_zeros = !fraction.is_empty() && fraction.iter().all(|&it| it == b'0');
                text == wanted.as_bytes()
                    || is_zeros && decimal(wanted.as_bytes()).is_some_and(|it| it.1.is_some())
            }
            (Self::Is(wanted), Value::Bool(_)) => text == wanted.to_lowercase().as_bytes(),
            (Self::Is(wanted), _) => decimal(wanted.as_bytes()).and_then(compared) == Some(Equal),
            (Self::Class(class), _) => {
                let bound = |digit| class.replace(['x', 'X'], digit).parse().unwrap_or(f64::NAN);
                text == class.as_bytes()
                    || number.is_some_and(|it| (bound("0")..bound("9") + 1.0).contains(&it.0))
            }
            (Self::Compares(accepted, bound), _) => {
                compared(*bound).is_some_and(|it| accepted.contains(&it))
            }
            (Self::Matches(pattern), _) => {
                pattern.is_match(&text)
                    || pattern.is_match(String::from_utf8_lossy(&text).as_bytes())
            }
        }
    }
}

fn whole_match(pattern: &str) -> Option<Test> {
    let braces = Regex::new(r"(\\[pPx]\{|\\.|\{[0-9][0-9,]*\})|(\{)").ok()?;
    let escape = |found: &regex::bytes::Captures| {
        found.get(1).map_or(&br"\{"[..], |it| it.as_bytes()).to_vec()
    };
    let pattern = String::from_utf8(braces.replace_all(pattern.as_bytes(), escape).into()).ok()?;
    Regex::new(&pattern).and(Regex::new(&format!("^(?s:{pattern})$"))).ok().map(Test::Matches)
}

/// Without the spaces and the quotes around it.
fn unquoted(text: &str) -> &str {
    let text = text.trim();
    match text.as_bytes() {
        [first @ (b'"' | b'\''), inner @ .., last] if first == last && !inner.contains(first) => {
            &text[1..text.len() - 1]
        }
        _ => text,
    }
}

fn text(value: &Value) -> Vec<u8> {
    match value {
        Value::Text(text) => text.clone(),
        Value::Bool(truth) => truth.to_string().into(),
        Value::Integer(number) => number.to_string().into(),
        Value::Double(number) => number.to_string().into(),
    }
}

fn number(value: &Value) -> Option<Number> {
    match value {
        Value::Double(double) => double.is_finite().then_some((*double, None)),
        _ => decimal(&text(value)),
    }
}

fn decimal(text: &[u8]) -> Option<Number> {
    let text = str::from_utf8(text).ok()?;
    text.trim_start_matches('-').starts_with(|it: char| it.is_ascii_digit()).then_some(())?;
    match text.parse::<i64>() {
        Ok(integer) => Some((integer as f64, Some(integer))),
        Err(_) if text.contains('.') && text.len() <= 64 => {
            Some((text.parse().ok().filter(|it: &f64| it.is_finite())?, None))
        }
        Err(_) => None,
    }
}
