//! The address, credentials and protocol of an OTLP receiver.

use std::time::Duration;

use http::{HeaderMap, HeaderName, HeaderValue};
use percent_encoding::percent_decode_str;

/// How OTLP is carried.
#[derive(Clone, Copy, Debug)]
pub enum Protocol {
    /// Usually on port 4317.
    Grpc,
    /// Protobuf over HTTP, usually on port 4318.
    Http,
}

/// An OTLP receiver. It holds secrets, and therefore does not implement `Debug`.
pub struct Target {
    /// Its URL. `https` means TLS.
    pub endpoint: String,
    /// The transport to use.
    pub protocol: Protocol,
    /// Sent with every request.
    pub headers: HeaderMap,
    /// The certificates to trust in place of the system's, as PEM.
    pub authority_pem: Option<Vec<u8>>,
    /// Our own certificate and its key, as PEM.
    pub identity_pem: Option<(Vec<u8>, Vec<u8>)>,
    /// How long to wait for an answer before sending again.
    pub timeout: Duration,
}

/// Reads headers as `OTEL_EXPORTER_OTLP_HEADERS` has them: `a=1,b=2`, percent-encoded.
pub fn parse_headers(text: &str) -> Option<HeaderMap> {
    let parse = |pair: &str| {
        let (name, value) = pair.split_once('=')?;
        let mut value =
            HeaderValue::from_bytes(&Vec::from_iter(percent_decode_str(value.trim()))).ok()?;
        value.set_sensitive(true);
        Some((name.trim().parse::<HeaderName>().ok()?, value))
    };
    text.split(',').filter(|pair| !pair.trim().is_empty()).map(parse).collect()
}
