//! A part: the output of one shard of one window. This module has its format, and reads it.
//!
//! A part has up to three sections of spans, in this order: late records, traces, and snapshots of
//! traces that are still arriving. Each is a sequence of framed items with an empty item after each
//! trace. For span lines, that is exactly what is stored, and what `etg cat --format lines` prints. OTLP items are
//! stored in a [compact](crate::compact) form, whose shared contexts are a fourth section. Two further sections
//! are for the table of traces: its records, and a second copy of the held traces while the log of requests is short.
//! Their pages have names of their own, since retention keeps them for longer than the part. The next three sections have
//! the late records, the traces and the table's records of the class sampled, which has [its own retention](crate::sampled_retention).
//! The last two are only for exporters.
//!
//! Sections are split into pages at item boundaries. The last page of traces is in the part's own
//! object. Every other page is a separate object, which the part's header lists and which is written
//! first. So a part of any size appears atomically, and no one holds more than a page in memory.
//!
//! A later release may add sections by name. It lists them in a further field of the header, and calls their pages
//! `N-S.NAME-HASH.page`. This one ignores such pages, and deletes them only together with their window.

use std::collections::VecDeque;
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::sync::Arc;
use std::thread::JoinHandle;

use etg_core::{Answers, Doubts, OutputCounts, PartSummary, TableSummary, TraceNotes, WindowId};
use etg_span::{Format, Shard, TraceId};
use futures::future::join;
use futures::{StreamExt, stream};
use object_store::GetRange;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tempfile::SpooledTempFile;

use crate::envelope::Envelope;
use crate::lookback_marks::LookbackMarks;
use crate::names::{part_name, window_object, window_of};
use crate::page_map::{Frames, SHARED_START};
use crate::page_notes::PageNotes;
use crate::section::Section;
use crate::unpacked::Unpacked;
use crate::{Abridger, Store, StoreError, StoredPlan};

/// A reader keeps up to this many bytes of a part's pages in memory, and more in a temporary file.
pub(crate) const SPOOL_BYTES: usize = 4 << 20;
/// So many pages of a part are fetched at once, or more if they come to no more than so many bytes.
const PAGES_AT_ONCE_MIN: u64 = 4;
const PAGES_AT_ONCE_MAX: u64 = 32;
const FETCHED_BYTES: u64 = 8 << 20;
/// So many pages of a part are unpacked at once, if the reader asks for that.
const PAGES_AHEAD: usize = 3;
/// How much of the end of a part is fetched first. It covers the header of a part of 3,000 pages.
const TAIL_BYTES: u64 = 64 << 10;

/// Why an exporter may have sent a span already.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repeat {
    /// It was in a sampled trace [that was exported](TraceNotes::exported_in).
    OfSampledTrace,
    /// It was in an [early piece](TraceNotes::first_piece_in).
    OfEarlyPiece,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Header {
    /// The checksum of the plan that the part was made from.
    pub plan: u64,
    pub shard: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    pub format: Format,
    /// For each [`Section`], and then for [`SHARED`], [`RECORDS`] and [`HELD`], by their numbers: the checksums of its separate pages.
    #[serde(with = "PageLists")]
    pub pages: [Vec<u64>; SECTIONS],
    /// The doubts about every trace of the part.
    #[serde(default, skip_serializing_if = "Doubts::is_empty")]
    pub part_doubts: Doubts,
    /// As [`PageHeader::doubts`], for the page in the part's own object.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<(u128, Doubts)>,
    /// As [`PageHeader::repeated`], for that page.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub repeated: Vec<Range<u64>>,
    /// As [`PageHeader::sent_early`], for that page.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sent_early: Vec<Range<u64>>,
    /// Only a repair reads these.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lookback_marks: Option<LookbackMarks>,
    pub counts: OutputCounts,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub table: Option<TableSummary>,
    /// What its traces and late records have shown beyond the verdicts of its plan. It is no part of the digest.
    #[serde(default, skip_serializing_if = "is_default")]
    pub answers: Answers,
    /// A hash of the uncompressed content of all pages.
    pub digest: u64,
    /// The size of the separate pages and of the [taken spans](crate::taken_spans), each object in whole blocks of a disk.
    pub pages_bytes: u64,
    /// As [`PartSummary::gaps`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub gaps: u32,
    /// As [`PartSummary::latest_start_nanos`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_start_nanos: Option<u64>,
    /// The part was given up, and this is its [`Placeholder`](crate::Placeholder).
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_placeholder: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub loss: Loss,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// What is missing from the output because a part was given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The part's traces and late records.
    pub traces: bool,
    /// The traces that were held at its end.
    pub held_traces: bool,
    /// Its sampled traces and their late records. Releases before version 14 left this out if [`Self::traces`] was set.
    #[serde(default)]
    pub sampled_traces: bool,
}

