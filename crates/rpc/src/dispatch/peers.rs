//! Node health and hedged requests.
//!
//! There are no heartbeats. When a call takes longer than usual, the caller probes that node, and so
//! learns which of two things is the matter:
//!
//! - **The node is silent.** It is dead, paused or cut off. The same call goes to the next node, while
//!   the first keeps its chance. If the second answers first, the silent node becomes a *suspect*, and
//!   is asked last until it has answered a probe.
//! - **The node answers the probe.** It is busy, or is waiting for its source or the store, and is not
//!   to blame. A part may rightly take minutes, so an assembler is simply awaited. A collector's call
//!   is hedged after a longer time, or at once if [`super::lost_source`] finds that this collector alone
//!   has lost its source.
//!
//! A node that is [excluded](crate::Standing) counts as stuck, and is a suspect from the first probe that shows it.
//!
//! Hedging a part doubles all its work, and the part of a backlog may take minutes, during which a busy
//! machine is bound to be silent now and then. So the longer an assembler has worked on a part, the
//! longer it may be silent, and a hedge is withdrawn if the first assembler recovers.
//!
//! Both delays grow with the latency that is usual at the time, and hedges have a budget. So when all
//! nodes are overloaded, little is done twice. A wrong guess costs CPU, and never an answer.

use std::convert::Infallible;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_source::{Change, SourceError};
use etg_span::Fingerprint;
use futures::future::join_all;
use futures::stream::{self, AbortHandle, BoxStream, SelectAll};
use futures::{FutureExt, StreamExt};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::hints::Hints;
use super::strikes::{STRIKES_FOR_FAILURE, STRIKES_MAX, Strikes};
use crate::protocol::{Answer, Call, CallError, CopyId, Health, Node};
use crate::slowest::Slowest;
use crate::throttle::Throttle;
use crate::watchdog::Watchdog;

/// A node is silent after this multiple of the usual latency, so overload alone makes none seem so.
const SILENT_FACTOR: u32 = 4;
/// A call to a collector that answers probes is hedged after this many times as long.
const SLOW_FACTOR: u32 = 3;
/// But not before it has taken this many times as long as the slowest call lately, as all are slow in a backlog.
const SLOWEST_FACTOR: u32 = 2;
/// An assembler counts as stuck only once it has been so this many times as long as the caller.
const STUCK_FACTOR: u32 = 2;
/// When so many nodes are all slow at one call, asking more will not help.
const SLOW_ATTEMPTS_MAX: usize = 3;
/// An assembler may be silent for this share of the time that it had worked on its part before.
const PATIENCE_DIVISOR: u32 = 4;
/// It has recovered once it has answered so many probes in a row.
const PROBES_TO_RECOVER: u32 = 4;
/// Each answered call earns this much of a hedge, and time earns one every `HEDGE_INTERVAL`.
const HEDGES_PER_ANSWER: f64 = 0.05;
const HEDGE_INTERVAL: Duration = Duration::from_millis(250);
/// A suspect is avoided for at least this long. That backoff doubles if it soon fails again.
const BACKOFF_MIN: Duration = Duration::from_secs(1);
const BACKOFF_MAX: Duration = Duration::from_secs(8);
const BACKOFF_RESET_AFTER: Duration = Duration::from_secs(10);
const SUSPECT_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// In the long run, a new reason why some suspect cannot be reached is logged no more often than this.
const NEW_REASON_INTERVAL: Duration = Duration::from_secs(30);
const HINT_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECTS_AT_ONCE: usize = 16;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A node that leaves has handed its work over by then.
const NUMBER_KEPT: Duration = Duration::from_secs(120);
const PROBE: Call = Call::Probe { is_leaving: false };

/// The nodes of one role, as one caller sees them.
pub struct Peers {
    pub(super) role: &'static str,
    nodes: Mutex<Vec<Arc<dyn Node>>>,
    silence_min: Duration,
    /// All read the same streams, and no copies of their own, of which one may be ahead of the others.
    pub(super) share_their_streams: bool,
    hedges: Throttle,
    new_reasons: Throttle,
    /// A moving average of how long nodes take to give a first sign of life.
    latency: Mutex<Duration>,
    slowest_call: Slowest,
    hints: Hints,
    /// The caller's own.
    watchdog: Arc<Watchdog>,
    states: Mutex<Vec<NodeState>>,
    /// When a node was first found silent, if no node at all has answered since.
    unanswered_since: Mutex<Option<Instant>>,
    /// Notified when a node is marked as slow.
    pub(super) found_slow: Notify,
    /// Notified when one is found to have lost its source, so that its calls are hedged at once.
    pub(super) found_cut_off: Notify,
    /// Notified when one is starved, unreliable or excluded.
    pub(super) found_trouble: Notify,
    /// Notified when the first node that a call has asked falls silent.
    found_silent: Notify,
}

#[derive(Clone, Copy)]
struct NodeState {
    /// When it ceased to be a member, if it has.
    left_at: Option<Instant>,
    is_suspect: bool,
    /// When it last became a suspect, or ceased to be one.
    since: Instant,
    backoff: Duration,
    /// The latest that it is known to have.
    incarnation: u64,
    /// It has answered probes, and not a call, since it was last pinged.
    is_slow: bool,
    /// It stays a suspect for as long as this is set, although it answers probes.
    has_lost_source: bool,
    /// A hash of the reason that was last logged for its being a suspect.
    logged_reason: u64,
    /// When it last answered a probe, and how.
    probed: Option<(Instant, Health)>,
    /// The copy of the files that it has named last.
    copy: Option<CopyId>,
    strikes: Strikes,
}

