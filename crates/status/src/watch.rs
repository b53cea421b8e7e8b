//! An assembler's view of the whole cluster, and the status objects that it keeps in the store.
//!
//! The watch runs beside the coordinator and only reads from it, so the work never waits for it.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_assembler::Assembler;
use etg_leader::{Coordinator, Halt};
use etg_rpc::Node;
use etg_store::{Manifest, Pin, Store, StoreError};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, warn};

use crate::followers::{self, HEARTBEAT_INTERVAL};
use crate::input::input_warnings;
use crate::matches::{Matches, shedding_warning};
use crate::readers::Readers;
use crate::report::{self, Addresses, ClusterInfo, Detail, Overview, now_millis};
use crate::snapshot::{Condition, Verdict};
use crate::tracker::Tracker;
use crate::verdict::{Situation, malformed_input, stream_statuses};
use crate::{overdraft, receivers};

/// How often the background tasks run, which is also the length of a sample of the history.
const TICK: Duration = Duration::from_secs(1);
/// A leader reads its planner's progress this often in a tick, so that the history shows peaks.
const READINGS_PER_TICK: u32 = 4;
/// A standby repeats the leader's last verdict for this long, and then says that there is no leader.
const LEADER_VERDICT_TTL: Duration = Duration::from_secs(3);
/// How often the cluster info is written in a folder. In a bucket it is a heartbeat.
const INFO_INTERVAL: Duration = Duration::from_secs(10);
/// How often the store is tried, and how long it is given. A standby would otherwise never find it lost.
const STORE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const STORE_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// A bucket that has no reader is listed for one so many times less often.
const NO_READER_FACTOR: u32 = 4;
const FINAL_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// A leader that works without a fault for this many ticks shows that an earlier halt was put right.
const TICKS_TO_CLEAR_HALT: u32 = 5;

/// The cluster's nodes, as one assembler knows them.
#[derive(Clone, Default)]
pub struct Members {
    /// Where they are called.
    pub addresses: Addresses,
    /// The assemblers other than this one.
    pub peers: Vec<Arc<dyn Node>>,
    /// The collectors.
    pub collectors: Vec<Arc<dyn Node>>,
}

/// Tracks the age of the oldest error that is not yet output, and what that error is waiting for.
pub struct Watch {
    assembler: Arc<Assembler>,
    store: Store,
    pub(crate) manifest: Manifest,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    members: Members,
    suspected_assemblers: Vec<usize>,
    cut_off_collectors: Vec<usize>,
    /// `None` until the store and the other assemblers were asked, as any figure would be a guess.
    tracker: Option<Tracker>,
    /// The last verdict of another assembler that was the leader, and when it was asked.
    leader_verdict: Option<(Instant, Verdict)>,
    has_led: bool,
    /// As in [`ClusterInfo`]. It stays as it is while no collector answers.
    is_followed: Option<bool>,
    /// How long the last two tries of the store have taken, newest first.
    store_seconds: [f64; 2],
    has_lost_store: bool,
    /// Empty unless this node is the leader.
    readers: Readers,
    /// The exporters for which the store is overdrawn.
    holders: Vec<Pin>,
}

impl Watch {
    /// The watch of `assembler`, which works for `store`.
    pub fn new(assembler: Arc<Assembler>, store: Store, manifest: Manifest) -> Self {
        Self { assembler, store, manifest, state: Mutex::default() }
    }

    /// The nodes that are members from now on.
    pub fn set_members(&self, members: Members) {
        self.state.lock().unwrap().members = members;
    }

