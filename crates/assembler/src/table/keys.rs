//! Learns which of the shard's traces each listed block has.
//!
//! Collectors send one key for each trace in a block, which becomes a posting. That is all that a healthy trace costs. A
//! pending row must also know the hashes of its entries that are ahead, to tell new spans from copies and links. Those
//! are asked for in a second round, which runs beside the pull.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use etg_core::{BlockEntry, WindowId};
use etg_index::{Entry, EntryHash, KeyList, ShardOf};
use etg_span::{Format, TraceKey};
use etg_table::{BlockId, IndexKind, Posting};
use tokio::sync::Mutex;

use super::Table;
use super::indexes::Additions;
use super::under_way::KeysJob;
use super::wanted::{Want, Wanted, next_filter};
use crate::fetch::{Fetcher, Job, MALFORMED, Target, call_length};
use crate::plan_log::Listing;
use crate::sorter::SpillError;
use etg_rpc::Witnesses;
use etg_rpc::protocol::{Answer, Call, CallError, Entries, Keys, ListEntries, ListKeys};

/// What the jobs that fetch keys share.
struct KeySink<'t, 'a> {
    table: &'t mut Table<'a>,
    /// The first window that lacks postings, and those that were made for each.
    postings_from: WindowId,
    postings: BTreeMap<WindowId, Additions>,
    /// The traces whose hashes are needed.
    ahead: Wanted,
}

impl Table<'_> {
    /// Starts to fetch the keys of the blocks of `listing`.
    pub(super) fn start_on_keys(&self, listing: &Listing) -> Vec<KeysJob> {
        let blocks = self.readable_blocks(listing).into_iter();
        let targets = blocks.map(|(id, entry, old)| Target::new(entry, id.window(), (id, old)));
        self.start_jobs(targets, |job, _| keys_call(job, self.shard_of(), 0, job.reply_bytes))
    }

    /// Takes in the keys and the hashes of the wanted blocks of `self.listed` that `windows` list. It makes postings
    /// of those from the window `postings_from` on.
    pub(super) async fn add_entries(
        &mut self,
        windows: Range<WindowId>,
        postings_from: WindowId,
        is_wanted: impl Fn(BlockId, &BlockEntry) -> bool + Send + Sync,
    ) -> Result<(), CallError> {
        let jobs = self.keys_jobs(windows, is_wanted);
        let hashes = self.add_keys(jobs, postings_from, Witnesses::Most).await?;
        self.add_hashes(hashes).await
    }

    /// Makes the postings of the wanted blocks of `window`, which the plans have released. Returns false if the streams no
    /// longer have them all. One collector's word is enough for that, so a dead one keeps no table from being rebuilt.
    pub(super) async fn add_released_entries(
        &mut self,
        window: WindowId,
        is_wanted: impl Fn(BlockId, &BlockEntry) -> bool + Send + Sync,
    ) -> Result<bool, CallError> {
        let jobs = self.keys_jobs(window..window.next(), is_wanted);
        match self.add_keys(jobs, window, Witnesses::One).await {
            Err(CallError::StreamChanged(_)) => Ok(false),
            hashes => self.add_hashes(hashes?).await.map(|()| true),
        }
    }

    fn keys_jobs(
        &self,
        windows: Range<WindowId>,
        is_wanted: impl Fn(BlockId, &BlockEntry) -> bool,
    ) -> Vec<KeysJob> {
        let blocks =
            self.listed.range(BlockId::new(windows.start, 0)..BlockId::new(windows.end, 0));
        let targets = blocks
            .filter(|(block, it)| is_wanted(**block, &it.entry))
            .map(|(&block, it)| Target::new(&it.entry, block.window(), (block, it.old_millis)));
        self.fetcher(&self.assembler.collectors()).jobs(targets)
    }

    /// Takes in the keys that `jobs` bring, and returns the jobs for [`Self::add_hashes`].
    pub(super) async fn add_keys(
        &mut self,
        jobs: Vec<KeysJob>,
        postings_from: WindowId,
        witnesses: Witnesses,
    ) -> Result<Vec<Job<Want>>, CallError> {
        let (collectors, shard) = (self.assembler.collectors(), self.shard_of());
        let (mut fetcher, (postings, ahead)) = (self.fetcher(&collectors), Default::default());
        fetcher.witnesses = witnesses;
        let sink = Mutex::new(KeySink { table: self, postings_from, postings, ahead });
        fetcher.run_all(jobs, |job| fetch_keys(&fetcher, job, shard, &sink)).await?;
        let KeySink { postings, ahead, .. } = sink.into_inner();
        for (window, mut postings) in postings {
            self.indexes.add(IndexKind::Postings, window, &mut postings)?;
        }
        Ok(self.start_on_hashes(ahead))
    }

    fn start_on_hashes(&self, wanted: Wanted) -> Vec<Job<Want>> {
        let call = |job: &_, bytes_max| entries_call(job, self.shard_of(), 0, bytes_max);
        self.start_jobs(wanted.into_targets(), |job, bytes| Call::ListEntries(call(job, bytes)))
    }

    /// Notes the entries that `jobs` bring in their rows, as being ahead.
    pub(super) async fn add_hashes(&mut self, jobs: Vec<Job<Want>>) -> Result<(), CallError> {
        let (collectors, shard) = (self.assembler.collectors(), self.shard_of());
        let (fetcher, table) = (self.fetcher(&collectors), Mutex::new(self));
        fetcher.run_all(jobs, |job| fetch_hashes(&fetcher, job, shard, &table)).await
    }

    /// Notes the `encoded` entries of `block` that have one of the sorted `keys`.
    fn add_ahead(
        &mut self,
        block: BlockId,
        keys: &[TraceKey],
        encoded: &[u8],
    ) -> Result<(), SpillError> {
        let entry = |&bytes: &[u8; Entry::BYTES]| Entry::from_bytes(bytes);
        // A row may have to be fetched from a temporary file, so it takes all its entries at once.
        for same in encoded.as_chunks().0.chunk_by(|a, b| entry(a).key == entry(b).key) {
            let key = entry(&same[0]).key;
            if keys.binary_search(&key).is_ok() {
                self.add_to_pending(block, key, same.iter().map(|it| entry(it).hash))?;
            }
        }
        Ok(())
    }

    /// Tells the pending rows with `key` that `block` has entries of them, with these `hashes` if it is ahead.
    #[inline]
    fn add_to_pending(
        &mut self,
        block: BlockId,
        key: TraceKey,
        hashes: impl Iterator<Item = EntryHash> + Clone,
    ) -> Result<(), SpillError> {
        let Self { assembler, rows, listed, unowned, touched, next, .. } = self;
        let lines = (assembler.manifest.input == Format::Lines).then(|| &listed[&block].entry);
        let hashes = hashes.map(|hash| lines.map_or(hash, |block| hash.placed_in(block)));
        Ok(rows.with_key(key, |rows| {
            for kept in rows {
                // Of a block that was listed before a row was made, the row gets only the posting.
                let Some(pending) = kept.row.as_pending().filter(|it| it.since <= block.window())
                else {
                    continue;
                };
                let is_held = !unowned.contains_key(&pending.first_error.1);
                hashes.clone().for_each(|hash| kept.row.add_ahead(block, hash));
                if is_held && block.window() >= *next {
                    kept.touch(block.window(), touched);
                }
            }
        })?)
    }
}

