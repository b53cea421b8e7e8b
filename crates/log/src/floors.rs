//! Which slots exist, and below which number each may have been deleted.
//!
//! A floor is an empty object whose name has all the information, so one listing reads the floors of
//! all slots. The highest floor of a slot counts. A leader that has been replaced can thus add a lower
//! floor, but can never lower the one that counts, as it could by overwriting an object.
//!
//! A floor is deleted only after a higher one was created, and a listing must not miss both. S3 lists in
//! ascending order, so the higher one is still ahead when the lower one is found missing. A local file
//! system returns a directory of this size in a single system call. For servers that do neither, each
//! slot keeps its two highest floors, so that a listing would have to outlast two trims to go wrong.
//!
//! The slots' [claims](crate::claims) are kept in the same way and in the same place, so that one listing shows a writer all that can stop it.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::SlotClaim;
use etg_store::StoreError;
use etg_stream::Offset;
use object_store::path::Path;

use crate::objects::{Objects, log_is_gone};

/// A log has at most this many slots.
pub const SLOTS_MAX: u32 = 4096;
/// Receivers use all but the last, so that there is always one for [copies](crate::rescue).
pub const RECEIVERS_MAX: u32 = SLOTS_MAX - 1;
const DIRECTORY: &str = "floors";
/// It is kept among the floors for the same reason as the claims.
const SEAL: &str = "sealed";
const CLAIM: &str = "claim-";
/// Sorts after the name of every floor.
const ALL: &str = "~";

/// A point between two segments of a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    /// The number of the segment after it.
    pub segment: Offset,
    /// The size of all segments that the slot has ever had before it.
    pub total_bytes: u64,
}

/// The floor of each slot, at some time during [`Floors::read`].
#[derive(Clone, Debug, Default)]
pub struct Floors {
    marks: Vec<Mark>,
    /// The slots that have a floor of their own. The others exist only because a higher one does.
    recorded: BTreeSet<u32>,
    /// The highest epoch of each slot that has been claimed.
    epochs: BTreeMap<u32, u64>,
    /// See the log's seventh invariant.
    pub is_sealed: bool,
}

impl Floors {
    /// Fails if there are none. A log is created with one slot, so it must have been removed or unmounted.
    pub async fn read(objects: &Objects) -> Result<Self, StoreError> {
        let floors = Self::read_if_any(objects).await?;
        if floors.marks.is_empty() {
            return Err(log_is_gone());
        }
        Ok(floors)
    }

    /// As [`Self::read`], for a log that may have lost them.
    pub async fn read_if_any(objects: &Objects) -> Result<Self, StoreError> {
        Ok(Self::highest(&objects.list(DIRECTORY, ALL).await?))
    }

    /// As [`Self::read`], but only the seal and what concerns `slot` are sure to be listed.
    pub async fn read_slot(objects: &Objects, slot: u32) -> Result<Self, StoreError> {
        let prefixes = [format!("{slot:03}-"), format!("{CLAIM}{slot:03}-"), SEAL.into()];
        let listings = prefixes.iter().map(|prefix| objects.list_prefixed(DIRECTORY, prefix));
        let mut names = futures::future::try_join_all(listings).await?;
        if names[0].is_empty() {
            // The first slot shows that the log is still there.
            names[0] = objects.list_prefixed(DIRECTORY, "000-").await?;
        }
        match names[0].is_empty() {
            true => Self::read(objects).await,
            false => Ok(Self::highest(&names.concat())),
        }
    }

    fn highest(names: &[String]) -> Self {
        let (mut floors, mut recorded) = (Vec::new(), BTreeSet::new());
        for (slot, floor) in names.iter().filter_map(|name| parse(name)) {
            recorded.insert(slot);
            floors.resize(floors.len().max(slot as usize + 1), Mark::default());
            floors[slot as usize] = floor.max(floors[slot as usize]);
        }
        let mut epochs = BTreeMap::new();
        for SlotClaim { slot, epoch } in names.iter().filter_map(|name| parse_claim(name)) {
            let highest = epochs.entry(slot).or_insert(epoch);
            *highest = epoch.max(*highest);
        }
        Self { marks: floors, recorded, epochs, is_sealed: names.iter().any(|name| name == SEAL) }
    }

    pub async fn seal(objects: &Objects) -> Result<(), StoreError> {
        objects.check_present().await?;
        objects.ensure(&format!("{DIRECTORY}/{SEAL}").into(), Default::default()).await
    }

