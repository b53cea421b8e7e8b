//! Commands of one build of `etg`, on one store.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::Result;

use crate::Network;

/// A build of `etg`, and the store that its commands work on.
#[derive(Clone, Debug)]
pub struct Etg {
    /// The executable.
    pub program: PathBuf,
    /// The value of `--store`: a folder or an `s3://` URL.
    pub store: String,
    /// The environment variables that lead to the store, if it is a bucket.
    pub variables: Vec<(&'static str, String)>,
    /// A file to which every command appends its standard error. Without one, they share ours.
    pub log: Option<PathBuf>,
}

impl Etg {
    /// `program` with a store in `folder`, and without a log file.
    pub fn on_folder(program: impl Into<PathBuf>, folder: PathBuf) -> Self {
        let store = folder.display().to_string();
        Self { program: program.into(), store, variables: Vec::new(), log: None }
    }

    /// The command `etg WORDS... --store STORE`.
    pub fn command(&self, words: &[&str]) -> Result<Command> {
        self.command_in(&Network::Shared, words)
    }

    /// The same, to run in `network`.
    pub fn command_in(&self, network: &Network, words: &[&str]) -> Result<Command> {
        let mut command = network.command(&self.program);
        command.args(words).args(["--store", &self.store]);
        self.prepare(command)
    }

    /// Gives `command` the store's variables and the log, and no input.
    pub(crate) fn prepare(&self, mut command: Command) -> Result<Command> {
        command.envs(self.variables.clone()).stdin(Stdio::null());
        if let Some(log) = &self.log {
            command.stderr(File::options().create(true).append(true).open(log)?);
        }
        Ok(command)
    }

    /// `etg cat` with `flags`, and with its output piped.
    pub fn cat(&self, flags: &[&str]) -> Result<Command> {
        let mut cat = self.command(&["cat"])?;
        cat.args(flags).stdout(Stdio::piped());
        Ok(cat)
    }

    /// Whether `pid` is a living process that works on this store. This guards against an ID that
    /// another program has taken since a node died.
    pub(crate) fn owns(&self, pid: u32) -> bool {
        fs::read(format!("/proc/{pid}/cmdline"))
            .is_ok_and(|line| String::from_utf8_lossy(&line).contains(&self.store))
    }
}
