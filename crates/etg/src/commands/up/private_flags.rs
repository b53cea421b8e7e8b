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
        // The reader would fill in a variable there. So the dollar becomes the default of one that cannot exist.
        let text = text.replace("${env:", "${env::-$}{env:");
        Self { path: run_dir.join(format!("{flag}.toml")), text }
    }

    /// The same flags in the file of the process with this `id`, where several processes have different values.
    pub fn numbered(self, id: usize) -> Self {
        let path = if id == 0 { self.path } else { self.path.with_extension(format!("{id}.toml")) };
        Self { path, ..self }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Config;

    #[test]
    fn a_child_reads_a_value_as_it_was_given() {
        let (folder, pattern) = (tempfile::tempdir().unwrap(), r#"\${env:[A-Z_]+}"\d"#);
        let flags = PrivateFlags::new(folder.path(), "redact-matches", vec![pattern]);
        std::fs::write(&flags.path, flags.text + "store = 'store'").unwrap();
        let cli = crate::cli::definition();
        let matches = Config::read(&flags.path).unwrap().matches(&cli, &["receiver"]).unwrap();
        let matches = matches.subcommand().map_or(&matches, |it| it.1);
        assert_eq!(Vec::from_iter(matches.get_raw("redact_matches").unwrap()), [pattern]);
    }
}
