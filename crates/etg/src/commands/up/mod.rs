//! `etg up`: starts a cluster's nodes as processes on this machine, and keeps them running.
//!
//! It takes no part in the work. With `--advertise` its nodes are one machine's share of a cluster, and find the others in the store.
//!
//! - `services` decides on the receivers, the page and the exporter, and says where to find them.
//! - `budgets` divides the memory of such a machine.
//! - `data_folder` has the defaults of a run without `--store`, as on a laptop.
//! - `supervisor` starts and restarts each `process`, and `progress` draws a bar during a backlog.

mod budgets;
mod data_folder;
mod private_flags;
mod process;
mod progress;
mod services;
mod supervisor;

use std::iter::repeat_n;
use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use etg_core::Counts;
use etg_span::Format;
use etg_status::Observer;
use etg_store::{Location, Manifest, Store, StoreError};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;
use tracing::{error, info, warn};

use self::budgets::Budgets;
pub use self::data_folder::with_default as with_default_store;
use self::process::{Port, Process, Role};
use self::services::{Inherited, ServiceFlags, Services};
use self::supervisor::{Outcome, Supervisor};
use super::init;
use crate::flags::{
    EndFlags, MEMORY_DEFAULT, RetentionFlags, Source, TlsFlags, memory_bytes, spare_memory,
};
use crate::log::{self, LogFlags};
use crate::node::following::{OnUnresponsive, Run};
use crate::node::members::Board;
use crate::node::supervised::EXIT_HALTED;
use crate::node::{advertised_host, topic};
use crate::terminal;

/// How long a finished run waits for the check for lost plans.
const PLAN_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(2);
const COLLECTORS_DEFAULT_MAX: u16 = 64;

