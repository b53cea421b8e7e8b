//! Simulated time, and how the reach is divided among the things that take time.
//!
//! All times are nanoseconds since the first request. They follow from the settings alone: a live
//! feed only decides when the bytes are written, never what they are.

use std::ops::RangeInclusive;

use crate::settings::Settings;

const SECOND_NS: u64 = 1_000_000_000;
/// The default of `OTEL_BSP_SCHEDULE_DELAY`.
const SDK_SCHEDULE_DELAY_NS: u64 = 5 * SECOND_NS;

/// The durations of one run.
///
/// Where the reach is long enough they are those of real systems. Where it is not, they shrink with
/// it, so that the same things happen at any scale. With a reach of 10 s, instances export every 5
/// s and clients give up after 1 s. With a reach of 100 ms, that is every 80 ms and after 20 ms.
#[derive(Clone, Copy)]
pub struct Timing {
    rate: u64,
    streams: u64,
    /// Every span is exported within this time of its request's start, unless the request overruns.
    pub reach_ns: u64,
}

impl Timing {
    pub fn new(settings: &Settings) -> Self {
        let (rate, streams) = (settings.rate, settings.streams as u64);
        let reach_ns = match settings.reach_time {
            // The rest is left for a live feed's own delays, and for those of Kafka's producer.
            Some(time) => time.as_nanos() as u64 / 10 * 9,
            None => {
                let spans = u128::from(settings.reach * streams);
                (spans * u128::from(SECOND_NS) / u128::from(rate)) as u64
            }
        };
        Self { rate, streams, reach_ns }
    }

    /// The time by which so many spans have been started, in all streams together.
    pub fn after_spans(self, spans: u64) -> u64 {
        (u128::from(spans) * u128::from(SECOND_NS)).div_ceil(self.rate.into()) as u64
    }

    /// The time by which a stream of average load has had so many spans.
    pub fn at_progress(self, spans_per_stream: u64) -> u64 {
        self.after_spans(spans_per_stream * self.streams)
    }

    /// The spans that are started within a time, in all streams together.
    pub fn spans_in(self, time_ns: u64) -> u64 {
        (u128::from(time_ns) * u128::from(self.rate)).div_ceil(SECOND_NS.into()) as u64
    }

    /// The longest that a request without a timeout takes. Longer trees are sped up to fit.
    pub fn request_max_ns(self) -> u64 {
        self.reach_ns / 5
    }

    /// The time between an instance's scheduled exports. With the above, it adds up to at most the
    /// reach, so only a timeout can force an export ahead of schedule.
    pub fn schedule_delay_ns(self) -> u64 {
        (self.reach_ns - self.request_max_ns()).clamp(1, SDK_SCHEDULE_DELAY_NS)
    }

    /// How long a client waits before it gives up.
    pub fn timeout_ns(self) -> u64 {
        self.request_max_ns().min(SECOND_NS)
    }

    /// How long the callee of a timeout is stuck, if it is to end within the reach.
    pub fn stall_ns(self) -> RangeInclusive<u64> {
        2 * self.timeout_ns()..=(self.reach_ns - self.request_max_ns()).min(12 * SECOND_NS)
    }

    /// How long it is stuck if it is to overrun. The caller's spans may be exported as late as one
    /// reach after the start, so anything up to twice the reach could still keep the promise.
    pub fn overrun_ns(self) -> RangeInclusive<u64> {
        self.reach_ns * 5 / 2..=self.reach_ns * 4
    }
}
