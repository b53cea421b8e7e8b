//! Gives a server span an ID of its own if it shares that of its client span.
//!
//! Zipkin's tracers, and Envoy's for Zipkin, record both sides of a call under one ID. A reader that takes IDs to be
//! unique then hangs the server's calls under the client, or drops one of the two. As in Jaeger, the server span gets a
//! new ID below the client span, and takes its own calls along. The stored spans do not change.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// What decides a span's place in the call tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Identity {
    pub id: u64,
    pub parent_id: Option<u64>,
    side: Side,
    service: u64,
    start_nanos: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Side {
    Caller,
    Callee,
    Unknown,
}

impl Identity {
    /// `kind` is as in [`Span::kind`](crate::Span::kind).
    pub fn new(
        id: u64,
        parent_id: Option<u64>,
        kind: &str,
        service: &[u8],
        start_nanos: u64,
    ) -> Self {
        let side = match kind {
            "client" | "producer" => Side::Caller,
            "server" | "consumer" => Side::Callee,
            _ => Side::Unknown,
        };
        Self { id, parent_id, side, service: xxh3_64(service), start_nanos }
    }
}

/// Changes the IDs of the callees among `spans` that share their caller's, and the parents of their calls.
pub fn separate_shared_ids(spans: &mut [Identity]) {
    let mut by_id = Vec::from_iter(spans.iter().copied().zip(0_usize..));
    by_id.sort_unstable_by_key(|(span, at)| (span.id, span.start_nanos, *at));
    let mut services = Vec::from_iter(spans.iter().map(|it| (it.id, it.service)));
    services.sort_unstable();
    // For each callee: the shared ID, its service, its start and its new ID.
    let (mut moved, mut callers) = (Vec::new(), Vec::new());
    for twins in
        by_id.chunk_by(|a, b| a.0.id == b.0.id).filter(|it| it.len() > 1 && it[0].0.id != 0)
    {
        // Without kinds, the caller is the one that ran in the service of their parent.
        let rank = |it: &Identity| {
            let has_parent = |id| id != it.id && services.binary_search(&(id, it.service)).is_ok();
            (it.side != Side::Caller, !it.parent_id.is_some_and(has_parent))
        };
        let possible = twins.iter().map(|it| it.0).filter(|it| it.side != Side::Callee);
        let Some(caller) = possible.min_by_key(rank) else { continue };
        callers.push((caller.id, caller.service));
        for (number, &(twin, at)) in (0_u64..).zip(twins) {
            let is_callee = match twin.side {
                Side::Callee => caller.side == Side::Caller || twin.service != caller.service,
                Side::Unknown => twin.service != caller.service,
                Side::Caller => false,
            };
            if is_callee {
                let id = xxh3_64_with_seed(&twin.id.to_le_bytes(), number).max(1);
                (spans[at].id, spans[at].parent_id) = (id, Some(twin.id));
                moved.push((twin.id, twin.service, twin.start_nanos, id));
            }
        }
    }
    moved.sort_unstable();
    for &(span, at) in by_id.iter().filter(|_| !moved.is_empty()) {
        let Some(parent) = span.parent_id.filter(|&it| it != span.id) else { continue };
        let from = |key| moved.partition_point(|it| (it.0, it.1) < key);
        let own = &moved[from((parent, span.service))..];
        let own = &own[..own.partition_point(|it| (it.0, it.1) == (parent, span.service))];
        // After a retry, the call belongs to the last callee that had begun.
        let begun = own.partition_point(|it| it.2 <= span.start_nanos);
        let is_callers_own = callers.binary_search(&(parent, span.service)).is_ok();
        let any = moved.get(from((parent, 0))).filter(|it| it.0 == parent && !is_callers_own);
        // A span that has just been moved below its own client keeps that place.
        if let Some(callee) = own.get(begun.saturating_sub(1)).or(any)
            && spans[at].id == span.id
        {
            spans[at].parent_id = Some(callee.3);
        }
    }
}

#[cfg(test)]
mod tests {
    use etg_span::{Format, Rules};

    use crate::Decoder;

    #[test]
    fn a_server_that_shares_its_clients_id_is_below_it_and_above_its_own_calls() {
        for (client, server) in [("span.kind=client", "span.kind=server"), ("", "")] {
            // The second server's clock is behind, and the client has a call of its own.
            let lines = format!(
                "a|10|1|0|99|web|root|h|error=1
                 a|11|2|1|90|web|call|h|error=1&{client}
                 a|12|5|2|1|web|lookup|h|
                 a|13|2|1|80|cart|serve|h|error=1&{server}
                 a|14|3|2|70|db|serve again|h|error=1&{server}
                 a|15|3|2|75|cart|call again|h|error=1&{client}
                 a|16|4|3|50|db|select|h|error=1"
            );
            let decoder = Decoder::new(Format::Lines, Rules::new(&[]));
            let trace = decoder.trace(lines.lines().map(|it| it.trim().as_bytes())).unwrap();
            let named =
                |at: &crate::TreeNode| format!("{} {}", at.depth, trace.spans()[at.span].operation);
            let expected = [
                "0 root",
                "1 call",
                "2 lookup",
                "2 serve",
                "3 call again",
                "4 serve again",
                "5 select",
            ];
            assert_eq!(Vec::from_iter(trace.call_order().iter().map(named)), expected);
            assert_eq!(trace.origin().operation, "select");
        }
    }
}
