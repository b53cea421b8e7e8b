//! Makes a part of an older version again by its [listing](PartListing), where today's rules give another.
//!
//! The assembler works as usual, and the part's writer keeps only the listed traces. So it is enough that today's rules release all
//! of those. If they would hold one for longer, a variant of the plan holds none.

use std::sync::Arc;

use etg_assembler::{Assembler, Guesses};
use etg_core::{Doubt, Gaps, PartSummary, Plan};
use etg_rpc::protocol::CallError;
use etg_span::Shard;
use etg_store::{PartListing, PartWriter, Store, StoredPlan};

use crate::RebuildError;

/// One part that is to be made in this way.
pub struct OlderPart<'a> {
    pub assembler: &'a Assembler,
    pub plan: StoredPlan,
    pub shard: Shard,
    pub gaps: Gaps,
    pub guesses: &'a Guesses,
}

impl<'a> OlderPart<'a> {
    /// The part that has this `summary`, unless its listing is lost or does not confirm it.
    pub async fn remake(
        self,
        summary: PartSummary,
    ) -> Result<Option<PartWriter<'a>>, RebuildError> {
        let (store, scratch) = (&self.assembler.store, Store::in_memory());
        let Some(listing) = store.part_listing(&self.plan, self.shard, summary).await? else {
            return Ok(None);
        };
        let mut marks = self.follow(listing.clone(), true, &scratch).await?.found_marks();
        let holds = listing.is_covered_by(&marks);
        if !holds {
            // Today's hold has not run out for these, so the older rules have found them finished.
            let is_kept = |it| !matches!(it, Doubt::HoldExpired | Doubt::TooLargeToHold);
            for (id, doubts) in self.follow(listing.clone(), false, &scratch).await?.found_marks() {
                marks.entry(id).or_insert(doubts.filter(is_kept));
            }
        }
        let Some(listing) = listing.with_marks(&marks) else { return Ok(None) };
        let mut part = self.follow(listing, holds, store).await?;
        Ok(part.confirm_by_listing().await?.then_some(part))
    }

    /// Has the assembler look at every trace, and write those of the `listing` that it releases to `store`.
    async fn follow<'b>(
        &self,
        listing: PartListing,
        holds: bool,
        store: &'b Store,
    ) -> Result<PartWriter<'b>, CallError>
    where
        'a: 'b,
    {
        let (Self { assembler, shard, gaps, guesses, .. }, mut plan) =
            (self, Plan::clone(&self.plan));
        let table = plan.table.as_mut().expect("only the table of traces has records");
        (table.examines_all, table.wave) = (true, None);
        if !holds {
            table.exposures = Default::default();
            plan.settings.hold.iter_mut().for_each(|it| it.millis = 0);
        }
        let variant = self.plan.following(Arc::new(listing), plan);
        assembler.plans.forget(variant.window);
        let guesses = Some((*guesses, store));
        let part = assembler.prepare_from_rebuilt_table(variant, *shard, gaps, guesses).await;
        assembler.plans.forget(self.plan.window);
        part
    }
}
