//! Gives up a part that cannot be rebuilt, or that cannot be made in the first place.
//!
//! A placeholder takes the part's name. It is a part like any other, so the leader counts its window as
//! finished, and no assembler can write the part afterwards. It keeps whichever of three things is
//! intact: the error traces with their late records, the sampled traces with theirs, and the records for the table of traces. Its header has the
//! [`Loss`], of which readers warn as they pass.
//!
//! The records say which traces and spans the part has output, and two other places may still have them: pages that
//! have outlived the part's header, and the saved table. The placeholder takes them from there, so the table goes on
//! as if nothing had happened. Only if they are in neither is it unknown which traces the part has released. The
//! placeholder then says that it has released all that it could have, so that none is output twice, and their further
//! spans make late records. That is how held traces are lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use etg_core::{OutputCounts, PartSummary, Sharding, WindowId};
use etg_span::{Shard, TraceId, TraceKey};
use etg_table::{IndexKind, LateSpan, Record, Trigger};

use crate::content::Content;
use crate::envelope::{Envelope, attachment_frame};
use crate::names::part_name;
use crate::part::{
    FOR_TABLE, HELD, Header, Loss, PageHeader, RECORDS, RESENT, SAMPLED, SAMPLED_RECORDS, SHARED,
    get_page, page_name, table_page,
};
use crate::records::{RecordPage, encode};
use crate::{Manifest, Section, Store, StoreError, StoredPlan};

/// The size of a page of the records that a placeholder makes up.
const PAGE_BYTES: usize = 1 << 20;

/// Exists once any part was given up with a loss.
const GIVEN_UP: &str = "given-up";

/// What is to take the place of a part.
#[derive(Debug)]
pub struct Placeholder {
    /// What the part had, or would have had, and the placeholder has not.
    pub loss: Loss,
    /// What the part held, if a later plan has recorded that.
    pub summary: Option<PartSummary>,
    window: WindowId,
    shard: Shard,
    object: Envelope,
    /// The records that stand in for lost ones.
    pages: Vec<Envelope>,
}

/// The records that a placeholder adds to those that are left of its part.
#[derive(Default)]
struct Records {
    pages: Vec<Vec<u8>>,
    /// The traces whose release is on record.
    released: BTreeSet<TraceId>,
}

impl Records {
    fn push(&mut self, kind: IndexKind, key: TraceKey, element: &impl serde::Serialize) {
        let mut encoded = Vec::new();
        IndexKind::encode(element, &mut encoded);
        if self.pages.last().is_none_or(|page| page.len() >= PAGE_BYTES) {
            self.pages.push(Vec::new());
        }
        encode(kind, key, &encoded, self.pages.last_mut().expect("there is one"));
    }

    fn seal(self) -> Vec<Envelope> {
        let seal = |page: Vec<u8>| {
            let mut content = Content::default();
            content.push(&page);
            Envelope::new(&PageHeader::default(), content)
        };
        self.pages.into_iter().map(seal).collect()
    }
}

