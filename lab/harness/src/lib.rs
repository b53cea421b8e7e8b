//! Real third-party programs, for tests and benchmarks.
//!
//! [`cached`] fetches a pinned program once for each machine, a [`Daemon`] is a process that cannot
//! outlive us, and [`Kafka`] is a cluster of Apache Kafka brokers made with the two.
//! [`start_otelcol`], [`Jaeger`], [`Shop`] and [`S3`] are built with Go, from the modules pinned in
//! `go/`. A [`Proxy`] makes a server slow or deceitful.
//! A [`Browser`] is the system's Chromium, and [`proc`] tells what a process has used.

mod browser;
mod daemon;
mod go;
mod kafka;
mod kubernetes;
mod otel;
pub mod proc;
mod prometheus;
mod proxy;
mod relay;
mod s3;

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
pub use browser::Browser;
pub use daemon::Daemon;
pub use kafka::{Kafka, KafkaOptions};
pub use kubernetes::{helm, validate_manifests};
pub use otel::{Jaeger, Shop, start_otelcol, start_otelcol_with};
pub use prometheus::{Prometheus, promtool};
pub use proxy::{Fate, Proxy};
pub use s3::S3;

/// The folder that holds the tool `name`, which should include its version. If there is none yet,
/// `install` fills an empty one, while other processes wait.
pub fn cached(name: &str, install: impl FnOnce(&Path) -> Result<()>) -> Result<PathBuf> {
    let cache = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let cache = cache.or_else(|| Some(std::env::home_dir()?.join(".cache")));
    let cache = cache.context("set HOME or XDG_CACHE_HOME")?.join("etg-tools");
    fs::create_dir_all(&cache)?;
    let lock = File::create(cache.join(format!("{name}.lock")))?;
    lock.lock()?;
    let folder = cache.join(name);
    if !folder.exists() {
        let partial = tempfile::tempdir_in(&cache)?;
        install(partial.path()).with_context(|| format!("cannot fetch {name}"))?;
        fs::rename(partial.keep(), &folder)?;
    }
    Ok(folder)
}

/// Runs `command` to its end, and returns what it printed.
pub fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|out| String::from_utf8_lossy(out));
    ensure!(output.status.success(), "{command:?} failed: {stdout}{stderr}");
    Ok(stdout.into_owned())
}

/// Says that this test cannot run here. The test harness would hide what `eprintln!` prints.
pub fn skip(reason: &str) {
    let notice =
        format!("SKIPPED {}: {reason}\n", std::thread::current().name().unwrap_or("a test"));
    std::io::stderr().write_all(notice.as_bytes()).expect("the standard error is open");
}

/// A free port on loopback. It lies below those that the system hands out by itself, so that no
/// connection takes it while its server starts or restarts.
pub fn free_port() -> Result<u16> {
    use std::hash::{BuildHasher, RandomState};
    use std::sync::LazyLock;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    // In turn, as a port that another thread has chosen looks free until its server has started.
    static NEXT: LazyLock<AtomicU32> =
        LazyLock::new(|| u32::from(RandomState::new().hash_one(0) as u16).into());
    let mut ports = (0..1_000).map(|_| 10_000 + (NEXT.fetch_add(1, Relaxed) % 22_000) as u16);
    // Not by listening on it: a process that another thread is just starting would hold that listener
    // for a moment, and the server would seem ready before it is.
    ports.find(|&port| TcpStream::connect(("127.0.0.1", port)).is_err()).context("no port is free")
}
