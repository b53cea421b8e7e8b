//! Search criteria for traces, and the small query language in which they are written.

use std::str::FromStr;
use std::time::UNIX_EPOCH;

use etg_core::TraceId;

use crate::{Span, Trace};

/// Conditions that must all hold. The default has none.
///
/// As text: `service:checkout op:"POST /pay" origin:payments-db user.id=42 >250ms <2s
/// since:2026-06-01T10:00:00Z until:2026-06-01T11:00:00Z`, or a trace ID. Any other word is a
/// service.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Criteria {
    /// The trace has this ID, ignoring leading zeros.
    pub id: Option<TraceId>,
    /// A span ran in this service.
    pub service: Option<String>,
    /// A span has this name. If `service` is set too, one span must match both.
    pub operation: Option<String>,
    /// The failure began in this service.
    pub origin: Option<String>,
    /// Each of these keys has its value in some span.
    pub tags: Vec<(String, String)>,
    /// The trace took at least this long.
    pub duration_min_nanos: Option<u64>,
    /// The trace took at most this long.
    pub duration_max_nanos: Option<u64>,
    /// The trace started at or after this time.
    pub since_nanos: Option<u64>,
    /// The trace started at or before this time.
    pub until_nanos: Option<u64>,
}

/// A syntax error in the text of [`Criteria`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct CriteriaError(&'static str);

impl Criteria {
    /// Whether `trace` meets every condition.
    pub fn matches(&self, trace: &Trace) -> bool {
        let spans = || trace.spans().iter();
        self.id.is_none_or(|id| id.equals_padded(trace.id))
            && self.origin.as_ref().is_none_or(|service| trace.origin().service == *service)
            && self.allows_times(trace.start_nanos(), trace.duration_nanos())
            && spans().any(|span| self.allows_names(span))
            && self.tags.iter().all(|(key, value)| spans().any(|span| span.has_tag(key, value)))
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
        self.service.as_ref().is_none_or(|service| span.service == *service)
            && self.operation.as_ref().is_none_or(|operation| span.operation == *operation)
    }

    fn add(&mut self, word: &str) -> Result<(), CriteriaError> {
        fn set<T>(slot: &mut Option<T>, value: T) -> Result<(), CriteriaError> {
            let twice = CriteriaError("give each condition once, and quote names that have spaces");
            slot.replace(value).map_or(Ok(()), |_| Err(twice))
        }
        let duration = |text: &str| parse_duration_nanos(text.trim_start_matches('='));
        match word.split_once(':').unwrap_or_default() {
            ("service", name) => set(&mut self.service, name.into()),
            ("op" | "operation", name) => set(&mut self.operation, name.into()),
            ("origin", name) => set(&mut self.origin, name.into()),
            ("since", time) => set(&mut self.since_nanos, parse_time_nanos(time)?),
            ("until", time) => set(&mut self.until_nanos, parse_time_nanos(time)?),
            ("id", text) => set(&mut self.id, text.parse().map_err(CriteriaError)?),
            _ if word.starts_with('>') => set(&mut self.duration_min_nanos, duration(&word[1..])?),
            _ if word.starts_with('<') => set(&mut self.duration_max_nanos, duration(&word[1..])?),
            // Short words such as `db` and `feed` are more likely names than IDs.
            _ => match (word.split_once('='), word.parse().ok().filter(|_| word.len() >= 8)) {
                (Some((key, value)), _) => {
                    self.tags.push((key.into(), value.into()));
                    Ok(())
                }
                (None, Some(id)) => set(&mut self.id, id),
                (None, None) => set(&mut self.service, word.into()),
            },
        }
    }
}

impl FromStr for Criteria {
    type Err = CriteriaError;

    fn from_str(text: &str) -> Result<Self, CriteriaError> {
        let (mut criteria, mut word, mut is_quoted) = (Self::default(), String::new(), false);
        let mut characters = text.chars();
        while let Some(character) = characters.next() {
            match character {
                '"' => is_quoted = !is_quoted,
                '\\' if is_quoted => word.extend(characters.next()),
                ' ' if !is_quoted && word.is_empty() => {}
                ' ' if !is_quoted => criteria.add(&std::mem::take(&mut word))?,
                _ => word.push(character),
            }
        }
        if !word.is_empty() {
            criteria.add(&word)?;
        }
        Ok(criteria)
    }
}

/// A duration such as `250ms`, `1.5s` or `1m30s`.
pub fn parse_duration_nanos(text: &str) -> Result<u64, CriteriaError> {
    let duration = humantime::parse_duration(&text.replace(['µ', 'μ'], "u")).ok();
    let nanos = duration.and_then(|duration| duration.as_nanos().try_into().ok());
    nanos.ok_or(CriteriaError("write a duration such as 250ms or 1.5s"))
}

fn parse_time_nanos(text: &str) -> Result<u64, CriteriaError> {
    let time = humantime::parse_rfc3339_weak(text).ok();
    let nanos =
        time.and_then(|time| time.duration_since(UNIX_EPOCH).ok()?.as_nanos().try_into().ok());
    nanos.ok_or(CriteriaError("write a time in UTC, such as 2026-06-01T10:00:00Z"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_each_kind_of_word() {
        let criteria: Criteria = r#" db op:"GET \"/\"" url=http://a?b=c >1.5ms"#.parse().unwrap();
        let expected = Criteria {
            service: Some("db".into()),
            operation: Some(r#"GET "/""#.into()),
            tags: vec![("url".into(), "http://a?b=c".into())],
            duration_min_nanos: Some(1_500_000),
            ..Criteria::default()
        };
        assert_eq!(criteria, expected);
        assert_eq!("00C0FFEE".parse::<Criteria>().unwrap().id, TraceId::parse(b"00c0ffee"));
        for text in [">fast", "a b", "id:xyz", "since:noon"] {
            assert!(text.parse::<Criteria>().is_err(), "{text}");
        }
    }
}
