//! What the table keeps in sorted files. Each value is a list, and lists under one key are joined when
//! files are merged. Every element names its window, so a file may hold more than a reader wants.
//!
//! The digests of parts cover these elements, so none of their types ever changes. A later [version](etg_core::Version)
//! appends a variant to [`IndexKind`] or to `Event` instead.

use std::ops::Range;

use etg_core::{DecodeError, Export, Lack, Plan, Version, WindowId};
use etg_index::EntryHash;
use etg_span::{Shard, TraceId, TraceKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::early::Pieces;
use crate::routing::Routing;

/// The indexes of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum IndexKind {
    /// From a trace's key to its [`Posting`]s, for all traces in the lookback.
    Postings,
    /// From a trace's key to its [`Record`]s.
    Records,
    /// From a [`late_span_key`] to the [`LateSpan`]s that say when that span was output. It also has the spans of large
    /// traces, so that a record stays small, and the [exceptions](crate::Exception) for exporters.
    LateSpans,
    /// From a trace's key to the copies of its row that were saved, with their spans, while it was held.
    Rows,
    /// As [`Self::Records`], for the traces that only a sampling policy has made a row for. An error need not look at those.
    SampledRecords,
    /// From a trace's key to the [`Trigger`](crate::Trigger)s of its sampled rows.
    Triggers,
    /// What a shard's traces have lately asked of the policies' rate limits, under the key of any of them.
    Demand,
    /// What a shard's traces have lately asked of the limit on exports.
    ExportLimit,
    /// What error traces claim of that limit, in version 13.
    ExportClaims,
    /// What a shard has spent of the policies' rate limits. From version 14 on, it replaces [`Self::Demand`].
    RateBudgets,
    /// What it has spent of the limit on exports. That replaces [`Self::ExportLimit`] and [`Self::ExportClaims`].
    ExportBudget,
    /// The times of all traces in the lookback, while a duration is a trigger. They are in no part, and their keys mean nothing.
    Times,
    /// As [`Self::ExportBudget`], for each tenant. It takes the place of that while the store has a tenant attribute.
    TenantBudgets,
}

impl IndexKind {
    /// Those whose files are merged. Saved rows are large and short-lived, so theirs are not.
    pub const MERGED: [Self; 12] = [
        Self::Postings,
        Self::Records,
        Self::LateSpans,
        Self::SampledRecords,
        Self::Triggers,
        Self::Demand,
        Self::ExportLimit,
        Self::ExportClaims,
        Self::RateBudgets,
        Self::ExportBudget,
        Self::Times,
        Self::TenantBudgets,
    ];

    /// Whether it has the state of a limit, and nothing about any one trace.
    pub fn is_of_a_limit(self) -> bool {
        matches!(
            self,
            Self::Demand
                | Self::ExportLimit
                | Self::ExportClaims
                | Self::RateBudgets
                | Self::ExportBudget
                | Self::TenantBudgets
        )
    }

    /// Appends `element` to a value.
    pub fn encode(element: &impl Serialize, value: &mut Vec<u8>) {
        *value = postcard::to_extend(element, std::mem::take(value)).expect("it is plain data");
    }

    /// The elements of `value`. One that cannot be decoded is an error, and the last: without it, a trace could be
    /// output twice or lack a span.
    pub fn decode<T: DeserializeOwned>(
        mut value: &[u8],
    ) -> impl Iterator<Item = Result<T, DecodeError>> {
        std::iter::from_fn(move || {
            let unread = Some(std::mem::take(&mut value)).filter(|it| !it.is_empty())?;
            let Ok((element, rest)) = postcard::take_from_bytes(unread) else {
                return Some(Err(DecodeError("element of the table of traces")));
            };
            value = rest;
            Some(Ok(element))
        })
    }
}

/// Why a trace has a row, or was output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    /// It has an error.
    #[default]
    Error,
    /// It has none so far, but a sampling policy may keep it.
    Sampled,
}

