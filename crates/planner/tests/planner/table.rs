//! A naive table of traces, which keeps everything and holds each plan to what [`TablePlan`] promises.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{BlockEntry, Needs, Plan, TablePlan, TableSummary, WindowId};
use etg_stream::LogicalTime;

use crate::model::{Place, Records, World};

/// One trace in so many is held, and for so long after its first error.
const ONE_TRACE_IS_HELD_IN: usize = 4;
const HOLD_MILLIS: u64 = 150;
/// The table saves a checkpoint once in so many windows that have parts.
const WINDOWS_PER_CHECKPOINT: u64 = 5;

struct Block {
    listed_in: WindowId,
    entry: BlockEntry,
    is_admitted: bool,
    is_owned: bool,
}

struct Row {
    needs: Needs,
    /// The place of its first error in the list of blocks.
    first_error: usize,
}

#[derive(Default)]
pub struct Table {
    blocks: Vec<Block>,
    rows: BTreeMap<usize, Row>,
    /// For each trace that is released, the windows that did so and that listed its last error.
    released: BTreeMap<usize, (WindowId, WindowId)>,
    written: BTreeSet<Place>,
    last: Option<Plan>,
    steps: u64,
    follows: WindowId,
    /// The state after the newest window that has parts.
    pub summary: TableSummary,
    pub traces: Records,
    pub late: Records,
    /// The traces that may have lost by a change of the settings.
    pub marked: BTreeSet<usize>,
}

impl Block {
    fn places(&self) -> impl Iterator<Item = Place> {
        let (stream, positions) = (self.entry.indexed.block.stream.index(), self.entry.positions());
        (positions.start.0..positions.end.0).map(move |position| (stream, position))
    }
}

impl Table {
    /// The window that released `trace`.
    pub fn released_in(&self, trace: usize) -> Option<WindowId> {
        self.released.get(&trace).map(|it| it.0)
    }

    /// Takes in the next plan, which lists `blocks`.
    pub fn step(&mut self, world: &World, plan: &Plan, blocks: &[BlockEntry]) {
        let table = plan.table.as_ref().unwrap();
        let new = |entry: &BlockEntry| Block {
            listed_in: plan.window,
            entry: entry.clone(),
            is_admitted: false,
            is_owned: false,
        };
        self.blocks.extend(blocks.iter().map(new));
        let mut failed_again = BTreeSet::new();
        let is_admitted = |&it: &usize| table.admits.contains(&self.blocks[it].listed_in);
        for place in Vec::from_iter((0..self.blocks.len()).filter(is_admitted)) {
            let was_admitted = std::mem::replace(&mut self.blocks[place].is_admitted, true);
            assert!(plan.shards > 0 && !was_admitted);
            for trace in self.blocks[place]
                .entry
                .indexed
                .errors
                .iter()
                .map(|it| it.trace_id().value() as usize)
            {
                if let Some((_, failed_in)) = self.released.get_mut(&trace) {
                    *failed_in = plan.window;
                    failed_again.insert(trace);
                    continue;
                }
                let new = Row { needs: Needs::of(table), first_error: place };
                let row = self.rows.entry(trace).or_insert(new);
                if self.blocks[place].entry.entered.end
                    < self.blocks[row.first_error].entry.entered.end
                {
                    row.first_error = place;
                }
            }
        }
        self.check_blocks(plan, table);
        self.check_rows(plan, table);
        self.check_order(plan, table);
        let mut owned = Vec::new();
        for (place, block) in self.blocks.iter_mut().enumerate().filter(|it| !it.1.is_owned) {
            let end = plan.streams[block.entry.indexed.block.stream.index()].owned.end;
            block.is_owned = block.entry.first < end;
            assert!(!block.is_owned || block.entry.positions().end <= end, "it owns half a block");
            assert!(!block.is_owned || block.is_admitted, "its errors have no rows");
            owned.extend(block.is_owned.then_some(place));
        }
        self.last = Some(plan.clone());
        if plan.shards == 0 {
            return assert!(blocks.is_empty() && owned.is_empty(), "it has work and no parts");
        }
        self.write_late(world, plan, &owned, &failed_again);
        self.release(world, plan);
        self.summarise(plan);
        assert!(!plan.is_last() || self.rows.is_empty());
    }

    fn check_blocks(&self, plan: &Plan, table: &TablePlan) {
        for Block { listed_in, entry, is_owned, .. } in &self.blocks {
            let (entered, stream) =
                (&entry.entered, &plan.streams[entry.indexed.block.stream.index()]);
            let is_dropped = entered.end < plan.reads_from;
            assert!(is_dropped || stream.needed_from.position <= entry.first, "it may be deleted");
            if !is_owned {
                assert!(table.unowned_from <= *listed_in && table.owed_from <= entered.start);
                assert!(!is_dropped, "it is dropped before it is owned");
            }
            if entered.end >= table.remembers_from {
                assert!(plan.first_plan_needed <= *listed_in, "its postings may be deleted");
                assert!(
                    !is_dropped || *listed_in < self.summary.saved_below,
                    "its postings are not saved"
                );
            }
            let is_forgotten = entered.end < table.looks_back_from;
            assert!(!is_forgotten || entry.indexed.ended_millis <= table.forgotten_until_millis);
        }
    }