    /// Runs `coordinator` and watches it. If it halts, the reason is left in the store, where
    /// `etg status` finds it after the nodes have exited.
    pub async fn over(&self, coordinator: &Coordinator) -> Result<(), Halt> {
        let result = tokio::select! {
            biased;
            result = coordinator.run() => result,
            never = self.run(coordinator) => match never {},
        };
        if let Err(halt) = &result {
            _ = timeout(FINAL_WRITE_TIMEOUT, self.store.write_halt(&halt.to_string())).await;
        }
        // A short run may end before the watch has ever seen this node lead.
        if result.is_ok() || self.state.lock().unwrap().has_led {
            let write = async { self.start_tracker().await.is_ok() && self.write_info().await };
            _ = timeout(FINAL_WRITE_TIMEOUT, write).await;
        }
        result
    }

    async fn run(&self, coordinator: &Coordinator) -> Infallible {
        while self.start_tracker().await.is_err() {
            sleep(TICK).await;
        }
        let (history, readers) = (self.record_history(coordinator), self.poll_readers());
        let (peers, collectors) = (self.poll_peers(), self.poll_collectors());
        tokio::join!(history, readers, peers, collectors, self.update_store(), self.check_store()).0
    }

    /// While this node leads on a bucket, it asks the collectors whether they follow the streams.
    async fn poll_collectors(&self) -> Infallible {
        loop {
            let mut pause = TICK / READINGS_PER_TICK;
            if self.store.is_billed() && self.is_leader() {
                let collectors = self.state.lock().unwrap().members.collectors.clone();
                if let Some(follows) = followers::any_follows(&collectors).await {
                    self.state.lock().unwrap().is_followed = Some(follows);
                    pause = HEARTBEAT_INTERVAL;
                }
            }
            sleep(pause).await;
        }
    }

    async fn check_store(&self) -> Infallible {
        loop {
            let asked_at = Instant::now();
            let answer = timeout(STORE_CHECK_TIMEOUT, self.store.has_ended()).await;
            {
                let state = &mut *self.state.lock().unwrap();
                state.has_lost_store = !matches!(answer, Ok(Ok(_)));
                state.store_seconds = [asked_at.elapsed().as_secs_f64(), state.store_seconds[0]];
            }
            sleep(STORE_CHECK_INTERVAL).await;
        }
    }

    /// While this node leads, it reads the readers' reports. If the store fails, the verdict says that.
    async fn poll_readers(&self) -> Infallible {
        loop {
            if !self.is_leader() {
                self.state.lock().unwrap().readers = Readers::default();
                sleep(TICK / READINGS_PER_TICK).await;
                continue;
            }
            let read_at = Instant::now();
            let mut pause = self.store.reader_report_interval();
            if let Ok(reports) = self.store.reader_reports().await {
                if reports.is_empty() && self.store.is_billed() {
                    pause *= NO_READER_FACTOR;
                }
                self.state.lock().unwrap().readers.update(reports, read_at);
                let is_listing_due = self.state.lock().unwrap().readers.is_listing_due();
                if is_listing_due && let Ok(exporters) = self.store.expected_exporters().await {
                    self.state.lock().unwrap().readers.expect(&exporters);
                }
            }
            let obsolete = self.state.lock().unwrap().readers.obsolete();
            join_all(obsolete.iter().map(|name| self.store.forget_reader(name))).await;
            sleep(pause).await;
        }
    }

    /// Starts from what the store and the other assemblers know. In a store that has never had a
    /// leader, errors count as waiting from now on.
    async fn start_tracker(&self) -> Result<(), StoreError> {
        if self.state.lock().unwrap().tracker.is_none() {
            let info = self.store.cluster_info::<ClusterInfo>().await?;
            let mut tracker = Tracker::new(info.map_or(0.0, |info| info.oldest_error_seconds()));
            let asked_at = Instant::now();
            for (_, overview) in self.ask_peers(None, false).await {
                tracker.merge_report(&overview, asked_at);
            }
            self.state.lock().unwrap().tracker = Some(tracker);
        }
        Ok(())
    }