impl Loss {
    /// Whether no trace is missing.
    pub fn is_empty(self) -> bool {
        self == Self::default()
    }
}

/// What is missing, as the object of a sentence about the part.
impl std::fmt::Display for Loss {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let kinds = [
            (self.traces, "its traces and late records"),
            (self.sampled_traces, "its sampled traces"),
            (self.held_traces, "the traces that it held"),
            (self.is_empty(), "no trace"),
        ];
        f.write_str(&Vec::from_iter(kinds.iter().filter(|it| it.0).map(|it| it.1)).join(", and "))
    }
}

/// The places in [`Header::pages`] of the shared contexts, of the records, and of the saved rows of held traces.
pub(crate) const SHARED: usize = 3;
pub(crate) const RECORDS: usize = 4;
pub(crate) const HELD: usize = 5;
/// That of the records and the triggers of sampled traces.
pub(crate) const SAMPLED_RECORDS: usize = 8;
/// The sections that are for the table of traces.
pub(crate) const FOR_TABLE: [usize; 3] = [RECORDS, HELD, SAMPLED_RECORDS];
/// What comes before the checksum in the names of each section's pages.
const PREFIXES: [&str; SECTIONS] = ["", "", "", "", "r", "h", "s", "s", "t", "", ""];
/// The places of the sections of the class sampled, and of those for exporters alone.
pub(crate) const SAMPLED: Range<usize> = Section::SampledLate as usize..RESENT.start;
pub(crate) const RESENT: Range<usize> = Section::Resent as usize..SECTIONS;
pub(crate) const SECTIONS: usize = 11;
/// A header lists the first so many sections, and no more than it needs.
const SECTIONS_LISTED: [usize; 3] = [SAMPLED.start, RESENT.start, SECTIONS];

serde_with::serde_conv!(
    PageLists,
    [Vec<u64>; SECTIONS],
    |lists: &[Vec<u64>; SECTIONS]| {
        let is_enough = |&count: &usize| lists[count..].iter().all(Vec::is_empty);
        lists[..SECTIONS_LISTED.into_iter().find(is_enough).unwrap_or(SECTIONS)].to_vec()
    },
    |mut lists: Vec<Vec<u64>>| {
        if SECTIONS_LISTED.contains(&lists.len()) {
            lists.resize(SECTIONS, Vec::new());
        }
        <[Vec<u64>; SECTIONS]>::try_from(lists)
            .map_err(|_| "a part has six, nine or eleven sections")
    }
);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PageHeader {
    /// The traces with spans in the page about which there are doubts of their own, sorted by ID.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<(u128, Doubts)>,
    /// The spans that a [superseded](TraceNotes::exported_in) trace had too, by their numbers in the page, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub repeated: Vec<Range<u64>>,
    /// The same for the spans that an [early piece](TraceNotes::first_piece_in) has had.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sent_early: Vec<Range<u64>>,
    /// Set in the pages of records that are written last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part: Option<SpareDigest>,
}

impl PageHeader {
    pub fn doubts_about(&self, id: TraceId) -> Doubts {
        let place = self.doubts.binary_search_by_key(&id.value(), |&(id, _)| id);
        place.map_or(Doubts::default(), |place| self.doubts[place].1)
    }
}

/// A copy of these fields of a part's [`Header`]. Until a later plan has the digest, nothing else could verify a repair.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SpareDigest {
    pub plan: u64,
    pub digest: u64,
    pub gaps: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lookback_marks: Option<LookbackMarks>,
}

impl Header {
    /// The names and the checksums of the pages of these `sections`.
    pub fn pages_in(
        &self,
        sections: impl IntoIterator<Item = usize>,
        window: WindowId,
        shard: Shard,
    ) -> Vec<(Path, u64)> {
        let sections = sections.into_iter().map(|section| (section, &self.pages[section]));
        let pages =
            sections.flat_map(|(section, sums)| sums.iter().map(move |&sum| (section, sum)));
        pages.map(|(section, sum)| (page_name(window, shard, section, sum), sum)).collect()
    }

