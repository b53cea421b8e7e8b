//! Starts either sampler between the two topics, and measures its processes.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use etg_harness::{Daemon, Etg, Node, proc, start_otelcol_with};

use crate::versus::setup::{Kind, Trial};
use crate::versus::workload::Workload;

/// The Collector has room for the traces of its `decision_wait`, and of this much more.
const HEADROOM: Duration = Duration::from_secs(4);
/// With these, the Collector counts all spans before sampling.
const COUNTING_PIPELINES: &str = "traces/all: {receivers: [kafka], exporters: [spanmetrics]}, metrics: {receivers: [spanmetrics], exporters: [file]}";

/// A sampler that is running. Dropping it is a `kill -9`, and the nodes of `etg up` die with it.
pub struct Contender {
    _daemons: Vec<Daemon>,
    pids: Vec<u32>,
}

impl Contender {
    /// Returns once it is ready. It keeps its files in `folder`, where it may have been before.
    pub fn start(trial: &Trial<'_>, workload: &Workload, folder: &Path) -> Result<Self> {
        match trial.kind {
            Kind::Etg => Self::etg(trial, folder),
            Kind::Otelcol => Self::otelcol(trial, workload, folder),
        }
    }

    fn etg(trial: &Trial<'_>, folder: &Path) -> Result<Self> {
        let url = |topic| format!("kafka://{}/{topic}", trial.kafka.bootstrap());
        let etg = Etg::on_folder(trial.program, folder.join("store"));
        let mut up = etg.command(&["up"])?;
        up.args(["--input", "otlp-proto", "--streams", &url(trial.input())]);
        up.arg("--run-dir").arg(folder);
        up.args(["--collectors", &trial.args.collectors.to_string()]);
        up.args(["--reach-time", &format!("{}ms", trial.args.reach.as_millis())]);
        if trial.args.silent_peers {
            up.args(crate::silent_peers::SILENT_PEERS);
        }
        up.args(&trial.args.up_args);
        if trial.args.policies {
            let file = folder.join("policies.yaml");
            std::fs::write(&file, format!("policies: {}", trial.args.policy_list()))?;
            up.arg("--policies").arg(file).arg("--span-metrics");
        }
        let export = etg.command(&["export", "kafka", "--to", &url(trial.output())])?;

        let mut up = Daemon::start(&up, &folder.join("up.log"))?;
        let mut export = Daemon::start(&export, &folder.join("export.log"))?;
        up.wait_for_text("are up")?;
        export.wait_for_text("exporting to")?;
        let nodes = Node::read_all(folder)?.into_iter().map(|node| node.pid);
        Ok(Self {
            pids: nodes.chain([up.pid(), export.pid()]).collect(),
            _daemons: vec![up, export],
        })
    }

    /// One process, with no tier before it to route spans by trace ID, and no metrics of its own.
    fn otelcol(trial: &Trial<'_>, workload: &Workload, folder: &Path) -> Result<Self> {
        let (args, brokers) = (trial.args, trial.kafka.bootstrap());
        let traces_per_second = workload.traces / args.seconds;
        let config = format!(
            r#"
            receivers:
              kafka:
                brokers: ["{brokers}"]
                traces: {{topics: [{input}]}}
                group_id: {input}
                # It gets its partitions back at once after a crash.
                group_instance_id: only
                initial_offset: earliest
                message_marking: {{after: true}}
                max_fetch_size: 16777216
            processors:
              tail_sampling:
                decision_wait: {wait_ms}ms
                num_traces: {num_traces}
                expected_new_traces_per_sec: {traces_per_second}
                num_shards: {shards}
                block_on_overflow: true
                sample_on_first_match: true
                decision_cache: {{sampled_cache_size: 100000, non_sampled_cache_size: {num_traces}}}
                policies: {policies}
            exporters:
              kafka:
                brokers: ["{brokers}"]
                traces: {{topic: {output}}}
                producer: {{required_acks: all, compression: lz4}}
                sending_queue: {{block_on_overflow: true, queue_size: 10000}}
              file: {{path: /dev/null, format: proto}}
            connectors: {{spanmetrics: {{resource_metrics_key_attributes: [service.name]}}}}
            service:
              pipelines: {{traces: {{receivers: [kafka], processors: [tail_sampling], exporters: [kafka]}}, {counting}}}
              telemetry: {{metrics: {{level: none}}}}
            "#,
            policies = args.policy_list(),
            counting = if args.policies { COUNTING_PIPELINES } else { "" },
            input = trial.input(),
            output = trial.output(),
            wait_ms = args.reach.as_millis(),
            num_traces = traces_per_second * (args.reach + HEADROOM).as_secs(),
            shards = args.shards,
        );
        let daemon = start_otelcol_with(&config, &folder.join("otelcol"), |command| {
            command.env("GOGC", &args.gogc).env("GOMAXPROCS", &args.gomaxprocs);
            command.args(args.feature_gates.iter().map(|gates| format!("--feature-gates={gates}")));
        })?;
        Ok(Self { pids: vec![daemon.pid()], _daemons: vec![daemon] })
    }

    /// Of all its processes, since they started.
    pub fn cpu(&self) -> Result<Duration> {
        cpu_of(&self.pids)
    }

    /// The sum of its processes' peaks.
    pub fn peak_bytes(&self) -> Result<u64> {
        let peaks = self.pids.iter().copied().map(proc::peak_bytes);
        peaks.sum::<Option<_>>().context("a process has died")
    }
}

pub fn cpu_of(pids: &[u32]) -> Result<Duration> {
    let times = pids.iter().copied().map(proc::cpu);
    times.sum::<Option<_>>().context("a process has died, or this is not Linux")
}
