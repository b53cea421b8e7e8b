//! Whether what came from another node or from the store could be true. It cannot catch every lie, but what passes
//! is safe to compute with.

use etg_core::{Block, Cursor, Plan, StreamPlan};
use etg_store::{Manifest, StoreError};
use etg_source::BLOCK_BYTES_POSSIBLE;

/// Whether scans could have led from the block's start to its end.
pub fn block(block: &Block) -> bool {
    let Block { start, end, .. } = block;
    let counts = |cursor: &Cursor| [cursor.offset, cursor.position.0, cursor.spans, cursor.errors];
    counts(start).into_iter().zip(counts(end)).all(|(start, end)| start <= end)
        && end.position.0.max(end.spans).max(end.errors) <= end.offset
        && end.offset.max(block.turn) <= i64::MAX as u64
        && block.bytes() <= BLOCK_BYTES_POSSIBLE as u64
        // A long line's bytes may all lie in earlier blocks.
        && block.lines() <= block.bytes() + 1
}

/// Fails unless a planner of this store could have made `plan`. Its checksum only says that it is
/// what someone wrote, perhaps for another store.
pub fn check_plan(plan: &Plan, manifest: &Manifest) -> Result<(), StoreError> {
    let own_end = plan.streams.iter().map(|stream| stream.own.end).max().unwrap_or_default();
    let is_proven = |scanned: &Cursor| {
        let reach = manifest.bounds.lines_alone();
        scanned.has_ended() || reach.is_none_or(|reach| own_end + reach <= scanned.position)
    };
    let is_whole = |StreamPlan { own, gather, fresh_from, blocks }: &StreamPlan| {
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return false };
        let (first, scanned) = (first.start.position, last.end.position);
        blocks.iter().all(block)
            && blocks.windows(2).all(|pair| pair[0].end == pair[1].start)
            && [first, gather.start, own.start, own.end, gather.end, scanned].is_sorted()
            && (own.start..=gather.end).contains(fresh_from)
            && is_proven(&last.end)
    };
    let (streams, at_first) = (plan.streams.len(), manifest.streams.len());
    let is_plausible = (streams == at_first || streams > at_first && manifest.topic.is_some())
        && plan.streams.iter().all(is_whole)
        && plan.finished_below <= plan.window
        && u64::from(plan.shards) <= plan.errors_max();
    verdict(plan, is_plausible)
}

/// Fails unless `plan` inherits from earlier plans only, and from each once.
pub fn check_inherits(plan: &Plan) -> Result<(), StoreError> {
    verdict(plan, plan.inherits.iter().chain([&plan.window]).is_sorted_by(|a, b| a < b))
}

fn verdict(plan: &Plan, is_plausible: bool) -> Result<(), StoreError> {
    is_plausible.then_some(()).ok_or_else(|| StoreError::Damaged {
        object: format!("the plan of window {}", plan.window),
        defect: "not one that these streams and this reach can give",
    })
}

#[cfg(test)]
mod tests {
    use etg_core::{Bounds, Frontier, Position};

    use super::*;

    fn cursor(position: u64, offset: u64) -> Cursor {
        Cursor { position: Position(position), offset, ..Cursor::default() }
    }

    #[test]
    fn a_scan_neither_goes_back_nor_finds_more_lines_than_bytes() {
        let ending_at = |end| block(&Block { turn: 0, start: cursor(5, 50), end });
        assert!(ending_at(cursor(5, 50)) && ending_at(cursor(9, 90)));
        assert!(!ending_at(cursor(4, 90)) && !ending_at(cursor(9, 40)));
        assert!(!ending_at(cursor(u64::MAX, 90)) && !ending_at(cursor(9, u64::MAX)));
    }

    #[test]
    fn a_block_leaves_room_for_the_next_turn() {
        assert!(!block(&Block { turn: u64::MAX, start: cursor(5, 50), end: cursor(9, 90) }));
    }

    #[test]
    fn a_plan_must_fit_its_store() {
        let mut frontier = Frontier::new(1, Bounds::lines(3));
        frontier.blocks_mut().for_each(|blocks| blocks[0].end = cursor(9, 90));
        let plan = frontier.plan(&frontier.provable_end());
        let fits = |plan: &Plan, streams, reach| {
            check_plan(
                plan,
                &Manifest::new(1, vec![String::new(); streams], Bounds::lines(reach), vec![]),
            )
            .is_ok()
        };
        assert!(fits(&plan, 1, 3));
        assert!(!fits(&plan, 2, 3) && !fits(&plan, 1, 4));
        assert!(!fits(&Plan { shards: u32::MAX, ..plan.clone() }, 1, 3));
        let mut without_blocks = plan;
        without_blocks.streams[0].blocks.clear();
        assert!(!fits(&without_blocks, 1, 3));
    }
}
