//! Parses the arguments and the configuration file into a [`Command`].

#[cfg(test)]
mod documents;
mod help;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};

use crate::commands::Command;
use crate::config;

/// Finds every trace with an error in span streams, and outputs it whole and exactly once.
#[derive(Parser)]
#[command(version = env!("ETG_VERSION"), after_help = "To see it at work: etg demo")]
pub struct Cli {
    /// A TOML file of settings, whose keys are the names of flags [default: $ETG_CONFIG]
    #[arg(long, value_name = "FILE", global = true)]
    config: Option<std::path::PathBuf>,
    #[command(subcommand)]
    command: Command,
}

/// The definition of the whole command line.
pub fn definition() -> clap::Command {
    Cli::command()
}

/// Parses the process's arguments together with the configuration file.
pub fn parse() -> Result<Command> {
    let matches = config::parse(&help::with_examples(definition(), ""))?;
    crate::ownership::write_as_owner_of_store(&matches);
    Ok(Cli::from_arg_matches(&matches)?.command)
}
