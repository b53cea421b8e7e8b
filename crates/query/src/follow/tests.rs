//! The index against a plain model, with limits so small that segments are merged, finished, shared and dropped all the time.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;

use etg_core::{Bounds, Plan, Settings, WindowId};
use etg_diagnosis::Class;
use etg_span::{Format, Shard, TraceId};
use etg_store::{PartWriter, Section};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use tokio::runtime::Runtime;

use super::*;
use crate::Options;
use crate::index::{Period, Reader, Search, View};

const SHARDS: u32 = 8;

/// A span, which is an error if it has a cause.
#[derive(Clone, Copy)]
struct Span {
    second: u64,
    cause: Option<u8>,
    tag: u8,
}

/// The last error of a trace.
fn origin(spans: &[Span]) -> Span {
    *spans.iter().rfind(|it| it.cause.is_some()).unwrap()
}

pub fn options(index_folder: &std::path::Path) -> Options {
    Options {
        store: "unused".parse().unwrap(),
        index_folder: index_folder.into(),
        index_bytes_max: u64::MAX,
        shares_index: false,
        copies_index: false,
        divides_indexing: false,
        memory_bytes: 256 << 20,
        cluster_tls: None,
        otlp_endpoint: None,
        open_lookback: None,
        muted: Vec::new(),
    }
}

/// Follows the store while `work` runs, also if that panics.
pub fn while_following(app: &App, source: &Source, work: impl FnOnce()) {
    thread::scope(|scope| {
        scope.spawn(|| follow(app, source, &[]).unwrap());
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        source.index.discard();
        outcome.unwrap();
    });
}

/// A store, and the traces that it should show.
struct Model {
    runtime: Runtime,
    store: Store,
    manifest: Manifest,
    random: fastrand::Rng,
    windows: u64,
    /// Whether its servers divide the indexing of every window.
    divides: bool,
    sampled_per_part: u64,
    index_bytes_max: u64,
    /// Each with its window, and with whether it is still held.
    traces: BTreeMap<u32, (u64, bool, Vec<Span>)>,
}

impl Model {
    fn new(store: Store) -> Self {
        let manifest =
            Manifest::new(1, vec!["s".into()], Settings::new(Bounds::lines(0), Vec::new()));
        let (runtime, random) = (Runtime::new().unwrap(), fastrand::Rng::with_seed(1));
        runtime.block_on(store.initialise(&manifest)).unwrap();
        Self {
            runtime,
            store,
            manifest,
            random,
            windows: 0,
            divides: false,
            sampled_per_part: 0,
            index_bytes_max: u64::MAX,
            traces: BTreeMap::new(),
        }
    }

    fn write_windows(&mut self, count: u64) {
        for window in self.windows..self.windows + count {
            let empty =
                Plan::empty(WindowId(window), Settings::new(Bounds::lines(0), Vec::new()), 1);
            let (first_plan_needed, finished_below) = (empty.window, empty.window);
            let plan = Plan {
                first_plan_needed,
                shards: SHARDS,
                errors_max: SHARDS.into(),
                finished_below,
                ..empty
            };
            let (store, runtime) = (self.store.clone(), self.runtime.handle().clone());
            let plan = runtime.block_on(store.create_plan(plan.into(), &[])).unwrap().unwrap();
            for shard in 0..SHARDS {
                let page_bytes = [1, 200, 1 << 20][self.random.usize(..3)];
                let mut part = PartWriter::new(
                    &store,
                    &plan,
                    Shard::new(shard, SHARDS).unwrap(),
                    Format::Lines,
                    page_bytes,
                );
                for lane in 0..3 {
                    let id =
                        ((window as u32 + self.random.u32(..60)) * 3 + lane) * SHARDS + shard + 1;
                    runtime.block_on(self.write_record(&mut part, window, id));
                }
                for number in 0..self.sampled_per_part {
                    part.select(Section::Sampled);
                    let line = format!(
                        "f{window:08x}{shard}{number}|{}000000|1|0|5|shop|pay|h|",
                        1_000 + window / 4
                    );
                    if part.push_span(line.as_bytes()) {
                        runtime.block_on(part.flush_pages()).unwrap();
                    }
                    part.end_trace();
                }
                runtime.block_on(part.finish()).unwrap();
            }
        }
        self.windows += count;
    }

