//! Prometheus, `promtool` and Alertmanager: those on the `PATH`, or else Debian 12's, unpacked but not installed.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::{Daemon, cached, free_port, run};

/// Debian's packages, with their versions.
const PROMETHEUS: (&str, &str) = ("prometheus", "2.42.0");
const ALERTMANAGER: (&str, &str) = ("prometheus-alertmanager", "0.25.0");

/// The folder into which a package was unpacked, unless its program `name` is on the `PATH`.
fn unpacked(name: &str, (package, version): (&str, &str)) -> Result<Option<PathBuf>> {
    if run(Command::new(name).arg("--version")).is_ok() {
        return Ok(None);
    }
    let script = format!("apt-get download '{package}={version}*' && dpkg -x *.deb . && rm *.deb");
    let folder = cached(&format!("{package}-{version}"), |to| {
        let unpacked = run(Command::new("sh").args(["-c", &script]).current_dir(to));
        unpacked.map(drop).with_context(|| format!("put {name} on the PATH"))
    })?;
    Ok(Some(folder))
}

fn program(name: &str) -> Result<Command> {
    let folder = unpacked(name, PROMETHEUS)?.map(|it| it.join("usr/bin"));
    Ok(Command::new(folder.unwrap_or_default().join(name)))
}

/// Debian's build reads its templates from `/usr/share`, so one that is not installed runs in a namespace that has them there.
fn alertmanager() -> Result<Command> {
    let name = ALERTMANAGER.0;
    let Some(folder) = unpacked(name, ALERTMANAGER)? else { return Ok(Command::new(name)) };
    let (mut command, script) =
        (Command::new("unshare"), r#"mount --bind "$0" /usr/share && exec "$@""#);
    command.args(["--map-root-user", "--mount", "sh", "-c", script]);
    command.arg(folder.join("usr/share")).arg(folder.join("usr/bin").join(name));
    Ok(command)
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

/// An Alertmanager without peers.
#[derive(Debug)]
pub struct Alertmanager {
    /// Serves `/api/v2/alerts`.
    pub port: u16,
    _daemon: Daemon,
}

impl Alertmanager {
    /// Starts it on the YAML in `config`, with its files in `folder`.
    pub fn start(config: &str, folder: &Path) -> Result<Self> {
        let (port, file) = (free_port()?, folder.join("alertmanager.yml"));
        fs::write(&file, config)?;
        let mut command = alertmanager()?;
        command.arg("--config.file").arg(file).arg("--cluster.listen-address=");
        command.arg("--storage.path").arg(folder.join("alertmanager"));
        command.arg(format!("--web.listen-address=127.0.0.1:{port}"));
        let mut daemon = Daemon::start(&command, &folder.join("alertmanager.log"))?;
        daemon.wait_for_text("Listening on")?;
        Ok(Self { port, _daemon: daemon })
    }
}
