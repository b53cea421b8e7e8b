//! `etg query`: serves the web page and Jaeger's HTTP API.

use std::env;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use etg_query::{Access, Listener, Options};
use tokio::signal::unix::{SignalKind, signal};

use crate::flags::{MEMORY_DEFAULT, StoreFlag, TlsFlags, memory_bytes};
use crate::node::supervised;
use crate::{allocator, log};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreFlag,
    /// Where to serve. Any address but loopback needs TLS and a token
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:16686")]
    listen: SocketAddr,
    /// Where to keep the index, which may be deleted at any time [default: ~/.cache/etg/query]
    #[arg(long, value_name = "DIR")]
    index: Option<PathBuf>,
    /// The memory budget
    #[arg(long, value_name = "SIZE", default_value = MEMORY_DEFAULT, value_parser = memory_bytes)]
    memory: u64,
    /// The certificate chain, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// Its key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Holds the token that clients must give, as a bearer token or as a password
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// For the view of the cluster: the folder of certificates that its nodes use, if they do
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    /// Where the cluster receives spans. An empty page then shows how to connect an SDK
    #[arg(long, value_name = "URL")]
    otlp_endpoint: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    log::start_for_server("query".into());
    supervised::die_with_supervisor()?;
    allocator::return_freed_memory();
    let index_folder = args.index.map_or_else(default_index_folder, Ok)?;
    let cluster_tls = args.tls.as_deref().map(TlsFlags::read).transpose()?;
    let access = Access { tls: args.tls_cert.zip(args.tls_key), token_file: args.token_file };
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let listener = Listener::bind(args.listen, &access).await?;
    // This is the only line on standard output, so that a script can ask for port 0 and read the
    // URL.
    _ = writeln!(io::stdout(), "{}", listener.url()?);

    let options = Options {
        store: args.store.location,
        index_folder,
        memory_bytes: args.memory,
        cluster_tls,
        otlp_endpoint: args.otlp_endpoint,
    };
    // There is nothing to save at exit, because the index is consistent after every commit.
    tokio::select! {
        result = etg_query::serve(listener, options) => result,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// A folder in the user's cache, or in the temporary folder if the cache is not writable.
fn default_index_folder() -> Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let cache = cache.or_else(|| Some(env::home_dir()?.join(".cache")));
    let fallback = env::temp_dir().join(format!("etg-query-{user}"));
    let is_usable = |folder: &PathBuf| {
        etg_query::create_folder(folder).is_ok()
            && folder.symlink_metadata().is_ok_and(|folder| folder.uid() == user)
            && rustix::fs::access(folder, rustix::fs::Access::WRITE_OK).is_ok()
    };
    let mut folders = cache.map(|cache| cache.join("etg/query")).into_iter().chain([fallback]);
    folders.find(is_usable).context("cannot find a writable folder for the index; give --index")
}
