//! A plan that was read from the store, or written to it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use etg_core::{BlockEntry, Plan, WindowId};
use etg_stream::Position;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::envelope::{Envelope, in_blocks};
use crate::error_groups::ErrorGroups;
use crate::names::plan_name;
use crate::plan_copies::copy_in;
use crate::plan_format::{OutlineHeader, blocks_in, outline_start};
use crate::{PartListing, StoreError};

/// A plan that is in the store: the only kind from which a part can be written.
#[derive(Clone, Debug, derive_more::Deref)]
pub struct StoredPlan {
    #[deref(forward)]
    plan: Arc<Plan>,
    /// Its object, or just its outline if no more was fetched.
    pub(crate) envelope: Envelope,
    /// Set if it is a stand-in for a lost plan.
    stand_in: Option<StandInHeader>,
    /// The checksum and the size of its whole object, and where the outline starts in that.
    object: (u64, u64, u64),
    /// The bytes of the object that are at hand for the sake of their error spans, and where they start.
    pub(crate) fetched: (Bytes, u64),
    /// See [`Self::following`].
    pub(crate) listing: Option<Arc<PartListing>>,
}

/// As much of a plan's object as one shard needs. The leader sends it along with the call for a part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanExcerpt {
    /// The object from its outline on.
    tail: Bytes,
    /// The shard's group of error spans and where that starts, unless it is too large.
    errors: (Bytes, u64),
}

/// The header of a stand-in. Other plans have none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StandInHeader {
    /// The checksum of the lost plan.
    pub stands_in_for: u64,
    /// As [`LostRun::traces_lost`](crate::LostRun), if it is the last of its run.
    pub traces_lost: u64,
    /// It is the lost plan itself, restored from the copy in the next.
    pub is_copy: bool,
}

impl StoredPlan {
    pub(crate) fn new(plan: Arc<Plan>, envelope: Envelope) -> Self {
        let (bytes, stand_in) = (envelope.bytes(), envelope.header());
        let object = (envelope.checksum(), bytes.len() as u64, outline_start(&envelope));
        Self { plan, envelope, stand_in, object, fetched: (bytes, 0), listing: None }
    }

    /// For a repair: this plan with the content of `variant`, whose part is to follow a `listing`. It keeps its checksum.
    #[must_use]
    pub fn following(&self, listing: Arc<PartListing>, variant: Plan) -> Self {
        Self { plan: variant.into(), listing: Some(listing), ..self.clone() }
    }

    /// The plan of `window` in its `object`, unless that is damaged.
    pub(crate) fn of_object(
        window: WindowId,
        object: Envelope,
    ) -> Option<Result<Self, StoreError>> {
        let plan: Plan = serde_json::from_slice(&object.first_line()?).ok()?;
        if let Err(newer) = StoreError::unless_known(plan.version) {
            return Some(Err(newer));
        }
        (plan.window == window && plan.is_plausible()).then(|| Ok(Self::new(plan.into(), object)))
    }

    /// The plan of `window` in the last bytes of its object, if those have an intact outline.
    pub(crate) fn of_tail(window: WindowId, tail: Bytes) -> Option<Self> {
        let OutlineHeader { outline, outline_checksum } = Envelope::unchecked_header(&tail)?;
        let (content, checksum) = Envelope::unchecked_content(&tail)?;
        let tail_start = outline.end.checked_sub(content.len() as u64)?;
        let frames = content.get(outline.start.checked_sub(tail_start)? as usize..)?;
        let frames = Some(frames).filter(|it| xxh3_64(it) == outline_checksum)?;
        let plan = Self::of_object(window, Envelope::wrap(&(), frames.into()))?.ok()?;
        let object = (checksum, tail_start.checked_add(tail.len() as u64)?, outline.start);
        Some(Self { object, fetched: (tail, tail_start), ..plan })
    }

    /// The plan of `window` in an `excerpt`, unless that is malformed.
    pub fn of_excerpt(window: WindowId, excerpt: PlanExcerpt) -> Option<Self> {
        Some(Self { fetched: excerpt.errors, ..Self::of_tail(window, excerpt.tail)? })
    }

    /// What each shard needs of this plan, which has these `groups`, as far as that fits `bytes_max`. The excerpts share one
    /// copy of the outline. They are empty if even that does not fit.
    pub fn excerpts(&self, groups: Option<&ErrorGroups>, bytes_max: usize) -> Vec<PlanExcerpt> {
        let (_, object_bytes, outline_start) = self.object;
        // A call may wait for long, and must not keep the whole object in memory.
        let apart = |bytes: Bytes| Bytes::copy_from_slice(&bytes);
        let tail = self.fetched_bytes(outline_start..object_bytes);
        let tail = tail.filter(|it| it.len() <= bytes_max).map(apart);
        let excerpt = |shard| {
            let tail = tail.clone()?;
            let range = groups.map(|it| it.bytes_of(&it.of(shard, self.shards)));
            let errors = range.filter(|it| it.end - it.start <= (bytes_max - tail.len()) as u64);
            let errors =
                errors.and_then(|it| Some((apart(self.fetched_bytes(it.clone())?), it.start)));
            Some(PlanExcerpt { tail, errors: errors.unwrap_or_default() })
        };
        self.shards().map(|shard| excerpt(shard).unwrap_or_default()).collect()
    }

