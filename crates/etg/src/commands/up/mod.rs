//! `etg up`: starts a cluster's nodes as processes on this machine, and keeps them running.
//!
//! It takes no part in the work. On many machines, Kubernetes or systemd stands in its place.

mod process;
mod progress;
mod supervisor;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use etg_cluster::grpc::Credentials;
use etg_core::{Counts, Format};
use etg_status::Observer;
use etg_status::Role;
use etg_store::{Location, Store, StoreError};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;
use tracing::{error, info};

use self::process::{Port, Process};
use self::supervisor::{Outcome, Supervisor};
use super::init;
use crate::flags::{
    EndFlags, MEMORY_DEFAULT, RetentionFlags, Source, TlsFlags, memory_after_connections,
    memory_bytes,
};
use crate::log::{self, LogFlags};
use crate::node::following::{OnUnresponsive, Run};
use crate::node::topic;

/// How long a finished run waits for the check for lost plans.
const PLAN_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    init: init::Args,
    /// Where nodes.json and Prometheus's targets.json go. Nothing in it is needed by a later run
    #[arg(long, value_name = "DIR")]
    run_dir: PathBuf,
    /// How many collectors share the reading
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = node_count())]
    collectors: u16,
    /// The most memory that each collector may use
    #[arg(long, value_name = "SIZE", default_value = MEMORY_DEFAULT, value_parser = memory_bytes)]
    memory: u64,
    /// How many assemblers there are [default: one for 16 collectors, from 2 to 16]
    #[arg(long, value_name = "N", value_parser = node_count())]
    assemblers: Option<u16>,
    /// The most memory that each assembler may use
    #[arg(long, value_name = "SIZE", default_value = MEMORY_DEFAULT, value_parser = memory_bytes)]
    assembler_memory: u64,
    #[command(flatten)]
    end: EndFlags,
    /// The consumer group whose offsets show the progress in a topic
    #[arg(long, value_name = "NAME", default_value = topic::GROUP_DEFAULT)]
    group: String,
    /// Use mutual TLS between the nodes, to keep this machine's other users out. See `etg certs`
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    /// Leave a node dead when it dies. The others take over its work
    #[arg(long)]
    no_restart: bool,
    #[command(flatten)]
    retention: RetentionFlags,
    #[command(flatten)]
    log: LogFlags,
}

fn node_count() -> clap::builder::RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(1..=4096)
}

pub async fn run(args: Args) -> Result<ExitCode> {
    memory_after_connections(args.assembler_memory, args.collectors.into(), "--assembler-memory")?;
    let tls = args.tls.as_deref().map(TlsFlags::read).transpose()?;
    args.log.start("up".into());
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    std::fs::create_dir_all(&args.run_dir).with_context(|| {
        format!(
            "cannot use {}; give --run-dir a folder that can be written",
            args.run_dir.display()
        )
    })?;
    let (store, manifest) = init::run(&args.init).await?;
    let (location, source) = (&args.init.store.location, args.init.streams.source.as_ref());
    let run = Run { store: &store, location, manifest: &manifest, source, end: &args.end };
    let credentials = Credentials { store_id: manifest.id, tls: tls.clone() };
    let _following = run.guard(credentials, OnUnresponsive::Refuse).await?;
    let audit = tokio::spawn(report_lost_plan(store.clone()));
    let observer =
        || Observer::new(store.clone(), manifest.clone(), tls.clone()).without_collectors();

    let mut supervisor = Supervisor::new(args.processes()?, &args.run_dir, !args.no_restart);
    let outcome = tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(Outcome::Signal(SignalKind::interrupt())),
        _ = terminate.recv() => Ok(Outcome::Signal(SignalKind::terminate())),
        outcome = supervisor.run(&store) => outcome,
        never = progress::show(log::is_interactive().then(observer)) => match never {},
    };
    supervisor.stop_all().await;
    match outcome? {
        Outcome::Done => {
            // Nothing reads a stream after its end, so check once more that none has grown since.
            if args.end.follow && !manifest.has_record_offsets() {
                init::run(&args.init).await?;
            }
            _ = timeout(PLAN_CHECK_TIMEOUT, audit).await;
            report_totals(&store, manifest.input).await.map(|()| ExitCode::SUCCESS)
        }
        // The node has logged the reason already, but other nodes may have logged since.
        Outcome::Halted(reason) => bail!("the cluster has halted: {reason}"),
        Outcome::Signal(kind) => {
            info!("stopped; the same command resumes from here");
            Ok(ExitCode::from(128 + kind.as_raw_value() as u8))
        }
    }
}

