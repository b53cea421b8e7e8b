//! Request parameters and error responses, shared by the page's API and Jaeger's.

use std::str::FromStr;

use axum::Json;
use axum::extract::Query;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use etg_span::TraceId;
use etg_store::StoreError;
use serde_json::json;
use tokio::time::error::Elapsed;

/// An error response. By default it is rendered in the format of Jaeger's legacy API.
#[derive(Debug)]
pub struct ApiError {
    pub status: StatusCode,
    pub message: String,
}

impl ApiError {
    pub fn bad_request(message: impl ToString) -> Self {
        Self { status: StatusCode::BAD_REQUEST, message: message.to_string() }
    }

    pub fn not_found(message: &str) -> Self {
        Self { status: StatusCode::NOT_FOUND, message: message.into() }
    }
}

impl From<anyhow::Error> for ApiError {
    fn from(error: anyhow::Error) -> Self {
        let is_passing = matches!(error.downcast_ref(), Some(StoreError::Unavailable(_)))
            || error.is::<Elapsed>();
        let status = if is_passing {
            StatusCode::SERVICE_UNAVAILABLE
        } else {
            StatusCode::INTERNAL_SERVER_ERROR
        };
        Self { status, message: format!("{error:#}") }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let errors = [json!({"code": self.status.as_u16(), "msg": self.message})];
        let body = json!({"data": null, "total": 0, "limit": 0, "offset": 0, "errors": errors});
        (self.status, Json(body)).into_response()
    }
}

/// A response whose body is already encoded as JSON.
pub fn json_bytes(json: Vec<u8>) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], json).into_response()
}

pub fn trace_id(text: &str) -> Result<TraceId, ApiError> {
    text.parse().map_err(|_| ApiError::bad_request("a trace ID is 1 to 32 hex digits"))
}

/// A request's parameters. An empty one counts as absent.
pub type Parameters = Query<Pairs>;

#[derive(Debug, serde::Deserialize)]
#[serde(transparent)]
pub struct Pairs(pub Vec<(String, String)>);

impl Pairs {
    pub fn all(&self, name: &str) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |pair| pair.0 == name && !pair.1.is_empty()).map(|pair| &*pair.1)
    }

    pub fn text(&self, name: &str) -> Option<String> {
        self.all(name).next().map(Into::into)
    }

    pub fn parsed<T: FromStr<Err: ToString>>(&self, name: &str) -> Result<Option<T>, ApiError> {
        self.parsed_by(name, str::parse)
    }

    pub fn parsed_by<T, E: ToString>(
        &self,
        name: &str,
        parse: impl Fn(&str) -> Result<T, E>,
    ) -> Result<Option<T>, ApiError> {
        let to_error_response = |why: E| {
            ApiError::bad_request(format!("malformed parameter {name}: {}", why.to_string()))
        };
        self.all(name).next().map(parse).transpose().map_err(to_error_response)
    }
}
