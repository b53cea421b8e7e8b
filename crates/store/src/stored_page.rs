//! Gives a part's pages while they are still compressed, so that several threads can share the work on them.

use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use etg_core::{Doubts, TraceNotes};
use etg_span::{Format, TraceId};
use object_store::path::Path;
use tempfile::SpooledTempFile;

use crate::compact::Head;
use crate::envelope::Envelope;
use crate::page_map::{Frames, SHARED_START};
use crate::page_notes::PageNotes;
use crate::part::{PageHeader, PartReader};
use crate::{PageMap, Repeat, Section, StoreError, StoredPlan};

impl Section {
    /// The least number that a [`Checkpoint`](crate::Checkpoint) gives its first span. The spans of sampled traces are
    /// numbered from fixed places beyond all others, so that their reader need not count those.
    pub fn first_span(self) -> u64 {
        match self {
            Self::Late | Self::Traces | Self::Arriving => 0,
            Self::SampledLate => 1_000_000_000_000,
            Self::Sampled => 2_000_000_000_000,
            Self::Resent => 3_000_000_000_000,
            Self::SampledResent => 4_000_000_000_000,
        }
    }
}

/// A part whose pages are fetched and verified.
#[derive(Debug)]
pub struct OpenPart {
    reader: PartReader,
    common: Arc<Common>,
    pages_taken: usize,
}

/// What the pages of a part have in common.
#[derive(Debug)]
struct Common {
    plan: Arc<StoredPlan>,
    shard: u32,
    format: Format,
    doubts: Doubts,
    shared: Mutex<SpooledTempFile>,
    shared_frames: Vec<Frames>,
}

impl OpenPart {
    pub(crate) fn new(plan: Arc<StoredPlan>, shard: u32, mut reader: PartReader) -> Self {
        let common = Common {
            plan,
            shard,
            format: reader.format,
            doubts: reader.part_doubts,
            shared: std::mem::replace(&mut reader.shared, SpooledTempFile::new(0)).into(),
            shared_frames: std::mem::take(&mut reader.shared_frames),
        };
        Self { reader, common: common.into(), pages_taken: 0 }
    }

    /// Passes each frame of its shared contexts to `visit`, as [`StoredPage::frames`] gives those of a page.
    pub fn for_each_shared_frame(
        &self,
        mut visit: impl FnMut(u64, &[u8]),
    ) -> Result<(), StoreError> {
        let mut shared = self.common.shared.lock().unwrap();
        shared.rewind()?;
        for frame in self.common.shared_frames.iter().flat_map(Frames::iter) {
            let mut content = vec![0; (frame.content.end - frame.content.start) as usize];
            shared.read_exact(&mut content)?;
            visit(frame.hash, &zstd::bulk::compress(&content, 1)?);
        }
        Ok(())
    }

    /// If retention has deleted its sampled traces: its plan, its shard, and all that it had.
    pub fn sampled_expired(&self) -> Option<(&StoredPlan, u32, etg_core::OutputCounts)> {
        let Common { plan, shard, .. } = &*self.common;
        self.reader.has_sampled_expired.then_some((plan, *shard, self.reader.counts))
    }

    /// Its plan, its shard, and what it has in all its sections.
    pub fn outline(&self) -> (&Arc<StoredPlan>, u32, &etg_core::OutputCounts) {
        (&self.common.plan, self.common.shard, &self.reader.counts)
    }

    /// Whether it stands in for a part that was given up. It may then lack snapshots, even if it lacks no trace.
    pub fn is_placeholder(&self) -> bool {
        self.reader.is_placeholder
    }

    /// Makes the first page the next again.
    pub fn rewind(&mut self) {
        self.pages_taken = 0;
    }