    fn check_rows(&self, plan: &Plan, table: &TablePlan) {
        let lookback = plan.settings.bounds.behind().millis.unwrap();
        let has_changed = !plan.revision.is_first();
        assert!(table.looks_back_from <= table.owed_from.minus(lookback) || has_changed);
        for needs in self.rows.values().map(|row| row.needs).chain([Needs::of(table)]) {
            assert!(
                table.pending_from <= needs.window.min(plan.window)
                    && table.remembers_from <= needs.looks_back_from
            );
            assert!(
                plan.reads_from
                    <= if has_changed { needs.owed_from } else { needs.looks_back_from }
            );
        }
    }

    fn check_order(&self, plan: &Plan, table: &TablePlan) {
        assert!(plan.is_plausible() && table.follows == self.follows, "{plan:?}");
        let Some((last, before)) = self.last.as_ref().and_then(|it| Some((it, it.table.as_ref()?)))
        else {
            return;
        };
        assert!(
            last.reads_from <= plan.reads_from && last.first_plan_needed <= plan.first_plan_needed
        );
        assert!(
            before.records_from <= table.records_from
                && before.looks_back_from <= table.looks_back_from
        );
        let is_saved = self.summary.saved_below > before.sharding.since;
        if table.sharding != before.sharding {
            assert!(table.sharding.since == plan.window && plan.shards > 0);
            assert!(table.earlier_sharding == Some(before.sharding));
            assert!(
                is_saved || before.earlier_sharding.is_none(),
                "the shards changed twice unsaved"
            );
        } else {
            assert!(is_saved || table.earlier_sharding == before.earlier_sharding);
        }
    }

    /// The spans of `trace` in these blocks that are not output yet, which from now on are.
    fn take(&mut self, world: &World, plan: &Plan, trace: usize, blocks: Vec<usize>) -> Vec<Place> {
        let mut places = Vec::new();
        for block in blocks.into_iter().map(|it| &self.blocks[it]) {
            for place in block.places().filter(|&it| world.span(it).trace == trace) {
                if block.entry.entered.end < plan.reads_from {
                    self.marked.insert(trace);
                } else if self.written.insert(place) {
                    places.push(place);
                }
            }
        }
        places.sort_unstable();
        places
    }

    fn blocks_from(&self, time: LogicalTime) -> impl Iterator<Item = usize> {
        (0..self.blocks.len()).filter(move |&it| self.blocks[it].entry.entered.end >= time)
    }

    fn write_late(
        &mut self,
        world: &World,
        plan: &Plan,
        owned: &[usize],
        failed_again: &BTreeSet<usize>,
    ) {
        for (trace, (released_in, failed_in)) in self.released.clone() {
            let is_watched = plan.settings.bounds.lookback.is_some() || failed_in > released_in;
            let mut blocks = Vec::from(if is_watched && failed_in >= plan.first_plan_needed {
                owned
            } else {
                &[]
            });
            if failed_again.contains(&trace) {
                let lookback = self.blocks_from(plan.table.as_ref().unwrap().looks_back_from);
                blocks.extend(lookback.filter(|&it| self.blocks[it].is_owned));
            }
            blocks.retain(|&it| self.blocks[it].listed_in > released_in);
            let places = self.take(world, plan, trace, blocks);
            self.late.extend((!places.is_empty()).then_some((trace, places)));
        }
    }

    fn hold_limit(&self, trace: usize, row: &Row) -> LogicalTime {
        let is_held = trace % ONE_TRACE_IS_HELD_IN == ONE_TRACE_IS_HELD_IN - 1;
        self.blocks[row.first_error].entry.entered.end.plus(if is_held { HOLD_MILLIS } else { 0 })
    }

    fn release(&mut self, world: &World, plan: &Plan) {
        for (trace, row) in std::mem::take(&mut self.rows) {
            let is_over = self.hold_limit(trace, &row) <= plan.indexed_until || plan.is_last();
            if !(is_over && self.blocks[row.first_error].is_owned) {
                self.rows.insert(trace, row);
                continue;
            }
            let first_error = self.blocks[row.first_error].entry.entered.end;
            let shortened = plan.revision.shortened_reach;
            if shortened.is_some_and(|(at, old)| plan.indexed_until < first_error.max(at).plus(old))
            {
                self.marked.insert(trace);
            }
            let blocks = self.blocks_from(row.needs.looks_back_from).collect();
            let places = self.take(world, plan, trace, blocks);
            self.traces.push((trace, places));
            self.released.insert(trace, (plan.window, plan.window));
        }
    }

    fn summarise(&mut self, plan: &Plan) {
        (self.steps, self.follows) = (self.steps + 1, plan.window.next());
        let held = || self.rows.iter().filter(|(_, row)| self.blocks[row.first_error].is_owned);
        self.summary = TableSummary {
            held: held().count() as u64,
            next_due: held().map(|(&trace, row)| self.hold_limit(trace, row)).min(),
            needs: self.rows.values().map(|row| row.needs).reduce(Needs::and),
            has_unsaved: true,
            ..self.summary
        };
        if self.steps.is_multiple_of(WINDOWS_PER_CHECKPOINT) {
            let (saved_below, saved_until) = (plan.window.next(), plan.indexed_until);
            self.summary =
                TableSummary { saved_below, saved_until, has_unsaved: false, ..self.summary };
        }
    }
}
