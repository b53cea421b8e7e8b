//! Formats a status snapshot as text for `etg status` and `etg top`. Problems are listed first.

use anstyle::Style;
use etg_status::words::{amount, bytes, count, sanitize, seconds, several};
use etg_status::{
    ClusterStatus, Condition, Counts, NodeState, NodeStatus, ReaderState, ReaderStatus,
    ReceiverState, ReceiverStatus, Role, StreamState, StreamStatus,
};
use unicode_width::UnicodeWidthStr;

use crate::terminal::{DIM, GREEN, RED, YELLOW, fit};

pub const FIGURE_NAME_COLUMNS: usize = 14;
/// Rates are averaged over so many samples, as windows come out in steps.
const RATE_SAMPLES: usize = 5;
/// The name of a rule or a policy is cut off after this many characters.
const MATCHED_CHARS_MAX: usize = 80;
const CELL_COLUMNS_MAX: usize = 32;
const GAP: &str = "  ";

/// How much something should stand out, most first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tone {
    Bad,
    Warning,
    Good,
    Plain,
    Faint,
}

impl Tone {
    pub fn style(self) -> Style {
        match self {
            Self::Bad => RED,
            Self::Warning => YELLOW,
            Self::Good => GREEN,
            Self::Plain => Style::new(),
            Self::Faint => DIM,
        }
    }
}

/// A symbol for the condition, so that it can be told without colour, and its tone.
pub fn mark(condition: Condition) -> (char, Tone) {
    match condition {
        _ if condition.is_well() => ('✓', Tone::Good),
        _ if condition.is_delay() => ('▲', Tone::Warning),
        _ => ('✗', Tone::Bad),
    }
}

/// A table whose first two columns are text, and whose others are numbers. If it is too wide, the
/// last columns are dropped.
pub struct Table {
    heading: &'static [&'static str],
    pub rows: Vec<(Vec<String>, Tone)>,
}

impl Table {
    /// A table with its problems first.
    fn sorted(
        heading: &'static [&'static str],
        rows: impl IntoIterator<Item = (Vec<String>, Tone)>,
    ) -> Self {
        let mut rows = Vec::from_iter(rows);
        rows.sort_by_key(|&(_, tone)| tone);
        Self { heading, rows }
    }

    /// The heading and then the rows, none wider than `width`.
    pub fn lines(&self, width: usize) -> impl Iterator<Item = (String, Tone)> {
        let mut used = 0;
        let widths = self.heading.iter().enumerate().map_while(|(column, name)| {
            let cells = self.rows.iter().map(|(cells, _)| cells[column].width());
            let widest = cells.fold(name.len(), usize::max).min(CELL_COLUMNS_MAX);
            used += widest + GAP.len();
            (used <= width + GAP.len()).then_some(widest)
        });
        let widths: Vec<_> = widths.collect();
        let heading = (self.heading.iter().map(ToString::to_string).collect(), Tone::Plain);
        std::iter::once(heading).chain(self.rows.clone()).map(move |(cells, tone)| {
            let cells = cells.iter().zip(&widths).enumerate().map(|(column, (cell, &width))| {
                fit(&if column < 2 { cell.clone() } else { format!("{cell:>width$}") }, width)
            });
            (cells.collect::<Vec<_>>().join(GAP).trim_end().to_owned(), tone)
        })
    }
}

