//! Which spans are errors.

use std::str::FromStr;

use derive_more::Display;
use fearless_simd::Simd;
use memchr::memmem::Finder;
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::line::parse_u64;
use crate::skim;

/// A test of one tag, such as `http.status_code>=500`.
#[derive(
    Clone, Debug, Display, PartialEq, Eq, PartialOrd, Ord, SerializeDisplay, DeserializeFromStr,
)]
#[display("{key}{test}")]
pub struct Rule {
    key: String,
    test: Test,
}

#[derive(Clone, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
enum Test {
    #[display("={_0}")]
    Is(String),
    #[display("!={_0}")]
    IsNot(String),
    #[display(">={_0}")]
    AtLeast(i64),
    #[display("<={_0}")]
    AtMost(i64),
    #[display(">{_0}")]
    Above(i64),
    #[display("<{_0}")]
    Below(i64),
}

/// Text that is not a [`Rule`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RuleError {
    /// No key, or no operator.
    #[error("write a key, one of = != > >= < <=, and a value, as in 'http.status_code>=500'")]
    Shape,
    /// An ordering operator with a value that is not an integer.
    #[error("compare with a whole number, as in 'http.status_code>=500'")]
    Number,
    /// A character that no tag can hold.
    #[error("no tag holds '&' or a newline; give each rule a flag of its own")]
    Separator,
}

impl FromStr for Rule {
    type Err = RuleError;

    fn from_str(text: &str) -> Result<Self, RuleError> {
        if text.contains(['&', '\n']) {
            return Err(RuleError::Separator);
        }
        let operator = text.find(['=', '!', '<', '>']).ok_or(RuleError::Shape)?;
        let (key, test) = text.split_at(operator);
        let number = |text: &str| parse_i64(text.as_bytes()).ok_or(RuleError::Number);
        let test = match test.as_bytes() {
            _ if key.is_empty() => return Err(RuleError::Shape),
            [b'!', b'=', ..] => Test::IsNot(test[2..].into()),
            [b'>', b'=', ..] => Test::AtLeast(number(&test[2..])?),
            [b'<', b'=', ..] => Test::AtMost(number(&test[2..])?),
            [b'>', ..] => Test::Above(number(&test[1..])?),
            [b'<', ..] => Test::Below(number(&test[1..])?),
            [b'=', ..] => Test::Is(test[1..].into()),
            _ => return Err(RuleError::Shape),
        };
        Ok(Self { key: key.into(), test })
    }
}

impl Test {
    fn passes(&self, value: &[u8]) -> bool {
        match self {
            Self::Is(text) => value == text.as_bytes(),
            Self::IsNot(text) => value != text.as_bytes(),
            Self::AtLeast(bound) => parse_i64(value).is_some_and(|value| value >= *bound),
            Self::AtMost(bound) => parse_i64(value).is_some_and(|value| value <= *bound),
            Self::Above(bound) => parse_i64(value).is_some_and(|value| value > *bound),
            Self::Below(bound) => parse_i64(value).is_some_and(|value| value < *bound),
        }
    }
}

fn parse_i64(text: &[u8]) -> Option<i64> {
    match text.strip_prefix(b"-") {
        Some(digits) => 0i64.checked_sub_unsigned(parse_u64(digits)?),
        None => parse_u64(text)?.try_into().ok(),
    }
}

/// `error=1`, `error=true` and the user's rules, ready for searching.
#[derive(Clone, Debug)]
pub struct Rules {
    keys: Vec<KeyRules>,
    added: Vec<Rule>,
    hash: u64,
    /// A prefilter for OTLP keys. For each first byte, bit `length % 64` is set if some rule has a
    /// key with that first byte and length.
    key_lengths: Box<[u64; 256]>,
}

/// The value of an OTLP attribute, if it is of a type that rules can test.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Attribute<'a> {
    Text(&'a [u8]),
    Bool(bool),
    Integer(i64),
}

/// All the rules for one key, so that it is searched for once.
#[derive(Clone, Debug)]
struct KeyRules {
    key_and_equals: Finder<'static>,
    tests: Vec<Test>,
}