    /// `bytes` is the size of the part's own object.
    pub fn part_summary(&self, window: WindowId, bytes: u64) -> PartSummary {
        let Self { shard, digest, counts: output, table, pages_bytes, gaps, .. } = *self;
        let bytes = crate::envelope::in_blocks(bytes).saturating_add(pages_bytes);
        PartSummary {
            window,
            shard,
            digest,
            bytes,
            output,
            table,
            gaps,
            latest_start_nanos: self.latest_start_nanos,
        }
    }
}

/// Pages are named by their content, so that two writers of one part cannot mix theirs.
pub(crate) fn page_name(window: WindowId, shard: Shard, section: usize, checksum: u64) -> Path {
    window_object(window, &format!("-{}.{}{checksum:016x}.page", shard.index(), PREFIXES[section]))
}

/// The shard, the section and the checksum of a page of [`RECORDS`] or [`HELD`] that has this `name`.
pub(crate) fn table_page(name: &Path) -> Option<(u32, usize, u64)> {
    let (part, page) = name.filename()?.strip_suffix(".page")?.split_once('.')?;
    let found = |section: usize| Some((section, page.strip_prefix(PREFIXES[section])?));
    let (section, checksum) = FOR_TABLE.into_iter().find_map(found)?;
    Some((part.split_once('-')?.1.parse().ok()?, section, u64::from_str_radix(checksum, 16).ok()?))
}

/// Whether `name` is that of a page of sampled traces, or of their late records.
pub(crate) fn is_of_sampled_traces(name: &Path) -> bool {
    let page = name.filename().and_then(|it| it.strip_suffix(".page")?.split_once('.'));
    page.is_some_and(|it| it.1.starts_with(PREFIXES[Section::Sampled as usize]))
        && !is_of_later_section(name)
}

/// Whether the page called `name` is of a section that only a later release knows.
pub(crate) fn is_of_later_section(name: &Path) -> bool {
    name.filename().and_then(|it| it.split_once('.')).is_some_and(|(_, page)| page.contains('-'))
}

/// A page of output, or a piece of one: complete framed items, with an empty item after the last span of each trace. A
/// trace may continue in the next page.
#[derive(Debug)]
pub struct Page(pub Vec<u8>);

/// Which sections of each part a reader wants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sections {
    /// The traces.
    #[default]
    Traces,
    /// Spans that came after their trace was output, grouped by trace as traces are.
    Late,
    /// Both, in an order in which a trace comes before its late records.
    All,
    /// As [`Self::All`], and also the snapshots of traces that are still arriving.
    WithArriving,
    /// The sampled traces.
    Sampled,
    /// Their late records.
    SampledLate,
    /// Both of those.
    AllSampled,
    /// The error traces and the sampled traces.
    BothClasses,
    /// The late records of both.
    LateOfBothClasses,
    /// For exporters: the traces of both classes and their late records, with the error traces of a part first, and the resent ones last.
    Output,
    /// The same without the class sampled.
    ErrorOutput,
    /// As [`Self::Output`], with the snapshots after the error traces.
    OutputWithArriving,
    /// As [`Self::ErrorOutput`], with the same.
    ErrorOutputWithArriving,
    /// All sections but those for exporters alone.
    Everything,
}

/// Where a reader keeps a page.
#[derive(Clone, Debug)]
enum Kept {
    InMemory(Envelope),
    /// In this range of its spool.
    Spooled(Range<u64>),
}

impl Kept {
    /// For a `page` with which a part's pages have come to so many `bytes`.
    fn new(page: Envelope, bytes: usize, spool: &mut SpooledTempFile) -> std::io::Result<Self> {
        if bytes <= SPOOL_BYTES {
            return Ok(Self::InMemory(page));
        }
        let start = spool.stream_position()?;
        spool.write_all(&page.bytes())?;
        Ok(Self::Spooled(start..spool.stream_position()?))
    }
}

