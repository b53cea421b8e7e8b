//! The rule's parameters, and their defaults.

use std::time::Duration;

/// The rule's parameters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// How long no span of a trace must arrive before the trace is released.
    pub reach: Duration,
    /// The longest that a trace is held, from the arrival of its first error.
    pub hold: Duration,
    /// A call that ended without an answer sooner than this is taken never to have reached its
    /// callee, as when the connection was refused or the name was not found. The conventions have
    /// no attribute that tells these from a timeout: `error.type` is each library's own wording.
    pub abandoned_call_duration_min: Duration,
    /// Peers that never send a span into the caller's trace, and so are never awaited: third
    /// parties, and queues whose consumers start traces of their own. A name is a host with or
    /// without a port, a `peer.service`, an `rpc.service` or a messaging destination. A leading `*`
    /// stands for any beginning, as in `*.example.com`. Case is ignored.
    pub silent_peers: Vec<String>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            reach: Duration::from_secs(6),
            hold: Duration::from_secs(60),
            abandoned_call_duration_min: Duration::from_millis(100),
            silent_peers: Vec::new(),
        }
    }
}
