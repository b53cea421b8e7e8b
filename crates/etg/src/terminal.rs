//! Shared helpers for output that people read: colours, columns, and escaping untrusted text before
//! it reaches a terminal.

use std::io::{self, IsTerminal, Write};
use std::time::{Duration, UNIX_EPOCH};

use anstyle::{AnsiColor, Style};
use anyhow::Result;
use etg_status::words::sanitize;
use unicode_width::{UnicodeWidthChar, UnicodeWidthStr};

pub const BOLD: Style = Style::new().bold();
pub const DIM: Style = Style::new().dimmed();
pub const RED: Style = AnsiColor::Red.on_default();
pub const YELLOW: Style = AnsiColor::Yellow.on_default();
pub const GREEN: Style = AnsiColor::Green.on_default();

/// The terminal's width, or a reasonable default if the output is not a terminal.
pub fn columns() -> usize {
    let told = std::env::var("COLUMNS").ok().and_then(|text| text.parse().ok());
    let size = rustix::termios::tcgetwinsize(io::stdout()).ok().filter(|size| size.ws_col > 0);
    size.map(|size| size.ws_col.into()).or(told).unwrap_or(100).clamp(40, 400)
}

/// Truncates or pads `text` to `width` columns.
pub fn fit(text: &str, width: usize) -> String {
    let text_width = if text.width() > width { width.saturating_sub(1) } else { width };
    let mut used = 0;
    let fits = |character: &char| {
        used += character.width().unwrap_or(0);
        used <= text_width
    };
    let mut cut: String = text.chars().take_while(fits).collect();
    cut.extend((text_width < width).then_some('…'));
    let blanks = " ".repeat(width.saturating_sub(cut.width()));
    cut + &blanks
}

/// `text` in lines that fit `width`, of which all but the first start with `indent`.
pub fn wrap(text: &str, width: usize, indent: &str) -> String {
    let options = textwrap::Options::new(width).subsequent_indent(indent);
    textwrap::fill(text, options.word_splitter(textwrap::WordSplitter::NoHyphenation))
}

/// A time since 1970, in UTC.
pub fn time(micros: u64) -> String {
    const YEAR_10000_MICROS: u64 = 253_402_300_800_000_000;
    if micros >= YEAR_10000_MICROS {
        return format!("{micros} µs");
    }
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(micros)).to_string()
}

/// Prints styled text, whose untrusted parts the caller should have escaped. Colours are removed if
/// the output is not a terminal.
pub fn print(text: &str) -> Result<()> {
    let text = with_only_styles(text);
    ignore_closed(anstream::stdout().write_all(text.as_bytes()).map_err(Into::into))
}

/// Escapes every control character but line ends, tabs and those that begin a style. So the name of a file or a span
/// that a caller has failed to escape can do no more than change a colour.
fn with_only_styles(text: &str) -> String {
    let begins_style = |at: usize| {
        let after = text[at..].strip_prefix("\x1b[");
        after.is_some_and(|it| {
            it.trim_start_matches(|c: char| c.is_ascii_digit() || c == ';').starts_with('m')
        })
    };
    let mut safe = String::with_capacity(text.len());
    for (at, character) in text.char_indices() {
        match character.is_control() && !matches!(character, '\n' | '\t') && !begins_style(at) {
            true => safe.extend(character.escape_debug()),
            false => safe.push(character),
        }
    }
    safe
}

/// Prints a line about a command's work, which goes on even if nobody reads it. `println!` would panic then.
macro_rules! say {
    ($($text:tt)*) => {{
        _ = $crate::terminal::print(&(format!($($text)*) + "\n"));
    }};
}
pub(crate) use say;

pub fn print_json(value: &impl serde::Serialize) -> Result<()> {
    let json = serde_json::to_string_pretty(value)? + "\n";
    print_raw(json.as_bytes())
}

/// Prints untrusted bytes to [`raw_stdout`].
pub fn print_raw(bytes: &[u8]) -> Result<()> {
    ignore_closed(raw_stdout().write_all(bytes).map_err(Into::into))
}

/// Treats a broken pipe as success. As in `etg cat | head`, the reader has all that it wants.
pub fn ignore_closed(result: Result<()>) -> Result<()> {
    let is_closed = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    result.or_else(
        |error| if error.downcast_ref().is_some_and(is_closed) { Ok(()) } else { Err(error) },
    )
}

/// Standard output for raw bytes. Control characters are escaped only if it is a terminal.
pub fn raw_stdout() -> Box<dyn Write + Send> {
    let out = io::stdout();
    if out.is_terminal() { Box::new(Sanitized(out)) } else { Box::new(out) }
}

struct Sanitized<W>(W);

impl<W: Write> Write for Sanitized<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(bytes);
        let lines: Vec<_> = text.split('\n').map(|line| sanitize(line, usize::MAX)).collect();
        self.0.write_all(lines.join("\n").as_bytes()).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn styled_text_keeps_no_other_sequence() {
        let styled = format!("{RED}a{RED:#}\n");
        assert_eq!(with_only_styles(&styled), styled);
        assert_eq!(
            with_only_styles("\x1b]2;a\x07\x1b[2J\u{9b}m\r"),
            r"\u{1b}]2;a\u{7}\u{1b}[2J\u{9b}m\r"
        );
    }
}
