//! Taking a snapshot from outside the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use etg_core::Version;
use etg_rpc::Node;
use etg_rpc::grpc::{CallLimits, Credentials, OTHER_PROTOCOL, Remote, Tls};
use etg_store::{Manifest, Store};
use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::input::input_warnings;
use crate::report::{
    self, Addresses, ClusterInfo, Detail, NodeReport, Overview, Ping, REPORT_TIMEOUT, now_millis,
};
use crate::snapshot::{
    ClusterStatus, Condition, Counts, NodeState, NodeStatus, ReaderStatus, Role, Verdict,
    unread_unit,
};
use crate::stored::StoredProgress;
use crate::verdict::malformed_input;
use crate::words::{bytes, sanitize};
use crate::{nodes, readers, receivers};

/// A store that leaves one request unanswered for this long is reported as unavailable.
pub const STORE_TIMEOUT: Duration = Duration::from_secs(3);
/// Reading the progress from the store takes about a dozen requests.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// However many people are looking, the assemblers are asked no more often than this.
const STATUS_TTL: Duration = Duration::from_millis(500);
/// The collectors, of which there may be a thousand, are asked no more often than this.
const COLLECTORS_TTL: Duration = Duration::from_secs(2);
/// Without a leader, a snapshot takes about a dozen store requests, and a bucket charges for each.
const BILLED_TTL: Duration = Duration::from_secs(5);
/// So often it is checked that the leader works on this very store, and not on a copy of it.
const COPY_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const OF_A_COPY: &str = "No cluster works on this store. The nodes that it names work on another copy of it, which has newer output.";
const OF_ANOTHER_RELEASE: &str =
    "The nodes are running a release that this program cannot ask. Use the `etg` of that release.";
const SILENT_STORE: &str = "the store does not answer";
const TEXT_CHARS_MAX: usize = 600;

type Answers = Vec<Result<NodeReport, String>>;

/// Takes snapshots of one store's cluster. Keep it between snapshots, as it holds the connections.
pub struct Observer {
    store: Store,
    manifest: Manifest,
    /// The certificates that the user has given.
    tls: Option<Tls>,
    asks_collectors: bool,
    state: Mutex<State>,
}

struct State {
    /// The newest that was read, which has the nodes' secret.
    manifest: Manifest,
    credentials: Credentials,
    remotes: BTreeMap<String, Arc<dyn Node>>,
    addresses: Addresses,
    collectors: Option<(Instant, Answers)>,
    /// One for each of those answers. The leader finds a collector cut off only once it has work for it.
    pings: Vec<Ping>,
    /// The latest snapshot, and when it expires.
    last: Option<(Instant, ClusterStatus)>,
    /// When the store was last found to have the leader's output.
    compared_at: Option<Instant>,
    /// What the latest snapshot has read from the store, as no leader answered.
    info: Option<ClusterInfo>,
}

impl Observer {
    /// For `store`, whose nodes are called with `tls` if they use it.
    pub fn new(store: Store, manifest: Manifest, tls: Option<Tls>) -> Self {
        let (remotes, addresses, collectors, pings, last, compared_at, info) = Default::default();
        let credentials = Addresses::default().credentials(&manifest, tls.clone());
        let state = Mutex::new(State {
            manifest: manifest.clone(),
            credentials,
            remotes,
            addresses,
            collectors,
            pings,
            last,
            compared_at,
            info,
        });
        Self { store, manifest, tls, asks_collectors: true, state }
    }

    /// The ID of the store whose nodes it asks.
    pub fn store_id(&self) -> u64 {
        self.manifest.id
    }

    /// An observer that makes no calls to collectors, and omits them from its snapshots.
    pub fn without_collectors(self) -> Self {
        Self { asks_collectors: false, ..self }
    }

