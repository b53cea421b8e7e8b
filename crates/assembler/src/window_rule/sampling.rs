//! The sampled traces of a part, with a reach in lines.
//!
//! A trace without an error belongs to the first window that owns any of its spans. That window reads all of it, so it
//! finds the triggers in all that it reads, pulls those traces, and judges the ones that are its own. The facts of each
//! span go into one sorter and the span into another, so a trace is judged before its first span is written.

use std::collections::BTreeSet;

use etg_core::{Doubt, Doubts, Plan, TraceNotes};
use etg_index::{EntryKind, FingerprintSet};
use etg_lsm::Arena;
use etg_rpc::protocol::CallError;
use etg_span::{Fingerprint, Shard, TraceId};
use etg_store::Section;
use etg_stream::{Position, StreamId};

use super::facts::{Facts, SortedFacts};
use super::{Copies, Errors, PartMaker, SpanSink, add_candidate, write_sorted_item};
use crate::fetch::{Reply, Sink};
use crate::judging::Judge;
use crate::large_contexts::Shortener;
use crate::sorter::{Record, SortKey, Sorter};
use crate::tenants::{Choice, Tenants};
use crate::triggers::{TriggerSearch, TriggerSink};
use crate::yield_now_and_then;

/// The traces of one shard that have a trigger.
struct Triggered<'a>(FingerprintSet, &'a Plan, Shard);

impl TriggerSink<()> for Triggered<'_> {
    async fn take(&mut self, triggers: Vec<(TraceId, ())>) -> Result<(), CallError> {
        let fingerprints = triggers.into_iter().map(|it| it.0.fingerprint());
        fingerprints
            .filter(|&it| self.1.shard_of(it) == Some(self.2))
            .for_each(|it| self.0.insert(it));
        Ok(())
    }
}

struct JudgingSink<'a, 'p> {
    spans: SpanSink<'a>,
    facts: &'a mut Sorter,
    judge: &'a mut Judge<'p>,
}

impl Sink<()> for JudgingSink<'_, '_> {
    async fn make_room_for(&mut self, bytes: usize) -> Result<(), CallError> {
        self.spans.make_room_for(bytes).await
    }

    async fn take(&mut self, mut reply: Reply<'_, ()>) -> Result<(), CallError> {
        self.spans.shortener.begin_buffer();
        while let Some(pulled) = reply.next()? {
            self.spans.take_one(&pulled).await?;
            let Some(entry) = pulled.entry.filter(|it| it.hash.kind() == EntryKind::Span) else {
                continue;
            };
            let SpanSink { plan, shortener, arena, .. } = &mut self.spans;
            let context = shortener
                .shorten(pulled.context, arena)
                .map_err(crate::sorter::SpillError::from)?;
            let Some((id, evidence)) = self.judge.evidence(context, pulled.span, arena)? else {
                continue;
            };
            let owned = &plan.streams[pulled.target.slice.block.stream.index()].owned;
            let position = pulled.target.first + pulled.line.into();
            let facts = Facts {
                evidence,
                is_owned: owned.contains(&position),
                is_ruled_out: position < owned.start,
            };
            // Sorting by the hash puts the copies of a span together.
            let key = SortKey::of_span(id, entry.hash.0, StreamId(0), Position(0));
            self.facts.push(key, &postcard::to_stdvec(&facts).expect("it is plain data")).await?;
        }
        Ok(())
    }
}

impl PartMaker<'_, '_> {
    /// Sorts the `wanted` spans for a `section`, and their facts if there is a `judge`. Returns their large contexts, and the traces with an
    /// undecodable span.
    pub(super) async fn pull(
        &mut self,
        wanted: &FingerprintSet,
        section: Section,
        judge: Option<&mut Judge<'_>>,
    ) -> Result<(Arena, BTreeSet<Fingerprint>), CallError> {
        let (plan, format, sorter) = (self.puller.plan, self.format, &mut self.sorters.spans);
        let (arena, shortener) = (Arena::new(self.puller.limits.set_bytes), Shortener::new(format));
        let undecodable = BTreeSet::new();
        let (tenants, has_errors) = (Tenants::new(format, plan), section == Section::Traces);
        let mut spans =
            SpanSink { plan, format, sorter, arena, shortener, undecodable, tenants, has_errors };
        if let Some(judge) = judge {
            let mut sink = JudgingSink { spans, facts: &mut self.sorters.errors, judge };
            self.puller.pull(wanted, &mut sink).await?;
            spans = sink.spans;
        } else {
            self.puller.pull(wanted, &mut spans).await?;
        }
        Ok((spans.arena, spans.undecodable))
    }

