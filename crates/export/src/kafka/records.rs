//! A trace as records: one if it fits, else pieces, and fragments of a span that fits no record.

use std::ops::Range;

use rdkafka::error::KafkaResult;
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::BaseRecord;

use super::Settings;
use super::term::Term;
use crate::follower::{Found, halve};

/// More than the key, the headers and Kafka's own framing take.
const OVERHEAD_BYTES: usize = 512;

/// Adds traces to a term's transactions. A trace's records share a key, so they stay in order.
pub struct RecordWriter<'a> {
    term: &'a Term,
    settings: &'a Settings,
    /// How many pieces of the current trace were sent.
    pieces_sent: u64,
}

impl<'a> RecordWriter<'a> {
    pub fn new(term: &'a Term, settings: &'a Settings) -> Self {
        Self { term, settings, pieces_sent: 0 }
    }

    /// Sends `spans` in pieces that each fit a record, or hold a single span.
    pub fn send(&mut self, found: &Found, spans: Range<usize>) -> KafkaResult<()> {
        let value_bytes_max = self.settings.record_bytes_max - OVERHEAD_BYTES;
        let piece = found.encode(spans.clone(), self.settings.format);
        if let Some(halves) = halve(&spans).filter(|_| piece.len() > value_bytes_max) {
            drop(piece);
            return halves.into_iter().try_for_each(|half| self.send(found, half));
        }
        let is_last = found.piece.is_last && spans.end == found.spans().end;
        let number = self.pieces_sent + 1;
        self.pieces_sent = if is_last { 0 } else { number };

        let is_cut = number > 1 || !is_last;
        let fragments = piece.chunks(value_bytes_max);
        let fragment_count = fragments.len();
        for (fragment, value) in (1..).zip(fragments) {
            let headers = [
                found.piece.is_late.then(|| ("etg-late", "true".to_owned())),
                found
                    .piece
                    .is_possibly_incomplete
                    .then(|| ("etg-possibly-incomplete", "true".to_owned())),
                is_cut.then(|| ("etg-piece", number.to_string())),
                (is_cut && is_last).then(|| ("etg-last-piece", "true".to_owned())),
                (fragment_count > 1)
                    .then(|| ("etg-fragment", format!("{fragment}/{fragment_count}"))),
            ];
            let headers =
                headers.iter().flatten().fold(OwnedHeaders::new(), |all, (key, value)| {
                    all.insert(Header { key, value: Some(value) })
                });
            let record = BaseRecord::to(&self.settings.topic).key(found.id.as_str());
            self.term.send(record.payload(value).headers(headers))?;
        }
        Ok(())
    }
}
