//! Hands each request of the tape to its sender when it is due, however many are still unanswered.
//!
//! Thousands of SDKs do not wait for each other, so neither does this. It also measures the *floor*
//! on a sample of the requests: the CPU time of inflating a request once and walking its spans once.

use std::hint::black_box;
use std::sync::mpsc;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use libdeflater::Decompressor;
use nix::time::ClockId;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use super::balancer::Balancer;
use super::client::{Client, Common, Opening, Tally};
use super::crowd::{Crowd, Habits};
use super::demands::ZONES;
use super::flags::TargetFlags;
use super::tape::Tape;
use super::walk;
use super::wire::{Packing, Request};

/// To all receivers together. At 2M spans a second, this allows for answers that take half a second.
const HTTP_CONNECTIONS_MAX: usize = 6_000;
/// A broker's threads are all busy with far fewer.
const KAFKA_CONNECTIONS_MAX: usize = 64;
/// Beyond this, the tape waits. That bounds the memory when a cluster refuses everything.
const UNANSWERED_MAX: usize = 200_000;
const FLOOR_SAMPLE_ONE_IN: usize = 16;
const FLOOR_SAMPLES_QUEUED_MAX: usize = 512;
/// The samples are timed in batches, as a thread that has just woken up is slower.
const FLOOR_BATCH_SPANS: u64 = 32_000;

/// Dropping it stops the sending.
pub struct Sender {
    common: Arc<Common>,
    player: JoinHandle<()>,
    _runtime: Runtime,
}

impl Sender {
    /// Without a `crowd`, the requests go to `addresses` in turn, through a pool of connections for each.
    pub fn start(
        tape: Tape,
        packing: Packing,
        (crowd, flags): (Option<&Crowd>, &TargetFlags),
        addresses: Vec<String>,
        opening: Opening,
    ) -> Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).thread_name("sender").enable_all().build()?;
        let servers = addresses.len();
        let habits = match (packing, crowd) {
            (Packing::KafkaRecord, _) => vec![Habits::pool(KAFKA_CONNECTIONS_MAX); servers],
            (_, None) => vec![Habits::pool(HTTP_CONNECTIONS_MAX / servers); servers],
            (_, Some(crowd)) => {
                let times = flags.times_in_flight.map_or(1, usize::from);
                let adjust = |it: Habits| Habits {
                    moves_on: flags.round_robin,
                    in_flight_max: times * it.in_flight_max,
                    ..it
                };
                crowd.habits().map(adjust).collect()
            }
        };
        let balancer = Balancer::new(addresses, ZONES as usize);
        let common = Arc::new(Common { balancer, packing, opening, tally: Mutex::default() });
        let client = |(number, habits)| Arc::new(Client::new(number, habits, common.clone()));
        let clients = Vec::from_iter((crowd.map_or(0, Crowd::offset)..).zip(habits).map(client));
        let (samples, to_measure) = mpsc::sync_channel(FLOOR_SAMPLES_QUEUED_MAX);
        let shared = common.clone();
        thread::spawn(move || measure_floor(to_measure, &shared));

        let (handle, room) = (runtime.handle().clone(), Arc::new(Semaphore::new(UNANSWERED_MAX)));
        let shared = common.clone();
        let player = thread::spawn(move || {
            for (number, request) in tape.into_iter().flatten().map(Arc::new).enumerate() {
                let client = clients[request.sender.unwrap_or(number) % clients.len()].clone();
                let due = opening.at + request.due;
                thread::sleep(due.saturating_duration_since(Instant::now()));
                shared.count(|tally| {
                    tally.lag_max = tally.lag_max.max(due.elapsed());
                    tally.unanswered += 1;
                });
                if number % FLOOR_SAMPLE_ONE_IN == 0 {
                    _ = samples.try_send(request.clone());
                }
                let place = handle.block_on(room.clone().acquire_owned());
                handle.spawn(async move { (client.deliver(&request).await, drop(place)) });
            }
        });
        Ok(Self { common, player, _runtime: runtime })
    }

    pub fn tally(&self) -> Tally {
        self.common.tally.lock().unwrap().clone()
    }

    pub fn balancer(&self) -> &Balancer {
        &self.common.balancer
    }

    /// Whether the tape has ended, and all of it was accepted.
    pub fn is_finished(&self) -> bool {
        self.player.is_finished() && self.tally().unanswered == 0
    }
}

fn measure_floor(samples: mpsc::Receiver<Arc<Request>>, common: &Common) {
    let Common { packing, tally, .. } = common;
    let cpu = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default();
    let (mut decompressor, mut buffer) = (Decompressor::new(), Vec::new());
    let mut samples = samples.into_iter().peekable();
    while samples.peek().is_some() {
        let (mut batch, mut spans) = (Vec::new(), 0);
        while spans < FLOOR_BATCH_SPANS
            && let Some(request) = samples.next()
        {
            spans += request.spans;
            batch.push(request);
        }
        let before = cpu();
        for request in &batch {
            let plain = packing.unpack(&request.body, &mut decompressor, &mut buffer);
            let walked = plain.and_then(|plain| walk::spans(plain, |span| _ = black_box(span)));
            walked.expect("the tape has walked and packed this request");
        }
        let spent = cpu() - before;
        let mut tally = tally.lock().unwrap();
        tally.floor_cpu += spent;
        tally.floor_spans += spans;
    }
}
