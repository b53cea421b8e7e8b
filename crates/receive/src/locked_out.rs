//! Tells whether a client that turns an expired certificate down may be a sender, so that traces must wait for its retry.
//!
//! Such a client says nothing about itself. One that sends an alert always counts, as it may be a sender that has just started.
//!
//! Node.js and gRPC's C core send no alert, and just hang up. So do scanners, and health checks that verify nothing. Hanging up therefore
//! counts only from an address where a sender is *missing*: within the senders' patience, a connection that had delivered has closed, and no
//! new one has made up for that. Even there it does not count if the address has hung up on a valid certificate too, or if its senders
//! put up with the expired one. A client that hangs up anywhere else may be a new sender or a scanner, so traces are marked and do not wait.
//!
//! One such client must not stop the output for good. Once a [`Lockout`] has outlasted the lease and other senders still deliver, traces
//! are marked and no longer wait.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::Duration;

use etg_senders::{BACKOFF_SETTLED_MILLIS, LEASE_MILLIS};
use tokio::time::Instant;
use tokio_rustls::rustls;

/// So many addresses are remembered. Beyond that, all are forgotten until their next connection.
const ADDRESSES_MAX: usize = 8 << 10;
/// Marks are noted in the log at most this often.
const NOTED_EVERY: Duration = Duration::from_secs(1);

/// How a client has left after it was shown the certificate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rejection {
    Alert,
    HungUp,
}

impl Rejection {
    /// That which has ended a handshake with this `error`. A client that does not know the authority would turn a valid certificate down too.
    pub fn of(error: &io::Error) -> Option<Self> {
        match error.get_ref().and_then(|it| it.downcast_ref()) {
            Some(rustls::Error::AlertReceived(rustls::AlertDescription::UnknownCA)) => None,
            Some(rustls::Error::AlertReceived(_) | rustls::Error::DecryptError) => {
                Some(Self::Alert)
            }
            Some(_) => None,
            None => Some(Self::HungUp),
        }
    }
}

/// Knows the addresses that have delivered, and those that check the receiver's health.
#[derive(Default)]
pub struct LockedOut(Mutex<Addresses>);

#[derive(Default)]
struct Addresses {
    peers: HashMap<IpAddr, Peer>,
    /// The addresses that have hung up on a valid certificate.
    checkers: HashSet<IpAddr>,
    marked_at: Option<Instant>,
}

#[derive(Default)]
struct Peer {
    /// Whether its last connection was made in spite of an expired certificate.
    is_lenient: bool,
    /// By how many its connections that have delivered are below their peak, and when the last one closed.
    missing: usize,
    closed_at: Option<Instant>,
}

impl LockedOut {
    /// A connection from `address` has had its first request accepted, while the certificate `has_expired` or not.
    pub fn on_first_request(&self, address: IpAddr, has_expired: bool) {
        let peers = &mut self.0.lock().unwrap().peers;
        if peers.len() == ADDRESSES_MAX {
            peers.clear();
        }
        let peer = peers.entry(address).or_default();
        (peer.is_lenient, peer.missing) = (has_expired, peer.missing.saturating_sub(1));
    }

    /// Such a connection has closed.
    pub fn on_closed(&self, address: IpAddr) {
        if let Some(peer) = self.0.lock().unwrap().peers.get_mut(&address) {
            (peer.missing, peer.closed_at) = (peer.missing + 1, Some(Instant::now()));
        }
    }

    /// Takes in a `rejection` from `address`, while the certificate `has_expired` or not. Returns whether a sender may be locked out.
    pub fn on_rejection(
        &self,
        address: IpAddr,
        rejection: Rejection,
        has_expired: bool,
        patience: Duration,
    ) -> bool {
        if rejection == Rejection::Alert {
            return has_expired;
        }
        let Addresses { peers, checkers, .. } = &mut *self.0.lock().unwrap();
        if !has_expired {
            if checkers.len() == ADDRESSES_MAX {
                checkers.clear();
            }
            checkers.insert(address);
        }
        peers.get(&address).is_some_and(|peer| {
            let is_missing =
                peer.missing > 0 && peer.closed_at.is_some_and(|it| it.elapsed() < patience);
            is_missing && !checkers.contains(&address) && !peer.is_lenient
        })
    }

    /// Whether to note a mark now for a client at `address` that has hung up on an expired certificate, and that traces do not wait for.
    pub fn must_mark_for(&self, address: IpAddr) -> bool {
        let Addresses { peers, checkers, marked_at } = &mut *self.0.lock().unwrap();
        let is_due = marked_at.is_none_or(|it| it.elapsed() >= NOTED_EVERY)
            && !checkers.contains(&address)
            && peers.get(&address).is_none_or(|it| !it.is_lenient);
        *marked_at = is_due.then(Instant::now).or(*marked_at);
        is_due
    }
}

