//! `etg`: the command line. Each command is a module with its `Args` and a `run`.

mod bounds;
mod cat;
mod check;
mod config;
mod ending;
mod export;
mod flags;
mod help;
mod init;
mod log;
mod members;
mod metrics;
mod node;
mod positions;
mod query;
mod repair;
mod retention;
mod show;
mod source;
mod status;
mod terminal;
mod tls;
mod topic;
mod up;
mod verify;

use std::process::ExitCode;

use anyhow::Result;
use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

/// The exit code of a node that must not be restarted, as an operator has to act first.
const EXIT_HALTED: u8 = 3;

/// Finds every trace with an error in span streams, and outputs it whole and exactly once.
#[derive(Parser)]
#[command(version, after_help = "To see it at work: etg demo")]
struct Cli {
    /// A TOML file of settings, named as the flags are [default: $ETG_CONFIG]
    #[arg(long, value_name = "FILE", global = true)]
    config: Option<std::path::PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole cluster on this machine
    Up(up::Args),
    /// Print the error traces in a store
    Cat(cat::Args),
    /// Draw one trace, or say why it is not there
    #[command(after_help = "Exits 0 if the trace is in the store, and 4 if it is not.")]
    Show(show::Args),
    /// Say how the cluster is doing, and what is holding output up
    Status(status::Args),
    /// Watch the cluster live
    Top(status::ClusterFlags),
    /// Serve the web page and Jaeger's HTTP API for a store
    Query(query::Args),
    /// Follow a store, and send its traces to Kafka or to an OTLP endpoint
    #[command(subcommand)]
    Export(export::Command),
    /// Check a store against its streams, and name every trace that is wrong
    Verify(verify::Args),
    /// Rebuild damaged or missing parts of a store from the streams
    Repair(repair::Args),
    /// Go on without records that Kafka has deleted too early
    AcceptGap(topic::AcceptGapArgs),
    /// Say how much of each stream is no longer needed
    Positions(positions::Args),
    /// Make or check a store, for nodes that are started by hand
    Init(init::Args),
    /// Check a configuration file, and try the streams, the store and the nodes in it
    Check(check::Args),
    /// Make certificates for mutual TLS between nodes
    Certs(tls::CertsArgs),
    /// Run one collector
    Collector(node::CollectorArgs),
    /// Run one assembler
    Assembler(node::AssemblerArgs),
    /// Write streams of made-up traffic
    Generate(etg_traffic::Args),
    /// Measure a real cluster, and check every answer
    Bench(etg_bench::bench::Args),
    /// Watch error traces come out of live traffic
    Demo(etg_bench::demo::Args),
    /// Print the completions for a shell
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    match parse().and_then(|cli| run(cli.command)) {
        Ok(code) => code,
        Err(ref error) if let Some(error) = error.downcast_ref() => refuse_flags(error),
        Err(error) => {
            log::last_words(&format!("error: {error:#}"));
            ExitCode::from(if error.is::<etg_cluster::Halt>() { EXIT_HALTED } else { 1 })
        }
    }
}

/// The command line and the configuration file, as they are now.
fn parse() -> Result<Cli> {
    let cli = help::with_examples(Cli::command(), "");
    let words = config::arguments(&cli)?;
    Ok(Cli::from_arg_matches(&cli.try_get_matches_from(words)?)?)
}

fn run(command: Command) -> Result<ExitCode> {
    allow_many_open_files();
    match command {
        Command::Up(args) => return block_on(up::run(args)),
        Command::Cat(args) => block_on(cat::run(args)),
        Command::Show(args) => return block_on(show::run(args)),
        Command::Status(args) => block_on(status::run(args)),
        Command::Top(flags) => block_on(status::top::run(flags)),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "etg", &mut script);
            terminal::print(&String::from_utf8(script)?)
        }
        Command::Query(args) => block_on(query::run(args)),
        Command::Export(command) => block_on(export::run(command)),
        Command::Verify(args) => return block_on(verify::run(args)),
        Command::Repair(args) => block_on(repair::run(args)),
        Command::AcceptGap(args) => block_on(topic::accept_gap(args)),
        Command::Positions(args) => block_on(positions::run(args)),
        Command::Init(args) => block_on(init::run(&args)).map(drop),
        Command::Check(args) => return block_on(check::run(args)),
        Command::Certs(args) => tls::make_certs(&args),
        Command::Collector(args) => block_on(node::run_collector(args)),
        Command::Assembler(args) => block_on(node::run_assembler(args)),
        Command::Generate(args) => etg_traffic::run(args),
        Command::Bench(args) => etg_bench::bench::run(args),
        Command::Demo(args) => etg_bench::demo::run(args),
    }
    .map(|()| ExitCode::SUCCESS)
}

/// One thread does a node's work: handing it between threads would cost more than the work.
fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().max_blocking_threads(16).build()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

/// Says in one line what is wrong with the flags.
fn refuse_flags(error: &clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    log::last_words(&format!("error: {}; see --help", in_one_line(error)));
    ExitCode::from(2)
}

fn in_one_line(error: &clap::Error) -> String {
    let text = without_credentials(&error.to_string());
    let paragraphs = text.trim_start_matches("error: ").split("\n\n");
    let paragraphs = paragraphs.filter(|p| !p.starts_with("Usage") && !p.starts_with("For"));
    let sentences: Vec<_> =
        paragraphs.map(|p| p.split_whitespace().collect::<Vec<_>>().join(" ")).collect();
    sentences.join("; ")
}

/// A refused URL is quoted, and may have been refused for the secret before its `@`.
fn without_credentials(text: &str) -> String {
    let word = |word: &str| match (word.split_once("://"), word.rsplit_once('@')) {
        (Some((scheme, _)), Some((_, rest))) => format!("{scheme}://...@{rest}"),
        _ => word.to_owned(),
    };
    text.split(' ').map(word).collect::<Vec<_>>().join(" ")
}

/// A thousand collectors take more sockets than the usual soft limit allows.
fn allow_many_open_files() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // If it is refused, a small cluster still works, and a large one says what it lacks.
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