    /// A recent snapshot. It never fails: what is wrong is in its verdict.
    pub async fn status(&self) -> ClusterStatus {
        let state = &mut *self.state.lock().await;
        if let Some((_, last)) = state.last.as_ref().filter(|(until, _)| Instant::now() < *until) {
            return last.clone();
        }
        let status = sanitized(self.take(state).await);
        let has_planner = status.nodes.iter().any(|node| node.state == NodeState::Planning);
        let is_costly = self.store.is_billed() && !has_planner;
        let ttl = if is_costly { BILLED_TTL } else { STATUS_TTL };
        state.last.insert((Instant::now() + ttl, status)).1.clone()
    }

    /// What a leader has last written to the store, if none has answered for the last [`Self::status`].
    pub async fn info_in_place_of_an_answer(&self) -> Option<ClusterInfo> {
        self.state.lock().await.info.clone()
    }

    /// The folders that the collectors read on their own machines, as of the last [`Self::status`].
    pub async fn stream_folders(&self) -> Vec<String> {
        let state = self.state.lock().await;
        let collectors = state.collectors.iter().flat_map(|(_, answers)| answers).flatten();
        let mut folders: Vec<_> = collectors.filter_map(|report| report.folder.clone()).collect();
        folders.dedup();
        folders
    }

    /// Asks the assemblers at the addresses that are known. If none of them leads, the cluster may
    /// have moved, so the addresses are read from the store and those assemblers are asked instead.
    async fn take(&self, state: &mut State) -> ClusterStatus {
        let mut assemblers = state.ask_assemblers().await;
        let (mut info, mut is_store_silent) = (None, false);
        if !best_overview(&assemblers).is_some_and(|overview| overview.is_planning) {
            let read = timeout(STORE_TIMEOUT, self.store.cluster_info::<ClusterInfo>()).await;
            (is_store_silent, info) = (read.is_err(), read.ok().and_then(Result::ok).flatten());
            let has_moved =
                info.as_ref().is_some_and(|it| self.set_addresses(state, &it.addresses));
            if !is_store_silent && self.follow_upgrade(state).await || has_moved {
                assemblers = state.ask_assemblers().await;
            }
        }
        let overview = best_overview(&assemblers).cloned();
        let planner = overview.as_ref().filter(|overview| overview.is_planning);
        state.info = info.clone().filter(|_| planner.is_none());
        if let Some(planner) = planner
            && self.is_behind(planner, state).await
        {
            let mut status = self.blank_status();
            self.fill_from_store(&mut status, info, false).await;
            status.verdict = Condition::Stopped.because(OF_A_COPY);
            return status;
        }
        if planner.is_some_and(|planner| self.set_addresses(state, &planner.detail.addresses)) {
            assemblers = state.ask_assemblers().await;
        }
        if self.asks_collectors {
            state.refresh_collectors().await;
        }
        let no_detail = Detail::default();
        let detail = planner.map_or(&no_detail, |planner| &planner.detail);
        let of_disk = timeout(REPORT_TIMEOUT, self.disk_warnings()).await.unwrap_or_default();
        let mut status = ClusterStatus {
            matches: detail.matches.clone(),
            warnings: warnings(&assemblers, detail, of_disk),
            receivers: detail.receivers.clone(),
            readers: detail.readers.clone(),
            nodes: state.nodes(&assemblers, detail),
            ..self.blank_status()
        };
        if let Some(overview) = overview.clone() {
            status.oldest_error_seconds = Some(overview.oldest_error_seconds);
            status.reach = overview.reach.to_string();
            (status.verdict, status.counts) = (overview.verdict, overview.counts);
            (status.streams, status.history) = (overview.detail.streams, overview.detail.history);
        }
        if is_store_silent {
            status.verdict = without_planner(&Err(SILENT_STORE.into()), None, false, false, false);
        } else if planner.is_none() {
            let lacks_tls = state.addresses.uses_tls && self.tls.is_none();
            self.fill_from_store(&mut status, info, lacks_tls).await;
            if state.addresses.uses_tls && !lacks_tls {
                explain_certificates(&mut status, &assemblers);
            }
            explain_releases(&mut status, &assemblers, state.manifest.version);
        }
        let suspects_all = !state.addresses.collectors.is_empty()
            && detail.suspected_collectors.len() == state.addresses.collectors.len();
        nodes::blame_collectors(&mut status, suspects_all);
        let faults = nodes::faults(&status.nodes);
        let causes = detail.absence_warning.clone().into_iter().chain(faults.clone());
        nodes::explain(&mut status.verdict, &Vec::from_iter(causes), detail.store_seconds);
        status.warnings.extend(faults);
        if self.store.is_billed() && self.manifest.log.is_some_and(|it| it.is_with_store) {
            status.warnings.extend(status.receivers.iter().filter_map(|it| it.port_warning()));
        }
        status
    }

