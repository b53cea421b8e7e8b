//! The making of one part by the window rule, which is how a reach in lines is served.
//!
//! No set of trace IDs is ever held in memory. Fingerprints choose which spans to pull, and may choose
//! too many. The exact decision is made by sorting: each piece of [`Evidence`] goes into the sorter
//! under its trace ID, where it comes out just ahead of that trace's spans. One pass over the sorted
//! records then applies the window rule to each trace in turn.

mod facts;
mod sampling;

use std::borrow::Cow;
use std::collections::BTreeSet;

use etg_core::{BlockEntry, DecodeError, Doubt, Doubts, Evidence, Plan, Tenant, TraceNotes};
use etg_index::{EntryHash, EntryKind, FingerprintSet};
use etg_lsm::Arena;
use etg_rpc::Watchdog;
use etg_rpc::protocol::CallError;
use etg_span::otlp::{Facts, write_item};
use etg_span::{Fingerprint, Format, TraceId};
use etg_store::{Context, PartWriter, Section};
use etg_stream::Positions;
use etg_synopsis::Analyser;
use xxhash_rust::xxh3::xxh3_64;

use self::facts::SortedFacts;
use super::fetch::{Pulled, Reply, Sink};
use super::judging::Judge;
use super::large_contexts::{self, GIANT_SPAN_BYTES_MIN, Shortener};
use super::pull::Puller;
use super::seen::SeenHashes;
use super::sorter::{Record, SortKey, Sorter, SpillError};
use super::tenants::{Choice, Rank, Tenants};
use super::yield_now_and_then;

/// The sorters of one part.
pub struct Sorters {
    /// The evidence of error spans, which shows which traces are worth pulling.
    errors: Sorter,
    /// The spans that were pulled, and the evidence that decides on them.
    spans: Sorter,
}

impl Sorters {
    pub fn new(sort_bytes: usize) -> Self {
        Self { errors: Sorter::new(sort_bytes / 4), spans: Sorter::new(sort_bytes) }
    }
}

pub struct PartMaker<'a, 'store> {
    pub puller: Puller<'a>,
    pub format: Format,
    pub migrated: Option<&'a etg_store::Migrated>,
    pub sorters: &'a mut Sorters,
    pub part: PartWriter<'store>,
}

/// Which error spans a pass over the plans is for.
#[derive(Clone, Copy)]
enum Errors {
    /// Those that can make a trace this window's business.
    Candidates,
    /// Those before the owned range.
    Earlier,
    /// All that the window reads.
    All,
}

