//! The two readings of conditions and patterns.
//!
//! A part that is repaired must come out as it did the first time, so stored policies keep the meaning with which they were
//! stored. Their [stored form](crate::Policies::stored) names its dialect, unless that is the first or makes no difference.

use std::cmp::Ordering;
use std::sync::Arc;

use etg_span::attribute::{Attribute, Composite, Predicate, ValueTest};
use etg_span::go_pattern::GoPattern;

use crate::rendering::text_of;

/// How conditions and patterns are read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Dialect {
    /// That of stores up to version 13. No function fails, arrays match no pattern, patterns are those of the crate `regex`,
    /// and all values count of a key that comes twice.
    First,
    /// As in the OpenTelemetry Collector.
    #[default]
    Collector,
}

/// The tests of a value that only [`Dialect::Collector`] has.
#[derive(Debug)]
pub enum Check {
    /// The pattern is found in a string, a number or a truth.
    ScalarMatches(GoPattern),
    /// The pattern is found in [the text](text_of) of any value.
    TextMatches(GoPattern),
    /// It is no string with a decimal point. The string `"2"` equals the double 2.0, but not the string `"2.0"`.
    IsNoDecimalString,
    /// It is an infinite double, which compares with any number in one of these ways.
    IsInfinite(&'static [Ordering]),
    /// It is not `nil`, as which OTTL takes empty bytes too.
    IsNotNil,
    Argument(Argument),
}

/// What decides whether a function fails on its argument.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Argument {
    /// `HasPrefix` and `HasSuffix` fail unless there is a string, a number or a truth.
    IsScalar,
    /// `IsMatch` fails if there is a value without [a text](text_of).
    HasNoText,
}

impl Predicate for Check {
    fn holds(&self, value: Attribute<'_>) -> bool {
        match (self, value) {
            (Self::ScalarMatches(pattern), _)
            | (Self::TextMatches(pattern), Attribute::Integer(_) | Attribute::Bool(_)) => {
                value.as_text(|text| pattern.is_match(text))
            }
            (Self::TextMatches(pattern), _) => {
                text_of(value).is_some_and(|it| pattern.is_match(&it))
            }
            (Self::IsNoDecimalString, _) => {
                !matches!(value, Attribute::Text(it) if it.contains(&b'.'))
            }
            (Self::IsInfinite(ways), _) => {
                matches!(value, Attribute::Double(it) if it.is_infinite() && ways.contains(&it.total_cmp(&0.0)))
            }
            (Self::IsNotNil, _) => value != Attribute::Other(Composite::Bytes(&[])),
            (Self::Argument(Argument::IsScalar), _) => !matches!(value, Attribute::Other(_)),
            (Self::Argument(Argument::HasNoText), _) => {
                matches!(value, Attribute::Double(_) | Attribute::Other(_))
                    && text_of(value).is_none()
            }
        }
    }
}

impl From<Check> for ValueTest {
    fn from(check: Check) -> Self {
        Self::Satisfies(Arc::new(check))
    }
}