    /// Returns whether the store's version has risen since the last look, which may have given the nodes another certificate.
    async fn follow_upgrade(&self, state: &mut State) -> bool {
        if state.manifest.version < Version::NEWEST
            && let Ok(Ok(Some(manifest))) = timeout(STORE_TIMEOUT, self.store.manifest()).await
            && manifest.version > state.manifest.version
        {
            state.manifest = manifest;
            self.reconnect(state);
            return true;
        }
        false
    }

    fn reconnect(&self, state: &mut State) {
        state.credentials = state.addresses.credentials(&state.manifest, self.tls.clone());
        state.remotes.clear();
    }

    /// Returns whether the addresses have changed.
    fn set_addresses(&self, state: &mut State, addresses: &Addresses) -> bool {
        let has_moved = state.addresses != *addresses;
        if has_moved {
            (state.addresses, state.collectors) = (addresses.clone(), None);
            self.reconnect(state);
        }
        has_moved
    }

    fn blank_status(&self) -> ClusterStatus {
        ClusterStatus {
            time_millis: now_millis(),
            reach: self.manifest.settings.bounds.reach.to_string(),
            unread_unit: unread_unit(&self.manifest).into(),
            ..ClusterStatus::default()
        }
    }

    /// Whether the store lacks a window that this `leader` has finished. A backup has the ID and the addresses of its original, so
    /// only that tells the two apart.
    async fn is_behind(&self, leader: &Overview, state: &mut State) -> bool {
        if state.compared_at.is_some_and(|it| it.elapsed() < COPY_CHECK_INTERVAL) {
            return false;
        }
        let finished = leader.counts.windows.saturating_sub(leader.counts.windows_open);
        let latest = timeout(REPORT_TIMEOUT, self.store.latest_window()).await;
        let is_behind = matches!(latest, Ok(Ok(it)) if it.map_or(0, |it| it.next().0) < finished);
        state.compared_at = (!is_behind).then(Instant::now);
        is_behind
    }

    /// Sentences about a store in a folder: whether its disk is nearly full, and what that has cost.
    async fn disk_warnings(&self) -> Vec<String> {
        let Ok(Some(disk)) = self.store.disk().await else { return Vec::new() };
        let is_nearly_full = disk.free_bytes < disk.reserve_bytes() / 2 * 3;
        let nearly_full = is_nearly_full.then(|| {
            let free = bytes(disk.free_bytes);
            format!("The store's disk is nearly full, with {free} free. Free some space.")
        });
        let low_watermark = self.store.low_watermark().await.ok().filter(|it| it.is_early);
        let deleted_early = low_watermark.map(|it| {
            format!(
                "Traces before window {} were deleted before they reached --retain-size, because \
                 etg had filled the store's disk. Free some space, or lower that limit.",
                it.window
            )
        });
        nearly_full.into_iter().chain(deleted_early).collect()
    }

