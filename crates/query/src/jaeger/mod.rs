//! Jaeger's HTTP API, as Grafana and Jaeger's own page call it: the `legacy` routes and `v3`.

mod legacy;
mod model;
mod query;
mod v3;

use std::sync::Arc;

use axum::Router;
use axum::response::{IntoResponse, Response};
use axum::routing::get;

use crate::api::ApiError;
use crate::app::App;

pub fn router() -> Router<Arc<App>> {
    Router::new()
        .route("/api/services", get(legacy::services))
        .route("/api/services/{service}/operations", get(legacy::operation_names))
        .route("/api/operations", get(legacy::operations))
        .route("/api/traces", get(legacy::search))
        .route("/api/traces/{id}", get(legacy::trace))
        .route("/api/dependencies", get(legacy::dependencies))
        .route("/api/v3/services", get(v3::services))
        .route("/api/v3/operations", get(v3::operations))
        .route("/api/v3/traces", get(v3::search))
        .route("/api/v3/traces/{id}", get(v3::trace))
        .route("/api/v3/trace-summaries", get(v3::summaries))
}

/// Renders an error in the format that the clients of this route expect.
pub fn to_error_response(route: &str, error_response: ApiError) -> Response {
    if route.starts_with("/api/v3/") {
        v3::Failure::from(error_response).into_response()
    } else {
        error_response.into_response()
    }
}
