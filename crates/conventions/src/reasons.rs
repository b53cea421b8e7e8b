//! What the words of a failed call say: its `error.type`, its status message, and its exceptions.
//!
//! Those are the wording of one library in one version, so only three things are looked for, on which libraries agree well enough.
//!
//! - The caller has timed out, or has cancelled the call. Its callee may then still be at work.
//! - The call has failed while it was connecting. No request was sent then, however long that took.
//! - The callee has replied with an HTTP status, which the span has in no attribute of its own.
//!
//! One span may cover several attempts. So a failure to connect counts only if nothing says that another attempt got further.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::LazyLock;

use regex::bytes::{Regex, RegexBuilder};

fn pattern(alternatives: &[&str]) -> Regex {
    let mut builder = RegexBuilder::new(&alternatives.join("|"));
    builder.case_insensitive(true).unicode(false).build().expect("the patterns are valid")
}

/// The step of resolving a name, connecting, shaking hands or waiting for a connection, in which a call may time out.
static CONNECTING: LazyLock<Regex> = LazyLock::new(|| {
    pattern(&[
        // Go and gRPC.
        r"\bdial (tcp|udp|unix)|while dialing|waiting.for.(connection|(new )?lb )|balancer error|no connection established",
        // Java, Python, Node.js, Ruby, Rust and curl.
        r"connect[ _]?(timeout|timed out|etimedout)|(failed to|cannot|unable to|could not|couldn't) connect",
        r"(httpx|httpcore)\.connecterror|(newconnection|clientconnector\w*|\bconnectiontimeout|tcp connect )error",
        r"(java\.net\.|annotated|httphost)connectexception|(connection|resolving) timed out after \d+ milliseconds",
        r"failed to (establish a new|open tcp) connection|connection attempts? (failed|timed out)|connection timeout to host|opentimeout",
        r"dnsnameresolver|pool(acquire)?timeout|connectionrequesttimeout",
        // TLS.
        r"handshake[ _]?(timeout|timed out|exception|fail)|certificate.verify.failed|\bx509:|pkix path|cert_has_expired",
        // .NET.
        r"^(secure_)?connection_error$|connection could not be established",
        // Envoy, as its gRPC clients quote it.
        r"reset reason: (remote |local )?connection (timeout|failure)",
    ])
});

/// A failure to connect that ends by itself, and so leaves time for another attempt.
static UNREACHABLE: LazyLock<Regex> = LazyLock::new(|| {
    pattern(&[
        r"connection ?refused|actively refused|econnrefused|no healthy upstream",
        r"no ?route ?to ?host|(host|network)( is)? ?unreachable|\be(host|net)unreach",
        r"unknownhost|unresolvedaddress|no such host|\benotfound|eai_again|getaddrinfo|gaierror",
        r"name or service not known|name[ _]?resolution|(not|to) resolve host",
        // Guzzle and Connect also report a timeout of the whole request by this type.
        r"(^|[ \\]|connectrpc\.)connectexception",
    ])
});

/// A step that comes after connecting.
static CONNECTED: LazyLock<Regex> = LazyLock::new(|| {
    pattern(&[
        r"\b(read|write) (tcp|e[a-z]+unreach|etimedout)|(read|write|response|headers|body)[ _]?(timeout|timed out)",
        r"socket hang up|connection reset|econnreset|broken pipe|empty reply|bytes received",
        r"\brequest timed out|timeout of \d+ms exceeded|awaiting response headers",
    ])
});

/// A status of failure that stands first, or after a word that introduces it.
static STATUS: LazyLock<Regex> = LazyLock::new(|| {
    pattern(&[r"(?:^|\b(?:http|status|statuscode|code|error)\W{1,2})([45]\d\d)\b"])
});

/// Each thread remembers the [`Wording`] of so many clauses, of up to so many bytes.
const REMEMBERED_MAX: usize = 128;
const REMEMBERED_BYTES_MAX: usize = 256;

/// The words for a deadline, for a cancellation, and for any other timeout.
const ENDINGS: [&[&str]; 3] = [&["deadline"], &["cancel", "aborterror"], &["timeout", "timedout"]];

/// What one clause says, whatever the peer is called.
#[derive(Clone, Copy)]
struct Wording {
    /// Which of the [`ENDINGS`] it has. They may yet be part of the peer's name.
    endings: [bool; 3],
    has_timed_out: bool,
    is_connecting: bool,
    is_unreachable: bool,
    is_connected: bool,
    status: Option<i64>,
}

