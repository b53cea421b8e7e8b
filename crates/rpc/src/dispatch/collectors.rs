//! The collectors as an assembler sees them: which one to ask, and what a failure means.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_core::{Availability, Block, NodeIncarnation};
use etg_planner::{Cause, Failure};
use etg_source::SourceError;
use etg_store::Manifest;
use etg_stream::StreamId;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};

use super::lost_source;
use super::peers::{CallStatus, Patience, Peers, Witnesses};
use super::placement::{NodeKey, Placement, Readable};
use crate::protocol::{Answer, Call, CallError, Node};
use crate::watchdog::Step;

/// Ten times what a call takes at peak load, and a tenth of the wait that a fault may cost.
const SILENCE_MIN: Duration = Duration::from_millis(300);
/// For so long, a call that is merely slow is put down to the source's last failure. It is most likely the next try.
const FAILURE_KEPT: Duration = Duration::from_secs(10);

/// One list of collectors. It is replaced as a whole when collectors are added or removed.
pub struct Collectors {
    /// The collectors' health, and the calls to them.
    pub peers: Peers,
    pub(super) placement: Placement,
    /// The place in the list of the collector with each key.
    places: BTreeMap<NodeKey, usize>,
    pub(super) manifest: Arc<Manifest>,
    /// When the source was last found unavailable, and why.
    last_failure: Mutex<Option<(Instant, String)>>,
}

/// What decides the order in which collectors are asked.
#[derive(Clone, Copy, Debug)]
pub enum Route<'a> {
    /// For the ends of some streams of this one's group, in the query of this number. Four collectors
    /// from all over the list take turns, so that a copy of a file that has stopped growing cannot make
    /// its stream look silent.
    Ends(StreamId, u64),
    /// For a new block of this stream, in the turn of this number.
    Index(StreamId, u64),
    /// For a block that this collector has indexed. If that one has since restarted it has nothing, and
    /// its blocks are left with those that stood in for it.
    Block(&'a Block, NodeIncarnation),
}

impl Route<'_> {
    /// After so many queries for the ends, the same collector is asked again.
    pub const ENDS_TURNS: u64 = 4;

    fn stream(&self) -> StreamId {
        match *self {
            Self::Ends(stream, _) | Self::Index(stream, _) => stream,
            Self::Block(block, _) => block.stream,
        }
    }
}

impl Collectors {
    /// The `collectors`, each with what it can read of the streams in the `manifest`.
    pub fn new(collectors: Vec<(Arc<dyn Node>, Readable)>, manifest: Arc<Manifest>) -> Self {
        let (nodes, readable): (_, Vec<_>) = collectors.into_iter().unzip();
        let placement = Placement::new(manifest.streams.len(), &readable);
        let mut peers = Peers::new("collector", nodes, SILENCE_MIN);
        peers.share_their_streams = manifest.topic.is_some() || manifest.log.is_some();
        let places = placement.keys.iter().copied().zip(0..).collect();
        Self { peers, placement, places, manifest, last_failure: Mutex::default() }
    }

    /// The list that replaces this one. It keeps what is known of the health of those `collectors` that stay.
    pub fn succeeded_by(&self, collectors: Vec<(NodeKey, Arc<dyn Node>, Readable)>) -> Self {
        let (keys, collectors): (Vec<_>, _) =
            collectors.into_iter().map(|(key, node, readable)| (key, (node, readable))).unzip();
        let mut next = Self::new(collectors, self.manifest.clone());
        next.peers.inherit_from(&self.peers);
        next.places = keys.iter().copied().zip(0..).collect();
        next.placement.keys = keys;
        next
    }

    /// The key of the collector at this place in the list.
    pub fn key(&self, node: usize) -> NodeKey {
        self.placement.keys[node]
    }

    /// Looks for collectors that have lost their source, and gives suspects their work back.
    pub async fn watch(&self) -> Infallible {
        tokio::select! {
            biased;
            never = self.peers.watch_suspects() => never,
            never = self.peers.watch_for_mass_failures() => never,
            never = lost_source::watch(&self.peers) => never,
        }
    }

    /// Excludes those that are far worse than the others. One with its own copy of some files may be the only one to have them.
    pub async fn exclude_outliers(&self) -> Infallible {
        match self.peers.share_their_streams {
            true => self.peers.exclude_outliers().await,
            false => std::future::pending().await,
        }
    }

    /// Those that are cut off from the streams, which others reach.
    pub fn without_source(&self) -> Vec<usize> {
        (0..self.peers.count()).filter(|&node| self.peers.has_lost_source(node)).collect()
    }

