//! The committed records of one fetch, as the bytes that a file would hold.

use std::io;

use bytes::Bytes;
use etg_core::Anchor;
use kafka_protocol::messages::fetch_response::{AbortedTransaction, PartitionData};

use crate::batch::{Batch, Values};

/// A read ends with a batch once it has this much, so that its anchor is a cheap place to return to.
const STRETCH_BYTES_MIN: usize = 16 << 10;
/// Keys and headers fill no block, and a megabyte of zstd can hold 30 GB of them. A scan that went
/// through any amount would outlast its caller's patience, each time anew.
const PASSED_BYTES_MAX: u64 = 64 << 20;

/// What sets one record's value apart from the next in the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delimiter {
    /// A newline after it, unless it ends in one.
    Newline,
    /// Its length before it, in four bytes, big-endian.
    Length,
}

pub struct Fetched {
    /// Of the next byte.
    pub anchor: Anchor,
    /// The size of the largest batch that was met.
    pub batch_bytes_max: usize,
    delimiter: Delimiter,
    history_bytes_max: u64,
    /// Of keys and headers, since it was made or told where to go on.
    passed_bytes: u64,
    batches: Bytes,
    aborted: Vec<AbortedTransaction>,
    values: Option<Values>,
    record: Option<Record>,
}

/// What is left of the record at the anchor.
struct Record {
    length: [u8; 4],
    length_left: usize,
    value_left: usize,
    owes_newline: bool,
    /// How many of these bytes lie before the anchor.
    unwanted_bytes: usize,
}

impl Fetched {
    /// Nothing yet, from `anchor` on.
    pub fn empty(anchor: Anchor, delimiter: Delimiter) -> Self {
        let (batches, aborted, values, record, history_bytes_max) = Default::default();
        Self {
            anchor,
            batch_bytes_max: 0,
            delimiter,
            history_bytes_max,
            passed_bytes: 0,
            batches,
            aborted,
            values,
            record,
        }
    }

    pub fn refill(&mut self, data: PartitionData, history_bytes_max: u64) {
        (self.batch_bytes_max, self.history_bytes_max) = (0, history_bytes_max);
        self.batches = data.records.unwrap_or_default();
        self.aborted = data.aborted_transactions.unwrap_or_default();
    }

    /// Moves on to `anchor` without another fetch, unless it lies behind.
    pub fn skip_to(&mut self, anchor: Anchor) -> bool {
        let place = |anchor: Anchor| (anchor.record, anchor.skip_bytes);
        if place(anchor) < place(self.anchor) {
            return false;
        }
        self.pass_to(anchor.record);
        if let Some(record) = &mut self.record {
            record.unwanted_bytes += (anchor.skip_bytes - self.anchor.skip_bytes) as usize;
        }
        (self.anchor, self.passed_bytes) = (anchor, 0);
        true
    }

    /// Whether much was unpacked that is not of the stream. It is so only between records, so that
    /// a scan that stops here has got somewhere.
    pub fn is_spent(&self) -> bool {
        self.passed_bytes > PASSED_BYTES_MAX && self.record.is_none()
    }

    pub fn is_drained(&self) -> bool {
        self.values.is_none() && self.batches.is_empty()
    }

    /// Whether all batches that start before `offset` were read.
    pub fn has_passed(&self, offset: u64) -> bool {
        let next = Batch::next_offset(&self.batches).unwrap_or(0).max(self.anchor.record);
        self.values.is_none() && next >= offset
    }