impl<'store> PartMaker<'_, 'store> {
    /// The part, ready to be published.
    pub async fn run(mut self) -> Result<PartWriter<'store>, CallError> {
        let Puller { plan, limits, .. } = self.puller;
        let errors = self.survey().await?;
        let mut wanted = FingerprintSet::new(errors / u64::from(plan.shards), limits.set_bytes);
        self.sort_errors(Errors::Candidates, |fingerprint| {
            wanted.insert(fingerprint);
            true
        })
        .await?;
        self.sort_errors(Errors::Earlier, |fingerprint| wanted.may_contain(fingerprint)).await?;
        wanted.clear();
        self.choose_traces(&mut wanted).await?;
        let analysis = &plan.settings.analysis;
        let analyser = analysis.policies.as_ref().map(|_| Analyser::of(analysis)).transpose()?;
        let policies = analyser.as_ref().and_then(|it| it.policies());
        let mut judge = policies.map(|it| Judge::new(it, plan, self.format));
        let (arena, undecodable) = self.pull(&wanted, Section::Traces, judge.as_mut()).await?;
        self.write_sorted(&arena, &undecodable, judge.as_mut()).await?;
        drop((wanted, arena));
        judge.iter().for_each(|it| self.part.add_counts(it.counts()));
        if let Some(policies) = policies {
            self.add_sampled(Judge::new(policies, plan, self.format)).await?;
        }
        Ok(self.part)
    }

    /// Marks the part if it is near a gap or a block that may hide spans. Returns at most how many error spans are candidates, in all shards.
    async fn survey(&mut self) -> Result<u64, CallError> {
        let Puller { plans, plan, gaps, .. } = self.puller;
        let is_all_near = gaps.are_near(plan) && gaps.start_reaches_until(plan).is_none();
        let (mut candidates, mut is_near_gap, mut listings) =
            (0, is_all_near || plan.owns_reopened(), plans.blocks(plan));
        while let Some(listing) = listings.next().await? {
            for entry in &listing.blocks {
                let block = &entry.indexed.block;
                let is_read = entry.lines_at(&plan.streams[block.stream.index()].read).is_some();
                is_near_gap |= is_read && (gaps.has_lost(block) || block.counts.may_hide_spans());
                candidates += block.counts.errors
                    * u64::from(Errors::Candidates.may_be_in(&self.puller, entry));
            }
        }
        self.part.set_part_doubts(Doubts::default().with(Doubt::NearGap, is_near_gap));
        Ok(candidates)
    }

    /// Shows `choose` the fingerprint of each of the shard's `errors`, and sorts the evidence of those it chooses.
    async fn sort_errors(
        &mut self,
        errors: Errors,
        mut choose: impl FnMut(Fingerprint) -> bool + Send,
    ) -> Result<(), CallError> {
        let puller @ &Puller { plans, plan, shard, .. } = &self.puller;
        let (mut listings, mut steps) = (plans.blocks(plan), 0);
        let near_start_until = puller.gaps.start_reaches_until(plan).unwrap_or_default();
        while let Some(listing) = listings.next().await? {
            for entry in listing.blocks.iter().filter(|entry| errors.may_be_in(puller, entry)) {
                let (positions, stream) =
                    (errors.positions(plan, entry), entry.indexed.block.stream);
                for span in entry.indexed.errors.iter() {
                    let position = entry.first + span.line.into();
                    if positions.contains(&position)
                        && plan.shard_of(span.fingerprint) == Some(shard)
                        && choose(span.fingerprint)
                    {
                        let (id, place) = (span.trace_id(), (stream, position));
                        let mut evidence = match self.migrated {
                            Some(it) if it.has_output(id, place) => Evidence::EARLIER_ERROR,
                            Some(it) if it.overrules(id, place) => continue,
                            _ => Evidence::of_error(plan, stream, position),
                        };
                        evidence.set(Evidence::ERROR_NEAR_START, position < near_start_until);
                        self.sorters.errors.push(SortKey::of_evidence(id, evidence), &[]).await?;
                    }
                }
                steps += entry.indexed.block.counts.errors as usize / 16;
                yield_now_and_then(&mut steps).await;
            }
        }
        Ok(())
    }

    /// Adds the traces that are candidates by the evidence of all their errors to `wanted`.
    async fn choose_traces(&mut self, wanted: &mut FingerprintSet) -> Result<(), CallError> {
        let Sorters { errors, spans } = &mut *self.sorters;
        let (mut sorted, mut steps) = (errors.sorted().await?, 0);
        let mut next = sorted.next()?.map(|(key, _)| key);
        while let Some(id) = next.map(|key| key.trace_id()) {
            let mut evidence = Evidence::NONE;
            while let Some(key) = next.filter(|key| key.trace_id() == id) {
                evidence |= key.evidence();
                next = sorted.next()?.map(|(key, _)| key);
                yield_now_and_then(&mut steps).await;
            }
            if evidence.is_candidate() {
                wanted.insert(id.fingerprint());
                spans.push(SortKey::of_evidence(id, evidence), &[]).await?;
            }
        }
        drop(sorted);
        errors.clear();
        Ok(())
    }

    /// Empties the sorter of spans, and writes those of each trace that the window outputs.
    async fn write_sorted(
        &mut self,
        arena: &Arena,
        undecodable: &BTreeSet<Fingerprint>,
        mut judge: Option<&mut Judge<'_>>,
    ) -> Result<(), CallError> {
        let (mut sorted, mut steps) = (self.sorters.spans.sorted().await?, 0);
        let (mut trace, mut evidence, mut is_open) = (None, Evidence::NONE, false);
        let (mut copies, mut tenant) = (Copies::default(), Choice::default());
        let mut facts = SortedFacts::new(self.sorters.errors.sorted().await?);
        while let Some((key, item)) = sorted.next_owning_giants()? {
            if trace != Some(key.trace_id()) {
                if is_open {
                    self.part.end_trace();
                }
                (trace, evidence, is_open) = (Some(key.trace_id()), Evidence::NONE, false);
                tenant = Choice::default();
            }
            yield_now_and_then(&mut steps).await;
            if key.record == Record::Evidence {
                evidence |= key.evidence();
                add_candidate(&mut tenant, &item);
                continue;
            } else if !is_open && evidence.is_output() {
                let is_marked =
                    !undecodable.is_empty() && undecodable.contains(&key.trace_id().fingerprint());
                self.part.set_trace_doubts(
                    key.trace_id(),
                    Doubts::default()
                        .with(Doubt::UndecodableSpan, is_marked)
                        .with(Doubt::NearGap, evidence.contains(Evidence::ERROR_NEAR_START)),
                );
                let (id, mut notes) = (key.trace_id(), TraceNotes::default());
                if let Some(judge) = &mut judge {
                    let verdict = judge.verdict(id, &facts.of(id)?.evidence);
                    notes = judge.for_error(id, verdict);
                }
                notes.tenant = std::mem::take(&mut tenant).tenant();
                self.part.set_trace_notes(id, &notes);
                is_open = true;
                copies = Copies::default();
            }
            if is_open
                && (self.format == Format::Lines || copies.is_first(key.start_time(), &item)?)
            {
                let watchdog = &self.puller.plans.watchdog;
                self.part.note_start(key.start_time());
                write_sorted_item(self.format, &mut self.part, watchdog, arena, item).await?;
            }
        }
        if is_open {
            self.part.end_trace();
        }
        drop((sorted, facts));
        self.sorters.errors.clear();
        self.sorters.spans.clear();
        Ok(())
    }
}