impl Class {
    /// The index that has the [`Record`]s of such traces.
    pub fn records(self) -> IndexKind {
        match self {
            Self::Error => IndexKind::Records,
            Self::Sampled => IndexKind::SampledRecords,
        }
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
    pub fn decode(value: &[u8]) -> impl Iterator<Item = Result<Self, DecodeError>> {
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
    Released { hashes: Vec<[u8; 8]>, lacks: Vec<Lack>, lacks_from: Option<WindowId> },
    /// It has had a further error or a new late span, since it was released in this window.
    Renewed { released_in: Option<WindowId> },
    /// A snapshot of so many spans was stored.
    Shown { spans: u32 },
    /// Late spans or links have answered some of its lacks. These are all of them, with their answers so far.
    Answered { lacks: Vec<Lack> },
    /// It was assembled for a trigger, and no policy has kept it. A later trigger makes a row again.
    Dropped,
    /// What exporters do with it, unless that [is plain](Export::is_plain). This goes with each release and renewal.
    Exported(Export),
    /// As [`Self::Dropped`], because a `drop` policy has matched it.
    Vetoed,
    /// The row for its first error has replaced a sampled row that this window had made.
    Inherited { origin: WindowId },
    /// As [`Self::Dropped`], but any further span makes a row again. Since version 14.
    Undecided,
    /// Rate limits have left it out. This goes with the record of that verdict. Since version 14.
    Refused(Refusal),
    /// A late record was output, with these spans unless they are many. See [`extension_key`]. An error trace has this only for
    /// those that exporters leave out, and only since version 16.
    Extended { hashes: Vec<[u8; 8]> },
    /// As [`Self::Dropped`], but a further span makes a row again if it adds to this evidence, which the assembler encodes.
    /// Since version 16, it also goes with each release and renewal of an error trace that can outgrow its `drop`.
    Weighed { evidence: Vec<u8> },
    /// Where its late records go, unless the record of its release says all. This goes with each release and renewal. Since version 15.
    Routed(Routing),
    /// Its snapshot in this window is an early piece. Since version 15.
    SentEarly(Pieces),
    /// The plan has listed it as one to [keep](etg_core::Keeping). Since version 15.
    Requested,
    /// It has outgrown the policy that had [dropped](Export::Dropped) it, and exporters now do this with it. Since version 16.
    Spared(Export),
}

/// Which rate limits have left a trace out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Refusal {
    /// The hash of their policies.
    pub policies: u64,
    /// A bit for each limit.
    pub limits: u64,
}

impl Record {
    /// The hashes of a larger trace go among the late spans.
    pub const HASHES_MAX: usize = 256;

    fn new(id: TraceId, window: WindowId, event: Event) -> Self {
        Self { id: (id.digits(), id.to_otlp()), window, event }
    }

    /// The trace was output with the spans of these `hashes`. No block that was listed by then has a late span of it.
    pub fn released(id: TraceId, window: WindowId, hashes: &[EntryHash]) -> Self {
        let hashes = hashes.iter().map(|hash| hash.0.to_le_bytes()).collect();
        Self::new(id, window, Event::Released { hashes, lacks: Vec::new(), lacks_from: None })
    }

    /// The same record of a release, with the first few of the trace's `lacks`.
    #[must_use]
    pub fn with_lacks(mut self, lacks: &[Lack]) -> Self {
        const LACKS_MAX: usize = 32;
        if let Event::Released { lacks: kept, .. } = &mut self.event {
            kept.extend(lacks.iter().take(LACKS_MAX).cloned());
        }
        self
    }

    /// This record, for a trace that was released without the blocks that were ahead. No earlier plan than `window` lists those.
    #[must_use]
    pub fn lacking_from(mut self, window: Option<WindowId>) -> Self {
        if let Event::Released { lacks_from, .. } = &mut self.event {
            *lacks_from = window;
        }
        self
    }

    /// Late spans of a trace with this `past` are to be looked for, for another lookback from `window` on.
    pub fn renewed(id: TraceId, window: WindowId, past: &Past) -> Self {
        Self::new(id, window, Event::Renewed { released_in: past.released_in })
    }

    /// Whether it renews a trace that may have been released before `window`.
    pub fn renews_release_before(&self, window: WindowId) -> bool {
        matches!(self.event, Event::Renewed { released_in } if released_in < Some(window))
    }

    /// The trace may have been output, but it is unknown with which spans. All that are pulled from now on are late.
    pub fn given_up(id: TraceId, window: WindowId) -> Self {
        Self::renewed(id, window, &Past::default())
    }

    /// The `lacks` of a released trace have gained answers, to which later ones must be added.
    pub fn answered(id: TraceId, window: WindowId, lacks: Vec<Lack>) -> Self {
        Self::new(id, window, Event::Answered { lacks })
    }

    /// The trace is to be kept, whether or not any span of it has come. This goes among the records of sampled traces.
    pub fn requested(id: TraceId, window: WindowId) -> Self {
        Self::new(id, window, Event::Requested)
    }

    /// No policy has kept the trace.
    pub fn dropped(id: TraceId, window: WindowId) -> Self {
        Self::new(id, window, Event::Dropped)
    }

    /// No policy has kept the trace, but one may after a further span that is no trigger.
    pub fn undecided(id: TraceId, window: WindowId) -> Self {
        Self::new(id, window, Event::Undecided)
    }

