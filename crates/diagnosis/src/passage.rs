//! Tells whether another failure has ended its request before that could reach a given span.
//!
//! Such a failure selects the requests that are left. If version 2.1 throws before it calls a peer that is down, then all
//! failed calls to that peer come from version 2.0, which is not to blame. See [`Difference::is_left_by`](crate::Difference::is_left_by).

use std::collections::BTreeSet;

use etg_trace::Trace;

use crate::Site;
use crate::cause::Cause;

/// Only so many spans of a trace are compared.
const SPANS_MAX: usize = 256;

/// The way of a request up to one of its spans.
#[derive(Clone, Debug)]
pub struct Passage {
    site: Site,
    /// Where the request entered the service of that site.
    entry: Option<Site>,
    /// The sites that had succeeded before the span ended.
    passed: BTreeSet<Site>,
    /// Whether the span is a call that would have failed whatever it had asked for.
    has_failed_at_peer: bool,
}

fn entry_of(trace: &Trace, service: &str) -> Option<Site> {
    let entry = trace.call_order().iter().find(|it| trace.spans()[it.span].service == service)?;
    Some(Site::at(trace, entry.span))
}

impl Passage {
    /// The way to the span of `trace` that has this index.
    pub fn to(trace: &Trace, index: usize) -> Self {
        let span = &trace.spans()[index];
        let earlier = trace.spans().iter().enumerate().take(SPANS_MAX);
        let passed = earlier.filter(|(_, it)| !it.is_error && it.end_nanos() < span.end_nanos());
        Self {
            site: Site::at(trace, index),
            entry: entry_of(trace, &span.service),
            passed: passed.map(|(index, _)| Site::at(trace, index)).collect(),
            has_failed_at_peer: span.is_error && Cause::of(span).is_of_peer,
        }
    }

    /// The site to which it leads.
    pub fn site(&self) -> &Site {
        &self.site
    }

    /// Whether `failed` is a request of the same kind whose failure came first.
    pub fn is_cut_short_in(&self, failed: &Trace) -> bool {
        let mut sites = (0..failed.spans().len().min(SPANS_MAX)).map(|it| Site::at(failed, it));
        if entry_of(failed, self.site.service()) != self.entry {
            false
        } else if self.passed.contains(&Site::of(failed)) {
            true
        } else if sites.any(|it| it == self.site) {
            false
        } else {
            // Neither has passed the other's site, so only the kinds of failure tell. A peer that is down selects nothing.
            self.has_failed_at_peer || !Cause::of(failed.origin()).is_of_peer
        }
    }
}
