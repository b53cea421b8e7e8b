//! Times that cannot be true.
//!
//! Some SDKs leave a span's start at zero, or write it in milliseconds, which puts it in 1970. Taken at its word, one such
//! span makes its trace last for decades. So a time counts only if it lies within a year of the trace's other times.

use std::ops::RangeInclusive;

use etg_conventions::is_possible_time;

const YEAR_NANOS: u64 = 365 * 86_400 * 1_000_000_000;

/// When a span says that it ran, in nanoseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Timing {
    pub start_nanos: u64,
    pub duration_nanos: u64,
}

impl Timing {
    fn ends(self) -> [u64; 2] {
        [self.start_nanos, self.start_nanos.saturating_add(self.duration_nanos)]
    }
}

/// The times at which one trace's spans can have run.
#[derive(Clone, Debug)]
pub struct PossibleTimes {
    range: RangeInclusive<u64>,
    /// The earliest start or end in that range.
    pub first_nanos: u64,
}

impl PossibleTimes {
    /// For these `spans`, each with whether it is an error. It is `None` if all their times are possible.
    ///
    /// The majority of the times decides, and the error spans' times break a tie.
    pub fn of(spans: impl Iterator<Item = (Timing, bool)> + Clone) -> Option<Self> {
        let times = spans.flat_map(|(timing, is_error)| timing.ends().map(|it| (it, is_error)));
        let plain = times.clone().map(|(time, _)| time);
        if plain.clone().max()? - plain.clone().min()? <= YEAR_NANOS {
            return None;
        }
        let has_believable = plain.clone().any(is_possible_time);
        let mut votes =
            Vec::from_iter(times.filter(|it| !has_believable || is_possible_time(it.0)));
        votes.sort_unstable();
        let middle = [votes[(votes.len() - 1) / 2], votes[votes.len() / 2]];
        let is_of_error =
            |time: u64| votes.iter().any(|it| it.1 && it.0.abs_diff(time) <= YEAR_NANOS);
        let typical = if is_of_error(middle[0].0) { middle[0].0 } else { middle[1].0 };
        let range = typical.saturating_sub(YEAR_NANOS)..=typical.saturating_add(YEAR_NANOS);
        let first_nanos = plain.filter(|time| range.contains(time)).min()?;
        Some(Self { range, first_nanos })
    }

    /// What is left of `timing` without its impossible times. If neither is possible, the span is put at `caller_nanos`.
    pub fn mend(&self, timing: Timing, caller_nanos: u64) -> Timing {
        let [start, end] = timing.ends();
        let moment = |start_nanos| Timing { start_nanos, duration_nanos: 0 };
        match (self.range.contains(&start), self.range.contains(&end)) {
            (true, true) => timing,
            (true, false) => moment(start),
            (false, true) => moment(end),
            (false, false) => moment(caller_nanos),
        }
    }
}

#[cfg(test)]
mod tests {
    use etg_span::{Format, Rules};

    use crate::Decoder;

    const NOW_MICROS: u64 = 1_780_000_000_000_000;

    /// The start, the duration and the time of failure of a failing span of 90 µs and one other span.
    fn times_with(start: u64, duration: u64, tags: &str) -> (u64, u64, u64) {
        let lines = [
            format!("a|{start}|2|1|{duration}|app|odd|h|{tags}"),
            format!("a|{NOW_MICROS}|1|0|90|web|GET /|h|error=1"),
        ];
        let decoder = Decoder::new(Format::Lines, Rules::new(&[]));
        let trace = decoder.trace(lines.iter().map(String::as_bytes)).unwrap();
        assert!(trace.spans()[0].has_impossible_time && !trace.spans()[1].has_impossible_time);
        (trace.start_nanos() / 1000, trace.duration_nanos() / 1000, trace.failed_nanos() / 1000)
    }

    #[test]
    fn an_impossible_time_is_no_part_of_the_trace() {
        let right = (NOW_MICROS, 90, NOW_MICROS + 90);
        for (start, duration) in [
            (0, NOW_MICROS + 5),
            (0, 0),
            (NOW_MICROS / 1000, 5),
            (NOW_MICROS * 1000, 5),
            (NOW_MICROS + 5, NOW_MICROS),
            (NOW_MICROS * 2 / 3, 5),
            (NOW_MICROS * 4 / 3, 5),
        ] {
            assert_eq!(times_with(start, duration, ""), right, "{start} {duration}");
        }
        assert_eq!(times_with(0, 5, "error=1"), (NOW_MICROS, 90, NOW_MICROS));
    }
}
