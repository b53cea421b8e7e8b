//! The gaps that an operator has accepted: records that were deleted while they were still needed.

use etg_core::{Gap, Gaps};
use object_store::path::Path;

use crate::envelope::Envelope;
use crate::{Manifest, Store, StoreError};

fn gap_name(number: usize) -> Path {
    format!("gaps/{number:06}").into()
}

impl Store {
    /// All gaps. If the store began in the middle of a topic, what came before is missing like any gap,
    /// and is the first. Files cannot have gaps, so for them this takes no request.
    pub async fn gaps(&self, manifest: &Manifest) -> Result<Gaps, StoreError> {
        let Some(topic) = &manifest.topic else { return Ok(Gaps::default()) };
        let start = Gap { resume_at: topic.start_offsets.clone(), ..Gap::default() };
        let start = Some(start).filter(|gap| gap.resume_at.iter().any(|&offset| offset > 0));
        Ok(Gaps(start.into_iter().chain(self.accepted_gaps().await?).collect()))
    }

    async fn accepted_gaps(&self) -> Result<Vec<Gap>, StoreError> {
        let mut gaps = Vec::new();
        while let Some(gap) = self.get_as(&gap_name(gaps.len()), |object| object.json()).await? {
            gaps.push(gap);
        }
        Ok(gaps)
    }

    /// Records `gap`, for good.
    pub async fn accept_gap(&self, gap: &Gap) -> Result<(), StoreError> {
        let object = Envelope::of_json(gap);
        while !self.create(&gap_name(self.accepted_gaps().await?.len()), &object).await? {}
        Ok(())
    }
}
