//! `etg check`: would a cluster with this configuration file work? It changes nothing that lasts.

use std::ffi::OsString;
use std::process::ExitCode;

use anstyle::AnsiColor;
use anyhow::{Context, Result, anyhow, bail, ensure};
use etg_collector::CollectorLimits;
use etg_rpc::Placement;
use etg_rpc::grpc::{CallLimits, Credentials, call_self};
use etg_rpc::protocol::Call;
use etg_span::Format;
use etg_store::{Announcement, Manifest, NodeRole};
use etg_stream::StreamId;
use futures::future::join_all;

use super::{assembler, collector, init, receiver};
use crate::config::{self, Config};
use crate::flags::{bounds, spare_memory};
use crate::node::members::{Board, Directory, Member, MemberFlags};
use crate::terminal::say;
use crate::usage::in_one_line;

const PROBE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The spans a second that you expect at the peak, to judge the collectors' memory by
    #[arg(long, value_name = "N")]
    rate: Option<u64>,
    /// Check the file alone: try no stream, store, certificate or node
    #[arg(long)]
    offline: bool,
    /// Also check the flags of this command, as in `-- export otlp --to URL`
    #[arg(last = true, value_name = "COMMAND")]
    command: Vec<OsString>,
}

/// The commands that make up a cluster, as the file would start them.
struct Roles {
    init: init::Args,
    collector: collector::Args,
    assembler: assembler::Args,
    /// Set if the streams are a log of requests.
    receiver: Option<receiver::Args>,
}

/// Prints each finding as it is made.
#[derive(Default)]
struct Findings {
    has_failed: bool,
}

impl Findings {
    fn note<T>(&mut self, subject: &str, result: Result<(T, String)>) -> Option<T> {
        let (colour, mark, text) = match &result {
            Ok((_, text)) => (AnsiColor::Green, "ok  ", text.clone()),
            Err(error) => (AnsiColor::Red, "FAIL", format!("{error:#}")),
        };
        let (style, text) = (colour.on_default(), etg_status::words::sanitize(&text, usize::MAX));
        say!("{style}{mark}{style:#}  {subject:<8} {text}");
        self.has_failed |= result.is_err();
        result.ok().map(|(value, _)| value)
    }

    fn say(&mut self, subject: &str, result: Result<String>) {
        self.note(subject, result.map(|text| ((), text)));
    }
}

