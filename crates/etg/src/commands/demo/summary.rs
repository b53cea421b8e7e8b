//! The check at the end of the demonstration, and its closing words.

use std::env;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use console::style;
use etg_reference::{Expected, Rules};
use etg_traffic::Timeline;
use indicatif::{DecimalBytes, HumanCount};

use super::children::Trace;

/// The figures of a demonstration whose output was right.
pub struct Summary {
    expected: Expected,
    /// For each trace, the time from when every stream had passed it until it was printed. Sorted.
    waits: Vec<Duration>,
    stream_bytes: u64,
}

impl Summary {
    /// Fails unless `output` is exactly what the naive reference finds in the folder `streams`.
    pub fn check(streams: &Path, output: &[Trace], timeline: &Timeline) -> Result<Self> {
        let expected = Expected::from_streams(streams, &Rules::default())?;
        let texts: Vec<_> = output.iter().map(|trace| &trace.text[..]).collect();
        let report = expected.check(&texts.concat()[..])?;
        ensure!(report.is_right(), "the output is wrong\n{report}");

        let wait = |trace: &Trace| {
            let id = trace.text.split(|&byte| byte == b'|').next()?;
            let passed_at = timeline.all_reached(expected.highest_position(id)?);
            Some(trace.printed_at.saturating_duration_since(passed_at))
        };
        let mut waits: Vec<_> = output.iter().filter_map(wait).collect();
        waits.sort_unstable();
        Ok(Self { expected, waits, stream_bytes: timeline.bytes })
    }

    /// `cores` is how many cores the cluster kept busy on average.
    pub fn text(&self, cores: Option<f64>) -> String {
        let mut text = format!(
            "{} A naive second program read all {} spans again.\n\
             It found the same {} error traces: each once, whole and in order.\n\n",
            style("Every answer is right.").green().bold(),
            HumanCount(self.expected.spans()),
            HumanCount(self.expected.traces()),
        );
        if let Some(longest) = self.waits.last() {
            let [median, longest] =
                [self.waits[self.waits.len() / 2], *longest].map(|wait| wait.as_secs_f64());
            text +=
                &format!("  Wait  {median:.2} s for the median trace, {longest:.2} s at most\n");
        }
        if let Some(percent) = cores.map(|cores| 100.0 * cores) {
            text += &format!("  Cost  {percent:.0}% of one core, for the whole cluster\n");
        }
        let [kept, all] = [self.expected.failing_bytes(), self.stream_bytes].map(DecimalBytes);
        text += &format!("  Kept  {kept} of {all}, before compression\n\n");

        let etg = program_as_typed();
        text + &format!(
            "{}\n  {etg} generate streams\n  \
             {etg} up --streams streams --store store --run-dir run\n  \
             {etg} query --store store\n",
            style("Next, take the same steps by hand:").bold(),
        )
    }
}

/// This program's path, relative to the current folder if it lies within that.
fn program_as_typed() -> String {
    let program = env::current_exe().unwrap_or_else(|_| "etg".into());
    match program.strip_prefix(env::current_dir().unwrap_or_default()) {
        Ok(near) => format!("./{}", near.display()),
        Err(_) => program.display().to_string(),
    }
}
