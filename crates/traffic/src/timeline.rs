//! The record of a live feed, from which a trace's wait can be worked out.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// A write that left a stream with so many whole lines or records.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    pub lines: u64,
    pub at: Instant,
}

/// When each stream reached each position.
#[derive(Debug)]
pub struct Timeline {
    /// For each stream that was written, its writes in order. The last is its end.
    pub(crate) marks: Vec<(usize, Vec<Mark>)>,
    /// The size of all streams that were written.
    pub bytes: u64,
    /// The most that the feed fell behind its schedule, stalled streams aside. Up to about 20 ms
    /// is its own rhythm; much more means that the machine could not keep the rate.
    pub lag_max: Duration,
}

impl Timeline {
    /// When `stream` first held a whole line at or past `position`, or else when it ended.
    /// There is no answer for a stream that the feed did not write.
    pub fn stream_reached(&self, stream: usize, position: u64) -> Option<Instant> {
        let (_, marks) = self.marks.iter().find(|(written, _)| *written == stream)?;
        Some(reached(marks, position))
    }

    /// When that first held for every stream. A trace's wait begins then.
    pub fn all_reached(&self, position: u64) -> Instant {
        let times = self.marks.iter().map(|(_, marks)| reached(marks, position));
        times.max().expect("a feed has at least one stream")
    }

    /// A line for each write: the stream, its length after it, and the Unix time in microseconds.
    pub(crate) fn to_text(&self) -> String {
        let (now, unix_now) = (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH));
        let unix_us =
            |at| unix_now.clone().unwrap_or_default().saturating_sub(now - at).as_micros();
        let writes = self.marks.iter().flat_map(|(stream, marks)| {
            marks.iter().map(move |mark| format!("{stream} {} {}\n", mark.lines, unix_us(mark.at)))
        });
        writes.collect()
    }
}

fn reached(marks: &[Mark], position: u64) -> Instant {
    let first_past = marks.partition_point(|mark| mark.lines <= position);
    marks[first_past.min(marks.len() - 1)].at
}
