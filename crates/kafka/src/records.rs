//! The committed records of an interval, as the bytes that a file would hold. There is no I/O here.
//!
//! A small batch can unpack to gigabytes, and so to hundreds of blocks, each of which has a reader of its own. If each
//! began at the batch's start, that would take quadratic time. So a reader that is dropped deep in a batch *parks* its
//! decoder, and the next reader of that batch goes on with it. It is parked where its last read began, since a block ends
//! with the last whole line or record of that read.

use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use etg_stream::Cursor;
use kafka_protocol::messages::fetch_response::AbortedTransaction;

use crate::batch::{Batch, Values};
use crate::earlier_layouts::{HEAD_BYTES, Layout};
use crate::json_layout::{AHEAD_BYTES, JsonLines};
use crate::unzstd::ZstdBudget;

/// Once a read has this much, it ends with the current batch. The caller may later fetch again from
/// where a read began, and that wastes least at the start of a batch.
const READ_BYTES_MIN: usize = 16 << 10;
/// Keys, headers and aborted records fill no block, and a megabyte of zstd can hold 30 GB of keys. A
/// reader that went through any amount of them would time out, and so would each further attempt.
const SKIPPED_BYTES_MAX: u64 = 64 << 20;
/// A decoder is parked only once it has got this far, which that of no usual batch does.
const PARKED_BYTES_MIN: u64 = 16 << 20;

/// What all readers of a topic share for decompressing.
pub struct Decoders {
    zstd: Arc<ZstdBudget>,
    /// There is only one, as it takes as much memory as a reader does.
    parked: Mutex<Option<(Values, Place, Delimiter)>>,
}

/// Where a reader stood in its open batch.
type Place = (Cursor, Option<Record>);

impl Decoders {
    pub fn new(zstd_window_bytes_max: u64) -> Arc<Self> {
        Arc::new(Self { zstd: ZstdBudget::new(zstd_window_bytes_max), parked: Mutex::default() })
    }
}

/// What sets one record's value apart from the next in the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delimiter {
    /// A newline after it, unless it ends in one.
    Newline,
    /// As [`Self::Newline`], but each request of indented JSON becomes one line, with spaces in place of its newlines.
    NewlineAfterJson,
    /// As [`Self::NewlineAfterJson`], but only if the value begins with an indented request. Blocks of older stores count so.
    NewlineAfterJsonByHead,
    /// As [`Self::Newline`], but a value whose first line is a lone `{` becomes one line. Blocks of still older stores count so.
    NewlineAfterLoneBrace,
    /// Its length before it, in four bytes, big-endian.
    Length,
}

/// Decodes fetched batches, from a cursor up to an offset. Both may lie within a batch.
pub struct Records {
    /// The place of the next byte. Its offset never exceeds `until`.
    pub cursor: Cursor,
    pub until: u64,
    /// It may be changed before the first read.
    pub delimiter: Delimiter,
    decoders: Arc<Decoders>,
    /// Bytes of keys, headers and aborted records since the last pause.
    skipped_bytes: u64,
    /// Whole batches that are yet to be opened, and the aborted transactions that overlap them.
    batches: Bytes,
    aborted: Vec<AbortedTransaction>,
    /// The open batch, and the open record in it.
    values: Option<Values>,
    record: Option<Record>,
    /// Whether that batch is worth parking, and where it was [marked](Values::mark) for that.
    is_streamed: bool,
    mark: Option<Place>,
}

/// What is left of the record at the cursor.
#[derive(Clone)]
struct Record {
    length: [u8; 4],
    length_left: usize,
    value_left: usize,
    owes_newline: bool,
    joining: Joining,
    /// How many of these bytes lie before the cursor.
    unwanted_bytes: usize,
}

/// Which newlines in the rest of a value become spaces.
#[derive(Clone, Copy)]
enum Joining {
    None,
    Json(JsonLines),
    Earlier(Layout),
}

impl Records {
    pub fn new(cursor: Cursor, until: u64, delimiter: Delimiter, decoders: Arc<Decoders>) -> Self {
        let (skipped_bytes, batches, aborted, values, record, is_streamed, mark) =
            Default::default();
        Self {
            cursor,
            until,
            delimiter,
            decoders,
            skipped_bytes,
            batches,
            aborted,
            values,
            record,
            is_streamed,
            mark,
        }
    }

    /// Takes the whole batches of a fetch from the cursor.
    pub fn refill(&mut self, batches: Bytes, aborted: Vec<AbortedTransaction>) {
        (self.batches, self.aborted) = (batches, aborted);
    }