    /// Gives the trace `id` one more span.
    async fn write_record(&mut self, part: &mut PartWriter<'_>, window: u64, id: u32) {
        let (own_window, is_held, spans) =
            self.traces.entry(id).or_insert((window, true, Vec::new()));
        let cause = (spans.is_empty() || self.random.bool()).then(|| self.random.u8(..5));
        spans.push(Span {
            second: 1_000 + window / 4 + self.random.u64(..9),
            cause,
            tag: self.random.u8(..20),
        });
        let first = if *is_held { 0 } else { spans.len() - 1 };
        if *is_held {
            (*own_window, *is_held) = (window, self.random.bool());
            part.select(if *is_held { Section::Arriving } else { Section::Traces });
        } else {
            part.select(Section::Late);
        }
        for (number, Span { second, cause, tag }) in spans.iter().enumerate().skip(first) {
            let error =
                cause.map_or(String::new(), |it| format!("&error=1&exception.type=Cause{it}x"));
            let line = format!(
                "{id:x}|{second}000000|{}|{number}|5|shop|pay|h|tag={tag}{error}",
                number + 1
            );
            if part.push_span(line.as_bytes()) {
                part.flush_pages().await.unwrap();
            }
        }
        part.end_trace();
    }

    fn expire_below(&self, window: u64) {
        let plan = self.runtime.block_on(self.store.existing_plan(WindowId(window))).unwrap();
        self.runtime.block_on(self.store.raise_low_watermark(&plan, false)).unwrap();
        self.runtime.block_on(self.store.sweep()).unwrap();
    }

    fn expire_sampled_below(&self, window: u64) {
        let raise = async {
            let plan = self.store.existing_plan(WindowId(window)).await?;
            let current = self.store.sampled_low_watermark().await?;
            self.store.raise_sampled_low_watermark(&plan, current).await
        };
        assert_eq!(self.runtime.block_on(raise).unwrap().window.0, window);
    }

    /// Opens an index in `folder`, and follows the store while `meanwhile` runs. Returns the window that it began at.
    fn serve(&mut self, folder: &std::path::Path, meanwhile: impl FnOnce(&mut Self, &App)) -> u64 {
        let runtime = self.runtime.handle().clone();
        let _runtime = runtime.enter();
        let mut app = App::new(Options {
            index_bytes_max: self.index_bytes_max,
            divides_indexing: self.divides,
            ..options(folder)
        });
        (app.bucket_check_interval, app.burst_window_bytes) = (STORE_CHECK_INTERVAL, 0);
        (app.limits.chunk_bytes, app.limits.segment_rows) = (3_000, 300);
        let source =
            open(&app, self.store.clone(), self.manifest.clone(), &mut Vec::new()).unwrap();
        let first_window = source.index.snapshot().progress.checkpoint.window.0;
        while_following(&app, &source, || {
            self.check(&app);
            meanwhile(self, &app);
            // The model knows nothing of a limit on the size.
            if self.index_bytes_max == u64::MAX {
                self.check(&app);
            }
        });
        first_window
    }

    fn check(&self, app: &App) {
        let (index, began) = (&app.source().unwrap().index, Instant::now());
        let low_watermark = self.runtime.block_on(self.store.low_watermark()).unwrap().window;
        let is_read = || {
            let complete_at =
                [Family::Errors, Family::Sampled].map(|it| app.freshness_of(it).complete_at);
            complete_at.iter().all(|&at| at > Some(began + STORE_CHECK_INTERVAL))
        };
        while !is_read() || index.snapshot().progress.merged_below < index.snapshot().progress.rows
        {
            assert!(began.elapsed() < Duration::from_secs(120), "the index does not catch up");
            thread::sleep(POLL_INTERVAL);
        }
        let (reader, kept) =
            (index.reader(), || self.traces.iter().filter(|it| it.1.0 >= low_watermark.0));
        assert_eq!(reader.trace_count(), kept().count() as u64);
        let sampled_from =
            self.runtime.block_on(Family::Sampled.low_watermark(&self.store)).unwrap();
        let parts = (self.windows - sampled_from.0) * u64::from(SHARDS);
        assert_eq!(reader.count_of(Class::Sampled), parts * self.sampled_per_part);
        for tags in [&[][..], &[3], &[4, 5]] {
            let matching =
                kept().filter(|it| tags.iter().all(|&tag| it.1.2.iter().any(|it| it.tag == tag)));
            let mut expected = Vec::from_iter(
                matching.map(|(&id, it)| (origin(&it.2).second, id.into(), it.2.len(), it.1)),
            );
            let criteria =
                String::from_iter(tags.iter().map(|it| format!("tag={it} "))).parse().unwrap();
            let (mut search, mut found) =
                (Search { criteria, classes: &[Class::Error], ..Search::default() }, Vec::new());
            while let Some(rest) = reader
                .search(&search, |it| {
                    found.push((
                        it.failed_ms as u64 / 1000,
                        it.trace_id.value(),
                        it.spans as usize,
                        it.state == "still_arriving",
                    ));
                    Ok(ControlFlow::Continue(()))
                })
                .unwrap()
            {
                search.before = Some(rest);
            }
            assert!(found.is_sorted_by(|a, b| a.0 >= b.0));
            found.sort_unstable();
            expected.sort_unstable();
            assert!(found == expected, "{tags:?}");
        }
        for (&id, (window, _, spans)) in self.traces.iter().step_by(7) {
            let loaded = reader.load(Format::Lines, TraceId::new(id.into(), 16), 1 << 20).unwrap();
            let expected = (*window >= low_watermark.0).then_some(spans.len());
            assert_eq!(loaded.map(|it| it.items(Format::Lines).count()), expected, "{id:x}");
        }
        self.check_plots(&reader, low_watermark, sampled_from);
    }