    /// Takes another assembler's word that those with these `keys` are cut off, until they show otherwise.
    pub fn avoid_cut_off(&self, keys: &[NodeKey]) {
        let nodes = keys.iter().filter_map(|key| self.places.get(key));
        for &node in nodes.filter(|&&it| !self.peers.has_lost_source(it)) {
            lost_source::give_up_on(&self.peers, node);
            self.peers.found_slow.notify_one();
        }
    }

    /// Those that have said that they are excluded.
    pub fn excluded(&self) -> Vec<usize> {
        (0..self.peers.count()).filter(|&node| self.peers.is_excluded(node)).collect()
    }

    /// Takes another assembler's word that those with these `keys` are excluded, until they say otherwise.
    pub fn avoid_excluded(&self, keys: &[NodeKey]) {
        for &node in keys.iter().filter_map(|key| self.places.get(key)) {
            self.peers.suspect(node, "it is excluded");
        }
    }

    /// How available the worst of `streams` has been in the last `period`. For each stream the best report counts, as
    /// any other may be due to that collector alone.
    pub async fn recall(
        &self,
        streams: impl Iterator<Item = StreamId>,
        period: Duration,
    ) -> Availability {
        let mut best = BTreeMap::from_iter(streams.map(|stream| (stream, Availability::InDoubt)));
        let ask = |node| {
            // An answer that is missed can cost traces a reach, which is worth some patience.
            let limit = self.peers.silence() * if self.peers.is_suspect(node) { 1 } else { 3 };
            timeout(limit, self.peers.call(node, Call::Recall(period)))
        };
        let mut answers = FuturesUnordered::from_iter((0..self.peers.count()).map(ask));
        while best.values().any(|&it| it != Availability::Steady)
            && let Some(answer) = answers.next().await
        {
            let Ok(Ok(Answer::Recalled(reports))) = answer else { continue };
            for (stream, reported) in reports {
                best.entry(stream).and_modify(|it| *it = reported.max(*it));
            }
        }
        best.into_values().min().unwrap_or(Availability::Steady)
    }

    /// How long ago a planner first asked one of them where streams end, as far as they answer.
    pub async fn first_query_age(&self) -> Option<Duration> {
        let answers = join_all((0..self.peers.count()).map(|node| self.peers.probe(node))).await;
        answers.into_iter().filter_map(|health| health?.first_query_age).max()
    }

    /// The collector that is preferred above all for `route`, if there is one, and the key for the
    /// rendezvous order of the others.
    fn preferred(&self, route: Route) -> (Option<usize>, u64) {
        let readers = self.placement.readers(route.stream());
        match route {
            Route::Ends(_, query) => {
                let quarter = [0, 2, 1, 3][(query % Route::ENDS_TURNS) as usize];
                (readers.get(readers.len() * quarter / 4).copied(), quarter as u64)
            }
            Route::Block(block, NodeIncarnation { node, incarnation }) => {
                let has_it = |&node: &usize| {
                    readers.binary_search(&node).is_ok() && self.peers.is_current(node, incarnation)
                };
                (self.places.get(&node).copied().filter(has_it), block.digest ^ block.start.offset)
            }
            Route::Index(..) => (None, 0),
        }
    }

