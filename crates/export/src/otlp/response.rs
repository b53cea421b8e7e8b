//! Reads the body of a successful response, for traces or for metrics.
//!
//! A status of success shows only that some server has answered. It may be a login page or a health check, and an OTLP
//! backend may say in the body that it has dropped everything. So a body counts only if it is empty or an export response.
//! Its encoding is told by its content, as some backends answer protobuf with JSON, and many name no type or a wrong one.

use prost::Message;
use serde_json::{Map, Value};

/// What a backend says that it has not kept of a request. The default is nothing.
#[derive(Message)]
pub struct PartialSuccess {
    /// Spans, or data points.
    #[prost(uint64, tag = "1")]
    pub rejected: u64,
    /// Not a string, because a backend that cuts its message short may do so within a character.
    #[prost(bytes = "vec", tag = "2")]
    pub message: Vec<u8>,
}

/// The responses for traces and for metrics have the same fields.
#[derive(Message)]
struct Response {
    #[prost(message, optional, tag = "1")]
    partial_success: Option<PartialSuccess>,
}

/// `None` if `body` is no export response. `is_protobuf` tells whether the transport has declared that encoding.
pub fn read(body: &[u8], is_protobuf: bool) -> Option<PartialSuccess> {
    if body.trim_ascii().is_empty() {
        return Some(PartialSuccess::default());
    } else if let Ok(json) = serde_json::from_str(&String::from_utf8_lossy(body)) {
        return read_json(&json);
    }
    // A short text can pass for protobuf that has only unknown fields.
    Response::decode(body).ok()?.partial_success.or(is_protobuf.then(PartialSuccess::default))
}

fn read_json(response: &Value) -> Option<PartialSuccess> {
    let response = response.as_object()?;
    let partial = match field(response, &["partialsuccess"]) {
        None => return response.is_empty().then(PartialSuccess::default),
        Some(Value::Null) => return Some(PartialSuccess::default()),
        Some(partial) => partial.as_object()?,
    };
    let rejected = match field(partial, &["rejectedspans", "rejecteddatapoints"]) {
        None | Some(Value::Null) => 0,
        Some(Value::String(digits)) => digits.parse().ok()?,
        Some(number) => number.as_u64()?,
    };
    let message = field(partial, &["errormessage"]).and_then(Value::as_str).unwrap_or_default();
    Some(PartialSuccess { rejected, message: message.into() })
}

/// The field with one of these `names`, whatever its case and its underscores.
fn field<'a>(object: &'a Map<String, Value>, names: &[&str]) -> Option<&'a Value> {
    let is_named = |key: &str| names.contains(&&*key.replace('_', "").to_ascii_lowercase());
    object.iter().find(|(key, _)| is_named(key)).map(|(_, value)| value)
}
