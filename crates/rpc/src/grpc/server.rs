//! Answers calls to a node, within bounds on what any caller can make it hold.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::TryStreamExt;
use tokio::net::TcpListener;
use tonic::service::{InterceptorLayer, LayerExt};
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Error as TransportError, Server};
use tonic::{Request, Response, Status};
use tower::limit::GlobalConcurrencyLimitLayer;
use zstd::bulk::Compressor;

use super::tls::Tls;
use super::unauthenticated::Unauthenticated;
use super::wire::control_server::{Control, ControlServer};
use super::wire::planning_server::{Planning, PlanningServer};
use super::wire::work_server::{Work, WorkServer};
use super::wire::{
    CONTROL_CALLS_PER_CALLER, CallLimits, Credentials, Frame, PLANNING_CALLS_MAX, PROTOCOL,
    PROTOCOL_HEADER, STORE_HEADER, ZONE_HEADER,
};
use crate::protocol::{Answer, Call, Node, Priority, decode, encode};

const IDLE_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);
/// Twice what a node's headers take, as HTTP/2 counts them, with the longest host name.
const HEADER_BYTES_MAX: u32 = 2 << 10;
const CONTROL_REQUEST_BYTES_MAX: usize = 64;
const CONTROL_CALLS_MAX: usize = 1024;
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    /// Making a compressor takes as long as compressing a small reply.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
}

/// A node's answer to a caller that is of another cluster.
pub const OTHER_STORE: &str = "it works for another store; give all the same --store";
/// How its answer to a caller of a release with another protocol begins.
pub const OTHER_PROTOCOL: &str = "it speaks only protocol";

/// Refuses a caller by the headers alone. A message can take many times its size once it is decoded,
/// and one that never ends would hold one of the few places for calls.
fn check_headers(request: Request<()>, store_id: u64) -> Result<Request<()>, Status> {
    let number = |name| header(&request, name);
    if number(PROTOCOL_HEADER) != Some(PROTOCOL) {
        return Err(Status::permission_denied(format!(
            "{OTHER_PROTOCOL} {PROTOCOL}; run the same version of etg"
        )));
    }
    if number(STORE_HEADER) != Some(store_id) {
        return Err(Status::permission_denied(OTHER_STORE));
    }
    Ok(request)
}

fn header<T>(request: &Request<T>, name: &str) -> Option<u64> {
    request.metadata().get(name)?.to_str().ok()?.parse().ok()
}

#[derive(Clone)]
struct Service {
    node: Arc<dyn Node>,
    zone: Option<u64>,
}

impl Service {
    /// Whether the reply to `request` may leave the zone. Its bytes then cost a hundred times as much as compressing them does.
    fn may_leave_zone(&self, request: &Request<Frame>) -> bool {
        match self.zone.zip(header(request, ZONE_HEADER)) {
            Some((own, callers)) => own != callers,
            None => !request.remote_addr().is_some_and(|it| it.ip().to_canonical().is_loopback()),
        }
    }

    async fn answer(
        &self,
        request: Request<Frame>,
        is_control: bool,
    ) -> Result<Response<Frame>, Status> {
        let may_leave_zone = self.may_leave_zone(&request);
        let call = decode(&request.into_inner().message)
            .ok()
            .filter(|call: &Call| (call.priority() == Priority::Control) == is_control);
        let mut result =
            self.node.call(call.ok_or_else(|| Status::invalid_argument("malformed call"))?).await;
        let items = match &mut result {
            Ok(Answer::Spans(spans)) => std::mem::take(&mut spans.pieces),
            _ => Default::default(),
        };
        let mut frame = Frame { message: encode(&result).into(), items, decompressed_bytes: 0 };
        if may_leave_zone && !frame.items.is_empty() {
            frame.decompressed_bytes = frame.items.len() as u32;
            frame.items = COMPRESSOR.with_borrow_mut(|it| it.compress(&frame.items))?.into();
        }
        Ok(Response::new(frame))
    }
}

