//! `etg query`: a store's traces for people and for Jaeger's clients. It only ever reads the store.
//!
//! [`serve`] runs two things side by side:
//!
//! - `follow` reads the store from a checkpoint, and adds each trace to the `index`: one SQLite file
//!   outside the store, with a row, search terms and a copy for each trace, and counts by group.
//! - `http` answers from that index: the files in `page/`, the page's own API, and `jaeger`'s.
//!
//! A **group** is the traces whose failure began in the same operation of the same service. `surge`
//! finds the groups that fail more than they used to.

mod follow;
mod http;
mod index;
mod jaeger;
mod surge;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use etg_cluster::grpc::Tls;
use etg_otlp::Encoder;
use etg_status::Observer;
use etg_store::{Location, Manifest, Store};
use etg_trace::Decoder;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};

pub use self::http::{Access, Listener};
pub use self::index::create_folder;
use self::index::{Index, Reader};

/// How many requests are worked on at once. The others wait.
const WORKERS: usize = 4;

/// What to serve.
pub struct Options {
    /// The store, which may appear late or be replaced.
    pub store: Location,
    /// Holds the indexes of any number of stores and processes.
    pub index_folder: PathBuf,
    /// The budget of the process.
    pub memory_bytes: u64,
    /// For asking the nodes how they are doing, if they use TLS.
    pub cluster_tls: Option<Tls>,
}

/// Follows the store and answers requests, for ever.
pub async fn serve(listener: Listener, options: Options) -> Result<()> {
    index::create_folder(&options.index_folder)?;
    let app = Arc::new(App {
        limits: Limits::within(options.memory_bytes),
        options,
        runtime: Handle::current(),
        workers: Arc::new(Semaphore::new(WORKERS)),
        source: Mutex::default(),
        freshness: Mutex::default(),
        catch_up: watch::Sender::new(follow::CatchUp::begin()),
    });
    let follower = Arc::clone(&app);
    std::thread::Builder::new().name("follow".into()).spawn(move || follow::run(&follower))?;
    listener.serve(app).await
}

/// The shares of the memory budget.
#[derive(Clone, Copy, Debug)]
struct Limits {
    /// A trace is held up to this weight, and its error spans a little beyond. So is a reply's
    /// list.
    trace_bytes: usize,
    /// A batch of traces is committed at this size. Three are under way.
    batch_bytes: usize,
    /// For SQLite's pages, and as much again for the search terms that it has yet to write.
    cache_bytes: usize,
}

impl Limits {
    fn within(memory_bytes: u64) -> Self {
        let bytes = memory_bytes.min(2 << 30) as usize;
        // A span that is decoded and written as JSON takes up to nine times its weight. One trace
        // of this weight is indexed at a time, and one request works on that much.
        Self { trace_bytes: bytes / 25, batch_bytes: bytes / 40, cache_bytes: bytes / 24 }
    }
}

/// What the follower and the requests share.
struct App {
    options: Options,
    limits: Limits,
    runtime: Handle,
    workers: Arc<Semaphore>,
    source: Mutex<Option<Arc<Source>>>,
    freshness: Mutex<follow::Freshness>,
    catch_up: watch::Sender<follow::CatchUp>,
}

/// A store that is open, with its index.
struct Source {
    store: Store,
    manifest: Manifest,
    decoder: Decoder,
    encoder: Encoder,
    index: Index,
    /// Asks every node, for those who look at the cluster.
    observer: Observer,
    /// Asks only the assemblers, for the one sentence that every view shows.
    brief_observer: Observer,
}

impl Source {
    fn new(store: Store, manifest: Manifest, index: Index, tls: Option<&Tls>) -> Self {
        let rules = manifest.rules();
        let observer = || Observer::new(store.clone(), manifest.clone(), tls.cloned());
        Self {
            decoder: Decoder::new(manifest.input, rules.clone()),
            encoder: Encoder::new(manifest.input, rules),
            observer: observer(),
            brief_observer: observer().without_collectors(),
            store,
            manifest,
            index,
        }
    }
}

impl App {
    fn source(&self) -> Option<Arc<Source>> {
        self.source.lock().unwrap().clone()
    }

    fn has_caught_up(&self) -> bool {
        self.catch_up.borrow().is_done
    }

    /// Does `work` on one snapshot of the index. A store that does not exist yet gives the default.
    async fn read<T: Default + Send + 'static>(
        &self,
        work: impl FnOnce(&Source, &Reader) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let Some(source) = self.source() else { return Ok(T::default()) };
        let permit = Arc::clone(&self.workers).acquire_owned().await?;
        let work = move || {
            // It goes with the work, which a client that hangs up does not stop.
            let _permit = permit;
            let result = source.index.reader().and_then(|reader| work(&source, &reader));
            result.inspect_err(|error| source.index.note_failure(error))
        };
        tokio::task::spawn_blocking(work).await?
    }
}
