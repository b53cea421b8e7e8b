//! The socket, TLS, and the bounds on connections.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};

use super::guard::{Admitted, Guard};
use crate::App;

const CONNECTIONS_MAX: usize = 512;
/// For a handshake, and for the head of each request.
const PATIENCE: Duration = Duration::from_secs(10);
/// So that a client that stops reading does not keep its place and its reply for ever.
const CONNECTION_TIME_MAX: Duration = Duration::from_secs(600);
const HEAD_BYTES_MAX: usize = 32 << 10;
const TOKEN_BYTES_MIN: usize = 16;

/// Who may connect, and how. Any address but loopback needs both.
#[derive(Clone, Debug, Default)]
pub struct Access {
    /// PEM files: the certificate chain and its key.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// A file that holds the token.
    pub token_file: Option<PathBuf>,
}

/// A socket that is bound, and not served yet.
pub struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
    guard: Guard,
}

impl Listener {
    /// Refuses to show spans to a network in the clear, or to anyone who asks.
    pub async fn bind(address: SocketAddr, access: &Access) -> Result<Self> {
        ensure!(
            address.ip().to_canonical().is_loopback()
                || (access.tls.is_some() && access.token_file.is_some()),
            "{address} is not on loopback, so give --tls-cert, --tls-key and --token-file"
        );
        let tls = access.tls.as_ref().map(|(chain, key)| acceptor(chain, key)).transpose()?;
        let guard = Guard::new(access.token_file.as_deref().map(read_token).transpose()?);
        let socket = TcpListener::bind(address).await;
        let socket =
            socket.with_context(|| format!("cannot listen on {address}; give another --listen"))?;
        Ok(Self { socket, tls, guard })
    }

    /// The page's address.
    pub fn url(&self) -> Result<String> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        Ok(format!("{scheme}://{}", self.socket.local_addr()?))
    }

    pub(crate) async fn serve(self, app: Arc<App>) -> Result<()> {
        let router = super::router(app, self.guard);
        let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
        let mut strangers = VecDeque::<(JoinHandle<()>, Admitted)>::new();
        loop {
            let Ok((stream, _)) = self.socket.accept().await else {
                // Out of descriptors, or the client left. Both pass.
                sleep(Duration::from_millis(50)).await;
                continue;
            };
            _ = stream.set_nodelay(true);
            // The oldest stranger makes way, or those with no token could keep everyone out.
            strangers.retain(|(task, admitted)| !task.is_finished() && !admitted.get());
            if places.available_permits() == 0
                && let Some((oldest, _)) = strangers.pop_front()
            {
                oldest.abort();
            }
            let place = Arc::clone(&places).acquire_owned().await?;
            let admitted = Admitted::default();
            let (router, tls) = (router.clone(), self.tls.clone());
            let connection = admitted.clone();
            let task = tokio::spawn(async move {
                let _place = place;
                let Some(tls) = tls else { return converse(stream, router, connection).await };
                if let Ok(Ok(stream)) = timeout(PATIENCE, tls.accept(stream)).await {
                    converse(stream, router, connection).await;
                }
            });
            strangers.push_back((task, admitted));
        }
    }
}

/// What goes wrong with one connection is its client's business.
async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router, admitted: Admitted) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request| {
        request.extensions_mut().insert(admitted.clone());
        router.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(HEAD_BYTES_MAX);
    let connection = http.serve_connection(TokioIo::new(stream), service);
    let mut connection = std::pin::pin!(connection);
    if timeout(CONNECTION_TIME_MAX / 2, connection.as_mut()).await.is_err() {
        connection.as_mut().graceful_shutdown();
        _ = timeout(CONNECTION_TIME_MAX / 2, connection).await;
    }
}

fn acceptor(chain: &Path, key: &Path) -> Result<TlsAcceptor> {
    let certificates = CertificateDer::pem_file_iter(chain)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read certificates from {}", chain.display()))?;
    let key = PrivateKeyDer::from_pem_file(key)
        .with_context(|| format!("cannot read a key from {}", key.display()))?;
    let config = ServerConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates, key)
        .context("--tls-cert and --tls-key do not go together")?;
    Ok(Arc::new(config).into())
}

fn read_token(file: &Path) -> Result<String> {
    let text = std::fs::read_to_string(file);
    let token = text.with_context(|| format!("cannot read {}", file.display()))?.trim().to_owned();
    ensure!(
        token.len() >= TOKEN_BYTES_MIN,
        "the token needs {TOKEN_BYTES_MIN} characters or more; `openssl rand -hex 24` makes one"
    );
    Ok(token)
}
