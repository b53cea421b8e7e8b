//! Traces for people: a headline, then the call tree with its errors marked.

use std::borrow::Cow;
use std::collections::HashMap;
use std::fmt::{self, Write as _};

use etg_core::Doubts;
use etg_otlp::Encoder;
use etg_span::line::{self, LINE_BYTES_MAX, Span};
use etg_span::{Format, TraceId};
use etg_status::words::{sanitize, several};
use etg_store::TracePiece;
use etg_trace::{
    Completeness, Identity, PossibleTimes, State, Timing, TreeNode, call_order, separate_shared_ids,
};
use percent_encoding::percent_decode;

use super::late::LateSpans;
use super::printer::{self, Shown};
use crate::terminal::{BOLD, DIM, RED, YELLOW, time};

/// At most this much of a trace is drawn. Error spans are drawn up to twice this limit.
const DRAWN_BYTES_MAX: usize = 1 << 20;
const EXAMINED_BYTES_MAX: usize = 8 << 20;
const INDENT_MAX: usize = 24;
const FIELD_CHARS_MAX: usize = 240;

/// Draws each trace as a tree once all its spans were given.
pub struct Tree {
    input: Format,
    late: LateSpans,
    /// See [`Completeness::is_end_inferred`].
    is_end_inferred: bool,
    /// Whether it is given late records instead of traces.
    is_late: bool,
    trace: Undrawn,
}

/// The spans of the current trace so far.
#[derive(Default)]
struct Undrawn {
    id: Option<TraceId>,
    doubts: Doubts,
    /// See [`TracePiece::is_open_ended`].
    is_open_ended: Option<bool>,
    /// The lines to draw, and whether each is an error.
    held: Vec<(Vec<u8>, bool)>,
    held_bytes: usize,
    /// The first items, which show from whom the trace has no span, and their size.
    items: Vec<Vec<u8>>,
    items_bytes: usize,
    spans: usize,
    errors: usize,
}

impl Tree {
    pub fn new(input: Format, late: LateSpans, is_late: bool) -> Self {
        Self { input, late, is_end_inferred: false, is_late, trace: Undrawn::default() }
    }
}

impl printer::Style for Tree {
    const SHOWS: Shown = Shown::BeginningsOfNames;
    type Draft = Vec<u8>;

    fn follow(&mut self, piece: &TracePiece) {
        self.is_end_inferred = piece.plan.settings.reach_and_hold().is_some();
        self.trace.id.get_or_insert(piece.id);
        self.trace.doubts = self.trace.doubts.and(piece.doubts);
        self.trace.is_open_ended = self.trace.is_open_ended.max(piece.is_open_ended());
    }

    fn span(&mut self, encoder: &Encoder, item: &[u8], _: &mut Vec<u8>) {
        let (trace, is_error) = (&mut self.trace, encoder.is_error(item));
        trace.spans += 1;
        trace.errors += usize::from(is_error);
        if self.is_end_inferred && trace.items_bytes < EXAMINED_BYTES_MAX {
            trace.items_bytes += item.len();
            trace.items.push(item.into());
        }
        if trace.held_bytes < DRAWN_BYTES_MAX * (1 + usize::from(is_error)) {
            let line = encoder.reversible_line(item);
            let line = &line[..line.len().min(LINE_BYTES_MAX)];
            trace.held_bytes += line.len() + 1;
            trace.held.push((line.into(), is_error));
        }
    }

    fn end_trace(&mut self, out: &mut Vec<u8>) {
        let trace = std::mem::take(&mut self.trace);
        let (doubts, late_spans) = trace.id.map(|id| self.late.take(id)).unwrap_or_default();
        let mut completeness = Completeness {
            doubts: doubts.and(trace.doubts),
            is_end_inferred: self.is_end_inferred,
            late_spans: if self.is_late { trace.spans as u64 } else { late_spans },
            ..Completeness::default()
        };
        // The items are not the whole trace if it has late spans, and those may have come from anyone.
        if completeness.late_spans == 0 && !completeness.may_have_open_ends() {
            completeness.is_open_ended = trace.is_open_ended;
            let items = trace.items.iter().map(Vec::as_slice);
            completeness = completeness.with_open_ends(self.input, items, &[]);
        }
        out.extend(trace.draw(self.input, &completeness).expect("a string can grow").into_bytes());
    }
}

