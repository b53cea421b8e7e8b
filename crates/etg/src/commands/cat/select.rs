//! Printing some of the traces: those that meet conditions, from a checkpoint on.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use etg_span::TraceId;
use etg_store::{
    Checkpoint, History, Manifest, NextTrace, Sections, Store, StoreError, TracePiece, Traces,
};
use etg_trace::{Criteria, Decoder, parse_duration_nanos, parse_time_nanos};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::printer::{Shown, Sink};
use super::retry::RetryPolicy;
use super::warnings::Warnings;
use crate::abridging::{LineContexts, abridger};

/// A very large trace is matched against the criteria by this much of its beginning, and is then
/// printed either whole or not at all.
const MATCHED_BYTES_MAX: usize = 64 << 20;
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

/// The content of the file that `--checkpoint` names.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct CheckpointFile {
    #[serde(flatten)]
    history: History,
    checkpoint: Checkpoint,
}

impl CheckpointFile {
    async fn load(path: &Path, store: &Store, manifest: &Manifest) -> Result<Option<Self>> {
        let file: Self = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => serde_json::from_slice(&bytes?)?,
        };
        let remedy = "delete it to start from the beginning";
        ensure!(file.history.store == manifest.id, "it belongs to another store; {remedy}");
        match store.check_history(&file.history).await {
            Err(error @ StoreError::Diverged(_)) => bail!("{error}; {remedy}"),
            checked => Ok(checked.map(|()| Some(file))?),
        }
    }

    fn save(self, path: &Path) -> Result<()> {
        let temporary = path.with_added_extension("new");
        let mut file = crate::files::create_exclusive(&temporary)?;
        writeln!(file, "{}", serde_json::to_string(&self)?)?;
        file.sync_data()?;
        Ok(std::fs::rename(&temporary, path)?)
    }
}

impl Selection {
    fn criteria(&self) -> Criteria {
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

    /// Writes the chosen traces to `out` as items. The checkpoint moves only past what was flushed.
    pub async fn copy(
        &self,
        (store, manifest): (Store, Manifest),
        sections: Sections,
        follow: bool,
        out: &mut dyn Sink,
        warnings: Warnings,
    ) -> Result<()> {
        let CheckpointFile { history, checkpoint: mut at } = self.start(&store, &manifest).await?;
        let abridger = abridger(manifest.input, &self.criteria());
        let traces = Traces::new(store, manifest.input, at).with_abridger(abridger);
        let mut traces = traces.with_sections(sections).with_history(history);
        let mut filter = TraceFilter::new(self.criteria(), &manifest, warnings);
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
                    filter.take(piece, out)?;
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
            if is_idle || saved.1.elapsed() >= SAVE_INTERVAL {
                out.flush()?;
                if let Some(path) = self.checkpoint.as_ref().filter(|_| saved.0 != Some(at)) {
                    let history = traces.output().history();
                    let save = CheckpointFile { history, checkpoint: at }.save(path);
                    save.with_context(|| format!("cannot write {}", path.display()))?;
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

    /// Where the reading begins.
    pub async fn first_checkpoint(&self, store: &Store, manifest: &Manifest) -> Result<Checkpoint> {
        Ok(self.start(store, manifest).await?.checkpoint)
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
        Ok(CheckpointFile { history: History::new(manifest), checkpoint })
    }
}

/// Writes the pieces of the traces that meet the criteria, and drops the others.
struct TraceFilter {
    criteria: Criteria,
    decoder: Decoder,
    warnings: Warnings,
    /// The pieces of the current trace, buffered until it is known whether the trace matches.
    buffered: Vec<TracePiece>,
    passes: Option<bool>,
    line_contexts: LineContexts,
}

impl TraceFilter {
    fn new(criteria: Criteria, manifest: &Manifest, warnings: Warnings) -> Self {
        let decoder = Decoder::new(manifest.input, manifest.rules());
        let (buffered, passes, line_contexts) = Default::default();
        Self { criteria, decoder, warnings, buffered, passes, line_contexts }
    }

    fn take(&mut self, piece: TracePiece, out: &mut dyn Sink) -> std::io::Result<()> {
        self.decoder.follow(&piece.plan);
        out.follow(&piece.plan)?;
        let is_last = piece.is_last;
        self.buffered.push(piece);
        if self.passes.is_none() {
            self.passes = self.evaluate();
            let newest = self.buffered.last().filter(|it| !it.doubts.is_empty());
            if let (Some(true), Some(piece)) = (self.passes, newest) {
                self.warnings.report(&piece.framed, |_| piece.doubts);
            }
        }
        let Some(passes) = self.passes else { return Ok(()) };
        for piece in self.buffered.drain(..).filter(|_| passes) {
            self.warnings.note(&piece.framed, |_| piece.is_open_ended() == Some(true));
            let (format, is_last, mut framed) = (piece.format, piece.is_last, Vec::new());
            match out.shows() {
                Shown::All => piece.restore(&mut framed),
                Shown::Names => self.line_contexts.restore(&piece, &mut framed),
                Shown::BeginningsOfNames => framed = piece.framed,
            }
            if is_last {
                format.frame(&[], |bytes| framed.extend(bytes));
            }
            out.write_all(&framed)?;
        }
        self.passes.take_if(|_| is_last);
        Ok(())
    }

    /// Whether the current trace matches, or `None` until enough of it is buffered.
    fn evaluate(&self) -> Option<bool> {
        let piece = self.buffered.last()?;
        if self.criteria.id.is_some_and(|id| !id.equals_padded(piece.id)) {
            return Some(false);
        }
        if self.criteria == (Criteria { id: self.criteria.id, ..Criteria::default() }) {
            return Some(true);
        }
        let bytes: usize = self.buffered.iter().map(|it| it.whole_bytes).sum();
        let trace = || self.decoder.trace(self.buffered.iter().flat_map(TracePiece::items));
        (piece.is_last || bytes >= MATCHED_BYTES_MAX)
            .then(|| trace().is_some_and(|trace| self.criteria.matches(&trace)))
    }
}