/// A time in which clients keep turning an expired certificate down.
#[derive(Default)]
pub struct Lockout(Mutex<Option<Rejections>>);

struct Rejections {
    first_at: Instant,
    last_at: Instant,
    /// How many requests the receiver had accepted at the first rejection after the lease.
    accepted_after_lease: Option<u64>,
    noted_at: Instant,
}

/// What follows from one rejection.
#[derive(Debug, PartialEq, Eq)]
pub enum Consequence {
    /// Traces wait for the retry.
    Refusal,
    /// Traces are marked, as the lockout has lasted for this long.
    Mark(Duration),
    /// They were marked a moment ago.
    Nothing,
}

impl Lockout {
    /// Takes in a rejection by a possible sender. The receiver has `accepted` so many requests since its start.
    pub fn on_rejection(&self, accepted: u64) -> Consequence {
        let (mut rejections, now) = (self.0.lock().unwrap(), Instant::now());
        rejections.take_if(|it| now - it.last_at > Duration::from_millis(BACKOFF_SETTLED_MILLIS));
        let first =
            Rejections { first_at: now, last_at: now, accepted_after_lease: None, noted_at: now };
        let Rejections { first_at, last_at, accepted_after_lease, noted_at } =
            rejections.get_or_insert(first);
        *last_at = now;
        if now - *first_at < Duration::from_millis(LEASE_MILLIS)
            || *accepted_after_lease.get_or_insert(accepted) == accepted
        {
            Consequence::Refusal
        } else if now - *noted_at >= NOTED_EVERY {
            *noted_at = now;
            Consequence::Mark(now - *first_at)
        } else {
            Consequence::Nothing
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(3_600);
    const SENDER: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 1));
    const NEWCOMER: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));

    /// Whether an alert from `address` counts, and whether hanging up does.
    fn counts(all: &LockedOut, address: IpAddr) -> [bool; 2] {
        [Rejection::Alert, Rejection::HungUp]
            .map(|it| all.on_rejection(address, it, true, PATIENCE))
    }

    /// A sender has delivered while the certificate `has_expired` or not, and has closed its connection.
    fn after_a_sender(has_expired: bool) -> LockedOut {
        let all = LockedOut::default();
        all.on_first_request(SENDER, has_expired);
        assert_eq!(counts(&all, SENDER), [true, false], "every sender has its connection");
        all.on_closed(SENDER);
        all
    }

    #[tokio::test(start_paused = true)]
    async fn hanging_up_counts_only_where_a_sender_is_missing_and_for_the_patience() {
        let all = after_a_sender(false);
        tokio::time::advance(PATIENCE / 2).await;
        assert_eq!([SENDER, NEWCOMER].map(|it| counts(&all, it)), [[true, true], [true, false]]);
        tokio::time::advance(PATIENCE / 2).await;
        assert_eq!(counts(&all, SENDER), [true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lockout_holds_traces_for_the_lease_and_then_marks_them_if_other_senders_deliver() {
        for (others_per_try, expected) in
            [(0, Consequence::Refusal), (1, Consequence::Mark(Duration::from_secs(150)))]
        {
            let lockout = Lockout::default();
            for tries in 0..5 {
                assert_eq!(lockout.on_rejection(tries * others_per_try), Consequence::Refusal);
                tokio::time::advance(Duration::from_secs(30)).await;
            }
            assert_eq!(lockout.on_rejection(5 * others_per_try), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn hanging_up_at_a_new_address_marks_traces_unless_that_address_checks_health() {
        let all = after_a_sender(true);
        assert!(!all.must_mark_for(SENDER), "its senders put up with the certificate");
        assert_eq!([(); 2].map(|()| all.must_mark_for(NEWCOMER)), [true, false]);
        tokio::time::advance(NOTED_EVERY).await;
        assert!(!all.on_rejection(NEWCOMER, Rejection::HungUp, false, PATIENCE));
        assert!(!all.must_mark_for(NEWCOMER));
    }

    #[test]
    fn a_health_check_does_not_count_where_senders_put_up_with_the_certificate() {
        assert_eq!(counts(&after_a_sender(true), SENDER), [true, false]);
    }

    #[test]
    fn nor_does_one_that_has_hung_up_on_the_valid_certificate_too() {
        let all = after_a_sender(false);
        assert!(!all.on_rejection(SENDER, Rejection::HungUp, false, PATIENCE));
        assert_eq!(counts(&all, SENDER), [true, false]);
    }
}
