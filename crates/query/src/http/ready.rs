//! Readiness: until the index has caught up with the store, no response may look complete.
//!
//! A search during catch-up would silently miss traces, so it waits briefly and then fails with
//! 503. Two kinds of request are answered anyway, with the header `etg-incomplete`: a lookup by ID
//! that finds its trace, and a request with the parameter `incomplete`. A lookup that finds nothing
//! gets 503 instead of 404, because the trace may simply not be indexed yet. So does one that finds only a [snapshot](App::finder).

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::api::{ApiError, Parameters};
use crate::app::App;
use crate::freshness::CatchUp;
use crate::jaeger;

/// How long a request waits for the catch-up. It suffices for a small store, and is shorter than
/// clients' timeouts.
const CATCH_UP_WAIT: Duration = Duration::from_secs(3);
/// How often a request is run if the index is replaced each time.
const ATTEMPTS_MAX: usize = 3;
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
    let is_lookup = route.contains("/traces/{id}") || route.contains("/recent/{id}");
    let accepts_partial = is_lookup || params.text("incomplete").is_some();
    // No route reads a body or changes anything, so a request can be run more than once.
    let (head, _) = request.into_parts();
    let run = || next.clone().run(Request::from_parts(head.clone(), Body::empty()));
    let response = respond(app.catch_up.subscribe(), accepts_partial, run).await;
    let mut response = response.unwrap_or_else(|| error_response(&app, route));
    if response.status() == StatusCode::SERVICE_UNAVAILABLE {
        response.headers_mut().insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS.into());
    }
    response
}

/// Waits briefly for the catch-up, and then runs the request. Returns `None` if there is no response
/// that can be trusted.
///
/// The index may be replaced by an empty one while the request runs. Its response is then discarded,
/// and the request waits for the new index just as one that had arrived a moment later would.
async fn respond<F: Future<Output = Response>>(
    mut catch_up: watch::Receiver<CatchUp>,
    accepts_partial: bool,
    run: impl Fn() -> F,
) -> Option<Response> {
    for _ in 0..ATTEMPTS_MAX {
        // A request that accepts a partial answer waits only during the catch-up's first seconds.
        let since = if accepts_partial { catch_up.borrow().began.into() } else { Instant::now() };
        _ = timeout_at(since + CATCH_UP_WAIT, catch_up.wait_for(|it| it.is_done)).await;
        let before = *catch_up.borrow();
        if !before.is_done && !accepts_partial {
            return None;
        }
        let response = run().await;
        if catch_up.borrow().began != before.began {
            continue;
        }
        if before.is_done {
            return Some(response);
        }
        return (response.status() != StatusCode::NOT_FOUND).then(|| called_incomplete(response));
    }
    None
}

fn error_response(app: &App, route: &str) -> Response {
    let freshness = app.freshness();
    let why = match (freshness.trouble, freshness.windows_behind) {
        (Some(trouble), _) => format!(", and indexing is paused: {trouble}"),
        (None, 0) => " yet; try again shortly".into(),
        (None, windows) => format!(" yet (windows to go: {windows}); try again shortly"),
    };
    let message = format!("the index has not caught up with the store{why}");
    let error_response = ApiError { status: StatusCode::SERVICE_UNAVAILABLE, message };
    called_incomplete(jaeger::to_error_response(route, error_response))
}

fn called_incomplete(mut response: Response) -> Response {
    response.headers_mut().insert("etg-incomplete", HeaderValue::from_static("catching up"));
    response
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use axum::response::IntoResponse;

    use super::*;

    #[tokio::test]
    async fn a_request_during_which_the_index_is_replaced_is_answered_from_the_new_one() {
        for accepts_partial in [false, true] {
            let catch_up = watch::Sender::new(CatchUp { is_done: true, ..CatchUp::begin() });
            let is_replaced = Cell::new(false);
            let run = || async {
                if is_replaced.replace(true) {
                    assert!(catch_up.borrow().is_done);
                    return StatusCode::OK.into_response();
                }
                catch_up.send_replace(CatchUp::begin());
                let catch_up = catch_up.clone();
                tokio::spawn(async move { catch_up.send_modify(|it| it.is_done = true) });
                StatusCode::NOT_FOUND.into_response()
            };
            let response = respond(catch_up.subscribe(), accepts_partial, run).await.unwrap();
            assert_eq!(response.status(), StatusCode::OK);
            assert!(response.headers().is_empty());
        }
    }
}