/// A span with a [large context](large_contexts) is not sorted as an item, but in this form. No OTLP item begins with 0.
///
/// ```text
/// 0 | the sizes of the three contexts: u32 | the contexts, with references for the large ones | the span
/// ```
fn write_apart(context: [&[u8]; 3], span: &[u8], write: &mut dyn FnMut(&[u8])) {
    write(&[0]);
    write(context.map(|it| (it.len() as u32).to_le_bytes()).as_flattened());
    context.into_iter().chain([span]).for_each(write);
}

/// The context and the span, if [`write_apart`] has written `item`.
fn parse_apart(item: &[u8]) -> Option<([&[u8]; 3], &[u8])> {
    let (sizes, mut rest) = item.strip_prefix(&[0])?.split_first_chunk::<12>()?;
    let size = |level: usize| u32::from_le_bytes(sizes.as_chunks().0[level]) as usize;
    let [a, b, c] = [0, 1, 2].map(|level| rest.split_off(..size(level)));
    Some(([a?, b?, c?], rest))
}

/// Adds the span that a record of evidence stands for to the `choice` of its trace's tenant, if the record has such an `item`.
fn add_candidate(choice: &mut Choice, item: &[u8]) {
    if let Ok((rank, tenant)) = postcard::from_bytes::<(Rank, Tenant)>(item) {
        choice.add(rank, &tenant);
    }
}

/// Recognises the copies among the sorted OTLP spans of one trace. They have the same start time, so only the spans with
/// one start time are compared.
#[derive(Default)]
struct Copies {
    start_time: u64,
    seen: SeenHashes,
}

impl Copies {
    fn is_first(&mut self, start_time: u64, item: &[u8]) -> Result<bool, SpillError> {
        if std::mem::replace(&mut self.start_time, start_time) != start_time {
            self.seen = SeenHashes::default();
        }
        Ok(self.seen.insert(EntryHash(identity(item)))?)
    }
}

/// What the copies of an OTLP span have in common.
fn identity(item: &[u8]) -> u64 {
    let Some((context, span)) = parse_apart(item) else { return xxh3_64(item) };
    xxh3_64(span) ^ xxh3_64(context.map(|it| large_contexts::hash(it).to_le_bytes()).as_flattened())
}

async fn write_sorted_item(
    format: Format,
    part: &mut PartWriter<'_>,
    watchdog: &Watchdog,
    arena: &Arena,
    item: Cow<'_, [u8]>,
) -> Result<(), CallError> {
    if let Some((context, span)) = parse_apart(&item).filter(|_| format != Format::Lines) {
        return large_contexts::write_span(
            part,
            watchdog,
            arena,
            (context.map(Context::Fields), span),
        )
        .await;
    }
    let is_full = match item {
        Cow::Borrowed(item) => part.push_span(item),
        Cow::Owned(item) => part.push_giant_span(item),
    };
    if is_full {
        watchdog.during(part.flush_pages()).await?;
    }
    Ok(())
}

/// Gives a sorter the spans that are pulled, and the evidence in their positions.
struct SpanSink<'a> {
    plan: &'a Plan,
    format: Format,
    sorter: &'a mut Sorter,
    arena: Arena,
    shortener: Shortener,
    /// The traces that have a span which cannot be decoded.
    undecodable: BTreeSet<Fingerprint>,
    tenants: Option<Tenants>,
    /// Whether the traces have errors, so that no healthy span names a tenant.
    has_errors: bool,
}

