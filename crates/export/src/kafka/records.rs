//! Writes a trace as Kafka records.
//!
//! A trace that fits into one record is one record. A larger trace is split between spans into
//! pieces, each of which is valid by itself. A single span that fits into no record is split into
//! fragments, which the consumer must concatenate. Record headers describe both kinds of split.

use std::ops::Range;

use etg_span::Format;
use rdkafka::error::KafkaResult;
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::BaseRecord;

use super::partitions::Partitions;
use super::session::Session;
use crate::reading::Batch;
use crate::trace::{ExportedTrace, halve};

/// An upper bound on the size of a record's key, headers and Kafka framing.
const OVERHEAD_BYTES: usize = 512;

/// Some spans of a trace, encoded. They fit into a record, or are a single span.
pub struct Piece {
    /// The trace's place in its batch.
    trace: usize,
    value: Vec<u8>,
    is_last: bool,
}

/// How traces become records.
#[derive(Clone, Copy)]
pub struct Encoding {
    format: Format,
    value_bytes_max: usize,
}

impl Encoding {
    pub fn new(format: Format, record_bytes_max: usize) -> Self {
        Self { format, value_bytes_max: record_bytes_max - OVERHEAD_BYTES }
    }

    pub fn pieces(self, batch: &Batch) -> Vec<Piece> {
        let mut pieces = Vec::with_capacity(batch.traces.len());
        for (place, trace) in batch.traces.iter().enumerate() {
            self.cut((place, trace), trace.spans(), &mut pieces);
        }
        pieces
    }

    fn cut(
        self,
        (place, trace): (usize, &ExportedTrace),
        spans: Range<usize>,
        pieces: &mut Vec<Piece>,
    ) {
        let value = trace.encode(spans.clone(), self.format);
        if let Some(halves) = halve(&spans).filter(|_| value.len() > self.value_bytes_max) {
            drop(value);
            return halves.into_iter().for_each(|half| self.cut((place, trace), half, pieces));
        }
        pieces.push(Piece {
            trace: place,
            value,
            is_last: trace.is_last && spans.end == trace.spans().end,
        });
    }
}

/// Adds traces to a session's transactions. A trace's records share a key, so they stay in order.
pub struct RecordWriter<'a> {
    session: &'a Session,
    topic: &'a str,
    encoding: Encoding,
    /// Without these, the client chooses the partition.
    partitions: Option<Partitions>,
    /// How many pieces of the current trace were sent.
    pieces_sent: u64,
}

impl<'a> RecordWriter<'a> {
    pub fn new(
        session: &'a Session,
        topic: &'a str,
        encoding: Encoding,
        partitions: Option<Partitions>,
    ) -> Self {
        Self { session, topic, encoding, partitions, pieces_sent: 0 }
    }

    pub fn send(&mut self, batch: &Batch, piece: &Piece) -> KafkaResult<()> {
        let (trace, is_last) = (&batch.traces[piece.trace], piece.is_last);
        let number = self.pieces_sent + 1;
        self.pieces_sent = if is_last { 0 } else { number };

        let has_doubts = !trace.doubts.is_empty();
        let is_split = number > 1 || !is_last;
        let fragments = piece.value.chunks(self.encoding.value_bytes_max);
        let fragment_count = fragments.len();
        for (fragment, value) in (1..).zip(fragments) {
            let headers = [
                trace.section.is_sampled().then(|| ("etg-sampled", "true".to_owned())),
                trace.is_continuation.then(|| ("etg-continued", "true".to_owned())),
                trace.section.is_late().then(|| ("etg-late", "true".to_owned())),
                has_doubts.then(|| ("etg-possibly-incomplete", "true".to_owned())),
                has_doubts.then(|| ("etg-reasons", trace.doubts.names())),
                is_split.then(|| ("etg-piece", number.to_string())),
                (is_split && is_last).then(|| ("etg-last-piece", "true".to_owned())),
                (fragment_count > 1)
                    .then(|| ("etg-fragment", format!("{fragment}/{fragment_count}"))),
            ];
            let headers =
                headers.iter().flatten().fold(OwnedHeaders::new(), |all, (key, value)| {
                    all.insert(Header { key, value: Some(value) })
                });
            let partition = self.partitions.map(|it| it.of_trace(&trace.id));
            let record =
                BaseRecord { partition, ..BaseRecord::to(self.topic).key(trace.id.as_str()) };
            self.session.send(record.payload(value).headers(headers))?;
        }
        Ok(())
    }
}
