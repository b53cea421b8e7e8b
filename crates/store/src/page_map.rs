//! Reads a few spans of a page, without fetching or decompressing the rest of it.
//!
//! A page's content is compressed in independent frames of about 256 KiB. Whoever has
//! [walked](crate::StoredPage::walk) a page once can keep its [`PageMap`], and the range that a trace has in the content.
//! That trace then costs the frames in which it lies, and those that define its resources and scopes.
//!
//! A repair writes the same spans, but may divide them into other pages. So a map has a hash of each frame, and a reader
//! whose map no longer fits goes by the trace's [`Checkpoint`](crate::Checkpoint) instead.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use etg_span::Format;
use object_store::ObjectStore;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zstd::zstd_safe::{find_frame_compressed_size, get_frame_content_size};

use crate::Store;
use crate::abridged::write_framed;
use crate::compact::Head;
use crate::content::CONTENT_BYTES_MAX;
use crate::envelope::Envelope;

/// The shared contexts of a part count as lying at this offset in the content of each of its pages.
pub(crate) const SHARED_START: u64 = 1 << 40;

const THREADS_MAX: usize = 4;
const FRAMES_PER_THREAD_MIN: usize = 4;

/// Where the bytes of a page are. The page's index stores this, so a change needs a new version of that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PageMap {
    /// The page itself, and the pages of shared contexts that it uses.
    pub(crate) objects: Vec<Frames>,
    /// The offset and the length of each context, by its number.
    pub(crate) contexts: Vec<(u64, u32)>,
}

/// Consecutive frames of one object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Frames {
    name: String,
    /// Where the first one starts in the object, and in the content.
    offset: u64,
    content_start: u64,
    /// The compressed size, the size of the content, and the hash of each.
    frames: Vec<(u32, u32, u64)>,
}

/// One of [`Frames`].
#[derive(Clone)]
pub(crate) struct Frame {
    pub stored: Range<u64>,
    pub content: Range<u64>,
    pub hash: u64,
}

impl Frames {
    /// Those of the page `object`, whose content counts from `content_start`. It is `None` if they are malformed.
    pub fn of(name: &Path, object: &Envelope, content_start: u64) -> Option<Self> {
        let (mut rest, mut frames) = (object.frames().1, Vec::new());
        let offset = (rest.as_ptr().addr() - object.bytes().as_ptr().addr()) as u64;
        while !rest.is_empty() {
            let frame = rest.split_off(..find_frame_compressed_size(rest).ok()?)?;
            let content_bytes =
                get_frame_content_size(frame).ok()?.filter(|&it| it <= CONTENT_BYTES_MAX as u64)?;
            frames.push((frame.len() as u32, content_bytes as u32, xxh3_64(frame)));
        }
        Some(Self { name: name.to_string(), offset, content_start, frames })
    }

    pub fn iter(&self) -> impl Iterator<Item = Frame> {
        let (mut stored, mut content) = (self.offset, self.content_start);
        self.frames.iter().map(move |&(stored_bytes, content_bytes, hash)| {
            let starts = (stored, content);
            stored += u64::from(stored_bytes);
            content += u64::from(content_bytes);
            Frame { stored: starts.0..stored, content: starts.1..content, hash }
        })
    }

    /// The whole content of their `object`. A large one is decompressed by several threads.
    pub fn decompress(&self, object: &[u8]) -> Option<Vec<u8>> {
        let bytes = self.frames.iter().map(|it| it.1 as usize).sum();
        let mut content = (bytes <= CONTENT_BYTES_MAX).then(|| vec![0; bytes])?;
        let (frames, mut rest) = (Vec::from_iter(self.iter()), &mut content[..]);
        let frames_per_thread = frames.len().div_ceil(THREADS_MAX).max(FRAMES_PER_THREAD_MIN);
        let mut jobs = frames.chunks(frames_per_thread).map(|run| {
            let (first, last) = (&run[0], &run[run.len() - 1]);
            let stored = &object[first.stored.start as usize..last.stored.end as usize];
            let place = rest.split_off_mut(..(last.content.end - first.content.start) as usize);
            move || place.is_some_and(|it| zstd::bulk::decompress_to_buffer(stored, it).is_ok())
        });
        let is_whole = match frames.len() > frames_per_thread {
            true => std::thread::scope(|scope| {
                let threads = Vec::from_iter(jobs.map(|job| scope.spawn(job)));
                threads.into_iter().all(|it| it.join().expect("a panic ends the process"))
            }),
            false => jobs.all(|job| job()),
        };
        is_whole.then_some(content)
    }

    pub fn content(&self) -> Range<u64> {
        self.content_start..self.iter().last().map_or(self.content_start, |it| it.content.end)
    }
}

