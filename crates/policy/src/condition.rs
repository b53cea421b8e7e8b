//! Conditions on one span. Attribute policies, `status_code` and OTTL all become these.

use etg_span::attribute::{AttributeTest, ValueTest};

use crate::evidence::CONDITIONS_MAX;

/// A compiled pattern takes some kilobytes, and at worst a megabyte.
const PATTERNS_MAX: usize = 1_000;

#[derive(Clone, Debug)]
pub enum Condition {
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
    /// Whether it looks at the span's resource or scope.
    pub fn reads_context(&self) -> bool {
        match self {
            Self::OfResource(_) | Self::Field(Field::ScopeName, _) => true,
            Self::SomeEvent(inner) | Self::Not(inner) => inner.reads_context(),
            Self::All(parts) | Self::Any(parts) => parts.iter().any(Self::reads_context),
            Self::OfSpan(_) | Self::OfEvent(_) | Self::Field(..) | Self::TraceState(..) => false,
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
}

impl Conditions {
    pub fn keyed(&mut self, key: &str, test: ValueTest) -> KeyedTest {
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

    /// Compiles a regular expression, or says what is wrong with it.
    pub fn pattern(&mut self, pattern: &str) -> Result<ValueTest, String> {
        self.patterns += 1;
        if self.patterns > PATTERNS_MAX {
            return Err(format!("there are over {PATTERNS_MAX} patterns; join some with `|`"));
        }
        ValueTest::pattern(pattern)
            .map_err(|problem| format!("the pattern `{pattern}` is invalid: {problem}"))
    }

    /// Adds a condition, and returns its number, unless there are too many.
    pub fn add(&mut self, condition: Condition) -> Option<usize> {
        self.of_spans.push(condition);
        let fits = self.of_spans.len().max(self.of_resources.len()) <= CONDITIONS_MAX;
        fits.then_some(self.of_spans.len() - 1)
    }
}
