//! Traces for people: a headline, then the call tree with its errors marked.

use std::collections::HashMap;
use std::fmt::{self, Write as _};
use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use anstyle::{AnsiColor, Style};
use etg_core::Rules;
use etg_core::line::{self, Span};

/// Of a giant trace, only this much is held and drawn, besides its error spans.
const DRAWN_BYTES_MAX: usize = 1 << 20;
const INDENT_MAX: usize = 24;
const FIELD_CHARS_MAX: usize = 240;
const BOLD: Style = Style::new().bold();
const DIM: Style = Style::new().dimmed();
const RED: Style = AnsiColor::Red.on_default();

/// Takes output as whole lines, and writes each trace as a tree once it is complete.
pub struct TreePrinter<W> {
    rules: Rules,
    out: W,
    lines: Vec<u8>,
    spans: usize,
    errors: usize,
}

impl<W: Write> Write for TreePrinter<W> {
    fn write(&mut self, page: &[u8]) -> io::Result<usize> {
        for line in line::lines(page) {
            if line.is_empty() {
                let tree = self.draw().map_err(io::Error::other)?;
                self.out.write_all(tree.as_bytes())?;
                (self.spans, self.errors) = (0, 0);
                self.lines.clear();
            } else {
                self.hold(line);
            }
        }
        Ok(page.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

impl<W> TreePrinter<W> {
    pub fn new(rules: Rules, out: W) -> Self {
        Self { rules, out, lines: Vec::new(), spans: 0, errors: 0 }
    }

    fn hold(&mut self, line: &[u8]) {
        let is_error = Span::parse(line).is_ok_and(|span| self.rules.is_error(span.tags));
        self.spans += 1;
        self.errors += usize::from(is_error);
        if self.lines.len() < DRAWN_BYTES_MAX * (1 + usize::from(is_error)) {
            self.lines.extend([line, b"\n"].concat());
        }
    }

    fn draw(&self) -> Result<String, fmt::Error> {
        let spans: Vec<_> = line::lines(&self.lines).flat_map(Span::parse).collect();
        let mut text = String::new();
        let Some(first) = spans.first() else { return Ok(text) };
        let (id, time) = (Printable(first.trace_id), time(first.start_micros));
        let counts = format!("{}, {}", count(self.spans, "span"), count(self.errors, "error"));
        writeln!(text, "{BOLD}trace {id}{BOLD:#}  {time}  {counts}")?;
        for (depth, span) in call_order(&spans) {
            let start = millis(span.start_micros.saturating_sub(first.start_micros));
            let duration = line::parse_u64(span.duration).map_or("?".into(), millis);
            let indent = "  ".repeat(depth.min(INDENT_MAX));
            let (service, name) = (Printable(span.service), Printable(span.name));
            write!(text, "{DIM}{:>11} {duration:>10}{DIM:#}  {indent}", format!("+{start}"))?;
            if self.rules.is_error(span.tags) {
                let (host, tags) = (Printable(span.host), Printable(span.tags));
                writeln!(text, "{RED}✗ {service} {name}{RED:#}  {DIM}{host}  {tags}{DIM:#}")?;
            } else {
                writeln!(text, "· {service} {name}")?;
            }
        }
        if self.spans > spans.len() {
            let rest = count(self.spans - spans.len(), "more span");
            writeln!(text, "  … and {rest}; --format lines prints them all")?;
        }
        Ok(text + "\n")
    }
}

/// Each span once with its depth, callers first. A span without its caller stands as a root.
fn call_order<'a, 'b>(spans: &'a [Span<'b>]) -> Vec<(usize, &'a Span<'b>)> {
    let by_id: HashMap<_, _> = spans.iter().zip(0..).map(|(span, n)| (span.span_id, n)).collect();
    let mut children = vec![Vec::new(); spans.len()];
    let mut roots = Vec::new();
    for (number, span) in spans.iter().enumerate() {
        match by_id.get(span.parent_span_id) {
            Some(&parent) => children[parent as usize].push(number),
            None => roots.push(number),
        }
    }
    let (mut order, mut is_drawn) = (Vec::new(), vec![false; spans.len()]);
    // After the roots, every span: that finds those in a cycle.
    for root in roots.into_iter().chain(0..spans.len()) {
        let mut stack = vec![(0, root)];
        while let Some((depth, number)) = stack.pop() {
            if !std::mem::replace(&mut is_drawn[number], true) {
                order.push((depth, &spans[number]));
                stack.extend(children[number].iter().rev().map(|&child| (depth + 1, child)));
            }
        }
    }
    order
}

fn count(count: usize, thing: &str) -> String {
    format!("{count} {thing}{}", if count == 1 { "" } else { "s" })
}

fn millis(micros: u64) -> String {
    format!("{:.1} ms", micros as f64 / 1e3)
}

fn time(micros: u64) -> String {
    const YEAR_10000_MICROS: u64 = 253_402_300_800_000_000;
    if micros >= YEAR_10000_MICROS {
        return format!("{micros} µs");
    }
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(micros)).to_string()
}

/// A span's field, shortened, and with nothing in it that a terminal would obey.
struct Printable<'a>(&'a [u8]);

impl fmt::Display for Printable<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (number, character) in String::from_utf8_lossy(self.0).chars().enumerate() {
            match character {
                _ if number == FIELD_CHARS_MAX => return f.write_char('…'),
                '"' | '\'' | '\\' => f.write_char(character)?,
                _ => write!(f, "{}", character.escape_debug())?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draws_callers_first_and_defuses_escapes() {
        let mut printer = TreePrinter::new(Rules::new(&[]), anstream::StripStream::new(Vec::new()));
        let trace = "a|1000|2|1|500|db|get\x1b[2J|h|error=1\na|1200|1|0|2000|web|GET /|h|\n\
                     a|1300|3|3|x|loop|self|h|\n\n";
        printer.write_all(trace.as_bytes()).unwrap();
        let expected = "\
trace a  1970-01-01T00:00:00.001Z  3 spans, 1 error
    +0.2 ms     2.0 ms  · web GET /
    +0.0 ms     0.5 ms    ✗ db get\\u{1b}[2J  h  error=1
    +0.3 ms          ?  · loop self

";
        assert_eq!(String::from_utf8(printer.out.into_inner()).unwrap(), expected);
    }
}
