//! The spans of the trace that is being read, as far as they are indexed.

use std::ops::Range;
use std::sync::Arc;

use etg_otlp::{BinaryText, weighted_span_bytes};
use etg_span::TraceId;
use etg_trace::{Decoder, Span};
use foldhash::HashSet;

use super::common::{Common, Context};
use crate::index::allowance::{Allowance, Size, weight};

/// No span weighs more than so many times its length.
pub const DENSITY_MAX: usize = 24;
/// A context is listed again unless it is among so many of the last.
const RECENT_CONTEXTS: usize = 32;
/// About the memory that a term of a span which was left out takes, here and then in the chunk.
const TERM_BYTES: usize = 64;

/// A span, with its resource and its scope.
pub type BareSpan<'a> = (&'a [u8], [&'a Arc<Context>; 2]);

pub struct Gathered {
    pub id: Option<TraceId>,
    bytes: Vec<u8>,
    /// Where each span is in `bytes`, and where its resource and its scope are in `contexts`.
    spans: Vec<(Range<usize>, [usize; 2])>,
    pub contexts: Vec<Arc<Context>>,
    allowance: Allowance,
    binary_text: BinaryText,
    /// Weighing a span costs more than indexing it. So lengths stand in for weights, while the trace is so short that
    /// it cannot reach its allowance.
    is_weighed: bool,
    /// The spans that were left out, and the errors among those.
    pub left_out: (u64, u64),
    /// The search terms of those spans, as far as they fit into as much memory again.
    pub further_terms: HashSet<u64>,
}

impl Gathered {
    pub fn new(common: &Common) -> Self {
        let (id, bytes, spans, contexts, is_weighed, left_out, further_terms) = Default::default();
        let allowance = Allowance::new(common.limits.trace_bytes);
        let binary_text = BinaryText::within(common.limits.trace_bytes);
        Self {
            id,
            bytes,
            spans,
            contexts,
            allowance,
            binary_text,
            is_weighed,
            left_out,
            further_terms,
        }
    }

    /// Makes it ready for the next trace.
    pub fn clear(&mut self, common: &Common) {
        if self.is_weighed {
            *self = Self::new(common);
        }
        (self.id, self.allowance.weight, self.left_out) = Default::default();
        self.bytes.clear();
        self.spans.clear();
        self.contexts.clear();
        self.further_terms.clear();
    }

    /// Including those that were left out.
    pub fn span_count(&self) -> u64 {
        self.spans.len() as u64 + self.left_out.0
    }

    pub fn weight(&self) -> usize {
        self.allowance.weight
    }

    /// The length of the spans, without their resources and scopes.
    pub fn span_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn spans(&self) -> impl ExactSizeIterator<Item = BareSpan<'_>> {
        let spans = self.spans.iter();
        spans.map(|(range, places)| {
            (&self.bytes[range.clone()], places.map(|it| &self.contexts[it]))
        })
    }

    pub fn push(
        &mut self,
        common: &Common,
        decoder: &Decoder,
        span: &[u8],
        contexts: [&Arc<Context>; 2],
    ) {
        let light_bytes = common.limits.trace_bytes / DENSITY_MAX;
        let is_near_limit = self.weight() + weight(span.len(), 1) > self.allowance.weight_max / 2;
        if !self.is_weighed && (self.bytes.len() + span.len() > light_bytes / 2 || is_near_limit) {
            let more =
                |(span, _): (&[u8], _)| weighted_span_bytes(common.format, span) - span.len();
            self.allowance.weight += self.spans().map(more).sum::<usize>();
            self.is_weighed = true;
        }
        let bytes = span.len();
        let weighted_bytes =
            if self.is_weighed { weighted_span_bytes(common.format, span) } else { bytes };
        let size = Size { bytes, weighted_bytes }.and(contexts[0].size).and(contexts[1].size);
        if self.allowance.admits(size, || decoder.is_bare_error(span)) {
            let places = contexts.map(|it| self.place_of(it));
            let span = if self.is_weighed {
                self.binary_text.span(common.format, span)
            } else {
                span.into()
            };
            self.spans.push((self.bytes.len()..self.bytes.len() + span.len(), places));
            self.bytes.extend_from_slice(&span);
        } else {
            self.left_out.0 += 1;
            self.left_out.1 += u64::from(decoder.is_bare_error(span));
            if !size.is_too_dense(common.limits.trace_bytes) {
                self.add_terms_of(common, decoder, (span, weighted_bytes), contexts);
            }
        }
    }

    fn add_terms_of(
        &mut self,
        common: &Common,
        decoder: &Decoder,
        (bytes, weighted_bytes): (&[u8], usize),
        [resource, scope]: [&Arc<Context>; 2],
    ) {
        if self.room_for_terms(common) == 0 {
            return;
        }
        let _turn = common.turn_for(weighted_bytes);
        let bytes = self.binary_text.span(common.format, bytes);
        let (mut span, mut terms) = (Span::default(), Vec::new());
        if decoder.read_bare(&bytes, &resource.service, std::iter::empty(), &mut span).is_some() {
            terms.extend(common.terms.of_names(&span).chain(common.terms.of_tags(&span)));
        }
        let of_contexts = [resource, scope].into_iter().flat_map(|it| &it.terms).copied();
        let room = self.room_for_terms(common);
        self.further_terms.extend(terms.into_iter().chain(of_contexts).take(room));
    }

    fn room_for_terms(&self, common: &Common) -> usize {
        (common.limits.trace_bytes / TERM_BYTES).saturating_sub(self.further_terms.len())
    }

    /// Adds the spans that the same trace has in the next page.
    pub fn append(&mut self, common: &Common, decoder: &Decoder, later: &Self) {
        later.spans().for_each(|(span, contexts)| self.push(common, decoder, span, contexts));
        self.left_out = (self.left_out.0 + later.left_out.0, self.left_out.1 + later.left_out.1);
        let room = self.room_for_terms(common);
        self.further_terms.extend(later.further_terms.iter().take(room));
    }

    fn place_of(&mut self, context: &Arc<Context>) -> usize {
        let mut recent = self.contexts.iter().enumerate().rev().take(RECENT_CONTEXTS);
        recent.find(|it| Arc::ptr_eq(it.1, context)).map(|it| it.0).unwrap_or_else(|| {
            self.contexts.push(context.clone());
            self.contexts.len() - 1
        })
    }
}
