//! When the rule of [`etg_hold`] releases a trace, and the parameters that the model varies.

use std::time::Duration;

use etg_hold::{ABANDONED_CALL_DURATION_MIN, OpenEnd};

/// The rule's parameters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// How long no span of a trace must arrive before the trace is released.
    pub reach: Duration,
    /// The longest that a trace is held, from the arrival of its first error.
    pub hold: Duration,
    /// See [`ABANDONED_CALL_DURATION_MIN`].
    pub abandoned_call_duration_min: Duration,
    /// Peers and queues that are never awaited.
    pub silent_peers: Vec<String>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            reach: Duration::from_secs(6),
            hold: Duration::from_secs(60),
            abandoned_call_duration_min: ABANDONED_CALL_DURATION_MIN,
            silent_peers: Vec::new(),
        }
    }
}

/// When a trace's spans entered the streams, as the time since any fixed moment. Where that is known
/// only roughly, it must be rounded up: to the first cut that includes the span.
#[derive(Clone, Copy, Debug)]
pub struct Arrivals {
    /// The arrival of the first error span.
    pub first_error: Duration,
    /// The latest arrival of any span. A copy of a span that had arrived before does not count.
    pub last_span: Duration,
}

/// When a trace is to be released unless more of its spans arrive first, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// By then the trace is complete as far as can be known.
    Complete(Duration),
    /// By then the hold has run out, and the trace is possibly incomplete.
    HoldExpired(Duration),
}

impl Release {
    /// The time of the release, on the clock of the [`Arrivals`].
    pub fn time(self) -> Duration {
        let (Self::Complete(time) | Self::HoldExpired(time)) = self;
        time
    }
}

/// Schedules the release of a trace. The answer can change only when a span of the trace arrives,
/// or a link to one, so a held trace needs no attention in between.
pub fn release(arrivals: Arrivals, open_ends: &[OpenEnd], settings: &Settings) -> Release {
    let quiet = arrivals.last_span + settings.reach;
    let limit = arrivals.first_error + settings.hold.max(settings.reach);
    if open_ends.is_empty() && quiet <= limit {
        Release::Complete(quiet)
    } else {
        Release::HoldExpired(limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trace_is_released_the_reach_after_its_last_span_and_within_the_hold() {
        let awaited = [OpenEnd::Parent { parent: etg_hold::SpanId([1; 8]) }];
        let seconds = Duration::from_secs;
        let after = |last_span, open_ends: &[OpenEnd], hold| {
            let arrivals = Arrivals { first_error: seconds(100), last_span: seconds(last_span) };
            let settings =
                Settings { reach: seconds(6), hold: seconds(hold), ..Settings::default() };
            release(arrivals, open_ends, &settings)
        };
        assert_eq!(after(100, &[], 60), Release::Complete(seconds(106)));
        assert_eq!(after(154, &[], 60), Release::Complete(seconds(160)));
        assert_eq!(after(155, &[], 60), Release::HoldExpired(seconds(160)));
        assert_eq!(after(100, &awaited, 60), Release::HoldExpired(seconds(160)));
        // Without a hold, the reach after the first error is all that counts.
        assert_eq!(after(100, &[], 0), Release::Complete(seconds(106)));
        assert_eq!(after(103, &awaited, 0), Release::HoldExpired(seconds(106)));
    }
}
