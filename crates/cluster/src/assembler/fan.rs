//! How many pulls of a part are under way at once.
//!
//! Memory has room for a dozen full replies. A large cluster's part takes hundreds of small ones,
//! which a dozen at a time cost dozens of round trips. So there each pull starts with a brief call,
//! and waits for room only if that was not enough.

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::protocol::{BRIEF_REPLY_BYTES_MAX, REPLY_BYTES_MAX};

/// A guess. Only speed depends on it.
const SPANS_PER_TRACE: u64 = 20;
/// With so few traces, filters and lists of fingerprints are no larger than a brief reply.
const BRIEF_TRACES_MAX: usize = BRIEF_REPLY_BYTES_MAX / 8;

pub struct Fan {
    /// How many slices are pulled at once.
    pub width: usize,
    pub starts_brief: bool,
    full_replies: Semaphore,
}

impl Fan {
    /// For pulling so many `traces` from so many `slices`, in the memory of `calls` full replies.
    pub fn new(calls: usize, slices: usize, traces: usize, span_bytes: u64) -> Self {
        let likely_bytes =
            span_bytes.saturating_mul(traces as u64 * SPANS_PER_TRACE) / slices as u64;
        let starts_brief = (2..slices).contains(&calls)
            && traces <= BRIEF_TRACES_MAX
            && likely_bytes < BRIEF_REPLY_BYTES_MAX as u64;
        let full = if starts_brief { calls.div_ceil(4) } else { calls };
        let brief = (calls - full) * (REPLY_BYTES_MAX / BRIEF_REPLY_BYTES_MAX);
        Self { width: full.max(brief), starts_brief, full_replies: Semaphore::new(full) }
    }

    pub async fn room_for_full_replies(&self) -> SemaphorePermit<'_> {
        self.full_replies.acquire().await.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn replies_never_take_more_than_their_memory(
            calls in 1..100usize, slices in 1..2000usize, traces in 1..100_000usize,
        ) {
            let fan = Fan::new(calls, slices, traces, 270);
            let brief = if fan.starts_brief { fan.width } else { 0 };
            let full = fan.full_replies.available_permits();
            prop_assert!(full > 0 && fan.width > 0);
            prop_assert!(full * REPLY_BYTES_MAX + brief * BRIEF_REPLY_BYTES_MAX <= calls * REPLY_BYTES_MAX);
        }
    }

    #[test]
    fn hundreds_of_small_replies_take_a_few_round_trips() {
        assert_eq!(Fan::new(14, 400, 1600, 270).width, 80);
        assert_eq!(Fan::new(14, 40, 8000, 270).width, 14);
    }
}
