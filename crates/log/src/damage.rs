//! Finds the segments that are damaged or missing, and makes the log usable without them.
//!
//! The store records which segments an operator has given up, and readers leave those out. The log
//! itself needs little. A segment's header has the running total of bytes, from which the next segment
//! and the floor go on, so the last of each run of lost segments is replaced by a header alone. A run at
//! the start of a slot is passed by raising the floor.
//!
//! A slot that has lost all its segments no longer shows where it ended, and a receiver may still be
//! writing there. Its floor is therefore raised beyond any number that it can have reached. By the
//! log's fifth invariant, that receiver then finds itself below the floor, and joins the slot anew. All numbers up to there
//! are given up, so receivers are [fenced off](Log::fence) from before that is recorded until the floor has risen.

use std::ops::Range;
use std::time::Duration;

use etg_source::{More, Reader, SourceError};
use etg_store::StoreError;
use etg_stream::{Cursor, Interval, Offset, StreamEnd, StreamId};
use futures::{StreamExt, TryStreamExt, stream};

use crate::cache::{FETCH_BYTES_MAX, SegmentCache};
use crate::floors::{Floors, Mark};
use crate::log::Log;
use crate::objects::ID;
use crate::reader::SlotReader;
use crate::segment;
use crate::{bell, revocations};

/// No slot gets this far ahead of the plans: that takes two months of the fastest writing.
const LEAP_SEGMENTS: u64 = 1_000_000_000;
/// What stands in the place of the ID while receivers are fenced off.
const FENCE: &str = "being mended\n";
/// A writer reads the floors and the ID at once, and believes both only if that took less than this. So it cannot get the
/// floors from before the log is mended, and the ID from twice as long after.
pub(crate) const READ_TOGETHER_WITHIN: Duration = Duration::from_secs(3);
/// How many segments are checked at once.
const CHECKS_AT_ONCE: usize = 8;
const CHECK_BUFFER_BYTES: usize = 64 << 10;

/// What is wrong with one slot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotDamage {
    /// All segments below this number were deleted on purpose.
    pub floor: Offset,
    /// The runs of segments that are damaged or missing, in order.
    pub lost: Vec<Range<Offset>>,
    /// The slot has no segment left, so the end of its one run is a guess that errs on the high side.
    pub is_wiped: bool,
}

impl SlotDamage {
    /// Takes in that all segments below `end` are given up. If that was for a wiped slot, an interrupted run may have left
    /// the floor far below, where nobody would read what receivers write.
    pub fn give_up_below(&mut self, end: Offset) {
        if end.saturating_sub(self.floor) > LEAP_SEGMENTS / 2 {
            self.lost.retain(|run| run.end > end);
            self.lost.insert(0, self.floor..end);
        }
    }
}

impl Log {
    /// Reads every segment, and returns the damage of each slot. `reached` has for some slots a
    /// number that they are known to have reached, whatever their receivers' reports say. It is safe beside receivers and a leader.
    pub async fn find_damage(&self, reached: &[Offset]) -> Result<Vec<SlotDamage>, StoreError> {
        let slots = Floors::read_if_any(&self.objects).await?.slot_count();
        let (mut damage, reported) = (Vec::new(), self.reported_ends().await?);
        for slot in 0..slots.max(reached.len().max(reported.len()) as u32).max(1) {
            let reached = reached.get(slot as usize).copied().unwrap_or(0);
            let reported = reported.get(slot as usize).copied().unwrap_or(0);
            damage.push(self.damage_of(slot, reached.max(reported)).await?);
        }
        Ok(damage)
    }

    async fn damage_of(&self, slot: u32, reached: Offset) -> Result<SlotDamage, StoreError> {
        let floors = Floors::read_if_any(&self.objects).await?;
        let start = floors.of(slot).segment.saturating_sub(1);
        let listed = self.segments_from(slot, start).await?;
        let reached = reached.max(floors.of(slot).segment);
        let Some(&newest) = listed.last() else {
            let is_wiped = reached > 0 || slot >= floors.slot_count();
            let lost = Vec::from_iter(is_wiped.then_some(start..reached + LEAP_SEGMENTS));
            return Ok(SlotDamage { floor: floors.of(slot).segment, lost, is_wiped });
        };
        let check = async |segment| Ok((segment, self.is_readable(slot, segment).await?));
        let checks = stream::iter(listed).map(check).buffered(CHECKS_AT_ONCE);
        let checked: Result<Vec<_>, StoreError> = checks.try_collect().await;
        let readable = checked?.into_iter().filter_map(|(it, is_so)| is_so.then_some(it));
        let (mut lost, mut next) = (Vec::new(), start);
        for segment in readable.chain([reached.max(newest + 1)]) {
            // A listing may leave out a segment that was created while it ran.
            while next < segment && self.is_readable(slot, next).await? {
                next += 1;
            }
            lost.extend(Some(next..segment).filter(|run| !run.is_empty()));
            next = segment + 1;
        }
        // Segments that the leader has deleted meanwhile are not lost.
        let floor = Floors::read_if_any(&self.objects).await?.of(slot).segment;
        lost.retain(|run| run.end >= floor);
        Ok(SlotDamage { floor, lost, is_wiped: false })
    }