impl NodeState {
    fn new() -> Self {
        Self {
            left_at: None,
            is_suspect: false,
            since: Instant::now(),
            backoff: Duration::ZERO,
            incarnation: 0,
            is_slow: false,
            has_lost_source: false,
            logged_reason: 0,
            probed: None,
            copy: None,
            strikes: Strikes::default(),
        }
    }
}

/// What a caller is told while its call is not answered yet.
pub enum CallStatus<'a> {
    /// A node that has the call is alive and well.
    Working,
    /// No node that has the call gives a sign of life.
    Silent,
    /// A node has failed, and another is being tried.
    Failed(&'a CallError),
    /// All nodes have been asked. Those that are not silent have failed, with these errors.
    Exhausted(&'a [CallError]),
}

/// What happens to one node's attempt at a call.
#[allow(clippy::large_enum_variant, reason = "nearly every update is an answer")]
enum Update {
    Working,
    Silent,
    Done(Result<Answer, CallError>),
}

struct Attempt {
    node: usize,
    started: Instant,
    is_silent: bool,
    /// When it last answered a probe, and how many in a row it had answered by then.
    last_answer: Option<(Instant, u32)>,
    withdraw: AbortHandle,
}

/// How long a node has a call to itself, unless it fails.
#[derive(Clone, Copy, Default)]
pub struct Patience {
    /// While it answers probes, but calls itself stuck.
    pub while_stuck: Duration,
    /// From its last sign of life. With any of this, the first node is asked even if it is a suspect.
    pub with_silence: Duration,
}

/// How many nodes must say that a stream has changed or lost records, before a call fails with that error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witnesses {
    /// Most of those that might have the stream. The records are needed, so their loss halts the cluster.
    Most,
    /// Any one. The plans have released the records, so the caller expects their loss and goes on without them.
    One,
}

impl Witnesses {
    /// Whether these `errors` confirm a change, if `unheard` further nodes have yet to answer.
    fn confirm(self, errors: &[CallError], unheard: usize) -> bool {
        match self {
            Self::Most => is_change_confirmed(errors, unheard),
            Self::One => errors.iter().any(CallError::is_change),
        }
    }
}

impl Attempt {
    fn record_answer(&mut self) {
        let before = self.last_answer.filter(|_| !self.is_silent).map_or(0, |(_, count)| count);
        (self.is_silent, self.last_answer) = (false, Some((Instant::now(), before + 1)));
    }

    fn has_recovered(&self) -> bool {
        !self.is_silent && self.last_answer.is_some_and(|(_, count)| count >= PROBES_TO_RECOVER)
    }

    /// Whether its silence is still short beside the work that a hedge would have to repeat.
    fn deserves_patience(&self) -> bool {
        self.last_answer
            .is_some_and(|(at, _)| at.elapsed() < (at - self.started) / PATIENCE_DIVISOR)
    }
}

impl Peers {
    /// No node counts as silent before `silence_min`.
    pub fn new(role: &'static str, nodes: Vec<Arc<dyn Node>>, silence_min: Duration) -> Self {
        assert!(!nodes.is_empty(), "a cluster needs a {role}");
        Self {
            role,
            silence_min,
            share_their_streams: false,
            hedges: Throttle::new(8 + nodes.len() / 2, HEDGE_INTERVAL),
            new_reasons: Throttle::new(4 + nodes.len(), NEW_REASON_INTERVAL),
            latency: Mutex::default(),
            slowest_call: Slowest::default(),
            hints: Hints::new(nodes.len()),
            watchdog: Arc::default(),
            unanswered_since: Mutex::default(),
            found_slow: Notify::new(),
            found_cut_off: Notify::new(),
            found_trouble: Notify::new(),
            found_silent: Notify::new(),
            states: Mutex::new(vec![NodeState::new(); nodes.len()]),
            nodes: Mutex::new(nodes),
        }
    }

    /// Takes over what the `former` peers have found out about the nodes that are in both.
    pub(super) fn inherit_from(&mut self, former: &Self) {
        *self.latency.get_mut().unwrap() = *former.latency.lock().unwrap();
        *self.unanswered_since.get_mut().unwrap() = *former.unanswered_since.lock().unwrap();
        let (nodes, states) = (self.nodes.get_mut().unwrap(), self.states.get_mut().unwrap());
        for (node, state) in nodes.iter().zip(states) {
            if let Some(number) = former.number_of(node) {
                *state = former.states.lock().unwrap()[number];
            }
        }
    }

    fn number_of(&self, node: &Arc<dyn Node>) -> Option<usize> {
        self.nodes.lock().unwrap().iter().position(|it| Arc::ptr_eq(it, node))
    }