    fn check_plots(&self, reader: &Reader, low_watermark: WindowId, sampled_from: WindowId) {
        let kept = || self.traces.iter().filter(|it| it.1.0 >= low_watermark.0);
        for seconds in [20, 100, 5_000] {
            let view = View::of(Period { seconds, end_second: None });
            let survey = reader.survey(&view).unwrap().unwrap();
            assert_eq!(survey.groups.len(), 5);
            let is_shown =
                |window: &u64| survey.frame.seconds().contains(&(1_000 + *window as i64 / 4));
            let parts =
                (sampled_from.0..self.windows).filter(is_shown).count() as u64 * u64::from(SHARDS);
            assert_eq!(
                survey.sampled.first().map_or(0, |it| it.traces),
                parts * self.sampled_per_part
            );
            for group in &survey.groups {
                let mut counts = vec![0; survey.frame.slot_count()];
                let origins = kept().map(|it| origin(&it.1.2));
                let origins = origins.filter(|it| {
                    it.second as i64 > survey.frame.newest_second - i64::from(seconds)
                });
                for origin in
                    origins.filter(|it| group.group.cause == format!("Cause{}x", it.cause.unwrap()))
                {
                    let slot =
                        origin.second as i64 / survey.frame.width - survey.frame.slots.start();
                    usize::try_from(slot).into_iter().for_each(|slot| counts[slot] += 1);
                }
                assert_eq!(group.counts, counts);
            }
        }
    }
}

fn share_now(app: &App) {
    let index = &app.source().unwrap().index;
    index.save().unwrap();
    for family in [index, index.sampled.as_ref().unwrap()] {
        Sharing::new(family, Vec::new()).share().unwrap();
    }
}

fn follows_through_restarts_retention_and_a_takeover(store: Store, sampled_per_part: u64) {
    let (mut model, [first, second, third]) = (
        Model { sampled_per_part, ..Model::new(store) },
        [(); 3].map(|()| tempfile::tempdir().unwrap()),
    );
    model.write_windows(60);
    model.serve(first.path(), |model, app| {
        model.write_windows(70);
        model.check(app);
        app.source().unwrap().index.save().unwrap();
    });
    let resumed_at = model.serve(first.path(), |model, app| {
        share_now(app);
        model.write_windows(40);
        model.expire_below(31);
    });
    assert!(resumed_at > 60, "{resumed_at}");
    let taken_over_at = model.serve(second.path(), |model, app| {
        model.write_windows(100);
        model.expire_below(34);
        model.check(app);
        share_now(app);
        model.expire_below(150);
    });
    assert_eq!(taken_over_at, 129);
    assert_eq!(model.serve(third.path(), |model, _| model.expire_below(255)), 269);
}

#[test]
fn it_answers_as_the_model_does_through_restarts_retention_and_a_takeover() {
    follows_through_restarts_retention_and_a_takeover(Store::in_memory(), 0);
}

/// The first segment is still in memory when some of its snapshots expire. Later ones replace those, and all are saved together.
#[test]
fn a_row_that_has_expired_and_is_then_removed_leaves_the_counts_once() {
    let folder = tempfile::tempdir().unwrap();
    let mut model = Model::new(Store::in_memory());
    model.write_windows(8);
    model.serve(folder.path(), |model, app| {
        model.expire_below(2);
        model.write_windows(8);
        model.check(app);
        app.source().unwrap().index.save().unwrap();
    });
}

#[test]
fn so_it_does_in_a_bucket() {
    follows_through_restarts_retention_and_a_takeover(Store::in_memory().billed(), 0);
}

#[test]
fn so_it_does_beside_sampled_traces() {
    follows_through_restarts_retention_and_a_takeover(Store::in_memory(), 2);
}

