//! The second phase of a step: pulling the wanted spans of the blocks that the window owns. The other phases
//! pull through here too.

use std::collections::VecDeque;

use etg_core::{ConnectionId, DecodeError, Plan, Route};
use etg_index::{Entry, EntryHash, EntryKind, Filter};
use etg_rpc::protocol::CallError;
use etg_span::otlp::Level;
use etg_span::{Format, TraceKey};
use etg_table::{BlockId, IndexKind, Row, State};
use tokio::sync::Mutex;

use super::intake::{Intake, Source};
use super::pasts::{PastLookup, Pasts};
use super::rows::Kept;
use super::spans::Span;
use super::wanted::{Want, Wanted};
use super::{Table, table_of};
use crate::fetch::{Fetcher, Job, Reply, Sink, Target, call_length};
use crate::large_contexts::Shortener;
use crate::sorter::SpillError;

/// Every reply is asked for with the filter, so one call takes no further block once it has this many keys.
const CALL_KEYS_MAX: usize = 8 << 10;

struct TableSink<'t, 'a> {
    table: &'t mut Table<'a>,
    format: Format,
    intake: Intake,
    shortener: Shortener,
}

impl<'a> Table<'a> {
    pub(super) async fn pull_owned(
        &mut self,
        plan: &Plan,
        owned: &[BlockId],
    ) -> Result<(), CallError> {
        // Every released trace that is wanted gets its row first, or it would matter in what order blocks come.
        self.make_late_rows(plan, owned, false).await?;
        self.make_late_rows(plan, owned, true).await?;
        let mut wanted = Wanted::default();
        for &block in owned {
            let listed = self.listed.remove(&block).expect("it was listed");
            for &(extent, _) in &listed.keys {
                let mut keys = self.read_keys(extent)?;
                keys.retain(|&key| self.rows.may_have(key));
                let mut is_wanted = Vec::with_capacity(keys.len());
                for &key in &keys {
                    let touch = |kept: &mut Kept| {
                        kept.row.wants(block).then(|| kept.touch(plan.window, &mut self.touched))
                    };
                    is_wanted.push(
                        self.rows
                            .with_key(key, |rows| rows.iter_mut().filter_map(touch).count() > 0)
                            .map_err(SpillError::from)?,
                    );
                }
                if is_wanted.contains(&true) {
                    wanted.add(
                        block,
                        &listed.entry,
                        keys.into_iter().zip(is_wanted).filter(|it| it.1).map(|it| it.0),
                    );
                }
                self.sort_touched().await?;
            }
            if wanted.bytes() > self.assembler.limits.set_bytes {
                self.pull(std::mem::take(&mut wanted)).await?;
            }
        }
        self.pull(wanted).await
    }

    fn read_keys(&self, extent: super::Extent) -> Result<Vec<TraceKey>, SpillError> {
        let mut bytes = Vec::new();
        self.spans.arena.read(extent, &mut bytes)?;
        Ok(bytes.as_chunks().0.iter().map(|&key| TraceKey(u64::from_le_bytes(key))).collect())
    }

    /// Makes a row for each released trace that has late entries in the `owned` blocks: in old records if `is_old`,
    /// and otherwise in the rest. There only those traces are looked for that were active within the lookback.
    async fn make_late_rows(
        &mut self,
        plan: &Plan,
        owned: &[BlockId],
        is_old: bool,
    ) -> Result<(), CallError> {
        let has_lookback = plan.settings.bounds.lookback.is_some();
        let from = if is_old && has_lookback {
            table_of(plan).records_from
        } else {
            plan.first_plan_needed
        };
        let windows = from..plan.window;
        if ![IndexKind::Records, IndexKind::SampledRecords]
            .iter()
            .any(|&it| self.indexes.has_any(it, &windows))
        {
            return Ok(());
        }
        let lists = owned
            .iter()
            .flat_map(|block| self.listed[block].keys.iter().map(move |list| (*block, *list)));
        let mut lists = VecDeque::from_iter(
            lists.filter(|(_, list)| list.1 == is_old).map(|(block, list)| (block, list.0)),
        );
        while !lists.is_empty() {
            // For each list, its block and its keys.
            let (mut batch, mut keys) = (Vec::new(), Vec::new());
            while size_of_val(&keys[..]) <= self.assembler.limits.set_bytes / 3
                && let Some((block, extent)) = lists.pop_front()
            {
                batch.push((block, self.read_keys(extent)?));
                keys.extend_from_slice(&batch[batch.len() - 1].1);
            }
            let mut lookup =
                PastLookup::new(keys, windows.clone(), self.batch_length()).of_both_classes();
            while let Some(pasts) = lookup.next(self.assembler, &self.indexes).await? {
                self.add_late_rows(plan, pasts, &batch, is_old)?;
                self.yield_if_busy().await;
            }
        }
        Ok(())
    }

