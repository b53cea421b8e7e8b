//! The group of a failure: the traces that an engineer would take for one problem.

use std::fmt;

use etg_conventions::Key;
use etg_core::Tenant;
use etg_trace::{Pattern, Span, Trace, without_ids};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cause::{Cause, NEVER_USUAL, is_call, peer};
use crate::text::truncated;

const ALL_SERVICES: &str = "(all services)";

/// Why a trace is in the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    /// It has an error.
    #[default]
    Error,
    /// It has an error, but a policy drops it.
    Dropped,
    /// It has no error, and a policy keeps it for being slow.
    Slow,
    /// It has no error, and a policy keeps it for another reason.
    Sampled,
}

impl Class {
    /// Whether its traces have an error.
    pub fn has_failed(self) -> bool {
        matches!(self, Self::Error | Self::Dropped)
    }
}

/// Where and how a failure began. A field that does not apply is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// The service of the origin span.
    pub service: String,
    /// The name of that span, without IDs. A call that could not reach its peer has none, so that a database that is
    /// down makes one group, and not one for each query.
    pub operation: String,
    /// Whom the span has called.
    pub peer: String,
    /// The type of its exception, its status, or why it could not reach its peer.
    pub cause: String,
    /// That of its traces. Each class without errors is a single group in each tenant, though slow traces have [subgroups](Self::is_slow_subgroup).
    #[serde(default)]
    pub class: Class,
    /// The policy that drops its traces.
    #[serde(default)]
    pub dropped_by: String,
    /// That of its traces. Its title does not show it.
    #[serde(default)]
    pub tenant: Tenant,
}

impl Group {
    /// The group of `trace`.
    pub fn of(trace: &Trace) -> Self {
        Self::of_span(trace.origin(), || trace.callee(trace.origin_index()).map(|it| &*it.service))
    }

    /// The group of a failure that began in `origin`. `callee` gives the service that has answered that span.
    pub(crate) fn of_span<'a>(origin: &Span, callee: impl FnOnce() -> Option<&'a str>) -> Self {
        let (cause, peer) = (Cause::of(origin), peer_of(origin, callee));
        let is_method = origin
            .attribute(Key::HttpMethod)
            .is_some_and(|method| origin.operation.trim_start_matches("HTTP ") == method);
        let has_operation = peer.is_empty() || !(cause.is_of_peer || is_method);
        let operation =
            if has_operation { without_ids(truncated(&origin.operation)) } else { String::new() };
        Self {
            service: truncated(&origin.service).into(),
            operation,
            peer,
            cause: cause.words,
            ..Self::default()
        }
    }

    /// The one group of all traces of a `class` without errors.
    pub fn of_class(class: Class) -> Self {
        let cause = if class == Class::Slow { "slow" } else { "sampled" };
        Self { service: ALL_SERVICES.into(), cause: cause.into(), class, ..Self::default() }
    }

    /// The same group within `tenant`.
    #[must_use]
    pub fn in_tenant(self, tenant: &Tenant) -> Self {
        Self { tenant: tenant.clone(), ..self }
    }

    /// The group of all slow traces of its tenant.
    pub fn all_slow(&self) -> Self {
        Self::of_class(Class::Slow).in_tenant(&self.tenant)
    }

    /// Whether it stands for only some of the slow traces: those of one [profile](crate::profile_of), or of one [site](crate::Site).
    pub fn is_slow_subgroup(&self) -> bool {
        self.class == Class::Slow && self.service != ALL_SERVICES
    }

    /// Whether its calls do not get to their peer at all. A declined card or a timeout may be usual at any rate, but that is not.
    pub fn is_never_usual(&self) -> bool {
        self.class == Class::Error && !self.peer.is_empty() && NEVER_USUAL.contains(&&*self.cause)
    }

    /// The ID by which users know it, in links, labels and `--mute`. All slow traces of a tenant share one.
    pub fn public_id(&self) -> i64 {
        if self.is_slow_subgroup() { self.all_slow().id() } else { self.id() }
    }

    /// The group of the same failures if `policy` drops them.
    #[must_use]
    pub fn dropped_by(self, policy: &str) -> Self {
        Self { class: Class::Dropped, dropped_by: truncated(policy).into(), ..self }
    }

    /// It depends only on the names, so links survive a rebuild of the index. It has 52 bits, so JavaScript represents
    /// it exactly.
    pub fn id(&self) -> i64 {
        let hash = |seed, text: &str| xxh3_64_with_seed(text.as_bytes(), seed);
        let of_place = hash(hash(0, &self.service), &self.operation);
        let is_plain = self.peer.is_empty() && self.cause.is_empty();
        let of_names =
            if is_plain { of_place } else { hash(hash(of_place, &self.peer), &self.cause) };
        let of_class = match self.class {
            Class::Error => of_names,
            Class::Dropped => hash(of_names, &self.dropped_by),
            Class::Slow if self.is_slow_subgroup() => hash(of_names, "slow"),
            Class::Slow | Class::Sampled => hash(self.class as u64, ""),
        };
        let whole =
            if self.tenant.is_none() { of_class } else { hash(of_class, self.tenant.name()) };
        (whole >> 12) as i64
    }

    /// Whether it began in one of these `services`, or in a call to one.
    pub fn involves(&self, services: &[Pattern]) -> bool {
        // A host's name usually begins with that of its service, as in `fraud.shop.svc`.
        let names =
            [&*self.service, &self.peer, self.peer.split(['.', ':']).next().unwrap_or_default()];
        services.iter().any(|it| names.iter().any(|name| !name.is_empty() && it.matches(name)))
    }

    /// Whether one of `patterns` matches its ID, its title or `tenant:NAME`, or those of a group that it is a part of.
    pub fn is_named_by(&self, patterns: &[Pattern]) -> bool {
        // A pattern for titles, such as `*prod*`, must not match the name of a tenant.
        let is_of_tenant = |it: &Pattern| {
            it.starts_with("tenant:") && it.matches(&format!("tenant:{}", self.tenant))
        };
        let names =
            |it: &Pattern| it.matches(&self.id().to_string()) || it.matches(&self.to_string());
        patterns.iter().any(|it| names(it) || is_of_tenant(it))
            || self.is_slow_subgroup() && self.all_slow().is_named_by(patterns)
    }
}

