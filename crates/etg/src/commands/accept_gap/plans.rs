//! Gives up plans that are damaged or missing. `etg_store::LostPlans` explains the two ways.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use etg_cluster::Repair;
use etg_core::{BlockEntry, Cursor, Gap, Interval, StreamId, StreamPlan, WindowId};
use etg_log::Log;
use etg_source::{Files, open_one};
use etg_status::Observer;
use etg_status::words::several;
use etg_store::{LostPlans, LostRun, StoredPlan, Stretch};

use super::Search;
use crate::commands::repair;
use crate::flags::{EndFlags, Source, log_location};
use crate::terminal::say;

impl Search {
    pub(super) async fn give_up_plans(&self) -> Result<bool> {
        let (mut has_found, mut has_rewound) = (false, false);
        // Each step changes what is known: a plan that becomes the newest knows of fewer finished windows.
        let runs = loop {
            let LostPlans { copied, runs, mut tail } = self.store.lost_plans().await?;
            has_found |= !(copied.is_empty() && runs.is_empty() && tail.is_none());
            if tail.is_none() && !runs.is_empty() {
                tail = self.tail_that_saves_traces(&runs).await?;
            }
            match tail {
                Some(tail) => {
                    self.rewind(tail).await?;
                    has_rewound = true;
                }
                None if !copied.is_empty() => self.restore(copied).await?,
                None if std::mem::take(&mut has_rewound) => {
                    // That can lead to a further rewind, which must not pass what the streams have lost.
                    let gaps = self.store.gaps(&self.manifest).await?;
                    if gaps.in_force().all(|(_, gap)| gap.lost_plan.is_some())
                        && let Some(oldest) = self.oldest_unfinished().await?
                    {
                        self.store.delete_stand_ins_needed_by(&oldest).await?;
                    }
                }
                None => break runs,
            }
            if self.args.dry_run {
                return Ok(true);
            }
        };
        has_found |= self.withdraw_gaps().await?;
        let oldest = self.oldest_unfinished().await?;
        for windows in runs.into_iter().rev() {
            let needed_by = oldest.as_ref().filter(|it| it.first_plan_needed < windows.end);
            self.give_up_run(self.store.lost_run(windows).await?, needed_by).await?;
        }
        Ok(has_found)
    }

    /// This goes by the store alone, so it also completes a run that was interrupted after its rewind.
    async fn withdraw_gaps(&self) -> Result<bool> {
        let obsolete = self.store.obsolete_gaps(&self.manifest).await?;
        for &place in &obsolete {
            say!("an earlier gap was for lost plans of windows that are now planned anew");
            if !self.args.dry_run {
                self.store.accept_gap(&Gap { withdraws: Some(place), ..Gap::default() }).await?;
                say!("withdrew it, so its spans are read again");
            }
        }
        Ok(!obsolete.is_empty())
    }

    /// The plan of the oldest window that may be unfinished. No later one needs more.
    async fn oldest_unfinished(&self) -> Result<Option<StoredPlan>> {
        match self.store.latest_plan().await? {
            Some(latest) if !self.store.has_ended().await? => {
                Ok(Some(self.store.existing_plan(latest.finished_below).await?))
            }
            _ => Ok(None),
        }
    }

    /// The windows from the first of `runs` that a table of traces still needs, and whose stand-ins would cost traces
    /// that the streams still have. Those are the traces that may be pending since then, and those of lost parts.
    async fn tail_that_saves_traces(
        &self,
        runs: &[Range<WindowId>],
    ) -> Result<Option<Range<WindowId>>> {
        let Some(oldest) = self.oldest_unfinished().await? else { return Ok(None) };
        let Some(table) = &oldest.table else { return Ok(None) };
        for run in runs.iter().filter(|it| oldest.first_plan_needed < it.end) {
            let costs_traces = table.pending_from < run.end
                || self.store.lost_run(run.clone()).await?.traces_lost > 0;
            if costs_traces
                && self.store.can_rewind(run.start).await?
                && self.check_streams_reach(run.start).await.is_ok()
            {
                return Ok(self.store.latest_window().await?.map(|it| run.start..it.next()));
            }
        }
        Ok(None)
    }

