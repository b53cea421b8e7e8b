//! Finds the traces of a part that meet a condition, with a thread for each page.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use etg_core::TraceNotes;
use etg_otlp::Encoder;
use etg_policy::{Scanner, SpanCondition};
use etg_span::{Format, TraceId};
use etg_store::{Element, OpenPart, PageContexts, Section, StoreError, StoredPage};
use etg_synopsis::SpanScanner;
use futures::{StreamExt, TryStreamExt, stream};

use crate::trace::trace_id;

const PAGES_AT_ONCE: usize = 4;
/// Beyond so many combinations of a resource and a scope in one page, those that were read are forgotten.
const CONTEXTS_MAX: usize = 4_096;

/// A trace or a late record.
pub struct Output {
    pub id: TraceId,
    pub section: Section,
    pub notes: Arc<TraceNotes>,
    /// Whether one of its spans meets the condition. That is not looked at for a late record.
    pub is_met: bool,
}

/// The outputs of `part` that meet the `condition`, or may follow an earlier output that has. Without one, all meet it.
pub async fn read(
    part: &mut OpenPart,
    format: Format,
    condition: Option<&Arc<SpanCondition>>,
) -> Result<Vec<Output>, StoreError> {
    let mut outputs = Vec::<Output>::new();
    part.rewind();
    let pages = stream::iter(std::iter::from_fn(|| part.next_page().transpose()));
    let read = pages.map(async |page| {
        let (page, condition) = (page?, condition.cloned());
        let reading =
            tokio::task::spawn_blocking(move || read_page(&page, format, condition.as_deref()));
        reading.await.expect("a panic ends the process")
    });
    let mut read = read.buffered(PAGES_AT_ONCE);
    while let Some(of_page) = read.try_next().await? {
        for output in of_page {
            // A trace may go on in the next page.
            match outputs.last_mut().filter(|it| (it.id, it.section) == (output.id, output.section))
            {
                Some(last) => last.is_met |= output.is_met,
                None => outputs.push(output),
            }
        }
    }
    drop(read);
    part.rewind();
    Ok(outputs)
}

fn read_page(
    page: &StoredPage,
    format: Format,
    condition: Option<&SpanCondition>,
) -> Result<Vec<Output>, StoreError> {
    let encoder = Encoder::new(format, page.plan().rules_as_planned());
    let mut matcher =
        condition.map(|condition| Matcher { format, condition, encoder, scanners: HashMap::new() });
    let (mut outputs, mut is_within_a_trace) = (Vec::<Output>::new(), false);
    let no_notes = Arc::<TraceNotes>::default();
    page.walk(|element, _, contexts| {
        if matches!(element, Element::End) {
            is_within_a_trace = false;
            return Ok(());
        }
        if !std::mem::replace(&mut is_within_a_trace, true) {
            let id = trace_id(format, element).ok_or_else(|| page.damaged())?;
            let notes = page.notes(id).unwrap_or_else(|| no_notes.clone());
            let section = page.section.for_exporters(&notes);
            outputs.push(Output { id, section, notes, is_met: matcher.is_none() });
        }
        let output = outputs.last_mut().expect("a trace has begun");
        if let Some(matcher) = matcher.as_mut().filter(|_| !output.is_met) {
            output.is_met = !output.section.is_late() && matcher.meets(element, contexts)?;
        }
        Ok::<_, StoreError>(())
    })?;
    outputs.retain(|it| it.is_met || it.section.is_late() || it.notes.supersedes);
    Ok(outputs)
}

/// Tests the spans of one page.
struct Matcher<'a> {
    format: Format,
    condition: &'a SpanCondition,
    encoder: Encoder,
    /// By the numbers of their contexts in the page.
    scanners: HashMap<[u32; 3], SpanScanner<'a>>,
}

impl Matcher<'_> {
    fn meets(&mut self, element: Element, contexts: &PageContexts) -> Result<bool, StoreError> {
        let (condition, policies) = (self.condition, self.condition.policies());
        let (numbers, span) = match element {
            Element::End => return Ok(false),
            Element::Span(numbers, span) => (numbers, span),
            // A line is tested in the form in which it is sent as OTLP.
            Element::Item(item) => {
                let (request, mut is_met) = (self.encoder.protobuf([item]), false);
                Scanner::new(policies)
                    .request(&request, |_, it, _| is_met |= condition.is_met(&it));
                return Ok(is_met);
            }
        };
        if self.scanners.len() > CONTEXTS_MAX {
            self.scanners.clear();
        }
        let scanner = match self.scanners.entry(numbers) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let mut scanner = SpanScanner::new(policies, self.format);
                if policies.reads_context() {
                    let [request, resource, scope] = numbers.map(|it| contexts.fields(it));
                    scanner.enter([&request?, &resource?, &scope?]);
                }
                place.insert(scanner)
            }
        };
        Ok(scanner.span(span).is_some_and(|(_, evidence)| condition.is_met(&evidence)))
    }
}
