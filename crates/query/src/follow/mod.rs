//! Keeps the index up to date with the store.
//!
//! One thread fetches the parts (`reading`), and hands their pages to several that index them. One more takes the results
//! in the order of the output, and appends them to the index (`writing`). The channels between them are short, which
//! provides backpressure. Status changes such as "caught up" travel with the pages, so they take effect only after every page
//! before them. Each segment has its checkpoint, so after a crash the index resumes without missing or repeating a trace.
//!
//! Further threads merge segments, merge late records into their traces, and share segments through the store. In a
//! `burst`, several processes can divide the parts among them (`dividing`).
//!
//! Error traces and sampled traces each have all of these threads. The sampled ones may fall behind or fail, and the others go on.

mod burst;
mod dividing;
mod follower;
#[cfg(test)]
mod incident_tests;
mod quiet_windows;
mod reading;
#[cfg(test)]
mod tests;
mod work;
mod writing;

use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use etg_store::{Manifest, Store, StoreError};
use tracing::{info, warn};

use self::dividing::Division;
use self::follower::Follower;
use self::reading::{POLL_INTERVAL, Reading, STORE_CHECK_INTERVAL};
use self::work::{Job, Stop};
use self::writing::Writing;
use crate::app::{App, Source};
use crate::freshness::{CatchUp, Freshness};
use crate::index::{Family, Index, Indexer, Link, Opening, Sharing, merge_late_records};

/// So many pages may wait for the writer, as far as there is memory. Most are small, and would leave threads idle behind a large one.
const PAGES_PER_THREAD: usize = 8;

/// Returns only if a newer release has upgraded the store. The index would then lack all further traces.
pub fn run(app: &App) -> anyhow::Error {
    let mut unusable = Vec::new();
    loop {
        let followed = wait_for_store(app)
            .and_then(|(store, manifest)| open(app, store, manifest, &mut unusable));
        let Err(error) = followed.and_then(|source| follow(app, &source, &unusable)) else {
            continue;
        };
        if let Some(source) = app.source() {
            *source.index.backend().answered_at.lock().unwrap() = None;
        } else if app.has_caught_up() {
            // A missing store counted as caught up. This error suggests that one has appeared.
            app.catch_up.send_replace(CatchUp::begin());
        }
        if matches!(error.downcast_ref(), Some(StoreError::Newer(_))) {
            app.freshness_of(Family::Errors).trouble = Some(format!("{error:#}"));
            return error;
        }
        note_failure(app, Family::Errors, &error);
        thread::sleep(STORE_CHECK_INTERVAL);
    }
}

fn note_failure(app: &App, family: Family, error: &anyhow::Error) {
    if let Some(source) = app.source() {
        source.index.discard_if_damaged(error);
        if matches!(error.downcast_ref(), Some(StoreError::Diverged(_))) {
            source.index.discard();
        }
    }
    let trouble = format!("{error:#}");
    if app.freshness_of(family).trouble.replace(trouble.clone()).as_ref() != Some(&trouble) {
        warn!("indexing is paused, and will be retried: {}", trouble.escape_debug());
    }
}

fn wait_for_store(app: &App) -> Result<(Store, Manifest)> {
    let (started, mut store) = (Instant::now(), None);
    loop {
        store = store.map_or_else(|| app.options.store.open(), |store| Ok(Some(store)))?;
        if let Some(store) = &store
            && let Some(manifest) = app.runtime.block_on(store.manifest())?
        {
            return Ok((store.clone(), manifest));
        }
        ensure!(app.source().is_none(), "the store is gone, or is not mounted");
        app.freshness_of(Family::Errors).trouble = None;
        app.mark_caught_up();
        thread::sleep((started.elapsed() / 8).clamp(POLL_INTERVAL, STORE_CHECK_INTERVAL));
    }
}

/// Returns the current source if it is for the same store and its index is intact, and otherwise
/// opens a new one.
fn open(
    app: &App,
    store: Store,
    manifest: Manifest,
    unusable: &mut Vec<Link>,
) -> Result<Arc<Source>> {
    let is_reusable =
        |old: &Arc<Source>| old.manifest.id == manifest.id && !old.index.is_discarded();
    if let Some(old) = app.source().filter(is_reusable) {
        return Ok(old);
    }
    app.catch_up.send_replace(CatchUp::begin());
    let old = app.source.lock().unwrap().take();
    unusable.extend(old.and_then(|it| it.index.damaged()));
    let (root, runtime, limits) = (&*app.options.index_folder, &app.runtime, app.limits);
    let index = Opening {
        root,
        location: &app.options.store,
        store: &store,
        manifest: &manifest,
        runtime,
        limits,
    }
    .open(unusable)?;
    info!("the index is in {}", index.folder.path().display());
    let source = Arc::new(Source::new(store, manifest, index, app.options.cluster_tls.as_ref()));
    let freshness = Freshness { complete_at: Some(Instant::now()), ..<_>::default() };
    for family in [Family::Errors, Family::Sampled] {
        *app.freshness_of(family) = freshness.clone();
    }
    *app.source.lock().unwrap() = Some(Arc::clone(&source));
    Ok(source)
}

/// Indexes the store's output. Returns when the store was replaced or the index was discarded.
fn follow(app: &App, source: &Source, unusable: &[Link]) -> Result<()> {
    let stop = Stop::default();
    thread::scope(|scope| {
        let follow_sampled = || {
            let index = source.index.sampled.as_ref().expect("it is that of the error traces");
            while let Err(error) = follow_family(app, source, index, unusable, Stop::within(&stop))
                && stop.check().is_ok()
            {
                note_failure(app, Family::Sampled, &error);
                _ = stop.sleep(STORE_CHECK_INTERVAL);
            }
        };
        thread::Builder::new().name("follow".into()).spawn_scoped(scope, follow_sampled)?;
        let result = follow_family(app, source, &source.index, unusable, Stop::default());
        stop.with(Ok(()));
        result
    })
}

