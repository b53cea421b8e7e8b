//! What the store says of a topic: how far it is done with, and what is missing from it.

use etg_core::{Front, Frontier, Gap, Plan, Position, StreamPlan, TopicOutset, WindowId};
use etg_store::{Manifest, Store, StoreError};

use super::Assembler;
use super::inheritance::Inheritance;

/// Where the work stands in each partition.
#[derive(Clone, Debug)]
pub struct Offsets {
    /// About up to here, every error trace has been output.
    pub done: Vec<u64>,
    /// No record before this will be read again.
    pub needed: Vec<u64>,
    /// A gap as of now, without its offsets yet.
    pub gap: Gap,
}

impl Offsets {
    /// Reads them from the plans.
    pub async fn read(store: &Store, manifest: &Manifest) -> Result<Self, StoreError> {
        Self::read_with(store, manifest, &Inheritance::default()).await
    }

    async fn read_with(
        store: &Store,
        manifest: &Manifest,
        inheritance: &Inheritance,
    ) -> Result<Self, StoreError> {
        let starts = manifest.outset.clone().unwrap_or_default().starts;
        let Some(latest) = store.latest_plan().await? else {
            return Ok(Self { done: starts.clone(), needed: starts, gap: Gap::default() });
        };
        let window = first_unfinished(store, &latest).await?;
        let plan = store.existing_plan(window.min(latest.window)).await?;
        let (whole, inherited) = inheritance.complete(&plan, store, manifest).await?;
        let (own_from, gather_from): (Front, Front) = if window > plan.window {
            let next = Frontier::after(&plan.shared(), inherited, manifest.bounds, usize::MAX);
            (next.start(), next.gather_start())
        } else {
            plan.streams.iter().map(|stream| (stream.own.start, stream.gather.start)).unzip()
        };
        let offsets = |front: Front, offset: fn(&StreamPlan, Position) -> u64| {
            let offsets = (0..latest.streams.len()).map(|index| {
                let offset = whole.streams.get(index).map(|stream| offset(stream, front[index]));
                offset.max(starts.get(index).copied()).unwrap_or(0)
            });
            offsets.collect()
        };
        let scanned = latest.streams.iter().map(|stream| stream.scanned().position);
        Ok(Self {
            done: offsets(own_from, StreamPlan::offset_near),
            needed: offsets(gather_from, StreamPlan::offset_needed_for),
            gap: Gap {
                resume_at: Vec::new(),
                window,
                moment: latest.timeline.now,
                position: scanned.max().unwrap_or(Position(0)),
            },
        })
    }
}

async fn first_unfinished(store: &Store, latest: &Plan) -> Result<WindowId, StoreError> {
    for window in (latest.finished_below.0..=latest.window.0).map(WindowId) {
        for shard in store.existing_plan(window).await?.shards() {
            if !store.has_part(window, shard).await? {
                return Ok(window);
            }
        }
    }
    Ok(latest.window.next())
}

impl Assembler {
    /// Where the work stands, if this node has been planning since it was last asked.
    pub async fn offsets_if_planning(&self) -> Result<Option<Offsets>, StoreError> {
        if !self.pulse.has_beaten() {
            return Ok(None);
        }
        Offsets::read_with(&self.store, &self.manifest, &self.inheritance).await.map(Some)
    }

    /// Whether the traces of `plan` may lack spans that the topic no longer had. To be asked after
    /// gathering, so that it knows of every gap that a collector has left out.
    pub(super) async fn is_possibly_incomplete(&self, plan: &Plan) -> Result<bool, StoreError> {
        let Some(outset) = &self.manifest.outset else { return Ok(false) };
        let mut gaps = self.store.gaps().await?.0.into_iter().chain(TopicOutset::gap(outset));
        Ok(gaps.any(|gap| gap.touches(plan, self.manifest.bounds.reach)))
    }
}
