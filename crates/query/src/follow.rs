//! Keeps the index up with the store. One thread reads and decodes, and another writes.

use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use etg_core::WindowId;
use etg_store::{Checkpoint, Manifest, NextTrace, Sections, Store, StoreError, Traces};
use serde::Serialize;
use tracing::{info, warn};

use crate::index::{Batch, Batcher, Index, IndexProgress, Writer};
use crate::{App, Source};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often it looks at the store as a whole: its newest plan, its low watermark, and whether it is the
/// same.
const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// While it catches up, what it has read becomes visible at least this often.
const COMMIT_INTERVAL: Duration = Duration::from_secs(1);
/// The cluster comes first, on a machine that they share.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// How the index stands.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Freshness {
    /// The windows that the store has planned beyond the last that was read.
    pub windows_behind: u64,
    /// How long ago the index last held all of the store's output, or else started.
    pub seconds_behind: f64,
    /// Whether the streams have ended, and the index has all their traces.
    pub has_ended: bool,
    /// Why it cannot go on. It keeps trying.
    pub trouble: Option<String>,
    #[serde(skip)]
    complete_at: Option<Instant>,
}

impl Freshness {
    pub fn now(&self) -> Self {
        let seconds_behind = self.complete_at.map_or(0.0, |at| at.elapsed().as_secs_f64());
        Self { seconds_behind, ..self.clone() }
    }
}

/// An index's way to where the store's output stood when that index was opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CatchUp {
    pub began: Instant,
    pub is_done: bool,
}

impl CatchUp {
    pub fn begin() -> Self {
        Self { began: Instant::now(), is_done: false }
    }
}

fn note_caught_up(app: &App) {
    app.catch_up.send_if_modified(|it| !std::mem::replace(&mut it.is_done, true));
}

enum Work {
    Add(Box<Batch>),
    DropBelow(WindowId),
    /// All that the store had at the start came before this message.
    CaughtUp,
    /// All before this message was all that the store had at that time.
    Complete {
        at: Instant,
        has_ended: bool,
    },
}

pub fn run(app: &App) {
    // On Linux this is of the thread, and of those that it starts.
    #[cfg(target_os = "linux")]
    rustix::process::setpriority_process(None, NICENESS).ok();
    loop {
        let followed = wait_for_store(app).and_then(|(store, manifest)| open(app, store, manifest));
        let Err(error) = followed.and_then(|source| follow(app, &source)) else { continue };
        if let Some(source) = app.source() {
            source.index.note_failure(&error);
        } else if app.has_caught_up() {
            // There was no store, but now there may be one.
            app.catch_up.send_replace(CatchUp::begin());
        }
        let trouble = Some(format!("{error:#}"));
        if std::mem::replace(&mut app.freshness.lock().unwrap().trouble, trouble.clone()) != trouble
        {
            warn!("the index cannot go on for now: {}", format!("{error:#}").escape_debug());
        }
        thread::sleep(SURVEY_INTERVAL);
    }
}

fn wait_for_store(app: &App) -> Result<(Store, Manifest)> {
    let (started, mut store) = (Instant::now(), None);
    loop {
        store = store.map_or_else(|| app.options.store.open(), |store| Ok(Some(store)))?;
        if let Some(store) = &store
            && let Some(manifest) = app.runtime.block_on(store.manifest())?
        {
            let format = manifest.version;
            ensure!(
                format == Manifest::VERSION,
                "the store has format {format}; use the etg that made it"
            );
            return Ok((store.clone(), manifest));
        }
        ensure!(app.source().is_none(), "the store is gone, or is not mounted");
        app.freshness.lock().unwrap().trouble = None;
        note_caught_up(app);
        thread::sleep((started.elapsed() / 8).clamp(POLL_INTERVAL, SURVEY_INTERVAL));
    }
}

/// The source to follow: the one from before, as long as it is of the same store and intact.
fn open(app: &App, store: Store, manifest: Manifest) -> Result<Arc<Source>> {
    let is_fit = |old: &Arc<Source>| old.manifest.id == manifest.id && !old.index.is_unfit();
    if let Some(old) = app.source().filter(is_fit) {
        return Ok(old);
    }
    app.catch_up.send_replace(CatchUp::begin());
    let old = app.source.lock().unwrap().take();
    drop(old);
    let index = Index::open(&app.options.index_folder, manifest.id)?;
    info!("the index is in {}", index.path().display());
    let source = Arc::new(Source::new(store, manifest, index, app.options.cluster_tls.as_ref()));
    *app.freshness.lock().unwrap() =
        Freshness { complete_at: Some(Instant::now()), ..<_>::default() };
    *app.source.lock().unwrap() = Some(Arc::clone(&source));
    Ok(source)
}

/// Returns when the store was replaced.
fn follow(app: &App, source: &Source) -> Result<()> {
    let writer = source.index.writer(app.limits.cache_bytes)?;
    let progress = source.index.reader()?.progress()?;
    let batcher = Batcher::new(&source.index, progress, app.limits.trace_bytes)?;
    let (sender, receiver) = mpsc::sync_channel(1);
    let mut follower =
        Follower { app, source, batcher, sender, low_watermark: WindowId(0), goal: None };
    follower.check_history(progress)?;
    thread::scope(|scope| {
        let writing = scope.spawn(|| write(app, writer, receiver));
        let read = follower.read(progress.checkpoint);
        drop(follower);
        writing.join().expect("a panic ends the process").and(read)
    })
}