    /// Goes on at `cursor`. What was fetched is kept, unless the cursor lies behind.
    pub fn seek(&mut self, cursor: Cursor) {
        if (cursor.offset, cursor.skip_bytes) < (self.cursor.offset, self.cursor.skip_bytes) {
            (self.batches, self.values, self.record) = Default::default();
        }
        self.advance_to(cursor.offset);
        if let Some(record) = &mut self.record {
            record.unwanted_bytes += (cursor.skip_bytes - self.cursor.skip_bytes) as usize;
        }
        self.cursor = cursor;
    }

    pub fn is_at_end(&self) -> bool {
        self.cursor.offset >= self.until
    }

    pub fn is_drained(&self) -> bool {
        self.values.is_none() && self.batches.is_empty()
    }

    /// Whether the caller should pause. This is only so between records, once the cursor has moved.
    fn needs_pause(&self) -> bool {
        self.skipped_bytes > SKIPPED_BYTES_MAX && self.record.is_none()
    }

    /// Fills some of `buffer`. Returns how much, and whether the caller should pause.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<(usize, bool)> {
        // After an error the decoder is of no use.
        self.fill(buffer).inspect_err(|_| self.mark = None)
    }

    fn fill(&mut self, buffer: &mut [u8]) -> io::Result<(usize, bool)> {
        let mut filled = 0;
        while filled < buffer.len() && !self.is_at_end() && !self.needs_pause() {
            if let Some(values) = self.values.as_mut().filter(|_| filled == 0 && self.is_streamed)
                && values.taken_bytes() >= PARKED_BYTES_MIN
            {
                values.mark();
                self.mark = Some((self.cursor, self.record.clone()));
            }
            match (&mut self.values, &mut self.record) {
                (Some(values), Some(record)) => {
                    let bytes = record.read(values, &mut buffer[filled..])?;
                    filled += bytes;
                    self.cursor.skip_bytes = self.cursor.skip_bytes.wrapping_add(bytes as u32);
                    if record.is_done() {
                        values.release_if_last();
                        self.advance_to(self.cursor.offset + 1);
                    }
                }
                (Some(values), None) => {
                    let (before, end_offset) = (values.taken_bytes(), values.offsets.end);
                    match (values.next_record()?, values.taken_bytes() - before) {
                        (Some((offset, bytes)), skipped) => {
                            self.open_record(offset, bytes, skipped)?
                        }
                        (None, _) => {
                            self.values = None;
                            self.advance_to(end_offset);
                        }
                    }
                }
                (None, _) if self.batches.is_empty() || filled >= READ_BYTES_MIN => break,
                (None, _) => self.open_batch()?,
            }
        }
        let needs_pause = self.needs_pause();
        if needs_pause {
            self.skipped_bytes = 0;
        }
        Ok((filled, needs_pause))
    }

    fn open_batch(&mut self) -> io::Result<()> {
        let batch = Batch::split_from(&mut self.batches)?;
        let is_wanted = self.cursor.offset < batch.offsets.end && batch.offsets.start < self.until;
        if is_wanted {
            self.cursor.check = u64::from((batch.leader_epoch as u32).wrapping_add(1));
        }
        let holds_batch = |aborted: &AbortedTransaction| {
            aborted.producer_id.0 == batch.producer
                && aborted.first_offset < batch.offsets.end as i64
        };
        let is_aborted = batch.is_transactional() && self.aborted.iter().any(holds_batch);
        if batch.is_marker() {
            // A producer's transactions follow each other, so this ends the one that has begun.
            self.aborted.retain(|aborted| !holds_batch(aborted));
        }
        if is_wanted && !is_aborted && !batch.is_marker() {
            (self.is_streamed, self.mark) = (batch.is_streamed(), None);
            self.values = Some(match self.unpark(&batch) {
                Some(values) => values,
                None => batch.open(&self.decoders.zstd)?,
            });
        } else {
            self.skipped_bytes += if is_wanted { batch.body.len() as u64 } else { 0 };
            self.advance_to(batch.offsets.end);
        }
        Ok(())
    }

    /// The parked decoder, if it is that of `batch` and has not passed the cursor.
    fn unpark(&mut self, batch: &Batch) -> Option<Values> {
        let order = |it: Cursor| (it.offset, it.skip_bytes);
        let is_usable = |(values, (cursor, _), delimiter): &mut (Values, Place, Delimiter)| {
            (&values.offsets, values.checksum, *delimiter)
                == (&batch.offsets, batch.checksum, self.delimiter)
                && order(*cursor) <= order(self.cursor)
        };
        let (values, (cursor, record), _) =
            self.decoders.parked.lock().unwrap().take_if(is_usable)?;
        let wanted = self.cursor;
        (self.cursor, self.record) = (cursor, record);
        self.seek(wanted);
        Some(values)
    }

    fn open_record(
        &mut self,
        offset: u64,
        value_bytes: usize,
        skipped_bytes: u64,
    ) -> io::Result<()> {
        self.advance_to(offset);
        if offset == self.cursor.offset {
            self.skipped_bytes += skipped_bytes;
            let joining = match (self.delimiter, &mut self.values) {
                (Delimiter::NewlineAfterJson, Some(values)) => {
                    Joining::Json(JsonLines::new(&values.peek(value_bytes.min(AHEAD_BYTES))?))
                }
                (Delimiter::NewlineAfterJsonByHead, Some(values)) => {
                    let head = values.peek(value_bytes.min(HEAD_BYTES))?;
                    Joining::Earlier(Layout::of(&head, value_bytes))
                }
                (Delimiter::NewlineAfterLoneBrace, _) => Joining::Earlier(Layout::BeforeBrace),
                _ => Joining::None,
            };
            self.record = Some(Record {
                length: (value_bytes as u32).to_be_bytes(),
                length_left: if self.delimiter == Delimiter::Length { 4 } else { 0 },
                value_left: value_bytes,
                owes_newline: self.delimiter != Delimiter::Length,
                joining,
                unwanted_bytes: self.cursor.skip_bytes as usize,
            });
        }
        Ok(())
    }

    fn advance_to(&mut self, offset: u64) {
        let offset = offset.min(self.until);
        if offset > self.cursor.offset {
            (self.cursor.offset, self.cursor.skip_bytes, self.record) = (offset, 0, None);
        }
    }
}

