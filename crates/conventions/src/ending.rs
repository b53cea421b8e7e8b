//! How a request ended, in the words of SDKs and of proxies.
//!
//! | Who has stopped waiting | What its span says |
//! |---|---|
//! | An SDK's client | `DEADLINE_EXCEEDED` or `CANCELLED`, or an `error.type`, a status message or an exception that speaks of either |
//! | nginx, Kong, Traefik, Linkerd and most load balancers | HTTP 504, or 499 if their own client has gone |
//! | Envoy and Istio | A response flag. The status is 504, 408 or 0, and 200 for gRPC |
//! | HAProxy | HTTP 504, or a termination state if the response had begun |
//! | Cloudflare | HTTP 524 |
//! | Any proxy, as its gRPC client sees it | `UNAVAILABLE`, with the proxy's message or its HTTP status in the text |
//! | MCP's clients and gateways | The JSON-RPC code -32001, or 408 in older versions |
//!
//! `reasons.rs` reads what a failed call says in words.

use crate::reasons::{Reasons, has_one_of};
use crate::{GrpcStatus, Key, Value};

/// Envoy's flags for the timeouts of a route or a try, of an idle stream, of a stream's length, and of a connection's.
const ENVOY_TIMEOUTS: [&[u8]; 4] = [b"UT", b"SI", b"UMSDR", b"DT"];
/// Envoy's flags for a client that has closed its connection, or reset its stream.
const ENVOY_CANCELLATIONS: [&[u8]; 2] = [b"DC", b"DR"];

/// Envoy's flags for an upstream to which it could not connect, that has no healthy host, or whose circuit breaker is open.
const ENVOY_UNSENT: [&[u8]; 3] = [b"UF", b"UH", b"UO"];
/// The codes by which JSON-RPC protocols report a timeout, and a cancelled request.
const RPC_TIMEOUTS: [i64; 3] = [-32_001, 408, 504];
const RPC_CANCELLATION: i64 = -32_800;

/// What [`Key::Ending`] may list.
const WORDS: [&str; 7] =
    ["timeout", "cancelled", "by_proxy", "unanswered", "unavailable", "unsent", "replied"];

/// It lists this too if the span's peer, whose name was redacted, is one that the user has named as silent.
pub const SILENT_PEER: &str = "silent_peer";

/// It lists this if only a user's rule has made the span an error, so that the attribute `error` which a receiver has added in place of
/// the redacted value does not say that its request failed.
pub const BY_RULE: &str = "by_rule";

/// The attributes of an event that describe an exception.
pub const EXCEPTION_KEYS: [&[u8]; 2] = [b"exception.type", b"exception.message"];

/// The attributes that name the peer of a call, and that a reason for its failure may quote.
pub const PEER_KEYS: [Key; 4] = [Key::ServerAddress, Key::PeerService, Key::RpcService, Key::Url];

/// What the attributes of one span say about the end of its request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ending {
    http_status: Option<i64>,
    grpc_status: Option<GrpcStatus>,
    has_rpc_status: bool,
    names_timeout: bool,
    names_cancellation: bool,
    is_by_proxy: bool,
    /// These two stand for a status that was redacted.
    had_proxy_status: bool,
    was_unavailable: bool,
    had_silent_peer: bool,
    is_error_by_rule: bool,
    /// Whether it was never sent, if a proxy's flag or a receiver that has redacted it says so.
    was_unsent: Option<bool>,
    /// A proxy has noted something unusual about it, and may have answered it itself.
    has_proxy_note: bool,
    /// What its `error.type` and its [other reasons](Self::read_reason) say.
    reasons: Reasons,
}

