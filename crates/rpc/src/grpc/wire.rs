//! What both ends of a connection agree on.

use std::time::Duration;

pub use self::generated::*;
use super::tls::Tls;

#[allow(missing_docs, clippy::too_many_lines, reason = "generated")]
mod generated {
    tonic::include_proto!("etg.v1");
}

/// It changes with each [`Version`](etg_core::Version), as nodes that have different rules must not work on one part.
pub const PROTOCOL: u64 = 17;
pub const PROTOCOL_HEADER: &str = "etg-protocol";
pub const STORE_HEADER: &str = "etg-store";
pub const ZONE_HEADER: &str = "etg-zone";
/// How many probes and reports one caller has under way at a node.
pub const CONTROL_CALLS_PER_CALLER: usize = 4;
/// How many of the planner's calls a node works on at once. There is mostly one planner, so each caller may have as many.
pub const PLANNING_CALLS_MAX: usize = 4;

/// What makes a node one of this cluster.
#[derive(Clone)]
pub struct Credentials {
    /// From the store's manifest, which holds all the settings that nodes must agree on.
    pub store_id: u64,
    /// With this, both ends of every connection prove who they are.
    pub tls: Option<Tls>,
    /// The node's availability zone. Spans that stay within one are not compressed. An empty name is no zone.
    pub zone: Option<String>,
}

impl Credentials {
    /// The value of [`ZONE_HEADER`].
    pub(super) fn zone_hash(&self) -> Option<u64> {
        let zone = self.zone.as_ref().filter(|zone| !zone.is_empty())?;
        Some(xxhash_rust::xxh3::xxh3_64(zone.as_bytes()))
    }
}

/// The headers of a call to a node of the store with this ID.
pub fn headers(store_id: u64) -> [(&'static str, u64); 2] {
    [(PROTOCOL_HEADER, PROTOCOL), (STORE_HEADER, store_id)]
}

/// What a node of one role takes on. Both ends keep to it, which bounds the memory of messages.
#[derive(Clone, Copy, Debug)]
pub struct CallLimits {
    /// The size of the largest request.
    pub request_bytes: usize,
    /// How many calls one caller has under way, those for control and planning aside.
    pub calls_per_caller: usize,
    /// How many such calls the node works on at once.
    pub calls: usize,
    /// Frees the place of a request that never arrives whole.
    pub call_time: Option<Duration>,
}

impl CallLimits {
    /// A collector takes few requests at a time, which may be large.
    pub const COLLECTOR: Self = Self {
        request_bytes: 1 << 20,
        calls_per_caller: 4,
        calls: 8,
        call_time: Some(Duration::from_secs(10)),
    };
    /// An assembler takes small requests, which may wait and work for long.
    pub const ASSEMBLER: Self =
        Self { request_bytes: 128 << 10, calls_per_caller: 64, calls: 128, call_time: None };
}
