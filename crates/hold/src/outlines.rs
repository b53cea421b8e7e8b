//! What is kept of a trace's spans until it is examined.

use std::collections::BTreeSet;

use etg_core::Verdicts;
use serde::{Deserialize, Serialize};

use crate::clues::Clue;
use crate::outline::{Outline, Service};
use crate::span::{SpanFacts, SpanId};

/// The outlines of a trace's spans in any order, and the links among them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outlines {
    pub(crate) spans: Vec<Outline>,
    /// Each span to which a consumer within the trace links, with the [group](crate::outline::Entry::group) of that consumer.
    pub(crate) linking_groups: BTreeSet<(SpanId, u32)>,
}

impl Outlines {
    /// Takes in a `span` of this `service`, with the `silent_peers` as for [`SpanFacts::outline`] and the time of [`Outline::arrived_at`].
    #[inline]
    pub fn add(
        &mut self,
        span: &SpanFacts,
        (service, silent_peers): (Service, &[String]),
        arrival_millis: Option<u64>,
    ) {
        self.spans.push(span.outline(service, silent_peers).arrived_at(arrival_millis));
        for &linked in &span.linked_in_trace {
            self.linking_groups.insert((linked, span.group(service)));
        }
    }

    /// As [`Self::add`], for a trace that is to be judged by these `verdicts`, of which some may be from an earlier version.
    #[inline]
    pub fn add_inheriting(
        &mut self,
        span: &SpanFacts,
        sender: (Service, &[String]),
        arrival_millis: Option<u64>,
        verdicts: &Verdicts,
    ) {
        self.add(span, sender, arrival_millis);
        let outline = self.spans.last_mut().expect("it was just added");
        *outline = outline.inheriting(span, verdicts);
    }

    /// How many spans and links it has.
    pub fn entries(&self) -> usize {
        self.spans.len() + self.linking_groups.len()
    }

    /// Takes all of them out, for a [`Reckoning`](crate::Reckoning).
    pub fn take_clues(&mut self) -> impl Iterator<Item = Clue> {
        let links = std::mem::take(&mut self.linking_groups).into_iter().map(Clue::of_link);
        self.spans.drain(..).flat_map(Outline::clues).chain(links)
    }
}

impl From<Vec<Outline>> for Outlines {
    fn from(spans: Vec<Outline>) -> Self {
        Self { spans, linking_groups: BTreeSet::new() }
    }
}
