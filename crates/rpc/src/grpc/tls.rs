//! Mutual TLS between nodes.

use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::signature::Ed25519KeyPair;
use etg_store::Manifest;
use rcgen::{CertificateParams, KeyPair};
use tokio::sync::watch;
use tonic::transport::{
    Certificate, ClientTlsConfig, Error as TransportError, Identity, Server, ServerTlsConfig,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// A node's certificate and key, and the authority whose certificates it accepts.
///
/// Any node may stand in for any other, so all go by one name, wherever they run. What keeps others
/// out is the authority, which must therefore sign for this cluster alone.
///
/// Clones share their certificates, which can be [replaced](Self::replace) while they are in use.
#[derive(Clone)]
pub struct Tls(watch::Sender<Certificates>);

#[derive(Clone)]
pub(super) struct Certificates {
    authority: Certificate,
    identity: Identity,
    /// Set if they are a store's own: the [secret](Manifest::node_secret) from which they follow.
    node_secret: Option<u64>,
}

impl Tls {
    /// The DNS name that every node's certificate must be for.
    pub const NODE_NAME: &str = "etg-node";

    /// From the contents of three PEM files.
    pub fn new(authority: &[u8], certificate: &[u8], key: &[u8]) -> Self {
        Self(watch::Sender::new(Certificates {
            authority: Certificate::from_pem(authority),
            identity: Identity::from_pem(certificate, key),
            node_secret: None,
        }))
    }

    /// The store's own certificate, which is its own authority and never expires.
    ///
    /// Its key follows from the `manifest`. So just those can act as a node who can read the store, and there is no file to
    /// copy, renew or lose.
    pub fn of_store(manifest: &Manifest) -> Self {
        let derive = || -> Result<Self, Box<dyn std::error::Error>> {
            let secret = [manifest.id, manifest.node_secret].map(u64::to_be_bytes);
            let seed = digest(&SHA256, secret.as_flattened());
            let key = Ed25519KeyPair::from_seed_unchecked(seed.as_ref())?.to_pkcs8v1()?;
            let key = KeyPair::try_from(key.as_ref())?;
            let pem = CertificateParams::new([Self::NODE_NAME.into()])?.self_signed(&key)?.pem();
            Ok(Self::new(pem.as_bytes(), pem.as_bytes(), key.serialize_pem().as_bytes()))
        };
        let tls = derive().expect("any 32 bytes make a key");
        tls.0.send_modify(|it| it.node_secret = Some(manifest.node_secret));
        tls
    }

    pub(super) fn is_of_store(&self) -> bool {
        self.0.borrow().node_secret.is_some()
    }

    /// If this is the store's own certificate, replaces it with that of a later `manifest`. One without a secret, as from a backup,
    /// changes nothing.
    pub fn follow(&self, manifest: &Manifest) {
        let own = self.0.borrow().node_secret;
        if own.is_some_and(|it| it != manifest.node_secret) && manifest.node_secret != 0 {
            self.replace(&Self::of_store(manifest)).expect("a store's certificate is usable");
        }
    }

    /// Uses the certificates of `other` for new connections, if they are usable. Connections that
    /// are open stay open.
    pub fn replace(&self, other: &Self) -> Result<(), TransportError> {
        let certificates = other.0.borrow().clone();
        Server::builder().tls_config(certificates.server())?;
        self.0.send_replace(certificates);
        Ok(())
    }

    /// The certificates in force, and notice of their replacement.
    pub(super) fn subscribe(&self) -> watch::Receiver<Certificates> {
        self.0.subscribe()
    }
}

impl Certificates {
    /// Whether their key follows from the store's ID alone, which is no secret.
    pub(super) fn are_guessable(&self) -> bool {
        self.node_secret == Some(0)
    }

    pub(super) fn client(&self) -> ClientTlsConfig {
        ClientTlsConfig::new()
            .domain_name(Tls::NODE_NAME)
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
