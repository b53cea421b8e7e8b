//! The real time that goes with each logical time.

use serde::{Deserialize, Serialize};

use crate::{BootTime, LogicalTime};

/// Turns logical times into real milliseconds since the store began. Rates are measured in those.
///
/// The logical clock leaves out each time in which no cut was made or nothing could enter. But senders have gone on meanwhile, so
/// on that clock their backlog would look like a surge. This is the list of those *pauses*. Say the leader is away for 60 s, and its
/// first cut after that is answered at the logical time 12.4 s. A block that entered from 12.0 to 12.4 s then stands for 60.4 s.
///
/// It decides no wait, lookback or mark. [`Stops`](crate::Stops) has those pauses of which that much is certain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RealTime {
    /// The total of the pauses that are forgotten.
    earlier_millis: u64,
    /// The logical time by which each pause was over, and its milliseconds. In order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pauses: Vec<(LogicalTime, u64)>,
    /// The planner's machine showed the first of these at the second, which is a real time. The next planner goes on from there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reading: Option<(BootTime, u64)>,
}

impl RealTime {
    /// Beyond so many, the shortest pause is counted as a part of the next.
    const PAUSES_MAX: usize = 32;

    /// Whether it says nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The real time at this logical `time`.
    pub fn millis_at(&self, time: LogicalTime) -> u64 {
        let pauses = self.pauses.iter().take_while(|it| it.0 <= time).map(|it| it.1);
        pauses.fold(time.0.saturating_add(self.earlier_millis), u64::saturating_add)
    }

    /// Adds a pause of so many `millis` that was over by `time`.
    pub fn add_pause(&mut self, time: LogicalTime, millis: u64) {
        match self.pauses.binary_search_by_key(&time, |it| it.0) {
            Ok(place) => self.pauses[place].1 = self.pauses[place].1.saturating_add(millis),
            Err(place) => self.pauses.insert(place, (time, millis)),
        }
        if self.pauses.len() > Self::PAUSES_MAX {
            let shortest = (0..Self::PAUSES_MAX).min_by_key(|&it| self.pauses[it].1).unwrap_or(0);
            let (_, millis) = self.pauses.remove(shortest);
            self.add_pause(self.pauses[shortest].0, millis);
        }
    }

    /// From now on it need only be right for `time` and later.
    pub fn forget_before(&mut self, time: LogicalTime) {
        self.earlier_millis = self.millis_at(time) - time.0;
        self.pauses.retain(|it| time < it.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_time_is_lost_when_pauses_are_too_many_or_forgotten() {
        let mut real = RealTime::default();
        real.add_pause(LogicalTime(5), 60_000);
        (1..=RealTime::PAUSES_MAX as u64).for_each(|it| real.add_pause(LogicalTime(10 * it), 100));
        let read = |real: &RealTime| [4, 5, 1_000].map(|it| real.millis_at(LogicalTime(it)));
        assert_eq!((read(&real), real.pauses.len()), ([4, 60_005, 64_200], RealTime::PAUSES_MAX));
        real.forget_before(LogicalTime(5));
        assert_eq!(read(&real)[1..], [60_005, 64_200]);
    }
}
