//! Gives up plans that are damaged or missing. `etg_store::LostPlans` explains the two ways.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use etg_core::{Gap, Gaps, StreamPlan, WindowId};
use etg_log::Log;
use etg_source::{SourceError, open_one};
use etg_status::words::several;
use etg_store::{LostPlans, LostRun, StoreError, StoredPlan};
use etg_stream::{Cursor, Interval, StreamId};

use super::freed::freed_bytes;
use super::stretches::Listed;
use super::{Search, assemblers};
use crate::commands::repair;
use crate::flags::EndFlags;
use crate::terminal::say;

/// What the streams lack for making some windows again.
struct Lack {
    reason: String,
    /// They lack only some ranges, and have the start of what is needed.
    is_partial: bool,
}

impl Search {
    pub(super) async fn give_up_plans(&self) -> Result<bool> {
        let mut has_found = self.store.is_being_rewound().await?;
        if has_found {
            say!("an earlier run has not finished setting windows aside");
        }
        // Each step changes what is known: a plan that becomes the newest knows of fewer finished windows.
        let runs = loop {
            let LostPlans { copied, runs, mut tail } = self.store.lost_plans().await?;
            has_found |= !(copied.is_empty() && runs.is_empty() && tail.is_none());
            if tail.is_none() && !runs.is_empty() {
                tail = self.tail_that_saves_traces(&runs).await?;
            }
            match tail {
                Some(tail) => self.rewind(tail).await?,
                None if !copied.is_empty() => self.restore(copied).await?,
                None if self.store.is_being_rewound().await? => self.finish_rewind().await?,
                None => break runs,
            }
            if self.args.dry_run {
                return Ok(true);
            }
        };
        has_found |= self.withdraw_gaps().await?;
        let oldest = self.oldest_unfinished().await?;
        let needed_by =
            |run: &LostRun| oldest.as_ref().filter(|it| it.first_plan_needed < run.windows.end);
        let was_interrupted = !self.provisional_gaps().await?.is_empty();
        let (mut lost, mut lacks_parts) = (Vec::new(), was_interrupted);
        for windows in runs.into_iter().rev() {
            let mut run = self.store.lost_run(windows).await?;
            if was_interrupted || needed_by(&run).is_some() {
                lacks_parts |= self.store.find_lost_parts(&mut run).await?;
            }
            lost.push(run);
        }
        if was_interrupted {
            say!("an earlier run has not finished listing the spans of lost plans again");
        }
        for run in &lost {
            self.give_up_run(run, needed_by(run), lacks_parts).await?;
        }
        self.replace_tables().await?;
        Ok(has_found || was_interrupted)
    }

    async fn finish_rewind(&self) -> Result<()> {
        if self.args.dry_run {
            return Ok(());
        }
        self.check_assemblers_are_stopped().await?;
        // That can lead to a further rewind, which must not pass what the streams have lost.
        let gaps = self.store.gaps(&self.manifest).await?;
        if gaps.in_force().all(|(_, gap)| gap.lost_plan.is_some())
            && let Some(oldest) = self.oldest_unfinished().await?
        {
            self.store.delete_stand_ins_needed_by(&oldest).await?;
        }
        Ok(self.store.finish_rewind(&self.manifest).await?)
    }

    /// This goes by the store alone, so it also completes a run that was interrupted after its rewind.
    async fn withdraw_gaps(&self) -> Result<bool> {
        let obsolete = self.store.obsolete_gaps(&self.manifest).await?;
        for &place in &obsolete {
            say!("an earlier gap was only for windows that are now planned anew");
            if !self.args.dry_run {
                self.store.accept_gap(&Gap { withdraws: Some(place), ..Gap::default() }).await?;
                say!("withdrew it, so its spans are read again if the streams have them");
            }
        }
        Ok(!obsolete.is_empty())
    }

    /// The plan of the oldest window that may be unfinished. No later one needs more.
    pub(super) async fn oldest_unfinished(&self) -> Result<Option<StoredPlan>> {
        match self.store.latest_plan().await? {
            Some(latest) if !self.store.has_ended().await? => {
                Ok(Some(self.store.existing_plan(latest.finished_below).await?))
            }
            _ => Ok(None),
        }
    }

