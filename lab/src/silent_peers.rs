//! The flags that name the peers which send no spans in the generated traffic.

/// The third parties of the traffic send no spans, and some failed calls to them look like timeouts.
/// Nor do the gateways' callers, and learning that would hold their traces for the first minute.
pub(crate) const SILENT_PEERS: [&str; 2] =
    ["--silent-peer=*-provider.example", "--silent-peer=*-gateway"];