#[derive(clap::Args)]
#[command(mut_arg("location", data_folder::with_default))]
pub struct Args {
    // It must come before `init`, whose parser removes `--store` from the matches.
    #[command(flatten)]
    in_data_folder: data_folder::IsInUse,
    #[command(flatten)]
    services: ServiceFlags,
    #[command(flatten)]
    init: init::Args,
    /// Run one machine's share of a cluster, whose nodes listen on this address. All that do so on one store form one cluster.
    /// It takes --tls or --no-tls
    #[arg(long, value_name = "HOST", value_parser = advertised_host)]
    advertise: Option<IpAddr>,
    /// Where nodes.json and Prometheus's targets.json go, and the page's index. Nothing in it is
    /// needed by a later run
    #[arg(long, value_name = "DIR", default_value = data_folder::RUN_DIR)]
    run_dir: PathBuf,
    /// How many collectors share the reading [default: 4 for each file, partition or
    /// receiver, up to 64; 1 with --advertise or without --store]
    #[arg(long, value_name = "N", value_parser = node_count())]
    collectors: Option<u16>,
    /// The most memory that each collector and each receiver may use. With --advertise, it is that of all processes together
    /// [default: 512MB each; for a collector without --store, 96MB]
    #[arg(long, value_name = "SIZE", value_parser = memory_bytes)]
    memory: Option<u64>,
    /// How many assemblers there are [default: from 2 to 16. One for 16 collectors, or with live OTLP up to 8:
    /// one for each collector of a topic, or for two of receivers; 1 with --advertise or without --store]
    #[arg(long, value_name = "N", value_parser = node_count())]
    assemblers: Option<u16>,
    /// The most memory that each assembler may use [default: 512MB; 96MB without --store]
    #[arg(long, value_name = "SIZE", value_parser = memory_bytes)]
    assembler_memory: Option<u64>,
    #[command(flatten)]
    end: EndFlags,
    /// The consumer group whose offsets show the progress in a topic
    #[arg(long, value_name = "NAME", default_value = topic::GROUP_DEFAULT)]
    group: String,
    /// Use these certificates between the nodes. See `etg certs` [default: the store's own, or none with --no-tls]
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

pub async fn run(mut args: Args) -> Result<ExitCode> {
    let wants_receiver = args.apply_defaults()?;
    Port::reserve(args.host())?;
    let services = args.services.reserve(wants_receiver, args.in_data_folder.0, args.advertise)?;
    let collectors = args.collectors.unwrap_or(COLLECTORS_DEFAULT_MAX);
    let budgets = args.budgets(&services);
    let assembler_memory = args.budget_bytes(Role::Assembler, budgets);
    spare_memory(assembler_memory, collectors.into(), 0, "--assembler-memory")?;
    let tls = args.tls.as_deref().map(TlsFlags::read).transpose()?;
    args.log.start("up".into());
    budgets.inspect(Budgets::warn_if_exceeded);
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    args.init.starts_cluster = true;
    args.init.is_finite = !args.end.follows(&args.init.settings()?);
    let (store, manifest) = open_store(&args, wants_receiver, assembler_memory).await?;
    let (location, source) = (&args.init.store.location, args.init.streams.source.as_ref());
    let run = Run { store: &store, location, manifest: &manifest, source, end: &args.end };
    let _following = run.guard(tls.clone(), OnUnresponsive::Refuse).await?;
    services.register_exporter(&store, &manifest).await?;
    let audit = tokio::spawn(report_lost_plan(store.clone()));
    let observer =
        || Observer::new(store.clone(), manifest.clone(), tls.clone()).without_collectors();

    let directions = services.directions(location);
    let processes = args.processes(&manifest, services, budgets)?;
    let mut supervisor = Supervisor::new(processes, &args.run_dir, !args.no_restart);
    let outcome = tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(Outcome::Signal(SignalKind::interrupt())),
        _ = terminate.recv() => Ok(Outcome::Signal(SignalKind::terminate())),
        outcome = supervisor.run(&store, || _ = terminal::print(&directions)) => outcome,
        never = progress::show(log::is_interactive().then(observer)) => match never {},
    };
    if args.advertise.is_some()
        && matches!(outcome, Ok(Outcome::Signal(it)) if it == SignalKind::terminate())
    {
        info!("handing the work over to the other machines; a further signal stops at once");
        tokio::select! {
            () = supervisor.drain_all() => {}
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
    supervisor.stop_all().await;
    if let Some(host) = args.advertise {
        // If this fails, the announcements expire.
        _ = timeout(WITHDRAWAL_TIMEOUT, Board::new(&store, location).withdraw_dead(host)).await;
    }
    match outcome? {
        Outcome::Done => {
            // No node looks at the streams once all have ended, so check once more that none has grown since.
            if args.end.follow && !manifest.has_record_offsets() && manifest.pattern.is_none() {
                init::run(&args.init).await?;
            }
            _ = timeout(PLAN_CHECK_TIMEOUT, audit).await;
            report_totals(&store, &manifest).await.map(|()| ExitCode::SUCCESS)
        }
        Outcome::Halted(reason) => {
            log::fatal(&format!("error: the cluster has halted: {reason}"));
            Ok(ExitCode::from(EXIT_HALTED))
        }
        Outcome::Signal(kind) => {
            info!("stopped; the same command resumes from here");
            Ok(ExitCode::from(128 + kind.as_raw_value() as u8))
        }
    }
}

/// Makes the run folder, and makes or opens a store that fits this run.
async fn open_store(
    args: &Args,
    wants_receiver: bool,
    assembler_memory: u64,
) -> Result<(Store, Manifest)> {
    let collectors = args.collectors.unwrap_or(COLLECTORS_DEFAULT_MAX);
    std::fs::create_dir_all(&args.run_dir).with_context(|| {
        format!(
            "cannot use {}; give --run-dir a folder that can be written",
            args.run_dir.display()
        )
    })?;
    let (store, manifest) = init::run(&args.init).await?;
    spare_memory(
        assembler_memory,
        collectors.into(),
        manifest.streams.len(),
        "--assembler-memory",
    )?;
    if args.in_data_folder.0 {
        data_folder::hide_from_git();
    }
    ensure!(
        !wants_receiver || !store.has_ended().await?,
        "this store was finished, so no further span could be output; start a new store"
    );
    Ok((store, manifest))
}

impl Args {
    /// Fills in the defaults that depend on other flags. Returns whether the run receives OTLP, which
    /// it does if it is told where to listen, or if it is given nothing else to read.
    fn apply_defaults(&mut self) -> Result<bool> {
        let has_streams = self.init.streams.source.is_some() || self.init.request_log;
        let receives = !has_streams || !self.services.listen_otlp.is_empty();
        ensure!(receives || !self.in_data_folder.0, "give --store, the place for the output");
        ensure!(
            !receives || !self.end.stop_at_end && self.end.stop_file.is_none(),
            "spans that a receiver acknowledged after the end would be lost; to finish the store, stop \
             the receivers, and run `etg up --request-log --stop-at-end` without --listen-otlp"
        );
        self.init.request_log |= receives;
        if self.advertise.is_some() {
            ensure!(
                !self.in_data_folder.0,
                "give --store, through which the machines find each other"
            );
            ensure!(
                self.tls.is_some() || self.services.access.no_tls,
                "--advertise needs --tls DIR; make one with `etg certs DIR` and copy it to each machine, or give --no-tls on \
                 a network that you trust"
            );
        }
        if self.in_data_folder.0 || self.advertise.is_some() {
            self.collectors.get_or_insert(1);
            self.assemblers.get_or_insert(1);
        }
        if self.in_data_folder.0 {
            self.retention.limit_size_by_default(data_folder::TRACES_BYTES);
        }
        Ok(receives)
    }

    fn host(&self) -> IpAddr {
        self.advertise.unwrap_or(Ipv4Addr::LOCALHOST.into())
    }

    /// How `--memory` is divided, if it is that of a whole machine.
    fn budgets(&self, services: &Services) -> Option<Budgets> {
        let memory_bytes = self.advertise.and(self.memory)?;
        let (collectors, assemblers) = self.collectors.zip(self.assemblers)?;
        let mut roles =
            Vec::from_iter(services.roles().chain(repeat_n(Role::Collector, collectors.into())));
        if self.assembler_memory.is_none() {
            roles.extend(repeat_n(Role::Assembler, assemblers.into()));
        }
        let set_aside_bytes = self.assembler_memory.unwrap_or(0).saturating_mul(assemblers.into());
        Some(Budgets::within(memory_bytes, set_aside_bytes, &roles))
    }

    /// The budget that the flags give a process of `role`, if any.
    fn given_bytes(&self, role: Role, budgets: Option<Budgets>) -> Option<u64> {
        let part = budgets.map(|it| it.of(role));
        match role {
            Role::Assembler => self.assembler_memory.or(part),
            Role::Collector | Role::Receiver => part.or(self.memory),
            Role::Query | Role::Export => part,
        }
    }

    /// The budget of a collector or an assembler.
    fn budget_bytes(&self, role: Role, budgets: Option<Budgets>) -> u64 {
        self.given_bytes(role, budgets).unwrap_or(match self.in_data_folder.0 {
            true => data_folder::MEMORY_BYTES,
            false => memory_bytes(MEMORY_DEFAULT).expect("the default is valid"),
        })
    }

    fn collector_count(&self, manifest: &Manifest, services: &Services) -> u16 {
        let streams =
            if manifest.log.is_some() { services.receiver_count() } else { manifest.streams.len() };
        let wanted = 4 * streams.max(1);
        self.collectors.unwrap_or(wanted.min(COLLECTORS_DEFAULT_MAX.into()) as u16)
    }

    /// OTLP with a reach in time leaves the assemblers about as much work in a burst as the collectors. When one is
    /// lost, another must have the time to do its work too.
    fn assembler_count(&self, manifest: &Manifest, collectors: u16) -> u16 {
        let wanted = match manifest.settings.reach_and_hold() {
            Some(_) if manifest.log.is_some() => (collectors / 2).min(8),
            Some(_) => collectors.min(8),
            None => 0,
        };
        self.assemblers.unwrap_or(wanted.max(collectors / 16).clamp(2, 16))
    }

    /// The nodes to start, collectors first. Each command line is complete but for secrets, so it can be run by
    /// hand.
    fn processes(
        &self,
        manifest: &Manifest,
        services: Services,
        budgets: Option<Budgets>,
    ) -> Result<Vec<Process>> {
        let host = self.host();
        let ports = |count| (0..count).map(|_| Port::reserve(host)).collect::<Result<Vec<_>>>();
        let collector_count = self.collector_count(manifest, &services);
        let collectors = ports(collector_count)?;
        let assemblers = ports(self.assembler_count(manifest, collector_count))?;
        let list = |ports: &[Port]| ports.iter().map(Port::to_string).collect::<Vec<_>>().join(",");
        let lists = ["--collectors", &list(&collectors), "--assemblers", &list(&assemblers)];
        let advertise = Vec::from_iter(self.advertise.map(|host| format!("--advertise={host}")));
        let store = match &self.init.store.location {
            Location::Folder(path) => process::path_text(path)?,
            bucket => bucket.to_string(),
        };
        let retention = self.retention.words();
        let tls = file_flag("--tls", &self.tls)?;
        let between_nodes = match (&self.tls, self.services.access.no_tls) {
            (Some(_), _) => tls.clone(),
            (None, true) => vec!["--no-tls".into()],
            (None, false) => vec!["--store-tls".into()],
        };
        let [for_collectors, for_assemblers] = self.streams_flags()?.map(|flags| {
            [flags, self.log.words(), between_nodes.clone(), advertise.clone()].concat()
        });

        let mut processes = Vec::new();
        for (id, port) in collectors.into_iter().enumerate() {
            let memory = self.budget_bytes(Role::Collector, budgets).to_string();
            let mut flags = vec!["--store", &store, "--memory", &memory];
            flags.extend(for_collectors.iter().map(String::as_str));
            processes.push(
                Process::new(Role::Collector, id, vec![port], &flags)?
                    .with_metrics(Port::reserve(host)?),
            );
        }
        for (id, port) in assemblers.into_iter().enumerate() {
            let (place, memory) =
                (id.to_string(), self.budget_bytes(Role::Assembler, budgets).to_string());
            let mut flags = vec!["--store", &store, "--memory", &memory];
            if self.advertise.is_none() {
                flags.extend(["--id", &place].into_iter().chain(lists));
            }
            flags.extend(for_assemblers.iter().chain(&retention).map(String::as_str));
            processes.push(
                Process::new(Role::Assembler, id, vec![port], &flags)?
                    .with_metrics(Port::reserve(host)?),
            );
        }
        let index_size = self.retention.resolve().bytes.map(|bytes| {
            format!("--index-size={}", bytes.saturating_mul(2).max(super::query::INDEX_BYTES_MIN))
        });
        processes.extend(services.into_processes(&Inherited {
            store: &store,
            run_dir: &self.run_dir,
            host,
            is_joined: self.advertise.is_some(),
            memory: &|role| self.given_bytes(role, budgets),
            for_receivers: &[self.streams_flag()?, self.log.words()].concat(),
            for_page: &[tls, Vec::from_iter(index_size), self.reading_flags()?].concat(),
        })?);
        Ok(processes)
    }

    /// `--streams` with an absolute path, or nothing if the flag was not given.
    fn streams_flag(&self) -> Result<Vec<String>> {
        let value = match &self.init.streams.source {
            Some(Source::Folder(folder)) => process::path_text(folder)?,
            Some(Source::Topic(address)) => address.to_string(),
            Some(Source::Bucket(location)) => location.to_string(),
            None => return Ok(Vec::new()),
        };
        Ok(vec!["--streams".into(), value])
    }

    /// The flags of every node that reads the streams.
    fn reading_flags(&self) -> Result<Vec<String>> {
        let config = file_flag("--kafka-config", &self.init.streams.config.kafka_config)?;
        Ok([self.streams_flag()?, config].concat())
    }

    /// The stream flags for collectors and for assemblers. Secrets stay in the Kafka configuration
    /// file.
    fn streams_flags(&self) -> Result<[Vec<String>; 2]> {
        let source = &self.init.streams.source;
        let mut flags = self.reading_flags()?;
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

async fn report_totals(store: &Store, manifest: &Manifest) -> Result<()> {
    let last = store.latest_plan().await?.context("the store has ended without a plan")?;
    let mut totals = Counts::default();
    last.streams.iter().for_each(|stream| totals += stream.totals);
    let by_stream = last.streams.iter().map(|stream| stream.totals);
    etg_status::input_warnings(manifest, by_stream).iter().for_each(|it| warn!("{it}"));
    let (read, unit) = match manifest.input {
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
