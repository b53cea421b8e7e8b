//! Cuts that ask the receivers, and writes that check their claim without a listing.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use etg_log::{AppendLimits, Appender, Caller, Identity, Log, LogSource, Question};
use etg_source::{Ending, Ends, Source};
use etg_stream::{BootTime, Cursor, StreamId};
use fastrand::Rng;
use futures::future::join_all;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use tokio::time::{Instant, sleep};

use crate::bucket::{Answer, Bucket, Fate, Verb};
use crate::common::{contents, in_memory, observed, plain, read, texts};

const CUT_INTERVAL: Duration = Duration::from_millis(400);

/// The receivers of one log, and the network to them.
#[derive(Debug)]
pub struct Receivers {
    began: Instant,
    appenders: Mutex<BTreeMap<u64, Appender>>,
    /// This percentage of their answers is lost.
    lost_percent: AtomicU8,
}

#[async_trait]
impl Caller for Receivers {
    async fn ask(&self, _: SocketAddr, question: Question) -> Option<etg_log::Answer> {
        let appender = self.appenders.lock().unwrap().get(&question.process)?.clone();
        appender
            .answer(question)
            .await
            .filter(|_| fastrand::u8(..100) >= self.lost_percent.load(Relaxed))
    }
}

impl Receivers {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            began: Instant::now(),
            appenders: Mutex::default(),
            lost_percent: 0.into(),
        })
    }

    /// Starts a receiver. It takes any earlier one with this `id` for dead, and so takes that one's slot.
    pub async fn start(&self, log: &Log, id: u32) -> Appender {
        self.start_limited(log, id, u64::MAX).await
    }

    async fn start_limited(&self, log: &Log, id: u32, log_bytes_max: u64) -> Appender {
        let limits = AppendLimits {
            log_bytes_max,
            write_interval: Some(Duration::ZERO),
            upload_bytes_min: 1,
            ..AppendLimits::default()
        };
        self.start_with(log, id, limits).await
    }

    pub async fn start_with(&self, log: &Log, id: u32, limits: AppendLimits) -> Appender {
        sleep(Duration::from_millis(10)).await;
        let (appender, elapsed) = (log.appender(id, limits), self.began.elapsed());
        let now = (
            SystemTime::UNIX_EPOCH + elapsed,
            BootTime { boot: 1, millis: elapsed.as_millis() as u64 },
        );
        self.appenders.lock().unwrap().insert(appender.process(), appender.clone());
        let reported = appender.clone();
        tokio::spawn(async move {
            let (address, answers_at) = (&id.to_string(), Some(([127, 0, 0, 1], 1).into()));
            reported.report_until(Identity { now, address, answers_at }, pending()).await;
        });
        tokio::task::yield_now().await;
        appender
    }

    pub fn source(self: &Arc<Self>, log: &Log) -> LogSource {
        log.source(Ending::Never).asking(self.clone())
    }
}

/// Asks for the ends of so many slots.
pub async fn cut(source: &LogSource, slots: u32) -> Ends {
    source.ends(&Vec::from_iter((0..slots).map(StreamId))).await.unwrap()
}

pub async fn keep_cutting(source: &LogSource, slots: u32, seconds: u64) {
    for _ in 0..seconds * 1000 / CUT_INTERVAL.as_millis() as u64 {
        cut(source, slots).await;
        sleep(CUT_INTERVAL).await;
    }
}

pub fn offsets(ends: &Ends) -> Vec<u64> {
    ends.ends.iter().map(|it| it.as_ref().unwrap().offset).collect()
}

#[tokio::test(start_paused = true)]
async fn while_receivers_answer_a_cut_takes_one_read_and_an_append_no_listing() {
    let ((_, objects), receivers) = (in_memory().await, Receivers::new());
    let [(read, reads), (written, writes)] = [(); 2].map(|()| observed(&objects));
    let (source, receiver) = (receivers.source(&read), receivers.start(&written, 7).await);
    receiver.append(plain("a")).await.unwrap();
    keep_cutting(&source, 8, 4).await;

    writes.lock().unwrap().clear();
    keep_cutting(&source, 8, 70).await;
    assert_eq!(*writes.lock().unwrap(), [Verb::Put, Verb::Delete].repeat(20));

    receiver.append(plain("b")).await.unwrap();
    [&reads, &writes].iter().for_each(|it| it.lock().unwrap().clear());
    receiver.append(plain("c")).await.unwrap();
    assert_eq!(*writes.lock().unwrap(), [Verb::Put, Verb::Get { bytes: 64 }, Verb::Head]);
    let ends = cut(&source, 8).await;
    assert!(offsets(&ends)[7] == 3 && ends.receivers[0].is_answer);
    assert_eq!(*reads.lock().unwrap(), [Verb::Head]);
}

