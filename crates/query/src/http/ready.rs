//! Readiness: until the index has caught up with the store, no response may look complete.
//!
//! A search during catch-up would silently miss traces, so it waits briefly and then fails with
//! 503. Two kinds of request are answered anyway, with the header `etg-incomplete`: a lookup by ID
//! that finds its trace, and a request with the parameter `incomplete`. A lookup that finds nothing
//! gets 503 instead of 404, because the trace may simply not be indexed yet.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::time::{Instant, timeout_at};

use crate::api::{ApiError, Parameters};
use crate::app::App;
use crate::jaeger;

/// How long a request waits for the catch-up. It suffices for a small store, and is shorter than
/// clients' timeouts.
const CATCH_UP_WAIT: Duration = Duration::from_secs(3);
const RETRY_AFTER_SECONDS: u16 = 2;

/// The readiness probe. It needs no token, so it reveals no details.
pub async fn probe(State(app): State<Arc<App>>) -> (StatusCode, &'static str) {
    if app.has_caught_up() {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "the index has not caught up with the store\n")
    }
}

/// Middleware for every route that answers from the index.
pub async fn check(
    State(app): State<Arc<App>>,
    route: MatchedPath,
    params: Parameters,
    request: Request,
    next: Next,
) -> Response {
    let route = route.as_str();
    let accepts_partial = route.contains("/traces/{id}") || params.text("incomplete").is_some();
    let mut catch_up = app.catch_up.subscribe();
    // A request that accepts a partial answer waits only during the first seconds of the catch-up.
    let since = if accepts_partial { catch_up.borrow().began.into() } else { Instant::now() };
    _ = timeout_at(since + CATCH_UP_WAIT, catch_up.wait_for(|it| it.is_done)).await;
    let before = *catch_up.borrow();
    if !before.is_done && !accepts_partial {
        return error_response(&app, route);
    }
    let mut response = next.run(request).await;
    // The index may have been replaced by an empty one meanwhile.
    if before.is_done && before == *catch_up.borrow() {
        return response;
    }
    if !accepts_partial || response.status() == StatusCode::NOT_FOUND {
        return error_response(&app, route);
    }
    response.headers_mut().insert("etg-incomplete", HeaderValue::from_static("catching up"));
    response
}

fn error_response(app: &App, route: &str) -> Response {
    let freshness = app.freshness.lock().unwrap().clone();
    let why = match (freshness.trouble, freshness.windows_behind) {
        (Some(trouble), _) => format!(", and indexing is paused: {trouble}"),
        (None, 0) => " yet; try again shortly".into(),
        (None, windows) => format!(" yet (windows to go: {windows}); try again shortly"),
    };
    let message = format!("the index has not caught up with the store{why}");
    let error_response = ApiError { status: StatusCode::SERVICE_UNAVAILABLE, message };
    ([(header::RETRY_AFTER, RETRY_AFTER_SECONDS)], jaeger::to_error_response(route, error_response))
        .into_response()
}