    /// Completes a snapshot from the store, when no leader has answered.
    async fn fill_from_store(
        &self,
        status: &mut ClusterStatus,
        info: Option<ClusterInfo>,
        no_tls: bool,
    ) {
        let is_running = status.nodes.iter().any(|node| node.state != NodeState::Unreachable);
        let (stored, halt, damage) = tokio::join!(
            timeout(PROGRESS_TIMEOUT, StoredProgress::read(&self.store, &self.manifest)),
            timeout(STORE_TIMEOUT, self.store.halt()),
            timeout(STORE_TIMEOUT, self.store.reported_damage())
        );
        let stored = match stored {
            Ok(stored) => stored.map_err(|error| error.to_string()),
            Err(_) => Err(SILENT_STORE.into()),
        };
        let halt = halt.ok().and_then(Result::ok).flatten();
        status.verdict = without_planner(&stored, halt, info.is_some(), is_running, no_tls);
        let stored_age = info.map(|info| info.oldest_error_seconds());
        status.oldest_error_seconds = status.oldest_error_seconds.or(stored_age);
        if let Ok(stored) = stored {
            status.reach = stored.settings.bounds.reach.to_string();
            status.streams = stored.stream_statuses(&self.manifest);
            let totals = stored.streams.iter().map(|it| it.totals);
            status.warnings.extend(input_warnings(&self.manifest, totals));
            status.matches = crate::matches::Matches::of(&stored.output, &stored.settings);
            status.counts = Counts::new(
                &status.streams,
                stored.output,
                stored.held,
                stored.windows,
                stored.windows_open,
            );
            if stored.has_ended {
                status.oldest_error_seconds = Some(0.0);
            }
            match malformed_input(&self.manifest, status.counts) {
                Some(malformed) if stored.has_ended => status.verdict = malformed,
                // Whoever gets the cluster going again should learn that this alone will not help.
                Some(malformed) => status.verdict.sentence += &format!(" {}", malformed.sentence),
                None => {}
            }
        }
        if let Ok(Ok(Some(report))) = damage {
            let sentence = readers::damage(&report.name, &report.health);
            match status.verdict.condition {
                Condition::Done => status.verdict = Condition::ReaderFailing.because(sentence),
                _ => status.warnings.push(sentence),
            }
        }
        if status.verdict.condition == Condition::Done
            && let Ok(Ok(exporters)) =
                timeout(STORE_TIMEOUT, readers::unfinished_exporters(&self.store)).await
        {
            status.readers = exporters;
            status.warnings.extend(status.readers.iter().filter_map(ReaderStatus::warning));
            if let Some(verdict) = readers::verdict(&status.readers) {
                status.verdict = verdict;
            }
        }
        if !is_running {
            status.nodes.clear();
        }
    }
}

impl ClusterStatus {
    /// All that is known if the store cannot even be opened, for this `reason`.
    pub fn without_store(reason: &str) -> Self {
        let sentence = format!("The store does not answer, so no node can be found: {reason}.");
        let verdict = Condition::StoreUnavailable.because(sentence);
        sanitized(Self { time_millis: now_millis(), verdict, ..Self::default() })
    }
}

/// Nodes that break a handshake off are running, although none answers.
fn explain_certificates(status: &mut ClusterStatus, assemblers: &Answers) {
    let mut refusals = assemblers.iter().filter_map(|it| it.as_ref().err());
    let is_of_handshake = |it: &&String| it.contains("certificate") || it.contains("fatal alert");
    if status.verdict.condition == Condition::Stopped
        && let Some(refusal) = refusals.find(is_of_handshake)
    {
        status.verdict = Condition::NoPlanner.because(format!(
            "The nodes are running, but their certificates and those of --tls do not work together: \
             {refusal}. If they have expired, no trace is output until you replace them."
        ));
    }
}

/// Adds what an upgrade has to do with the lack of a leader, in a store of this `version`.
fn explain_releases(status: &mut ClusterStatus, assemblers: &Answers, version: Version) {
    let mut refusals = assemblers.iter().filter_map(|it| it.as_ref().err());
    if status.verdict.condition == Condition::Stopped
        && refusals.any(|it| it.contains(OTHER_PROTOCOL))
    {
        status.verdict = Condition::NoPlanner.because(OF_ANOTHER_RELEASE);
    }
    if version < Version::NEWEST && status.verdict.condition != Condition::Done {
        status.warnings.push(format!(
            "The store has version {version}, and assemblers of this release wait until it has \
             version {}. Their log says what holds that up, and so does `etg upgrade`.",
            Version::NEWEST
        ));
    }
}