    /// The next page that is not empty.
    pub fn next_page(&mut self) -> Result<Option<StoredPage>, StoreError> {
        while let Some((section, name, object)) = self.reader.stored_page(self.pages_taken)? {
            let before = self.pages_taken.checked_sub(1).and_then(|it| self.reader.section_of(it));
            self.pages_taken += 1;
            let decode = || {
                Some((Frames::of(&name, &object, 0)?, object.header()?, PageNotes::of(&object)?))
            };
            let (frames, header, notes) =
                decode().ok_or_else(|| StoreError::damaged(&name, "damaged"))?;
            if !frames.content().is_empty() {
                return Ok(Some(StoredPage {
                    section,
                    begins_section: before != Some(section),
                    ends_part: self.reader.section_of(self.pages_taken).is_none(),
                    common: self.common.clone(),
                    name,
                    object,
                    frames,
                    header,
                    notes,
                }));
            }
        }
        Ok(None)
    }
}

/// A compressed page. Its first and its last trace may go on in the pages beside it.
#[derive(Debug)]
pub struct StoredPage {
    /// Whose spans it has.
    pub section: Section,
    /// Whether it is the first page of that section, and so begins with a trace's first span.
    pub begins_section: bool,
    /// Whether it is known to be the part's last page.
    pub ends_part: bool,
    common: Arc<Common>,
    name: Path,
    object: Envelope,
    frames: Frames,
    header: PageHeader,
    notes: PageNotes,
}

/// What a page has next.
#[derive(Clone, Copy, Debug)]
pub enum Element<'a> {
    /// A whole item, as every line is.
    Item(&'a [u8]),
    /// An OTLP span, with the numbers of the three [contexts](PageContexts::fields) of its item.
    Span([u32; 3], &'a [u8]),
    /// The end of a trace.
    End,
}

/// The contexts that a walk of a page has met so far.
pub struct PageContexts<'a> {
    page: &'a StoredPage,
    /// For each, its offset in the page's content, its length, and where it is in `fields` unless it is shared.
    places: Vec<(u64, u32, usize)>,
    fields: Vec<u8>,
}

impl PageContexts<'_> {
    /// The bytes of the context with this `number`. A large one is copied, so ask for each only once.
    pub fn fields(&self, number: u32) -> Result<std::borrow::Cow<'_, [u8]>, StoreError> {
        let &(offset, bytes, start) =
            self.places.get(number as usize).ok_or_else(|| self.page.damaged())?;
        let Some(offset) = offset.checked_sub(SHARED_START) else {
            return Ok(self.fields[start..][..bytes as usize].into());
        };
        let (mut shared, mut fields) = (self.page.common.shared.lock().unwrap(), Vec::new());
        fields.reserve_exact(self.page.common.format.record_bytes_max().min(bytes as usize));
        shared.seek(SeekFrom::Start(offset))?;
        (&mut *shared).take(bytes.into()).read_to_end(&mut fields)?;
        if fields.len() == bytes as usize { Ok(fields.into()) } else { Err(self.page.damaged()) }
    }

    /// The map by which the spans so far can be [read again](crate::Store::read_spans).
    pub fn map(&self) -> PageMap {
        let contexts =
            Vec::from_iter(self.places.iter().map(|&(offset, bytes, _)| (offset, bytes)));
        let is_used = |frames: &&Frames| {
            let Range { start, end } = frames.content();
            contexts
                .iter()
                .any(|&(offset, bytes)| offset < end && offset + u64::from(bytes) > start)
        };
        let shared = self.page.common.shared_frames.iter().filter(is_used);
        let objects = [&self.page.frames].into_iter().chain(shared).cloned().collect();
        PageMap { objects, contexts }
    }

    /// Takes the next element off `unread`, which ends at the offset `end`, unless that has only a piece of it.
    fn split_off<'a>(&mut self, unread: &mut &'a [u8], end: u64) -> Option<(u64, Element<'a>)> {
        let of_item =
            |item: &'a [u8]| if item.is_empty() { Element::End } else { Element::Item(item) };
        loop {
            let start = end - unread.len() as u64;
            if self.page.common.format == Format::Lines {
                let line;
                (line, *unread) = Format::Lines.split_first(unread)?;
                return Some((start, of_item(line)));
            }
            match Head::split_off(unread)? {
                (Head::Item(_), item) => return Some((start, of_item(item))),
                (Head::Span(numbers, _), span) => {
                    return Some((start, Element::Span(numbers, span)));
                }
                (Head::Context(bytes), fields) => {
                    let offset = end - (unread.len() + bytes) as u64;
                    self.places.push((offset, bytes as u32, self.fields.len()));
                    self.fields.extend_from_slice(fields);
                }
                (Head::Shared(offset, bytes), _) => {
                    self.places.push((SHARED_START.saturating_add(offset), bytes as u32, 0))
                }
            }
        }
    }
}

