//! Reads a store in batches, and waits while it is away.

use std::ops::Range;
use std::time::{Duration, Instant};

use etg_core::Format;
use etg_otlp::Encoder;
use etg_store::{Checkpoint, Manifest, NextTrace, Piece, Sections, Store, StoreError, Traces};
use tokio::time::sleep;
use tracing::{error, info, warn};

/// A batch is closed once it has this much, as stored, or has been filling for this long.
const BATCH_BYTES: usize = 2 << 20;
const BATCH_TIME: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How often a follower that gets nothing checks that what it awaits was not lost.
const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// A trace, a late record, or a piece of a giant one.
pub struct Found {
    pub id: String,
    pub piece: Piece,
    encoder: Encoder,
    span_count: usize,
}

impl Found {
    pub fn spans(&self) -> Range<usize> {
        0..self.span_count
    }

    /// Some of its spans as one request, or as lines if the store holds lines.
    pub fn encode(&self, spans: Range<usize>, format: Format) -> Vec<u8> {
        let items = self.piece.items().skip(spans.start).take(spans.len());
        match format {
            Format::OtlpProto => self.encoder.protobuf(items),
            Format::OtlpJson => self.encoder.json(items),
            Format::Lines => items.flat_map(|line| [line, b"\n"]).collect::<Vec<_>>().concat(),
        }
    }
}

/// The two halves of `range`, if it has more than one element.
pub fn halve(range: &Range<usize>) -> Option<[Range<usize>; 2]> {
    let middle = usize::midpoint(range.start, range.end);
    (range.len() > 1).then_some([range.start..middle, middle..range.end])
}

pub struct Batch {
    /// May be empty.
    pub traces: Vec<Found>,
    /// Where to resume once they are dealt with.
    pub checkpoint: Checkpoint,
    /// Whether the output ends here.
    pub is_last: bool,
}

impl Batch {
    /// Whether its last trace goes on in the next batch, which then is not empty.
    pub fn ends_within_a_trace(&self) -> bool {
        self.traces.last().is_some_and(|found| !found.piece.is_last)
    }
}

pub struct Follower {
    traces: Traces,
    encoder: Encoder,
    has_caught_up: bool,
}

impl Follower {
    /// A trace with more than `piece_bytes`, as stored, comes in pieces.
    pub fn new(store: &Store, manifest: &Manifest, from: Checkpoint, piece_bytes: usize) -> Self {
        Self {
            traces: Traces::new(store.clone(), manifest.input, from)
                .with_sections(Sections::All)
                .with_piece_bytes(piece_bytes),
            encoder: Encoder::new(manifest.input, manifest.rules()),
            has_caught_up: false,
        }
    }

    /// What there is now. If the last batch took all there was, it first lets a moment pass.
    pub async fn next_batch(&mut self) -> Result<Batch, StoreError> {
        if std::mem::take(&mut self.has_caught_up) {
            let rested = self.rest().await;
            self.skip_if_expired(rested)?;
        }
        let (mut traces, mut bytes, started) = (Vec::new(), 0, Instant::now());
        loop {
            let next = patiently(async || self.traces.next().await).await;
            let Some(next) = self.skip_if_expired(next)? else { continue };
            let is_last = match next {
                NextTrace::Trace(piece) => {
                    bytes += piece.framed.len();
                    let (id, checkpoint) = (piece.id.to_string(), piece.end);
                    let (encoder, span_count) = (self.encoder.clone(), piece.items().count());
                    traces.push(Found { id, piece, encoder, span_count });
                    if bytes >= BATCH_BYTES || started.elapsed() > BATCH_TIME {
                        return Ok(Batch { traces, checkpoint, is_last: false });
                    }
                    continue;
                }
                NextTrace::Pending => false,
                NextTrace::End => true,
            };
            self.has_caught_up = true;
            return Ok(Batch { traces, checkpoint: self.traces.awaited(), is_last });
        }
    }

    /// Stopping would bring nothing back, and would let retention take more.
    fn skip_if_expired<T>(&mut self, read: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
        let Err(expired @ StoreError::Expired { low_watermark, .. }) = &read else {
            return read.map(Some);
        };
        if self.traces.awaited() == Checkpoint::default() {
            warn!("the export starts at window {low_watermark}, as {expired}");
        } else {
            error!("traces are lost to this export: {expired} before they were sent; retain more");
        }
        self.traces.skip_to(*low_watermark);
        Ok(None)
    }

    async fn rest(&mut self) -> Result<(), StoreError> {
        patiently(async || self.traces.check_if_due(LOSS_CHECK_INTERVAL).await).await?;
        sleep(POLL_INTERVAL.max(self.traces.rest_time())).await;
        Ok(())
    }
}

/// Tries `operation` until the store is there to answer it.
pub async fn patiently<T>(
    mut operation: impl AsyncFnMut() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    let mut has_waited = false;
    loop {
        match operation().await {
            Err(error @ StoreError::Unavailable(_)) => {
                if !std::mem::replace(&mut has_waited, true) {
                    warn!("waiting: {error}");
                }
                sleep(5 * POLL_INTERVAL).await;
            }
            answer => {
                if has_waited {
                    info!("the store is back");
                }
                return answer;
            }
        }
    }
}
