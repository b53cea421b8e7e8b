//! Hands a child process the flags that may hold a secret.
//!
//! Every user of the machine can read a command line. Variables are private, but a node that is started by hand from its `argv` would
//! lack them, and a receiver would then store what it was to redact. So the flags go into a configuration file in the run folder, which
//! only the owner can read, and without which the node does not start.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::Value;

use crate::files;

pub struct PrivateFlags {
    pub path: PathBuf,
    text: String,
}

impl PrivateFlags {
    /// The file that gives `flag` this `value`.
    pub fn new(run_dir: &Path, flag: &str, value: impl Into<Value>) -> Self {
        // TOML writes strings and their lists as JSON does, but that it also escapes DEL.
        let text = format!("{flag} = {}\n", value.into()).replace('\x7f', r"\u007f");
        Self { path: run_dir.join(format!("{flag}.toml")), text }
    }

    /// Call this before each start, as the file may have been deleted, or replaced by another run's. One that is right is left alone, so
    /// that a restart needs no room on the disk.
    pub fn write(&self) -> Result<()> {
        if std::fs::read_to_string(&self.path).is_ok_and(|it| it == self.text) {
            return Ok(());
        }
        let draft = self.path.with_extension(std::process::id().to_string());
        let write = || -> io::Result<()> {
            self.path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
            files::create_private(&draft)?.write_all(self.text.as_bytes())?;
            std::fs::rename(&draft, &self.path)
        };
        write().with_context(|| format!("cannot write {}", self.path.display()))
    }
}