impl Store {
    /// Finds out what is left of a part. This changes nothing.
    pub async fn placeholder_for(
        &self,
        manifest: &Manifest,
        plan: &StoredPlan,
        shard: Shard,
    ) -> Result<Placeholder, StoreError> {
        let (window, summary) = (plan.window, self.part_summary(plan.window, shard).await?);
        let bytes = self.read(&part_name(window, shard), None).await?.unwrap_or_default();
        // The header may be damaged too. Each page that it lists is checked against its checksum.
        let empty = Header { plan: plan.checksum(), shard: shard.index(), ..Header::default() };
        let is_this_part = |it: &Header| (it.plan, it.shard) == (empty.plan, empty.shard);
        let found = Envelope::unchecked_header(&bytes).filter(is_this_part);
        let (has_header, mut header) = (found.is_some(), found.unwrap_or(empty));
        let has_pages = |sections| self.has_pages((window, shard), &header, sections);

        let with_notes = |it: Envelope| Some((it.content()?, it.frames().0.to_vec()));
        let mut content = Envelope::open(bytes).filter(|_| has_header).and_then(with_notes);
        let has_shared = has_pages(SHARED..RECORDS).await?;
        if !has_shared || !has_pages(0..Section::Arriving as usize).await? {
            content = None;
        }
        let has_sampled_expired = self.has_sampled_expired(window).await?;
        let has_sampled = has_sampled_expired || has_pages(SAMPLED.start..SAMPLED_RECORDS).await?;
        let has_snapshots = has_pages(Section::Arriving as usize..RECORDS).await?;
        let has_records = has_header
            && has_pages(RECORDS..HELD + 1).await?
            && (has_sampled_expired || has_pages(SAMPLED_RECORDS..SAMPLED.end).await?);
        let has_resent = has_shared && has_pages(RESENT).await?;
        let mut loss = header.loss;
        loss.sampled_traces |= !has_resent && drop_resent(&mut header);
        if content.is_none() {
            loss.traces = summary.is_none_or(|it| it.output.traces + it.output.late_records > 0);
            header = Header { counts: of_sampled(header.counts), doubts: Vec::new(), ..header };
            header.pages[..Section::Arriving as usize].fill(Vec::new());
            header.repeated.clear();
            header.sent_early.clear();
        }
        if !has_header || !has_shared || !has_sampled {
            let had_any = |it: PartSummary| !of_sampled(it.output).is_empty();
            loss.sampled_traces |=
                !has_sampled_expired && summary.map_or(plan.may_sample(), had_any);
            (header.counts.sampled_traces, header.counts.sampled_late_records) = (0, 0);
            header.pages[SAMPLED.start..SAMPLED_RECORDS].fill(Vec::new());
            (header.counts.sampled_over_limit, header.counts.sampled_late_over_limit) = (0, 0);
        }
        if !has_shared {
            header.pages[SHARED].clear();
        }
        let mut pages = Vec::new();
        if plan.table.is_some() && !has_records {
            // A header that lists a lost page shows that the others are not all.
            let evidence = summary.filter(|_| !has_header).map(|it| it.output);
            let mut records = Records::default();
            let is_whole =
                self.salvage_pages((window, shard), evidence, &mut header, &mut records).await?
                    || self.salvage_saved(plan, shard, &mut records).await?;
            if !is_whole {
                let newest = self.latest_plan().await?;
                let pending_from = newest.and_then(|it| Some(it.table.as_ref()?.pending_from));
                loss.held_traces = pending_from <= Some(window)
                    && summary.and_then(|it| it.table).is_none_or(|it| it.held > 0);
                self.release_all(manifest, plan, shard, &mut records).await?;
            }
            pages = records.seal();
            header.pages[RECORDS].extend(pages.iter().map(Envelope::checksum));
            header.table = None;
        }
        if !has_records || !has_snapshots {
            header.pages[Section::Arriving as usize].clear();
        }
        let header = Header { is_placeholder: true, loss, ..header };
        let (content, notes) = content.unwrap_or_default();
        let mut own_page = Content::default().preceded_by(attachment_frame(&notes));
        own_page.push(&content);
        let object = Envelope::new(&header, own_page);
        Ok(Placeholder { loss, summary, window, shard, object, pages })
    }

    /// All records of a part that has had this `output`, if its pages or the saved table still have them.
    pub(crate) async fn salvaged_records(
        &self,
        plan: &StoredPlan,
        shard: Shard,
        output: OutputCounts,
    ) -> Result<Option<Vec<RecordPage>>, StoreError> {
        let (mut header, mut records) = (Header::default(), Records::default());
        let (part, mut pages) = ((plan.window, shard), Vec::new());
        let is_whole = self.salvage_pages(part, Some(output), &mut header, &mut records).await?
            || self.salvage_saved(plan, shard, &mut records).await?;
        for (name, checksum) in header.pages_in(FOR_TABLE, plan.window, shard) {
            pages.push(self.record_page(&name, checksum).await?);
        }
        pages.extend(records.pages.into_iter().map(RecordPage));
        Ok(is_whole.then_some(pages))
    }

