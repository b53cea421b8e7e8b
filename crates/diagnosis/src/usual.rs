//! Remembers how often a group fails outside its incidents.
//!
//! The counts alone give too low a rate once a fault has left a hole in them. So this rate is taken only from the stretches that
//! were [heard](crate::Hearing). Each of their seconds counts once, however often or seldom anyone looks.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Course, History};

/// The rate is known once it rests on so many seconds. It is an average over at most so many, and is forgotten after as many
/// without a look at its group.
const SECONDS_MIN: i64 = 45;
const SECONDS_MAX: i64 = 3_600;
/// The counts of the latest seconds are still filling, or may be the start of an incident that does not show yet.
const LATEST_SECONDS: i64 = 15;

/// A moving average over so many `seconds` up to the output time `at`. It is stored, so new fields need defaults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Usual {
    rate: f64,
    seconds: i64,
    at: i64,
}

impl Usual {
    /// Traces a second, if that is known.
    pub fn rate(&self) -> Option<f64> {
        (self.seconds >= SECONDS_MIN).then_some(self.rate)
    }

    /// Whether it is still of use at this output time.
    pub fn is_recent_at(&self, time: i64) -> bool {
        (time - self.at).abs() <= SECONDS_MAX
    }

    /// With the stretches that were heard since, of a group that has this `history` and these `courses`.
    #[must_use]
    pub fn updated(mut self, history: &History, courses: &[Course]) -> Self {
        let until = history.hearing.until - LATEST_SECONDS;
        let from = std::mem::replace(&mut self.at, until).max(until - SECONDS_MAX);
        for heard in history.hearing.stretches_from(from) {
            let [start, end] = [heard.start, heard.end.min(until)].map(|it| history.second_at(it));
            let (traces, seconds) = calm_in(start.max(history.watched_from)..end, history, courses);
            if seconds > 0 {
                self.seconds = SECONDS_MAX.min(self.seconds + seconds).max(seconds);
                self.rate += (traces - self.rate * seconds as f64) / self.seconds as f64;
            }
        }
        self
    }
}

fn overlap(a: &Range<i64>, b: &Range<i64>) -> i64 {
    (a.end.min(b.end) - a.start.max(b.start)).max(0)
}

/// The traces and the seconds `within` some time that belong to none of the `courses`.
fn calm_in(within: Range<i64>, history: &History, courses: &[Course]) -> (f64, i64) {
    let in_incidents = |seconds: &Range<i64>| -> i64 {
        courses.iter().map(|it| overlap(&it.incident().seconds(), seconds)).sum()
    };
    let later = &history.bins[history.bins.partition_point(|it| it.end() <= within.start)..];
    let bins = later.iter().take_while(|it| it.start < within.end);
    let traces = bins.filter(|it| in_incidents(&(it.start..it.end())) == 0).map(|it| {
        it.traces as f64 * overlap(&(it.start..it.end()), &within) as f64 / it.seconds as f64
    });
    (traces.sum(), within.end - within.start - in_incidents(&within))
}
