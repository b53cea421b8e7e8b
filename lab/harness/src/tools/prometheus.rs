//! Prometheus and `promtool`: those on the `PATH`, or else Debian 12's, unpacked but not installed.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use crate::{Daemon, cached, free_port, run};

const VERSION: &str = "2.42.0";

fn program(name: &str) -> Result<Command> {
    if run(Command::new(name).arg("--version")).is_ok() {
        return Ok(Command::new(name));
    }
    let script = format!("apt-get download 'prometheus={VERSION}*' && dpkg -x *.deb . && rm *.deb");
    let folder = cached(&format!("prometheus-{VERSION}"), |to| {
        let unpacked = run(Command::new("sh").args(["-c", &script]).current_dir(to));
        unpacked.map(drop).context("put prometheus and promtool on the PATH")
    })?;
    Ok(Command::new(folder.join("usr/bin").join(name)))
}

/// A command that runs `promtool`.
pub fn promtool() -> Result<Command> {
    program("promtool")
}

/// A Prometheus server.
#[derive(Debug)]
pub struct Prometheus {
    /// Serves `/api/v1/query`.
    pub port: u16,
    _daemon: Daemon,
}

impl Prometheus {
    /// Starts it on the YAML in `config`, with its files in `folder`.
    pub fn start(config: &str, folder: &Path) -> Result<Self> {
        let (port, file) = (free_port()?, folder.join("prometheus.yml"));
        fs::write(&file, config)?;
        let mut command = program("prometheus")?;
        command.arg("--config.file").arg(file);
        command.arg("--storage.tsdb.path").arg(folder.join("prometheus"));
        command.arg(format!("--web.listen-address=127.0.0.1:{port}"));
        let mut daemon = Daemon::start(&command, &folder.join("prometheus.log"))?;
        daemon.wait_for_text("Server is ready to receive web requests")?;
        Ok(Self { port, _daemon: daemon })
    }
}
