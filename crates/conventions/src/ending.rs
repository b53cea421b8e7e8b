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
//!
//! A status message is the wording of one library in one version, and so is `error.type`. Only the words for a timeout
//! are looked for in them, on which libraries agree.

use crate::{GrpcStatus, Key, Value};

/// Envoy's flags for the timeouts of a route or a try, of an idle stream, of a stream's length, and of a connection's.
const ENVOY_TIMEOUTS: [&[u8]; 4] = [b"UT", b"SI", b"UMSDR", b"DT"];
/// Envoy's flags for a client that has closed its connection, or reset its stream.
const ENVOY_CANCELLATIONS: [&[u8]; 2] = [b"DC", b"DR"];

/// What [`Key::Ending`] may list.
const WORDS: [&str; 5] = ["timeout", "cancelled", "by_proxy", "unanswered", "unavailable"];

/// It lists this too if the span's peer, whose name was redacted, is one that the user has named as silent.
pub const SILENT_PEER: &str = "silent_peer";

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
    /// What the [reasons](Self::read_reason) for its failure speak of.
    blames_timeout: bool,
    blames_cancellation: bool,
}

impl Ending {
    /// Takes in an attribute. Those that say nothing about the end are ignored.
    pub fn read(&mut self, key: Key, value: Value<'_>) {
        match (key, value) {
            (Key::HttpStatus, _) => self.http_status = value.integer(),
            (Key::RpcStatus, _) => {
                self.has_rpc_status = true;
                self.grpc_status = GrpcStatus::of(value).or(self.grpc_status);
            }
            (Key::ErrorType, Value::Text(text)) => {
                self.names_timeout |= has_one_of(text, &["timeout", "deadline"]);
                self.names_cancellation |= has_one_of(text, &["cancel"]);
            }
            (Key::ResponseFlags, Value::Text(flags)) => {
                let has =
                    |some: &[&[u8]]| flags.split(|&it| it == b',').any(|it| some.contains(&it));
                self.read_proxy(has(&ENVOY_TIMEOUTS), has(&ENVOY_CANCELLATIONS));
            }
            // The first letter says which side has timed out (lower case) or hung up. The second says that the server
            // had the request by then: HAProxy was waiting for its headers, or passing its data on.
            (Key::TerminationState, Value::Text(&[side, b'H' | b'D' | b'L', ..])) => {
                self.read_proxy(matches!(side, b's' | b'c'), side == b'C');
            }
            (Key::Ending, Value::Text(words)) => {
                let [timeout, cancelled, by_proxy, unanswered, unavailable] =
                    WORDS.map(|word| has_one_of(words, &[word]));
                self.names_timeout |= timeout;
                self.names_cancellation |= cancelled;
                self.is_by_proxy |= by_proxy;
                self.had_proxy_status |= unanswered;
                self.was_unavailable |= unavailable;
                self.had_silent_peer |= has_one_of(words, &[SILENT_PEER]);
            }
            _ => {}
        }
    }

    /// Takes in a reason that a failed call gives: its status message, or the value of one of the [`EXCEPTION_KEYS`].
    /// Words with a slash are left out, as a URL may well have `/cancel` or `?timeout=5s` in it. So are the names of
    /// its peer, which may be called `cancellations`. `peer` has the values of the span's [`PEER_KEYS`].
    pub fn read_reason(&mut self, text: &[u8], peer: &[&[u8]]) {
        self.blames_timeout |= has_one_of(text, &["timed out"]);
        let pieces = text.split(u8::is_ascii_whitespace).filter(|it| !it.contains(&b'/'));
        for word in pieces.flat_map(words_of) {
            let is_timeout = has_one_of(word, &["timeout", "timedout", "deadline"]);
            let is_cancellation = has_one_of(word, &["cancel", "aborterror"]);
            if (is_timeout || is_cancellation) && !is_name_of(peer, word) {
                self.blames_timeout |= is_timeout;
                self.blames_cancellation |= is_cancellation;
            }
        }
    }

    /// Whether its reasons say that the caller has timed out, and that it has cancelled the call. After a status of failure
    /// they say neither, as they then quote the callee. After one of success, the caller was still reading the body.
    fn caller_gave_up(&self) -> [bool; 2] {
        let has_failed_rpc = self.has_rpc_status && self.grpc_status != Some(GrpcStatus::Ok);
        let is_callers = !has_failed_rpc && self.http_status.is_none_or(|it| it < 400);
        [self.blames_timeout && is_callers, self.blames_cancellation && is_callers]
    }

    /// The value of [`Key::Ending`] for a span with this status `message`. It has each sign that a callee may still be at work,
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
        ];
        Vec::from_iter(WORDS.into_iter().zip(signs).filter(|it| it.1).map(|it| it.0)).join(",")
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
        self.had_proxy_status || matches!(self.http_status, Some(499 | 504 | 524))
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
            || matches!(self.http_status, Some(502 | 503))
    }

    /// Whether it [is unavailable](Self::is_unavailable), and the span's status `message` or another reason gives a timeout as the cause.
    pub fn is_unavailable_by_timeout(&self, message: &[u8]) -> bool {
        self.is_unavailable()
            && (self.blames_timeout || has_one_of(message, &["timeout", "timed out", " 504"]))
    }

    /// Whether it has the word [`SILENT_PEER`].
    pub fn had_silent_peer(&self) -> bool {
        self.had_silent_peer
    }

    /// Whether its callee has blamed the request, as with a 404.
    pub fn is_refusal(&self) -> bool {
        let is_refused = self.grpc_status.is_some_and(GrpcStatus::is_refusal)
            || matches!(self.http_status, Some(400..499));
        is_refused && !self.is_by_proxy
    }
}

fn words_of(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|it| !it.is_ascii_alphanumeric() && !b"-_".contains(it))
}

/// Whether `word` is part of a name of the `peer`. The bare words of libraries never are, since a URL may have those too.
fn is_name_of(peer: &[&[u8]], word: &[u8]) -> bool {
    let is_word = |it: &[u8]| it.eq_ignore_ascii_case(word);
    !["timeout", "deadline", "canceled", "cancelled"].iter().any(|it| is_word(it.as_bytes()))
        && peer.iter().copied().flat_map(words_of).any(is_word)
}

/// Whether `text` contains one of `words`, in upper or lower case.
fn has_one_of(text: &[u8], words: &[&str]) -> bool {
    let has = |word: &[u8]| text.windows(word.len()).any(|it| it.eq_ignore_ascii_case(word));
    words.iter().any(|word| has(word.as_bytes()))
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
