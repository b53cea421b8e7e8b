//! Runs `etg up` on the streams, and notes what `etg cat` prints and when.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use etg_harness::run;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;

use crate::capture::{now, spans_of};
use crate::streams::Streams;
use crate::traces::hex;

/// Longer than the default hold, with time to spare for a busy machine.
const PATIENCE: Duration = Duration::from_secs(180);

/// A trace or a late record, as `etg cat` printed it.
#[derive(Debug)]
pub struct Printed {
    pub at: Duration,
    pub trace_id: String,
    pub span_ids: Vec<String>,
}

impl Printed {
    fn parse(at: Duration, line: &str) -> Result<Self> {
        let request: ExportTraceServiceRequest =
            serde_json::from_str(line).context("`etg cat` printed a line that is not OTLP JSON")?;
        let first = spans_of(&request).next().context("`etg cat` printed an empty trace")?;
        let span_ids = spans_of(&request).map(|span| hex(&span.span_id)).collect();
        Ok(Self { at, trace_id: hex(&first.trace_id), span_ids })
    }
}

/// All that came out of a run.
#[derive(Debug, Default)]
pub struct Output {
    pub traces: Vec<Printed>,
    pub late_records: Vec<Printed>,
}

/// A running `etg up`, and an `etg cat --follow` on its store.
pub struct Sampler {
    etg: PathBuf,
    folder: PathBuf,
    up: Process,
    _cat: Process,
    lines: Receiver<(Duration, String)>,
}

impl Sampler {
    /// Starts both, and waits until the nodes listen. `flags` are added to those of `etg up`.
    pub fn start(
        etg: &Path,
        streams: &dyn Streams,
        flags: &[String],
        folder: &Path,
    ) -> Result<Self> {
        let mut up = Command::new(etg);
        up.args(["up", "--store=store", "--run-dir=run"]).args(streams.flags()).args(flags);
        if !has_flag(flags, "--collectors") {
            up.arg("--collectors=4");
        }
        let log = File::create(folder.join("etg.log"))?;
        let up = Process(up.current_dir(folder).stdout(log.try_clone()?).stderr(log).spawn()?);

        let mut cat = cat(etg, folder, "--follow");
        let mut cat = Process(cat.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?);
        let output = BufReader::new(cat.0.stdout.take().expect("the output is piped"));
        let (sender, lines) = mpsc::channel();
        thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|line| sender.send((now(), line)))
        });

        let mut sampler = Self { etg: etg.into(), folder: folder.into(), up, _cat: cat, lines };
        let started = Instant::now();
        while !folder.join("run/nodes.json").exists() {
            sampler.check_not_failed()?;
            ensure!(started.elapsed() < PATIENCE, "`etg up` did not start in {PATIENCE:?}");
            thread::sleep(Duration::from_millis(50));
        }
        Ok(sampler)
    }

    /// Waits for the traces with the IDs in `awaited`, then ends the streams and collects the rest.
    ///
    /// The order matters: the end of the streams releases every trace at once, which would hide how
    /// long each would have waited. A trace that never comes is left for the judge to report.
    pub fn finish(
        mut self,
        mut awaited: BTreeSet<String>,
        streams: &dyn Streams,
    ) -> Result<Output> {
        let mut traces = Vec::new();
        let deadline = Instant::now() + PATIENCE;
        while !awaited.is_empty() && Instant::now() < deadline {
            self.check_not_failed()?;
            match self.lines.recv_timeout(Duration::from_secs(1)) {
                Ok((at, line)) => {
                    let trace = Printed::parse(at, &line)?;
                    awaited.remove(&trace.trace_id);
                    traces.push(trace);
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    bail!("`etg cat` ended before the streams did")
                }
            }
        }
        streams.end()?;
        loop {
            let line = self.lines.recv_timeout(PATIENCE);
            self.check_not_failed()?;
            match line {
                Ok((at, line)) => traces.push(Printed::parse(at, &line)?),
                Err(RecvTimeoutError::Timeout) => bail!("`etg cat` did not end with the streams"),
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        let late = run(&mut cat(&self.etg, &self.folder, "--late"))?;
        let late_records = late.lines().map(|line| Printed::parse(now(), line));
        Ok(Output { traces, late_records: late_records.collect::<Result<_>>()? })
    }

    fn check_not_failed(&mut self) -> Result<()> {
        match self.up.0.try_wait()? {
            Some(status) if !status.success() => {
                bail!(
                    "`etg up` failed ({status}):\n{}",
                    fs::read_to_string(self.folder.join("etg.log"))?
                )
            }
            _ => Ok(()),
        }
    }
}

/// Whether `flags` give `name` a value, in either of the two spellings.
pub fn has_flag(flags: &[String], name: &str) -> bool {
    flags.iter().any(|flag| flag.split('=').next() == Some(name))
}

fn cat(etg: &Path, folder: &Path, flag: &str) -> Command {
    let mut cat = Command::new(etg);
    cat.args(["cat", "--store=store", "--format=otlp-json", flag]).current_dir(folder);
    cat
}

/// A child process that is asked to stop when it is dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        if matches!(self.0.try_wait(), Ok(None)) {
            // Both fail only if the process has ended in the meantime.
            _ = kill(Pid::from_raw(self.0.id() as i32), Signal::SIGTERM);
            _ = self.0.wait();
        }
    }
}