fn warnings(assemblers: &Answers, detail: &Detail, of_disk: Vec<String>) -> Vec<String> {
    let warnings = assemblers.iter().flatten().filter_map(|report| report.warning.clone());
    let warnings = warnings
        .chain(detail.absence_warning.clone())
        .chain(detail.declaration_warning.clone())
        .chain(detail.shortened_lookback_seconds.map(receivers::short_log_warning))
        .chain(detail.log_headroom_seconds.and_then(receivers::headroom_warning))
        .chain(nodes::store_warning(detail.store_seconds))
        .chain(of_disk)
        .chain(detail.input_warnings.clone())
        .chain(detail.overdraft.clone())
        .chain(detail.shedding_warning.clone())
        .chain(detail.readers.iter().filter_map(ReaderStatus::warning));
    Vec::from_iter(BTreeSet::from_iter(warnings))
}

fn without_planner(
    stored: &Result<StoredProgress, String>,
    halt: Option<String>,
    has_info: bool,
    is_running: bool,
    lacks_tls: bool,
) -> Verdict {
    use Condition::*;
    match (stored, halt) {
        (Ok(stored), _) if stored.has_ended && stored.has_given_up => Done.because(
            "The streams have ended. The output lacks what was given up with `etg accept-gap`.",
        ),
        (Ok(stored), _) if stored.has_ended => {
            Done.because("The streams have ended, and every error trace is output.")
        }
        (_, Some(halt)) => Halted.because(format!("The cluster has halted: {halt}. After that, start it again.")),
        (Err(error), _) => StoreUnavailable.because(format!("No leader answers, and {error}.")),
        _ if is_running => NoPlanner.because("No assembler is planning, so nothing is being read; if none is running, start `etg assembler`."),
        (Ok(stored), _) if !has_info && stored.windows == 0 => {
            Stopped.because("No cluster has worked on this store yet; start `etg up`.")
        }
        _ if lacks_tls => {
            Stopped.because("The cluster uses TLS; give --tls to see how it is doing.")
        }
        _ => Stopped.because("No node answers: the cluster is stopped, or out of reach from here. Start it with `etg up`, or see why its nodes have exited."),
    }
}

/// The overview of a leader if there is one. Among equals, the one with the youngest oldest error.
fn best_overview(assemblers: &Answers) -> Option<&Overview> {
    let overviews = assemblers.iter().flatten().filter_map(|report| report.overview.as_ref());
    overviews.min_by(|a, b| {
        let by_age = a.oldest_error_seconds.total_cmp(&b.oldest_error_seconds);
        b.is_planning.cmp(&a.is_planning).then(by_age)
    })
}

fn sanitized(mut status: ClusterStatus) -> ClusterStatus {
    let names = status.streams.iter_mut().map(|stream| &mut stream.name);
    let of_nodes =
        status.nodes.iter_mut().flat_map(|node| node.problem.iter_mut().chain([&mut node.address]));
    let of_readers = status.readers.iter_mut().flat_map(|reader| {
        reader.health.trouble.iter_mut().chain(&mut reader.health.warning).chain([&mut reader.name])
    });
    for text in names
        .chain(of_nodes)
        .chain(of_readers)
        .chain(&mut status.warnings)
        .chain([&mut status.verdict.sentence])
    {
        *text = sanitize(text, TEXT_CHARS_MAX);
    }
    status
}

impl State {
    async fn ask_assemblers(&mut self) -> Answers {
        self.ask(self.addresses.assemblers.clone()).await
    }

    async fn refresh_collectors(&mut self) {
        if self.collectors.as_ref().is_none_or(|(at, _)| at.elapsed() >= COLLECTORS_TTL) {
            let addresses = self.addresses.collectors.clone();
            let remotes = Vec::from_iter(addresses.iter().map(|it| self.remote(it.clone()).ok()));
            let pings = join_all(remotes.into_iter().map(|remote| async {
                let Some(remote) = remote else { return Ping::Inconclusive };
                report::ping(&*remote).await
            }));
            let (answers, pings) = tokio::join!(self.ask(addresses), pings);
            (self.collectors, self.pings) = (Some((Instant::now(), answers)), pings);
        }
    }

