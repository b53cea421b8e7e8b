//! Tokens for SASL OAUTHBEARER (RFC 7628), from an OAuth 2 token endpoint or from a file.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, io, iter};

use reqwest::{Certificate, RequestBuilder, Url, redirect};

use crate::{Properties, failure};

const ENDPOINT: &str = "sasl.oauthbearer.token.endpoint.url";
const ENDPOINT_TIMEOUT: Duration = Duration::from_secs(10);
const REPLY_BYTES_MAX: usize = 1 << 20;

pub struct OAuth {
    source: TokenSource,
    /// As they appear in the login message.
    extensions: String,
    /// The endpoint's last token, when it was requested, and for how long it was valid then.
    token: Mutex<Option<(String, Instant, Duration)>>,
}

enum TokenSource {
    /// Another program keeps this file fresh, so it is read at each login.
    File(PathBuf),
    /// The request of the client credentials flow.
    Endpoint(Box<RequestBuilder>),
}

impl OAuth {
    pub fn new(properties: &Properties) -> io::Result<Self> {
        let wrong_url = || failure(format!("{ENDPOINT} must be an https, http or file URL"));
        let url = Url::parse(properties.require(ENDPOINT)?).map_err(|_| wrong_url())?;
        let source = match url.scheme() {
            "file" => TokenSource::File(url.to_file_path().map_err(|()| wrong_url())?),
            "https" | "http" => TokenSource::Endpoint(token_request(url, properties)?.into()),
            _ => return Err(wrong_url()),
        };
        let pairs = properties.get("sasl.oauthbearer.extensions").unwrap_or_default();
        let pairs = pairs.split(',').map(str::trim).filter(|pair| !pair.is_empty());
        if !pairs.clone().all(|pair| pair.contains('=') && !pair.contains(char::is_control)) {
            return Err(failure("write sasl.oauthbearer.extensions as NAME=VALUE,NAME=VALUE"));
        }
        let extensions = pairs.flat_map(|pair| [pair, "\x01"]).collect();
        Ok(Self { source, extensions, token: Mutex::default() })
    }

    /// The message that logs in.
    pub async fn message(&self) -> io::Result<Vec<u8>> {
        let token = match &self.source {
            TokenSource::File(file) => tokio::fs::read_to_string(file).await,
            TokenSource::Endpoint(request) => self.endpoint_token(request).await,
        };
        let token =
            token.map_err(|error| failure(format!("cannot get an OAuth token: {error}")))?;
        let token = token.trim();
        if token.is_empty() || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(failure("the OAuth token is empty or is not a single word"));
        }
        Ok(format!("n,,\x01auth=Bearer {token}\x01{}\x01", self.extensions).into())
    }

    pub fn forget_token(&self) {
        *self.token.lock().unwrap() = None;
    }

    /// A token is reused for half its lifetime, and for the other half if the endpoint is down.
    async fn endpoint_token(&self, request: &RequestBuilder) -> io::Result<String> {
        let cached = |divisor: u32| {
            let (token, requested_at, lifetime) = self.token.lock().unwrap().clone()?;
            (requested_at.elapsed() < lifetime / divisor).then_some(token)
        };
        if let Some(token) = cached(2) {
            return Ok(token);
        }
        let requested_at = Instant::now();
        match request_token(request.try_clone().expect("its body is no stream")).await {
            Ok((token, lifetime)) => {
                *self.token.lock().unwrap() = Some((token.clone(), requested_at, lifetime));
                Ok(token)
            }
            Err(error) => cached(1).ok_or(error),
        }
    }
}

fn token_request(url: Url, properties: &Properties) -> io::Result<RequestBuilder> {
    if !properties.get("sasl.oauthbearer.method").is_some_and(|it| it.eq_ignore_ascii_case("oidc"))
    {
        return Err(failure("set sasl.oauthbearer.method=oidc to use a token endpoint"));
    }
    // A redirect could take the secret to another host.
    let mut http = reqwest::Client::builder().redirect(redirect::Policy::none());
    if let Some(file) = properties.get("https.ca.location") {
        let pem = fs::read(file).map_err(|error| failure(format!("{file}: {error}")))?;
        http = http.tls_certs_only(Certificate::from_pem_bundle(&pem).map_err(http_failure)?);
    } else if url.scheme() == "http" {
        // Otherwise the system's authorities are loaded, and a machine that has none fails.
        http = http.tls_certs_only([]);
    }
    let id = properties.require("sasl.oauthbearer.client.id")?;
    let secret = properties.require("sasl.oauthbearer.client.secret")?;
    let mut form = vec![("grant_type", "client_credentials")];
    form.extend(properties.get("sasl.oauthbearer.scope").map(|scope| ("scope", scope)));
    // A pooled connection of HTTP/2 outlives a timeout, so each of these rare requests opens its own.
    let http =
        http.pool_max_idle_per_host(0).timeout(ENDPOINT_TIMEOUT).build().map_err(http_failure)?;
    Ok(http.post(url).basic_auth(id, Some(secret)).form(&form))
}

/// A token and its lifetime, which is zero if the endpoint does not tell it.
async fn request_token(request: RequestBuilder) -> io::Result<(String, Duration)> {
    let reply = request.send().await.and_then(reqwest::Response::error_for_status);
    let (mut reply, mut body) = (reply.map_err(http_failure)?, Vec::new());
    while body.len() < REPLY_BYTES_MAX
        && let Some(chunk) = reply.chunk().await.map_err(http_failure)?
    {
        body.extend(chunk);
    }
    let body: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
    let token = body["access_token"].as_str().ok_or_else(|| failure("no access_token was sent"))?;
    Ok((token.into(), Duration::from_secs(body["expires_in"].as_u64().unwrap_or(0))))
}

/// The error with its causes, but without the URL, which may hold a secret.
fn http_failure(error: reqwest::Error) -> io::Error {
    let error = error.without_url();
    let causes = iter::successors(Some(&error as &dyn Error), |&error| error.source());
    failure(Vec::from_iter(causes.map(ToString::to_string)).join(": "))
}
