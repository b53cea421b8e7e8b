//! Indexes one page, without knowing anything of the pages beside it.
//!
//! A page may begin and end within a trace. Those two [`Fragment`]s are passed on undecoded, and whoever takes the pages'
//! results in order joins them.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use etg_core::{Plan, TraceNotes, Version};
use etg_span::otlp::{Facts, Item, Level, write_item};
use etg_span::{Format, Rules};
use etg_store::{Element, PageContexts, PageMap, Section, StoredPage};
use etg_trace::{Completeness, Decoder, Span, Trace};
use serde::{Deserialize, Serialize};

use super::chunk::{About, Chunk, ChunkBuilder};
use super::common::{Common, Context};
use super::gathered::{BareSpan, Gathered};
use super::keeping::Classifier;
use super::workload::Workload;
use crate::index::schema::signed;
use crate::index::storage::rows::{Kind, Marks, Pointer};

/// A trace with more pages is read by its checkpoint, and keeps no maps.
const MAPPED_PAGES_MAX: usize = 8;

/// What a page yields, in this order: at most one fragment, any number of stretches, and at most one more fragment.
pub enum Yield {
    Fragment(Box<Fragment>),
    Stretch(Box<Stretch>),
}

/// The rows of consecutive whole traces.
#[derive(Serialize, Deserialize)]
pub struct Stretch {
    pub chunk: Chunk,
    /// The [first span](Section::first_span) of their section.
    pub section_start: u64,
    pub spans: u64,
    pub pages: Vec<PageMap>,
    pub ends_part: bool,
}

/// Some consecutive spans of a trace.
pub struct Fragment {
    gathered: Gathered,
    remarks: Remarks,
    pages: Vec<(PageMap, Range<u64>)>,
    ends_trace: bool,
}

impl Fragment {
    fn new(
        page: &StoredPage,
        gathered: Gathered,
        map: PageMap,
        range: Range<u64>,
        ends_trace: bool,
    ) -> Box<Self> {
        let pages = Vec::from_iter((!range.is_empty()).then_some((map, range)));
        Box::new(Self { remarks: remarks(page, &gathered), gathered, pages, ends_trace })
    }
}

/// What a page says about one of its traces, and the page's shard.
type Remarks = (Marks, Option<Arc<TraceNotes>>, u32);

fn remarks(page: &StoredPage, gathered: &Gathered) -> Remarks {
    let Some(id) = gathered.id else { return Remarks::default() };
    // Only the spans can tell this for a part of version 10.
    let (is_noted, notes) = (page.plan().version >= Version::V11, page.notes(id));
    let is_open_ended = is_noted.then(|| notes.as_ref().is_some_and(|it| it.is_open_ended));
    let missing = notes.as_ref().map(|it| it.missing.clone()).unwrap_or_default();
    (Marks { doubts: page.doubts(id), is_open_ended, missing }, notes, page.shard())
}

fn read_span<'a>(
    decoder: &Decoder,
    (bytes, [resource, scope]): BareSpan<'a>,
    span: &mut Span<'a>,
) -> Option<()> {
    decoder.read_bare(
        bytes,
        &resource.service,
        resource.error_tags().chain(scope.error_tags()),
        span,
    )
}

/// One thread's means to make rows.
pub struct Indexer<'a> {
    common: &'a Common,
    decoder: Decoder,
    classifier: Classifier,
    builder: ChunkBuilder<'a>,
    /// The spans of the traces that `builder` has been given.
    spans: u64,
    /// The resources and the scopes of the current page, by their numbers.
    numbered: [Vec<Option<Arc<Context>>>; 2],
    no_context: Arc<Context>,
    /// The terms of the tags of the span that is being read.
    span_terms: Vec<u64>,
    /// For [`Self::stretch_of`]: the trace that goes on in the next page.
    unfinished: Option<Fragment>,
}

