//! Sends each request of the tape when it is due, however many are still unanswered.
//!
//! Thousands of SDKs do not wait for each other, so neither does this. It opens a further connection
//! whenever all are busy, and retries a request until it is accepted. It also measures the *floor*
//! on a sample of the requests: the CPU time of inflating a request once and walking its spans once.

use std::hint::black_box;
use std::sync::mpsc;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use libdeflater::Decompressor;
use nix::time::ClockId;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use super::tape::Tape;
use super::walk;
use super::wire::{Connection, Packing, Request};

/// To all receivers together. At 2M spans a second, this allows for answers that take half a second.
const HTTP_CONNECTIONS_MAX: usize = 6_000;
/// A broker's threads are all busy with far fewer.
const KAFKA_CONNECTIONS_MAX: usize = 64;
/// Beyond this, the tape waits. That bounds the memory when a cluster refuses everything.
const UNANSWERED_MAX: usize = 200_000;
const RETRY_DELAY: Duration = Duration::from_millis(250);
const FLOOR_SAMPLE_ONE_IN: usize = 16;
/// The samples are timed in batches, as a thread that has just woken up is slower.
const FLOOR_BATCH: usize = 128;

/// The moment from which all times of a run are counted.
#[derive(Clone, Copy)]
pub struct Opening {
    pub at: Instant,
    pub unix_time: Duration,
}

/// What has become of the requests so far.
#[derive(Clone, Default)]
pub struct Tally {
    pub accepted_spans: u64,
    pub accepted_bytes: u64,
    pub unanswered: u64,
    /// Answers other than an acknowledgement.
    pub refusals: u64,
    pub first_refusal: Option<String>,
    /// Attempts that got no answer, as when a receiver has closed a connection to make room.
    pub broken_connections: u64,
    /// The longest from when a request was due until it was accepted.
    pub answer_max: Duration,
    /// The furthest that the tape was behind its schedule.
    pub lag_max: Duration,
    pub floor_cpu: Duration,
    pub floor_spans: u64,
}

/// Dropping it stops the sending.
pub struct Sender {
    tally: Arc<Mutex<Tally>>,
    player: JoinHandle<()>,
    _runtime: Runtime,
}

/// A receiver or a broker.
struct Server {
    address: String,
    packing: Packing,
    opening: Opening,
    idle: Mutex<Vec<Connection>>,
    connections: Semaphore,
    tally: Arc<Mutex<Tally>>,
}

impl Sender {
    /// Sends the requests to `addresses` in turn.
    pub fn start(
        tape: Tape,
        packing: Packing,
        addresses: &[String],
        opening: Opening,
    ) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let tally = Arc::<Mutex<Tally>>::default();
        let connections = match packing {
            Packing::KafkaRecord => KAFKA_CONNECTIONS_MAX,
            _ => HTTP_CONNECTIONS_MAX / addresses.len(),
        };
        let servers = Vec::from_iter(addresses.iter().cloned().map(|address| {
            let (idle, connections) = (Mutex::default(), Semaphore::new(connections));
            Arc::new(Server { address, packing, opening, idle, connections, tally: tally.clone() })
        }));
        let (samples, to_measure) = mpsc::sync_channel(4 * FLOOR_BATCH);
        let shared = tally.clone();
        thread::spawn(move || measure_floor(to_measure, packing, &shared));

        let (handle, room) = (runtime.handle().clone(), Arc::new(Semaphore::new(UNANSWERED_MAX)));
        let player = thread::spawn(move || {
            for (number, request) in tape.into_iter().flatten().map(Arc::new).enumerate() {
                let (server, due) =
                    (servers[number % servers.len()].clone(), opening.at + request.due);
                thread::sleep(due.saturating_duration_since(Instant::now()));
                server.count(|tally| {
                    tally.lag_max = tally.lag_max.max(due.elapsed());
                    tally.unanswered += 1;
                });
                if number % FLOOR_SAMPLE_ONE_IN == 0 {
                    _ = samples.try_send(request.clone());
                }
                let place = handle.block_on(room.clone().acquire_owned());
                handle.spawn(async move { (server.deliver(&request).await, drop(place)) });
            }
        });
        Ok(Self { tally, player, _runtime: runtime })
    }

    pub fn tally(&self) -> Tally {
        self.tally.lock().unwrap().clone()
    }

    /// Whether the tape has ended, and all of it was accepted.
    pub fn is_finished(&self) -> bool {
        self.player.is_finished() && self.tally().unanswered == 0
    }
}

impl Server {
    async fn deliver(&self, request: &Request) {
        let _connection = self.connections.acquire().await;
        while let Err(delay) = self.attempt(request).await {
            tokio::time::sleep(delay).await;
        }
        self.count(|tally| {
            tally.unanswered -= 1;
            tally.accepted_spans += request.spans;
            tally.accepted_bytes += request.body.len() as u64;
            tally.answer_max = tally.answer_max.max((self.opening.at + request.due).elapsed());
        });
    }

    /// Fails with the time after which to try again.
    async fn attempt(&self, request: &Request) -> Result<(), Duration> {
        let idle = self.idle.lock().unwrap().pop();
        let was_idle = idle.is_some();
        let exchange = async {
            let mut connection = match idle {
                Some(connection) => connection,
                None => self.connect().await?,
            };
            let unix_time = self.opening.unix_time + request.due;
            let refusal = self.packing.exchange(&mut connection, request, unix_time).await?;
            anyhow::Ok((connection, refusal))
        };
        match exchange.await {
            Ok((connection, None)) => {
                self.idle.lock().unwrap().push(connection);
                Ok(())
            }
            Ok((_, Some(refusal))) => {
                self.count(|tally| {
                    tally.refusals += 1;
                    tally.first_refusal.get_or_insert(refusal.reason);
                });
                Err(refusal.retry_after.unwrap_or(RETRY_DELAY))
            }
            Err(_) => {
                self.count(|tally| tally.broken_connections += 1);
                // A server may close an idle connection, and HTTP clients then try another at once.
                Err(if was_idle { Duration::ZERO } else { RETRY_DELAY })
            }
        }
    }

    async fn connect(&self) -> Result<Connection> {
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        Ok(Connection::new(socket))
    }

    fn count(&self, change: impl FnOnce(&mut Tally)) {
        change(&mut self.tally.lock().unwrap());
    }
}

fn measure_floor(samples: mpsc::Receiver<Arc<Request>>, packing: Packing, tally: &Mutex<Tally>) {
    let cpu = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default();
    let (mut decompressor, mut buffer) = (Decompressor::new(), Vec::new());
    let mut samples = samples.into_iter().peekable();
    while samples.peek().is_some() {
        let batch = Vec::from_iter(samples.by_ref().take(FLOOR_BATCH));
        let before = cpu();
        for request in &batch {
            let plain = packing.unpack(&request.body, &mut decompressor, &mut buffer);
            let walked = plain.and_then(|plain| walk::spans(plain, |span| _ = black_box(span)));
            walked.expect("the tape has walked and packed this request");
        }
        let spent = cpu() - before;
        let mut tally = tally.lock().unwrap();
        tally.floor_cpu += spent;
        tally.floor_spans += batch.iter().map(|request| request.spans).sum::<u64>();
    }
}
