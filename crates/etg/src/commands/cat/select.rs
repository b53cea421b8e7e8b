//! Printing some of the traces: those that meet conditions, from a checkpoint on.

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use etg_span::TraceId;
use etg_store::{Checkpoint, History, Manifest, NextTrace, Sections, Store, StoreError, Traces};
use etg_trace::{Criteria, parse_duration_nanos, parse_time_nanos};
use tracing::warn;

use super::archive::Archive;
use super::parallel::ParallelPrinter;
use super::pipe::{Pipe, sync_stdout};
use super::printer::Style;
use super::resume::CheckpointFile;
use super::retry::RetryPolicy;
use crate::abridging::abridger;

/// `--since` also reads all that was stored from so much earlier on. That finds the traces of a part whose starts no plan has
/// recorded, as when the part was repaired later, unless their clocks are further ahead.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(30);
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(next_help_heading = "Which traces (all conditions must hold)")]
pub struct Selection {
    /// With this ID
    #[arg(long, value_name = "ID")]
    id: Option<TraceId>,
    /// With a span in this service
    #[arg(long, value_name = "NAME")]
    service: Option<String>,
    /// With a span of this name; with --service, the same span
    #[arg(long, value_name = "NAME")]
    operation: Option<String>,
    /// Whose failure began in this service
    #[arg(long, value_name = "SERVICE")]
    origin: Option<String>,
    /// With a span that has this tag. May be repeated
    #[arg(long = "tag", value_name = "KEY=VALUE", value_parser = tag)]
    tags: Vec<(String, String)>,
    /// That took at least this long, as in 250ms
    #[arg(long, value_name = "TIME", value_parser = parse_duration_nanos)]
    min_duration: Option<u64>,
    /// That took at most this long
    #[arg(long, value_name = "TIME", value_parser = parse_duration_nanos)]
    max_duration: Option<u64>,
    /// That started at this time or later: 2026-06-01T10:00:00Z, or 15m for so long ago
    #[arg(long, value_name = "WHEN", value_parser = time_nanos)]
    since: Option<u64>,
    /// That started at this time or earlier
    #[arg(long, value_name = "WHEN", value_parser = time_nanos)]
    until: Option<u64>,
    /// From this checkpoint on, as `etg show` prints it
    #[arg(long, value_name = "CHECKPOINT")]
    from: Option<Checkpoint>,
    /// Resume from the checkpoint in this file, if there is one, and keep it up to date
    #[arg(long, value_name = "FILE", visible_alias = "cursor")]
    checkpoint: Option<PathBuf>,
}

fn tag(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(key, value)| (key.into(), value.into())).ok_or("write KEY=VALUE")
}

fn time_nanos(text: &str) -> Result<u64, &'static str> {
    let ago = humantime::parse_duration(text).ok();
    let time =
        ago.and_then(|ago| SystemTime::now().checked_sub(ago)?.duration_since(UNIX_EPOCH).ok());
    let nanos =
        time.and_then(|time| time.as_nanos().try_into().ok()).or(parse_time_nanos(text).ok());
    nanos.ok_or("write a time in UTC, such as 2026-06-01T10:00:00Z, or an age such as 15m")
}

impl Selection {
    pub fn criteria(&self) -> Criteria {
        Criteria {
            id: self.id,
            service: self.service.clone(),
            operation: self.operation.clone(),
            origin: self.origin.clone(),
            tags: self.tags.clone(),
            duration_min_nanos: self.min_duration,
            duration_max_nanos: self.max_duration,
            since_nanos: self.since,
            until_nanos: self.until,
            ..Criteria::default()
        }
    }

    pub fn keeps_checkpoint(&self) -> bool {
        self.checkpoint.is_some()
    }

    pub fn is_everything(&self) -> bool {
        self.criteria() == Criteria::default() && self.from.is_none() && self.checkpoint.is_none()
    }

