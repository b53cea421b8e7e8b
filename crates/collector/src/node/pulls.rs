//! Answers pulls, and works out what is worth fetching and opening along with the wanted spans.

use etg_index::Filter;
use etg_rpc::protocol::{Answer, CallError, Place, Pull, Purpose, Slice};
use etg_source::{CachedBlock, WantedSpans};
use etg_stream::{Cursor, StreamId};
use tokio::time::Instant;

use super::{Collector, REREAD_DIVISOR, REREAD_TIME_MAX};
use crate::reply::Reply;

/// Of fewer shards than this, each wants most of the records that any of them does.
const MANY_SHARDS: u32 = 12;

type Records<'a> = Box<dyn Iterator<Item = (StreamId, Cursor)> + Send + 'a>;

impl Collector {
    pub(super) async fn pull(&self, pull: Pull) -> Result<Answer, CallError> {
        let filter = Filter::decode(&pull.filter)?;
        let mut reply = Reply::new(&pull, &filter, self.limits.reply_bytes);
        let (started, mut has_fetched) = (Instant::now(), false);
        let fetched_bytes_max = self.reader.fetched_bytes()
            + (self.reader.cached_bytes().unwrap_or(0) / REREAD_DIVISOR) as u64;
        for (number, slice) in pull.slices.iter().enumerate() {
            let added = async {
                let is_overdue = has_fetched && started.elapsed() > REREAD_TIME_MAX;
                // The other shards must find what was fetched still in the cache, and other calls must get their turn.
                let has_flushed = number > 0 && self.reader.fetched_bytes() > fetched_bytes_max;
                if is_overdue || has_flushed {
                    return Ok(None);
                }
                let cached = self.block(&pull.slices[number..], number == 0, started).await?;
                let Some(cached) = cached else { return Ok(None) };
                let has_waited = self.open_for_all_shards(&pull, number, &cached).await;
                let mut later = self.unopened_records(&pull, number + 1, &filter);
                let added = reply.add(number, &cached, &self.reader, &mut *later).await;
                added
                    .map(|it| Some(it || has_waited))
                    .map_err(|error| CallError::Source(slice.block.stream, error))
            };
            match added.await {
                Ok(Some(is_fetched)) => has_fetched |= is_fetched,
                Err(error) if number == 0 => return Err(error),
                Ok(None) | Err(_) => {
                    reply.resume =
                        Some((Place { slice: number as u32, line: slice.lines.start }, 0))
                }
            }
            if reply.resume.is_some() {
                break;
            }
        }
        Ok(Answer::Spans(reply.finish()))
    }

    /// If many shards own `cached`, which is the block of slice `number` of `pull`, opens what all of them will want of it.
    /// Returns whether that took time.
    async fn open_for_all_shards(&self, pull: &Pull, number: usize, cached: &CachedBlock) -> bool {
        let has_many_shards = pull.shard.is_some_and(|it| it.count >= MANY_SHARDS);
        if pull.purpose != Purpose::Owned || !has_many_shards || !self.is_compressed() {
            return false;
        }
        let mut later = self.records_of_unopened_blocks(&pull.slices[number + 1..]);
        self.reader.open_expected(cached, &mut *later).await
    }

    /// Where all records of those `slices` are that are yet to be opened for all shards, as far as the blocks are held.
    fn records_of_unopened_blocks<'a>(&'a self, slices: &'a [Slice]) -> Records<'a> {
        let unopened = slices.iter().filter(|it| !self.reader.has_opened_expected(&it.block));
        let held = unopened.map_while(|slice| Some((slice.lines.clone(), self.held(slice)?)));
        Box::new(held.flat_map(|(lines, cached)| lines.map(move |line| cached.cursor_of(line))))
    }

    /// Where the records are that must be read for the slices of `pull` from the `first` on, as far as the blocks are held.
    fn unopened_records<'a>(
        &'a self,
        pull: &'a Pull,
        first: usize,
        filter: &'a Filter,
    ) -> Records<'a> {
        let held = pull.slices[first..].iter().map_while(|slice| Some((slice, self.held(slice)?)));
        Box::new(held.flat_map(|(slice, cached)| {
            let found = &cached.index.find_in_records(&slice.lines, filter, pull.shard);
            let lines = found.chunk_by(|a, b| a.0 == b.0).map(|it| it[0].0);
            let wanted = WantedSpans { found, purpose: pull.purpose };
            Vec::from_iter(self.reader.unopened(&cached, lines, wanted))
        }))
    }
}
