//! What the [reviews](super::review) remember of a tenant, and how they judge it.

use std::time::{Duration, Instant};

use etg_store::Checkpoint;

pub const REVIEW_INTERVAL: Duration = Duration::from_secs(5);

/// The grace of a tenant whose backlog a process has found pinned. It cannot know why.
pub const FIRST_GRACE: Duration = Duration::from_secs(60);

const GRACE_MAX: Duration = Duration::from_secs(300);

/// Whether a tenant that was last accepted at this time, or never, may be shut out.
pub fn is_long_refused(accepted_at: Option<Instant>) -> bool {
    accepted_at.is_none_or(|it| it.elapsed() > GRACE_MAX)
}

/// How a tenant's backlog develops.
#[derive(Default)]
pub struct Trend {
    /// Since when it has not been smaller than this number of spans.
    behind: Option<(Instant, u64)>,
    /// The spans that have left it meanwhile without being accepted.
    gone_spans: u64,
    pub grace: Duration,
    /// As of the last review. The second says that it stays so while nothing is accepted.
    pub is_apart: bool,
    pub is_shut_out: bool,
    /// Its stretches before this place are to be set aside.
    pub copies_until: Option<Checkpoint>,
}

impl Trend {
    pub fn note_gone(&mut self, spans: u64) {
        self.gone_spans += spans;
    }

    /// Whether it has not shrunk since the review before the last.
    pub fn is_stuck(&self) -> bool {
        self.behind.is_some_and(|it| it.0.elapsed() >= REVIEW_INTERVAL)
    }

    pub fn follow(&mut self, owed_spans: u64, is_failing: bool, is_outage: bool) {
        if owed_spans == 0 && !is_failing {
            return *self = Self::default();
        }
        let spans = owed_spans + self.gone_spans;
        if is_outage && !self.is_shut_out {
            (self.behind, self.grace) = (None, GRACE_MAX.min(self.grace + REVIEW_INTERVAL));
        }
        if self.behind.is_none_or(|it| spans < it.1) {
            (self.behind, self.is_shut_out) = (Some((Instant::now(), spans)), false);
        }
    }

    /// Decides whether it is apart, given the last acceptance of a tenant that keeps up, and its own.
    pub fn judge(&mut self, kept_up_at: Option<Instant>, accepted_at: Option<Instant>) {
        let is_passed =
            |(since, _): (Instant, _)| kept_up_at > Some(since + REVIEW_INTERVAL / 2 + self.grace);
        let is_apart = self.behind.is_some_and(is_passed)
            && kept_up_at.is_some_and(|it| it.elapsed() < REVIEW_INTERVAL);
        self.is_shut_out = is_long_refused(accepted_at) && (is_apart || self.is_shut_out);
        self.is_apart = is_apart || self.is_shut_out;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ago(seconds: u64) -> Option<Instant> {
        Instant::now().checked_sub(Duration::from_secs(seconds))
    }

    fn behind_for(seconds: u64) -> Trend {
        Trend { behind: ago(seconds).zip(Some(100)), ..Trend::default() }
    }

    #[test]
    fn a_tenant_that_was_accepted_lately_is_apart_only_while_another_is_accepted() {
        let mut trend = behind_for(20);
        trend.judge(ago(1), ago(1));
        assert!(trend.is_apart);
        trend.judge(ago(6), ago(6));
        assert!(!trend.is_apart, "the whole backend may be away");
    }

    #[test]
    fn one_that_was_never_accepted_stays_apart_while_the_others_are_idle() {
        let mut trend = behind_for(20);
        trend.judge(None, None);
        assert!(!trend.is_apart);
        trend.judge(ago(1), None);
        trend.follow(200, true, true);
        trend.judge(None, None);
        assert!(trend.is_apart);
    }

    #[test]
    fn after_an_outage_a_tenant_has_as_long_to_begin_catching_up() {
        let mut trend = Trend::default();
        (0..12).for_each(|_| trend.follow(100, true, true));
        for (seconds, is_apart) in [(50, false), (70, true)] {
            trend.behind = behind_for(seconds).behind;
            trend.judge(ago(0), ago(90));
            assert_eq!(trend.is_apart, is_apart);
        }
        trend.follow(99, true, false);
        trend.judge(ago(0), ago(0));
        assert!(!trend.is_apart);
    }
}