fn keys_call(job: &KeysJob, shard: ShardOf, first: usize, bytes_max: usize) -> Call {
    let targets = job.targets.iter().take(call_length(&job.targets));
    let blocks = targets.map(|it| (it.slice.clone(), it.about.1)).collect();
    Call::ListKeys(ListKeys { blocks, first, shard, bytes_max })
}

fn entries_call(job: &Job<Want>, shard: ShardOf, first: usize, bytes_max: usize) -> ListEntries {
    let (blocks, filter) = next_filter(&job.targets);
    ListEntries { blocks, first, shard, filter, bytes_max }
}

/// Removes the targets of `job` that a reply has done with. It has `answered` for so many blocks, of which the first was asked for
/// from `first` on. Returns where to go on in the next target.
fn advance<T>(
    job: &mut Job<T>,
    first: usize,
    (answered, resume): (usize, Option<usize>),
) -> Result<usize, CallError> {
    let is_stuck = answered == 1 && resume.is_some_and(|it| it <= first);
    if is_stuck || !(1..=job.targets.len()).contains(&answered) {
        return Err(MALFORMED.into());
    }
    job.targets.drain(..answered - usize::from(resume.is_some()));
    Ok(resume.unwrap_or(0))
}

async fn fetch_keys(
    fetcher: &Fetcher<'_>,
    mut job: KeysJob,
    shard: ShardOf,
    sink: &Mutex<KeySink<'_, '_>>,
) -> Result<VecDeque<Target<(BlockId, u64)>>, CallError> {
    let mut first = 0;
    loop {
        let call = keys_call(&job, shard, first, job.reply_bytes);
        let (node, Answer::Keys(Keys { blocks, resume, examples, entries })) =
            fetcher.ask_for(&mut job, call).await?
        else {
            return Err(MALFORMED.into());
        };
        let mut sink = sink.lock().await;
        for (place, (target, lists)) in job.targets.iter().zip(&blocks).enumerate() {
            sink.take_block(target.about.0, lists, entries.get(&place))?;
            sink.table.yield_if_busy().await;
        }
        let Table { picker, rare, listed, .. } = &mut *sink.table;
        if picker.may_miss_spans() {
            let answered = job.targets.iter().take(blocks.len());
            let entered = answered.map(|it| listed[&it.about.0].entry.entered.end).max();
            examples.iter().for_each(|it| rare.offer(it, entered.unwrap_or_default()));
        }
        sink.table.sort_touched().await?;
        first = advance(&mut job, first, (blocks.len(), resume))?;
        if sink.ahead.bytes() > sink.table.assembler.limits.set_bytes {
            let ahead = std::mem::take(&mut sink.ahead);
            let jobs = sink.table.start_on_hashes(ahead);
            sink.table.add_hashes(jobs).await?;
        }
        if job.targets.is_empty() || first == 0 && Some(node) != job.node {
            return Ok(job.targets);
        }
    }
}

