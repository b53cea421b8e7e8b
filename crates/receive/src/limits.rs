//! How a receiver divides its memory budget.

use etg_core::otlp::RECORD_BYTES_MAX;

const MIB: usize = 1 << 20;
const BUDGET_BYTES_MIN: usize = 64 * MIB;

/// How many requests one HTTP/2 connection may have in flight.
pub(crate) const STREAMS_PER_CONNECTION: u32 = 16;
/// HTTP/2's flow-control window, and the read buffer of an HTTP/1 connection.
pub(crate) const CONNECTION_BUFFER_BYTES: u32 = 64 << 10;
/// The most that the headers of one HTTP/2 request may take.
pub(crate) const HEADER_BYTES_MAX: u32 = 8 << 10;
/// What one connection is charged: its buffers, its TLS session and the tasks of its requests.
const CONNECTION_BYTES: usize = 160 << 10;

/// The bounds that keep a receiver within its memory budget, whatever its clients do.
///
/// The smallest budget, 64 MiB, is divided as follows.
///
/// | Use | Size |
/// |---|---|
/// | The program itself | 14 MiB |
/// | Connections | 12 MiB |
/// | Request bodies, from their first byte until they are durable | 17 MiB |
/// | Decompressing or converting a request, which is done for one at a time | 20 MiB |
///
/// Of each further megabyte, 40% goes to bodies and 30% to connections. The rest is left for
/// converting larger JSON requests, and for the allocator's fragmentation.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many connections may be open.
    pub connections: usize,
    /// The memory for the bodies of all requests in flight.
    pub bodies_bytes: usize,
    /// The size of the largest protobuf request, both before and after decompression.
    pub protobuf_bytes: usize,
    /// The size of the largest JSON request. Converting one can take five times its size.
    pub json_bytes: usize,
}

impl Limits {
    /// The limits for a process that may use `budget_bytes`, which should be 64 MiB or more.
    pub fn within(budget_bytes: u64) -> Self {
        let budget_bytes = usize::try_from(budget_bytes).unwrap_or(usize::MAX);
        let extra_tenth = budget_bytes.saturating_sub(BUDGET_BYTES_MIN) / 10;
        Self {
            connections: (12 * MIB + 3 * extra_tenth) / CONNECTION_BYTES,
            bodies_bytes: RECORD_BYTES_MAX + MIB + 4 * extra_tenth,
            protobuf_bytes: RECORD_BYTES_MAX,
            json_bytes: (4 * MIB + extra_tenth / 3).min(RECORD_BYTES_MAX),
        }
    }
}
