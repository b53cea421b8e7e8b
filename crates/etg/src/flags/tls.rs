//! The flags for mutual TLS between nodes.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use etg_rpc::grpc::Tls;
use etg_store::Manifest;

/// The file names are those of a Kubernetes TLS secret from cert-manager.
pub const FILES: [&str; 3] = ["ca.crt", "tls.crt", "tls.key"];

#[derive(clap::Args)]
pub struct TlsFlags {
    /// Use mutual TLS between nodes, with the ca.crt, tls.crt and tls.key in this folder
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    /// Use plain text between nodes. Any user of this machine, and off loopback anyone on the network, can then read spans and forge them
    #[arg(long, conflicts_with = "tls")]
    no_tls: bool,
    /// Use mutual TLS with the store's own certificate, which is the default on loopback. Whoever can read the store can act as a node
    #[arg(long, conflicts_with_all = ["tls", "no_tls"])]
    store_tls: bool,
    /// Loaded once, so that replacing the certificates reaches all who use them.
    #[arg(skip)]
    loaded: OnceLock<Tls>,
}

impl TlsFlags {
    pub fn load(&self) -> Result<Option<Tls>> {
        let Some(folder) = &self.tls else { return Ok(None) };
        if self.loaded.get().is_none() {
            _ = self.loaded.set(Self::read(folder)?);
        }
        Ok(self.loaded.get().cloned())
    }

    pub fn uses_store_tls(&self) -> bool {
        self.tls.is_none() && !self.no_tls
    }

    /// The certificates of a node of the store with this `manifest`.
    pub fn load_for(&self, manifest: &Manifest) -> Result<Option<Tls>> {
        match self.uses_store_tls() {
            true => Ok(Some(self.loaded.get_or_init(|| Tls::of_store(manifest)).clone())),
            false => self.load(),
        }
    }

    pub fn folder(&self) -> Option<&Path> {
        self.tls.as_deref()
    }

    pub fn read(folder: &Path) -> Result<Tls> {
        let [authority, certificate, key] = FILES.map(|name| {
            let path = folder.join(name);
            fs::read(&path)
                .with_context(|| format!("cannot read {}; see `etg certs`", path.display()))
        });
        Ok(Tls::new(&authority?, &certificate?, &key?))
    }

    /// Requires TLS off loopback. Spans hold private data, so a reachable node must authenticate
    /// callers.
    pub fn check_listen(&self, address: SocketAddr) -> Result<()> {
        ensure!(
            address.ip().is_loopback() || self.tls.is_some() || self.store_tls || self.no_tls,
            "{address} is not loopback, so it needs --tls DIR; make one with `etg certs DIR`, or \
             give --no-tls on a network that you trust"
        );
        Ok(())
    }
}