    /// As [`Self::undecided`], for a trace that is too large to be judged after each span. Its spans add up to this `evidence`.
    pub fn weighed(id: TraceId, window: WindowId, evidence: Vec<u8>) -> Self {
        Self::new(id, window, Event::Weighed { evidence })
    }

    /// A late record of the trace was output, with the spans of these `hashes`. If they are many, none is kept.
    pub fn extended(id: TraceId, window: WindowId, hashes: &[EntryHash]) -> Self {
        let hashes = if hashes.len() > Self::HASHES_MAX { &[] } else { hashes };
        let hashes = hashes.iter().map(|hash| hash.0.to_le_bytes()).collect();
        Self::new(id, window, Event::Extended { hashes })
    }

    /// If it says that its window has output spans of the trace: their hashes, or none if they are many.
    pub fn output_spans(&self) -> Option<Vec<EntryHash>> {
        let (Event::Released { hashes, .. } | Event::Extended { hashes }) = &self.event else {
            return None;
        };
        Some(hashes.iter().map(|&it| EntryHash(u64::from_le_bytes(it))).collect())
    }

    /// Rate limits have left the trace out.
    pub fn refused(id: TraceId, window: WindowId, refusal: Refusal) -> Self {
        Self::new(id, window, Event::Refused(refusal))
    }

    /// A `drop` policy has matched the trace.
    pub fn vetoed(id: TraceId, window: WindowId) -> Self {
        Self::new(id, window, Event::Vetoed)
    }

    /// The trace has failed while it had a sampled row, and keeps the [`origin`](crate::Pending::origin) of that.
    pub fn inherited(id: TraceId, window: WindowId, origin: WindowId) -> Self {
        Self::new(id, window, Event::Inherited { origin })
    }

    /// Whether it says that a `drop` policy has matched the trace.
    pub fn is_veto(&self) -> bool {
        self.event == Event::Vetoed
    }

    /// Exporters do this with the trace, and so with its late records. The usual case needs no record.
    pub fn exported(id: TraceId, window: WindowId, export: Export) -> Option<Self> {
        (!export.is_plain()).then(|| Self::new(id, window, Event::Exported(export)))
    }

    /// No policy drops the error trace any more, and exporters do this with it.
    pub fn spared(id: TraceId, window: WindowId, export: Export) -> Self {
        Self::new(id, window, Event::Spared(export))
    }

    /// The late records of the trace have this `routing`. The usual case needs no record.
    pub fn routed(id: TraceId, window: WindowId, routing: Routing) -> Option<Self> {
        (routing != Routing::default()).then(|| Self::new(id, window, Event::Routed(routing)))
    }

    /// A snapshot of the trace with so many `spans` was stored.
    pub fn shown(id: TraceId, window: WindowId, spans: u32) -> Self {
        Self::new(id, window, Event::Shown { spans })
    }

    /// That snapshot is this early `piece`.
    pub fn sent_early(id: TraceId, window: WindowId, piece: Pieces) -> Self {
        Self::new(id, window, Event::SentEarly(piece))
    }

    /// The spans that the trace was released with, if they are few and that was in one of `windows`.
    pub fn hashes(self, windows: &Range<WindowId>) -> impl Iterator<Item = EntryHash> + use<> {
        let hashes = match self.event {
            Event::Released { hashes, .. } if windows.contains(&self.window) => hashes,
            _ => Vec::new(),
        };
        hashes.into_iter().map(|it| EntryHash(u64::from_le_bytes(it)))
    }

    /// Whether it says that the trace is to be kept.
    pub fn is_request(&self) -> bool {
        self.event == Event::Requested
    }

    /// Whether it says that the limit on exports has left out late records of the trace.
    pub(crate) fn tells_of_unsent_late(&self) -> bool {
        matches!(&self.event, Event::Routed(it) if it.unsent_late_at.is_some())
    }

    /// Whether it says that the trace was output.
    pub fn is_release(&self) -> bool {
        matches!(self.event, Event::Released { .. })
    }

    /// The window that has made it.
    pub fn window(&self) -> WindowId {
        self.window
    }