#[tokio::test(start_paused = true)]
async fn a_busy_receiver_writes_no_more_reports_than_an_idle_one_and_its_lost_end_is_noticed() {
    let ((log, objects), receivers) = (in_memory().await, Receivers::new());
    let reports = Arc::new(AtomicU8::new(0));
    let counted = reports.clone();
    let counting = Log::new(Bucket::over(&objects, move |verb, name| {
        counted.fetch_add((verb == Verb::Put && name.starts_with("receivers")).into(), Relaxed);
        Fate::PASS
    }));
    let (source, receiver) = (receivers.source(&log), receivers.start(&counting, 0).await);
    receiver.append(plain("a")).await.unwrap();
    keep_cutting(&source, 1, 4).await;
    reports.store(0, Relaxed);
    for _ in 0..70 {
        receiver.append(plain("a")).await.unwrap();
        cut(&source, 1).await;
        sleep(CUT_INTERVAL).await;
    }
    assert_eq!(reports.load(Relaxed), 8);

    receivers.lost_percent.store(100, Relaxed);
    objects.delete(&"segments/000/000000000070".into()).await.unwrap();
    assert_eq!(offsets(&cut(&source, 1).await), [71]);
    sleep(etg_log::REPORT_INTERVAL_MAX).await;
    assert_eq!(log.reported_ends().await.unwrap(), [71]);
}

