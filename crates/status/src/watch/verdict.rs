//! The one sentence: what a planner's output is waiting for.

use etg_core::{Format, WindowId};
use etg_store::Manifest;

use crate::saved::{slowest, unread_unit};
use crate::words::{amount, count, seconds, several};
use crate::{Condition, StreamState, StreamStatus, Verdict};

/// Beyond the reach in time, a wait up to this long is the ordinary cost of windows.
const ORDINARY_WAIT_SECONDS: f64 = 5.0;
/// An ordinary window is written in a fraction of this.
const SLOW_WINDOW_SECONDS: f64 = 3.0;
/// How [`etg_store::StoreError`] begins, also when another assembler passes it on.
const STORE_FAILURE: &str = "the store is unavailable";

/// What the planner has seen.
pub struct Situation<'a> {
    pub manifest: &'a Manifest,
    pub streams: &'a [StreamStatus],
    pub oldest_error_seconds: f64,
    /// Why a step is being tried again.
    pub failure: Option<&'a str>,
    /// It has been waiting for a scan or for the store for too long.
    pub is_stuck: bool,
    /// The oldest window that lacks parts, and for how many seconds it has.
    pub oldest_window: Option<(WindowId, f64)>,
}

impl Situation<'_> {
    /// Faults come before delays, as a fault soon causes every kind of delay.
    pub fn verdict(&self) -> Verdict {
        let flowing = || Condition::Flowing.saying("Nothing is holding output up.");
        self.fault().or_else(|| self.delay()).unwrap_or_else(flowing)
    }

    fn fault(&self) -> Option<Verdict> {
        use Condition::*;
        if let Some(reason) = self.failure {
            let condition = match reason {
                _ if reason.contains(STORE_FAILURE) => StoreUnavailable,
                _ if reason.contains("no collector") => NoCollector,
                _ => Assembling,
            };
            return Some(condition.saying(format!("Traces are waiting because {reason}.")));
        }
        if let Some(streams) = self.named(StreamState::Unreadable) {
            return Some(NoCollector.saying(format!("No collector answers for {streams}.")));
        }
        if self.is_stuck {
            return Some(
                StoreUnavailable.saying("The planner is waiting for the store to answer."),
            );
        }
        let streams = self.named(StreamState::HeldBack)?;
        let sentence = format!("A producer's open transaction holds back {streams}.");
        Some(OpenTransaction.saying(sentence))
    }

    fn delay(&self) -> Option<Verdict> {
        if let Some((window, age)) = self.oldest_window.filter(|w| w.1 >= SLOW_WINDOW_SECONDS) {
            return Some(Condition::Assembling.saying(format!(
                "Window {window} has lacked its parts for {}: nodes or the store are slow.",
                seconds(age)
            )));
        }
        let bounds = self.manifest.bounds;
        let reach_seconds = bounds.reach.millis.unwrap_or(0) as f64 / 1e3;
        let is_late = self.oldest_error_seconds > reach_seconds + ORDINARY_WAIT_SECONDS;
        // While the slowest stream has nothing to read, the others are left unread on purpose.
        let awaited = slowest(self.streams).filter(|stream| stream.state != StreamState::Behind);
        if let Some((stream, reach)) = awaited.zip(bounds.lines_alone()) {
            return is_late.then(|| self.awaiting(stream, reach));
        }
        let behind = self.named(StreamState::Behind)?;
        let unread = self.streams.iter().filter_map(|s| s.unread).fold(0, u64::saturating_add);
        let unread = amount(unread, unread_unit(self.manifest));
        Some(Condition::Backlog.saying(format!("Catching up on {behind}, with {unread} unread.")))
    }

    fn awaiting(&self, stream: &StreamStatus, reach: u64) -> Verdict {
        let unit = if self.manifest.input == Format::Lines { "line" } else { "record" };
        let (name, position, reach) = (&stream.name, count(stream.position), several(reach, unit));
        let until = format!("traces wait until it is {reach} past them");
        if stream.state != StreamState::Silent {
            let sentence =
                format!("Stream {name} is the slowest, at position {position}; {until}.");
            return Condition::LaggingStream.saying(sentence);
        }
        let silence = seconds(stream.silent_seconds);
        let is_quiet = |other: &StreamStatus| other.state == StreamState::Silent;
        let which = if self.streams.len() > 1 && self.streams.iter().all(is_quiet) {
            format!("All streams are silent, and the shortest, {name}, has been")
        } else {
            format!("Stream {name} has been silent")
        };
        Condition::SilentStream
            .saying(format!("{which} for {silence} at position {position}; {until}, or ends."))
    }

    /// The streams in `state`, as in `stream a.log and 3 more`.
    fn named(&self, state: StreamState) -> Option<String> {
        let mut streams = self.streams.iter().filter(|stream| stream.state == state);
        let first = &streams.next()?.name;
        Some(match streams.count() {
            0 => format!("stream {first}"),
            others if others + 1 == self.streams.len() => format!("all {} streams", others + 1),
            others => format!("stream {first} and {others} more"),
        })
    }
}

#[cfg(test)]
mod tests {
    use etg_core::{Bounds, Distance};
    use etg_store::StoreError;

    use super::*;

    #[test]
    fn blames_the_cause_and_not_its_effects() {
        use {Condition::*, StreamState::*};
        let judge = |reach, states: [StreamState; 2], oldest_error_seconds, failure| {
            let manifest = Manifest::new(0, vec![], Bounds { reach, lookback: None }, vec![]);
            let stream =
                |n| StreamStatus { state: states[n], position: n as u64, ..<_>::default() };
            let (manifest, streams) = (&manifest, &[stream(0), stream(1)]);
            let (is_stuck, oldest_window) = (false, None);
            let situation = Situation {
                manifest,
                streams,
                oldest_error_seconds,
                failure,
                is_stuck,
                oldest_window,
            };
            situation.verdict().condition
        };
        let (lines, time) = (Distance::lines(10), Distance::millis(30_000));
        let full = StoreError::Unavailable("no space".into()).to_string();
        assert_eq!(judge(lines, [Silent, Behind], 60.0, None), SilentStream);
        assert_eq!(judge(lines, [Live, Behind], 60.0, None), LaggingStream);
        assert_eq!(judge(lines, [Behind, Silent], 60.0, None), Backlog);
        assert_eq!(judge(lines, [Silent, Silent], 0.2, None), Flowing);
        assert_eq!(judge(lines, [Behind, Unreadable], 60.0, None), NoCollector);
        assert_eq!(judge(lines, [Behind, Behind], 60.0, Some(&full)), StoreUnavailable);
        assert_eq!(judge(time, [Silent, Live], 32.0, None), Flowing);
        assert_eq!(judge(time, [Behind, HeldBack], 60.0, None), OpenTransaction);
    }
}
