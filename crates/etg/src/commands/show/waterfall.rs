//! A trace as a call tree beside a time axis.

use std::fmt::{self, Write};

use anstyle::{AnsiColor, Style};
use etg_status::words::{sanitize, several};
use etg_trace::{Span, Trace, TreeNode};
use unicode_width::UnicodeWidthStr;

use crate::terminal::{BOLD, DIM, RED, YELLOW, fit, time, wrap};

const TEXT_CHARS_MAX: usize = 400;
const DURATION_COLUMNS: usize = 9;
const BLUE: Style = AnsiColor::Blue.on_default();

pub struct Waterfall<'a> {
    pub trace: &'a Trace<'a>,
    /// Spans from this index on are late.
    pub on_time: usize,
    /// Of every span. Those of the origin are always shown.
    pub shows_tags: bool,
    pub width: usize,
}

impl Waterfall<'_> {
    pub fn draw(&self) -> Result<String, fmt::Error> {
        let (mut text, trace) = (self.headline()?, self.trace);
        let (branches, places) = (self.branches(), trace.call_order());
        let labels = places
            .iter()
            .zip(&branches)
            .map(|(at, branch)| branch.width() + self.label(at).width());
        let label_columns = labels.max().unwrap_or(0).clamp(12, self.width * 11 / 20);
        let bar_columns = self.width - label_columns - DURATION_COLUMNS - 2;
        let starts = aligned_starts(trace);
        let ends =
            starts.iter().zip(trace.spans()).map(|(at, span)| at + i128::from(span.duration_nanos));
        let start = starts.iter().copied().min().unwrap_or(0);
        let length = u64::try_from(ends.max().unwrap_or(0) - start).unwrap_or(u64::MAX).max(1);
        let axis =
            fit("0", bar_columns.saturating_sub(duration(length).width())) + &duration(length);
        writeln!(text, "\n{DIM}{} {axis}{DIM:#}", fit("", label_columns + DURATION_COLUMNS + 1))?;
        for (place, branch) in places.iter().zip(&branches) {
            let span = &trace.spans()[place.span];
            let (label_style, bar_style) = match span.is_error {
                true => (RED, RED),
                false if place.span >= self.on_time => (YELLOW, YELLOW),
                false => (Style::new(), BLUE),
            };
            let label = fit(&self.label(place), label_columns - branch.width());
            let half = |nanos: i128| {
                let halves = (nanos - start) * 2 * bar_columns as i128 / i128::from(length);
                halves.min(2 * bar_columns as i128) as usize
            };
            let (from, nanos) = (starts[place.span], i128::from(span.duration_nanos));
            let bar = bar(half(from).min(2 * bar_columns - 1), half(from + nanos));
            let took = fit(
                &format!("{:>DURATION_COLUMNS$}", duration(span.duration_nanos)),
                DURATION_COLUMNS,
            );
            write!(text, "{DIM}{branch}{DIM:#}{label_style}{label}{label_style:#} {took} ")?;
            writeln!(text, "{bar_style}{bar}{bar_style:#}")?;
            if self.shows_tags {
                let indent = " ".repeat(branch.width() + 2);
                writeln!(text, "{DIM}{}{DIM:#}", self.paragraph(&tags(span), &indent))?;
            }
        }
        let is_moved = |(at, span): &(&i128, &Span)| **at != i128::from(span.start_nanos);
        if let moved @ 1.. = starts.iter().zip(trace.spans()).filter(is_moved).count() {
            let note = format!(
                "Hosts' clocks disagree, so the drawing moves {}.",
                several(moved as u64, "span")
            );
            writeln!(text, "{DIM}{}{DIM:#}", self.paragraph(&note, ""))?;
        }
        Ok(text)
    }

    fn headline(&self) -> Result<String, fmt::Error> {
        let (mut text, trace, origin) = (String::new(), self.trace, self.trace.origin());
        writeln!(text, "{BOLD}Trace {}{BOLD:#}  {}", trace.id, time(trace.start_nanos() / 1000))?;
        let (spans, errors) = (trace.spans().len() as u64, trace.errors() as u64);
        let (spans, errors) = (several(spans, "span"), several(errors, "error"));
        let summary = format!("{}: {spans}, {errors}", name(trace.entry()));
        writeln!(text, "{}", self.paragraph(&summary, ""))?;
        if trace.errors() == 0 {
            return Ok(text);
        }
        let colon = if origin.message.is_empty() { "" } else { ": " };
        let message = sanitize(&origin.message, TEXT_CHARS_MAX);
        let began = format!("✗ Began in {}{colon}{message}", name(origin));
        writeln!(text, "\n{0}{1}{0:#}", RED.bold(), wrap(&began, self.width, "  "))?;
        writeln!(text, "{DIM}{}{DIM:#}", self.paragraph(&tags(origin), "  "))?;
        Ok(text)
    }

    fn paragraph(&self, text: &str, indent: &str) -> String {
        wrap(&format!("{indent}{text}"), self.width, indent)
    }

    /// Marks come first, as the end may be cut off.
    fn label(&self, place: &TreeNode) -> String {
        let span = &self.trace.spans()[place.span];
        let marks = [
            (span.is_error, "✗ "),
            (place.span >= self.on_time, "(late) "),
            (place.is_orphan, "(no parent) "),
        ];
        marks.iter().filter(|(holds, _)| *holds).map(|(_, mark)| *mark).collect::<String>()
            + &name(span)
    }

    /// The lines of the tree in front of each span. A deep one shows only its last levels.
    fn branches(&self) -> Vec<String> {
        let (places, levels_max) = (self.trace.call_order(), self.width / 8 - 1);
        // Going backwards: for each depth, whether a span of it follows under the same caller.
        let mut follows: Vec<bool> = Vec::new();
        let branch = |place: &TreeNode| {
            follows.resize(place.depth + 1, false);
            let first = place.depth.saturating_sub(levels_max) + 1;
            let level = |depth: usize| match (depth == place.depth, follows[depth]) {
                _ if depth == first && first > 1 => "… ",
                (true, true) => "├ ",
                (true, false) => "└ ",
                (false, true) => "│ ",
                (false, false) => "  ",
            };
            let branch: String = (first..=place.depth).map(level).collect();
            follows[place.depth] = true;
            branch
        };
        let mut branches: Vec<_> = places.iter().rev().map(branch).collect();
        branches.reverse();
        branches
    }
}

