//! Fills the replies that tell a shard which of its traces a block has, and the hashes of their spans.
//!
//! Both go through the [shard's entries](BlockIndex::entries_of) of each block, and can resume at a place in those.

use etg_index::{BlockIndex, Entry, Filter, KeyList};

use etg_rpc::protocol::{Entries, Keys, ListEntries, ListKeys};

/// A reply that is filled a block at a time.
pub trait BlockList {
    /// Adds block number `place` of the call, as far as it fits. Returns whether there is room for more.
    fn add(&mut self, place: usize, index: &BlockIndex) -> bool;
}

/// The reply to a [`ListKeys`] so far.
pub struct KeysReply<'a> {
    call: &'a ListKeys,
    /// The collector reads blocks again, which may push these out of the cache.
    reads_again: bool,
    /// How many more traces fit. An entry counts as two.
    room: usize,
    pub answer: Keys,
}

impl<'a> KeysReply<'a> {
    pub fn new(call: &'a ListKeys, reads_again: bool, bytes_max: usize) -> Self {
        let room = (call.bytes_max.min(bytes_max) / KeyList::TRACE_BYTES).max(1);
        Self { call, reads_again, room, answer: Keys::default() }
    }
}

impl BlockList for KeysReply<'_> {
    fn add(&mut self, place: usize, index: &BlockIndex) -> bool {
        let (numbers, mut at) =
            (index.entries_of(self.call.shard), if place == 0 { self.call.first } else { 0 });
        if at == 0 {
            self.answer.examples.extend(index.examples(self.call.shard));
        }
        let (is_old, mut lists) =
            (index.is_old(self.call.blocks[place].1), <[KeyList; 2]>::default());
        let key = |&number: &u32| index.key(number as usize);
        let mut rest = numbers.get(at..).unwrap_or_default();
        // Only a reply with entries ends within a trace, and the next must then have the rest of those.
        let is_within_trace =
            at > 0 && rest.first().is_some_and(|it| key(it) == key(&numbers[at - 1]));
        let has_entries = is_within_trace || self.reads_again;
        if has_entries {
            rest = &rest[..rest.len().min(self.room.div_ceil(2))];
            let entries = rest.iter().flat_map(|&number| index.entry(number as usize).to_bytes());
            self.answer.entries.insert(place, entries.collect());
        }
        for trace in rest.chunk_by(|a, b| key(a) == key(b)).take(self.room) {
            let old = trace.iter().filter(|&&number| is_old(number)).count();
            for (list, entries) in lists.iter_mut().zip([trace.len() - old, old]) {
                list.0.extend((entries > 0).then(|| (key(&trace[0]), entries as u32)));
            }
            at += trace.len();
            self.room = self.room.saturating_sub(if has_entries { 2 * trace.len() } else { 1 });
        }
        self.answer.blocks.push(lists.map(|it| it.encode().into()));
        self.answer.resume = (at < numbers.len()).then_some(at);
        self.room > 0 && self.answer.resume.is_none()
    }
}

/// The reply to a [`ListEntries`] so far.
pub struct EntriesReply<'a> {
    call: &'a ListEntries,
    filter: Filter,
    /// How many more entries fit.
    room: usize,
    pub answer: Entries,
}

impl<'a> EntriesReply<'a> {
    pub fn new(call: &'a ListEntries, filter: Filter, bytes_max: usize) -> Self {
        let room = (call.bytes_max.min(bytes_max) / Entry::BYTES).max(1);
        Self { call, filter, room, answer: Entries::default() }
    }
}

impl BlockList for EntriesReply<'_> {
    fn add(&mut self, place: usize, index: &BlockIndex) -> bool {
        let (numbers, mut encoded) = (index.entries_of(self.call.shard), Vec::new());
        let all = numbers.iter().map(|&it| it as usize).enumerate();
        let mut wanted = all
            .skip(if place == 0 { self.call.first } else { 0 })
            .filter(|&(_, number)| self.filter.passes(index.key(number).fingerprint()));
        for (_, number) in wanted.by_ref().take(self.room) {
            encoded.extend(index.entry(number).to_bytes());
        }
        self.answer.resume = wanted.next().map(|(at, _)| at);
        self.room -= encoded.len() / Entry::BYTES;
        self.answer.blocks.push(encoded.into());
        self.room > 0
    }
}

#[cfg(test)]
mod tests {
    use etg_core::{Block, WindowId};
    use etg_index::ShardOf;
    use etg_rpc::protocol::Slice;
    use etg_span::{Format, Rules, Secret};
    use etg_stream::{Framing, StreamId};

    use super::*;

    #[test]
    fn only_the_last_block_of_a_reply_is_cut_short() {
        const SPANS: usize = 100;
        let lines =
            String::from_iter((0..SPANS).map(|it| format!("{:x}|1|1|0|1|s|n|h|\n", it / 5)));
        let mut index = BlockIndex::new(Format::Lines, Secret(7), Framing::LineStart);
        index.feed(lines.as_bytes(), &Rules::new(&[]));
        let (start, end) = Default::default();
        let block = Block { stream: StreamId(0), start, end, counts: index.counts(), digest: 0 };
        let blocks = vec![(Slice { block, lines: 0..SPANS as u32, listed_in: WindowId(0) }, 0); 3];
        for (bytes_max, reads_again) in
            (0..5_000).step_by(7).flat_map(|it| [(it, false), (it, true)])
        {
            let shard = ShardOf { index: 0, count: 1 };
            let call = ListKeys { blocks: blocks.clone(), first: 0, shard, bytes_max };
            let mut reply = KeysReply::new(&call, reads_again, usize::MAX);
            (0..blocks.len()).all(|place| reply.add(place, &index));
            let Keys { blocks, resume, .. } = reply.answer;
            let traces = blocks.iter().flat_map(|it| KeyList::decode(&it[0]).unwrap().0);
            let entries: usize = traces.map(|it| it.1 as usize).sum();
            assert_eq!(entries, (blocks.len() - 1) * SPANS + resume.unwrap_or(SPANS));
        }
    }
}
