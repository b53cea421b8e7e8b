//! The receiver, and a client for it.

use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue};
use percent_encoding::percent_decode_str;

use super::outcome::Outcome;
use super::{grpc, http as over_http};
use crate::ExportError;

/// How OTLP is carried.
#[derive(Clone, Copy, Debug)]
pub enum Protocol {
    /// Usually on port 4317.
    Grpc,
    /// Protobuf over HTTP, usually on port 4318.
    Http,
}

/// An OTLP receiver. It holds secrets, so it cannot be printed.
pub struct Target {
    /// Its URL. `https` means TLS.
    pub endpoint: String,
    /// How to speak to it.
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

pub enum Client {
    Grpc(Box<grpc::Client>),
    Http(over_http::Client),
}

impl Client {
    /// It connects when it first sends, and again whenever it has to.
    pub fn new(target: &Target) -> Result<Self, ExportError> {
        let client = match target.protocol {
            Protocol::Grpc => grpc::Client::new(target)
                .map(Box::new)
                .map(Self::Grpc)
                .map_err(|it| format!("{it:?}")),
            Protocol::Http => {
                over_http::Client::new(target).map(Self::Http).map_err(|it| format!("{it:?}"))
            }
        };
        client.map_err(|why| ExportError::Refused(format!("check the URL and certificates: {why}")))
    }

    pub async fn send(&mut self, body: Bytes) -> Outcome {
        match self {
            Self::Grpc(client) => client.send(body).await,
            Self::Http(client) => client.send(body).await,
        }
    }
}