    /// Makes these the members, and returns their numbers. A node that stays keeps its number, so calls that are under way go on.
    /// One that has left can still be called, until its number is given to another after two minutes.
    pub fn set_members(&self, members: &[Arc<dyn Node>]) -> Vec<usize> {
        let known = Vec::from_iter(members.iter().map(|node| self.number_of(node)));
        let (mut nodes, mut states) = (self.nodes.lock().unwrap(), self.states.lock().unwrap());
        for (number, state) in states.iter_mut().enumerate() {
            let has_left = !known.contains(&Some(number));
            state.left_at = has_left.then(|| state.left_at.unwrap_or_else(Instant::now));
        }
        let mut add = |node: &Arc<dyn Node>| {
            let is_free = |it: &NodeState| it.left_at.is_some_and(|at| at.elapsed() > NUMBER_KEPT);
            let Some(free) = states.iter().position(is_free) else {
                nodes.push(node.clone());
                states.push(NodeState::new());
                return nodes.len() - 1;
            };
            (nodes[free], states[free]) = (node.clone(), NodeState::new());
            free
        };
        members.iter().zip(known).map(|(node, known)| known.unwrap_or_else(|| add(node))).collect()
    }

    /// The numbers of the nodes that have not left.
    pub(super) fn members(&self) -> Vec<usize> {
        let states = self.states.lock().unwrap();
        (0..states.len()).filter(|&node| states[node].left_at.is_none()).collect()
    }

    /// From now on, a node that calls itself stuck is compared with the caller, which has this `watchdog`.
    pub fn compared_with(self, watchdog: Arc<Watchdog>) -> Self {
        Self { watchdog, ..self }
    }

    /// How many nodes there are, with those that have left.
    pub fn count(&self) -> usize {
        self.nodes.lock().unwrap().len()
    }

    /// How long a node may give no sign of life before it counts as silent.
    pub fn silence(&self) -> Duration {
        self.silence_min.max(*self.latency.lock().unwrap() * SILENT_FACTOR)
    }

    /// How long a node that has a call is given to answer a probe, which follows after the rest of that time.
    pub(super) fn probe_limit(&self) -> Duration {
        self.silence() * 2 / 3
    }

    /// For how long it has seemed to be the caller that is cut off, as no node has answered. This outlasts
    /// the calls that showed it, and ends with the first answer of any node.
    pub fn cut_off_for(&self) -> Duration {
        let since = *self.unanswered_since.lock().unwrap();
        since.map_or(Duration::ZERO, |since| since.elapsed() + self.silence())
    }

    fn record_latency(&self, started: Instant) {
        // Capped, so that one outage does not slow down takeovers long after it.
        let sample = started.elapsed().min(2 * self.silence());
        let mut latency = self.latency.lock().unwrap();
        *latency = (*latency * 7 + sample) / 8;
    }

    /// The first answer of any of `nodes`, and whose it is. They are tried in order, suspects last.
    ///
    /// If all fail, so does this, with the most telling error. That says that a stream has changed only
    /// if most of the nodes that might have the stream say so, since one copy may merely be behind. Silent nodes
    /// are then not awaited, unless they may have a better copy. Nor is any other asked once one has seen writes hang.
    pub async fn ask(
        &self,
        nodes: impl Iterator<Item = usize> + Send,
        call: &Call,
        on_status: impl Fn(CallStatus) + Send,
    ) -> Result<(usize, Answer), CallError> {
        self.ask_with(nodes, call, Patience::default(), Witnesses::Most, on_status).await
    }

    /// Asks the `nodes` with another `patience` or other `witnesses` than the default.
    pub async fn ask_with(
        &self,
        nodes: impl Iterator<Item = usize> + Send,
        call: &Call,
        patience: Patience,
        witnesses: Witnesses,
        on_status: impl Fn(CallStatus) + Send,
    ) -> Result<(usize, Answer), CallError> {
        let mut next_node = self.suspects_last(nodes, !patience.with_silence.is_zero());
        let (mut attempts, mut updates) = (Vec::<Attempt>::new(), SelectAll::new());
        let (mut errors, mut needs_attempt) = (Vec::new(), true);
        let (mut withdrawn, mut are_all_asked) = (Vec::new(), false);
        loop {
            if needs_attempt && let Some(node) = withdrawn.pop().or_else(&mut next_node) {
                let attempt = self.attempt(node, call.clone(), !attempts.is_empty(), patience);
                let (attempt, withdraw) = stream::abortable(attempt);
                updates.push(attempt);
                let started = Instant::now();
                attempts.push(Attempt {
                    node,
                    started,
                    is_silent: false,
                    last_answer: None,
                    withdraw,
                });
            } else {
                are_all_asked |= needs_attempt;
            }
            let are_silent = are_all_asked && attempts.iter().all(|attempt| attempt.is_silent);
            let is_settled = are_silent
                && (self.share_their_streams || witnesses == Witnesses::One)
                && witnesses.confirm(&errors, attempts.len());
            if attempts.is_empty() || is_settled {
                return Err(most_telling(errors, witnesses));
            }
            if are_silent && !errors.is_empty() {
                on_status(CallStatus::Exhausted(&errors));
            }
            let (node, update) = updates.next().await.expect("each attempt has updates");
            let place = attempts.iter().position(|attempt| attempt.node == node);
            let place = place.expect("an attempt's updates end with its result");
            match update {
                Update::Done(Ok(answer)) => {
                    self.on_answer(&attempts[..=place]);
                    return Ok((node, answer));
                }
                Update::Done(Err(error)) => {
                    attempts.remove(place);
                    on_status(CallStatus::Failed(&error));
                    self.on_error(node, &error)?;
                    errors.push(error);
                    needs_attempt = true;
                    continue;
                }
                Update::Working => {
                    self.on_working(&mut attempts[place]);
                    if is_part(call) && attempts[place].has_recovered() {
                        for hedge in attempts.drain(place + 1..).rev() {
                            hedge.withdraw.abort();
                            withdrawn.push(hedge.node);
                        }
                    }
                    on_status(CallStatus::Working);
                }
                Update::Silent => self.on_silence(&mut attempts[..=place], &errors),
            }
            if attempts.iter().all(|attempt| attempt.is_silent) {
                on_status(CallStatus::Silent);
            }
            needs_attempt = self.should_hedge(&attempts, call, patience);
        }
    }

