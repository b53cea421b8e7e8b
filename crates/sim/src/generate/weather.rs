//! What the number of a seed says about its scenario.

/// How many seeds there are of each kind.
const SEEDS_PER_KIND: u64 = 1_000_000_000;

/// The feature that a range of seeds is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Files of lines, with a reach in lines and no lookback.
    Lines,
    /// A reach in time, a lookback, or both.
    Time,
    /// Either of those, in a store with very short retention.
    Retention,
    /// Either of those, in a Kafka topic with transactions, deletion and failing brokers.
    Kafka,
    /// OTLP records, in files or in a topic.
    Otlp,
    /// OTLP traces with real structure, in files or in a topic, and a store that holds them until they
    /// are over. Some stores have very short retention.
    Hold,
    /// Senders, receivers and a log of requests, with a short hold and a short lookback.
    Receivers,
    /// The same with the default settings, requests of hundreds of spans, and traffic that goes on for
    /// longer than the lookback.
    Defaults,
    /// As [`Self::Hold`], but the hosts have clocks, some spans come long after the lookback, saved tables are
    /// damaged, and the number of assemblers changes. One seed in five has lines and a reach in time instead.
    Tables,
    /// As [`Self::Receivers`], with such clocks and such faults.
    ReceiversAndTables,
}

impl Kind {
    /// All kinds, in the order of their seeds.
    pub const ALL: [Self; 10] = [
        Self::Lines,
        Self::Time,
        Self::Retention,
        Self::Kafka,
        Self::Otlp,
        Self::Hold,
        Self::Receivers,
        Self::Defaults,
        Self::Tables,
        Self::ReceiversAndTables,
    ];

    /// The kind that a seed stands for.
    pub fn of(seed: u64) -> Self {
        Self::ALL[(seed / SEEDS_PER_KIND) as usize % Self::ALL.len()]
    }

    /// The kind whose worlds and faults it builds on.
    pub(super) fn base(self) -> Self {
        match self {
            Self::Tables => Self::Hold,
            Self::ReceiversAndTables => Self::Receivers,
            _ => self,
        }
    }

    /// The first seed of this kind.
    pub fn first_seed(self) -> u64 {
        self as u64 * SEEDS_PER_KIND
    }

    /// The first `count` seeds of this kind, or a tenth as many if each is a long run.
    pub fn sample(self, count: usize) -> impl Iterator<Item = u64> {
        (self.first_seed()..).take(if self == Self::Defaults { count / 10 } else { count })
    }
}

/// What goes wrong in a scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// Steady streams, nodes that can keep up with them, and no fault.
    Calm,
    /// The same, with a spare node of each role and one fault of one node.
    OneFault,
    /// Healthy nodes, and one stream that falls silent for a while.
    Stall,
    /// Healthy nodes, and brokers that fail.
    BrokersFail,
    /// Kafka deletes records that are still needed, and an operator accepts the gap.
    Gap,
    /// The topic starts with far more than the collectors can keep in memory.
    Backlog,
    /// One of several receivers is lost, paused or cut off.
    ReceiverLost,
    /// Receivers drain and start again one by one, while another is ready.
    ReceiversDrain,
    /// One receiver fails every few seconds, for minutes.
    ReceiverFlaps,
    /// No request can enter the log for a while: all receivers, the bucket, the disk or everything fails.
    Outage,
    /// The log is so small that it fills again and again, and its bucket is erratic all along.
    FullLog,
    /// Erratic streams, absurdly small limits, and any faults.
    Storm,
}

impl Weather {
    /// The weather that a seed stands for.
    pub fn of(seed: u64) -> Self {
        match (Kind::of(seed).base(), seed % 10, seed % 100) {
            (_, 0, _) => Self::Calm,
            (_, 1 | 2, _) => Self::OneFault,
            (Kind::Receivers | Kind::Defaults, 3 | 4, _) => Self::ReceiverLost,
            (Kind::Receivers | Kind::Defaults, 5, ..50) => Self::ReceiversDrain,
            (Kind::Receivers | Kind::Defaults, 5, _) => Self::ReceiverFlaps,
            (Kind::Receivers | Kind::Defaults, 6, _) | (Kind::Defaults, 7, _) => Self::Outage,
            (Kind::Receivers, 7, _) => Self::FullLog,
            (Kind::Lines, 3, ..50) => Self::Stall,
            (Kind::Kafka, 3, _) | (Kind::Hold, 3, ..50) => Self::BrokersFail,
            (Kind::Kafka | Kind::Hold, 4, _) => Self::Gap,
            (Kind::Kafka, _, 5) => Self::Backlog,
            _ => Self::Storm,
        }
    }
}