    async fn restore(&self, copied: Vec<WindowId>) -> Result<()> {
        for window in copied {
            say!("the plan of window {window} is lost, and the next has a copy of it");
            if !self.args.dry_run {
                self.store.restore_plan(window).await?;
                say!("restored it, which loses nothing");
            }
        }
        Ok(())
    }

    async fn rewind(&self, tail: Range<WindowId>) -> Result<()> {
        let traces = self.store.count_traces(&tail).await?;
        say!(
            "the plan of window {} is lost, and nothing can stand in for it without a loss of traces",
            tail.start
        );
        say!(
            "this sets {} aside, with {}, which the cluster outputs again as far as the streams still \
             have their spans; readers that have passed there must start again",
            describe(&tail),
            several(traces, "trace")
        );
        say!(
            "the present settings apply, so a trace that only a removed rule has made fail is not output again"
        );
        if traces > 0
            && let Err(error) = self.check_streams_reach(tail.start).await
        {
            say!(
                "the streams cannot be read from there, so those traces may not be output again: {error:#}"
            );
            ensure!(
                self.args.dry_run || self.args.yes,
                "nothing was given up; if the streams are gone for good, add --yes"
            );
        }
        let observer = Observer::new(self.store.clone(), self.manifest.clone(), None);
        ensure!(
            self.args.dry_run || !observer.without_collectors().finds_an_assembler().await,
            "nothing was given up; stop the assemblers first"
        );
        if self.is_confirmed()? {
            let aside = self.store.rewind(&self.manifest, tail.start).await?;
            say!(
                "accepted: the cluster can go on from window {}; what was there is in {aside}/, which \
                 `etg cat` and `etg export` take as a --store",
                tail.start
            );
        }
        Ok(())
    }

    /// Fails unless the streams still have the errors of all traces that were not output before `window`.
    async fn check_streams_reach(&self, window: WindowId) -> Result<()> {
        let Self { args, manifest, .. } = self;
        let (location, end) = (&args.store.location, EndFlags::default());
        let source =
            args.streams.open(location, manifest, &end, repair::MEMORY_BYTES_PER_ROLE).await?;
        let extents = match manifest.log {
            Some(_) => {
                Log::open(&log_location(args.streams.source.as_ref(), location)?)?.extents().await?
            }
            None => Vec::new(),
        };
        for (stream, from) in (0..).map(StreamId).zip(self.pending_from(window).await?) {
            // Trimming keeps one segment below the floor. If it was interrupted, any of the older ones may be left.
            let floor = extents.get(stream.index()).map_or(0, |it| it.start);
            ensure!(floor <= from.offset + 1, "stream {} is trimmed", manifest.stream_name(stream));
            // A check of the cursor alone would pass at the start of a log whose first segments are deleted.
            let read = async {
                let until = source.ends(&[stream]).await?.ends.remove(0)?.max(from.end());
                let interval = [Interval { stream, from, until }];
                open_one(&*source, &interval, 1).await?.read(&mut [0], 1).await
            };
            read.await.with_context(|| format!("stream {}", manifest.stream_name(stream)))?;
        }
        Ok(())
    }

    /// For each stream, where those errors begin.
    async fn pending_from(&self, window: WindowId) -> Result<Vec<Cursor>> {
        let Self { store, manifest, .. } = self;
        let Some(before) = window.0.checked_sub(1) else {
            let starts = manifest.topic.iter().flat_map(|it| it.start_offsets.iter().copied());
            let starts = starts.chain(std::iter::repeat(0)).take(manifest.streams.len());
            return Ok(starts.map(Cursor::at).collect());
        };
        let plan = store.existing_plan(WindowId(before)).await?;
        let Some(table) = &plan.table else {
            let cursor = |it: &StreamPlan| match manifest.has_record_offsets() {
                true => Cursor::at(it.needed_from.offset),
                false => it.indexed,
            };
            return Ok(plan.streams.iter().map(cursor).collect());
        };
        let first = store.existing_plan(table.pending_from).await?;
        let blocks = first.blocks()?;
        let cursor = |(stream, planned): (StreamId, &StreamPlan)| {
            let block = blocks.iter().map(|it| &it.indexed.block).find(|it| it.stream == stream);
            block.map_or(planned.indexed, |it| it.start)
        };
        Ok((0..).map(StreamId).zip(&first.streams).map(cursor).collect())
    }

