//! The sockets: accepting connections, TLS, HTTP/1 and HTTP/2, and closing connections gracefully.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::future::join_all;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::connections::{Connection, GRACE, Place};
use crate::limits::{CONNECTION_BUFFER_BYTES, HEADER_BYTES_MAX, STREAMS_PER_CONNECTION};
use crate::lost_replies;
use crate::receiver::Receiver;

const BACKLOG: u32 = 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// How long uploads may go on once the receiver is stopping. Their senders retry elsewhere after it.
const STOPPING_GRACE: Duration = Duration::from_secs(2);
/// How long a closing connection waits for the log. Without a bound, a client could keep its place
/// for ever by ignoring the request to close.
const CLOSING_TIME_MAX: Duration = Duration::from_secs(10);

/// A bound port. Until it is served, clients can connect and wait in the kernel's backlog.
pub struct Listener(TcpListener);

impl Listener {
    /// Binds `address`, even if connections of an earlier process still linger on it.
    pub fn bind(address: SocketAddr) -> Result<Self> {
        let bind = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        bind().map(Self).map_err(|error| match error.kind() {
            io::ErrorKind::AddrInUse => anyhow!(
                "cannot receive OTLP on {address}, as the port is taken; stop the program that \
                 uses it, or give another --listen-otlp"
            ),
            _ => anyhow!("cannot receive OTLP on {address}: {error}"),
        })
    }

    /// The bound address, which tells the port if port 0 was asked for.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

/// Serves `listeners` until `stop` completes. Then it closes them, and returns once every request
/// that has arrived whole is answered.
pub async fn serve(receiver: Arc<Receiver>, listeners: Vec<Listener>, stop: impl Future) {
    let (stopping, is_stopping) = watch::channel(false);
    let accepting = listeners.into_iter().map(|listener| accept(listener, &receiver, &is_stopping));
    tokio::select! {
        _ = join_all(accepting) => {}
        _ = stop => {}
        never = lost_replies::watch(&receiver.connections, &receiver.appender) => match never {},
    }
    stopping.send_replace(true);
    receiver.connections.all_closed().await;
}

async fn accept(listener: Listener, receiver: &Arc<Receiver>, is_stopping: &watch::Receiver<bool>) {
    loop {
        let Ok((socket, _)) = listener.0.accept().await else {
            // The process is out of file descriptors, or the client has gone. Both will pass.
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let on_evicted = |count| receiver.metrics.evicted_connections(count);
        let place = receiver.connections.admit(on_evicted).await;
        tokio::spawn(serve_socket(socket, receiver.clone(), place, is_stopping.clone()));
    }
}

async fn serve_socket(
    socket: TcpStream,
    receiver: Arc<Receiver>,
    place: Place,
    mut is_stopping: watch::Receiver<bool>,
) {
    _ = socket.set_nodelay(true);
    let connection = &place.connection;
    _ = connection.socket.set(socket.as_raw_fd());
    // Completes when the connection has to close, with the time that it gets to do so.
    let mut closing = pin!(async {
        tokio::select! {
            () = connection.evicted() => if connection.is_proven() { GRACE } else { Duration::ZERO },
            _ = is_stopping.wait_for(|&is_stopping| is_stopping) => STOPPING_GRACE,
        }
    });
    let Some(acceptor) = receiver.access.acceptor() else {
        return serve_http(socket, &receiver, connection, closing).await;
    };
    let handshake = tokio::select! {
        handshake = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)) => handshake,
        _ = &mut closing => return,
    };
    match handshake {
        Ok(Ok(stream)) => serve_http(stream, &receiver, connection, closing).await,
        // Load balancers probe a port by connecting and hanging up.
        Ok(Err(error)) if error.kind() != io::ErrorKind::InvalidData => {}
        Ok(Err(error)) => receiver.metrics.handshake_failed(&error),
        Err(_timed_out) => {}
    }
}

/// Serves HTTP/1 or HTTP/2, whichever the client begins to speak. Errors of the connection concern
/// only that client, and are ignored.
async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    receiver: &Arc<Receiver>,
    connection: &Arc<Connection>,
    closing: impl Future<Output = Duration>,
) {
    let service = service_fn(|request| {
        let reply = receiver.clone().handle(request, connection.clone());
        async { Ok::<_, Infallible>(reply.await) }
    });
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(CONNECTION_BUFFER_BYTES as usize);
    builder
        .http2()
        .max_concurrent_streams(STREAMS_PER_CONNECTION)
        .max_header_list_size(HEADER_BYTES_MAX)
        .initial_connection_window_size(CONNECTION_BUFFER_BYTES)
        .initial_stream_window_size(CONNECTION_BUFFER_BYTES);
    let mut http = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let mut grace = tokio::select! {
        biased;
        _ = &mut http => return,
        grace = closing => grace,
    };
    // No new request is taken from here on. Those that have reached the log get their replies.
    http.as_mut().graceful_shutdown();
    let deadline = Instant::now() + CLOSING_TIME_MAX;
    while Instant::now() < deadline {
        let was_appending = connection.is_appending();
        let has_ended = timeout(grace, &mut http).await.is_ok();
        if has_ended || !(was_appending || connection.is_appending()) {
            return;
        }
        grace = GRACE;
    }
}
