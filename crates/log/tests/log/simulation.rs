//! Real appenders, collectors and an assembler on one log in a faulty bucket, on simulated time.
//!
//! Clients send failing traces, and retry until they are acknowledged. The bucket is slow, fails, and
//! leaves writers in doubt. Appenders share slots, sleep for longer than segments are kept, and are
//! replaced. The log is small enough to fill up again and again. In the end every trace must have been
//! output exactly once, and the log must have drained.
//!
//! Each trace is sent in one request, because a client that is pushed back keeps no reach. A copy that is
//! stored more than a lookback after the first is a new trace to the engine. So a request may be output
//! more than once only if it was attempted more than once over so long a time.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_cluster::{
    Assembler, AssemblerLimits, Collector, CollectorLimits, Coordinator, MEMORY_BYTES_MIN, Node,
    Retention,
};
use etg_core::planner::Pace;
use etg_core::{Bounds, Distance, Format, Hold, Settings};
use etg_log::{AppendError, AppendLimits, Appender, Log};
use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use etg_source::Ending;
use etg_store::{LogOrigin, Manifest, Next, Output, Store};
use fastrand::Rng;
use futures::future::join_all;
use object_store::memory::InMemory;
use prost::Message;
use tokio::time::{Instant, sleep, timeout};

use crate::bucket::{Answer, Bucket, Fate, Verb};
use crate::common::{COMPRESSIONS, compressed, in_memory};

const SEEDS: u64 = 24;
const CLIENTS: u64 = 4;
const TRACES_PER_CLIENT: u64 = 60;
const SPANS_PER_TRACE: u64 = 3;
const REACH: Duration = Duration::from_secs(1);
const LOOKBACK: Duration = Duration::from_secs(20);
/// A write that its writer has given up on may land this much later.
const LATE_MAX: Duration = Duration::from_secs(10);

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The log as one process sees it. One request in `faulty_one_in` goes wrong.
fn faulty(objects: &InMemory, rng: &mut Rng, faulty_one_in: u32) -> Log {
    let rng = Mutex::new(rng.fork());
    Log::new(Bucket::over(objects, move |verb, _| {
        let mut rng = rng.lock().unwrap();
        let (usual, late) = (millis(rng.u64(1..30)), LATE_MAX.mul_f64(rng.f64()));
        let applied_after = rng.choice([None, Some(Duration::ZERO), Some(late)]).unwrap();
        match (rng.u32(..faulty_one_in), rng.u8(..4)) {
            (0, 0) => Fate::after(late),
            (0, 1) => Fate { applied_after: Some(usual), answer: Answer::True(late) },
            (0, 2) if verb == Verb::Put => Fate { applied_after, answer: Answer::Conflict },
            (0, _) => Fate { applied_after, answer: Answer::Failure },
            _ => Fate { applied_after: Some(usual), answer: Answer::True(usual) },
        }
    }))
}

fn trace(id: u64) -> Vec<u8> {
    let span = |number: u64| Span {
        trace_id: u128::from(id).to_be_bytes().into(),
        span_id: (number + 1).to_be_bytes().into(),
        start_time_unix_nano: number,
        status: (number == 0).then(|| Status { message: String::new(), code: 2 }),
        ..Span::default()
    };
    let scope =
        ScopeSpans { spans: (0..SPANS_PER_TRACE).map(span).collect(), ..Default::default() };
    let resource = ResourceSpans { scope_spans: vec![scope], ..Default::default() };
    ExportTraceServiceRequest { resource_spans: vec![resource] }.encode_to_vec()
}

/// How one trace came to be acknowledged.
struct Sent {
    id: u64,
    /// How many attempts may have stored it.
    attempts: usize,
    took: Duration,
}

/// Sends its traces one by one through a receiver of its own, which starts on slot 0 or 1.
async fn client(number: u64, objects: &InMemory, mut rng: Rng) -> Vec<Sent> {
    let start = |rng: &mut Rng| -> Appender {
        let limits = AppendLimits { log_bytes_max: 40 * 4096, ..AppendLimits::default() };
        faulty(objects, rng, 20).appender(rng.u32(..2), limits)
    };
    let (mut appender, mut sent) = (start(&mut rng), Vec::new());
    for id in (1..=TRACES_PER_CLIENT).map(|n| n + number * TRACES_PER_CLIENT) {
        match rng.u8(..30) {
            0 => appender = start(&mut rng),
            1 | 2 => sleep(3 * LOOKBACK).await,
            _ => sleep(millis(rng.u64(..500))).await,
        }
        let request = compressed(&trace(id), rng.choice(COMPRESSIONS).unwrap());
        let (mut attempts, mut first_at) = (0, None);
        loop {
            let started = Instant::now();
            let outcome = appender.append(request.clone()).await;
            if outcome != Err(AppendError::Full) {
                attempts += 1;
                first_at.get_or_insert(started);
            }
            match outcome {
                Ok(()) => break,
                Err(error) => sleep(error.retry_after()).await,
            }
        }
        sent.push(Sent { id, attempts, took: first_at.unwrap().elapsed() });
    }
    sent
}

