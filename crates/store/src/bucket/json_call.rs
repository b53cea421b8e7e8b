//! Single requests to those of Google's services that the library does not call.

use bytes::Bytes;
use http::StatusCode;
use object_store::client::HttpClient;
use serde_json::Value;

pub(super) type Failure = Box<dyn std::error::Error + Send + Sync>;

/// A reply that reports no success. Of its body only OAuth's short code is kept, since a server may echo a token.
#[derive(Debug, thiserror::Error)]
#[error("{host} has answered {status} {code}")]
pub(super) struct Refusal {
    host: String,
    pub status: StatusCode,
    code: String,
}

/// The body of the reply to `request`. It fails with a [`Refusal`] unless that reports success.
pub(super) async fn call(
    client: &HttpClient,
    request: http::request::Builder,
    body: String,
) -> Result<Bytes, Failure> {
    let request = request.body(body.into())?;
    let host = request.uri().host().unwrap_or_default().to_owned();
    let reply = client.execute(request).await?;
    let (status, body) = (reply.status(), reply.into_body().bytes().await?);
    if status.is_success() {
        return Ok(body);
    }
    let json: Value = serde_json::from_slice(&body).unwrap_or_default();
    let code = json["error"].as_str().or(json["error"]["status"].as_str()).unwrap_or_default();
    let is_code = code.bytes().all(|it| it.is_ascii_alphabetic() || it == b'_');
    Err(Refusal { host, status, code: if is_code { code } else { "" }.into() }.into())
}

/// As [`call`], for a reply in JSON.
pub(super) async fn call_for_json(
    client: &HttpClient,
    request: http::request::Builder,
    body: String,
) -> Result<Value, Failure> {
    Ok(serde_json::from_slice(&call(client, request, body).await?)?)
}
