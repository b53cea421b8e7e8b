//! Finds out how large a request the backend takes.
//!
//! "Too large" may be said of one attribute as well as of the request. So such an answer is only a *suspicion*, and the
//! request is halved. The size is to blame only if the backend then accepts every span of it in those smaller requests.
//! Even that can be a bad moment of the backend, or a limit that is raised later. So a lowered size lasts only for a
//! while, which doubles each time that it is found again.

use std::time::{Duration, Instant};

use tracing::warn;

const HOLD_MIN: Duration = Duration::from_secs(5);
const HOLD_MAX: Duration = Duration::from_secs(60);

pub struct SizeLimit {
    /// What the user allows.
    pub configured_bytes: usize,
    lowered_bytes: usize,
    lowered_until: Instant,
    /// How long the next lowered size lasts.
    hold: Duration,
    /// The requests that are being sent in halves. Each is a part of the one before it.
    suspects: Vec<Suspect>,
}

struct Suspect {
    bytes: usize,
    reason: String,
    /// How many requests of the batch follow its halves.
    following: usize,
}

impl SizeLimit {
    pub fn new(bytes: usize) -> Self {
        let (lowered_until, suspects) = (Instant::now(), Vec::new());
        Self {
            configured_bytes: bytes,
            lowered_bytes: bytes,
            lowered_until,
            hold: HOLD_MIN,
            suspects,
        }
    }

    /// The largest request to send now.
    pub fn bytes(&self) -> usize {
        if Instant::now() < self.lowered_until { self.lowered_bytes } else { self.configured_bytes }
    }

    /// A request of so many `bytes` was called too large. So many requests of its batch are `following` it.
    pub fn suspect(&mut self, bytes: usize, reason: String, following: usize) {
        self.suspects.push(Suspect { bytes, reason, following });
    }

    /// Some spans have failed by themselves, which explains the refusal of all requests that had them.
    pub fn acquit(&mut self) {
        self.suspects.clear();
    }

    /// A request was accepted. So many requests of its batch are `following` it.
    pub fn note_accepted(&mut self, following: usize) {
        while let Some(Suspect { bytes, reason, .. }) =
            self.suspects.pop_if(|it| it.following == following)
        {
            if bytes / 2 < self.bytes() {
                warn!("going on with requests of at most {} bytes: {reason}", bytes / 2);
                self.lower_to(bytes / 2);
            }
        }
    }

    fn lower_to(&mut self, bytes: usize) {
        self.lowered_bytes = bytes;
        if self.lowered_until <= Instant::now() {
            self.lowered_until = Instant::now() + self.hold;
            self.hold = HOLD_MAX.min(2 * self.hold);
        }
    }
}