    /// Also warns, once, if all input is malformed.
    async fn record_history(&self, coordinator: &Coordinator) -> Infallible {
        let mut has_warned = false;
        loop {
            let readings = if self.is_leader() { READINGS_PER_TICK } else { 1 };
            for _ in 0..readings {
                sleep(TICK / readings).await;
                if let Some(own) = self.overview(true).filter(|own| own.is_planning && !has_warned)
                    && let Some(verdict) = malformed_input(&self.manifest, own.counts)
                {
                    warn!("{}", verdict.sentence);
                    has_warned = true;
                }
            }
            let state = &mut *self.state.lock().unwrap();
            state.suspected_assemblers = coordinator.suspected_assemblers();
            state.cut_off_collectors = coordinator.cut_off_collectors();
            state.holders = coordinator.retention_holders();
            state.tracker.iter_mut().for_each(Tracker::finish_sample);
        }
    }

    fn is_leader(&self) -> bool {
        self.assembler.health().planning.is_some()
    }

    /// A standby asks the leader, or all assemblers while it knows of no leader. A node that has just
    /// become the leader asks all of them once, as one may have led while this node was cut off.
    async fn poll_peers(&self) -> Infallible {
        let (mut leader, mut was_leader) = (None, false);
        loop {
            sleep(TICK).await;
            let is_leader = self.is_leader();
            if std::mem::replace(&mut was_leader, is_leader) && is_leader {
                continue;
            }
            let asked_at = Instant::now();
            let overviews = self.ask_peers(leader.take().filter(|_| !is_leader), true).await;
            let state = &mut *self.state.lock().unwrap();
            for (peer, overview) in overviews {
                state.tracker.iter_mut().for_each(|it| it.merge_report(&overview, asked_at));
                if overview.is_planning {
                    (leader, state.leader_verdict) =
                        (Some(peer), Some((asked_at, overview.verdict)));
                }
            }
        }
    }

    async fn ask_peers(&self, only: Option<usize>, is_brief: bool) -> Vec<(usize, Overview)> {
        let peers = self.state.lock().unwrap().members.peers.clone();
        let ask = async |peer: usize| {
            Some((peer, report::ask(&*peers[peer], is_brief).await.ok()?.overview?))
        };
        let chosen = (0..peers.len()).filter(|&peer| only.is_none_or(|only| only == peer));
        join_all(chosen.map(ask)).await.into_iter().flatten().collect()
    }

    /// While this node leads, it keeps the cluster info fresh, and deletes the record of an earlier
    /// halt. The deletion waits for some ticks without a fault, because a leader that takes over from
    /// a halted one meets the same problem within moments, unless a fault keeps it from getting there.
    async fn update_store(&self) -> Infallible {
        let (mut written, mut healthy_ticks, mut is_halt_cleared) = (None, 0, false);
        loop {
            if let Some(own) = self.overview(true).filter(|_| self.is_leader()) {
                let (now, is_followed) = (Instant::now(), self.state.lock().unwrap().is_followed);
                let interval =
                    if self.store.is_billed() { HEARTBEAT_INTERVAL } else { INFO_INTERVAL };
                let addresses = self.state.lock().unwrap().members.addresses.clone();
                let is_due = |(at, said): &(Instant, _)| {
                    now >= *at + interval || *said != (is_followed, addresses.clone())
                };
                if written.as_ref().is_none_or(is_due) && self.write_info().await {
                    written = Some((now, (is_followed, addresses)));
                }
                use Condition::*;
                let is_blocked = matches!(
                    own.verdict.condition,
                    NoCollector | SourceUnavailable | StoreUnavailable | Assembling | NoPlanner
                );
                healthy_ticks = if is_blocked { 0 } else { healthy_ticks + 1 };
                if healthy_ticks >= TICKS_TO_CLEAR_HALT && !is_halt_cleared {
                    is_halt_cleared = self.store.forget_halt().await.is_ok();
                }
                sleep(TICK).await;
            } else {
                (written, healthy_ticks, is_halt_cleared) = (None, 0, false);
                sleep(TICK / READINGS_PER_TICK).await;
            }
        }
    }

