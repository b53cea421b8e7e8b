//! Receipts: what each part's text was, recorded outside the part so as to outlive it.
//!
//! A window's receipts are in the first plan that knows it to be finished, or else in `end`.

use etg_core::{Receipt, Shard, WindowId};
use object_store::{GetOptions, GetRange};

use crate::envelope::Envelope;
use crate::part::Header;
use crate::store::{END, End, part_name};
use crate::{Store, StoreError};

/// Enough for the header of a part of 3,000 pages.
const TAIL_BYTES: u64 = 64 << 10;

/// What a part says of itself.
#[derive(Clone, Copy, Debug)]
pub enum Claim {
    /// There is no such part.
    Absent,
    /// It is too damaged to say anything.
    Illegible,
    /// Its header says this. The part may still be damaged.
    Written(Receipt),
}

impl Store {
    /// Reads only the end of a part, so it costs little whatever the part's size.
    pub async fn claim(&self, window: WindowId, shard: Shard) -> Result<Claim, StoreError> {
        let name = part_name(window, shard);
        let Some(size) = self.size(&name).await? else { return Ok(Claim::Absent) };
        self.make_durable(&name).await?;
        for start in [size.saturating_sub(TAIL_BYTES), 0].into_iter().filter(|_| size > 0) {
            let tail = GetOptions { range: Some(GetRange::Offset(start)), ..GetOptions::default() };
            let tail = self.objects.get_opts(&name, tail).await?.bytes().await?;
            if let Some(header) = Envelope::unchecked_header::<Header>(&tail) {
                return Ok(Claim::Written(header.receipt(window, size)));
            }
        }
        Ok(Claim::Illegible)
    }

    /// The recorded receipt of a part. The newest windows have none yet.
    pub async fn receipt(
        &self,
        window: WindowId,
        shard: Shard,
    ) -> Result<Option<Receipt>, StoreError> {
        let mut later = window.next();
        let receipts = loop {
            match self.plan(later).await? {
                Some(plan) if plan.finished_below > window => break plan.receipts.clone(),
                Some(_) => later = later.next(),
                None => {
                    let end = self.get_as(&END.into(), |end| end.json::<End>()).await?;
                    break end.map(|end| end.receipts).unwrap_or_default();
                }
            }
        };
        Ok(receipts.into_iter().find(|r| (r.window, r.shard) == (window, shard.index())))
    }
}
