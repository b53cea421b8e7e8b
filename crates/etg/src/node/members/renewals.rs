//! Decides from one listing after another which announcements are of running nodes of this store. It does no I/O.
//!
//! A date in the store may be from a clock that was wrong, so it mostly counts only whether a date has changed. An announcement has
//! expired once another was seen to change a [lifetime](Announcement::LIFETIME) after it last was. So none expires while nobody can
//! write. One that was never seen to change may also be that much older than the observer's own.

use std::collections::BTreeMap;
use std::time::SystemTime;

use etg_store::Announcement;
use tokio::time::Instant;

/// What the listings so far have shown.
#[derive(Default)]
pub struct Renewals {
    seen: BTreeMap<Announcement, Seen>,
    has_listed: bool,
}

#[derive(Clone, Copy)]
struct Seen {
    date: SystemTime,
    /// When it was last seen to be written, or else first listed.
    at: Instant,
    /// It was seen to be written, so its node has this very store and no copy.
    is_proven: bool,
}

impl Renewals {
    /// Takes in a `listing`, and returns those in it that have expired for the observer whose announcement `is_own`.
    pub fn add(
        &mut self,
        listing: BTreeMap<Announcement, SystemTime>,
        is_own: impl Fn(&Announcement) -> bool,
        now: Instant,
    ) -> Vec<Announcement> {
        let follow = |(node, date)| match self.seen.get(&node) {
            Some(&known) if date <= known.date => (node, Seen { date, ..known }),
            _ => (node, Seen { date, at: now, is_proven: self.has_listed }),
        };
        (self.seen, self.has_listed) = (listing.into_iter().map(follow).collect(), true);
        let proven = || self.seen.iter().filter(|it| it.1.is_proven);
        let renewed_at = proven().map(|it| it.1.at).max();
        let own_date = proven().filter(|it| is_own(it.0)).map(|it| it.1.date).min();
        let has_expired = |it: &Seen| {
            Some(it.at + Announcement::LIFETIME) < renewed_at
                || !it.is_proven && Some(it.date + Announcement::LIFETIME) < own_date
        };
        self.seen.iter().filter(|it| has_expired(it.1)).map(|it| *it.0).collect()
    }

    /// All in the last listing, in the order of joining, and whether each was seen to be written.
    pub fn nodes(&self) -> impl Iterator<Item = (Announcement, bool)> {
        self.seen.iter().map(|(&node, seen)| (node, seen.is_proven))
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use etg_store::NodeRole;

    use super::*;

    const OWN: u64 = 0;

    /// The nodes that have expired after each listing, which is a minute after the last. It has each node with its date in minutes.
    fn expired(listings: &[&[(u64, u64)]]) -> Vec<Vec<u64>> {
        let minutes = |count| Duration::from_secs(60 * count);
        let dated = |&(joined_millis, date): &(u64, u64)| {
            let (role, address) = (NodeRole::Collector, "10.0.0.1:7400".parse().unwrap());
            let node = Announcement { joined_millis, role, address, location: 0, server: None };
            (node, UNIX_EPOCH + minutes(date))
        };
        let (mut renewals, began) = (Renewals::default(), Instant::now());
        let add = |(minute, listing): (u64, &&[_])| {
            let (listing, now) = (listing.iter().map(dated).collect(), began + minutes(minute));
            let expired = renewals.add(listing, |it| it.joined_millis == OWN, now);
            expired.iter().map(|it| it.joined_millis).collect()
        };
        (0..).zip(listings).map(add).collect()
    }

    #[test]
    fn a_lost_node_with_a_date_in_the_future_expels_nobody_and_expires() {
        let listings = [100, 101, 102, 103].map(|now| [(OWN, now), (1, now), (2, 110)]);
        let listings = Vec::from_iter(listings.iter().map(|it| &it[..]));
        assert_eq!(expired(&listings), [vec![], vec![], vec![], vec![2]]);
    }

    #[test]
    fn a_node_that_was_lost_long_ago_expires_once_the_observer_has_joined() {
        assert_eq!(expired(&[&[(1, 10), (2, 99)], &[(OWN, 100), (1, 10), (2, 99)]])[1], [1]);
    }

    #[test]
    fn a_step_of_the_stores_clock_expels_nobody_and_nor_does_a_time_without_writes() {
        let dates = [[100, 100], [101, 101], [200, 101], [201, 201], [50, 50], [51, 51]];
        let dates = dates.into_iter().chain([[51, 51]; 5]);
        let listings = Vec::from_iter(dates.map(|[own, other]| [(OWN, own), (1, other)]));
        assert!(expired(&Vec::from_iter(listings.iter().map(|it| &it[..]))).concat().is_empty());
    }
}
