//! Gathers the spans of one trace from blocks.

use std::collections::BTreeSet;

use etg_index::{EntryHash, Filter};
use etg_source::{BlockReader, CachedBlock, SourceError};
use etg_span::otlp::{Facts, write_item};
use etg_span::{Format, TraceId};

use crate::spans::{ReadSpan, for_each_span};

/// What the streams still have of a trace.
#[derive(Clone, Debug, Default)]
pub struct RecentTrace {
    /// Its spans as framed items, sorted by their start. Copies of an OTLP span count once.
    pub framed: Vec<u8>,
    /// It has more spans than were asked for.
    pub is_too_large: bool,
    /// It is known to have had spans that the streams no longer have.
    pub has_lost_start: bool,
    /// The newest block that was searched is less than a reach after its newest span, or an outage may still hold spans of it up.
    pub may_grow: bool,
    /// For how long before that block it has had no new span.
    pub quiet_millis: u64,
    /// How long before its newest span the lookback begins, unless nothing has left that yet.
    pub covered_millis: Option<u64>,
}

/// The spans of a trace that were found so far.
pub struct Gathering<'a> {
    reader: &'a BlockReader,
    ids: &'a BTreeSet<TraceId>,
    filter: Filter,
    bytes_left: usize,
    is_too_large: bool,
    /// Each with its start time.
    items: Vec<(u64, Vec<u8>)>,
    hashes: BTreeSet<EntryHash>,
    spans: u64,
}

impl<'a> Gathering<'a> {
    /// Gathers about `bytes_max` of the trace whose ID is one of `ids`.
    pub fn new(reader: &'a BlockReader, ids: &'a BTreeSet<TraceId>, bytes_max: usize) -> Self {
        let filter =
            Filter::encode(u32::BITS, ids.iter().map(|id| id.key(reader.secret()).fingerprint()));
        let filter = Filter::decode(&filter).expect("it was just encoded");
        let (is_too_large, items, hashes, spans) = Default::default();
        Self { reader, ids, filter, bytes_left: bytes_max, is_too_large, items, hashes, spans }
    }

    /// Adds the trace's spans in `block`, and returns the first line or record that has any.
    pub async fn add(&mut self, block: &CachedBlock) -> Result<Option<u32>, SourceError> {
        let found = Vec::from_iter(
            block.index.find(&(0..block.block.counts.positions as u32), &self.filter),
        );
        let (reader, mut first) = (self.reader, None);
        let take = |span: ReadSpan| first = first.or(self.take(&span).then_some(span.line));
        for_each_span(reader, block, &found, take).await?;
        Ok(first)
    }

    /// Returns whether `span` is of the trace. The index knows only fingerprints, so it may not be.
    fn take(&mut self, span: &ReadSpan) -> bool {
        let (format, mut item) = (self.reader.format(), Vec::new());
        let sort_key = match format {
            Format::Lines => format.sort_key(span.bytes),
            _ => Facts::of(format, span.bytes, None).map(|it| (it.trace_id, it.start_nanos)),
        };
        let Some((_, start)) = sort_key.filter(|it| self.ids.contains(&it.0)) else { return false };
        if self.bytes_left == 0 {
            (self.is_too_large, self.spans) = (true, self.spans + 1);
            return true;
        }
        if format == Format::Lines {
            item.extend_from_slice(span.bytes);
        } else if self.hashes.insert(span.entry.hash) {
            write_item(format, span.context, span.bytes, |bytes| item.extend_from_slice(bytes));
        } else {
            return true;
        }
        (self.bytes_left, self.spans) =
            (self.bytes_left.saturating_sub(item.len()), self.spans + 1);
        self.items.push((start, item));
        true
    }

    /// How many spans it has found.
    pub fn spans(&self) -> u64 {
        self.spans
    }

    /// Whether it has had to leave a span out.
    pub fn is_too_large(&self) -> bool {
        self.is_too_large
    }

    /// The trace, unless no span of it was found.
    pub fn finish(mut self) -> Option<RecentTrace> {
        self.items.sort_by_key(|it| it.0);
        let mut framed = Vec::new();
        for (_, item) in self.items {
            self.reader.format().frame(&item, |bytes| framed.extend_from_slice(bytes));
        }
        (self.spans > 0).then(|| RecentTrace {
            framed,
            is_too_large: self.is_too_large,
            ..RecentTrace::default()
        })
    }
}
