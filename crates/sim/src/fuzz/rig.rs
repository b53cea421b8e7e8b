//! A tiny cluster without a network, and the genuine calls and objects of one run of it.

use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use etg_assembler::{Assembler, AssemblerLimits};
use etg_collector::{Collector, CollectorLimits};
use etg_core::{Bounds, Settings};
use etg_leader::{Coordinator, Retention};
use etg_planner::Pace;
use etg_rpc::protocol::{Answer, Call};
use etg_rpc::{CallError, Node};
use etg_source::{Change, Ends, Filled, More, Reader, ReaderLimits, Readers, Source, SourceError};
use etg_store::{Manifest, Store};
use etg_stream::{Cursor, Interval, StreamEnd, StreamId};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::time::{sleep, timeout};

use crate::random::millis;
use crate::runtime::on_simulated_time;

/// Lies may well keep the work from ending.
const PATIENCE: Duration = Duration::from_secs(2);

static STREAMS: LazyLock<[String; 2]> = LazyLock::new(|| {
    let line = |position: u32| match position % 7 {
        0 => format!("{:x}|{position}|s|p|1|a|b|h|error=1\n", position / 3),
        5 => "malformed\n".to_owned(),
        _ => format!("{:x}|{position}|s|p|1|a|b|h|\n", position / 3),
    };
    [(0..24).map(line).collect(), (0..10).map(line).collect()]
});

/// What an honest run sent and stored.
pub struct Genuine {
    pub calls: Vec<Call>,
    /// Ordered by name.
    pub objects: Vec<(Path, Vec<u8>)>,
}

/// Must first be used outside of a runtime.
pub static GENUINE: LazyLock<Genuine> = LazyLock::new(|| {
    on_simulated_time(async {
        let calls = Arc::new(Mutex::new(Vec::new()));
        let (memory, seen) = (InMemory::new(), calls.clone());
        let store = store(&memory);
        plan(&store, move |call, _| seen.lock().unwrap().push(call.clone())).await;
        assert!(store.has_ended().await.unwrap(), "an honest run ends");
        let mut objects = Vec::new();
        for object in memory.list(None).try_collect::<Vec<_>>().await.unwrap() {
            let bytes = memory.get(&object.location).await.unwrap().bytes().await.unwrap();
            objects.push((object.location, bytes.to_vec()));
        }
        Genuine { calls: calls.lock().unwrap().clone(), objects }
    })
});

/// Its operations take time, so that no loop can outrun [`PATIENCE`].
pub fn store(memory: &InMemory) -> Store {
    let (wait_get_per_call, wait_put_per_call) = (millis(1), millis(10));
    let config = ThrottleConfig { wait_get_per_call, wait_put_per_call, ..Default::default() };
    Store::new(Arc::new(ThrottledStore::new(memory.clone(), config)))
}

pub fn collector() -> Collector {
    let reading = ReaderLimits { readers: 1, cached_bytes: 0, open_bytes: 0 };
    let limits = CollectorLimits {
        index_bytes: 4 << 10,
        index_file_bytes: 0,
        record_file_bytes: 0,
        reply_bytes: 40,
        reading,
    };
    Collector::new(Box::new(Texts), &manifest(), limits, || 1)
}

fn manifest() -> Manifest {
    let settings = Settings::new(Bounds::lines(3), Vec::new());
    Manifest::new(1, vec!["a.log".into(), "b.log".into()], settings)
}

pub fn assembler(store: &Store, collector: Arc<dyn Node>) -> Arc<Assembler> {
    let limits = AssemblerLimits { page_bytes: 100, ..AssemblerLimits::within(64 << 20) };
    Arc::new(Assembler::new(store.clone(), manifest(), vec![(collector, None)], limits))
}

/// Runs the cluster on `store`, with `tap` between the collector's answers and their caller.
pub async fn plan(store: &Store, tap: impl Fn(&Call, &mut Answer) + Send + Sync + 'static) {
    let assembler = assembler(store, Arc::new(Tapped { collector: collector(), tap }));
    let pace = Pace { window_spans_max: 12, block_bytes: 120, shard_bytes: 100, ..Pace::default() };
    let coordinator = Coordinator::new(
        assembler.clone(),
        etg_leader::Assemblers::listed(vec![assembler], 0),
        pace,
        Retention::default(),
        etg_stream::BootTime::default(),
    );
    // Halting is a fine answer to a lie.
    let _ = timeout(PATIENCE, coordinator.run()).await;
}

struct Tapped<T> {
    collector: Collector,
    tap: T,
}

#[async_trait]
impl<T: Fn(&Call, &mut Answer) + Send + Sync> Node for Tapped<T> {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        sleep(millis(1)).await;
        let mut answer = self.collector.call(call.clone()).await?;
        (self.tap)(&call, &mut answer);
        Ok(answer)
    }
}

/// [`STREAMS`] as files that have ended.
struct Texts;

struct TextReader {
    /// Up to the end of the interval.
    text: &'static [u8],
    next: u64,
}

fn text(stream: StreamId) -> Result<&'static [u8], SourceError> {
    let text = STREAMS.get(stream.index()).map(String::as_bytes);
    text.ok_or_else(|| SourceError::Unavailable("there is no such stream".into()))
}

#[async_trait]
impl Source for Texts {
    fn is_remote(&self) -> bool {
        false
    }

    async fn ends(&self, streams: &[StreamId]) -> Result<Ends, SourceError> {
        let end = |&stream| Ok(StreamEnd { offset: text(stream)?.len() as u64, is_final: true });
        Ok(Ends {
            stream_count: 2,
            ends: streams.iter().map(end).collect(),
            receivers: Vec::new(),
            has_map: false,
        })
    }

    fn open<'a>(&'a self, intervals: &'a [Interval], _: usize) -> Readers<'a> {
        let open = |Interval { stream, from, until }| {
            let text = text(stream)?;
            text.get(from.offset as usize..).ok_or(Change::Shrunk)?;
            let text = text.get(..until.offset as usize).ok_or(SourceError::BeyondEnd)?;
            Ok(Box::new(TextReader { text, next: from.offset }) as Box<dyn Reader>)
        };
        stream::iter(intervals.iter().copied().map(open).enumerate()).boxed()
    }
}

#[async_trait]
impl Reader for TextReader {
    async fn read(&mut self, buffer: &mut [u8], _: usize) -> Result<Filled, SourceError> {
        let mut rest = self.text.get(self.next as usize..).unwrap_or_default();
        let bytes = std::io::Read::read(&mut rest, buffer)?;
        self.next += bytes as u64;
        Ok(Filled { bytes, more: if rest.is_empty() { More::None } else { More::Unbuffered } })
    }

    fn cursor(&self, unused_bytes: usize) -> Result<Cursor, SourceError> {
        Ok(Cursor::at(self.next - unused_bytes as u64))
    }

    fn seek(&mut self, from: Cursor, skip_bytes: u64) {
        self.next = from.offset + skip_bytes;
    }
}
