//! Calls between hosts, which fail as they do with gRPC on TCP: a short cut only delays them, a long
//! silence ends them, and giving one up cancels its work if word of that gets through.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use etg_cluster::protocol::{Answer, Call, wire};
use etg_cluster::{CallError, Node};
use prost::Message;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep};

use crate::process::Process;
use crate::sim::Sim;
use crate::{Fault, Host, Step, chance, millis};

/// The keepalive's interval and timeout together.
const SILENCE_MAX: Duration = Duration::from_secs(7);
const RETRANSMIT_INTERVAL: Duration = Duration::from_millis(200);
/// A collector takes a millisecond to read this much, or a block if that is more.
const BYTES_PER_MILLI_MIN: u64 = 1 << 10;

type Reply = Result<Vec<u8>, CallError>;

/// One host's connection to another.
pub struct Link {
    route: Route,
    calls: Semaphore,
}

#[derive(Clone)]
struct Route {
    sim: Arc<Sim>,
    from: Host,
    to: Host,
}

impl Link {
    pub fn new(sim: &Arc<Sim>, from: Host, to: Host) -> Self {
        let calls = Semaphore::new(if matches!(to, Host::Collector(_)) { 4 } else { 64 });
        Self { route: Route { sim: sim.clone(), from, to }, calls }
    }
}

#[async_trait]
impl Node for Link {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        let _permit = self.calls.acquire().await.expect("the semaphore is never closed");
        let Route { sim, from, to } = &self.route;
        let request = wire::Request { call: Some(call) }.encode_to_vec();
        sim.note((from, to, &request));
        sim.state().record.calls += 1;
        self.route.maybe_duplicate(&request);
        let (sender, receiver) = oneshot::channel();
        tokio::spawn(self.route.clone().exchange(request, sender));
        let reply = tokio::select! {
            biased;
            reply = receiver => reply.unwrap_or_else(|_| Err(unreachable("the message was lost"))),
            () = self.route.long_silence() => Err(unreachable("keepalive timed out")),
        };
        sim.note((from, to, reply.as_ref().ok()));
        let reply = wire::Reply::decode(&reply?[..]).expect("it was encoded");
        let answer = reply.answer.expect("it was given one");
        sim.reach(*from, Step::Hears(*to, &answer)).await;
        Ok(answer)
    }
}

impl Route {
    fn maybe_duplicate(&self, request: &[u8]) {
        let delay = self.sim.find(|fault, rng| match fault {
            Fault::Duplication(percent) => chance(rng, *percent).then(|| millis(rng.u64(..4_000))),
            _ => None,
        });
        let Some(delay) = delay else { return };
        let (route, request) = (self.clone(), request.to_vec());
        tokio::spawn(async move {
            sleep(delay).await;
            let (sender, _receiver) = oneshot::channel();
            route.exchange(request, sender).await;
        });
    }

    async fn exchange(self, request: Vec<u8>, mut caller: oneshot::Sender<Reply>) -> Option<()> {
        self.travel(self.from, self.to).await?;
        let process = self.sim.state().processes.get(&self.to).cloned();
        let mut reply = None;
        if let Some(process) = process {
            let mut work = process.spawn(&self.sim, self.clone().serve(process.clone(), request));
            let cancellation = async {
                caller.closed().await;
                if self.travel(self.from, self.to).await.is_none() {
                    pending::<()>().await;
                }
            };
            tokio::select! {
                biased;
                result = &mut work => reply = result.ok().flatten(),
                () = cancellation => work.abort(),
            }
        }
        self.travel(self.to, self.from).await?;
        caller.send(reply.unwrap_or_else(|| Err(unreachable("connection refused or reset")))).ok()
    }

    async fn serve(self, process: Arc<Process>, request: Vec<u8>) -> Reply {
        let request = wire::Request::decode(&request[..]).expect("it was encoded");
        let call = request.call.expect("it was given one");
        let is_collector = matches!(self.to, Host::Collector(_));
        let _turn = if is_collector { Some(process.processor.lock().await) } else { None };
        self.sim.reach(self.to, Step::Serves(&call)).await;
        let answer = process.node.call(call).await;
        if is_collector {
            let speed = BYTES_PER_MILLI_MIN.max(self.sim.scenario.layout.pace.block_bytes as u64);
            let reading = process.unpaid_bytes.swap(0, Ordering::Relaxed) / speed;
            sleep(millis(1 + reading) * self.sim.slowness(self.to)).await;
        }
        Ok(wire::Reply { answer: Some(answer?) }.encode_to_vec())
    }

    /// Carries one message, or takes as long to lose it as the caller takes to give up.
    async fn travel(&self, from: Host, to: Host) -> Option<()> {
        let (sim, sent) = (&self.sim, Instant::now());
        let jitter = sim.find(|fault, rng| match fault {
            Fault::Jitter(longest) => Some(longest.mul_f64(rng.f64().powi(3))),
            _ => None,
        });
        let latency = (millis(1) + sim.up_to(millis(1))) * sim.slowness(from);
        sleep(latency + jitter.unwrap_or_default()).await;
        let is_lost = sim.find(|fault, rng| match fault {
            Fault::Loss(percent) => chance(rng, *percent).then_some(()),
            _ => None,
        });
        if is_lost.is_some() {
            sleep(SILENCE_MAX).await;
            return None;
        }
        while sim.has(|fault| fault.blocks(from, to)) {
            if sent.elapsed() >= SILENCE_MAX {
                return None;
            }
            sleep(RETRANSMIT_INTERVAL).await;
        }
        Some(())
    }

    /// Returns once the other end has answered no ping for too long.
    async fn long_silence(&self) {
        let Self { sim, from, to } = self;
        let mut heard = Instant::now();
        while heard.elapsed() < SILENCE_MAX {
            sleep(Duration::from_secs(1)).await;
            let is_cut = sim.has(|fault| fault.blocks(*from, *to) || fault.blocks(*to, *from));
            if !is_cut && !sim.has(|fault| *fault == Fault::Pause(*to)) {
                heard = Instant::now();
            }
        }
    }
}

fn unreachable(reason: &str) -> CallError {
    CallError::Unreachable(reason.to_owned())
}
