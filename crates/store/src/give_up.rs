//! Gives up a part that cannot be rebuilt, or that cannot be made in the first place.
//!
//! A placeholder takes the part's name. It is a part like any other, so the leader counts its window as
//! finished, and no assembler can write the part afterwards. It keeps whichever of two things is
//! intact: the traces with their late records, and the list of held traces with their snapshots. Its
//! header records the [`Loss`], of which readers warn as they pass.
//!
//! No trace is output twice for this. The errors of the lost traces stay in the plans, so later windows
//! take those traces to be output already, and make late records of any further spans.

use etg_core::{CarriedSummary, OutputCounts, PartSummary, Shard, WindowId};
use object_store::ObjectStoreExt;

use crate::envelope::{Content, Envelope};
use crate::part::{CARRIED, Header, Loss, get_page, page_name};
use crate::store::part_name;
use crate::{CarriedPages, Section, Store, StoreError, StoredPlan};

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
}

impl Store {
    /// Finds out what is left of a part. This changes nothing.
    pub async fn placeholder_for(
        &self,
        plan: &StoredPlan,
        shard: Shard,
    ) -> Result<Placeholder, StoreError> {
        let (window, summary) = (plan.window, self.part_summary(plan.window, shard).await?);
        let bytes = match self.objects.get(&part_name(window, shard)).await {
            Err(object_store::Error::NotFound { .. }) => Default::default(),
            object => object?.bytes().await?,
        };
        // The header may be damaged too. Each page that it lists is checked against its checksum.
        let empty = Header { plan: plan.checksum(), shard: shard.index(), ..Header::default() };
        let is_this_part = |it: &Header| (it.plan, it.shard) == (empty.plan, empty.shard);
        let found = Envelope::unchecked_header(&bytes).filter(is_this_part);
        let (has_header, mut header) = (found.is_some(), found.unwrap_or(empty));
        let [late, traces, snapshots, carried] = &header.pages;

        let mut content = Envelope::open(bytes).filter(|_| has_header).and_then(|it| it.content());
        if !self.has_pages(window, shard, &[&late[..], traces].concat()).await? {
            content = None;
        }
        let has_snapshots = self.has_pages(window, shard, snapshots).await?;
        let held = intact(self.summarise_list(window, shard, carried).await)?;
        let held = held.filter(|held| has_header && summary.is_none_or(|it| it.carried == *held));

        let mut loss = header.loss;
        if content.is_none() {
            loss.traces = summary.is_none_or(|it| it.output != OutputCounts::default());
            header = Header { counts: OutputCounts::default(), doubts: Vec::new(), ..header };
            header.pages[..Section::Arriving as usize].fill(Vec::new());
        }
        if held.is_none() {
            loss.held_traces = plan.may_carry()
                && summary.is_none_or(|it| it.carried.held > 0)
                && self.first_unfinished().await? <= window.next();
            header.pages[CARRIED].clear();
        }
        if held.is_none() || !has_snapshots {
            header.pages[Section::Arriving as usize].clear();
        }
        let header =
            Header { carried: held.unwrap_or_default(), is_placeholder: true, loss, ..header };
        let mut own_page = Content::default();
        own_page.push(&content.unwrap_or_default());
        Ok(Placeholder { loss, summary, window, shard, object: Envelope::new(&header, own_page) })
    }

    /// Puts `placeholder` in the place of its part. Returns false, and changes nothing, if the part
    /// has been written or rebuilt meanwhile.
    pub async fn give_up(
        &self,
        plan: &StoredPlan,
        placeholder: Placeholder,
    ) -> Result<bool, StoreError> {
        let Placeholder { window, shard, object, .. } = placeholder;
        let name = part_name(window, shard);
        if self.create(&name, &object).await? {
            return Ok(true);
        }
        if self.is_intact(plan, shard).await? {
            return Ok(false);
        }
        self.replace(&name, &object).await?;
        self.make_durable(&name).await.map(|()| true)
    }

    /// Whether the lists of held traces that the window of `plan` takes over can be read.
    pub async fn has_lists_for(&self, plan: &StoredPlan) -> Result<bool, StoreError> {
        let read_all = async {
            for shard in (0..plan.carried_parts).filter_map(|it| Shard::new(it, plan.carried_parts))
            {
                let mut pages = CarriedPages::open(self, plan, shard).await?;
                while pages.next().await?.is_some() {}
            }
            Ok(())
        };
        Ok(intact(read_all.await)?.is_some())
    }

    async fn has_pages(
        &self,
        window: WindowId,
        shard: Shard,
        checksums: &[u64],
    ) -> Result<bool, StoreError> {
        for &checksum in checksums {
            let page = get_page(self, &page_name(window, shard, checksum), checksum).await;
            if intact(page)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn summarise_list(
        &self,
        window: WindowId,
        shard: Shard,
        checksums: &[u64],
    ) -> Result<CarriedSummary, StoreError> {
        let mut pages = CarriedPages::of_pages(self, window, shard, checksums.to_vec());
        let mut summary = CarriedSummary::default();
        while let Some(traces) = pages.next().await? {
            summary = traces.iter().fold(summary, |sum, it| sum.and(CarriedSummary::of(it.state)));
        }
        Ok(summary)
    }
}

/// What was `read`, or `None` if it is damaged or missing.
fn intact<T>(read: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match read {
        Err(StoreError::Damaged { .. }) => Ok(None),
        read => read.map(Some),
    }
}
