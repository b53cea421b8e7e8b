//! The address, credentials and protocol of an OTLP receiver.

use std::time::Duration;

use http::{HeaderMap, HeaderName, HeaderValue};
use percent_encoding::percent_decode_str;

/// How the exporter names itself, unless the headers say otherwise.
pub(super) const USER_AGENT: &str = concat!("etg/", env!("CARGO_PKG_VERSION"));

const CONNECT_TIMEOUT_MAX: Duration = Duration::from_secs(5);

/// How OTLP is carried.
#[derive(Clone, Copy, Debug)]
pub enum Protocol {
    /// Usually on port 4317.
    Grpc,
    /// Protobuf over HTTP, usually on port 4318.
    Http,
}

/// An OTLP receiver. It holds secrets, and therefore does not implement `Debug`.
#[derive(Clone)]
pub struct Target {
    /// Its URL. `https` means TLS.
    pub endpoint: String,
    /// Whether that URL is complete for HTTP. Otherwise the path for traces is added if it is missing.
    pub has_path: bool,
    /// Whether to compress requests with gzip.
    pub is_gzipped: bool,
    /// The transport to use.
    pub protocol: Protocol,
    /// Sent with every request.
    pub headers: HeaderMap,
    /// If set, each request has the traces of one tenant, and names that in this header.
    pub tenant_header: Option<HeaderName>,
    /// The certificates to trust in place of the system's, as PEM.
    pub authority_pem: Option<Vec<u8>>,
    /// Our own certificate and its key, as PEM.
    pub identity_pem: Option<(Vec<u8>, Vec<u8>)>,
    /// How long to wait for an answer before sending again.
    pub timeout: Duration,
}

impl Target {
    /// How long connecting may take. The clients divide that among a name's addresses, so a dead one does not hide the others.
    pub(super) fn connect_timeout(&self) -> Duration {
        CONNECT_TIMEOUT_MAX.min(self.timeout)
    }

    /// Tells this receiver from another on the same host, such as another tenant's. It is short and salted, so
    /// that it gives no token away.
    pub(super) fn fingerprint(&self, salt: u64) -> u32 {
        let mut headers: Vec<_> =
            self.headers.iter().map(|(name, value)| [name.as_ref(), value.as_bytes()]).collect();
        headers.sort_unstable();
        let url = self.endpoint.trim_end_matches('/').trim_end_matches("/v1/traces");
        let path = url.splitn(4, '/').nth(3).unwrap_or_default();
        let mut fields = vec![path.as_bytes()];
        fields.extend(headers.into_iter().flatten());
        xxhash_rust::xxh3::xxh3_64_with_seed(&fields.join(&b'\n'), salt) as u32
    }

    /// The [fingerprint](Self::fingerprint) together with the URL's query. The fingerprint lacks a query that follows no
    /// path, and cannot change, as checkpoints are stored with it. The query changes only the lower half.
    pub(super) fn identity(&self, salt: u64) -> u32 {
        let query = self.endpoint.split_once('?').unwrap_or_default().1;
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(query.as_bytes(), salt);
        self.fingerprint(salt) ^ u32::from(hash as u16)
    }

    /// A hash of the backend's host and of the subject of the client certificate, which a renewal leaves as it is.
    pub(super) fn peer(&self, salt: u64) -> u32 {
        let url = reqwest::Url::parse(&self.endpoint).ok();
        let host = url.as_ref().and_then(|it| it.host_str()).unwrap_or_default();
        let subject = self.identity_pem.as_ref().and_then(|(chain, _)| {
            let mut blocks = x509_parser::pem::Pem::iter_from_buffer(chain).map_while(Result::ok);
            let first = blocks.find(|it| it.label == "CERTIFICATE")?;
            Some(first.parse_x509().ok()?.subject().to_string())
        });
        let peer = format!("{host}\n{}", subject.unwrap_or_default());
        xxhash_rust::xxh3::xxh3_64_with_seed(peer.as_bytes(), salt) as u32
    }

    pub(super) fn port(&self) -> Option<u16> {
        reqwest::Url::parse(&self.endpoint).ok()?.port_or_known_default()
    }

    /// Whether `other` is the [identity](Self::identity) of a target with this fingerprint and another query.
    pub(super) fn differs_only_by_query(&self, other: u32, salt: u64) -> bool {
        (1..=u16::MAX.into()).contains(&(other ^ self.identity(salt)))
    }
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
