//! `etg show`: one trace as a waterfall, from the store or else from the streams, with the reason why it was not kept.

mod absence;
mod args;
mod display;
mod in_plans;
mod in_store;
mod in_streams;
mod waterfall;

use std::collections::BTreeSet;
use std::fmt::Write;
use std::process::ExitCode;

use anyhow::{Context, Result};
use etg_core::{Doubt, Plan};
use etg_span::{Format, Rules, TraceId};
use etg_status::StoredProgress;
use etg_status::words::{count, sanitize, several};
use etg_store::{Manifest, Store};
use etg_stream::StreamId;
use etg_trace::{Completeness, Decoder, Span, State, Trace};
use serde_json::{Value, json};

use self::absence::Absence;
pub use self::args::Args;
use self::display::NAME_CHARS_MAX;
use self::in_store::Stored;
use self::waterfall::Waterfall;
use crate::reader_reports::report_damage;
use crate::terminal::{self, DIM, GREEN, YELLOW, wrap};

/// The exit code for a trace that is not in the store. `etg verify` uses it for incomplete output.
const EXIT_NOT_THERE: u8 = 4;
/// A sentence about a trace quotes the names of a few peers, and is cut at this length.
const SENTENCE_CHARS_MAX: usize = 2_000;

pub async fn run(args: Args) -> Result<ExitCode> {
    crate::log::start("show".into());
    let (store, manifest) = args.cluster.store.open().await?;
    report_damage(&store, "show", show(args, store.clone(), manifest).await).await
}