impl Ending {
    /// Takes in an attribute. Those that say nothing about the end are ignored.
    pub fn read(&mut self, key: Key, value: Value<'_>) {
        match (key, value) {
            (Key::HttpStatus, _) => self.http_status = value.integer(),
            (Key::RpcStatus, _) => {
                self.has_rpc_status = true;
                self.grpc_status = GrpcStatus::of(value).or(self.grpc_status);
                self.read_code(value);
            }
            (Key::ErrorType, Value::Text(text)) => {
                // Above zero, a number is rather an HTTP status.
                if value.integer().is_none_or(|it| it < 0) {
                    self.read_code(value);
                }
                if GrpcStatus::of(value).is_none() {
                    self.reasons.read(text, &[]);
                }
            }
            (Key::ResponseFlags, Value::Text(flags)) => {
                let has =
                    |some: &[&[u8]]| flags.split(|&it| it == b',').any(|it| some.contains(&it));
                self.read_proxy(has(&ENVOY_TIMEOUTS), has(&ENVOY_CANCELLATIONS));
                self.was_unsent = self.was_unsent.or(has(&ENVOY_UNSENT).then_some(true));
                self.has_proxy_note |= !matches!(flags, b"" | b"-");
            }
            // The first letter says which side has timed out (lower case) or hung up. The second says that the server
            // had the request by then: HAProxy was waiting for its headers, or passing its data on.
            (Key::TerminationState, Value::Text(&[side, step, ..])) => {
                let had_request = matches!(step, b'H' | b'D' | b'L');
                self.read_proxy(had_request && b"sc".contains(&side), had_request && side == b'C');
                self.was_unsent = self.was_unsent.or(b"CQ".contains(&step).then_some(true));
                self.has_proxy_note |= side != b'-';
            }
            (Key::Ending, Value::Text(words)) => {
                let [timeout, cancelled, by_proxy, unanswered, unavailable, unsent, replied] =
                    WORDS.map(|word| has_one_of(words, &[word]));
                self.names_timeout |= timeout;
                self.names_cancellation |= cancelled;
                self.is_by_proxy |= by_proxy;
                self.had_proxy_status |= unanswered;
                self.was_unavailable |= unavailable;
                self.was_unsent =
                    (unsent || timeout || cancelled).then_some(unsent).or(self.was_unsent);
                self.reasons.status = self.reasons.status.or(replied.then_some(500));
                self.had_silent_peer |= has_one_of(words, &[SILENT_PEER]);
                self.is_error_by_rule |= has_one_of(words, &[BY_RULE]);
            }
            _ => {}
        }
    }

    /// Takes in a reason that a failed call gives: its status message, or the value of one of the [`EXCEPTION_KEYS`].
    /// `peer` has the values of the span's [`PEER_KEYS`], whose words are no reason.
    pub fn read_reason(&mut self, text: &[u8], peer: &[&[u8]]) {
        self.reasons.read(text, peer);
    }

    /// Whether its reasons say that the caller has timed out, and that it has cancelled the call. After a status of failure
    /// they say neither, as they then quote the callee. After one of success, the caller was still reading the body.
    fn caller_gave_up(&self) -> [bool; 2] {
        // Other protocols than gRPC have no agreed code for a timeout, so only the words can tell.
        let has_failed_rpc = self.grpc_status.is_some_and(|it| it != GrpcStatus::Ok);
        let is_callers = !has_failed_rpc && self.http_status.is_none_or(|it| it < 400);
        [self.reasons.has_timeout && is_callers, self.reasons.has_cancellation && is_callers]
    }

    /// The value of [`Key::Ending`] for a span with this status `message`. It has each sign of whether a callee may still be at work,
    /// and nothing else. For most spans it is empty.
    pub fn in_words(&self, message: &[u8]) -> String {
        let has = |status| self.grpc_status == Some(status);
        let [has_timed_out, has_cancelled] = self.caller_gave_up();
        let signs = [
            self.names_timeout
                || has_timed_out
                || has(GrpcStatus::DeadlineExceeded)
                || self.is_unavailable_by_timeout(message),
            self.names_cancellation || has_cancelled || has(GrpcStatus::Cancelled),
            self.is_by_proxy,
            self.has_proxy_status(),
            self.is_unavailable(),
            self.never_connected(),
            self.http_status.is_none() && self.reply_status().is_some(),
        ];
        Vec::from_iter(WORDS.into_iter().zip(signs).filter(|it| it.1).map(|it| it.0)).join(",")
    }

