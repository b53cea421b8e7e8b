//! Records all that an exporter with `--early` goes by.

use etg_span::otlp::write_item;
use etg_span::{Format, TraceId};
use etg_store::{Element, Next, Output, Repeat, Sections, Store, StoreError, StoredPage};

use crate::record::{Offer, OfferedSpan};
use crate::scenario::Scenario;
use crate::world::to_lines;

/// Every trace, late record and snapshot in `store`, in order, with `None` before each part that was given up.
/// It is empty unless some exporter of the `scenario` has `--early`, or traces may be kept on request.
pub async fn offers(scenario: &Scenario, store: &Store) -> Vec<Option<Offer>> {
    if scenario.layout.exports_early_from.is_none() && !scenario.layout.may_keep() {
        return Vec::new();
    }
    let format = scenario.world.format;
    let mut output = Output::new(store.clone()).with_sections(Sections::OutputWithArriving);
    let (mut offers, mut current) = (Vec::new(), None);
    while let Ok(Next::Page(mut part)) = output.next_part().await {
        offers.extend(part.is_placeholder().then_some(None));
        while let Some(page) = part.next_page().expect("the part was verified") {
            read(&page, format, (&mut offers, &mut current)).expect("the part was verified");
        }
    }
    offers
}

/// Adds the outputs that end in `page` to `offers`. The `current` one may go on in the next page.
fn read(
    page: &StoredPage,
    format: Format,
    (offers, current): (&mut Vec<Option<Offer>>, &mut Option<Offer>),
) -> Result<(), StoreError> {
    let mut number = 0;
    let walked = page.walk(|element, _, contexts| {
        let (mut item, mut framed) = (Vec::new(), Vec::new());
        match element {
            Element::End => {
                offers.push(current.take());
                return Ok(());
            }
            Element::Item(whole) => item.extend(whole),
            Element::Span(numbers, span) => {
                let [request, resource, scope] = numbers.map(|it| contexts.fields(it));
                write_item(format, [&request?, &resource?, &scope?], span, |it| item.extend(it));
            }
        }
        format.frame(&item, |it| framed.extend(it));
        let line = to_lines(format, &framed);
        let id = line.split(|&it| it == b'|').next().and_then(TraceId::parse);
        let id = id.ok_or_else(|| page.damaged())?;
        let offer = current.get_or_insert_with(|| Offer {
            id,
            window: page.plan().window,
            section: page.section,
            notes: page.notes(id).unwrap_or_default(),
            is_marked: !page.doubts(id).is_empty(),
            spans: Vec::new(),
        });
        offer.spans.push(OfferedSpan {
            hash: xxhash_rust::xxh3::xxh3_64(&line),
            was_sampled: page.is_repeated(number, Repeat::OfSampledTrace),
            was_in_a_piece: page.is_repeated(number, Repeat::OfEarlyPiece),
        });
        number += 1;
        Ok(())
    });
    walked.map(drop)
}
