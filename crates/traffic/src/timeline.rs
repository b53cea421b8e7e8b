//! The record of a live feed, from which a trace's wait can be worked out.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// A write, and the number of whole lines or records that the stream had after it.
#[derive(Clone, Copy, Debug)]
pub struct Growth {
    pub records: u64,
    pub at: Instant,
}

/// When each stream reached each position.
#[derive(Debug)]
pub struct Timeline {
    /// For each stream that was written, its writes in order. The last is its end.
    pub(crate) history: Vec<(usize, Vec<Growth>)>,
    /// The size of all streams that were written.
    pub bytes: u64,
    /// The most that the feed fell behind its schedule, not counting streams that were told to
    /// stall. Up to about 20 ms comes from writing in rounds. Much more means that the machine was
    /// too slow.
    pub lag_max: Duration,
}

impl Timeline {
    /// When `stream` first held a whole line at or past `position`, or else when it ended.
    /// There is no answer for a stream that the feed did not write.
    pub fn stream_reached(&self, stream: usize, position: u64) -> Option<Instant> {
        let (_, history) = self.history.iter().find(|(written, _)| *written == stream)?;
        Some(reached(history, position))
    }

    /// When every stream had first reached `position` or ended. A trace's wait begins at that time
    /// for its highest position.
    pub fn all_reached(&self, position: u64) -> Instant {
        let times = self.history.iter().map(|(_, history)| reached(history, position));
        times.max().expect("a feed has at least one stream")
    }

    /// A line for each write: the stream, its length after it, and the Unix time in microseconds.
    pub(crate) fn to_text(&self) -> String {
        let (now, unix_now) = (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH));
        let unix_us =
            |at| unix_now.clone().unwrap_or_default().saturating_sub(now - at).as_micros();
        let writes = self.history.iter().flat_map(|(stream, history)| {
            history
                .iter()
                .map(move |growth| format!("{stream} {} {}\n", growth.records, unix_us(growth.at)))
        });
        writes.collect()
    }
}

fn reached(history: &[Growth], position: u64) -> Instant {
    let first_past = history.partition_point(|growth| growth.records <= position);
    history[first_past.min(history.len() - 1)].at
}
