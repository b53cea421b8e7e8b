//! Real third-party programs, each pinned to a version and fetched once for each machine.

mod azurite;
mod browser;
mod cache;
mod go;
mod kafka;
mod kubernetes;
mod otel;
mod prometheus;
mod proxies;
mod s3;

use std::thread;

use anyhow::Result;

pub use azurite::Azurite;
pub use browser::Browser;
pub use cache::{FETCH_NETWORK_VARIABLE, cached};
pub use kafka::{Kafka, KafkaOptions};
pub use kubernetes::{helm, validate_manifests};
pub use otel::{Jaeger, Shop, start_otelcol, start_otelcol_with};
pub use prometheus::{Alertmanager, Prometheus, promtool};
pub use proxies::{start_haproxy, start_nginx};
pub use s3::S3;

/// Fetches and builds, side by side, the programs that take more than a few seconds. Without this call,
/// the first test that needs a program fetches it, and holds up every other test that needs it too.
pub fn fetch_slow_tools() -> Result<()> {
    let fetchers: [fn() -> Result<()>; _] = [
        || go::JAEGER.command().map(drop),
        || go::OTELCOL.command().map(drop),
        || go::SHOP.command().map(drop),
        || go::VERSITYGW.command().map(drop),
        || helm().map(drop),
        || validate_manifests().map(drop),
        || kafka::libraries().map(drop),
        || azurite::packages().map(drop),
    ];
    thread::scope(|scope| {
        let threads = fetchers.map(|fetch| scope.spawn(fetch));
        threads.into_iter().try_for_each(|thread| thread.join().expect("fetching does not panic"))
    })
}