/// Its title, such as `payments -> fraud: connection refused`.
impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = [
            ("", &self.service),
            (" ", &self.operation),
            (" -> ", &self.peer),
            (": ", &self.cause),
        ];
        parts
            .iter()
            .filter(|it| !it.1.is_empty())
            .try_for_each(|(before, part)| write!(f, "{before}{part}"))
    }
}

/// The peer of the span with this index, or nothing if it is no call.
pub(crate) fn peer_at(trace: &Trace, index: usize) -> String {
    peer_of(&trace.spans()[index], || trace.callee(index).map(|it| &*it.service))
}

fn peer_of<'a>(span: &Span, callee: impl FnOnce() -> Option<&'a str>) -> String {
    is_call(span).then(|| peer(span, callee)).flatten().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use etg_span::{Format, Rules};
    use etg_trace::Decoder;

    use super::*;

    fn group(name: &str, tags: &str) -> Group {
        let line = format!("a|1|1|0|9|shop|{name}|h|error=1&{tags}");
        Group::of(&Decoder::new(Format::Lines, Rules::new(&[])).trace([line.as_bytes()]).unwrap())
    }

    /// The attributes are those that SDKs for Python, Java, Go and Node.js have sent.
    #[test]
    fn a_failed_call_is_named_by_its_peer_and_by_how_it_failed() {
        for (name, tags, title) in [
            (
                "GET",
                "http.url=http://me:secret@fraud:80/score?id=1&error.message=ConnectionError: [Errno 111] Connection refused",
                "shop -> fraud: connection refused",
            ),
            (
                "POST",
                "server.address=orders&error.type=java.net.SocketTimeoutException",
                "shop -> orders: timeout",
            ),
            (
                "POST",
                "http.request.method=POST&server.address=bank&error.type=402&http.response.status_code=402",
                "shop -> bank: HTTP 402",
            ),
            (
                "GET /a/7",
                "http.url=http://10.0.0.1:81/a&http.status_code=503",
                "shop -> 10.0.0.1:81: HTTP 503",
            ),
            (
                "shop.Stock/Get",
                "rpc.system.name=grpc&server.address=127.0.0.1&rpc.status_code=NOT_FOUND&error.message=timed out item",
                "shop shop.Stock/Get -> shop.Stock: NOT_FOUND",
            ),
            (
                "grpc.Cart/Add",
                "net.peer.name=cart&rpc.grpc.status_code=14&grpc.error_message=14 UNAVAILABLE: Name resolution failed",
                "shop -> cart: name not resolved",
            ),
            (
                "INSERT users",
                "db.system=postgresql&server.address=::1&exception.type=org.postgresql.util.PSQLException",
                "shop INSERT users -> postgresql: PSQLException",
            ),
            ("get", "exception.type=*errors.errorString", "shop get"),
        ] {
            assert_eq!(group(name, &format!("span.kind=client&{tags}")).to_string(), title);
        }
    }

    #[test]
    fn a_servers_failures_are_told_apart_by_exception_or_status_and_not_by_message() {
        let of =
            |tags| group("GET /order/17", &format!("span.kind=server&server.address=me&{tags}"));
        let thrown = of("http.status_code=500&exception.type=KeyError&error.message=order 1");
        assert_eq!(thrown.to_string(), "shop GET /order/*: KeyError");
        assert_eq!(thrown.id(), of("exception.type=KeyError&error.message=user bob").id());
        assert_ne!(thrown.id(), of("exception.type=ValueError").id());
        assert_eq!(of("http.status_code=503&error.type=503").cause, "HTTP 503");
    }

    #[test]
    fn a_team_has_the_failures_in_its_services_and_in_calls_to_them() {
        let call =
            group("GET", "span.kind=client&server.address=fraud.prod.svc&error.type=Timeout");
        let involves = |service| call.involves(&[Pattern::new(service)]);
        assert_eq!(
            ["shop", "fraud", "fr*", "prod", ""].map(involves),
            [true, true, true, false, false]
        );
        assert!(call.is_named_by(&[Pattern::new("* -> fraud*: timeout")]));
    }

    #[test]
    fn each_tenant_has_groups_of_its_own_and_can_be_muted() {
        let plain = group("pay", "exception.type=KeyError");
        let [none, staging] =
            [&b"none"[..], b"staging"].map(|it| plain.clone().in_tenant(&Tenant::named(it)));
        assert!(none.id() == plain.id() && staging.id() != plain.id());
        let is_muted =
            |pattern| [&none, &staging].map(|it| it.is_named_by(&[Pattern::new(pattern)]));
        assert_eq!(["tenant:stag*", "*staging*"].map(is_muted), [[false, true], [false, false]]);
    }

    #[test]
    fn an_internal_span_that_connects_is_a_call() {
        let tags = "span.kind=internal&server.address=bank&error.message=connect ECONNREFUSED";
        assert_eq!(group("tcp.connect", tags).to_string(), "shop -> bank: connection refused");
        assert_eq!(
            group("handler", &format!("{tags}&http.method=GET")).to_string(),
            "shop handler"
        );
    }
}
