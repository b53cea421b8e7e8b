//! An HTTP server on threads of its own, for the stand-ins of a bucket and of a backend.

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http::request::Parts;
use http::{HeaderValue, Request, Response, header};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use nix::sys::resource::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

/// Any free port on loopback.
pub const LOOPBACK: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0));
const THREADS: usize = 4;
/// Hundreds of nodes may connect at once.
const BACKLOG: u32 = 8_192;
/// Wide enough that HTTP/2's flow control never holds a client back.
const WINDOW_BYTES: u32 = 64 << 20;

/// Dropping it closes all its connections.
pub struct Server {
    pub address: SocketAddr,
    _runtime: Runtime,
}

impl Server {
    /// Serves HTTP/1.1 and HTTP/2. `answer` is called once a request has arrived whole.
    pub fn start<A, F, B>(name: &str, address: SocketAddr, answer: A) -> Result<Self>
    where
        A: Fn(Parts, Bytes) -> F + Clone + Send + 'static,
        F: Future<Output = Result<Response<B>>> + Send + 'static,
        B: Body<Data = Bytes, Error = Infallible> + Send + 'static,
    {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(THREADS).thread_name(name).enable_all().build()?;
        let listener = runtime.block_on(async { listen(address) })?;
        let address = listener.local_addr()?;
        // The other half of the files that may be open is left for the senders.
        let connections_max =
            (getrlimit(Resource::RLIMIT_NOFILE)?.0 / 2).min(u32::MAX.into()) as usize;
        let places = Arc::new(Semaphore::new(connections_max));
        let free_places = places.clone();
        let service = service_fn(move |request: Request<Incoming>| {
            // Clients' idle connections must not keep others out.
            let is_crowded = free_places.available_permits() < connections_max / 4;
            let (answer, (head, body)) = (answer.clone(), request.into_parts());
            async move {
                let body = read_whole(body).await?;
                let mut response = answer(head, body).await?;
                if is_crowded {
                    response
                        .headers_mut()
                        .insert(header::CONNECTION, HeaderValue::from_static("close"));
                }
                anyhow::Ok(response)
            }
        });
        runtime.spawn(async move {
            while let Ok(place) = places.clone().acquire_owned().await {
                let Ok((socket, _)) = listener.accept().await else {
                    // There are too many open files, until some connection closes.
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    continue;
                };
                _ = socket.set_nodelay(true);
                let mut server = auto::Builder::new(TokioExecutor::new());
                (server.http2().initial_stream_window_size(WINDOW_BYTES))
                    .initial_connection_window_size(WINDOW_BYTES);
                let connection =
                    server.serve_connection(TokioIo::new(socket), service.clone()).into_owned();
                tokio::spawn(async move { (connection.await, drop(place)) });
            }
        });
        Ok(Self { address, _runtime: runtime })
    }
}

fn listen(address: SocketAddr) -> Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket.listen(BACKLOG)?)
}

/// Copies the body, as a bucket keeps it for minutes and must not pin a connection's buffers.
async fn read_whole(mut body: Incoming) -> Result<Bytes> {
    let mut bytes = Vec::with_capacity(body.size_hint().lower() as usize);
    while let Some(frame) = body.frame().await {
        bytes.extend_from_slice(&frame?.into_data().unwrap_or_default());
    }
    Ok(bytes.into())
}
