//! The commands of `etg` that the demonstration runs as child processes.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, PipeReader};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{env, mem, thread};

use anyhow::{Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

const PAGE_ADDRESS: &str = "127.0.0.1:16686";
/// How long a child has to exit after SIGTERM, before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const LOG_LINES_SHOWN: usize = 20;

/// One trace as `etg cat` printed it, with the empty line that ends it.
pub struct Trace {
    pub text: Vec<u8>,
    pub printed_at: Instant,
}

/// The traces that an `etg cat --follow` prints. The channel closes when the command exits.
pub type Traces = Receiver<Trace>;

/// The child processes, which all keep their files in one folder.
pub struct Children {
    program: PathBuf,
    folder: PathBuf,
    up: Option<Child>,
    readers: Vec<Child>,
}

impl Children {
    pub fn new(folder: &Path) -> Result<Self> {
        let (program, folder) = (env::current_exe()?, folder.into());
        Ok(Self { program, folder, up: None, readers: Vec::new() })
    }

    pub fn streams(&self) -> PathBuf {
        self.folder.join("streams")
    }

    fn log(&self) -> PathBuf {
        self.folder.join("cluster.log")
    }

    fn etg(&self, words: &[&str]) -> Command {
        let mut etg = Command::new(&self.program);
        etg.args(words).arg("--store").arg(self.folder.join("store"));
        etg.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true);
        etg
    }

    fn start_reader(&mut self, mut command: Command) -> Result<BufReader<PipeReader>> {
        let (output, writer) = io::pipe()?;
        self.readers.push(command.stdout(writer).spawn()?);
        Ok(BufReader::new(output))
    }

    /// Starts `etg query`, on its usual port if that is free, and returns its address.
    pub async fn serve_page(&mut self) -> Result<String> {
        for address in [PAGE_ADDRESS, "127.0.0.1:0"] {
            let mut query = self.etg(&["query", "--listen", address]);
            query.arg("--index").arg(self.folder.join("index"));
            let output = self.start_reader(query)?;
            if let Some(url) = tokio::task::spawn_blocking(|| output.lines().next()).await? {
                return Ok(url?);
            }
        }
        bail!("`etg query` did not start")
    }

    /// Starts `etg up`, and waits until all its nodes listen.
    pub async fn start_cluster(&mut self, collectors: u32, reach: u64) -> Result<()> {
        let run_dir = self.folder.join("run");
        let mut up = self.etg(&["up", "--follow", "--memory=128MB"]);
        up.args([format!("--collectors={collectors}"), format!("--reach={reach}")]);
        up.arg("--streams").arg(self.streams()).arg("--run-dir").arg(&run_dir);
        self.up = Some(up.stderr(File::create(self.log())?).spawn()?);
        while !run_dir.join("nodes.json").exists() {
            self.check_cluster()?;
            sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }

    /// Fails if `etg up` has failed.
    pub fn check_cluster(&mut self) -> Result<()> {
        let status = self.up.as_mut().expect("the cluster was started").try_wait()?;
        status.map_or(Ok(()), |status| self.require_success(status))
    }

    /// Waits for `etg up` to finish. Returns the CPU time of the whole cluster, where that is known.
    pub async fn await_cluster(&mut self) -> Result<Option<Duration>> {
        let status = self.up.as_mut().expect("the cluster was started").wait().await?;
        self.require_success(status)?;
        Ok(cpu_of_reaped_children())
    }

    /// The log is about to be deleted, and its end usually says what went wrong.
    fn require_success(&self, status: ExitStatus) -> Result<()> {
        ensure!(status.success(), {
            let log = fs::read_to_string(self.log()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let last = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n");
            format!("`etg up` failed ({status}). Its log ends:\n{last}")
        });
        Ok(())
    }

    /// Follows the store as call trees, for people to read.
    pub fn follow_trees(&mut self) -> Result<Traces> {
        let mut cat = self.etg(&["cat", "--follow"]);
        // It writes to our pipe, and cannot see the terminal behind it.
        cat.envs(console::colors_enabled().then_some(("CLICOLOR_FORCE", "1")));
        self.start_reader(cat).map(read_traces)
    }

    /// Follows the store as span lines, for the final check.
    pub fn follow_lines(&mut self) -> Result<Traces> {
        self.start_reader(self.etg(&["cat", "--follow", "--format=lines"])).map(read_traces)
    }

    /// Stops every child and waits for it, so that none writes into the folder while it is deleted.
    pub async fn stop(self) {
        for mut child in self.up.into_iter().chain(self.readers) {
            // Errors mean that the child has exited already.
            if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid as i32)) {
                _ = kill_process(pid, Signal::TERM);
            }
            _ = timeout(STOP_TIMEOUT, child.wait()).await;
        }
    }
}

fn read_traces(mut output: BufReader<PipeReader>) -> Traces {
    let (sender, traces) = mpsc::channel();
    thread::spawn(move || {
        let mut text = Vec::new();
        while let Ok(line_bytes @ 1..) = output.read_until(b'\n', &mut text) {
            if line_bytes == 1 {
                // Reading goes on when nobody listens, so that `etg cat` meets no broken pipe.
                _ = sender.send(Trace { text: mem::take(&mut text), printed_at: Instant::now() });
            }
        }
    });
    traces
}

/// The CPU time of the children that we have waited for, and of theirs: `cutime` and `cstime` in
/// proc(5), which count hundredths of a second. `None` on a system without `/proc`.
fn cpu_of_reaped_children() -> Option<Duration> {
    let stat = fs::read_to_string("/proc/self/stat").ok()?;
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(13).take(2);
    let ticks: Option<u64> = times.map(|ticks| ticks.parse::<u64>().ok()).sum();
    Some(Duration::from_millis(10 * ticks?))
}
