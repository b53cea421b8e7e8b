//! Makes the parts of a finished run again, from the same plans. It times the tables, and compares every digest.
//!
//! ```sh
//! cargo run --release -p etg-assembler --example replay -- STORE [MEGABYTES [WINDOWS]]
//! ```
//!
//! `STORE` is a folder whose log of requests is untrimmed, such as `etg-lab bench --keep` leaves after a run of a minute.
//! It is only read. The collector runs on threads of its own, whose time is left out. A profile tells them by their name.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, io};

use async_trait::async_trait;
use etg_assembler::{Assembler, AssemblerLimits, Helpers};
use etg_collector::{Collector, CollectorLimits};
use etg_core::WindowId;
use etg_log::Log;
use etg_rpc::protocol::{Answer, Call, CallError, Node};
use etg_source::Ending;
use etg_store::{Location, LogOrigin, PartStatus, Store};
use futures::FutureExt;
use futures::future::try_join_all;
use tokio::runtime::{Builder, Handle, Runtime};

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

const COLLECTOR: &str = "collector";
const COLLECTOR_BYTES: u64 = 4 << 30;

/// A collector that answers on other threads.
struct Remote(Arc<Collector>, Handle);

#[async_trait]
impl Node for Remote {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        let collector = self.0.clone();
        self.1.spawn(async move { collector.call(call).await }).await.expect("it does not panic")
    }
}

fn main() -> Outcome<()> {
    let folder = env::args().nth(1).ok_or("usage: replay STORE [MEGABYTES [WINDOWS]]")?;
    let number = |place, default| env::args().nth(place).map_or(Ok(default), |it| it.parse());
    let (memory_bytes, windows) = (number(2, 512)? * 1_000_000, number(3, u64::MAX)?);
    let (collectors, shards) = (pool(COLLECTOR)?, pool("shard")?);
    shards.block_on(replay(Path::new(&folder), (memory_bytes, windows), collectors.handle()))
}

fn pool(name: &str) -> io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(4).thread_keep_alive(Duration::MAX).thread_name(name);
    builder.enable_all().build()
}

async fn replay(folder: &Path, (memory_bytes, windows): (u64, u64), pool: &Handle) -> Outcome<()> {
    let (original, copy) = (Store::in_folder(folder)?, tempfile::tempdir()?);
    let manifest = original.manifest().await?.ok_or("the folder has no store")?;
    copy_plans(folder, copy.path())?;
    let log = Log::open(&Location::Folder(folder.join(LogOrigin::DIRECTORY)))?;
    let limits = CollectorLimits::for_store(COLLECTOR_BYTES, &manifest);
    let collector = Collector::new(Box::new(log.source(Ending::Never)), &manifest, limits, || 0);
    let collector: Arc<dyn Node> = Arc::new(Remote(Arc::new(collector), pool.clone()));
    let (store, limits) =
        (Store::in_folder(copy.path())?, AssemblerLimits::for_store(memory_bytes, &manifest));
    let assembler = Assembler::new(store, manifest, vec![(collector, None)], limits);
    let assembler = Arc::new(assembler.with_helpers(Helpers::new(limits.parts)?));
    let tables = assembler.clone();
    let shards = Handle::current();
    Handle::current()
        .spawn(async move { tables.run_tables(|work| shards.spawn(work).map(drop)).await });

    let (mut spans, mut traces, mut differing) = (0, 0, 0);
    for window in (0..windows).map(WindowId) {
        let Some(plan) = original.plan(window).await? else { break };
        spans = plan.streams.iter().map(|it| it.totals.spans).sum();
        let calls = (0..plan.shards).map(|shard| {
            assembler.call(Call::Assemble {
                window,
                shard,
                cut_off: Vec::new(),
                excluded: Vec::new(),
                enclosure: None,
            })
        });
        for (shard, answer) in plan.shards().zip(try_join_all(calls).await?) {
            let Answer::Assembled(made, _) = answer else { unreachable!("it has written a part") };
            traces += made.output.traces;
            if let PartStatus::Written(stored) = original.part_status(window, shard).await? {
                differing += u64::from(stored.digest != made.digest);
            }
        }
    }
    let nanos = own_cpu_nanos()? / spans.max(1);
    println!("{spans} spans, {traces} traces, {nanos} ns a span, {differing} parts differ");
    if differing == 0 { Ok(()) } else { Err("parts differ".into()) }
}

/// Copies the manifest, the settings and the plans of a store.
fn copy_plans(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let (name, path) = entry.map(|it| (it.file_name(), it.path()))?;
        let is_needed = name == "manifest"
            || path.extension().is_some_and(|it| it == "plan")
            || from.ends_with("settings");
        if path.is_dir() && name != LogOrigin::DIRECTORY && name != "tables" {
            copy_plans(&path, &to.join(name))?;
        } else if is_needed {
            fs::copy(path, to.join(name))?;
        }
    }
    Ok(())
}

/// The CPU time of all threads but the collector's.
fn own_cpu_nanos() -> Outcome<u64> {
    let mut nanos = 0;
    for thread in fs::read_dir("/proc/self/task")? {
        let read = |name| fs::read_to_string(thread.as_ref().ok()?.path().join(name)).ok();
        if read("comm").is_some_and(|it| it.trim() != COLLECTOR)
            && let Some((running, _)) =
                read("schedstat").as_deref().and_then(|it| it.split_once(' '))
        {
            nanos += running.parse::<u64>()?;
        }
    }
    Ok(nanos)
}