    /// The file to which the standard output appends, if there is a checkpoint for that.
    pub async fn archive(
        &self,
        store: &Store,
        manifest: &Manifest,
        is_text: bool,
    ) -> Result<Option<Archive>> {
        let Some(path) = &self.checkpoint else { return Ok(None) };
        let mut saved = self.start(store, manifest).await?;
        let Some(archive) = Archive::of_stdout(saved.archive_bytes, is_text)? else {
            return Ok(None);
        };
        // This run too may be killed before its first checkpoint.
        if saved.archive_bytes.replace(archive.mark()?) != saved.archive_bytes {
            saved.save(path).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(Some(archive))
    }

    /// A reader from where the chosen traces begin, and that checkpoint.
    pub async fn traces(
        &self,
        store: &Store,
        manifest: &Manifest,
        sections: Sections,
    ) -> Result<(Traces, Checkpoint)> {
        let saved = self.start(store, manifest).await?;
        let mut checkpoint = saved.start(store, manifest, sections).await?;
        if let Some(nanos) = self.since {
            let stored_since = UNIX_EPOCH + Duration::from_nanos(nanos) - CLOCK_ERROR_MAX;
            let (by_storing, by_start) = tokio::try_join!(
                store.first_window_since(checkpoint.window, stored_since),
                store.first_window_with_start(checkpoint.window, nanos),
            )?;
            let window = by_storing.min(by_start);
            checkpoint = checkpoint.max(Checkpoint { window, ..Checkpoint::default() });
        }
        let traces = Traces::new(store.clone(), manifest.input, checkpoint)
            .with_history(saved.history)
            .with_sections(sections);
        Ok((traces.with_abridger(abridger(manifest.input, &self.criteria())), checkpoint))
    }

    /// Gives `traces` to `out`. They start `at` that checkpoint, which moves only past what was flushed, and
    /// synced to a file or taken from a pipe.
    pub async fn copy(
        &self,
        (traces, sections): (&mut Traces, Sections),
        mut at: Checkpoint,
        follow: bool,
        (out, archive): (&mut ParallelPrinter<impl Style>, Option<&Archive>),
    ) -> Result<()> {
        let mut is_within_trace = false;
        let mut pipe = if self.keeps_checkpoint() { Pipe::of_stdout()? } else { None };
        let (mut saved, mut retry) = ((None, Instant::now()), RetryPolicy::new(follow));
        loop {
            let mut next = traces.next().await;
            if matches!(next, Ok(NextTrace::Pending)) {
                let checked = traces.output().check_if_due(retry.check_interval()).await;
                next = checked.map(|()| NextTrace::Pending);
            }
            let (is_idle, is_over) = match next {
                Ok(NextTrace::Trace(piece)) => {
                    at = if piece.is_last { piece.end } else { at };
                    is_within_trace = !piece.is_last;
                    pipe.iter_mut().for_each(|it| it.count(piece.whole_bytes));
                    out.print(piece).await?;
                    retry.record_progress();
                    (false, false)
                }
                Ok(next) => {
                    at = traces.awaited();
                    (true, !follow || matches!(next, NextTrace::End))
                }
                Err(error @ StoreError::Expired { low_watermark, .. }) => {
                    warn!("traces are skipped: {error} before they were read");
                    traces.output().skip_to(low_watermark);
                    continue;
                }
                Err(error) => {
                    retry.tolerate_outage(error)?;
                    (true, false)
                }
            };
            // A flush leaves the converting threads without work for a moment.
            let is_due = (follow || self.keeps_checkpoint()) && saved.1.elapsed() >= SAVE_INTERVAL
                || pipe.as_ref().is_some_and(Pipe::is_portion_full);
            if (is_idle || is_due) && !is_within_trace {
                out.flush().await?;
                if let Some(pipe) = &mut pipe {
                    pipe.drain().await?;
                }
                if let Some(path) = self.checkpoint.as_ref().filter(|_| saved.0 != Some(at)) {
                    sync_stdout().context("cannot sync the standard output")?;
                    let history = traces.output().history();
                    let mut file = CheckpointFile::after(history, at, sections);
                    file.archive_bytes = archive.map(Archive::mark).transpose()?;
                    file.save(path).with_context(|| format!("cannot write {}", path.display()))?;
                }
                saved = (Some(at), Instant::now());
            }
            if is_over {
                return Ok(());
            } else if is_idle {
                tokio::time::sleep(traces.output().poll_interval()).await;
            }
        }
    }

    async fn start(&self, store: &Store, manifest: &Manifest) -> Result<CheckpointFile> {
        if let Some(path) = &self.checkpoint {
            let file = CheckpointFile::load(path, store, manifest).await;
            if let Some(file) =
                file.with_context(|| format!("cannot resume from {}", path.display()))?
            {
                return Ok(file);
            }
        }
        let checkpoint = match self.from {
            Some(checkpoint) => checkpoint,
            None => Checkpoint { window: store.low_watermark().await?.window, ..<_>::default() },
        };
        Ok(CheckpointFile::new(History::new(manifest), checkpoint))
    }
}