impl Wording {
    /// The searches take longer than all else that is done with a span, and in an incident most calls fail with the same few words.
    fn of(clause: &[u8]) -> Self {
        thread_local!(static REMEMBERED: RefCell<BTreeMap<Box<[u8]>, Wording>> = RefCell::default());
        if clause.len() > REMEMBERED_BYTES_MAX {
            return Self::search(clause);
        }
        REMEMBERED.with_borrow_mut(|remembered| {
            if let Some(&wording) = remembered.get(clause) {
                return wording;
            } else if remembered.len() >= REMEMBERED_MAX {
                remembered.clear();
            }
            *remembered.entry(clause.into()).or_insert(Self::search(clause))
        })
    }

    fn search(clause: &[u8]) -> Self {
        Self {
            endings: ENDINGS.map(|words| has_one_of(clause, words)),
            has_timed_out: has_one_of(clause, &["timed out"]),
            is_connecting: CONNECTING.is_match(clause),
            is_unreachable: UNREACHABLE.is_match(clause),
            is_connected: CONNECTED.is_match(clause),
            status: STATUS.captures(clause).and_then(|it| crate::Value::Text(&it[1]).integer()),
        }
    }
}

/// What the reasons of one call say together. Their order does not matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Reasons {
    pub has_timeout: bool,
    pub has_cancellation: bool,
    /// The highest HTTP status that they quote.
    pub status: Option<i64>,
    was_connecting: bool,
    was_unreachable: bool,
    /// One speaks of a timeout or a cancellation, and not of the step that it has ended.
    has_given_up_somewhere: bool,
    /// One speaks of a later step than connecting, or of the deadline of the whole call, which any attempt may have met.
    pub may_have_connected: bool,
}

impl Reasons {
    /// Takes in a reason. Words with a slash are left out, as a URL may well have `/cancel` or `?timeout=5s` in it. So are
    /// the names of the `peer`, which may be called `cancellations`.
    pub fn read(&mut self, text: &[u8], peer: &[&[u8]]) {
        for clause in text.split(|it| b";\n".contains(it)).filter(|it| !it.is_empty()) {
            let pieces = clause.split(u8::is_ascii_whitespace);
            let pieces = Vec::from_iter(pieces.filter(|it| !it.is_empty() && !it.contains(&b'/')));
            self.read_clause(&pieces.join(&b' '), peer);
        }
    }

    fn read_clause(&mut self, clause: &[u8], peer: &[&[u8]]) {
        let Wording { endings, has_timed_out, is_connecting, is_unreachable, is_connected, status } =
            Wording::of(clause);
        let has = |words| words_of(clause).any(|it| has_one_of(it, words) && !is_name_of(peer, it));
        let [has_deadline, has_cancellation, has_other_timeout] =
            std::array::from_fn(|kind| endings[kind] && has(ENDINGS[kind]));
        let has_timeout = has_deadline || has_other_timeout || has_timed_out;
        self.has_timeout |= has_timeout;
        self.has_cancellation |= has_cancellation;

        self.was_connecting |= is_connecting;
        self.was_unreachable |= is_unreachable;
        self.may_have_connected |= is_connected;
        if !is_connecting {
            // The name of a type has no blank, and is often more general than the message beside it.
            let is_sentence = clause.contains(&b' ');
            self.has_given_up_somewhere |= has_timeout || has_cancellation;
            self.may_have_connected |= is_sentence && (has_deadline || has_cancellation);
        }
        self.status = self.status.max(status);
    }