#[async_trait]
impl Work for Service {
    async fn call(&self, request: Request<Frame>) -> Result<Response<Frame>, Status> {
        self.answer(request, false).await
    }
}

#[async_trait]
impl Planning for Service {
    async fn call(&self, request: Request<Frame>) -> Result<Response<Frame>, Status> {
        self.answer(request, false).await
    }
}

#[async_trait]
impl Control for Service {
    async fn call(&self, request: Request<Frame>) -> Result<Response<Frame>, Status> {
        self.answer(request, true).await
    }
}

/// Answers calls to `node` for ever.
pub async fn serve(
    listener: TcpListener,
    node: Arc<dyn Node>,
    credentials: &Credentials,
    limits: CallLimits,
) -> Result<(), TransportError> {
    let (store_id, unauthenticated) = (credentials.store_id, Arc::new(Unauthenticated::default()));
    let service = Service { node, zone: credentials.zone_hash() };
    let work = WorkServer::new(service.clone()).max_decoding_message_size(limits.request_bytes);
    let planning =
        PlanningServer::new(service.clone()).max_decoding_message_size(limits.request_bytes);
    let control = ControlServer::new(service).max_decoding_message_size(CONTROL_REQUEST_BYTES_MAX);
    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
    let mut incoming = incoming
        .try_filter_map(|socket| std::future::ready(Ok(unauthenticated.register(socket).ok())));
    let work = GlobalConcurrencyLimitLayer::new(limits.calls).named_layer(work);
    let planning = GlobalConcurrencyLimitLayer::new(PLANNING_CALLS_MAX).named_layer(planning);
    let control = GlobalConcurrencyLimitLayer::new(CONTROL_CALLS_MAX).named_layer(control);
    let mut certificates = credentials.tls.as_ref().map(Tls::subscribe);
    // Twice, as abandoned calls linger for a moment.
    let streams_max = 2 * (limits.calls_per_caller + PLANNING_CALLS_MAX) + CONTROL_CALLS_PER_CALLER;
    // A server's certificates are fixed, so a new one takes over the socket when they are replaced.
    // The connections of the former server go on in their own tasks, under the same limits.
    loop {
        let mut server = Server::builder()
            .http2_keepalive_interval(Some(IDLE_KEEPALIVE_INTERVAL))
            .max_concurrent_streams(streams_max as u32)
            // A node that has stalled finds all the calls and probes that were given up meanwhile. By default, 20 of those
            // would pass for an attack, and end the connection with all the calls that are still wanted.
            .http2_max_pending_accept_reset_streams(Some(2 * streams_max))
            .http2_max_header_list_size(HEADER_BYTES_MAX)
            .initial_connection_window_size(128 << 10);
        // Connections outlast their certificates, unless anyone could have made them.
        let mut revocation = None;
        if let Some(certificates) = &mut certificates {
            let in_force = certificates.borrow_and_update().clone();
            server = server.tls_config(in_force.server())?;
            revocation = in_force.are_guessable().then(|| certificates.clone());
        }
        if let Some(call_time) = limits.call_time {
            server = server.timeout(call_time);
        }
        let unauthenticated = unauthenticated.clone();
        let authenticate = move |call| {
            if revocation.as_ref().is_some_and(|it| !it.borrow().are_guessable()) {
                return Err(Status::unauthenticated("the store has a new certificate"));
            }
            let call = check_headers(call, store_id)?;
            call.remote_addr().into_iter().for_each(|it| unauthenticated.authenticate(it));
            Ok(call)
        };
        let serving = server
            .layer(InterceptorLayer::new(authenticate))
            .add_service(work.clone())
            .add_service(planning.clone())
            .add_service(control.clone())
            .serve_with_incoming(&mut incoming);
        tokio::select! {
            served = serving => return served,
            Some(()) = async { certificates.as_mut()?.changed().await.ok() } => {}
        }
    }
}