/// The age of the oldest error and the totals, each with its label.
pub fn figures(status: &ClusterStatus) -> Vec<(&'static str, String)> {
    if status.verdict.condition == Condition::StoreUnavailable && status.streams.is_empty() {
        // Neither a leader nor the store has told any.
        return Vec::new();
    }
    let counts = status.counts;
    let recent = &status.history[status.history.len().saturating_sub(RATE_SAMPLES)..];
    let rate = |of: fn(&etg_status::Sample) -> f64| match recent.len() {
        0 => String::new(),
        n => format!(" ({}/s)", count((recent.iter().map(of).sum::<f64>() / n as f64) as u64)),
    };
    let unless_none = |number, what: String| if number == 0 { String::new() } else { what };
    let oldest = match status.oldest_error_seconds {
        _ if status.verdict.condition == Condition::Done => "none is waiting".into(),
        Some(age) => format!("at most {} old, with a reach of {}", seconds(age), status.reach),
        None => "unknown".into(),
    };
    let read = format!(
        "{}{}, {}{}",
        several(counts.spans, "span"),
        rate(|sample| sample.spans_per_second),
        several(counts.errors, "error"),
        unless_none(counts.malformed, format!(", {} malformed", count(counts.malformed))),
    );
    let output = format!(
        "{}{} in {}{}{}",
        several(counts.traces, "trace"),
        rate(|sample| sample.traces_per_second),
        several(counts.windows.saturating_sub(counts.windows_open), "window"),
        unless_none(counts.windows_open, format!(", {} open", counts.windows_open)),
        unless_none(counts.late_spans, format!(", {}", several(counts.late_spans, "late span"))),
    );
    let mut figures = vec![("Oldest error", oldest), ("Read", read), ("Output", output)];
    if counts.arriving > 0 && counts.held_millis > 0 {
        let (traces, age) = (several(counts.arriving, "trace"), counts.held_millis as f64 / 1e3);
        figures.push(("Held", format!("{traces}, for up to {} since the error", seconds(age))));
    }
    figures.extend(trace_states(counts).map(|states| ("Traces", states)));
    if counts.sampled_traces > 0 || !status.matches.policies.is_empty() {
        let shed =
            format!(", and about {} left out for lack of capacity", count(counts.shed_traces));
        figures.push((
            "Sampled",
            several(counts.sampled_traces, "trace") + &unless_none(counts.shed_traces, shed),
        ));
    }
    for (title, list) in
        [("Error rules", &status.matches.error_rules), ("Policies", &status.matches.policies)]
    {
        let words = list.iter().map(|it| {
            format!("{} ({})", sanitize(&it.name, MATCHED_CHARS_MAX), several(it.traces, "trace"))
        });
        figures.extend((!list.is_empty()).then(|| (title, Vec::from_iter(words).join(", "))));
    }
    let not_exported = [
        (counts.traces_over_limit, "error trace", "over --export-limit"),
        (counts.sampled_over_limit, "sampled trace", "over --export-limit"),
        (counts.dropped_traces, "error trace", "by a drop policy"),
    ];
    let not_exported = not_exported.into_iter().filter(|it| it.0 > 0);
    let clauses =
        Vec::from_iter(not_exported.map(|(n, what, why)| format!("{} {why}", several(n, what))));
    figures.extend((!clauses.is_empty()).then(|| ("Not exported", clauses.join(", "))));
    figures
}

/// How many traces are in each state, unless all are complete.
fn trace_states(counts: Counts) -> Option<String> {
    let Counts { open_ended, arriving, possibly_incomplete, reasons, .. } = counts;
    let reasons = reasons.iter().filter(|&(_, traces)| traces > 0);
    let reasons: Vec<_> =
        reasons.map(|(doubt, traces)| format!("{} {}", doubt.name(), count(traces))).collect();
    let reasons =
        if reasons.is_empty() { String::new() } else { format!(" ({})", reasons.join(", ")) };
    let open =
        if open_ended > 0 { format!("{} open-ended, ", count(open_ended)) } else { String::new() };
    (arriving > 0 || possibly_incomplete > 0 || open_ended > 0).then(|| {
        format!(
            "{} complete, {open}{} still arriving, {} possibly incomplete{reasons}",
            count(counts.complete()),
            count(arriving),
            count(possibly_incomplete),
        )
    })
}

pub fn receivers(status: &ClusterStatus) -> Table {
    let row = |receiver: &ReceiverStatus| {
        let (state, tone) = match receiver.state {
            ReceiverState::Accepting => ("accepting", Tone::Plain),
            ReceiverState::LogFull => ("log full", Tone::Bad),
            ReceiverState::LogUnavailable => ("log unavailable", Tone::Bad),
            ReceiverState::RepliesLost => ("replies lost", Tone::Bad),
            ReceiverState::Absent => ("absent", Tone::Bad),
            ReceiverState::Unknown => ("unknown", Tone::Warning),
            ReceiverState::Stopped => ("stopped", Tone::Faint),
        };
        let cells = vec![
            receiver.name(),
            state.into(),
            count(receiver.refused_requests),
            seconds(receiver.fault_seconds),
            seconds(receiver.uptime_seconds),
        ];
        (cells, tone)
    };
    Table::sorted(
        &["RECEIVER", "STATE", "REFUSED", "IN FAULT", "UP"],
        status.receivers.iter().map(row),
    )
}

