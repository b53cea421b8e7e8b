//! What a request's method, path and headers say about its body.

use etg_log::Compression;
use http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use http::{HeaderMap, Method};

use crate::refusal::Refusal;

/// One of OTLP's three protocols. A reply uses the protocol of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Grpc,
    HttpProtobuf,
    HttpJson,
}

impl Protocol {
    /// The protocol that the `Content-Type` header names, if any.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let media_type = headers.get(CONTENT_TYPE)?.to_str().ok()?.split(';').next()?;
        match media_type.trim().to_ascii_lowercase().as_str() {
            "application/grpc" | "application/grpc+proto" => Some(Self::Grpc),
            "application/x-protobuf" | "application/protobuf" => Some(Self::HttpProtobuf),
            "application/json" => Some(Self::HttpJson),
            _ => None,
        }
    }
}

/// The kind of telemetry that a request holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Signal {
    Traces,
    Metrics,
    Logs,
    Profiles,
}

impl Signal {
    fn at_http_path(path: &str) -> Option<Self> {
        match path {
            "/v1/traces" => Some(Self::Traces),
            "/v1/metrics" => Some(Self::Metrics),
            "/v1/logs" => Some(Self::Logs),
            "/v1/profiles" | "/v1development/profiles" => Some(Self::Profiles),
            _ => None,
        }
    }

    fn at_grpc_path(path: &str) -> Option<Self> {
        match path.strip_prefix("/opentelemetry.proto.collector.")?.strip_suffix("/Export")? {
            "trace.v1.TraceService" => Some(Self::Traces),
            "metrics.v1.MetricsService" => Some(Self::Metrics),
            "logs.v1.LogsService" => Some(Self::Logs),
            "profiles.v1.ProfilesService" | "profiles.v1development.ProfilesService" => {
                Some(Self::Profiles)
            }
            _ => None,
        }
    }
}

/// What to do with the body of a request.
#[derive(Clone, Copy, Debug)]
pub enum Route {
    /// It holds spans. In gRPC, the compression applies only if the message's prefix says so.
    Spans(Compression),
    /// It holds another signal, and is discarded.
    Discard(Signal),
}

impl Route {
    pub fn of(method: &Method, path: &str, headers: &HeaderMap) -> Result<Self, Refusal> {
        let protocol = Protocol::of(headers);
        let (signal, compression) = match protocol {
            Some(Protocol::Grpc) => (Signal::at_grpc_path(path), headers.get("grpc-encoding")),
            _ => (Signal::at_http_path(path), headers.get(CONTENT_ENCODING)),
        };
        let signal = signal.ok_or(Refusal::UnknownPath)?;
        if method != Method::POST {
            return Err(Refusal::WrongMethod);
        }
        protocol.ok_or(Refusal::UnsupportedType)?;
        if signal != Signal::Traces {
            return Ok(Self::Discard(signal));
        }
        let compression = compression.map(|name| name.as_bytes().to_ascii_lowercase());
        let compression = match compression.as_deref() {
            None | Some(b"" | b"identity") => Compression::None,
            Some(b"gzip" | b"x-gzip") => Compression::Gzip,
            Some(b"zstd") => Compression::Zstd,
            Some(_) => return Err(Refusal::UnsupportedCompression),
        };
        Ok(Self::Spans(compression))
    }
}
