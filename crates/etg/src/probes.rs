//! `/healthz` and `/readyz` for an exporter.
//!
//! They are served on a thread of their own, because the Kafka exporter blocks its thread while it waits for the brokers.
//! A backend that is down fails neither, since a restart would not help. The leader reports that, with the exporter's lag.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result};
use etg_status::{Probed, serve_http};
use etg_store::{Manifest, Store};

use crate::flags::StoreFlag;

#[derive(clap::Args)]
pub struct ProbesFlag {
    /// Where to serve /healthz, and /readyz, which succeeds once the store has been opened
    #[arg(long, value_name = "ADDR", value_parser = crate::flags::listening::listen_address)]
    probes: Option<SocketAddr>,
}

#[derive(Default)]
struct Exporter {
    has_store: AtomicBool,
}

impl Probed for Exporter {
    fn reason_not_ready(&self) -> Option<&'static str> {
        (!self.has_store.load(Relaxed)).then_some("waiting for the store")
    }

    fn metrics(&self) -> Option<String> {
        None
    }
}

impl ProbesFlag {
    /// Serves the probes from now on, and waits for `store`.
    pub async fn serve_and_wait(&self, store: &StoreFlag) -> Result<(Store, Manifest)> {
        let exporter = Arc::new(Exporter::default());
        if let Some(address) = self.probes {
            serve(address, exporter.clone())
                .with_context(|| format!("cannot serve the probes on {address}"))?;
        }
        let opened = store.wait().await?;
        exporter.has_store.store(true, Relaxed);
        Ok(opened)
    }
}

/// Serves the probes and the metrics of `exporter` on a thread of their own.
pub fn serve(address: SocketAddr, exporter: Arc<dyn Probed>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    let listener = {
        let _context = runtime.enter();
        tokio::net::TcpListener::from_std(listener)?
    };
    let run = move || runtime.block_on(serve_http(listener, exporter));
    thread::Builder::new().name("probes".into()).spawn(run)?;
    Ok(())
}
