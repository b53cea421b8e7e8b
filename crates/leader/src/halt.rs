//! The ways in which a step of the coordinator can fail.

use std::time::Duration;

use etg_assembler::BUDGET_BYTES_PER_GAINED_STREAM;
use etg_planner::{Cause, Failure};
use etg_rpc::protocol::CallError;
use etg_store::StoreError;
use tokio::time::sleep;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Work cannot go on until an operator has acted. Restarting will not help.
#[derive(Debug, thiserror::Error)]
pub enum Halt {
    /// A stream is not the one that earlier windows were read from.
    #[error("{0}")]
    StreamChanged(String),
    /// A plan that is still needed is damaged.
    #[error(transparent)]
    Store(StoreError),
    /// A topic has gained more partitions than the budget has room for.
    #[error(
        "there are {streams} streams now, and an assembler has memory for {streams_max}; give each at least {}MiB more \
         (--assembler-memory of `etg up`, or else --memory), and start the cluster again",
        ((.streams - .streams_max) as u64 * BUDGET_BYTES_PER_GAINED_STREAM).div_ceil(1 << 20)
    )]
    TooManyStreams {
        /// How many there are.
        streams: usize,
        /// How many there may be.
        streams_max: usize,
    },
}

impl Halt {
    pub(super) fn unless_streams_fit(streams: usize, streams_max: usize) -> Result<(), Self> {
        if streams > streams_max {
            Err(Self::TooManyStreams { streams, streams_max })
        } else {
            Ok(())
        }
    }
}

/// Why one attempt at a step has failed.
pub enum StepError {
    Retryable(Failure),
    Fatal(Halt),
}

impl StepError {
    /// A node has answered with something that cannot be right. Another attempt may reach another.
    pub fn malformed_answer(cause: Cause) -> Self {
        Self::Retryable(Failure { cause, reason: "a node's answer is malformed".into() })
    }
}

impl From<StoreError> for StepError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Unavailable(_) => {
                Self::Retryable(Failure { cause: Cause::Store, reason: error.to_string() })
            }
            _ => Self::Fatal(Halt::Store(error)),
        }
    }
}

impl From<CallError> for StepError {
    fn from(error: CallError) -> Self {
        match error {
            CallError::StreamChanged(how) => Self::Fatal(Halt::StreamChanged(how)),
            CallError::Damaged(reason) => Self::Retryable(Failure { cause: Cause::Store, reason }),
            CallError::Blocked(failure) => Self::Retryable(failure),
            _ => Self::Retryable(Failure { cause: Cause::Assemblers, reason: error.to_string() }),
        }
    }
}

/// Makes attempts at `step` until one succeeds or none can, and tells `on_failure` of the others.
pub async fn retry<T, E: Into<StepError>, F: Future<Output = Result<T, E>>>(
    on_failure: impl Fn(Failure),
    step: impl Fn() -> F,
) -> Result<T, Halt> {
    loop {
        match step().await.map_err(E::into) {
            Ok(value) => return Ok(value),
            Err(StepError::Fatal(halt)) => return Err(halt),
            Err(StepError::Retryable(failure)) => on_failure(failure),
        }
        sleep(RETRY_INTERVAL).await;
    }
}
