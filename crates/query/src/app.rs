//! The state that the follower and the request handlers share.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use etg_lookback::Lookback;
use etg_rpc::grpc::Tls;
use etg_span::TraceId;
use etg_status::Observer;
use etg_store::{History, Location, Manifest, Store};
use etg_trace::Pattern;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};

use crate::api::Pairs;
use crate::freshness::{CatchUp, Freshness};
use crate::incidents::IncidentWatch;
use crate::index::{Family, Index, Limits, Loaded, Loading, Period, Reader, View, now_micros};
use crate::liveness::Liveness;
use crate::reply::{Replies, Reply};
use crate::traffic::TrafficWatch;

/// The number of requests that are processed concurrently. Further requests wait.
const WORKERS: usize = 5;
/// So many of them may write traces. Large traces wait for each other on their workers, and must leave one for the lists.
const TRACE_WORKERS: usize = WORKERS - 1;

/// Its result is `None` if it is not known where the streams of that store are.
pub type OpenLookback =
    Box<dyn Fn(Store, Manifest) -> BoxFuture<'static, Result<Option<Lookback>>> + Send + Sync>;

/// What to serve.
pub struct Options {
    /// The store, which may appear late or be replaced.
    pub store: Location,
    /// Holds the indexes of any number of stores and processes.
    pub index_folder: PathBuf,
    /// The most disk space that the index may take. Beyond it, the oldest traces are dropped.
    pub index_bytes_max: u64,
    /// Whether the index is also written to the store, for other servers to start from.
    pub shares_index: bool,
    /// Whether all of an index that is found in a bucket is copied in the background, which makes later lookups faster.
    pub copies_index: bool,
    /// Whether this process divides the indexing of bursts with others. With four, each needs less than half of the CPU. It is off by
    /// default, since for a process alone it only adds requests and a delay. Turn it on wherever several serve one store
    /// (`journal/dividing-the-indexing.md`).
    pub divides_indexing: bool,
    /// The budget of the process.
    pub memory_bytes: u64,
    /// For asking the nodes how they are doing, if they use TLS.
    pub cluster_tls: Option<Tls>,
    /// The URL at which the cluster receives spans. The page shows it until there is a trace.
    pub otlp_endpoint: Option<String>,
    /// Opens the streams, for traces that were not kept.
    pub open_lookback: Option<OpenLookback>,
    /// The groups that come last in every list, and of which nobody is told.
    pub muted: Vec<Pattern>,
}

/// What the follower and the requests share.
pub struct App {
    pub options: Options,
    pub limits: Limits,
    /// How often a bucket is asked for its manifest, low watermark and newest plan.
    pub bucket_check_interval: Duration,
    /// The indexing is divided from a window of this size on, which is about 80,000 spans of OTLP.
    pub burst_window_bytes: u64,
    /// How many parts other processes have indexed for this one.
    pub parts_from_others: AtomicU64,
    pub runtime: Handle,
    workers: Arc<Semaphore>,
    trace_workers: Arc<Semaphore>,
    replies: Arc<Replies>,
    pub source: Mutex<Option<Arc<Source>>>,
    freshness: [Mutex<Freshness>; 2],
    /// For each destination of notifications, why it is not being told.
    pub notification_troubles: Mutex<BTreeMap<String, Option<String>>>,
    pub catch_up: watch::Sender<CatchUp>,
    /// Why the store can be followed no further.
    pub fatal_error: watch::Sender<Option<String>>,
    /// When the index last caught up. The moves of traces before that were only the store's past, read again.
    pub caught_up_micros: AtomicU64,
}

/// A store that is open, with its index.
pub struct Source {
    pub store: Store,
    pub manifest: Manifest,
    pub index: Index,
    /// What the follower of each family has read of the store. It outlasts a failure of that.
    pub histories: [Mutex<History>; 2],
    /// Queries every node, for the cluster view.
    pub observer: Observer,
    pub liveness: Arc<Liveness>,
    pub traffic: Arc<TrafficWatch>,
    pub incidents: Arc<IncidentWatch>,
}