    /// Durably records that `slot` exists, and that its floor is at least `floor`.
    pub async fn record(objects: &Objects, slot: u32, floor: Mark) -> Result<(), StoreError> {
        let name = format!("{DIRECTORY}/{slot:03}-{:012}-{}", floor.segment, floor.total_bytes);
        objects.ensure(&name.into(), Default::default()).await
    }

    /// Tries to make `claim` for the process `holder`, and returns whether this call is known to have done so.
    pub async fn claim(
        objects: &Objects,
        claim: SlotClaim,
        holder: u64,
    ) -> Result<bool, StoreError> {
        objects.create(&claim_name(claim), claim_content(holder).into()).await
    }

    /// Whether `claim` is in the log, and is that of the process `holder`.
    pub async fn is_held_by(
        objects: &Objects,
        claim: SlotClaim,
        holder: u64,
    ) -> Result<bool, StoreError> {
        let content = objects.read(&claim_name(claim), 0..64).await?;
        Ok(content.is_some_and(|it| it == claim_content(holder)))
    }

    /// Makes the floors durable that were listed. Whoever has linked one may not have synced it yet.
    pub async fn make_durable(objects: &Objects) -> Result<(), StoreError> {
        objects.make_durable(&format!("{DIRECTORY}/{ALL}").into()).await
    }

    /// Deletes all but the two highest floors and claims of each slot, and returns the highest, which are durable.
    pub async fn prune(objects: &Objects) -> Result<Self, StoreError> {
        let mut names = objects.list(DIRECTORY, ALL).await?;
        let floors = Self::highest(&names);
        Self::make_durable(objects).await?;
        floors.retain_lower(&mut names);
        Self::highest(&names).retain_lower(&mut names);
        objects.delete(DIRECTORY, names).await?;
        Ok(floors)
    }

    /// Keeps those of `names` that are floors or claims below these.
    fn retain_lower(&self, names: &mut Vec<String>) {
        names.retain(|name| {
            parse(name).is_some_and(|(slot, floor)| floor < self.of(slot))
                || parse_claim(name).is_some_and(|it| it.epoch < self.newest_claim(it.slot).epoch)
        });
    }

    /// The valid claim of `slot`. Its epoch is 0 if there is none.
    pub fn newest_claim(&self, slot: u32) -> SlotClaim {
        SlotClaim { slot, epoch: self.epochs.get(&slot).copied().unwrap_or(0) }
    }

    pub fn newest_claims(&self) -> impl Iterator<Item = SlotClaim> {
        self.epochs.iter().map(|(&slot, &epoch)| SlotClaim { slot, epoch })
    }

    /// Takes over those of the `other` floors that are higher, but not its claims.
    pub fn raise_to(&mut self, other: &Self) {
        self.marks.iter_mut().zip(&other.marks).for_each(|(own, &other)| *own = other.max(*own));
    }

    pub fn check_unsealed(&self) -> Result<(), StoreError> {
        match self.is_sealed {
            true => Err(StoreError::Unavailable("its store is being finished".into())),
            false => Ok(()),
        }
    }

    /// Whether anyone has ever joined `slot`.
    pub fn is_used(&self, slot: u32) -> bool {
        self.recorded.contains(&slot) || self.epochs.contains_key(&slot)
    }

    pub fn slot_count(&self) -> u32 {
        self.marks.len() as u32
    }

    pub fn of(&self, slot: u32) -> Mark {
        self.marks.get(slot as usize).copied().unwrap_or_default()
    }
}

fn claim_name(SlotClaim { slot, epoch }: SlotClaim) -> Path {
    format!("{DIRECTORY}/{CLAIM}{slot:03}-{epoch:012}").into()
}

fn claim_content(holder: u64) -> String {
    format!("{holder:016x}\n")
}

fn parse_claim(name: &str) -> Option<SlotClaim> {
    let (slot, epoch) = name.strip_prefix(CLAIM)?.split_once('-')?;
    Some(SlotClaim { slot: slot.parse().ok()?, epoch: epoch.parse().ok()? })
}

fn parse(name: &str) -> Option<(u32, Mark)> {
    let (slot, rest) = name.split_once('-')?;
    let (segment, total_bytes) = rest.split_once('-')?;
    let floor = Mark { segment: segment.parse().ok()?, total_bytes: total_bytes.parse().ok()? };
    Some((slot.parse().ok().filter(|&slot| slot < SLOTS_MAX)?, floor))
}
