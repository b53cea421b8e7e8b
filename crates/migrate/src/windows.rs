//! Writes the plans and parts of the new store.

use std::sync::Arc;

use anyhow::{Context, Result};
use etg_core::{
    Counts, PartSummary, Plan, RestartPoint, Revision, Settings, Sharding, StreamPlan, TablePlan,
    TableSummary, Version, WindowId,
};
use etg_index::{EntryHash, RecordIndex};
use etg_span::otlp::write_item;
use etg_span::{Format, Rules, TraceId, TraceKey};
use etg_store::{Checkpoint, Manifest, PartWriter, Section, Store, StoredPlan};
use etg_table::{IndexKind, LateSpan, Record, late_span_key};
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;

use crate::old::{Handover, OldPage, OldPart, OldPlan, Piece, damage};

/// What an assembler with the smallest budget writes, so that any reader has room for it.
const PAGE_BYTES: usize = 4 << 20;

/// The windows so far.
pub struct Windows<'a> {
    store: &'a Store,
    manifest: &'a Manifest,
    /// The next plan, as far as the earlier windows decide it.
    next: Plan,
    /// The first window that has records.
    records_from: Option<WindowId>,
    /// For each window, the old window and shard of its part.
    origins: Vec<(u64, u32)>,
}

impl<'a> Windows<'a> {
    pub fn new(store: &'a Store, manifest: &'a Manifest) -> Self {
        let next = Plan::empty(WindowId(0), manifest.settings.clone(), manifest.streams.len());
        Self { store, manifest, next, records_from: None, origins: Vec::new() }
    }

    /// The place in these windows that `old` names in the old store.
    pub fn translate(&self, old: Checkpoint) -> Checkpoint {
        let (window, spans) = match self.origins.binary_search(&(old.window.0, old.shard)) {
            Ok(window) => (window, old.spans),
            Err(next) => (next, 0),
        };
        Checkpoint { window: WindowId(window as u64), shard: 0, spans }
    }

    /// Makes a window of one `old` part, unless that is empty and has lost nothing. Returns the IDs of its traces and late records.
    pub async fn copy(
        &mut self,
        old: OldPart<'_>,
        old_plan: &OldPlan,
        needs_records: bool,
    ) -> Result<Vec<(Section, TraceId)>> {
        let (mut pages, mut copy) = (old.pages().boxed_local(), None);
        if !old.loss().is_empty() {
            copy.insert(self.begin_part(old_plan, needs_records).await?).part.set_loss(old.loss());
        }
        while let Some(page) = pages.try_next().await? {
            for piece in page.pieces().with_context(|| damage(&page.name, "damaged"))? {
                let copy = match &mut copy {
                    Some(copy) => copy,
                    None => copy.insert(self.begin_part(old_plan, needs_records).await?),
                };
                copy.push(&page, piece).await?;
            }
        }
        let Some(PartCopy { part, ids, .. }) = copy else { return Ok(Vec::new()) };
        self.origins.push((old_plan.window, old.shard));
        self.count(part.finish().await?);
        Ok(ids)
    }

    /// Adds the plan from which a leader resumes, with the `settings` that were in force.
    pub async fn hand_over(
        mut self,
        handover: &Handover,
        settings: Settings,
        revision: Revision,
    ) -> Result<StoredPlan> {
        let streams = handover.cursors.iter().map(|&(position, indexed)| StreamPlan {
            reopened: None,
            surplus_positions: 0,
            reopens_as: None,
            copy_lag_millis: None,
            copy_deliveries_millis: None,
            owned: position..position,
            read: position..position,
            needed_from: RestartPoint { position, offset: indexed.offset },
            indexed,
            totals: Counts {
                positions: position.0,
                bytes: if self.manifest.has_record_offsets() { 0 } else { indexed.offset },
                ..Counts::default()
            },
        });
        let mut plan = Plan {
            settings,
            revision,
            streams: streams.collect(),
            early: handover.early_start..handover.early_start,
            early_read_end: handover.early_read_end,
            ..self.next_plan()
        };
        if let Some(table) = &mut plan.table
            && plan.settings.bounds.lookback.is_some()
        {
            // Time begins anew, so every copied trace that has a record is watched for the first lookback.
            table.watched = table.watched.or_at(table.records_from);
        }
        let plan = self.store_plan(plan).await?;
        if handover.has_ended {
            self.store.end(plan.window, &[]).await?;
        }
        Ok(plan)
    }

