//! The OTLP receiver. It takes spans over gRPC and HTTP on the same port, and acknowledges a request
//! only once that request is durable in the log of `etg-log`.
//!
//! Bind a [`Listener`] for each address, create a [`Receiver`] with its [`Limits`] and its
//! [`Access`] rules, and give both to [`serve`]. A request then passes through these modules:
//!
//! 1. `server` accepts its connection, and `connections` keeps their number and their memory bounded.
//!    `http2` lets an idle connection do without the library's buffers. `backlog` has traces wait for those that have no place yet,
//!    and `run_queue` and `unread` for those that others hold up. `turns` keeps handshakes from holding up the senders that are known,
//!    and `turnover` lets a load balancer spread the connections. A slow receiver stands `aside`.
//! 2. `access` checks the client's certificate or token. Without those, `host` keeps web sites out.
//! 3. `route` tells from the headers which of OTLP's three protocols the client speaks.
//! 4. `body` reads the body into memory that `pool` accounts for.
//! 5. `decompress` and `validate` check that a collector will be able to read the body, and index it, on one of the `workers` if need be.
//!    One that is very large, or has very many failing spans, is `split`. `bad_ids` rejects the spans that no backend would
//!    take, and `other_signals` all that is not a span. `redact` replaces the values that must not be stored.
//! 6. `receiver` appends the body and its index to the log, and waits until it is durable.
//! 7. `reply` encodes the acknowledgement, or the `refusal` that any step gave.
//!
//! A receiver keeps no state of its own. If it dies, the requests that it has not yet acknowledged
//! are retried by their senders, at this receiver or at any other. Traces wait for those retries,
//! provided that its appender is [reported on](etg_log::Appender::report_until). They also wait if
//! `lost_replies` finds that its packets do not reach the senders, if its `uplink` loses theirs, if senders are `locked_out` by its certificate, or if a drain leaves `stragglers`.
//! If just one connection fails, `evidence` has only its own traces wait. In an overload and after a fault, all wait for the `sender_queues`.
//! They also wait for a steady sender that is late or silent for any reason, as `progress` and `evidence` note. A `ping` tells
//! a silent Collector from an idle one.

mod access;
mod allocator;
mod aside;
mod backlog;
mod bad_ids;
mod body;
mod closed_connections;
mod connections;
mod decompress;
mod evidence;
mod farewell;
mod forwarders;
#[cfg(test)]
mod fuzz;
mod header_table;
mod health_checks;
mod host;
mod http2;
mod limits;
mod lingering;
mod locked_out;
mod lost_replies;
mod machine_cut;
mod metrics;
mod nap;
mod other_signals;
mod ping;
mod pool;
mod progress;
mod receiver;
mod redact;
mod refusal;
mod reply;
mod route;
mod run_queue;
mod sender_queues;
mod server;
mod settings;
mod split;
mod stragglers;
mod tcp;
mod turnover;
mod turns;
mod unread;
mod uplink;
mod uploading;
mod validate;
mod wire;
mod workers;

pub use self::access::{Access, Credentials, TlsFiles};
pub use self::host::is_private_host;
pub use self::limits::{Limits, REQUEST_BYTES_DEFAULT, Spare};
pub use self::nap::nap_if_busy;
pub use self::receiver::{Link, Receiver};
pub use self::redact::Redaction;
pub use self::server::{Listener, serve};
