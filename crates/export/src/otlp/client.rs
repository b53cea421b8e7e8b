//! A client for an OTLP receiver, over either transport.

use std::time::{Duration, Instant};

use bytes::Bytes;
use etg_core::Tenant;
use http::{HeaderMap, HeaderName};

use super::outcome::Outcome;
use super::pause::Pause;
use super::standing::Standings;
use super::target::{Protocol, Target};
use super::{grpc, http as over_http, tenant_header};
use crate::ExportError;

/// A request that fails after this long has [stalled](Attempt::has_stalled), also if the timeout is longer.
pub const STALL_TIME: Duration = Duration::from_secs(5);

/// A clone that is made before the first request gets a gRPC connection of its own.
#[derive(Clone)]
pub struct Client {
    pub transport: Transport,
    /// What the answers to the [attempts](Self::attempt) of this client and its clones have asked for.
    pub pause: Pause,
    /// What has become of those attempts. If requests name their tenants, each has its pause there, and `pause` is unused.
    pub standings: Standings,
    pub stall_time: Duration,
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
            standings: Standings::default(),
            stall_time: STALL_TIME.min(target.timeout),
            tenant_header: target.tenant_header.clone(),
        })
    }

    /// A clone that does not share its pause with this client.
    pub fn with_own_pause(&self) -> Self {
        Self { pause: Pause::default(), ..self.clone() }
    }

    /// A clone that uses this client's connection.
    pub fn with_same_connection(&mut self) -> Self {
        if let Transport::Grpc(client) = &mut self.transport {
            client.channel();
        }
        self.clone()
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
        match &mut self.transport {
            Transport::Grpc(client) => client.send(body, HeaderMap::from_iter(header)).await,
            Transport::Http(client) => client.send(body, HeaderMap::from_iter(header)).await,
        }
    }

    /// As [`Self::send`], but it also notes the answer, and tells whether the request has stalled. During a pause of the `tenant`,
    /// the attempt fails without a request.
    pub async fn attempt(&mut self, body: Bytes, tenant: &Tenant) -> Attempt {
        let destination = if self.names_tenants() { tenant.clone() } else { Tenant::default() };
        let (began, standing) = (Instant::now(), self.standings.of(&destination));
        let after = standing.pause();
        if self.names_tenants() && !after.is_zero() {
            let reason = standing.last_failure.to_string();
            return Attempt { outcome: Outcome::Retry { after, reason }, has_stalled: false };
        }
        let outcome = self.send(body, tenant).await;
        self.standings.note(destination, &outcome, began.elapsed());
        if let (Outcome::Retry { after, .. }, false) = (&outcome, self.names_tenants()) {
            self.pause.extend(*after);
        }
        let has_stalled = began.elapsed() >= self.stall_time
            && matches!(outcome, Outcome::Retry { after: Duration::ZERO, .. } | Outcome::Failed(_));
        Attempt { outcome, has_stalled }
    }
}
