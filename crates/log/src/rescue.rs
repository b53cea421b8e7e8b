//! Saves the requests that have got the numbers of lost segments.
//!
//! A slot that has lost its newest segments looks as if they had never been written, and a receiver that knows no better
//! uses their numbers again. If a plan lists the lost ones, readers stop, and those numbers must be given up. But what
//! they hold now was acknowledged, and has never been read. So it is first copied to a new slot, or to the end of the last, which no
//! receiver uses. Should that happen
//! twice, its spans count once, like those of any request that is sent twice.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use etg_core::{Block, Gaps, Plan, WindowId};
use etg_store::{Manifest, Store, StoreError};
use etg_stream::{Cursor, Offset, StreamId};

use crate::bell;
use crate::damage::SlotDamage;
use crate::floors::{Floors, Mark, RECEIVERS_MAX};
use crate::log::Log;
use crate::segment::{self, LENGTH_BYTES, Request, WriteId};
use crate::writer::UNREPORTED_SEGMENTS_MAX;

/// What [`Log::rescue`] has done with the intact segments among those that are given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rescue {
    /// So many have been copied.
    pub copied: u64,
    /// So many are lost, because the log is sealed.
    pub left: u64,
}

impl Log {
    /// As [`Self::find_damage`], by what the plans in `store` have read. A segment that has been replaced since is lost too.
    pub async fn find_damage_for(
        &self,
        store: &Store,
        manifest: &Manifest,
    ) -> Result<Vec<SlotDamage>, StoreError> {
        let latest = store.latest_plan().await?;
        let cursors = Vec::from_iter(latest.iter().flat_map(|it| &it.streams).map(|it| it.indexed));
        let reached = Vec::from_iter(cursors.iter().map(|it| it.end().offset));
        let (mut damage, gaps) = (self.find_damage(&reached).await?, store.gaps(manifest).await?);
        let floors = Floors::read_if_any(&self.objects).await?;
        for (slot, damage) in (0..).zip(&mut damage) {
            if !floors.is_sealed && floors.newest_claim(slot).epoch > 1 {
                let planned = cursors.get(slot as usize).copied().unwrap_or(Cursor::at(0));
                self.extend_to_takeovers(StreamId(slot), planned, &gaps, damage).await?;
            }
        }
        let Some(latest) = latest else { return Ok(damage) };
        for ((slot, damage), end) in (0..).map(StreamId).zip(&mut damage).zip(reached) {
            let Some(start) = self.first_replaced(slot, store, &latest, &gaps).await? else {
                continue;
            };
            let mut run = start..end;
            for other in damage.lost.extract_if(.., |it| it.start <= end && start <= it.end) {
                run = run.start.min(other.start)..run.end.max(other.end);
            }
            damage.lost.push(run);
            damage.lost.sort_by_key(|it| it.start);
        }
        Ok(damage)
    }

    /// Lets each new run that lies beyond the cursor `planned` begin at the change of writer before it, if there is one.
    ///
    /// A leader may have indexed further than the plans show, up to a segment in that run. If the new writer has used the
    /// numbers before it again, only that segment could tell the leader so, and it is about to be given up.
    async fn extend_to_takeovers(
        &self,
        slot: StreamId,
        planned: Cursor,
        gaps: &Gaps,
        damage: &mut SlotDamage,
    ) -> Result<(), StoreError> {
        let (mut from, mut writer) = (planned.end().offset.max(damage.floor), planned.check);
        for run in damage.lost.iter_mut().filter(|it| !gaps.outside(slot, (*it).clone()).is_empty())
        {
            // Only numbers that no report has shown are used again.
            let earliest = run.start.saturating_sub(UNREPORTED_SEGMENTS_MAX);
            if from < earliest {
                (from, writer) =
                    (earliest, self.writer_of(slot.0, earliest - 1).await?.unwrap_or(0));
            }
            for segment in gaps.outside(slot, from..run.start).into_iter().flatten() {
                let found = self.writer_of(slot.0, segment).await?;
                if let Some(other) = found.filter(|&it| it != writer) {
                    (run.start, writer) = (run.start.min(segment), other);
                }
            }
            from = from.max(run.end);
        }
        Ok(())
    }

    /// Goes back through the blocks of `slot` until one still ends as it did, and returns the first segment after that one
    /// which may have been replaced.
    async fn first_replaced(
        &self,
        slot: StreamId,
        store: &Store,
        latest: &Plan,
        gaps: &Gaps,
    ) -> Result<Option<Offset>, StoreError> {
        let is_settled = async |cursor: Cursor| {
            let Some(last) = cursor.end().offset.checked_sub(1) else { return Ok(true) };
            let is_unknown = cursor.check == 0 || gaps.overlap(slot, &(last..last + 1));
            Ok::<_, StoreError>(
                is_unknown || self.writer_of(slot.0, last).await? == Some(cursor.check),
            )
        };
        let (mut first, mut cursor) = (None, latest.streams[slot.index()].indexed);
        for window in (latest.first_plan_needed.0..=latest.window.0).rev().map(WindowId) {
            if is_settled(cursor).await? {
                break;
            }
            let blocks = match store.existing_plan(window).await.and_then(|it| it.into_blocks()) {
                Err(error @ StoreError::Unavailable(_)) => return Err(error),
                blocks => blocks.unwrap_or_default(),
            };
            let blocks = blocks.iter().rev().map(|it| it.indexed.block);
            for Block { start, end, .. } in blocks.filter(|it| it.stream == slot) {
                if is_settled(end).await? {
                    return Ok(first);
                }
                for segment in (start.offset..end.end().offset).rev() {
                    if self.writer_of(slot.0, segment).await?.is_some_and(|it| it != end.check) {
                        first = Some(segment);
                    }
                }
                cursor = Some(start).filter(|it| it.check != 0).unwrap_or(end);
            }
        }
        Ok(first)
    }