    fn on_working(&self, attempt: &mut Attempt) {
        attempt.record_answer();
        // That includes the first regular probe, so that a ping hangs no later than a probe would.
        if attempt.started.elapsed() > self.silence() / 4 {
            self.mark_slow(attempt.node);
        }
    }

    /// The last of `attempts` is silent, in a call that has had these `errors`. A caller that has been told of a change is not cut off.
    fn on_silence(&self, attempts: &mut [Attempt], errors: &[CallError]) {
        if let [Attempt { is_silent: false, .. }] = attempts {
            self.found_silent.notify_waiters();
        }
        attempts.last_mut().expect("one is silent").is_silent = true;
        if !errors.iter().any(CallError::is_change) {
            self.unanswered_since.lock().unwrap().get_or_insert_with(Instant::now);
        }
    }

    /// Takes note of the `error` of `node`. Fails with it if no other node's answer may override it.
    fn on_error(&self, node: usize, error: &CallError) -> Result<(), CallError> {
        if let CallError::Unreachable(reason) = error {
            self.suspect(node, reason);
        } else if error.is_change() {
            *self.unanswered_since.lock().unwrap() = None;
        }
        let is_final = matches!(error, CallError::Source(_, SourceError::WritesHang(_)));
        if is_final { Err(error.clone()) } else { Ok(()) }
    }

    /// The last of `attempts` has answered.
    fn on_answer(&self, attempts: &[Attempt]) {
        let (winner, earlier) = attempts.split_last().expect("one has answered");
        if winner.last_answer.is_none() {
            self.record_latency(winner.started);
        }
        *self.unanswered_since.lock().unwrap() = None;
        self.slowest_call.record(winner.started.elapsed());
        self.hedges.credit(HEDGES_PER_ANSWER);
        for silent in earlier.iter().filter(|attempt| attempt.is_silent) {
            self.suspect(silent.node, "it is silent or stuck");
        }
    }

    /// Gives each of `nodes` in turn, but the suspects last. If it `spares_first`, the first keeps its place anyway.
    fn suspects_last(
        &self,
        nodes: impl Iterator<Item = usize>,
        mut spares_first: bool,
    ) -> impl FnMut() -> Option<usize> {
        let (mut nodes, mut suspects) = (nodes.fuse(), std::collections::VecDeque::new());
        move || {
            for node in nodes.by_ref() {
                if std::mem::take(&mut spares_first) || !self.is_suspect(node) {
                    return Some(node);
                }
                suspects.push_back(node);
            }
            suspects.pop_front()
        }
    }

    fn should_hedge(&self, attempts: &[Attempt], call: &Call, patience: Patience) -> bool {
        let newest = attempts.last().expect("one has just been updated");
        let is_working = |it: &&Attempt| !it.is_silent && !self.has_lost_source(it.node);
        let working = attempts.iter().filter(is_working).count();
        let heard_at = newest.last_answer.map_or(newest.started, |(at, _)| at);
        let is_too_soon = heard_at.elapsed() < patience.with_silence;
        if is_too_soon || is_part(call) && attempts.iter().any(Attempt::deserves_patience) {
            return false;
        }
        if working == 0 {
            // Many silent nodes in a row suggest that it is the caller that is cut off.
            let backoff = self.silence() * ((1 << (attempts.len() / 4).min(8)) - 1);
            // Once a stand-in has made one part, the calls for all others must follow.
            let is_replaced = attempts.len() == 1
                && (is_part(call) && self.is_suspect(newest.node) || self.is_excluded(newest.node));
            return newest.started.elapsed() >= backoff && (is_replaced || self.hedges.allows());
        }
        !is_part(call)
            && working < SLOW_ATTEMPTS_MAX
            && newest.started.elapsed()
                >= (self.silence() * SLOW_FACTOR).max(self.slowest_call.get() * SLOWEST_FACTOR)
            && self.hedges.allows()
    }