    /// Makes `header` list the intact pages of records and saved rows that have the part's name, and notes in `records`
    /// what those release. Returns whether they account for the `output` that the part is known to have had.
    async fn salvage_pages(
        &self,
        (window, shard): (WindowId, Shard),
        output: Option<OutputCounts>,
        header: &mut Header,
        records: &mut Records,
    ) -> Result<bool, StoreError> {
        FOR_TABLE.into_iter().for_each(|section| header.pages[section].clear());
        let (mut late_spans, mut is_intact) = (0, true);
        for (name, checksum) in
            self.list_records(window..window.next(), window).await?.names(window, shard)
        {
            let page = intact(self.record_page(&name, checksum).await)?;
            let Some((page, (_, section, _))) = page.zip(table_page(&name)) else {
                is_intact = false;
                continue;
            };
            header.pages[section].push(checksum);
            for (kind, _, element) in page.elements() {
                late_spans += u64::from(kind == IndexKind::LateSpans);
                for record in IndexKind::decode(element).filter(|_| kind == IndexKind::Records) {
                    is_intact &= record.is_ok();
                    records
                        .released
                        .extend(record.ok().filter(Record::is_release).map(|it| it.id()));
                }
            }
        }
        let has_sampled =
            !header.pages[SAMPLED_RECORDS].is_empty() || self.has_sampled_expired(window).await?;
        let is_all = |it: OutputCounts| {
            it.traces == records.released.len() as u64
                && (it.late_spans == 0 || late_spans > 0)
                && (it.sampled_bytes == 0 || has_sampled)
        };
        Ok(is_intact && output.is_some_and(is_all))
    }

