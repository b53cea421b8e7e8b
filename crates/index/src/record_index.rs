//! The index of one OTLP record.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use etg_core::ResourceId;
use etg_span::otlp::{self, BadSpan, Facts, Level, Operation, Visitor};
use etg_span::{Format, Malformed, RequestId, Rules, Secret, TraceId, TraceKey};

use super::context::context_hash;
use super::end_times::EndTimes;
use super::entry::{Entry, EntryHash, EntryKind};
use super::examples::{Example, Examples};
use super::size_check::{self, Expansion, RequestOutline, SpanCounts};

/// Set in the encoded number of errors if a synopsis follows that.
const HAS_SYNOPSIS: u32 = 1 << 31;

/// All that a [`BlockIndex`](crate::BlockIndex) takes from one record. It depends only on the record, the
/// error rules and the secret, so a receiver can make it in the walk that validates a request.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordIndex {
    /// One for each `Span` message in the record's order, valid or not, and then one for each link.
    pub(super) entries: Vec<Entry>,
    /// The trace of each error span, as [`TraceId::to_otlp`] has it, which takes a third less memory.
    pub(super) errors: Vec<[u8; 16]>,
    /// When the first and the last of its spans ended, in milliseconds on their hosts' clocks.
    pub(super) ended: Option<RangeInclusive<u64>>,
    pub(super) examples: Examples,
    /// Empty unless the rules have a [`SynopsisMaker`](crate::SynopsisMaker), and the record has entries.
    pub(super) synopsis: Vec<u8>,
}

impl RecordIndex {
    /// Indexes all of `record`, or says why it must be skipped.
    pub fn of(
        format: Format,
        record: &[u8],
        rules: &Rules,
        secret: Secret,
    ) -> Result<Self, Malformed> {
        Self::with_expansion(format, record, rules, secret).map(|(index, _)| index)
    }

    /// Indexes a request that a receiver has yet to acknowledge, which must also not expand too much.
    pub fn of_request(
        record: &[u8],
        rules: &Rules,
        secret: Secret,
    ) -> Result<(Self, RequestOutline), Malformed> {
        let (index, RequestFacts { expansion, has_bad_ids, resources, ends }) =
            Self::with_expansion(Format::OtlpProto, record, rules, secret)?;
        let spans_per_record = expansion.check_request(record.len())?;
        let (ended_millis, width_millis) = ends.newest_and_width_millis();
        let outline = RequestOutline {
            spans: index.counts(),
            errors: index.error_count(),
            has_bad_ids,
            resources,
            ended_millis,
            width_millis,
            spans_per_record,
        };
        Ok((index, outline))
    }

    fn with_expansion(
        format: Format,
        record: &[u8],
        rules: &Rules,
        secret: Secret,
    ) -> Result<(Self, RequestFacts), Malformed> {
        if record.len() > otlp::RECORD_BYTES_MAX {
            return Err(Malformed::RecordTooLong);
        } else if record.is_empty() {
            return Ok(Default::default());
        }
        let walk = |(entries, errors): (usize, usize), items_left| {
            let mut indexer = Indexer {
                items_left,
                format,
                record,
                secret,
                spans: Vec::with_capacity(entries.max(record.len() / 512)),
                links: Vec::new(),
                errors: Vec::with_capacity(errors),
                ended_nanos: (u64::MAX, 0),
                open: Default::default(),
                examples: Examples::default(),
                resource_examples: Examples::default(),
                request: RequestFacts::default(),
            };
            otlp::walk(format, record, Some(rules), &mut indexer)
                .map(|_| indexer)
                .ok_or(Malformed::Record)
        };
        let uncounted =
            Some(walk((0, 0), size_check::UNCOUNTED_ITEMS_MAX)?).filter(|it| it.items_left > 0);
        let mut indexer = match uncounted {
            Some(indexer) => indexer,
            None => walk(size_check::count(format, record, rules)?, usize::MAX)?,
        };
        indexer.request.expansion.check_usual()?;
        let examples = std::mem::take(&mut indexer.examples);
        let Indexer {
            spans: mut entries,
            mut links,
            errors,
            ended_nanos: (first, last),
            request,
            ..
        } = indexer;
        links.sort_unstable();
        links.dedup();
        entries.extend(links);
        let ended = (first <= last).then_some(first / 1_000_000..=last / 1_000_000);
        let maker = rules.synopsis_maker().filter(|_| !entries.is_empty());
        let synopsis = maker.map_or(Vec::new(), |maker| {
            let digest = entries.iter().map(|it| it.hash.0 ^ it.key.0).fold(0, u64::wrapping_add);
            let id = RequestId { ended_seconds: (last / 1_000_000_000) as u32, digest };
            maker.synopsis(format, record, id, secret)
        });
        Ok((Self { entries, errors, ended, examples, synopsis }, request))
    }

