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

pub use azurite::Azurite;
pub use browser::Browser;
pub use cache::cached;
pub use kafka::{Kafka, KafkaOptions};
pub use kubernetes::{helm, validate_manifests};
pub use otel::{Jaeger, Shop, start_otelcol, start_otelcol_with};
pub use prometheus::{Alertmanager, Prometheus, promtool};
pub use proxies::{start_haproxy, start_nginx};
pub use s3::S3;
