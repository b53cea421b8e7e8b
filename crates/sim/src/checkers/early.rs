//! One checker for each promise about `etg export otlp --early`.
//!
//! They play exporters on what the store offers, by the product's own [`SentEarly`], and compare what a backend gets with and
//! without that flag. An exporter that is killed goes on from its checkpoint, and so only repeats some of the same offers.

use std::collections::BTreeMap;

use etg_core::{Export, SentEarly, WindowId};
use etg_span::TraceId;
use etg_store::Section;

use super::violation::{Violation, ensure, judge};
use crate::record::{Offer, OfferedSpan, Record};
use crate::scenario::Scenario;

/// How often a backend has got each span.
type Backend = BTreeMap<(TraceId, u64), u32>;

pub fn check(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    let run = Run { scenario, offers: &record.offers };
    judge(
        &[
            ("no_span_is_missing_for_being_sent_early", no_span_is_missing),
            ("a_span_is_sent_early_or_later_but_not_both", no_span_is_sent_twice),
            ("a_mark_reaches_the_backend", a_mark_reaches_the_backend),
            ("each_early_piece_has_a_new_span", each_piece_has_a_new_span),
        ],
        &run,
    )
}

struct Run<'a> {
    scenario: &'a Scenario,
    offers: &'a [Option<Offer>],
}

impl Run<'_> {
    /// What an exporter sends of each offer from the window `start` on. It has `--early` in the windows for which `is_early` says so.
    fn export(
        &self,
        start: WindowId,
        is_early: impl Fn(WindowId) -> bool,
    ) -> Vec<(&Offer, Vec<u64>)> {
        let (mut early, mut sent, mut has_missed) = (SentEarly::default(), Vec::new(), false);
        early = early.switched(is_early(start), start);
        for offer in self.offers {
            has_missed |= offer.is_none();
            let Some(offer @ Offer { window, notes, .. }) = offer else { continue };
            if std::mem::take(&mut has_missed) {
                early.miss_before(window.next());
            }
            if *window < start || !matches!(notes.export, Export::Sent(_)) {
                continue;
            }
            early = early.switched(is_early(*window), window.next());
            let is_sent = |span: &&OfferedSpan| {
                !(span.was_sampled && notes.exported_in >= Some(start)
                    || span.was_in_a_piece && early.has_had_pieces(notes, *window))
            };
            if offer.section != Section::Arriving || early.sends(notes, *window) {
                sent.push((offer, offer.spans.iter().filter(is_sent).map(|it| it.hash).collect()));
            }
        }
        sent
    }

    fn backend(&self, start: WindowId, is_early: impl Fn(WindowId) -> bool) -> Backend {
        let mut backend = Backend::new();
        for (offer, spans) in self.export(start, is_early) {
            spans.into_iter().for_each(|it| *backend.entry((offer.id, it)).or_default() += 1);
        }
        backend
    }

    fn describe(&self, id: TraceId) -> String {
        format!("{:#?}", Vec::from_iter(self.offers.iter().flatten().filter(|it| it.id == id)))
    }
}

/// This holds whatever fails, wherever an exporter starts, and whenever it is given the flag or loses it.
fn no_span_is_missing(run: &Run) -> Result<(), String> {
    let pieces = run.offers.iter().flatten().filter(|it| it.notes.is_early_piece);
    let after = Vec::from_iter(pieces.map(|it| it.window.next()));
    for &window in after.iter().step_by(after.len() / 8 + 1).chain([&WindowId(0)]) {
        let flags: [(WindowId, &dyn Fn(WindowId) -> bool); 4] = [
            (window, &|_| true),
            (WindowId(0), &|it| it >= window),
            (WindowId(0), &|it| it < window),
            (WindowId(0), &|it| it.0 / window.0.max(1) != 1),
        ];
        for (way, (start, is_early)) in flags.into_iter().enumerate() {
            let (plain, early) = (run.backend(start, |_| false), run.backend(start, is_early));
            if let Some((id, span)) = plain.keys().find(|it| !early.contains_key(it)) {
                return Err(format!("{span} in way {way} at {window}: {}", run.describe(*id)));
            }
        }
    }
    Ok(())
}

/// The backend gets the same as without the flag, but for one span of a marked trace of which no other was left.
fn no_span_is_sent_twice(run: &Run) -> Result<(), String> {
    if run.scenario.loses_records() {
        return Ok(());
    }
    let (plain, mut early) =
        (run.backend(WindowId(0), |_| false), run.backend(WindowId(0), |_| true));
    for (offer, spans) in run.export(WindowId(0), |_| true) {
        if let (true, Some(_), &[only]) = (offer.is_marked, offer.notes.first_piece_in, &spans[..])
        {
            let count = early.get_mut(&(offer.id, only)).expect("it was sent");
            *count -= u32::from(*count > plain[&(offer.id, only)]);
        }
    }
    early.iter().try_for_each(|(key @ (id, span), count)| {
        ensure(plain.get(key) == Some(count), || format!("{span}: {}", run.describe(*id)))
    })
}

fn a_mark_reaches_the_backend(run: &Run) -> Result<(), String> {
    run.export(WindowId(0), |_| true).into_iter().try_for_each(|(offer, spans)| {
        let needs_a_span = offer.is_marked && offer.notes.first_piece_in.is_some();
        ensure(!needs_a_span || !spans.is_empty(), || run.describe(offer.id))
    })
}

fn each_piece_has_a_new_span(run: &Run) -> Result<(), String> {
    run.offers.iter().flatten().filter(|it| it.notes.is_early_piece).try_for_each(|piece| {
        ensure(piece.spans.iter().any(|it| !it.was_in_a_piece), || run.describe(piece.id))
    })
}