    /// How many of the record's spans are kept, and how many are skipped.
    pub fn counts(&self) -> SpanCounts {
        SpanCounts { valid: self.spans(), invalid: self.defects().count() }
    }

    /// How many of its spans are errors.
    pub fn error_count(&self) -> usize {
        self.errors.len()
    }

    /// How many spans it has.
    pub fn spans(&self) -> usize {
        self.entries.iter().filter(|entry| entry.hash.kind() == EntryKind::Span).count()
    }

    pub(super) fn defects(&self) -> impl Iterator<Item = Malformed> {
        let bad = self.entries.iter().filter(|entry| entry.hash.kind() == EntryKind::Undecodable);
        bad.map(|it| match it.hash {
            EntryHash::SHORTENED => Malformed::SpanTooLong,
            _ if it.key == TraceKey::NONE => Malformed::SpanTraceId,
            _ => Malformed::Span,
        })
    }

    /// The same index for a record whose values were cut. Each of its traces gets an entry that marks it, between the spans and the links.
    #[must_use]
    pub fn shortened(mut self) -> Self {
        let spans = self.entries.partition_point(|it| it.hash.kind() != EntryKind::Link);
        let mut keys = BTreeSet::from_iter(self.entries[..spans].iter().map(|it| it.key));
        keys.remove(&TraceKey::NONE);
        let marks = keys.into_iter().map(|key| Entry { key, hash: EntryHash::SHORTENED });
        self.entries.splice(spans..spans, marks);
        self
    }

    /// The hash of each of its spans.
    pub fn span_hashes(&self) -> impl Iterator<Item = EntryHash> {
        self.entries.iter().map(|entry| entry.hash).filter(|hash| hash.kind() == EntryKind::Span)
    }

    /// The size of its encoding.
    pub fn encoded_bytes(&self) -> usize {
        22 + 16 * self.errors.len()
            + Example::BYTES * self.examples.0.len()
            + Entry::BYTES * self.entries.len()
            + if self.synopsis.is_empty() { 0 } else { 4 + self.synopsis.len() }
    }

    /// Appends its encoding to `out`.
    ///
    /// ```text
    /// first end: u64 | last end: u64 | errors: u32 | [size: u32 | the synopsis] | the errors' trace IDs |
    /// examples: u16 | the examples | the entries
    /// ```
    pub fn encode(&self, out: &mut Vec<u8>) {
        let (first, last) = self.ended.clone().map_or((1, 0), RangeInclusive::into_inner);
        out.reserve(self.encoded_bytes());
        out.extend([first, last].map(u64::to_le_bytes).as_flattened());
        if self.synopsis.is_empty() {
            out.extend((self.errors.len() as u32).to_le_bytes());
        } else {
            let sizes = [self.errors.len() as u32 | HAS_SYNOPSIS, self.synopsis.len() as u32];
            out.extend(sizes.map(u32::to_le_bytes).as_flattened());
            out.extend(&self.synopsis);
        }
        out.extend(self.errors.as_flattened());
        out.extend((self.examples.0.len() as u16).to_le_bytes());
        self.examples.iter().for_each(|example| out.extend(example.to_bytes()));
        self.entries.iter().for_each(|entry| out.extend(entry.to_bytes()));
    }

    /// The inverse of [`Self::encode`], for exactly one index.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (first, rest) = bytes.split_first_chunk()?;
        let (last, rest) = rest.split_first_chunk()?;
        let (errors, rest) = rest.split_first_chunk()?;
        let errors = u32::from_le_bytes(*errors);
        let (size, rest) =
            if errors & HAS_SYNOPSIS == 0 { (&[0; 4], rest) } else { rest.split_first_chunk()? };
        let (synopsis, rest) = rest.split_at_checked(u32::from_le_bytes(*size) as usize)?;
        let (errors, rest) = rest.split_at_checked(16 * (errors & !HAS_SYNOPSIS) as usize)?;
        let (examples, rest) = rest.split_first_chunk()?;
        let (examples, entries) =
            rest.split_at_checked(Example::BYTES * usize::from(u16::from_le_bytes(*examples)))?;
        let (entries, []) = entries.as_chunks() else { return None };
        let ended = u64::from_le_bytes(*first)..=u64::from_le_bytes(*last);
        Some(Self {
            entries: entries.iter().map(|&entry| Entry::from_bytes(entry)).collect(),
            errors: errors
                .as_chunks()
                .0
                .iter()
                .map(|&id| TraceId::of_otlp(id).map(|_| id))
                .collect::<Option<_>>()?,
            synopsis: synopsis.into(),
            ended: Some(ended).filter(|ended| !ended.is_empty()),
            examples: Examples(
                examples.as_chunks().0.iter().map(|&it| Example::from_bytes(it)).collect(),
            ),
        })
    }
}

