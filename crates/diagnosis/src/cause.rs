//! Reads from an error span whom it has called, and how it has failed.

use std::borrow::Cow;
use std::net::IpAddr;
use std::sync::LazyLock;

use etg_conventions::{Ending, GrpcStatus, Key};
use etg_trace::{Span, without_ids};
use memchr::memmem::Finder;

use crate::text::truncated;

/// How a call can fail to reach its peer, and the words that libraries have for that, in lower case.
const UNREACHED: [(&str, &[&str]); 7] = [
    ("connection refused", &["connection refused", "econnrefused", "actively refused"]),
    (
        "name not resolved",
        &[
            "enotfound",
            "eai_again",
            "no such host",
            "name resolution",
            "nameresolution",
            "unknownhost",
            "name or service not known",
        ],
    ),
    ("no route", &["no route to host", "ehostunreach", "network is unreachable", "enetunreach"]),
    (
        "timeout",
        &[
            "timed out",
            "timeoutexception",
            "timeouterror",
            "etimedout",
            "i/o timeout",
            "deadline exceeded",
        ],
    ),
    (
        "connection lost",
        &[
            "connection reset",
            "econnreset",
            "broken pipe",
            "socket hang up",
            "connection aborted",
            "unexpected eof",
        ],
    ),
    ("cancelled", &["context canceled", "operation was aborted"]),
    ("TLS failure", &["certificate", "sslhandshake", "sslerror", "tls: "]),
];
/// The causes among those that mean a broken setup at any steady rate. A busy system always has some of the others.
pub(crate) const NEVER_USUAL: [&str; 4] =
    ["connection refused", "name not resolved", "no route", "TLS failure"];
/// Types that a language gives to any error.
const BLANK_TYPES: [&str; 6] =
    ["errorString", "wrapError", "joinError", "Error", "Exception", "_OTHER"];
/// Only the beginning of a message is searched for those words.
const MESSAGE_BYTES_MAX: usize = 2048;

/// How a span has failed.
pub(crate) struct Cause {
    /// Empty if the span has no type or status.
    pub words: String,
    /// Whether it is a call that would have failed whatever it had asked for.
    pub is_of_peer: bool,
}

impl Cause {
    pub fn of(span: &Span) -> Self {
        let (ending, is_call) = (span.ending(), is_call(span));
        if let Some(words) = is_call.then(|| unreached(span, ending)).flatten() {
            return Self { words: words.into(), is_of_peer: true };
        }
        // What a caller throws for a status, such as `HTTPError`, says less than the status. A server's status says less
        // than what it has thrown.
        let (status, thrown) = (status(span, ending), thrown(span));
        let words = if is_call { status.or(thrown) } else { thrown.or(status) };
        let is_of_peer = is_call && (ending.is_unavailable() || ending.is_timeout());
        Self { words: words.unwrap_or_default(), is_of_peer }
    }
}

/// Whether an attribute with this key can bear on a cause or a reason, wherever it is. Of a resource or a scope, no
/// other one does.
pub fn is_about_errors(key: &str) -> bool {
    key.contains("error") || matches!(key, "exception.type" | "exception.message")
}

/// Whether a key that [is about errors](is_about_errors) may be among these encoded `attributes`.
pub fn may_be_about_errors(attributes: &[u8]) -> bool {
    static WORDS: LazyLock<[Finder; 2]> =
        LazyLock::new(|| ["error", "exception."].map(Finder::new));
    WORDS.iter().any(|word| word.find(attributes).is_some())
}

/// Whether `span` has asked a peer for something. Node.js makes an internal span for each attempt to connect. An internal span
/// with an HTTP method is a part of a server's work instead, and its address is that server's own.
pub(crate) fn is_call(span: &Span) -> bool {
    let has = |key| span.attribute(key).is_some();
    match span.role() {
        "client" | "producer" => true,
        "internal" => (has(Key::ServerAddress) || has(Key::PeerAddress)) && !has(Key::HttpMethod),
        _ => false,
    }
}