impl Source {
    pub fn new(store: Store, manifest: Manifest, index: Index, tls: Option<&Tls>) -> Self {
        let observer = || Observer::new(store.clone(), manifest.clone(), tls.cloned());
        Self {
            histories: [History::new(&manifest); 2].map(Mutex::new),
            observer: observer(),
            traffic: Arc::default(),
            incidents: Arc::default(),
            liveness: Arc::new(Liveness::new(observer().without_collectors())),
            store,
            manifest,
            index,
        }
    }

    pub fn loading(&self, limits: Limits) -> Loading {
        Loading { format: self.manifest.input, bytes_max: limits.trace_bytes }
    }
}

impl App {
    pub fn new(options: Options) -> Self {
        Self {
            limits: Limits::within(options.memory_bytes, options.index_bytes_max),
            replies: Arc::new(Replies::new(options.memory_bytes as usize / 8)),
            options,
            bucket_check_interval: Duration::from_secs(10),
            burst_window_bytes: 12_000_000,
            parts_from_others: AtomicU64::new(0),
            runtime: Handle::current(),
            workers: Arc::new(Semaphore::new(WORKERS)),
            trace_workers: Arc::new(Semaphore::new(TRACE_WORKERS)),
            source: Mutex::default(),
            freshness: Default::default(),
            notification_troubles: Mutex::default(),
            catch_up: watch::Sender::new(CatchUp::begin()),
            fatal_error: watch::Sender::new(None),
            caught_up_micros: AtomicU64::new(0),
        }
    }