    /// Adds the traces that the `judge` keeps. Both sorters must be empty, and are so afterwards.
    pub(super) async fn add_sampled(&mut self, mut judge: Judge<'_>) -> Result<(), CallError> {
        let (plan, shard, format) = (self.puller.plan, self.puller.shard, self.format);
        let wanted = self.find_triggered().await?;
        self.sort_errors(Errors::All, |fingerprint| wanted.may_contain(fingerprint)).await?;
        let (arena, undecodable) = self.pull(&wanted, Section::Sampled, Some(&mut judge)).await?;
        let mut spans = self.sorters.spans.sorted().await?;
        let mut facts = SortedFacts::new(self.sorters.errors.sorted().await?);
        let (mut trace, mut is_open, mut copies, mut steps) = (None, false, Copies::default(), 0);
        // The notes of a trace wait for its first span, as the candidates for its tenant come before that.
        let mut unwritten = None;
        self.part.select(Section::Sampled);
        while let Some((key, item)) = spans.next_owning_giants()? {
            let id = key.trace_id();
            if trace.replace(id) != Some(id) {
                if is_open {
                    self.part.end_trace();
                }
                let Facts { evidence, is_owned, is_ruled_out } = facts.of(id)?;
                // A filter also lets some spans of other traces through, and not all of theirs.
                let is_whole = plan.shard_of(id.fingerprint()) == Some(shard)
                    && wanted.may_contain(id.fingerprint());
                let notes = if is_whole && is_owned && !is_ruled_out {
                    judge.verdict(id, &evidence)
                } else {
                    TraceNotes::default()
                };
                (is_open, copies) = (!notes.kept_by.is_empty(), Copies::default());
                self.part.set_trace_doubts(
                    id,
                    Doubts::default()
                        .with(Doubt::UndecodableSpan, undecodable.contains(&id.fingerprint())),
                );
                unwritten = Some((notes, Choice::default()));
            }
            if key.record == Record::Evidence {
                unwritten.iter_mut().for_each(|(_, tenant)| add_candidate(tenant, &item));
            } else if is_open && copies.is_first(key.start_time(), &item)? {
                if let Some((notes, tenant)) = unwritten.take() {
                    self.part.set_trace_notes(id, &TraceNotes { tenant: tenant.tenant(), ..notes });
                }
                self.part.note_start(key.start_time());
                let watchdog = &self.puller.plans.watchdog;
                write_sorted_item(format, &mut self.part, watchdog, &arena, item).await?;
            }
            yield_now_and_then(&mut steps).await;
        }
        if is_open {
            self.part.end_trace();
        }
        self.part.add_counts(judge.counts());
        drop((spans, facts));
        self.sorters.spans.clear();
        self.sorters.errors.clear();
        Ok(())
    }

    async fn find_triggered(&mut self) -> Result<FingerprintSet, CallError> {
        let (puller, mut targets) = (&self.puller, Vec::new());
        let (plan, mut listings) = (puller.plan, puller.plans.blocks(puller.plan));
        while let Some(listing) = listings.next().await? {
            targets.extend(puller.targets_in(&listing));
        }
        let spans = targets.iter().map(|it| it.share_of(it.slice.block.counts.spans)).sum::<u64>();
        let wanted = FingerprintSet::new(spans / u64::from(plan.shards), puller.limits.set_bytes);
        let (mut sink, mut arena) =
            (Triggered(wanted, plan, puller.shard), Arena::new(puller.limits.set_bytes));
        let search = TriggerSearch {
            fetcher: &puller.fetcher,
            settings: &plan.settings,
            shard: (0, 1),
            shedding: Default::default(),
            targets,
        };
        let times = search.list(&mut arena, &mut sink).await?;
        search
            .find_slow(&mut arena, (times, Vec::new()), puller.limits.replies_bytes, &mut sink)
            .await?;
        Ok(sink.0)
    }
}