/// A part whose wanted pages were all found intact.
#[derive(Debug)]
pub(crate) struct PartReader {
    name: Path,
    /// The pages for which it has no memory.
    spool: SpooledTempFile,
    /// All wanted pages in order, with their names.
    pages: Vec<(Section, Path, Kept)>,
    own_object: Envelope,
    /// The shared contexts, decompressed.
    pub shared: SpooledTempFile,
    pub shared_frames: Vec<Frames>,
    /// The pages after the current one that are being unpacked, if any are to be.
    ahead: Option<VecDeque<(Envelope, JoinHandle<Option<Unpacked>>)>>,
    pages_read: usize,
    page_header: PageHeader,
    page_notes: PageNotes,
    /// The rest of the page that was read last.
    page: Unpacked,
    pub format: Format,
    pub part_doubts: Doubts,
    pub counts: OutputCounts,
    pub loss: Loss,
    pub is_placeholder: bool,
    /// Its sampled traces were wanted, and retention has deleted them.
    pub has_sampled_expired: bool,
}

impl PartReader {
    /// Opens a part, or returns `None` if it is not written yet.
    ///
    /// All pages of `sections` are copied and verified before the first is returned, so that neither
    /// damage nor retention can interrupt a trace halfway.
    pub async fn open(
        store: &Store,
        plan: &StoredPlan,
        shard: Shard,
        sections: Sections,
    ) -> Result<Option<Self>, StoreError> {
        let name = part_name(plan.window, shard);
        let decode = |own_object: Envelope| {
            let header: Header = own_object.header()?;
            let is_this_part = header.plan == plan.checksum() && header.shard == shard.index();
            is_this_part.then_some((header, own_object))
        };
        let Some((header, own_object)) = store.get_as(&name, decode).await? else {
            return Ok(None);
        };
        let part = (plan.window, shard);
        let (pages, shared) = join(
            read_pages(store, part, (&header, &own_object), sections),
            read_shared(store, part, &header),
        )
        .await;
        let (Pages { kept: pages, spool, has_sampled_expired }, (shared, shared_frames)) =
            (pages?, shared?);
        let Header { counts, part_doubts, loss, format, is_placeholder, .. } = header;
        let (ahead, pages_read, page_header) = Default::default();
        Ok(Some(Self {
            name,
            spool,
            pages,
            own_object,
            shared,
            shared_frames,
            ahead,
            pages_read,
            page_header,
            page_notes: PageNotes::default(),
            page: Unpacked::default(),
            format,
            part_doubts,
            counts,
            loss,
            is_placeholder,
            has_sampled_expired,
        }))
    }

    /// As [`Self::open`], but it verifies every page, those of the records included.
    async fn open_and_check(
        store: &Store,
        plan: &StoredPlan,
        shard: Shard,
    ) -> Result<Option<Self>, StoreError> {
        let part = Self::open(store, plan, shard, Sections::Everything).await?;
        let header = part.as_ref().and_then(|part| part.own_object.header::<Header>());
        let header = header.unwrap_or_default();
        for (name, checksum) in
            header.pages_in([RECORDS, HELD].into_iter().chain(RESENT), plan.window, shard)
        {
            get_page(store, &name, checksum).await?;
        }
        for (name, checksum) in header.pages_in([SAMPLED_RECORDS], plan.window, shard) {
            store
                .unless_sampled_expired(plan.window, get_page(store, &name, checksum).await)
                .await?;
        }
        Ok(part)
    }

    /// The next page. After an error, another call tries the same page again.
    pub fn next_page(
        &mut self,
        abridger: Option<&mut Abridger>,
    ) -> Result<Option<Page>, StoreError> {
        if self.page.is_empty() && !self.turn_page()? {
            return Ok(None);
        } else if let Some(items) = self.page.expanded.pop_front() {
            return Ok(Some(Page(items)));
        }
        let items = self.page.unread.take(self.format, abridger, |start, bytes| {
            shared_context(&mut self.shared, self.format, start, bytes)
        });
        Ok(Some(Page(items.ok_or_else(|| StoreError::damaged(&self.name, "damaged"))?)))
    }

    /// Goes on to the next stored page, if there is one.
    fn turn_page(&mut self) -> Result<bool, StoreError> {
        let (page, object) = match self.ahead.as_mut().and_then(VecDeque::pop_front) {
            Some((object, page)) => (page.join().expect("unpacking does not panic"), object),
            None => match self.stored_page(self.pages_read)? {
                Some((_, name, object)) => (Unpacked::of(&name, &object), object),
                None => return Ok(false),
            },
        };
        let Some(next) = page.and_then(|it| Some((it, object.header()?, PageNotes::of(&object)?)))
        else {
            self.ahead = None;
            return Err(StoreError::damaged(&self.name, "damaged"));
        };
        (self.page, self.page_header, self.page_notes) = next;
        self.pages_read += 1;
        if self.ahead.is_some() {
            self.unpack_ahead();
        }
        Ok(true)
    }