#[test]
fn so_it_does_if_sampled_traces_expire_first_and_their_segments_leave_the_store() {
    let mut model = Model { sampled_per_part: 2, ..Model::new(Store::in_memory()) };
    let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    model.write_windows(130);
    model.serve(first.path(), |model, app| {
        share_now(app);
        model.expire_sampled_below(57);
    });
    model.serve(first.path(), |model, _| model.expire_sampled_below(58));
    model.divides = true;
    model.serve(second.path(), |model, app| {
        model.write_windows(130);
        // Some segment now begins to expire while it is only in memory.
        model.check(app);
        model.expire_sampled_below(141);
        model.check(app);
        share_now(app);
        // This expiry may overtake the follower.
        model.write_windows(30);
        model.expire_sampled_below(271);
    });
    let pieces = model.runtime.block_on(model.store.index_pieces()).unwrap();
    let links = pieces.iter().map(|it| Link::of_name(&it.name).unwrap());
    let ends = links.filter(|it| it.family == Family::Sampled).map(|it| it.to.window.0);
    assert!(ends.min() > Some(141), "{pieces:?}");
}

#[test]
fn so_it_does_if_the_indexing_is_divided_and_a_process_is_lost_with_its_claims() {
    let mut model = Model { divides: true, ..Model::new(Store::in_memory()) };
    let [first, second, third] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let from_others = |app: &App| app.parts_from_others.load(Relaxed);
    model.write_windows(20);
    model.serve(first.path(), |model, one| {
        model.serve(second.path(), |model, other| {
            model.write_windows(20);
            model.check(one);
            assert!(from_others(other) >= 100, "{}", from_others(other));
        });
    });
    // As if a process had died with these parts claimed, or had written rubbish.
    let objects = model.store.objects();
    model.runtime.block_on(async {
        let all: Vec<_> = objects.list(None).map_ok(|it| it.location).try_collect().await.unwrap();
        let results = Vec::from_iter(all.iter().filter(|it| it.extension() == Some("rows")));
        for name in &results[100..108] {
            objects.delete(name).await.unwrap();
        }
        objects.put(results[200], "no index at all".into()).await.unwrap();
    });
    model.serve(third.path(), |_, app| assert!(from_others(app) > 0));
}

/// The size of the files in `folder` that this process has open, whether or not they are deleted.
#[cfg(target_os = "linux")]
fn open_bytes(folder: &std::path::Path) -> u64 {
    let descriptors = std::fs::read_dir("/proc/self/fd").unwrap().flatten().map(|it| it.path());
    let within = descriptors.filter(|it| it.read_link().is_ok_and(|file| file.starts_with(folder)));
    within.filter_map(|it| it.metadata().ok()).map(|it| it.len()).sum()
}

/// A search keeps the files of its snapshot, also after they were merged or dropped.
#[cfg(target_os = "linux")]
#[test]
fn the_index_keeps_to_its_size_beside_a_search_that_goes_on() {
    const LIMIT_BYTES: u64 = 600_000;
    let mut model = Model { index_bytes_max: LIMIT_BYTES, ..Model::new(Store::in_memory()) };
    let folder = tempfile::tempdir().unwrap();
    model.write_windows(20);
    model.serve(folder.path(), |model, app| {
        let index = &app.source().unwrap().index;
        let mut grow = || {
            model.write_windows(20);
            while index.snapshot().progress.checkpoint.window.0 + 1 < model.windows {
                assert_eq!(app.freshness().trouble, None);
                thread::sleep(POLL_INTERVAL / 10);
            }
            index.save().unwrap();
            assert!(
                open_bytes(folder.path()) <= LIMIT_BYTES,
                "{} at {}",
                open_bytes(folder.path()),
                model.windows
            );
            // Once merges are done, there must be room for the copy of the newest output, which is tiny here.
            let began = Instant::now();
            while open_bytes(folder.path()) > LIMIT_BYTES - app.limits.recent_bytes {
                assert!(began.elapsed() < Duration::from_secs(60), "no room is left");
                thread::sleep(POLL_INTERVAL);
            }
        };
        let mut rounds_to_fill = 0;
        while app.size_warning().is_none() {
            grow();
            rounds_to_fill += 1;
        }
        let (reader, mut search, mut found) = (index.reader(), Search::default(), 0);
        let mut visit = |_| {
            // While the search stands at its first trace, the whole index is replaced three times.
            (0..std::mem::take(&mut rounds_to_fill) * 3).for_each(|_| grow());
            found += 1;
            Ok(ControlFlow::Continue(()))
        };
        while let Some(rest) = reader.search(&search, &mut visit).unwrap() {
            search.before = Some(rest);
        }
        assert_eq!(found, reader.trace_count());
    });
}
