//! Decides which requests of forwarders are noted in the log. From those notes the planner knows a forwarder at any receiver.
//!
//! A request is noted if its address or its connection has not been for two seconds. So is the first on a Collector's only connection,
//! and one that has waited in its sender for much longer than the last, since either may show that a silent forwarder is back.

use std::collections::HashSet;
use std::time::Duration;

use etg_core::{SenderAddress, SenderFact};
use tokio::time::Instant;

const PERIOD: Duration = Duration::from_millis(SenderFact::COLLECTOR_EVERY_MILLIS);
/// So many addresses are noted in each period, and as many further connections.
const NOTES_MAX: usize = 1 << 10;

/// What a receiver has noted in the present period.
pub struct Forwarders {
    began_at: Instant,
    addresses: HashSet<SenderAddress>,
    connections: usize,
    /// Those of which a request has failed.
    failed: HashSet<SenderAddress>,
}

/// What decides whether one request is noted.
pub struct Candidate {
    pub address: SenderAddress,
    pub is_sole: bool,
    pub age_millis: u32,
    pub opened_at: Instant,
    /// When its connection was last noted, and the age of that request.
    pub last: Option<(Instant, u32)>,
}

impl Default for Forwarders {
    fn default() -> Self {
        Self {
            began_at: Instant::now(),
            addresses: HashSet::new(),
            connections: 0,
            failed: HashSet::new(),
        }
    }
}

impl Forwarders {
    fn advance(&mut self) {
        if self.began_at.elapsed() >= PERIOD {
            *self = Self::default();
        }
    }

    /// Returns whether the failure of a request from `address` is to be noted, and counts it if so.
    pub fn take_failure(&mut self, address: SenderAddress) -> bool {
        self.advance();
        self.failed.len() < NOTES_MAX && self.failed.insert(address)
    }

    /// Returns whether this request is to be noted, and counts it if so.
    pub fn take_note(&mut self, request: &Candidate) -> bool {
        self.advance();
        if self.addresses.len() < NOTES_MAX && self.addresses.insert(request.address) {
            return true;
        }
        let (noted_at, last_age_millis) = request.last.unwrap_or((request.opened_at, 0));
        let is_due = noted_at.elapsed() >= PERIOD
            || request.is_sole && request.last.is_none()
            || request.age_millis
                >= SenderFact::HELD_MILLIS_MIN.max(last_age_millis.saturating_mul(2));
        let is_noted = is_due && self.connections < NOTES_MAX;
        self.connections += usize::from(is_noted);
        is_noted
    }

    /// A forwarder at `address` is asked to reconnect, so its next request is noted at once.
    pub fn on_dismissed(&mut self, address: SenderAddress) {
        self.addresses.remove(&address);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The steps of 100 ms in which two forwarders are noted that take turns, and open a connection for each request.
    async fn noted_steps(is_sole: bool, age_millis: u32) -> Vec<u32> {
        let (mut forwarders, mut noted) = (Forwarders::default(), Vec::new());
        for step in 0..50 {
            let (address, opened_at) = (SenderAddress(step % 2), Instant::now());
            let request = Candidate { address, is_sole, age_millis, opened_at, last: None };
            noted.extend(forwarders.take_note(&request).then_some(step));
            tokio::time::advance(Duration::from_millis(100)).await;
        }
        noted
    }

    #[tokio::test(start_paused = true)]
    async fn each_forwarder_is_noted_every_two_seconds_and_whenever_it_may_be_back() {
        assert_eq!(noted_steps(false, 0).await, [0, 1, 20, 21, 40, 41]);
        assert_eq!(
            [noted_steps(true, 0).await.len(), noted_steps(false, 3_000).await.len()],
            [50; 2]
        );
    }
}
