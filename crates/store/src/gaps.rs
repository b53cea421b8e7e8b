//! An operator's word that work may go on without deleted records.

use etg_core::{Gap, Gaps};
use object_store::path::Path;

use crate::envelope::Envelope;
use crate::{Store, StoreError};

fn gap_name(number: usize) -> Path {
    format!("gaps/{number:06}").into()
}

impl Store {
    /// All gaps that were accepted.
    pub async fn gaps(&self) -> Result<Gaps, StoreError> {
        let mut gaps = Vec::new();
        while let Some(gap) = self.get_as(&gap_name(gaps.len()), |object| object.json()).await? {
            gaps.push(gap);
        }
        Ok(Gaps(gaps))
    }

    /// Records `gap`, for good.
    pub async fn accept_gap(&self, gap: &Gap) -> Result<(), StoreError> {
        let object = Envelope::of_json(gap);
        while !self.create(&gap_name(self.gaps().await?.0.len()), &object).await? {}
        Ok(())
    }
}
