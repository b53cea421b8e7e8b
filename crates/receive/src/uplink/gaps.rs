//! Finds the senders' addresses from which packets get lost for long enough to hold requests up.
//!
//! A connection has a *gap* if the kernel holds data of it that cannot be read, as an earlier packet is missing. A sender that is idle, slow
//! or stalled makes none. TCP fills a gap within a few round trips, so only one counts that *stands*: it outlasts those, and the next look.
//!
//! An address is *impaired* once its gaps have stood for [`IMPAIRED_MIN`], of which time without one pays back an eighth. It is *blocked*
//! if one gap has stood for [`BLOCKED_MIN`] although every probe was answered, so that only large packets seem to be lost.
//! A connection that answers no probe is left to [`lost_replies`](crate::lost_replies), as its sender may have died.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::time::Duration;

use tokio::time::Instant;

const REPAIR_ROUND_TRIPS: u32 = 3;
const IMPAIRED_MIN: Duration = Duration::from_secs(1);
const STOOD_MAX: Duration = Duration::from_secs(2);
const REPAYING_DIVISOR: u32 = 8;
const BLOCKED_MIN: Duration = Duration::from_secs(3);

pub struct Gap {
    pub connection: u64,
    pub address: IpAddr,
    /// How many bytes have come before it.
    pub position: u64,
    /// The shortest round trip of its connection.
    pub round_trip: Duration,
    /// Whether a probe of its connection is overdue.
    pub is_silent: bool,
}

/// What the addresses have in common that are impaired just now.
pub struct Impairment {
    pub addresses: HashSet<IpAddr>,
    pub since: Instant,
    /// When the oldest gap of a blocked address has opened.
    pub blocked_since: Option<Instant>,
}

impl Impairment {
    /// Since when the receiver's link may be dropping large packets. One address does not show that, as its own way may be at fault.
    pub fn link_blocked_since(&self) -> Option<Instant> {
        self.blocked_since.filter(|_| self.addresses.len() > 1)
    }
}

/// The way from one address. It is forgotten once it has no gap and nothing left to pay back.
struct Path {
    since: Instant,
    stood: Duration,
    has_lost_probe: bool,
    has_gap: bool,
    /// When the oldest gap opened that stands now.
    standing_since: Option<Instant>,
}

#[derive(Default)]
pub struct Gaps {
    /// The position of each connection's gap, and when it was first seen there.
    open: HashMap<u64, (u64, Instant)>,
    paths: HashMap<IpAddr, Path>,
    looked_at: Option<Instant>,
}

impl Gaps {
    /// Takes in all `gaps` that are open `now`. One that was open when witnesses of large requests `vouched_at` this time is its sender's own for good.
    pub fn observe(&mut self, gaps: &[Gap], vouched_at: Option<Instant>, now: Instant) {
        let period = now - self.looked_at.replace(now).unwrap_or(now);
        let before = std::mem::take(&mut self.open);
        self.paths.values_mut().for_each(|it| (it.has_gap, it.standing_since) = (false, None));
        for gap in gaps {
            let same = before.get(&gap.connection).filter(|it| it.0 == gap.position);
            let opened_at = same.map_or(now, |it| it.1);
            self.open.insert(gap.connection, (gap.position, opened_at));
            if Some(opened_at) < vouched_at {
                continue;
            }
            let path = self.paths.entry(gap.address).or_insert(Path {
                since: now,
                stood: Duration::ZERO,
                has_lost_probe: false,
                has_gap: true,
                standing_since: None,
            });
            path.has_gap = true;
            path.has_lost_probe |= gap.is_silent;
            if now - opened_at > REPAIR_ROUND_TRIPS * gap.round_trip && !gap.is_silent {
                path.standing_since = Some(path.standing_since.unwrap_or(now).min(opened_at));
            }
        }
        self.paths.retain(|_, path| {
            path.stood = match path.standing_since {
                Some(_) => (path.stood + period).min(STOOD_MAX),
                None => path.stood.saturating_sub(period / REPAYING_DIVISOR),
            };
            if path.stood.is_zero() {
                path.since = now;
            }
            path.has_gap || !path.stood.is_zero()
        });
    }

    pub fn opened_at(&self, connection: u64) -> Option<Instant> {
        self.open.get(&connection).map(|it| it.1)
    }

    /// That of the `known` addresses.
    pub fn impairment(&self, known: &HashSet<IpAddr>, now: Instant) -> Option<Impairment> {
        let impaired = self
            .paths
            .iter()
            .filter(|(address, _)| known.contains(address))
            .filter(|(_, it)| it.standing_since.is_some() && it.stood >= IMPAIRED_MIN);
        let answering = impaired.clone().filter(|(_, it)| !it.has_lost_probe);
        let oldest = answering.filter_map(|(_, it)| it.standing_since).min();
        Some(Impairment {
            since: impaired.clone().map(|(_, it)| it.since).min()?,
            addresses: impaired.map(|(&address, _)| address).collect(),
            blocked_since: oldest.filter(|&it| now - it >= BLOCKED_MIN),
        })
    }
}
