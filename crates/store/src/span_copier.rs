//! Copies the spans of many traces out of earlier parts, into a list of [taken spans](crate::taken_spans).
//!
//! Each earlier part is read once, however many of the traces it has. Requests go in rounds that fit the memory: the headers of
//! some parts, then their pages by the sizes that those headers give. So 500 traces from 20 small parts take two rounds. A giant
//! span makes a round by itself, and is in memory at most twice.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

use etg_core::{Doubt, Doubts, WindowId};
use etg_span::{Format, Shard, TraceId};
use etg_table::Class;
use futures::future::try_join_all;
use object_store::path::Path;
use tempfile::SpooledTempFile;

use crate::content::Content;
use crate::envelope::Envelope;
use crate::names::part_name;
use crate::part::{Header, PageHeader, SAMPLED, SHARED, SPOOL_BYTES, page_name, shared_context};
use crate::taken_spans::{Piece, REQUEST_BYTES, next_round, piece_name, unless_damaged};
use crate::unpacked::Unpacked;
use crate::{Section, Store, StoreError, Taken, TakenSpans};

const PIECE_BYTES: usize = 1 << 20;
/// A trace takes no further spans beyond this size, with their contexts.
const TAKEN_BYTES_MAX: usize = 64 << 20;

/// An earlier part, and the traces of one class that are wanted of it.
#[derive(Debug)]
pub struct Source {
    /// Its window and its shard.
    pub part: (WindowId, Shard),
    /// The class as which it has output them.
    pub class: Class,
    /// Each with whether it is known to lack a span of that part.
    pub traces: BTreeMap<TraceId, bool>,
}

/// See the [module](self).
pub struct SpanCopier<'a> {
    /// The store that has the earlier parts.
    from: &'a Store,
    /// The store that gets the pieces, and the part beside which they go.
    to: (Store, (WindowId, Shard)),
    format: Format,
    memory_bytes: u64,
    /// With the size of what each has taken.
    traces: BTreeMap<TraceId, (Taken, usize)>,
    pieces: Vec<Piece>,
    /// The last of those pieces.
    unstored: Vec<Envelope>,
    rest: Content,
}

/// A page that may have wanted spans.
struct WantedPage {
    /// The place of its part among those that are being read.
    source: usize,
    name: Path,
    /// The part's own object has none.
    checksum: Option<u64>,
    is_shared: bool,
    part_doubts: Doubts,
    /// The average size of the pages like it.
    bytes: u64,
}

/// How far one earlier part is read.
struct Progress {
    shared: SpooledTempFile,
    /// The trace whose spans come next, unless one begins there.
    current: Option<TraceId>,
    /// The wanted traces that were copied to their ends.
    copied: BTreeSet<TraceId>,
    /// A page was missing or damaged, so those after it make no sense.
    is_broken: bool,
}