/// Runs a cluster for ever. Its assembler is replaced now and then, and trims as the program's does.
async fn cluster(store: &Store, manifest: &Manifest, objects: &InMemory, mut rng: Rng) {
    let collector = |incarnation| {
        let source = Box::new(faulty(objects, &mut rng, 100).source(Ending::Never));
        // With next to no cache, spans are pulled from the log itself.
        let mut limits = CollectorLimits::within(MEMORY_BYTES_MIN);
        limits.reading.cached_bytes = 2048;
        (
            Arc::new(Collector::new(source, manifest.input, limits, incarnation)) as Arc<dyn Node>,
            None,
        )
    };
    let collectors = Vec::from_iter((1..=2).map(collector));
    loop {
        let limits = AssemblerLimits::within(MEMORY_BYTES_MIN);
        let assembler =
            Arc::new(Assembler::new(store.clone(), manifest.clone(), collectors.clone(), limits));
        let (pace, peers) = (Pace::within(MEMORY_BYTES_MIN), vec![assembler.clone() as _]);
        let coordinator = Coordinator::new(assembler.clone(), 0, peers, pace, Retention::default());
        let log = faulty(objects, &mut rng, 20);
        let trim = async {
            loop {
                sleep(Duration::from_secs(1)).await;
                let Some(progress) = assembler.progress() else { continue };
                _ = log
                    .trim(&Vec::from_iter(progress.streams.iter().map(|it| it.needed_offset)))
                    .await;
            }
        };
        tokio::select! {
            biased;
            outcome = coordinator.run() => panic!("the cluster has stopped: {outcome:?}"),
            () = trim => {}
            () = sleep(millis(rng.u64(20_000..120_000))) => {}
        }
    }
}

/// How many spans of each trace were output.
async fn output(store: Store) -> BTreeMap<u64, u64> {
    let (mut output, mut spans) = (Output::new(store), BTreeMap::new());
    while let Next::Page(page) = output.next().await.unwrap() {
        for item in Format::OtlpProto.items(&page.0).filter(|item| !item.is_empty()) {
            let request = ExportTraceServiceRequest::decode(item).unwrap();
            let id = &request.resource_spans[0].scope_spans[0].spans[0].trace_id;
            *spans.entry(u64::from_be_bytes(id[8..].try_into().unwrap())).or_default() += 1;
        }
    }
    spans
}

async fn simulate(seed: u64) {
    fastrand::seed(seed);
    let ((log, objects), mut rng) = (in_memory().await, Rng::with_seed(seed));
    let [reach, lookback] = [REACH, LOOKBACK].map(|time| Distance::millis(time.as_millis() as u64));
    let settings = Settings::new(Bounds { reach, lookback: Some(lookback) }, Vec::new());
    let settings = Settings { hold: Some(Hold::default()), ..settings };
    let manifest = Manifest::new(1, vec![LogOrigin::stream_name(0)], settings);
    let manifest =
        Manifest { input: Format::OtlpProto, log: Some(LogOrigin::default()), ..manifest };
    let store = Store::new(Arc::new(InMemory::new()));
    store.initialise(&manifest).await.unwrap();

    let clients = join_all((0..CLIENTS).map(|number| client(number, &objects, rng.fork())));
    let send_and_drain = async {
        let sent = clients.await;
        sleep(LATE_MAX).await;
        while log.extents().await.unwrap().iter().any(|extent| !extent.is_empty()) {
            sleep(Duration::from_secs(1)).await;
        }
        sent
    };
    let sent = tokio::select! {
        biased;
        sent = timeout(Duration::from_secs(3600), send_and_drain) => sent,
        () = cluster(&store, &manifest, &objects, rng) => unreachable!(),
    };
    let sent = sent.unwrap_or_else(|_| panic!("seed {seed}: the log does not drain"));
    let output = output(store).await;
    for Sent { id, attempts, took } in sent.into_iter().flatten() {
        let spans = output.get(&id).copied().unwrap_or(0);
        let copies_max = if took + LATE_MAX > LOOKBACK { attempts as u64 } else { 1 };
        let is_right = (1..=copies_max).any(|copies| spans == copies * SPANS_PER_TRACE);
        assert!(
            is_right,
            "seed {seed}: {spans} spans of trace {id}, sent {attempts} times in {took:?}"
        );
    }
}

/// `ETG_LOG_SEEDS=1000 cargo test -p etg-log simulation` runs more seeds.
#[test]
fn no_acknowledged_span_is_lost_or_doubled_and_a_full_log_drains() {
    let seeds = std::env::var("ETG_LOG_SEEDS").map_or(SEEDS, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(simulate(seed));
    }
}
