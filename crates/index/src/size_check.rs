//! The limits on one OTLP record, which receivers and collectors apply alike, but for that on its expansion.
//!
//! The walk that indexes a record gives up if that is unusually dense. Another then counts what its index and its layout would hold. So one that
//! must be refused takes little memory, and the index of any other is allocated once.
//!
//! A record of any size can expand too much, so its [`Expansion`] is also measured while it is indexed.

use std::ops::Range;

use etg_core::{ErrorSpan, ResourceId};
use etg_span::otlp::{self, BadSpan, EXPANDED_BYTES_MAX, Facts, Level, Visitor};
use etg_span::{Fingerprint, Format, Malformed, Rules};

use super::context::resource_id;
use super::end_times::EndTimes;

/// A record that needs a larger index is refused, so that none can break a memory budget. That takes
/// 16 MiB of spans with next to nothing in them.
pub const RECORD_INDEX_BYTES_MAX: usize = 16 << 20;
/// So is a record with more spans and links, because the list of its error spans, or that of its
/// fingerprints, might not fit a message between nodes.
pub(super) const RECORD_ENTRIES_MAX: usize = 300_000;
/// A record with fewer spans, links and runs of other fields than this cannot break those two limits.
pub(super) const UNCOUNTED_ITEMS_MAX: usize = 100_000;
const _: () = {
    let item_bytes_max =
        3 * size_of::<Range<u32>>() + size_of::<Fingerprint>() + ErrorSpan::BYTES_MAX;
    assert!(UNCOUNTED_ITEMS_MAX <= RECORD_ENTRIES_MAX);
    assert!(UNCOUNTED_ITEMS_MAX * item_bytes_max <= RECORD_INDEX_BYTES_MAX);
};
/// A link counts only if it has a trace ID.
pub(super) const LINK_BYTES_MIN: usize = 16;
/// An encoder writes the other fields of a message in two runs at most: before its children, and after.
const USUAL_RUNS_MAX: u64 = 2;
/// Each further run counts as this much besides its own size, because it is copied by itself. Millions of
/// runs of two bytes would otherwise keep a collector busy for many seconds.
const UNUSUAL_RUN_BYTES: u64 = 1 << 10;
/// A request that expands too much for one record is split, if it expands to no more than this, and no span has a larger
/// context than [`SPLIT_CONTEXT_BYTES_MAX`]. Each piece repeats its contexts, which adds little within those two limits.
const SPLIT_EXPANDED_BYTES_MAX: u64 = 2 << 30;
/// Linux allows one argument of a command, such as a Java class path, half of this.
const SPLIT_CONTEXT_BYTES_MAX: u64 = 256 << 10;
/// No more of a resource is copied to hash it. If the sender of a larger one is stuck, its traces are marked but do not wait.
const RESOURCE_BYTES_MAX: usize = 1 << 20;

/// Measures the size of a record's spans as items, in which each has its own copy of the other fields
/// of the messages around it. That is what pulling, sorting and storing the record can cost.
///
/// Spans that are skipped count too. So the size depends on nothing but the outline of the record.
#[derive(Default)]
pub(super) struct Expansion {
    bytes: u64,
    /// The part of that which is due to unusual runs.
    scattered_bytes: u64,
    /// For each level, the most that one message has of other fields.
    widest_bytes: [u64; 3],
    /// One for each level.
    open: [OpenMessage; 3],
}

/// What the walk has found so far in a message that has not ended yet.
#[derive(Default)]
struct OpenMessage {
    spans: u64,
    /// The size of its other fields, and the number of runs in which they lie.
    field_bytes: u64,
    field_runs: u64,
}

impl Expansion {
    /// Fails if the record that was walked is one that no encoder writes, and that would take very long to read.
    pub fn check_usual(&self) -> Result<(), Malformed> {
        let is_usual = self.scattered_bytes <= EXPANDED_BYTES_MAX;
        if is_usual { Ok(()) } else { Err(Malformed::RecordIsScattered) }
    }

