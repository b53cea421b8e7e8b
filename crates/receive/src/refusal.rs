//! Why a request was not accepted, and the status codes that OTLP gives each reason.

use std::time::Duration;

use etg_otlp::InvalidValue;
use etg_span::otlp::{EXPANDED_BYTES_MAX, RECORD_BYTES_MAX};
use http::StatusCode;
use tonic::Code;

/// How long a client should wait before it retries, if the cause is expected to pass quickly.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The reason for which a whole request is refused. Its text is sent to the client, and its name is
/// the `outcome` label of the metrics.
#[derive(Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum Refusal {
    #[error("send the header `Authorization: Bearer TOKEN` with the receiver's token")]
    Unauthenticated,
    #[error(
        "the header Host has a public name, as it would if a web site had sent this request; send to \
         localhost, or start the receiver with --otlp-host NAME"
    )]
    UnknownHost,
    #[error("this is an OTLP receiver; send spans by gRPC, or by HTTP to /v1/traces")]
    UnknownPath,
    #[error("send OTLP requests with POST")]
    WrongMethod,
    #[error("set Content-Type to application/x-protobuf or application/json")]
    UnsupportedType,
    #[error("the compression is not supported; use deflate, snappy, lz4, gzip, zstd or none")]
    UnsupportedCompression,
    #[error(
        "the request is larger than {bytes_max} bytes, before or after decompression; send smaller \
         batches, or raise the receiver's --max-request-size and --memory"
    )]
    TooLarge { bytes_max: usize },
    #[error(
        "a span is larger than {RECORD_BYTES_MAX} bytes with its resource and scope; limit the length of attribute values"
    )]
    SpanTooLarge,
    #[error("the request has too many spans or links; send at most 100,000 in one request")]
    TooManySpans,
    #[error(
        "the request would take over {} MiB once each span has its own copy of its resource and scope, \
         and those are too large to split it; send smaller batches, or shorten the resource's largest attributes, such as \
         process.command_args",
        EXPANDED_BYTES_MAX >> 20
    )]
    TooLargeExpanded,
    #[error("the body is compressed in too many tiny blocks; compress each request in one step")]
    TooManyBlocks,
    /// It is retryable, as the time may have been due to the machine.
    #[error(
        "the body takes too long to decompress; send smaller batches, each compressed in one step"
    )]
    TooSlow,
    #[error("a value outside the spans is not valid OTLP JSON: {0}")]
    InvalidValue(InvalidValue),
    #[error("{0}")]
    Malformed(&'static str),
    #[error("the body of the request was cut off, or took too long; retry")]
    Incomplete,
    #[error("the receiver has no memory for more requests just now; retry")]
    Overloaded,
    #[error("the receiver's log has reached its size limit; retry")]
    LogFull { retry_after: Duration },
    #[error("the receiver cannot write to its log just now; retry")]
    LogUnavailable { retry_after: Duration },
}

impl Refusal {
    /// The status for OTLP/HTTP and the code for OTLP/gRPC.
    ///
    /// OTLP also lets a server push back with 429 and `RESOURCE_EXHAUSTED`. Only 503 and
    /// `UNAVAILABLE` are used here, because `RESOURCE_EXHAUSTED` is also the code for a request that
    /// is too large, and a client that overlooked the retry delay would drop its spans.
    pub fn codes(&self) -> (StatusCode, Code) {
        match self {
            Self::Unauthenticated => (StatusCode::UNAUTHORIZED, Code::Unauthenticated),
            Self::UnknownHost => (StatusCode::FORBIDDEN, Code::PermissionDenied),
            Self::UnknownPath => (StatusCode::NOT_FOUND, Code::Unimplemented),
            Self::WrongMethod => (StatusCode::METHOD_NOT_ALLOWED, Code::Unimplemented),
            Self::UnsupportedType | Self::UnsupportedCompression => {
                (StatusCode::UNSUPPORTED_MEDIA_TYPE, Code::Unimplemented)
            }
            Self::TooLarge { .. }
            | Self::SpanTooLarge
            | Self::TooManySpans
            | Self::TooLargeExpanded
            | Self::TooManyBlocks => (StatusCode::PAYLOAD_TOO_LARGE, Code::ResourceExhausted),
            Self::Malformed(_) | Self::InvalidValue(_) => {
                (StatusCode::BAD_REQUEST, Code::InvalidArgument)
            }
            Self::Incomplete
            | Self::TooSlow
            | Self::Overloaded
            | Self::LogFull { .. }
            | Self::LogUnavailable { .. } => (StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable),
        }
    }

    /// Whether the request is too large in some way, so that its sender drops it.
    pub fn is_for_size(&self) -> bool {
        self.codes().0 == StatusCode::PAYLOAD_TOO_LARGE
    }

    /// How long the client should wait before it retries, or `None` if a retry would fail again.
    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Incomplete | Self::TooSlow | Self::Overloaded => Some(RETRY_DELAY),
            Self::LogFull { retry_after } | Self::LogUnavailable { retry_after } => {
                Some(*retry_after)
            }
            _ => None,
        }
    }
}
