//! The spans that a table has pulled.
//!
//! They lie in an arena in the order in which they came. The spans of one row form a chain of chunks, each of
//! which names the one before it, so a row needs only the place of its newest chunk:
//!
//! ```text
//! chunk:  start and size of the chunk before: u64, u32 | spans
//! span:   hash: u64 | position: u64 | stream: u32 | size: u32 | three contexts: u32 | inline contexts | the span
//! ```
//!
//! A resource or a scope is kept once, in the [`Pool`]. If that is full, each span has its own copy inline. A large one
//! is only a [reference](large_contexts) in either place.

use std::collections::VecDeque;
use std::io;

use etg_core::WindowId;
use etg_index::EntryHash;
use etg_lsm::{Arena, Extent};
use etg_span::Format;
use etg_span::otlp::Level;
use etg_store::Context;
use etg_stream::{Position, StreamId};
use xxhash_rust::xxh3::xxh3_64;

use super::pool::{Pool, Pooled, Resource};
use crate::large_contexts::{self, Mover};

const CHUNK_HEADER_BYTES: usize = 12;
const SPAN_HEADER_BYTES: usize = 36;
/// A chunk takes no further span beyond this size, as it is read whole.
const CHUNK_BYTES_MAX: u32 = 64 << 10;
/// Marks a context that is inline. The other bits are its size. Any other value is a place in the pool.
const INLINE: u32 = 1 << 31;

