//! Rebuilds damaged and missing parts.
//!
//! A part is a function of its plan and the streams, so it can be made again for as long as the streams
//! have what its window read. It is published only if it has the digest of the part that it replaces.
//! Today's rules may give a part of an older version another digest. Its records and counts then [confirm it](crate::older_rules).
//! A repair is safe beside a running cluster, in which it is just one more assembler.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use etg_assembler::{Assembler, Guesses, saved_in_parts};
use etg_core::{
    Block, Gaps, IndexOutcome, IndexRequest, IndexedBlock, PartSummary, Plan, Stop, StreamPlan,
    Version, WindowId,
};
use etg_rpc::Route;
use etg_rpc::protocol::{Answer, Call, Index};
use etg_span::{Format, Shard, TraceId};
use etg_store::{PartStatus, PartWriter, Store, StoreError, StoredPlan};
use etg_stream::{Interval, StreamId};

use crate::RebuildError;
use crate::older_rules::OlderPart;

/// Names a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartId {
    /// The part's window.
    pub window: WindowId,
    /// The number of its shard.
    pub shard: u32,
}

impl fmt::Display for PartId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "part {} of window {}", self.shard, self.window)
    }
}

/// What a repair has found and done.
#[derive(Debug, Default)]
pub struct RepairReport {
    /// How many parts were looked at.
    pub checked: u64,
    /// The parts that were damaged or missing, and are intact again.
    pub rebuilt: Vec<PartId>,
    /// The parts that are still damaged or missing.
    pub not_rebuilt: Vec<(PartId, RebuildError)>,
    /// How many objects were deleted because nothing refers to them.
    pub leftovers_deleted: usize,
}

impl RepairReport {
    /// A part of which it is unknown whether it can be rebuilt. While there is one, no part may be given up, as the
    /// others may lack nothing but its records.
    pub fn undecided(&self) -> Option<&(PartId, RebuildError)> {
        self.not_rebuilt.iter().find(|(_, reason)| !reason.is_lasting())
    }
}

/// One pass over all the parts that retention has kept.
#[derive(Clone, Copy)]
pub struct Repair<'a> {
    /// Makes the parts, and gives the store, which must be [replacing pages](Store::replacing_pages).
    pub assembler: &'a Assembler,
    /// Whether to rebuild a part even if no digest is left to compare it with.
    pub trusts_streams: bool,
}

impl<'a> Repair<'a> {
    /// Rebuilds what can be rebuilt, and then deletes what failed writers have left behind.
    pub async fn run(self) -> Result<RepairReport, StoreError> {
        let (store, mut report) = (&self.assembler.store, RepairReport::default());
        let Some(latest) = store.latest_plan().await? else { return Ok(report) };
        let end = latest.window.next();
        let finished_below = if store.has_ended().await? { end } else { latest.finished_below };
        let mut window = store.low_watermark().await?.window;
        let mut guesses = Guesses::default();
        while window < end {
            let plan = match store.existing_plan(window).await {
                Err(StoreError::Expired { low_watermark, .. }) => {
                    window = low_watermark;
                    continue;
                }
                plan => plan?,
            };
            for shard in plan.shards() {
                report.checked += 1;
                let part = PartId { window, shard: shard.index() };
                match self.repair_part(&plan, shard, window < finished_below, &guesses).await {
                    Ok(is_rebuilt) => report.rebuilt.extend(is_rebuilt.then_some(part)),
                    Err(_) if store.low_watermark().await?.window > window => {}
                    Err(mut error) => {
                        if error.is_lasting() && plan.table.is_some() && !plan.is_stand_in() {
                            match self.approximate(&plan, shard, &guesses).await {
                                Ok((summary, store)) => guesses.add(summary, store),
                                // Later parts may seem lost only for want of this guess.
                                Err(failure) if !failure.is_lasting() => error = failure,
                                Err(_) => {}
                            }
                        }
                        report.not_rebuilt.push((part, error));
                    }
                }
            }
            window = window.next();
        }
        report.leftovers_deleted = store.tidy(finished_below).await? + store.sweep().await?;
        Ok(report)
    }

    /// Writes the parts that an unfinished window lacks, as the cluster would.
    pub async fn finish_window(self, plan: &StoredPlan) -> Result<(), RebuildError> {
        let Assembler { store, manifest, .. } = self.assembler;
        let gaps = store.gaps(manifest).await?;
        for shard in plan.shards() {
            if !store.has_part(plan.window, shard).await? {
                self.assembler.prepare(plan.clone(), shard, &gaps).await?.finish().await?;
            }
        }
        Ok(())
    }