    /// Has the next few pages unpacked on other threads, from now on. A failure shows when its page is read.
    pub fn unpack_ahead(&mut self) {
        let mut ahead = self.ahead.take().unwrap_or_default();
        let format = self.shared_frames.is_empty().then_some(self.format);
        while ahead.len() < PAGES_AHEAD
            && let Ok(Some((_, name, object))) = self.stored_page(self.pages_read + ahead.len())
            && let Ok(page) = Unpacked::ahead(name, object.clone(), format)
        {
            ahead.push_back((object, page));
        }
        self.ahead = Some(ahead);
    }

    /// The wanted page with this number, and the name of its object.
    pub fn stored_page(
        &mut self,
        page: usize,
    ) -> Result<Option<(Section, Path, Envelope)>, StoreError> {
        Ok(match self.pages.get(page).cloned() {
            Some((section, name, Kept::Spooled(Range { start, end }))) => {
                let mut bytes = vec![0; (end - start) as usize];
                self.spool.seek(SeekFrom::Start(start))?;
                self.spool.read_exact(&mut bytes)?;
                let object = Envelope::open(bytes.into());
                let object = object.ok_or_else(|| StoreError::damaged(&self.name, "damaged"))?;
                Some((section, name, object))
            }
            Some((section, name, Kept::InMemory(object))) => Some((section, name, object)),
            None => None,
        })
    }

    /// The size of its wanted pages.
    pub fn fetched_bytes(&self) -> u64 {
        let bytes = |(_, _, page): &(_, _, Kept)| match page {
            Kept::InMemory(object) => object.bytes().len() as u64,
            Kept::Spooled(range) => range.end - range.start,
        };
        self.pages.iter().map(bytes).sum()
    }

    pub fn section_of(&self, page: usize) -> Option<Section> {
        Some(self.pages.get(page)?.0)
    }

    /// The section of the page just read.
    pub fn section(&self) -> Option<Section> {
        self.section_of(self.pages_read.checked_sub(1)?)
    }

    /// Whether there are doubts about any trace in the page just read.
    pub fn has_doubts(&self) -> bool {
        !self.part_doubts.is_empty() || !self.page_header.doubts.is_empty()
    }

    /// The notes about a trace in the page just read.
    pub fn notes(&self, id: TraceId) -> Option<Arc<TraceNotes>> {
        self.page_notes.of_trace(id)
    }

    /// The doubts about a trace in the page just read.
    pub fn doubts(&self, id: TraceId) -> Doubts {
        self.part_doubts.and(self.page_header.doubts_about(id))
    }
}

impl Sections {
    pub(crate) fn list(self) -> &'static [Section] {
        match self {
            Self::Traces => &[Section::Traces],
            Self::Late => &[Section::Late],
            Self::All => &[Section::Late, Section::Traces],
            Self::WithArriving => &[Section::Late, Section::Traces, Section::Arriving],
            Self::Sampled => &[Section::Sampled],
            Self::SampledLate => &[Section::SampledLate],
            Self::AllSampled => &[Section::SampledLate, Section::Sampled],
            Self::BothClasses => &[Section::Traces, Section::Sampled],
            Self::LateOfBothClasses => &[Section::Late, Section::SampledLate],
            Self::Output => &[
                Section::Late,
                Section::Traces,
                Section::SampledLate,
                Section::Sampled,
                Section::Resent,
                Section::SampledResent,
            ],
            Self::OutputWithArriving => &[
                Section::Late,
                Section::Traces,
                Section::Arriving,
                Section::SampledLate,
                Section::Sampled,
                Section::Resent,
                Section::SampledResent,
            ],
            Self::ErrorOutputWithArriving => {
                &[Section::Late, Section::Traces, Section::Arriving, Section::Resent]
            }
            Self::ErrorOutput => &[Section::Late, Section::Traces, Section::Resent],
            Self::Everything => &[
                Section::Late,
                Section::Traces,
                Section::Arriving,
                Section::SampledLate,
                Section::Sampled,
            ],
        }
    }
}

/// The wanted pages of a part.
struct Pages {
    kept: Vec<(Section, Path, Kept)>,
    spool: SpooledTempFile,
    has_sampled_expired: bool,
}

