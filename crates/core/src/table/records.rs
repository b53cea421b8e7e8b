//! What the table keeps in sorted files. Each value is a list, and lists under one key are joined when
//! files are merged. Every element names its window, so a file may hold more than a reader wants.

use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{EntryHash, Plan, TraceId, TraceKey, WindowId};

/// The indexes of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum IndexKind {
    /// From a trace's key to its [`Posting`]s, for all traces in the lookback.
    Postings,
    /// From a trace's key to its [`Record`]s.
    Records,
    /// From a [`late_span_key`] to the windows that have output that span. It also has the spans of large
    /// traces, so that a record stays small.
    LateSpans,
    /// From a trace's key to the copies of its row that were saved, with their spans, while it was held.
    Rows,
}

impl IndexKind {
    /// Those whose files are merged. Saved rows are large and short-lived, so theirs are not.
    pub const MERGED: [Self; 3] = [Self::Postings, Self::Records, Self::LateSpans];

    /// Appends `element` to a value.
    pub fn encode(element: &impl Serialize, value: &mut Vec<u8>) {
        *value = postcard::to_extend(element, std::mem::take(value)).expect("it is plain data");
    }

    /// The elements of `value`.
    pub fn decode<T: DeserializeOwned>(mut value: &[u8]) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || {
            let element;
            (element, value) = postcard::take_from_bytes(value).ok()?;
            Some(element)
        })
    }
}

/// Names a block by the plan that lists it, and its place there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "(u64, u32)", into = "(u64, u32)")]
pub struct BlockId(u64);

impl BlockId {
    const PLACE_BITS: u32 = 20;

    /// Block number `place` in the plan of `window`.
    pub fn new(window: WindowId, place: usize) -> Self {
        Self(window.0 << Self::PLACE_BITS | place as u64)
    }

    /// The plan that lists it.
    pub fn window(self) -> WindowId {
        WindowId(self.0 >> Self::PLACE_BITS)
    }

    /// Its place in that plan.
    pub fn place(self) -> usize {
        (self.0 % (1 << Self::PLACE_BITS)) as usize
    }
}

impl From<(u64, u32)> for BlockId {
    fn from((window, place): (u64, u32)) -> Self {
        Self::new(WindowId(window), place as usize)
    }
}

impl From<BlockId> for (u64, u32) {
    fn from(id: BlockId) -> Self {
        (id.window().0, id.place() as u32)
    }
}

/// Says that a block has entries of some trace. One block may have several postings for it, which add up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Posting {
    /// The block.
    pub block: BlockId,
    /// How many entries.
    pub entries: u32,
}

impl Posting {
    /// Appends it to a value. There is one for most spans, so this is quicker than [`IndexKind::encode`].
    #[inline]
    pub fn encode(self, value: &mut Vec<u8>) {
        let mut encoded = [0; 20];
        value.extend_from_slice(postcard::to_slice(&self, &mut encoded).expect("it fits"));
    }

    /// The postings in `value`.
    #[inline]
    pub fn decode(value: &[u8]) -> impl Iterator<Item = Self> {
        IndexKind::decode(value)
    }
}

/// Something that a window has done with a trace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The trace's ID, as its digits and its value.
    id: (u8, [u8; 16]),
    window: WindowId,
    event: Event,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Event {
    /// It was output, with these spans unless they are among the late spans.
    Released { has_all_listed: bool, hashes: Vec<[u8; 8]> },
    /// A further error of it was listed.
    FailedAgain,
    /// A snapshot of so many spans was stored.
    Shown { spans: u32 },
}

impl Record {
    /// The hashes of a larger trace go among the late spans.
    pub const HASHES_MAX: usize = 256;

    fn new(id: TraceId, window: WindowId, event: Event) -> Self {
        Self { id: (id.digits(), id.to_otlp()), window, event }
    }

    /// The trace was output with the spans of these `hashes`. If it `has_all_listed`, no block that was
    /// listed by then has a late span of it.
    pub fn released(
        id: TraceId,
        window: WindowId,
        has_all_listed: bool,
        hashes: &[EntryHash],
    ) -> Self {
        let hashes = hashes.iter().map(|hash| hash.0.to_le_bytes()).collect();
        Self::new(id, window, Event::Released { has_all_listed, hashes })
    }

    /// The plan of `window` lists a further error of a trace that is released.
    pub fn failed_again(id: TraceId, window: WindowId) -> Self {
        Self::new(id, window, Event::FailedAgain)
    }

    /// A snapshot of the trace with so many `spans` was stored.
    pub fn shown(id: TraceId, window: WindowId, spans: u32) -> Self {
        Self::new(id, window, Event::Shown { spans })
    }

    /// The trace that it is about.
    pub fn id(&self) -> TraceId {
        TraceId::new(u128::from_be_bytes(self.id.1), self.id.0)
    }
}

/// What the records of one trace add up to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// The last window that released it or listed a further error of it. `None` unless it is released.
    pub failed_in: Option<WindowId>,
    /// The window that released it, and whether that had all that was listed by then.
    pub release: Option<(WindowId, bool)>,
    /// The spans that it was released with, if they are few.
    pub hashes: Vec<EntryHash>,
    /// The window and the size of its last snapshot.
    pub shown: Option<(WindowId, u32)>,
}

impl Past {
    /// Whether late spans of it are output. Without a lookback they are only near a further error.
    pub fn is_watched(&self, plan: &Plan) -> bool {
        let released_in =
            self.release.map(|it| it.0).filter(|_| plan.settings.bounds.lookback.is_none());
        self.failed_in > released_in
    }

    /// Whether `block` can have anything of the trace that its release did not have.
    #[inline]
    pub fn lacks(&self, block: BlockId) -> bool {
        self.release
            .is_none_or(|(window, has_all_listed)| !has_all_listed || block.window() > window)
    }

    /// Takes in a record of the trace, if it is of one of `windows`.
    pub fn add(&mut self, record: Record, windows: &Range<WindowId>) {
        let window = Some(record.window);
        match record.event {
            _ if !windows.contains(&record.window) => {}
            Event::Released { has_all_listed, hashes } => {
                self.failed_in = self.failed_in.max(window);
                self.release = self.release.max(Some((record.window, has_all_listed)));
                self.hashes.extend(hashes.into_iter().map(|it| EntryHash(u64::from_le_bytes(it))));
            }
            Event::FailedAgain => self.failed_in = self.failed_in.max(window),
            Event::Shown { spans } => self.shown = self.shown.max(Some((record.window, spans))),
        }
    }
}

/// The key of one span in [`IndexKind::LateSpans`]. It says nothing about the shard of its trace.
pub fn late_span_key(trace: TraceKey, span: EntryHash) -> TraceKey {
    TraceKey(xxhash_rust::xxh3::xxh3_64_with_seed(&span.0.to_le_bytes(), trace.0))
}