    pub(crate) async fn is_readable(&self, slot: u32, segment: Offset) -> Result<bool, StoreError> {
        let name = segment::name(slot, segment);
        if !self.objects.exists(&name).await? {
            return Ok(false);
        }
        let (from, until) = (Cursor::at(segment), StreamEnd::at(segment + 1));
        let read_all = async {
            let interval = Interval { stream: StreamId(slot), from, until };
            let cache = SegmentCache::new(self.clone(), 0);
            let mut reader = SlotReader::open(&cache, interval, 0, FETCH_BYTES_MAX).await?;
            let mut buffer = vec![0; CHECK_BUFFER_BYTES];
            while reader.read(&mut buffer, usize::MAX).await?.more != More::None {}
            reader.seek(from, 0);
            while reader.cursor(0)?.offset == segment {
                if reader.take_index(None).await?.is_none() {
                    reader.read(&mut buffer, usize::MAX).await?;
                }
            }
            Ok(())
        };
        match read_all.await {
            Err(_) if self.objects.is_unreadable(&name).await? => Ok(false),
            Err(SourceError::Unavailable(reason)) => Err(StoreError::Unavailable(reason)),
            read => Ok(read.is_ok()),
        }
    }

    /// If `damage` has a wiped slot, keeps receivers from acknowledging anything until the log is [mended](Self::mend).
    /// Returns false, and lets them go on, if such a slot has got a segment since, so that `damage` is out of date.
    ///
    /// The fence is an unreadable ID, as by the log's seventh invariant a writer whose claim is revoked reads that after each segment.
    pub async fn fence(&self, id: u64, damage: &[SlotDamage]) -> Result<bool, StoreError> {
        let mut wiped = (0..).zip(damage).filter(|it| it.1.is_wiped).peekable();
        if wiped.peek().is_none() {
            return Ok(true);
        }
        let had_id = matches!(self.id().await, Ok(Some(_)));
        self.objects.replace(&ID.into(), FENCE.into()).await?;
        let floors = Floors::read_if_any(&self.objects).await?;
        for (slot, SlotDamage { floor, .. }) in wiped {
            revocations::revoke(&self.objects, floors.newest_claim(slot)).await?;
            if !self.segments_from(slot, floor.saturating_sub(1)).await?.is_empty() {
                if had_id {
                    self.record_id(id).await?;
                }
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Lets receivers and the leader go on in spite of `damage`, and gives the log the ID `id` if it has
    /// lost its own. The store must have recorded the gap by now. After a failure, start again from
    /// [`Self::find_damage`]. Returns whether a floor or the ID had to be written.
    pub async fn mend(&self, id: u64, damage: &[SlotDamage]) -> Result<bool, StoreError> {
        let mut has_written = !matches!(self.id().await, Ok(Some(_)));
        for (slot, SlotDamage { floor, lost, .. }) in (0..).zip(damage) {
            let mut floor = Mark { segment: *floor, ..Mark::default() };
            for run in lost {
                let total_bytes = self.close_run(slot, run).await?;
                if run.start <= floor.segment {
                    floor = Mark { segment: run.end, total_bytes };
                }
            }
            let floors = Floors::read_if_any(&self.objects).await?;
            if slot >= floors.slot_count() || floor.segment > floors.of(slot).segment {
                revocations::revoke(&self.objects, floors.newest_claim(slot)).await?;
                Floors::record(&self.objects, slot, floor).await?;
                has_written = true;
            }
        }
        if self
            .objects
            .read(&ID.into(), 0..64)
            .await
            .is_ok_and(|it| it.is_some_and(|it| it == FENCE))
        {
            tokio::time::sleep(2 * READ_TOGETHER_WITHIN).await;
        }
        bell::ring(&self.objects).await?;
        // This comes last, as nodes take a log without an ID to be away.
        self.record_id(id).await.map(|()| has_written)
    }

    /// Makes sure that the last segment of `run` has a header, and returns the total of bytes in it.
    async fn close_run(&self, slot: u32, run: &Range<Offset>) -> Result<u64, StoreError> {
        if let Some(total_bytes) = self.total_before(slot, run.end).await? {
            return Ok(total_bytes);
        }
        let total_bytes = self.total_in_place_of(slot, run).await?;
        let name = segment::name(slot, run.end - 1);
        self.objects.replace(&name, segment::placeholder(total_bytes)).await?;
        Ok(total_bytes)
    }

    /// The total of bytes for a placeholder in `run`. What the run held is unknown, so the log may seem larger than it is
    /// until the floor has passed.
    pub(crate) async fn total_in_place_of(
        &self,
        slot: u32,
        run: &Range<Offset>,
    ) -> Result<u64, StoreError> {
        let floor = Floors::read_if_any(&self.objects).await?.of(slot);
        Ok(self.total_before(slot, run.start).await?.unwrap_or(floor.total_bytes))
    }

    /// The total of bytes before `segment`, if the one before it has a header.
    async fn total_before(&self, slot: u32, segment: Offset) -> Result<Option<u64>, StoreError> {
        match segment.checked_sub(1) {
            Some(it) if self.objects.exists(&segment::name(slot, it)).await? => {
                match self.mark(slot, segment).await {
                    Err(StoreError::Damaged { .. }) => Ok(None),
                    Err(_) if self.objects.is_unreadable(&segment::name(slot, it)).await? => {
                        Ok(None)
                    }
                    mark => Ok(mark?.map(|mark| mark.total_bytes)),
                }
            }
            _ => Ok(None),
        }
    }
}