/// When each span began by the entry's clock. A call to another host that seems to begin before its
/// caller, or a synchronous one after it, is moved to the middle of its caller, with all below it.
fn aligned_starts(trace: &Trace) -> Vec<i128> {
    let host = |span: &Span| {
        span.context
            .iter()
            .find(|tag| tag.key == "host.name")
            .map(|tag| tag.value.text().into_owned())
    };
    let (spans, mut shifts) = (trace.spans(), vec![0; trace.spans().len()]);
    for (place, parent) in trace.call_order().iter().filter_map(|at| Some((at, at.parent?))) {
        let (span, caller) = (&spans[place.span], &spans[parent]);
        let room = i128::from(caller.duration_nanos) - i128::from(span.duration_nanos);
        let offset = i128::from(span.start_nanos) - i128::from(caller.start_nanos);
        let is_queued = span.kind == "consumer" || span.has_tag("span.kind", "consumer");
        let is_impossible = offset < 0 || !is_queued && offset > caller.duration_nanos.into();
        let is_skewed = is_impossible && host(span).is_none_or(|own| Some(own) != host(caller));
        shifts[place.span] = shifts[parent] + if is_skewed { room.max(0) / 2 - offset } else { 0 };
    }
    spans.iter().zip(shifts).map(|(span, shift)| i128::from(span.start_nanos) + shift).collect()
}

/// A bar between two places that are counted in half columns. It is never empty.
fn bar(from: usize, to: usize) -> String {
    let covered = from..to.max(from + 1);
    let cell = |column| match (covered.contains(&(2 * column)), covered.contains(&(2 * column + 1)))
    {
        (true, true) => '━',
        (true, false) => '╸',
        (false, true) => '╺',
        (false, false) => ' ',
    };
    (0..covered.end.div_ceil(2)).map(cell).collect()
}

fn name(span: &Span) -> String {
    sanitize(&format!("{} {}", span.service, span.operation), TEXT_CHARS_MAX)
}

fn tags(span: &Span) -> String {
    let tags = span.all_tags().map(|tag| format!("{}={}", tag.key, tag.value.text()));
    let events = span.events.iter().map(|event| format!("event:{}", event.name));
    tags.chain(events).map(|tag| sanitize(&tag, TEXT_CHARS_MAX)).collect::<Vec<_>>().join("  ")
}

fn duration(nanos: u64) -> String {
    match nanos {
        0..1_000_000 => format!("{} µs", nanos / 1000),
        1_000_000..1_000_000_000 => format!("{:.1} ms", nanos as f64 / 1e6),
        _ => format!("{:.2} s", nanos as f64 / 1e9),
    }
}
