//! `etg policies`: checks and explains a Collector's sampling policies, and tries them on captured or recent traffic.

mod outcome;
mod recent;
mod traffic;

use std::fmt::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use etg_policy::{Parsed, Policies};
use etg_status::words::{count, seconds, several};
use serde_json::json;

use self::outcome::{Amount, Outcome};
use self::traffic::Traffic;
use crate::flags::policies::{read, shown};
use crate::flags::{StoreFlag, StreamsFlags};
use crate::terminal;

#[derive(clap::Args)]
#[command(
    after_help = "This changes nothing. To apply the policies, give the file to `etg up` or `etg reconfigure` as --policies."
)]
pub struct Args {
    /// An OpenTelemetry Collector's configuration with a `tail_sampling` processor, or a chart's values or a manifest
    /// that holds one
    file: PathBuf,
    /// Files of OTLP traffic in JSON or protobuf, as the Collector's `file` exporter writes them, or folders of such files
    traffic: Vec<PathBuf>,
    /// Without such files, try the policies on the recent traffic of this store
    #[arg(long, value_name = "DIR|URL")]
    store: Option<etg_store::Location>,
    #[command(flatten)]
    streams: StreamsFlags,
    /// How much of that traffic to read. Of very busy streams, less is read
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = humantime::parse_duration)]
    last: Duration,
    /// The processor to read, if there are several, as in tail_sampling/prod
    #[arg(long, value_name = "NAME")]
    processor: Option<String>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Print each trace that is kept as a JSON object on a line, with its policies and its threshold for `tracestate`
    #[arg(long)]
    kept: bool,
}

pub async fn run(args: &Args) -> Result<()> {
    let parsed = read(&args.file, args.processor.as_deref())?;
    let policies = &parsed.policies;
    let traffic = match args.store.clone() {
        _ if !args.traffic.is_empty() => Some(Traffic::read(&args.traffic, policies)?),
        Some(location) => {
            Some(recent::read(&StoreFlag { location }, &args.streams, args.last, policies).await?)
        }
        None => None,
    };
    ensure!(traffic.is_some() || !args.kept, "--kept needs files of traffic, or --store");
    let outcome = traffic.map(|traffic| Outcome::of(policies, traffic));
    match &outcome {
        Some(outcome) if args.kept => terminal::print(&kept(policies, outcome)),
        _ if args.json => terminal::print_json(&as_json(&parsed, outcome.as_ref())),
        _ => terminal::print(&as_text(&parsed, outcome.as_ref())?),
    }
}

fn kept(policies: &Policies, outcome: &Outcome) -> String {
    let line = |(id, verdict): &([u8; 16], etg_policy::Verdict)| {
        let names = Vec::from_iter(verdict.kept_by.iter().map(|&it| &policies.list()[it].name));
        let id = format!("{:032x}", u128::from_be_bytes(*id));
        format!(
            "{}\n",
            json!({"trace_id": id, "policies": names, "threshold": verdict.threshold.to_string()})
        )
    };
    outcome.kept_traces.iter().map(line).collect()
}

fn as_json(parsed: &Parsed, outcome: Option<&Outcome>) -> serde_json::Value {
    let policies = parsed.policies.list().iter().enumerate().map(|(number, it)| {
        let effect = outcome.map(|outcome| outcome.by_policy[number]);
        json!({
            "name": it.name, "drops": it.drops, "meaning": it.meaning, "needs_every_trace": it.needs_every_trace(),
            "matched": effect.map(|it| it.matched), "alone": effect.map(|it| it.alone),
        })
    });
    json!({"processor": parsed.processor, "policies": Vec::from_iter(policies), "notes": parsed.notes, "traffic": outcome})
}

fn as_text(parsed: &Parsed, outcome: Option<&Outcome>) -> Result<String> {
    let (list, columns) = (parsed.policies.list(), terminal::columns());
    let mut text = format!(
        "{} is valid. A trace is kept if a policy keeps it, and none drops it.\n",
        shown(&parsed.processor)
    );
    for (number, policy) in list.iter().enumerate() {
        let verb = if policy.drops { "drop" } else { "keep" };
        let meaning = format!("  {verb} a trace if {}", shown(&policy.meaning));
        writeln!(text, "\n{}\n{}", shown(&policy.name), terminal::wrap(&meaning, columns, "    "))?;
        if let Some(outcome) = outcome {
            let effect = outcome.by_policy[number];
            let alone = format!("; {} that no other policy keeps", count(effect.alone));
            let alone = if policy.drops || effect.matched.traces == 0 { "" } else { &alone };
            writeln!(text, "  {verb}s {}{alone}", share(effect.matched, outcome.all))?;
        }
    }
    if let Some(outcome) = outcome {
        let Outcome { all, kept, failing, failing_kept, .. } = *outcome;
        writeln!(
            text,
            "\nThe traffic has {} with {}.",
            several(all.traces, "trace"),
            several(all.spans, "span")
        )?;
        if let Some(recent) = outcome.recent {
            let percent = (1e4 * recent.judged_share).round() / 100.0;
            writeln!(
                text,
                "Those are {percent}% of the traces that began within {}.",
                seconds(recent.seconds)
            )?;
        }
        writeln!(text, "The policies keep {}.", share(kept, all))?;
        writeln!(
            text,
            "They keep {} of the {}.",
            count(failing_kept),
            several(failing, "error trace")
        )?;
    }
    for (number, note) in parsed.notes.iter().enumerate() {
        let note =
            terminal::wrap(&format!("Line {}: {}", note.line, shown(&note.text)), columns, "  ");
        writeln!(text, "{}{note}", if number == 0 { "\n" } else { "" })?;
    }
    Ok(text)
}

fn share(part: Amount, all: Amount) -> String {
    let percent = |part, all| 100.0 * part as f64 / all as f64;
    let (traces, spans) = (percent(part.traces, all.traces), percent(part.spans, all.spans));
    format!(
        "{} ({traces:.1}%) with {} ({spans:.1}%)",
        several(part.traces, "trace"),
        several(part.spans, "span")
    )
}
