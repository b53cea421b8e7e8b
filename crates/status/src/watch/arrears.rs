//! Since when one stream's errors have been waiting, read or not.
//!
//! No span says when it entered its stream. But whenever a stream is seen to end somewhere, all that
//! lies beyond enters later. Times here are such bounds, in seconds on the watch's clock.

use std::collections::VecDeque;

use etg_core::{Cursor, Position, Positions};

/// At this length a list is thinned, which makes ages coarser but never lower.
const ENTRIES_MAX: usize = 512;
const NEVER_SEEN: f64 = f64::NEG_INFINITY;

pub struct Arrears {
    /// How far the books go.
    seen: Cursor,
    /// What lies beyond `seen` entered after this.
    unread_since: f64,
    /// Where the stream was seen to end beyond `seen`, and when. Oldest first.
    ends: VecDeque<(u64, f64)>,
    /// Stretches with an error span that are not wholly output, and after when each entered.
    waiting: VecDeque<(Positions, f64)>,
}

impl Arrears {
    /// For a stream that is output at least up to `settled`.
    pub fn new(settled: Cursor) -> Self {
        let (ends, waiting) = Default::default();
        Self { seen: settled, unread_since: NEVER_SEEN, ends, waiting }
    }

    /// Asked at `time`, a collector found that the stream reaches to `extent`.
    pub fn note_end(&mut self, extent: u64, time: f64) {
        self.ends.pop_back_if(|last| last.0 == extent);
        if self.ends.len() >= ENTRIES_MAX {
            self.ends = self.ends.iter().copied().step_by(2).collect();
        }
        self.ends.push_back((extent, time));
    }

    /// The stream was read to `scanned`, which is at `extent`, and last to its end at `caught_up_at`.
    pub fn note_read(&mut self, scanned: Cursor, extent: u64, caught_up_at: Option<f64>) {
        if scanned.errors > self.seen.errors {
            self.thin_waiting();
            self.waiting.push_back((self.seen.position..scanned.position, self.unread_since));
        }
        self.seen = scanned;
        let at_end = if scanned.has_ended() { Some(f64::INFINITY) } else { caught_up_at };
        self.unread_since = self.unread_since.max(at_end.unwrap_or(NEVER_SEEN));
        while let Some((_, time)) =
            self.ends.pop_front_if(|&mut (end, time)| end <= extent || time <= self.unread_since)
        {
            self.unread_since = self.unread_since.max(time);
        }
    }

    fn thin_waiting(&mut self) {
        if self.waiting.len() >= ENTRIES_MAX {
            let pairs = self.waiting.make_contiguous().chunks(2);
            let merged = pairs.map(|pair| (pair[0].0.start..pair[pair.len() - 1].0.end, pair[0].1));
            self.waiting = merged.collect();
        }
    }

    /// No error span before `position` is waiting.
    pub fn note_output(&mut self, position: Position) {
        while self.waiting.pop_front_if(|(stretch, _)| stretch.end <= position).is_some() {}
    }

    /// The end of a stretch that is output in part, so that its errors may all be gone already.
    pub fn in_doubt(&self, output: Position) -> Option<Position> {
        self.waiting.front().filter(|(stretch, _)| stretch.start < output).map(|(s, _)| s.end)
    }

    pub fn unread_since(&self) -> f64 {
        self.unread_since
    }

    /// The furthest that the stream was seen to reach, if that is beyond what was read.
    pub fn end(&self) -> Option<u64> {
        self.ends.back().map(|&(extent, _)| extent)
    }

    /// Every error that entered the stream before this is output.
    pub fn output_until(&self) -> f64 {
        self.waiting.front().map_or(self.unread_since, |&(_, since)| since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(position: u64, errors: u64) -> Cursor {
        Cursor { position: Position(position), errors, ..Cursor::default() }
    }

    #[test]
    fn an_error_waits_from_the_last_look_before_it_until_it_is_output() {
        let mut arrears = Arrears::new(at(0, 0));
        arrears.note_read(at(10, 0), 10, Some(1.0));
        arrears.note_read(at(20, 1), 20, Some(2.0));
        arrears.note_read(at(30, 1), 30, Some(3.0));
        arrears.note_output(Position(15));
        assert_eq!(arrears.output_until(), 1.0);
        assert_eq!(arrears.in_doubt(Position(15)), Some(Position(20)));
        arrears.note_output(Position(20));
        assert_eq!(arrears.output_until(), 3.0);
    }

    #[test]
    fn a_reader_that_is_always_ten_seconds_behind_is_so_for_ever() {
        let mut arrears = Arrears::new(at(0, 0));
        for second in 0..5000_u64 {
            arrears.note_end(second * 100, second as f64);
            let read = second.saturating_sub(10) * 100;
            arrears.note_read(at(read, read), read, None);
            arrears.note_output(Position(read));
            assert_eq!(arrears.output_until(), second.saturating_sub(10) as f64);
        }
    }

    #[test]
    fn a_long_outage_keeps_the_books_short_and_the_age_high_enough() {
        let mut arrears = Arrears::new(at(0, 0));
        for second in 0..100_000 {
            arrears.note_read(at(second + 1, second), second + 1, Some(second as f64));
            arrears.note_end(u64::MAX / 2 + second, second as f64 + 0.5);
        }
        assert!(arrears.waiting.len().max(arrears.ends.len()) <= ENTRIES_MAX);
        arrears.note_output(Position(99_990));
        assert!((90_000.0..99_990.0).contains(&arrears.output_until()));
    }
}
