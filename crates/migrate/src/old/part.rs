//! Old parts: their traces and late records, with their marks.

use anyhow::{Context, Result, ensure};
use etg_core::{Doubt, Doubts};
use etg_span::{Format, TraceId};
use etg_store::{Envelope, Loss, Section};
use futures::{Stream, StreamExt, stream};
use serde::Deserialize;

use super::{OldPlan, OldStore, READS_AT_ONCE, damage, window_object};

/// In version 2 this bit meant a skipped record nearby, which is now a kind of [`Doubt::NearGap`].
const V2_NEAR_SKIPPED_RECORD: u32 = 1 << 3;
/// The place of the records in [`Header::pages`].
const V5_RECORDS: usize = 3;

#[derive(Deserialize)]
struct V1Header {
    plan: u64,
    /// Those of late records come first.
    pages: Vec<u64>,
    late_pages: usize,
    #[serde(default)]
    is_unproven: bool,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Header {
    plan: u64,
    /// The checksums of the pages of late records, and of traces. Further sections are not output.
    pages: Vec<Vec<u64>>,
    part_doubts: Doubts,
    loss: Loss,
}

/// The header of a page, or of a part as far as it describes the page in the part's own object.
#[derive(Default, Deserialize)]
#[serde(default)]
struct PageHeader {
    doubts: Vec<(u128, Doubts)>,
}

/// In version 5, says what follows in a page of OTLP, and how many bytes that has.
#[derive(Clone, Copy, Deserialize)]
enum V5Head {
    Item(usize),
    Context(usize),
    Span([u32; 3], usize),
}

pub struct OldPart<'a> {
    store: &'a OldStore,
    pub shard: u32,
    /// The name of its own object, without the extension.
    stem: String,
    header: Header,
    own_object: Envelope,
}

pub struct OldPage {
    pub name: String,
    pub section: Section,
    version: u32,
    format: Format,
    pub(super) content: Vec<u8>,
    part_doubts: Doubts,
    header: PageHeader,
}

/// What a page consists of. A trace may go on in the next page of its section.
pub enum Piece<'a> {
    Item(&'a [u8]),
    /// A span whose [context](etg_span::otlp::Item::context) is apart.
    Span([&'a [u8]; 3], &'a [u8]),
    EndOfTrace,
}

impl OldStore {
    /// Each part of the window of `plan`, or `None` if it is missing.
    pub fn parts(&self, plan: &OldPlan) -> impl Stream<Item = Result<Option<OldPart<'_>>>> {
        stream::iter(0..plan.shards).map(|shard| self.part(plan, shard)).buffered(READS_AT_ONCE)
    }

    async fn part(&self, plan: &OldPlan, shard: u32) -> Result<Option<OldPart<'_>>> {
        let stem = window_object(plan.window, &format!("-{shard}"));
        let name = format!("{stem}.part");
        let Some(own_object) = self.objects.envelope(&name).await? else { return Ok(None) };
        let header = match self.version {
            1 => own_object.header().and_then(V1Header::current),
            _ => own_object.header(),
        };
        let header = header.filter(|it| it.plan == plan.checksum);
        let header = header.with_context(|| damage(&name, "damaged"))?;
        Ok(Some(OldPart { store: self, shard, stem, header, own_object }))
    }
}

impl V1Header {
    fn current(self) -> Option<Header> {
        let (late, traces) = self.pages.split_at_checked(self.late_pages)?;
        let part_doubts = Doubts::default().with(Doubt::NearGap, self.is_unproven);
        let (pages, loss) = (vec![late.into(), traces.into()], Loss::default());
        Some(Header { plan: self.plan, pages, part_doubts, loss })
    }
}

impl OldPart<'_> {
    /// What an operator has given up of it.
    pub fn loss(&self) -> Loss {
        self.header.loss
    }

    /// In version 5, the pages of its records for the table of traces. Their section means nothing.
    pub(super) fn record_pages(&self) -> impl Stream<Item = Result<OldPage>> {
        let checksums = self.header.pages.get(V5_RECORDS).into_iter().flatten();
        stream::iter(checksums).then(|&checksum| self.page(Section::Arriving, Some(checksum)))
    }

    /// The pages of its late records, and then of its traces. The last is in the part's own object.
    pub fn pages(&self) -> impl Stream<Item = Result<OldPage>> {
        let sections = [Section::Late, Section::Traces].into_iter().zip(&self.header.pages);
        let pages =
            sections.flat_map(|(section, it)| it.iter().map(move |&sum| (section, Some(sum))));
        stream::iter(pages.chain([(Section::Traces, None)]))
            .then(|(section, checksum)| self.page(section, checksum))
    }

    async fn page(&self, section: Section, checksum: Option<u64>) -> Result<OldPage> {
        let (name, object) = match checksum {
            None => (format!("{}.part", self.stem), self.own_object.clone()),
            Some(checksum) => {
                let name = format!("{}.{checksum:016x}.page", self.stem);
                let object = self.store.objects.existing(&name).await?;
                ensure!(object.checksum() == checksum, damage(&name, "damaged"));
                (name, object)
            }
        };
        let (version, format) = (self.store.version, self.store.manifest.input);
        let header = if version == 1 { Some(PageHeader::default()) } else { object.header() };
        let (content, header) =
            object.content().zip(header).with_context(|| damage(&name, "damaged"))?;
        let part_doubts = self.header.part_doubts;
        Ok(OldPage { name, section, version, format, content, part_doubts, header })
    }
}

impl OldPage {
    /// The marks of one of its traces.
    pub fn doubts(&self, id: TraceId) -> Doubts {
        let listed = &self.header.doubts;
        let own = listed.binary_search_by_key(&id.value(), |it| it.0).map(|at| listed[at].1);
        let Doubts(bits) = self.part_doubts.and(own.unwrap_or_default());
        let renamed = if self.version == 2 { bits & V2_NEAR_SKIPPED_RECORD } else { 0 };
        Doubts(bits ^ renamed).with(Doubt::NearGap, renamed != 0)
    }

    /// `None` if the page is malformed.
    pub fn pieces(&self) -> Option<Vec<Piece<'_>>> {
        if self.version < 5 || self.format == Format::Lines {
            return Some(self.format.items(&self.content).map(Piece::of_item).collect());
        }
        let (mut pieces, mut contexts, mut rest) = (Vec::new(), Vec::new(), &self.content[..]);
        while !rest.is_empty() {
            let (head, bytes);
            (head, rest) = postcard::take_from_bytes(rest).ok()?;
            let (V5Head::Item(length) | V5Head::Context(length) | V5Head::Span(_, length)) = head;
            (bytes, rest) = rest.split_at_checked(length)?;
            match head {
                V5Head::Item(_) => pieces.push(Piece::of_item(bytes)),
                V5Head::Context(_) => contexts.push(bytes),
                V5Head::Span(numbers, _) => {
                    let [request, resource, scope] =
                        numbers.map(|it| contexts.get(it as usize).copied());
                    pieces.push(Piece::Span([request?, resource?, scope?], bytes));
                }
            }
        }
        Some(pieces)
    }
}

impl<'a> Piece<'a> {
    fn of_item(item: &'a [u8]) -> Self {
        if item.is_empty() { Self::EndOfTrace } else { Self::Item(item) }
    }
}