impl<'a> SpanCopier<'a> {
    /// A copier for these `traces`. What is known of them can only get worse. About `memory_bytes` are for requests.
    pub fn new(
        (from, format): (&'a Store, Format),
        to: (Store, (WindowId, Shard)),
        traces: impl Iterator<Item = (TraceId, Taken)>,
        memory_bytes: usize,
    ) -> Self {
        let traces = traces.map(|(id, taken)| (id, (taken, 0))).collect();
        let (pieces, unstored, rest) = Default::default();
        Self { from, to, format, memory_bytes: memory_bytes as u64, traces, pieces, unstored, rest }
    }

    /// Copies from `sources` in their order, and returns the list, which is yet to be [settled](Store::settle_taken_spans). A trace
    /// stays complete if each of its sources had it, with no mark but for a hold or a reach that was over while spans still came.
    /// `is_alive` is called after each round of requests.
    pub async fn copy(
        mut self,
        mut sources: &[Source],
        is_alive: impl Fn() + Sync,
    ) -> Result<TakenSpans, StoreError> {
        while let Some(round) = next_round(&mut sources, |_| REQUEST_BYTES, self.memory_bytes) {
            let pages = round.iter().enumerate().map(|it| self.wanted_pages(it));
            let pages = Vec::from_iter(try_join_all(pages).await?.into_iter().flatten());
            is_alive();
            self.copy_pages(round, &pages, &is_alive).await?;
        }
        self.store_pieces().await?;
        let traces = self.traces.into_iter().map(|(id, (taken, _))| (id, taken));
        Ok(TakenSpans::new(self.to, traces.collect(), self.pieces, self.rest))
    }

    fn has_room(&self, id: &TraceId) -> bool {
        self.traces[id].1 < TAKEN_BYTES_MAX
    }

    /// The pages to read of a part. One that is gone or damaged has none.
    async fn wanted_pages(
        &self,
        (source, &Source { part: (window, shard), class, ref traces }): (usize, &Source),
    ) -> Result<Vec<WantedPage>, StoreError> {
        if !traces.keys().any(|it| self.has_room(it)) {
            return Ok(Vec::new());
        }
        let Some((Some(header), own_bytes)) = self.from.part_header(window, shard).await? else {
            return Ok(Vec::new());
        };
        let Header { pages, part_doubts, pages_bytes, counts, .. } = &header;
        let page = |name, checksum, bytes| WantedPage {
            source,
            name,
            checksum,
            is_shared: false,
            part_doubts: *part_doubts,
            bytes,
        };
        let wanted = |section: usize| {
            let (bytes, alike) = match SAMPLED.contains(&section) {
                true => (counts.sampled_bytes, SAMPLED),
                false => (pages_bytes.saturating_sub(counts.sampled_bytes), 0..SHARED + 1),
            };
            let count = pages[alike].iter().flatten().count() as u64;
            pages[section].iter().map(move |&sum| WantedPage {
                is_shared: section == SHARED,
                ..page(page_name(window, shard, section, sum), Some(sum), bytes / count)
            })
        };
        let (sections, own) = match class {
            Class::Error => ([Section::Late, Section::Traces], Some(part_name(window, shard))),
            Class::Sampled => ([Section::SampledLate, Section::Sampled], None),
        };
        let sections = [SHARED].into_iter().chain(sections.map(|it| it as usize));
        Ok(sections.flat_map(wanted).chain(own.map(|it| page(it, None, own_bytes))).collect())
    }

    /// Copies from the `pages` of some `sources`.
    async fn copy_pages(
        &mut self,
        sources: &[Source],
        mut pages: &[WantedPage],
        is_alive: &(impl Fn() + Sync),
    ) -> Result<(), StoreError> {
        let (from, mut fetched) = (self.from, Vec::new().into_iter().peekable());
        let fetch = async |page: &WantedPage| {
            let is_right = |it: &Envelope| page.checksum.is_none_or(|sum| it.checksum() == sum);
            unless_damaged(from.get_as(&page.name, |it| Some(it).filter(is_right)).await)
        };
        for (source, Source { traces, .. }) in sources.iter().enumerate() {
            let (shared, copied) = (SpooledTempFile::new(SPOOL_BYTES), BTreeSet::new());
            let mut progress = Progress { shared, current: None, copied, is_broken: false };
            loop {
                if fetched.len() == 0
                    && let Some(round) = next_round(&mut pages, |it| it.bytes, self.memory_bytes)
                {
                    let objects = try_join_all(round.iter().map(fetch)).await?;
                    fetched = Vec::from_iter(round.iter().zip(objects)).into_iter().peekable();
                    is_alive();
                }
                let Some((page, object)) = fetched.next_if(|it| it.0.source == source) else {
                    break;
                };
                progress.is_broken = match object.filter(|_| !progress.is_broken) {
                    Some(object) => !self.copy_page((page, object), traces, &mut progress).await?,
                    None => true,
                };
                is_alive();
                tokio::task::yield_now().await;
            }
            for (id, &is_lacked) in traces.iter().filter(|it| !progress.copied.contains(it.0)) {
                let (taken, bytes) = self.traces.get_mut(id).expect("it is one of them");
                taken.has_lost |= is_lacked || *bytes >= TAKEN_BYTES_MAX;
                taken.is_complete = false;
            }
        }
        Ok(())
    }

    /// Copies what a page has of the `wanted` traces. Returns false if it is malformed.
    async fn copy_page(
        &mut self,
        (page, object): (&WantedPage, Envelope),
        wanted: &BTreeMap<TraceId, bool>,
        progress: &mut Progress,
    ) -> Result<bool, StoreError> {
        if page.is_shared {
            let Some(contexts) = object.content() else { return Ok(false) };
            return Ok(progress.shared.write_all(&contexts).map(|()| true)?);
        }
        let unpacked = Unpacked::of(&page.name, &object).zip(object.header::<PageHeader>());
        let Some((Unpacked { mut unread, .. }, header)) = unpacked else { return Ok(false) };
        drop(object);
        let format = self.format;
        while !unread.is_empty() {
            let read_shared =
                |start, bytes| shared_context(&mut progress.shared, format, start, bytes);
            let Some(framed) = unread.take(format, None, read_shared) else { return Ok(false) };
            for item in format.items(&framed) {
                if item.is_empty() {
                    let ended = progress.current.take().filter(|it| wanted.contains_key(it));
                    progress.copied.extend(ended.filter(|it| self.has_room(it)));
                    continue;
                }
                progress.current = progress.current.or_else(|| Some(format.sort_key(item)?.0));
                let Some(id) = progress.current else { return Ok(false) };
                if wanted.contains_key(&id) && self.has_room(&id) {
                    self.push(id, page.part_doubts.and(header.doubts_about(id)), item);
                }
            }
            drop(framed);
            self.seal_piece_if_full().await?;
        }
        Ok(true)
    }

    /// Adds an `item` of the trace `id`, which was output with these `doubts`.
    fn push(&mut self, id: TraceId, doubts: Doubts, item: &[u8]) {
        let (taken, bytes) = self.traces.get_mut(&id).expect("it is one of them");
        taken.is_complete &=
            doubts.iter().all(|it| matches!(it, Doubt::HoldExpired | Doubt::ReachShortened));
        *bytes += item.len();
        self.format.frame(item, |it| self.rest.push(it));
    }

    async fn seal_piece_if_full(&mut self) -> Result<(), StoreError> {
        if self.rest.bytes() < PIECE_BYTES {
            return Ok(());
        }
        let object = Envelope::new(&(), std::mem::take(&mut self.rest));
        let bytes = Some(object.bytes().len() as u64);
        self.pieces.push(Piece { checksum: object.checksum(), bytes });
        self.unstored.push(object);
        let sizes = self.unstored.iter().map(|it| REQUEST_BYTES.max(it.bytes().len() as u64));
        if sizes.sum::<u64>() > self.memory_bytes / 2 { self.store_pieces().await } else { Ok(()) }
    }

    async fn store_pieces(&mut self) -> Result<(), StoreError> {
        let (store, part) = &self.to;
        let create =
            async |it: Envelope| store.create(&piece_name(*part, it.checksum()), &it).await;
        try_join_all(std::mem::take(&mut self.unstored).into_iter().map(create)).await.map(drop)
    }
}