    /// Who has written this segment, if it is intact.
    async fn writer_of(&self, slot: u32, segment: Offset) -> Result<Option<u64>, StoreError> {
        if !self.is_readable(slot, segment).await? {
            return Ok(None);
        }
        Ok(self.header(slot, segment).await?.map(|it| it.id.writer))
    }

    /// Keeps receivers out of the runs that are lost, and copies the intact segments in those to a new slot. Call it before
    /// the store records the gap.
    pub async fn rescue(&self, damage: &[SlotDamage]) -> Result<Rescue, StoreError> {
        let mut intact = Vec::new();
        for (slot, damage) in (0..).zip(damage).filter(|(_, it)| !it.is_wiped) {
            for run in &damage.lost {
                for segment in self.occupy(slot, run).await? {
                    intact
                        .extend(self.is_readable(slot, segment).await?.then_some((slot, segment)));
                }
            }
        }
        let (floors, count) = (Floors::read_if_any(&self.objects).await?, intact.len() as u64);
        if intact.is_empty() || floors.is_sealed {
            return Ok(Rescue { copied: 0, left: count });
        }
        let new_slot = floors.slot_count().max(damage.len() as u32).min(RECEIVERS_MAX);
        let start = match new_slot < floors.slot_count() {
            true => self.end_for_copies(floors.of(new_slot), damage.get(new_slot as usize)).await?,
            false => Floors::record(&self.objects, new_slot, Mark::default())
                .await
                .map(|()| Mark::default())?,
        };
        let (writer, mut total_bytes) = (fastrand::u64(1..), start.total_bytes);
        for (number, (slot, segment)) in (start.segment..).zip(intact) {
            let requests = self.requests_in(slot, segment).await?;
            total_bytes += segment::size(&requests);
            let (id, name) = (WriteId { writer, write: number }, segment::name(new_slot, number));
            if !self
                .objects
                .create(&name, segment::encode(id, total_bytes, &requests, None))
                .await?
            {
                return Err(StoreError::Unavailable(format!("writes of {name} collided")));
            }
            self.objects.make_durable(&name).await?;
        }
        bell::ring(&self.objects).await?;
        Ok(Rescue { copied: count, left: 0 })
    }

    /// Where further copies go in the last slot, which has this `floor` and this `damage` of its own.
    async fn end_for_copies(
        &self,
        floor: Mark,
        damage: Option<&SlotDamage>,
    ) -> Result<Mark, StoreError> {
        let given_up = damage.and_then(|it| it.lost.last()).map_or(0, |run| run.end);
        let (_, segment) = self.pass_holes(RECEIVERS_MAX, floor.segment.max(given_up)).await?;
        let total_bytes = self.total_in_place_of(RECEIVERS_MAX, &(segment..segment)).await?;
        Ok(Mark { segment, total_bytes })
    }

    /// Takes the numbers in `run` that a receiver could write next, and returns all that are taken. A receiver that joins the
    /// slot goes on after the last, and one that is within the run loses its race and moves to another slot.
    async fn occupy(&self, slot: u32, run: &Range<Offset>) -> Result<Vec<Offset>, StoreError> {
        let placeholder = segment::placeholder(self.total_in_place_of(slot, run).await?);
        let list = async || {
            let listed = self.segments_from(slot, run.start).await?;
            Ok::<_, StoreError>(Vec::from_iter(listed.into_iter().filter(|it| run.contains(it))))
        };
        let taken = list().await?;
        let take = async |segment| match taken.binary_search(&segment) {
            Ok(_) => Ok(()),
            Err(_) => self.objects.ensure(&segment::name(slot, segment), placeholder.clone()).await,
        };
        take(run.end - 1).await?;
        let reports = self.reports().await?.into_iter().map(|it| it.written);
        let reported = reports.filter(|it| it.slot == slot).map(|it| it.end);
        let after_taken = list().await?.into_iter().map(|it| it + 1);
        let mut next = BTreeSet::from_iter(reported.chain(after_taken).chain([run.start]));
        while let Some(segment) = next.pop_first() {
            if run.contains(&segment) {
                take(segment).await?;
                next.extend(self.is_readable(slot, segment).await?.then_some(segment + 1));
            }
        }
        list().await
    }

    async fn requests_in(&self, slot: u32, segment: Offset) -> Result<Vec<Request>, StoreError> {
        let name = segment::name(slot, segment);
        let gone = || StoreError::Unavailable(format!("{name} has changed while it was copied"));
        let header = self.header(slot, segment).await?.ok_or_else(gone)?;
        let read = async |range: Range<u32>| match range.len() {
            0 => Ok(Bytes::new()),
            bytes => {
                let content = self.read_segment((slot, segment), Some(&header), range).await?;
                content.filter(|it| it.len() == bytes).ok_or_else(gone)
            }
        };
        let (front, bodies) =
            (read(0..header.front_bytes() as u32).await?, read(header.bodies()).await?);
        let slice = |content: &Bytes, offset: u32, range: &Range<u32>| {
            content.slice((range.start - offset) as usize..(range.end - offset) as usize)
        };
        let requests = header.entries.iter().map(|entry| Request {
            body: slice(&bodies, header.bodies().start, &entry.body),
            compression: entry.compression,
            decompressed_bytes: entry.record.len() - LENGTH_BYTES,
            index: slice(&front, 0, &entry.index),
            connection: entry.connection,
            // They would be taken for news.
            notices: Vec::new(),
            spans: 0,
        });
        Ok(requests.collect())
    }
}