    /// Indexes `interval` anew, for a stand-in that comes before the plan `next`.
    pub async fn index_again(
        self,
        mut interval: Interval,
        next: &Plan,
    ) -> Result<Vec<IndexedBlock>, RebuildError> {
        let (collectors, mut blocks) = (self.assembler.collectors(), Vec::new());
        loop {
            let (bytes_max, error_bytes_max) = (Block::BYTES_MAX, usize::MAX);
            let call = Call::Index(Index {
                analysis: Default::default(),
                requests: vec![IndexRequest { interval, bytes_max, error_bytes_max, turn: 0 }],
                error_rules: next.settings.error_rules.clone(),
                window: next.window,
                first_plan_needed: next.window,
                receivers_millis: 0,
                unowned_from: next.window,
            });
            let (route, step) = (Route::Index(interval.stream, 0), self.assembler.watchdog.step());
            let answer = collectors.ask(route, &call, &step, drop).await?;
            let (_, Answer::Indexed(mut outcomes, ..)) = answer else { break };
            let Some(IndexOutcome::Block(indexed, stop)) = outcomes.pop() else { break };
            let from = std::mem::replace(&mut interval.from, indexed.block.end);
            blocks.push(indexed);
            if stop == Stop::IntervalEnd {
                return Ok(blocks);
            } else if from == interval.from {
                break;
            }
        }
        Err(RebuildError::InputIsGone(format!(
            "stream {} is not what the store has read",
            self.assembler.manifest.stream_name(interval.stream)
        )))
    }

    /// The traces that were `admitted` in those windows, and whose rows a short log has had saved in the parts before the
    /// window of `plan`. Some may be released since.
    pub async fn saved_traces(
        self,
        admitted: &Range<WindowId>,
        plan: &Plan,
    ) -> Result<BTreeSet<TraceId>, StoreError> {
        saved_in_parts(&self.assembler.store, plan, admitted).await
    }

    /// Returns whether the part had to be rebuilt.
    async fn repair_part(
        self,
        plan: &StoredPlan,
        shard: Shard,
        is_finished: bool,
        guesses: &Guesses,
    ) -> Result<bool, RebuildError> {
        let (store, window) = (&self.assembler.store, plan.window);
        if store.is_intact(plan, shard).await? {
            return Ok(false);
        } else if plan.is_stand_in() {
            return Err(RebuildError::PlanIsGone);
        }
        let summary = match store.part_summary(window, shard).await? {
            Some(summary) => PartStatus::Written(summary),
            None => store.part_status(window, shard).await?,
        };
        let known = match summary {
            PartStatus::Written(summary) => Some((summary.digest, summary.gaps)),
            // It is still to be written, and that is the cluster's work.
            PartStatus::Absent if !is_finished => return Ok(false),
            _ => store.spare_digest(plan, shard).await?,
        };
        let is_older = plan.version < Version::NEWEST && plan.table.is_some();
        // The hash of a line is that of its place, so only the digest shows a changed one.
        let has_other_rules = is_older && self.assembler.manifest.input != Format::Lines;
        if known.is_none() && is_older {
            return Err(RebuildError::OtherRules(plan.version));
        } else if known.is_none() && !self.trusts_streams {
            return Err(RebuildError::NoDigest);
        }
        let Gaps(mut gaps) = store.gaps(&self.assembler.manifest).await?;
        gaps.truncate(known.map_or(usize::MAX, |(_, gaps)| gaps as usize));
        let gaps = Gaps(gaps);
        let part =
            match (self.remake(plan, shard, &gaps, known.map(|it| it.0), guesses).await, summary) {
                (
                    Err(error @ (RebuildError::OtherRules(_) | RebuildError::TableIsGone)),
                    PartStatus::Written(summary),
                ) if has_other_rules => {
                    let (assembler, plan) = (self.assembler, plan.clone());
                    OlderPart { assembler, plan, shard, gaps, guesses }
                        .remake(summary)
                        .await?
                        .ok_or(error)?
                }
                (part, _) => part?,
            };
        // What seems damaged may be read later, or on another machine. So nothing goes before its successor is ready.
        let part = part.seal().await?;
        store.discard_part(plan, shard).await?;
        part.publish().await?;
        store.discard_pages(window, shard).await?;
        Ok(true)
    }

