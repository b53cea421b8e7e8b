//! The conditions that only a look at a trace's spans can decide: text, patterns, comparisons and their negations.

use std::cmp::Ordering;
use std::fmt;

use etg_conventions::{Value, synonyms};

use crate::{Span, Trace};

/// A text in which `*` stands for any characters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pattern {
    /// What lies between the stars. There is at least one piece.
    pub(crate) pieces: Vec<String>,
}

impl Pattern {
    /// Every `*` in `text` is a wildcard.
    pub fn new(text: &str) -> Self {
        Self { pieces: text.split('*').map(Into::into).collect() }
    }

    /// The one text that it matches, unless it has a wildcard.
    pub(crate) fn literal(&self) -> Option<&str> {
        (self.pieces.len() == 1).then(|| &*self.pieces[0])
    }

    /// Whether it begins with this `text`, before any wildcard.
    pub fn starts_with(&self, text: &str) -> bool {
        self.pieces[0].starts_with(text)
    }

    /// Whether it matches the whole of `text`.
    pub fn matches(&self, text: &str) -> bool {
        let [first, middle @ .., last] = &self.pieces[..] else { return self.pieces[0] == text };
        let inner = text.strip_prefix(first).and_then(|rest| rest.strip_suffix(last));
        let pass = |rest: &str, piece: &String| Some(rest.find(piece)? + piece.len());
        let rest = inner.and_then(|inner| {
            middle.iter().try_fold(inner, |rest, piece| Some(&rest[pass(rest, piece)?..]))
        });
        rest.is_some()
    }
}

impl fmt::Display for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.pieces.join("*"))
    }
}

/// One word of a search, which may be negated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Condition {
    pub(crate) is_negated: bool,
    pub(crate) test: Test,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Test {
    /// In lower case.
    Text(String),
    /// The trace's ID has these digits in a row.
    IdPart(String),
    /// The two readings of a word that is ambiguous.
    Either(Box<[Test; 2]>),
    Service(Pattern),
    Operation(Pattern),
    Origin(Pattern),
    Tag {
        is_at_origin: bool,
        key: String,
        comparison: Comparison,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    Is(Pattern),
    IsNot(Pattern),
    /// The operator, such as `>=`, and a number.
    Order(&'static str, String),
}

impl Comparison {
    fn holds(&self, value: &str) -> bool {
        match self {
            Self::Is(pattern) => pattern.matches(value),
            Self::IsNot(pattern) => !pattern.matches(value),
            Self::Order(operator, number) => {
                match Value::from(value).compare(number.as_str().into()) {
                    Some(Ordering::Less) => operator.starts_with('<'),
                    Some(Ordering::Equal) => operator.ends_with('='),
                    Some(Ordering::Greater) => operator.starts_with('>'),
                    None => false,
                }
            }
        }
    }
}

impl Condition {
    pub(crate) fn holds(&self, trace: &Trace, captions: &[String]) -> bool {
        self.test.passes(trace, captions) != self.is_negated
    }
}

impl Test {
    fn passes(&self, trace: &Trace, captions: &[String]) -> bool {
        let any = |test: &dyn Fn(&Span) -> bool| trace.spans().iter().any(test);
        match self {
            Self::Text(text) => {
                any(&|it| mentions(it, text))
                    || captions.iter().any(|it| it.to_lowercase().contains(text))
            }
            Self::IdPart(digits) => trace.id.to_string().contains(digits),
            Self::Either(readings) => readings.iter().any(|it| it.passes(trace, captions)),
            Self::Service(pattern) => any(&|it| pattern.matches(&it.service)),
            Self::Operation(pattern) => any(&|it| pattern.matches(&it.operation)),
            Self::Origin(pattern) => pattern.matches(&trace.origin().service),
            Self::Tag { is_at_origin, key, comparison } => {
                let is_key = |name: &str| synonyms(key).any(|it| it == name);
                if *is_at_origin {
                    let mut tags = trace.tags_at(trace.origin_index());
                    tags.find(|tag| is_key(&tag.0))
                        .is_some_and(|tag| comparison.holds(&tag.1.text()))
                } else {
                    let is_error = key == "error" && comparison.holds("true");
                    any(&|span| {
                        (is_error && span.is_error)
                            || span
                                .searched_tags()
                                .any(|tag| is_key(tag.0) && comparison.holds(&tag.1))
                    })
                }
            }
        }
    }
}

fn mentions(span: &Span, lower_case: &str) -> bool {
    let has = |text: &str| text.to_lowercase().contains(lower_case);
    has(&span.operation)
        || has(&span.message)
        || format!("{:016x}", span.id) == lower_case
        || span.searched_tags().any(|(_, value)| has(&value))
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.is_negated { "not " } else { "" })?;
        self.test.fmt(f)
    }
}

impl fmt::Display for Test {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Text(text) => write!(f, "the text “{text}”"),
            Self::IdPart(digits) => write!(f, "an ID with {digits}"),
            Self::Either(readings) => write!(f, "{} or {}", readings[0], readings[1]),
            Self::Service(pattern) => write!(f, "the service {pattern}"),
            Self::Operation(pattern) => write!(f, "the operation {pattern}"),
            Self::Origin(pattern) => write!(f, "the origin {pattern}"),
            Self::Tag { is_at_origin, key, comparison } => {
                write!(f, "the {}tag {key}", if *is_at_origin { "origin's " } else { "" })?;
                match comparison {
                    Comparison::Is(pattern) => write!(f, "={pattern}"),
                    Comparison::IsNot(pattern) => write!(f, "!={pattern}"),
                    Comparison::Order(operator, number) => write!(f, "{operator}{number}"),
                }
            }
        }
    }
}
