//! The attributes by which the failures of one group are compared with other requests to the same service.

use std::collections::BTreeMap;

use etg_conventions::Key;
use etg_trace::{CALLEE_PREFIX, Trace, without_ids};

use crate::cause::is_call;
use crate::group::{Class, Group, peer_at};
use crate::text::truncated;

const FEATURES_MAX: usize = 64;
/// Attributes that begin so describe the operation or its result. They differ between any two groups, and explain nothing.
const OF_OPERATION: [&str; 23] = [
    "asgi.",
    "client.",
    "code.",
    "component",
    "db.",
    "express.",
    "grpc.",
    "http.",
    "message.",
    "messaging.",
    "net.",
    "network.",
    "next.",
    "otel.",
    "peer.",
    "process.",
    "response_",
    "rpc.",
    "server.",
    "span.",
    "thread.",
    "url.",
    "user_agent",
];
/// But these say who has asked, or which part of a peer was asked.
const OF_PARTY: [Key; 3] = [Key::UserAgent, Key::ClientAddress, Key::DbName];
const OF_PARTY_PREFIXES: [&str; 2] = ["http.request.header.", "messaging.destination.partition."];

/// What a trace says about the instance and the request at one span, with each key once.
#[derive(Clone, Debug, Default)]
pub struct Features {
    pub(crate) values: BTreeMap<String, String>,
    /// Whether the span is at the site that is being compared. Only then does it mean anything that it lacks a key.
    pub(crate) is_at_site: bool,
}

/// A place in the code, such as that at which a group's failures begin.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site {
    service: String,
    operation: String,
    peer: String,
}

impl Site {
    /// That of the origin of `trace`.
    pub fn of(trace: &Trace) -> Self {
        Self::at(trace, trace.origin_index())
    }

    /// That of the span with this index.
    pub fn at(trace: &Trace, index: usize) -> Self {
        let span = &trace.spans()[index];
        Self {
            service: span.service.to_string(),
            operation: without_ids(truncated(&span.operation)),
            peer: peer_at(trace, index),
        }
    }

    /// The group of slow traces, named after this site.
    pub fn as_slow_group(&self) -> Group {
        let Self { service, operation, peer } = self.clone();
        Group {
            service: truncated(&service).into(),
            operation,
            peer,
            ..Group::of_class(Class::Slow)
        }
    }

    /// The service in which it lies.
    pub fn service(&self) -> &str {
        &self.service
    }
}

impl Features {
    /// Those of the origin of `trace`.
    pub fn of_origin(trace: &Trace) -> Self {
        Self::of_span(trace, trace.origin_index())
    }

    /// Those of the span with this index.
    pub fn of_span(trace: &Trace, index: usize) -> Self {
        Self::at(trace, index, true)
    }

    /// Those of the span in `trace` that is most like `site`, if the trace has passed through its service. That span
    /// need not have failed, so traces that have failed elsewhere stand in for healthy ones.
    pub fn like(site: &Site, trace: &Trace) -> Option<Self> {
        let spans = trace.spans();
        let mut of_service = (0..spans.len()).filter(|&it| spans[it].service == site.service);
        let is_same = |&it: &usize| {
            without_ids(truncated(&spans[it].operation)) == site.operation
                && peer_at(trace, it) == site.peer
        };
        let same = of_service.clone().find(is_same);
        Some(Self::at(trace, same.or_else(|| of_service.next())?, same.is_some()))
    }

    fn at(trace: &Trace, index: usize, is_at_site: bool) -> Self {
        let span = &trace.spans()[index];
        let is_of_party = |name: &str| {
            let is_listed =
                |key| OF_PARTY.contains(&key) || (key == Key::PeerAddress && is_call(span));
            Key::of(name.as_bytes()).is_some_and(is_listed)
                || OF_PARTY_PREFIXES.iter().any(|it| name.starts_with(it))
        };
        let mut features = BTreeMap::new();
        for (number, (key, value)) in trace.tags_at(index).enumerate() {
            let of_callee = key.strip_prefix(CALLEE_PREFIX);
            let name = of_callee.unwrap_or(&key);
            let is_general = !OF_OPERATION.iter().any(|it| name.starts_with(it))
                && !["error", "exception"].iter().any(|it| name.contains(it));
            let is_comparable = match is_general {
                true => is_at_site || of_callee.is_none(),
                false => is_at_site && number < span.tags.len() && is_of_party(&key),
            };
            if is_comparable && features.len() < FEATURES_MAX {
                let value = value.text();
                // A search for a part of a value would find nothing.
                if truncated(&value) == value && truncated(&key) == key {
                    features.entry(key.into_owned()).or_insert_with(|| value.into_owned());
                }
            }
        }
        Self { values: features, is_at_site }
    }
}

#[cfg(test)]
mod tests {
    use etg_span::{Format, Rules};
    use etg_trace::Decoder;

    use super::*;

    #[test]
    fn a_span_has_the_features_of_its_instance_and_its_request_but_not_of_its_result() {
        let decoder = Decoder::new(Format::Lines, Rules::new(&[]));
        let trace = |lines: &'static str| {
            decoder.trace(lines.lines().map(|it| it.trim().as_bytes())).unwrap()
        };
        let failed = trace(
            "a|1|1|0|9|web|GET /|web-1|error=1&tenant=t1&plan=any&http.user_agent=curl
             a|2|2|1|5|pay|charge|pay-2|error=1&plan=gold&http.status_code=500&db.name=eu",
        );
        let pairs = |it: Features| {
            Vec::from_iter(it.values.iter().map(|(key, value)| format!("{key}={value}")))
        };
        assert_eq!(
            pairs(Features::of_origin(&failed)),
            ["db.name=eu", "host.name=pay-2", "plan=gold", "tenant=t1"]
        );
        let waited = trace("c|1|1|0|9|web|GET|web-1|error=1\nc|2|2|1|50|pay|charge|pay-2|");
        assert_eq!(
            pairs(Features::of_origin(&waited)),
            ["callee.host.name=pay-2", "host.name=web-1"]
        );
        assert!(
            "origin:callee.host.name=pay-2"
                .parse::<etg_trace::Criteria>()
                .unwrap()
                .matches(&waited)
        );
        let like = |lines| Features::like(&Site::of(&failed), &trace(lines)).map(pairs);
        assert_eq!(like("b|1|1|0|9|pay|refund|pay-1|db.name=us").unwrap(), ["host.name=pay-1"]);
        assert_eq!(like("b|1|1|0|9|web|charge|web-1|error=1"), None);
    }
}
