//! Gives up plans that are damaged or missing. `etg_store::LostPlans` explains the two ways.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use etg_cluster::Repair;
use etg_core::{BlockEntry, Cursor, Gap, StreamId, WindowId};
use etg_source::{Files, check_cursor};
use etg_status::Observer;
use etg_status::words::several;
use etg_store::{LostPlans, LostRun, StoredPlan, Stretch};

use super::Search;
use crate::commands::repair;
use crate::flags::{EndFlags, Source};
use crate::terminal::say;

impl Search {
    pub(super) async fn give_up_plans(&self) -> Result<bool> {
        let mut has_found = false;
        // Each step changes what is known: a plan that becomes the newest knows of fewer finished windows.
        let runs = loop {
            let LostPlans { copied, runs, tail } = self.store.lost_plans().await?;
            has_found |= !(copied.is_empty() && runs.is_empty() && tail.is_none());
            match tail {
                Some(tail) => self.rewind(tail).await?,
                None if copied.is_empty() => break runs,
                None => self.restore(copied).await?,
            }
            if self.args.dry_run {
                return Ok(true);
            }
        };
        // No later window needs more than the oldest unfinished one.
        let Some(latest) = self.store.latest_plan().await? else { return Ok(has_found) };
        let oldest = match self.store.has_ended().await? {
            true => None,
            false => Some(self.store.existing_plan(latest.finished_below).await?),
        };
        for windows in runs.into_iter().rev() {
            let needed_by = oldest.as_ref().filter(|it| it.first_plan_needed < windows.end);
            self.give_up_run(self.store.lost_run(windows).await?, needed_by).await?;
        }
        Ok(has_found)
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
            "the plan of window {} is lost, and nothing can stand in for so new a plan",
            tail.start
        );
        say!(
            "this sets {} aside, with {}, which the cluster outputs again as far as the streams still \
             have their spans; readers that have passed there must start again",
            describe(&tail),
            several(traces, "trace")
        );
        if traces > 0
            && let Err(error) = self.check_streams_reach(tail.start).await
        {
            say!("the streams cannot be read from there, so those traces may be lost: {error:#}");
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
            let aside = self.store.rewind(tail.start).await?;
            say!(
                "accepted: the cluster can go on from window {}; what was there is in {aside}/",
                tail.start
            );
        }
        Ok(())
    }

    /// Fails unless each stream goes on from where the plan before that of `window` has left it.
    async fn check_streams_reach(&self, window: WindowId) -> Result<()> {
        let Self { args, store, manifest, .. } = self;
        let cursors = match window.0.checked_sub(1) {
            Some(before) => {
                let plan = store.existing_plan(WindowId(before)).await?;
                plan.streams.iter().map(|it| it.indexed).collect()
            }
            None => vec![Cursor::default(); manifest.streams.len()],
        };
        let (location, end) = (&args.store.location, EndFlags::default());
        let source =
            args.streams.open(location, manifest, &end, repair::MEMORY_BYTES_PER_ROLE).await?;
        for (stream, cursor) in (0..).map(StreamId).zip(cursors) {
            let checked = check_cursor(&*source, stream, cursor).await;
            checked.with_context(|| format!("stream {}", manifest.stream_name(stream)))?;
        }
        Ok(())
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
            self.store
                .accept_gap(&Gap { lost, was_indexed: true, window, time, ..Gap::default() })
                .await?;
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