    pub fn freshness_of(&self, family: Family) -> MutexGuard<'_, Freshness> {
        self.freshness[family as usize].lock().unwrap()
    }

    /// That of the error traces, with the troubles of both families. Until both have caught up, it counts the windows of both.
    pub fn freshness(&self) -> Freshness {
        let [errors, sampled] =
            [Family::Errors, Family::Sampled].map(|it| self.freshness_of(it).now());
        let sampled_windows = if sampled.has_caught_up { 0 } else { sampled.windows_behind };
        Freshness {
            windows_behind: errors.windows_behind.max(sampled_windows),
            has_ended: errors.has_ended && sampled.has_ended,
            trouble: errors
                .trouble
                .or(sampled.trouble.map(|it| format!("{it} (this stops only the sampled traces)"))),
            merge_trouble: errors.merge_trouble.or(sampled.merge_trouble),
            ..errors
        }
    }

    /// For how long the sampled traces have not been level with the error traces.
    pub fn sampled_lag(&self) -> Duration {
        let [errors, sampled] =
            [Family::Errors, Family::Sampled].map(|it| self.freshness_of(it).complete_at);
        errors
            .zip(sampled)
            .map_or(Duration::ZERO, |(errors, sampled)| errors.duration_since(sampled))
    }

    pub fn source(&self) -> Option<Arc<Source>> {
        self.source.lock().unwrap().clone()
    }

    /// What to tell users while the index lacks traces that the store has.
    pub fn size_warning(&self) -> Option<&'static str> {
        let index = &self.source()?.index;
        let is_cut =
            std::iter::once(index).chain(index.sampled.as_deref()).any(|it| it.snapshot().is_cut());
        is_cut.then_some("it has reached --index-size and dropped the oldest traces, which `etg show` still finds")
    }

    /// A view of all groups in `period`, with the nodes' word on whether a silence is a calm.
    pub async fn view(&self, period: Period) -> View {
        if let Some(liveness) = self.source().map(|it| it.liveness.clone()) {
            liveness.ask_nodes().await;
        }
        self.view_as_heard(period)
    }

    /// The same, by what the nodes have last said.
    pub fn view_as_heard(&self, period: Period) -> View {
        let view = View { muted: self.options.muted.clone(), ..View::of(period) };
        let Some(source) = self.source() else { return view };
        let (known, is_watched) = source.incidents.known();
        let complete_at = self.freshness_of(Family::Errors).complete_at;
        View {
            heard: source.liveness.heard(complete_at.filter(|_| self.has_caught_up())),
            known,
            is_watched,
            sampled_lag: self.sampled_lag().as_secs() as i64,
            traffic: source.traffic.traffic(),
            ..view
        }
    }

    /// Brings the known incidents up to date, once the index has caught up. If it `saves` them and cannot, it tries again next time.
    pub async fn watch_incidents(&self, saves: bool) -> Result<()> {
        let source = self.source().filter(|_| self.has_caught_up());
        let Some((store, incidents)) = source.map(|it| (it.store.clone(), it.incidents.clone()))
        else {
            return Ok(());
        };
        incidents.look(self, &store).await?;
        if saves {
            // The index reports a store that fails, and one that is read-only is no fault.
            _ = incidents.save(&store).await;
        }
        Ok(())
    }

    /// Takes a sample of the span metrics, and returns how long to wait before the next.
    pub async fn sample_traffic(&self) -> Duration {
        // The source is not held meanwhile, as its index could then not be opened again.
        let Some((store, traffic)) = self.source().map(|it| (it.store.clone(), it.traffic.clone()))
        else {
            return Duration::from_secs(1);
        };
        traffic.sample(&store, self.options.shares_index).await
    }

    pub fn mark_caught_up(&self) {
        self.catch_up.send_if_modified(|it| {
            if !it.is_done {
                self.caught_up_micros.store(now_micros(), Relaxed);
            }
            !std::mem::replace(&mut it.is_done, true)
        });
    }

    pub fn has_caught_up(&self) -> bool {
        self.catch_up.borrow().is_done
    }

    /// What loads the trace `id` for a request with these `params`.
    ///
    /// While the index catches up, a trace that it has as still arriving may have been output long ago. So that counts as
    /// not found, unless the request accepts an incomplete answer.
    pub fn finder(
        &self,
        id: TraceId,
        params: &Pairs,
        bytes_max: usize,
    ) -> impl Fn(&Source, &Reader) -> Result<Option<Loaded>> + use<> {
        let hides_snapshots = !self.has_caught_up() && params.text("incomplete").is_none();
        move |source, reader| {
            let loaded = reader.load(source.manifest.input, id, bytes_max)?;
            Ok(loaded.filter(|it| !(hides_snapshots && it.is_arriving())))
        }
    }

    /// Runs `work` on one snapshot of the index. Returns the default value if there is no store
    /// yet.
    pub async fn read<T: Default + Send + 'static>(
        &self,
        work: impl FnOnce(&Source, &Reader) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let Some(source) = self.source() else { return Ok(T::default()) };
        let permit = Arc::clone(&self.workers).acquire_owned().await?;
        let work = move || {
            // The task owns the permit, because it keeps running if the client disconnects.
            let _permit = permit;
            let result = work(&source, &source.index.reader());
            result.inspect_err(|error| source.index.discard_if_damaged(error))
        };
        tokio::task::spawn_blocking(work).await?
    }

    /// Runs `work` that writes traces as JSON, off the async threads. It runs again if there was no room for its reply.
    pub async fn reply(
        &self,
        work: impl Fn(&Source, &Reader) -> Result<Option<Vec<u8>>> + Send + Sync + 'static,
    ) -> Result<Option<Reply>> {
        let reply = self.reply_with(move |source, reader| Ok(work(source, reader)?.zip(Some(()))));
        Ok(reply.await?.map(|(reply, ())| reply))
    }

    /// As [`Self::reply`], for `work` that also returns something else.
    pub async fn reply_with<T: Send + 'static>(
        &self,
        work: impl Fn(&Source, &Reader) -> Result<Option<(Vec<u8>, T)>> + Send + Sync + 'static,
    ) -> Result<Option<(Reply, T)>> {
        let (work, mut turn) = (Arc::new(work), None);
        loop {
            let (work, replies) = (Arc::clone(&work), Arc::clone(&self.replies));
            let permit = Arc::clone(&self.trace_workers).acquire_owned().await?;
            let admitted = self.read(move |source, reader| {
                let _permit = permit;
                Ok(work(source, reader)?.map(|(json, more)| Ok((replies.admit(json)?, more))))
            });
            let bytes = match admitted.await?.transpose() {
                Ok(reply) => return Ok(reply),
                Err(bytes) => bytes,
            };
            if turn.is_none() {
                turn = Some(self.replies.queue.lock().await);
            }
            self.replies.await_room(bytes).await;
        }
    }
}