    /// Makes a part again, which must have the `digest` if that is known. If something is lost that it was made from,
    /// the part is guessed.
    async fn remake<'b>(
        self,
        plan: &StoredPlan,
        shard: Shard,
        gaps: &Gaps,
        digest: Option<u64>,
        guesses: &'b Guesses,
    ) -> Result<PartWriter<'b>, RebuildError>
    where
        'a: 'b,
    {
        let mut made = self.assembler.prepare(plan.clone(), shard, gaps).await;
        if let Ok(part) = &mut made {
            self.confirm_by_errors(plan, part, digest).await?;
        }
        let (error, confirming) = match made {
            Ok(part) if digest.map_or(!part.is_degraded(), |it| it == part.digest()) => {
                return Ok(part);
            }
            // Without a digest, a guess counts only if it shows that the lost postings make no difference.
            Ok(part) if part.is_degraded() => {
                (RebuildError::TableIsGone, digest.unwrap_or(part.digest()))
            }
            Ok(_) if plan.version < Version::NEWEST => {
                return Err(RebuildError::OtherRules(plan.version));
            }
            // For a while after a loss of postings, tables mark traces that this one need not.
            Ok(_) => match (RebuildError::Differs(self.read_ranges(plan)), digest) {
                (error, Some(digest)) if plan.table.is_some() => (error, digest),
                (error, _) => return Err(error),
            },
            Err(error) => match (RebuildError::from(error), digest) {
                (error @ RebuildError::RecordsAreGone(_), Some(digest)) => (error, digest),
                (error, _) => return Err(error),
            },
        };
        let guesses = Some((guesses, &self.assembler.store));
        let mut guessed =
            self.assembler.prepare_from_rebuilt_table(plan.clone(), shard, gaps, guesses).await;
        if let Ok(part) = &mut guessed {
            self.confirm_by_errors(plan, part, digest).await?;
        }
        match guessed {
            Ok(part)
                if part.digest() == confirming && (digest.is_some() || !part.is_degraded()) =>
            {
                Ok(part)
            }
            Ok(_) => Err(error),
            Err(failure) => match RebuildError::from(failure) {
                failure if failure.is_lasting() => Err(error),
                failure => Err(failure),
            },
        }
    }

    /// If the `digest` covers something that cannot be made again, has `part` take it provided that its error traces match.
    async fn confirm_by_errors(
        self,
        plan: &Plan,
        part: &mut PartWriter<'_>,
        digest: Option<u64>,
    ) -> Result<(), StoreError> {
        let Some(digest) = digest.filter(|_| plan.may_sample()) else { return Ok(()) };
        let is_log_short = plan.table.as_ref().is_some_and(|it| it.kept_millis.is_some());
        if self.assembler.store.has_sampled_expired(plan.window).await? {
            part.confirm_without_sampled(digest).await?;
        } else if plan.version == Version::V13 && is_log_short {
            // Such a digest may cover the rows that the first writer happened to save.
            part.confirm_by_errors(digest);
        }
        Ok(())
    }

    /// Makes a part that cannot be rebuilt as well as the streams allow, in memory, for the sake of its records.
    async fn approximate(
        self,
        plan: &StoredPlan,
        shard: Shard,
        guesses: &Guesses,
    ) -> Result<(PartSummary, Store), RebuildError> {
        let (assembler, memory) = (self.assembler, Store::in_memory());
        let gaps = assembler.store.gaps(&assembler.manifest).await?;
        let part = assembler.prepare_from_rebuilt_table(
            plan.clone(),
            shard,
            &gaps,
            Some((guesses, &memory)),
        );
        let summary = part.await?.finish().await?;
        Ok((summary, memory))
    }

    /// Where a change must be. A digest cannot tell in which stream.
    fn read_ranges(self, plan: &StoredPlan) -> String {
        let streams = (0..).map(StreamId).zip(&plan.streams).filter(|(_, s)| !s.read.is_empty());
        let ranges = streams.map(|(id, StreamPlan { read, .. })| {
            let name = self.assembler.manifest.stream_name(id);
            format!("{} to {} of {name}", read.start, read.end.back(1))
        });
        ranges.collect::<Vec<_>>().join(", ")
    }
}