impl Args {
    /// The nodes to start, collectors first. Each command line is complete, so it can be run by
    /// hand.
    fn processes(&self) -> Result<Vec<Process>> {
        let ports = |count| (0..count).map(|_| Port::reserve()).collect::<Result<Vec<_>>>();
        let collectors = ports(self.collectors)?;
        let assemblers = ports(self.assemblers.unwrap_or((self.collectors / 16).clamp(2, 16)))?;
        let list = |ports: &[Port]| ports.iter().map(Port::to_string).collect::<Vec<_>>().join(",");
        let peers = ["--collectors", &list(&collectors), "--assemblers", &list(&assemblers)];
        let store = match &self.init.store.location {
            Location::Folder(path) => process::path_text(path)?,
            bucket => bucket.to_string(),
        };
        let retention = self.retention.words();
        let for_all = [self.log.words(), file_flag("--tls", &self.tls)?].concat();
        let [for_collectors, for_assemblers] =
            self.streams_flags()?.map(|flags| [flags, for_all.clone()].concat());

        let mut processes = Vec::new();
        for (id, port) in collectors.into_iter().enumerate() {
            let memory = self.memory.to_string();
            let mut flags = vec!["--store", &store, "--memory", &memory];
            flags.extend(for_collectors.iter().map(String::as_str));
            processes.push(Process::new(Role::Collector, id, port, &flags)?);
        }
        for (id, port) in assemblers.into_iter().enumerate() {
            let (place, memory) = (id.to_string(), self.assembler_memory.to_string());
            let flags = [&["--store", &store, "--id", &place, "--memory", &memory][..], &peers];
            let mut flags = flags.concat();
            flags.extend(for_assemblers.iter().chain(&retention).map(String::as_str));
            processes.push(Process::new(Role::Assembler, id, port, &flags)?);
        }
        Ok(processes)
    }

    /// The stream flags for collectors and for assemblers. Secrets stay in the Kafka configuration
    /// file.
    fn streams_flags(&self) -> Result<[Vec<String>; 2]> {
        let source = &self.init.streams.source;
        let mut flags = match source {
            Some(Source::Folder(folder)) => vec!["--streams".into(), process::path_text(folder)?],
            Some(Source::Topic(address)) => vec!["--streams".into(), address.to_string()],
            Some(Source::Bucket(location)) => vec!["--streams".into(), location.to_string()],
            None => Vec::new(),
        };
        flags.extend(file_flag("--kafka-config", &self.init.streams.config.kafka_config)?);
        let for_assemblers = match source {
            Some(Source::Topic(_)) => {
                [vec!["--group".into(), self.group.clone()], flags.clone()].concat()
            }
            Some(Source::Folder(_)) if !self.init.request_log => Vec::new(),
            _ => flags.clone(),
        };
        flags.extend(self.end.follow.then(|| "--follow".into()));
        flags.extend(self.end.stop_at_end.then(|| "--stop-at-end".into()));
        flags.extend(file_flag("--stop-file", &self.end.stop_file)?);
        Ok([flags, for_assemblers])
    }
}

fn file_flag(name: &str, file: &Option<PathBuf>) -> Result<Vec<String>> {
    match file {
        Some(file) => process::path_text(file).map(|file| vec![name.to_owned(), file]),
        None => Ok(Vec::new()),
    }
}

/// Logs an error if an old plan is missing. The cluster needs only the newest plans, so it keeps
/// running during this check, whatever the result.
async fn report_lost_plan(store: Store) {
    if let Err(lost @ StoreError::Damaged { .. }) = store.check_plans().await {
        error!("readers will stop early: {lost}");
    }
}

async fn report_totals(store: &Store, input: Format) -> Result<()> {
    let last = store.latest_plan().await?.context("the store has ended without a plan")?;
    let mut totals = Counts::default();
    last.streams.iter().for_each(|stream| totals += stream.totals);
    let (read, unit) = match input {
        Format::Lines => (format!("{} lines", totals.positions), "lines"),
        _ => {
            (format!("{} spans in {} records", totals.spans, totals.positions), "records or spans")
        }
    };
    let malformed = match totals.malformed {
        0 => String::new(),
        count => format!(", {count} malformed {unit}"),
    };
    info!("done: {read}, {} error spans{malformed}; read the traces with `etg cat`", totals.errors,);
    Ok(())
}
