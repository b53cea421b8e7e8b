//! The button that [keeps a trace on request](etg_core::Keeping).
//!
//! The method is `PUT`, which no form can send. So another site cannot pass the request off as a link, which the guard lets in.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use etg_span::TraceId;
use etg_store::KeepError;

use crate::api::{ApiError, trace_id};
use crate::app::App;

/// Answers once the request is durable.
pub async fn keep(
    State(app): State<Arc<App>>,
    Path(id): Path<String>,
) -> Result<StatusCode, ApiError> {
    let id = TraceId::of_otlp(trace_id(&id)?.to_otlp());
    let id = id.ok_or_else(|| ApiError::bad_request("a trace ID is not 0"))?;
    if !app.options.shares_index {
        let message =
            "this server has --no-report, and writes nothing to the store; use `etg keep`";
        return Err(ApiError { status: StatusCode::FORBIDDEN, message: message.into() });
    }
    let source = app.source().ok_or_else(|| ApiError::not_found("there is no store yet"))?;
    let Err(error) = source.store.request_keeping(&source.manifest, &[id], fastrand::u64(..)).await
    else {
        return Ok(StatusCode::NO_CONTENT);
    };
    let status = match error {
        KeepError::Store(error) => return Err(anyhow::Error::from(error).into()),
        KeepError::Busy { .. } => StatusCode::TOO_MANY_REQUESTS,
        KeepError::Ending => StatusCode::SERVICE_UNAVAILABLE,
        KeepError::Unsupported | KeepError::Ended | KeepError::TooMany(_) => StatusCode::CONFLICT,
    };
    Err(ApiError { status, message: error.to_string() })
}
