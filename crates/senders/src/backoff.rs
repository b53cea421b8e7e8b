//! How long ordinary senders wait for an answer, and rest between two tries.

/// OTLP senders wait this long for an answer by default.
pub const SENDER_TIMEOUT_MILLIS: u64 = 10_000;
/// A Collector that sends over HTTP waits this long.
pub const LONG_TIMEOUT_MILLIS: u64 = 30_000;
/// Senders go on using a failed receiver until their first request to it has timed out. The last request
/// that they sent before then takes as long again.
pub const FAILOVER_MILLIS: u64 = 2 * SENDER_TIMEOUT_MILLIS;
/// A sender whose request has waited for this long may have given it up. The SDKs drop a batch after their last
/// retry, which comes 7 to 10 s after the first try, and a Collector's export times out after 5 s.
pub const LOSS_MILLIS_MIN: u64 = 5_000;
/// A Collector's first delay between retries is up to this long. Each further one is half as long again.
pub const BACKOFF_MILLIS_FIRST: u64 = 7_500;
/// It grows to this.
const BACKOFF_MILLIS_MAX: u64 = 45_000;
/// A request that fails only once is at most this late.
pub const ONE_RETRY_MILLIS: u64 = SENDER_TIMEOUT_MILLIS + BACKOFF_MILLIS_FIRST;
/// A sender's next export is due within 5 s of a fault. By this time that has failed and been retried.
pub const FIRST_RETRY_MILLIS: u64 = 5_000 + FAILOVER_MILLIS;
/// If each try hangs for 5 s, and its sender takes the shortest rests, a request fails for the third time after this long.
pub const THIRD_TIMEOUT_MILLIS: u64 = 21_250;
/// Until then it rests no longer than this.
pub const SECOND_REST_MILLIS: u64 = BACKOFF_MILLIS_FIRST / 2 * 3;
/// A gRPC channel that cannot connect tries again after 1 s. Each further delay is 1.6 times as long, up to this.
const RECONNECT_MILLIS_MAX: u64 = 144_000;
/// After a fault of this length no backoff grows any further. So it stands for a fault of unknown length.
pub const BACKOFF_SETTLED_MILLIS: u64 = 300_000;

/// Who has backed off in a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backoff {
    /// No request has failed, so only TCP has.
    Tcp,
    /// The senders have, at most as a Collector does by default.
    Sender,
    /// So have their gRPC channels. Requests fail at once until the channel connects again, so the two delays add up.
    GrpcSender,
}

impl Backoff {
    /// That of senders who cannot connect.
    pub fn of_senders(use_grpc: bool) -> Self {
        if use_grpc { Self::GrpcSender } else { Self::Sender }
    }

    /// How far a sender has backed off at its next failure at the earliest, if it has `backed_off_millis` so far. With
    /// jitter its shortest rest is a third of the longest.
    pub fn after_another_failure(backed_off_millis: u64) -> u64 {
        backed_off_millis.saturating_add(Self::Sender.catch_up_millis(backed_off_millis) / 3)
    }

    /// How far a sender has backed off at each failure of a request. None comes sooner after the first than that.
    pub(crate) fn at_each_failure() -> impl Iterator<Item = u64> {
        std::iter::successors(Some(0), |&it| Some(Self::after_another_failure(it)))
    }

    /// The longest rest of a request that has been failing for `millis`. That is if its tries fail at once, and its earlier rests were the shortest.
    pub(crate) fn longest_rest_millis(millis: u64) -> u64 {
        let failures =
            Self::at_each_failure().take_while(|&it| it <= millis.min(BACKOFF_SETTLED_MILLIS));
        Self::Sender.catch_up_millis(failures.last().unwrap_or(0))
    }

    /// By how much a request is late at most if its tries hang for `millis`. Only part of that time goes into rests.
    pub(crate) fn failover_millis(millis: u64) -> u64 {
        millis.saturating_add(Self::Sender.catch_up_millis(millis / 5 * 2))
    }

    /// How long after a fault that has `lasted_millis` all senders have tried again. Backoff is exponential, so the
    /// next try may be about as far off as the first one is past.
    pub fn catch_up_millis(self, lasted_millis: u64) -> u64 {
        let retry_millis =
            (BACKOFF_MILLIS_FIRST + lasted_millis.saturating_mul(3) / 2).min(BACKOFF_MILLIS_MAX);
        match self {
            Self::Tcp => lasted_millis.min(SENDER_TIMEOUT_MILLIS),
            Self::Sender => retry_millis,
            Self::GrpcSender => retry_millis + self.reconnect_millis(lasted_millis),
        }
    }

    /// For how long after such a fault requests may go on failing, as their channel has not tried to connect yet.
    pub fn reconnect_millis(self, lasted_millis: u64) -> u64 {
        match self {
            Self::Tcp | Self::Sender => 0,
            Self::GrpcSender => {
                (1_000 + lasted_millis.saturating_mul(3) / 4).min(RECONNECT_MILLIS_MAX)
            }
        }
    }
}