    /// Frees its own copy of the decoded plan, if `plan` is equal to that.
    pub fn share_memory_with(&mut self, plan: &Arc<Plan>) {
        if self.plan == *plan {
            self.plan = plan.clone();
        }
    }

    /// That `range` of its object, if it is at hand.
    pub fn fetched_bytes(&self, range: Range<u64>) -> Option<Bytes> {
        let (bytes, start) = &self.fetched;
        let at = |offset: u64| Some(offset.checked_sub(*start)? as usize);
        Some(bytes.slice_ref(bytes.get(at(range.start)?..at(range.end)?)?))
    }

    /// Identifies the plan, so that a part can say which plan it was made from.
    pub(crate) fn checksum(&self) -> u64 {
        self.stand_in.map_or(self.object.0, |it| it.stands_in_for)
    }

    /// A hash of the plan as it was written, without its blocks. It is the same in every release, and in a copy.
    pub fn text_hash(&self) -> u64 {
        let line = self.envelope.first_line().expect("the plan was read from it, or written to it");
        xxh3_64(line.trim_ascii_end())
    }

    /// Whether it only stands in for a lost plan, and so does not say what the window has read.
    pub fn is_stand_in(&self) -> bool {
        self.stand_in.is_some_and(|it| !it.is_copy)
    }

    /// An object for the plan before, if this one has a copy of that.
    pub(crate) fn copy_of_previous(&self) -> Option<Envelope> {
        let (stands_in_for, frames) = copy_in(&self.envelope)?;
        let header = StandInHeader { stands_in_for, traces_lost: 0, is_copy: true };
        Some(Envelope::wrap(&header, frames.into()))
    }

    /// How many traces have vanished together with the plans up to this stand-in.
    pub(crate) fn traces_lost(&self) -> u64 {
        self.stand_in.map_or(0, |it| it.traces_lost)
    }

    /// The window and the shard of each earlier part that it records as holding nothing for any reader.
    pub fn empty_parts(&self) -> impl Iterator<Item = (WindowId, u32)> {
        self.part_summaries.iter().filter(|it| it.is_empty()).map(|part| (part.window, part.shard))
    }

    /// The size of its object, in whole blocks of a disk.
    pub fn bytes(&self) -> u64 {
        in_blocks(self.object.1)
    }

    /// The blocks that were indexed between the plan before and this one. The plan must have been read whole.
    pub fn blocks(&self) -> Result<Vec<BlockEntry>, StoreError> {
        self.clone().into_blocks()
    }

    /// As [`Self::blocks`], but it frees the compressed blocks before it decodes them.
    pub fn into_blocks(self) -> Result<Vec<BlockEntry>, StoreError> {
        let damaged = StoreError::damaged(&plan_name(self.window), "damaged");
        let before_outline = self.fetched_bytes(0..self.object.2).filter(|_| self.table.is_some());
        let (mut blocks, groups) = self.into_outline()?;
        let Some(groups) = groups else { return Ok(blocks) };
        let start = groups.bytes_of(&groups.all()).start as usize;
        let filled =
            before_outline.and_then(|it| groups.fill(&groups.all(), &it[start..], &mut blocks));
        let is_sound = filled.is_some() && blocks.iter().all(|it| it.indexed.is_plausible());
        if is_sound { Ok(blocks) } else { Err(damaged) }
    }

    /// Its blocks, and the groups that have their error spans instead, if it has any.
    pub fn into_outline(self) -> Result<(Vec<BlockEntry>, Option<ErrorGroups>), StoreError> {
        let (plan, end, content) = (self.shared(), self.object.2, self.envelope.content());
        drop(self);
        let is_sound = |(blocks, groups): &(Vec<BlockEntry>, Vec<_>)| {
            blocks.iter().all(|entry| {
                let block = &entry.indexed.block;
                let indexed_to =
                    plan.streams.get(block.stream.index()).map(|it| Position(it.totals.positions));
                block.is_plausible()
                    && (!groups.is_empty() || entry.indexed.is_plausible())
                    && block.counts.positions > 0
                    && Some(entry.positions().end) <= indexed_to
            })
        };
        let outline = content.and_then(|it| blocks_in(&it)).filter(is_sound);
        let (blocks, groups) =
            outline.ok_or_else(|| StoreError::damaged(&plan_name(plan.window), "damaged"))?;
        Ok((blocks, (!groups.is_empty()).then_some(ErrorGroups { groups, end })))
    }

    /// The plan alone.
    pub fn shared(&self) -> Arc<Plan> {
        self.plan.clone()
    }
}