    /// Returns [`RequestOutline::spans_per_record`], or fails if a receiver must refuse the request. A record that is in a stream
    /// already is never skipped for this. Whatever its contexts, a request may expand as much as its `request_bytes` would as records.
    pub fn check_request(&self, request_bytes: usize) -> Result<Option<usize>, Malformed> {
        let records = request_bytes.div_ceil(otlp::RECORD_BYTES_MAX).max(1) as u64;
        let context_bytes: u64 = self.widest_bytes.iter().sum();
        if self.bytes <= records * EXPANDED_BYTES_MAX {
            Ok(None)
        } else if self.bytes <= SPLIT_EXPANDED_BYTES_MAX && context_bytes <= SPLIT_CONTEXT_BYTES_MAX
        {
            Ok(Some((EXPANDED_BYTES_MAX / context_bytes.max(1)) as usize))
        } else {
            Err(Malformed::RecordExpandsTooMuch)
        }
    }
}

impl Visitor for Expansion {
    #[inline(always)]
    fn span(&mut self, bytes: Range<usize>, _: Result<Facts, BadSpan>) {
        self.bytes += bytes.len() as u64;
        self.open.iter_mut().for_each(|message| message.spans += 1);
    }

    #[inline(always)]
    fn fields(&mut self, level: Level, bytes: Range<usize>) {
        let message = &mut self.open[level as usize];
        message.field_bytes += bytes.len() as u64;
        message.field_runs += 1;
    }

    #[inline(always)]
    fn close(&mut self, level: Level) {
        let message = std::mem::take(&mut self.open[level as usize]);
        let unusual_runs = message.field_runs.saturating_sub(USUAL_RUNS_MAX);
        let scattered_bytes = message.spans * unusual_runs * UNUSUAL_RUN_BYTES;
        self.scattered_bytes += scattered_bytes;
        let widest_bytes = &mut self.widest_bytes[level as usize];
        *widest_bytes = message.field_bytes.max(*widest_bytes);
        self.bytes += message.spans * message.field_bytes + scattered_bytes;
    }
}

#[derive(Default)]
struct Sizes<'a> {
    format: Format,
    record: &'a [u8],
    spans: usize,
    invalid_spans: usize,
    /// The spans with links, and all their links. The index holds no more than these.
    linking_spans: usize,
    links: usize,
    errors: usize,
    has_bad_ids: bool,
    ends: EndTimes,
    /// For each level, its messages with other fields, and their runs of such fields.
    messages: [usize; 3],
    fields: [usize; 3],
    has_fields: [bool; 3],
    expansion: Expansion,
    /// Only a receiver needs them.
    resources: Option<Resources>,
}

/// Finds the resources that have spans in a request in protobuf.
#[derive(Default)]
struct Resources {
    ids: Vec<ResourceId>,
    /// The first [`RESOURCE_BYTES_MAX`] of the fields of the resource that has not ended yet.
    fields: Vec<u8>,
    /// How many spans came before that.
    spans_before: usize,
}

impl Visitor for Sizes<'_> {
    fn span(&mut self, bytes: Range<usize>, facts: Result<Facts, BadSpan>) {
        self.spans += usize::from(facts.is_ok());
        self.invalid_spans += usize::from(facts.is_err());
        self.expansion.span(bytes.clone(), facts);
        self.errors += usize::from(facts.is_ok_and(|facts| facts.is_error));
        self.ends.add(facts.map_or(0, |facts| facts.end_nanos));
        self.has_bad_ids |= facts.is_ok_and(|facts| facts.has_bad_id);
        if facts.is_ok_and(|facts| facts.has_links) {
            let links_before = self.links;
            otlp::for_each_link(self.format, &self.record[bytes], |_, _| self.links += 1);
            self.linking_spans += usize::from(self.links > links_before);
        }
    }

    fn fields(&mut self, level: Level, bytes: Range<usize>) {
        if let (Level::Resource, Some(Resources { fields, .. })) = (level, &mut self.resources) {
            fields
                .extend(self.record[bytes.clone()].iter().take(RESOURCE_BYTES_MAX - fields.len()));
        }
        self.expansion.fields(level, bytes);
        self.fields[level as usize] += 1;
        self.has_fields[level as usize] = true;
    }

    fn close(&mut self, level: Level) {
        self.expansion.close(level);
        if let (Level::Resource, Some(resources)) = (level, &mut self.resources) {
            self.ends.close_export();
            if std::mem::replace(&mut resources.spans_before, self.spans) < self.spans {
                resources.ids.push(resource_id(&resources.fields));
            }
            resources.fields.clear();
        }
        let level = level as usize;
        self.messages[level] += usize::from(std::mem::take(&mut self.has_fields[level]));
    }
}