fn write(app: &App, mut writer: Writer, work: mpsc::Receiver<Work>) -> Result<()> {
    for work in work {
        match work {
            Work::Add(batch) => {
                writer.add(&batch)?;
                app.freshness.lock().unwrap().trouble = None;
            }
            Work::DropBelow(low_watermark) => writer.drop_below(low_watermark)?,
            Work::CaughtUp => note_caught_up(app),
            Work::Complete { at, has_ended } => {
                note_caught_up(app);
                let freshness = Freshness { complete_at: Some(at), has_ended, ..<_>::default() };
                *app.freshness.lock().unwrap() = freshness;
            }
        }
    }
    Ok(())
}

struct Follower<'a> {
    app: &'a App,
    source: &'a Source,
    batcher: Batcher,
    sender: SyncSender<Work>,
    low_watermark: WindowId,
    /// The newest window at the start, until it is passed. In a burst the end keeps moving away.
    goal: Option<WindowId>,
}

impl Follower<'_> {
    /// A store that was put back from a backup has its old ID, and may have gone another way since.
    fn check_history(&self, progress: IndexProgress) -> Result<()> {
        let (store, window) = (&self.source.store, progress.checkpoint.window);
        if progress.rows == 0 || window < self.store_low_watermark()? {
            return Ok(());
        }
        let plan = self.app.runtime.block_on(store.plan(window))?;
        let differs = plan.is_none_or(|plan| IndexProgress::hash_of(&plan) != progress.plan_hash);
        if differs && window >= self.store_low_watermark()? {
            self.source.index.discard();
            bail!("the store is not the one that was indexed, so the index is rebuilt");
        }
        Ok(())
    }

    fn store_low_watermark(&self) -> Result<WindowId> {
        Ok(self.app.runtime.block_on(self.source.store.low_watermark())?.window)
    }

    fn read(&mut self, mut at: Checkpoint) -> Result<()> {
        let Source { store, manifest, .. } = self.source;
        let mut traces =
            Traces::new(store.clone(), manifest.input, at).with_sections(Sections::All);
        let (mut surveyed, mut committed) = (None::<Instant>, Instant::now());
        let mut is_idle = false;
        self.goal = self.app.runtime.block_on(store.latest_plan())?.map(|plan| plan.window);
        let survey_interval = SURVEY_INTERVAL * if store.is_billed() { 10 } else { 1 };
        loop {
            let asked = Instant::now();
            if surveyed.is_none_or(|at| asked - at > survey_interval) {
                surveyed = Some(asked);
                if !self.survey(at.window, is_idle)? {
                    return Ok(());
                }
            }
            let next = self.app.runtime.block_on(async {
                let next = traces.next().await?;
                if matches!(next, NextTrace::Pending) {
                    traces.check_if_due(survey_interval).await?;
                }
                Ok(next)
            });
            is_idle = matches!(next, Ok(NextTrace::Pending | NextTrace::End));
            match next {
                Ok(NextTrace::Trace(piece)) => {
                    at = piece.end;
                    if self.goal.take_if(|goal| at.window > *goal).is_some() {
                        self.commit()?;
                        self.sender.send(Work::CaughtUp)?;
                    }
                    self.batcher.push(piece, &self.source.decoder)?;
                    let is_full = self.batcher.bytes() > self.app.limits.batch_bytes;
                    if is_full || asked - committed > COMMIT_INTERVAL {
                        self.commit()?;
                        committed = Instant::now();
                    }
                }
                Err(StoreError::Expired { low_watermark, .. }) => {
                    at = Checkpoint { window: low_watermark, ..Checkpoint::default() };
                    traces.skip_to(low_watermark);
                }
                next => {
                    self.commit()?;
                    let has_ended = matches!(next?, NextTrace::End);
                    self.sender.send(Work::Complete { at: asked, has_ended })?;
                    thread::sleep(POLL_INTERVAL.max(traces.poll_interval()));
                    committed = Instant::now();
                }
            }
        }
    }

    fn commit(&mut self) -> Result<()> {
        if let Some(batch) = self.batcher.take()? {
            self.sender.send(Work::Add(Box::new(batch)))?;
        }
        Ok(())
    }

    /// Returns whether this is still the store to follow.
    fn survey(&mut self, reading: WindowId, is_idle: bool) -> Result<bool> {
        let manifest = self.app.runtime.block_on(self.source.store.manifest())?;
        let is_same = manifest.is_some_and(|manifest| manifest.id == self.source.manifest.id);
        if !is_same || self.source.index.is_unfit() {
            return Ok(false);
        }
        let low_watermark = self.store_low_watermark()?;
        // While it reads below the low watermark it still adds rows that have to go.
        if low_watermark > std::mem::replace(&mut self.low_watermark, low_watermark.min(reading)) {
            self.commit()?;
            self.sender.send(Work::DropBelow(low_watermark))?;
            self.batcher.recount_groups(&self.source.index)?;
        }
        if !is_idle {
            let latest = self.app.runtime.block_on(self.source.store.latest_plan())?;
            let windows_behind = latest.map_or(0, |plan| plan.window.0.saturating_sub(reading.0));
            self.app.freshness.lock().unwrap().windows_behind = windows_behind;
        }
        Ok(true)
    }
}