/// A span that was kept.
#[derive(Clone, Copy)]
pub struct Span<'a> {
    pub hash: EntryHash,
    pub place: (StreamId, Position),
    pub context: [&'a [u8]; 3],
    pub bytes: &'a [u8],
    /// Those of its contexts that are in the pool, if it was [parsed](Spans::parse).
    pooled: [Option<&'a Pooled>; 3],
}

impl<'a> Span<'a> {
    /// A span that is yet to be pushed.
    pub fn new(
        hash: EntryHash,
        place: (StreamId, Position),
        context: [&'a [u8]; 3],
        bytes: &'a [u8],
    ) -> Self {
        Self { hash, place, context, bytes, pooled: [None; 3] }
    }

    /// What is known of its resource, if that is in the pool.
    #[inline]
    pub fn resource(&self) -> Option<&'a Resource> {
        self.pooled[1].map(|it| &it.known)
    }

    /// Its context and its bytes, as a part takes them.
    #[inline]
    pub fn for_part(&self) -> ([Context<'a>; 3], &'a [u8]) {
        let context = |level: usize| match (self.pooled[level], self.context[level]) {
            (Some(it), fields) => {
                Context::Pooled { number: it.place as usize + 1, hash: it.hash, fields }
            }
            (None, fields @ []) => Context::Pooled { number: 0, hash: xxh3_64(&[]), fields },
            (None, fields) => Context::Fields(fields),
        };
        ([context(0), context(1), context(2)], self.bytes)
    }

    /// Passes it to `write` as a chunk has it, in pieces.
    #[inline]
    pub fn encode(
        &self,
        ContextIds(ids): ContextIds,
        mut write: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut header = [0; SPAN_HEADER_BYTES];
        let (longs, shorts) = header.split_at_mut(16);
        longs.copy_from_slice([self.hash.0, self.place.1.0].map(u64::to_le_bytes).as_flattened());
        let words = [self.place.0.0, self.bytes.len() as u32, ids[0], ids[1], ids[2]];
        shorts.copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
        write(&header)?;
        for (fields, _) in self.context.into_iter().zip(ids).filter(|(_, id)| id & INLINE != 0) {
            write(fields)?;
        }
        write(self.bytes)
    }

    /// Its size with its context.
    #[inline]
    pub fn item_bytes(&self) -> usize {
        self.bytes.len() + self.context.iter().map(|it| large_contexts::size(it)).sum::<usize>()
    }
}

/// How [`Spans::push`] is to refer to a span's context.
#[derive(Clone, Copy)]
pub struct ContextIds([u32; 3]);

pub struct Spans {
    pub arena: Arena,
    /// Where the arena ended when each window began.
    window_starts: VecDeque<(WindowId, u64)>,
    pub pool: Pool,
}

impl Spans {
    pub fn new(format: Format, memory_bytes: usize) -> Self {
        let (arena, pool) = (Arena::new(memory_bytes), Pool::new(format, memory_bytes));
        Self { arena, window_starts: VecDeque::new(), pool }
    }

    pub fn set_memory(&mut self, bytes: usize) {
        self.arena.set_memory(self.pool.set_memory(bytes));
    }

    pub fn begin_window(&mut self, window: WindowId) {
        self.window_starts.push_back((window, self.arena.end()));
    }

    /// What is known of the resource among `ids`, if that is in the pool.
    #[inline]
    pub fn resource(&self, ContextIds([_, id, _]): ContextIds) -> Option<&Resource> {
        Some(&self.pool.get(id)?.known)
    }

    /// The size of all that is not forgotten, in memory or not.
    pub fn kept_bytes(&self) -> u64 {
        self.arena.end() - self.window_starts.front().map_or(0, |it| it.1)
    }

    /// The size of what was added since `window` began.
    pub fn bytes_since(&self, window: WindowId) -> u64 {
        let start = self.window_starts.iter().rfind(|it| it.0 <= window);
        start.map_or(self.kept_bytes(), |it| self.arena.end() - it.1)
    }

    /// Whether some of what is not forgotten is on disk.
    pub fn has_spilled(&self) -> bool {
        !self.arena.is_in_memory(self.arena.end() - self.kept_bytes())
    }

    /// Forgets all that was added before `window` began.
    pub fn forget_before(&mut self, window: WindowId) {
        // A rebuilt table has added all that it began with at once, so one start can stand for many windows.
        while self.window_starts.get(1).is_some_and(|&(began, _)| began <= window) {
            self.window_starts.pop_front();
        }
        self.arena.forget_before(self.window_starts[0].1);
        self.pool.forget_before(window, self.window_starts[self.window_starts.len() - 1].0);
    }

    /// Puts `context` into the pool, as far as there is room. The result serves for the current window.
    pub fn intern(&mut self, context: [&[u8]; 3]) -> io::Result<ContextIds> {
        let (mut ids, window) = ([0; 3], self.window_starts.back().copied().unwrap_or_default());
        for (level, fields) in Level::ALL.into_iter().zip(context) {
            let place = self.pool.add((level, fields), window, &mut self.arena)?;
            ids[level as usize] = place.unwrap_or(INLINE | fields.len() as u32);
        }
        Ok(ContextIds(ids))
    }

    /// Adds `span` to the chain whose newest chunk is `chain`.
    #[inline]
    pub fn push(&mut self, chain: &mut Extent, span: Span, ids: ContextIds) -> io::Result<()> {
        self.continue_chain(chain)?;
        span.encode(ids, |piece| self.arena.append(piece).map(|it| chain.bytes += it.bytes))
    }

    /// Appends `spans` that were [encoded](Span::encode) in the current window to `chain`.
    pub fn push_encoded(&mut self, chain: &mut Extent, spans: &[u8]) -> io::Result<()> {
        self.continue_chain(chain)?;
        self.arena.append(spans).map(|it| chain.bytes += it.bytes)
    }

    /// Makes the newest chunk of `chain` the last in the arena, by beginning one if need be.
    #[inline]
    fn continue_chain(&mut self, chain: &mut Extent) -> io::Result<()> {
        if !((1..CHUNK_BYTES_MAX).contains(&chain.bytes) && chain.end() == self.arena.end()) {
            *chain = self.arena.append(&link_to(*chain))?;
        }
        Ok(())
    }

    /// Appends the newest chunk of `chain` to `out`, and takes it off the chain. Returns where in `out` its spans
    /// start, and where the first of them lies in the arena. That gives the order in which spans were pushed.
    pub fn pop_chunk(
        &self,
        chain: &mut Extent,
        out: &mut Vec<u8>,
    ) -> io::Result<Option<(usize, u64)>> {
        if chain.bytes == 0 {
            return Ok(None);
        }
        let (at, start) = (out.len(), chain.start);
        self.arena.read(*chain, out)?;
        *chain = linked(&out[at..]);
        Ok(Some((at + CHUNK_HEADER_BYTES, start + CHUNK_HEADER_BYTES as u64)))
    }

    /// Pushes the spans of `chain` again in their order, so that it needs nothing from before the current window.
    pub fn move_to_end(&mut self, chain: &mut Extent, mover: &mut Mover) -> io::Result<()> {
        // The chain leads from the newest chunk to the oldest, and can have millions. So the way back is noted in the arena.
        let (notes_from, mut chunk) = (self.arena.end(), Vec::new());
        while chain.bytes > 0 {
            self.arena.append(&link_to(*chain))?;
            chunk.clear();
            self.arena.read(Extent { bytes: CHUNK_HEADER_BYTES as u32, ..*chain }, &mut chunk)?;
            *chain = linked(&chunk);
        }
        let mut context = <[Vec<u8>; 3]>::default();
        for note in (0..(self.arena.end() - notes_from) / CHUNK_HEADER_BYTES as u64).rev() {
            let start = notes_from + note * CHUNK_HEADER_BYTES as u64;
            chunk.clear();
            self.arena.read(Extent { start, bytes: CHUNK_HEADER_BYTES as u32 }, &mut chunk)?;
            let (mut at, _) =
                self.pop_chunk(&mut linked(&chunk), &mut chunk)?.expect("no chunk is empty");
            while at < chunk.len() {
                let (old, length) = self.parse(&chunk[at..]);
                let (hash, place, bytes) =
                    (old.hash, old.place, &chunk[at + length - old.bytes.len()..at + length]);
                old.context
                    .into_iter()
                    .zip(&mut context)
                    .for_each(|(old, new)| old.clone_into(new));
                context.iter_mut().try_for_each(|it| mover.move_to_end(it, &mut self.arena))?;
                let context = context.each_ref().map(|it| &it[..]);
                let ids = self.intern(context)?;
                self.push(chain, Span::new(hash, place, context, bytes), ids)?;
                at += length;
            }
        }
        Ok(())
    }

    /// The span at the start of `bytes`, and its size there.
    #[inline]
    pub fn parse<'a>(&'a self, bytes: &'a [u8]) -> (Span<'a>, usize) {
        let (header, mut rest) =
            bytes.split_first_chunk::<SPAN_HEADER_BYTES>().expect("it was pushed");
        let long = |at: usize| u64::from_le_bytes(word(&header[at..]));
        let short = |at: usize| u32::from_le_bytes(word(&header[at..]));
        let (mut context, mut pooled) = ([&[][..]; 3], [None; 3]);
        for level in 0..3 {
            let id = short(24 + 4 * level);
            if id & INLINE == 0 {
                let kept = self.pool.get(id).expect("it is kept while any row has it");
                (context[level], pooled[level]) = (&kept.fields, Some(kept));
            } else {
                (context[level], rest) = rest.split_at((id & !INLINE) as usize);
            }
        }
        let (span, rest) = rest.split_at(short(20) as usize);
        let (hash, place) = (EntryHash(long(0)), (StreamId(short(16)), Position(long(8))));
        (Span { hash, place, context, bytes: span, pooled }, bytes.len() - rest.len())
    }
}

/// The header of a chunk that follows `chunk`.
#[inline]
fn link_to(chunk: Extent) -> [u8; CHUNK_HEADER_BYTES] {
    word(&(u128::from(chunk.start) | u128::from(chunk.bytes) << 64).to_le_bytes())
}

/// The chunk that a `header` names.
fn linked(header: &[u8]) -> Extent {
    Extent {
        start: u64::from_le_bytes(word(header)),
        bytes: u32::from_le_bytes(word(&header[8..])),
    }
}

#[inline]
fn word<const BYTES: usize>(bytes: &[u8]) -> [u8; BYTES] {
    *bytes.first_chunk().expect("it was pushed")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// A span's hash, its context and its bytes.
    type Owned = (u64, [Vec<u8>; 3], Vec<u8>);

    /// A row's chain, the window that made it, and what was pushed to it.
    type Chain = (Extent, WindowId, Vec<Owned>);

    /// The spans of `chain`, in the order in which they were pushed.
    fn read(spans: &Spans, mut chain: Extent) -> Vec<Owned> {
        let (mut found, mut chunks) = (Vec::new(), Vec::new());
        while let Some((mut at, mut pushed_at)) = spans.pop_chunk(&mut chain, &mut chunks).unwrap()
        {
            while at < chunks.len() {
                let (Span { hash, place, context, bytes, .. }, length) = spans.parse(&chunks[at..]);
                assert_eq!(place, (StreamId(hash.0 as u32), Position(!hash.0)));
                let context = large_contexts::resolve(context, &spans.arena).unwrap();
                found.push((pushed_at, (hash.0, context.map(Vec::from), bytes.into())));
                (at, pushed_at) = (at + length, pushed_at + length as u64);
            }
        }
        found.sort();
        found.into_iter().map(|it| it.1).collect()
    }

    /// For each span of a window: its row, which context it has at each level, and its size.
    fn pushes() -> impl Strategy<Value = Vec<(usize, [u8; 3], usize)>> {
        let size = prop_oneof![30 => 0..100usize, 1 => 30_000..70_000usize];
        prop::collection::vec((0..3usize, [0..20u8, 0..60, 0..2], size), 0..6)
    }

    #[test]
    fn a_resource_that_a_rebuilt_table_has_met_outlives_the_restored_rows() {
        let (mut spans, mut chain) = (Spans::new(Format::OtlpProto, 2_000), Extent::default());
        let (window, context) = (WindowId(9), [&[][..], &[7; 600], &[]]);
        spans.begin_window(window);
        spans.intern(context).unwrap();
        spans.begin_window(window);
        let span = Span::new(EntryHash(1), (StreamId(1), Position(!1)), context, b"span");
        let ids = spans.intern(context).unwrap();
        spans.push(&mut chain, span, ids).unwrap();
        spans.forget_before(window);
        assert_eq!(read(&spans, chain), [(1, context.map(Vec::from), b"span".into())]);
    }

    proptest! {
        #[test]
        fn a_rows_spans_read_back_until_it_is_released(
            windows in prop::collection::vec((pushes(), 0..9usize, 0..9usize, 0..6_000usize), 1..40),
        ) {
            let (mut spans, mut rows, mut hash) = (Spans::new(Format::OtlpProto, 2_000), <[Option<Chain>; 3]>::default(), 0);
            for (window, (pushes, released, moved, memory_bytes)) in (0..).map(WindowId).zip(windows) {
                spans.set_memory(memory_bytes);
                spans.begin_window(window);
                for (row, contexts, size) in pushes {
                    let (chain, _, pushed) = rows[row].get_or_insert((Extent::default(), window, Vec::new()));
                    hash += 1;
                    let (owned, bytes) = (contexts.map(|it| vec![it; 5 * usize::from(it)]), vec![hash as u8; size]);
                    let (place, context) = ((StreamId(hash as u32), Position(!hash)), owned.each_ref().map(|it| &it[..]));
                    let ids = spans.intern(context).unwrap();
                    spans.push(chain, Span::new(EntryHash(hash), place, context, &bytes), ids).unwrap();
                    pushed.push((hash, owned, bytes));
                }
                rows.get_mut(released).map(Option::take);
                if let Some(Some((chain, since, _))) = rows.get_mut(moved) {
                    spans.move_to_end(chain, &mut Mover::default()).unwrap();
                    *since = window;
                }
                spans.forget_before(rows.iter().flatten().map(|it| it.1).min().unwrap_or(window.next()));
                for (chain, _, pushed) in rows.iter().flatten() {
                    prop_assert!(read(&spans, *chain) == *pushed);
                }
            }
            for window in (100..110).map(WindowId) {
                spans.begin_window(window);
                spans.forget_before(window.next());
            }
            prop_assert!(spans.pool.is_empty() && spans.arena.bytes() <= 64);
        }
    }
}