    /// Makes `call` to `node`, and probes the node for as long as that takes. A hedge is probed at once.
    fn attempt(
        &self,
        node: usize,
        call: Call,
        is_hedge: bool,
        patience: Patience,
    ) -> BoxStream<'_, (usize, Update)> {
        let shares_probes = is_part(&call);
        let probes = stream::unfold(is_hedge, move |is_due| async move {
            if !is_due {
                _ = timeout(self.silence() / 3, self.found_cut_off.notified()).await;
            }
            // An assembler that is behind has dozens of calls waiting.
            let health =
                match self.health_within(node, self.silence() / 6).filter(|_| shares_probes) {
                    None => self.probe_within(node, self.probe_limit()).await,
                    recent => recent,
                };
            let is_working = health
                .is_some_and(|it| it.stuck_for.max(it.excluded_for) <= Some(patience.while_stuck));
            Some((if is_working { Update::Working } else { Update::Silent }, false))
        });
        let result = self.call(node, call).map(Update::Done).into_stream();
        // The probes go on for ever, so the updates are made to end with the result.
        let updates = stream::unfold(
            Some(stream::select(result, probes).boxed()),
            move |updates| async move {
                let mut updates = updates?;
                let update = updates.next().await?;
                let is_done = matches!(update, Update::Done(_));
                Some(((node, update), Some(updates).filter(|_| !is_done)))
            },
        );
        updates.boxed()
    }

    /// What `node` has answered to its last probe, if that was less than `age` ago.
    pub(super) fn health_within(&self, node: usize, age: Duration) -> Option<Health> {
        let (at, health) = self.states.lock().unwrap()[node].probed?;
        (at.elapsed() < age).then_some(health)
    }

    /// Whether `node` has said that it is excluded, when it last answered a probe.
    pub(super) fn is_excluded(&self, node: usize) -> bool {
        self.health_within(node, Duration::MAX).is_some_and(|it| it.excluded_for.is_some())
    }

    /// Only collectors that can all stand in for each other get strikes. The leader has its own rules for assemblers.
    pub(super) fn add_strikes(&self, node: usize, count: u8) {
        if self.share_their_streams {
            self.states.lock().unwrap()[node].strikes.add(count);
        }
        if self.strikes(node) >= STRIKES_MAX {
            self.found_trouble.notify_one();
        }
    }

    pub(super) fn strikes(&self, node: usize) -> u8 {
        self.states.lock().unwrap()[node].strikes.count()
    }

    /// The node's health, unless it is silent.
    pub async fn probe(&self, node: usize) -> Option<Health> {
        self.probe_within(node, self.silence()).await
    }

    async fn probe_within(&self, node: usize, limit: Duration) -> Option<Health> {
        let started = Instant::now();
        let answer = timeout(limit, self.call(node, PROBE)).await.ok()?;
        // A handshake can fail after its call was hedged. A suspect gets no further call that would show why.
        if let Err(CallError::Unreachable(reason)) = &answer {
            self.log_if_new(node, reason);
        }
        let Ok(Answer::Health(mut health)) = answer else { return None };
        self.record_latency(started);
        *self.unanswered_since.lock().unwrap() = None;
        self.states.lock().unwrap()[node].incarnation = health.incarnation;
        self.states.lock().unwrap()[node].copy = Some(health.copy);
        health.stuck_for.take_if(|it| *it <= self.watchdog.stalled_lately() * STUCK_FACTOR);
        self.states.lock().unwrap()[node].probed = Some((Instant::now(), health));
        self.hear_of(health.starvation);
        if health.excluded_for.is_some() {
            self.suspect(node, "it is excluded");
            self.found_trouble.notify_one();
        }
        Some(health)
    }

    /// Ends a line of the log about `node`. Where nodes come and go, no other process knows it by that number.
    pub(super) fn place_of(&self, node: usize) -> String {
        self.nodes.lock().unwrap()[node].address().map_or_else(String::new, |it| format!(" ({it})"))
    }

    /// Logs why the suspect `node` cannot be reached, unless that is what was last said of it.
    fn log_if_new(&self, node: usize, reason: &str) {
        let place = self.place_of(node);
        let (role, state) = (self.role, &mut self.states.lock().unwrap()[node]);
        if state.is_suspect && state.logged_reason != hash(reason) && self.new_reasons.allows() {
            state.logged_reason = hash(reason);
            warn!(role, peer = node, reason, "{role} {node} cannot be reached: {reason}{place}");
        }
    }

    /// Notes that every collector is to [expect](Call::Expect) these `traces`. Only speed may depend on it.
    pub fn hint(&self, traces: impl Iterator<Item = Fingerprint>) {
        self.hints.add(traces);
    }

    /// Sends each collector that is no suspect the [hints](Self::hint) that it lacks.
    pub async fn deliver_hints(&self) {
        let deliver = |node| {
            self.hints.deliver(node, move |traces| {
                let call = timeout(HINT_TIMEOUT, self.call(node, Call::Expect(traces)));
                call.map(|answer| matches!(answer, Ok(Ok(_))))
            })
        };
        join_all((0..self.count()).filter(|&node| !self.is_suspect(node)).map(deliver)).await;
    }

    /// Tells every node that this assembler is shutting down.
    pub async fn announce_leaving(&self) {
        let tell =
            |node| timeout(self.silence(), self.call(node, Call::Probe { is_leaving: true }));
        join_all(self.members().into_iter().map(tell)).await;
    }

    /// Returns once each node has answered a probe, which leaves a connection to it. Callers start at
    /// different places in the list, by their `id`. Nodes that do not answer are tried ever more seldom, unless
    /// the caller `needs_copies`, which their answers name.
    pub async fn connect(&self, id: usize, needs_copies: bool) {
        let mut unconnected = Vec::from_iter(0..self.count());
        unconnected.rotate_left(id * CONNECTS_AT_ONCE % self.count());
        let mut backoff = SUSPECT_PROBE_INTERVAL;
        while !unconnected.is_empty() {
            let tries = stream::iter(unconnected).map(|node| async move {
                let answer = timeout(CONNECT_TIMEOUT, self.call(node, PROBE)).await;
                if let Ok(Ok(Answer::Health(health))) = &answer {
                    self.states.lock().unwrap()[node].copy = Some(health.copy);
                }
                (!matches!(answer, Ok(Ok(_)))).then_some(node)
            });
            let tries = tries.buffer_unordered(CONNECTS_AT_ONCE);
            unconnected = tries.filter_map(std::future::ready).collect().await;
            sleep(backoff).await;
            backoff = if needs_copies { backoff } else { (backoff * 2).min(BACKOFF_MAX) };
        }
    }

    /// Has `node` asked last, until its backoff is over and it answers a probe.
    pub fn suspect(&self, node: usize, reason: &str) {
        if !self.is_suspect(node) {
            self.add_strikes(node, STRIKES_FOR_FAILURE);
        }
        let place = self.place_of(node);
        let state = &mut self.states.lock().unwrap()[node];
        if !state.is_suspect {
            warn!(
                role = self.role,
                peer = node,
                reason,
                "others take over from {} {node}: {reason}{place}",
                self.role
            );
            let is_repeated = state.since.elapsed() < BACKOFF_RESET_AFTER;
            let backoff = if is_repeated { state.backoff * 2 } else { BACKOFF_MIN };
            (state.is_suspect, state.since) = (true, Instant::now());
            state.logged_reason = hash(reason);
            state.backoff = backoff.clamp(BACKOFF_MIN, BACKOFF_MAX);
        }
    }

    /// The nodes that are suspected of having failed.
    pub fn suspects(&self) -> Vec<usize> {
        (0..self.count()).filter(|&node| self.is_suspect(node)).collect()
    }

    /// Whether `node` is suspected of having failed.
    pub fn is_suspect(&self, node: usize) -> bool {
        self.states.lock().unwrap()[node].is_suspect
    }

    /// Whether `node` is taken to be cut off from the streams.
    pub fn has_lost_source(&self, node: usize) -> bool {
        self.states.lock().unwrap()[node].has_lost_source
    }

    pub(super) fn set_lost_source(&self, node: usize, has_lost_source: bool) {
        self.states.lock().unwrap()[node].has_lost_source = has_lost_source;
    }

    pub(super) fn mark_slow(&self, node: usize) {
        self.states.lock().unwrap()[node].is_slow = true;
        self.found_slow.notify_one();
    }

    /// Whether a call to `node` has been slow since this was last asked.
    pub(super) fn take_slow(&self, node: usize) -> bool {
        std::mem::take(&mut self.states.lock().unwrap()[node].is_slow)
    }

    /// The copy of the files that `node` has named when it last answered a probe.
    pub(super) fn copy_of(&self, node: usize) -> Option<CopyId> {
        self.states.lock().unwrap()[node].copy
    }

    /// Makes `call` to `node` alone, and draws no conclusion.
    pub(super) async fn call(&self, node: usize, call: Call) -> Result<Answer, CallError> {
        let node = self.nodes.lock().unwrap()[node].clone();
        node.call(call).await
    }

    /// Records that `node` has had `incarnation`, and returns whether no later one is known.
    pub fn is_current(&self, node: usize, incarnation: u64) -> bool {
        let known = &mut self.states.lock().unwrap()[node].incarnation;
        *known = incarnation.max(*known);
        *known == incarnation
    }

    /// Probes all `nodes` at once, and suspects those that are silent while another answers. Nodes often fail together, and each would
    /// otherwise cost a call its own wait.
    pub async fn suspect_the_silent(&self, nodes: impl Iterator<Item = usize>) {
        let asked = Vec::from_iter(nodes.filter(|&node| !self.is_suspect(node)));
        let healths = join_all(asked.iter().map(|&node| self.probe(node))).await;
        if healths.iter().any(Option::is_some) {
            let silent = asked.into_iter().zip(healths).filter(|(_, health)| health.is_none());
            silent.for_each(|(node, _)| self.suspect(node, "it is silent, like others"));
        }
    }

    /// Looks for further silent nodes whenever a call has met one.
    pub(super) async fn watch_for_mass_failures(&self) -> Infallible {
        loop {
            self.found_silent.notified().await;
            self.suspect_the_silent(self.members().into_iter()).await;
            sleep(BACKOFF_MIN).await;
        }
    }

    /// Gives suspects their work back when they answer again. Other nodes are polled only while none
    /// answers, a few at a time, so that a caller that was cut off and has no work learns of the end.
    pub async fn watch_suspects(&self) -> Infallible {
        let mut polled = 0;
        loop {
            sleep(SUSPECT_PROBE_INTERVAL).await;
            let members = self.members();
            if self.unanswered_since.lock().unwrap().is_some() {
                let turns = polled..polled + CONNECTS_AT_ONCE.min(members.len());
                polled = turns.end;
                join_all(turns.map(|turn| self.probe(members[turn % members.len()]))).await;
            }
            let states = self.states.lock().unwrap().clone();
            let is_due = |it: &NodeState| {
                it.is_suspect && !it.has_lost_source && it.since.elapsed() >= it.backoff
            };
            let due = members.into_iter().filter(|&node| is_due(&states[node]));
            join_all(due.map(|node| self.recover_if_healthy(node))).await;
        }
    }

    async fn recover_if_healthy(&self, node: usize) {
        if self.probe(node).await.is_some_and(|health| health.is_fit()) {
            info!(role = self.role, peer = node, "{} {node} is back", self.role);
            let state = &mut self.states.lock().unwrap()[node];
            (state.is_suspect, state.since) = (false, Instant::now());
        }
    }
}

