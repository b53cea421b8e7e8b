//! Exception events, with a type, a message and a stack trace in the style of each language.

use std::fmt::Write;

use fastrand::Rng;

use super::attributes::Attributes;
use super::encode::{Encoder, Owner};
use super::sdk::Sdk;
use crate::random::pick;

/// What went wrong in a span.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Problem {
    /// The application's own code threw.
    Bug,
    /// A call was refused by a peer that sends no spans.
    ConnectionRefused,
    /// A client gave up without an answer.
    Timeout,
    /// A query got no connection. This is the common cause in a burst.
    PoolExhausted,
    /// A span that this one waited for failed.
    CallFailed,
}

/// An event named `exception`, and the status message that goes with it.
pub struct Exception {
    pub type_name: &'static str,
    pub status_message: String,
    pub attributes: Attributes,
}

impl Problem {
    pub const ALL: [Self; 5] =
        [Self::Bug, Self::ConnectionRefused, Self::Timeout, Self::PoolExhausted, Self::CallFailed];

    fn message(self, rng: &mut Rng) -> &'static str {
        const BUGS: [&str; 3] = [
            "seat is already held",
            "no price for section \"B-12\"",
            "unexpected null in response",
        ];
        match self {
            Self::Bug => BUGS[rng.u32(..3) as usize],
            Self::ConnectionRefused => "connection refused",
            Self::Timeout => "no response before the deadline",
            Self::PoolExhausted => "connection pool exhausted",
            Self::CallFailed => "a call failed",
        }
    }

    fn type_name(self, sdk: Sdk) -> &'static str {
        let in_order_of_all = match sdk {
            Sdk::Envoy => ["local_reply", "UF", "UT", "UO", "upstream_error"],
            Sdk::Node => ["TypeError", "ECONNREFUSED", "AbortError", "Error", "Error"],
            Sdk::Java => [
                "java.lang.IllegalStateException",
                "java.net.ConnectException",
                "java.util.concurrent.TimeoutException",
                "java.sql.SQLTransientConnectionException",
                "java.util.concurrent.CompletionException",
            ],
            Sdk::Go => [
                "*errors.errorString",
                "*net.OpError",
                "context.deadlineExceededError",
                "*pgconn.ConnectError",
                "*fmt.wrapError",
            ],
            Sdk::Python => [
                "KeyError",
                "ConnectionRefusedError",
                "TimeoutError",
                "psycopg_pool.PoolTimeout",
                "RuntimeError",
            ],
            Sdk::DotNet => [
                "System.InvalidOperationException",
                "System.Net.Sockets.SocketException",
                "System.Threading.Tasks.TaskCanceledException",
                "Npgsql.NpgsqlException",
                "System.AggregateException",
            ],
        };
        in_order_of_all[self as usize]
    }

    /// The exception that a service in `domain` records for this problem.
    pub fn exception(
        self,
        rng: &mut Rng,
        sdk: Sdk,
        domain: &str,
        encoder: &'static dyn Encoder,
    ) -> Exception {
        let (type_name, message) = (self.type_name(sdk), self.message(rng));
        let status_message = format!("{type_name}: {message}");
        let mut attributes = Attributes::new(encoder, Owner::Event);
        attributes
            .text("exception.type", type_name)
            .text("exception.message", message)
            .text("exception.stacktrace", &stack_trace(rng, sdk, domain, &status_message));
        Exception { type_name, status_message, attributes }
    }
}

/// Between about 1 and 6 KB of frames, which is the range seen in real traces.
fn stack_trace(rng: &mut Rng, sdk: Sdk, domain: &str, headline: &str) -> String {
    const CLASSES: [&str; 6] = ["Router", "SeatMap", "HoldLedger", "Retry", "PriceBook", "Codec"];
    const METHODS: [&str; 6] = ["apply", "handle", "lookup", "commit", "decode", "dispatch"];
    let mut frames = String::new();
    for _ in 0..rng.u32(12..64) {
        let (class, method, line) = (pick(rng, &CLASSES), pick(rng, &METHODS), rng.u32(20..900));
        let file = class.to_lowercase();
        let written = match sdk {
            Sdk::Node => {
                write!(frames, "\n    at {class}.{method} (/app/{domain}/{file}.js:{line}:17)")
            }
            Sdk::Java => write!(
                frames,
                "\n\tat example.lanternfare.{domain}.{class}.{method}({class}.java:{line})"
            ),
            Sdk::Go | Sdk::Envoy => write!(
                frames,
                "\nlanternfare/{domain}.(*{class}).{method}()\n\t/src/{domain}/{file}.go:{line} +0x1d"
            ),
            Sdk::Python => write!(
                frames,
                "\n  File \"/app/{domain}/{file}.py\", line {line}, in {method}\n    return call(request)"
            ),
            Sdk::DotNet => write!(
                frames,
                "\n   at Lanternfare.{class}.{method}() in /src/{domain}/{class}.cs:line {line}"
            ),
        };
        written.expect("writing to memory cannot fail");
    }
    match sdk {
        Sdk::Python => format!("Traceback (most recent call last):{frames}\n{headline}\n"),
        _ => format!("{headline}{frames}"),
    }
}
