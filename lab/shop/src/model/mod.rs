//! `etg-lab hold-model`: plays candidate rules for "this trace is over" against captures.
//!
//! The model knows when each span arrived, and has the engine's granularity: it sees arrivals, and
//! releases traces, only at a cut every 0.4 s. It leaves out the time that the engine takes to
//! assemble and print a trace, and assumes a lookback that is longer than any trace.

mod candidates;
mod facts;
mod play;
mod release;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use etg_hold::OpenEnd;

use self::facts::FailingTrace;
use self::play::{Candidate, Fate};
use self::release::Settings;
use crate::capture::{self, Batch};
use crate::record::Record;
use crate::table::{Table, share, wait_cells};
use crate::traces;

/// Compare rules for "this trace is over" on captures, without running etg
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Files that `etg-lab shop --capture` wrote. Their traces are counted together
    #[arg(required = true)]
    captures: Vec<PathBuf>,
    /// The captures have no arrival times: estimate those from the ends of the spans
    #[arg(long)]
    untimed: bool,
    /// A peer or a queue that is never awaited. May be repeated. The shop's bank is `localhost`
    #[arg(long, value_name = "NAME")]
    silent_peer: Vec<String>,
    /// The reach of the candidates that do not name their own [default: that of the rule]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    reach_time: Option<Duration>,
}

/// Runs the command. It prints all candidates, and then the chosen rule in detail.
pub fn run(args: &Args, output: &mut dyn Write) -> Result<()> {
    let mut settings = Settings { silent_peers: args.silent_peer.clone(), ..Settings::default() };
    settings.reach = args.reach_time.unwrap_or(settings.reach);

    let read: fn(&Path) -> Result<Vec<Batch>> =
        if args.untimed { capture::read_untimed } else { capture::read };
    let captures: Vec<_> = args.captures.iter().map(|path| read(path)).collect::<Result<_>>()?;
    // Apart, because two runs with one seed have the same trace IDs from outside.
    let grouped: Vec<_> = captures.iter().map(|batches| traces::group(batches)).collect();
    let mut failing = Vec::new();
    for (path, traces) in args.captures.iter().zip(&grouped) {
        failing.extend(facts::failing_traces(traces, Record::read_beside(path)?.as_ref()));
    }

    let mut table = new_table("Rule");
    for (name, candidate) in candidates::candidates(&settings) {
        table.add(row(name, &Vec::from_iter(failing.iter().map(|trace| candidate.play(trace)))));
    }
    writeln!(output, "{table}")?;
    writeln!(output, "Waits are those of whole traces, from the arrival of the last span.\n")?;
    describe(&Candidate::chosen(settings), &failing, output)
}

/// Prints how one rule does on each kind of failure, and what the traces awaited whose hold expired.
fn describe(rule: &Candidate, failing: &[FailingTrace], output: &mut dyn Write) -> Result<()> {
    let (mut kinds, mut awaited) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, usize>::new());
    for trace in failing {
        let fate = rule.play(trace);
        if fate.hold_expired {
            *awaited.entry(describe_open_end(fate.open_ends.first())).or_default() += 1;
        }
        kinds.entry(trace.kind.clone()).or_default().push(fate);
    }
    let mut table = new_table("The chosen rule, by kind");
    kinds.into_iter().for_each(|(kind, fates)| table.add(row(kind, &fates)));
    writeln!(output, "{table}")?;
    let mut table = Table::new(&["Awaited when the hold expired", "Traces"]);
    awaited.into_iter().for_each(|(what, traces)| table.add([what, traces.to_string()]));
    Ok(write!(output, "{table}")?)
}

fn describe_open_end(open_end: Option<&OpenEnd>) -> String {
    let named = |peer: &Option<String>| peer.clone().unwrap_or_else(|| "an unnamed peer".into());
    match open_end {
        None => "nothing, but spans were still arriving".into(),
        Some(OpenEnd::Parent { .. }) => "a parent".into(),
        Some(OpenEnd::FollowUp { .. }) => "a follow-up".into(),
        Some(OpenEnd::Callee { peer, .. } | OpenEnd::Attempt { peer, .. }) => {
            format!("the server span of {}", named(peer))
        }
        Some(OpenEnd::Upstream { .. }) => "the server span behind a proxy".into(),
        Some(OpenEnd::Consumer { peer, .. }) => format!("the consumer of {}", named(peer)),
    }
}

fn new_table(subject: &str) -> Table {
    Table::new(&[subject, "Failing traces", "Whole", "Held to the limit", "Wait p50", "p95", "p99"])
}

fn row(name: String, fates: &[Fate]) -> impl Iterator<Item = String> + use<> {
    let waits: Vec<_> = fates.iter().filter_map(|fate| fate.wait).collect();
    let expired = fates.iter().filter(|fate| fate.hold_expired).count();
    let shares = [waits.len(), expired].map(|count| share(count, fates.len()));
    [name, fates.len().to_string()].into_iter().chain(shares).chain(wait_cells(&waits))
}