    /// Takes in the code or the name of an error.
    fn read_code(&mut self, value: Value<'_>) {
        let (code, name) =
            (value.integer(), if let Value::Text(text) = value { text } else { &[] });
        self.names_timeout |= code.is_some_and(|it| RPC_TIMEOUTS.contains(&it))
            || has_one_of(name, &["timeout", "deadline"]);
        self.names_cancellation |= code == Some(RPC_CANCELLATION) || has_one_of(name, &["cancel"]);
    }

    fn read_proxy(&mut self, is_timeout: bool, is_cancelled: bool) {
        self.names_timeout |= is_timeout;
        self.names_cancellation |= is_cancelled;
        self.is_by_proxy |= is_timeout || is_cancelled;
    }

    /// The HTTP status. Browsers and Envoy write 0 if there was no response.
    pub fn http_status(&self) -> Option<i64> {
        self.http_status
    }

    /// The HTTP status, or else the one that its reasons quote. Beside a timeout, a number may as well be its length.
    pub fn reply_status(&self) -> Option<i64> {
        let Reasons { status, has_timeout, has_cancellation, .. } = self.reasons;
        self.http_status.or(status.filter(|_| !has_timeout && !has_cancellation))
    }

    /// Whether no attempt of the call has reached a server, so that no span of its callee can come.
    pub fn never_connected(&self) -> bool {
        let has_no_reply = match self.grpc_status {
            Some(status) => {
                matches!(status, GrpcStatus::Unavailable | GrpcStatus::DeadlineExceeded)
            }
            None => matches!(self.http_status, None | Some(0 | 502 | 503)),
        };
        has_no_reply
            && !self.is_by_proxy
            && self.was_unsent.unwrap_or(self.reasons.never_connected())
    }

    /// Whether its reasons speak of a step that comes after connecting, such as a reset of the connection.
    pub fn may_have_connected(&self) -> bool {
        self.reasons.may_have_connected
    }

    /// Whether Envoy or HAProxy has noted something unusual about the request, as when it has turned that away.
    pub fn has_proxy_note(&self) -> bool {
        self.has_proxy_note
    }

    /// The status of a gRPC or Connect call.
    pub fn grpc_status(&self) -> Option<GrpcStatus> {
        self.grpc_status
    }

    /// Whether it has the status of an RPC of any kind.
    pub fn has_rpc_status(&self) -> bool {
        self.has_rpc_status
    }

    /// Whether the request has timed out, here or at a proxy further on.
    pub fn is_timeout(&self) -> bool {
        self.names_timeout
            || self.grpc_status == Some(GrpcStatus::DeadlineExceeded)
            || matches!(self.http_status, Some(504 | 524))
    }

    /// Whether its caller has cancelled it, or gone away.
    pub fn is_cancelled(&self) -> bool {
        self.names_cancellation
            || self.grpc_status == Some(GrpcStatus::Cancelled)
            || self.http_status == Some(499)
    }

    /// Whether it has an HTTP status by which a proxy says that it, or its client, has stopped waiting.
    pub fn has_proxy_status(&self) -> bool {
        self.had_proxy_status || matches!(self.reply_status(), Some(499 | 504 | 524))
    }

    /// Whether more than an HTTP status says that it has timed out or was cancelled. Any server may send such a status.
    pub fn says_abandoned(&self) -> bool {
        self.names_timeout
            || self.names_cancellation
            || self.grpc_status.is_some_and(GrpcStatus::is_abandonment)
            || self.caller_gave_up().contains(&true)
    }

    /// Whether the span is that of a proxy, which says in its own terms that it has stopped waiting for its upstream.
    pub fn is_abandoned_by_proxy(&self) -> bool {
        self.is_by_proxy
    }

