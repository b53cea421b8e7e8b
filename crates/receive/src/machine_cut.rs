//! Tells when a cut of the receiver's whole machine is over.
//!
//! [Replies stay lost](crate::lost_replies) until some sender is heard to get one. But a balancer moves all senders elsewhere during a
//! cut, and none may connect again for hours. If the log went out of reach together with the senders, both had one cause. The log's
//! return then shows that packets get through again. The way to the log can be mended first, so each silent client must also
//! answer or close its connection. If one is given up instead, the log proves nothing.

use std::time::Duration;

use etg_log::Replies;
use tokio::time::Instant;

/// A receiver notices one cut at its senders and at the log within this time of each other.
const APART_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct MachineCut {
    replies_lost_at: Option<Instant>,
    log_lost_at: Option<Instant>,
    /// Whether the present loss of replies has begun together with a loss of the log.
    has_begun: bool,
    /// Whether a silent client has been given up during that loss.
    has_given_up_client: bool,
}

impl MachineCut {
    /// The receiver or its kernel has given up the connection of a client that was still silent.
    pub fn on_client_given_up(&mut self) {
        self.has_given_up_client = true;
    }

    /// Takes in what becomes of the `replies` `now`, and whether the receiver `reaches_log`. Returns whether such a cut has healed.
    pub fn has_healed(&mut self, replies: Replies, reaches_log: bool, now: Instant) -> bool {
        let is_lost = replies == Replies::Lost;
        self.replies_lost_at = self.replies_lost_at.or(Some(now)).filter(|_| is_lost);
        self.log_lost_at = self.log_lost_at.or(Some(now)).filter(|_| !reaches_log);
        let starts = self.replies_lost_at.zip(self.log_lost_at);
        let are_together = starts.is_some_and(|(a, b)| a.max(b) - a.min(b) <= APART_MAX);
        self.has_begun = is_lost && (self.has_begun || are_together);
        self.has_given_up_client &= is_lost;
        self.has_begun && reaches_log && !self.has_given_up_client
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// The first second in which the cut has healed, if replies are lost from second 20 on, and the log is `away` for these seconds. A silent
    /// client is given up in the second `given_up_at`.
    fn healed_at(away: Range<u64>, given_up_at: u64) -> Option<u64> {
        let (mut cut, start) = (MachineCut::default(), Instant::now());
        (0..200).find(|second| {
            let replies = if *second < 20 { Replies::Arriving } else { Replies::Lost };
            if *second == given_up_at {
                cut.on_client_given_up();
            }
            cut.has_healed(replies, !away.contains(second), start + Duration::from_secs(*second))
        })
    }

    #[test]
    fn the_log_ends_only_a_cut_that_began_with_its_own_loss() {
        let healed_at = |away| healed_at(away, 10);
        assert_eq!([18..50, 24..50].map(healed_at), [Some(50); 2]);
        assert_eq!([0..0, 5..15, 5..50, 40..50, 20..200].map(healed_at), [None; 5]);
    }

    #[test]
    fn the_log_ends_no_cut_in_which_a_silent_client_was_given_up() {
        assert_eq!(healed_at(18..150, 140), None);
    }
}