async fn show(args: Args, store: Store, manifest: Manifest) -> Result<ExitCode> {
    let ids = spellings(args.id, manifest.input);
    // The progress is read before the search, so that a trace which the search does not find was
    // certainly not output up to these positions.
    let progress = StoredProgress::read(&store, &manifest).await?;
    let first_open = progress.windows - progress.windows_open;
    let mut stored = in_store::find(&store, &manifest, &ids, 0).await?;
    // A trace that lost its errors in a gap is given up, and leaves its last snapshot behind.
    let is_old_snapshot = |it: &Stored| it.is_arriving && it.plan.window.0 < first_open;
    if stored.as_ref().is_some_and(is_old_snapshot)
        && in_plans::find_pending_error(&store, &ids, &progress).await?.is_none()
    {
        stored = None;
    }
    if stored.is_none() {
        let absence = absence::explain(&args, &store, &manifest, &ids, &progress).await?;
        // The trace may have been output in the meantime.
        stored = in_store::find(&store, &manifest, &ids, first_open).await?;
        if stored.is_none() {
            print_absent(
                &args,
                &absence,
                manifest.input,
                Rules::new(&progress.settings.error_rules),
            )?;
        }
    }
    let Some(stored) = stored else { return Ok(ExitCode::from(EXIT_NOT_THERE)) };
    let decoder = Decoder::new(manifest.input, stored.plan.rules());
    let items = |framed| manifest.input.items(framed);
    let on_time = items(&stored.framed).filter_map(|item| decoder.span(item)).count();
    let trace = decoder.trace(items(&stored.framed).chain(items(&stored.late)));
    let trace = trace.context("the trace is stored, but none of its spans can be read")?;
    let completeness = stored.completeness(manifest.input);
    if args.json {
        terminal::print_json(&to_json(&trace, on_time, &stored, &completeness, &manifest))?;
    } else {
        let width = terminal::columns();
        let waterfall = Waterfall { trace: &trace, on_time, shows_tags: args.verbose, width };
        let state = describe_state(&stored, &completeness, width);
        let details = details(&stored, &manifest, args.verbose)?;
        terminal::print(&(waterfall.draw()? + &state + &details))?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Prints why a trace is not in the store, after what the streams still have of it.
fn print_absent(args: &Args, absence: &Absence, input: Format, rules: Rules) -> Result<()> {
    let decoder = Decoder::new(input, rules);
    let trace = absence.trace.as_ref().and_then(|it| decoder.trace(input.items(&it.framed)));
    if args.json {
        let mut json = serde_json::to_value(absence)?;
        trace.inspect(|trace| json["spans"] = spans_to_json(trace, usize::MAX));
        return terminal::print_json(&json);
    }
    let width = terminal::columns();
    let waterfall = trace.as_ref().map(|trace| Waterfall {
        trace,
        on_time: usize::MAX,
        shows_tags: args.verbose,
        width,
    });
    let drawing = waterfall.map(|it| it.draw()).transpose()?.map_or(String::new(), |it| it + "\n");
    terminal::print(&(drawing + &absence.describe(width, args.verbose)))
}

/// The spellings of `id` to search for. In the line format an ID is text, and must match exactly.
/// OTLP and Jaeger add and drop leading zeros, so there every padding matches.
pub(super) fn spellings(id: TraceId, input: Format) -> BTreeSet<TraceId> {
    let text = id.to_string();
    if input == Format::Lines && text.len() < 32 {
        return [id].into();
    }
    let padded = (1..=32).map(|digits| format!("{:0>digits$}", text.trim_start_matches('0')));
    padded.filter_map(|text| TraceId::parse(text.as_bytes())).collect()
}

/// Whether the trace is complete, open-ended, still arriving or possibly incomplete, and why.
fn describe_state(stored: &Stored, completeness: &Completeness, width: usize) -> String {
    let (style, mark) = match completeness.state() {
        _ if completeness.is_noteworthy() => (YELLOW, '▲'),
        State::OpenEnded => (DIM, '○'),
        _ => (GREEN, '✓'),
    };
    let sentences = match completeness.is_noteworthy()
        || completeness.is_end_inferred
        || stored.plan.is_stand_in()
    {
        true => completeness.sentences(),
        false => vec![format!("{}: {}.", completeness.headline(), searched(&stored.plan))],
    };
    let marks = std::iter::once(mark).chain(std::iter::repeat(' '));
    let lines = sentences.iter().zip(marks).map(|(sentence, mark)| {
        let line = format!("{mark} {}", sanitize(sentence, SENTENCE_CHARS_MAX));
        format!("{style}{}{style:#}\n", wrap(&line, width, "  "))
    });
    format!("\n{}", lines.collect::<String>())
}

/// The proof that a trace is whole, if its producers have kept to the reach.
fn searched(plan: &Plan) -> String {
    let (reach, streams) =
        (plan.settings.bounds.reach, several(plan.streams.len() as u64, "stream"));
    let from = plan.streams.iter().map(|stream| stream.read.start.0).min().unwrap_or(0);
    let to = plan.streams.iter().map(|stream| stream.read.end.0).max().unwrap_or(0);
    format!(
        "window {} searched positions {} to {} of {streams}, after each had ended or advanced the \
         reach of {reach} past the error",
        plan.window,
        count(from),
        count(to),
    )
}

/// Where the trace is stored, and with `verbose` what was searched for it in each stream.
fn details(stored: &Stored, manifest: &Manifest, verbose: bool) -> Result<String> {
    let (Stored { plan, checkpoint, .. }, mut text) = (stored, String::new());
    for (id, stream) in (0..).map(StreamId).zip(&plan.streams).filter(|_| verbose) {
        let name = sanitize(&manifest.stream_name(id), NAME_CHARS_MAX);
        let (from, to) = (count(stream.read.start.0), count(stream.read.end.0));
        let end = if stream.indexed.has_ended() { ", ended" } else { "" };
        writeln!(text, "{DIM}  {name}  {from} to {to}{end}{DIM:#}")?;
    }
    if stored.spans_left_out > 0 {
        let rest = several(stored.spans_left_out, "more span");
        writeln!(text, "  It has {rest}; `etg cat --id ID --format lines` prints them all.")?;
    }
    if !stored.is_arriving {
        writeln!(text, "{DIM}  It is at checkpoint {checkpoint}.{DIM:#}")?;
    }
    Ok(text)
}

/// The spans from the index `on_time` on are late.
fn spans_to_json(trace: &Trace, on_time: usize) -> Value {
    let tags = |span: &Span| -> Value {
        span.all_tags().map(|tag| json!({"key": tag.key, "value": tag.value.text()})).collect()
    };
    let spans = trace.call_order().iter().map(|place| {
        let span = &trace.spans()[place.span];
        json!({
            "id": format!("{:016x}", span.id),
            "parent_id": span.parent_id.map(|id| format!("{id:016x}")),
            "depth": place.depth,
            "service": span.service,
            "operation": span.operation,
            "start_nanos": span.start_nanos,
            "duration_nanos": span.duration_nanos,
            "is_error": span.is_error,
            "is_origin": place.span == trace.origin_index(),
            "is_late": place.span >= on_time,
            "message": span.message,
            "tags": tags(span),
        })
    });
    spans.collect()
}

fn to_json(
    trace: &Trace,
    on_time: usize,
    stored: &Stored,
    completeness: &Completeness,
    manifest: &Manifest,
) -> Value {
    let streams = (0..).map(StreamId).zip(&stored.plan.streams).map(|(id, stream)| {
        let (name, has_ended) = (manifest.stream_name(id), stream.indexed.has_ended());
        json!({"name": name, "gather": [stream.read.start, stream.read.end], "has_ended": has_ended})
    });
    json!({
        "id": trace.id.to_string(),
        "state": if stored.is_arriving { "still_arriving" } else { "output" },
        "checkpoint": (!stored.is_arriving).then_some(stored.checkpoint),
        "completeness": {
            "state": completeness.state().name(),
            "reasons": completeness.doubts.iter().map(Doubt::name).collect::<Value>(),
            "late_spans": completeness.late_spans,
            "no_span_from": completeness.absentee_names(),
            "unanswered_peers": completeness.unanswered_peers(),
            "sentences": completeness.sentences(),
        },
        "spans": spans_to_json(trace, on_time),
        "spans_left_out": stored.spans_left_out,
        "evidence": {
            "window": stored.plan.window,
            "reach": stored.plan.settings.bounds.reach.to_string(),
            "is_possibly_incomplete": !stored.doubts.is_empty(),
            "streams": streams.collect::<Value>(),
        },
    })
}