/// Fetches the pages of all `sections` side by side, since a round trip for each section would delay all later parts.
async fn read_pages(
    store: &Store,
    (window, shard): (WindowId, Shard),
    (header, own_object): (&Header, &Envelope),
    sections: Sections,
) -> Result<Pages, StoreError> {
    let (mut spool, mut kept, mut bytes) =
        (SpooledTempFile::new(0), Vec::<(Section, _, _)>::new(), 0);
    let page_count = header.pages.iter().flatten().count() as u64;
    let at_once = FETCHED_BYTES * page_count / header.pages_bytes.max(1);
    let names = header.pages_in(sections.list().iter().map(|&it| it as usize), window, shard);
    let fetch = |(name, checksum): (Path, u64)| async move {
        get_page(store, &name, checksum).await.map(|page| (page, name))
    };
    let mut fetched = stream::iter(names)
        .map(fetch)
        .buffered(at_once.clamp(PAGES_AT_ONCE_MIN, PAGES_AT_ONCE_MAX) as usize);
    let mut expired_in = None;
    for &section in sections.list() {
        for _ in &header.pages[section as usize] {
            let page = fetched.next().await.expect("each listed page is fetched");
            let page = match SAMPLED.contains(&(section as usize)) {
                _ if expired_in == Some(section) => continue,
                true => store.unless_sampled_expired(window, page).await?,
                false => Some(page?),
            };
            let Some((page, name)) = page else {
                kept.retain(|&(section, ..)| !SAMPLED.contains(&(section as usize)));
                expired_in = Some(section);
                continue;
            };
            bytes += page.bytes().len();
            kept.push((section, name, Kept::new(page, bytes, &mut spool)?));
        }
        if section == Section::Traces {
            kept.push((section, part_name(window, shard), Kept::InMemory(own_object.clone())));
        }
    }
    Ok(Pages { kept, spool, has_sampled_expired: expired_in.is_some() })
}

/// The shared contexts of the part that has this `header`.
async fn read_shared(
    store: &Store,
    (window, shard): (WindowId, Shard),
    header: &Header,
) -> Result<(SpooledTempFile, Vec<Frames>), StoreError> {
    let (mut shared, mut all_frames) = (SpooledTempFile::new(SPOOL_BYTES), Vec::new());
    for &checksum in &header.pages[SHARED] {
        let name = page_name(window, shard, SHARED, checksum);
        let page = get_page(store, &name, checksum).await?;
        let frames = Frames::of(&name, &page, SHARED_START + shared.stream_position()?);
        let (content, frames) =
            page.content().zip(frames).ok_or_else(|| StoreError::damaged(&name, "damaged"))?;
        shared.write_all(&content)?;
        all_frames.push(frames);
    }
    Ok((shared, all_frames))
}

/// The context of so many `bytes` that has this `start` among the `shared` ones of a part.
pub(crate) fn shared_context(
    shared: &mut SpooledTempFile,
    format: Format,
    start: u64,
    bytes: usize,
) -> Option<Vec<u8>> {
    let mut context = Vec::with_capacity(bytes.min(format.record_bytes_max()));
    shared.seek(SeekFrom::Start(start)).ok()?;
    shared.take(bytes as u64).read_to_end(&mut context).ok()?;
    (context.len() == bytes).then_some(context)
}

pub(crate) async fn get_page(
    store: &Store,
    name: &Path,
    checksum: u64,
) -> Result<Envelope, StoreError> {
    let page = store.get_as(name, |page| (page.checksum() == checksum).then_some(page)).await?;
    page.ok_or_else(|| StoreError::damaged(name, "missing"))
}

/// The state of a part, as far as its header shows.
#[derive(Clone, Copy, Debug)]
#[allow(clippy::large_enum_variant, reason = "it is looked at at once, and never stored")]
pub enum PartStatus {
    /// There is no such part.
    Absent,
    /// The part exists, but its header cannot be read.
    Damaged,
    /// The header can be read, and gives this summary. The content is not verified.
    Written(PartSummary),
}

impl Store {
    /// Reads a part's header only, so the cost does not depend on the part's size.
    pub async fn part_status(
        &self,
        window: WindowId,
        shard: Shard,
    ) -> Result<PartStatus, StoreError> {
        Ok(self.part_with_answers(window, shard).await?.0)
    }