impl<'a> Indexer<'a> {
    pub fn new(common: &'a Common) -> Self {
        let (decoder, builder) =
            (Decoder::new(common.format, Rules::new(&[])), ChunkBuilder::new(common));
        let (classifier, spans, numbered, no_context, span_terms, unfinished) = Default::default();
        Self {
            common,
            decoder,
            classifier,
            builder,
            spans,
            numbered,
            no_context,
            span_terms,
            unfinished,
        }
    }

    fn follow(&mut self, plan: &Plan) {
        self.decoder.follow(plan);
        self.classifier.follow(plan);
    }

    /// Indexes `page` from a trace's start after so many `skipped` spans. That is `None` if it is not known to begin with a trace.
    pub fn index(
        &mut self,
        page: &StoredPage,
        skipped: Option<u64>,
        mut emit: impl FnMut(Yield) -> Result<()>,
    ) -> Result<()> {
        self.follow(page.plan());
        let (mut is_fragment, mut skipped) = (skipped.is_none(), skipped.unwrap_or(0));
        let (mut gathered, mut range) = (Gathered::new(self.common), 0..0);
        let map = page.walk(|element, bytes, contexts| {
            match element {
                Element::End => {}
                _ if skipped > 0 => skipped -= 1,
                _ => {
                    range = if range.is_empty() { bytes } else { range.start..bytes.end };
                    return self.gather(&mut gathered, page, element, contexts);
                }
            }
            let range = std::mem::take(&mut range);
            if std::mem::take(&mut is_fragment) {
                let gathered = std::mem::replace(&mut gathered, Gathered::new(self.common));
                return emit(Yield::Fragment(Fragment::new(
                    page,
                    gathered,
                    contexts.map(),
                    range,
                    true,
                )));
            }
            self.add(page.plan(), page.section, &gathered, remarks(page, &gathered), vec![range]);
            gathered.clear(self.common);
            if self.builder.is_full() {
                emit(Yield::Stretch(self.take(page.section, vec![contexts.map()], false).into()))?;
            }
            Ok(())
        })?;
        self.numbered.iter_mut().for_each(Vec::clear);
        if self.spans > 0 {
            emit(Yield::Stretch(
                self.take(page.section, vec![map.clone()], page.ends_part).into(),
            ))?;
        }
        if !range.is_empty() {
            emit(Yield::Fragment(Fragment::new(page, gathered, map, range, false)))?;
        }
        Ok(())
    }

    /// Takes what the pages of a part yield, in order, and joins the traces that lie across pages.
    pub fn stretch_of(&mut self, plan: &Plan, section: Section, next: Yield) -> Option<Stretch> {
        let fragment = match (next, self.unfinished.take()) {
            (Yield::Stretch(stretch), _) => return Some(*stretch),
            (Yield::Fragment(later), Some(earlier)) => self.join(plan, earlier, *later),
            (Yield::Fragment(first), None) => *first,
        };
        if fragment.ends_trace {
            return Some(self.index_joined(plan, section, fragment));
        }
        self.unfinished = Some(fragment);
        None
    }

    /// Joins two fragments of a trace in the window of `plan`.
    fn join(&mut self, plan: &Plan, mut earlier: Fragment, later: Fragment) -> Fragment {
        self.follow(plan);
        earlier.gathered.append(self.common, &self.decoder, &later.gathered);
        earlier.pages.extend(later.pages);
        earlier.pages.truncate(MAPPED_PAGES_MAX + 1);
        Fragment { ends_trace: later.ends_trace, ..earlier }
    }

    /// Indexes a fragment that is a whole trace.
    fn index_joined(&mut self, plan: &Plan, section: Section, whole: Fragment) -> Stretch {
        self.follow(plan);
        let is_mapped = whole.pages.len() <= MAPPED_PAGES_MAX;
        let (maps, ranges) = whole.pages.into_iter().filter(|_| is_mapped).unzip();
        self.add(plan, section, &whole.gathered, whole.remarks, ranges);
        self.take(section, maps, false)
    }

