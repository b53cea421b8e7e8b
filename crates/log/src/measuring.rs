//! Finds a writer where its own slot ends, and how large the others are.
//!
//! The floors that come with the ends were read after those. So a writer whose claim is the newest in them has found an end
//! that no later holder has had a part in.

use etg_store::StoreError;
use etg_stream::Offset;
use futures::future::join;
use futures::{StreamExt, TryStreamExt, stream};

use crate::floors::{Floors, Mark};
use crate::log::{Log, SLOTS_AT_ONCE};
use crate::view::View;

/// The end of a slot, with what the header before it says.
type End = (Offset, Result<Option<Mark>, StoreError>);

/// Reads the floor and the end of every slot, given some `ends` that they have reached.
pub async fn measure(
    log: Log,
    own: u32,
    ends: Vec<Mark>,
) -> Result<(Floors, Vec<Mark>), StoreError> {
    let floors = Floors::read(&log.objects).await?;
    let known = Vec::from_iter((0..floors.slot_count()).map(|slot| {
        let end = ends.get(slot as usize).copied().unwrap_or_default();
        (slot, end.segment.max(floors.of(slot).segment))
    }));
    let log = &log;
    // The other slots have probably grown, so a bucket is listed without a look first.
    let ends: Vec<_> = if log.is_billed() {
        let listings = stream::iter(known).map(|(slot, known)| log.pass_holes(slot, known));
        listings.buffered(SLOTS_AT_ONCE).try_collect().await?
    } else {
        (0..).zip(log.find_ends(known).await?.0).collect()
    };
    let headers =
        stream::iter(ends).map(|(slot, end)| async move { (end, log.mark(slot, end).await) });
    let (ends, floors): (Vec<End>, _) =
        join(headers.buffered(SLOTS_AT_ONCE).collect(), Floors::read(&log.objects)).await;
    marks(own, (0..).zip(ends), floors?)
}

/// Reads the floors in `view`, but only the end of the writer's `own` slot, which has reached `known`. The others count as empty.
pub async fn measure_slot(
    log: Log,
    own: u32,
    known: Offset,
    view: View,
) -> Result<(Floors, Vec<Mark>), StoreError> {
    let (_, end) = log.pass_holes(own, known).await?;
    let (mark, floors) = join(log.mark(own, end), view.floors(&log)).await;
    marks(own, [(own, (end, mark))], floors?)
}

/// The writer goes on from the end of its `own` slot. The other ends only tell the log's size, so a segment that is lost there must not
/// stop this writer. That slot then counts as empty.
fn marks(
    own: u32,
    ends: impl IntoIterator<Item = (u32, End)>,
    floors: Floors,
) -> Result<(Floors, Vec<Mark>), StoreError> {
    let deleted =
        || StoreError::Damaged { object: "the log's newest segment".into(), defect: "missing" };
    let mut marks = Vec::from_iter((0..floors.slot_count()).map(|slot| floors.of(slot)));
    for (slot, (segment, mark)) in ends.into_iter().filter(|it| it.0 < floors.slot_count()) {
        let mark = mark.and_then(|mark| mark.ok_or_else(deleted));
        marks[slot as usize] = match (mark, floors.of(slot)) {
            (Err(StoreError::Damaged { .. }), floor) if slot != own || floor.segment == segment => {
                Mark { segment, ..floor }
            }
            (mark, _) => mark?,
        };
    }
    Ok((floors, marks))
}
