//! The times of traces on their way from a collector to a shard. There is one for each trace in each record, so they are
//! kept to about nine bytes:
//!
//! ```text
//! short key: 5 bytes | its start, less that of the one before: a signed varint | its length: a varint
//! ```

use etg_core::DecodeError;
use etg_span::TraceKey;

use crate::traces::TimeRange;

/// The size of a [`short_key`].
pub const SHORT_KEY_BYTES: usize = 5;

/// The highest bits of `key`. If two traces share them, both may be assembled in vain.
#[inline]
pub fn short_key(key: TraceKey) -> u64 {
    key.0 >> (64 - 8 * SHORT_KEY_BYTES)
}

/// Encodes times.
#[derive(Debug, Default)]
pub struct TimesWriter {
    /// The times so far.
    pub encoded: Vec<u8>,
    last_start_millis: u64,
}

impl TimesWriter {
    /// Appends the times of some spans of the trace with this [short `key`](short_key).
    #[inline]
    pub fn push(&mut self, key: u64, range: TimeRange) {
        let step = range.start_millis.wrapping_sub(self.last_start_millis) as i64;
        self.last_start_millis = range.start_millis;
        self.encoded.extend_from_slice(&key.to_le_bytes()[..SHORT_KEY_BYTES]);
        self.encoded.extend_from_slice(
            postcard::to_slice(&(step, range.millis()), &mut [0; 20]).expect("it fits"),
        );
    }
}

/// Shows `take` all that a [`TimesWriter`] has `encoded`.
#[inline]
pub fn read_times(
    mut encoded: &[u8],
    mut take: impl FnMut(u64, TimeRange),
) -> Result<(), DecodeError> {
    let mut start_millis = 0_u64;
    while !encoded.is_empty() {
        let (key, step, millis): ([u8; SHORT_KEY_BYTES], i64, u64);
        ((key, step, millis), encoded) =
            postcard::take_from_bytes(encoded).map_err(|_| DecodeError("list of times"))?;
        start_millis = start_millis.wrapping_add_signed(step);
        let key = key.iter().rfold(0, |key, &byte| key << 8 | u64::from(byte));
        take(key, TimeRange { start_millis, end_millis: start_millis.saturating_add(millis) });
    }
    Ok(())
}
