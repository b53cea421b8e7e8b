//! Mutual TLS between nodes.

use std::time::Duration;

use tonic::transport::{Certificate, ClientTlsConfig, Identity, ServerTlsConfig};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// A node's certificate and key, and the authority whose certificates it accepts.
///
/// Any node may stand in for any other, so all go by one name, wherever they run. What keeps others
/// out is the authority, which must therefore sign for this cluster alone.
#[derive(Clone)]
pub struct Tls {
    authority: Certificate,
    identity: Identity,
}

impl Tls {
    /// The DNS name that every node's certificate must be for.
    pub const NODE_NAME: &str = "etg-node";

    /// From the contents of three PEM files.
    pub fn new(authority: &[u8], certificate: &[u8], key: &[u8]) -> Self {
        Self {
            authority: Certificate::from_pem(authority),
            identity: Identity::from_pem(certificate, key),
        }
    }

    pub(super) fn client(&self) -> ClientTlsConfig {
        ClientTlsConfig::new()
            .domain_name(Self::NODE_NAME)
            .ca_certificate(self.authority.clone())
            .identity(self.identity.clone())
            .timeout(HANDSHAKE_TIMEOUT)
    }

    pub(super) fn server(&self) -> ServerTlsConfig {
        ServerTlsConfig::new()
            .client_ca_root(self.authority.clone())
            .identity(self.identity.clone())
            .timeout(HANDSHAKE_TIMEOUT)
    }
}
