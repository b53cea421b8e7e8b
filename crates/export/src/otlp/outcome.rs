//! What a receiver's answer means, whichever way it came.

use std::error::Error;
use std::time::Duration;

use etg_otlp::proto::collector::trace::v1::ExportTraceServiceResponse;
use prost::Message;
use tracing::warn;

#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Accepted,
    /// It took the request but for some spans, and does not say which. Do not send it again.
    Partial {
        rejected_spans: u64,
        reason: String,
    },
    /// Send the same again, no sooner than `after`.
    Retry {
        after: Duration,
        reason: String,
    },
    /// Send less at a time.
    TooLarge(String),
    /// Something in these spans is wrong.
    Invalid(String),
    /// Something is wrong that no other spans would mend, such as the token or the address.
    Refused(String),
}

impl Outcome {
    /// Of a request that succeeded with this body. Some receivers send an empty one, or JSON.
    pub fn of_success(body: &[u8]) -> Self {
        let response = ExportTraceServiceResponse::decode(body).unwrap_or_default();
        let partial = response.partial_success.unwrap_or_default();
        if partial.rejected_spans > 0 {
            let rejected_spans = partial.rejected_spans.unsigned_abs();
            return Self::Partial { rejected_spans, reason: partial.error_message };
        }
        if !partial.error_message.is_empty() {
            warn!("the receiver took all spans, and warns: {}", partial.error_message);
        }
        Self::Accepted
    }

    /// Of a request that got no answer. It may have arrived all the same.
    pub fn unanswered(error: &dyn Error) -> Self {
        let causes = std::iter::successors(Some(error), |&error| error.source());
        let mut causes: Vec<_> = causes.map(ToString::to_string).collect();
        causes.dedup();
        Self::Retry { after: Duration::ZERO, reason: causes.join(": ") }
    }
}

/// gRPC has no code for a message that is too large, and not every HTTP server uses its own.
pub fn speaks_of_size(reason: &str) -> bool {
    ["larger than max", "too large", "exceeds maximum size"].iter().any(|it| reason.contains(it))
}