impl Undrawn {
    fn draw(&self, input: Format, completeness: &Completeness) -> Result<String, fmt::Error> {
        let printable = |field: &[u8]| printable(field, input);
        let held = self
            .held
            .iter()
            .flat_map(|(line, is_error)| Some((Span::parse(line).ok()?, *is_error)));
        let (spans, are_errors): (Vec<_>, Vec<_>) = held.unzip();
        let mut text = String::new();
        let Some(first) = spans.first() else { return Ok(text) };
        let timing = |it: &Span| Timing {
            start_nanos: it.start_nanos(),
            duration_nanos: it.duration_nanos(),
        };
        let possible = PossibleTimes::of(spans.iter().map(timing).zip(are_errors.iter().copied()));
        let first_micros = possible.as_ref().map_or(first.start_micros, |it| it.first_nanos / 1000);
        let (id, time) = (printable(first.trace_id), time(first_micros));
        let counts = format!(
            "{}, {}",
            several(self.spans as u64, "span"),
            several(self.errors as u64, "error")
        );
        writeln!(text, "{BOLD}trace {id}{BOLD:#}  {time}  {counts}")?;
        if completeness.is_noteworthy() {
            let sentences = sanitize(&completeness.sentences().join(" "), usize::MAX);
            writeln!(text, "{YELLOW}▲ {sentences}{YELLOW:#}")?;
        } else if completeness.state() == State::OpenEnded {
            writeln!(text, "{DIM}○ {}{DIM:#}", sanitize(&completeness.headline(), usize::MAX))?;
        } else if completeness.is_end_inferred {
            writeln!(text, "{DIM}✓ {}{DIM:#}", completeness.headline())?;
        }
        for TreeNode { span: number, depth, .. } in call_order(&parents(&spans), |_| false) {
            let span = &spans[number];
            let is_possible =
                possible.as_ref().is_none_or(|it| it.mend(timing(span), 0) == timing(span));
            let shown =
                |micros: Option<u64>| micros.filter(|_| is_possible).map_or("?".into(), millis);
            let start = shown(Some(span.start_micros.saturating_sub(first_micros)));
            let duration = shown(line::parse_u64(span.duration));
            let indent = "  ".repeat(depth.min(INDENT_MAX));
            let (service, name) = (printable(span.service), printable(span.name));
            write!(text, "{DIM}{:>11} {duration:>10}{DIM:#}  {indent}", format!("+{start}"))?;
            if are_errors[number] {
                // The message first, as a narrow terminal cuts off what comes later.
                let (message, tags) = message_and_other_tags(span.tags);
                let colon = if message.is_empty() { "" } else { ": " };
                let (message, host, tags) =
                    (printable(message), printable(span.host), printable(&tags));
                write!(text, "{RED}✗ {service} {name}{colon}{message}{RED:#}")?;
                writeln!(text, "  {DIM}{host}  {tags}{DIM:#}")?;
            } else {
                writeln!(text, "· {service} {name}")?;
            }
        }
        if self.spans > spans.len() {
            let rest = several((self.spans - spans.len()) as u64, "more span");
            writeln!(text, "  … and {rest}; --format lines prints them all")?;
        }
        Ok(text + "\n")
    }
}

fn message_and_other_tags(tags: &[u8]) -> (&[u8], Vec<u8>) {
    const KEY: &[u8] = b"error.message=";
    let mut tags: Vec<_> = tags.split(|&byte| byte == b'&').collect();
    let place = tags.iter().position(|tag| tag.starts_with(KEY));
    (place.map_or(&[], |place| &tags.remove(place)[KEY.len()..]), tags.join(&b'&'))
}

/// Each span's caller, as an index into `spans`.
fn parents(spans: &[Span<'_>]) -> Vec<Option<usize>> {
    let identity =
        |it: &Span| Identity::new(it.id(), it.parent_id(), "", it.service, it.start_nanos());
    let mut identities = Vec::from_iter(spans.iter().map(identity));
    separate_shared_ids(&mut identities);
    let by_id: HashMap<_, _> = identities.iter().zip(0..).map(|(span, n)| (span.id, n)).collect();
    identities.iter().map(|span| by_id.get(&span.parent_id?).copied()).collect()
}

fn millis(micros: u64) -> String {
    format!("{:.1} ms", micros as f64 / 1e3)
}

/// A field of a span's line as its producer wrote it, but truncated, and with terminal control characters escaped.
fn printable(field: &[u8], input: Format) -> String {
    let text = if input == Format::Lines { Cow::from(field) } else { percent_decode(field).into() };
    sanitize(&String::from_utf8_lossy(&text), FIELD_CHARS_MAX)
}

#[cfg(test)]
mod tests {
    use etg_span::Rules;

    use super::printer::Style;
    use super::*;

    #[test]
    fn draws_callers_first_and_escapes_control_characters() {
        let (encoder, mut out) = (Encoder::new(Format::Lines, Rules::new(&[])), Vec::new());
        let mut tree = Tree::new(Format::Lines, LateSpans::default(), false);
        let trace = "a|1000|2|1|500|db|get\x1b[2J|h|error=1&error.message=no\na|1200|1|0|2000|web|GET /|h|\n\
                     a|1300|3|3|x|loop|self|h|\n\n";
        trace.trim_end().lines().for_each(|it| tree.span(&encoder, it.as_bytes(), &mut out));
        tree.end_trace(&mut out);
        let expected = "\
trace a  1970-01-01T00:00:00.001Z  3 spans, 1 error
    +0.2 ms     2.0 ms  · web GET /
    +0.0 ms     0.5 ms    ✗ db get\\u{1b}[2J: no  h  error=1
    +0.3 ms          ?  · loop self

";
        assert_eq!(
            String::from_utf8(anstream::adapter::strip_bytes(&out).into_vec()).unwrap(),
            expected
        );
    }
}