    async fn give_up_run(&self, run: LostRun, needed_by: Option<&StoredPlan>) -> Result<()> {
        match run.windows.start.next() == run.windows.end {
            true => say!("the plan of {} is lost", describe(&run.windows)),
            false => say!("the plans of {} are lost", describe(&run.windows)),
        }
        match run.traces_lost {
            0 => say!(
                "giving that up loses no trace that is output, but parts that need it can no longer be rebuilt"
            ),
            traces => say!("so are parts with {}, which this gives up", several(traces, "trace")),
        }
        let (mut blocks, mut lost) = (Vec::new(), Vec::new());
        for &stretch in &run.stretches {
            let indexed = match needed_by {
                Some(plan) if plan.table.is_none() => self.index_again(stretch, plan, &run).await?,
                _ => None,
            };
            if needed_by.is_some() && indexed.is_none() && stretch.from.0 < stretch.until.0 {
                lost.push((stretch.stream, stretch.from.1.offset..stretch.until.1.end().offset));
            }
            blocks.extend(indexed.unwrap_or_else(|| stretch.blanks().collect()));
        }
        if !lost.is_empty() {
            say!(
                "the cluster still needs what was listed there, so this also gives up those spans, and the \
                 traces whose first error is among them, unless they are output already; traces whose \
                 lookback reaches there are marked as possibly incomplete"
            );
        }
        if !self.is_confirmed()? {
            return Ok(());
        }
        if let Some(plan) = needed_by.filter(|_| !lost.is_empty()) {
            let (window, time) = (plan.window, plan.time);
            let lost_plan = Some(WindowId(run.windows.end.0 - 1));
            let gap = Gap { lost, was_indexed: true, window, time, lost_plan, ..Gap::default() };
            self.store.accept_gap(&gap).await?;
        }
        self.store.give_up_plans(&run, &blocks).await?;
        say!("accepted: the cluster and readers can go on");
        Ok(())
    }

    /// Blocks for `stretch`, which are real as far as the window of `plan` needs them, unless the stream has lost that.
    async fn index_again(
        &self,
        stretch: Stretch,
        plan: &StoredPlan,
        run: &LostRun,
    ) -> Result<Option<Vec<BlockEntry>>> {
        let Self { args, store, manifest, .. } = self;
        let [passed, mut needed] = stretch.split(plan.streams[stretch.stream.index()].needed_from);
        // No plan has the checksum by which a collector recognises a file in the middle of the stretch.
        if let Some(Source::Folder(folder)) =
            args.streams.source.as_ref().filter(|_| manifest.log.is_none())
            && needed.from.1.check == 0
        {
            let files = Files::new(folder, &manifest.streams, false);
            needed.from.1 = files.cursor_at(stretch.stream, needed.from.1.offset)?;
        }
        let assembler =
            &repair::assembler(&args.streams, &args.store.location, store, manifest).await?;
        match (Repair { assembler, trusts_streams: false }).index_again(needed, &run.next).await {
            Ok(blocks) => Ok(Some(passed.blanks().chain(blocks).collect())),
            Err(reason) if reason.is_lasting() && manifest.has_record_offsets() => Ok(None),
            Err(reason) => bail!("cannot list the blocks of that plan again: {reason}"),
        }
    }
}

fn describe(windows: &Range<WindowId>) -> String {
    match windows.end.0 - 1 {
        last if last == windows.start.0 => format!("window {last}"),
        last => format!("windows {} to {last}", windows.start),
    }
}
