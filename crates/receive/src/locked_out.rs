//! Tells whether a client that turns an expired certificate down may be a sender, so that traces must wait for its retry.
//!
//! Such a client says nothing about itself. It may be a sender that has been restarted at a new address, or a monitor that never sends a span.
//! But a sender needs a handshake only if it lacks a connection. So a failed handshake counts only while some sender may be *missing*:
//!
//! - No connection is open that has delivered.
//! - Within the senders' patience, such a connection has closed, and no new one has made up for that.
//! - Within that time the process has started, and it has had no delivery under a valid certificate. So it cannot know its senders.
//!
//! Node.js and gRPC's C core send no alert, and just hang up. So does a balancer's health check that verifies nothing. Hanging up therefore
//! does not count from an address whose senders put up with the expired certificate, nor from a new address if any sender does.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;
use tokio_rustls::rustls;

/// So many addresses are remembered. Beyond that, any other counts as that of a sender which verifies certificates.
const ADDRESSES_MAX: usize = 8 << 10;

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

pub struct LockedOut(Mutex<State>);

struct State {
    /// The addresses that have delivered, and whether the last connection of each was made in spite of an expired certificate.
    is_lenient: HashMap<IpAddr, bool>,
    /// The same, for the last connection of all.
    is_any_lenient: bool,
    has_served_while_valid: bool,
    /// How many connections are open that have delivered, and by how many that is below its peak.
    open: usize,
    missing: usize,
    /// The last sign of a missing sender, or else the start.
    missed_at: Instant,
}

impl LockedOut {
    pub fn new() -> Self {
        Self(Mutex::new(State {
            is_lenient: HashMap::new(),
            is_any_lenient: false,
            has_served_while_valid: false,
            open: 0,
            missing: 0,
            missed_at: Instant::now(),
        }))
    }

    /// A connection from `address` has had its first request accepted, while the certificate `has_expired` or not.
    pub fn on_first_request(&self, address: IpAddr, has_expired: bool) {
        let state = &mut *self.0.lock().unwrap();
        if state.is_lenient.len() < ADDRESSES_MAX || state.is_lenient.contains_key(&address) {
            state.is_lenient.insert(address, has_expired);
        }
        state.is_any_lenient = has_expired;
        state.has_served_while_valid |= !has_expired;
        (state.open, state.missing) = (state.open + 1, state.missing.saturating_sub(1));
    }

    /// Such a connection has closed.
    pub fn on_closed(&self) {
        let state = &mut *self.0.lock().unwrap();
        (state.open, state.missing) = (state.open.saturating_sub(1), state.missing + 1);
        state.missed_at = Instant::now();
    }

    /// Whether a client at `address` may be a sender: one has delivered from there, or none has yet from anywhere.
    pub fn may_be_a_sender(&self, address: IpAddr) -> bool {
        let known = &self.0.lock().unwrap().is_lenient;
        known.contains_key(&address) || [0, ADDRESSES_MAX].contains(&known.len())
    }

    /// Takes in a `rejection` of the expired certificate from `address`, and returns whether it may be a sender's.
    pub fn on_rejection(&self, address: IpAddr, rejection: Rejection, patience: Duration) -> bool {
        let state = &mut *self.0.lock().unwrap();
        let forgotten = (state.is_lenient.len() == ADDRESSES_MAX).then_some(false);
        let is_lenient = state.is_lenient.get(&address).copied().or(forgotten);
        if rejection == Rejection::HungUp && is_lenient.unwrap_or(state.is_any_lenient) {
            return false;
        }
        // A sender that stays locked out gets new spans, whose patience begins anew.
        if is_lenient == Some(false) && state.missed_at.elapsed() < patience {
            state.missed_at = Instant::now();
        }
        state.open == 0
            || (state.missing > 0 || !state.has_served_while_valid)
                && state.missed_at.elapsed() < patience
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
        [Rejection::Alert, Rejection::HungUp].map(|it| all.on_rejection(address, it, PATIENCE))
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_known_address_keeps_a_sender_missing_beyond_the_patience() {
        for (address, is_still_missing) in [(SENDER, true), (NEWCOMER, false)] {
            let all = LockedOut::new();
            (0..2).for_each(|_| all.on_first_request(SENDER, false));
            assert_eq!(counts(&all, address), [false; 2], "every sender has its connection");
            all.on_closed();
            tokio::time::advance(PATIENCE / 2).await;
            assert_eq!(counts(&all, address), [true; 2]);
            tokio::time::advance(PATIENCE / 2).await;
            assert_eq!(counts(&all, address), [is_still_missing; 2]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_health_check_does_not_count_where_senders_put_up_with_the_certificate() {
        let all = LockedOut::new();
        all.on_first_request(SENDER, true);
        all.on_closed();
        assert_eq!([SENDER, NEWCOMER].map(|it| counts(&all, it)), [[true, false]; 2]);

        (0..ADDRESSES_MAX as u32)
            .for_each(|it| all.on_first_request(Ipv4Addr::from(it).into(), true));
        assert_eq!(counts(&all, NEWCOMER), [true; 2], "it may be a sender that had no room");
    }
}
