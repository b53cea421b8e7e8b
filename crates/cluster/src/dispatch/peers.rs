//! Takeover: asking the next node when the preferred one fails or is late.
//!
//! All of this decides only who does the work. A wrong guess costs CPU, never an answer.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use crate::protocol::{Answer, Call, CallError, Node, wire};
use crate::throttle::Throttle;

/// A call is late at this multiple of the usual latency, so overload alone makes none late.
const LATE_FACTOR: u32 = 4;
/// A node is not too slow while its usual latency is within this share of the least patience.
const STRAGGLER_DIVISOR: u32 = 3;
/// Each answered call earns this much of a hedge, which bounds the extra work that hedges cause.
const HEDGES_PER_ANSWER: f64 = 0.05;
const HEDGE_INTERVAL: Duration = Duration::from_millis(250);
/// A suspect is avoided for at least this long. It doubles while the node keeps relapsing.
const AVOID_MIN: Duration = Duration::from_secs(1);
const AVOID_MAX: Duration = Duration::from_secs(8);
const RELAPSE_WITHIN: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const GREETINGS_AT_ONCE: usize = 16;
const GREETING_PATIENCE: Duration = Duration::from_secs(3);

/// How readily a call goes to another node than the preferred one.
#[derive(Clone, Copy)]
pub enum Handover {
    /// If that is suspect, or once it is late and this much more time has passed.
    After(Duration),
    /// Only if it is down, or very late, as any other would have much to read again.
    LastResort,
}

/// The nodes of one role, as one caller sees them.
pub struct Peers {
    role: &'static str,
    nodes: Vec<Arc<dyn Node>>,
    patience_min: Duration,
    hedges: Throttle,
    latency: Mutex<Duration>,
    standings: Mutex<Vec<Standing>>,
}

#[derive(Clone, Copy)]
struct Standing {
    is_suspect: bool,
    /// It is suspect, and has not answered since it failed or let a call of last resort wait.
    is_down: bool,
    since: Instant,
    avoid_for: Duration,
    /// This node's own usual latency; zero until it has answered since it was last suspected.
    latency: Duration,
}

impl Standing {
    fn has_served(&self) -> bool {
        self.is_suspect && self.since.elapsed() >= self.avoid_for
    }
}

impl Peers {
    /// No call counts as late before `patience_min`.
    pub fn new(role: &'static str, nodes: Vec<Arc<dyn Node>>, patience_min: Duration) -> Self {
        assert!(!nodes.is_empty(), "a cluster needs a {role}");
        let standing = Standing {
            is_suspect: false,
            is_down: false,
            since: Instant::now(),
            avoid_for: Duration::ZERO,
            latency: Duration::ZERO,
        };
        Self {
            role,
            patience_min,
            hedges: Throttle::new(8 + nodes.len() / 2, HEDGE_INTERVAL),
            latency: Mutex::default(),
            standings: Mutex::new(vec![standing; nodes.len()]),
            nodes,
        }
    }

    pub fn count(&self) -> usize {
        self.nodes.len()
    }

    /// How long a call may take before it counts as late.
    pub fn patience(&self) -> Duration {
        self.patience_min.max(*self.latency.lock().unwrap() * LATE_FACTOR)
    }

    /// The first answer of any node, and whose it is. They are tried in the order of `preference`,
    /// those that `handover` avoids last, and a late one keeps its chance while the next is asked.
    ///
    /// Fails with [`CallError::StreamChanged`] only if no node answers, and most of those that might
    /// have the stream say so. One node's copy may merely be behind.
    pub async fn ask(
        &self,
        preference: impl Iterator<Item = usize> + Clone,
        call: Call,
        handover: Handover,
    ) -> Result<(usize, Answer), CallError> {
        let mut race = Race::new(self.count(), preference.clone().count(), handover);
        let mut attempts = FuturesUnordered::new();
        loop {
            if race.needs_attempt(self) {
                match race.start_next(self, preference.clone()) {
                    Some(node) => attempts.push(self.attempt(node, call.clone(), handover)),
                    None if attempts.is_empty() => return Err(race.verdict()),
                    None => {}
                }
            }
            let Ok(Some((node, result))) = timeout(self.patience() / 4, attempts.next()).await
            else {
                continue;
            };
            match result {
                Ok(answer) => {
                    // Losing to a node that started later, with a cold cache, is no bad luck.
                    for &(slow, _) in race.running.iter().take_while(|&&(other, _)| other != node) {
                        self.suspect(slow, "it is slow or silent");
                        if let Handover::LastResort = handover {
                            self.set_down(slow, true);
                        }
                    }
                    return Ok((node, answer));
                }
                Err(error) => race.fail(node, error),
            }
        }
    }

