//! Counts how often a collector has lately been in trouble, so that one which flaps can be [excluded](super::exclusion).

use std::time::Duration;

use tokio::time::Instant;

/// Three failures within some seconds reach this, and so does a link that is full for three seconds.
pub const STRIKES_MAX: u8 = 5;
pub const STRIKES_FOR_FAILURE: u8 = 2;
pub const STRIKES_FOR_FULL_LINK: u8 = 1;
/// One strike is forgiven in each such time.
const FORGIVEN_AFTER: Duration = Duration::from_secs(5);
/// So all are forgiven within the shortest exclusion, which would otherwise be renewed for old trouble.
const STRIKES_KEPT_MAX: u32 = 6;

/// When the last of them will be forgiven.
#[derive(Clone, Copy, Default)]
pub struct Strikes(Option<Instant>);

impl Strikes {
    pub fn add(&mut self, count: u8) {
        let now = Instant::now();
        let until = self.0.map_or(now, |it| it.max(now)) + FORGIVEN_AFTER * count.into();
        self.0 = Some(until.min(now + FORGIVEN_AFTER * STRIKES_KEPT_MAX));
    }

    pub fn count(self) -> u8 {
        let left = self.0.map_or(Duration::ZERO, |it| it - Instant::now());
        left.div_duration_f64(FORGIVEN_AFTER).ceil() as u8
    }
}
