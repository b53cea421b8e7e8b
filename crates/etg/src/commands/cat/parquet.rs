//! Writes one Parquet file with a row for each span. `crates/query/README.md` describes its columns.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use etg_otlp::Encoder;
use etg_span::{Format, TraceId};
use etg_store::TracePiece;
use etg_trace::{Decoder, Span, Tag, Trace};
use parquet::basic::{Compression, ZstdLevel};
use parquet::column::writer::ColumnCloseResult;
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, Int64Type};
use parquet::errors::Result;
use parquet::file::metadata::RowGroupMetaDataPtr;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde_json::{Value, json};

use super::printer::{Draft, Shown, Sink, Style};

/// [`Rows::push`] fills the columns of each type in this order.
const SCHEMA: &str = "message span {
    required binary trace_id (STRING);
    required binary span_id (STRING);
    optional binary parent_span_id (STRING);
    required binary service (STRING);
    required binary name (STRING);
    optional binary kind (STRING);
    optional binary message (STRING);
    optional binary events (STRING);
    optional binary links (STRING);
    optional binary scope_name (STRING);
    required group attributes (MAP) {
        repeated group key_value { required binary key (STRING); required binary value (STRING); }
    }
    required group resource (MAP) {
        repeated group key_value { required binary key (STRING); required binary value (STRING); }
    }
    required int64 start_time (TIMESTAMP(MICROS,true));
    required int64 duration_nanos;
    required boolean is_error;
    required boolean is_origin;
}";
const PLAIN_TEXTS: usize = 10;
/// A row group is written once its values take this much memory.
const GROUP_BYTES: usize = 32 << 20;
/// A larger trace is decoded in pieces, and its origin is that of the first piece with an error.
const TRACE_BYTES_MAX: usize = 16 << 20;

/// One column of text, with Parquet's definition and repetition levels.
#[derive(Default)]
struct Texts {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    definitions: Vec<i16>,
    repetitions: Vec<i16>,
}

impl Texts {
    fn push(&mut self, text: Option<&str>, is_repeat: bool) {
        self.definitions.push(text.is_some().into());
        self.repetitions.push(is_repeat.into());
        if let Some(text) = text {
            self.bytes.extend_from_slice(text.as_bytes());
            self.ends.push(self.bytes.len());
        }
    }
}

#[derive(Default)]
pub struct Rows {
    texts: [Texts; PLAIN_TEXTS + 4],
    numbers: [Vec<i64>; 2],
    flags: [Vec<bool>; 2],
}

/// Readers refuse a map that has a key twice, so the first one counts.
fn by_key<'a>(tags: &'a [Tag]) -> BTreeMap<&'a str, std::borrow::Cow<'a, str>> {
    let mut map = BTreeMap::new();
    map.extend(tags.iter().rev().map(|tag| (&*tag.key, tag.value.text())));
    map
}

impl Rows {
    fn push(&mut self, trace_id: &str, span: &Span) {
        let hex = |id: u64| format!("{id:016x}");
        let list = |items: Vec<Value>| (!items.is_empty()).then(|| Value::from(items).to_string());
        let events = span.events.iter().map(|it| json!({"name": it.name, "time_nanos": it.time_nanos, "attributes": by_key(&it.tags)}));
        let links = span
            .links
            .iter()
            .map(|it| json!({"trace_id": it.trace_id.to_string(), "span_id": hex(it.span_id)}));
        let (id, parent_id, events, links) =
            (hex(span.id), span.parent_id.map(hex), list(events.collect()), list(links.collect()));
        let scope =
            span.fields.iter().find(|tag| tag.key == "otel.scope.name").map(|tag| tag.value.text());
        let plain: [_; PLAIN_TEXTS] = [
            Some(trace_id),
            Some(&id),
            parent_id.as_deref(),
            Some(&span.service),
            Some(&span.operation),
            Some(span.role()).filter(|it| !it.is_empty()),
            Some(&*span.message).filter(|it| !it.is_empty()),
            events.as_deref(),
            links.as_deref(),
            scope.as_deref(),
        ];
        let (columns, maps) = self.texts.split_at_mut(PLAIN_TEXTS);
        columns.iter_mut().zip(plain).for_each(|(column, text)| column.push(text, false));
        for (pair, tags) in maps.chunks_mut(2).zip([&span.tags, &span.context]) {
            if tags.is_empty() {
                pair.iter_mut().for_each(|column| column.push(None, false));
            }
            for (number, (key, value)) in by_key(tags).into_iter().enumerate() {
                pair[0].push(Some(key), number > 0);
                pair[1].push(Some(&value), number > 0);
            }
        }
        // Many readers have no timestamps in nanoseconds.
        for (column, number) in
            self.numbers.iter_mut().zip([span.start_nanos / 1000, span.duration_nanos])
        {
            column.push(number.try_into().unwrap_or(i64::MAX));
        }
        self.flags[0].push(span.is_error);
        self.flags[1].push(false);
    }
}

