//! A stand-in for the user's tracing backend. It takes OTLP in gRPC, and keeps a digest of each trace.
//!
//! An exporter may split a trace over requests, and promises each span at least once. So a span that an earlier request
//! has brought is only counted. One that is twice in the same request stays in the digest, and the judge then finds it.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use etg_judge::Digest;
use foldhash::{HashMap, HashSet};
use http::{HeaderMap, HeaderName, HeaderValue, Response, header};
use http_body_util::{BodyExt, Full};
use libdeflater::Decompressor;

use super::reader::Printed;
use super::walk::{self, TraceId};
use super::wire::{GRPC_PREFIX_BYTES, Packing};
use crate::bench::server::Server;

/// From the last byte of a request until its spans count as delivered, and it is answered.
const LATENCY: Duration = Duration::from_millis(30);

pub struct Backend {
    pub server: Server,
    pub received: Arc<Mutex<Received>>,
}

#[derive(Default)]
pub struct Received {
    traces: HashMap<TraceId, Trace>,
    /// Policies keep healthy traces too. They then count neither here nor among the [traces](Self::traces).
    pub has_policies: bool,
    pub spans: u64,
    pub repeated_spans: u64,
    pub requests: u64,
}

struct Trace {
    digest: Digest,
    /// Of each of its spans.
    hashes: Vec<u64>,
    is_marked: bool,
    counts: bool,
    last_at: Instant,
}

/// The spans that one request has of one trace.
#[derive(Default)]
struct Piece {
    spans: Vec<Digest>,
    is_marked: bool,
    has_error: bool,
}

impl Backend {
    pub fn start(address: SocketAddr) -> Result<Self> {
        let received = Arc::<Mutex<Received>>::default();
        let shared = received.clone();
        let server = Server::start("backend", address, move |_, message| {
            let (received, done_at) = (shared.clone(), Instant::now() + LATENCY);
            async move {
                tokio::task::spawn_blocking(move || take(&received, &message, done_at)).await??;
                tokio::time::sleep_until(done_at.into()).await;
                let ok = (HeaderName::from_static("grpc-status"), HeaderValue::from(0));
                let empty = Full::new(Bytes::from_static(&[0; GRPC_PREFIX_BYTES]));
                let body = empty.with_trailers(async { Some(Ok(HeaderMap::from_iter([ok]))) });
                Ok(Response::builder()
                    .header(header::CONTENT_TYPE, "application/grpc")
                    .body(body)?)
            }
        })?;
        Ok(Self { server, received })
    }
}

/// Notes the spans of a gRPC message as delivered `at` that time.
pub fn take(received: &Mutex<Received>, message: &[u8], at: Instant) -> Result<()> {
    let (prefix, body) = message.split_at_checked(GRPC_PREFIX_BYTES).context("a short message")?;
    let (packing, mut buffer) =
        (if prefix[0] == 1 { Packing::Gzip } else { Packing::Plain }, Vec::new());
    let mut pieces = HashMap::<TraceId, Piece>::default();
    let request = packing.unpack(body, &mut Decompressor::new(), &mut buffer)?;
    walk::exported_spans(request, |span, is_marked| {
        let piece = pieces.entry(span.trace_id).or_default();
        piece.spans.push(span.digest());
        piece.is_marked |= is_marked;
        piece.has_error |= span.is_error;
    })?;
    let mut received = received.lock().unwrap();
    received.requests += 1;
    pieces.into_iter().for_each(|(id, piece)| received.add(id, piece, at));
    Ok(())
}

impl Received {
    fn add(&mut self, id: TraceId, piece: Piece, at: Instant) {
        let empty = Trace {
            digest: Digest::default(),
            hashes: Vec::new(),
            is_marked: false,
            counts: false,
            last_at: at,
        };
        let trace = self.traces.entry(id).or_insert(empty);
        let known = HashSet::from_iter(trace.hashes.iter().copied());
        let counted = if trace.counts { trace.digest.spans } else { 0 };
        trace.is_marked |= piece.is_marked;
        trace.counts |= piece.has_error || !self.has_policies;
        trace.hashes.reserve(piece.spans.len());
        for span in piece.spans {
            if known.contains(&span.sum_of_hashes) {
                self.repeated_spans += 1;
                continue;
            }
            trace.digest.add(span);
            trace.hashes.push(span.sum_of_hashes);
            trace.last_at = trace.last_at.max(at);
        }
        self.spans += if trace.counts { trace.digest.spans - counted } else { 0 };
    }

    /// Each trace as of its last new span.
    pub fn traces(&self, opening: Instant) -> Vec<Printed> {
        let printed = |(&trace_id, trace): (&TraceId, &Trace)| {
            let at = trace.last_at.saturating_duration_since(opening);
            Printed { trace_id, digest: trace.digest, at, ..Printed::default() }
        };
        self.traces.iter().filter(|it| it.1.counts).map(printed).collect()
    }

    pub fn marked(&self) -> Vec<TraceId> {
        self.traces
            .iter()
            .filter(|(_, trace)| trace.is_marked && trace.counts)
            .map(|(&id, _)| id)
            .collect()
    }
}
