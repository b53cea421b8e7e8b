//! Tests of one attribute. Error rules and sampling policies are both made of these.
//!
//! Senders disagree on how to say the same thing, so a test looks at what an attribute means:
//!
//! - The old and the new name of a semantic convention are one key.
//! - A number is the same as an integer, a double or a string: 503, 503.0 and `"503"`.
//! - A gRPC status is the same as a number or a name: 14 and `UNAVAILABLE`.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use etg_conventions::{GrpcStatus, Key, Value};
use regex::bytes::{Regex, RegexBuilder};

use crate::line::parse_u64;

/// The most memory that one compiled pattern may take. A larger one is refused.
const PATTERN_BYTES_MAX: usize = 1 << 20;
/// Any double can be written in fewer characters.
const DECIMAL_BYTES_MAX: usize = 64;

/// The value of an OTLP attribute, or of a line's tag.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "the types are those of OTLP")]
pub enum Attribute<'a> {
    Text(&'a [u8]),
    Bool(bool),
    Integer(i64),
    Double(f64),
    Other(Composite<'a>),
}

/// A value that is no string, number or truth.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Composite<'a> {
    /// An encoded `ArrayValue`.
    Array(&'a [u8]),
    /// An encoded `KeyValueList`.
    Map(&'a [u8]),
    /// The bytes themselves.
    Bytes(&'a [u8]),
}

impl Attribute<'_> {
    /// Its number, as an integer or a double. Text has one if it is decimal, and has no `+` in front.
    /// A whole number in text must fit 64 bits.
    pub fn number(self) -> Option<Value<'static>> {
        match self {
            Self::Integer(integer) => Some(integer.into()),
            Self::Double(double) => double.is_finite().then_some(double.into()),
            Self::Text(text) => parse_i64(text).map(Value::from).or_else(|| {
                let is_decimal = text.len() <= DECIMAL_BYTES_MAX
                    && matches!(text, [b'0'..=b'9', ..] | [b'-', b'0'..=b'9', ..])
                    && text.contains(&b'.');
                is_decimal.then(|| Value::Text(text).number().map(Value::from))?
            }),
            Self::Bool(_) | Self::Other(_) => None,
        }
    }

    /// Applies `test` to the value as it would be written. An array, a map or bytes fail.
    #[inline]
    pub fn as_text(self, test: impl FnOnce(&[u8]) -> bool) -> bool {
        match self {
            Self::Text(text) => test(text),
            Self::Bool(truth) => test(if truth { b"true" } else { b"false" }),
            Self::Integer(integer) => test(itoa::Buffer::new().format(integer).as_bytes()),
            Self::Double(double) => test(double.to_string().as_bytes()),
            Self::Other(_) => false,
        }
    }
}

pub(crate) fn parse_i64(text: &[u8]) -> Option<i64> {
    match text.strip_prefix(b"-") {
        Some(digits) => 0i64.checked_sub_unsigned(parse_u64(digits)?),
        None => parse_u64(text)?.try_into().ok(),
    }
}

/// A test of a value that another crate defines.
pub trait Predicate: std::fmt::Debug + Send + Sync {
    /// Whether `value` passes.
    fn holds(&self, value: Attribute<'_>) -> bool;
}

/// A test of a value.
#[derive(Clone, Debug)]
pub enum ValueTest {
    /// Any value passes.
    Exists,
    /// It is this value, whatever its type. Two strings must be the same bytes, so that the version `1.10` is
    /// not `1.1`, but a whole number may have a fraction of zeros.
    Is(String),
    /// It is a number, and compares with this one in one of these ways.
    Compares(&'static [Ordering], Value<'static>),
    /// The pattern is found in it.
    Matches(Regex),
    /// The predicate holds for it.
    Satisfies(Arc<dyn Predicate>),
    /// It fails the inner test, and is no array, map or bytes.
    Not(Box<Self>),
    /// It passes one of these.
    Any(Vec<Self>),
    /// It passes all of these.
    All(Vec<Self>),
}

impl ValueTest {
    /// This `number`.
    pub fn equal_to(number: Value<'static>) -> Self {
        Self::Compares(&[Ordering::Equal], number)
    }

    /// A number of at least `bound`.
    pub fn at_least(bound: Value<'static>) -> Self {
        Self::Compares(&[Ordering::Greater, Ordering::Equal], bound)
    }

    /// A number of at most `bound`.
    pub fn at_most(bound: Value<'static>) -> Self {
        Self::Compares(&[Ordering::Less, Ordering::Equal], bound)
    }

    /// A search for a regular expression. As in Go, a brace that begins no repetition stands for itself, so
    /// that `/users/{id}` needs no escapes. The error is a phrase that says what is wrong.
    pub fn pattern(pattern: &str) -> Result<Self, String> {
        let compiled =
            RegexBuilder::new(&escape_braces(pattern)).size_limit(PATTERN_BYTES_MAX).build();
        compiled.map(Self::Matches).map_err(problem_of)
    }

    /// Whether `value` passes.
    pub fn passes(&self, value: Attribute<'_>) -> bool {
        match self {
            Self::Exists => true,
            Self::Is(wanted) => is(value, wanted.as_bytes()),
            Self::Compares(ways, bound) => value
                .number()
                .and_then(|it| it.compare(*bound))
                .is_some_and(|it| ways.contains(&it)),
            Self::Matches(pattern) => value.as_text(|text| {
                // A limit on a value's length may have cut a character. As in Go, that counts as U+FFFD.
                pattern.is_match(text)
                    || matches!(String::from_utf8_lossy(text), Cow::Owned(it) if pattern.is_match(it.as_bytes()))
            }),
            Self::Satisfies(predicate) => predicate.holds(value),
            Self::Not(test) => !matches!(value, Attribute::Other(_)) && !test.passes(value),
            Self::Any(tests) => tests.iter().any(|test| test.passes(value)),
            Self::All(tests) => tests.iter().all(|test| test.passes(value)),
        }
    }

    /// As [`Self::passes`], for a `value` that stands for this gRPC `status`.
    fn passes_as(&self, value: Attribute<'_>, status: GrpcStatus) -> bool {
        match self {
            Self::Is(wanted) => GrpcStatus::of(wanted.as_str().into()) == Some(status),
            Self::Not(test) => !test.passes_as(value, status),
            Self::Any(tests) => tests.iter().any(|test| test.passes_as(value, status)),
            Self::All(tests) => tests.iter().all(|test| test.passes_as(value, status)),
            Self::Exists | Self::Compares(..) | Self::Matches(_) | Self::Satisfies(_) => {
                let name = Attribute::Text(status.name().as_bytes());
                [value, Attribute::Integer(status.number()), name]
                    .into_iter()
                    .any(|it| self.passes(it))
            }
        }
    }
}

/// A phrase that says what is wrong with a pattern.
pub fn problem_of(error: regex::Error) -> String {
    error.to_string().lines().last().unwrap_or_default().trim_start_matches("error: ").into()
}

fn is(value: Attribute<'_>, wanted: &[u8]) -> bool {
    match value {
        Attribute::Text(text) => match text.strip_prefix(wanted) {
            Some([b'.', zeros @ ..]) if parse_i64(wanted).is_some() => parse_u64(zeros) == Some(0),
            rest => rest.is_some_and(<[u8]>::is_empty),
        },
        Attribute::Bool(_) => value.as_text(|text| text.eq_ignore_ascii_case(wanted)),
        _ => {
            let numbers = value.number().zip(Attribute::Text(wanted).number());
            numbers.is_some_and(|(found, wanted)| found.compare(wanted) == Some(Ordering::Equal))
        }
    }
}

pub(crate) fn escape_braces(pattern: &str) -> String {
    let (mut escaped, mut rest) = (String::new(), pattern);
    while let Some(first) = rest.chars().next() {
        let mut bytes = first.len_utf8();
        if first == '\\' {
            // The brace of `\p{Greek}` or `\x{41}` belongs to the escape.
            let has_brace = matches!(rest.as_bytes(), [_, b'p' | b'P' | b'x', b'{', ..]);
            bytes += if has_brace { 2 } else { rest[1..].chars().next().map_or(0, char::len_utf8) };
        } else if first == '{' {
            let after = rest[1..].trim_start_matches(|it: char| it.is_ascii_digit() || it == ',');
            let repeats =
                after.starts_with('}') && rest[1..].starts_with(|it: char| it.is_ascii_digit());
            escaped.extend((!repeats).then_some('\\'));
        }
        escaped += &rest[..bytes];
        rest = &rest[bytes..];
    }
    escaped
}

/// A test of the attributes with one meaning.
#[derive(Clone, Debug)]
pub struct AttributeTest {
    key: String,
    is_rpc_status: bool,
    test: ValueTest,
}

impl AttributeTest {
    /// Tests the attribute `key`, and those that mean the same.
    pub fn new(key: &str, test: ValueTest) -> Self {
        let is_rpc_status = Key::of(key.as_bytes()) == Some(Key::RpcStatus);
        Self { key: key.into(), is_rpc_status, test }
    }

    /// The keys of the attributes that it tests.
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        etg_conventions::synonyms(&self.key)
    }

    /// Whether an attribute with one of its keys and this `value` passes.
    pub fn passes(&self, value: Attribute<'_>) -> bool {
        let status = self.is_rpc_status.then(|| match value {
            Attribute::Text(text) => GrpcStatus::of(text.into()),
            _ => GrpcStatus::of(value.number()?),
        });
        match status.flatten() {
            Some(status) => self.test.passes_as(value, status),
            None => self.test.passes(value),
        }
    }
}

/// A prefilter that rules out most attributes by their key's length and first byte.
#[derive(Clone, Debug)]
pub struct KeyFilter {
    /// For each first byte, bit `length % 64` is set if some key has that first byte and length.
    lengths: Box<[u64; 256]>,
}

impl KeyFilter {
    /// A filter that lets these `keys` through.
    pub fn new<'a>(keys: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut lengths = Box::new([0; 256]);
        for key in keys {
            key.first().inspect(|&&first| lengths[usize::from(first)] |= 1 << (key.len() % 64));
        }
        Self { lengths }
    }

    /// Whether one of its keys might have this length and first byte. There are no false negatives.
    #[inline(always)]
    pub fn may_name(&self, key_bytes: usize, first: u8) -> bool {
        self.lengths[usize::from(first)] >> (key_bytes % 64) & 1 != 0
    }

    /// Whether a `KeyValue` in protobuf may have one of the keys. Nearly every one is a short key followed by a short value.
    #[inline(always)]
    pub fn may_be(&self, pair: &[u8]) -> bool {
        let [0x0a, key_bytes @ 1..0x80, ref rest @ ..] = *pair else { return true };
        match rest.get(key_bytes.into()..) {
            Some([0x12, value_bytes @ ..0x80, value @ ..])
                if value.len() == (*value_bytes).into() =>
            {
                self.may_name(key_bytes.into(), rest[0])
            }
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_brace_is_a_repetition_only_around_numbers() {
        for (pattern, text) in
            [("^/users/{id}$", "/users/{id}"), (r"^\p{Greek}{2}\{$", "αβ{"), ("^a{,}$", "a{,}")]
        {
            assert!(
                ValueTest::pattern(pattern).unwrap().passes(Attribute::Text(text.as_bytes())),
                "{pattern}"
            );
        }
        assert_eq!(ValueTest::pattern("(a").unwrap_err(), "unclosed group");
    }
}