    /// The trace that it is about.
    pub fn id(&self) -> TraceId {
        TraceId::new(u128::from_be_bytes(self.id.1), self.id.0)
    }
}

/// What the records of one trace add up to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// The last window that released it or [renewed](Record::renewed) it. `None` unless it is released.
    pub active_in: Option<WindowId>,
    /// The window that released it, unless that was [given up](Record::given_up). If it was released
    /// [without what was ahead](Record::lacking_from), the last window of whose blocks it has all.
    pub released_in: Option<WindowId>,
    /// The spans that it was released without.
    pub lacks: Vec<Lack>,
    /// The window of the newest record that has those.
    pub lacks_in: Option<WindowId>,
    /// The window and the size of its last snapshot.
    pub shown: Option<(WindowId, u32)>,
    /// The last window that has [dropped](Record::dropped) it.
    pub dropped_in: Option<WindowId>,
    /// The last of those that has left it [undecided](Record::undecided). Rows have no use for that, and do not store it.
    #[serde(skip)]
    pub undecided_in: Option<WindowId>,
    /// Rows do not store these either.
    #[serde(skip)]
    pub rarities: Option<Box<Rarities>>,
    /// The origin that its last row has [inherited](Record::inherited).
    pub inherited: Option<WindowId>,
    /// What exporters do with it.
    pub export: Export,
    /// Where its late records go.
    pub routing: Routing,
    /// Whose records these are.
    pub class: Class,
}

/// What few traces have in their [`Past`], so that it takes no room in the others.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rarities {
    /// Its last [refusal](Record::refused), with the window.
    pub refusal: Option<(WindowId, Refusal)>,
    /// The evidence with which it was last [weighed](Record::weighed), and that window.
    pub weighed: Option<(WindowId, Vec<u8>)>,
    /// Its early pieces, unless it is released.
    pub pieces: Option<Box<Pieces>>,
    /// The last window that has [requested](Record::requested) it.
    pub requested_in: Option<WindowId>,
    /// What exporters do with it since it was [spared](Record::spared).
    pub spared: Option<Export>,
}

impl Rarities {
    fn boxed_bytes(&self) -> usize {
        let weighed_bytes = self.weighed.as_ref().map_or(0, |it| it.1.len());
        size_of::<Self>() + weighed_bytes + self.pieces.as_deref().map_or(0, Pieces::boxed_bytes)
    }
}

impl Past {
    /// About the memory that it holds besides itself.
    pub fn heap_bytes(&self) -> usize {
        let lacks = self.lacks.iter().map(|it| size_of_val(it) + size_of_val(&it.groups[..]));
        lacks.chain(self.rarities.as_deref().map(Rarities::boxed_bytes)).sum::<usize>()
            + self.routing.tenant.heap_bytes()
    }

    /// The last window that has [requested](Record::requested) it.
    pub fn requested_in(&self) -> Option<WindowId> {
        self.rarities.as_ref()?.requested_in
    }

    /// Whether exporters send it.
    pub fn is_exported(&self) -> bool {
        matches!(self.export, Export::Sent(_))
    }

    /// Whether it is not released, and a request to keep it is in force in the window of `plan`.
    pub fn is_awaited(&self, plan: &Plan) -> bool {
        self.active_in.is_none() && self.requested_in() >= Some(plan.watched_from())
    }

    /// Whether late spans of it are output. Without a lookback they are only near a further error.
    pub fn is_watched(&self, plan: &Plan) -> bool {
        let has_lookback = plan.settings.bounds.lookback.is_some()
            || plan.table.as_ref().is_some_and(|it| !it.watched.is_none());
        self.active_in > self.released_in.filter(|_| !has_lookback)
    }

    /// Whether it was active within the lookback, so that the window of `plan` looks for it among all spans.
    pub fn is_recent(&self, plan: &Plan) -> bool {
        self.active_in >= Some(plan.watched_from())
    }

    /// Whether `block` can have anything of the trace that its release did not have.
    #[inline]
    pub fn lacks(&self, block: BlockId) -> bool {
        Some(block.window()) > self.released_in
    }