/// Keeps the content of frames, by the hashes of their compressed bytes.
pub trait FrameCache: Sync {
    /// The content, if it is still kept.
    fn frame(&self, hash: u64) -> Option<Arc<Vec<u8>>>;
    /// Offers a frame that was just fetched.
    fn keep_frame(&self, hash: u64, content: Arc<Vec<u8>>);
}

/// Some frames of one page, by where their content starts.
#[derive(Default)]
struct Fetched(BTreeMap<u64, Arc<Vec<u8>>>);

impl Fetched {
    fn copy(&self, mut range: Range<u64>) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(range.end.checked_sub(range.start)? as usize);
        while !range.is_empty() {
            let (start, frame) = self.0.range(..=range.start).next_back()?;
            let end = frame.len().min((range.end - start) as usize);
            let piece =
                frame.get((range.start - start) as usize..end).filter(|it| !it.is_empty())?;
            bytes.extend_from_slice(piece);
            range.start += piece.len() as u64;
        }
        Some(bytes)
    }
}

impl Store {
    /// The spans in this `range` of a page's content, as framed items.
    ///
    /// It is `None` if the page cannot be read as `map` describes it. A reader of the whole part can tell why.
    pub async fn read_spans(
        &self,
        format: Format,
        map: &PageMap,
        range: Range<u64>,
        cache: &impl FrameCache,
    ) -> Option<Vec<u8>> {
        let mut fetched = Fetched::default();
        self.fetch_frames(map, std::slice::from_ref(&range), cache, &mut fetched).await?;
        let content = fetched.copy(range)?;
        if format == Format::Lines {
            return Some(content);
        }
        let heads = || {
            let mut rest = &content[..];
            std::iter::from_fn(move || Head::split_off(&mut rest))
        };
        let mut places = BTreeMap::new();
        for (head, _) in heads() {
            let Head::Span(numbers, _) = head else { continue };
            for number in numbers {
                let &(start, bytes) = map.contexts.get(number as usize)?;
                places.insert(number, start..start + u64::from(bytes));
            }
        }
        let ranges = Vec::from_iter(places.values().cloned());
        self.fetch_frames(map, &ranges, cache, &mut fetched).await?;
        let copy = |(number, range)| Some((number, fetched.copy(range)?));
        let contexts = places.into_iter().map(copy).collect::<Option<BTreeMap<_, _>>>()?;
        let mut framed = Vec::new();
        for (head, bytes) in heads() {
            let write = |piece: &[u8]| framed.extend_from_slice(piece);
            match head {
                Head::Item(1..) => format.frame(bytes, write),
                Head::Span(numbers, _) => {
                    write_framed(format, numbers.map(|it| &contexts[&it][..]), bytes, write)
                }
                _ => {}
            }
        }
        Some(framed)
    }

    /// Adds the frames to `fetched` that have bytes of these `ranges`.
    async fn fetch_frames(
        &self,
        map: &PageMap,
        ranges: &[Range<u64>],
        cache: &impl FrameCache,
        fetched: &mut Fetched,
    ) -> Option<()> {
        let by_end = ranges.iter().filter(|it| !it.is_empty()).map(|it| (it.end, it.start));
        let by_end = BTreeSet::from_iter(by_end);
        // The ranges do not overlap, so only the first one that ends after a frame's start can begin in time.
        let is_wanted = |frame: &Frame| {
            let next = by_end.range((frame.content.start + 1, 0)..).next();
            next.is_some_and(|&(_, start)| start < frame.content.end)
        };
        for object in &map.objects {
            let mut missing = Vec::new();
            for frame in object.iter().filter(is_wanted) {
                match fetched
                    .0
                    .get(&frame.content.start)
                    .cloned()
                    .or_else(|| cache.frame(frame.hash))
                {
                    Some(content) => _ = fetched.0.insert(frame.content.start, content),
                    None => missing.push(frame),
                }
            }
            if missing.is_empty() {
                continue;
            }
            let stored = Vec::from_iter(missing.iter().map(|it| it.stored.clone()));
            let stored =
                self.objects.get_ranges(&object.name.as_str().into(), &stored).await.ok()?;
            for (Frame { content: place, hash, .. }, stored) in missing.into_iter().zip(stored) {
                let stored = Some(stored).filter(|it| xxh3_64(it) == hash)?;
                let content = zstd::bulk::decompress(&stored, (place.end - place.start) as usize);
                let content = Arc::new(content.ok()?);
                cache.keep_frame(hash, content.clone());
                fetched.0.insert(place.start, content);
            }
        }
        Some(())
    }
}