#[tokio::test(start_paused = true)]
async fn a_cut_has_what_a_receiver_has_acknowledged_that_started_since_the_last() {
    let ((log, _), receivers) = (in_memory().await, Receivers::new());
    let source = receivers.source(&log);
    receivers.start(&log, 0).await.append(plain("a")).await.unwrap();
    keep_cutting(&source, 2, 2).await;
    receivers.start(&log, 1).await.append(plain("in a new slot")).await.unwrap();
    assert_eq!(offsets(&cut(&source, 2).await), [1, 1]);
    keep_cutting(&source, 2, 2).await;
    // The first goes on answering that its slot ends at 1.
    receivers.start(&log, 0).await.append(plain("in a slot that is taken")).await.unwrap();
    assert_eq!(offsets(&cut(&source, 2).await), [2, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_receiver_whose_answers_are_lost_reports_through_the_log_before_it_seems_silent() {
    let ((log, _), receivers) = (in_memory().await, Receivers::new());
    let (source, receiver) = (receivers.source(&log), receivers.start(&log, 0).await);
    keep_cutting(&source, 1, 8).await;
    let mut newest = (cut(&source, 1).await.receivers[0].uptime_millis, Instant::now());
    receivers.lost_percent.store(100, Relaxed);
    for written in 1..30 {
        sleep(CUT_INTERVAL).await;
        receiver.append(plain("a")).await.unwrap();
        let ends = cut(&source, 1).await;
        assert_eq!(offsets(&ends), [written]);
        if ends.receivers[0].uptime_millis > newest.0 {
            newest = (ends.receivers[0].uptime_millis, Instant::now());
        }
        assert!(newest.1.elapsed() < Duration::from_secs(2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_write_that_has_landed_is_found_although_a_full_log_has_had_room_again() {
    let ((log, objects), receivers) = (in_memory().await, Receivers::new());
    let recovers_at = Instant::now() + Duration::from_millis(500);
    let failing = Log::new(Bucket::over(&objects, move |_, name| match name {
        "segments/000/000000000001" if Instant::now() < recovers_at => {
            Fate { answer: Answer::Failure, ..Fate::PASS }
        }
        _ => Fate::PASS,
    }));
    let (receiver, large) = (receivers.start_limited(&failing, 0, 20_000).await, "a".repeat(9_000));
    receiver.append(plain(&large)).await.unwrap();
    receiver.append(plain("lands all the same")).await.unwrap_err();
    tokio::time::sleep_until(recovers_at).await;
    assert_eq!(receiver.append(plain(&large)).await, Err(etg_log::AppendError::Full));
    log.trim(&[1]).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(offsets(&cut(&receivers.source(&log), 1).await), [2]);
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_its_claim_does_not_give_a_sleeper_its_slot_back() {
    let ((log, objects), receivers) = (in_memory().await, Receivers::new());
    let sleeper = receivers.start(&log, 0).await;
    sleeper.append(plain("before")).await.unwrap();
    let name = "floors/claim-000-000000000001".into();
    let claim = objects.get(&name).await.unwrap().bytes().await.unwrap();
    for _ in 0..3 {
        receivers.start(&log, 0).await.append(plain("meanwhile")).await.unwrap();
    }
    log.trim(&[4]).await.unwrap();
    objects.put(&name, claim.into()).await.unwrap();
    sleeper.append(plain("below the floor")).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_receiver_whose_claim_is_proven_notices_a_seal() {
    let ((log, _), receivers) = (in_memory().await, Receivers::new());
    let receiver = receivers.start(&log, 0).await;
    receiver.append(plain("before")).await.unwrap();
    assert!(cut(&log.source(Ending::Now), 1).await.ends[0].as_ref().unwrap().is_final);
    receiver.append(plain("after")).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn it_also_notices_a_fence_and_a_floor_that_is_moved_past_its_end() {
    for is_fenced in [false, true] {
        let ((log, objects), receivers) = (in_memory().await, Receivers::new());
        let receiver = receivers.start(&log.clone().expecting(1), 0).await;
        receiver.append(plain("lost")).await.unwrap();
        objects.delete(&"segments/000/000000000000".into()).await.unwrap();
        let damage = log.find_damage(&[1]).await.unwrap();
        if is_fenced {
            assert!(log.fence(1, &damage).await.unwrap());
            receiver.append(plain("into the gap")).await.unwrap_err();
        }
        log.mend(1, &damage).await.unwrap();
        let appended = receiver.append(plain("after")).await;
        assert!(appended.is_err() || contents(&log).await == [["after"]]);
    }
}

#[tokio::test(start_paused = true)]
async fn receivers_that_start_together_each_make_as_many_requests_as_one_alone() {
    let requests = async |count: u32| {
        let ((log, requests), receivers) = (observed(&in_memory().await.1), Receivers::new());
        let start = async |id| receivers.start(&log, id).await.append(plain("a")).await.unwrap();
        join_all((1..=count).map(start)).await;
        sleep(Duration::from_millis(10)).await;
        requests.lock().unwrap().len() / count as usize
    };
    let (alone, together) = (requests(1).await, requests(100).await);
    assert!(together <= alone + 2, "{alone} requests alone, and {together} together");
}

#[tokio::test(start_paused = true)]
async fn a_receiver_among_many_lists_only_its_own_slot_when_it_starts_or_restarts() {
    let ((whole, objects), receivers) = (in_memory().await, Receivers::new());
    let bucket = Bucket::over(&objects, |_, name| match name {
        "floors" | "receivers" => Fate { applied_after: None, answer: Answer::Failure },
        _ => Fate::PASS,
    });
    let log = Log::new(bucket.clone()).listing_by(bucket);
    for text in ["started", "restarted"] {
        receivers.start(&log, 100).await.append(plain(text)).await.unwrap();
        sleep(Duration::from_millis(1100)).await;
    }
    assert_eq!(contents(&whole).await[100], ["started", "restarted"]);
    cut(&whole.source(Ending::Now), 1).await;
    receivers.start(&log, 101).await.append(plain("after the seal")).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_collector_that_was_busy_does_not_take_the_receivers_for_silent() {
    /// An answer takes two turns of the collector's thread.
    #[derive(Debug)]
    struct Connecting(Arc<Receivers>);

    #[async_trait]
    impl Caller for Connecting {
        async fn ask(&self, address: SocketAddr, question: Question) -> Option<etg_log::Answer> {
            for _ in 0..2 {
                sleep(Duration::from_millis(1)).await;
            }
            self.0.ask(address, question).await
        }
    }

    let ((log, _), receivers) = (in_memory().await, Receivers::new());
    receivers.start(&log, 0).await.append(plain("a")).await.unwrap();
    let source = log.source(Ending::Never).asking(Arc::new(Connecting(receivers)));
    keep_cutting(&source, 1, 2).await;
    let (ends, ()) =
        futures::join!(cut(&source, 1), tokio::time::advance(Duration::from_millis(250)));
    assert!(ends.receivers[0].is_answer);
}

#[tokio::test(start_paused = true)]
async fn a_cut_lists_no_slot_for_receivers_that_are_making_their_first_write() {
    let ((_, objects), receivers) = (in_memory().await, Receivers::new());
    let slow = Log::new(Bucket::over(&objects, |verb, name| {
        Fate::after(Duration::from_secs((verb == Verb::Put && name.starts_with("segments")).into()))
    }));
    for id in (1..40).step_by(2) {
        let receiver = receivers.start(&slow, id).await;
        tokio::spawn(async move { receiver.append(plain("a")).await });
    }
    sleep(Duration::from_millis(10)).await;
    let (log, requests) = observed(&objects);
    assert_eq!(offsets(&cut(&receivers.source(&log), 40).await), [0; 40]);
    assert!(requests.lock().unwrap().len() < 10, "{requests:?}");
}

/// The log on a bucket whose requests take seconds now and then, fail with any outcome, or are hedged by a copy that lands late.
fn erratic(objects: &InMemory) -> Log {
    let bucket = Bucket::over(objects, |verb, _| {
        let [soon, late] =
            [40, 12_000].map(|millis| Duration::from_millis(fastrand::u64(..millis)));
        match fastrand::u8(..100) {
            0 => Fate::after(late),
            1 => Fate { applied_after: Some(soon), answer: Answer::True(late) },
            2 => Fate { applied_after: fastrand::bool().then_some(late), answer: Answer::Failure },
            3..30 if verb == Verb::Put => {
                Fate { applied_after: Some(soon), answer: Answer::Hedged(late) }
            }
            _ => Fate::after(soon),
        }
    });
    Log::new(bucket.clone()).listing_by(bucket)
}

/// Receivers keep taking each other's slots, and rest for random times. Two collectors cut in turn. What a cut has found is
/// read, and then trimmed at once, so that numbers are free again as early as they can be.
async fn simulate(seed: u64, first_slot: u32) {
    let slots = first_slot + 12;
    fastrand::seed(seed);
    let ((log, objects), receivers, mut rng) =
        (in_memory().await, Receivers::new(), Rng::with_seed(seed));
    receivers.lost_percent.store(*rng.choice(&[0, 0, 5, 50]).unwrap(), Relaxed);
    let sources = [(); 2].map(|()| receivers.source(&erratic(&objects)));
    let acknowledged = Arc::new(Mutex::new(BTreeSet::new()));
    for number in 0..8 {
        let (receivers, log, acknowledged) =
            (receivers.clone(), erratic(&objects), acknowledged.clone());
        tokio::spawn(async move {
            sleep(Duration::from_millis(fastrand::u64(..60_000))).await;
            let receiver = receivers.start(&log, first_slot + number % 2).await;
            let send = async |sender| {
                for text in (0..).map(|it| format!("{number} {sender} {it}")) {
                    if receiver.append(plain(&text)).await.is_ok() {
                        acknowledged.lock().unwrap().insert(text);
                    }
                    sleep(Duration::from_secs(20).mul_f64(fastrand::f64().powi(4))).await;
                }
            };
            futures::join!(send(0), send(1), send(2));
        });
    }
    let (mut read_until, mut found, mut turn) = (vec![0; slots as usize], BTreeSet::new(), 0);
    while receivers.began.elapsed() < Duration::from_secs(100) {
        sleep(CUT_INTERVAL).await;
        turn ^= usize::from(rng.u8(..40) == 0);
        let owed = acknowledged.lock().unwrap().clone();
        let Ok(ends) = sources[turn].ends(&Vec::from_iter((0..slots).map(StreamId))).await else {
            continue;
        };
        for ((slot, from), end) in (0..).zip(&mut read_until).zip(offsets(&ends)) {
            if end > *from {
                let bytes =
                    read(&log.source(Ending::Never), (slot, Cursor::at(*from), end), 4096).await;
                found.extend(texts(&bytes.unwrap_or_else(|error| panic!("seed {seed}: {error}"))));
                *from = end;
            }
        }
        assert_eq!(owed.difference(&found).next(), None, "seed {seed}");
        log.trim(&read_until).await.unwrap();
    }
    assert!(found.len() > 20, "seed {seed} has had little traffic");
}

/// `ETG_LOG_SEEDS` gives another number of seeds. Receivers of high slots list only their own.
#[test]
fn every_cut_has_all_that_was_acknowledged_before_it() {
    for seed in 0..std::env::var("ETG_LOG_SEEDS").map_or(40, |it| it.parse().unwrap()) {
        for first_slot in [0, 16] {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            let runtime = runtime.enable_time().start_paused(true).build().unwrap();
            runtime.block_on(simulate(seed, first_slot));
        }
    }
}

/// Its claim is revoked meanwhile, as when the leader deletes its report.
#[tokio::test(start_paused = true)]
async fn after_a_long_pause_a_receiver_is_ready_only_once_its_writes_are_quick_again() {
    let ((_, objects), receivers) = (in_memory().await, Receivers::new());
    let slow = Log::new(Bucket::over(&objects, |_, _| Fate::after(Duration::from_millis(120))));
    let receiver = receivers.start(&slow, 0).await;
    receiver.append(plain("a")).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    objects.put(&"revoked/000-000000000001".into(), "".into()).await.unwrap();
    tokio::time::advance(Duration::from_secs(700)).await;
    sleep(Duration::from_millis(10)).await;
    while receiver.reason_not_ready().is_some() {
        sleep(Duration::from_millis(10)).await;
    }
    let began = Instant::now();
    receiver.append(plain("b")).await.unwrap();
    assert!(began.elapsed() < Duration::from_millis(500), "it took {:?}", began.elapsed());
}