    /// Whether they say that no attempt has connected.
    pub fn never_connected(&self) -> bool {
        let may_have_tried_again = self.was_unreachable && self.has_given_up_somewhere;
        (self.was_connecting || self.was_unreachable)
            && !self.may_have_connected
            && !may_have_tried_again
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
pub(crate) fn has_one_of(text: &[u8], words: &[&str]) -> bool {
    let has = |word: &[u8]| text.windows(word.len()).any(|it| it.eq_ignore_ascii_case(word));
    words.iter().any(|word| has(word.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reasons in `texts`, which has a `|` between two.
    fn read(texts: &str) -> Reasons {
        let mut reasons = Reasons::default();
        texts.split('|').for_each(|it| reasons.read(it.as_bytes(), &[]));
        reasons
    }

    #[test]
    fn each_librarys_failure_to_connect_is_one() {
        for texts in [
            r#"*url.Error|Get "http://stock/seats": dial tcp 10.0.0.5:80: i/o timeout"#,
            "dial tcp: lookup stock on 10.96.0.10:53: no such host",
            "dial tcp 10.0.0.5:80: connect: no route to host",
            "net/http: TLS handshake timeout",
            "connection error: desc = transport: Error while dialing: dial tcp 10.0.0.5:80: i/o timeout",
            "java.net.http.HttpConnectTimeoutException|HTTP connect timed out",
            "java.net.SocketTimeoutException|Connect timed out",
            "java.net.ConnectException|Connection timed out",
            "java.net.NoRouteToHostException",
            "java.net.UnknownHostException|stock",
            "io.netty.channel.ConnectTimeoutException|connection timed out after 2000 ms",
            "DEADLINE_EXCEEDED: deadline exceeded after 1.9s. [buffered_nanos=19, waiting_for_connection]",
            "httpx.ConnectTimeout|timed out",
            "httpx.ConnectError|[Errno 113] No route to host",
            "ConnectionError|Failed to establish a new connection: [Errno 110] Connection timed out",
            "ClientConnectorError|Cannot connect to host stock:80 ssl:default",
            "ETIMEDOUT|connect ETIMEDOUT 10.0.0.5:80",
            "UND_ERR_CONNECT_TIMEOUT|Connect Timeout Error",
            "EAI_AGAIN|getaddrinfo EAI_AGAIN stock",
            "connect EHOSTUNREACH 10.0.0.5:80",
            "name_resolution_error",
            "tls: failed to verify certificate: x509: certificate has expired",
            "failed to connect to all addresses; last error: connection attempt timed out before receiving SETTINGS frame",
            "Net::OpenTimeout|execution expired",
            r"GuzzleHttp\Exception\ConnectException|cURL error 28: Connection timed out after 2001 milliseconds",
            "Resolving timed out after 2000 milliseconds",
            "aiohttp.client_exceptions.ConnectionTimeoutError",
            "ConnectException",
            "upstream connect error or disconnect/reset before headers. reset reason: connection timeout",
        ] {
            assert!(read(texts).never_connected(), "{texts}");
        }
    }

    #[test]
    fn a_call_is_taken_to_have_connected_if_any_attempt_may_have() {
        for texts in [
            "ETIMEDOUT",
            "read ETIMEDOUT",
            "read tcp 10.0.0.4:1->10.0.0.5:80: read: no route to host",
            "java.net.SocketTimeoutException|Read timed out",
            "ConnectError|[deadline_exceeded] the operation timed out",
            "Get http://stock/?connect_timeout=2: timeout",
            "upstream connect error or disconnect/reset before headers. reset reason: connection termination",
            "ConnectTimeout|ReadTimeout",
            r"GuzzleHttp\Exception\ConnectException|cURL error 28: Operation timed out after 2001 milliseconds with 0 bytes received",
            r"GuzzleHttp\Exception\ConnectException|cURL error 52: Empty reply from server",
            "com.connectrpc.ConnectException|timeout",
            "APIConnectionTimeoutError",
            "DisconnectException",
            "HttpTimeoutException|request timed out|HttpConnectTimeoutException|HTTP connect timed out",
            "timeout of 2000ms exceeded|connect ETIMEDOUT 10.0.0.5:80",
            "net/http: timeout awaiting response headers; dial tcp 10.0.0.5:80: i/o timeout",
            "TimeoutError|connect ECONNREFUSED 10.0.0.5:80",
            "dial tcp 10.0.0.5:80: i/o timeout; context deadline exceeded",
            "context deadline exceeded (last error: connection refused)",
        ] {
            assert!(!read(texts).never_connected(), "{texts}");
        }
    }

    #[test]
    fn a_remembered_clause_is_still_read_against_each_peer() {
        for _ in 0..2 {
            for (peer, is_cancellation) in [("stock", true), ("cancellations", false)] {
                let mut reasons = Reasons::default();
                reasons.read(b"cancellations did not reply", &[peer.as_bytes()]);
                assert_eq!(reasons.has_cancellation, is_cancellation, "{peer}");
            }
            // These push that clause out of the memory.
            for order in 0..2 * REMEMBERED_MAX {
                assert_eq!(read(&format!("HTTP 503 for order {order}")).status, Some(503));
            }
        }
    }

    #[test]
    fn a_status_is_found_where_a_message_quotes_it() {
        for text in ["HTTP 500", "500", "500 Server Error", "failed with status code 500"] {
            assert_eq!(read(text).status, Some(500), "{text}");
        }
        for text in ["order 500 is unknown", "5000 rows", "code 200", "10.0.0.5:443 hung up"] {
            assert_eq!(read(text).status, None, "{text}");
        }
    }
}
