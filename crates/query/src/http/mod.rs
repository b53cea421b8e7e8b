//! The routes. `/api/etg` is the page's own API, and the rest of `/api` is Jaeger's.

mod download;
mod guard;
mod listen;
mod page;
mod ready;
mod trace;

use std::str::FromStr;
use std::sync::Arc;

use axum::extract::Query;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router, middleware};
use etg_core::TraceId;
use serde_json::json;

use self::guard::Guard;
pub use self::listen::{Access, Listener};
use crate::{App, jaeger};

const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! files {
    ($($name:literal: $type:expr),* $(,)?) => {
        [$((concat!("/page/", $name), $type, include_str!(concat!("../../page/", $name)))),*]
    };
}

fn router(app: Arc<App>, guard: Guard) -> Router {
    let files = files![
        "icon.svg": "image/svg+xml",
        "base.css": "text/css",
        "views.css": "text/css",
        "trace.css": "text/css",
        "main.js": SCRIPT,
        "dom.js": SCRIPT,
        "format.js": SCRIPT,
        "api.js": SCRIPT,
        "plot.js": SCRIPT,
        "failures.js": SCRIPT,
        "traces.js": SCRIPT,
        "trace.js": SCRIPT,
        "waterfall.js": SCRIPT,
        "inspector.js": SCRIPT,
        "cluster.js": SCRIPT,
    ];
    let html = include_str!("../../page/index.html");
    let views = ["/", "/traces", "/trace/{id}", "/cluster"];
    let views = views.map(|path| (path, "text/html; charset=utf-8", html));
    let mut router = Router::new();
    for (path, content_type, text) in files.into_iter().chain(views) {
        router =
            router.route(path, get(async move || ([(header::CONTENT_TYPE, content_type)], text)));
    }
    let from_index = Router::new()
        .route("/api/etg/groups", get(page::groups))
        .route("/api/etg/groups/{id}", get(page::group))
        .route("/api/etg/traces", get(page::traces))
        .route("/api/etg/traces/{id}", get(trace::trace))
        .route("/api/etg/traces/{id}/download", get(download::download))
        .merge(jaeger::router())
        .route_layer(middleware::from_fn_with_state(Arc::clone(&app), ready::check));
    router
        .route("/api/etg/status", get(page::status))
        .route("/api/etg/cluster", get(page::cluster))
        .merge(from_index)
        .layer(middleware::from_fn_with_state(guard, guard::check))
        // Outside the guard, as a probe has no token.
        .route("/readyz", get(ready::probe))
        .with_state(app)
}

/// Why a request has no answer. As a response it has the shape of Jaeger's legacy API.
#[derive(Debug)]
pub struct Refusal {
    pub status: StatusCode,
    pub message: String,
}

impl Refusal {
    pub fn bad(message: impl ToString) -> Self {
        Self { status: StatusCode::BAD_REQUEST, message: message.to_string() }
    }

    pub fn not_found(message: &str) -> Self {
        Self { status: StatusCode::NOT_FOUND, message: message.into() }
    }
}

impl From<anyhow::Error> for Refusal {
    fn from(error: anyhow::Error) -> Self {
        Self { status: StatusCode::INTERNAL_SERVER_ERROR, message: format!("{error:#}") }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let errors = [json!({"code": self.status.as_u16(), "msg": self.message})];
        let body = json!({"data": null, "total": 0, "limit": 0, "offset": 0, "errors": errors});
        (self.status, Json(body)).into_response()
    }
}

/// A reply that is JSON already.
pub fn json_bytes(json: Vec<u8>) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], json).into_response()
}

pub fn trace_id(text: &str) -> Result<TraceId, Refusal> {
    text.parse().map_err(|_| Refusal::bad("a trace ID is 1 to 32 hex digits"))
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

    pub fn parsed<T: FromStr<Err: ToString>>(&self, name: &str) -> Result<Option<T>, Refusal> {
        self.parsed_by(name, str::parse)
    }

    pub fn parsed_by<T, E: ToString>(
        &self,
        name: &str,
        parse: impl Fn(&str) -> Result<T, E>,
    ) -> Result<Option<T>, Refusal> {
        let refuse =
            |why: E| Refusal::bad(format!("malformed parameter {name}: {}", why.to_string()));
        self.all(name).next().map(parse).transpose().map_err(refuse)
    }
}
