//! The log, on standard error. Each line names its node, since a cluster's nodes share one.

use std::fmt;
use std::io::{IsTerminal, Write};
use std::time::SystemTime;

use anstyle::{AnsiColor, Style};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

/// Starts the log of the process called `name`.
pub fn start(name: String) {
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .log_internal_errors(false)
        .event_format(Line { name })
        .init();
}

/// Prints a line in one piece, and does not mind if no one is listening.
pub fn last_words(line: &str) {
    _ = std::io::stderr().write_all(format!("{line}\n").as_bytes());
}

struct Line {
    name: String,
}

impl<S, F> FormatEvent<S, F> for Line
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    F: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(
        &self,
        context: &FmtContext<'_, S, F>,
        mut writer: Writer<'_>,
        event: &Event<'_>,
    ) -> fmt::Result {
        let level = *event.metadata().level();
        let stands_out = level <= Level::WARN && writer.has_ansi_escapes();
        let style = if stands_out { AnsiColor::Yellow.on_default() } else { Style::new() };
        let time = humantime::format_rfc3339_millis(SystemTime::now());
        write!(writer, "{time} {style}{level:<5}{style:#} {}: ", self.name)?;
        context.format_fields(writer.by_ref(), event)?;
        writeln!(writer)
    }
}