impl StoredPage {
    /// The plan of its window.
    pub fn plan(&self) -> &Arc<StoredPlan> {
        &self.common.plan
    }

    /// The shard of its part.
    pub fn shard(&self) -> u32 {
        self.common.shard
    }

    /// Its size when it is decompressed.
    pub fn content_bytes(&self) -> u64 {
        self.frames.content().end
    }

    /// Its compressed frames, each with the hash by which a [`FrameCache`](crate::FrameCache) is asked for it.
    pub fn frames(&self) -> impl Iterator<Item = (u64, bytes::Bytes)> {
        let bytes = self.object.bytes();
        self.frames
            .iter()
            .map(move |it| (it.hash, bytes.slice(it.stored.start as usize..it.stored.end as usize)))
    }

    /// Why one of its traces is possibly incomplete, if it is.
    pub fn doubts(&self, id: TraceId) -> Doubts {
        self.common.doubts.and(self.header.doubts_about(id))
    }

    /// The notes about one of its traces, if it has any.
    pub fn notes(&self, id: TraceId) -> Option<Arc<TraceNotes>> {
        self.notes.of_trace(id)
    }

    /// Whether its span with this `number` is marked as this `kind` of repeat.
    pub fn is_repeated(&self, number: u64, kind: Repeat) -> bool {
        let ranges = match kind {
            Repeat::OfSampledTrace => &self.header.repeated,
            Repeat::OfEarlyPiece => &self.header.sent_early,
        };
        ranges
            .get(ranges.partition_point(|it| it.end <= number))
            .is_some_and(|it| it.start <= number)
    }

    /// Passes each element to `visit`, with its range in the page's content. One frame is decompressed at a time, so
    /// this takes little memory, and the spans are still in the processor's cache.
    pub fn walk<E: From<StoreError>>(
        &self,
        mut visit: impl FnMut(Element, Range<u64>, &PageContexts) -> Result<(), E>,
    ) -> Result<PageMap, E> {
        let mut contexts = PageContexts { page: self, places: Vec::new(), fields: Vec::new() };
        let mut decompressor = zstd::bulk::Decompressor::new().map_err(StoreError::from)?;
        let (stored, mut content) = (self.object.bytes(), std::io::Cursor::new(Vec::new()));
        for frame in self.frames.iter() {
            let Range { start, end } = frame.content;
            content.get_mut().reserve((end - start) as usize);
            content.set_position(content.get_ref().len() as u64);
            let compressed = &stored[frame.stored.start as usize..frame.stored.end as usize];
            decompressor
                .decompress_to_buffer(compressed, &mut content)
                .map_err(|_| self.damaged())?;
            let mut unread = &content.get_ref()[..];
            while let Some((start, element)) = contexts.split_off(&mut unread, end) {
                visit(element, start..end - unread.len() as u64, &contexts)?;
            }
            let read_bytes = content.get_ref().len() - unread.len();
            content.get_mut().drain(..read_bytes);
        }
        if content.get_ref().is_empty() { Ok(contexts.map()) } else { Err(self.damaged().into()) }
    }

    /// The error for a page whose content makes no sense.
    pub fn damaged(&self) -> StoreError {
        StoreError::damaged(&self.name, "not in the store's format")
    }
}
