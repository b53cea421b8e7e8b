//! Until the index has caught up with the store, no answer may pass for complete.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::time::{Instant, timeout_at};

use super::{Parameters, Refusal};
use crate::{App, jaeger};

/// Enough for a small store, and less than clients wait.
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_AFTER_SECONDS: u16 = 2;

/// Anyone may ask, so it gives no reason.
pub async fn probe(State(app): State<Arc<App>>) -> (StatusCode, &'static str) {
    if app.has_caught_up() {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "the index has not caught up with the store\n")
    }
}

/// Stands before every route that answers from the index.
pub async fn check(
    State(app): State<Arc<App>>,
    route: MatchedPath,
    asked: Parameters,
    request: Request,
    next: Next,
) -> Response {
    let route = route.as_str();
    let takes_part = route.contains("/traces/{id}") || asked.text("incomplete").is_some();
    let mut catch_up = app.catch_up.subscribe();
    // What can be answered in part is not held up for the whole of a long catch-up.
    let since = if takes_part { catch_up.borrow().began.into() } else { Instant::now() };
    _ = timeout_at(since + PATIENCE, catch_up.wait_for(|it| it.is_done)).await;
    let before = *catch_up.borrow();
    if !before.is_done && !takes_part {
        return refusal(&app, route);
    }
    let mut response = next.run(request).await;
    // The index may have been replaced by an empty one meanwhile.
    if before.is_done && before == *catch_up.borrow() {
        return response;
    }
    if !takes_part || response.status() == StatusCode::NOT_FOUND {
        return refusal(&app, route);
    }
    response.headers_mut().insert("etg-incomplete", HeaderValue::from_static("catching up"));
    response
}

fn refusal(app: &App, route: &str) -> Response {
    let freshness = app.freshness.lock().unwrap().clone();
    let why = match (freshness.trouble, freshness.windows_behind) {
        (Some(trouble), _) => format!(", and cannot go on for now: {trouble}"),
        (None, 0) => " yet; try again shortly".into(),
        (None, windows) => format!(" yet (windows to go: {windows}); try again shortly"),
    };
    let message = format!("the index has not caught up with the store{why}");
    let refusal = Refusal { status: StatusCode::SERVICE_UNAVAILABLE, message };
    ([(header::RETRY_AFTER, RETRY_AFTER_SECONDS)], jaeger::refuse(route, refusal)).into_response()
}
