//! Notices when a load balancer's health checks come again after a cut.
//!
//! A balancer moves its senders away from a receiver that is cut off, and they need never come back. So no sender shows that the cut is
//! over. But the balancer's checks do, if they have stopped in it. Checks that have gone on show nothing, as they use another port.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// So many clients are followed. Beyond that, the one that has checked least lately is forgotten, and can end no fault.
const CLIENTS_MAX: usize = 64;
/// Checks have stopped if none has come for this long, and for twice as long as usual.
const PAUSE_MIN: Duration = Duration::from_millis(2_500);
/// The usual time is known after so many.
const CHECKS_MIN: u64 = 3;

#[derive(Default)]
pub struct HealthChecks(Mutex<HashMap<IpAddr, Checks>>);

/// Those of one client.
struct Checks {
    count: u64,
    last: Instant,
    /// The longest recent time between two.
    usual_gap: Duration,
    resumed_at: Option<Instant>,
}

impl Checks {
    fn have_stopped(&self, gap: Duration) -> bool {
        gap > PAUSE_MIN.max(2 * self.usual_gap)
    }
}

impl HealthChecks {
    /// Whether `client` keeps checking, as a load balancer does.
    pub fn come_from(&self, client: IpAddr) -> bool {
        let all = self.0.lock().unwrap();
        all.get(&client)
            .is_some_and(|it| it.count >= CHECKS_MIN && !it.have_stopped(it.last.elapsed()))
    }

    pub fn note(&self, client: IpAddr, now: Instant) {
        let mut all = self.0.lock().unwrap();
        let first = Checks { count: 0, last: now, usual_gap: Duration::ZERO, resumed_at: None };
        let checks = all.entry(client.to_canonical()).or_insert(first);
        let gap = now - std::mem::replace(&mut checks.last, now);
        if checks.count >= CHECKS_MIN && checks.have_stopped(gap) {
            checks.resumed_at = Some(now);
        }
        (checks.count, checks.usual_gap) = (checks.count + 1, gap.max(checks.usual_gap * 9 / 10));
        if all.len() > CLIENTS_MAX
            && let Some((&oldest, _)) = all.iter().min_by_key(|it| it.1.last)
        {
            all.remove(&oldest);
        }
    }

    /// The clients whose checks have come again after this `time`.
    pub fn resumed_after(&self, time: Instant) -> Vec<IpAddr> {
        let all = self.0.lock().unwrap();
        all.iter().filter(|it| it.1.resumed_at > Some(time)).map(|it| *it.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_checks_that_have_stopped_for_a_while_count_as_resumed() {
        let has_resumed = |seconds: &[u64]| {
            let (checks, start) = (HealthChecks::default(), Instant::now());
            seconds.iter().for_each(|&it| {
                checks.note([127, 0, 0, 1].into(), start + Duration::from_secs(it))
            });
            !checks.resumed_after(start).is_empty()
        };
        assert!(has_resumed(&[0, 1, 2, 3, 13]) && has_resumed(&[0, 10, 20, 50]));
        assert!(!has_resumed(&[0, 1, 2, 4, 5]) && !has_resumed(&[0, 0, 10, 10, 20, 20, 30]));
    }
}