impl<'a> Sizes<'a> {
    /// Counts what the index of `record` will hold, unless the record must be refused.
    fn of(
        format: Format,
        record: &'a [u8],
        rules: Option<&Rules>,
        resources: Option<Resources>,
    ) -> Result<Self, Malformed> {
        let mut sizes = Self { format, record, resources, ..Self::default() };
        otlp::walk(format, record, rules, &mut sizes).ok_or(Malformed::Record)?;
        let (entries, Self { spans, linking_spans, messages, fields, .. }) =
            (sizes.entries(), &sizes);
        let ranges = entries
            + linking_spans
            + 2 * messages.iter().sum::<usize>()
            + fields.iter().sum::<usize>();
        let bytes = ranges * size_of::<Range<u32>>() + entries * size_of::<Fingerprint>();
        // The number of errors has no part in this, as a block must read the same under any rules.
        if entries > RECORD_ENTRIES_MAX
            || bytes + spans * ErrorSpan::BYTES_MAX > RECORD_INDEX_BYTES_MAX
        {
            return Err(Malformed::RecordTooDense);
        }
        sizes.expansion.check_usual()?;
        Ok(sizes)
    }

    fn entries(&self) -> usize {
        self.spans + self.invalid_spans + self.links
    }
}

/// How many of the spans in an OTLP record an index would keep, and how many it would skip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpanCounts {
    /// The spans that would be indexed.
    pub valid: usize,
    /// The spans that cannot be decoded, or have no valid trace ID.
    pub invalid: usize,
}

impl SpanCounts {
    /// Counts the spans of `record` without indexing it, or says why a receiver must refuse it.
    pub fn of(format: Format, record: &[u8]) -> Result<Self, Malformed> {
        RequestOutline::in_format(format, record, None).map(|outline| outline.spans)
    }
}

/// What a receiver needs to know of a request, besides its index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestOutline {
    /// How many of its spans are valid.
    pub spans: SpanCounts,
    /// How many of them are errors.
    pub errors: usize,
    /// Whether one of them [has a bad ID](Facts::has_bad_id).
    pub has_bad_ids: bool,
    /// The resources that have spans, in order.
    pub resources: Vec<ResourceId>,
    /// When its newest spans ended, in milliseconds on their hosts' clocks. Those of clocks that are ahead of most are left out.
    pub ended_millis: Option<u64>,
    /// By how much its oldest span ended before that.
    pub width_millis: u64,
    /// If it expands too much to be stored as it is: how many of its spans one record has room for.
    pub spans_per_record: Option<usize>,
}

impl RequestOutline {
    /// That of a `request` in protobuf, which may be larger than a record. Fails if a receiver must refuse it.
    pub fn of(request: &[u8], rules: &Rules) -> Result<Self, Malformed> {
        Self::in_format(Format::OtlpProto, request, Some(rules))
    }

    fn in_format(format: Format, request: &[u8], rules: Option<&Rules>) -> Result<Self, Malformed> {
        let Sizes { spans, invalid_spans, errors, has_bad_ids, ends, expansion, resources, .. } =
            Sizes::of(format, request, rules, rules.map(|_| Resources::default()))?;
        let spans_per_record = expansion.check_request(request.len())?;
        let (ended_millis, width_millis) = ends.newest_and_width_millis();
        Ok(Self {
            spans: SpanCounts { valid: spans, invalid: invalid_spans },
            errors,
            has_bad_ids,
            resources: resources.unwrap_or_default().ids,
            ended_millis,
            width_millis,
            spans_per_record,
        })
    }
}

/// At most how many entries and how many errors the index of `record` has. Fails if the record must be refused.
pub(super) fn count(
    format: Format,
    record: &[u8],
    rules: &Rules,
) -> Result<(usize, usize), Malformed> {
    Sizes::of(format, record, Some(rules), None).map(|sizes| (sizes.entries(), sizes.errors))
}