    /// Takes in a record of the trace, if it is of one of `windows`.
    pub fn add(&mut self, record: Record, windows: &Range<WindowId>) {
        let window = Some(record.window);
        match record.event {
            _ if !windows.contains(&record.window) => {}
            Event::Released { lacks, lacks_from, .. } => {
                let has_all_of = lacks_from.map_or(window, |it| it.0.checked_sub(1).map(WindowId));
                if self.lacks_in < window {
                    (self.lacks, self.lacks_in) = (lacks, window);
                }
                self.active_in = self.active_in.max(window);
                self.released_in = self.released_in.max(has_all_of);
                self.routing.output_in = self.routing.output_in.max(window);
                self.rarities.iter_mut().for_each(|it| it.pieces = None);
            }
            Event::Renewed { released_in } => {
                self.active_in = self.active_in.max(window);
                self.released_in = self.released_in.max(released_in);
            }
            Event::Answered { lacks } if self.lacks_in < window => {
                (self.lacks, self.lacks_in) = (lacks, window);
            }
            Event::Answered { .. } | Event::Extended { .. } => {}
            Event::Weighed { evidence } => {
                self.dropped_in = self.dropped_in.max(window);
                let weighed = &mut self.rarities.get_or_insert_default().weighed;
                *weighed = weighed.take().max(Some((record.window, evidence)));
            }
            Event::Inherited { origin } => self.inherited = self.inherited.max(Some(origin)),
            Event::Exported(export) => self.export = export,
            Event::Spared(export) => self.rarities.get_or_insert_default().spared = Some(export),
            Event::Routed(routing) => self.routing.add(routing),
            Event::Requested => {
                let last = &mut self.rarities.get_or_insert_default().requested_in;
                *last = (*last).max(window);
            }
            Event::Dropped | Event::Vetoed => self.dropped_in = self.dropped_in.max(window),
            Event::Undecided => {
                self.dropped_in = self.dropped_in.max(window);
                self.undecided_in = self.undecided_in.max(window);
            }
            Event::Refused(refusal) => {
                let last = &mut self.rarities.get_or_insert_default().refusal;
                *last = (*last).max(Some((record.window, refusal)));
            }
            Event::SentEarly(_) if self.active_in.is_some() => {}
            Event::SentEarly(piece) => {
                piece.join(&mut self.rarities.get_or_insert_default().pieces)
            }
            Event::Shown { spans } => self.shown = self.shown.max(Some((record.window, spans))),
        }
        if let Some(export) = self.rarities.as_ref().and_then(|it| it.spared) {
            self.export = export;
        }
        if self.routing.is_requested && !self.is_exported() {
            self.export = Export::default();
        }
    }
}

/// An element of [`IndexKind::LateSpans`]: the window that has output a span, and which shard has the span's trace.
///
/// The window is in the low bits. Above it are a bit that version 10 left clear, and the first of the bits that choose the
/// trace's shard. Without those, each new shard would have to copy all elements of the old shards that it overlaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateSpan(u64);

impl LateSpan {
    const WINDOW_BITS: u32 = 44;
    /// So many of the 32 bits that choose a shard are left out.
    const OMITTED_BITS: u32 = 13;

    /// For a span of the trace with this `key`, which the window of `plan` outputs.
    pub fn new(plan: &Plan, key: TraceKey) -> Self {
        let shard_bits = u64::from(key.0 as u32 >> Self::OMITTED_BITS) << 1 | 1;
        Self(
            plan.window.0
                | if plan.version >= Version::V11 { shard_bits << Self::WINDOW_BITS } else { 0 },
        )
    }

    /// The window that has output the span.
    pub fn window(self) -> WindowId {
        WindowId(self.0 % (1 << Self::WINDOW_BITS))
    }

    /// False only if the span's trace is in another shard than `shard` of so many `shards`.
    pub fn may_be_in(self, shard: Shard, shards: u32) -> bool {
        let shard_bits = self.0 >> Self::WINDOW_BITS;
        let lowest = shard_bits >> 1 << Self::OMITTED_BITS;
        let [first, last] =
            [lowest, lowest + (1 << Self::OMITTED_BITS) - 1].map(|it| TraceKey(it).shard(shards));
        shard_bits == 0 || (first..=last).contains(&shard.index())
    }
}

impl IndexKind {
    /// Whether `shard` of so many `shards` needs this `value` of `key`.
    pub fn is_of_shard(self, key: TraceKey, value: &[u8], shard: Shard, shards: u32) -> bool {
        match self {
            // One that cannot be decoded is kept, so that a lookup reports it.
            Self::LateSpans => Self::decode::<LateSpan>(value)
                .any(|it| it.map_or(true, |it| it.may_be_in(shard, shards))),
            // Times do not show the shard of their trace, so a new shard inherits none.
            Self::Times => false,
            _ => key.shard(shards) == shard.index(),
        }
    }
}

/// The key of one span in [`IndexKind::LateSpans`]. It says nothing about the shard of its trace.
pub fn late_span_key(trace: TraceKey, span: EntryHash) -> TraceKey {
    TraceKey(xxhash_rust::xxh3::xxh3_64_with_seed(&span.0.to_le_bytes(), trace.0))
}

/// The key among the [records of its class](Class::records) of a trace's [extensions](Record::extended). A trace that keeps growing has one for
/// each window, so they are kept apart from the records that every lookup of the trace decodes. The shard is the same.
pub fn extension_key(trace: TraceKey) -> TraceKey {
    TraceKey(trace.0 ^ 1 << 63)
}
