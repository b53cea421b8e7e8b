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

/// The traces of a batch, encoded.
pub struct Pieces {
    values: Vec<u8>,
    list: Vec<Piece>,
}

/// Some spans of a trace, encoded. They fit into a record, or are a single span.
struct Piece {
    /// The trace's place in its batch.
    trace: usize,
    /// Where it is in [`Pieces::values`].
    value: Range<usize>,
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

    pub fn pieces(self, batch: &Batch) -> Pieces {
        let values = Vec::with_capacity(batch.bytes + batch.bytes / 16);
        let mut pieces = Pieces { values, list: Vec::with_capacity(batch.traces.len()) };
        for (place, trace) in batch.traces.iter().enumerate() {
            self.cut((place, trace), trace.spans(), &mut pieces);
        }
        pieces
    }

    fn cut(
        self,
        (place, trace): (usize, &ExportedTrace),
        spans: Range<usize>,
        pieces: &mut Pieces,
    ) {
        let start = pieces.values.len();
        trace.encode(spans.clone(), self.format, &mut pieces.values);
        let value = start..pieces.values.len();
        if let Some(halves) = halve(&spans).filter(|_| value.len() > self.value_bytes_max) {
            pieces.values.truncate(start);
            return halves.into_iter().for_each(|half| self.cut((place, trace), half, pieces));
        }
        let is_last = trace.is_last && spans.end == trace.spans().end;
        pieces.list.push(Piece { trace: place, value, is_last });
    }
}

/// Adds traces to a session's transactions. A trace's records go to one partition, so they stay in order.
pub struct RecordWriter<'a> {
    session: &'a Session,
    topic: &'a str,
    encoding: Encoding,
    /// Without these, the client chooses the partition.
    partitions: Option<Partitions>,
    /// How many pieces of the current trace were sent.
    pieces_sent: u64,
    /// Where the client has put the first record of the current trace. It would choose anew for the others if the topic grew.
    chosen_partition: Option<i32>,
}

impl<'a> RecordWriter<'a> {
    pub fn new(
        session: &'a Session,
        topic: &'a str,
        encoding: Encoding,
        partitions: Option<Partitions>,
    ) -> Self {
        Self { session, topic, encoding, partitions, pieces_sent: 0, chosen_partition: None }
    }

    pub fn send(&mut self, batch: &Batch, Pieces { values, list }: &Pieces) -> KafkaResult<()> {
        list.iter().try_for_each(|it| {
            self.send_piece(&batch.traces[it.trace], &values[it.value.clone()], it.is_last)
        })
    }

    fn send_piece(
        &mut self,
        trace: &ExportedTrace,
        value: &[u8],
        is_last: bool,
    ) -> KafkaResult<()> {
        let (id, number) = (trace.id.to_string(), self.pieces_sent + 1);
        self.pieces_sent = if is_last { 0 } else { number };

        let has_doubts = !trace.doubts.is_empty();
        let is_split = number > 1 || !is_last;
        let fragments = value.chunks(self.encoding.value_bytes_max);
        let fragment_count = fragments.len();
        for (fragment, value) in (1..).zip(fragments) {
            let headers = [
                trace.section.is_sampled().then(|| ("etg-sampled", "true".to_owned())),
                trace.is_continuation.then(|| ("etg-continued", "true".to_owned())),
                trace
                    .section
                    .for_exporters(&trace.notes)
                    .is_late()
                    .then(|| ("etg-late", "true".to_owned())),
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
            let partition = self.partitions.map(|it| it.of_trace(&id)).or(self.chosen_partition);
            let record = BaseRecord { partition, ..BaseRecord::to(self.topic).key(id.as_str()) };
            let record = record.payload(value).headers(headers);
            let ends_trace = is_last && fragment == fragment_count;
            self.chosen_partition = if partition.is_none() && !ends_trace {
                Some(self.session.send_and_locate(record)?)
            } else {
                self.session.send(record)?;
                partition.filter(|_| !ends_trace)
            };
        }
        Ok(())
    }
}