fn hash(reason: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(reason)
}

/// Whether `call` asks for a part, which may rightly take minutes.
fn is_part(call: &Call) -> bool {
    matches!(call, Call::Assemble { .. })
}

/// Whether more nodes say that a stream has changed than have not looked at it, of which `unheard` have no error yet.
fn is_change_confirmed(errors: &[CallError], unheard: usize) -> bool {
    // A node that is shutting down, or has run out of time, has not looked at the stream either.
    let has_not_looked = |error: &&CallError| {
        matches!(error, CallError::Unreachable(_) | CallError::Declined(_) | CallError::TimedOut)
    };
    let changed = errors.iter().filter(|error| error.is_change()).count();
    changed > unheard + errors.iter().filter(has_not_looked).count()
}

/// Takes copies that are [short](Change::Short) for copies that are behind, however many they are, if some node could not look at
/// its own and none has seen the stream change. That node may have the rest, and the others may yet get it.
fn excuse_short_copies(errors: &mut [CallError]) {
    let short_stream = |error: &CallError| match *error {
        CallError::Source(stream, SourceError::Changed(Change::Short)) => Some(stream),
        _ => None,
    };
    let is_proven = errors.iter().any(|it| it.is_change() && short_stream(it).is_none());
    if is_proven || errors.iter().all(CallError::is_change) {
        return;
    }
    for error in errors {
        if let Some(stream) = short_stream(error) {
            let reason = "the copies within reach are shorter than what was read of it";
            *error = CallError::Source(stream, SourceError::Unavailable(reason.into()));
        }
    }
}

