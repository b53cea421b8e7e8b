//! A server that ends when we do, however we end.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::{Process, Signal, wait_for};

/// Becomes the program, and leaves a watcher that kills it once our end of the pipe closes.
const WATCHED: &str = r#"exec 3<&0; (read -r _ <&3; kill -9 $$) & exec "$@" </dev/null 3<&-"#;
const START_TIMEOUT: Duration = Duration::from_secs(180);

/// A running program. Dropping it is a `kill -9`.
#[derive(Debug)]
pub struct Daemon {
    process: Process,
    log: PathBuf,
}

impl Daemon {
    /// Starts the program of `command`, with its arguments and variables. It writes `log` anew.
    pub fn start(command: &Command, log: &Path) -> Result<Self> {
        let output = File::create(log)?;
        let mut shell = Command::new("sh");
        shell
            .args(["-c", WATCHED, "sh"])
            .arg(command.get_program())
            .args(command.get_args())
            .envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))))
            .stdin(Stdio::piped())
            .stdout(output.try_clone()?)
            .stderr(output);
        Ok(Self { process: Process::spawn("a server", &mut shell)?, log: log.into() })
    }

    /// Its process ID.
    pub fn pid(&self) -> u32 {
        self.process.pid()
    }

    /// Sends it a `signal`.
    pub fn signal(&self, signal: Signal) {
        self.process.signal(signal);
    }

    /// Stops it for `length`, during which this call blocks, and then lets it continue.
    pub fn pause(&self, length: Duration) {
        self.process.pause(length);
    }

    /// Asks it to exit with SIGTERM, and waits until it has finished its work and done so.
    pub fn finish(mut self) -> Result<()> {
        self.process.signal(rustix::process::Signal::TERM);
        self.process.wait_for_success(START_TIMEOUT).map(drop)
    }

    /// What it has printed.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned()
    }

    /// Waits until it has printed `text`.
    pub fn wait_for_text(&mut self, text: &str) -> Result<()> {
        self.wait_until(|daemon| daemon.log().contains(text))
    }

    /// Waits until it listens on `port` of loopback.
    pub fn wait_for_port(&mut self, port: u16) -> Result<()> {
        self.wait_until(|_| TcpStream::connect(("127.0.0.1", port)).is_ok())
    }

    fn wait_until(&mut self, is_ready: impl Fn(&Self) -> bool) -> Result<()> {
        let outcome = wait_for(START_TIMEOUT, || match self.process.try_exit() {
            _ if is_ready(self) => Some(true),
            Ok(None) => None,
            _ => Some(false),
        });
        ensure!(outcome == Some(true), "a server did not start:\n{}", self.log());
        Ok(())
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        // The watcher does the killing. If we did, it would signal an ID that is no longer ours.
        self.process.close_stdin();
        _ = self.process.wait_for_exit(Duration::MAX);
    }
}