async fn fetch_hashes(
    fetcher: &Fetcher<'_>,
    mut job: Job<Want>,
    shard: ShardOf,
    table: &Mutex<&mut Table<'_>>,
) -> Result<VecDeque<Target<Want>>, CallError> {
    let mut first = 0;
    loop {
        let call = Call::ListEntries(entries_call(&job, shard, first, job.reply_bytes));
        let (node, Answer::Entries(Entries { blocks, resume })) =
            fetcher.ask_for(&mut job, call).await?
        else {
            return Err(MALFORMED.into());
        };
        let mut table = table.lock().await;
        for (target, entries) in job.targets.iter().zip(&blocks) {
            table.add_ahead(target.about.block, &target.about.keys, entries)?;
            table.sort_touched().await?;
        }
        first = advance(&mut job, first, (blocks.len(), resume))?;
        if job.targets.is_empty() || first == 0 && Some(node) != job.node {
            return Ok(job.targets);
        }
    }
}

impl KeySink<'_, '_> {
    /// Takes in the encoded `lists` of the keys in `block`, and their `entries` if the collector has sent those too.
    fn take_block(
        &mut self,
        block: BlockId,
        lists: &[Bytes; 2],
        entries: Option<&Bytes>,
    ) -> Result<(), CallError> {
        self.table.read_again = self.table.read_again.max(entries.map(|_| block));
        let mut with_row = Vec::new();
        for (list, is_old) in lists.iter().zip([false, true]) {
            self.take_list(block, (KeyList::decode(list)?, is_old), &mut with_row)?;
        }
        if !self.table.unowned.contains_key(&block) {
            for key in with_row {
                self.table.add_to_pending(block, key, std::iter::empty())?;
            }
        } else if let Some(entries) = entries {
            with_row.sort_unstable();
            self.table.add_ahead(block, &with_row, entries)?;
        } else if !with_row.is_empty() {
            self.ahead.add(block, &self.table.listed[&block].entry, with_row);
        }
        Ok(())
    }

    /// Makes the postings of some `traces`, and adds the keys of those that may have a row to `with_row`.
    fn take_list(
        &mut self,
        block: BlockId,
        (KeyList(traces), is_old): (KeyList, bool),
        with_row: &mut Vec<TraceKey>,
    ) -> Result<(), SpillError> {
        let Table { assembler, rows, unowned, next, picker, rare, listed, spans, indexes, .. } =
            self.table;
        let (listed, is_ahead) =
            (listed.get_mut(&block).expect("it was asked about"), unowned.contains_key(&block));
        for &(key, entries) in &traces {
            rare.note_listed(key, listed.entry.entered.end);
            if rows.may_have(key) {
                with_row.push(key);
                picker.passes_over(key);
            } else if picker.picks(key, entries as usize) {
                picker.picked.add(block, &listed.entry, [key]);
            }
        }
        // A table that is being rebuilt needs only the postings of blocks that were owned earlier.
        if !traces.is_empty() && (is_ahead || block.window() >= *next) {
            let keys = Vec::from_iter(traces.iter().map(|(TraceKey(key), _)| key.to_le_bytes()));
            listed.keys.push((spans.arena.append(keys.as_flattened())?, is_old));
        }
        if block.window() >= self.postings_from {
            let bytes_max = assembler.limits.set_bytes / self.postings.len().max(1);
            let postings = self.postings.entry(block.window()).or_default();
            for (key, entries) in traces {
                postings.push(key, |value| Posting { block, entries }.encode(value));
            }
            if postings.bytes() > bytes_max {
                indexes.add(IndexKind::Postings, block.window(), postings)?;
            }
        }
        Ok(())
    }
}
