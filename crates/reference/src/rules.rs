//! Which spans are errors.

use std::cmp::Ordering::{self, Equal, Greater, Less};

use anyhow::{Context, Result, ensure};

use crate::decoded;

/// Each operator with the outcomes of a comparison that it accepts, the longer ones first.
const OPERATORS: [(&str, &[Ordering]); 6] = [
    ("!=", &[Less, Greater]),
    (">=", &[Greater, Equal]),
    ("<=", &[Less, Equal]),
    ("=", &[Equal]),
    (">", &[Greater]),
    ("<", &[Less]),
];

/// The user's error rules. The tags `error=1` and `error=true` are errors under any rules.
#[derive(Clone, Debug, Default)]
pub struct Rules(Vec<Rule>);

impl Rules {
    /// Reads rules as `--error-rule` takes them, such as `http.status_code>=500`.
    pub fn parse(rules: &[String]) -> Result<Self> {
        let parse =
            |rule: &String| Rule::parse(rule).with_context(|| format!("bad error rule `{rule}`"));
        rules.iter().map(parse).collect::<Result<_>>().map(Self)
    }

    pub(crate) fn is_error(&self, tags: &[u8]) -> bool {
        tags.split(|&b| b == b'&').any(|tag| {
            tag == b"error=1" || tag == b"error=true" || self.0.iter().any(|rule| rule.matches(tag))
        })
    }

    pub(crate) fn is_error_attribute(&self, key: &[u8], value: &decoded::Value) -> bool {
        let text = || match value {
            decoded::Value::Text(text) => text.clone(),
            decoded::Value::Bool(truth) => truth.to_string().into(),
            decoded::Value::Integer(number) => number.to_string().into(),
        };
        let is_number = matches!(value, decoded::Value::Integer(_));
        let mut rules = self.0.iter().filter(|rule| rule.key.as_bytes() == key);
        (key == b"error" && !is_number && matches!(&text()[..], b"1" | b"true"))
            || rules.any(|rule| rule.matches(&[key, b"=", &text()].concat()))
    }
}

#[derive(Clone, Debug)]
struct Rule {
    key: String,
    accepted: &'static [Ordering],
    value: Value,
}

#[derive(Clone, Debug)]
enum Value {
    Bytes(String),
    Integer(i64),
}

impl Rule {
    fn parse(rule: &str) -> Result<Self> {
        let (at, operator, accepted) = OPERATORS
            .into_iter()
            .filter_map(|(operator, accepted)| Some((rule.find(operator)?, operator, accepted)))
            .min_by_key(|&(at, ..)| at)
            .context("it has no operator")?;
        let (key, value) = (&rule[..at], &rule[at + operator.len()..]);
        ensure!(!key.is_empty(), "it has no key");
        let value = match operator {
            "=" | "!=" => Value::Bytes(value.to_owned()),
            _ => Value::Integer(integer(value.as_bytes()).context("its value is not an integer")?),
        };
        Ok(Self { key: key.to_owned(), accepted, value })
    }

    fn matches(&self, tag: &[u8]) -> bool {
        // A rule's key holds no `=`, so the one that follows it is the tag's first.
        let Some([b'=', found @ ..]) = tag.strip_prefix(self.key.as_bytes()) else {
            return false;
        };
        let outcome = match &self.value {
            Value::Bytes(value) => Some(found.cmp(value.as_bytes())),
            Value::Integer(value) => integer(found).map(|found| found.cmp(value)),
        };
        outcome.is_some_and(|outcome| self.accepted.contains(&outcome))
    }
}

fn integer(text: &[u8]) -> Option<i64> {
    str::from_utf8(text).ok().filter(|text| !text.starts_with('+'))?.parse().ok()
}