    /// Adds the part's records to `records` if the saved table has them all, and returns whether it has.
    async fn salvage_saved(
        &self,
        plan: &StoredPlan,
        shard: Shard,
        records: &mut Records,
    ) -> Result<bool, StoreError> {
        let (window, Some(table)) = (plan.window, &plan.table) else { return Ok(false) };
        let folder = self.table(table.sharding, shard.index());
        let checkpoint = folder.newest().await?;
        if !(checkpoint.records_from..checkpoint.below).contains(&window) {
            return Ok(false);
        }
        for file in checkpoint.files.iter().filter(|it| it.windows.contains(&window)) {
            let take = |key, value: &[u8]| match file.kind {
                IndexKind::Triggers => IndexKind::decode::<Trigger>(value)
                    .filter(|it| it.as_ref().map_or(true, |it| it.window == window))
                    .try_for_each(|it| it.map(|it| records.push(file.kind, key, &it))),
                IndexKind::Records | IndexKind::SampledRecords => {
                    IndexKind::decode::<Record>(value)
                        .filter(|it| it.as_ref().map_or(true, |it| it.window() == window))
                        .try_for_each(|it| it.map(|it| records.push(file.kind, key, &it)))
                }
                _ => IndexKind::decode::<LateSpan>(value)
                    .filter(|it| it.map_or(true, |it| it.window() == window))
                    .try_for_each(|it| it.map(|it| records.push(file.kind, key, &it))),
            };
            if !matches!(file.kind, IndexKind::Postings | IndexKind::Rows | IndexKind::Times)
                && !file.kind.is_of_a_limit()
                && intact(folder.scan(file, take).await)?.is_none()
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// For each part of `windows` of which the saved tables have intact records, how many traces those show it to have output.
    pub(crate) async fn saved_releases(
        &self,
        sharding: Sharding,
        windows: &Range<WindowId>,
    ) -> Result<BTreeMap<(WindowId, u32), u64>, StoreError> {
        let mut releases = BTreeMap::new();
        for shard in 0..sharding.count {
            let folder = self.table(sharding, shard);
            let checkpoint = folder.newest().await?;
            let windows = windows.start.max(checkpoint.records_from)..windows.end;
            let mut files = checkpoint.files;
            files.retain(|it| it.windows.start < windows.end && windows.start < it.windows.end);
            for file in files.iter().filter(|it| it.kind == IndexKind::Records) {
                let take = |_, value: &[u8]| {
                    for record in IndexKind::decode::<Record>(value) {
                        let record = record?;
                        if windows.contains(&record.window()) {
                            *releases.entry((record.window(), shard)).or_default() +=
                                u64::from(record.is_release());
                        }
                    }
                    Ok(())
                };
                intact(folder.scan(file, take).await)?;
            }
        }
        Ok(releases)
    }

    /// Adds a record for every other trace of `shard` which the window of `plan` could have released.
    async fn release_all(
        &self,
        manifest: &Manifest,
        plan: &StoredPlan,
        shard: Shard,
        records: &mut Records,
    ) -> Result<(), StoreError> {
        // Only the last stand-in of a run lists its errors, and knows how far they were owned.
        let mut last = plan.clone();
        while last.is_stand_in()
            && let Some(next) = self.intact_plan(last.window.next()).await?
            && next.is_stand_in()
        {
            last = next;
        }
        let tables = [plan, &last].into_iter().filter_map(|it| it.table.as_ref());
        let first = tables.map(|it| it.pending_from).fold(plan.window, Ord::min);
        let mut ids = BTreeSet::new();
        for window in (first.0..=last.window.0).map(WindowId) {
            for entry in self.existing_plan(window).await?.into_blocks()? {
                let owned_until = last.streams[entry.indexed.block.stream.index()].owned.end;
                let errors = entry.indexed.errors.iter();
                let owned = errors.filter(|error| entry.first + error.line.into() < owned_until);
                ids.extend(
                    owned
                        .map(|error| error.trace_id())
                        .filter(|id| id.key(manifest.secret()).shard(plan.shards) == shard.index()),
                );
            }
        }
        ids.retain(|id| !records.released.contains(id));
        for id in ids {
            let record = Record::given_up(id, plan.window);
            records.push(IndexKind::Records, id.key(manifest.secret()), &record);
        }
        Ok(())
    }

    /// Puts `placeholder` in the place of its part. Returns false, and changes nothing, if the part
    /// has been written or rebuilt meanwhile.
    pub async fn give_up(
        &self,
        plan: &StoredPlan,
        placeholder: Placeholder,
    ) -> Result<bool, StoreError> {
        let Placeholder { window, shard, object, pages, .. } = placeholder;
        for page in &pages {
            self.create(&page_name(window, shard, RECORDS, page.checksum()), page).await?;
        }
        let name = part_name(window, shard);
        if !self.create(&name, &object).await? {
            if self.is_intact(plan, shard).await? {
                return Ok(false);
            }
            self.replace(&name, &object).await?;
            self.make_durable(&name).await?;
        }
        // Once the part has expired its records are found by their names, and a damaged page would stop that reader.
        self.discard_pages(window, shard).await.map(|()| true)
    }

    /// Records that a placeholder has cost traces, which otherwise only a reading of all parts would show.
    pub async fn note_given_up(&self) -> Result<(), StoreError> {
        self.create(&GIVEN_UP.into(), &Envelope::of_json(&())).await.map(drop)
    }

    /// Whether an operator has ever given up spans or traces, by a gap or by a placeholder.
    pub async fn has_given_up(&self, manifest: &Manifest) -> Result<bool, StoreError> {
        // Where a store began in a topic counts as a gap, but nothing was given up there.
        let has_gaps = self.gaps(manifest).await?.in_force().count()
            > usize::from(manifest.begins_in_mid_stream());
        Ok(has_gaps || self.has_placeholders().await?)
    }

    pub(crate) async fn has_placeholders(&self) -> Result<bool, StoreError> {
        self.is_visible(&GIVEN_UP.into()).await
    }

    async fn has_pages(
        &self,
        (window, shard): (WindowId, Shard),
        header: &Header,
        sections: Range<usize>,
    ) -> Result<bool, StoreError> {
        for section in sections {
            for &checksum in &header.pages[section] {
                let name = page_name(window, shard, section, checksum);
                if intact(get_page(self, &name, checksum).await)?.is_none() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}

/// Those of the `counts` that are of sampled traces.
fn of_sampled(counts: OutputCounts) -> OutputCounts {
    OutputCounts {
        sampled_traces: counts.sampled_traces,
        sampled_late_records: counts.sampled_late_records,
        sampled_over_limit: counts.sampled_over_limit,
        sampled_late_over_limit: counts.sampled_late_over_limit,
        resent_traces: counts.resent_traces,
        ..OutputCounts::default()
    }
}

/// What was `read`, or `None` if it is damaged or missing.
fn intact<T>(read: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match read {
        Err(StoreError::Damaged { .. }) => Ok(None),
        read => read.map(Some),
    }
}

/// Takes the traces that were resent for exporters out of `header`. Returns whether it had any.
fn drop_resent(header: &mut Header) -> bool {
    header.pages[RESENT].fill(Vec::new());
    std::mem::take(&mut header.counts.resent_traces) > 0
}
