//! Gathers what the new store must know of the traces that were under way: the manifest's [`Migrated`], and the requests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use etg_core::{Doubt, Doubts, Gap, Settings};
use etg_span::{Format, TraceId};
use etg_store::{Location, Manifest, Migrated, OldMarks, OldVerdicts};
use etg_stream::{Cursor, Offset, Position};

use crate::old::{Handover, OldLog, OldStore, OpenTraces};
use crate::output::Copied;
use crate::requests::NewLog;

/// Every node keeps the manifest in memory. If more traces are held, it gets no verdicts. None is lost by that, but today's
/// rules may then find further traces in the old lookback.
const HELD_TRACES_MAX: usize = 32 << 10;

pub struct Inheritance<'a> {
    old: &'a OldStore,
    copied: &'a Copied,
    open: OpenTraces,
    marks: OldMarks,
    /// [`OldVerdicts::until`] and [`Migrated::indexed`], in the streams of the new store.
    judged_until: Vec<Position>,
    indexed: Vec<Offset>,
}

impl<'a> Inheritance<'a> {
    pub async fn new(old: &'a OldStore, copied: &'a Copied, handover: &Handover) -> Result<Self> {
        let open = old.open_traces(&copied.standing, handover, &copied.recent_traces()).await?;
        let (mut marks, outage) =
            (OldMarks::new(old.secret()), Doubts::default().with(Doubt::ReceiverOutage, true));
        open.in_outage.iter().for_each(|&id| marks.add(marks.key(id), outage));
        let ends = old.newest_plan().await?.map(|it| old.ends(&it)).unwrap_or_default();
        let indexed = ends.iter().map(|(_, cursor)| cursor.end().offset).collect();
        Ok(Self { old, copied, open, marks, judged_until: copied.standing.owned_until(), indexed })
    }

    /// For files and topics, whose blocks are dropped only by a shortened lookback. No saved row has spans from those.
    pub async fn mark_dropped(&mut self) -> Result<()> {
        let open = (&self.copied.standing, &self.open);
        self.old.salvage_dropped(open, &mut self.marks, async |_| Ok(())).await
    }

    /// Fills the log of the store at `to`, and returns how many requests it has copied. What the old store has judged
    /// comes first, so that one position tells it from the rest.
    pub async fn copy_log(
        &mut self,
        (old_log, gaps): (&OldLog, &[Gap]),
        handover: &Handover,
        (log, to): (&NewLog, &Location),
    ) -> Result<u64> {
        let (old, standing) = (self.old, &self.copied.standing);
        let (extents, mut salvaged) = (old_log.extents().await?, 0);
        let keep = async |spans| log.append_bodies(spans).await.map(|count| salvaged += count);
        old.salvage_dropped((standing, &self.open), &mut self.marks, keep).await?;
        let unowned = match standing.plan() {
            Some(plan) => old.cursors_before(plan, &self.judged_until).await?,
            None => Vec::new(),
        };
        let [_, needed] = split(&extents, &handover.cursors);
        let [judged, rest] = split(&needed, &unowned);
        let judged = log.copy(old_log, judged, gaps).await?;
        let rest = log.copy(old_log, rest, gaps).await?;
        ensure!(
            old_log.extents().await? == extents,
            "the old log of requests has changed meanwhile; stop its receivers, delete {to}, and run this again"
        );
        (self.judged_until, self.indexed) =
            (vec![Position(salvaged + judged)], vec![log.end().await?]);
        Ok(judged + rest)
    }

    /// The result, for a store with this `manifest` whose `requested` settings apply from now on.
    pub fn finish(self, manifest: &Manifest, requested: &Settings) -> Migrated {
        let Self { old, copied, open, marks, judged_until, indexed } = self;
        let is_in_time = old.is_reach_in_time();
        let mut migrated = Migrated { indexed, marks: Some(marks), ..Migrated::default() };
        if !is_in_time || manifest.input == Format::Lines {
            migrated.until = copied.standing.output_until(is_in_time);
            migrated.further =
                copied.further.iter().map(|(until, ids)| (until.clone(), as_text(ids))).collect();
        }
        if let Some(reach) = old.settings_of(copied.standing.plan()).bounds.reach.lines {
            let end = judged_until.iter().max().map_or(Position(0), |&it| it + reach);
            migrated.further.push((vec![end; judged_until.len()], as_text(&open.straddling)));
        }
        migrated.verdicts = (open.held.len() <= HELD_TRACES_MAX)
            .then(|| OldVerdicts { until: judged_until, held: as_text(&open.held) });
        migrated.removed_rules =
            open.rules.into_iter().filter(|it| !requested.error_rules.contains(it)).collect();
        migrated
    }
}

fn as_text<'a>(ids: impl IntoIterator<Item = &'a TraceId>) -> BTreeSet<String> {
    ids.into_iter().map(TraceId::to_string).collect()
}

/// Divides the `segments` of each slot at its cursor.
fn split(
    segments: &BTreeMap<u32, Range<Offset>>,
    cursors: &[(Position, Cursor)],
) -> [BTreeMap<u32, Range<Offset>>; 2] {
    let halves = segments.iter().map(|(&slot, &Range { start, end })| {
        let cursor = cursors.get(slot as usize).map(|it| it.1).unwrap_or_default();
        let middle = if cursor.has_ended() { end } else { cursor.offset.min(end) }.max(start);
        ((slot, start..middle), (slot, middle..end))
    });
    let (before, after) = halves.unzip();
    [before, after]
}
