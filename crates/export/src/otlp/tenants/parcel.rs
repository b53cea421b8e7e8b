//! The traces that one batch has for one tenant, and their delivery.

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use etg_core::Tenant;

use crate::ExportError;
use crate::contexts::SharedSize;
use crate::otlp::backlog::Stretch;
use crate::otlp::delivery::{Delivery, Origin, Tally};
use crate::otlp::request::Request;
use crate::reading::Sizes;
use crate::trace::ExportedTrace;

/// It has copies of its traces, so a request that hangs keeps no other tenant's in memory.
pub struct Parcel {
    /// At least one. They are consecutive among the traces of their tenant.
    pub traces: Vec<ExportedTrace>,
    /// About the size of its request.
    pub bytes: usize,
    /// That request, if it was encoded ahead.
    body: Option<Bytes>,
    /// Whether an earlier piece of its first trace was in the batch before.
    pub continues_a_trace: bool,
    pub made_at: Instant,
}

/// What has become of a parcel.
pub struct Delivered {
    pub tally: Tally,
    /// The places of the spans that were not accepted.
    pub leftover: Vec<Stretch>,
    /// Whether each of those has failed by itself, and promptly. Otherwise the tenant may be to blame.
    pub is_about_spans: bool,
}

/// Copies `traces`, for each tenant.
pub fn by_tenant<'a>(
    traces: impl IntoIterator<Item = &'a ExportedTrace>,
) -> BTreeMap<Tenant, Vec<ExportedTrace>> {
    let mut tenants = BTreeMap::<_, Vec<_>>::new();
    for trace in traces {
        let copy = trace.copy(trace.start..trace.end());
        tenants.entry(trace.notes.tenant.clone()).or_default().extend(copy);
    }
    tenants.retain(|_, traces| !traces.is_empty());
    tenants
}

impl Parcel {
    /// It is encoded at once, unless it is far over `bytes_max`.
    pub fn new(traces: Vec<ExportedTrace>, bytes_max: usize) -> Self {
        let mut contexts = SharedSize::default();
        let bytes = traces.iter().map(|it| contexts.add(it)).sum();
        let request = Request::of(&traces, 0).expect("a parcel has a trace");
        let body = (bytes < 2 * bytes_max).then(|| request.encode().into());
        Self { traces, bytes, body, continues_a_trace: false, made_at: Instant::now() }
    }

    #[cfg(test)]
    pub fn empty() -> Self {
        Self {
            traces: Vec::new(),
            bytes: 0,
            body: None,
            continues_a_trace: false,
            made_at: Instant::now(),
        }
    }

    /// Cuts one tenant's consecutive `traces` into parcels that are no larger than a batch may be.
    pub fn cut(traces: Vec<ExportedTrace>, sizes: Sizes) -> Vec<Self> {
        let (mut traces, mut parcels) = (traces.into_iter().peekable(), Vec::new());
        while traces.peek().is_some() {
            let (mut own, mut bytes, mut contexts) = (Vec::new(), 0, SharedSize::default());
            while let Some(trace) = traces.next_if(|_| own.is_empty() || bytes < sizes.batch_bytes)
            {
                bytes += sizes.added_by(&trace, &mut contexts);
                own.push(trace);
            }
            parcels.push(Self::new(own, sizes.piece_bytes));
        }
        parcels
    }

    pub fn tenant(&self) -> &Tenant {
        &self.traces[0].notes.tenant
    }

    /// Its place, if its tenant has had so many `spans_before` it.
    pub fn stretch(&self, spans_before: u64) -> Stretch {
        Request::of(&self.traces, spans_before).expect("a parcel has a trace").stretch()
    }

    /// Sends it, and looks for the traces to blame if that fails. It has this place, or `stretch`.
    pub async fn deliver(
        mut self,
        stretch: Stretch,
        delivery: &mut Delivery,
    ) -> Result<Delivered, ExportError> {
        let Stretch { terms, failures, spans_before, .. } = stretch;
        let origin = if failures == 0 { Origin::New } else { Origin::SetAside(failures) };
        let body = self.body.take();
        let request = || Request::of(&self.traces, spans_before).expect("a parcel has a trace");
        let (tally, left) = delivery.deliver_encoded((request(), body), origin).await?;
        let is_about_spans = left.untried.is_empty() && !tally.has_stalled;
        let failed = request().stretches_of(left.failed()).into_iter();
        let untried = request().stretches_of(&left.untried).into_iter();
        let leftover = (failed.map(|it| it.postponed(failures)))
            .chain(untried.map(|it| Stretch { failures, ..it }))
            .map(|it| Stretch { terms, ..it });
        Ok(Delivered { tally, leftover: leftover.collect(), is_about_spans })
    }
}
