//! Writes a trace as Kafka records.
//!
//! A trace that fits into one record is one record. A larger trace is split between spans into
//! pieces, each of which is valid by itself. A single span that fits into no record is split into
//! fragments, which the consumer must concatenate. Record headers describe both kinds of split.

use std::ops::Range;

use rdkafka::error::KafkaResult;
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::BaseRecord;

use super::session::Session;
use super::settings::Settings;
use crate::follower::{ExportedTrace, halve};

/// An upper bound on the size of a record's key, headers and Kafka framing.
const OVERHEAD_BYTES: usize = 512;

/// Adds traces to a session's transactions. A trace's records share a key, so they stay in order.
pub struct RecordWriter<'a> {
    session: &'a Session,
    settings: &'a Settings,
    /// How many pieces of the current trace were sent.
    pieces_sent: u64,
}

impl<'a> RecordWriter<'a> {
    pub fn new(session: &'a Session, settings: &'a Settings) -> Self {
        Self { session, settings, pieces_sent: 0 }
    }

    /// Sends `spans` in pieces that each fit a record, or hold a single span.
    pub fn send(&mut self, trace: &ExportedTrace, spans: Range<usize>) -> KafkaResult<()> {
        let value_bytes_max = self.settings.record_bytes_max - OVERHEAD_BYTES;
        let piece = trace.encode(spans.clone(), self.settings.format);
        if let Some(halves) = halve(&spans).filter(|_| piece.len() > value_bytes_max) {
            drop(piece);
            return halves.into_iter().try_for_each(|half| self.send(trace, half));
        }
        let is_last = trace.piece.is_last && spans.end == trace.spans().end;
        let number = self.pieces_sent + 1;
        self.pieces_sent = if is_last { 0 } else { number };

        let has_doubts = !trace.piece.doubts.is_empty();
        let is_split = number > 1 || !is_last;
        let fragments = piece.chunks(value_bytes_max);
        let fragment_count = fragments.len();
        for (fragment, value) in (1..).zip(fragments) {
            let headers = [
                trace.piece.is_late.then(|| ("etg-late", "true".to_owned())),
                has_doubts.then(|| ("etg-possibly-incomplete", "true".to_owned())),
                has_doubts.then(|| ("etg-reasons", trace.piece.doubts.names())),
                is_split.then(|| ("etg-piece", number.to_string())),
                (is_split && is_last).then(|| ("etg-last-piece", "true".to_owned())),
                (fragment_count > 1)
                    .then(|| ("etg-fragment", format!("{fragment}/{fragment_count}"))),
            ];
            let headers =
                headers.iter().flatten().fold(OwnedHeaders::new(), |all, (key, value)| {
                    all.insert(Header { key, value: Some(value) })
                });
            let record = BaseRecord::to(&self.settings.topic).key(trace.id.as_str());
            self.session.send(record.payload(value).headers(headers))?;
        }
        Ok(())
    }
}