/// The error to report when every node has failed.
fn most_telling(mut errors: Vec<CallError>, witnesses: Witnesses) -> CallError {
    excuse_short_copies(&mut errors);
    let is_confirmed = witnesses.confirm(&errors, 0);
    let rank = |error: &CallError| match error {
        _ if error.is_change() => 4,
        // The caller can act on this one, whatever has kept the other nodes from answering.
        CallError::Source(_, SourceError::BeyondEnd) => 3,
        CallError::Source(..) | CallError::Blocked(_) | CallError::Damaged(_) => 2,
        CallError::Declined(_) | CallError::TimedOut | CallError::Lost(_) => 1,
        _ => 0,
    };
    match errors.into_iter().max_by_key(rank) {
        Some(error) if error.is_change() && !is_confirmed => CallError::Declined(error.to_string()),
        Some(error) => error,
        None => CallError::Declined("none is listed for it".into()),
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use async_trait::async_trait;
    use etg_core::WindowId;
    use etg_source::Change;
    use etg_stream::StreamId;

    use super::*;

    /// An assembler that needs 20 s for a part, and stands still at the times `stuck_millis`.
    struct Worker {
        since: Instant,
        stuck_millis: Vec<Range<u128>>,
        worked_millis: AtomicU64,
    }

    #[async_trait]
    impl Node for Worker {
        async fn call(&self, call: Call) -> Result<Answer, CallError> {
            let is_stuck = || {
                self.stuck_millis.iter().any(|it| it.contains(&self.since.elapsed().as_millis()))
            };
            let mut steps_left =
                if call.priority() == crate::protocol::Priority::Control { 0 } else { 200 };
            while steps_left > 0 {
                sleep(Duration::from_millis(100)).await;
                steps_left -= u32::from(!is_stuck());
                self.worked_millis.fetch_add(100, Relaxed);
            }
            Ok(Answer::Health(Health {
                stuck_for: is_stuck().then_some(Duration::MAX),
                ..Health::default()
            }))
        }
    }

    /// A collector that finds its records deleted, unless it has vanished.
    struct Collector {
        has_vanished: bool,
    }

    #[async_trait]
    impl Node for Collector {
        async fn call(&self, _: Call) -> Result<Answer, CallError> {
            if self.has_vanished {
                return std::future::pending().await;
            }
            Err(CallError::Source(StreamId(0), SourceError::Changed(Change::Trimmed(0..1))))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_minority_does_not_keep_a_change_of_a_stream_from_being_reported() {
        for (vanished, is_reported) in [(1, true), (2, true), (3, false)] {
            let node = |it| Arc::new(Collector { has_vanished: it < vanished }) as Arc<dyn Node>;
            let mut peers =
                Peers::new("collector", (0..5).map(node).collect(), Duration::from_millis(300));
            peers.share_their_streams = true;
            let call = Call::Ends(Vec::new());
            let answer = timeout(Duration::from_secs(5), peers.ask(0..5, &call, |_| {})).await;
            assert_eq!(matches!(answer, Ok(Err(error)) if error.is_change()), is_reported);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn many_calls_to_a_silent_node_are_hedged_only_a_few_at_a_time() {
        let nodes: [Arc<dyn Node>; 2] =
            [Arc::new(Collector { has_vanished: true }), Arc::new(Handshake { fails_at: None })];
        let peers = Peers::new("collector", nodes.into(), Duration::from_millis(300));
        let call = Call::Ends(Vec::new());
        let ask = |_| timeout(Duration::from_secs(2), peers.ask(0..2, &call, |_| {}));
        let answers = futures::future::join_all((0..100).map(ask)).await;
        let hedged = answers.iter().filter(|it| matches!(it, Ok(Ok((1, _))))).count();
        assert!((9..20).contains(&hedged), "{hedged} calls were hedged");
    }

    /// A node whose handshake fails only after a while, unless it is sound.
    struct Handshake {
        fails_at: Option<Instant>,
    }

    #[async_trait]
    impl Node for Handshake {
        async fn call(&self, _: Call) -> Result<Answer, CallError> {
            let Some(at) = self.fails_at else { return Ok(Answer::Health(Health::default())) };
            tokio::time::sleep_until(at).await;
            Err(CallError::Unreachable("its certificate is unknown".into()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_node_that_then_refuses_has_its_reason_logged_once() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let logger = tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).finish();
        let _logging = tracing::subscriber::set_default(logger);
        let nodes = [Some(Instant::now() + Duration::from_secs(2)), None]
            .map(|fails_at| Arc::new(Handshake { fails_at }) as Arc<dyn Node>);
        let peers = Peers::new("collector", nodes.into(), Duration::from_millis(300));
        assert_eq!(peers.ask(0..2, &Call::Ends(Vec::new()), |_| {}).await.unwrap().0, 1);
        _ = timeout(Duration::from_secs(10), peers.watch_suspects()).await;
        let log = std::fs::read_to_string(log).unwrap();
        assert_eq!(log.lines().filter(|it| it.contains("certificate")).count(), 1, "{log}");
    }

    /// It is down at first, and then starts with the wrong certificate.
    struct Restarted(Option<Instant>);

    #[async_trait]
    impl Node for Restarted {
        async fn call(&self, _: Call) -> Result<Answer, CallError> {
            let Some(at) = self.0 else { return Ok(Answer::Health(Health::default())) };
            let is_up = at <= Instant::now();
            let reason = if is_up { "its certificate is unknown" } else { "connection refused" };
            Err(CallError::Unreachable(reason.into()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_comes_back_with_the_wrong_certificate_has_that_logged() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let logger = tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).finish();
        let _logging = tracing::subscriber::set_default(logger);
        let nodes = [Some(Instant::now() + Duration::from_secs(2)), None]
            .map(|up_at| Arc::new(Restarted(up_at)) as Arc<dyn Node>);
        let peers = Peers::new("collector", nodes.into(), Duration::from_millis(300));
        assert_eq!(peers.ask(0..2, &Call::Ends(Vec::new()), |_| {}).await.unwrap().0, 1);
        _ = timeout(Duration::from_secs(10), peers.watch_suspects()).await;
        let log = std::fs::read_to_string(log).unwrap();
        assert_eq!(log.lines().filter(|it| it.contains("certificate")).count(), 1, "{log}");
    }

    /// Which of two assemblers finishes a part, and for how long the second works on it.
    async fn assemble(first_stuck_millis: Vec<Range<u128>>) -> (usize, u64) {
        let workers = [first_stuck_millis, Vec::new()].map(|stuck_millis| {
            Arc::new(Worker { since: Instant::now(), stuck_millis, worked_millis: 0.into() })
        });
        let nodes = workers.iter().map(|it| it.clone() as Arc<dyn Node>).collect();
        let peers = Peers::new("assembler", nodes, Duration::from_millis(300));
        let call = Call::Assemble {
            window: WindowId(0),
            shard: 0,
            cut_off: Vec::new(),
            excluded: Vec::new(),
            enclosure: None,
        };
        let (node, _) = peers.ask(0..2, &call, |_| {}).await.unwrap();
        (node, workers[1].worked_millis.load(Relaxed))
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_part_is_not_made_twice_because_its_assembler_was_stuck_for_moments() {
        let (node, hedged_millis) = assemble(vec![500..1_500, 8_000..9_500, 15_000..17_000]).await;
        assert_eq!(node, 0);
        assert!((1..2_000).contains(&hedged_millis), "{hedged_millis}");
    }

    #[test]
    fn a_change_is_confirmed_only_by_more_nodes_than_have_not_looked_at_the_stream() {
        let changed = || CallError::StreamChanged("it has shrunk".into());
        let reason = || "it is away".to_owned();
        assert!(is_change_confirmed(&[changed()], 0) && !is_change_confirmed(&[changed()], 1));
        assert!(!is_change_confirmed(&[], 0));
        for other in
            [CallError::Unreachable(reason()), CallError::Declined(reason()), CallError::TimedOut]
        {
            let errors = [other, changed(), changed()];
            assert!(!is_change_confirmed(&errors[..2], 0), "{}", errors[0]);
            assert!(
                is_change_confirmed(&errors, 0) && !is_change_confirmed(&errors, 1),
                "{}",
                errors[0]
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_hedge_that_was_withdrawn_is_made_again() {
        assert_eq!(assemble(vec![500..1_500, 8_000..u128::MAX]).await.0, 1);
    }
}
