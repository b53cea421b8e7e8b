//! Makes the [`PartListing`] of a lost part from its records.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{Awaited, PartSummary};
use etg_span::Shard;
use etg_table::{IndexKind, Past, Record};

use crate::part_listing::{Listed, PartListing, release_in};
use crate::{Store, StoreError, StoredPlan};

impl Store {
    /// The listing of the part with this `summary`, if all its records are left. A part with early pieces has none, as exporters need those.
    pub async fn part_listing(
        &self,
        plan: &StoredPlan,
        shard: Shard,
        summary: PartSummary,
    ) -> Result<Option<PartListing>, StoreError> {
        let Some(pages) = self.salvaged_records(plan, shard, summary.output).await? else {
            return Ok(None);
        };
        let elements = pages.iter().flat_map(|page| page.elements());
        let records =
            BTreeSet::from_iter(elements.map(|(kind, key, it)| (kind, key.0, it.to_vec())));
        let mut pasts = BTreeMap::<_, Past>::new();
        let kinds = [IndexKind::Records, IndexKind::SampledRecords];
        for (kind, _, element) in records.iter().filter(|it| kinds.contains(&it.0)) {
            for record in IndexKind::decode::<Record>(element) {
                let Ok(record) = record else { return Ok(None) };
                let past = pasts.entry((*kind, record.id())).or_default();
                past.add(record, &(plan.window..plan.window.next()));
            }
        }
        if pasts.values().any(|it| it.rarities.as_ref().is_some_and(|it| it.pieces.is_some())) {
            return Ok(None);
        }
        let has_sampled_expired = self.has_sampled_expired(plan.window).await?;
        let listed = |(kind, _, element): &(IndexKind, u64, Vec<u8>)| {
            let (id, section, spans) = release_in(*kind, element)?;
            let Past { lacks, export, .. } = &pasts[&(*kind, id)];
            // Nearly every trace has a guessed lack of that kind.
            let has_lacks = lacks.iter().any(|it| it.signature.awaited() != Awaited::FollowUp);
            let listed = Listed { section, spans, export: *export, has_lacks, marks: None };
            (!(has_sampled_expired && section.is_sampled())).then_some((id, listed))
        };
        let traces = records.iter().filter_map(listed).collect();
        Ok(Some(PartListing { summary, records: records.into(), traces, has_sampled_expired }))
    }
}