/// What stands between two runs of fields when they are joined.
pub(super) fn separator(format: Format) -> &'static [u8] {
    if format == Format::OtlpJson { b"," } else { b"" }
}

struct Indexer<'a> {
    format: Format,
    record: &'a [u8],
    secret: Secret,
    spans: Vec<Entry>,
    links: Vec<Entry>,
    errors: Vec<[u8; 16]>,
    ended_nanos: (u64, u64),
    open: [OpenMessage<'a>; 3],
    examples: Examples,
    /// Those of the open resource, whose service may be named after its spans.
    resource_examples: Examples,
    request: RequestFacts,
    /// How many more [items](size_check::UNCOUNTED_ITEMS_MAX) it takes. At 0 it has given up.
    items_left: usize,
}

/// What the walk finds that only a receiver needs.
#[derive(Default)]
struct RequestFacts {
    expansion: Expansion,
    has_bad_ids: bool,
    resources: Vec<ResourceId>,
    ends: EndTimes,
}

#[derive(Default)]
struct OpenMessage<'a> {
    first_span: usize,
    /// Its other fields so far. They are copied only if spans lie between them.
    fields: std::borrow::Cow<'a, [u8]>,
}

impl Indexer<'_> {
    /// Counts so many `items`, and returns whether the walk goes on.
    #[inline(always)]
    fn takes(&mut self, items: usize) -> bool {
        self.items_left = self.items_left.saturating_sub(items);
        self.items_left > 0
    }

    #[cold]
    fn push_links(&mut self, span: &[u8], operation: Option<Operation>) {
        if otlp::is_consumer(self.format, span) {
            // A link answers in the trace that it names, so it counts as a kind of its own.
            let link = Operation { kind: 0, name: operation.map_or(0, |it| it.name) };
            otlp::for_each_link(self.format, span, |trace, span| {
                let key = trace.key(self.secret);
                self.links.push(Entry { key, hash: EntryHash::of_link(span) });
                self.resource_examples.add(Example::new(link, key));
            });
        }
    }
}

impl Visitor for Indexer<'_> {
    #[inline(always)]
    fn span(&mut self, bytes: Range<usize>, facts: Result<Facts, BadSpan>) {
        let links_max = facts
            .map_or(0, |it| usize::from(it.has_links) * bytes.len() / size_check::LINK_BYTES_MIN);
        if !self.takes(1 + links_max) {
            return;
        }
        self.request.expansion.span(bytes.clone(), facts);
        let span = &self.record[bytes];
        let Facts { trace_id, end_nanos, is_error, has_links, has_bad_id, operation, .. } =
            match facts {
                Ok(facts) => facts,
                Err(BadSpan { trace_id }) => {
                    let key = trace_id.map_or(TraceKey::NONE, |id| id.key(self.secret));
                    return self.spans.push(Entry { key, hash: EntryHash::UNDECODABLE });
                }
            };
        self.request.has_bad_ids |= has_bad_id;
        let key = trace_id.key(self.secret);
        self.spans.push(Entry { key, hash: EntryHash::of_span(span) });
        if let Some(operation) = operation {
            self.resource_examples.add(Example::new(operation, key));
        }
        self.errors.extend(is_error.then(|| trace_id.to_otlp()));
        self.request.ends.add(end_nanos);
        if end_nanos != 0 {
            let (first, last) = self.ended_nanos;
            self.ended_nanos = (first.min(end_nanos), last.max(end_nanos));
        }
        if has_links {
            self.push_links(span, operation);
        }
    }

    #[inline(always)]
    fn fields(&mut self, level: Level, bytes: Range<usize>) {
        if !self.takes(1) {
            return;
        }
        self.request.expansion.fields(level, bytes.clone());
        let (fields, more) = (&mut self.open[level as usize].fields, &self.record[bytes]);
        if fields.is_empty() {
            *fields = more.into();
        } else {
            fields.to_mut().extend(separator(self.format).iter().chain(more));
        }
    }

    #[inline(always)]
    fn close(&mut self, level: Level) {
        self.request.expansion.close(level);
        let next = OpenMessage { first_span: self.spans.len(), fields: Default::default() };
        let OpenMessage { first_span, fields } =
            std::mem::replace(&mut self.open[level as usize], next);
        if level == Level::Resource && !self.resource_examples.0.is_empty() {
            let service = otlp::service_hash(self.format, &fields);
            self.examples
                .extend(self.resource_examples.0.drain(..).map(|it| it.in_service(service)));
        }
        let context = context_hash(level, &fields);
        if level == Level::Resource && first_span < self.spans.len() {
            self.request.resources.push(ResourceId(context as u32));
            self.request.ends.close_export();
        }
        if !fields.is_empty() {
            self.spans[first_span..]
                .iter_mut()
                .for_each(|span| span.hash = span.hash.within(context));
        }
    }
}
