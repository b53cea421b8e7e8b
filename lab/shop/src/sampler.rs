//! Runs `etg up` on the streams, and notes what `etg cat` prints and when.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use etg_core::Doubt;
use etg_harness::{Cluster, Etg, Network, Process, interrupt, run};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;

use crate::capture::{now, spans_of};
use crate::streams::Streams;
use crate::traces::hex;

/// Longer than the default hold, with time to spare for a busy machine.
const PATIENCE: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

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
    /// The IDs of the failing traces that did not come out while the streams were open.
    pub overdue: BTreeSet<String>,
    /// The IDs of the traces that were marked as possibly incomplete because their hold ran out.
    pub held_to_limit: BTreeSet<String>,
}

/// A running `etg up`, and an `etg cat --follow` on its store.
pub struct Sampler {
    etg: Etg,
    cluster: Cluster,
    _cat: Process,
    /// Each line of `etg cat`, with the time at which it was read.
    lines: Receiver<(Duration, String)>,
}

impl Sampler {
    /// Starts both, and waits until the nodes listen. `input_flags` tell `etg up` where its spans
    /// come from, and `flags` are the user's.
    pub fn start(
        program: &Path,
        input_flags: Vec<String>,
        flags: &[String],
        folder: &Path,
    ) -> Result<Self> {
        let log = Some(folder.join("etg.log"));
        let etg = Etg { log, ..Etg::on_folder(program, folder.join("store")) };
        let mut cluster = Cluster::new(etg.clone(), folder.join("run"), Network::Shared);
        cluster.start_supervisor(|up| {
            up.args(input_flags).args(flags);
            if !has_flag(flags, "--collectors") {
                up.arg("--collectors=4");
            }
        })?;

        let mut cat =
            Process::spawn("etg cat", &mut etg.cat(&["--format=otlp-json", "--follow"])?)?;
        let (output, (sender, lines)) = (BufReader::new(cat.take_stdout()), mpsc::channel());
        thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|line| sender.send((now(), line)))
        });

        let mut sampler = Self { etg, cluster, _cat: cat, lines };
        let started = Instant::now();
        while !sampler.cluster.is_up() {
            sampler.check()?;
            ensure!(started.elapsed() < PATIENCE, "`etg up` did not start in {PATIENCE:?}");
            thread::sleep(POLL_INTERVAL);
        }
        Ok(sampler)
    }

    /// Waits for the traces with the IDs in `awaited`, then ends the streams and collects the rest.
    ///
    /// The order matters: the end of the streams releases every trace at once, which would hide how
    /// long each would have waited. A trace that comes only then, or never, is a violation that the
    /// judge reports.
    pub fn finish(
        mut self,
        mut awaited: BTreeSet<String>,
        streams: &dyn Streams,
    ) -> Result<Output> {
        let (mut traces, deadline) = (Vec::new(), Instant::now() + PATIENCE);
        while !awaited.is_empty()
            && let Some(trace) = self.next_trace(deadline)?
        {
            awaited.remove(&trace.trace_id);
            traces.push(trace);
        }
        streams.end()?;
        self.cluster.wait_for_success(PATIENCE).with_context(|| self.log())?;
        let deadline = Instant::now() + PATIENCE;
        while let Some(trace) = self.next_trace(deadline)? {
            traces.push(trace);
        }
        let late_records = self.late_records()?;
        let mut held_to_limit = ids_held_to_limit(&self.log());
        // The end of the streams cuts every hold short, so it must not count as the limit.
        held_to_limit.retain(|id| !awaited.contains(id));
        Ok(Output { traces, late_records, overdue: awaited, held_to_limit })
    }

    /// For a run that never ends: waits until the `expected` spans, which are given by trace, have
    /// come out in traces or in late records. What does not come in time is left for the judge to report.
    pub fn await_spans(
        mut self,
        expected: impl Iterator<Item = (String, BTreeSet<String>)>,
    ) -> Result<Output> {
        let mut awaited: BTreeMap<_, _> = expected.collect();
        let (mut output, deadline) = (Output::default(), Instant::now() + PATIENCE);
        while awaited.values().any(|spans| !spans.is_empty()) && Instant::now() < deadline {
            while let Some(trace) = self.next_trace(Instant::now() + 10 * POLL_INTERVAL)? {
                output.traces.push(trace);
            }
            output.late_records = self.late_records()?;
            for piece in output.traces.iter().chain(&output.late_records) {
                if let Some(spans) = awaited.get_mut(&piece.trace_id) {
                    spans.retain(|span| !piece.span_ids.contains(span));
                }
            }
        }
        Ok(Output { held_to_limit: ids_held_to_limit(&self.log()), ..output })
    }

    fn late_records(&self) -> Result<Vec<Printed>> {
        let late = run(&mut self.etg.cat(&["--format=otlp-json", "--late"])?)?;
        late.lines().map(|line| Printed::parse(now(), line)).collect()
    }

    /// The next trace that `etg cat` prints, unless it exits or `deadline` passes first.
    fn next_trace(&mut self, deadline: Instant) -> Result<Option<Printed>> {
        loop {
            self.check()?;
            match self.lines.recv_timeout(POLL_INTERVAL) {
                Ok((at, line)) => return Printed::parse(at, &line).map(Some),
                Err(RecvTimeoutError::Timeout) if Instant::now() < deadline => {}
                Err(_) => return Ok(None),
            }
        }
    }

    fn check(&mut self) -> Result<()> {
        interrupt::check()?;
        self.cluster.check().with_context(|| self.log())
    }

    fn log(&self) -> String {
        let log = self.etg.log.as_ref().and_then(|path| fs::read_to_string(path).ok());
        format!("the log of etg:\n{}", log.unwrap_or_default())
    }
}

/// The traces of which `etg cat` has warned in `log` that their hold ran out.
fn ids_held_to_limit(log: &str) -> BTreeSet<String> {
    let reason = Doubt::HoldExpired.to_string();
    let warnings = log.lines().filter_map(|line| line.split_once(" is possibly incomplete: "));
    let subjects = warnings.filter(|(_, reasons)| reasons.contains(&reason));
    subjects.filter_map(|(subject, _)| subject.rsplit(' ').next()).map(str::to_owned).collect()
}

/// Whether `flags` give `name` a value, in either of the two spellings.
pub fn has_flag(flags: &[String], name: &str) -> bool {
    flags.iter().any(|flag| flag.split('=').next() == Some(name))
}

#[cfg(test)]
mod tests {
    use etg_core::Doubts;

    use super::*;

    #[test]
    fn only_warnings_about_the_hold_name_a_trace_as_held_to_the_limit() {
        let near_gap = Doubts::default().with(Doubt::NearGap, true);
        let log = format!(
            "WARN cat: trace aa is possibly incomplete: {}\n\
             WARN cat: trace bb is possibly incomplete: {near_gap}\n",
            near_gap.with(Doubt::HoldExpired, true),
        );
        assert_eq!(ids_held_to_limit(&log), BTreeSet::from(["aa".to_owned()]));
    }
}
