//! The folder `etg-data`, in which `etg up` keeps everything if it is given no `--store`.

use std::fs::File;
use std::io::Write;

use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, FromArgMatches};

const GITIGNORE: &str = "etg-data/.gitignore";
pub const STORE: &str = "etg-data/store";
pub const RUN_DIR: &str = "etg-data/run";
/// The default of `--retain-size` there. The page's index takes up to twice as much again.
pub const TRACES_BYTES: u64 = 500_000_000;
/// The default budget of the collector and of the assembler there. They keep memory that they have
/// once used, so with the usual budgets a run would stay large long after a load test.
pub const MEMORY_BYTES: u64 = 96_000_000;

/// The folder usually lies in the repository of the service that is being traced, and spans hold private
/// data. This is a courtesy, so a failure is ignored.
pub fn hide_from_git() {
    _ = File::create_new(GITIGNORE).and_then(|mut file| file.write_all(b"*\n"));
}

/// Gives `--store`, which other commands require, its default.
pub fn with_default(store: Arg) -> Arg {
    store.required(false).default_value(STORE)
}

/// Whether `--store` has its default value because it was not given. This adds no flag of its own.
pub struct IsInUse(pub bool);

impl FromArgMatches for IsInUse {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self(matches.value_source("location") == Some(ValueSource::DefaultValue)))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|updated| *self = updated)
    }
}

impl clap::Args for IsInUse {
    fn augment_args(command: Command) -> Command {
        command
    }

    fn augment_args_for_update(command: Command) -> Command {
        command
    }
}