    /// The part of a `shard` in a `window`, with the answers that it has stored.
    pub async fn part_with_answers(
        &self,
        window: WindowId,
        shard: Shard,
    ) -> Result<(PartStatus, Answers), StoreError> {
        Ok(match self.part_header(window, shard).await? {
            Some((Some(header), size)) => {
                (PartStatus::Written(header.part_summary(window, size)), header.answers)
            }
            Some((None, _)) => (PartStatus::Damaged, Answers::default()),
            None => (PartStatus::Absent, Answers::default()),
        })
    }

    /// If the part exists: its header unless that is damaged, and the size of its own object.
    pub(crate) async fn part_header(
        &self,
        window: WindowId,
        shard: Shard,
    ) -> Result<Option<(Option<Header>, u64)>, StoreError> {
        let name = part_name(window, shard);
        let tail = self.read(&name, Some(GetRange::Suffix(TAIL_BYTES)));
        let (size, tail) = futures::join!(self.size(&name), tail);
        let Some(size) = size? else { return Ok(None) };
        self.make_durable(&name).await?;
        // That read fails on an empty object, and may have come just before the part.
        if let Some(header) = tail.ok().flatten().and_then(|it| Envelope::unchecked_header(&it)) {
            return Ok(Some((Some(header), size)));
        }
        for start in [size.saturating_sub(TAIL_BYTES), 0].into_iter().filter(|_| size > 0) {
            let Some(tail) = self.read(&name, Some(GetRange::Offset(start))).await? else {
                return Ok(None);
            };
            if let Some(header) = Envelope::unchecked_header(&tail) {
                return Ok(Some((Some(header), size)));
            }
        }
        self.check_version().await?;
        Ok(Some((None, size)))
    }

    /// Whether a part is there, with all its pages, and undamaged.
    pub async fn is_intact(&self, plan: &StoredPlan, shard: Shard) -> Result<bool, StoreError> {
        match PartReader::open_and_check(self, plan, shard).await {
            Ok(part) => Ok(part.is_some()),
            Err(StoreError::Damaged { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// The same handle, but a page that it writes takes the place of a damaged one with the same name. Pages are named by
    /// their content, so that loses nothing, whatever becomes of the part that is being written.
    pub fn replacing_pages(self) -> Self {
        Self { replaces_pages: true, ..self }
    }

    pub(crate) async fn write_page(&self, name: &Path, page: &Envelope) -> Result<(), StoreError> {
        if !self.create(name, page).await? && self.replaces_pages && self.is_damaged(name).await? {
            self.replace(name, page).await?;
            self.make_durable(name).await?;
        }
        Ok(())
    }

    pub(crate) async fn is_damaged(&self, name: &Path) -> Result<bool, StoreError> {
        match self.get_intact(name).await {
            Err(StoreError::Damaged { .. }) => Ok(true),
            read => read.map(|_| false),
        }
    }

    /// Deletes the damaged pages that a part no longer lists, now that it is rebuilt or given up.
    pub async fn discard_pages(&self, window: WindowId, shard: Shard) -> Result<(), StoreError> {
        // Find the pages by name, because a damaged part's header can no longer list them.
        let part = part_name(window, shard);
        let prefix = part.as_ref().trim_end_matches("part");
        let Some(listed) = self.pages_of(&part).await? else { return Ok(()) };
        for page in self.list_beside(&part).await? {
            let is_damaged = page.as_ref().starts_with(prefix)
                && page != part
                && !listed.contains(&page)
                && self.is_damaged(&page).await?;
            if is_damaged {
                self.delete(&page).await?;
            }
        }
        Ok(())
    }

    /// Deletes a part unless it is intact, so that it can be written again.
    pub async fn discard_part(&self, plan: &StoredPlan, shard: Shard) -> Result<(), StoreError> {
        if self.is_intact(plan, shard).await? {
            return Ok(());
        }
        self.delete(&part_name(plan.window, shard)).await
    }

    /// The pages that the part called `name` lists, unless it is missing or damaged.
    pub(crate) async fn pages_of(&self, name: &Path) -> Result<Option<Vec<Path>>, StoreError> {
        let pages = |part: Envelope| {
            let header: Header = part.header()?;
            let window = window_of(name.filename()?)?;
            let shard = Shard::new(header.shard, u32::MAX)?;
            Some(header.pages_in(0..SECTIONS, window, shard).into_iter().map(|it| it.0).collect())
        };
        match self.get_as(name, pages).await {
            Err(StoreError::Damaged { .. }) => Ok(None),
            pages => pages,
        }
    }
}
