//! Part summaries: what each part's text was, recorded outside the part so as to outlive it.
//!
//! A window's part summaries are in the first plan that knows it to be finished, or else in `end`.

use etg_core::{PartSummary, Shard, WindowId};
use object_store::{GetOptions, GetRange};

use crate::envelope::Envelope;
use crate::part::Header;
use crate::store::{END, End, part_name};
use crate::{Store, StoreError};

/// Enough for the header of a part of 3,000 pages.
const TAIL_BYTES: u64 = 64 << 10;

/// What a part says of itself.
#[derive(Clone, Copy, Debug)]
pub enum PartStatus {
    /// There is no such part.
    Absent,
    /// It is too damaged to say anything.
    Damaged,
    /// Its header says this. The part may still be damaged.
    Written(PartSummary),
}

impl Store {
    /// Reads only the end of a part, so it costs little whatever the part's size.
    pub async fn part_status(
        &self,
        window: WindowId,
        shard: Shard,
    ) -> Result<PartStatus, StoreError> {
        let name = part_name(window, shard);
        let Some(size) = self.size(&name).await? else { return Ok(PartStatus::Absent) };
        self.make_durable(&name).await?;
        for start in [size.saturating_sub(TAIL_BYTES), 0].into_iter().filter(|_| size > 0) {
            let tail = GetOptions { range: Some(GetRange::Offset(start)), ..GetOptions::default() };
            let tail = self.objects.get_opts(&name, tail).await?.bytes().await?;
            if let Some(header) = Envelope::unchecked_header::<Header>(&tail) {
                return Ok(PartStatus::Written(header.part_summary(window, size)));
            }
        }
        Ok(PartStatus::Damaged)
    }

    /// The recorded part summary of a part. The newest windows have none yet.
    pub async fn part_summary(
        &self,
        window: WindowId,
        shard: Shard,
    ) -> Result<Option<PartSummary>, StoreError> {
        let mut later = window.next();
        let part_summaries = loop {
            match self.plan(later).await? {
                Some(plan) if plan.finished_below > window => break plan.part_summaries.clone(),
                Some(_) => later = later.next(),
                None => {
                    let end = self.get_as(&END.into(), |end| end.json::<End>()).await?;
                    break end.map(|end| end.part_summaries).unwrap_or_default();
                }
            }
        };
        Ok(part_summaries.into_iter().find(|r| (r.window, r.shard) == (window, shard.index())))
    }
}
