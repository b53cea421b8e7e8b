//! OTLP over HTTP, as protobuf.

use std::io::Read;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::{GzDecoder, GzEncoder};
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderMap, StatusCode};
use prost::Message;
use reqwest::redirect::Policy;
use reqwest::{Certificate, Identity, Url};

use super::Target;
use super::outcome::{Outcome, mentions_size_limit};
use super::target::USER_AGENT;

const PATH: &str = "/v1/traces";
/// A longer answer is cut off, so it is not understood as a success.
pub const ANSWER_BYTES_MAX: usize = 4 << 20;

/// Clones share their connections.
#[derive(Clone)]
pub struct Client {
    pool: Arc<Mutex<Arc<reqwest::Client>>>,
    target: Arc<Target>,
    url: Url,
}

fn new_pool(target: &Target) -> reqwest::Result<reqwest::Client> {
    // Do not follow redirects. One can turn the POST into a GET, whose success would be
    // mistaken for a delivery.
    let mut builder = reqwest::Client::builder()
        .redirect(Policy::none())
        .user_agent(USER_AGENT)
        .connect_timeout(target.connect_timeout())
        .timeout(target.timeout)
        .default_headers(target.headers.clone());
    if let Some(pem) = &target.authority_pem {
        builder = builder.tls_certs_only(Certificate::from_pem_bundle(pem)?);
    }
    if let Some((certificate, key)) = &target.identity_pem {
        builder = builder.identity(Identity::from_pem(&[certificate, &b"\n"[..], key].concat())?);
    }
    builder.build()
}

impl Client {
    pub fn new(target: &Target) -> reqwest::Result<Self> {
        let pool = new_pool(target)?;
        let mut url = pool.post(&target.endpoint).build()?.url().clone();
        if !target.has_path {
            add_path(&mut url);
        }
        Ok(Self { pool: Mutex::new(pool.into()).into(), target: target.clone().into(), url })
    }

    pub async fn send(&self, body: Bytes, further: HeaderMap) -> Outcome {
        let used = self.pool.lock().unwrap().clone();
        self.post(&used, body, further).await.unwrap_or_else(|error| {
            // A timeout leaves a connection of HTTP/2 open, and idle ones may lead to the same dead replica.
            if error.is_timeout()
                && Arc::ptr_eq(&used, &self.pool.lock().unwrap())
                && let Ok(pool) = new_pool(&self.target)
            {
                *self.pool.lock().unwrap() = pool.into();
            }
            Outcome::unanswered(&error.without_url())
        })
    }

    async fn post(
        &self,
        pool: &reqwest::Client,
        body: Bytes,
        further: HeaderMap,
    ) -> reqwest::Result<Outcome> {
        let request = pool.post(self.url.clone()).headers(further);
        let request = match self.target.is_gzipped {
            true => request.header(CONTENT_ENCODING, "gzip").body(gzip(&body)),
            false => request.body(body),
        };
        // Without this header, a server may choose any encoding.
        let request = request.header(ACCEPT_ENCODING, "gzip");
        let mut response = request.header(CONTENT_TYPE, "application/x-protobuf").send().await?;
        let mut answer = Vec::new();
        while answer.len() < ANSWER_BYTES_MAX
            && let Some(chunk) = response.chunk().await?
        {
            answer.extend(chunk);
        }
        let encoding = response.headers().get(CONTENT_ENCODING);
        if encoding.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"gzip")) {
            answer = gunzip(&answer).unwrap_or(answer);
        }
        Ok(outcome_of(response.status(), response.headers(), &answer))
    }
}

pub fn gzip(body: &[u8]) -> Vec<u8> {
    let mut compressed = Vec::new();
    let read = GzEncoder::new(body, Compression::fast()).read_to_end(&mut compressed);
    read.expect("compressing into memory cannot fail");
    compressed
}

fn gunzip(answer: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut plain = Vec::new();
    GzDecoder::new(answer).take(ANSWER_BYTES_MAX as u64).read_to_end(&mut plain).map(|_| plain)
}

/// Makes the path end with that for traces, and keeps the query.
fn add_path(url: &mut Url) {
    let path = format!("{}{PATH}", url.path().trim_end_matches('/').trim_end_matches(PATH));
    url.set_path(&path);
}

fn outcome_of(status: StatusCode, headers: &HeaderMap, answer: &[u8]) -> Outcome {
    let kind = headers.get(CONTENT_TYPE).and_then(|it| it.to_str().ok());
    let kind = kind.unwrap_or_default().to_ascii_lowercase();
    let message = tonic_types::Status::decode(answer).map(|status| status.message);
    let message = message.unwrap_or_else(|_| String::from_utf8_lossy(answer).into_owned());
    let reason =
        if message.is_empty() { status.to_string() } else { format!("{status}: {message:.300}") };
    match status.as_u16() {
        // A gRPC server has its own status in other fields.
        200..300 if kind.starts_with("application/grpc") => {
            Outcome::Refused("as a gRPC server; check the path, or give --protocol grpc".into())
        }
        200..300 => Outcome::of_success(answer, kind.contains("protobuf")),
        // A gateway gives this status to the size limit of a gRPC server behind it.
        429 if reason.contains("larger than max") => Outcome::TooLarge(reason),
        408 | 429 | 502 | 503 | 504 => {
            Outcome::Retry { after: retry_after(headers).unwrap_or_default(), reason }
        }
        413 => Outcome::TooLarge(reason),
        400 if mentions_size_limit(&reason) => Outcome::TooLarge(reason),
        400 | 422 => Outcome::Invalid(reason),
        // These are about the address or the credentials, whatever the request holds.
        300..400 | 401 | 404 | 405 | 407 => Outcome::Refused(reason),
        403 => Outcome::Forbidden(reason),
        // A firewall may give any other answer to a trace that quotes an attack.
        _ => Outcome::Failed(reason),
    }
}

fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?;
    let until_date =
        || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().ok().map(Duration::from_secs).or_else(until_date)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_path_for_traces_goes_before_the_query() {
        for (given, posted_to) in [
            ("http://h:1", "http://h:1/v1/traces"),
            ("http://h/otlp/", "http://h/otlp/v1/traces"),
            ("http://h?tenant=a", "http://h/v1/traces?tenant=a"),
            ("http://h/v1/traces?tenant=a", "http://h/v1/traces?tenant=a"),
        ] {
            let mut url = Url::parse(given).unwrap();
            add_path(&mut url);
            assert_eq!(url.as_str(), posted_to);
        }
    }

    #[test]
    fn every_status_that_asks_for_a_retry_sets_the_pause_that_it_names() {
        let headers = HeaderMap::from_iter([(RETRY_AFTER, 7.into())]);
        let pauses = |code: &u16| {
            let outcome = outcome_of(StatusCode::from_u16(*code).unwrap(), &headers, b"");
            matches!(outcome, Outcome::Retry { after, .. } if after.as_secs() == 7)
        };
        assert_eq!(Vec::from_iter((400..600).filter(pauses)), [408, 429, 502, 503, 504]);
    }

    #[test]
    fn only_an_answer_about_the_address_or_the_credentials_stops_the_export() {
        let stops = |code: &u16| {
            let status = StatusCode::from_u16(*code).unwrap();
            matches!(outcome_of(status, &HeaderMap::new(), b""), Outcome::Refused(_))
        };
        assert_eq!(Vec::from_iter((400..600).filter(stops)), [401, 404, 405, 407]);
    }
}