impl SpanSink<'_> {
    #[inline(always)]
    async fn take_one(&mut self, pulled: &Pulled<'_, ()>) -> Result<(), CallError> {
        let sort_key: Option<(TraceId, u64)> =
            match pulled.entry.map(|entry| (entry.hash.kind(), entry.key)) {
                None => self.format.sort_key(pulled.span),
                Some((EntryKind::Span, _)) => Facts::of(self.format, pulled.span, None)
                    .map(|it| (it.trace_id, it.start_nanos)),
                Some((EntryKind::Link, _)) => return Ok(()),
                Some((EntryKind::Undecodable, key)) => {
                    self.undecodable.insert(key.fingerprint());
                    return Ok(());
                }
            };
        let ((id, start_time), position) =
            (sort_key.ok_or(DecodeError("span"))?, pulled.target.first + pulled.line.into());
        let evidence = Evidence::of_span(self.plan, pulled.target.slice.block.stream, position);
        if evidence != Evidence::NONE {
            self.sorter.push(SortKey::of_evidence(id, evidence), &[]).await?;
        }
        if let Some(tenants) = &mut self.tenants
            && let Some(rank) = tenants.rank(pulled.span)
            && !(rank.is_healthy && self.has_errors)
        {
            let context = self.shortener.shorten(pulled.context, &mut self.arena);
            let tenant = tenants.of_resource(context.map_err(SpillError::from)?[1], &self.arena)?;
            let candidate = postcard::to_stdvec(&(rank, tenant)).expect("it is plain data");
            self.sorter.push(SortKey::of_evidence(id, Evidence::NONE), &candidate).await?;
        }
        let key = SortKey::of_span(id, start_time, pulled.target.slice.block.stream, position);
        match self.format {
            Format::Lines => self.sorter.push(key, pulled.span).await?,
            _ if pulled.context.into_iter().any(large_contexts::is_large)
                && pulled.span.len() <= GIANT_SPAN_BYTES_MIN =>
            {
                let context = self.shortener.shorten(pulled.context, &mut self.arena);
                let context = context.map_err(SpillError::from)?;
                self.sorter.push_with(key, |write| write_apart(context, pulled.span, write)).await?
            }
            format => {
                self.sorter
                    .push_with(key, |write| write_item(format, pulled.context, pulled.span, write))
                    .await?
            }
        }
        Ok(())
    }
}

impl Sink<()> for SpanSink<'_> {
    async fn make_room_for(&mut self, bytes: usize) -> Result<(), CallError> {
        Ok(self.sorter.make_room_for(bytes).await?)
    }

    async fn take(&mut self, mut reply: Reply<'_, ()>) -> Result<(), CallError> {
        self.shortener.begin_buffer();
        while let Some(pulled) = reply.next()? {
            self.take_one(&pulled).await?;
        }
        Ok(())
    }
}

impl Errors {
    fn positions(self, plan: &Plan, entry: &BlockEntry) -> Positions {
        let ranges = &plan.streams[entry.indexed.block.stream.index()];
        match self {
            Self::All => ranges.read.clone(),
            Self::Earlier => ranges.read.start..ranges.owned.start,
            Self::Candidates if plan.early.is_empty() => ranges.owned.clone(),
            Self::Candidates => ranges.owned.start..ranges.read.end,
        }
    }

    /// An error span in a lost block makes no candidate, or a trace could be output without it.
    fn may_be_in(self, puller: &Puller, entry: &BlockEntry) -> bool {
        let block = &entry.indexed.block;
        block.counts.errors > 0
            && entry.lines_at(&self.positions(puller.plan, entry)).is_some()
            && (matches!(self, Self::Earlier | Self::All) || !puller.gaps.has_lost(block))
    }
}

#[cfg(test)]
mod tests {
    use etg_table::HASHES_MAX;

    use super::*;

    #[test]
    fn copies_count_once_however_many_spans_have_one_start_time() {
        let (mut copies, twice) = (Copies::default(), (0..=HASHES_MAX).chain(0..=HASHES_MAX));
        let output =
            twice.filter(|it| copies.is_first(1, it.to_string().as_bytes()).unwrap()).count();
        assert_eq!(output, HASHES_MAX + 1);
    }
}
