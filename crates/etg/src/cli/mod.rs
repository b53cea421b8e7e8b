//! From the arguments and the configuration file to a [`Command`], or to one line on what is wrong.

pub mod config;
mod help;

use std::process::ExitCode;

use anyhow::Result;
use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches, Parser};

use crate::commands::Command;
use crate::log;

/// Finds every trace with an error in span streams, and outputs it whole and exactly once.
#[derive(Parser)]
#[command(version, after_help = "To see it at work: etg demo")]
pub struct Cli {
    /// A TOML file of settings, named as the flags are [default: $ETG_CONFIG]
    #[arg(long, value_name = "FILE", global = true)]
    config: Option<std::path::PathBuf>,
    #[command(subcommand)]
    command: Command,
}

/// The command line and the configuration file, as they are now.
pub fn parse() -> Result<Command> {
    let cli = help::with_examples(Cli::command(), "");
    let words = config::arguments(&cli)?;
    Ok(Cli::from_arg_matches(&cli.try_get_matches_from(words)?)?.command)
}

/// Says in one line what is wrong with the flags.
pub fn refuse_flags(error: &clap::Error) -> ExitCode {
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