fn unreached(span: &Span, ending: Ending) -> Option<&'static str> {
    use GrpcStatus::{DeadlineExceeded, Unavailable};
    let is_answered = ending.http_status().is_some_and(|it| it != 0)
        || ending.grpc_status().is_some_and(|it| !matches!(it, Unavailable | DeadlineExceeded));
    if is_answered {
        return ending.is_abandoned_by_proxy().then_some("timeout").filter(|_| ending.is_timeout());
    }
    let texts = span.all_tags().filter(|tag| is_about_errors(&tag.key)).map(|tag| tag.value.text());
    let mut said = String::new();
    for text in [Cow::Borrowed(&*span.message)].into_iter().chain(texts).take(8) {
        said += &text[..text.floor_char_boundary(MESSAGE_BYTES_MAX)].to_ascii_lowercase();
        said.push('\n');
    }
    let named = UNREACHED.iter().find(|(_, words)| words.iter().any(|it| said.contains(it)));
    named.map(|(name, _)| *name).or(ending.is_timeout().then_some("timeout"))
}

pub(crate) fn status(span: &Span, ending: Ending) -> Option<String> {
    let grpc = ending.grpc_status().filter(|it| *it != GrpcStatus::Ok).map(|it| it.name().into());
    let http = || ending.http_status().filter(|it| *it >= 400).map(|it| format!("HTTP {it}"));
    let database = || {
        let tag = span.tags.iter().find(|tag| tag.key == "db.response.status_code")?;
        Some(format!("status {}", truncated(&tag.value.text())))
    };
    grpc.or_else(http).or_else(database)
}

/// The type of the span's last exception, without its package.
fn thrown(span: &Span) -> Option<String> {
    let exception = span.all_tags().filter(|tag| tag.key == "exception.type").last();
    let types =
        exception.map(|tag| tag.value.text()).into_iter().chain(span.attribute(Key::ErrorType));
    types.into_iter().find_map(|name| {
        let name = truncated(&name);
        let short =
            name.rsplit(['.', '\\', ':']).next().filter(|_| !name.contains(' ')).unwrap_or(name);
        // A number is a status, which has a better name.
        let is_telling = short.contains(char::is_alphabetic) && !BLANK_TYPES.contains(&short);
        is_telling.then(|| without_ids(short))
    })
}

/// Whom a call was for. `callee` gives the service that has answered it, if that has sent a span.
///
/// The call's own attributes come first, since a peer that is down sends no span, and should keep its name.
pub(crate) fn peer<'a>(span: &Span, callee: impl FnOnce() -> Option<&'a str>) -> Option<String> {
    let named = |key| Some(without_ids(truncated(&span.attribute(key)?)));
    let url = span.attribute(Key::Url);
    let in_url =
        || url.as_deref()?.split_once("://")?.1.split(['/', '?', '#']).next()?.rsplit('@').next();
    let address = span.attribute(Key::ServerAddress).or_else(|| in_url().map(Cow::Borrowed));
    let address = address.or_else(|| span.attribute(Key::PeerAddress));
    let (host, port) = split_port(truncated(address.as_deref().unwrap_or_default()));
    let is_name = !matches!(host, "" | "localhost") && host.parse::<IpAddr>().is_err();
    // Newer conventions have the service only in the span's name, as in `shop.Inventory/Reserve`.
    let rpc_service = || {
        span.attribute(Key::RpcSystem)?;
        Some(truncated(span.operation.rsplit_once('/')?.0.trim_start_matches('/')).into())
    };
    let numeric = || match port.map(Cow::Borrowed).or_else(|| span.attribute(Key::ServerPort)) {
        _ if host.is_empty() => None,
        Some(port) => Some(format!("{host}:{}", truncated(&port))),
        None => Some(host.into()),
    };
    (named(Key::PeerService).or_else(|| named(Key::Destination)))
        .or_else(|| is_name.then(|| without_ids(host)))
        .or_else(|| named(Key::DbSystem).or_else(|| named(Key::RpcService)).or_else(rpc_service))
        .or_else(|| callee().map(|it| truncated(it).into()).or_else(numeric))
}

fn split_port(address: &str) -> (&str, Option<&str>) {
    // An IPv6 address has colons of its own, and is in brackets if a port follows.
    let split =
        address.rsplit_once(':').filter(|(host, _)| !host.contains(':') || host.ends_with(']'));
    (split.map_or(address, |it| it.0).trim_matches(['[', ']']), split.map(|it| it.1))
}
