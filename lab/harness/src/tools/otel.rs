//! The OpenTelemetry world: the stock Collector, Jaeger, and a shop that is traced by an SDK.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};

use super::go::{JAEGER, OTELCOL, SHOP};
use crate::{Daemon, Process, free_port};

/// Starts the OpenTelemetry Collector 0.165.0 on the YAML in `config`, and waits until it is ready.
/// Its settings and its log go beside `stem`.
///
/// It has the receivers `otlp` and `kafka`, the processors `batch` and `tail_sampling`, the connector `spanmetrics`, and the
/// exporters `file`, `kafka`, `otlp_grpc` and `otlp_http`.
pub fn start_otelcol(config: &str, stem: &Path) -> Result<Daemon> {
    start_otelcol_with(config, stem, |_| {})
}

/// The same, with whatever flags and variables `adjust` adds.
pub fn start_otelcol_with(
    config: &str,
    stem: &Path,
    adjust: impl FnOnce(&mut Command),
) -> Result<Daemon> {
    let mut command = OTELCOL.command()?;
    adjust(&mut command);
    start(command, config, stem)
}

fn start(mut command: Command, config: &str, stem: &Path) -> Result<Daemon> {
    let file = stem.with_extension("yaml");
    fs::write(&file, config)?;
    command.arg("--config").arg(file);
    let mut daemon = Daemon::start(&command, &stem.with_extension("log"))?;
    daemon.wait_for_text("Everything is ready")?;
    Ok(daemon)
}

/// Jaeger 2 with its traces in memory, the one backend that shows a span twice if it came twice.
#[derive(Debug)]
pub struct Jaeger {
    /// Takes OTLP over gRPC.
    pub grpc_port: u16,
    /// Takes OTLP over HTTP.
    pub http_port: u16,
    /// Serves `/api/traces/ID?raw=true`.
    pub query_port: u16,
    _daemon: Daemon,
}

impl Jaeger {
    /// Starts it, with its settings and its log in `folder`.
    pub fn start(folder: &Path) -> Result<Self> {
        let (grpc_port, http_port, query_port) = (free_port()?, free_port()?, free_port()?);
        let config = format!(
            r#"
            receivers:
              otlp:
                protocols:
                  grpc: {{endpoint: "127.0.0.1:{grpc_port}"}}
                  http: {{endpoint: "127.0.0.1:{http_port}"}}
            exporters:
              jaeger_storage_exporter: {{trace_storage: main}}
            extensions:
              jaeger_storage: {{backends: {{main: {{memory: {{max_traces: 1000000}}}}}}}}
              jaeger_query:
                storage: {{traces: main}}
                http: {{endpoint: "127.0.0.1:{query_port}"}}
                grpc: {{endpoint: "127.0.0.1:{unused_port}"}}
            service:
              extensions: [jaeger_storage, jaeger_query]
              pipelines: {{traces: {{receivers: [otlp], exporters: [jaeger_storage_exporter]}}}}
              telemetry: {{metrics: {{level: none}}}}
            "#,
            unused_port = free_port()?,
        );
        let mut command = JAEGER.command()?;
        // Or it would trace its own queries, to a port that is not ours.
        command.env("OTEL_TRACES_SAMPLER", "always_off");
        let _daemon = start(command, &config, &folder.join("jaeger"))?;
        Ok(Self { grpc_port, http_port, query_port, _daemon })
    }
}

/// Four services that are traced by OpenTelemetry's Go SDK. One request in ten fails.
#[derive(Debug)]
pub struct Shop {
    process: Process,
    record: PathBuf,
}

impl Shop {
    /// Builds it without starting it, so that the build holds up nothing later.
    pub fn prepare() -> Result<Command> {
        SHOP.command()
    }

    /// Serves `rate` requests a second, and sends their spans to `grpc_port` five times a second.
    pub fn open(rate: u32, grpc_port: u16, folder: &Path) -> Result<Self> {
        let record = folder.join("shop.record");
        let mut command = Self::prepare()?;
        command
            .args(["-rate", &rate.to_string()])
            .env("OTEL_EXPORTER_OTLP_ENDPOINT", format!("http://127.0.0.1:{grpc_port}"))
            .env("OTEL_EXPORTER_OTLP_TIMEOUT", "180000")
            .env("OTEL_BSP_EXPORT_TIMEOUT", "180000")
            .env("OTEL_BSP_SCHEDULE_DELAY", "200")
            .stdin(Stdio::piped())
            .stdout(File::create(&record)?);
        Ok(Self { process: Process::spawn("the shop", &mut command)?, record })
    }

    /// Waits until all its spans were taken. Returns each failed trace's ID with its spans' IDs.
    pub fn close(mut self) -> Result<Vec<(String, Vec<String>)>> {
        // The end of its input is what stops it.
        self.process.close_stdin();
        self.process
            .wait_for_success(Duration::MAX)
            .context("the shop could not send all its spans")?;
        let record = fs::read_to_string(&self.record)?;
        let traces = record.lines().filter_map(|line| line.split_once(' '));
        Ok(traces
            .map(|(id, spans)| (id.into(), spans.split(' ').map(Into::into).collect()))
            .collect())
    }
}