    async fn attempt(
        &self,
        node: usize,
        call: Call,
        handover: Handover,
    ) -> (usize, Result<Answer, CallError>) {
        let started = Instant::now();
        let result = self.nodes[node].call(call).await;
        match &result {
            Ok(_) => {
                self.set_down(node, false);
                // Capped, so that one outage does not leave us patient long after it.
                let sample = started.elapsed().min(2 * self.patience());
                let mut latency = self.latency.lock().unwrap();
                *latency = (*latency * 7 + sample) / 8;
                self.hedges.credit(HEDGES_PER_ANSWER);
                // Reading again is slow on any node.
                if matches!(handover, Handover::After(_)) && self.is_straggler(node, sample) {
                    self.suspect(node, "it is far slower than the others");
                }
            }
            Err(CallError::Unreachable(reason)) => {
                self.suspect(node, reason);
                self.set_down(node, true);
            }
            Err(_) => {}
        }
        (node, result)
    }

    /// Takes note of an answer's latency. A slow node can hold everything up without ever being
    /// late, as its own answers raise the patience. Only one is avoided for that at a time.
    fn is_straggler(&self, node: usize, sample: Duration) -> bool {
        let mut standings = self.standings.lock().unwrap();
        let own = (standings[node].latency * 7 + sample) / 8;
        standings[node].latency = own;
        if own < self.patience_min / STRAGGLER_DIVISOR || standings.iter().any(|s| s.is_suspect) {
            return false;
        }
        let known = standings.iter().map(|other| other.latency).filter(|usual| !usual.is_zero());
        let faster = known.clone().filter(|&usual| usual * LATE_FACTOR < own).count();
        2 * faster >= known.count()
    }

    /// The node's health, unless it fails to tell in time.
    pub async fn probe(&self, node: usize) -> Option<wire::Health> {
        match self.tell(node, Call::Probe(wire::Probe::default())).await {
            Some(Answer::Health(health)) => Some(health),
            _ => None,
        }
    }

    /// Calls this node and no other, and does not wait long.
    pub async fn tell(&self, node: usize, call: Call) -> Option<Answer> {
        timeout(self.patience(), self.nodes[node].call(call)).await.ok()?.ok()
    }

    /// Returns once each node has answered a probe. Those that do not are tried ever more seldom.
    pub async fn greet(&self, id: usize) {
        let mut unmet = Vec::from_iter(0..self.count());
        unmet.rotate_left(id * GREETINGS_AT_ONCE % self.count());
        let mut rest = PROBE_INTERVAL;
        while !unmet.is_empty() {
            let greetings = futures::stream::iter(unmet).map(|node| async move {
                let probe = self.nodes[node].call(Call::Probe(wire::Probe::default()));
                (!matches!(timeout(GREETING_PATIENCE, probe).await, Ok(Ok(_)))).then_some(node)
            });
            let greetings = greetings.buffer_unordered(GREETINGS_AT_ONCE);
            unmet = greetings.filter_map(std::future::ready).collect().await;
            sleep(rest).await;
            rest = (rest * 2).min(AVOID_MAX);
        }
    }

    /// Avoids `node` until it has served its time and answers a probe.
    pub fn suspect(&self, node: usize, reason: &str) {
        let standing = &mut self.standings.lock().unwrap()[node];
        if !standing.is_suspect {
            warn!(
                role = self.role,
                peer = node,
                reason,
                "others take over from {} {node}: {reason}",
                self.role
            );
            let is_relapse = standing.since.elapsed() < RELAPSE_WITHIN;
            let avoid_for = if is_relapse { standing.avoid_for * 2 } else { AVOID_MIN };
            let avoid_for = avoid_for.clamp(AVOID_MIN, AVOID_MAX);
            *standing = Standing {
                is_suspect: true,
                is_down: false,
                since: Instant::now(),
                avoid_for,
                latency: Duration::ZERO,
            };
        }
    }

    pub fn suspects(&self) -> Vec<usize> {
        (0..self.count()).filter(|&node| self.is_suspect(node)).collect()
    }