pub async fn run(args: Args, cli: &clap::Command) -> Result<ExitCode> {
    let mut findings = Findings::default();
    if let Some(roles) = findings.note("file", read_roles(cli)) {
        // Looking names up needs no credentials, so any will do.
        let mut directory = Directory::new(
            Credentials { store_id: 0, tls: None, zone: None },
            CallLimits::COLLECTOR,
        );
        let mut collectors = directory.members(&roles.assembler.members.collectors).await;
        let mut assemblers = directory.members(&roles.assembler.members.assemblers).await;
        if !args.offline {
            // A store that cannot be read has its own finding.
            let announced = announced_nodes(&roles).await.unwrap_or_default();
            let MemberFlags { collectors: listed_collectors, assemblers: listed_assemblers } =
                &roles.assembler.members;
            for node in announced {
                match node.role {
                    NodeRole::Collector if listed_collectors.is_empty() => &mut collectors,
                    NodeRole::Assembler if listed_assemblers.is_empty() => &mut assemblers,
                    _ => continue,
                }
                .push(Member::announced(node.address));
            }
        }
        findings.say("nodes", count_nodes(&roles, collectors.len(), assemblers.len()));
        if let Some(receiver) = &roles.receiver {
            let text = if args.offline {
                "its flags fit together"
            } else {
                "its flags and files can be used"
            };
            findings.say("receiver", receiver.check(args.offline).map(|()| text.into()));
        }
        let mut manifest = roles.init.settings()?;
        if !args.offline
            && let Some(found) = findings.note("streams", try_streams(&roles).await)
        {
            let stored = findings.note("store", roles.init.try_store(&found).await).flatten();
            if !roles.assembler.members.collectors.is_empty() {
                findings.say("readers", count_readers(&found, &collectors));
            }
            let nodes = [&collectors[..], &assemblers].concat();
            findings.say("calls", try_nodes(&roles, &nodes).await);
            manifest = found;
            if let Some(stored) = stored {
                manifest.settings = stored.settings;
            }
        }
        findings.say("memory", judge_memory(&roles, &manifest, collectors.len().max(1), args.rate));
    }
    if !args.command.is_empty() {
        findings.say("command", check_command(cli, args.command));
    }
    Ok(if findings.has_failed { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

fn check_command(cli: &clap::Command, mut words: Vec<OsString>) -> Result<String> {
    words.insert(0, "etg".into());
    match config::parse_words(cli, words) {
        Err(ref error) if let Some(error) = error.downcast_ref() => {
            Err(anyhow!(in_one_line(error)))
        }
        parsed => parsed.map(|_| "its flags can be read".into()),
    }
}

fn read_roles(cli: &clap::Command) -> Result<(Roles, String)> {
    let path = config::path().context("give --config FILE")?;
    let config = Config::load(&path, cli)?;
    for names in config.sections() {
        config.matches(cli, &names)?;
    }
    let init: init::Args = config.args(cli, "init")?;
    let Manifest { input, settings, log, .. } = init.settings()?;
    let roles = Roles {
        init,
        receiver: log.map(|_| config.args(cli, "receiver")).transpose()?,
        collector: config.args(cli, "collector")?,
        assembler: config.args(cli, "assembler")?,
    };
    roles.collector.node.check_listen()?;
    roles.assembler.node.check_listen()?;
    Ok((roles, format!("{input}, {}", bounds::flags(&settings))))
}

async fn announced_nodes(roles: &Roles) -> Result<Vec<Announcement>> {
    let (store, _) = roles.init.store.open().await?;
    Ok(Board::new(&store, &roles.init.store.location).nodes().await?)
}

fn count_nodes(roles: &Roles, collectors: usize, assemblers: usize) -> Result<String> {
    let MemberFlags { collectors: listed_collectors, assemblers: listed_assemblers } =
        &roles.assembler.members;
    if collectors == 0 && listed_collectors.is_empty()
        || assemblers == 0 && listed_assemblers.is_empty()
    {
        return Ok("they are not listed, so each needs --advertise".into());
    }
    ensure!(collectors > 0 && assemblers > 0, "DNS knows of no collector, or of no assembler");
    spare_memory(roles.assembler.node.memory, collectors, 0, "memory")?;
    let caution = if assemblers == 1 { "; with one, nothing takes over from it" } else { "" };
    Ok(format!("{collectors} collectors and {assemblers} assemblers{caution}"))
}

async fn try_streams(roles: &Roles) -> Result<(Manifest, String)> {
    let manifest = roles.init.wanted().await?;
    let text = format!("{} streams, from {}", manifest.streams.len(), manifest.streams[0]);
    Ok((manifest, text))
}

fn count_readers(manifest: &Manifest, collectors: &[Member]) -> Result<String> {
    let readable: Vec<_> =
        collectors.iter().map(|c| c.readable(manifest)).collect::<Result<_>>()?;
    let placement = Placement::new(manifest.streams.len(), &readable);
    let readers = (0..).map(StreamId).map(|stream| placement.readers(stream).len());
    match readers.zip(&manifest.streams).min() {
        Some((0, name)) => bail!("no collector is listed for stream {name}"),
        Some((1, name)) => {
            Ok(format!("stream {name} has one collector, and waits if that is down"))
        }
        least => {
            Ok(format!("{} or more collectors can reach each stream", least.map_or(0, |l| l.0)))
        }
    }
}

/// A node that is not running is no fault of the file. One that refuses us is.
async fn try_nodes(roles: &Roles, nodes: &[Member]) -> Result<String> {
    let stored = roles.init.store.try_open().await.context("no node is tried without its store")?;
    let Some((_, manifest)) = stored else {
        return probe_all(roles.assembler.node.credentials(&roles.init.settings()?)?, nodes).await;
    };
    probe_all(roles.assembler.node.credentials(&manifest)?, nodes).await
}

async fn probe_all(credentials: Credentials, nodes: &[Member]) -> Result<String> {
    let security = if credentials.tls.is_some() { "mutual TLS" } else { "plain text" };
    let tried = call_self(&credentials).await.map_err(anyhow::Error::from_boxed);
    tried.context("nodes with these certificates cannot call each other")?;
    let remotes = Directory::new(credentials, CallLimits::COLLECTOR).connect(nodes)?;
    let probe = Call::Probe { is_leaving: false };
    let probes =
        remotes.iter().map(|node| tokio::time::timeout(PROBE_TIMEOUT, node.call(probe.clone())));
    let mut answering = 0;
    for (node, answer) in nodes.iter().zip(join_all(probes).await) {
        match answer {
            Ok(Ok(_)) => answering += 1,
            Ok(Err(error)) if tokio::net::TcpStream::connect(&node.address).await.is_ok() => {
                bail!("{} refuses us: {error}", node.address)
            }
            _ => {}
        }
    }
    Ok(format!("{security}; {answering} of {} nodes are running", nodes.len()))
}

/// Whether the collectors can keep an index of all that windows read.
fn judge_memory(
    roles: &Roles,
    manifest: &Manifest,
    collectors: usize,
    rate: Option<u64>,
) -> Result<String> {
    spare_memory(roles.assembler.node.memory, collectors, manifest.streams.len(), "memory")?;
    // With the spare room of growing lists.
    let span_bytes = if manifest.input == Format::Lines { 16 } else { 24 };
    let index_bytes =
        CollectorLimits::for_store(roles.collector.node.memory, manifest).index_bytes as u64;
    let room_spans = index_bytes * collectors as u64 / span_bytes;
    let reach = manifest.settings.bounds.reach;
    let too_little =
        "answers would be right, but blocks read again and again; add collectors or memory";
    if let Some(lines) = reach.lines {
        let held = lines.saturating_mul(3).saturating_mul(manifest.streams.len().max(1) as u64);
        let sums = format!("room for {room_spans} spans, and windows read {held} positions");
        ensure!(held <= room_spans, "{sums}: {too_little}");
        return Ok(sums);
    }
    // A block is pulled from a reach after it was indexed. Only a late error needs it after that.
    let held_millis = reach.millis.unwrap_or(0) + 3_000;
    let rate_max = room_spans.saturating_mul(1000) / held_millis;
    let sums = format!("room for {} s of {rate_max} spans a second", held_millis / 1000);
    ensure!(rate.is_none_or(|rate| rate <= rate_max), "{sums}: {too_little}");
    Ok(sums)
}