    fn order(&self, route: Route) -> Box<dyn Iterator<Item = usize> + Send + '_> {
        if let Route::Index(stream, turn) = route {
            return Box::new(self.placement.for_indexing(stream, turn));
        }
        let (preferred, key) = self.preferred(route);
        let others = self.placement.by_rendezvous(route.stream(), key);
        Box::new(preferred.into_iter().chain(others.filter(move |&node| Some(node) != preferred)))
    }

    /// Streams of one group can be read by the same collectors.
    pub fn group(&self, stream: StreamId) -> usize {
        self.placement.group(stream)
    }

    /// `streams`, divided into their groups.
    pub fn in_groups(&self, streams: &[StreamId]) -> Vec<Vec<StreamId>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for &stream in streams {
            groups.entry(self.group(stream)).or_default().push(stream);
        }
        groups.into_values().collect()
    }

    /// Requests with the same destination can share a call. It is the collector that would be asked
    /// first, and the group of streams whose collectors would stand in for it.
    pub fn destination(&self, route: Route) -> (Option<usize>, usize) {
        let is_healthy = |&node: &usize| !self.peers.is_suspect(node);
        let preferred = self.preferred(route).0.filter(is_healthy);
        let first = preferred.or_else(|| self.order(route).find(is_healthy));
        (first, self.placement.group(route.stream()))
    }

    /// Makes a hedged call, and returns who answered what. Meanwhile it keeps `step` alive for as long
    /// as any collector answers, and tells `on_delay` what the call is waiting for.
    ///
    /// It fails with [`CallError::StreamChanged`], with [`SourceError::BeyondEnd`], or else with
    /// [`CallError::Blocked`].
    pub async fn ask(
        &self,
        route: Route<'_>,
        call: &Call,
        step: &Step,
        on_delay: impl Fn(Failure) + Send + Sync,
    ) -> Result<(usize, Answer), CallError> {
        self.ask_each(route, call, Witnesses::Most, step, on_delay, |_| ())
            .await
            .map_err(|it| self.conclude(route, it))
    }

    /// Asks collectors until one answers. If all fail, it returns the most telling of their errors. While only silent
    /// ones are left to be awaited, `on_exhausted` hears the errors of the others.
    pub async fn ask_each(
        &self,
        route: Route<'_>,
        call: &Call,
        witnesses: Witnesses,
        step: &Step,
        on_delay: impl Fn(Failure) + Send + Sync,
        on_exhausted: impl Fn(&[CallError]) + Send + Sync,
    ) -> Result<(usize, Answer), CallError> {
        let name = || self.manifest.stream_name(route.stream());
        let on_status = |status: CallStatus| {
            let failure = match status {
                CallStatus::Working => {
                    let reason = match &*self.last_failure.lock().unwrap() {
                        Some((at, reason)) if at.elapsed() < FAILURE_KEPT => reason.clone(),
                        _ => format!("stream {} is slow to be read", name()),
                    };
                    Failure { cause: Cause::Source, reason }
                }
                CallStatus::Silent => Failure {
                    cause: Cause::Collectors,
                    reason: format!("no collector answers for stream {}", name()),
                },
                CallStatus::Failed(error) => self.explain(route, error),
                CallStatus::Exhausted(errors) => {
                    on_exhausted(errors);
                    // Too few say so to halt the work. But it is the likely cause, and no other leader would get further.
                    let change = errors.iter().find(|error| error.is_change());
                    match change.filter(|_| self.peers.share_their_streams) {
                        Some(change) => self.explain(route, change),
                        None => return,
                    }
                }
            };
            if failure.cause == Cause::Source {
                step.refresh();
            }
            on_delay(failure);
        };
        self.peers
            .ask_with(self.order(route), call, Patience::default(), witnesses, on_status)
            .await
    }

    /// What an `error` of [`Self::ask_each`] means for the step.
    pub fn conclude(&self, route: Route, error: CallError) -> CallError {
        match error {
            CallError::Source(stream, SourceError::Changed(change)) => {
                CallError::StreamChanged(format!(
                    "stream {} {}",
                    self.manifest.stream_name(stream),
                    change.with_remedy(self.manifest.log.is_some())
                ))
            }
            CallError::Source(_, SourceError::BeyondEnd) => error,
            _ => CallError::Blocked(self.explain(route, &error)),
        }
    }

    fn explain(&self, route: Route, error: &CallError) -> Failure {
        let (cause, stream) = match *error {
            CallError::Source(stream, _) => (Cause::Source, stream),
            CallError::TimedOut => (Cause::Source, route.stream()),
            _ => (Cause::Collectors, route.stream()),
        };
        let name = self.manifest.stream_name(stream);
        let reason = format!("no collector can read stream {name} ({error})");
        if error.is_outage() {
            *self.last_failure.lock().unwrap() = Some((Instant::now(), reason.clone()));
        }
        Failure { cause, reason }
    }
}

#[cfg(test)]
mod tests {
    use etg_core::{Bounds, Distance, Settings};

    use super::*;

    struct Unused;

    #[async_trait::async_trait]
    impl Node for Unused {
        async fn call(&self, _: Call) -> Result<Answer, CallError> {
            unreachable!("no call is made")
        }
    }

    #[tokio::test]
    async fn when_a_collector_leaves_only_its_own_blocks_move_and_suspects_stay_suspects() {
        let settings =
            Settings::new(Bounds { reach: Distance::millis(1), lookback: None }, Vec::new());
        let manifest = Arc::new(Manifest::new(1, vec!["a.log".into()], settings));
        let all =
            Vec::from_iter((100..106).map(|key| (key, Arc::new(Unused) as Arc<dyn Node>, None)));
        let before =
            Collectors::new(vec![(Arc::new(Unused), None)], manifest).succeeded_by(all.clone());
        before.peers.suspect(3, "it is silent");
        let after = before.succeeded_by(all[1..].into());
        for (digest, node) in (0..300).zip((100..106).cycle()) {
            let (start, end, counts) = Default::default();
            let block = Block { stream: StreamId(0), start, end, counts, digest };
            let route = Route::Block(&block, NodeIncarnation { node, incarnation: 1 });
            let [old, new] = [&before, &after].map(|it| it.key(it.destination(route).0.unwrap()));
            assert!(old == node || node == 103);
            assert!((new == old || old == 100) && new != 103);
        }
    }
}
