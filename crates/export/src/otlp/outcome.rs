//! The meaning of a receiver's response, independent of the transport.

use std::error::Error;
use std::time::Duration;

use tracing::warn;

use super::response::{self, PartialSuccess};

#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Accepted,
    /// The receiver accepted all but some spans, and does not say which. Do not retry.
    Partial {
        rejected_spans: u64,
        reason: String,
    },
    /// Send the same again, no sooner than `after`.
    Retry {
        after: Duration,
        reason: String,
    },
    /// No connection could be made, so the receiver has not seen the spans.
    Unreachable(String),
    /// The request is too large. Split it.
    TooLarge(String),
    /// The receiver says that something in these spans is wrong.
    Invalid(String),
    /// The request has failed, either because of its spans or because the receiver is broken.
    Failed(String),
    /// As [`Self::Failed`], but either the credentials lack a right, or a firewall dislikes some span.
    Forbidden(String),
    /// The status is a success, but the body is no export response. Either the address is wrong, or something
    /// before the receiver has answered in its place.
    Foreign(String),
    /// The receiver would refuse any request, for example because the token or the address is
    /// wrong.
    Refused(String),
}

impl Outcome {
    /// The outcome of a successful response with this `body`: see [`response::read`].
    pub fn of_success(body: &[u8], is_protobuf: bool) -> Self {
        let Some(PartialSuccess { rejected, message }) = response::read(body, is_protobuf) else {
            let beginning = format!("{:.100}", String::from_utf8_lossy(body).trim());
            return Self::Foreign(format!("with something that is not OTLP: {beginning:?}"));
        };
        let reason = format!("{:.1000}", String::from_utf8_lossy(&message));
        if rejected > 0 {
            return Self::Partial { rejected_spans: rejected, reason };
        }
        if !reason.is_empty() {
            warn!("the receiver accepted everything, and warns: {reason}");
        }
        Self::Accepted
    }

    /// The outcome of a request that got no response. The receiver may have processed it anyway.
    pub fn unanswered(error: &(dyn Error + 'static)) -> Self {
        let causes = std::iter::successors(Some(error), |&error| error.source());
        let mut texts: Vec<_> = causes.clone().map(ToString::to_string).collect();
        texts.dedup();
        let is_of_connecting = |cause: &(dyn Error + 'static)| {
            cause.is::<tonic::ConnectError>()
                || cause.downcast_ref().is_some_and(reqwest::Error::is_connect)
        };
        match causes.into_iter().any(is_of_connecting) {
            true => Self::Unreachable(texts.join(": ")),
            false => Self::Retry { after: Duration::ZERO, reason: texts.join(": ") },
        }
    }

    /// Why the request was not accepted, unless it was.
    pub fn failure(&self) -> Option<&str> {
        match self {
            Self::Accepted | Self::Partial { .. } => None,
            Self::Retry { reason, .. }
            | Self::Unreachable(reason)
            | Self::TooLarge(reason)
            | Self::Invalid(reason)
            | Self::Failed(reason)
            | Self::Forbidden(reason)
            | Self::Foreign(reason)
            | Self::Refused(reason) => Some(reason),
        }
    }
}

/// Whether an error message says that the request was too large. gRPC has no status code for that,
/// and not every HTTP server uses 413.
pub fn mentions_size_limit(reason: &str) -> bool {
    ["larger than max", "too large", "exceeds maximum size"].iter().any(|it| reason.contains(it))
}
