//! The routes. `/api/etg` is the page's own API, and the rest of `/api` is Jaeger's.

mod download;
mod guard;
mod keep;
mod listen;
mod metrics;
mod outlet;
mod page;
mod ready;
mod recent;
mod trace;

use std::sync::Arc;

use axum::http::header;
use axum::response::Html;
use axum::routing::{get, put};
use axum::{Router, middleware};

use self::guard::Guard;
pub use self::listen::{Access, Listener};
use crate::app::App;
use crate::jaeger;

const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! files {
    ($($name:literal: $type:expr),* $(,)?) => {
        [$((concat!("/page/", $name), $type, include_str!(concat!("../../page/", $name)))),*]
    };
}

/// Answers requests on `listener` until the process ends.
pub async fn serve(listener: Listener, app: Arc<App>) -> anyhow::Result<()> {
    let router = router(app, listener.guard());
    listener.serve(router).await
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
        "connect.js": SCRIPT,
        "failures.js": SCRIPT,
        "group.js": SCRIPT,
        "tenants.js": SCRIPT,
        "search.js": SCRIPT,
        "matches.js": SCRIPT,
        "slow.js": SCRIPT,
        "beside.js": SCRIPT,
        "traces.js": SCRIPT,
        "trace.js": SCRIPT,
        "keep.js": SCRIPT,
        "waterfall.js": SCRIPT,
        "inspector.js": SCRIPT,
        "cluster.js": SCRIPT,
    ];
    let mut router = Router::new();
    for (path, content_type, text) in files {
        router =
            router.route(path, get(async move || ([(header::CONTENT_TYPE, content_type)], text)));
    }
    // The page names its files relative to itself, so that a proxy can serve it under any prefix.
    for (path, root) in [
        ("/", "./"),
        ("/traces", "./"),
        ("/slow", "./"),
        ("/cluster", "./"),
        ("/trace/{id}", "../"),
        ("/trace/{id}/", "../../"),
    ] {
        let html = include_str!("../../page/index.html").replace("\"./", &format!("\"{root}"));
        router = router.route(path, get(Html(html)));
    }
    let from_index = Router::new()
        .route("/api/etg/groups", get(page::groups))
        .route("/api/etg/groups/{id}", get(page::group))
        .route("/api/etg/groups/{id}/differences", get(page::differences))
        .route("/api/etg/slow", get(page::slow))
        .route("/api/etg/traces/{id}/healthy", get(trace::healthy))
        .route("/api/etg/unanswered-peers", get(page::unanswered_peers))
        .route("/api/etg/summaries", get(page::summaries))
        .route("/api/etg/traces", get(page::traces))
        .route("/api/etg/traces/{id}", get(trace::trace))
        .route("/api/etg/traces/{id}/download", get(download::download))
        .route("/api/etg/recent/{id}", get(recent::trace))
        .route("/api/etg/recent/{id}/download", get(recent::download))
        .route("/metrics", get(metrics::metrics))
        .merge(jaeger::router())
        .route_layer(middleware::from_fn_with_state(Arc::clone(&app), ready::check));
    router
        .route("/api/etg/status", get(page::status))
        .route("/api/etg/cluster", get(page::cluster))
        .route("/api/etg/keep/{id}", put(keep::keep))
        .merge(from_index)
        .layer(middleware::from_fn_with_state(guard, guard::check))
        // Outside the guard, as a probe has no token.
        .route("/readyz", get(ready::probe))
        .with_state(app)
}