    pub fn is_suspect(&self, node: usize) -> bool {
        self.standings.lock().unwrap()[node].is_suspect
    }

    pub fn is_down(&self, node: usize) -> bool {
        self.standings.lock().unwrap()[node].is_down
    }

    fn set_down(&self, node: usize, is_down: bool) {
        self.standings.lock().unwrap()[node].is_down = is_down;
    }

    /// Gives suspects their share back when they answer again. Healthy nodes are never polled.
    pub async fn watch_suspects(&self) -> Infallible {
        loop {
            sleep(PROBE_INTERVAL).await;
            let standings = self.standings.lock().unwrap().clone();
            let due = standings.iter().enumerate().filter(|(_, it)| it.is_down || it.has_served());
            join_all(due.map(|(node, _)| self.pardon_if_well(node))).await;
        }
    }

    async fn pardon_if_well(&self, node: usize) {
        let is_well = self.probe(node).await.is_some_and(|health| !health.is_stuck);
        let standing = &mut self.standings.lock().unwrap()[node];
        standing.is_down &= !is_well;
        if is_well && standing.has_served() {
            info!(role = self.role, peer = node, "{} {node} is back", self.role);
            (standing.is_suspect, standing.since) = (false, Instant::now());
        }
    }
}

/// The attempts at one call.
struct Race {
    handover: Handover,
    tried: Vec<bool>,
    /// How many nodes may be asked at all, and how many of them were not yet.
    candidates: usize,
    untried: usize,
    /// Each node that may still answer and when it was asked, oldest first.
    running: Vec<(usize, Instant)>,
    /// An attempt has failed, and none was started in its place yet.
    has_vacancy: bool,
    unable: usize,
    changed: usize,
    error: Option<CallError>,
}

impl Race {
    fn new(nodes: usize, candidates: usize, handover: Handover) -> Self {
        let tried = vec![false; nodes];
        Self {
            handover,
            tried,
            candidates,
            untried: candidates,
            running: Vec::new(),
            has_vacancy: true,
            unable: 0,
            changed: 0,
            error: None,
        }
    }

    fn needs_attempt(&mut self, peers: &Peers) -> bool {
        let Some(&(newest, since)) = self.running.last() else { return true };
        if std::mem::take(&mut self.has_vacancy) {
            return true;
        }
        let patience = match self.running.len() {
            1 => peers.patience(),
            // Two silent nodes suggest a dead machine, which a few more in quick succession get past.
            2..=4 => peers.patience() / 2,
            // Beyond that it is not the nodes.
            silent => peers.patience() * (1 << (silent / 4).min(8)),
        };
        let grace = match self.handover {
            Handover::After(grace) => grace,
            Handover::LastResort if peers.is_suspect(newest) => Duration::ZERO,
            // It may be reading again for other callers, of which our patience knows nothing yet.
            Handover::LastResort => patience,
        };
        since.elapsed() >= patience + grace
            && self.untried > 0
            && (peers.is_suspect(newest) || peers.hedges.allows())
    }

    fn start_next(
        &mut self,
        peers: &Peers,
        preference: impl Iterator<Item = usize> + Clone,
    ) -> Option<usize> {
        let mut untried = preference.filter(|&node| !self.tried[node]);
        let is_avoided = |node| match self.handover {
            Handover::After(_) => peers.is_suspect(node),
            Handover::LastResort => peers.is_down(node),
        };
        let node = untried.clone().find(|&node| !is_avoided(node)).or(untried.next())?;
        self.tried[node] = true;
        self.untried -= 1;
        self.has_vacancy = false;
        self.running.push((node, Instant::now()));
        Some(node)
    }

    fn fail(&mut self, node: usize, error: CallError) {
        self.running.retain(|&(other, _)| other != node);
        self.has_vacancy = true;
        match error {
            CallError::StreamChanged(_) => self.changed += 1,
            CallError::Unable(_) => self.unable += 1,
            CallError::Unreachable(_) => {}
        }
        // The most telling error is kept.
        match (&self.error, &error) {
            (None, _) | (Some(CallError::Unreachable(_)), _) | (_, CallError::StreamChanged(_)) => {
                self.error = Some(error);
            }
            _ => {}
        }
    }

    fn verdict(self) -> CallError {
        let error = self.error.unwrap_or_else(|| CallError::Unable("none is listed for it".into()));
        if 2 * self.changed > self.candidates - self.unable {
            return error;
        }
        CallError::Unable(error.to_string())
    }
}
