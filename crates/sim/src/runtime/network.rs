//! Calls between hosts, which fail as they do with gRPC on TCP. A short cut of the network only delays
//! a call, and a long silence ends it. A caller that gives a call up cancels its work, if word of that
//! gets through. Both ends keep to the real transport's limits on calls, which probes bypass.

use std::fmt;
use std::future::pending;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use etg_log::{Caller, Question};
use etg_rpc::grpc::{CallLimits, Places};
use etg_rpc::protocol::{Answer, Call, Priority, decode, encode};
use etg_rpc::{CallError, Node};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::process::{Process, Role};
use super::sim::Sim;
use crate::fault::{Fault, Host, Step};
use crate::random::{chance, millis};
use crate::record::{CallKind, CallRecord};

/// The keepalive's interval and timeout together.
const SILENCE_MAX: Duration = Duration::from_secs(7);
const RETRANSMIT_INTERVAL: Duration = Duration::from_millis(200);
/// A collector takes a millisecond to read this much, or a block if that is more.
const BYTES_PER_MILLI_MIN: u64 = 1 << 10;

type Reply = Result<Vec<u8>, CallError>;

/// One host's connection to another.
pub struct Link {
    route: Route,
    places: Places,
}

#[derive(Clone)]
struct Route {
    sim: Arc<Sim>,
    from: Host,
    to: Host,
}

impl Link {
    pub fn new(sim: &Arc<Sim>, from: Host, to: Host) -> Self {
        Self { route: Route { sim: sim.clone(), from, to }, places: Places::new(limits_of(to)) }
    }
}

/// What the server on `host` takes on.
pub fn limits_of(host: Host) -> CallLimits {
    if matches!(host, Host::Collector(_)) { CallLimits::COLLECTOR } else { CallLimits::ASSEMBLER }
}

#[async_trait]
impl Node for Link {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        let _place = self.places.take(call.priority()).await;
        let Route { sim, from, to } = &self.route;
        let request = encode(&call);
        assert!(request.len() <= limits_of(*to).request_bytes, "the server would refuse this call");
        sim.note((from, to, &request));
        let (blocks, purpose) = match &call {
            Call::ListKeys(list) => (list.blocks.len(), None),
            Call::ListEntries(list) => (list.blocks.len(), None),
            Call::Pull(pull) => (pull.slices.len(), Some(pull.purpose)),
            _ => (0, None),
        };
        let record = CallRecord {
            at: sim.now(),
            from: *from,
            to: *to,
            kind: CallKind::of(&call),
            blocks,
            purpose,
        };
        sim.state().record.calls.push(record);
        self.route.maybe_duplicate(&request);
        let (sender, receiver) = oneshot::channel();
        tokio::spawn(self.route.clone().exchange(request, sender));
        let reply = tokio::select! {
            biased;
            reply = receiver => reply.unwrap_or_else(|_| Err(unreachable("the message was lost"))),
            () = self.route.long_silence() => Err(unreachable("keepalive timed out")),
        };
        sim.note((from, to, reply.as_ref().ok()));
        let answer = decode::<Result<Answer, CallError>>(&reply?).expect("it was encoded")?;
        if let Answer::Spans(spans) = &answer {
            sim.state().record.bytes_pulled += spans.pieces.len() as u64;
        }
        sim.reach(*from, Step::Hears(*to, &answer)).await;
        Ok(answer)
    }
}

/// A collector's calls to the receivers.
pub struct ReceiverCalls {
    pub sim: Arc<Sim>,
    pub from: Host,
}

/// Where the receiver on `host` answers calls.
pub fn address_of(host: Host) -> SocketAddr {
    let Host::Receiver(number) = host else { unreachable!("only receivers have such an address") };
    (Ipv4Addr::LOCALHOST, 1 + number as u16).into()
}

#[async_trait]
impl Caller for ReceiverCalls {
    async fn ask(&self, address: SocketAddr, question: Question) -> Option<etg_log::Answer> {
        let (sim, from, to) =
            (&self.sim, self.from, Host::Receiver(usize::from(address.port() - 1)));
        let route = Route { sim: sim.clone(), from, to };
        route.travel(from, to).await?;
        let process = sim.state().processes.get(&to).cloned().filter(|it| !it.is_dead())?;
        let Role::Receiver(server) = process.role.clone() else { unreachable!("it is a receiver") };
        let answer = sim.spawn(&process, async move { server.appender.answer(question).await });
        let answer = answer.await.ok()??;
        route.travel(to, from).await.and(answer)
    }
}

impl fmt::Debug for ReceiverCalls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the calls of {:?}", self.from)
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
            let mut work = self.sim.spawn(&process, self.clone().serve(process.clone(), request));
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
        let call: Call = decode(&request).expect("it was encoded");
        let work = async {
            let _permit = match call.priority() {
                Priority::Control => None,
                Priority::Planning => process.planning_calls.acquire().await.ok(),
                Priority::Work | Priority::Learning => process.work_calls.acquire().await.ok(),
            };
            self.sim.reach(self.to, Step::Serves(&call)).await;
            let result = process.node().call(call).await;
            if matches!(self.to, Host::Collector(_)) {
                self.compute(&process).await;
            }
            encode(&result)
        };
        match limits_of(self.to).call_time {
            Some(limit) => timeout(limit, work).await.map_err(|_| CallError::TimedOut),
            None => Ok(work.await),
        }
    }

    /// Takes the time that a collector needs for a call, and for the bytes that it has read.
    async fn compute(&self, process: &Process) {
        let speed = BYTES_PER_MILLI_MIN.max(self.sim.scenario.layout.pace.block_bytes as u64);
        let reading = process.unpaid_bytes.swap(0, Ordering::Relaxed) / speed;
        let _cpu = process.cpu.lock().await;
        sleep(millis(1 + reading) * self.sim.slowness(self.to)).await;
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
