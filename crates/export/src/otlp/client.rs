//! A client for an OTLP receiver, over either transport.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use etg_core::Tenant;
use futures::{StreamExt, stream};
use http::{HeaderMap, HeaderName};

use super::outcome::Outcome;
use super::pause::{Pause, TenantPauses};
use super::target::{Protocol, Target};
use super::{grpc, http as over_http, tenant_header};
use crate::ExportError;

/// A request that fails after this long has [stalled](Attempt::has_stalled), also if the timeout is longer.
const STALL_TIME: Duration = Duration::from_secs(5);

/// The requests for the tenants of one batch are sent so many at a time.
const TENANTS_AT_ONCE: usize = 16;

/// A clone that is made before the first request gets a gRPC connection of its own.
#[derive(Clone)]
pub struct Client {
    pub transport: Transport,
    /// What the answers to the [attempts](Self::attempt) of this client and its clones have asked for.
    pub pause: Pause,
    /// These take the place of `pause` if requests name their tenants, so that a throttled tenant keeps no other back.
    tenant_pauses: TenantPauses,
    /// Whether any of those attempts was accepted.
    pub has_accepted: Arc<AtomicBool>,
    stall_time: Duration,
    tenant_header: Option<HeaderName>,
}

#[derive(Clone)]
pub enum Transport {
    Grpc(Box<grpc::Client>),
    Http(over_http::Client),
}

/// What has become of one request.
pub struct Attempt {
    pub outcome: Outcome,
    /// It has failed only after a long wait, as by our timeout or a gateway's. So each further attempt is costly.
    pub has_stalled: bool,
}

impl Client {
    /// Creates a client, which connects on the first request and reconnects as needed.
    pub fn new(target: &Target) -> Result<Self, ExportError> {
        let transport = match target.protocol {
            Protocol::Grpc => grpc::Client::new(target)
                .map(Box::new)
                .map(Transport::Grpc)
                .map_err(|it| format!("{it:?}")),
            Protocol::Http => {
                over_http::Client::new(target).map(Transport::Http).map_err(|it| format!("{it:?}"))
            }
        };
        let transport = transport.map_err(|why| {
            ExportError::Refused(format!("check the URL and certificates: {why}"))
        })?;
        Ok(Self {
            transport,
            pause: Pause::default(),
            tenant_pauses: TenantPauses::default(),
            has_accepted: Arc::default(),
            stall_time: STALL_TIME.min(target.timeout),
            tenant_header: target.tenant_header.clone(),
        })
    }

    /// A clone that does not share its pause with this client.
    pub fn with_own_pause(&self) -> Self {
        Self { pause: Pause::default(), ..self.clone() }
    }

    /// Drops a gRPC connection that is suspect because another has stalled. With HTTP, a timeout drops all of them.
    pub fn disconnect(&mut self) {
        if let Transport::Grpc(client) = &mut self.transport {
            client.disconnect();
        }
    }

    /// Whether a request may have the traces of only one tenant.
    pub fn names_tenants(&self) -> bool {
        self.tenant_header.is_some()
    }

    /// Sends the `body` with the traces of a `tenant`.
    pub async fn send(&mut self, body: Bytes, tenant: &Tenant) -> Outcome {
        let header = self.tenant_header.clone().map(|it| (it, tenant_header::value_of(tenant)));
        let outcome = match &mut self.transport {
            Transport::Grpc(client) => client.send(body, HeaderMap::from_iter(header)).await,
            Transport::Http(client) => client.send(body, HeaderMap::from_iter(header)).await,
        };
        match outcome {
            // Any sender can name a tenant that the backend does not know, and that must not stop the others, even if
            // nothing was accepted yet.
            Outcome::Refused(reason) if self.names_tenants() => {
                Outcome::Failed(format!("{reason}, for the tenant {:?}", tenant.name()))
            }
            outcome => outcome,
        }
    }

    /// Makes an [attempt](Self::attempt) with each of the `bodies`, side by side.
    pub async fn attempt_all(&mut self, bodies: Vec<(Tenant, Bytes)>) -> Vec<Attempt> {
        if let [(tenant, body)] = &bodies[..] {
            return vec![self.attempt(body.clone(), tenant).await];
        } else if let Transport::Grpc(client) = &mut self.transport {
            client.channel();
        }
        let attempts = Vec::from_iter(bodies.into_iter().map(|(tenant, body)| {
            let mut client = self.clone();
            async move { client.attempt(body, &tenant).await }
        }));
        let attempts: Vec<_> = stream::iter(attempts).buffered(TENANTS_AT_ONCE).collect().await;
        if attempts.iter().any(|it| it.has_stalled) {
            self.disconnect();
        }
        attempts
    }

    /// As [`Self::send`], but it also notes a pause, and tells whether the request has stalled. During a pause of the `tenant`,
    /// the attempt fails without a request.
    pub async fn attempt(&mut self, body: Bytes, tenant: &Tenant) -> Attempt {
        let (began, after) = (Instant::now(), self.tenant_pauses.remaining(tenant));
        if !after.is_zero() {
            let reason = format!("with a request to pause the tenant {:?}", tenant.name());
            return Attempt { outcome: Outcome::Retry { after, reason }, has_stalled: false };
        }
        let outcome = self.send(body, tenant).await;
        match outcome {
            Outcome::Retry { after, .. } if self.names_tenants() => {
                self.tenant_pauses.extend(tenant, after);
            }
            Outcome::Retry { after, .. } => self.pause.extend(after),
            _ => {}
        }
        self.has_accepted.fetch_or(outcome.failure().is_none(), Relaxed);
        let has_stalled = began.elapsed() >= self.stall_time
            && matches!(outcome, Outcome::Retry { after: Duration::ZERO, .. } | Outcome::Failed(_));
        Attempt { outcome, has_stalled }
    }
}