impl Draft for Rows {
    type Text = Option<RowGroup>;

    fn is_full(&self) -> bool {
        let bytes = self.texts.iter().map(|it| it.bytes.len() + 12 * it.definitions.len());
        bytes.sum::<usize>() >= GROUP_BYTES
    }

    fn finish(self) -> io::Result<Option<RowGroup>> {
        Ok((!self.flags[0].is_empty()).then(|| self.encode()).transpose()?)
    }
}

/// Encoded rows, and a file of their own that holds them.
pub struct RowGroup(RowGroupMetaDataPtr, Bytes);

impl Rows {
    fn encode(self) -> Result<RowGroup> {
        let mut file = new_file(Vec::new())?;
        let mut group = file.next_row_group()?;
        let (mut texts, mut numbers, mut flags) =
            (self.texts.into_iter(), self.numbers.iter(), self.flags.iter());
        while let Some(mut column) = group.next_column()? {
            if let Some(Texts { bytes, ends, definitions, repetitions }) = texts.next() {
                let (bytes, mut start) = (ByteArray::from(bytes), 0);
                let slice = |&end: &usize| (bytes.slice(start, end - start), start = end).0;
                let values = Vec::from_iter(ends.iter().map(slice));
                column.typed::<ByteArrayType>().write_batch(
                    &values,
                    Some(&definitions),
                    Some(&repetitions),
                )?;
            } else if let Some(numbers) = numbers.next() {
                column.typed::<Int64Type>().write_batch(numbers, None, None)?;
            } else if let Some(flags) = flags.next() {
                column.typed::<BoolType>().write_batch(flags, None, None)?;
            }
            column.close()?;
        }
        Ok(RowGroup(group.close()?, file.into_inner()?.into()))
    }
}

/// The file is complete only after [`Sink::finish`].
pub fn new_file<W: Write + Send>(out: W) -> Result<SerializedFileWriter<W>> {
    let properties =
        WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
    SerializedFileWriter::new(out, Arc::new(parse_message_type(SCHEMA)?), properties.build().into())
}

impl<W: Write + Send + 'static> Sink<Option<RowGroup>> for SerializedFileWriter<W> {
    fn print(&mut self, rows: Option<RowGroup>) -> io::Result<()> {
        let Some(RowGroup(rows, bytes)) = rows else { return Ok(()) };
        let mut group = self.next_row_group()?;
        for column in rows.columns() {
            let closed = ColumnCloseResult {
                bytes_written: column.compressed_size() as u64,
                rows_written: rows.num_rows() as u64,
                metadata: column.clone(),
                bloom_filter: None,
                column_index: None,
                offset_index: None,
            };
            group.append_column(&bytes, closed)?;
        }
        Ok(group.close().map(drop)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn finish(self) -> io::Result<()> {
        Ok(self.close().map(drop)?)
    }
}

/// Makes rows of each trace once all its spans were given, as only then its origin is known.
pub struct Parquet {
    input: Format,
    decoder: Decoder,
    id: Option<TraceId>,
    /// The framed items of the current trace that have no rows yet.
    trace: Vec<u8>,
    has_origin: bool,
}

impl Parquet {
    pub fn new(input: Format, decoder: Decoder) -> Self {
        Self { input, decoder, id: None, trace: Vec::new(), has_origin: false }
    }

    fn add_rows(&mut self, rows: &mut Rows) {
        let Some(id) = self.id else { return };
        let (first_row, trace_id) = (rows.flags[1].len(), id.to_string());
        let framed = std::mem::take(&mut self.trace);
        let spans =
            Vec::from_iter(self.input.items(&framed).filter_map(|it| self.decoder.span(it)));
        spans.iter().for_each(|span| rows.push(&trace_id, span));
        let trace = Trace::new(id, spans);
        if let Some(trace) = trace.filter(|it| !self.has_origin && it.origin().is_error) {
            (rows.flags[1][first_row + trace.origin_index()], self.has_origin) = (true, true);
        }
    }
}

impl Style for Parquet {
    const SHOWS: Shown = Shown::All;
    /// A batch becomes a row group.
    const BATCH_BYTES: usize = 8 << 20;
    type Draft = Rows;

    fn follow(&mut self, piece: &TracePiece) {
        self.decoder.follow(&piece.plan);
        self.id = Some(piece.id);
    }

    fn span(&mut self, _: &Encoder, item: &[u8], rows: &mut Rows) {
        if self.trace.len() >= TRACE_BYTES_MAX {
            self.add_rows(rows);
        }
        self.input.frame(item, |bytes| self.trace.extend_from_slice(bytes));
    }

    fn end_trace(&mut self, rows: &mut Rows) {
        self.add_rows(rows);
        self.has_origin = false;
    }
}
