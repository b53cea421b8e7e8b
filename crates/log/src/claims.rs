//! Gives each slot a single writer.
//!
//! Creating a segment only if it is absent keeps two writers apart for as long as nobody else deletes segments. But if they
//! take turns and the segment of one is deleted, the other can fill that hole. Readers may have passed it, and would never
//! see what was acknowledged. So a receiver *claims* its slot, with an object whose name has the slot's next epoch.
//!
//! # Invariants
//!
//! 1. **A receiver reports a claim before it makes it, and makes it before it writes.** So whoever reads the claims, and
//!    then the reports, knows who holds a slot. The planner knows who may have written to one.
//! 2. **A slot is not taken from a receiver that may be running.** It is free once its holder has stopped, has been replaced
//!    at its address, or has been silent for so long that the leader has deleted its report.
//! 3. **A segment counts only if its writer's claim is found *afterwards* to be the newest.** That fences off a holder which
//!    was wrongly taken for dead. It writes those requests again under a new claim.
//! 4. **In a bucket, a claim is *revoked* before anything happens that its holder must notice**: before the next claim of its slot
//!    is made, its report is deleted, the slot's floor is moved past its end, or a seal or a fence is relied on. A revocation is
//!    an empty object that is never deleted, so no pause and no late write can undo it. A holder that finds its claim revoked
//!    makes a new one.
//!
//! So a writer in a bucket need not list the floors after each segment. It is enough that its claim [`stands`], provided that
//! one segment under this claim has passed that listing. Earlier holders can only try the numbers up to that segment's. All later
//! ones are this writer's alone, so none can have been used and trimmed.
//!
//! Nobody waits for a claim to end. For example, the machine of receiver 0 is lost, and receiver 1 is running. A new
//! receiver 0 at another address finds the slots 0 and 1 held, and claims slot 2. Ten minutes later slot 0 is free again.

use std::collections::BTreeMap;
use std::sync::Mutex;

use etg_core::{ReceiverReport, ReceiverState, SlotClaim};
use etg_store::StoreError;
use futures::future::join;
use tokio::sync::Notify;

use crate::bell;
use crate::floors::{Floors, RECEIVERS_MAX};
use crate::log::Log;
use crate::objects::Objects;
use crate::revocations::{is_revoked, revoke};
use crate::view::View;

/// If all slots are held, one is taken from a receiver whose last report is this much older than the taker's.
const ABANDONED_AFTER_MILLIS: u64 = 60_000;

/// How an appender's writer has its reporter publish a claim.
#[derive(Debug, Default)]
pub struct Announcer {
    state: Mutex<State>,
    wanted: Notify,
    written: Notify,
}

#[derive(Clone, Copy, Debug, Default)]
struct State {
    is_reporting: bool,
    claim: Option<SlotClaim>,
    /// The newest report that is known to be in the log.
    report: Option<ReceiverReport>,
}

impl Announcer {
    /// An appender without reports is no receiver. It makes no claims, and heeds none.
    pub fn is_reporting(&self) -> bool {
        self.state.lock().unwrap().is_reporting
    }

    pub fn begin_reporting(&self) {
        self.state.lock().unwrap().is_reporting = true;
    }

    /// What the next report is to say.
    pub fn claim(&self) -> Option<SlotClaim> {
        self.state.lock().unwrap().claim
    }

    /// Returns a report with `claim`, once one is in the log.
    async fn announce(&self, claim: SlotClaim) -> ReceiverReport {
        self.state.lock().unwrap().claim = Some(claim);
        self.wanted.notify_one();
        loop {
            let written = self.written.notified();
            let report = self.state.lock().unwrap().report;
            match report.filter(|it| it.claim == Some(claim)) {
                Some(report) => return report,
                None => written.await,
            }
        }
    }

    /// Returns when a claim should be reported without waiting for the next regular report.
    pub async fn wanted(&self) {
        self.wanted.notified().await;
    }

    /// The newest `report` so far has been written.
    pub fn on_written(&self, report: ReceiverReport) {
        self.state.lock().unwrap().report = Some(report);
        self.written.notify_waiters();
    }
}

/// What has come of an attempt to claim a slot.
pub enum Outcome {
    Claimed(SlotClaim),
    /// A running receiver holds it. This slot seems `free`.
    Held {
        free: u32,
    },
    /// Another attempt may have made the same claim.
    Contested,
}

/// Tries to make the claim of `slot` that follows the newest in `floors`, which were read in this `view`.
pub async fn try_claim(
    log: &Log,
    announcer: &Announcer,
    slot: u32,
    (view, floors): (View, &Floors),
) -> Result<Outcome, StoreError> {
    let claim = SlotClaim { slot, epoch: floors.newest_claim(slot).epoch + 1 };
    let (own, reports) = join(announcer.announce(claim), view.reports(log, floors)).await;
    let free = first_free(slot, &own, floors, &reports?).ok_or_else(|| {
        StoreError::Unavailable(format!(
            "all its {RECEIVERS_MAX} slots are held by running receivers; run fewer and larger ones"
        ))
    })?;
    if free != slot {
        return Ok(Outcome::Held { free });
    }
    let claiming = async {
        revoke(&log.objects, floors.newest_claim(slot)).await?;
        Floors::claim(&log.objects, claim, own.process).await
    };
    let (is_made, ()) = futures::try_join!(claiming, bell::ring(&log.objects))?;
    Ok(if is_made { Outcome::Claimed(claim) } else { Outcome::Contested })
}

/// Whether the `claim` of the process `holder` has not been revoked. It must also still exist, or else the log may have been
/// wiped or replaced together with the revocation.
pub async fn stands(objects: &Objects, claim: SlotClaim, holder: u64) -> Result<bool, StoreError> {
    let (is_held, is_revoked) =
        futures::try_join!(Floors::is_held_by(objects, claim, holder), is_revoked(objects, claim))?;
    Ok(is_held && !is_revoked)
}

/// The first slot from `wanted` on that the receiver with the report `own` may claim. The `floors` must have been read before
/// the `reports`. If all slots are held it is one whose holder has long been silent, as the reports of the dead stay while no
/// receiver is accepting.
fn first_free(
    wanted: u32,
    own: &ReceiverReport,
    floors: &Floors,
    reports: &[ReceiverReport],
) -> Option<u32> {
    let others = reports.iter().filter(|it| it.process != own.process && !has_ended(it, own));
    let holders = others.filter_map(|it| Some((it.claim?, it.made_at())));
    let holders = holders.filter(|&(claim, _)| claim == floors.newest_claim(claim.slot));
    let heard_at = BTreeMap::from_iter(holders.map(|(claim, made_at)| (claim.slot, made_at)));
    let mut slots = (wanted..RECEIVERS_MAX).chain(0..wanted);
    let is_abandoned = |slot: &u32| heard_at[slot] + ABANDONED_AFTER_MILLIS < own.made_at();
    slots.clone().find(|slot| !heard_at.contains_key(slot)).or_else(|| slots.find(is_abandoned))
}

/// Whether the process of `report` has stopped, or has been replaced by that of `own`. Machines in separate networks can
/// share an address, so one that has reported since the other started is running.
fn has_ended(report: &ReceiverReport, own: &ReceiverReport) -> bool {
    let millis_later = report.started.plus(report.uptime_millis).since(own.started);
    let is_earlier = millis_later.map_or(report.made_at() <= own.started_at, |it| it == 0);
    report.state == ReceiverState::Stopped || report.address == own.address && is_earlier
}
