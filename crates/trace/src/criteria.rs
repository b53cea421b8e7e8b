//! Search criteria for traces. The module `syntax` reads them from text.

use std::borrow::Cow;

use etg_conventions::synonyms;
use etg_otlp::{KEPT_TEXT_BYTES, abbreviate};
use etg_span::TraceId;

use crate::condition::Test;
use crate::{Condition, Span, Trace};

/// Conditions that must all hold. The default has none.
///
/// As text: `service:checkout op:"POST /pay" origin:payments-db user.id=42 >250ms <2s
/// since:2026-06-01T10:00:00Z -service:test* http.status_code>=500 "some text"`, or a trace ID.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Criteria {
    /// The trace has this ID, ignoring leading zeros.
    pub id: Option<TraceId>,
    /// Hex digits in lower case, which the trace has in its ID or else [as text](Self::with_id_part_as_text).
    pub id_part: Option<String>,
    /// A span ran in this service.
    pub service: Option<String>,
    /// A span has this name. If `service` is set too, one span must match both.
    pub operation: Option<String>,
    /// The failure began in this service.
    pub origin: Option<String>,
    /// Each of these keys has its value in some span, under its old or its new name.
    pub tags: Vec<(String, String)>,
    /// The trace took at least this long.
    pub duration_min_nanos: Option<u64>,
    /// The trace took at most this long.
    pub duration_max_nanos: Option<u64>,
    /// The trace started at or after this time.
    pub since_nanos: Option<u64>,
    /// The trace started at or before this time.
    pub until_nanos: Option<u64>,
    /// What an index of exact terms cannot answer.
    pub conditions: Vec<Condition>,
}

impl Criteria {
    /// Whether `trace` meets every condition.
    pub fn matches(&self, trace: &Trace) -> bool {
        let spans = || trace.spans().iter();
        self.id.is_none_or(|id| id.equals_padded(trace.id))
            && self.origin.as_ref().is_none_or(|service| trace.origin().service == *service)
            && self.allows_times(trace.start_nanos(), trace.duration_nanos())
            && spans().any(|span| self.allows_names(span))
            && self.id_part.as_ref().is_none_or(|part| {
                trace.id.to_string().contains(part)
                    || self.with_id_part_as_text().meets_conditions(trace, &[])
            })
            && self.tags.iter().all(|(key, value)| {
                synonyms(key).any(|key| spans().any(|span| span.has_tag(key, value)))
            })
            && self.meets_conditions(trace, &[])
    }

    /// Whether `trace` meets [`Self::conditions`]. Text is also sought in its `captions`: what lists say of it, such as `HTTP 503`.
    pub fn meets_conditions(&self, trace: &Trace, captions: &[String]) -> bool {
        self.conditions.iter().all(|condition| condition.holds(trace, captions))
    }

    /// The criteria for those matches that have [`Self::id_part`] only as text. Among a million random IDs, four in five
    /// numbers of six digits are part of one. So a match in an ID does not show that the user meant an ID.
    #[must_use]
    pub fn with_id_part_as_text(&self) -> Self {
        let mut criteria = self.clone();
        if let Some(digits) = criteria.id_part.take() {
            criteria.conditions.extend([
                Condition { is_negated: true, test: Test::IdPart(digits.clone()) },
                Condition { is_negated: false, test: Test::Text(digits) },
            ]);
        }
        criteria
    }

    /// How the words of a search were read, except for its bounds in time.
    pub fn readings(&self) -> Vec<String> {
        let named = [
            ("the ID", self.id.map(|id| id.to_string())),
            ("an ID or a text with", self.id_part.clone()),
            ("the service", self.service.clone()),
            ("the operation", self.operation.clone()),
            ("the origin", self.origin.clone()),
        ];
        let named = named.into_iter().filter_map(|(what, name)| Some(format!("{what} {}", name?)));
        let tags = self.tags.iter().map(|(key, value)| format!("the tag {key}={value}"));
        named.chain(tags).chain(self.conditions.iter().map(Condition::to_string)).collect()
    }

    /// Whether this one span meets the conditions on names, tags and times, as Jaeger reads them.
    pub fn matches_span(&self, span: &Span) -> bool {
        self.allows_names(span)
            && self.allows_times(span.start_nanos, span.duration_nanos)
            && self.tags.iter().all(|(key, value)| span.has_tag(key, value))
    }

    /// Whether something with this start and duration meets the conditions on them.
    fn allows_times(&self, start_nanos: u64, duration_nanos: u64) -> bool {
        let within = |value, min: Option<u64>, max: Option<u64>| {
            (min.unwrap_or(0)..=max.unwrap_or(u64::MAX)).contains(&value)
        };
        within(start_nanos, self.since_nanos, self.until_nanos)
            && within(duration_nanos, self.duration_min_nanos, self.duration_max_nanos)
    }

    fn allows_names(&self, span: &Span) -> bool {
        let allows = |wanted: &Option<String>, name: &str| {
            wanted.as_deref().is_none_or(|it| it == name || it == listed_name(name))
        };
        allows(&self.service, &span.service) && allows(&self.operation, &span.operation)
    }
}

/// The `name` of a service or an operation in a list to choose from. Beyond 4 KiB it ends in a hash, and [`Criteria`] take that too.
pub fn listed_name(name: &str) -> Cow<'_, str> {
    abbreviate(name, KEPT_TEXT_BYTES)
}