    async fn begin_part(
        &mut self,
        old_plan: &OldPlan,
        needs_records: bool,
    ) -> Result<PartCopy<'a>> {
        let has_records = needs_records && self.next.settings.bounds.reach.millis.is_some();
        if has_records {
            self.records_from.get_or_insert(self.next.window);
        }
        // The old releases decided as version 10 does. In a later version, a trace without notes would count as complete.
        let mut plan = Plan { version: Version::V10, shards: 1, errors_max: 1, ..self.next_plan() };
        if let Some(rules) = old_plan.error_rules() {
            plan.settings.error_rules = rules;
        }
        let plan = self.store_plan(plan).await?;
        let shard = plan.shards().next().expect("the plan has one shard");
        let part = PartWriter::new(self.store, &plan, shard, self.manifest.input, PAGE_BYTES);
        let (manifest, rules) = (self.manifest, plan.rules());
        let (ids, is_in_trace, hashes, item) = Default::default();
        Ok(PartCopy { manifest, plan, rules, part, has_records, ids, is_in_trace, hashes, item })
    }

    /// The next plan, without parts. It reads nothing, and all earlier windows are finished.
    fn next_plan(&self) -> Plan {
        let window = self.next.window;
        let table = self.next.settings.bounds.reach.millis.map(|_| TablePlan {
            sharding: Sharding { since: WindowId(0), count: 1 },
            follows: window,
            admits: window.next()..window.next(),
            pending_from: window,
            unowned_from: window,
            records_from: self.records_from.unwrap_or(window),
            finished: TableSummary {
                has_unsaved: self.records_from.is_some(),
                ..Default::default()
            },
            ..TablePlan::default()
        });
        Plan { first_plan_needed: window, finished_below: window, table, ..self.next.clone() }
    }

    async fn store_plan(&mut self, plan: Plan) -> Result<StoredPlan> {
        let stored = self.store.create_plan(Arc::new(plan), &[]).await?;
        let stored = stored.context("another process is writing to the new store")?;
        self.next.window = stored.window.next();
        self.next.stored_bytes += stored.bytes();
        Ok(stored)
    }

    fn count(&mut self, part: PartSummary) {
        self.next.stored_bytes += part.bytes;
        self.next.output = self.next.output.and(part.output);
        self.next.part_summaries = vec![part];
    }
}

/// A part that is being written.
struct PartCopy<'a> {
    manifest: &'a Manifest,
    plan: StoredPlan,
    rules: Rules,
    part: PartWriter<'a>,
    has_records: bool,
    /// The last is that of the current trace.
    ids: Vec<(Section, TraceId)>,
    is_in_trace: bool,
    /// Those of the current trace's OTLP spans.
    hashes: Vec<EntryHash>,
    /// The current span, put together with its context.
    item: Vec<u8>,
}

impl PartCopy<'_> {
    async fn push(&mut self, page: &OldPage, piece: Piece<'_>) -> Result<()> {
        let format = self.manifest.input;
        let item = match piece {
            Piece::EndOfTrace => return self.end_trace(page.section).await,
            Piece::Item(item) => item,
            Piece::Span(context, span) => {
                self.item.clear();
                write_item(format, context, span, |bytes| self.item.extend_from_slice(bytes));
                &self.item
            }
        };
        if !std::mem::replace(&mut self.is_in_trace, true) {
            let (id, _) = format.sort_key(item).with_context(|| damage(&page.name, "damaged"))?;
            self.part.select(page.section);
            self.part.set_trace_doubts(id, page.doubts(id));
            self.ids.push((page.section, id));
        }
        if self.has_records && format != Format::Lines {
            // A span that cannot be indexed here cannot be indexed when it is read again either.
            let index = RecordIndex::of(format, item, &self.rules, self.manifest.secret());
            self.hashes.extend(index.iter().flat_map(RecordIndex::span_hashes));
        }
        let is_full = match piece {
            Piece::Span(context, span) => self.part.push_span_in(context, span),
            _ => self.part.push_span(item),
        };
        self.flush_if(is_full).await
    }

    /// Writes the records that an assembler would have written.
    async fn end_trace(&mut self, section: Section) -> Result<()> {
        let is_in_trace = std::mem::take(&mut self.is_in_trace);
        let Some(&(_, id)) = self.ids.last().filter(|_| is_in_trace) else { return Ok(()) };
        self.part.end_trace();
        if !self.has_records {
            return Ok(());
        }
        let (key, mut hashes) = (id.key(self.manifest.secret()), std::mem::take(&mut self.hashes));
        if section == Section::Late || hashes.len() > Record::HASHES_MAX {
            let span = LateSpan::new(&self.plan, key);
            for hash in hashes.drain(..) {
                self.record(IndexKind::LateSpans, late_span_key(key, hash), &span).await?;
            }
        }
        let record = match section {
            // Retention may have deleted the trace, which must not be output again all the same.
            Section::Late => Record::given_up(id, self.plan.window),
            _ => Record::released(id, self.plan.window, &hashes),
        };
        self.record(IndexKind::Records, key, &record).await
    }

    async fn record(
        &mut self,
        kind: IndexKind,
        key: TraceKey,
        element: &impl Serialize,
    ) -> Result<()> {
        let mut encoded = Vec::new();
        IndexKind::encode(element, &mut encoded);
        let is_full = self.part.push_record(kind, key, &encoded);
        self.flush_if(is_full).await
    }

    async fn flush_if(&mut self, is_full: bool) -> Result<()> {
        if is_full {
            self.part.flush_pages().await?;
        }
        Ok(())
    }
}
