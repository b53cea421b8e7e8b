//! The pause that a backend has asked for, as with `Retry-After`.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::time::sleep;

/// A backend that asks for a longer pause gets this one.
pub const PAUSE_MAX: Duration = Duration::from_secs(3_600);

/// The time before which no request is sent. Clones share it, so the answer to one request holds all others back at once.
#[derive(Clone, Default)]
pub struct Pause(Arc<Mutex<Option<Instant>>>);

impl Pause {
    /// Makes it last for at least `length` from now.
    pub fn extend(&self, length: Duration) {
        let end = &mut *self.0.lock().unwrap();
        *end = Some(Instant::now() + length.min(PAUSE_MAX)).max(*end);
    }

    pub fn remaining(&self) -> Duration {
        let end = *self.0.lock().unwrap();
        end.map_or(Duration::ZERO, |end| end.saturating_duration_since(Instant::now()))
    }

    pub fn is_over(&self) -> bool {
        self.remaining().is_zero()
    }

    pub async fn wait(&self) {
        while !self.is_over() {
            sleep(self.remaining()).await;
        }
    }
}