    /// The windows from the first of `runs` that a table of traces still needs, and whose stand-ins would cost traces
    /// that the streams still have. Those are the traces that may be pending since then, those with spans in blocks that are not
    /// owned yet, and those of lost or damaged parts.
    async fn tail_that_saves_traces(
        &self,
        runs: &[Range<WindowId>],
    ) -> Result<Option<Range<WindowId>>> {
        let Some(oldest) = self.oldest_unfinished().await? else { return Ok(None) };
        let Some(table) = &oldest.table else { return Ok(None) };
        for run in runs.iter().filter(|it| oldest.first_plan_needed < it.end) {
            let has_lost_output = self.store.lost_run(run.clone()).await?.traces_lost > 0
                || self.store.has_damaged_traces(run).await?;
            let costs_traces =
                has_lost_output || table.pending_from.min(table.unowned_from) < run.end;
            // A stand-in would record the lost output as done, for good. A rewind makes as much of it again as the streams
            // allow, and only sets aside what it cannot make.
            let is_worthwhile = |lack: Lack| lack.is_partial && has_lost_output;
            if costs_traces
                && self.store.can_rewind(run.start).await?
                && !self.is_copied(run.start).await?
                && self.what_streams_lack(run.start).await?.is_none_or(is_worthwhile)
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
        let starts_over = !self.store.can_rewind(tail.start).await?;
        let freed = self.gap_for_rewind(if starts_over { WindowId(0) } else { tail.start }).await;
        let freed = freed.context("nothing was given up; restore the plans from a backup")?;
        for (stream, range) in freed.iter().flat_map(|it| &it.lost) {
            say!(
                "the start of stream {} was freed, so this gives up its first {} bytes; the traces that the \
                 streams have by now are marked as possibly incomplete",
                self.manifest.stream_name(*stream),
                range.end
            );
            ensure!(
                self.args.dry_run || self.args.yes,
                "nothing was given up; restore the plans from a backup, or add --yes"
            );
        }
        if starts_over {
            say!(
                "retention has kept no earlier window to go on from, so the cluster starts over with the oldest \
                 spans that the streams have, and may also output traces again that retention has deleted"
            );
            ensure!(
                self.args.dry_run || self.args.yes,
                "nothing was given up; restore the plans from a backup, or add --yes"
            );
        } else if traces > 0
            && let Some(Lack { reason, .. }) = self.what_streams_lack(tail.start).await?
        {
            say!(
                "the streams cannot be read from there, so those traces may not be output again: {reason}"
            );
            ensure!(
                self.args.dry_run || self.args.yes,
                "nothing was given up; if the streams are gone for good, add --yes"
            );
        }
        self.check_nothing_copied_is_rewound(tail.start).await?;
        self.check_assemblers_are_stopped().await?;
        if self.is_confirmed().await? {
            if let Some(gap) = freed {
                self.store.accept_gap(&gap).await?;
            }
            let next = if starts_over { WindowId(0) } else { tail.start };
            self.store.accept_gap(&Gap { rewinds_to: Some(next), ..Gap::default() }).await?;
            let aside = self.store.rewind(&self.manifest, tail.start).await?;
            say!(
                "accepted: the cluster can go on from window {next}; what was there is in {aside}/, which \
                 `etg cat` and `etg export` take as a --store"
            );
        }
        Ok(())
    }

    async fn check_nothing_copied_is_rewound(&self, window: WindowId) -> Result<()> {
        if self.is_copied(window).await? {
            say!(
                "but traces that `etg migrate` has copied are not output again, and are only set aside"
            );
            ensure!(
                self.args.dry_run || self.args.yes,
                "nothing was given up; migrate the old store again, restore the plans from a backup, or add --yes"
            );
        }
        Ok(())
    }

    /// Whether `etg migrate` has made `window`. Its windows are at the time 0, and all but the last have a part.
    async fn is_copied(&self, window: WindowId) -> Result<bool> {
        let (Some(_), Some(before)) = (&self.manifest.migrated, window.0.checked_sub(1)) else {
            return Ok(self.manifest.migrated.is_some());
        };
        let before = self.store.intact_plan(WindowId(before)).await?;
        Ok(before.is_some_and(|it| it.time.0 == 0 && it.shards > 0))
    }

    /// The gap for the freed starts of files that must be accepted before the cluster goes on from `window`. If
    /// any plan is kept, that gap is left to a later search, and this only checks that there can be one.
    async fn gap_for_rewind(&self, window: WindowId) -> Result<Option<Gap>> {
        let Some(last_kept) = window.0.checked_sub(1) else {
            return self.gap_for_freed_starts().await;
        };
        self.check_lines_go_on_from(&self.store.existing_plan(WindowId(last_kept)).await?).await?;
        Ok(None)
    }

    async fn check_assemblers_are_stopped(&self) -> Result<()> {
        if self.args.dry_run {
            return Ok(());
        }
        assemblers::check_stopped(&self.store, &self.args.store.location, self.args.assume_stopped)
            .await
    }

    /// Whether the log of requests has no intact ID, or some file is missing.
    async fn are_streams_gone(&self) -> Result<bool> {
        let manifest = &self.manifest;
        if manifest.log.is_some() {
            let location = self.log_location()?;
            if location.open()?.is_none() {
                return Ok(true);
            }
            return match Log::open(&location)?.id().await {
                Err(StoreError::Damaged { .. }) => Ok(true),
                id => Ok(id?.is_none()),
            };
        }
        let Some(folder) = self.folder() else { return Ok(false) };
        let is_gone = |name| folder.join(name).try_exists().map(|it| !it);
        let mut streams = self.unrotated_streams().await?.into_iter();
        Ok(streams
            .try_fold(!folder.try_exists()?, |any, (_, name)| is_gone(name).map(|it| any || it))?)
    }

    /// Says what the streams lack, unless they have the errors of all traces that were not output before `window`. It
    /// fails if they cannot be read now.
    async fn what_streams_lack(&self, window: WindowId) -> Result<Option<Lack>> {
        let lacks_start = |reason| Ok(Some(Lack { reason, is_partial: false }));
        if self.are_streams_gone().await? {
            return lacks_start("they are missing, or are not mounted".into());
        }
        let Self { args, manifest, .. } = self;
        let (location, end) = (&args.store.location, EndFlags::default());
        let source =
            args.streams.open(location, manifest, &end, repair::MEMORY_BYTES_PER_ROLE).await?;
        let damage = match manifest.log {
            Some(_) => Log::open(&self.log_location()?)?.find_damage(&[]).await?,
            None => Vec::new(),
        };
        let gaps = self.store.gaps(manifest).await?;
        let gaps = gaps.in_force().map(|it| it.1.clone()).filter(|it| it.lost_plan.is_none());
        let (gaps, mut hole) = (Gaps(gaps.collect()), None);
        for (stream, from) in (0..).map(StreamId).zip(self.pending_from(window).await?) {
            // Trimming keeps one segment below the floor. If it was interrupted, any of the older ones may be left.
            let (damage, name) = (damage.get(stream.index()), manifest.stream_name(stream));
            if damage.is_some_and(|it| it.floor > from.offset + 1) {
                return lacks_start(format!("stream {name} is trimmed"));
            }
            // A cursor at the very start has no checksum.
            let file = self.folder().filter(|_| from.offset == 0).map(|it| it.join(&name));
            if file.is_some_and(|it| freed_bytes(&it).is_some()) {
                return lacks_start(format!("the start of stream {name} was freed"));
            }
            let lost = damage.into_iter().flat_map(|it| it.lost.clone()).chain(gaps.of(stream));
            if let Some(start) = lost.filter(|it| it.end > from.offset).map(|it| it.start).min() {
                let reason = format!("stream {name} has a gap");
                if start <= from.offset {
                    return lacks_start(reason);
                }
                hole = Some(Lack { reason, is_partial: true });
            }
            // A check of the cursor alone would pass at the start of a log whose first segments are deleted.
            let read = async {
                let until = source.ends(&[stream]).await?.ends.remove(0)?.max(from.end());
                let interval = [Interval { stream, from, until }];
                open_one(&*source, &interval, 1).await?.read(&mut [0], 1).await
            };
            match read.await {
                Err(error @ (SourceError::Changed(_) | SourceError::BeyondEnd)) => {
                    return lacks_start(format!("stream {name}: {error}"));
                }
                read => read.with_context(|| format!("cannot read stream {name}"))?,
            };
        }
        Ok(hole)
    }

    /// For each stream, where those errors begin.
    async fn pending_from(&self, window: WindowId) -> Result<Vec<Cursor>> {
        let Self { store, manifest, .. } = self;
        let starts = manifest.topic.iter().flat_map(|it| it.start_offsets.iter().copied());
        let starts = starts.chain(std::iter::repeat(0)).take(manifest.streams.len());
        let starts = Vec::from_iter(starts.map(Cursor::at));
        let Some(before) = window.0.checked_sub(1) else { return Ok(starts) };
        let plan = store.existing_plan(WindowId(before)).await?;
        let Some(table) = &plan.table else {
            let cursor = |it: &StreamPlan| match manifest.has_record_offsets() {
                true => Cursor::at(it.needed_from.offset),
                false => it.indexed,
            };
            return Ok(plan.streams.iter().map(cursor).collect());
        };
        let Some(first) = store.intact_plan(table.pending_from).await? else {
            let kept = store.low_watermark().await?.plans_from.0..table.pending_from.0;
            for earlier in kept.rev().map(WindowId) {
                if let Some(plan) = store.intact_plan(earlier).await? {
                    return Ok(plan.streams.iter().map(|it| it.indexed).collect());
                }
            }
            return Ok(starts);
        };
        let blocks = first.blocks()?;
        let cursor = |(stream, planned): (StreamId, &StreamPlan)| {
            let block = blocks.iter().map(|it| &it.indexed.block).find(|it| it.stream == stream);
            block.map_or(planned.indexed, |it| it.start)
        };
        Ok((0..).map(StreamId).zip(&first.streams).map(cursor).collect())
    }

    /// If it `keeps_tables` for the sake of lost parts, they must be [replaced](Self::replace_tables) afterwards.
    async fn give_up_run(
        &self,
        run: &LostRun,
        needed_by: Option<&StoredPlan>,
        keeps_tables: bool,
    ) -> Result<()> {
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
        let Listed { blocks, lost } = self.list_again(run, needed_by).await?;
        if !lost.is_empty() {
            say!(
                "the cluster still needs what was listed there, and the streams have lost some of it, so this \
                 also gives up those spans, and the traces whose first error is among them, unless they are \
                 output already; traces whose lookback reaches there are marked as possibly incomplete"
            );
        }
        let rebuilds_tables =
            run.next.table.is_some() && blocks.iter().any(|it| it.indexed.block.counts.spans > 0);
        if rebuilds_tables {
            say!(
                "the streams still have spans that were listed there, so they are listed again, and the \
                 assemblers will rebuild their saved tables"
            );
            self.check_assemblers_are_stopped().await?;
        }
        if !self.is_confirmed().await? {
            return Ok(());
        }
        let needed_by = needed_by.map(|it| &**it);
        if let Some(plan) = needed_by.filter(|_| !lost.is_empty()) {
            self.store.accept_gap(&run.gap(lost, plan)).await?;
        }
        match needed_by.filter(|_| rebuilds_tables) {
            Some(plan) if keeps_tables => {
                let all = run.stretches.iter().map(|it| (it.stream, it.offsets()));
                let gap = run.gap(all.filter(|it| !it.1.is_empty()).collect(), plan);
                self.store.accept_gap(&Gap { is_provisional: true, ..gap }).await?;
            }
            Some(_) => self.store.delete_tables_beyond(WindowId(0)).await?,
            None => {}
        }
        self.store.give_up_plans(run, &blocks, needed_by).await?;
        if run.traces_lost > 0 {
            self.tell_the_page(run.windows.clone()).await?;
        }
        say!("accepted: the cluster and readers can go on");
        Ok(())
    }

    /// The places of the [provisional](Gap::is_provisional) gaps that are in force.
    async fn provisional_gaps(&self) -> Result<Vec<usize>> {
        let gaps = self.store.gaps(&self.manifest).await?;
        Ok(gaps.in_force().filter(|it| it.1.is_provisional).map(|it| it.0).collect())
    }

    /// Lets placeholders for the lost parts of stand-ins take their records from the saved tables, deletes those, and
    /// withdraws the provisional gaps. This goes by the store alone, so it also completes a run that was interrupted.
    async fn replace_tables(&self) -> Result<()> {
        let (store, places) = (&self.store, self.provisional_gaps().await?);
        if places.is_empty() || self.args.dry_run {
            return Ok(());
        }
        self.check_assemblers_are_stopped().await?;
        let (first, mut lost) = (store.low_watermark().await?.window, Vec::new());
        for window in (first.0..store.latest_window().await?.unwrap_or_default().0).map(WindowId) {
            let plan = store.existing_plan(window).await?;
            for shard in plan.shards().filter(|_| plan.is_stand_in()) {
                if !store.is_intact(&plan, shard).await? {
                    lost.push((plan.clone(), shard));
                }
            }
        }
        self.replace_parts(lost).await?;
        store.delete_tables_beyond(WindowId(0)).await?;
        for place in places {
            store.accept_gap(&Gap { withdraws: Some(place), ..Gap::default() }).await?;
        }
        Ok(())
    }
}

fn describe(windows: &Range<WindowId>) -> String {
    match windows.end.0 - 1 {
        last if last == windows.start.0 => format!("window {last}"),
        last => format!("windows {} to {last}", windows.start),
    }
}