    /// Fills some of `buffer` from the batches that start before `stop`, and returns how much.
    pub fn read(&mut self, buffer: &mut [u8], stop: u64) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() && !self.has_passed(stop) {
            match (&mut self.values, &mut self.record) {
                (Some(values), Some(record)) => {
                    let bytes = record.read(values, &mut buffer[filled..])?;
                    filled += bytes;
                    self.anchor.skip_bytes = self.anchor.skip_bytes.wrapping_add(bytes as u32);
                    if record.is_done() {
                        self.pass_to(self.anchor.record + 1);
                        if self.is_spent() {
                            break;
                        }
                    }
                }
                (Some(values), None) => {
                    let (before, end_offset) = (values.taken_bytes(), values.end_offset);
                    match (values.next_record()?, values.taken_bytes() - before) {
                        (Some((offset, bytes)), passed) => self.enter_record(offset, bytes, passed),
                        (None, _) => {
                            self.values = None;
                            self.pass_to(end_offset);
                        }
                    }
                }
                (None, _) if self.batches.is_empty() || filled >= STRETCH_BYTES_MIN => break,
                (None, _) => self.enter_batch()?,
            }
        }
        Ok(filled)
    }

    fn enter_batch(&mut self) -> io::Result<()> {
        let Some(batch) = Batch::split_from(&mut self.batches)? else {
            self.batches = Bytes::new();
            return Ok(());
        };
        self.batch_bytes_max = self.batch_bytes_max.max(batch.wire_bytes);
        let is_passed = batch.end_offset <= self.anchor.record;
        if !is_passed {
            self.anchor.epochs = (batch.leader_epoch as u32).wrapping_add(1);
        }
        let holds_batch = |aborted: &AbortedTransaction| {
            aborted.producer_id.0 == batch.producer
                && aborted.first_offset < batch.end_offset as i64
        };
        if batch.is_marker() {
            // A producer's transactions follow each other, so this ends the one that has begun.
            self.aborted.retain(|aborted| !holds_batch(aborted));
            self.pass_to(batch.end_offset);
        } else if is_passed || batch.is_transactional() && self.aborted.iter().any(holds_batch) {
            self.pass_to(batch.end_offset);
        } else {
            self.values = Some(batch.open(self.history_bytes_max)?);
        }
        Ok(())
    }

    fn enter_record(&mut self, offset: u64, value_bytes: usize, passed_bytes: u64) {
        if offset >= self.anchor.record {
            self.passed_bytes += passed_bytes;
            self.pass_to(offset);
            self.record = Some(Record {
                length: (value_bytes as u32).to_be_bytes(),
                length_left: if self.delimiter == Delimiter::Length { 4 } else { 0 },
                value_left: value_bytes,
                owes_newline: self.delimiter == Delimiter::Newline,
                unwanted_bytes: self.anchor.skip_bytes as usize,
            });
        }
    }

    fn pass_to(&mut self, offset: u64) {
        if offset > self.anchor.record {
            (self.anchor.record, self.anchor.skip_bytes, self.record) = (offset, 0, None);
        }
    }
}

impl Record {
    fn is_done(&self) -> bool {
        self.length_left + self.value_left == 0 && !self.owes_newline
    }

    /// Fills some of `buffer`, which is not empty, and returns how much. That may be nothing.
    fn read(&mut self, values: &mut Values, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unwanted_bytes == 0 {
            return self.read_piece(values, buffer);
        }
        let room = self.unwanted_bytes.min(buffer.len());
        self.unwanted_bytes -= self.read_piece(values, &mut buffer[..room])?;
        Ok(0)
    }

    fn read_piece(&mut self, values: &mut Values, buffer: &mut [u8]) -> io::Result<usize> {
        if self.length_left > 0 {
            let bytes = self.length_left.min(buffer.len());
            buffer[..bytes].copy_from_slice(&self.length[4 - self.length_left..][..bytes]);
            self.length_left -= bytes;
            Ok(bytes)
        } else if self.value_left > 0 {
            let bytes = self.value_left.min(buffer.len());
            values.read(&mut buffer[..bytes])?;
            self.value_left -= bytes;
            self.owes_newline &= self.value_left > 0 || buffer[bytes - 1] != b'\n';
            Ok(bytes)
        } else {
            (buffer[0], self.owes_newline) = (b'\n', false);
            Ok(1)
        }
    }
}
