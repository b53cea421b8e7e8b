//! One pass over the output, for the stretches that are [read again](super::rereading).

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{Tenant, WindowId};
use etg_store::StoreError;
use futures::{StreamExt, stream};

use crate::otlp::backlog::Stretch;
use crate::otlp::request::Request;
use crate::otlp::set_aside::{self, Queue};
use crate::position::Position;
use crate::reading::{Reread, Rereader, Sizes, Source};
use crate::trace::ExportedTrace;

const WRITES_AT_ONCE: usize = 16;

/// A stretch that is being read again.
pub struct Claim {
    /// It has none if it is from the common backlog.
    pub tenant: Option<Tenant>,
    pub stretch: Stretch,
    /// Its traces so far.
    pub traces: Vec<ExportedTrace>,
    /// What is still to be read, or else how many of its spans were not found.
    pub rest: Result<Stretch, u64>,
    pub has_gaps: bool,
    /// It could not be set aside.
    pub is_uncopied: bool,
    /// The windows of which early pieces may be gone.
    pub lost_pieces: Option<(WindowId, WindowId)>,
}

impl Claim {
    pub fn new(tenant: Option<Tenant>, stretch: Stretch) -> Self {
        let (traces, has_gaps, is_uncopied, lost_pieces) = Default::default();
        Self { tenant, stretch, traces, rest: Ok(stretch), has_gaps, is_uncopied, lost_pieces }
    }
}

/// Whether a reading of `first` can serve `other` too, without opening a further part. Opening is most of its cost.
pub fn is_near(first: &Stretch, other: &Stretch) -> bool {
    let (start, end) = (other.start, first.end);
    start >= first.start && (start.window, start.shard) <= (end.window, end.shard)
}

/// One pass over a range of the output.
pub struct Reading {
    pub number: u64,
    pub is_copying: bool,
    pub claims: Vec<Claim>,
}

impl Reading {
    /// Reads one batch from the first place that is claimed, and returns how many bytes of that it has kept.
    pub async fn advance(
        &mut self,
        rereader: &Rereader,
        (source, position, sizes): (&Source, Position, Sizes),
    ) -> Result<Option<usize>, StoreError> {
        let rests = || self.claims.iter().filter_map(|it| it.rest.ok());
        let Some(first) = rests().min_by_key(|it| it.start) else { return Ok(None) };
        let selection = first.terms.selection;
        let alike = rests().filter(|it| is_near(&first, it) && it.terms.selection == selection);
        let end = alike.map(|it| it.end).fold(first.end, Ord::max);
        let source = source.as_selected_by(selection);
        let Reread { traces, goes_on_at, may_lack_pieces, has_gaps } =
            rereader.read(&source, (first.start..end, position), sizes).await?;
        let reached = goes_on_at.unwrap_or(end);
        let mut of_tenants = BTreeMap::<_, Vec<_>>::new();
        traces.iter().for_each(|it| of_tenants.entry(&it.notes.tenant).or_default().push(it));
        let (all, mut bytes) = (Vec::from_iter(&traces), 0);
        for claim in &mut self.claims {
            let is_reached = |it: &Stretch| it.start < reached && it.terms.selection == selection;
            let Some(rest) = claim.rest.ok().filter(is_reached) else { continue };
            let own = claim.tenant.as_ref().map_or(Some(&all), |it| of_tenants.get(it));
            let own = own.into_iter().flatten().filter_map(|it| it.copy(rest.start..rest.end));
            let own = Vec::from_iter(own);
            bytes += own.iter().map(|it| it.content.whole_bytes()).sum::<usize>();
            claim.rest =
                rest.after(own.iter().map(|it| it.content.len() as u64).sum(), Some(reached));
            claim.traces.extend(own);
            claim.has_gaps |= has_gaps;
            if may_lack_pieces && !rest.terms.is_unpinned {
                claim.lost_pieces = Some((claim.stretch.start.window, reached.window));
            }
        }
        Ok(Some(bytes))
    }

    /// Sets what it has read aside. A claim for which that fails is as it was before, but is unpinned if it would fail again and
    /// its tenant is `shut_out`. A bucket may just be unavailable, whereas a disk is full.
    pub async fn copy(&mut self, queue: &Queue, is_in_bucket: bool, shut_out: &BTreeSet<Tenant>) {
        let mut of_tenants = BTreeMap::<_, Vec<_>>::new();
        self.claims
            .iter_mut()
            .for_each(|it| of_tenants.entry(it.tenant.clone()).or_default().push(it));
        let write = async |claims: Vec<&mut Claim>| {
            let requests =
                Vec::from_iter(claims.iter().filter_map(|it| Request::of(&it.traces, 0)));
            let fits = requests.iter().all(set_aside::fits);
            let is_written = fits && queue.add(&requests, 1).await.is_ok();
            for claim in claims {
                claim.traces.clear();
                if !is_written {
                    let is_shut_out = claim.tenant.as_ref().is_some_and(|it| shut_out.contains(it));
                    claim.stretch.terms.is_unpinned |=
                        is_shut_out && queue.is_limited() && !(fits && is_in_bucket);
                    *claim = Claim {
                        is_uncopied: true,
                        ..Claim::new(claim.tenant.take(), claim.stretch)
                    };
                }
            }
        };
        stream::iter(of_tenants.into_values()).for_each_concurrent(WRITES_AT_ONCE, write).await;
    }
}
