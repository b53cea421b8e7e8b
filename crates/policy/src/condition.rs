//! Conditions on one span. Attribute policies, `status_code` and OTTL all become these.

use std::collections::BTreeMap;

use etg_span::attribute::{AttributeTest, ValueTest, problem_of};
use etg_span::go_pattern::GoPattern;

use crate::dialect::{Argument, Check, Dialect};
use crate::evidence::CONDITIONS_MAX;

/// A compiled pattern takes some kilobytes, unless it repeats a large class. More patterns are refused.
const PATTERNS_MAX: usize = 1_000;
/// Each `\pL` of a repetition takes about 50 kB, so this allows a name of some 200 letters. A larger pattern is refused.
const PATTERN_BYTES_MAX: usize = 10 << 20;

/// A condition holds, does not hold, or *fails*. As in OTTL, parts are tested from left to right until the result is known, and a
/// part that fails makes all around it fail, also a negation. A span does not meet a condition that fails.
#[derive(Clone, Debug)]
pub enum Condition {
    /// `true` or `false`, as it was written.
    Literal(bool),
    /// A function's result. It fails where it does not hold and `fails` does.
    Call {
        holds: Box<Self>,
        fails: Box<Self>,
    },
    /// The inner condition, with this result where that fails.
    OnFailure(bool, Box<Self>),
    /// An attribute of the span passes.
    OfSpan(KeyedTest),
    /// An attribute of the event passes. This occurs only within [`Self::SomeEvent`].
    OfEvent(KeyedTest),
    /// The test with this number in [`Conditions::of_resources`] holds for the span's resource.
    OfResource(usize),
    Field(Field, ValueTest),
    /// One of the span's events meets the inner condition.
    SomeEvent(Box<Self>),
    /// The span's `tracestate` has this key with one of these values.
    TraceState(String, Vec<String>),
    Not(Box<Self>),
    All(Vec<Self>),
    Any(Vec<Self>),
}

impl Condition {
    pub fn negated_if(self, is_negated: bool) -> Self {
        match self {
            _ if !is_negated => self,
            Self::Literal(truth) => Self::Literal(!truth),
            _ => Self::Not(self.into()),
        }
    }

    /// Whether it looks at the span's resource or scope.
    pub fn reads_context(&self) -> bool {
        match self {
            Self::OfResource(_) | Self::Field(Field::ScopeName, _) => true,
            Self::SomeEvent(inner)
            | Self::Not(inner)
            | Self::OnFailure(_, inner)
            | Self::Call { holds: inner, .. } => inner.reads_context(),
            Self::All(parts) | Self::Any(parts) => parts.iter().any(Self::reads_context),
            Self::Literal(_)
            | Self::OfSpan(_)
            | Self::OfEvent(_)
            | Self::Field(..)
            | Self::TraceState(..) => false,
        }
    }
}

/// A value of a span that is no attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field {
    Name,
    Kind,
    StatusCode,
    StatusMessage,
    DurationNanos,
    IsRoot,
    /// The flag `sampled` of W3C's trace context.
    IsSampled,
    ScopeName,
    EventName,
}

#[derive(Clone, Debug)]
pub struct KeyedTest {
    /// The number of the test's key. The keys of one semantic convention share it.
    pub slot: usize,
    pub test: AttributeTest,
}

/// All conditions of a set of policies, and the attributes that they read.
#[derive(Clone, Debug, Default)]
pub struct Conditions {
    pub of_spans: Vec<Condition>,
    /// These are tested once for each resource, and not for each of its spans.
    pub of_resources: Vec<KeyedTest>,
    /// Each key with its slot.
    pub keys: Vec<(String, usize)>,
    patterns: usize,
    /// All calls with the same attribute of the resource share these tests, so that each call counts as about one.
    arguments: BTreeMap<(String, Argument), Condition>,
    dialect: Dialect,
    /// Whether any condition is read as only [`Dialect::Collector`] does.
    pub needs_dialect: bool,
}

impl Conditions {
    pub fn new(dialect: Dialect) -> Self {
        Self { dialect, ..Self::default() }
    }

    /// Whether the dialect is the Collector's. Ask only where that makes a difference.
    pub fn follow_collector(&mut self) -> bool {
        self.needs_dialect = self.dialect == Dialect::Collector;
        self.needs_dialect
    }

    /// The test that a value is `text`, or the number or truth that this spells.
    pub fn equal_to(&mut self, text: &str) -> ValueTest {
        let test = ValueTest::Is(text.into());
        match text.parse::<i64>().is_ok() && self.follow_collector() {
            true => ValueTest::All(vec![test, Check::IsNoDecimalString.into()]),
            false => test,
        }
    }

    /// The condition that an attribute of the span's resource is such an `argument`.
    pub fn argument_of_resource(&mut self, key: &str, argument: Argument) -> Condition {
        let known = self.arguments.get(&(key.into(), argument)).cloned();
        let condition =
            known.unwrap_or_else(|| self.of_resource(key, Check::Argument(argument).into()));
        self.arguments.insert((key.into(), argument), condition.clone());
        condition
    }

    pub fn keyed(&mut self, key: &str, test: ValueTest) -> KeyedTest {
        // The dialects differ on a key that comes twice.
        self.follow_collector();
        let test = AttributeTest::new(key, test);
        let slot = self.slot(key.as_bytes()).unwrap_or_else(|| {
            let slot = self.keys.len();
            self.keys.extend(test.keys().map(|key| (key.into(), slot)));
            slot
        });
        KeyedTest { slot, test }
    }

    #[inline]
    pub fn slot(&self, key: &[u8]) -> Option<usize> {
        self.keys.iter().find(|(known, _)| known.as_bytes() == key).map(|&(_, slot)| slot)
    }

    /// The condition that an attribute of the span's resource passes `test`.
    pub fn of_resource(&mut self, key: &str, test: ValueTest) -> Condition {
        let test = self.keyed(key, test);
        self.of_resources.push(test);
        Condition::OfResource(self.of_resources.len() - 1)
    }

    /// Compiles a regular expression for this kind of `check`, or says what is wrong with it.
    pub fn pattern(
        &mut self,
        pattern: &str,
        check: fn(GoPattern) -> Check,
    ) -> Result<ValueTest, String> {
        self.patterns += 1;
        if self.patterns > PATTERNS_MAX {
            return Err(format!("there are over {PATTERNS_MAX} patterns; join some with `|`"));
        }
        let test = match self.follow_collector() {
            true => GoPattern::new(pattern, PATTERN_BYTES_MAX)
                .map(|it| check(it).into())
                .map_err(problem_of),
            false => ValueTest::pattern(pattern),
        };
        test.map_err(|problem| format!("the pattern `{pattern}` is invalid: {problem}"))
    }

    /// One test for all of some valid `patterns`, each of which would be a [`Check::ScalarMatches`], if there is such a one.
    pub fn any_pattern<'a>(
        &mut self,
        patterns: impl Iterator<Item = &'a str>,
    ) -> Option<ValueTest> {
        let joined =
            self.follow_collector().then(|| GoPattern::any(patterns, PATTERN_BYTES_MAX))?;
        joined.map(|it| Check::ScalarMatches(it).into())
    }

    /// Adds a condition, and returns its number, unless there are too many.
    pub fn add(&mut self, condition: Condition) -> Option<usize> {
        self.of_spans.push(condition);
        let fits = self.of_spans.len().max(self.of_resources.len()) <= CONDITIONS_MAX;
        fits.then_some(self.of_spans.len() - 1)
    }
}
