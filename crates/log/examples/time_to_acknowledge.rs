//! Measures how long an append takes, in a folder and in a bucket whose requests each take 100 ms.
//!
//! `cargo run --release -p etg-log --example time_to_acknowledge -- FOLDER`
//!
//! Each sender has one request in flight, as an SDK does. The bucket is memory behind a delay.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use etg_log::{AppendError, AppendLimits, Compression, Log, Request};
use etg_store::Location;
use futures::future::try_join_all;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

/// An SDK's default batch, which takes about this much in gzip.
const SPANS_PER_REQUEST: usize = 512;
const REQUEST_BYTES: usize = 38_000;
const RUN_TIME: Duration = Duration::from_secs(4);
const BUCKET_DELAY: Duration = Duration::from_millis(100);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let parent =
        std::env::args().nth(1).ok_or("give a folder on the disk that is to be measured")?;
    println!("| Log | Senders | Median | 99th percentile | Spans/s of each sender |");
    for senders in [1, 64] {
        let folder = tempfile::tempdir_in(&parent)?;
        measure("folder", Log::open(&Location::Folder(folder.path().into()))?, senders).await?;
        let delays = ThrottleConfig {
            wait_get_per_call: BUCKET_DELAY,
            wait_list_per_call: BUCKET_DELAY,
            wait_put_per_call: BUCKET_DELAY,
            ..ThrottleConfig::default()
        };
        let bucket = Arc::new(ThrottledStore::new(InMemory::new(), delays));
        measure("bucket", Log::new(bucket), senders).await?;
    }
    Ok(())
}

async fn measure(name: &str, log: Log, senders: usize) -> Result<(), Box<dyn Error>> {
    log.initialise(1).await?;
    let (appender, body) = (log.appender(0, AppendLimits::default()), vec![1; REQUEST_BYTES]);
    let body = Bytes::from(body);
    let request = Request::new(body, Compression::None, REQUEST_BYTES);
    // The first append also finds the slot's end.
    appender.append(request.clone()).await?;
    let started = Instant::now();
    let send = async |_| {
        let mut times = Vec::new();
        while started.elapsed() < RUN_TIME {
            let sent = Instant::now();
            appender.append(request.clone()).await?;
            times.push(sent.elapsed());
        }
        Ok::<_, AppendError>(times)
    };
    let mut times = try_join_all((0..senders).map(send)).await?.concat();
    times.sort();
    let [median, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
    let rate = (times.len() * SPANS_PER_REQUEST / senders) as f64 / started.elapsed().as_secs_f64();
    println!("| {name} | {senders} | {median:.1?} | {p99:.1?} | {rate:.0} |");
    Ok(())
}