    fn take(&mut self, section: Section, pages: Vec<PageMap>, ends_part: bool) -> Stretch {
        Stretch {
            chunk: self.builder.take(),
            section_start: section.first_span(),
            spans: std::mem::take(&mut self.spans),
            pages,
            ends_part,
        }
    }

    fn gather(
        &mut self,
        gathered: &mut Gathered,
        page: &StoredPage,
        element: Element,
        contexts: &PageContexts,
    ) -> Result<()> {
        const LEVELS: [Level; 2] = [Level::Resource, Level::Scope];
        let Self { common, decoder, .. } = self;
        let of_item;
        let (span, contexts) = match element {
            Element::Span([_, numbers @ ..], span) => {
                for ((level, number), known) in
                    LEVELS.into_iter().zip(numbers).zip(&mut self.numbered)
                {
                    if known.get(number as usize).is_none_or(Option::is_none) {
                        let context =
                            common.context_for_page(decoder, level, &contexts.fields(number)?);
                        known.resize(known.len().max(number as usize + 1), None);
                        known[number as usize] = Some(context);
                    }
                }
                let known = |it: usize| self.numbered[it][numbers[it] as usize].as_ref();
                (span, [0, 1].map(|it| known(it).expect("it was just added")))
            }
            Element::Item(line) if common.format == Format::Lines => (line, [&self.no_context; 2]),
            Element::Item(item) => {
                let item = Item::parse(common.format, item, None).ok_or_else(|| page.damaged())?;
                of_item = LEVELS
                    .map(|level| common.context(decoder, level, item.context[level as usize]));
                (item.span, of_item.each_ref())
            }
            Element::End => unreachable!("it is no span"),
        };
        if gathered.id.is_none() {
            let id = match common.format {
                Format::Lines => common.format.sort_key(span).map(|it| it.0),
                format => Facts::of(format, span, None).map(|it| it.trace_id),
            };
            gathered.id = Some(id.ok_or_else(|| page.damaged())?);
        }
        gathered.push(common, decoder, span, contexts);
        Ok(())
    }

    fn add(
        &mut self,
        plan: &Plan,
        section: Section,
        gathered: &Gathered,
        (marks, notes, shard): Remarks,
        ranges: Vec<Range<u64>>,
    ) {
        let Some(id) = gathered.id else { return };
        let kind = match section {
            Section::Late | Section::SampledLate => Kind::Late,
            Section::Arriving => Kind::Arriving,
            Section::Resent | Section::SampledResent => unreachable!("only exporters read these"),
            Section::Traces | Section::Sampled => Kind::Trace,
        };
        if notes.as_ref().is_some_and(|it| it.has_only_new_spans) {
            return self.spans += gathered.span_count();
        }
        let mut workload = Workload::new(self.common, gathered);
        let (marks, unanswered_peers) = self.examine(plan, kind, gathered, marks, &mut workload);
        let (outlines, skimmed_errors) = self.outlines(section, gathered, &mut workload);
        let whole = |index| {
            let place = skimmed_errors.binary_search_by_key(&index, |it| it.0).ok()?;
            let mut span = Span::default();
            read_span(&self.decoder, skimmed_errors[place].1, &mut span).map(|()| span)
        };
        let spans_before = self.spans;
        self.spans += gathered.span_count();
        let Some(trace) = Trace::of_outlines(id, outlines, &whole) else { return };
        if kind != Kind::Late {
            gathered.contexts.iter().for_each(|it| self.builder.add_context_terms(it));
            gathered.further_terms.iter().for_each(|&it| self.builder.add_terms(&[it]));
        }
        let ranges = if gathered.left_out.0 == 0 { ranges } else { Vec::new() };
        let about = About {
            kind,
            window: plan.window,
            shard,
            output_millis: signed(plan.time.since(Default::default())),
            marks,
            keeping: self.classifier.keeping(section, notes.as_deref(), &trace),
            spans: gathered.span_count(),
            late_spans: 0,
            errors: trace.errors() as u64 + gathered.left_out.1,
            unanswered_peers,
            is_cut: gathered.left_out.0 > 0,
            pointer: Pointer {
                rows_before: 0,
                spans_before,
                ranges,
                weight_kib: gathered.weight() >> 10,
            },
        };
        self.builder.add_row(&trace, &whole, about);
    }

