//! How much of the floors and the reports a writer lists.
//!
//! To join its slot, a writer reads each of those two or three times. If 500 receivers start together and list them whole,
//! that is three million names. So until its first segment counts, a writer in a bucket lists only the names of its own slot. It
//! lists everything as soon as those leave a question open, as when that slot is held and it must find a free one.

use etg_core::ReceiverReport;
use etg_store::StoreError;
use tokio::time::Instant;

use crate::damage::READ_TOGETHER_WITHIN;
use crate::floors::Floors;
use crate::log::Log;

/// The narrow view takes more requests. So the first slots, which are all that a small log has, do without it.
const NARROW_SLOT_MIN: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum View {
    Whole,
    Slot(u32),
}

impl View {
    /// The view with which a writer begins that prefers `slot`.
    pub fn first(log: &Log, slot: u32) -> Self {
        let is_narrow = slot >= NARROW_SLOT_MIN && log.objects.prefixes.is_some();
        if is_narrow { Self::Slot(slot) } else { Self::Whole }
    }

    /// As [`Floors::read`]. In the view of one slot, the others may seem unused.
    pub async fn floors(self, log: &Log) -> Result<Floors, StoreError> {
        match self {
            Self::Whole => Floors::read(&log.objects).await,
            Self::Slot(slot) => Floors::read_slot(&log.objects, slot).await,
        }
    }

    /// As [`Self::floors`], but fails if the log is fenced off or has been replaced.
    pub async fn floors_with_id(self, log: &Log) -> Result<Floors, StoreError> {
        let began = Instant::now();
        let (floors, ()) = futures::try_join!(self.floors(log), log.check_not_replaced())?;
        if began.elapsed() < READ_TOGETHER_WITHIN { Ok(floors) } else { self.floors(log).await }
    }

    /// Reports that show who holds the slots in view, and how far those have been written. `floors` must have been read before.
    ///
    /// A report's name begins with the slot that its receiver prefers. Those of one slot are enough if nobody has claimed that,
    /// or if its last holder is among them and has written there.
    pub async fn reports(
        self,
        log: &Log,
        floors: &Floors,
    ) -> Result<Vec<ReceiverReport>, StoreError> {
        let Self::Slot(slot) = self else { return log.reports().await };
        let (claim, reports) = (floors.newest_claim(slot), log.reports_of_id(slot).await?);
        let writer = reports.iter().find(|it| {
            it.claim == Some(claim) && it.written.slot == slot && it.accepted_requests > 0
        });
        let are_enough = match writer {
            Some(writer) => Floors::is_held_by(&log.objects, claim, writer.process).await?,
            None => claim.epoch == 0,
        };
        if are_enough { Ok(reports) } else { log.reports().await }
    }

    /// Both, in no particular order.
    pub async fn floors_and_reports(
        self,
        log: &Log,
    ) -> Result<(Floors, Vec<ReceiverReport>), StoreError> {
        if self == Self::Whole {
            return futures::try_join!(self.floors(log), log.reports());
        }
        let floors = self.floors(log).await?;
        self.reports(log, &floors).await.map(|reports| (floors, reports))
    }
}