fn follow_family(
    app: &App,
    source: &Source,
    index: &Index,
    unusable: &[Link],
    stop: Stop,
) -> Result<()> {
    stop.check()?;
    // If the trouble was the disk, this fails again before it can seem to be over.
    let has_trouble = app.freshness_of(index.family).trouble.is_some();
    while has_trouble && index.compact(true)? {}
    run_threads(&Follower::new(app, source, index, &stop)?, unusable)?;
    stop.into_result()
}

/// Returns once the follower is stopped.
fn run_threads(follower: &Follower, unusable: &[Link]) -> Result<()> {
    let &Follower { app, source, index, stop, .. } = follower;
    let (history, threads) = (*follower.history(), index.common.limits.threads);
    app.runtime.block_on(source.store.check_history(&history))?;
    let ((jobs, open_jobs), (sender, work)) =
        (mpsc::sync_channel(1), mpsc::sync_channel(PAGES_PER_THREAD * threads));
    let open_jobs = Mutex::new(open_jobs);
    let division = app.options.divides_indexing.then(|| Division::new(follower));
    thread::scope(|scope| {
        let division = division.as_ref();
        let spawn = |name: &str, run: Box<dyn FnOnce() -> Result<()> + Send>| {
            let thread = thread::Builder::new().name(name.into());
            thread
                .spawn_scoped(scope, || _ = run().map_err(|error| stop.with(Err(error))))
                .expect("a thread can be started")
        };
        for _ in 0..threads {
            spawn("index", Box::new(|| index_pages(index, &open_jobs)));
        }
        for _ in 0..(threads / 2).max(2) {
            spawn("compact", Box::new(|| compact(index, stop)));
        }
        spawn("late", Box::new(|| merge_late(follower)));
        spawn("share", Box::new(move || share(app, index, unusable, division, stop)));
        let write = move || {
            let mut writing = Writing::new(follower);
            // The error must be known before the channel closes, as that makes the reader look for it.
            work.iter()
                .try_for_each(|work| writing.take(work))
                .unwrap_or_else(|error| stop.with(Err(error)));
            Ok(())
        };
        let writing = spawn("write", Box::new(write));
        let read = Reading { follower, division, jobs, sender, state: <_>::default() }.read();
        writing.join().expect("a panic ends the process");
        stop.with(read);
    });
    Ok(())
}

/// An error goes to the writer, which meets it in the order of the output.
fn index_pages(index: &Index, jobs: &Mutex<Receiver<Job>>) -> Result<()> {
    let mut indexer = Indexer::new(&index.common);
    let next = || jobs.lock().unwrap().recv();
    while let Ok(Job { page, skipped, yields, room: _room }) = next() {
        index.keep_frames(page.frames());
        let emit = |next| {
            yields.send(Ok(Some(next))).map_err(|_| anyhow::anyhow!("the writer has stopped"))
        };
        let result = indexer.index(&page, skipped, emit);
        if result.is_err() {
            indexer = Indexer::new(&index.common);
        }
        _ = yields.send(result.map(|()| None));
    }
    Ok(())
}

fn compact(index: &Index, stop: &Stop) -> Result<()> {
    loop {
        stop.check()?;
        if !index.compact(false)? {
            index.await_change();
        }
    }
}

/// Repeats `step`, with a `pause` whenever it has nothing to do. New traces are indexed all the same if it fails.
fn keep_trying(
    what: &str,
    index: &Index,
    stop: &Stop,
    pause: Duration,
    mut step: impl FnMut() -> Result<bool>,
) -> Result<()> {
    const WARNING_INTERVAL: Duration = Duration::from_secs(3_600);
    let mut warned_at = None::<Instant>;
    loop {
        let result = step();
        stop.check()?;
        match result {
            Ok(has_worked) => stop.sleep(if has_worked { Duration::ZERO } else { pause })?,
            Err(error) => {
                index.discard_if_damaged(&error);
                if warned_at.is_none_or(|at| at.elapsed() > WARNING_INTERVAL) {
                    warned_at = Some(Instant::now());
                    warn!("cannot {what}, and will retry: {}", format!("{error:#}").escape_debug());
                }
                stop.sleep(STORE_CHECK_INTERVAL)?;
            }
        }
    }
}

fn merge_late(follower: &Follower) -> Result<()> {
    let Follower { index, writer, stop, .. } = follower;
    let rest = |time| stop.sleep(if follower.has_caught_up() { time } else { Duration::ZERO });
    keep_trying("add late spans to their traces", index, stop, POLL_INTERVAL / 2, || {
        let result = merge_late_records(index, writer, rest);
        let trouble =
            result.as_ref().err().map(|error| format!("searches do not see late spans: {error:#}"));
        let mut freshness = follower.freshness();
        if trouble.is_some() && !freshness.has_caught_up {
            freshness.trouble.clone_from(&trouble);
        }
        freshness.merge_trouble = trouble;
        result
    })
}

fn share(
    app: &App,
    index: &Index,
    unusable: &[Link],
    division: Option<&Division>,
    stop: &Stop,
) -> Result<()> {
    let mut sharing = Sharing::new(index, unusable.into());
    keep_trying("share the index through the store", index, stop, STORE_CHECK_INTERVAL, || {
        index.drop_copies();
        division.map_or(Ok(()), Division::tidy)?;
        if app.options.shares_index {
            sharing.share()?;
        }
        Ok(app.options.copies_index && app.has_caught_up() && sharing.copy_one()?)
    })
}
