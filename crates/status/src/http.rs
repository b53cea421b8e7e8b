//! `/metrics`, `/healthz` and `/readyz`.
//!
//! They are served on the thread that does the node's work, so a liveness probe fails if that thread
//! hangs. The port has no authentication, so the accept loop bounds the connections, their buffers
//! and their rate: no client can take more than a little of the node's memory and time.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::metrics;
use crate::monitor::Monitor;

/// A connection beyond this many closes the oldest, so idle connections cannot lock others out.
const CONNECTIONS_MAX: usize = 16;
const REQUEST_BYTES_MAX: usize = 16 << 10;
const CONNECTION_TIME: Duration = Duration::from_secs(10);
/// Each connection gets one answer, so this bounds the rate of answers too.
const ACCEPT_INTERVAL: Duration = Duration::from_millis(10);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves the metrics and probes of `monitor` until it is dropped.
pub async fn serve_http(listener: TcpListener, monitor: Arc<Monitor>) -> Infallible {
    let mut connections = VecDeque::<JoinHandle<()>>::new();
    loop {
        if let Ok((socket, _)) = listener.accept().await {
            connections.retain(|connection| !connection.is_finished());
            let excess = connections.len().saturating_sub(CONNECTIONS_MAX - 1);
            connections.drain(..excess).for_each(|oldest| oldest.abort());
            connections.push_back(tokio::spawn(answer_once(socket, monitor.clone())));
        }
        sleep(ACCEPT_INTERVAL).await;
    }
}

async fn answer_once(socket: TcpStream, monitor: Arc<Monitor>) {
    let service = service_fn(|request| {
        std::future::ready(respond(&monitor, request.method(), request.uri().path()))
    });
    let mut server = http1::Builder::new();
    server.keep_alive(false).max_buf_size(REQUEST_BYTES_MAX);
    _ = timeout(CONNECTION_TIME, server.serve_connection(TokioIo::new(socket), service)).await;
}

fn respond(
    monitor: &Monitor,
    method: &Method,
    path: &str,
) -> hyper::http::Result<Response<Full<Bytes>>> {
    let plain = |status, text: &str| (status, "text/plain", format!("{text}\n"));
    let (status, kind, body) = match (path, monitor.reason_not_ready()) {
        _ if ![Method::GET, Method::HEAD].contains(method) => {
            plain(StatusCode::METHOD_NOT_ALLOWED, "use GET")
        }
        ("/metrics", _) => (StatusCode::OK, OPEN_METRICS, metrics::render(monitor)),
        ("/healthz", _) => plain(StatusCode::OK, "alive"),
        ("/readyz", None) => plain(StatusCode::OK, "ready"),
        ("/readyz", Some(reason)) => plain(StatusCode::SERVICE_UNAVAILABLE, reason),
        _ => plain(StatusCode::NOT_FOUND, "try /metrics, /healthz or /readyz"),
    };
    Response::builder().status(status).header(CONTENT_TYPE, kind).body(body.into())
}
