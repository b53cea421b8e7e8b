//! The reasons for which a trace that was output is possibly incomplete.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One reason for which a trace may lack spans. Parts store their discriminants, so a new one goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// It was output while it still showed signs of being unfinished.
    HoldExpired,
    /// One of its spans began more than a lookback before its first error, or lasted longer than that.
    BeganBeforeLookback,
    /// It lies near a [`Gap`](crate::Gap).
    NearGap,
    /// A span with its trace ID could not be decoded or was too long, and was left out or cut short.
    UndecodableSpan,
    /// It was output before it was over because of its size.
    TooLargeToHold,
    /// While it was under way, a receiver or a Kafka broker failed for so long that senders may have dropped spans.
    ReceiverOutage,
    /// It had spans that were deleted before its error came, to make room or by a change of the settings.
    /// Or it could not be held for the whole hold, as that would have kept the log from being trimmed.
    LookbackShortened,
    /// One of its errors was delivered so late that spans from the same time had left the lookback.
    DeliveredLate,
    /// The reach was shortened while it was under way.
    ReachShortened,
    /// It lacks a span that seldom or never comes, and so was not awaited, though it may yet.
    NotAwaited,
}

impl Doubt {
    /// Whether it says that the trace may have lost spans to the lookback.
    pub fn blames_lookback(self) -> bool {
        matches!(self, Self::BeganBeforeLookback | Self::LookbackShortened)
    }

    /// All reasons, each at the index of its discriminant.
    pub const ALL: [Self; 10] = [
        Self::HoldExpired,
        Self::BeganBeforeLookback,
        Self::NearGap,
        Self::UndecodableSpan,
        Self::TooLargeToHold,
        Self::ReceiverOutage,
        Self::LookbackShortened,
        Self::DeliveredLate,
        Self::ReachShortened,
        Self::NotAwaited,
    ];

    /// A stable name, for metrics, headers and JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::HoldExpired => "hold_expired",
            Self::BeganBeforeLookback => "began_before_lookback",
            Self::NearGap => "near_gap",
            Self::UndecodableSpan => "undecodable_span",
            Self::TooLargeToHold => "too_large_to_hold",
            Self::ReceiverOutage => "receiver_outage",
            Self::LookbackShortened => "lookback_shortened",
            Self::DeliveredLate => "delivered_late",
            Self::ReachShortened => "reach_shortened",
            Self::NotAwaited => "not_awaited",
        }
    }
}

const _: () = assert!(Doubt::ALL.len() <= u32::BITS as usize);

/// A clause that can follow "the trace is possibly incomplete:".
impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::HoldExpired => "the hold ran out while spans of it were still expected",
            Self::BeganBeforeLookback => "it began before the lookback",
            Self::NearGap => "it lies near a gap in the streams, and may lack spans",
            Self::UndecodableSpan => "one of its spans could not be decoded or was too long, and was left out or cut short",
            Self::TooLargeToHold => "it is too large to be held until it is over",
            Self::ReceiverOutage => "a broker or a receiver was unavailable, so senders may have dropped spans",
            Self::LookbackShortened => {
                "the log was too small or the lookback was shortened, so its first spans were deleted or its hold was cut short"
            }
            Self::DeliveredLate => {
                "its error was delivered late, when spans of that time had left the lookback"
            }
            Self::ReachShortened => "the reach was shortened while it was under way",
            Self::NotAwaited => {
                "it was output without a span, which was not awaited as earlier traces have lacked it too"
            }
        })
    }
}

/// A set of [`Doubt`]. If it is empty, the trace is complete as far as can be known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubts(pub u32);

impl Doubts {
    /// This set, with `doubt` added if `applies`.
    #[must_use]
    pub fn with(self, doubt: Doubt, applies: bool) -> Self {
        Self(self.0 | u32::from(applies) << doubt as u8)
    }

    /// The same for a trace that is kept on request, where no late error is to blame for the spans that have left the lookback.
    #[must_use]
    pub fn without_an_error(self) -> Self {
        let others = self.filter(|it| it != Doubt::DeliveredLate);
        others.with(Doubt::BeganBeforeLookback, others != self)
    }

    /// Those of the reasons that pass `keep`.
    #[must_use]
    pub fn filter(self, keep: impl Fn(Doubt) -> bool) -> Self {
        self.iter().fold(Self::default(), |kept, it| kept.with(it, keep(it)))
    }

    /// The union of two sets.
    #[must_use]
    pub fn and(self, more: Self) -> Self {
        Self(self.0 | more.0)
    }

    /// Whether there is no reason for doubt.
    pub fn is_empty(&self) -> bool {
        self.0 == 0
    }

    /// The [names](Doubt::name) of the reasons, separated by commas.
    pub fn names(self) -> String {
        self.iter().map(Doubt::name).collect::<Vec<_>>().join(",")
    }

    /// What a part's digest covers of the set. The first 16 reasons take two bytes, as they have from the start.
    pub fn digest_bytes(self) -> Vec<u8> {
        self.0.to_le_bytes()[..if self.0 >> 16 == 0 { 2 } else { 4 }].into()
    }

    /// The reasons in the set.
    pub fn iter(self) -> impl Iterator<Item = Doubt> {
        Doubt::ALL.into_iter().filter(move |&doubt| self.0 & 1 << doubt as u8 != 0)
    }
}

/// The clauses of all reasons.
impl fmt::Display for Doubts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let clauses: Vec<_> = self.iter().map(|doubt| doubt.to_string()).collect();
        f.write_str(&clauses.join("; "))
    }
}

/// Encodes a count for each of [`Doubt::ALL`], so that a release which knows more or fewer reasons can read them.
pub(crate) mod counts {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Deserializer, Serializer};

    use super::Doubt;

    type Counts = [u64; Doubt::ALL.len()];

    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Json {
        ByName(BTreeMap<String, u64>),
        /// As in version 10.
        InOrder(Vec<u64>),
    }

    pub fn serialize<S: Serializer>(counts: &Counts, serializer: S) -> Result<S::Ok, S::Error> {
        let named = Doubt::ALL.map(Doubt::name).into_iter().zip(counts);
        match serializer.is_human_readable() {
            true => serializer.collect_map(named.filter(|&(_, &count)| count > 0)),
            false => serializer.collect_seq(counts),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Counts, D::Error> {
        let counts = match deserializer.is_human_readable() {
            true => Json::deserialize(deserializer)?,
            false => Json::InOrder(Vec::deserialize(deserializer)?),
        };
        let count = |doubt: Doubt| match &counts {
            Json::ByName(counts) => counts.get(doubt.name()),
            Json::InOrder(counts) => counts.get(doubt as usize),
        };
        Ok(Doubt::ALL.map(|doubt| count(doubt).copied().unwrap_or(0)))
    }
}
