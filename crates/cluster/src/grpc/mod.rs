//! [`Node`]s on sockets.

mod strangers;
mod tls;

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::TryStreamExt;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Channel, Endpoint, Error as TransportError, Server};
use tonic::{Code, Request, Response, Status};
use tower::limit::GlobalConcurrencyLimitLayer;

use self::strangers::Strangers;
pub use self::tls::Tls;
use crate::protocol::wire::node_client::NodeClient;
use crate::protocol::wire::node_server::{self, NodeServer};
use crate::protocol::{Answer, Call, CallError, Node, wire};

/// A reply full of spans, or the IDs of a block full of errors, with room to spare.
const MESSAGE_BYTES_MAX: usize = 4 << 20;
/// Each frame of a reply is a system call, and those of HTTP/2 have 16 kB by default.
const FRAME_BYTES_MAX: u32 = 256 << 10;
/// These only clear away dead connections. Takeover does not wait for them.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);

/// Raised when a change would make an old and a new node misunderstand each other.
const PROTOCOL: u64 = 3;
const PROTOCOL_HEADER: &str = "etg-protocol";
const STORE_HEADER: &str = "etg-store";

/// A node's answer to a caller that is of another cluster.
pub const OTHER_STORE: &str = "it works for another store; give all the same --store";

/// What makes a node one of this cluster.
#[derive(Clone)]
pub struct Credentials {
    /// From the store's manifest, which holds all the settings that nodes must agree on.
    pub store_id: u64,
    /// With this, both ends of every connection prove who they are.
    pub tls: Option<Tls>,
}

/// The headers of a call to a node of the store with this ID.
pub fn headers(store_id: u64) -> [(&'static str, u64); 2] {
    [(PROTOCOL_HEADER, PROTOCOL), (STORE_HEADER, store_id)]
}

/// Refuses by the headers alone. A stranger's message could take a hundred times its size once it is
/// decoded, and one that never ends would hold one of the few places for calls.
fn check_headers(request: Request<()>, store_id: u64) -> Result<Request<()>, Status> {
    let number = |name| request.metadata().get(name)?.to_str().ok()?.parse::<u64>().ok();
    if number(PROTOCOL_HEADER) != Some(PROTOCOL) {
        return Err(Status::permission_denied(format!(
            "it speaks only protocol {PROTOCOL}; run the same version of etg"
        )));
    }
    if number(STORE_HEADER) != Some(store_id) {
        return Err(Status::permission_denied(OTHER_STORE));
    }
    Ok(request)
}

/// What a node of one role takes on. Both ends keep to it, which bounds the memory of messages.
#[derive(Clone, Copy, Debug)]
pub struct CallLimits {
    request_bytes: usize,
    calls_per_caller: usize,
    calls: usize,
    /// Frees the place of a request that never arrives whole.
    call_time: Option<Duration>,
}

impl CallLimits {
    /// A collector takes few requests at a time, which may be large, and answers at once.
    pub const COLLECTOR: Self = Self {
        request_bytes: 1 << 20,
        calls_per_caller: 4,
        calls: 8,
        call_time: Some(Duration::from_secs(10)),
    };
    /// An assembler takes tiny requests, which may wait and work for long.
    pub const ASSEMBLER: Self =
        Self { request_bytes: 1 << 10, calls_per_caller: 64, calls: 1024, call_time: None };
}

/// A node at an address. It is connected on first use, and again whenever that is needed.
pub struct Remote {
    client: NodeClient<Channel>,
    store_id: u64,
    calls: Semaphore,
}

impl Remote {
    /// The node at `address`, a host and a port. A name is looked up for each new connection.
    pub fn new(
        address: &str,
        credentials: &Credentials,
        call_limits: CallLimits,
    ) -> Result<Self, TransportError> {
        let endpoint = match &credentials.tls {
            Some(tls) => {
                Endpoint::from_shared(format!("https://{address}"))?.tls_config(tls.client())?
            }
            None => Endpoint::from_shared(format!("http://{address}"))?,
        };
        let channel = endpoint
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_TIMEOUT)
            .max_frame_size(FRAME_BYTES_MAX)
            .connect_lazy();
        let client = NodeClient::new(channel).max_decoding_message_size(MESSAGE_BYTES_MAX);
        let calls = Semaphore::new(call_limits.calls_per_caller);
        Ok(Self { client, store_id: credentials.store_id, calls })
    }
}

#[async_trait]
impl Node for Remote {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        let _permit = self.calls.acquire().await.expect("the semaphore is never closed");
        let mut request = Request::new(wire::Request { call: Some(call) });
        for (name, number) in headers(self.store_id) {
            request.metadata_mut().insert(name, number.into());
        }
        let reply = self.client.clone().call(request).await.map_err(|status| {
            let message = status.message().to_owned();
            match status.code() {
                Code::FailedPrecondition => CallError::Unable(message),
                Code::DataLoss => CallError::StreamChanged(message),
                _ => {
                    let cause = std::iter::successors(status.source(), |&error| error.source());
                    CallError::Unreachable(cause.last().map_or(message, ToString::to_string))
                }
            }
        })?;
        reply.into_inner().answer.ok_or_else(|| CallError::Unreachable("empty reply".into()))
    }
}

struct Service {
    node: Arc<dyn Node>,
    strangers: Arc<Strangers>,
}

#[async_trait]
impl node_server::Node for Service {
    async fn call(&self, request: Request<wire::Request>) -> Result<Response<wire::Reply>, Status> {
        if let Some(caller) = request.remote_addr() {
            self.strangers.recognise(caller);
        }
        let wire::Request { call } = request.into_inner();
        let call = call.ok_or_else(|| Status::unimplemented("it does not know this call"))?;
        match self.node.call(call).await {
            Ok(answer) => Ok(Response::new(wire::Reply { answer: Some(answer) })),
            Err(CallError::Unable(reason)) => Err(Status::failed_precondition(reason)),
            Err(CallError::StreamChanged(how)) => Err(Status::data_loss(how)),
            Err(CallError::Unreachable(reason)) => Err(Status::unavailable(reason)),
        }
    }
}

/// Answers calls to `node` for ever.
pub async fn serve(
    listener: TcpListener,
    node: Arc<dyn Node>,
    credentials: &Credentials,
    call_limits: CallLimits,
) -> Result<(), TransportError> {
    let store_id = credentials.store_id;
    let strangers = Arc::new(Strangers::default());
    let service = NodeServer::new(Service { node, strangers: strangers.clone() });
    let service = service.max_decoding_message_size(call_limits.request_bytes);
    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
    let incoming =
        incoming.try_filter(|socket| std::future::ready(strangers.admit(socket).is_ok()));
    let mut server = Server::builder()
        .http2_keepalive_interval(Some(IDLE_KEEPALIVE_INTERVAL))
        // Twice, as abandoned calls linger for a moment.
        .max_concurrent_streams(2 * call_limits.calls_per_caller as u32)
        .initial_connection_window_size(128 << 10);
    if let Some(tls) = &credentials.tls {
        server = server.tls_config(tls.server())?;
    }
    if let Some(call_time) = call_limits.call_time {
        server = server.timeout(call_time);
    }
    server
        .layer(GlobalConcurrencyLimitLayer::new(call_limits.calls))
        .add_service(InterceptedService::new(service, move |call| check_headers(call, store_id)))
        .serve_with_incoming(incoming)
        .await
}