    /// Returns whether the cluster info was written.
    async fn write_info(&self) -> bool {
        let Some(own) = self.overview(false) else { return false };
        let age_millis = (own.oldest_error_seconds * 1e3) as u64;
        let idle = crate::snapshot::idle_time(own.verdict.condition, &own.detail.streams);
        let info = ClusterInfo {
            idle_millis: idle.map(|it| it.as_millis() as u64),
            addresses: own.detail.addresses,
            output_until_millis: now_millis().saturating_sub(age_millis),
            is_followed: self.state.lock().unwrap().is_followed,
            written_millis: now_millis(),
        };
        let written = self.store.write_cluster_info(&info).await;
        written.inspect_err(|error| debug!("cannot write the cluster info: {error}")).is_ok()
    }

    /// Brings the tracker up to date with this node's planner, and reports on the whole cluster.
    pub(crate) fn overview(&self, is_brief: bool) -> Option<Overview> {
        let (manifest, progress) =
            (&self.manifest, self.assembler.progress().map(receivers::with_distinct_ids));
        let state = &mut *self.state.lock().unwrap();
        state.has_led |= progress.is_some();
        let readers = state.readers.statuses(self.store.reader_report_interval());
        let tracker = state.tracker.as_mut()?;
        let mut streams = Vec::new();
        let verdict = match (&progress, &state.leader_verdict) {
            (Some(progress), _) => {
                streams = stream_statuses(manifest, progress, tracker.oldest_error_seconds());
                tracker.merge_progress(progress, &streams);
                let (counts, oldest_error_seconds) =
                    (tracker.counts, tracker.oldest_error_seconds());
                let (streams, malformed_streak) = (&streams, tracker.malformed_streak());
                Situation {
                    manifest,
                    progress,
                    streams,
                    readers: &readers,
                    holders: &state.holders,
                    counts,
                    malformed_streak,
                    oldest_error_seconds,
                    has_lost_store: state.has_lost_store,
                }
                .verdict()
            }
            (None, Some((at, verdict))) if at.elapsed() < LEADER_VERDICT_TTL => verdict.clone(),
            (None, _) => Condition::NoPlanner.because("No assembler is planning."),
        };
        let detail = (!is_brief).then(|| Detail {
            addresses: state.members.addresses.clone(),
            suspected_collectors: self.assembler.suspected_collectors(),
            cut_off_collectors: state.cut_off_collectors.clone(),
            suspected_assemblers: state.suspected_assemblers.clone(),
            store_seconds: state.store_seconds[0].min(state.store_seconds[1]),
            has_lost_store: state.has_lost_store,
            absence_warning: progress.as_ref().and_then(receivers::absence_warning),
            declaration_warning: progress.as_ref().and_then(receivers::declaration_warning),
            log_headroom_seconds: progress
                .as_ref()
                .and_then(|it| Some(it.log.headroom?.as_secs_f64())),
            shortened_lookback_seconds: progress
                .as_ref()
                .and_then(|it| it.shortened_lookback)
                .map(|it| it.as_secs_f64()),
            overdraft: overdraft::warning(&state.holders).filter(|_| progress.is_some()),
            shedding_warning: progress.as_ref().and_then(shedding_warning),
            matches: progress
                .as_ref()
                .map(|it| Matches::of(&it.output, &it.settings))
                .unwrap_or_default(),
            input_warnings: input_warnings(
                manifest,
                progress.iter().flat_map(|it| &it.streams).map(|it| it.totals),
            ),
            streams,
            receivers: progress.as_ref().map(receivers::statuses).unwrap_or_default(),
            readers,
            history: tracker.history.clone().into(),
        });
        Some(Overview {
            is_planning: progress.is_some(),
            reach: progress.as_ref().map_or(&manifest.settings, |it| &it.settings).bounds.reach,
            oldest_error_seconds: tracker.oldest_error_seconds(),
            counts: tracker.counts,
            verdict,
            detail: detail.unwrap_or_default(),
        })
    }
}
