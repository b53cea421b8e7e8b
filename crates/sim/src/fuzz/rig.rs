//! A tiny cluster without a network, and the genuine calls and objects of one run of it.

use std::io;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use etg_cluster::protocol::{Answer, Call};
use etg_cluster::{
    Assembler, AssemblerLimits, CallError, Collector, CollectorLimits, Node, Pace, Planner,
};
use etg_core::{Rules, StreamId};
use etg_source::{ByteStream, Extent, Opened, Streams};
use etg_store::{Manifest, Store};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::time::{sleep, timeout};

use crate::millis;
use crate::run::on_simulated_time;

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
    let limits = CollectorLimits { index_bytes: 4 << 10, reply_bytes: 40 };
    Collector::new(Box::new(Texts), etg_core::Format::Lines, Rules::new(&[]), limits)
}

pub fn assembler(store: &Store, collector: Arc<dyn Node>) -> Arc<Assembler> {
    let manifest = Manifest::new(
        1,
        vec!["a.log".into(), "b.log".into()],
        etg_core::Bounds::lines(3),
        Vec::new(),
    );
    let limits = AssemblerLimits { parts: 1, calls: 2, sort_bytes: 1 << 20, page_bytes: 100 };
    Arc::new(Assembler::new(store.clone(), manifest, vec![collector], limits))
}

/// Runs the cluster on `store`, with `tap` between the collector's answers and their caller.
pub async fn plan(store: &Store, tap: impl Fn(&Call, &mut Answer) + Send + Sync + 'static) {
    let assembler = assembler(store, Arc::new(Tapped { collector: collector(), tap }));
    let pace = Pace { window_lines_max: 12, block_bytes: 120, shard_errors: 1, ..Pace::default() };
    let planner = Planner::new(assembler.clone(), 0, vec![assembler], pace);
    // Halting is a fine answer to a lie.
    let _ = timeout(PATIENCE, planner.run()).await;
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

struct Texts;

struct Text(&'static [u8]);

impl Streams for Texts {
    fn count(&self) -> io::Result<usize> {
        Ok(2)
    }

    fn open(&self, stream: StreamId) -> io::Result<Opened<'_>> {
        Ok(Opened::bytes(Text(
            STREAMS.get(stream.index()).ok_or(io::ErrorKind::NotFound)?.as_bytes(),
        )))
    }
}

impl ByteStream for Text {
    fn extent(&self) -> io::Result<Extent> {
        Ok(Extent { bytes: self.0.len() as u64, has_ended: true })
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut self.0.get(offset as usize..).unwrap_or_default(), buffer)
    }
}
