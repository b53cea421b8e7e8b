use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use tokio::time::{Instant, sleep};

use super::*;

const USUAL: Duration = Duration::from_millis(30);
const FOR_EVER: Duration = Duration::from_secs(3600);

/// What becomes of one request.
#[derive(Clone, Copy, Debug)]
enum Fate {
    Takes(Duration),
    /// It takes effect, and no answer comes.
    Unanswered,
    /// It is refused as S3 does while another write is under way.
    Conflict,
    /// Its answer stops after so many chunks or names.
    StallsAfter(usize),
}

/// A bucket in memory whose next requests have scripted fates. Bodies come a byte at a time.
#[derive(Clone, Debug, Default, derive_more::Display)]
#[display("scripted")]
struct Scripted {
    objects: Arc<InMemory>,
    fates: Arc<Mutex<VecDeque<Fate>>>,
    requests: Arc<AtomicUsize>,
}

impl Scripted {
    async fn begin(&self) -> Fate {
        self.requests.fetch_add(1, Ordering::Relaxed);
        let fate = self.fates.lock().unwrap().pop_front().unwrap_or(Fate::Takes(USUAL));
        sleep(if let Fate::Takes(time) = fate { time } else { USUAL }).await;
        fate
    }

    /// Scripts the next requests, and counts them from 0.
    fn script(&self, fates: impl IntoIterator<Item = Fate>) {
        *self.fates.lock().unwrap() = fates.into_iter().collect();
        self.requests.store(0, Ordering::Relaxed);
    }

    fn requests(&self) -> usize {
        self.requests.load(Ordering::Relaxed)
    }
}

fn answer<T: Send + 'static>(fate: Fate, items: Items<T>) -> Items<T> {
    match fate {
        Fate::StallsAfter(count) => items.take(count).chain(stream::pending()).boxed(),
        _ => items,
    }
}

#[async_trait]
impl ObjectStore for Scripted {
    async fn put_opts(&self, name: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        let fate = self.begin().await;
        if let Fate::Conflict = fate {
            return Err(Error::AlreadyExists { path: name.to_string(), source: "409".into() });
        }
        let result = self.objects.put_opts(name, data, how).await;
        if let Fate::Unanswered = fate {
            sleep(FOR_EVER).await;
        }
        result
    }

    async fn get_opts(&self, name: &Path, options: GetOptions) -> Result<GetResult> {
        let fate = self.begin().await;
        let mut object = self.objects.get_opts(name, options.clone()).await?;
        let bytes = self.objects.get_opts(name, options).await?.bytes().await?;
        let body = stream::iter(bytes).map(|byte| Ok(vec![byte].into())).boxed();
        object.payload = GetResultPayload::Stream(answer(fate, body));
        Ok(object)
    }