    async fn ask(&mut self, addresses: Vec<String>) -> Answers {
        let remotes: Vec<_> = addresses.into_iter().map(|address| self.remote(address)).collect();
        let ask = async |remote: Result<Arc<dyn Node>, String>| report::ask(&*remote?, false).await;
        let calls: Vec<_> = remotes.into_iter().map(ask).collect();
        join_all(calls).await
    }

    fn remote(&mut self, address: String) -> Result<Arc<dyn Node>, String> {
        if let Some(known) = self.remotes.get(&address) {
            return Ok(known.clone());
        }
        let remote = Remote::new(&address, &self.credentials, CallLimits::COLLECTOR);
        let remote = Arc::new(remote.map_err(|error| error.to_string())?);
        Ok(self.remotes.entry(address).or_insert(remote).clone())
    }

    fn nodes(&self, assemblers: &Answers, detail: &Detail) -> Vec<NodeStatus> {
        let collectors = self.collectors.as_ref().map_or(&[][..], |(_, answers)| answers);
        let describe = |role, addresses: &[String], answers: &[_], suspects: &[usize]| {
            let nodes = addresses.iter().zip(answers).enumerate();
            let nodes = nodes.map(|(id, (at, it))| node(role, id, at, it, suspects.contains(&id)));
            nodes.collect::<Vec<_>>()
        };
        let Addresses { assemblers: assemblers_at, collectors: collectors_at, .. } =
            &self.addresses;
        let mut collectors =
            describe(Role::Collector, collectors_at, collectors, &detail.suspected_collectors);
        let is_source_well = self.pings.contains(&Ping::Quick);
        for collector in collectors.iter_mut().filter(|it| it.problem.is_none()) {
            let has_failed = is_source_well && self.pings[collector.id] == Ping::Failed;
            if has_failed || detail.cut_off_collectors.contains(&collector.id) {
                collector.state = NodeState::CutOff;
            }
        }
        let has_lost_store = |answer: &Result<NodeReport, String>| {
            Some(answer.as_ref().ok()?.overview.as_ref()?.detail.has_lost_store)
        };
        let has_lost_store = Vec::from_iter(assemblers.iter().map(has_lost_store));
        let mut assemblers =
            describe(Role::Assembler, assemblers_at, assemblers, &detail.suspected_assemblers);
        // If none reaches the store, it is the store that has the fault.
        if has_lost_store.contains(&Some(false)) {
            for assembler in assemblers.iter_mut().filter(|it| has_lost_store[it.id] == Some(true))
            {
                assembler.state = NodeState::CutOff;
            }
        }
        [assemblers, collectors].concat()
    }
}

fn node(
    role: Role,
    id: usize,
    address: &str,
    answer: &Result<NodeReport, String>,
    is_avoided: bool,
) -> NodeStatus {
    let state = match answer {
        Err(_) => NodeState::Unreachable,
        Ok(report) if report.is_leaving => NodeState::Leaving,
        Ok(report) if report.exclusion.is_some() => NodeState::Excluded,
        Ok(_) if is_avoided => NodeState::Avoided,
        Ok(NodeReport { overview: Some(own), .. }) if own.is_planning => NodeState::Planning,
        Ok(_) if role == Role::Assembler => NodeState::StandingBy,
        Ok(_) => NodeState::Serving,
    };
    let usage = answer.as_ref().map(|report| report.usage).unwrap_or_default();
    let problem =
        answer.as_ref().map_or_else(|error| Some(error.clone()), |it| it.exclusion.clone());
    NodeStatus { role, id, address: address.into(), state, problem, usage }
}

/// Web servers need to await a snapshot on any thread.
const _: fn(&Observer) = |observer| _ = Box::new(observer.status()) as Box<dyn Send + '_>;
