//! Reads the few attributes that the rule needs, under their old and their new names in
//! OpenTelemetry's semantic conventions.
//!
//! Status messages, exception types and span names are never read. They are the wording of one
//! library in one version.

/// An attribute's value. Attributes of other types do not matter to the rule.
#[derive(Clone, Copy, Debug)]
pub enum Value<'a> {
    /// A string.
    Text(&'a str),
    /// An integer.
    Integer(i64),
}

impl<'a> Value<'a> {
    fn text(self) -> Option<&'a str> {
        match self {
            Self::Text(text) => Some(text),
            Self::Integer(_) => None,
        }
    }

    /// Some instrumentations, such as Envoy's, write numbers as strings.
    fn integer(self) -> Option<i64> {
        match self {
            Self::Text(text) => text.parse().ok(),
            Self::Integer(integer) => Some(integer),
        }
    }
}

/// What a client span's attributes say about how its call ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    /// The callee answered, or is a database or a message broker, from which no span is expected.
    Settled,
    /// The caller says that its deadline passed or that it cancelled the call.
    Abandoned,
    /// An HTTP request that got no answer from the callee. It was abandoned, or never sent.
    Unanswered,
    /// The span follows no convention that would tell.
    Unknown,
}

/// The attributes of one span that matter to the rule. Collect it from all of the span's attributes.
#[derive(Clone, Debug, Default)]
pub struct Conventions<'a> {
    is_http: bool,
    is_rpc: bool,
    is_database: bool,
    is_messaging: bool,
    takes_messages: bool,
    http_status: Option<i64>,
    has_rpc_status: bool,
    says_abandoned: bool,
    peer_service: Option<&'a str>,
    rpc_service: Option<&'a str>,
    destination: Option<&'a str>,
    host: Option<&'a str>,
    port: Option<i64>,
    url: Option<&'a str>,
    ip_address: Option<&'a str>,
}

impl<'a> FromIterator<(&'a str, Value<'a>)> for Conventions<'a> {
    fn from_iter<I: IntoIterator<Item = (&'a str, Value<'a>)>>(attributes: I) -> Self {
        let mut conventions = Self::default();
        attributes.into_iter().for_each(|(key, value)| conventions.read(key, value));
        conventions
    }
}

impl<'a> Conventions<'a> {
    /// In each arm the current name comes first, and the names that it replaced follow.
    fn read(&mut self, key: &str, value: Value<'a>) {
        match key {
            "http.request.method" | "http.method" => self.is_http = true,
            "http.response.status_code" | "http.status_code" => self.http_status = value.integer(),
            "rpc.system.name" | "rpc.system" => self.is_rpc = true,
            "rpc.response.status_code"
            | "rpc.status_code"
            | "rpc.grpc.status_code"
            | "rpc.connect_rpc.error_code"
            | "rpc.jsonrpc.error_code" => {
                self.has_rpc_status = true;
                self.says_abandoned |= is_deadline_or_cancellation(value);
            }
            // The only value for a timeout that the conventions themselves give.
            "error.type" => self.says_abandoned |= value.text() == Some("timeout"),
            "db.system.name" | "db.system" => self.is_database = true,
            "messaging.system" => self.is_messaging = true,
            "messaging.operation.type" | "messaging.operation" => {
                self.takes_messages |=
                    matches!(value.text(), Some("receive" | "process" | "deliver"));
            }
            "messaging.destination.name" | "messaging.destination" => {
                self.destination = value.text()
            }
            "service.peer.name" | "peer.service" => self.peer_service = value.text(),
            "rpc.service" => self.rpc_service = value.text(),
            "server.address" | "net.peer.name" | "http.host" => self.host = value.text(),
            "server.port" | "net.peer.port" => self.port = value.integer(),
            "url.full" | "http.url" => self.url = value.text(),
            "network.peer.address" | "net.sock.peer.addr" | "net.peer.ip" => {
                self.ip_address = value.text();
            }
            _ => {}
        }
    }

    pub(super) fn outcome(&self) -> Outcome {
        if self.is_database || self.is_messaging {
            return Outcome::Settled;
        }
        if self.says_abandoned {
            return Outcome::Abandoned;
        }
        match self.http_status {
            _ if self.has_rpc_status => Outcome::Settled,
            // Zero stands for no answer in browsers and in Envoy. The other two are a proxy's word
            // that it, or its client, has stopped waiting for the callee.
            Some(0 | 499 | 504) => Outcome::Unanswered,
            Some(_) => Outcome::Settled,
            None if self.is_http => Outcome::Unanswered,
            None => Outcome::Unknown,
        }
    }

    /// Whether the span is a request that passes the trace's context on to its callee.
    pub(super) fn is_request(&self) -> bool {
        self.is_http || self.is_rpc
    }

    pub(super) fn takes_messages(&self) -> bool {
        self.takes_messages
    }

    /// All names of the span's peer, beginning with the one that means most to a person.
    pub(super) fn peer_names(&self) -> Vec<String> {
        let named = self.host.map(split_port).map(|(host, port)| (host, port.or(self.port)));
        let in_url = self.url.and_then(authority).map(split_port);
        let numeric = self.ip_address.map(|address| (address, self.port));
        let mut names: Vec<String> =
            [self.destination, self.peer_service].into_iter().flatten().map(Into::into).collect();
        for (host, port) in [named, in_url, numeric].into_iter().flatten() {
            names.extend(port.map(|port| format!("{host}:{port}")));
            names.push(host.into());
        }
        names.extend(self.rpc_service.map(Into::into));
        names
    }
}

/// gRPC's codes are numbers in the old conventions and names in the new. Connect has the same codes,
/// in lower case and with the American spelling.
fn is_deadline_or_cancellation(status: Value) -> bool {
    const CANCELLED: i64 = 1;
    const DEADLINE_EXCEEDED: i64 = 4;
    let is_named = |name: &str| status.text().is_some_and(|text| text.eq_ignore_ascii_case(name));
    matches!(status.integer(), Some(CANCELLED | DEADLINE_EXCEEDED))
        || ["deadline_exceeded", "cancelled", "canceled"].into_iter().any(is_named)
}

/// The host and port of a URL, without any credentials.
fn authority(url: &str) -> Option<&str> {
    let (_scheme, rest) = url.split_once("://")?;
    rest.split(['/', '?', '#']).next()?.rsplit('@').next()
}

fn split_port(authority: &str) -> (&str, Option<i64>) {
    match authority.rsplit_once(':') {
        // An IPv6 address has colons of its own, and is in brackets if a port follows.
        Some((host, port)) if !host.contains(':') || host.ends_with(']') => {
            (host.trim_matches(['[', ']']), port.parse().ok())
        }
        _ => (authority.trim_matches(['[', ']']), None),
    }
}