    fn list(&self, prefix: Option<&Path>) -> Items<ObjectMeta> {
        self.list_with_offset(prefix, &Path::default())
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> Items<ObjectMeta> {
        let (bucket, names) = (self.clone(), self.objects.list_with_offset(prefix, offset));
        async move { answer(bucket.begin().await, names) }.flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.begin().await;
        self.objects.list_with_delimiter(prefix).await
    }

    fn delete_stream(&self, names: Items<Path>) -> Items<Path> {
        self.objects.delete_stream(names)
    }

    async fn put_multipart_opts(
        &self,
        name: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(name, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

async fn create(client: &Client, name: &str, content: &'static str) -> Result<PutResult> {
    client.put_opts(&name.into(), content.into(), PutMode::Create.into()).await
}

async fn read(client: &Client, name: &str) -> Result<Bytes> {
    client.get(&name.into()).await?.bytes().await
}

async fn names(client: &Client, folder: &str) -> Vec<String> {
    let objects = client.list(Some(&folder.into()));
    objects.map_ok(|it| it.location.to_string()).try_collect().await.unwrap()
}

/// A client that has learned how long each kind of request takes.
async fn warm() -> (Client, Scripted) {
    let bucket = Scripted::default();
    let client = Client::new(Arc::new(bucket.clone()), Arc::default(), Provider::S3);
    for n in 0..100 {
        create(&client, &format!("warm/{n:03}"), "0123456789").await.unwrap();
        read(&client, "warm/000").await.unwrap();
        names(&client, "empty").await;
    }
    assert_eq!(bucket.requests(), 300, "requests of the usual length are hedged");
    (client, bucket)
}

async fn timed<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let started = Instant::now();
    (work.await, started.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_request_that_hangs_costs_one_more_round_trip() {
    let (client, bucket) = warm().await;
    bucket.script([Fate::Takes(FOR_EVER)]);
    let (created, time) = timed(create(&client, "new", "text")).await;
    assert_eq!((created.is_ok(), time), (true, 2 * USUAL));
    bucket.script([Fate::Takes(FOR_EVER)]);
    let (bytes, time) = timed(read(&client, "new")).await;
    assert_eq!((bytes.unwrap(), time), ("text".into(), 2 * USUAL));
    bucket.script([Fate::Takes(FOR_EVER)]);
    let (listed, time) = timed(names(&client, "warm")).await;
    assert_eq!((listed.len(), time), (100, 2 * USUAL));
}

#[tokio::test(start_paused = true)]
async fn a_new_client_hedges_after_a_second() {
    let bucket = Scripted::default();
    let client = Client::new(Arc::new(bucket.clone()), Arc::default(), Provider::S3);
    bucket.script([Fate::Takes(FOR_EVER), Fate::Takes(FOR_EVER)]);
    let (absent, time) = timed(read(&client, "absent")).await;
    assert!(matches!(absent, Err(Error::NotFound { .. })));
    assert_eq!(time, Duration::from_secs(1 + 2) + USUAL);
}

#[tokio::test(start_paused = true)]
async fn a_create_is_told_from_another_with_the_same_content() {
    let (client, bucket) = warm().await;
    bucket.script([Fate::Unanswered]);
    create(&client, "claim", "").await.expect("its own first copy has created the object");
    bucket.script([Fate::Unanswered]);
    assert!(matches!(create(&client, "claim", "").await, Err(Error::AlreadyExists { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_conflict_does_not_pass_for_an_existing_object() {
    let (client, bucket) = warm().await;
    let quick = Fate::Takes(Duration::ZERO);
    bucket.script([Fate::Conflict, quick]);
    assert!(matches!(create(&client, "a", "").await, Err(Error::Generic { .. })));

    // The conflict is with the call's own first copy, which goes on to succeed.
    bucket.script([Fate::Takes(USUAL * 5 / 2), Fate::Conflict, quick]);
    create(&client, "b", "").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_stalls_goes_on_where_it_has_stopped() {
    let (client, bucket) = warm().await;
    bucket.script([Fate::StallsAfter(3), Fate::StallsAfter(4), Fate::StallsAfter(3)]);
    assert_eq!(read(&client, "warm/000").await.unwrap(), "0123456789");
    bucket.script([Fate::StallsAfter(2)]);
    assert_eq!(client.get_range(&"warm/000".into(), 2..7).await.unwrap(), "23456");
    bucket.script([Fate::StallsAfter(40), Fate::StallsAfter(60)]);
    assert_eq!(
        names(&client, "warm").await,
        Vec::from_iter((0..100).map(|n| format!("warm/{n:03}")))
    );
}

#[tokio::test(start_paused = true)]
async fn a_replacement_is_never_hedged() {
    let (client, bucket) = warm().await;
    bucket.script([Fate::Takes(FOR_EVER)]);
    client.put(&"status".into(), "".into()).await.unwrap();
    assert_eq!(bucket.requests(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_slows_down_gets_few_more_requests() {
    let (client, bucket) = warm().await;
    bucket.script([Fate::Takes(20 * USUAL); 2000]);
    futures::future::join_all((0..500).map(|_| read(&client, "warm/000"))).await;
    assert!(bucket.requests() <= 550, "{}", bucket.requests());
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_throttles_gets_hedges_only_for_what_hangs() {
    let (client, bucket) = warm().await;
    client.hedging.back_off();
    bucket.script([Fate::Takes(20 * USUAL)]);
    read(&client, "warm/000").await.unwrap();
    assert_eq!(bucket.requests(), 1);
    bucket.script([Fate::Takes(FOR_EVER)]);
    assert_eq!(timed(read(&client, "warm/000")).await.1, Duration::from_secs(1) + USUAL);
}

#[tokio::test(start_paused = true)]
async fn stragglers_are_hedged_while_one_request_in_ten_is_throttled_and_not_while_half_are() {
    for (every, hedged_after) in [(10, 2 * USUAL), (2, Duration::from_secs(1))] {
        let (client, bucket) = warm().await;
        (1..=100).for_each(|nth| client.hedging.on_response(nth % every == 0));
        bucket.script([Fate::Takes(USUAL * 3 / 2)]);
        read(&client, "warm/000").await.unwrap();
        assert_eq!(bucket.requests(), 1);
        bucket.script([Fate::Takes(FOR_EVER)]);
        assert_eq!(timed(read(&client, "warm/000")).await.1, hedged_after + USUAL);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_hangs_is_hedged_as_soon_as_others_have_earned_the_credit() {
    let (client, bucket) = warm().await;
    client.hedging.back_off();
    bucket.script([Fate::Takes(FOR_EVER)]);
    let others = async {
        sleep(USUAL * 5 / 2).await;
        futures::future::join_all((0..10).map(|_| read(&client, "warm/000"))).await
    };
    let ((_, time), _) = tokio::join!(timed(read(&client, "warm/000")), others);
    assert_eq!(time, 5 * USUAL);
}

/// A surge makes segments of a size that the client has not written before.
#[tokio::test(start_paused = true)]
async fn the_first_create_of_its_size_is_hedged_by_what_others_take() {
    let (client, bucket) = warm().await;
    bucket.script([Fate::Takes(FOR_EVER)]);
    let (name, content) = ("large".into(), vec![0; 4 << 20].into());
    let (created, time) = timed(client.put_opts(&name, content, PutMode::Create.into())).await;
    assert!(created.is_ok() && time < Duration::from_millis(200), "{time:?}");
}

/// Amazon's published median and p99 for a small write, with one request in 1,000 that takes 1.5 s more and one in 10,000
/// that takes 5 s more.
#[tokio::test(start_paused = true)]
async fn hedges_cut_off_a_long_tail_for_a_twentieth_more_requests() {
    const CALLS: usize = 30_000;
    let (client, bucket) = warm().await;
    let mut rng = fastrand::Rng::with_seed(1);
    let latencies = Vec::from_iter((0..2 * CALLS).map(|_| {
        let normal = (0..12).map(|_| rng.f64()).sum::<f64>() - 6.0;
        let tail = [(1e-4, 5.0), (1.1e-3, 1.5), (1.0, 0.0)];
        let draw = rng.f64();
        let extra = tail.iter().find(|it| draw < it.0).unwrap().1;
        Duration::from_secs_f64(0.03 * (200_f64 / 30.0).powf(normal / 2.326) + extra)
    }));
    bucket.script(latencies.iter().copied().map(Fate::Takes));
    let mut times = Vec::new();
    for n in 0..CALLS {
        times.push(timed(create(&client, &n.to_string(), "")).await.1);
    }
    let mut unhedged = latencies[..CALLS].to_vec();
    for it in [&mut times, &mut unhedged] {
        it.sort();
        println!(
            "{:?}",
            [it[CALLS / 2], it[CALLS * 99 / 100], it[CALLS * 999 / 1000], it[CALLS - 1]]
        );
    }
    println!("{} requests", bucket.requests());
    assert!(unhedged[CALLS - 1] > Duration::from_secs(5));
    assert!(times[CALLS - 1] < Duration::from_millis(700), "{:?}", times[CALLS - 1]);
    assert!(bucket.requests() < CALLS * 107 / 100, "{}", bucket.requests());
}