    /// Decodes as much of each span as its trace's row needs, and gives the terms of their tags to the builder. It also
    /// returns the error spans that were only skimmed, by their indexes.
    fn outlines<'b>(
        &mut self,
        section: Section,
        gathered: &'b Gathered,
        workload: &mut Workload,
    ) -> (Vec<Span<'b>>, Vec<(usize, BareSpan<'b>)>) {
        let (terms, Self { decoder, builder, span_terms, .. }) = (self.common.terms, self);
        // The profile of a slow trace names the peers of its calls.
        let is_kept_whole = |it: &Span| section == Section::Sampled && it.role() == "client";
        let (mut span, mut skimmed_errors) = (Span::default(), Vec::new());
        let mut outlines = Vec::with_capacity(gathered.spans().len());
        for bare @ (bytes, [resource, _]) in gathered.spans() {
            span_terms.clear();
            match decoder.skim(bytes, |key, value| span_terms.push(terms.of_tag(key, value))) {
                Some(outline) if !is_kept_whole(&outline) => {
                    if outline.is_error {
                        workload.add_span(bytes);
                        skimmed_errors.push((outlines.len(), bare));
                    }
                    outlines.push(Span { service: resource.service.as_str().into(), ..outline })
                }
                _ => {
                    workload.add_span(bytes);
                    let Some(()) = read_span(decoder, bare, &mut span) else { continue };
                    span_terms.clear();
                    span_terms.extend(terms.of_tags(&span));
                    outlines.push(match is_kept_whole(&span) {
                        true => std::mem::take(&mut span),
                        false => span.take_outline(),
                    });
                }
            }
            // A late record is found through its trace, once it is merged.
            if !section.is_late() {
                builder.add_terms(span_terms);
            }
        }
        if !workload.is_light() {
            *span_terms = Vec::new();
        }
        (outlines, skimmed_errors)
    }

    /// Completes the `marks`, and finds the peers for which a trace has waited in vain. The words for an open end are
    /// found when the trace is asked for. Here its spans are read only if the store cannot tell, which is rare.
    fn examine(
        &self,
        plan: &Plan,
        kind: Kind,
        gathered: &Gathered,
        marks: Marks,
        workload: &mut Workload,
    ) -> (Marks, Vec<String>) {
        let (Marks { doubts, is_open_ended, .. }, format) = (marks.clone(), self.common.format);
        let Some((_, hold)) = plan.settings.reach_and_hold().filter(|_| kind != Kind::Arriving)
        else {
            return (Marks { is_open_ended: None, ..marks }, Vec::new());
        };
        let is_end_inferred = is_open_ended.is_none() && kind != Kind::Late;
        let mut known = Completeness { doubts, is_end_inferred, ..<_>::default() };
        if known.may_have_open_ends() {
            known.missing.clone_from(&marks.missing);
        }
        let item = |(span, [resource, scope]): (_, [&Arc<Context>; 2])| {
            workload.add_span(span);
            let mut item = Vec::new();
            write_item(format, [&[], &resource.abridged, &scope.abridged], span, |it| {
                item.extend_from_slice(it)
            });
            item
        };
        let items = Vec::from_iter(gathered.spans().take_while(|_| known.needs_spans()).map(item));
        let found =
            known.with_open_ends(format, items.iter().map(|it| &it[..]), &hold.silent_peers);
        let peers = found.unanswered_peers().into_iter().map(Into::into).collect();
        (Marks { is_open_ended: is_open_ended.or(found.is_open_ended), ..marks }, peers)
    }
}