pub fn readers(status: &ClusterStatus) -> Table {
    let row = |reader: &ReaderStatus| {
        let (state, tone) = match reader.state {
            ReaderState::Current => ("current", Tone::Plain),
            ReaderState::Behind => ("behind", Tone::Warning),
            ReaderState::Failing => ("failing", Tone::Bad),
            ReaderState::Absent => ("absent", Tone::Bad),
        };
        (vec![reader.title(), state.into(), seconds(reader.health.seconds_behind)], tone)
    };
    Table::sorted(&["READER", "STATE", "BEHIND"], status.readers.iter().map(row))
}

pub fn streams(status: &ClusterStatus) -> Table {
    let row = |stream: &StreamStatus| {
        let is_awaited = stream.ahead_of_slowest == 0
            && matches!(
                status.verdict.condition,
                Condition::SilentStream | Condition::LaggingStream
            );
        let blame = if is_awaited { Tone::Bad } else { Tone::Plain };
        let (state, tone) = match stream.state {
            StreamState::Live => (if is_awaited { "slowest" } else { "live" }.into(), blame),
            StreamState::Silent => (format!("silent {}", seconds(stream.silent_seconds)), blame),
            StreamState::Behind => {
                (format!("behind {}", seconds(stream.lag_seconds)), Tone::Warning)
            }
            StreamState::HeldBack => ("held back".into(), Tone::Bad),
            StreamState::Unreadable => ("unreadable".into(), Tone::Bad),
            StreamState::Ended => ("ended".into(), Tone::Faint),
            StreamState::Unknown => ("unknown".into(), Tone::Plain),
        };
        let cells = vec![
            stream.name.clone(),
            state,
            stream.unread.map_or("?".into(), |unread| amount(unread, &status.unread_unit)),
            count(stream.position),
            format!("+{}", count(stream.ahead_of_slowest)),
            count(stream.errors),
            count(stream.output_position),
            count(stream.malformed),
        ];
        (cells, tone)
    };
    let heading =
        &["STREAM", "STATE", "UNREAD", "POSITION", "AHEAD", "ERRORS", "OUTPUT TO", "MALFORMED"];
    Table::sorted(heading, status.streams.iter().map(row))
}

/// The table of nodes. If `summarises`, all healthy collectors share one row, which shows the figures
/// of the one that uses the most memory.
pub fn nodes(status: &ClusterStatus, summarises: bool) -> Table {
    let is_plain = |node: &&NodeStatus| {
        summarises && node.role == Role::Collector && node.state == NodeState::Serving
    };
    let (mut plain, mut listed): (Vec<_>, Vec<_>) = status.nodes.iter().partition(is_plain);
    if plain.len() == 1 {
        listed.append(&mut plain);
    }
    let mut rows: Vec<_> = listed.into_iter().map(node_row).collect();
    if let Some(fullest) = plain.iter().max_by_key(|node| node.usage.memory_bytes) {
        let (mut cells, tone) = node_row(fullest);
        cells[0] = several(plain.len() as u64, "collector");
        cells[2].insert_str(0, "≤ ");
        cells.truncate(4);
        cells.resize(7, String::new());
        rows.push((cells, tone));
    }
    Table::sorted(&["NODE", "STATE", "MEMORY", "OF BUDGET", "ADDRESS", "PEAK", "UP"], rows)
}

fn node_row(node: &NodeStatus) -> (Vec<String>, Tone) {
    let (state, tone) = match node.state {
        NodeState::Planning => ("planning", Tone::Good),
        NodeState::StandingBy => ("standing by", Tone::Plain),
        NodeState::Serving => ("serving", Tone::Plain),
        NodeState::Avoided => ("avoided", Tone::Warning),
        NodeState::Excluded => ("excluded", Tone::Warning),
        NodeState::CutOff => ("cut off from its source", Tone::Bad),
        NodeState::Leaving => ("leaving", Tone::Warning),
        NodeState::Unreachable => ("unreachable", Tone::Bad),
    };
    let known =
        |figure: String| if node.state == NodeState::Unreachable { String::new() } else { figure };
    let percent =
        node.usage.memory_bytes.saturating_mul(100) / node.usage.memory_budget_bytes.max(1);
    let cells = vec![
        format!("{} {}", node.role.name(), node.id),
        state.into(),
        known(bytes(node.usage.memory_bytes)),
        known(format!(
            "{percent}% of {}",
            bytes(node.usage.memory_budget_bytes).replace(".0 ", " ")
        )),
        node.address.clone(),
        known(bytes(node.usage.memory_peak_bytes)),
        known(seconds(node.usage.uptime_seconds)),
    ];
    (cells, tone)
}