    /// Whether its status is one that a proxy or the caller's library gives in the place of a callee that has failed.
    /// Some proxies report a timeout so: Apache with 502, Varnish with 503, and most with `UNAVAILABLE` for gRPC.
    pub fn is_unavailable(&self) -> bool {
        self.was_unavailable
            || self.grpc_status == Some(GrpcStatus::Unavailable)
            || matches!(self.reply_status(), Some(502 | 503))
    }

    /// Whether it [is unavailable](Self::is_unavailable), and the span's status `message` or another reason gives a timeout as the cause.
    pub fn is_unavailable_by_timeout(&self, message: &[u8]) -> bool {
        self.is_unavailable()
            && (self.reasons.has_timeout || has_one_of(message, &["timeout", "timed out", " 504"]))
    }

    /// Whether it has the word [`SILENT_PEER`].
    pub fn had_silent_peer(&self) -> bool {
        self.had_silent_peer
    }

    /// Whether it has the word [`BY_RULE`].
    pub fn is_error_by_rule(&self) -> bool {
        self.is_error_by_rule
    }

    /// Whether its callee has blamed the request, as with a 404.
    pub fn is_refusal(&self) -> bool {
        let is_refused = self.grpc_status.is_some_and(GrpcStatus::is_refusal)
            || matches!(self.http_status, Some(400..499));
        is_refused && !self.is_by_proxy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a span with these `tags` has timed out, was cancelled, or was refused.
    fn ending(tags: &str) -> [bool; 3] {
        let mut ending = Ending::default();
        for (name, value) in tags.split(' ').filter_map(|it| it.split_once('=')) {
            ending.read(Key::of(name.as_bytes()).unwrap(), value.into());
        }
        [ending.is_timeout(), ending.is_cancelled(), ending.is_refusal()]
    }

    #[test]
    fn the_name_of_the_peer_is_no_reason() {
        let is_abandoned = |peer: &str, reason: &str| {
            let mut ending = Ending::default();
            ending.read_reason(reason.as_bytes(), &[peer.as_bytes()]);
            ending.says_abandoned()
        };
        assert!(!is_abandoned("cancellations", "Connect to cancellations:8080 failed: refused"));
        assert!(!is_abandoned(
            "http://deadline-api.prod/",
            "Pool(host='deadline-api.prod'): reset"
        ));
        assert!(is_abandoned("cancellations", "call to cancellations:8080: context canceled"));
        assert!(is_abandoned("http://stock/?timeout=5s", "dial tcp: i/o timeout"));
    }

    #[test]
    fn each_way_to_report_a_timeout_is_one() {
        for tags in [
            "http.status_code=200 grpc.status_code=4",
            "http.status_code=200 grpc.status_code=14 response_flags=UT",
            "http.status_code=503 response_flags=URX,UT",
            "http.status_code=408 response_flags=SI",
            "http.response.status_code=200 haproxy.termination_state=sD--",
            "http.response.status_code=504.0",
            "rpc.response.status_code=DEADLINE_EXCEEDED",
            "rpc.jsonrpc.error_code=-32001",
            "rpc.response.status_code=SERVER_TIMEOUT",
            "error.type=-32001",
            "error.type=java.net.SocketTimeoutException",
        ] {
            assert_eq!(ending(tags), [true, false, false], "{tags}");
        }
    }

    #[test]
    fn cancellations_and_refusals_are_told_from_other_failures() {
        for tags in ["http.status_code=499", "response_flags=DC", "haproxy.termination_state=CH"] {
            assert_eq!(ending(tags), [false, true, false], "{tags}");
        }
        for tags in ["http.status_code=404 response_flags=-", "rpc.status_code=NOT_FOUND"] {
            assert_eq!(ending(tags), [false, false, true], "{tags}");
        }
        for tags in ["http.status_code=503 response_flags=UF,URX", "haproxy.termination_state=sC"] {
            assert_eq!(ending(tags), [false; 3], "{tags}");
        }
    }
}
