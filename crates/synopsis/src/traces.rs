//! What a synopsis says of each trace in its record.

use etg_core::Triggered;
use etg_policy::{Evidence, Policies, Scanner};
use etg_span::{Secret, TraceId, TraceKey};

/// A guess at the size of a trace, for estimating what is [`Triggered`].
const USUAL_TRACE_SPANS: u64 = 16;

/// From the earliest start of some spans to their latest end, rounded outwards to milliseconds.
///
/// It only decides which traces are assembled. The verdict on a trace goes by its exact times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeRange {
    /// The earliest start.
    pub start_millis: u64,
    /// The latest end, which is not before that.
    pub end_millis: u64,
}

impl TimeRange {
    /// These hold the times up to the year 2109.
    const START_BITS: u32 = 42;
    /// These hold 35 minutes.
    const LENGTH_BITS: u32 = 21;

    /// That of one span, unless it has no times. As in a verdict, a span without a start counts by its end.
    fn of(span: &Evidence) -> Option<Self> {
        let start_nanos =
            if span.start_nanos == u64::MAX { span.end_nanos } else { span.start_nanos };
        let end_millis = span.end_nanos.max(start_nanos).div_ceil(1_000_000);
        (start_nanos > 0).then_some(Self { start_millis: start_nanos / 1_000_000, end_millis })
    }

    /// Its length.
    #[inline]
    pub fn millis(self) -> u64 {
        self.end_millis - self.start_millis
    }

    /// The range that covers both.
    #[inline]
    pub fn and(self, other: Self) -> Self {
        Self {
            start_millis: self.start_millis.min(other.start_millis),
            end_millis: self.end_millis.max(other.end_millis),
        }
    }

    /// It as a number of 63 bits, which is not 0. A start or a length that does not fit becomes the largest that does.
    #[inline]
    pub fn pack(self) -> u64 {
        let fit = |number: u64, bits: u32| number.min((1 << bits) - 1);
        fit(self.start_millis, Self::START_BITS) << Self::LENGTH_BITS
            | fit(self.millis(), Self::LENGTH_BITS)
    }

    /// The inverse of [`Self::pack`].
    #[inline]
    pub fn unpack(packed: u64) -> Self {
        let start_millis = packed >> Self::LENGTH_BITS;
        Self { start_millis, end_millis: start_millis + packed % (1 << Self::LENGTH_BITS) }
    }
}

/// What the spans of one trace in one record show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TraceSynopsis {
    /// The trace.
    pub id: TraceId,
    /// Its key.
    pub key: TraceKey,
    /// Whether they trigger a policy.
    pub is_triggered: bool,
    /// Their times, if they have any.
    pub times: Option<TimeRange>,
}

/// The trace ID, and then a number with [`TraceSynopsis::is_triggered`] in its lowest bit and the packed times above that.
type Encoded = [u8; 24];

#[inline]
fn encode(id: [u8; 16], is_triggered: bool, times: Option<TimeRange>) -> Encoded {
    let (mut encoded, number) =
        ([0; 24], times.map_or(0, TimeRange::pack) << 1 | u64::from(is_triggered));
    encoded[..16].copy_from_slice(&id);
    encoded[16..].copy_from_slice(&number.to_le_bytes());
    encoded
}

#[inline]
fn decode(encoded: Encoded) -> ([u8; 16], bool, Option<TimeRange>) {
    let number = u64::from_le_bytes(encoded.as_chunks().0[2]);
    (
        encoded.as_chunks().0[0],
        number & 1 == 1,
        (number > 1).then(|| TimeRange::unpack(number >> 1)),
    )
}

impl TraceSynopsis {
    #[inline]
    pub(crate) fn decode(encoded: Encoded, secret: Secret) -> Option<Self> {
        let (id, is_triggered, times) = decode(encoded);
        TraceId::of_otlp(id).map(|id| Self { id, key: id.key(secret), is_triggered, times })
    }
}

/// The encoded traces of a `request` in protobuf, for [`Synopsis::traces`](crate::Synopsis::traces), and what they trigger.
pub(crate) fn of_request(
    request: &[u8],
    policies: &Policies,
    secret: Secret,
) -> (Vec<Encoded>, Triggered) {
    let (mut traces, needs_times) = (Vec::<Encoded>::new(), policies.slow_from_millis().is_some());
    // Adds `more` to `trace`, if they are of one trace.
    let merge = |more: &mut Encoded, trace: &mut Encoded| {
        let is_same = more[..16] == trace[..16];
        if is_same {
            let ((id, a, first), (_, b, second)) = (decode(*trace), decode(*more));
            *trace = encode(id, a || b, first.into_iter().chain(second).reduce(TimeRange::and));
        }
        is_same
    };
    let mut estimate = Estimate::default();
    Scanner::new(policies).request(request, |id, span, _| {
        let is_triggered = policies.is_triggered(id, &span);
        estimate.add(&span, is_triggered.then(|| policies.is_triggered(id, &Evidence::default())));
        if is_triggered || needs_times {
            let mut new = encode(id, is_triggered, TimeRange::of(&span));
            if !traces.last_mut().is_some_and(|last| merge(&mut new, last)) {
                traces.push(new);
            }
        }
    });
    // The low half of a key chooses its shard.
    traces.sort_by_cached_key(|&it| {
        TraceSynopsis::decode(it, secret).map_or(0, |it| it.key.0 as u32)
    });
    traces.dedup_by(merge);
    (traces, estimate.finish())
}

/// Estimates what one record adds to the traces that are assembled.
///
/// A trace that its ID triggers, as in a percentage, does so in every record that has a span of it. It is therefore counted by its
/// root. Any other trigger is taken for the only one of a usual trace.
#[derive(Default)]
struct Estimate {
    /// These count traces by their roots.
    all: Triggered,
    by_id: Triggered,
    other_triggers: u64,
}

impl Estimate {
    /// Takes in a `span`. If that is a trigger, `is_by_id` says whether every span of its trace is one.
    #[inline]
    fn add(&mut self, span: &Evidence, is_by_id: Option<bool>) {
        let own = Triggered { traces: span.has_root.into(), spans: 1 };
        self.all += own;
        match is_by_id {
            Some(true) => self.by_id += own,
            Some(false) => self.other_triggers += 1,
            None => {}
        }
    }

    fn finish(self) -> Triggered {
        let Self { all, by_id, other_triggers } = self;
        let traces_max = all.traces.max(all.spans.div_ceil(USUAL_TRACE_SPANS));
        Triggered {
            traces: traces_max.min(by_id.traces + other_triggers),
            spans: all.spans.min(by_id.spans + other_triggers * USUAL_TRACE_SPANS),
        }
    }
}