impl Rules {
    /// The built-in rules and `added`.
    pub fn new(added: &[Rule]) -> Self {
        let built_in =
            ["1", "true"].map(|value| Rule { key: "error".into(), test: Test::Is(value.into()) });
        let mut rules: Vec<&Rule> = built_in.iter().chain(added).collect();
        rules.sort();
        let keys = rules.chunk_by(|a, b| a.key == b.key).map(|rules| KeyRules {
            key_and_equals: Finder::new(&format!("{}=", rules[0].key)).into_owned(),
            tests: rules.iter().map(|rule| rule.test.clone()).collect(),
        });
        let mut key_lengths = Box::new([0; 256]);
        for key in rules.iter().map(|rule| rule.key.as_bytes()) {
            key_lengths[usize::from(key[0])] |= 1 << (key.len() % 64);
        }
        let text = String::from_iter(rules.iter().map(|rule| format!("{rule}\n")));
        let hash = xxhash_rust::xxh3::xxh3_64(text.as_bytes());
        Self { keys: keys.collect(), added: added.into(), hash, key_lengths }
    }

    /// Tells these rules from others. A stored index has that of the rules under which it was made.
    pub fn hash(&self) -> u64 {
        self.hash
    }

    /// The rules that were added to the built-in ones.
    pub fn added(&self) -> &[Rule] {
        &self.added
    }

    /// Whether some rule might have a key of this length and first byte. There are no false
    /// negatives.
    #[inline(always)]
    pub(crate) fn may_name(&self, key_bytes: usize, first: u8) -> bool {
        self.key_lengths[usize::from(first)] >> (key_bytes % 64) & 1 != 0
    }

    /// Whether an OTLP span with this attribute is an error. The user's rules see it as text.
    pub(crate) fn is_error_attribute(&self, key: &[u8], value: Attribute<'_>) -> bool {
        let mut digits = itoa::Buffer::new();
        let (text, is_true): (&[u8], _) = match value {
            Attribute::Text(text) => (text, matches!(text, b"1" | b"true")),
            Attribute::Bool(truth) => (if truth { b"true" } else { b"false" }, truth),
            Attribute::Integer(number) => (digits.format(number).as_bytes(), false),
        };
        (is_true && key == b"error")
            || self.added.iter().any(|rule| rule.key.as_bytes() == key && rule.test.passes(text))
    }

    /// Whether a span with these tags is an error.
    pub fn is_error(&self, tags: &[u8]) -> bool {
        self.keys.iter().any(|rules| {
            let keys = rules.key_and_equals.find_iter(tags);
            rules.passing(tags, keys, b"&").next().is_some()
        })
    }

    /// The offsets in `lines` that look like an error tag, in order. Every error span has such an
    /// offset, but the caller must parse the line to exclude false positives.
    #[inline(always)]
    pub(crate) fn suspects<S: Simd>(&self, simd: S, lines: &[u8]) -> Vec<usize> {
        let mut suspects = Vec::new();
        for rules in &self.keys {
            let keys = skim::occurrences(simd, lines, rules.key_and_equals.needle());
            suspects.extend(rules.passing(lines, keys.into_iter(), b"&|"));
        }
        suspects.sort_unstable();
        suspects
    }
}

impl KeyRules {
    /// Filters `keys`, the offsets at which `text` contains the key, down to those where a tag
    /// starts and its value passes a test. A tag starts at offset 0, or after one of `separators`.
    fn passing(
        &self,
        text: &[u8],
        keys: impl Iterator<Item = usize>,
        separators: &[u8],
    ) -> impl Iterator<Item = usize> {
        let tags = keys.filter(|&at| at == 0 || separators.contains(&text[at - 1]));
        // Cache the end of the tag. Otherwise a tag with many false matches would take quadratic
        // time.
        let mut end = 0;
        tags.filter(move |&at| {
            let start = at + self.key_and_equals.needle().len();
            if end < start {
                end =
                    memchr::memchr2(b'&', b'\n', &text[start..]).map_or(text.len(), |n| start + n);
            }
            self.tests.iter().any(|test| test.passes(&text[start..end]))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_tag_matches() {
        let rules = Rules::new(&["code>=500".parse().unwrap(), "ok!=yes".parse().unwrap()]);
        for tags in ["error=1", "a=b&error=true&c", "error=0&error=1", "code=0500", "ok="] {
            assert!(rules.is_error(tags.as_bytes()), "{tags}");
        }
        for tags in ["", "error=10", "db.error=1", "u=?error=1", "error=1\r", "code=5xx", "ok"] {
            assert!(!rules.is_error(tags.as_bytes()), "{tags}");
        }
    }

    #[test]
    fn a_rule_prints_as_it_was_written() {
        for text in ["a=b=c", "a!=", "a>-1", "a>=2", "a<3", "a<=-9223372036854775808"] {
            assert_eq!(text.parse::<Rule>().unwrap().to_string(), text);
        }
        for text in ["a", "=1", "a!1", "a>x", "a>=", "a=1&b=2"] {
            assert!(text.parse::<Rule>().is_err(), "{text}");
        }
    }
}