    /// Makes a row for each released trace among `pasts` that lacks one of the blocks in which `lists` have its key.
    fn add_late_rows(
        &mut self,
        plan: &Plan,
        pasts: Pasts,
        lists: &[(BlockId, Vec<TraceKey>)],
        is_old: bool,
    ) -> Result<(), SpillError> {
        for ((key, id), past) in pasts.into_iter().filter(|it| it.1.is_watched(plan)) {
            // A wrong clock, or a lookback that has grown, lets the copy of an old late span look fresh.
            let is_old = is_old || past.released_in < Some(plan.first_plan_needed);
            let row = Row::released(id, past, is_old);
            let mut lists = lists.iter().rev();
            if !lists.any(|(block, keys)| row.wants(*block) && keys.binary_search(&key).is_ok()) {
                continue;
            }
            let note_age = |kept: &mut Kept| match &mut kept.row.state {
                State::Released(released) => released.may_be_old |= is_old,
                State::Pending(_) => {}
            };
            if self.rows.with(key, id, note_age)?.is_none() {
                self.rows.insert(key, Kept::new(row))?;
            }
        }
        Ok(())
    }

    /// Pulls what is `wanted` into the rows. What comes from blocks that are not owned yet is kept apart.
    pub(super) async fn pull(&mut self, wanted: Wanted) -> Result<(), CallError> {
        let (assembler, collectors) = (self.assembler, self.assembler.collectors());
        let targets = wanted.into_targets().map(|mut target| {
            target.about.keys.sort();
            target
        });
        let (fetcher, format) = (assembler.fetcher(&collectors), assembler.manifest.input);
        let (intake, shortener) = (Intake::default(), Shortener::new(format));
        let mut sink = TableSink { table: self, format, intake, shortener };
        let (jobs, shared) = (fetcher.jobs(targets), Mutex::new(&mut sink));
        fetcher.run_all(jobs, |job| run(&fetcher, job, &shared)).await?;
        Ok(sink.intake.flush(&mut sink.table.rows).map_err(SpillError::from)?)
    }
}

async fn run(
    fetcher: &Fetcher<'_>,
    mut job: Job<Want>,
    sink: &Mutex<&mut TableSink<'_, '_>>,
) -> Result<VecDeque<Target<Want>>, CallError> {
    while !job.targets.is_empty() {
        let sums = job
            .targets
            .iter()
            .scan(0, |sum, it| Some(std::mem::replace(sum, *sum + it.about.keys.len())));
        let count = sums
            .take(call_length(&job.targets))
            .take_while(|&before| before < CALL_KEYS_MAX)
            .count();
        let keys = job.targets.iter().take(count).flat_map(|target| &target.about.keys);
        let filter = Filter::encode(u32::BITS, keys.map(|key| key.fingerprint()));
        if !fetcher.pull(&mut job, count, filter.into(), sink).await? {
            break;
        }
    }
    Ok(job.targets)
}

impl Sink<Want> for TableSink<'_, '_> {
    async fn make_room_for(&mut self, _: usize) -> Result<(), CallError> {
        Ok(())
    }

    async fn take(&mut self, mut reply: Reply<'_, Want>) -> Result<(), CallError> {
        let Table { assembler, rows, spans, unowned, secret, .. } = &mut *self.table;
        let (mut context, mut routes, mut last) = (None, None, None);
        self.shortener.begin_buffer();
        while let Some(pulled) = reply.next()? {
            let (Want { block, entered, keys }, source) =
                (&pulled.target.about, &pulled.target.slice.block);
            let place = (source.stream, pulled.target.first + pulled.line.into());
            let Entry { key, hash } = match pulled.entry {
                Some(entry) => entry,
                None => {
                    let (id, _) = self.format.sort_key(pulled.span).ok_or(DecodeError("span"))?;
                    let (key, migrated) = (id.key(*secret), &assembler.manifest.migrated);
                    if migrated.as_ref().is_some_and(|it| it.covers(id, place)) {
                        let is_late = rows.with(key, id, |kept| kept.row.as_pending().is_none());
                        if is_late.map_err(SpillError::from)? == Some(true) {
                            continue;
                        }
                    }
                    Entry { key, hash: EntryHash::of_line(place.0, place.1) }
                }
            };
            context.take_if(|_| pulled.has_new_context);
            routes.take_if(|_| pulled.has_new_context);
            // The filter of a call is for all its blocks, and has only fingerprints.
            if last != Some((*block, key)) && keys.binary_search(&key).is_err() {
                continue;
            }
            last = Some((*block, key));
            let short = self.shortener.shorten(pulled.context, &mut spans.arena);
            let span =
                Span { hash, place, context: short.map_err(SpillError::from)?, bytes: pulled.span };
            if pulled.connection != ConnectionId::UNKNOWN && routes.is_none() {
                let resource = etg_index::resource_id(pulled.context[Level::Resource as usize]);
                routes = Some([
                    Route::of_connection(pulled.connection),
                    Route::of_resource(resource, source.stream),
                ]);
            }
            let (block, entered, is_ahead) = (*block, entered.clone(), unowned.contains_key(block));
            let source = Source {
                block,
                entered,
                is_ahead,
                routes: routes.filter(|_| hash.kind() == EntryKind::Span),
            };
            let added = self.intake.add((rows, spans), (key, &source), span, &mut context);
            added.map_err(SpillError::from)?;
        }
        if self.intake.bytes() > assembler.limits.set_bytes {
            self.intake.flush(rows).map_err(SpillError::from)?;
        }
        self.table.yield_if_busy().await;
        Ok(())
    }
}