impl Drop for Records {
    fn drop(&mut self) {
        if let Some((mut values, place)) = self.values.take().zip(self.mark.take())
            && values.rewind()
        {
            *self.decoders.parked.lock().unwrap() = Some((values, place, self.delimiter));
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
            match &mut self.joining {
                Joining::None => {}
                Joining::Json(lines) => {
                    lines.join(
                        &mut buffer[..bytes],
                        &values.peek(self.value_left.min(AHEAD_BYTES))?,
                    );
                }
                // The last byte is left as it is, as a newline there ends the line.
                Joining::Earlier(layout) => {
                    layout.join_lines(&mut buffer[..bytes - usize::from(self.value_left == 0)]);
                }
            }
            self.owes_newline &= self.value_left > 0 || buffer[bytes - 1] != b'\n';
            Ok(bytes)
        } else {
            (buffer[0], self.owes_newline) = (b'\n', false);
            Ok(1)
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;

    use super::*;

    /// A batch of zstd from offset 0, with a record for each of `values`.
    fn batch(values: &[&[u8]]) -> Bytes {
        batch_with(values, 4, |records| zstd::encode_all(records, 1).unwrap())
    }

    fn batch_with(values: &[&[u8]], codec: u8, compress: impl Fn(&[u8]) -> Vec<u8>) -> Bytes {
        batch_over(values.len() as u32, (0..).zip(values.iter().copied()), codec, compress)
    }

    /// A batch that takes up so many `offsets`. Each of `values` comes with its offset delta.
    fn batch_over<'a>(
        offsets: u32,
        values: impl Iterator<Item = (i64, &'a [u8])>,
        codec: u8,
        compress: impl Fn(&[u8]) -> Vec<u8>,
    ) -> Bytes {
        let number = |out: &mut Vec<u8>, number: i64| {
            let mut zigzag = (number << 1) ^ (number >> 63);
            while zigzag >= 0x80 {
                out.push(zigzag as u8 | 0x80);
                zigzag >>= 7;
            }
            out.push(zigzag as u8);
        };
        let (mut records, values) = (Vec::new(), Vec::from_iter(values));
        for &(delta, value) in &values {
            let mut head = vec![0, 0];
            [delta, 0, value.len() as i64].into_iter().for_each(|it| number(&mut head, it));
            number(&mut records, (head.len() + value.len() + 1) as i64);
            [&head[..], value, &[0]].into_iter().for_each(|it| records.extend_from_slice(it));
        }
        let (mut checked, mut batch) = (vec![0, codec], vec![0; 8]);
        checked.put_u32(offsets - 1);
        checked.put_bytes(0, 30);
        checked.put_u32(values.len() as u32);
        checked.extend(compress(&records));
        batch.put_u32(checked.len() as u32 + 9);
        batch.extend([0, 0, 0, 0, 2]);
        batch.put_u32(crc32c::crc32c(&checked));
        [batch, checked].concat().into()
    }

    /// The lines of a `batch` of so many records.
    fn read_all(batch: Bytes, records: u64, zstd_budget_bytes: u64) -> Vec<u8> {
        let decoders = Decoders::new(zstd_budget_bytes);
        let mut records = Records::new(Cursor::at(0), records, Delimiter::Newline, decoders);
        records.refill(batch, Vec::new());
        let (mut output, mut buffer) = (Vec::new(), vec![0; 1 << 20]);
        while !records.is_at_end() {
            let (bytes, _) = records.read(&mut buffer).expect("the work stops at this batch");
            output.extend_from_slice(&buffer[..bytes]);
        }
        output
    }

    #[test]
    fn a_record_of_indented_json_is_one_line_from_whichever_byte_it_is_read() {
        let values: [&[u8]; 3] = [b"{\r\n \"a\": [\n ]\n}\n", b"{}\n{\n", b"{\n}"];
        let lines = b"{\r  \"a\": [  ] }\n{}\n{\n{ }\n";
        for skip_bytes in 0..values[0].len() {
            for delimiter in [Delimiter::NewlineAfterJson, Delimiter::NewlineAfterLoneBrace] {
                assert_eq!(read_json(&values, skip_bytes, delimiter), lines[skip_bytes..]);
            }
        }
    }

    fn read_json(values: &[&[u8]], skip_bytes: usize, delimiter: Delimiter) -> Vec<u8> {
        let cursor = Cursor { skip_bytes: skip_bytes as u32, ..Cursor::at(0) };
        let mut records =
            Records::new(cursor, values.len() as u64, delimiter, Decoders::new(8 << 20));
        records.refill(batch(values), Vec::new());
        let (mut output, mut buffer) = (Vec::new(), [0; 2]);
        while !records.is_at_end() {
            let (bytes, _) = records.read(&mut buffer).unwrap();
            output.extend_from_slice(&buffer[..bytes]);
        }
        output
    }

    #[test]
    fn indented_json_of_any_size_is_told_from_a_torn_line() {
        for items in [1, HEAD_BYTES / 20, HEAD_BYTES / 4] {
            let items = vec![r#"  {"b": "}\"}"}"#; items].join(",\n");
            let indented = format!("{{\"a\": [\n{items}\n]}}");
            let line = indented.replace('\n', " ");
            let twice = format!("\u{feff}{indented}\n{indented}");
            let torn = (1..12).map(|cut| format!("{}\n{line}\n{line}\n", &line[..cut]));
            let values = Vec::from_iter(torn.clone().chain([twice]));
            let values = Vec::from_iter(values.iter().map(String::as_bytes));
            let lines = format!("{}\u{feff}{line}\n{line}\n", String::from_iter(torn));
            for delimiter in [Delimiter::NewlineAfterJson, Delimiter::NewlineAfterJsonByHead] {
                assert!(read_json(&values, 0, delimiter) == lines.as_bytes());
            }
        }
    }

    #[test]
    fn no_request_is_judged_by_the_beginning_of_its_record() {
        let spans = vec![r#"{"name":"a"}"#; HEAD_BYTES / 4].join(",\n");
        let long =
            format!("{{\"resourceSpans\":[{{\"scopeSpans\":[{{\"spans\":[\n{spans}\n]}}]}}]}}");
        let late = long.replacen('\n', "", HEAD_BYTES / 8);
        for requests in [vec![&*long], vec![&late], vec![r#"{"resourceSpans":[]}"#, &long, &late]] {
            let lines = String::from_iter(requests.iter().map(|it| it.replace('\n', " ") + "\n"));
            let value = requests.join("\n");
            let read = |delimiter| read_json(&[value.as_bytes()], 0, delimiter);
            assert!(read(Delimiter::NewlineAfterJson) == lines.as_bytes());
            assert!(read(Delimiter::NewlineAfterJsonByHead) == (value.clone() + "\n").as_bytes());
        }
    }

    /// Brokers do not check these unless the batch is compressed.
    #[test]
    fn wrong_offset_deltas_cost_no_record() {
        for deltas in [[0, 0, 0], [2, 1, 0], [1, 2, 3], [-2, -1, 0], [9, 0, 1]] {
            let values = deltas.into_iter().zip([&b"a"[..], b"b", b"c"]);
            let batch = batch_over(3, values, 0, <[u8]>::to_vec);
            assert_eq!(read_all(batch, 3, 8 << 20), b"a\nb\nc\n", "with {deltas:?}");
        }
    }

    #[test]
    fn the_records_that_compaction_has_left_keep_their_offsets() {
        let values = [1, 4, 6].into_iter().zip([&b"a"[..], b"b", b"c"]);
        let batch = batch_over(7, values, 0, <[u8]>::to_vec);
        for (until, lines) in [(1, ""), (4, "a\n"), (5, "a\nb\n"), (7, "a\nb\nc\n")] {
            assert_eq!(read_all(batch.clone(), until, 8 << 20), lines.as_bytes());
        }
    }

    /// Java's decoder ignores it, so brokers accept such a batch.
    #[test]
    fn garbage_after_gzip_costs_no_record() {
        let batch = batch_with(&[b"a", b"b"], 1, |records| {
            let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            io::Write::write_all(&mut gzip, records).unwrap();
            [&gzip.finish().unwrap()[..], b"and some garbage"].concat()
        });
        assert_eq!(read_all(batch, 2, 8 << 20), b"a\nb\n");
    }

    #[test]
    fn the_records_of_a_malformed_batch_are_malformed_and_stop_nothing() {
        let values: [&[u8]; 3] = [b"one", b"two", b"three"];
        for codec in 1..=4 {
            let garbage = batch_with(&values, codec, |_| b"this is not compressed".into());
            assert_eq!(read_all(garbage, 3, 8 << 20), b"\xff\n\xff\n\xff\n");
        }
        let cut_off = batch_with(&values, 0, |records| records[..17].into());
        assert_eq!(read_all(cut_off, 3, 8 << 20), b"one\nt\xff\xff\n\xff\n");
    }

    /// A match may not reach beyond the window, but the library lets it if it still has those bytes.
    #[test]
    fn zstd_that_only_the_library_tolerates_is_read_alike_with_any_budget() {
        let mut rng = fastrand::Rng::with_seed(0);
        let text = Vec::from_iter((0..50_000).map(|_| rng.lowercase() as u8));
        let value = [&text[..], &vec![b'x'; 16 << 20], &text].concat();
        let batch = batch_with(&[&value, b"last"], 4, |records| {
            let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
            encoder.window_log(25).and(encoder.long_distance_matching(true)).unwrap();
            io::Write::write_all(&mut encoder, records).unwrap();
            let mut frame = encoder.finish().unwrap();
            frame[5] = (24 - 10) << 3;
            assert!(zstd::decode_all(&frame[..]).unwrap() == records);
            frame
        });
        let [small, large] = [8 << 20, 1 << 30].map(|budget| read_all(batch.clone(), 2, budget));
        assert!(small == large && small.ends_with(b"\xff\n\xff\n"));
    }

    /// Each block has a new reader, which gives back the end of its last read, as an indexer does.
    #[test]
    fn each_block_of_a_vast_batch_goes_on_with_the_decoder_of_the_last() {
        const READ_BYTES: usize = 128 << 10;
        for value_bytes in [40 << 20, 300_000, 1_000] {
            let line = |at: usize| if at % 100 == 99 { b'\n' } else { (at % 199) as u8 | 0x20 };
            let content = Vec::from_iter((0..(40 << 20) / 100 * 100).map(line));
            let values = Vec::from_iter(content.chunks(value_bytes));
            let (batch, decoders) = (batch(&values), Decoders::new(8 << 20));
            let (mut cursor, mut output, until) = (Cursor::at(0), Vec::new(), values.len() as u64);
            while cursor.offset < until {
                let is_parked = decoders.parked.lock().unwrap().is_some();
                assert!(is_parked || output.len() < 17 << 20, "it begins anew at {cursor:?}");
                let mut records = Records::new(cursor, until, Delimiter::Newline, decoders.clone());
                records.refill(batch.clone(), Vec::new());
                for _ in 0..20 {
                    let mut buffer = vec![0; READ_BYTES];
                    let (bytes, _) = records.read(&mut buffer).unwrap();
                    output.extend_from_slice(&buffer[..bytes]);
                }
                assert!(decoders.parked.lock().unwrap().is_none(), "it was not used");
                let unused = records.cursor.skip_bytes.min(70_000);
                cursor =
                    Cursor { skip_bytes: records.cursor.skip_bytes - unused, ..records.cursor };
                output.truncate(output.len() - unused as usize);
            }
            assert!(output == content);
        }
    }
}
